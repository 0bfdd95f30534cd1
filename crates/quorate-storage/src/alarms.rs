//! The control file that keeps an executor's alarms across restarts.

use quorate_types::Slot;

use crate::DataDirectory;
use crate::control::ControlFile;
use crate::error::Result;

const FILE_NAME: &str = "alarms";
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

    /// Replaces the file atomically and durably.
    pub fn write(&self, directory: &DataDirectory) -> Result<()> {
        let subject = self.subject.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        let values: Vec<u64> = [self.count, self.highest_slot, self.cause].into_iter().chain(subject).collect();
        let values = values.try_into().expect("a record has 11 values");
        ControlFile::<11>::create(&directory.get_path().join(FILE_NAME), MAGIC, values)
    }
}
