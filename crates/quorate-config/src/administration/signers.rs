//! Adding and retiring authorities, creating the secret of temporary signers, and rotating the record payer. An executor
//! that lacks one of the first two abstains from the requests that need it, so those can reach the executors in any order.

use std::fs;
use std::path::PathBuf;

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath, check_value};
use crate::executor_config::ExecutorConfig;
use crate::held_keys::RECORD_PAYER_ROLE;
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};
use crate::signers::KeyEntry;

impl ClusterDirectory {
    pub fn get_authorities(&self) -> &[KeyEntry] {
        &self.configs[0].authorities
    }

    pub fn add_authority(&mut self, keypair: &Keypair) -> Result<(), ConfigError> {
        let address = keypair.get_public_key();
        check_value(self.find_authority(address).is_err(), "authority", address, "it is already configured")?;
        self.save_key_list(&[self.get_authorities(), &[KeyEntry::from_authority(address)]].concat(), Some(keypair))
    }

    /// Removes a key from all executors. Returns the path at which the key is kept, because it may own accounts.
    pub fn retire_authority(&mut self, address: PublicKey) -> Result<PathBuf, ConfigError> {
        self.check_first_config(&self.configs[0])?;
        if !self.has_key::<KeyEntry>(address)? {
            self.find_authority(address)?;
        }
        self.retire_key::<KeyEntry>(address)
    }

    /// Gives a cluster that has none a secret. It never replaces one: an earlier temporary signer may hold funds.
    pub fn create_signer_secret(&mut self) -> Result<(), ConfigError> {
        if let Some(entry) = &self.configs[0].signer_secret {
            return Err(ConfigError::from_value("signer_secret.address", entry.address, "the cluster has a secret"));
        }
        // An interrupted run may have given some executors a secret.
        let load_secret = |config: &ExecutorConfig| {
            Some(config.signer_secret.as_ref()?.load_keypair("signer_secret", &config.base_directory))
        };
        let keypair = self.configs.iter().find_map(load_secret).transpose()?;
        let keypair = keypair.unwrap_or_else(|| Keypair::generate(KeyAlgorithm::Ed25519));
        let entry = KeyEntry::from_signer_secret(keypair.get_public_key());
        let configs = self.prepare_configs(|config| config.signer_secret = Some(entry.clone()))?;
        configs.iter().try_for_each(|config| keypair.save(&config.base_directory.join(&entry.key_file)))?;
        self.save_configs(configs)
    }

    /// Gives every executor `keypair` as its record payer, and keeps the previous key, whose account may hold funds.
    /// Returns the path of that. Executors with different record payers do not link, so all must restart together.
    pub fn rotate_record_payer(&mut self, keypair: &Keypair) -> Result<PathBuf, ConfigError> {
        let address = keypair.get_public_key();
        let is_used = self.configs[0].list_keys().iter().any(|key| key.address == address)
            || self.layout.get_retired_key_path(RECORD_PAYER_ROLE, address).exists();
        check_value(!is_used, "record payer", address, "the cluster has already used this key")?;
        let kept_path = self.layout.get_retired_key_path(RECORD_PAYER_ROLE, self.configs[0].record_payer.address);
        // No key file is overwritten, so an interrupted run leaves each executor with a valid pair of entry and file.
        let entry = KeyEntry { address, key_file: format!("{RECORD_PAYER_ROLE}-{address}.json").into() };
        let configs = self.prepare_configs(|config| config.record_payer = entry.clone())?;
        let mut obsolete_paths = Vec::new();
        for config in self.configs.iter().filter(|config| config.record_payer != entry) {
            let (previous, directory) = (&config.record_payer, &config.base_directory);
            let path = self.layout.get_retired_key_path(RECORD_PAYER_ROLE, previous.address);
            previous.load_keypair("record_payer", directory)?.save(&path)?;
            keypair.save(&directory.join(&entry.key_file))?;
            obsolete_paths.push(directory.join(&previous.key_file));
        }
        self.save_configs(configs)?;
        obsolete_paths
            .iter()
            .filter(|path| path.exists())
            .try_for_each(|path| fs::remove_file(path).with_path(path))?;
        Ok(kept_path)
    }

    fn find_authority(&self, address: PublicKey) -> Result<&KeyEntry, ConfigError> {
        self.get_authorities().iter().find(|entry| entry.address == address).ok_or_else(|| {
            let addresses: Vec<_> = self.get_authorities().iter().map(|entry| entry.address).collect();
            ConfigError::from_value("authority", address, format_args!("expected one of {addresses:?}"))
        })
    }
}
