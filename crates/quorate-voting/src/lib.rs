//! Voting, submission and outcomes as a state machine without I/O, clock or threads.
//!
//! A [`Shard`] takes the intents of one key range from request to outcome. It receives time as an argument, and holds
//! whatever depends on a log record until the driver reports the record's sync. `quorate-rules` has the checks on which
//! safety rests, so this crate affects only latency and liveness. `docs/internals/protocol.md` has the argument.

mod batch;
mod build_queue;
mod build_result;
mod build_shares;
mod candidate;
mod compact;
mod confirmed;
mod context;
mod effects;
mod event;
mod finished;
mod intent;
mod intent_index;
mod ledger_link;
mod log_epochs;
mod prefix_map;
mod retry_budget;
mod shard;
mod table;
mod timer;
mod undecided;
mod unfinished_counts;
mod voting;

pub use batch::estimate_step_cost;
pub use build_result::{BuildResult, BuildResults, MAX_BUILD_BATCH_COUNT};
pub use effects::{Effects, SharedQueries};
pub use event::{Event, OutcomeSource};
pub use shard::{BuildId, ClientRequest, Shard};
pub use table::PREFETCH_BATCH_COUNT;
