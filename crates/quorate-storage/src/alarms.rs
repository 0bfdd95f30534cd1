//! The control file that keeps an executor's alarms across restarts.

use quorate_types::Slot;

use crate::DataDirectory;
use crate::control::ControlFile;
use crate::error::Result;
use crate::file::rename_durably;

const FILE_NAME: &str = "alarms";
/// Holds the blocks of the first alarm, which may come when the disk is full.
const SPARE_FILE_NAME: &str = "alarms-spare";
const MAGIC: [u8; 4] = *b"QRAL";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AlarmRecord {
    /// The number of alarms since they were last cleared.
    pub count: u64,
    /// The highest block that has raised an alarm, cleared or not.
    pub highest_slot: Slot,
    /// The caller's code for the cause of the last alarm.
    pub cause: u64,
    /// The signature or the intent key of the last alarm.
    pub subject: [u8; 64],
}

impl AlarmRecord {
    pub const EMPTY: Self = Self { count: 0, highest_slot: 0, cause: 0, subject: [0; 64] };

    pub fn read(directory: &DataDirectory) -> Result<Self> {
        let path = directory.get_path().join(FILE_NAME);
        if !path.exists() {
            return Ok(Self::EMPTY);
        }
        let [count, highest_slot, cause, subject @ ..] = ControlFile::<11>::open(&path, MAGIC)?.get_values();
        let subject = subject.map(u64::to_le_bytes).as_flattened().try_into().expect("eight values have 64 bytes");
        Ok(Self { count, highest_slot, cause, subject })
    }

    /// Allocates the space of the first [`AlarmRecord::write`].
    pub fn reserve_space(directory: &DataDirectory) -> Result<()> {
        let path = directory.get_path().join(SPARE_FILE_NAME);
        match ControlFile::<11>::open(&path, MAGIC) {
            Err(error) if error.is_corrupt() => ControlFile::create(&path, MAGIC, [0; 11]),
            result => result.map(drop),
        }
    }

    /// Replaces the record atomically and durably. After [`AlarmRecord::reserve_space`] it needs no free block.
    pub fn write(&self, directory: &DataDirectory) -> Result<()> {
        let subject = self.subject.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        let values: Vec<u64> = [self.count, self.highest_slot, self.cause].into_iter().chain(subject).collect();
        let values = values.try_into().expect("a record has 11 values");
        let [path, spare_path] = [FILE_NAME, SPARE_FILE_NAME].map(|name| directory.get_path().join(name));
        if let Ok(mut file) = ControlFile::<11>::open(&path, MAGIC) {
            return file.write_values(values);
        }
        match ControlFile::open(&spare_path, MAGIC) {
            Ok(mut file) => file.write_values(values).and_then(|()| rename_durably(&spare_path, &path)),
            Err(_) => ControlFile::create(&path, MAGIC, values),
        }
    }
}
