//! Adding and retiring authorities, and creating the secret of temporary signers. An executor that lacks a key
//! abstains from the requests that need it, so these changes can reach the executors in any order.

use std::path::PathBuf;

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath, check_value};
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};
use crate::signers::KeyEntry;

impl ClusterDirectory {
    pub fn get_authorities(&self) -> &[KeyEntry] {
        &self.configs[0].authorities
    }

    pub fn add_authority(&mut self, keypair: &Keypair) -> Result<(), ConfigError> {
        let address = keypair.get_public_key();
        check_value(self.find_authority(address).is_err(), "authority", address, "it is already configured")?;
        let entry = KeyEntry::from_authority(address);
        let configs = self.prepare_configs(|config| {
            config.authorities.retain(|existing| existing.address != address);
            config.authorities.push(entry.clone());
        })?;
        configs.iter().try_for_each(|config| keypair.save(&config.base_directory.join(&entry.key_file)))?;
        self.save_configs(configs)
    }

    /// Removes a key from all executors. Returns the path at which the key is kept, because it may own accounts.
    pub fn retire_authority(&mut self, address: PublicKey) -> Result<PathBuf, ConfigError> {
        let entry = self.find_authority(address)?.clone();
        let configs = self.prepare_configs(|config| config.authorities.retain(|entry| entry.address != address))?;
        let kept_path = self.layout.get_retired_key_path("authority", address);
        entry.load_keypair("authority", &self.configs[0].base_directory)?.save(&kept_path)?;
        self.save_configs(configs)?;
        let paths = self.configs.iter().map(|config| config.base_directory.join(&entry.key_file));
        paths.filter(|path| path.exists()).try_for_each(|path| std::fs::remove_file(&path).with_path(&path))?;
        Ok(kept_path)
    }

    /// Gives a cluster that has none a secret. It never replaces one: an earlier temporary signer may hold funds.
    pub fn create_signer_secret(&mut self) -> Result<(), ConfigError> {
        if let Some(entry) = &self.configs[0].signer_secret {
            return Err(ConfigError::from_value("signer_secret.address", entry.address, "the cluster has a secret"));
        }
        let keypair = Keypair::generate(KeyAlgorithm::Ed25519);
        let entry = KeyEntry::from_signer_secret(keypair.get_public_key());
        let configs = self.prepare_configs(|config| config.signer_secret = Some(entry.clone()))?;
        configs.iter().try_for_each(|config| keypair.save(&config.base_directory.join(&entry.key_file)))?;
        self.save_configs(configs)
    }

    fn find_authority(&self, address: PublicKey) -> Result<&KeyEntry, ConfigError> {
        self.get_authorities().iter().find(|entry| entry.address == address).ok_or_else(|| {
            let addresses: Vec<_> = self.get_authorities().iter().map(|entry| entry.address).collect();
            ConfigError::from_value("authority", address, format_args!("expected one of {addresses:?}"))
        })
    }
}
