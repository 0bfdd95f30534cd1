//! The settings that a data directory is created with.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use quorate_ledger::LedgerIdentity;
use quorate_transaction::Hash;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ChainOptions;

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
    #[serde(default, skip_serializing_if = "ChainOptions::is_default")]
    pub chain: ChainOptions,
}

impl Genesis {
    pub fn new(seed: u64, account_count: u32, max_blockhash_age: u16) -> Self {
        Self { format_version: FORMAT_VERSION, seed, account_count, max_blockhash_age, chain: ChainOptions::default() }
    }

    /// `created_at_ns` is the end of slot 0. It distinguishes ledgers with equal settings.
    pub fn to_identity(self, created_at_ns: u64) -> LedgerIdentity {
        let fields = [self.seed, self.account_count.into(), created_at_ns].map(u64::to_le_bytes);
        let genesis_hash = Hash::new_from_array(Sha256::digest(fields.as_flattened()).into());
        LedgerIdentity { genesis_hash, max_blockhash_age: self.max_blockhash_age.into() }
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
        genesis.chain.validate()?;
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
