//! What the emulator did to submissions that the ledger's arrival record cannot show: it dropped them, or it delivered
//! them later than their path's conditions say. The history checker reads both.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use quorate_ledger::wire::Datagram;
use quorate_protocol::{Digest, IntentKey, Signature};
use quorate_transaction::parse_transaction;
use serde::{Deserialize, Serialize};

use crate::emulator::clock::{ClockReading, NS_PER_MS, NS_PER_US};

/// The format's name and version.
const FILE_HEADER: &[u8; 8] = b"QRTDROP1";
const RECORD_BYTES: usize = 105;
/// A shorter stall is inside the margin of a late send.
const MIN_STALL_NS: u64 = 500 * NS_PER_US;
/// The late deliveries of one sender within this time form one stall.
const MAX_STALL_SPAN_NS: u64 = 5 * NS_PER_MS;
/// Bounds the memory if nobody takes the stalls.
const MAX_STALL_COUNT: usize = 1 << 16;

/// A submission that never reached the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DroppedSubmission {
    /// The Unix time at which the kernel received it from the sender.
    pub sent_at_ns: u64,
    pub sender_index: u8,
    /// From the transaction, or else from the datagram's tag.
    pub key: IntentKey,
    pub digest: Digest,
    /// Zero if the transaction does not parse.
    pub signature: Signature,
}

/// Submissions of one sender that reached the ledger between two Unix times were up to `delay_ns` late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmissionStall {
    pub sender_index: u8,
    pub start_ns: u64,
    pub end_ns: u64,
    pub delay_ns: u64,
}

impl DroppedSubmission {
    /// Returns the start of a file of encoded submissions.
    pub fn get_file_header() -> &'static [u8] {
        FILE_HEADER
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.sent_at_ns);
        output.put_u8(self.sender_index);
        [&self.key.0[..], &self.digest.0, &self.signature.0].iter().for_each(|field| output.put_slice(field));
    }

    fn decode(mut input: &[u8]) -> Self {
        let (sent_at_ns, sender_index) = (input.get_u64_le(), input.get_u8());
        let (mut key, mut digest, mut signature) = (IntentKey([0; 16]), Digest([0; 16]), Signature([0; 64]));
        [&mut key.0[..], &mut digest.0, &mut signature.0].into_iter().for_each(|field| input.copy_to_slice(field));
        Self { sent_at_ns, sender_index, key, digest, signature }
    }

    pub fn read_file(path: &Path) -> Result<impl Iterator<Item = Result<Self>> + use<>> {
        let mut input = BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?);
        let mut header = [0; FILE_HEADER.len()];
        let has_header = input.read_exact(&mut header).is_ok() && header == *FILE_HEADER;
        ensure!(has_header, "{} is not a file of dropped submissions of version 1", path.display());
        let mut read_record = move || {
            if input.fill_buf()?.is_empty() {
                return Ok(None);
            }
            let mut bytes = [0; RECORD_BYTES];
            input.read_exact(&mut bytes).context("the file of dropped submissions is truncated")?;
            Ok(Some(Self::decode(&bytes)))
        };
        Ok(std::iter::from_fn(move || read_record().transpose()))
    }
}

/// Shared by all relay threads. Its locks are taken only for a dropped or a late submission.
#[derive(Default)]
pub struct SubmissionLog {
    drops: Option<Mutex<BufWriter<File>>>,
    stalls: Mutex<VecDeque<SubmissionStall>>,
}

impl SubmissionLog {
    /// Without `drops_path`, dropped submissions are not recorded.
    pub fn create(drops_path: Option<&Path>) -> Result<Self> {
        let Some(path) = drops_path else { return Ok(Self::default()) };
        let mut file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(FILE_HEADER)?;
        Ok(Self { drops: Some(Mutex::new(BufWriter::with_capacity(1 << 16, file))), ..Self::default() })
    }

    /// Ignores a datagram that is no submission. `arrival_ns` is on the emulator's clock.
    pub fn record_drop(&self, datagram: &[u8], arrival_ns: u64) -> io::Result<()> {
        let Some(drops) = &self.drops else { return Ok(()) };
        let Ok(Datagram::Submission { sender_index, tag, bytes }) = Datagram::decode(datagram) else { return Ok(()) };
        let transaction = parse_transaction(bytes).ok();
        let dropped = DroppedSubmission {
            sent_at_ns: ClockReading::read_clocks().to_unix_ns(arrival_ns),
            sender_index,
            key: transaction.as_ref().and_then(|transaction| transaction.get_intent_key()).unwrap_or(tag),
            digest: Digest::from_transaction(bytes),
            signature: transaction.map_or(Signature([0; 64]), |transaction| transaction.signature),
        };
        let mut record = Vec::with_capacity(RECORD_BYTES);
        dropped.encode(&mut record);
        drops.lock().write_all(&record)
    }

    /// Records a system call from `started_ns` to `delivered_ns` that sent `datagram`, if it is a late submission.
    pub fn record_delivery(&self, datagram: &[u8], due_ns: u64, started_ns: u64, delivered_ns: u64) {
        let delay_ns = delivered_ns.saturating_sub(due_ns);
        if delay_ns < MIN_STALL_NS {
            return;
        }
        let Ok(Datagram::Submission { sender_index, .. }) = Datagram::decode(datagram) else { return };
        let clocks = ClockReading::read_clocks();
        let [start_ns, end_ns] = [started_ns, delivered_ns].map(|time_ns| clocks.to_unix_ns(time_ns));
        let mut stalls = self.stalls.lock();
        let mut recent = stalls.iter_mut().rev().take_while(|stall| stall.start_ns + MAX_STALL_SPAN_NS >= end_ns);
        if let Some(stall) = recent.find(|stall| stall.sender_index == sender_index) {
            (stall.end_ns, stall.delay_ns) = (stall.end_ns.max(end_ns), stall.delay_ns.max(delay_ns));
        } else if stalls.len() < MAX_STALL_COUNT {
            stalls.push_back(SubmissionStall { sender_index, start_ns, end_ns, delay_ns });
        }
    }

    /// Writes out the dropped submissions, and returns the stalls since the previous call.
    pub fn take_stalls(&self) -> Result<Vec<SubmissionStall>> {
        let flushed = self.drops.as_ref().map_or(Ok(()), |drops| drops.lock().flush());
        flushed.context("cannot write the dropped submissions")?;
        Ok(std::mem::take(&mut *self.stalls.lock()).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::emulator::clock::get_time_ns;

    #[test]
    fn stalls_are_kept_apart_by_sender_and_time() {
        let (log, now_ns) = (SubmissionLog::default(), get_time_ns());
        for (sender_index, time_ms, delay_us) in [(0, 0, 900), (1, 1, 2000), (0, 2, 700), (2, 3, 100), (0, 20, 600)] {
            let (mut datagram, time_ns) = (Vec::new(), now_ns + time_ms * NS_PER_MS);
            Datagram::Submission { sender_index, tag: IntentKey([1; 16]), bytes: &[7] }.encode(&mut datagram);
            log.record_delivery(&datagram, time_ns - delay_us * NS_PER_US, time_ns, time_ns);
        }
        let stalls = log.take_stalls().unwrap();
        let delays_us: Vec<_> = stalls.iter().map(|stall| (stall.sender_index, stall.delay_ns / NS_PER_US)).collect();
        assert_eq!(delays_us, [(0, 900), (1, 2000), (0, 600)]);
        assert_eq!(log.take_stalls().unwrap(), []);
    }
}
