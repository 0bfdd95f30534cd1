//! Creation of a cluster's configuration, keys and data directories.

use std::path::{Path, PathBuf};

use quorate_storage::DataDirectory;
use quorate_transaction::Limits;

use crate::certificates::{CertificateAuthority, IssuedCertificate, format_machine_name, is_executor_certificate};
use crate::client_config::{ClientConfig, Endpoint, parse_api_host};
use crate::cluster_id::ClusterId;
use crate::error::{ConfigError, check_value};
use crate::executor_config::{ExecutorAddresses, ExecutorConfig, IdentityFiles, Member, TlsFiles};
use crate::fee_payers::FeePayerEntry;
use crate::files::{FORMAT_VERSION, get_directory, write_text, write_toml};
use crate::keys::{KeyAlgorithm, Keypair, PublicKey, generate_secret_bytes};
use crate::layout::{CA_FILE, ClusterLayout};
use crate::ledger::LedgerConfig;
use crate::settings::Settings;
use crate::signers::KeyEntry;
use crate::tokens::{Token, TokenGrant, TokenSet};
use crate::topology::Topology;

const TOKEN_FILE: &str = "token";
const TPU_IDENTITY_FILE: &str = "tpu-identity.json";

/// Where one executor runs and what it connects to.
#[derive(Clone, Debug)]
pub struct ExecutorPlan {
    pub listen: ExecutorAddresses,
    /// The addresses at which this executor reaches each executor, itself included, by executor index.
    pub routes: Vec<ExecutorAddresses>,
    pub ledger: LedgerConfig,
    /// The URL that bots use. `https` turns on API TLS.
    pub api_url: String,
    /// The path on the executor's machine to which the operator moves the formatted data directory. `None`: the
    /// executor uses it at [`ClusterLayout::get_data_directory`].
    pub remote_data_dir: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct ClusterPlan {
    pub topology: Topology,
    /// By executor index.
    pub executors: Vec<ExecutorPlan>,
    pub settings: Settings,
    pub limits: Limits,
    pub tokens: Vec<TokenGrant>,
    /// The first is the default.
    pub fee_payers: Vec<Keypair>,
    pub authorities: Vec<Keypair>,
    pub signer_secret: Keypair,
    pub record_payer: Keypair,
}

impl ClusterPlan {
    /// Returns a plan with default settings and limits, one new fee payer, new secrets, and no token or authority.
    pub fn new(topology: Topology, executors: Vec<ExecutorPlan>) -> Self {
        let fee_payers = vec![Keypair::generate(KeyAlgorithm::Ed25519)];
        Self {
            topology,
            executors,
            settings: Settings::default(),
            limits: Limits::default(),
            tokens: Vec::new(),
            fee_payers,
            authorities: Vec::new(),
            signer_secret: Keypair::generate(KeyAlgorithm::Ed25519),
            record_payer: Keypair::generate(KeyAlgorithm::Ed25519),
        }
    }
}

#[derive(Debug)]
pub struct InitializedCluster {
    pub layout: ClusterLayout,
    pub cluster_id: ClusterId,
    pub default_fee_payer: PublicKey,
    /// By executor index.
    pub configs: Vec<ExecutorConfig>,
    /// In the order of [`ClusterPlan::tokens`].
    pub tokens: Vec<Token>,
}

/// The secrets that only one executor holds.
pub(crate) struct ExecutorSecrets {
    pub peer_key: Keypair,
    pub certificate: IssuedCertificate,
    pub api_certificate: IssuedCertificate,
}

impl ExecutorSecrets {
    pub fn generate(authority: &CertificateAuthority, name: &str, api_url: &str) -> Result<Self, ConfigError> {
        let peer_key = Keypair::generate(KeyAlgorithm::X25519);
        let hosts = [parse_api_host("api_url", api_url)?, format_machine_name(peer_key.get_public_key())];
        let (certificate, api_certificate) =
            (authority.issue_certificate(name, &hosts)?, authority.issue_certificate(name, &hosts)?);
        Ok(Self { peer_key, certificate, api_certificate })
    }

    /// Skips the certificate of the API if it has one that the operator has supplied.
    pub fn save(&self, config: &ExecutorConfig, ca_path: &Path) -> Result<(), ConfigError> {
        let ExecutorConfig { base_directory, identity, api_tls, .. } = config;
        let save_certificate = |certificate: &IssuedCertificate, certificate_file: &Path, key_file: &Path| {
            write_text(&base_directory.join(key_file), &certificate.key_pem)?;
            write_text(&base_directory.join(certificate_file), &certificate.certificate_pem)
        };
        self.peer_key.save(&base_directory.join(&identity.peer_key_file))?;
        if let Some(files) = api_tls.as_ref().filter(|files| **files == TlsFiles::default()) {
            let path = base_directory.join(&files.certificate_file);
            if !path.exists() || is_executor_certificate(&path, ca_path)? {
                save_certificate(&self.api_certificate, &files.certificate_file, &files.key_file)?;
            }
        }
        save_certificate(&self.certificate, &identity.certificate_file, &identity.key_file)
    }
}

/// Writes every file of a new cluster under `output_directory`, and formats all data directories under one random
/// cluster id. It validates the whole plan before the first write, and never overwrites an earlier cluster.
pub fn initialize_cluster(plan: &ClusterPlan, output_directory: &Path) -> Result<InitializedCluster, ConfigError> {
    let layout = ClusterLayout::new(output_directory)?;
    layout.check_unused()?;
    let names = plan.topology.get_executor_names();
    for count in plan.executors.iter().map(|executor| executor.routes.len()).chain([plan.executors.len()]) {
        check_value(count == names.len(), "number of executors", count, format_args!("expected {}", names.len()))?;
    }
    let cluster_id = ClusterId(generate_secret_bytes());
    let authority = CertificateAuthority::generate(cluster_id)?;
    let secrets = (names.iter().zip(&plan.executors))
        .map(|(name, executor)| ExecutorSecrets::generate(&authority, name, &executor.api_url))
        .collect::<Result<Vec<_>, _>>()?;
    let mut configs: Vec<_> =
        (0..names.len()).map(|index| build_config(plan, &layout, cluster_id, &secrets, index)).collect();
    configs.iter().try_for_each(ExecutorConfig::validate)?;
    configs.iter().try_for_each(|config| config.check_own_nodes(&configs))?;
    let tpu_identities = configs.iter_mut().map(import_tpu_identity).collect::<Result<Vec<_>, _>>()?;
    let mut token_set = TokenSet::default();
    let tokens = plan.tokens.iter().map(|grant| token_set.issue_token(grant)).collect::<Result<Vec<_>, _>>()?;
    token_set.check_limits(&plan.limits)?;

    let ca_pem = authority.create_certificate_pem()?;
    write_text(&layout.get_ca_key_path(), &authority.to_key_pem())?;
    write_text(&layout.get_ca_certificate_path(), &ca_pem)?;
    for ((config, secrets), tpu_identity) in configs.iter().zip(&secrets).zip(&tpu_identities) {
        DataDirectory::format(&layout.get_data_directory(&config.name), cluster_id.0, config.get_own_index())
            .map_err(ConfigError::from_message)?;
        secrets.save(config, &layout.get_ca_certificate_path())?;
        tpu_identity.iter().try_for_each(|key| key.save(&config.base_directory.join(TPU_IDENTITY_FILE)))?;
        write_text(&config.base_directory.join(&config.identity.ca_file), &ca_pem)?;
        for (keypair, entry) in plan.fee_payers.iter().zip(&config.fee_payers) {
            keypair.save(&config.base_directory.join(&entry.key_file))?;
        }
        let entries = config.authorities.iter().chain(&config.signer_secret);
        for (keypair, entry) in plan.authorities.iter().chain([&plan.signer_secret]).zip(entries) {
            keypair.save(&config.base_directory.join(&entry.key_file))?;
        }
        plan.record_payer.save(&config.base_directory.join(&config.record_payer.key_file))?;
        token_set.save(&config.get_tokens_path())?;
        config.save(&layout.get_executor_config_path(&config.name))?;
    }
    for (grant, token) in plan.tokens.iter().zip(&tokens) {
        write_client_directory(&layout.get_client_config_path(&grant.name), &configs[0], token, &ca_pem)?;
    }
    let default_fee_payer = plan.fee_payers[0].get_public_key();
    Ok(InitializedCluster { layout, cluster_id, default_fee_payer, configs, tokens })
}

/// Reads the staked key that `config` names, and points `config` at the copy in the executor's own directory.
fn import_tpu_identity(config: &mut ExecutorConfig) -> Result<Option<Keypair>, ConfigError> {
    let LedgerConfig::Solana(solana) = &mut config.ledger else { return Ok(None) };
    let Some(path) = &mut solana.tpu_identity_file else { return Ok(None) };
    Keypair::load(KeyAlgorithm::Ed25519, &std::mem::replace(path, TPU_IDENTITY_FILE.into())).map(Some)
}

fn build_config(
    plan: &ClusterPlan,
    layout: &ClusterLayout,
    cluster_id: ClusterId,
    secrets: &[ExecutorSecrets],
    own_index: usize,
) -> ExecutorConfig {
    let (own, names) = (&plan.executors[own_index], plan.topology.get_executor_names());
    let name = names[own_index].clone();
    let build_member = |index: usize| Member {
        name: names[index].clone(),
        peer_address: own.routes[index].peer,
        catch_up_address: own.routes[index].catch_up,
        api_url: plan.executors[index].api_url.clone(),
        peer_public_key: secrets[index].peer_key.get_public_key(),
        certificate_sha256: secrets[index].certificate.hash,
    };
    let build_fee_payer =
        |(index, key): (usize, &Keypair)| FeePayerEntry::new(key.get_public_key(), (index == 0).then_some(0));
    let identity = IdentityFiles {
        peer_key_file: "peer-key.json".into(),
        ca_file: CA_FILE.into(),
        certificate_file: "certificate.pem".into(),
        key_file: "certificate-key.pem".into(),
    };
    ExecutorConfig {
        version: FORMAT_VERSION,
        cluster_id,
        data_dir: own.remote_data_dir.clone().unwrap_or_else(|| layout.get_data_directory(&name)),
        tokens_file: "tokens.toml".into(),
        listen: own.listen,
        ledger: own.ledger.clone(),
        api_tls: own.api_url.starts_with("https:").then(TlsFiles::default),
        identity,
        settings: plan.settings.clone(),
        limits: plan.limits.clone(),
        fee_payers: plan.fee_payers.iter().enumerate().map(build_fee_payer).collect(),
        authorities: plan.authorities.iter().map(|key| KeyEntry::from_authority(key.get_public_key())).collect(),
        signer_secret: Some(KeyEntry::from_signer_secret(plan.signer_secret.get_public_key())),
        record_payer: KeyEntry::from_record_payer(plan.record_payer.get_public_key()),
        executors: (0..names.len()).map(build_member).collect(),
        topology: plan.topology.clone(),
        base_directory: get_directory(&layout.get_executor_config_path(&name)).to_owned(),
        name,
    }
}

fn build_endpoints(config: &ExecutorConfig) -> Vec<Endpoint> {
    let build_endpoint = |(index, member): (usize, &Member)| Endpoint {
        name: member.name.clone(),
        region: config.get_region_name(index).to_owned(),
        url: member.api_url.clone(),
    };
    config.executors.iter().enumerate().map(build_endpoint).collect()
}

/// Writes the client configuration `path`, and its token and CA certificate beside it.
pub(crate) fn write_client_directory(
    path: &Path,
    executor_config: &ExecutorConfig,
    token: &Token,
    ca_pem: &str,
) -> Result<(), ConfigError> {
    let config = ClientConfig {
        version: FORMAT_VERSION,
        region: None,
        token_file: TOKEN_FILE.into(),
        ca_file: Some(CA_FILE.into()),
        endpoints: build_endpoints(executor_config),
        base_directory: get_directory(path).to_owned(),
    };
    write_token_file(&config.base_directory, token)?;
    write_text(&config.base_directory.join(CA_FILE), ca_pem)?;
    write_toml(path, &config)
}

pub(crate) fn write_token_file(client_directory: &Path, token: &Token) -> Result<(), ConfigError> {
    write_text(&client_directory.join(TOKEN_FILE), &format!("{}\n", token.expose_secret()))
}
