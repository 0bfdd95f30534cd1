//! The random scenario of a seed.
//!
//! Each seed enables a random subset of the fault kinds, so that rare combinations repeat within one run. Most faults
//! start close to a trigger or a restart, where they interfere with a vote or a recovery.

use std::num::NonZeroU8;

use quorate_config::Topology;
use quorate_types::{ExecutorSet, Priority, RequestFlags, TokenId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Scenario, Step};
use crate::{
    ActionKind, CapSettings, ChainSettings, Fault, FaultKind, MS, Pin, RollbackScope, SECOND, Settings, Trigger,
    create_topology,
};

const LAYOUTS: [&[usize]; 12] = [
    &[1, 1, 1],
    &[2, 1],
    &[3],
    &[2, 2, 1],
    &[1, 2, 2],
    &[3, 1, 1],
    &[3, 2],
    &[1, 1, 1, 1, 1],
    &[5],
    &[3, 2, 2],
    &[3, 3, 1],
    &[2, 2, 2, 1],
];
/// Every seed that is a multiple of this number runs on a chain.
const CHAIN_SEED_PERIOD: u64 = 5;
/// One in this many seeds has tokens, compute-unit prices and a cap.
const TOKEN_SEED_PERIOD: u64 = 3;
/// One in this many seeds, all of which have a cap, changes it and loses one disk after another.
const CAP_CHANGE_SEED_PERIOD: u64 = 3 * TOKEN_SEED_PERIOD;
/// Every seed that is a multiple of this number runs without the retention's grace, so that more intents meet the floor.
const NO_GRACE_SEED_PERIOD: u64 = 2;
/// One in this many seeds has cluster documents.
const DOCUMENT_SEED_PERIOD: u64 = 7;
/// One in this many seeds begins in the previous cluster version, and one more leaves that with its second document.
const UPGRADE_SEED_PERIOD: u64 = 5;
/// One in this many seeds replaces machines.
const REPLACEMENT_SEED_PERIOD: u64 = 13;
/// One seed in this many has long phases instead of independent faults.
const PHASE_SEED_PERIOD: u64 = 7;
/// Of this many consecutive seeds, the first few have batches.
const BATCH_SEED_PERIOD: u64 = 11;
const BATCH_SEED_COUNT: u64 = 4;
/// Every seed that is a multiple of this number has requests with equal bytes on two pins.
const EQUAL_BYTES_SEED_PERIOD: u64 = 4;
/// Of this many consecutive seeds, the first few have index hashes, or key prefixes, of a few bits.
const SHORT_HASH_SEED_PERIOD: u64 = 23;
const SHORT_PREFIX_SEED_PERIOD: u64 = 29;
const SHORT_KEY_SEED_COUNT: u64 = 3;
const SNAPSHOT_COUNT: usize = 3;
const FAULT_KIND_COUNT: usize = 37;
/// The fault kinds with a number below this one restart their targets.
const RESTART_KIND_COUNT: usize = 6;
const OMISSION_KIND_NUMBER: usize = 32;

pub(super) struct Generator {
    pub random: ChaCha8Rng,
    pub executor_count: usize,
    region_count: usize,
    /// The longest round trip, but at least 20 ms: the time scale of one vote.
    pub scale_us: u64,
    pub duration_us: u64,
    pub trigger_times_us: Vec<u64>,
    snapshot_times_us: Vec<u64>,
    /// When each fault that kills a process ends, and the span of the recovery that follows.
    pub restart_times_us: Vec<u64>,
    pub recovery_us: u64,
    /// Whether the second fee payer comes and goes. Otherwise the blocks of a minority may omit landings. Both make
    /// executors overlook a landing, and the fault model limits those to a minority.
    rotates_fee_payer: bool,
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        let mut scenario = Self::generate_with_full_keys(seed);
        if seed % SHORT_HASH_SEED_PERIOD < SHORT_KEY_SEED_COUNT {
            scenario.shorten_hashes();
        }
        if seed % SHORT_PREFIX_SEED_PERIOD < SHORT_KEY_SEED_COUNT {
            scenario.shorten_prefixes();
        }
        scenario
    }

    pub fn generate_with_full_keys(seed: u64) -> Self {
        let mut scenario = Self::generate_without_batches(seed);
        if seed.is_multiple_of(EQUAL_BYTES_SEED_PERIOD) {
            scenario.add_equal_bytes();
        }
        if seed % BATCH_SEED_PERIOD < BATCH_SEED_COUNT {
            scenario.add_batches();
        }
        if seed % CAP_CHANGE_SEED_PERIOD == 4 {
            scenario.add_cap_changes();
        }
        if seed % REPLACEMENT_SEED_PERIOD == 6 {
            scenario.add_replacements();
        }
        scenario
    }

    pub fn generate_without_batches(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(!seed);
        let mut settings = draw_settings(seed, &mut random);
        if seed % UPGRADE_SEED_PERIOD < 2 {
            settings.cluster_version = quorate_wire::ClusterVersion::OLDEST;
            settings.finalizes_upgrade = seed % UPGRADE_SEED_PERIOD == 1;
        }
        let mut generator = Generator {
            executor_count: settings.topology.get_executor_count(),
            region_count: settings.topology.get_region_count(),
            scale_us: settings.create_cluster(0).max_round_trip_us.max(20 * MS),
            duration_us: random.random_range(SECOND / 2..4 * SECOND),
            trigger_times_us: Vec::new(),
            snapshot_times_us: Vec::new(),
            restart_times_us: Vec::new(),
            recovery_us: (settings.lifetime_slots * settings.slot_us).min(SECOND) + 500 * MS,
            rotates_fee_payer: random.random_bool(0.2),
            random,
        };
        let mut scenario = Self { awaits_readiness: generator.random.random_bool(0.95), ..Self::new(settings) };
        if seed % PHASE_SEED_PERIOD == 5 {
            generator.rotates_fee_payer = false;
            generator.add_phases(&mut scenario);
        } else {
            generator.add_triggers(&mut scenario);
            generator.add_faults(&mut scenario);
        }
        if seed % TOKEN_SEED_PERIOD == 1 {
            generator.add_tokens(&mut scenario);
        }
        if seed % DOCUMENT_SEED_PERIOD == 3 {
            generator.add_documents(&mut scenario);
        }
        scenario
    }
}

pub(super) fn choose<T: Copy>(random: &mut ChaCha8Rng, options: &[T]) -> T {
    *options.choose(random).expect("options is not empty")
}

fn draw_settings(seed: u64, random: &mut ChaCha8Rng) -> Settings {
    let mut settings = if random.random_bool(0.2) {
        Settings::from_built_in(seed, choose(random, &Topology::get_built_in_names()))
    } else {
        let max_round_trip_ms = choose(random, &[4, 20, 20, 60, 200]);
        let layout = choose(random, &LAYOUTS);
        Settings::new(seed, create_topology(layout, |_, _| random.random_range(1..=max_round_trip_ms)))
    };
    let is_wide = settings.create_cluster(0).max_round_trip_us > 70 * MS;
    (settings.slot_us, settings.lifetime_slots) = match random.random_range(0..40) {
        0 => (if is_wide { 60 * MS } else { 20 * MS }, random.random_range(100..=150)),
        1 => (if is_wide { 60 * MS } else { 20 * MS }, 150),
        2..4 => (400 * MS, 8),
        _ => (choose(random, if is_wide { &[80, 120, 200] } else { &[25, 50, 100] }) * MS, random.random_range(2..=10)),
    };
    settings.shard_count = random.random_range(1..=2);
    settings.sync_us = 100..=choose(random, &[1, 1, 5, 20]) * MS;
    settings.jitter_us = choose(random, &[0, 200, 3 * MS]);
    settings.checkpoint_interval_us = choose(random, &[30 * MS, 200 * MS, SECOND]);
    settings.deferred_lookup_fraction = choose(random, &[0.0, 0.05, 0.5]);
    settings.retention_slots = random.random_bool(0.3).then(|| settings.lifetime_slots + random.random_range(1..=6));
    settings.min_history_count = (seed % 5 < 2).then_some(2);
    settings.log_backlog_count = (seed % 13 < 3).then_some(3);
    settings.min_gap_count = (seed % 11 < 8).then_some(0);
    settings.has_retention_grace = !seed.is_multiple_of(NO_GRACE_SEED_PERIOD);
    settings.preemption_fraction = choose(random, &[0.0, 0.1, 0.5]);
    settings.measures_ledger_delay = random.random_bool(0.2);
    if seed.is_multiple_of(CHAIN_SEED_PERIOD) {
        (settings.chain, settings.measures_ledger_delay) = (Some(draw_chain_settings(random)), false);
    }
    settings
}

fn draw_chain_settings(random: &mut ChaCha8Rng) -> ChainSettings {
    ChainSettings {
        skip_fraction: choose(random, &[0.0, 0.15, 0.4]),
        fork_fraction: choose(random, &[0.3, 1.0]),
        finality_block_count: choose(random, &[0, 1, 3, 10, 32]),
        queued_fraction: choose(random, &[0.0, 0.2, 0.7]),
        failure_fraction: 0.3,
        awaits_finality: true,
    }
}

impl Generator {
    /// Returns a duration up to `max_us` whose order of magnitude is uniform over three decades.
    pub fn draw_duration_us(&mut self, max_us: u64) -> u64 {
        let bound_us = max_us >> self.random.random_range(0..10);
        self.random.random_range(bound_us / 2..=bound_us)
    }

    pub fn draw_executors(&mut self, count: usize) -> ExecutorSet {
        rand::seq::index::sample(&mut self.random, self.executor_count, count).into_iter().collect()
    }

    fn draw_subset(&mut self) -> ExecutorSet {
        let count = self.random.random_range(1..self.executor_count);
        self.draw_executors(count)
    }

    fn add_triggers(&mut self, scenario: &mut Scenario) {
        let collision_fraction = choose(&mut self.random, &[0.1, 0.5, 0.9]);
        for intent_number in 0..self.random.random_range(4..40) {
            let time_us = self.random.random_range(0..self.duration_us);
            let flags = match self.random.random_range(0..20) {
                0 => RequestFlags { is_dry_run: true, ..RequestFlags::default() },
                1..4 => RequestFlags { is_slot_bound: true, ..RequestFlags::default() },
                4..12 if scenario.settings.retention_slots.is_some() => {
                    RequestFlags { is_slot_bound: true, ..RequestFlags::default() }
                }
                _ => RequestFlags::default(),
            };
            let first = Trigger { flags, is_query: self.random.random_bool(0.05), ..self.draw_trigger(intent_number) };
            scenario.add_trigger(time_us, first);
            self.trigger_times_us.push(time_us);
            for _ in 0..6 {
                if !self.random.random_bool(collision_fraction) {
                    break;
                }
                let max_delay_us = choose(&mut self.random, &[5 * MS, 2 * self.scale_us, self.duration_us]);
                let delay_us = self.random.random_range(0..=max_delay_us);
                // Requests that differ only in their priority are one version.
                let priority = Priority::ALL[(delay_us % Priority::COUNT as u64) as usize];
                let mut trigger =
                    Trigger { flags: RequestFlags { priority, ..flags }, ..self.draw_trigger(intent_number) };
                match self.random.random_range(0..10) {
                    0 => trigger.pin = Pin::First { is_unchanged: true },
                    1 => trigger = Trigger { pin: Pin::First { is_unchanged: false }, action: first.action, ..trigger },
                    2 => trigger.is_query = true,
                    _ => {}
                }
                scenario.add_trigger(time_us + delay_us, trigger);
            }
        }
    }

    pub fn draw_trigger(&mut self, intent_number: u64) -> Trigger {
        let ingress_count = self.random.random_range(1..=2);
        Trigger {
            action: match self.random.random_range(0..20) {
                0 => ActionKind::HealthyLiquidation,
                1..7 => ActionKind::Instructions,
                7..16 if self.rotates_fee_payer => ActionKind::SecondFeePayer,
                _ => ActionKind::Liquidation,
            },
            pin: Pin::Default(choose(&mut self.random, &[0, 0, 0, 0, 0, -1, -1, -1, 1, 1, -3, -5, 3])),
            window_ms: choose(
                &mut self.random,
                &[300, 300, 300, 300, 1000, 2500, self.scale_us / MS, self.scale_us / MS / 2],
            ),
            executors: self.random.random_bool(0.4).then(|| self.draw_executors(ingress_count)),
            settles: self.random.random_bool(0.05),
            is_abandoned: self.random.random_bool(0.2),
            ..Trigger::new(intent_number, self.random.random_range(0..self.region_count))
        }
    }

    fn add_tokens(&mut self, scenario: &mut Scenario) {
        let [capped, other] = ["capped", "other"].map(TokenId::from_name);
        let (maximum, period_s) = (self.random.random_range(3..20), choose(&mut self.random, &[1, 2, 86_400, 86_400]));
        let token = choose(&mut self.random, &[Some(capped), None]);
        for (_, step) in &mut scenario.steps {
            if let Step::Fire(trigger) = step {
                trigger.token = Some(choose(&mut self.random, &[capped, capped, other]));
                trigger.compute_unit_price =
                    NonZeroU8::new(choose(&mut self.random, &[0, 0, 1, crate::transaction::SHORT_LIFETIME_PRICE]));
            }
        }
        let load = if self.random.random_bool(0.5) { self.add_capped_load(scenario, capped) } else { 0 };
        let maximum = maximum + self.random.random_range(0..=load);
        scenario.settings.cap = Some(CapSettings { token, maximum, period_s });
    }

    fn add_documents(&mut self, scenario: &mut Scenario) {
        for _ in 0..self.random.random_range(1..6) {
            let step = Step::SignDocument { targets: self.draw_subset(), is_outdated: self.random.random_bool(0.15) };
            scenario.steps.push((self.draw_time_us(), step));
        }
    }

    pub fn draw_time_us(&mut self) -> u64 {
        if !self.restart_times_us.is_empty() && self.random.random_bool(0.4) {
            return choose(&mut self.random, &self.restart_times_us) + self.random.random_range(0..self.recovery_us);
        }
        if self.random.random_bool(0.3) {
            return self.random.random_range(0..self.duration_us);
        }
        let trigger_us = choose(&mut self.random, &self.trigger_times_us);
        (trigger_us + self.random.random_range(0..=self.scale_us * 3 / 2)).saturating_sub(self.scale_us / 4)
    }

    fn add_faults(&mut self, scenario: &mut Scenario) {
        self.snapshot_times_us = (0..SNAPSHOT_COUNT).map(|_| self.draw_time_us()).collect();
        self.snapshot_times_us[0] = 0;
        self.snapshot_times_us.sort_unstable();
        scenario.steps.extend(self.snapshot_times_us.iter().map(|&time_us| (time_us, Step::TakeSnapshot)));
        let has_clone = self.random.random_bool(0.08);
        if has_clone {
            self.add_clone(scenario);
        }
        if self.rotates_fee_payer {
            self.add_rotations(scenario);
        }
        let kind_count = self.random.random_range(1..=10);
        let mut kind_numbers = rand::seq::index::sample(&mut self.random, FAULT_KIND_COUNT, kind_count).into_vec();
        if self.random.random_bool(0.4) {
            kind_numbers.extend((0..kind_count).map(|_| self.random.random_range(0..RESTART_KIND_COUNT)));
        }
        let skewed = self.draw_executors(1);
        let may_omit = !self.rotates_fee_payer && kind_numbers.contains(&OMISSION_KIND_NUMBER);
        let omitting = self.draw_executors(if may_omit { self.executor_count / 2 } else { 0 });
        if !has_clone && may_omit && self.random.random_bool(0.3) {
            self.add_omissions(scenario, omitting);
        } else if !has_clone && !may_omit && self.random.random_bool(0.1) {
            self.add_stop(scenario);
        }
        for _ in 0..choose(&mut self.random, &[1, 2, 4, 8, 12, 20, 30]) {
            let (start_us, kind_number) = (self.draw_time_us(), choose(&mut self.random, &kind_numbers));
            let kind = self.draw_fault_kind(kind_number, start_us);
            let targets = match (kind, self.random.random_range(0..20)) {
                (FaultKind::ClockSkew { .. }, 2..) | (FaultKind::ClockSlew { .. }, _) => skewed,
                (FaultKind::OmittedLandings | FaultKind::MissingBlocks, _) => omitting,
                (FaultKind::Rollback { .. }, 0..9) => self.draw_subset(),
                (FaultKind::Rollback { .. }, _) => self.draw_executors(1),
                (FaultKind::EmergencyStop, 4..) => self.draw_executors(self.executor_count / 2 + 1),
                (FaultKind::LedgerLoss { .. } | FaultKind::LedgerDelay { .. }, _) | (_, 0..2) => {
                    ExecutorSet::from_count(self.executor_count)
                }
                (_, 2..9) => self.draw_subset(),
                _ => self.draw_executors(1),
            };
            let duration_us = match self.random.random_bool(0.5) {
                true => self.draw_duration_us(2 * SECOND),
                false => self.random.random_range(0..self.duration_us),
            };
            scenario.add_fault(start_us, duration_us, Fault { kind, targets });
            self.restart_times_us.extend(kind.kills_targets().then_some(start_us + duration_us));
        }
        // A re-pin after a restart tests what the restarted executor still knows.
        for _ in 0..2 * self.restart_times_us.len() {
            let intent_number = self.random.random_range(0..self.trigger_times_us.len() as u64);
            let time_us = self.draw_time_us().max(self.trigger_times_us[intent_number as usize]);
            scenario.add_trigger(time_us, self.draw_trigger(intent_number));
        }
    }

    fn add_clone(&mut self, scenario: &mut Scenario) {
        let (targets, start_us) = (self.draw_executors(1), self.draw_time_us() / 2);
        let peers = self.draw_subset() - targets;
        let duration_us = self.random.random_range(0..2 * self.duration_us);
        scenario.add_fault(start_us, duration_us, Fault { kind: FaultKind::Clone { peers }, targets });
    }

    fn draw_fault_kind(&mut self, kind_number: usize, start_us: u64) -> FaultKind {
        let fraction = choose(&mut self.random, &[0.01, 0.1, 0.3, 0.7]);
        let delay_us = self.draw_duration_us(2 * SECOND);
        match kind_number {
            0 => FaultKind::Kill,
            1 => FaultKind::PowerLoss,
            2 => FaultKind::Wipe,
            3 => FaultKind::CorruptLog,
            4 | 5 => FaultKind::Rollback {
                snapshot_index: self
                    .random
                    .random_range(0..self.snapshot_times_us.partition_point(|&us| us <= start_us)),
                scope: match self.random.random_range(0..6) {
                    0 => RollbackScope::Log,
                    1 => RollbackScope::Store,
                    _ => RollbackScope::Everything,
                },
            },
            6 => FaultKind::Pause,
            7 => FaultKind::Partition { is_one_way: false },
            8 => FaultKind::Partition { is_one_way: true },
            9 => FaultKind::LinkPartition { peers: self.draw_subset() },
            10 | 11 => FaultKind::MessageLoss { peers: self.draw_subset() },
            12 => FaultKind::LedgerPartition,
            13 => FaultKind::FeedLag { delay_us },
            14 => FaultKind::BlockLag { delay_us: self.random.random_range(0..3 * SECOND) },
            15 => FaultKind::CorruptInput,
            16 => FaultKind::DivergentBuild,
            17 => FaultKind::PacketLoss { fraction },
            18 => FaultKind::Duplication { fraction, delay_us: self.random.random_range(0..3 * SECOND) },
            19 => FaultKind::Delay { delay_us: delay_us / 4, jitter_us: self.draw_duration_us(SECOND) },
            20 => FaultKind::Bandwidth { kbit_s: self.random.random_range(100..2000) },
            21 => FaultKind::SlowDisk { delay_us: delay_us / 4 },
            22 => FaultKind::SlowBuild { delay_us: delay_us / 20 },
            23 => FaultKind::DiskFull,
            24 => FaultKind::ClockSkew {
                offset_us: choose(&mut self.random, &[-1, 1]) * choose(&mut self.random, &[20, 200, 14_400_000]) * 1000,
            },
            25 => FaultKind::LedgerLoss {
                submission_fraction: choose(&mut self.random, &[0.0, 0.5, 1.0]),
                receipt_fraction: choose(&mut self.random, &[0.5, 1.0]),
            },
            26 | 27 => FaultKind::MessageDelay {
                peers: self.draw_subset(),
                delay_us: self.random.random_range(0..self.recovery_us),
            },
            28 => FaultKind::ClockSlew { offset_us: choose(&mut self.random, &[-60_000, -10_000, 60_000]) },
            29 => FaultKind::ForeignLedger,
            30 | 31 => FaultKind::CorruptOutcomes { fraction },
            OMISSION_KIND_NUMBER => choose(&mut self.random, &[FaultKind::OmittedLandings, FaultKind::MissingBlocks]),
            33 | 34 => FaultKind::EmergencyStop,
            35 => FaultKind::FailedSend { fraction: choose(&mut self.random, &[0.3, 1.0]) },
            _ => FaultKind::LedgerDelay { delay_us: self.random.random_range(0..2 * SECOND) },
        }
    }
}
