//! The bytes of the log's records. Consecutive votes and outcomes are packed into a *run*, which is one record of the log.

use std::cell::RefCell;

use anyhow::Context;
use quorate_storage::{DeltaCodec, MAX_RECORD_BYTES, RecordBatch};
use quorate_wire::{DecodeError, LogRecord};

use crate::active_version::{get_active_version, raise_active_version};

/// A plain record starts with the cluster version, and a fingerprint with zero.
const RUN_TAG: u8 = u8::MAX;
/// A run ends once it has this size, so that its last value cannot exceed the limit of a record.
const MAX_RUN_BYTES: usize = MAX_RECORD_BYTES / 2;

fn get_kind(record: &LogRecord) -> Option<usize> {
    match record {
        LogRecord::Intent { .. } => Some(0),
        LogRecord::Outcome(_) => Some(1),
        _ => None,
    }
}

pub fn encode_records(mut records: &[LogRecord], batch: &mut RecordBatch) {
    thread_local!(static CODEC: RefCell<DeltaCodec> = RefCell::default());
    let version = get_active_version();
    while let Some(first) = records.first() {
        batch.push_with(|output| {
            let start = output.len();
            output.push(RUN_TAG);
            let packed_count = CODEC.with_borrow_mut(|codec| {
                codec.reset();
                let pack_record = |record: &&LogRecord| {
                    let kind = get_kind(record).filter(|_| output.len() - start < MAX_RUN_BYTES);
                    kind.is_some_and(|kind| codec.pack_value(kind, |value| record.encode(version, value), output))
                };
                records.iter().take_while(pack_record).count()
            });
            if packed_count == 0 {
                output.truncate(start);
                first.encode(version, output);
            }
            records = &records[packed_count.max(1)..];
        });
    }
}

/// Activates the record's version, so that no rewrite of the log has an earlier format, whatever document the start has found.
pub fn decode_record(bytes: &[u8]) -> Result<LogRecord, DecodeError> {
    let (version, record) = LogRecord::decode_with_version(bytes)?;
    if version > get_active_version() {
        raise_active_version(version);
    }
    Ok(record)
}

/// Appends the records that `bytes` holds to `records`.
pub fn decode_records(bytes: &[u8], records: &mut Vec<LogRecord>) -> anyhow::Result<()> {
    let Some(mut input) = bytes.strip_prefix(&[RUN_TAG]) else {
        records.push(decode_record(bytes)?);
        return Ok(());
    };
    let mut codec = DeltaCodec::default();
    while !input.is_empty() {
        records.push(decode_record(codec.unpack_value(&mut input).context("a run of records is truncated")?)?);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use quorate_types::{BlockTime, IntentKey, Outcome, RequestMetadata, Signature, TokenId};

    use super::*;

    fn create_landing(index: usize) -> LogRecord {
        let (intent_id, block) =
            (format!("liquidate/position/{index:08}"), BlockTime { slot: 1 << 28, time_ms: 1 << 40 });
        let key = IntentKey::from_intent_id(&intent_id);
        let signature = Signature(std::array::from_fn(|byte_index| key.0[byte_index % 16]));
        let mut outcome = Outcome { pinned_slot: Some(block.slot), ..Outcome::from_landing(key, signature, block) };
        outcome.details.token = Some(TokenId::from_name("desk"));
        outcome.details.metadata = RequestMetadata::new(&intent_id, None, Some("liquidation"));
        LogRecord::Outcome(outcome)
    }

    #[test]
    fn runs_keep_the_order_of_all_records_and_omit_what_they_share() {
        let mut records = Vec::from_iter((0..5_000).map(create_landing));
        records.insert(7, LogRecord::PersistentState(Box::default()));
        let (mut batch, mut decoded, mut plain) = (RecordBatch::new(), Vec::new(), Vec::new());
        encode_records(&records, &mut batch);
        batch.iter().for_each(|bytes| decode_records(bytes, &mut decoded).unwrap());
        assert!(decoded == records);
        records.iter().for_each(|record| record.encode(get_active_version(), &mut plain));
        let packed_bytes: usize = batch.iter().map(<[u8]>::len).sum();
        assert!(4 * packed_bytes < 3 * plain.len(), "packed_bytes={packed_bytes} plain_bytes={}", plain.len());
    }
}
