//! What the layers of the protocol exchange: peer messages, log records, the view of the cluster, and the traits for I/O.
//!
//! Messages and records use postcard, so variants and fields keep their order.

mod catch_up;
mod catch_up_request;
mod client;
mod cluster;
mod cluster_version;
mod condition;
mod delivery;
mod dictionary;
mod document;
mod driver;
mod frame;
mod gap_message;
mod header;
mod health;
mod heartbeat;
mod log_record;
mod membership;
mod message;
mod packet;
mod persistent_state;
mod request;
mod spending;
mod stop_history;
mod summary;
mod unfinished;
mod view;
mod vote_check;

pub use catch_up::CatchUpFrame;
pub use catch_up_request::{CatchUpReply, CatchUpRequest, Selection, StorePosition, TransferReply, TransferRequest};
pub use client::{Backup, NodeState, PinGaps, Rejection, Reply};
pub use cluster::{CONGESTION_DELAY_US, Cluster, ClusterSettings};
pub use cluster_version::{ClusterVersion, VersionSchedule};
pub use condition::{Condition, ConditionEffect, Conditions};
pub use delivery::{Delivery, Priority};
pub use document::{DocumentMessage, DocumentReport, HeldDocument, MAX_DOCUMENT_BYTES};
pub use driver::{
    Clock, Damaged, Landing, Ledger, LedgerDelay, LedgerStatus, Log, Lookup, StopFlag, Store, StoreRepair, StoreStatus,
    Ticket,
};
pub use frame::{Frame, decode_frame};
pub use gap_message::GapMessage;
pub use header::HeaderCodec;
pub use health::{HealthReport, HealthStatus, MAX_FEED_LAG_SLOTS};
pub use heartbeat::{ClockSample, EpochStatus, Heartbeat, HeartbeatExtension, Phase, PinReport, StopStatus};
pub use log_record::LogRecord;
pub use membership::Membership;
pub use message::{
    BatchMessage, CloseQuery, IntentTerms, KeyHead, LandingReport, Message, RefusalStep, RequestTag, SharedValue,
    TieBreaker,
};
pub use packet::PacketCodec;
pub use persistent_state::{Coverage, InheritedDamage, PersistentState};
use serde::Serialize;
pub use spending::{
    AccountId, AccountPage, Claim, ClaimedRange, LandedSum, PackedRanges, Reservation, SpendingCopy, SpendingLoss,
    SpendingRecord, SpendingReport, SpentUnits, SumPosition,
};
pub use stop_history::{StopHistory, StopId};
pub use summary::{RequestSummary, SignatureHead};
pub use unfinished::UnfinishedIntent;
pub use view::View;
pub use vote_check::VoteCheck;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("cluster_version={0}; this binary supports {oldest} to {newest}", oldest = ClusterVersion::OLDEST.0, newest = ClusterVersion::NEWEST.0)]
    Version(u8),
    #[error("cluster_version={actual} is not active here yet: active={active}")]
    InactiveVersion { actual: u8, active: u8 },
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("{field}={value} is out of range")]
    OutOfRange { field: &'static str, value: usize },
}

/// Appends the encoding of `value` to `output`.
pub fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VectorOutput(output)).expect("writing to a vector cannot fail");
}

/// Most writes are varints of a few bytes, for which `postcard::to_io` calls `memmove`.
struct VectorOutput<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VectorOutput<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() < size_of::<u64>() {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes one value from the start of `input`, and advances `input` past it.
pub fn decode_value<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(input)?;
    *input = rest;
    Ok(value)
}

/// Returns the first `length` bytes of `input`, and advances `input` past them.
fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], DecodeError> {
    input.split_off(..length).ok_or(DecodeError::Malformed(postcard::Error::DeserializeUnexpectedEnd))
}

fn check_range(field: &'static str, value: usize, max_value: usize) -> Result<(), DecodeError> {
    if value <= max_value { Ok(()) } else { Err(DecodeError::OutOfRange { field, value }) }
}
