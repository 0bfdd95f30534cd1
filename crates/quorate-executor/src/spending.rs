//! Keeps the counters of the caps per period in the data directory.

use std::io;
use std::time::Duration;

use anyhow::Context;
use quorate_storage::DataDirectory;
use quorate_transaction::{ActiveBuilder, SpendingStore};

/// Shorter than the drain after a termination signal, so an orderly stop forgets nothing.
const SAVE_INTERVAL: Duration = Duration::from_millis(100);

pub struct SpendingFile(pub DataDirectory);

impl SpendingStore for SpendingFile {
    /// Corrupt counters start from zero, as those of a replaced disk do. The other executors' counters still apply.
    fn read_counters(&self) -> io::Result<Option<Vec<u8>>> {
        match self.0.read_spending_counters() {
            Err(error) if error.is_corrupt() => {
                tracing::error!(%error, "the spending counters start from zero");
                Ok(None)
            }
            result => result.map_err(io::Error::other),
        }
    }

    fn write_counters(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_spending_counters(bytes).map_err(io::Error::other)
    }
}

pub fn save_spending_continuously(builder: &ActiveBuilder) -> anyhow::Result<()> {
    loop {
        std::thread::sleep(SAVE_INTERVAL);
        builder.save_spending().context("cannot save the spending counters")?;
    }
}
