//! The paths in the output directory of `quorate init`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::error::{ConfigError, WithPath, check_value};
use crate::keys::PublicKey;

pub(crate) const CA_FILE: &str = "ca.pem";
pub(crate) const DOCUMENT_FILE: &str = "cluster-document.json";

const CLUSTER_FILE: &str = "cluster.toml";
const AUTHORITY: &str = "authority";
const CLIENTS: &str = "clients";
const DATA: &str = "data";
const EXECUTORS: &str = "executors";

/// An unreadable `directory` has none.
pub(crate) fn list_entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

#[derive(Clone, Debug)]
pub struct ClusterLayout {
    pub root: PathBuf,
}

impl ClusterLayout {
    /// The entries of `root` that hold configuration and keys.
    pub const CONFIGURATION_ENTRIES: [&str; 4] = [EXECUTORS, CLIENTS, AUTHORITY, CLUSTER_FILE];

    pub fn new(root: &Path) -> Result<Self, ConfigError> {
        Ok(Self { root: std::path::absolute(root).with_path(root)? })
    }

    pub fn get_executors_directory(&self) -> PathBuf {
        self.root.join(EXECUTORS)
    }

    pub fn get_executor_config_path(&self, executor_name: &str) -> PathBuf {
        self.get_executors_directory().join(executor_name).join("executor.toml")
    }

    pub fn get_data_directory(&self, executor_name: &str) -> PathBuf {
        self.root.join(DATA).join(executor_name)
    }

    pub fn get_client_config_path(&self, token_name: &str) -> PathBuf {
        self.root.join(CLIENTS).join(token_name).join("client.toml")
    }

    pub fn get_ca_certificate_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join(CA_FILE)
    }

    /// What bots trust. It exists once a machine has been replaced.
    pub(crate) fn get_client_ca_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join("client-ca.pem")
    }

    /// It exists from the signing of a replacement until its command has succeeded.
    pub(crate) fn get_replacement_path(&self, executor_name: &str) -> PathBuf {
        self.root.join(AUTHORITY).join(format!("replacing-{executor_name}.toml"))
    }

    pub(crate) fn get_replaced_machines_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join("replaced-machines.txt")
    }

    /// The file that the operator edits for `quorate apply`.
    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.root.join(CLUSTER_FILE)
    }

    /// A copy of the input of `quorate init`.
    pub(crate) fn get_initial_file_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join("initial-cluster.toml")
    }

    /// The newest document that this directory has signed. The executors' directories have copies.
    pub fn get_document_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join(DOCUMENT_FILE)
    }

    pub fn get_ca_key_path(&self) -> PathBuf {
        self.root.join(AUTHORITY).join("ca-key.pem")
    }

    pub fn get_retired_key_path(&self, role: &str, address: PublicKey) -> PathBuf {
        self.root.join(AUTHORITY).join(format!("retired-{role}-{address}.json"))
    }

    pub(crate) fn list_retired_addresses(&self, role: &str) -> BTreeSet<String> {
        let prefix = format!("retired-{role}-");
        let parse_name = |name: &str| Some(name.strip_prefix(&prefix)?.strip_suffix(".json")?.to_owned());
        let entries = self.root.join(AUTHORITY).read_dir().into_iter().flatten().flatten();
        entries.filter_map(|entry| parse_name(entry.file_name().to_str()?)).collect()
    }

    pub(crate) fn check_unused(&self) -> Result<(), ConfigError> {
        // An empty data directory may be the mount point of its own disk.
        let data_paths = list_entries(self.root.join(DATA)).flat_map(list_entries);
        let data_paths = data_paths.filter(|path| !path.ends_with("lost+found"));
        let paths = [EXECUTORS, CLIENTS, AUTHORITY].map(|name| self.root.join(name));
        paths.into_iter().chain(data_paths).try_for_each(|path| {
            let requirement = format_args!("{} exists, and init never overwrites a cluster", path.display());
            check_value(!path.exists(), "output directory", &self.root, requirement)
        })
    }

    /// Returns the directories in which commands write files.
    pub(crate) fn list_written_directories(&self) -> impl Iterator<Item = PathBuf> {
        let directories = [EXECUTORS, CLIENTS].into_iter().flat_map(|name| list_entries(self.root.join(name)));
        directories.chain([self.root.join(AUTHORITY), self.root.clone()])
    }

    pub fn list_executor_config_paths(&self) -> Vec<PathBuf> {
        self.list_existing_paths(EXECUTORS, Self::get_executor_config_path)
    }

    pub fn list_client_config_paths(&self) -> Vec<PathBuf> {
        self.list_existing_paths(CLIENTS, Self::get_client_config_path)
    }

    fn list_existing_paths(&self, subdirectory: &str, get_path: fn(&Self, &str) -> PathBuf) -> Vec<PathBuf> {
        let entries = self.root.join(subdirectory).read_dir().into_iter().flatten().flatten();
        entries.map(|entry| get_path(self, &entry.file_name().to_string_lossy())).filter(|path| path.exists()).collect()
    }
}
