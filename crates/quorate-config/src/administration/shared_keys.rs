//! The keys that all executors share. After a takeover, the directory of an executor whose files could not be fetched still
//! has those of the backup.

use std::fs;
use std::path::PathBuf;

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath};
use crate::executor_config::ExecutorConfig;
use crate::held_keys::HeldKey;
use crate::keys::PublicKey;
use crate::signers::load_expected_keypair;

/// Returns each key of `config` with the path of its file.
fn list_key_paths(config: &ExecutorConfig) -> Vec<(HeldKey, PathBuf)> {
    let entries = config.authorities.iter().chain(&config.signer_secret).chain([&config.record_payer]);
    let files = config.fee_payers.iter().map(|entry| &entry.key_file).chain(entries.map(|entry| &entry.key_file));
    config.list_keys().into_iter().zip(files.map(|file| config.base_directory.join(file))).collect()
}

fn has_retired(config: &ExecutorConfig, address: PublicKey) -> Result<bool, ConfigError> {
    let is_listed = config.fee_payers.iter().any(|entry| entry.address == address);
    Ok(!is_listed && config.load_retired_fee_payers()?.iter().any(|entry| entry.0 == address))
}

impl ClusterDirectory {
    /// Returns a fee payer that `other` has made a default or has retired, and of whose change `config` does not know.
    fn find_missed_change(
        &self,
        config: &ExecutorConfig,
        other: &ExecutorConfig,
    ) -> Result<Option<PublicKey>, ConfigError> {
        let is_retired_here = |address| self.layout.get_retired_key_path("fee-payer", address).exists();
        for address in other.fee_payers.iter().filter_map(|entry| entry.default_from_slot.and(Some(entry.address))) {
            let is_default =
                config.fee_payers.iter().any(|own| own.address == address && own.default_from_slot.is_some());
            if !is_default && !is_retired_here(address) && !has_retired(config, address)? {
                return Ok(Some(address));
            }
        }
        for address in config.fee_payers.iter().map(|entry| entry.address) {
            // A key that `config` lists in spite of its own record of the retirement has been added again.
            let is_added_again = config.load_retired_fee_payers()?.iter().any(|entry| entry.0 == address);
            if !is_added_again && !is_retired_here(address) && has_retired(other, address)? {
                return Ok(Some(address));
            }
        }
        Ok(None)
    }

    /// Fails if `first`, from which a key command derives every executor's list, would undo a default or a retirement.
    pub(super) fn check_first_config(&self, first: &ExecutorConfig) -> Result<(), ConfigError> {
        for other in &self.configs[1..] {
            if let Some(address) = self.find_missed_change(first, other)? {
                return Err(ConfigError::from_message(format_args!(
                    "executors/{} lacks a change of the fee payer {address} that executors/{} has. Repeat an interrupted \
                     `quorate fee-payer` command, or after a fetch of the machines' files run `quorate apply --supersede`",
                    first.name, other.name
                )));
            }
        }
        Ok(())
    }

    /// Gives each executor that is not among `current_names` the keys and the retirements of the one among them that has
    /// missed no change. A key that leaves a directory is kept as a retired one. Returns the names of the changed executors.
    pub fn share_keys(&mut self, current_names: &[&str]) -> Result<Vec<String>, ConfigError> {
        let is_current = |config: &ExecutorConfig| current_names.contains(&config.name.as_str());
        let mut sources = Vec::new();
        for config in self.configs.iter().filter(|config| is_current(config)) {
            let changes = self.configs.iter().map(|other| self.find_missed_change(config, other));
            if changes.collect::<Result<Vec<_>, _>>()?.iter().all(Option::is_none) {
                sources.push(config);
            }
        }
        // Without a source, the newest files are those of an absent executor, and they stay.
        let Some(source) = sources.into_iter().max_by_key(|config| config.list_keys().len()).cloned() else {
            return Ok(Vec::new());
        };
        let mut changed_names = Vec::new();
        for index in 0..self.configs.len() {
            if !is_current(&self.configs[index]) && self.configs[index].list_keys() != source.list_keys() {
                self.configs[index] = self.copy_keys(&source, &self.configs[index])?;
                changed_names.push(self.configs[index].name.clone());
            }
        }
        for (address, slot) in source.read_retirement_slots()? {
            let mut absent_configs = self.configs.iter().filter(|config| !is_current(config));
            absent_configs.try_for_each(|config| config.save_retirement_slot(address, slot))?;
        }
        self.save_retired_fee_payers()?;
        Ok(changed_names)
    }

    /// Writes the keys of `source` to the directory of `previous`, and returns its new configuration.
    fn copy_keys(&self, source: &ExecutorConfig, previous: &ExecutorConfig) -> Result<ExecutorConfig, ConfigError> {
        let mut config = previous.clone();
        (config.fee_payers, config.authorities) = (source.fee_payers.clone(), source.authorities.clone());
        (config.signer_secret, config.record_payer) = (source.signer_secret.clone(), source.record_payer.clone());
        config.validate()?;
        let (old_files, new_files) = (list_key_paths(previous), list_key_paths(&config));
        for (key, path) in &old_files {
            let kept_path = self.layout.get_retired_key_path(&key.role, key.address);
            if new_files.iter().all(|(new, _)| new.address != key.address) && !kept_path.exists() {
                load_expected_keypair(&key.role, key.address, path)?.save(&kept_path)?;
            }
        }
        for ((key, source_path), (_, path)) in list_key_paths(source).iter().zip(&new_files) {
            load_expected_keypair(&key.role, key.address, source_path)?.save(path)?;
        }
        config.save(&self.layout.get_executor_config_path(&config.name))?;
        // An absolute `key_file` may be another executor's too.
        let paths = old_files.iter().map(|(_, path)| path).filter(|path| path.starts_with(&config.base_directory));
        let mut paths = paths.filter(|path| path.exists() && new_files.iter().all(|(_, new_path)| new_path != *path));
        paths.try_for_each(|path| fs::remove_file(path).with_path(path))?;
        Ok(config)
    }
}
