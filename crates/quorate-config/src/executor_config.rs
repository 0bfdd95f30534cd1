//! The configuration of one executor.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use quorate_transaction::{Limits, SignerSecret, SigningKey, StrategyRegistry, TransactionBuilder};
use quorate_types::ExecutorIndex;
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::certificates::{CertificateHash, TlsIdentity, load_certificates};
use crate::client_config::parse_api_host;
use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, WithPath, check_destination, check_range, check_unique, check_value};
use crate::fee_payers::{FeePayerEntry, validate_fee_payers};
use crate::files::{check_version, get_directory, parse_toml, read_text, write_toml};
use crate::keys::{KeyAlgorithm, Keypair, PublicKey};
use crate::ledger::LedgerConfig;
use crate::settings::Settings;
use crate::signers::KeyEntry;
use crate::tokens::TokenSet;
use crate::topology::Topology;
use crate::truncation::check_truncation;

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

/// An executor as the owner of the configuration reaches it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub name: String,
    /// Datagrams go to this address, and are accepted only from it.
    pub peer_address: SocketAddr,
    pub catch_up_address: SocketAddr,
    pub api_url: String,
    pub peer_public_key: PublicKey,
    pub certificate_sha256: CertificateHash,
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

/// The content of an `executor.toml` file. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutorConfig {
    pub version: u32,
    pub cluster_id: ClusterId,
    pub name: String,
    /// An absolute path.
    pub data_dir: PathBuf,
    pub tokens_file: PathBuf,
    pub listen: ExecutorAddresses,
    pub ledger: LedgerConfig,
    pub identity: IdentityFiles,
    /// Required unless `listen.api` is a loopback address.
    pub api_tls: Option<TlsFiles>,
    #[serde(default)]
    pub settings: Settings,
    #[serde(default)]
    pub limits: Limits,
    #[serde(rename = "fee_payer")]
    pub fee_payers: Vec<FeePayerEntry>,
    #[serde(default, rename = "authority", skip_serializing_if = "Vec::is_empty")]
    pub authorities: Vec<KeyEntry>,
    /// Without it, intents have no temporary signer.
    pub signer_secret: Option<KeyEntry>,
    /// Pays for the epoch records, and for nothing else.
    pub record_payer: KeyEntry,
    /// All executors, this one included, by executor index.
    #[serde(rename = "executor")]
    pub executors: Vec<Member>,
    pub topology: Topology,
    /// The directory against which relative paths resolve.
    #[serde(skip)]
    pub base_directory: PathBuf,
}

impl ExecutorConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse_file(path, &read_text(path)?)
    }

    /// Reads a later version of this configuration. Fails if the file ends within a line and has lost a part of a
    /// limit, as a copy that is cut short does.
    pub fn load_newer(&self, path: &Path) -> Result<Self, ConfigError> {
        let text = read_text(path)?;
        let newer = Self::parse_file(path, &text)?;
        check_truncation(&text, &self.limits, &newer.limits).with_path(path)?;
        Ok(newer)
    }

    fn parse_file(path: &Path, text: &str) -> Result<Self, ConfigError> {
        Ok(Self { base_directory: get_directory(path).to_owned(), ..Self::parse(text).with_path(path)? })
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let config: Self = parse_toml(text)?;
        config.validate()?;
        Ok(config)
    }

    /// Validates the configuration and replaces `path` atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        self.validate()?;
        write_toml(path, self)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        check_version(self.version)?;
        check_value(self.data_dir.is_absolute(), "data_dir", &self.data_dir, "expected an absolute path")?;
        let is_protected = self.api_tls.is_some() || self.listen.api.ip().is_loopback();
        check_value(is_protected, "listen.api", self.listen.api, "an address other than loopback needs [api_tls]")?;
        self.settings.validate()?;
        self.ledger.validate(&self.settings)?;
        validate_fee_payers(&self.fee_payers)?;
        check_range("number of authority entries", self.authorities.len(), 0..=MAX_AUTHORITY_COUNT)?;
        let signers = self.authorities.iter().chain(&self.signer_secret).chain([&self.record_payer]);
        let signers = signers.map(|entry| entry.address);
        let fee_payers = self.fee_payers.iter().map(|entry| entry.address);
        check_unique("the address of a fee_payer, an authority or another key", fee_payers.chain(signers))?;
        self.validate_members()
    }

    fn validate_members(&self) -> Result<(), ConfigError> {
        let expected = self.topology.get_executor_names();
        let names: Vec<String> = self.executors.iter().map(|member| member.name.clone()).collect();
        check_value(names == expected, "executor.name", &names, format_args!("the topology has {expected:?}"))?;
        check_value(names.contains(&self.name), "name", &self.name, format_args!("expected one of {expected:?}"))?;
        for member in &self.executors {
            parse_api_host(&format!("executor {}: api_url", member.name), &member.api_url)?;
            check_destination(format_args!("executor {}: peer_address", member.name), member.peer_address)?;
            check_destination(format_args!("executor {}: catch_up_address", member.name), member.catch_up_address)?;
            let has_same_family = member.peer_address.is_ipv4() == self.listen.peer.is_ipv4();
            let key = format_args!("executor {}: peer_address", member.name);
            check_value(has_same_family, key, member.peer_address, "expected the IP version of listen.peer")?;
        }
        check_unique("executor.peer_address", self.executors.iter().map(|member| member.peer_address))?;
        check_unique("executor.peer_public_key", self.executors.iter().map(|member| member.peer_public_key))?;
        check_unique("executor.certificate_sha256", self.executors.iter().map(|member| member.certificate_sha256))
    }

    /// Returns this configuration with the parts of `newer` that an executor can apply while it serves, and the
    /// top-level keys in which `newer` still differs from that.
    pub fn merge_reloadable(&self, newer: Self) -> Result<(Self, Vec<String>), ConfigError> {
        let requirement = format_args!("this process is {} of cluster {}", self.name, self.cluster_id);
        let is_same_executor = (newer.cluster_id, &newer.name) == (self.cluster_id, &self.name);
        check_value(is_same_executor, "cluster_id and name", (newer.cluster_id.to_string(), &newer.name), requirement)?;
        let merged = Self {
            limits: newer.limits.clone(),
            fee_payers: newer.fee_payers.clone(),
            authorities: newer.authorities.clone(),
            signer_secret: newer.signer_secret.clone(),
            ..self.clone()
        };
        let [merged_value, newer_value] =
            [&merged, &newer].map(|config| serde_json::to_value(config).expect("a configuration is JSON"));
        let keys = newer_value.as_object().into_iter().flatten().filter(|(key, value)| merged_value[key] != **value);
        Ok((merged, keys.map(|(key, _)| key.clone()).collect()))
    }

    pub fn get_own_index(&self) -> ExecutorIndex {
        self.topology.find_executor(&self.name).expect("validate() found the name in the topology")
    }

    pub fn get_region_name(&self, executor: ExecutorIndex) -> &str {
        self.topology.get_region_name(self.topology.get_region_index(executor))
    }

    pub fn get_tokens_path(&self) -> PathBuf {
        self.base_directory.join(&self.tokens_file)
    }

    /// The file has one address per line, by which outcomes can name a fee payer after its retirement. It may not exist.
    pub fn get_retired_fee_payers_path(&self) -> PathBuf {
        self.base_directory.join("retired-fee-payers.txt")
    }

    pub fn load_tokens(&self) -> Result<TokenSet, ConfigError> {
        TokenSet::load(&self.get_tokens_path())
    }

    /// Fails if a table of the limits names no token of the tokens file.
    pub fn check_token_limits(&self) -> Result<(), ConfigError> {
        if self.limits.tokens.is_empty() { Ok(()) } else { self.load_tokens()?.check_limits(&self.limits) }
    }

    /// Reads the signing keys, and returns the builder for this executor's settings and limits.
    pub fn create_transaction_builder(&self, registry: StrategyRegistry) -> Result<TransactionBuilder, ConfigError> {
        let directory = &self.base_directory;
        let convert_key = |keypair: Keypair| SigningKey::from_seed(*keypair.expose_secret());
        let fee_payers = self.fee_payers.iter().map(|entry| entry.load_keypair(directory).map(convert_key));
        let authorities =
            self.authorities.iter().map(|entry| entry.load_keypair("authority", directory).map(convert_key));
        let (fee_payers, authorities) = (fee_payers.collect::<Result<_, _>>()?, authorities.collect::<Result<_, _>>()?);
        let secret = self.signer_secret.as_ref().map(|entry| entry.load_keypair("signer_secret", directory));
        let signer_secret = secret.transpose()?.map(|keypair| SignerSecret::from_bytes(keypair.expose_secret()));
        let schedule =
            self.fee_payers.iter().filter_map(|entry| Some((entry.default_from_slot?, entry.address.0.into())));
        let Settings { lifetime_slots, max_blockhash_age, .. } = self.settings;
        TransactionBuilder::new(fee_payers, lifetime_slots, max_blockhash_age, self.limits.clone(), registry)
            .map(|builder| builder.with_memo_cost(matches!(self.ledger, LedgerConfig::Solana(_))))
            .and_then(|builder| builder.with_default_schedule(schedule.collect()))
            .and_then(|builder| builder.with_signer_secret(signer_secret).with_authorities(authorities))
            .map_err(ConfigError::from_message)
    }

    pub fn load_record_payer(&self) -> Result<SigningKey, ConfigError> {
        let keypair = self.record_payer.load_keypair("record_payer", &self.base_directory)?;
        Ok(SigningKey::from_seed(*keypair.expose_secret()))
    }

    /// Returns the identity that the API presents to bots, or `None` for plain HTTP on loopback.
    pub fn load_api_identity(&self) -> Result<Option<TlsIdentity>, ConfigError> {
        self.api_tls.as_ref().map(|files| self.load_identity(&files.certificate_file, &files.key_file)).transpose()
    }

    /// Returns the identity for catch-up streams.
    pub fn load_peer_identity(&self) -> Result<TlsIdentity, ConfigError> {
        self.load_identity(&self.identity.certificate_file, &self.identity.key_file)
    }

    /// Fails if the next start would, because of a certificate or its key.
    pub fn check_certificate_files(&self) -> Result<(), ConfigError> {
        let path = self.base_directory.join(&self.identity.certificate_file);
        let hash = CertificateHash::from_certificate(&load_certificates(&path)?[0]);
        if hash != self.executors[self.get_own_index()].certificate_sha256 {
            let message = format_args!(
                "the peers do not accept this certificate, so the next start fails; restore it, or run `quorate replace {}`. \
                 A certificate for the API needs other file names in [api_tls]",
                self.name
            );
            return Err(ConfigError::from_message(message)).with_path(&path);
        }
        self.load_api_identity()?;
        self.load_peer_identity()?;
        self.load_ca_certificates()?;
        self.load_peer_key().map(drop)
    }

    pub fn load_ca_certificates(&self) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
        load_certificates(&self.base_directory.join(&self.identity.ca_file))
    }

    /// Returns the static key of the peer links.
    pub fn load_peer_key(&self) -> Result<Keypair, ConfigError> {
        let path = self.base_directory.join(&self.identity.peer_key_file);
        let keypair = Keypair::load(KeyAlgorithm::X25519, &path)?;
        let (actual, expected) = (keypair.get_public_key(), self.executors[self.get_own_index()].peer_public_key);
        let key = format!("executor {}: peer_public_key", self.name);
        check_value(actual == expected, key, expected, format_args!("the file holds {actual}")).with_path(&path)?;
        Ok(keypair)
    }

    fn load_identity(&self, certificate_file: &Path, key_file: &Path) -> Result<TlsIdentity, ConfigError> {
        TlsIdentity::load(&self.base_directory.join(certificate_file), &self.base_directory.join(key_file))
    }
}
