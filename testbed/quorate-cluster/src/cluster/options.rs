//! The parameters of a local cluster.

use std::path::PathBuf;

use quorate_config::{Settings, Topology};
use quorate_simulated_ledger::market::get_testbed_limits;
use quorate_transaction::Limits;

use super::directory::TOKEN_NAME;
use super::{CpuPlan, ValidatorOptions};

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Holds everything of the cluster. If it holds a cluster already, that one resumes with its own keys, settings,
    /// token and market.
    pub directory: PathBuf,
    /// That of each group.
    pub topology: Topology,
    pub(super) group_count: usize,
    /// A `quorate` binary. `None`: the running one.
    pub program: Option<PathBuf>,
    /// What runs as `PROGRAM executor --config FILE`. `None`: `program`.
    pub executor_program: Option<PathBuf>,
    /// Seeds the market, packet loss and jitter.
    pub seed: u64,
    /// The market's number of positions, and of portfolios.
    pub account_count: u32,
    /// The executors' settings. The ledger takes its slot length and age limit from them too.
    pub settings: Settings,
    /// The limits of a new cluster. With a validator, Solana's programs replace the allowed ones.
    pub limits: Limits,
    /// The number of tokens that a new cluster has beside `testbed`.
    pub bot_token_count: usize,
    /// The limit on each token's requests at each executor. `None`: the largest that a token can have.
    pub token_rate_per_s: Option<u32>,
    /// The share of each slot during which the executors hold different newest slots.
    pub input_skew_fraction: f64,
    /// Preloads the fault injection shim into the executors, which the faults of the disk and the clock need. Off by
    /// default because it adds about 0.2 ms to each log sync; see `journal/disk-faults.md`.
    pub load_shim: bool,
    /// Finished intents that every executor of a new cluster holds at its start.
    pub preloaded_intent_count: u64,
    /// The file that records every submission that the emulator drops.
    pub dropped_submissions_path: Option<PathBuf>,
    /// Runs a Solana validator instead of the simulated ledger. The emulator does not carry its traffic.
    pub validator: Option<ValidatorOptions>,
    /// More arguments for `quorate ledger` or the validator.
    pub ledger_arguments: Vec<String>,
    /// Gives each process CPUs of its own. That shortens the tail if nothing else runs on the machine.
    pub cpu_plan: Option<CpuPlan>,
}

/// The executors share half of the cores; the emulator, the ledger and the bots need the rest.
fn choose_shard_count(executor_count: usize) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (core_count / executor_count.max(1)).div_ceil(2).max(1)
}

impl ClusterOptions {
    pub fn new(directory: impl Into<PathBuf>, topology: Topology) -> Self {
        let shard_count = choose_shard_count(topology.get_executor_count());
        Self {
            directory: directory.into(),
            program: None,
            executor_program: None,
            seed: 1,
            account_count: 100_000,
            settings: Settings { shard_count: Some(shard_count), ..Settings::default() },
            topology,
            group_count: 1,
            limits: get_testbed_limits(),
            bot_token_count: 0,
            token_rate_per_s: None,
            input_skew_fraction: 0.0,
            load_shim: false,
            preloaded_intent_count: 0,
            dropped_submissions_path: None,
            validator: None,
            ledger_arguments: Vec::new(),
            cpu_plan: None,
        }
    }

    /// Also divides the cores anew, which sets `settings.shard_count`.
    pub fn set_group_count(&mut self, group_count: usize) {
        self.group_count = group_count;
        self.settings.shard_count =
            Some(choose_shard_count(group_count.saturating_mul(self.topology.get_executor_count())));
    }

    /// Returns `testbed`, and then the bots' tokens.
    pub fn list_token_names(&self) -> Vec<String> {
        let bot_names = (1..=self.bot_token_count).map(|number| format!("bot-{number}"));
        [TOKEN_NAME.to_owned()].into_iter().chain(bot_names).collect()
    }
}
