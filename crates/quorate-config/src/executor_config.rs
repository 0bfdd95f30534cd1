//! The configuration of one executor: its own file together with the cluster document.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorate_transaction::{SignerSecret, SigningKey, StrategyRegistry, TransactionBuilder};
use quorate_types::{ExecutorIndex, Ownership, TokenId};
use rustls::pki_types::CertificateDer;

use crate::AuthorityKey;
use crate::certificates::{CertificateHash, TlsIdentity, load_certificates};
use crate::document::Member;
use crate::error::{ConfigError, WithPath, check_unique, check_value};
use crate::executor_file::ExecutorFile;
use crate::files::get_directory;
use crate::keys::{KeyAlgorithm, Keypair};
use crate::layout::DOCUMENT_FILE;
use crate::ledger::LedgerConfig;
use crate::settings::Settings;
use crate::signed_document::SignedDocument;
use crate::topology::Topology;

#[derive(Clone, Debug, PartialEq)]
pub struct ExecutorConfig {
    pub file: ExecutorFile,
    pub document: Arc<SignedDocument>,
    /// The executors of this one's group by executor index, each at the addresses at which this one reaches it.
    pub executors: Vec<Member>,
    /// That of its group.
    pub topology: Topology,
    pub ownership: Ownership,
    /// The directory against which relative paths resolve.
    pub base_directory: PathBuf,
}

/// The keys that a configuration's `[[fee_payer]]`, `[[authority]]` and `[signer_secret]` name, in their order.
#[derive(Clone, Debug)]
pub struct SigningKeys {
    fee_payers: Vec<Keypair>,
    authorities: Vec<Keypair>,
    signer_secret: Option<Keypair>,
}

impl Deref for ExecutorConfig {
    type Target = ExecutorFile;

    fn deref(&self) -> &ExecutorFile {
        &self.file
    }
}

impl DerefMut for ExecutorConfig {
    fn deref_mut(&mut self) -> &mut ExecutorFile {
        &mut self.file
    }
}

impl ExecutorConfig {
    pub fn new(
        file: ExecutorFile,
        document: Arc<SignedDocument>,
        base_directory: PathBuf,
    ) -> Result<Self, ConfigError> {
        let requirement = format_args!("the cluster document has {}", document.cluster_id);
        check_value(file.cluster_id == document.cluster_id, "cluster_id", file.cluster_id.to_string(), requirement)?;
        let group = document.find_group(&file.name).ok_or_else(|| {
            let names = Vec::from_iter(document.iter_members().map(|member| &member.name));
            ConfigError::from_value("name", &file.name, format_args!("expected one of {names:?}"))
        })?;
        let mut executors = group.executors.clone();
        for member in &mut executors {
            member.peer_address = file.apply_routes(&member.peer_address);
            member.catch_up_address = file.apply_routes(&member.catch_up_address);
            let has_same_family =
                member.peer_address.get_socket_address().is_none_or(|own| own.is_ipv4() == file.listen.peer.is_ipv4());
            let key = format_args!("executor {}: peer_address", member.name);
            check_value(has_same_family, key, &member.peer_address, "expected the IP version of listen.peer")?;
        }
        check_unique("the peer_address after [[route]]", executors.iter().map(|member| &member.peer_address))?;
        let ownership = document.partition_map.get_ownership(group.name);
        Ok(Self { executors, topology: group.topology.clone(), ownership, file, document, base_directory })
    }

    /// Reads `path`, and the cluster document beside it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let (file, directory) = (ExecutorFile::load(path)?, get_directory(path));
        let key = AuthorityKey::load(&directory.join(&file.identity.ca_file))?;
        let document = SignedDocument::load(&directory.join(DOCUMENT_FILE), &key)?;
        Self::new(file, Arc::new(document), directory.to_owned()).with_path(path)
    }

    pub fn with_document(&self, document: Arc<SignedDocument>) -> Result<Self, ConfigError> {
        Self::new(self.file.clone(), document, self.base_directory.clone())
    }

    /// Returns this configuration with the parts of `newer` that an executor can apply while it serves, and the
    /// top-level keys in which `newer` still differs from that.
    pub fn merge_reloadable(&self, newer: &ExecutorFile) -> Result<(Self, Vec<String>), ConfigError> {
        let requirement = format_args!("this process is {} of cluster {}", self.name, self.cluster_id);
        let is_same_executor = (newer.cluster_id, &newer.name) == (self.cluster_id, &self.name);
        check_value(is_same_executor, "cluster_id and name", (newer.cluster_id.to_string(), &newer.name), requirement)?;
        let mut merged = self.clone();
        merged.fee_payers.clone_from(&newer.fee_payers);
        merged.authorities.clone_from(&newer.authorities);
        merged.signer_secret.clone_from(&newer.signer_secret);
        let [merged_value, newer_value] =
            [&merged.file, newer].map(|file| serde_json::to_value(file).expect("a configuration is JSON"));
        let keys = newer_value.as_object().into_iter().flatten().filter(|(key, value)| merged_value[key] != **value);
        Ok((merged, keys.map(|(key, _)| key.clone()).collect()))
    }

    pub fn get_own_index(&self) -> ExecutorIndex {
        self.topology.find_executor(&self.name).expect("new() found the name in the topology")
    }

    /// See [`quorate_types::GroupId::to_key`].
    pub fn get_group_key(&self) -> [u8; 16] {
        self.ownership.group.to_key(self.cluster_id.0)
    }

    pub fn create_cluster(&self) -> quorate_wire::Cluster {
        let mut cluster = self.settings.create_cluster(&self.topology, self.get_own_index());
        if let LedgerConfig::Solana(_) = self.ledger {
            cluster.settings.fence_slots = crate::ledger::SOLANA_FENCE_SLOTS;
        }
        cluster.ownership = self.ownership.clone();
        cluster
    }

    pub fn get_region_name(&self, executor: ExecutorIndex) -> &str {
        self.topology.get_region_name(self.topology.get_region_index(executor))
    }

    pub fn get_own_member(&self) -> &Member {
        &self.executors[self.get_own_index()]
    }

    /// The operator's copy of the cluster document.
    pub fn get_document_path(&self) -> PathBuf {
        self.base_directory.join(DOCUMENT_FILE)
    }

    /// The executor's own copy of the document in force.
    pub fn get_stored_document_path(&self) -> PathBuf {
        self.data_dir.join("cluster-document")
    }

    /// The file has one address per line, by which outcomes can name a fee payer after its retirement. It may not exist.
    pub fn get_retired_fee_payers_path(&self) -> PathBuf {
        self.base_directory.join("retired-fee-payers.txt")
    }

    pub fn load_authority_key(&self) -> Result<AuthorityKey, ConfigError> {
        AuthorityKey::load(&self.base_directory.join(&self.identity.ca_file))
    }

    pub fn load_signing_keys(&self) -> Result<SigningKeys, ConfigError> {
        let directory = &self.base_directory;
        let fee_payers = self.fee_payers.iter().map(|entry| entry.load_keypair(directory));
        let authorities = self.authorities.iter().map(|entry| entry.load_keypair("authority", directory));
        let secret = self.signer_secret.as_ref().map(|entry| entry.load_keypair("signer_secret", directory));
        Ok(SigningKeys {
            fee_payers: fee_payers.collect::<Result<_, _>>()?,
            authorities: authorities.collect::<Result<_, _>>()?,
            signer_secret: secret.transpose()?,
        })
    }

    /// Reads the signing keys, and returns the builder for this executor's settings and limits.
    pub fn create_transaction_builder(&self, registry: StrategyRegistry) -> Result<TransactionBuilder, ConfigError> {
        self.create_builder_with_keys(&self.load_signing_keys()?, registry)
    }

    pub fn create_builder_with_keys(
        &self,
        keys: &SigningKeys,
        registry: StrategyRegistry,
    ) -> Result<TransactionBuilder, ConfigError> {
        let convert_keys =
            |keypairs: &[Keypair]| keypairs.iter().map(|key| SigningKey::from_seed(*key.expose_secret())).collect();
        let (fee_payers, authorities) = (convert_keys(&keys.fee_payers), convert_keys(&keys.authorities));
        let signer_secret = keys.signer_secret.as_ref().map(|key| SignerSecret::from_bytes(key.expose_secret()));
        let schedule =
            self.fee_payers.iter().filter_map(|entry| Some((entry.default_from_slot?, entry.address.0.into())));
        let Settings { lifetime_slots, max_blockhash_age, .. } = self.settings;
        let tokens = &self.document.tokens;
        let valid = tokens.list_names().into_iter().map(TokenId::from_name).collect();
        let revoked = tokens.revoked_names.iter().map(|name| TokenId::from_name(name)).collect();
        TransactionBuilder::new(fee_payers, lifetime_slots, max_blockhash_age, self.document.limits.clone(), registry)
            .map(|builder| {
                builder.with_tokens(valid, revoked).with_max_period_span(self.document.find_max_period_span())
            })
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
