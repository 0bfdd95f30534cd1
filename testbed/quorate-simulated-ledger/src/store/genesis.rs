//! The settings that a data directory is created with.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "genesis.json";
/// The version of every format in the data directory.
const FORMAT_VERSION: u32 = 1;

/// With the slot number, these determine every blockhash and account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    format_version: u32,
    pub seed: u64,
    pub account_count: u32,
    /// A transaction lands in slot S only if S minus the slot of its blockhash is at most this.
    pub max_blockhash_age: u16,
}

impl Genesis {
    pub fn new(seed: u64, account_count: u32, max_blockhash_age: u16) -> Self {
        Self { format_version: FORMAT_VERSION, seed, account_count, max_blockhash_age }
    }

    /// Returns `None` if `directory` holds no ledger.
    pub fn load(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(FILE_NAME);
        if !path.try_exists()? {
            return Ok(None);
        }
        let genesis: Self =
            serde_json::from_slice(&fs::read(&path)?).with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(
            genesis.format_version == FORMAT_VERSION,
            "unsupported format_version={} in {}: expected {FORMAT_VERSION}",
            genesis.format_version,
            path.display()
        );
        Ok(Some(genesis))
    }

    /// Writes the file atomically and durably, which completes the creation of `directory`.
    pub fn save(&self, directory: &Path) -> Result<()> {
        let temporary_path = directory.join("genesis.json.tmp");
        let mut file = File::create(&temporary_path)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.sync_all()?;
        fs::rename(temporary_path, directory.join(FILE_NAME))?;
        Ok(File::open(directory)?.sync_all()?)
    }
}
