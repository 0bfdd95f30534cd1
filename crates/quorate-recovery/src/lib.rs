//! How an executor regains and completes its state: from its own log, and from its peers.
//!
//! Outcomes move between executors through one state transfer. A start or a join, the comparison of each block, the skip of
//! missing blocks, the repair of damaged records and the audit of provisional landings are its callers. They are `async` only
//! so that the simulator can suspend them.

mod audit;
mod block_progress;
mod claims;
mod disk_damage;
mod gap_transfer;
mod gaps;
mod history;
mod history_comparison;
mod history_gap;
mod host;
mod logged_requests;
mod own_votes;
mod repair;
mod replay;
mod state;
mod state_transfer;
mod stream;
mod transfer;
mod verification;

pub use audit::run_audits;
pub use block_progress::{BlockProgress, LandingDigest};
pub use disk_damage::{DiskDamage, assess_disk_damage};
pub use gap_transfer::{LostCheckpoint, run_gap_transfer};
pub use gaps::skip_blocks;
pub use history::{HistoryProgress, HistoryTransfer};
pub use history_comparison::compare_history;
pub use history_gap::HistoryGap;
pub use host::{Host, MembershipLink, ShardLink};
pub use repair::{read_repaired_outcome, run_repairs};
pub use replay::{Replay, replay_log};
pub use state::RecoveryState;
pub use state_transfer::transfer_state;
pub use stream::CatchUpStream;
pub use transfer::{TransferCounts, merge_outcomes, serve_transfers};
pub use verification::run_comparisons;
