//! The API, the Rust SDK and the client commands against real clusters. The ledger's records judge what landed.

mod caps;
mod cluster;
mod commands;
mod damage;
mod documents;
mod epochs;
mod exported_ids;
mod exports;
mod failover;
mod faults;
mod fee_payers;
mod groups;
mod health;
mod intents;
mod refusals;
mod spending;
mod start_guards;
mod stop_commands;
