//! The fee payers, and which of them pays for a request that names none.
//!
//! The default is a function of the request's pinned slot, so every executor switches at the same request, whenever
//! it loaded the new key. See `journal/fee-payer-rotation.md`.

use std::path::{Path, PathBuf};

use quorate_types::Slot;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, check_range, check_unique, check_value};
use crate::keys::{Keypair, PublicKey};
use crate::signers::load_expected_keypair;

const MAX_FEE_PAYER_COUNT: usize = 16;

/// One `[[fee_payer]]` table of an executor's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeePayerEntry {
    pub address: PublicKey,
    pub key_file: PathBuf,
    /// The first pinned slot for which this key is the default, until another entry's. Absent: never the default.
    pub default_from_slot: Option<Slot>,
}

impl FeePayerEntry {
    pub(crate) fn new(address: PublicKey, default_from_slot: Option<Slot>) -> Self {
        Self { address, key_file: format!("fee-payer-{address}.json").into(), default_from_slot }
    }

    /// Reads `key_file`, and checks that it is the key of `address`.
    pub fn load_keypair(&self, base_directory: &Path) -> Result<Keypair, ConfigError> {
        load_expected_keypair("fee_payer", self.address, &base_directory.join(&self.key_file))
    }
}

pub(crate) fn validate_fee_payers(entries: &[FeePayerEntry]) -> Result<(), ConfigError> {
    check_range("number of fee_payer entries", entries.len(), 1..=MAX_FEE_PAYER_COUNT)?;
    check_unique("fee_payer.address", entries.iter().map(|entry| entry.address))?;
    let slots: Vec<Slot> = entries.iter().filter_map(|entry| entry.default_from_slot).collect();
    check_value(!slots.is_empty(), "fee_payer.default_from_slot", &slots, "at least one fee payer needs this key")?;
    check_unique("fee_payer.default_from_slot", slots)
}
