//! The physical floor of a trigger's latency under a scenario's faults.
//!
//! The floor takes every delay at its worst, and removes an executor or a link whose delay has no bound.

use itertools::Itertools;
use quorate_bench::load::schedule::compute_burst_rate;
use quorate_types::ExecutorIndex;

use super::scenario::{FaultInterval, GrayScenario, REQUIRED_KBIT_PER_INTENT};
use crate::fault::compute_conditions;
use crate::settings::to_us;
use crate::{FaultKind, MS, SECOND};

pub const WINDOW_US: u64 = 300 * MS;
const SLOT_US: u64 = 400 * MS;
const UNBOUNDED_US: u64 = 1_000 * SECOND;
/// With this factor the simulated executors hold about `CAPACITY_PER_S`.
pub const COST_FACTOR: f64 = 0.7;
const CAPACITY_PER_S: f64 = 100_000.0;
/// A link with a higher loss is removed from the floor.
const MAX_USABLE_LOSS_FRACTION: f64 = 0.05;

impl GrayScenario {
    /// Returns the least latency of a trigger at `time_us` after the warm-up, under every fault that can affect it.
    pub fn compute_floor_us(&self, region_index: usize, time_us: u64) -> u64 {
        let topology = &self.workload.topology;
        let is_effective = |&&(fault, start_us, end_us): &&FaultInterval| {
            let extension_us = match fault.kind {
                FaultKind::Kill => UNBOUNDED_US,
                FaultKind::FeedLag { delay_us } | FaultKind::SlowDisk { delay_us } => delay_us,
                FaultKind::CorruptInput => 2 * SLOT_US,
                FaultKind::LedgerPartition | FaultKind::Bandwidth { .. } | FaultKind::SlowCpu { .. } => 500 * MS,
                _ => 0,
            };
            start_us <= time_us + WINDOW_US && time_us <= end_us + extension_us
        };
        let conditions =
            compute_conditions(topology, self.faults.iter().filter(is_effective).map(|interval| &interval.0));
        let burst_rate = compute_burst_rate(&self.workload, SLOT_US as i64);
        let live = topology.get_all_executors().filter(|index| {
            let own = &conditions[index];
            !(own.is_down || own.is_paused || own.is_ledger_cut || own.has_corrupt_input)
                && own.feed_lag_us == 0
                && own.cpu_factor.is_none()
        });
        let get_link_us = |sender: ExecutorIndex, receiver: ExecutorIndex| {
            let link = &conditions[sender].links[receiver];
            let is_capped =
                conditions[sender].kbit_s.is_some_and(|kbit_s| (kbit_s as f64) < burst_rate * REQUIRED_KBIT_PER_INTENT)
                    && topology.get_region_index(sender) != topology.get_region_index(receiver);
            match link.is_cut || is_capped || link.loss_fraction > MAX_USABLE_LOSS_FRACTION {
                true => UNBOUNDED_US,
                false => to_us(topology.get_peer_delay_ms(sender, receiver)) + link.delay_us + link.jitter_us,
            }
        };
        let get_call_us = |executor: ExecutorIndex| {
            let links =
                topology.get_region_executors(region_index).iter().map(|neighbor| conditions[executor].links[neighbor]);
            let added_us =
                links.map(|link| link.delay_us + link.jitter_us + u64::from(link.loss_fraction > 0.0) * UNBOUNDED_US);
            match conditions[executor].cut_regions >> region_index & 1 {
                0 => to_us(topology.get_client_delay_ms(region_index, executor)) + added_us.min().unwrap_or(0),
                _ => UNBOUNDED_US,
            }
        };
        let get_vote_us = |voter: ExecutorIndex| {
            let request_us = live.iter().map(|ingress| get_call_us(ingress) + get_link_us(ingress, voter)).min();
            request_us.unwrap_or(UNBOUNDED_US) + 2 * conditions[voter].sync_delay_us
        };
        let get_arrival_us = |submitter: ExecutorIndex| {
            let mut votes_us = live.iter().map(|voter| get_vote_us(voter) + get_link_us(voter, submitter)).sorted();
            let certificate_us = votes_us.nth(topology.get_quorum_size() - 1)?.max(get_vote_us(submitter));
            let (own, one_way_us) = (&conditions[submitter], to_us(topology.get_ledger_delay_ms(submitter)));
            (own.submission_loss_fraction < 0.2).then_some(certificate_us + one_way_us + own.submission_delay_us)
        };
        let burst_us = self.workload.phases[0].slot_burst_ms * 1e3;
        let backlog_us = (burst_us * (burst_rate / CAPACITY_PER_S - 1.0)).max(0.0) as u64;
        live.iter().filter_map(get_arrival_us).min().unwrap_or(UNBOUNDED_US) + backlog_us
    }
}
