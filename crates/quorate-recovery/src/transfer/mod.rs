//! The one procedure by which outcomes move between executors outside the voting.
//!
//! ```text
//! requester                                source
//!   Request(selection, digest)  ───────▶   stores the requester's incarnation; ends here if the digests are equal
//!                               ◀───────   Offer(keys), a page at a time
//!   Demand(unknown keys)        ───────▶
//!                               ◀───────   Delivery(outcomes)
//!                               ◀───────   Outcomes, Unfinished, Spending, Reply
//! ```
//!
//! A few outcomes, the newest, and a supplier's [history](crate::HistoryTransfer) are sent without an offer.
//! The requester passes all of them to [`merge_outcomes`]. Each
//! caller applies its own quorum rule to the replies.

pub(crate) mod damage_evidence;
mod merge;
mod requester;
mod source;

use std::io;

pub use merge::merge_outcomes;
pub(crate) use merge::{is_quarantined, repair_outcomes};
pub use requester::TransferCounts;
pub(crate) use requester::{Transfer, TransferEnd, TransferResult};
pub(crate) use source::search_past_damage;
pub use source::serve_transfers;

fn create_frame_error() -> io::Error {
    io::Error::other("unexpected frame in a state transfer")
}
