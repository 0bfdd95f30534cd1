//! Gives every executor the same fee payers or authorities, with their key files and no others.
//!
//! A change derives the list from the first executor's, so it also removes what an interrupted change has left behind.

use std::path::{Path, PathBuf};

use super::ClusterDirectory;
use crate::error::{ConfigError, WithPath};
use crate::executor_config::ExecutorConfig;
use crate::fee_payers::FeePayerEntry;
use crate::files::{read_text, write_text};
use crate::keys::{Keypair, PublicKey};
use crate::signers::{KeyEntry, load_expected_keypair};

/// An entry of one of a configuration's lists of keys.
pub(super) trait ListedKey: Clone {
    /// Starts the names of the key files.
    const ROLE: &str;

    fn get_list(config: &ExecutorConfig) -> &[Self];
    fn set_list(config: &mut ExecutorConfig, entries: Vec<Self>);
    fn get_address(&self) -> PublicKey;
    fn get_key_file(&self) -> &Path;
    fn with_key_file(&self, key_file: PathBuf) -> Self;
}

macro_rules! implement_listed_key {
    ($entry:ty, $role:literal, $list:ident) => {
        impl ListedKey for $entry {
            const ROLE: &str = $role;

            fn get_list(config: &ExecutorConfig) -> &[Self] {
                &config.$list
            }

            fn set_list(config: &mut ExecutorConfig, entries: Vec<Self>) {
                config.$list = entries;
            }

            fn get_address(&self) -> PublicKey {
                self.address
            }

            fn get_key_file(&self) -> &Path {
                &self.key_file
            }

            fn with_key_file(&self, key_file: PathBuf) -> Self {
                Self { key_file, ..*self }
            }
        }
    };
}

implement_listed_key!(FeePayerEntry, "fee-payer", fee_payers);
implement_listed_key!(KeyEntry, "authority", authorities);

fn find_entry<K: ListedKey>(config: &ExecutorConfig, address: PublicKey) -> Option<&K> {
    K::get_list(config).iter().find(|entry| entry.get_address() == address)
}

/// Returns the address and the path of each key file that `config` names, or that a command has written beside it.
fn list_key_files<K: ListedKey>(config: &ExecutorConfig) -> Result<Vec<(PublicKey, PathBuf)>, ConfigError> {
    let directory = &config.base_directory;
    let mut files: Vec<_> =
        K::get_list(config).iter().map(|entry| (entry.get_address(), directory.join(entry.get_key_file()))).collect();
    for entry in directory.read_dir().with_path(directory)? {
        let path = entry.with_path(directory)?.path();
        let parse_name =
            |name: &str| name.strip_prefix(K::ROLE)?.strip_prefix('-')?.strip_suffix(".json")?.parse().ok();
        if let Some(address) = path.file_name().and_then(|name| parse_name(name.to_str()?))
            && files.iter().all(|(_, named_path)| *named_path != path)
        {
            files.push((address, path));
        }
    }
    Ok(files)
}

impl ClusterDirectory {
    /// Returns whether any executor has an entry or a key file for `address`.
    pub(super) fn has_key<K: ListedKey>(&self, address: PublicKey) -> Result<bool, ConfigError> {
        let files: Vec<_> = self.configs.iter().map(list_key_files::<K>).collect::<Result<_, _>>()?;
        Ok(files.iter().flatten().any(|(other, _)| *other == address))
    }

    /// Makes `entries` the list of every executor. Each is `new_key` or in the first executor's list. A key that leaves
    /// an executor's directory is kept as a retired one, because its account may hold funds.
    pub(super) fn save_key_list<K: ListedKey>(
        &mut self,
        entries: &[K],
        new_key: Option<&Keypair>,
    ) -> Result<(), ConfigError> {
        let configs = self.prepare_configs(|config| {
            let keep_key_file = |entry: &K| {
                let own_entry = find_entry::<K>(config, entry.get_address()).unwrap_or(entry);
                entry.with_key_file(own_entry.get_key_file().to_owned())
            };
            let own_entries = entries.iter().map(keep_key_file).collect();
            K::set_list(config, own_entries);
        })?;
        self.check_first_config(&configs[0])?;
        let mut obsolete_paths = Vec::new();
        for config in &self.configs {
            for entry in entries.iter().filter(|entry| find_entry::<K>(config, entry.get_address()).is_none()) {
                let (address, key_file) = (entry.get_address(), entry.get_key_file());
                let keypair = match new_key.filter(|key| key.get_public_key() == address) {
                    Some(keypair) => keypair.clone(),
                    None => load_expected_keypair(K::ROLE, address, &self.configs[0].base_directory.join(key_file))?,
                };
                keypair.save(&config.base_directory.join(key_file))?;
            }
            for (address, path) in list_key_files::<K>(config)? {
                if entries.iter().all(|entry| entry.get_address() != address) && path.exists() {
                    let kept_path = self.layout.get_retired_key_path(K::ROLE, address);
                    if !kept_path.exists() {
                        write_text(&kept_path, &read_text(&path)?)?;
                    }
                    obsolete_paths.push(path);
                }
            }
        }
        self.save_retired_fee_payers()?;
        self.save_configs(configs)?;
        let mut paths = obsolete_paths.iter().filter(|path| path.exists());
        paths.try_for_each(|path| std::fs::remove_file(path).with_path(path))
    }

    /// Gives every executor the addresses of the retired fee payers, which a new disk cannot learn otherwise.
    pub(super) fn save_retired_fee_payers(&self) -> Result<(), ConfigError> {
        let mut addresses = self.layout.list_retired_addresses(FeePayerEntry::ROLE);
        // A file that was fetched from a machine has those that another copy of the directory has retired.
        for path in self.configs.iter().map(ExecutorConfig::get_retired_fee_payers_path).filter(|path| path.exists()) {
            addresses.extend(read_text(&path)?.split_whitespace().map(str::to_owned));
        }
        let text: String = addresses.into_iter().map(|address| address + "\n").collect();
        let mut configs = self.configs.iter().filter(|_| !text.is_empty());
        configs.try_for_each(|config| write_text(&config.get_retired_fee_payers_path(), &text))
    }

    /// Removes `address` from every executor. Returns the path at which its key is kept.
    pub(super) fn retire_key<K: ListedKey>(&mut self, address: PublicKey) -> Result<PathBuf, ConfigError> {
        let (first, kept_path) = (&self.configs[0], self.layout.get_retired_key_path(K::ROLE, address));
        if let Some(entry) = find_entry::<K>(first, address) {
            let path = first.base_directory.join(entry.get_key_file());
            load_expected_keypair(K::ROLE, address, &path)?.save(&kept_path)?;
        }
        let entries = K::get_list(first).iter().filter(|entry| entry.get_address() != address);
        self.save_key_list(&Vec::from_iter(entries.cloned()), None)?;
        Ok(kept_path)
    }
}
