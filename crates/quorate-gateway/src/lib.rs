//! An executor's gRPC and HTTP server: tokens, limits, validation and metrics in front of an [`Engine`].
//!
//! `docs/api.md` is the manual.

mod admission;
mod calls;
mod connection;
mod cursor;
mod engine;
mod grpc;
mod grpc_health;
mod history;
mod http;
mod metrics;
mod names;
mod outcomes;
mod quotas;
mod server;
mod server_state;
mod service;
mod settings;
mod status_page;
mod stream;
mod tokens;
mod unadmitted;

pub use cursor::OutcomeCursor;
pub use engine::{Engine, EngineState, Rejection, Reply, ReplySink, Waiter};
pub use quorate_api::proto::{
    Configuration, ExecutorStatus, ExplainedRequest, ExplainedVote, Explanation, LedgerStatus, Mismatch, PeerStatus,
    Problem, TimelineEvent,
};
pub use server::{Gateway, GatewayError, serve};
pub use settings::GatewaySettings;
