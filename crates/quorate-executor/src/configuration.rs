//! The keys and the cluster document in force. One thread changes them, from the files and from offered documents.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use arc_swap::ArcSwap;
use crossbeam_channel::{Receiver, Sender};
use quorate_config::{
    AuthorityKey, ConfigError, ConfigurationSummary, DocumentError, ExecutorConfig, ExecutorFile, Scope,
    SignedDocument, SigningKeys, TokenRecord, WithPath, read_text,
};
use quorate_gateway::{Forwarder, TokenTable};
use quorate_transaction::StrategyRegistry;
use quorate_types::TokenId;
use quorate_wire::HeldDocument;

use crate::active_version::raise_active_version;
use crate::driver::ProcessNode;
use crate::host_resolver::HostResolver;

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// Every source repeats an offer that finds no room.
const MAX_OFFER_COUNT: usize = 8;

pub struct ConfigurationStatus {
    /// The configuration of the start, with the reloadable parts that are in force.
    pub config: ExecutorConfig,
    pub summary: ConfigurationSummary,
    /// The tokens with the scope `submit`, each with its `max_fee_lamports`.
    pub submitting_tokens: Vec<(TokenId, u64)>,
    /// Why a file, or a part of it, is not in force.
    pub reload_error: Option<String>,
}

impl ConfigurationStatus {
    fn new(config: ExecutorConfig, strategies: &StrategyRegistry, reload_error: Option<String>) -> Self {
        let (summary, document) = (ConfigurationSummary::new(&config, strategies), &config.document);
        let submitting = document.tokens.records.iter().filter(|record| record.scopes.contains(&Scope::Submit));
        let submitting_tokens = Vec::from_iter(submitting.map(|TokenRecord { name, .. }| {
            let own_max_lamports = summary.transaction_limits.get(&format!("limits.token.{name}.max_fee_lamports"));
            (TokenId::from_name(name), *own_max_lamports.unwrap_or(&document.limits.max_fee_lamports))
        }));
        Self { config, summary, submitting_tokens, reload_error }
    }
}

/// The bytes of a document, and where to send the id of a valid one or the error.
type Offer = (Vec<u8>, Sender<OfferResult>);
pub type OfferResult = Result<Arc<SignedDocument>, ConfigError>;

pub struct ActiveConfiguration {
    pub resolver: HostResolver,
    strategies: StrategyRegistry,
    status: ArcSwap<ConfigurationStatus>,
    offers: (Sender<Offer>, Receiver<Offer>),
}

impl ActiveConfiguration {
    pub fn new(config: ExecutorConfig, strategies: StrategyRegistry) -> Self {
        let status = ArcSwap::from_pointee(ConfigurationStatus::new(config, &strategies, None));
        Self {
            resolver: HostResolver::default(),
            strategies,
            status,
            offers: crossbeam_channel::bounded(MAX_OFFER_COUNT),
        }
    }

    pub fn has_disabled_strategy(&self) -> bool {
        self.strategies.has_disabled_strategy()
    }

    pub fn get_status(&self) -> Arc<ConfigurationStatus> {
        self.status.load_full()
    }

    /// Never blocks. The result is the offered document once it, or a successor, is in force. There is none if too many
    /// offers wait.
    pub fn offer_document(&self, bytes: Vec<u8>) -> Receiver<OfferResult> {
        let (sender, receiver) = crossbeam_channel::bounded(1);
        _ = self.offers.0.try_send((bytes, sender));
        receiver
    }
}

/// Returns `config` with the document that the data directory holds, unless the operator's copy covers that.
pub fn load_stored_document(config: ExecutorConfig) -> anyhow::Result<ExecutorConfig> {
    let (path, key) = (config.get_stored_document_path(), config.load_authority_key()?);
    if !path.exists() {
        return Ok(config);
    }
    match read_text(&path).map_err(DocumentError::from).and_then(|text| SignedDocument::parse(&text, &key)) {
        Ok(stored)
            if config.document.get_lineage().covers(stored.get_id())
                && config.document.cluster_version >= stored.cluster_version =>
        {
            Ok(config)
        }
        Ok(stored) => Ok(config.with_document(Arc::new(stored))?),
        Err(DocumentError::Invalid(error)) => {
            tracing::error!(%error, path = %path.display(), "the cluster document comes from the peers instead");
            Ok(config)
        }
        Err(error) => Err(error).with_context(|| path.display().to_string()),
    }
}

/// Stores the document of `config`, unless the data directory has it, and then makes its `cluster_version` the active one.
pub fn store_document(config: &ExecutorConfig) -> Result<(), ConfigError> {
    let (path, document) = (config.get_stored_document_path(), &config.document);
    if read_text(&path).ok() != Some(document.to_text()) {
        document.save(&path)?;
    }
    raise_active_version(document.cluster_version);
    Ok(())
}

pub fn convert_document(document: &SignedDocument) -> Arc<HeldDocument> {
    let (lineage, versions) = (document.get_lineage().clone(), document.get_versions());
    Arc::new(HeldDocument { lineage, versions, bytes: document.to_text().into_bytes() })
}

/// The thread that changes the [`ActiveConfiguration`].
pub struct Reloader {
    pub node: Arc<ProcessNode>,
    pub tokens: Arc<TokenTable>,
    pub forwarder: Option<Arc<Forwarder>>,
    pub config_path: PathBuf,
    /// As at the start.
    pub initial_config: Arc<ExecutorConfig>,
    pub config: ExecutorConfig,
    pub keys: SigningKeys,
    pub authority_key: AuthorityKey,
    /// The operator's copy of the document, if that or a successor is in force. Its size grows with the number of groups.
    pub adopted_text: Option<String>,
}

impl Reloader {
    /// Returns an error once the document in force has no place for this process.
    pub fn run_continuously(mut self) -> anyhow::Result<()> {
        let offers = self.get_configuration().offers.1.clone();
        loop {
            self.reload_files()?;
            let deadline = Instant::now() + RELOAD_INTERVAL;
            // `recv_deadline` returns a waiting offer also after its deadline.
            while Instant::now() < deadline
                && let Ok((bytes, reply)) = offers.recv_deadline(deadline)
            {
                let result = self.adopt_document(&String::from_utf8_lossy(&bytes))?;
                if let Err(error) = &result {
                    tracing::error!(%error, "rejected a cluster document");
                }
                _ = reply.send(result);
            }
        }
    }

    fn get_configuration(&self) -> &ActiveConfiguration {
        &self.node.get_driver().configuration
    }

    fn reload_files(&mut self) -> anyhow::Result<()> {
        let mut errors = Vec::new();
        let path = self.config.get_document_path();
        let result = match read_text(&path) {
            Ok(text) if self.adopted_text.as_ref() == Some(&text) => Ok(()),
            Ok(text) => self.adopt_document(&text)?.with_path(&path).map(|_| self.adopted_text = Some(text)),
            Err(error) => Err(error),
        };
        errors.extend(result.err());
        errors.extend(self.reload_keys().err());
        let own_index = self.config.get_own_index();
        let [location, initial_location] = [&self.config, &*self.initial_config]
            .map(|config| (config.get_region_name(own_index), config.topology.get_ledger_delay_ms(own_index)));
        if location != initial_location {
            errors.push(ConfigError::from_message(
                "a change of the executor's region or its ledger_rtt_ms needs a restart",
            ));
        }
        let error = errors.iter().map(ConfigError::to_string).reduce(|first, next| first + "; " + &next);
        if let Some(error) = error.as_ref().filter(|_| error != self.get_configuration().get_status().reload_error) {
            tracing::error!(error, "a configuration file is not in force");
        }
        self.publish_status(error);
        Ok(())
    }

    /// Applies the keys of `executor.toml`, all or none. Fails also if the rest of the file is not in force.
    fn reload_keys(&mut self) -> Result<(), ConfigError> {
        let newer = ExecutorFile::load(&self.config_path)?;
        let (config, fixed_keys) = self.config.merge_reloadable(&newer)?;
        if config.file != self.config.file {
            let keys = config.load_signing_keys()?;
            let builder = config.create_builder_with_keys(&keys, self.get_configuration().strategies.clone())?;
            self.node.get_driver().builder.replace(builder);
            tracing::warn!("reloaded the keys");
            (self.config, self.keys) = (config, keys);
        }
        ExecutorConfig { file: newer, ..self.config.clone() }.check_certificate_files()?;
        if !fixed_keys.is_empty() {
            return Err(ConfigError::from_message(format_args!(
                "a change of {} needs a restart",
                fixed_keys.join(", ")
            )));
        }
        Ok(())
    }

    /// The outer error ends the process.
    fn adopt_document(&mut self, text: &str) -> anyhow::Result<OfferResult> {
        let document = match SignedDocument::parse(text, &self.authority_key) {
            Ok(document) => Arc::new(document),
            Err(DocumentError::Invalid(error)) => return Ok(Err(error)),
            Err(error) => return Err(error.into()),
        };
        if self.config.document.get_lineage().covers(document.get_id()) {
            return Ok(Ok(document));
        }
        let result = self.apply_document(Arc::clone(&document));
        ensure!(
            self.config.get_own_member().peer_public_key == self.initial_config.get_own_member().peer_public_key,
            "cluster document {} gives {} another peer key, so this machine has been replaced or needs its new files",
            document.get_id(),
            self.config.name,
        );
        Ok(result.map(|()| document))
    }

    /// The core reports a document only once it is durable and in force.
    fn apply_document(&mut self, document: Arc<SignedDocument>) -> Result<(), ConfigError> {
        let (id, present_id) = (document.get_id(), self.config.document.get_id());
        if !document.get_lineage().covers(present_id) {
            return Err(ConfigError::from_message(format_args!(
                "cluster document {id} does not descend from {present_id}, which is in force: two copies of the cluster \
                 directory have signed documents; run `quorate apply`"
            )));
        }
        let (version, present_version) = (document.cluster_version.0, self.config.document.cluster_version.0);
        if version < present_version {
            return Err(ConfigError::from_message(format_args!(
                "cluster document {id} has cluster_version={version}, but the logs already have the formats of {present_version}"
            )));
        }
        if document.partition_map != self.config.document.partition_map {
            let message =
                format_args!("cluster document {id} changes the partition map, which this release cannot follow");
            return Err(ConfigError::from_message(message));
        }
        let config = self.config.with_document(document)?;
        let builder = config.create_builder_with_keys(&self.keys, self.get_configuration().strategies.clone())?;
        store_document(&config)?;
        self.node.set_caps(builder.get_message_builder().get_period_caps().clone());
        self.node.get_driver().builder.replace(builder);
        self.tokens.set_tokens(&config.document.tokens);
        if let Some(solana) = self.node.get_driver().ledger.get_solana() {
            solana.set_watch_rules(&config.document.watch_rules);
        }
        self.forwarder.iter().for_each(|forwarder| forwarder.set_config(&config));
        if config.topology != self.config.topology {
            self.node.set_cluster(config.create_cluster());
        }
        self.config = config;
        self.publish_status(self.get_configuration().get_status().reload_error.clone());
        self.node.set_document(convert_document(&self.config.document));
        tracing::warn!(%id, "applied a cluster document");
        Ok(())
    }

    fn publish_status(&self, reload_error: Option<String>) {
        let configuration = self.get_configuration();
        let status = ConfigurationStatus::new(self.config.clone(), &configuration.strategies, reload_error);
        configuration.status.store(Arc::new(status));
    }
}
