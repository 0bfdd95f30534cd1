//! The keys that sign beside the fee payer: authorities, and the secret of temporary signers.

use std::path::{Path, PathBuf};

use quorate_transaction::{SignerSecret, SigningKey};
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, WithPath, check_range, check_unique, check_value};
use crate::executor_config::ExecutorConfig;
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};

const MAX_AUTHORITY_COUNT: usize = 64;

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

impl ExecutorConfig {
    pub(crate) fn validate_signers(&self) -> Result<(), ConfigError> {
        check_range("number of authority entries", self.authorities.len(), 0..=MAX_AUTHORITY_COUNT)?;
        let addresses = self.authorities.iter().chain(&self.signer_secret).map(|entry| entry.address);
        let fee_payers = self.fee_payers.iter().map(|entry| entry.address);
        check_unique("the address of a fee_payer, an authority or signer_secret", fee_payers.chain(addresses))
    }

    pub(crate) fn load_authorities(&self) -> Result<Vec<SigningKey>, ConfigError> {
        let keypairs = self.authorities.iter().map(|entry| entry.load_keypair("authority", &self.base_directory));
        keypairs.map(|keypair| Ok(SigningKey::from_seed(*keypair?.expose_secret()))).collect()
    }

    pub(crate) fn load_signer_secret(&self) -> Result<Option<SignerSecret>, ConfigError> {
        let Some(entry) = &self.signer_secret else { return Ok(None) };
        Ok(Some(SignerSecret::from_bytes(entry.load_keypair("signer_secret", &self.base_directory)?.expose_secret())))
    }
}
