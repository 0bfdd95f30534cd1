//! Reads `executor.toml` and `tokens.toml` of format version 1, which every earlier release has written.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use quorate_config::{
    ExecutorFile, KeyEntry, MemberAddresses, PublicKey, TokenSet, Topology, WithPath, parse_toml, read_text,
};
use quorate_transaction::Limits;
use serde::Deserialize;
use toml::Table;

/// The keys that have left `executor.toml`.
#[derive(Deserialize)]
pub struct SharedKeys {
    pub tokens_file: PathBuf,
    #[serde(default)]
    pub limits: Limits,
    #[serde(rename = "executor")]
    pub executors: Vec<OldMember>,
    pub topology: Topology,
}

#[derive(Clone, Deserialize)]
pub struct OldMember {
    pub name: String,
    pub peer_address: SocketAddr,
    pub catch_up_address: SocketAddr,
    api_url: String,
    pub peer_public_key: PublicKey,
}

impl OldMember {
    pub fn get_addresses(&self) -> MemberAddresses {
        let [peer_address, catch_up_address] = [self.peer_address, self.catch_up_address].map(Into::into);
        MemberAddresses { peer_address, catch_up_address, api_url: self.api_url.clone() }
    }
}

pub struct OldExecutor {
    /// The keys that stay, in the new format.
    pub file: ExecutorFile,
    pub shared: SharedKeys,
    pub tokens: TokenSet,
}

pub fn read_version(path: &Path) -> Result<u32> {
    #[derive(Deserialize)]
    struct VersionKey {
        version: u32,
    }
    Ok(parse_toml::<VersionKey>(&read_text(path)?).with_path(path)?.version)
}

pub fn read_executor(path: &Path, record_payer: PublicKey) -> Result<OldExecutor> {
    let text = read_text(path)?;
    let (shared, mut table): (SharedKeys, Table) =
        (parse_toml(&text).with_path(path)?, parse_toml(&text).with_path(path)?);
    table.retain(|key, _| !["tokens_file", "limits", "executor", "topology"].contains(&key));
    if let Some(settings) = table.get_mut("settings").and_then(toml::Value::as_table_mut) {
        settings.remove("collision_policy");
    }
    table.insert("version".into(), ExecutorFile::VERSION.into());
    table.insert("record_payer".into(), toml::Value::try_from(KeyEntry::from_record_payer(record_payer))?);
    let file = table.try_into().with_context(|| path.display().to_string())?;

    let tokens_path = path.with_file_name("").join(&shared.tokens_file);
    let mut tokens: Table = parse_toml(&read_text(&tokens_path)?).with_path(&tokens_path)?;
    tokens.remove("version");
    let tokens = tokens.try_into().with_context(|| tokens_path.display().to_string())?;
    Ok(OldExecutor { file, shared, tokens })
}
