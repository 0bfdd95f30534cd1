//! The frames of a catch-up stream: a little-endian 32-bit length, the cluster version, and a [`CatchUpFrame`].

use std::io::{self, Read, Write};

use quorate_types::{BlockTime, IntentKey, Outcome, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    ClusterVersion, SpendingCopy, StorePosition, TransferReply, TransferRequest, UnfinishedIntent, decode_value,
    encode_value,
};

/// Far above the largest frame: an unfinished intent grows with its requests and their charges.
const MAX_FRAME_BYTES: usize = 64 << 20;

/// The frames through `Reply`, and those of the history, are those of a state transfer, which `quorate-recovery` describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatchUpFrame {
    Request(Box<TransferRequest>),
    /// The keys of the selected outcomes from the previous offer to `end_position` that have not been sent.
    Offer {
        number: u64,
        keys: Vec<IntentKey>,
        end_position: StorePosition,
    },
    /// Answers each offer that has keys. Bit `i % 8` of byte `i / 8` demands the outcome of its key `i`.
    Demand {
        number: u64,
        mask: Vec<u8>,
    },
    /// Answers each demand that has a mask.
    Delivery {
        number: u64,
        outcomes: Vec<Outcome>,
    },
    Outcomes(Vec<Outcome>),
    /// The key hashes of outcomes that the source cannot send because of damage. It precedes any position after them.
    DamagedHashes(Vec<u64>),
    Unfinished(Vec<UnfinishedIntent>),
    Spending(SpendingCopy),
    Reply(Box<TransferReply>),
    /// Instead of `Request`. The driver serves it, because no rule of the protocol depends on the reply.
    AnnotationRequest,
    /// The names that outcomes refer to, and the peer's record of its alarms.
    Annotations {
        names: Vec<String>,
        alarm_values: [u64; 3],
        alarm_subject: Vec<u8>,
    },
    /// Instead of `Request`. The driver serves it.
    HeightAnchorRequest,
    /// The height and the hash of a recent block, if the peer has verified the heights of its ledger node.
    HeightAnchor(Option<(Slot, [u8; 32])>),
    /// Instead of `Request`. The driver serves it.
    MarketPriceRequest,
    /// In micro-lamports, if a node of the peer has supplied it recently.
    MarketPrice(Option<u64>),
    /// Instead of `Request`. The driver serves it.
    OwnPriceRequest,
    /// The prices of the cluster's recent transactions, each with the milliseconds since its last send.
    OwnPrices(Vec<(u64, u32)>),
    /// Instead of all other frames of a transfer: the source has about this many selected outcomes before its checkpoint, and the
    /// request has not made it their supplier. It also declines the request for a gap whose end the source's checkpoint has not reached.
    History {
        outcome_count: u64,
        /// The source's checkpoint, if it is an active synced member.
        checkpoint: Option<BlockTime>,
    },
    /// A supplier has sent every selected outcome before `block`, except for those below its watermark.
    HistoryProgress {
        block: BlockTime,
        retention_watermark: Slot,
        remaining_count: u64,
    },
}

impl CatchUpFrame {
    /// The most outcomes or keys in one frame.
    pub const MAX_ITEM_COUNT: usize = 4096;
    /// The most intents in one frame. Each has a summary of every request.
    pub const MAX_INTENT_COUNT: usize = 256;

    pub fn write_to(&self, version: ClusterVersion, writer: &mut impl Write) -> io::Result<()> {
        let mut bytes = vec![0; 4];
        if let Self::Outcomes(outcomes) | Self::Delivery { outcomes, .. } = self {
            bytes.reserve(outcomes.len() * size_of::<Outcome>());
        }
        encode_value(&(version, self), &mut bytes);
        let length = check_frame_length(bytes.len() - 4)? as u32;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        writer.write_all(&bytes)?;
        writer.flush()
    }

    /// Fails for a frame of a later version than `active`, because its content would reach the log before the document.
    pub fn read_from(active: ClusterVersion, reader: &mut impl Read) -> io::Result<Self> {
        let mut length_bytes = [0; 4];
        reader.read_exact(&mut length_bytes)?;
        let mut bytes = vec![0; check_frame_length(u32::from_le_bytes(length_bytes) as usize)?];
        reader.read_exact(&mut bytes)?;
        let mut input = &bytes[..];
        let check = ClusterVersion::decode(&mut input).and_then(|version| version.check_active(active));
        check.and_then(|()| decode_value(&mut input)).map_err(io::Error::other)
    }
}

fn check_frame_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("catch-up frame length={length} exceeds {MAX_FRAME_BYTES}")));
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use quorate_rules::IntentKind;

    use super::*;
    use crate::IntentTerms;

    #[test]
    fn frame_has_a_stable_encoding() {
        let frame = CatchUpFrame::Unfinished(vec![UnfinishedIntent {
            has_record: true,
            close: None,
            refusal: None,
            reservations: Vec::new(),
            terms: IntentTerms { key: IntentKey([7; 16]), kind: IntentKind::SlotBound(1), deadline_ms: 300 },
            max_expiry_slot: 9,
            requests: Vec::new(),
        }]);
        let mut bytes = Vec::new();
        frame.write_to(ClusterVersion(8), &mut bytes).unwrap();
        assert_eq!(hex::encode(&bytes), format!("1d000000080601{}0101ac02090001000000", "07".repeat(16)));
        assert_eq!(CatchUpFrame::read_from(ClusterVersion::NEWEST, &mut &bytes[..]).unwrap(), frame);
    }

    #[test]
    fn frame_of_a_version_that_is_not_active_yet_is_rejected() {
        let mut bytes = Vec::new();
        CatchUpFrame::AnnotationRequest.write_to(ClusterVersion::NEWEST, &mut bytes).unwrap();
        let error = CatchUpFrame::read_from(ClusterVersion::OLDEST, &mut &bytes[..]).unwrap_err().to_string();
        assert!(error.contains("is not active here yet"), "error={error}");
        let frame = CatchUpFrame::read_from(ClusterVersion::NEWEST, &mut &bytes[..]).unwrap();
        assert_eq!(frame, CatchUpFrame::AnnotationRequest);
    }

    #[test]
    fn invalid_frames_name_the_cause() {
        for (bytes, expected) in [(&[0xff; 4][..], "length=4294967295"), (&[1, 0, 0, 0, 99], "cluster_version=99")] {
            let error = CatchUpFrame::read_from(ClusterVersion::NEWEST, &mut &bytes[..]).unwrap_err().to_string();
            assert!(error.contains(expected), "error={error}");
        }
    }
}
