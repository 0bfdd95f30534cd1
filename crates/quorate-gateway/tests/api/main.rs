//! The gateway and the Rust SDK over real sockets, in front of a scripted engine.

mod alarms;
mod alerts;
mod backups;
mod bad_input;
mod bodies;
mod call_order;
mod changed_state;
mod dry_runs;
mod fixture;
mod forwarding;
mod grpc;
mod grpc_errors;
mod held_requests;
mod http;
mod isolation;
mod known_ids;
mod outcomes;
mod priorities;
mod references;
mod revocations;
mod scripted_engine;
mod sdk;
mod subscriptions;
