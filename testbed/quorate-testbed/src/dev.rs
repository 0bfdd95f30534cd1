//! `quorate dev`: runs a local cluster until SIGINT or SIGTERM.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::println;
use quorate_cluster::{ClusterDescription, ClusterOptions, ValidatorOptions, dev};
use quorate_config::{PublicKey, SolanaConfig, Topology};

const DEFAULT_TOPOLOGY: &str = "global";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum LedgerKind {
    Simulated,
    Solana,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Holds the cluster's configuration, data and logs. An existing cluster resumes.
    #[arg(long)]
    data_dir: PathBuf,
    /// A built-in topology's name, or a topology file [default: that of the existing cluster, or global]
    #[arg(long, value_name = "NAME_OR_FILE")]
    topology: Option<String>,
    /// The number of groups, each with the topology's executors [default: that of the existing cluster, or 1]
    #[arg(long, value_name = "N")]
    group_count: Option<usize>,
    /// Runs the executors from this binary, for example one with custom strategies.
    #[arg(long, value_name = "FILE")]
    executor_binary: Option<PathBuf>,
    /// `solana` starts a validator.
    #[arg(long, value_enum, default_value = "simulated")]
    ledger: LedgerKind,
    /// The `solana-test-validator` that `scripts/install-solana-validator` builds.
    #[arg(long, value_name = "FILE", required_if_eq("ledger", "solana"))]
    validator_binary: Option<PathBuf>,
    /// One more argument for the ledger or the validator, such as --ledger-argument=--alpenglow. Repeatable.
    #[arg(long, value_name = "ARGUMENT", allow_hyphen_values = true)]
    ledger_argument: Vec<String>,
    /// On Solana: an account that strategies may read. Repeatable.
    #[arg(long, value_name = "ADDRESS", requires = "validator_binary")]
    watch_account: Vec<PublicKey>,
    /// On Solana: a Yellowstone gRPC plugin from which the executors stream, as `scripts/install-geyser-plugin` builds.
    #[arg(long, value_name = "FILE", requires = "validator_binary")]
    geyser_plugin: Option<PathBuf>,
    /// For a new cluster: the number of slots after its pin at which a transaction expires [default: 8; 32 on Solana]
    #[arg(long)]
    lifetime_slots: Option<u64>,
    /// For a new cluster: the length of a slot [default: 400; 200 on Solana]
    #[arg(long)]
    slot_ms: Option<u64>,
    /// For a new cluster: the seed of the market [default: 1]
    #[arg(long)]
    seed: Option<u64>,
    /// For a new cluster: the market's number of positions, and of portfolios [default: 100000]
    #[arg(long)]
    account_count: Option<u32>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (existing_topology, existing_group_count) = dev::find_topology(&arguments.data_dir)?.unzip();
    let topology = match (arguments.topology.as_deref(), existing_topology) {
        (None, Some(existing)) => existing,
        (name, _) => Topology::resolve(name.unwrap_or(DEFAULT_TOPOLOGY), Path::new("."))?,
    };
    let mut options = ClusterOptions::new(&arguments.data_dir, topology);
    options.set_group_count(arguments.group_count.or(existing_group_count).unwrap_or(1));
    if let Some(program) = arguments.validator_binary {
        anyhow::ensure!(arguments.ledger == LedgerKind::Solana, "--validator-binary needs --ledger solana");
        options.validator = Some(ValidatorOptions {
            program,
            watched_accounts: arguments.watch_account,
            geyser_plugin: arguments.geyser_plugin,
        });
        let shard_count = options.settings.shard_count;
        options.settings = SolanaConfig::create_default_settings();
        options.settings.shard_count = shard_count;
        eprintln!("A new validator needs 150 blocks before it can serve.");
    }
    options.ledger_arguments = arguments.ledger_argument;
    options.load_shim = true;
    options.executor_program = arguments.executor_binary;
    options.seed = arguments.seed.unwrap_or(options.seed);
    options.account_count = arguments.account_count.unwrap_or(options.account_count);
    options.settings.lifetime_slots = arguments.lifetime_slots.unwrap_or(options.settings.lifetime_slots);
    options.settings.slot_ms = arguments.slot_ms.unwrap_or(options.settings.slot_ms);
    eprintln!("Starting the cluster in {} ...", arguments.data_dir.display());
    dev::run_cluster(options, |description| print_description(description, &arguments.data_dir))?;
    Ok(ExitCode::SUCCESS)
}

fn print_description(description: &ClusterDescription, data_dir: &Path) {
    println!("The cluster serves on the topology {}. Ctrl-C stops it.", description.topology);
    for executor in &description.executors {
        println!("  {:<18} {}  pid {}", executor.name, executor.http_url, executor.pid);
    }
    println!("  {:<18} {}  pid {}", "ledger (JSON-RPC)", description.ledger.rpc_url, description.ledger.pid);
    println!("The token and these addresses are in {}", data_dir.join("cluster.json").display());
    println!("The client configuration is {}", description.client_config.display());
}
