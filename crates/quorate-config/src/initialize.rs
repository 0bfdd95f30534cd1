//! Creation of a cluster's configuration, keys and data directories.

use std::path::{Path, PathBuf};

use quorate_storage::DataDirectory;
use quorate_transaction::{Limits, WatchRule};
use quorate_types::{GroupId, MAX_GROUP_COUNT};

use crate::client_files::write_client_directory;
use crate::cluster_draft::ClusterDraft;
use crate::cluster_id::ClusterId;
use crate::document::MemberAddresses;
use crate::error::{ConfigError, check_range, check_value};
use crate::executor_config::ExecutorConfig;
use crate::executor_file::{ExecutorAddresses, ExecutorFile, IdentityFiles, Route, TlsFiles};
use crate::fee_payers::FeePayerEntry;
use crate::files::{read_text, write_text};
use crate::host::Host;
use crate::keys::{KeyAlgorithm, Keypair, PublicKey, generate_secret_bytes};
use crate::layout::ClusterLayout;
use crate::ledger::LedgerConfig;
use crate::settings::Settings;
use crate::signers::KeyEntry;
use crate::tokens::{Token, TokenGrant, TokenSet};
use crate::topology::Topology;

const TPU_IDENTITY_FILE: &str = "tpu-identity.json";

/// Where one executor runs and what it connects to.
#[derive(Clone, Debug)]
pub struct ExecutorPlan {
    pub listen: ExecutorAddresses,
    /// The addresses at which this executor reaches each executor of its group, itself included, by executor index.
    pub routes: Vec<ExecutorAddresses>,
    /// The host in the cluster document, instead of the IP address of this executor's own entry in `routes`.
    pub host: Option<Host>,
    pub ledger: LedgerConfig,
    /// The URL that bots use. `https` turns on API TLS.
    pub api_url: String,
    /// The path on the executor's machine to which the operator moves the formatted data directory. `None`: the
    /// executor uses it at [`ClusterLayout::get_data_directory`].
    pub remote_data_dir: Option<PathBuf>,
}

impl ExecutorPlan {
    /// Returns the addresses of the document, which are those at which the executor `own_index` reaches itself.
    pub(crate) fn get_member_addresses(&self, own_index: usize) -> MemberAddresses {
        let ExecutorAddresses { peer, catch_up, .. } = self.routes[own_index];
        let [peer_address, catch_up_address] =
            [peer, catch_up].map(|own| self.host.as_ref().map_or(own.into(), |host| host.with_port(own.port())));
        MemberAddresses { peer_address, catch_up_address, api_url: self.api_url.clone() }
    }

    /// Returns where this executor's routes differ from the document of `plans`, which are those of its group.
    pub(crate) fn list_routes(&self, plans: &[Self]) -> Vec<Route> {
        let list_peer_routes = |(index, plan): (usize, &Self)| {
            let [own, actual] = [plan, self].map(|plan| [plan.routes[index].peer, plan.routes[index].catch_up]);
            Route::list_between(own, actual)
        };
        plans.iter().enumerate().flat_map(list_peer_routes).collect()
    }
}

#[derive(Clone, Debug)]
pub struct GroupPlan {
    pub topology: Topology,
    /// By executor index.
    pub executors: Vec<ExecutorPlan>,
}

#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// `g0`, `g1` and so on.
    pub groups: Vec<GroupPlan>,
    pub settings: Settings,
    pub limits: Limits,
    pub tokens: Vec<TokenGrant>,
    pub watch_rules: Vec<WatchRule>,
    /// The first is the default.
    pub fee_payers: Vec<Keypair>,
    pub authorities: Vec<Keypair>,
    pub signer_secret: Keypair,
    pub record_payer: Keypair,
    /// The cluster file from which the plan was read.
    pub source_text: Option<String>,
}

impl ClusterPlan {
    /// Returns a plan with one group, default settings and limits, one new fee payer, new secrets, and no token or authority.
    pub fn new(topology: Topology, executors: Vec<ExecutorPlan>) -> Self {
        let fee_payers = vec![Keypair::generate(KeyAlgorithm::Ed25519)];
        Self {
            groups: vec![GroupPlan { topology, executors }],
            settings: Settings::default(),
            limits: Limits::default(),
            tokens: Vec::new(),
            watch_rules: Vec::new(),
            fee_payers,
            authorities: Vec::new(),
            signer_secret: Keypair::generate(KeyAlgorithm::Ed25519),
            record_payer: Keypair::generate(KeyAlgorithm::Ed25519),
            source_text: None,
        }
    }

    pub fn add_group(&mut self, topology: &Topology, executors: Vec<ExecutorPlan>) {
        self.groups.push(GroupPlan { topology: topology.with_group(GroupId(self.groups.len() as u32)), executors });
    }

    pub fn iter_executors_mut(&mut self) -> impl Iterator<Item = &mut ExecutorPlan> {
        self.groups.iter_mut().flat_map(|group| &mut group.executors)
    }
}

#[derive(Debug)]
pub struct InitializedCluster {
    pub layout: ClusterLayout,
    pub cluster_id: ClusterId,
    pub default_fee_payer: PublicKey,
    /// By group and then by executor index.
    pub configs: Vec<ExecutorConfig>,
    /// In the order of [`ClusterPlan::tokens`].
    pub tokens: Vec<Token>,
}

/// Writes every file of a new cluster under `output_directory`, and formats all data directories under one random
/// cluster id. It validates the whole plan before the first write, and never overwrites an earlier cluster.
pub fn initialize_cluster(plan: &ClusterPlan, output_directory: &Path) -> Result<InitializedCluster, ConfigError> {
    let layout = ClusterLayout::new(output_directory)?;
    layout.check_unused()?;
    check_range("number of groups", plan.groups.len(), 1..=MAX_GROUP_COUNT)?;
    for GroupPlan { topology, executors } in &plan.groups {
        let expected = topology.get_executor_count();
        for count in executors.iter().map(|executor| executor.routes.len()).chain([executors.len()]) {
            check_value(count == expected, "number of executors", count, format_args!("expected {expected}"))?;
        }
    }
    let iter_executors =
        || plan.groups.iter().flat_map(|group| (0..group.executors.len()).map(move |index| (group, index)));
    let cluster_file_path = layout.get_cluster_file_path();
    let is_unused = !cluster_file_path.exists() || Some(read_text(&cluster_file_path)?) == plan.source_text;
    let requirement = "it has a cluster.toml other than the input, which init would overwrite";
    check_value(is_unused, "output directory", &layout.root, requirement)?;
    let cluster_id = ClusterId(generate_secret_bytes());
    let mut files: Vec<_> =
        iter_executors().map(|(group, index)| build_file(plan, group, &layout, cluster_id, index)).collect();
    let tpu_identities = files.iter_mut().map(import_tpu_identity).collect::<Result<Vec<_>, _>>()?;
    let mut token_set = TokenSet::default();
    let tokens = plan.tokens.iter().map(|grant| token_set.issue_token(grant)).collect::<Result<Vec<_>, _>>()?;
    let draft = ClusterDraft {
        files,
        addresses: iter_executors().map(|(group, index)| group.executors[index].get_member_addresses(index)).collect(),
        topologies: plan.groups.iter().map(|group| group.topology.clone()).collect(),
        limits: plan.limits.clone(),
        tokens: token_set,
        watch_rules: plan.watch_rules.clone(),
    };
    let cluster = draft.sign(&layout)?;
    let configs = cluster.configs.clone();
    configs.iter().try_for_each(|config| config.check_own_nodes(&configs))?;

    plan.source_text.iter().try_for_each(|text| write_text(&layout.get_initial_file_path(), text))?;
    for (config, tpu_identity) in configs.iter().zip(&tpu_identities) {
        DataDirectory::format(&layout.get_data_directory(&config.name), config.get_group_key(), config.get_own_index())
            .map_err(ConfigError::from_message)?;
        tpu_identity.iter().try_for_each(|key| key.save(&config.base_directory.join(TPU_IDENTITY_FILE)))?;
        for (keypair, entry) in plan.fee_payers.iter().zip(&config.fee_payers) {
            keypair.save(&config.base_directory.join(&entry.key_file))?;
        }
        let entries = config.authorities.iter().chain(&config.signer_secret).chain([&config.record_payer]);
        for (keypair, entry) in plan.authorities.iter().chain([&plan.signer_secret, &plan.record_payer]).zip(entries) {
            keypair.save(&config.base_directory.join(&entry.key_file))?;
        }
    }
    cluster.save(&layout)?;
    for (grant, token) in plan.tokens.iter().zip(&tokens) {
        let path = layout.get_client_config_path(&grant.name);
        write_client_directory(&path, &configs[0].document, token, &cluster.ca_pem)?;
    }
    let default_fee_payer = plan.fee_payers[0].get_public_key();
    Ok(InitializedCluster { layout, cluster_id, default_fee_payer, configs, tokens })
}

/// Reads the staked key that `config` names, and points `config` at the copy in the executor's own directory.
fn import_tpu_identity(config: &mut ExecutorFile) -> Result<Option<Keypair>, ConfigError> {
    let LedgerConfig::Solana(solana) = &mut config.ledger else { return Ok(None) };
    let Some(path) = &mut solana.tpu_identity_file else { return Ok(None) };
    Keypair::load(KeyAlgorithm::Ed25519, &std::mem::replace(path, TPU_IDENTITY_FILE.into())).map(Some)
}

fn build_file(
    plan: &ClusterPlan,
    group: &GroupPlan,
    layout: &ClusterLayout,
    cluster_id: ClusterId,
    own_index: usize,
) -> ExecutorFile {
    let (own, name) = (&group.executors[own_index], group.topology.get_executor_names()[own_index].clone());
    let build_fee_payer =
        |(index, key): (usize, &Keypair)| FeePayerEntry::new(key.get_public_key(), (index == 0).then_some(0));
    ExecutorFile {
        version: ExecutorFile::VERSION,
        cluster_id,
        data_dir: own.remote_data_dir.clone().unwrap_or_else(|| layout.get_data_directory(&name)),
        listen: own.listen,
        ledger: own.ledger.clone(),
        api_tls: own.api_url.starts_with("https:").then(TlsFiles::default),
        identity: IdentityFiles::default(),
        settings: plan.settings.clone(),
        routes: own.list_routes(&group.executors),
        fee_payers: plan.fee_payers.iter().enumerate().map(build_fee_payer).collect(),
        authorities: plan.authorities.iter().map(|key| KeyEntry::from_authority(key.get_public_key())).collect(),
        signer_secret: Some(KeyEntry::from_signer_secret(plan.signer_secret.get_public_key())),
        record_payer: KeyEntry::from_record_payer(plan.record_payer.get_public_key()),
        name,
    }
}
