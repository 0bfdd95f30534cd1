//! The ledger's data directory.
//!
//! | file | content | durability |
//! | --- | --- | --- |
//! | `genesis.json` | the settings that never change | synced at creation |
//! | `arrivals.log` | every arrival and every end of a slot | synced before a receipt or a block is sent |
//! | `slots.index`, `signatures.index` | positions in the log | written behind; rebuilt from the log |
//! | `bodies/` | the newest transactions | written behind |

mod arrival;
mod arrival_log;
mod bodies;
mod genesis;
mod history;
mod log_frame;
mod records;
mod slot_index;

pub use arrival::{Arrival, RPC_SENDER_INDEX};
pub use arrival_log::{FrameReader, LogWriter};
pub use bodies::{BodyReader, BodyWriter, MIN_BODY_LIMIT_BYTES, matches_stored_digest};
pub use genesis::Genesis;
pub use history::{History, LandedTransaction};
pub use log_frame::LogFrame;
pub use records::{ArrivalReader, LedgerRecords};
pub use slot_index::{IndexWriter, SlotEntry, SlotIndex, to_time_ms};
