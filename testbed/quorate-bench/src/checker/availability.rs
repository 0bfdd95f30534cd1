//! Computes the lowest latency that the faults of a run permit, which decides whether a miss is excused.
//!
//! A fault that stops an executor removes it. A fault that only slows something adds its delay, so it excuses a miss
//! only if the sum no longer fits the window. Every delay is taken at its worst.

use quorate_cluster::FaultKind;
use quorate_config::Topology;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

use crate::checker::timeline::{FaultIndex, Interval, ResolvedFault};
use crate::load::clock::convert_ms_to_us;
use crate::load::schedule::compute_burst_rate_between;
use crate::load::workload::Workload;

/// The time that a restarted executor has to become ready, once it can reach enough peers. All are the product's targets.
const MAX_RECOVERY_US: i64 = 2_000_000;
const MAX_COLD_START_US: i64 = 5_000_000;
/// If a fault still keeps a peer away then, a start also waits for an epoch record, and a cold start for old transactions to expire.
const MAX_PARTIAL_RECOVERY_US: i64 = 2_500_000;
const MAX_PARTIAL_COLD_START_US: i64 = 7_000_000;
/// The most bytes between regions that an intent may cost. A cap that leaves an executor its even share excuses nothing.
const INTER_REGION_BYTES_PER_INTENT: f64 = 1000.0;
/// The last slot with wrong prices is the bots' pin until the next one has been published and has reached them.
const CORRUPT_PIN_SLOT_COUNT: i64 = 2;

/// The faults and recoveries of one group, each with the interval in which it can affect a trigger.
pub(crate) struct Availability<'a> {
    workload: &'a Workload,
    effects: Vec<(Interval, ResolvedFault)>,
    recoveries: Vec<(ExecutorSet, Interval)>,
    /// The end of the warm-up.
    origin_us: i64,
    slot_us: i64,
}

/// What the faults of one interval add to the steps of a trigger, in milliseconds.
#[derive(Default)]
struct ExtraDelays {
    /// The targets and the delay of each `delay` fault.
    links: Vec<(ExecutorSet, f64)>,
    feed_ms: [f64; MAX_EXECUTOR_COUNT],
    disk_ms: [f64; MAX_EXECUTOR_COUNT],
    ledger_ms: f64,
}

impl<'a> Availability<'a> {
    pub fn new(workload: &'a Workload, index: &FaultIndex, origin_us: i64, slot_us: i64) -> Self {
        let extend_to_true_end = |fault: &ResolvedFault| {
            let extension_us = match fault.kind {
                // What entered the delay just before its end blocks everything behind it.
                FaultKind::FeedLag { delay_ms } => convert_ms_to_us(delay_ms),
                FaultKind::CorruptInput => CORRUPT_PIN_SLOT_COUNT * slot_us,
                _ => 0,
            };
            (Interval { end_us: fault.possible.end_us + extension_us, ..fault.possible }, fault.clone())
        };
        let mut availability = Self {
            workload,
            effects: index.faults.iter().map(extend_to_true_end).collect(),
            recoveries: Vec::new(),
            origin_us,
            slot_us,
        };
        let limit_restart = |&(executor, restart)| (executor, availability.limit_recovery(executor, restart, index));
        availability.recoveries = index.restarts.iter().map(limit_restart).collect();
        availability
    }

    /// Returns an executor's even share of the bytes between regions, at the highest rate during `interval`.
    fn compute_required_mbit_s(&self, interval: Interval) -> f64 {
        let [start_s, end_s] =
            [interval.start_us, interval.end_us].map(|time_us| (time_us - self.origin_us) as f64 / 1e6);
        let rate = compute_burst_rate_between(self.workload, self.slot_us, start_s..=end_s);
        let executor_count = self.workload.group_count * self.workload.topology.get_executor_count();
        rate * INTER_REGION_BYTES_PER_INTENT * 8.0 / 1e6 / executor_count as f64
    }

    fn is_disabling(&self, fault: &ResolvedFault) -> bool {
        match fault.kind {
            FaultKind::Bandwidth { mbit_s } => mbit_s < self.compute_required_mbit_s(fault.possible),
            FaultKind::Delay { .. }
            | FaultKind::FeedLag { .. }
            | FaultKind::SlowDisk { .. }
            | FaultKind::LedgerDelay { .. }
            | FaultKind::PacketLoss { .. }
            | FaultKind::ClockSkew { .. }
            | FaultKind::LedgerLoss { .. } => false,
            _ => true,
        }
    }

    fn find_effects(&self, interval: Interval) -> impl Iterator<Item = &ResolvedFault> {
        self.effects.iter().filter(move |(effect, _)| effect.overlaps(interval)).map(|(_, fault)| fault)
    }

    /// Cuts `restart` to the recovery time, which starts anew after a fault that hit the executor or its peers' quorum.
    fn limit_recovery(&self, executor: ExecutorSet, restart: Interval, index: &FaultIndex) -> Interval {
        let topology = &self.workload.topology;
        let prevents_recovery = |time_us: i64| {
            let faults = self.find_effects(Interval { start_us: time_us, end_us: time_us });
            let disabling = faults.filter(|fault| self.is_disabling(fault));
            let live = disabling.fold(topology.get_all_executors(), |live, fault| live - fault.targets);
            (live & executor).is_empty() || (live - executor).len() < topology.get_quorum_size()
        };
        let compute_end_us = |start_us: i64| {
            let recovery = Interval { start_us, end_us: start_us + MAX_RECOVERY_US };
            let restarts = index.restarts.iter().filter(|(_, other)| other.overlaps(recovery));
            let running = restarts.fold(topology.get_all_executors() - executor, |running, (peer, _)| running - *peer);
            let [limit_us, partial_limit_us] = match running.len() < topology.get_quorum_size() {
                true => [MAX_COLD_START_US, MAX_PARTIAL_COLD_START_US],
                false => [MAX_RECOVERY_US, MAX_PARTIAL_RECOVERY_US],
            };
            let mut faults = self.find_effects(Interval { start_us: start_us + limit_us, end_us: start_us + limit_us });
            let lacks_peer = faults.any(|fault| self.is_disabling(fault) && !(fault.targets - executor).is_empty());
            start_us + if lacks_peer { partial_limit_us } else { limit_us }
        };
        let mut end_us = compute_end_us(restart.start_us);
        loop {
            let effects = self.effects.iter().filter(|(effect, _)| effect.overlaps(Interval { end_us, ..restart }));
            let fault_ends_us = effects.map(|(effect, _)| effect.end_us).filter(|&time_us| prevents_recovery(time_us));
            match fault_ends_us.max().map(compute_end_us) {
                Some(later_end_us) if later_end_us > end_us => end_us = later_end_us,
                _ => return Interval { end_us: end_us.min(restart.end_us), ..restart },
            }
        }
    }

    /// Returns the lowest latency that is possible throughout `interval` for a trigger in the region, or `None` if its
    /// bots reach no quorum.
    pub fn compute_floor_ms(&self, region_index: usize, interval: Interval) -> Option<f64> {
        let topology = &self.workload.topology;
        let (mut live, mut extra) = (topology.get_all_executors(), ExtraDelays::default());
        for fault in self.find_effects(interval) {
            let targets = fault.targets;
            match fault.kind {
                FaultKind::Partition { .. } if is_region_targeted(topology, region_index, targets) => {
                    live = live & targets;
                }
                FaultKind::Delay { delay_ms, jitter_ms } => extra.links.push((targets, delay_ms + jitter_ms)),
                FaultKind::FeedLag { delay_ms } => targets.iter().for_each(|index| extra.feed_ms[index] += delay_ms),
                // A vote waits for the sync in progress, and then for its own.
                FaultKind::SlowDisk { delay_ms } => {
                    targets.iter().for_each(|index| extra.disk_ms[index] += 2.0 * delay_ms);
                }
                FaultKind::LedgerDelay { delay_ms } => extra.ledger_ms += delay_ms,
                _ if self.is_disabling(fault) => live = live - targets,
                _ => {}
            }
        }
        let recovering = self.recoveries.iter().filter(|(_, recovery)| recovery.overlaps(interval));
        extra.compute_floor_ms(topology, region_index, recovering.fold(live, |live, (executor, _)| live - *executor))
    }
}

/// A region's bots share the faults of its executors if all of those are targets.
fn is_region_targeted(topology: &Topology, region_index: usize, targets: ExecutorSet) -> bool {
    let executors = topology.get_region_executors(region_index);
    !executors.is_empty() && (executors - targets).is_empty()
}

impl ExtraDelays {
    /// Extends [`Topology::compute_floor_ms`] by these delays.
    fn compute_floor_ms(&self, topology: &Topology, region_index: usize, live: ExecutorSet) -> Option<f64> {
        let get_link_ms = |from_region: usize, to: ExecutorIndex, is_sender_target: &dyn Fn(ExecutorSet) -> bool| {
            let to_region = topology.get_region_index(to);
            let faults = self.links.iter().filter(|_| from_region != to_region);
            let faults = faults.filter(|(targets, _)| targets.contains(to) || is_sender_target(*targets));
            faults.map(|(_, delay_ms)| delay_ms).sum::<f64>()
        };
        let compute_for_submitter = |submitter: ExecutorIndex| {
            let get_vote_arrival_ms = |voter: ExecutorIndex| {
                let request_ms = topology.get_client_delay_ms(region_index, voter)
                    + get_link_ms(region_index, voter, &|targets| is_region_targeted(topology, region_index, targets));
                request_ms.max(self.feed_ms[voter])
                    + self.disk_ms[voter]
                    + topology.get_peer_delay_ms(voter, submitter)
                    + get_link_ms(topology.get_region_index(voter), submitter, &|targets| targets.contains(voter))
            };
            let mut arrivals_ms: Vec<f64> = live.iter().map(get_vote_arrival_ms).collect();
            arrivals_ms.sort_by(f64::total_cmp);
            let certificate_ms = arrivals_ms.get(topology.get_quorum_size() - 1)?.max(get_vote_arrival_ms(submitter));
            Some(certificate_ms + topology.get_ledger_delay_ms(submitter) + self.ledger_ms)
        };
        live.iter().filter_map(compute_for_submitter).min_by(f64::total_cmp)
    }
}
