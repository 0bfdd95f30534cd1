//! The frames of a catch-up stream: a little-endian 32-bit length, the cluster version, and a [`CatchUpFrame`].

use std::io::{self, Read, Write};

use quorate_types::{IntentKey, Outcome, Slot};
use serde::{Deserialize, Serialize};

use crate::{
    CatchUpReply, CatchUpRequest, ClusterVersion, RequestSummary, SpendingCopy, StorePosition, UnfinishedIntent,
    decode_value, encode_value,
};

/// Far above the largest frame: an unfinished intent grows with its requests and their charges.
const MAX_FRAME_BYTES: usize = 64 << 20;

/// The requester sends `Request`. In a recovery the peer sends pages, `Outcomes`, `Unfinished`, `Spending` and `Reply`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatchUpFrame {
    Request(Box<CatchUpRequest>),
    Outcomes(Vec<Outcome>),
    Unfinished(Vec<UnfinishedIntent>),
    Reply(Box<CatchUpReply>),
    /// Some of the peer's refusals, or the keys whose `Outcomes` the requester needs.
    Keys(Vec<IntentKey>),
    /// It follows `Unfinished`, and precedes the `Reply` of a recovery.
    Spending(SpendingCopy),
    /// Instead of `Request`: the key hashes of the sender's damaged records. The peer sends `Outcomes`, then the reply.
    RepairRequest(Vec<u64>),
    /// The peer has sent every outcome with one of `complete_hashes`, and has no unfinished intent with one. A peer whose
    /// disk is no source for a recovery names none.
    RepairReply {
        complete_hashes: Vec<u64>,
        is_active: bool,
        retention_watermark: Slot,
    },
    /// What the requester needs of the peer's store, from the previous page to this position.
    OutcomePage(Vec<Outcome>, StorePosition),
    KeyPage(Vec<IntentKey>, StorePosition),
    /// Instead of `Request`, any number of times: the keys of landings whose copies lack details.
    DetailRequest(Vec<IntentKey>),
    /// The peer's outcomes of those keys, and the requests of those that it has not finished.
    Details(Vec<Outcome>, Vec<(IntentKey, RequestSummary)>),
    /// Instead of `Request`. The driver serves it, because no rule of the protocol depends on the reply.
    AnnotationRequest,
    /// The names that outcomes refer to, and the peer's record of its alarms.
    Annotations {
        names: Vec<String>,
        alarm_values: [u64; 3],
        alarm_subject: Vec<u8>,
    },
    /// The key hashes of outcomes that the peer's pages lack because of damage. It precedes any position after them.
    DamagedHashes(Vec<u64>),
    /// Instead of `Request`: asks what the peer's scanner saw after `start_slot` through `end_slot`.
    DigestRequest {
        start_slot: Slot,
        end_slot: Slot,
    },
    /// The digest is `None` if the peer could not compute it in time.
    Digest {
        scanned_slot: Slot,
        digest: Option<u64>,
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
}

impl CatchUpFrame {
    /// The most outcomes or keys in one frame.
    pub const MAX_ITEM_COUNT: usize = 4096;
    pub const MAX_KEY_COUNT: usize = 32_768;
    /// The most intents in one frame. Each has a summary of every request.
    pub const MAX_INTENT_COUNT: usize = 256;

    pub fn write_to(&self, version: ClusterVersion, writer: &mut impl Write) -> io::Result<()> {
        let mut bytes = vec![0; 4];
        encode_value(&(version, self), &mut bytes);
        let length = check_frame_length(bytes.len() - 4)? as u32;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        writer.write_all(&bytes)?;
        writer.flush()
    }

    pub fn read_from(reader: &mut impl Read) -> io::Result<Self> {
        let mut length_bytes = [0; 4];
        reader.read_exact(&mut length_bytes)?;
        let mut bytes = vec![0; check_frame_length(u32::from_le_bytes(length_bytes) as usize)?];
        reader.read_exact(&mut bytes)?;
        let mut input = &bytes[..];
        ClusterVersion::decode(&mut input).and_then(|_| decode_value(&mut input)).map_err(io::Error::other)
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
        frame.write_to(ClusterVersion::NEWEST, &mut bytes).unwrap();
        assert_eq!(hex::encode(&bytes), format!("1d000000080201{}0101ac02090001000000", "07".repeat(16)));
        assert_eq!(CatchUpFrame::read_from(&mut &bytes[..]).unwrap(), frame);
    }

    #[test]
    fn invalid_frames_name_the_cause() {
        for (bytes, expected) in [(&[0xff; 4][..], "length=4294967295"), (&[1, 0, 0, 0, 99], "cluster_version=99")] {
            let error = CatchUpFrame::read_from(&mut &bytes[..]).unwrap_err().to_string();
            assert!(error.contains(expected), "error={error}");
        }
    }
}
