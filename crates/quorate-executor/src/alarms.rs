//! Evidence that the key of a fee payer or an authority was used outside the protocol. It stays until an operator
//! clears it.

use parking_lot::Mutex;
use quorate_api::format_signature;
use quorate_storage::{AlarmRecord, DataDirectory, DirectoryState, StorageError};
use quorate_types::{IntentKey, Signature, Slot};

/// The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AlarmCause {
    NoIntentKey = 1,
    NoVotes = 2,
    Contradiction = 3,
    /// Like `NoIntentKey`, in a block before that of an earlier alarm.
    NoIntentKeyInEarlierBlock = 4,
}

pub struct Alarms {
    record: Mutex<AlarmRecord>,
    /// The record on the disk. Its lock is held during a write, so that raising an alarm never waits for one.
    stored_record: Mutex<AlarmRecord>,
    directory: DataDirectory,
}

impl Alarms {
    pub fn open(directory: DataDirectory) -> Result<Self, StorageError> {
        let record = match AlarmRecord::read(&directory) {
            // The file exists only after an alarm.
            Err(error) if error.is_corrupt() => AlarmRecord { count: 1, ..AlarmRecord::EMPTY },
            result => result?,
        };
        Ok(Self { record: Mutex::new(record), stored_record: Mutex::new(record), directory })
    }

    pub fn get_count(&self) -> u64 {
        self.record.lock().count
    }

    pub fn get_record(&self) -> AlarmRecord {
        *self.record.lock()
    }

    /// Takes a peer's alarms if the directory has been refilled, and has not had an alarm since. With `is_restored`, it
    /// also takes those that are newer than the ones that it has cleared.
    pub fn adopt_record(&self, peer_record: AlarmRecord, is_restored: bool) {
        let is_refilled = self.directory.get_state() == DirectoryState::Empty;
        let mut record = self.record.lock();
        let is_newer = record.count == 0
            && peer_record.highest_slot >= record.highest_slot
            && *record != AlarmRecord { count: 0, ..peer_record };
        if peer_record.count > 0 && (is_refilled && *record == AlarmRecord::EMPTY || is_restored && is_newer) {
            *record = peer_record;
        }
        drop(record);
        self.try_sync();
    }

    pub fn describe_last_alarm(&self) -> Option<String> {
        let AlarmRecord { count, highest_slot, cause, subject } = *self.record.lock();
        let key = IntentKey(*subject.first_chunk().expect("a subject has 64 bytes"));
        let describe_transaction = |preposition| {
            let (signature, slot) = (format_signature(&Signature(subject)), highest_slot);
            format!("a key of the cluster signed transaction {signature} {preposition} slot {slot}, which is no intent")
        };
        (count > 0).then(|| match cause {
            cause if cause == AlarmCause::NoIntentKey as u64 => describe_transaction("in"),
            cause if cause == AlarmCause::NoIntentKeyInEarlierBlock as u64 => describe_transaction("before"),
            cause if cause == AlarmCause::NoVotes as u64 => {
                format!("a transaction with intent key {key} landed, and no quorum voted for it")
            }
            cause if cause == AlarmCause::Contradiction as u64 => {
                format!("a block or a peer contradicts the certificate or the outcome of intent key {key}")
            }
            _ => "the record of an earlier alarm is corrupt".to_owned(),
        })
    }

    /// Raises an alarm that the next [`Alarms::sync`] stores.
    pub fn raise_for_intent(&self, cause: AlarmCause, key: IntentKey) {
        let mut record = self.record.lock();
        (record.count, record.cause) = (record.count + 1, cause as u64);
        record.subject[..key.0.len()].copy_from_slice(&key.0);
    }

    /// Raises an alarm for each of `signatures`: the transactions of block `slot` that are no intents, and that one
    /// of the cluster's keys has signed. A block that is scanned again after a restart raises none.
    pub fn raise_for_block(&self, slot: Slot, signatures: &[Signature]) {
        if slot > self.get_record().highest_slot {
            self.raise_for_skipped_block(slot, signatures);
        }
    }

    /// Like [`Self::raise_for_block`] for a block that the scanner has skipped, and that may precede an earlier alarm's.
    /// The block of the last alarm raises none, because a crash can leave it among the skipped ones.
    pub fn raise_for_skipped_block(&self, slot: Slot, signatures: &[Signature]) {
        let mut record = self.record.lock();
        let Some(signature) = signatures.last() else { return };
        if signature.0 == record.subject && slot <= record.highest_slot {
            return;
        }
        let (count, highest_slot) = (record.count + signatures.len() as u64, record.highest_slot.max(slot));
        let cause = if slot < highest_slot { AlarmCause::NoIntentKeyInEarlierBlock } else { AlarmCause::NoIntentKey };
        *record = AlarmRecord { count, highest_slot, cause: cause as u64, subject: signature.0 };
    }

    /// Logs and stores the alarms that were raised since the last call.
    pub fn sync(&self) -> Result<(), StorageError> {
        let mut stored_record = self.stored_record.lock();
        let record = *self.record.lock();
        if record != *stored_record {
            if let Some(description) = self.describe_last_alarm() {
                tracing::error!(alarm_count = record.count, "alarm: {description}");
            }
            record.write(&self.directory)?;
            *stored_record = record;
        }
        Ok(())
    }

    /// Logs a failure of [`Alarms::sync`]. The alarms stay in memory, and the next call repeats the write.
    pub fn try_sync(&self) {
        self.sync().unwrap_or_else(|error| tracing::error!(%error, "cannot store the alarms"));
    }

    /// Returns the number of alarms that were cleared. After an error they all stay.
    pub fn clear(&self) -> Result<u64, StorageError> {
        let mut stored_record = self.stored_record.lock();
        let record = self.get_record();
        if record.count > 0 {
            // A failed write may still reach the disk, so the next sync must store the alarms again.
            *stored_record = AlarmRecord { count: 0, ..record };
            stored_record.write(&self.directory)?;
            self.record.lock().count -= record.count;
        }
        Ok(record.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replayed_block_raises_no_second_alarm_and_a_corrupt_record_is_an_alarm() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        let (open, signatures) = (|| Alarms::open(directory.clone()).unwrap(), [Signature([7; 64]); 2]);
        let alarms = open();
        alarms.raise_for_block(5, &signatures);
        alarms.sync().unwrap();

        let alarms = open();
        alarms.raise_for_block(5, &signatures);
        assert!(alarms.describe_last_alarm().unwrap().contains(&format_signature(&signatures[0])));
        assert_eq!(alarms.clear().unwrap(), 2);

        let alarms = open();
        alarms.raise_for_block(5, &signatures);
        assert_eq!((alarms.get_count(), alarms.describe_last_alarm()), (0, None));

        std::fs::write(path.path().join("alarms"), [0; 8192]).unwrap();
        assert_eq!(open().get_count(), 1);
    }

    #[test]
    fn failed_clearing_keeps_the_alarms() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        let open = || Alarms::open(directory.clone()).unwrap();
        let (alarms, blocking_path) = (open(), path.path().join("alarms.tmp"));
        // As on a full disk without reserved space, the temporary file cannot be created.
        std::fs::create_dir(&blocking_path).unwrap();
        alarms.raise_for_block(5, &[Signature([7; 64])]);
        for _ in 0..2 {
            assert!(alarms.clear().is_err());
            assert_eq!(alarms.get_count(), 1);
        }
        std::fs::remove_dir(blocking_path).unwrap();
        alarms.sync().unwrap();
        assert_eq!(open().get_count(), 1);
        assert_eq!(alarms.clear().unwrap(), 1);
        assert_eq!((alarms.get_count(), open().get_count()), (0, 0));
    }

    #[test]
    fn restored_directory_adopts_the_alarms_that_it_has_not_cleared() {
        let path = tempfile::tempdir().unwrap();
        DataDirectory::format(path.path(), [1; 16], 0).unwrap();
        let alarms = Alarms::open(DataDirectory::open(path.path(), [1; 16], 0).unwrap()).unwrap();
        for (highest_slot, is_restored, expected) in
            [(5, false, 0), (5, true, 2), (5, true, 0), (4, true, 0), (6, true, 2)]
        {
            alarms.adopt_record(AlarmRecord { count: 2, highest_slot, cause: 1, subject: [7; 64] }, is_restored);
            assert_eq!(alarms.clear().unwrap(), expected, "highest_slot={highest_slot}");
        }
    }

    /// No start recognizes a backup, so `fetch_annotations` passes `is_restored` only for an empty or a damaged disk.
    #[test]
    #[should_panic(expected = "the peer's alarm is not adopted: is_backup=true")]
    fn known_issue_backup_does_not_adopt_a_later_alarm() {
        for is_backup in [false, true] {
            let path = tempfile::tempdir().unwrap();
            if is_backup {
                DataDirectory::format(path.path(), [1; 16], 0).unwrap();
            }
            let alarms = Alarms::open(DataDirectory::open(path.path(), [1; 16], 0).unwrap()).unwrap();
            alarms.adopt_record(AlarmRecord { count: 1, highest_slot: 5, cause: 1, subject: [7; 64] }, !is_backup);
            assert_eq!(alarms.get_count(), 1, "the peer's alarm is not adopted: is_backup={is_backup}");
        }
    }
}
