//! The keys that sign beside the fee payer: authorities, and the secret of temporary signers.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, WithPath, check_value};
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};

/// An `[[authority]]` table, or the `[signer_secret]` table. The secret is stored as a key pair that never signs, so
/// that executors can compare it by its address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyEntry {
    pub address: PublicKey,
    pub key_file: PathBuf,
}

impl KeyEntry {
    pub(crate) fn from_authority(address: PublicKey) -> Self {
        Self { address, key_file: format!("authority-{address}.json").into() }
    }

    pub(crate) fn from_signer_secret(address: PublicKey) -> Self {
        Self { address, key_file: "signer-secret.json".into() }
    }

    pub fn from_record_payer(address: PublicKey) -> Self {
        Self { address, key_file: "record-payer.json".into() }
    }

    pub(crate) fn load_keypair(&self, table_name: &str, base_directory: &Path) -> Result<Keypair, ConfigError> {
        load_expected_keypair(table_name, self.address, &base_directory.join(&self.key_file))
    }
}

/// Reads the key file of the table `table_name`, and checks that it is the key of `address`.
pub(crate) fn load_expected_keypair(table_name: &str, address: PublicKey, path: &Path) -> Result<Keypair, ConfigError> {
    let keypair = Keypair::load(KeyAlgorithm::Ed25519, path)?;
    let (key, actual) = (format!("{table_name}.address"), keypair.get_public_key());
    check_value(actual == address, key, address, format_args!("the file holds {actual}")).with_path(path)?;
    Ok(keypair)
}
