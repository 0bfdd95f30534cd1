//! The fee payers, and which of them pays for a request that names none.
//!
//! The default is a function of the request's pinned slot, so every executor switches at the same request, whenever
//! it loaded the new key. See `journal/fee-payer-rotation.md`.

use std::path::{Path, PathBuf};

use quorate_types::Slot;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, WithPath, check_range, check_unique, check_value};
use crate::executor_config::ExecutorConfig;
use crate::files::{read_text, write_text};
use crate::keys::{Keypair, PublicKey};
use crate::signers::load_expected_keypair;

const MAX_FEE_PAYER_COUNT: usize = 16;
/// Beside `executor.toml`. Each line has the address of a retired fee payer, and a slot after it was added.
const RETIREMENT_SLOTS_FILE: &str = "retired-fee-payer-slots.txt";
/// From this cluster version on, every retirement has a line in that file.
const RETIREMENT_SLOTS_VERSION: u8 = 9;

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

/// Parses the lines of `path` that are not blank. A file that does not exist has none.
fn parse_lines<T>(path: &Path, format: &str, parse_line: impl Fn(&str) -> Option<T>) -> Result<Vec<T>, ConfigError> {
    let text = if path.exists() { read_text(path)? } else { String::new() };
    let create_error = |line| ConfigError::from_value("line", line, format_args!("expected {format}"));
    let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
    lines.map(|line| parse_line(line).ok_or_else(|| create_error(line))).collect::<Result<_, _>>().with_path(path)
}

impl ExecutorConfig {
    pub(crate) fn read_retirement_slots(&self) -> Result<Vec<(PublicKey, Slot)>, ConfigError> {
        let parse_line = |line: &str| {
            let (address, slot) = line.split_once(' ')?;
            Some((address.parse().ok()?, slot.parse().ok()?))
        };
        let path = self.base_directory.join(RETIREMENT_SLOTS_FILE);
        parse_lines(&path, "an address and a slot", parse_line)
    }

    pub(crate) fn save_retirement_slot(&self, address: PublicKey, slot: Slot) -> Result<(), ConfigError> {
        let mut slots = self.read_retirement_slots()?;
        let earlier_slot = slots.extract_if(.., |entry| entry.0 == address).map(|entry| entry.1).max();
        slots.push((address, slot.max(earlier_slot.unwrap_or(0))));
        let text: String = slots.iter().map(|(address, slot)| format!("{address} {slot}\n")).collect();
        write_text(&self.base_directory.join(RETIREMENT_SLOTS_FILE), &text)
    }

    /// Returns each retired fee payer with a slot after it was added. A disk that has followed that slot has heard of the key.
    pub fn load_retired_fee_payers(&self) -> Result<Vec<(PublicKey, Slot)>, ConfigError> {
        let has_all_slots = self.document.cluster_version.0 >= RETIREMENT_SLOTS_VERSION;
        let default_slot = if has_all_slots { self.document.cluster_version_slot } else { Slot::MAX };
        let addresses = parse_lines(&self.get_retired_fee_payers_path(), "an address", |line| line.parse().ok())?;
        let slots = self.read_retirement_slots()?;
        let others = addresses.into_iter().filter(|address| slots.iter().all(|entry| entry.0 != *address));
        Ok(others.map(|address| (address, default_slot)).chain(slots.iter().copied()).collect())
    }
}

pub(crate) fn validate_fee_payers(entries: &[FeePayerEntry]) -> Result<(), ConfigError> {
    check_range("number of fee_payer entries", entries.len(), 1..=MAX_FEE_PAYER_COUNT)?;
    check_unique("fee_payer.address", entries.iter().map(|entry| entry.address))?;
    let slots: Vec<Slot> = entries.iter().filter_map(|entry| entry.default_from_slot).collect();
    check_value(!slots.is_empty(), "fee_payer.default_from_slot", &slots, "at least one fee payer needs this key")?;
    check_unique("fee_payer.default_from_slot", slots)
}
