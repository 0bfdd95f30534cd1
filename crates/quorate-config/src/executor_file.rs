//! `executor.toml`: what is particular to one executor, and the keys that it holds.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, WithPath, check_destination, check_range, check_unique, check_value};
use crate::fee_payers::{FeePayerEntry, validate_fee_payers};
use crate::files::{parse_toml, read_text, write_toml};
use crate::host::HostAddress;
use crate::layout::{CA_FILE, DOCUMENT_FILE};
use crate::ledger::LedgerConfig;
use crate::settings::Settings;
use crate::signers::KeyEntry;

const MAX_AUTHORITY_COUNT: usize = 64;

/// The three ports of an executor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutorAddresses {
    /// UDP.
    pub peer: SocketAddr,
    /// TCP.
    pub catch_up: SocketAddr,
    /// TCP: gRPC and HTTP.
    pub api: SocketAddr,
}

/// This executor reaches the cluster document's `address` at `via`, such as a tunnel's end or an internal address.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    pub address: HostAddress,
    pub via: SocketAddr,
}

impl Route {
    /// Returns the routes with which an executor that listens for `addresses` is reached at `actual`.
    pub fn list_between(addresses: [SocketAddr; 2], actual: [SocketAddr; 2]) -> impl Iterator<Item = Self> {
        let pairs = addresses.into_iter().zip(actual).filter(|(address, via)| address != via);
        pairs.map(|(address, via)| Self { address: address.into(), via })
    }
}

/// The files with which an executor authenticates itself to its peers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityFiles {
    pub peer_key_file: PathBuf,
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl Default for IdentityFiles {
    fn default() -> Self {
        Self {
            peer_key_file: "peer-key.json".into(),
            ca_file: CA_FILE.into(),
            certificate_file: "certificate.pem".into(),
            key_file: "certificate-key.pem".into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl Default for TlsFiles {
    /// They differ from the [`IdentityFiles`], whose certificate the peers pin, so that an operator can replace them.
    fn default() -> Self {
        Self { certificate_file: "api-certificate.pem".into(), key_file: "api-key.pem".into() }
    }
}

/// It holds no secret and no limit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutorFile {
    pub version: u32,
    pub cluster_id: ClusterId,
    pub name: String,
    /// An absolute path.
    pub data_dir: PathBuf,
    pub listen: ExecutorAddresses,
    pub ledger: LedgerConfig,
    pub identity: IdentityFiles,
    /// Required unless `listen.api` is a loopback address.
    pub api_tls: Option<TlsFiles>,
    #[serde(default)]
    pub settings: Settings,
    #[serde(default, rename = "route", skip_serializing_if = "Vec::is_empty")]
    pub routes: Vec<Route>,
    #[serde(rename = "fee_payer")]
    pub fee_payers: Vec<FeePayerEntry>,
    #[serde(default, rename = "authority", skip_serializing_if = "Vec::is_empty")]
    pub authorities: Vec<KeyEntry>,
    /// Without it, intents have no temporary signer.
    pub signer_secret: Option<KeyEntry>,
    /// Pays for the epoch records, and for nothing else. It is required and last, so a file that is cut short is invalid.
    pub record_payer: KeyEntry,
}

impl ExecutorFile {
    pub const VERSION: u32 = 2;

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read_text(path)?).with_path(path)
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let table: toml::Table = parse_toml(text)?;
        if let Some(version) = table.get("version").and_then(toml::Value::as_integer) {
            let requirement = "the file is from an earlier release; run `quorate migrate` on the cluster directory";
            check_value(version != 1, "version", version, requirement)?;
            check_value(
                version == i64::from(Self::VERSION),
                "version",
                version,
                format_args!("expected {}", Self::VERSION),
            )?;
        }
        if table.contains_key("limits") {
            return Err(ConfigError::from_message(format_args!(
                "[limits] has no effect here, because the limits are in {DOCUMENT_FILE}; move the table to the cluster \
                 directory's cluster.toml, and run `quorate apply`"
            )));
        }
        let file: Self = parse_toml(text)?;
        file.validate()?;
        Ok(file)
    }

    /// Validates the content and replaces `path` atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        write_toml(path, self)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_value(self.data_dir.is_absolute(), "data_dir", &self.data_dir, "expected an absolute path")?;
        let is_protected = self.api_tls.is_some() || self.listen.api.ip().is_loopback();
        check_value(is_protected, "listen.api", self.listen.api, "an address other than loopback needs [api_tls]")?;
        self.settings.validate()?;
        self.ledger.validate(&self.settings)?;
        self.routes.iter().try_for_each(|route| check_destination("route.via", route.via))?;
        validate_fee_payers(&self.fee_payers)?;
        check_range("number of authority entries", self.authorities.len(), 0..=MAX_AUTHORITY_COUNT)?;
        let signers = self.authorities.iter().chain(&self.signer_secret).chain([&self.record_payer]);
        let addresses = self.fee_payers.iter().map(|entry| entry.address).chain(signers.map(|entry| entry.address));
        check_unique("the address of a fee_payer, an authority or another key", addresses)
    }

    pub(crate) fn apply_routes(&self, address: &HostAddress) -> HostAddress {
        self.routes.iter().find(|route| route.address == *address).map_or(address.clone(), |route| route.via.into())
    }
}
