//! `cluster.json`: how outside programs find a local cluster.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quorate_types::GroupId;
use serde::{Deserialize, Serialize};

use super::directory::ClusterDirectory;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterDescription {
    pub api_token: String,
    pub fee_payer: String,
    pub record_payer: String,
    pub lifetime_slots: u64,
    pub slot_ms: u64,
    pub topology: String,
    /// A client configuration whose endpoints reach the executors directly.
    pub client_config: PathBuf,
    /// By region: a client configuration whose endpoints pass through the emulator.
    pub regional_client_configs: BTreeMap<String, PathBuf>,
    pub ledger: LedgerDescription,
    pub emulator_pid: u32,
    pub executors: Vec<ExecutorDescription>,
}

/// Its addresses reach the ledger directly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerDescription {
    pub rpc_url: String,
    pub submission_address: SocketAddr,
    pub feed_address: SocketAddr,
    pub pid: u32,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExecutorDescription {
    pub name: String,
    pub region: String,
    pub group: GroupId,
    /// That of the newest incarnation, also while the executor is down.
    pub pid: u32,
    pub is_running: bool,
    /// Reaches the executor directly, as does `grpc_url`.
    pub http_url: String,
    pub grpc_url: String,
    pub data_dir: PathBuf,
    pub config: PathBuf,
    pub log: PathBuf,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clone: Option<CloneDescription>,
}

/// The second process of an executor during a `clone` fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CloneDescription {
    pub pid: u32,
    pub is_running: bool,
    /// Reaches the clone directly, by HTTP or gRPC.
    pub http_url: String,
    pub data_dir: PathBuf,
    pub log: PathBuf,
}

impl ClusterDescription {
    /// Reads the `cluster.json` of the cluster in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = ClusterDirectory::new(directory)?.get_description_path();
        serde_json::from_str(&quorate_config::read_text(&path)?).with_context(|| format!("invalid {}", path.display()))
    }

    /// Replaces the file atomically. Only its owner can read it, because it holds the token.
    pub(super) fn save(&self, directory: &ClusterDirectory) -> Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory.get_root())?;
        file.write_all((serde_json::to_string_pretty(self)? + "\n").as_bytes())?;
        file.persist(directory.get_description_path())?;
        Ok(())
    }
}
