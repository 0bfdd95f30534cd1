//! The submissions that the emulator dropped, which the ledger's arrival record cannot show. The history checker reads them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use quorate_ledger::wire::Datagram;
use quorate_transaction::parse_transaction;
use quorate_types::{Digest, IntentKey, Signature};

use crate::emulator::clock::ClockReading;
use crate::emulator::ledger_traffic::find_send_stall_us;

/// The format's name and version.
const FILE_HEADER: &[u8; 8] = b"QRTDROP2";
const RECORD_BYTES: usize = 109;

/// A submission that never reached the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DroppedSubmission {
    /// The Unix time at which the kernel received it from the sender.
    pub sent_at_ns: u64,
    /// For how long the sender's system call stalled before that.
    pub send_stall_us: u32,
    pub sender_index: u8,
    /// From the transaction, or else from the datagram's tag.
    pub key: IntentKey,
    pub digest: Digest,
    /// Zero if the transaction does not parse.
    pub signature: Signature,
}

impl DroppedSubmission {
    /// Returns the start of a file of encoded submissions.
    pub fn get_file_header() -> &'static [u8] {
        FILE_HEADER
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64_le(self.sent_at_ns);
        output.put_u32_le(self.send_stall_us);
        output.put_u8(self.sender_index);
        [&self.key.0[..], &self.digest.0, &self.signature.0].iter().for_each(|field| output.put_slice(field));
    }

    fn decode(mut input: &[u8]) -> Self {
        let (sent_at_ns, send_stall_us, sender_index) = (input.get_u64_le(), input.get_u32_le(), input.get_u8());
        let (mut key, mut digest, mut signature) = (IntentKey([0; 16]), Digest([0; 16]), Signature([0; 64]));
        [&mut key.0[..], &mut digest.0, &mut signature.0].into_iter().for_each(|field| input.copy_to_slice(field));
        Self { sent_at_ns, send_stall_us, sender_index, key, digest, signature }
    }

    pub fn read_file(path: &Path) -> Result<impl Iterator<Item = Result<Self>> + use<>> {
        let mut input = BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?);
        let mut header = [0; FILE_HEADER.len()];
        let has_header = input.read_exact(&mut header).is_ok() && header == *FILE_HEADER;
        ensure!(has_header, "{} is not a file of dropped submissions of version 2", path.display());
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

/// Shared by all relay threads. Its lock is taken only for a dropped submission.
#[derive(Default)]
pub struct DropLog {
    drops: Option<Mutex<BufWriter<File>>>,
}

impl DropLog {
    /// Without `drops_path`, dropped submissions are not recorded.
    pub fn create(drops_path: Option<&Path>) -> Result<Self> {
        let Some(path) = drops_path else { return Ok(Self::default()) };
        let mut file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(FILE_HEADER)?;
        Ok(Self { drops: Some(Mutex::new(BufWriter::with_capacity(1 << 16, file))) })
    }

    /// Ignores a datagram that is no submission, or an epoch record. `arrival_ns` is on the emulator's clock.
    pub fn record_drop(&self, datagram: &[u8], arrival_ns: u64) -> io::Result<()> {
        let Some(drops) = &self.drops else { return Ok(()) };
        let Ok(Datagram::Submission { sender_index, tag, bytes }) = Datagram::decode(datagram) else { return Ok(()) };
        let transaction = parse_transaction(bytes).ok();
        if transaction.is_some_and(|transaction| transaction.get_record().is_some()) {
            return Ok(());
        }
        let dropped = DroppedSubmission {
            sent_at_ns: ClockReading::read_clocks().to_unix_ns(arrival_ns),
            send_stall_us: find_send_stall_us(datagram, arrival_ns),
            sender_index,
            key: transaction.as_ref().and_then(|transaction| transaction.get_intent_key()).unwrap_or(tag),
            digest: Digest::from_transaction(bytes),
            signature: transaction.map_or(Signature([0; 64]), |transaction| transaction.signature),
        };
        let mut record = Vec::with_capacity(RECORD_BYTES);
        dropped.encode(&mut record);
        drops.lock().write_all(&record)
    }

    pub fn flush_drops(&self) -> Result<()> {
        let flushed = self.drops.as_ref().map_or(Ok(()), |drops| drops.lock().flush());
        flushed.context("cannot write the dropped submissions")
    }
}
