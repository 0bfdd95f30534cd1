//! The triggers, and the simulated speed of the executors.

use clap::ValueEnum;
use quorate_simulated_ledger::market::ActionKind;
use quorate_types::ExecutorIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, Zipf};

use crate::clock::SLOT_US;

pub const ACCOUNT_COUNT: usize = 100_000;
/// The region shares of `peak.toml`, in twentieths.
const INGRESS_BY_SHARE: [ExecutorIndex; 20] = [0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 4, 4];
/// As in `cascade.toml`, this share of a slot's triggers is added to its first `BURST_US`.
const BURST_FRACTION: f64 = 0.4;
const BURST_US: u64 = 100_000;
/// Under a backlog, an executor can build this many times the mean rate.
const BACKLOG_CAPACITY_FACTOR: f64 = 1.4;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// The rate is constant, and a build takes no simulated time.
    Steady,
    /// The bursts of a cascade exceed the executors' simulated capacity, so builds queue in every slot.
    Backlog,
}

pub struct Trigger {
    pub ingress: ExecutorIndex,
    pub kind: ActionKind,
    pub account_index: usize,
}

pub struct Load {
    scenario: Scenario,
    /// The mean number of triggers per second.
    rate: f64,
    random: ChaCha8Rng,
    accounts: Zipf<f64>,
    next_trigger_us: f64,
}

impl Load {
    pub fn new(scenario: Scenario, rate: f64, start_us: u64) -> Self {
        let accounts = Zipf::new(ACCOUNT_COUNT as f64, 1.1).expect("the count and the exponent are positive");
        Self { scenario, rate, random: ChaCha8Rng::seed_from_u64(1), accounts, next_trigger_us: start_us as f64 }
    }

    /// Returns the simulated duration of one build.
    pub fn get_build_us(&self) -> u64 {
        match self.scenario {
            Scenario::Steady => 0,
            Scenario::Backlog => (1e6 / (self.rate * BACKLOG_CAPACITY_FACTOR)) as u64,
        }
    }

    fn compute_rate(&self, time_us: u64) -> f64 {
        let burst_factor = if time_us % SLOT_US < BURST_US { SLOT_US as f64 / BURST_US as f64 } else { 0.0 };
        match self.scenario {
            Scenario::Steady => self.rate,
            Scenario::Backlog => self.rate * (1.0 - BURST_FRACTION + BURST_FRACTION * burst_factor),
        }
    }

    /// Returns the next trigger, if it is due at `now_us`.
    pub fn poll_trigger(&mut self, now_us: u64) -> Option<Trigger> {
        if self.next_trigger_us > now_us as f64 {
            return None;
        }
        self.next_trigger_us += self.random.sample::<f64, _>(Exp1) * 1e6 / self.compute_rate(now_us);
        Some(Trigger {
            ingress: INGRESS_BY_SHARE[self.random.random_range(0..INGRESS_BY_SHARE.len())],
            kind: match self.random.random_range(0..10) {
                0..6 => ActionKind::Liquidation,
                6..9 => ActionKind::Rebalance,
                _ => ActionKind::Instructions,
            },
            account_index: self.random.sample(self.accounts) as usize - 1,
        })
    }
}
