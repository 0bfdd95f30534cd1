//! Draws a topology, a load, and one or two gray faults.

use std::fmt::Write;

use itertools::Itertools;
use quorate_bench::load::workload::{Load, Phase, Workload};
use quorate_config::Topology;
use quorate_types::{ExecutorIndex, ExecutorSet};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::settings::to_us;
use crate::{Fault, FaultKind, MS, create_topology};

const DURATION_US: u64 = 3_200 * MS;
/// An executor's even share of 1,000 bytes per intent, in kbit.
pub const REQUIRED_KBIT_PER_INTENT: f64 = 1.6;

const EXECUTOR_FAULT_NAMES: [&str; 19] = [
    "delay",
    "delay",
    "jitter",
    "loss",
    "bandwidth",
    "partition",
    "one_way",
    "link_cut",
    "slow_disk",
    "slow_cpu",
    "pause",
    "stutter",
    "kill",
    "restart",
    "feed_lag",
    "ledger_cut",
    "ledger_loss",
    "ledger_route",
    "wrong_price",
];
const REGION_FAULT_NAMES: [&str; 8] = ["delay", "delay", "jitter", "loss", "bandwidth", "pause", "kill", "feed_lag"];
const LEDGER_FAULT_NAMES: [&str; 4] = ["ledger_loss", "receipt_loss", "ledger_delay", "ledger_route"];

/// A fault with its start and its end after the warm-up.
pub type FaultInterval = (Fault, u64, u64);

pub struct GrayScenario {
    pub workload: Workload,
    pub faults: Vec<FaultInterval>,
    /// `one`, `two`, `region` or `ledger`: what the faults hit.
    pub class: &'static str,
    pub description: String,
}

fn draw_log_uniform(random: &mut ChaCha8Rng, low: f64, high: f64) -> f64 {
    random.random_range(low.ln()..high.ln()).exp()
}

fn draw_topology(random: &mut ChaCha8Rng) -> Topology {
    let name = match random.random_range(0..10) {
        0..4 => "global",
        4..6 => "atlantic",
        6 => "global-single-ledger",
        _ => {
            let layouts: [&[usize]; 7] =
                [&[2, 2, 1], &[2, 2, 1], &[2, 1, 1, 1], &[1, 1, 1, 1, 1], &[3, 1, 1], &[1, 1, 1], &[3, 2, 2]];
            let layout = *layouts.choose(random).expect("there are layouts");
            return create_topology(layout, |_, _| random.random_range(10..220));
        }
    };
    Topology::find_built_in(name).expect("the name is built in")
}

fn draw_workload(random: &mut ChaCha8Rng, seed: u64) -> Workload {
    let topology = draw_topology(random);
    let weights: Vec<f64> = topology.get_region_names().map(|_| random.random_range(0.1..1.0)).collect();
    let shares = weights.iter().map(|weight| weight / weights.iter().sum::<f64>());
    let has_collisions = random.random_bool(0.3);
    let load = Load {
        regions: Some(topology.get_region_names().map(str::to_owned).zip(shares).collect()),
        clients_per_region: *[1, 4, 4, 30, 30, 300].choose(random).expect("there are counts"),
        retry_fraction: 0.01,
        repin_fraction: if has_collisions { 0.05 } else { 0.0 },
        redundant_fraction: if has_collisions { 0.05 } else { 0.0 },
        redundant_skew_fraction: 0.3,
        ..Load::default()
    };
    let phase = Phase {
        start_s: 0.0,
        rate: *[300.0, 2e3, 5e3, 10e3, 20e3, 40e3, 40e3].choose(random).expect("there are rates"),
        slot_burst_fraction: if random.random_bool(0.35) { random.random_range(0.3..0.6) } else { 0.0 },
        slot_burst_ms: random.random_range(60.0..100.0),
    };
    let duration_s = DURATION_US as f64 / 1e6;
    Workload {
        group_count: 1,
        name: String::new(),
        seed,
        warmup_s: 0.6,
        duration_s,
        topology,
        load,
        phases: vec![phase],
        faults: vec![],
    }
}

/// Returns the intervals of one fault. Only `stutter`, a series of pauses, has several.
fn draw_fault(
    random: &mut ChaCha8Rng,
    workload: &Workload,
    name: &str,
    targets: ExecutorSet,
    start_us: u64,
) -> Vec<FaultInterval> {
    let (all, is_shared) = (workload.topology.get_all_executors(), targets.len() > 1);
    let mut end_us = start_us + random.random_range(300 * MS..2_000 * MS);
    let mut draw_us = |low_ms: f64, high_ms: f64| to_us(draw_log_uniform(random, low_ms, high_ms));
    let kind = match name {
        "delay" => FaultKind::Delay { delay_us: random.random_range(10 * MS..250 * MS), jitter_us: 0 },
        "jitter" => FaultKind::Delay { delay_us: draw_us(1.0, 60.0), jitter_us: draw_us(5.0, 80.0) },
        "loss" => {
            FaultKind::PacketLoss { fraction: draw_log_uniform(random, 0.005, if is_shared { 0.05 } else { 0.6 }) }
        }
        "bandwidth" => {
            let kbit_s = workload.phases[0].rate * REQUIRED_KBIT_PER_INTENT * draw_log_uniform(random, 0.1, 2.0);
            FaultKind::Bandwidth { kbit_s: kbit_s as u64 + 100 }
        }
        "partition" => FaultKind::Partition { is_one_way: false },
        "one_way" => FaultKind::Partition { is_one_way: true },
        "link_cut" => {
            FaultKind::LinkPartition { peers: (all - targets).iter().filter(|_| random.random_bool(0.5)).collect() }
        }
        "slow_disk" => FaultKind::SlowDisk { delay_us: draw_us(5.0, 400.0) },
        "slow_cpu" => FaultKind::SlowCpu { factor: draw_log_uniform(random, 2.0, 60.0) as u64 },
        "pause" => {
            end_us = start_us + draw_us(20.0, 2_000.0);
            FaultKind::Pause
        }
        "stutter" => {
            let (pause_us, gap_us) = (draw_us(20.0, 300.0), draw_us(10.0, 200.0));
            let starts_us = (start_us..end_us).step_by((pause_us + gap_us) as usize);
            return starts_us
                .map(|time_us| (Fault { kind: FaultKind::Pause, targets }, time_us, time_us + pause_us))
                .collect();
        }
        "kill" => {
            end_us = DURATION_US;
            FaultKind::Kill
        }
        "restart" => {
            end_us = start_us + draw_us(20.0, 800.0);
            FaultKind::Kill
        }
        "feed_lag" => FaultKind::FeedLag { delay_us: draw_us(30.0, 2_600.0) },
        "ledger_cut" => FaultKind::LedgerPartition,
        "ledger_loss" => {
            let submission_fraction =
                if is_shared { draw_log_uniform(random, 0.01, 0.2) } else { random.random_range(0.2..1.0) };
            FaultKind::LedgerLoss { submission_fraction, receipt_fraction: 0.0 }
        }
        "receipt_loss" => FaultKind::LedgerLoss {
            submission_fraction: 0.0,
            receipt_fraction: random.random_range(0.2..1.3_f64).min(1.0),
        },
        "ledger_delay" => FaultKind::LedgerDelay { delay_us: draw_us(10.0, 200.0) },
        "ledger_route" => FaultKind::LedgerRoute { delay_us: draw_us(10.0, if is_shared { 200.0 } else { 400.0 }) },
        "wrong_price" => FaultKind::CorruptInput,
        _ => unreachable!("fault name={name}"),
    };
    vec![(Fault { kind, targets }, start_us, end_us)]
}

impl GrayScenario {
    pub fn generate(seed: u64, max_rate: f64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(seed ^ 0x6772_6179);
        let mut workload = draw_workload(random, seed);
        workload.phases[0].rate = workload.phases[0].rate.min(max_rate);
        let topology = &workload.topology;
        let executors: Vec<ExecutorIndex> = topology.get_all_executors().iter().collect();
        let mut singles =
            executors.choose_multiple(random, 2).map(|&index| ExecutorSet::from_index(index)).collect_vec();
        let (class, names, target_sets): (_, &[&'static str], _) = match random.random_range(0..20) {
            0..11 => ("one", &EXECUTOR_FAULT_NAMES, singles.split_off(1)),
            11..16 => ("two", &EXECUTOR_FAULT_NAMES, singles),
            16..19 => {
                let region = topology.get_region_executors(
                    topology.get_region_index(singles[0].iter().next().expect("the set has one")),
                );
                ("region", &REGION_FAULT_NAMES, vec![region])
            }
            _ => ("ledger", &LEDGER_FAULT_NAMES, vec![topology.get_all_executors()]),
        };
        let Phase { rate, slot_burst_fraction, .. } = workload.phases[0];
        let mut description = format!(
            "{} rate={rate} burst={slot_burst_fraction:.1} bots={} collisions={}",
            topology.get_name(),
            workload.load.clients_per_region,
            workload.load.redundant_fraction > 0.0
        );
        let (mut faults, mut start_us) = (Vec::new(), 0);
        for targets in target_sets {
            if start_us == 0 || random.random_bool(0.5) {
                start_us = random.random_range(200 * MS..900 * MS);
            }
            let name = *names.choose(random).expect("there are names");
            let intervals = draw_fault(random, &workload, name, targets, start_us);
            let (kind, end_us) = (intervals[0].0.kind, intervals[0].2);
            let _ = write!(
                description,
                " | {name} {:?} {}..{} {kind:?}",
                targets.iter().collect_vec(),
                start_us / MS,
                end_us / MS
            );
            faults.extend(intervals);
        }
        Self { workload, faults, class, description }
    }
}
