//! Generates a workload with seeded, random, overlapping faults of every kind.
//!
//! Any faults may overlap, and the quorum may be lost, with two exceptions that keep the run inside the fault model:
//! while a wiped or rolled-back executor recovers, at most one other single executor is faulty; and one clock at most
//! is wrong.

use std::path::Path;

use quorate_cluster::{Fault, FaultKind, ScheduledFault};
use quorate_config::Topology;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Load, Phase, Workload};

const WARMUP_S: f64 = 5.0;
const MEAN_GAP_S: f64 = 4.0;
const MAX_FAULT_DURATION_S: f64 = 10.0;
/// An allowance for a restart, after which an executor no longer counts as faulty.
const RESTART_S: f64 = 5.0;
/// A conservative rate, in intents per second, at which an empty executor copies outcomes.
const REFILL_RATE: f64 = 300_000.0;

/// Returns the text of a workload file. `topology_name` is a built-in name or a path.
pub fn generate_random_workload(seed: u64, topology_name: &str, rate: f64, duration_s: f64) -> anyhow::Result<String> {
    let mut workload = Workload {
        group_count: 1,
        name: format!("random-faults-{seed}"),
        seed,
        warmup_s: WARMUP_S,
        duration_s,
        topology: Topology::resolve(topology_name, Path::new("."))?,
        load: Load {
            retry_fraction: 0.01,
            repin_fraction: 0.01,
            redundant_fraction: 0.05,
            redundant_skew_fraction: 0.1,
            ..Load::default()
        },
        phases: vec![Phase { rate, ..Phase::default() }],
        faults: Vec::new(),
    };
    workload.validate()?;
    workload.faults = draw_faults(&workload, rate);
    let Workload { name, warmup_s, group_count, load, phases, faults, .. } = workload;
    let topology = topology_name.to_owned();
    Ok(toml::to_string(&Workload { name, seed, warmup_s, duration_s, topology, group_count, load, phases, faults })?)
}

fn draw_faults(workload: &Workload, rate: f64) -> Vec<ScheduledFault> {
    let mut random = ChaCha8Rng::seed_from_u64(workload.seed);
    let mut faults: Vec<ScheduledFault> = Vec::new();
    let (mut at_s, mut recovery_end_s, mut next_disk_loss_s) = (0.0, 0.0, 0.0);
    loop {
        at_s = round_to_ms(at_s + random.random_range(0.0..2.0 * MEAN_GAP_S));
        let duration_s = round_to_ms(random.random_range(0.05..MAX_FAULT_DURATION_S));
        if at_s + duration_s >= workload.duration_s {
            return faults;
        }
        let is_active = |other: &&ScheduledFault| workload.get_fault_end_s(other) + RESTART_S > at_s;
        let others: Vec<_> = faults.iter().filter(is_active).map(|other| &other.fault).collect();
        let is_recovering = at_s < recovery_end_s;
        if is_recovering && others.iter().any(|other| !is_disk_loss(&other.kind)) {
            continue;
        }
        // A disk loss needs a rare healthy moment, so it takes the first one that is permitted.
        let fault = if others.is_empty() && at_s > next_disk_loss_s && random.random_bool(0.5) {
            let recovery_s = duration_s + RESTART_S + rate * (at_s + WARMUP_S) / REFILL_RATE;
            (recovery_end_s, next_disk_loss_s) = (at_s + recovery_s, at_s + 3.0 * recovery_s);
            let snapshot_at_s = round_to_ms((at_s - random.random_range(1.0..30.0)).max(0.0));
            let kind = if random.random() { FaultKind::Wipe } else { FaultKind::Rollback { snapshot_at_s } };
            Fault { kind, targets: draw_executors(&mut random, &workload.topology, 1) }
        } else {
            draw_fault(&mut random, &workload.topology, is_recovering)
        };
        let is_clock_skew = |fault: &Fault| matches!(fault.kind, FaultKind::ClockSkew { .. });
        if !(is_clock_skew(&fault) && others.iter().any(|other| is_clock_skew(other))) {
            faults.push(ScheduledFault { at_s, duration_s: Some(duration_s), fault });
        }
    }
}

fn is_disk_loss(kind: &FaultKind) -> bool {
    matches!(kind, FaultKind::Wipe | FaultKind::Rollback { .. })
}

fn draw_fault(random: &mut ChaCha8Rng, topology: &Topology, has_one_target: bool) -> Fault {
    let target_count = match random.random_range(0..20) {
        _ if has_one_target => 1,
        0 => topology.get_executor_count(),
        1..=5 => 2,
        _ => 1,
    };
    let mut targets = draw_executors(random, topology, target_count);
    let minority_count = target_count.min(topology.get_quorum_size() - 1);
    let mut draw_number = |minimum: u32, maximum: u32| f64::from(random.random_range(minimum..=maximum));
    let kind = match draw_number(0, 17) as u32 {
        0 | 1 => FaultKind::Kill,
        2 | 3 => FaultKind::PowerLoss,
        4 => FaultKind::Pause,
        5 => {
            targets.truncate(minority_count);
            FaultKind::Partition { one_way: draw_number(0, 2) == 0.0 }
        }
        6 => {
            targets = draw_executors(random, topology, 2);
            FaultKind::LinkPartition { peers: targets.split_off(1) }
        }
        7 => FaultKind::LedgerPartition,
        8 => FaultKind::FeedLag { delay_ms: draw_number(50, 2500) },
        9 => {
            targets.truncate(minority_count);
            FaultKind::CorruptInput
        }
        10 => FaultKind::PacketLoss { loss_percent: draw_number(1, 10) },
        11 => FaultKind::Delay { delay_ms: draw_number(5, 200), jitter_ms: draw_number(0, 30) },
        12 => FaultKind::Bandwidth { mbit_s: draw_number(5, 100) },
        13 => FaultKind::SlowDisk { delay_ms: draw_number(5, 400) },
        14 => FaultKind::DiskFull,
        15 => {
            targets.truncate(1);
            let offsets_ms = [-14_400_000.0, -200.0, 200.0, 14_400_000.0];
            FaultKind::ClockSkew { offset_ms: offsets_ms[draw_number(0, 3) as usize] }
        }
        16 => FaultKind::LedgerLoss {
            submission_loss_percent: draw_number(0, 50),
            receipt_loss_percent: draw_number(0, 100),
        },
        _ => FaultKind::LedgerDelay { delay_ms: draw_number(10, 3500) },
    };
    Fault { targets: if kind.has_targets() { targets } else { Vec::new() }, kind }
}

fn draw_executors(random: &mut ChaCha8Rng, topology: &Topology, count: usize) -> Vec<String> {
    topology.get_executor_names().choose_multiple(random, count).cloned().collect()
}

fn round_to_ms(seconds: f64) -> f64 {
    (seconds * 1e3).round() / 1e3
}
