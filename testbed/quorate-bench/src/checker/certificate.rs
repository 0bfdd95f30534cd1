//! Decides from the timeline alone whether a submission can have had a certificate.
//!
//! Every estimate favors the executors: processing takes no time, any executor relays requests and votes, and a fault
//! counts only while it was certainly in effect. A sender that still cannot have held a quorum of votes is a violation.

use quorate_cluster::FaultKind;
use quorate_config::Topology;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use smallvec::SmallVec;

use crate::checker::timeline::{FaultIndex, Interval, ResolvedFault};
use crate::load::clock::convert_ms_to_us;

/// Covers a real network's paths that are slightly faster than the topology says.
const TOLERANCE_US: i64 = 1_000;
/// Covers a feed frame or a disk write that was under way when its fault took effect.
const ONSET_MARGIN_US: i64 = 50_000;
const NEVER_US: i64 = i64::MAX / 2;

type TimesUs = [i64; MAX_EXECUTOR_COUNT];

/// The prices from which a transaction's bytes were built.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PriceSource {
    /// The ledger's. Corrupt prices give other bytes.
    True,
    /// Those of the `corrupt_input` fault.
    Corrupt,
    /// Either gives the same bytes.
    Either,
}

/// One copy of a transaction on its way to the ledger.
pub(crate) struct Submission {
    pub sender: ExecutorIndex,
    /// The latest time at which the sender can have sent it.
    pub sent_at_us: i64,
    /// When the ledger published the pinned slot.
    pub published_at_us: i64,
}

/// The one-way delays of a topology in microseconds.
pub(crate) struct Delays {
    pub executor_count: usize,
    peer_us: [TimesUs; MAX_EXECUTOR_COUNT],
    client_us: Vec<TimesUs>,
    pub ledger_us: TimesUs,
}

impl Delays {
    pub fn new(topology: &Topology) -> Self {
        let executor_count = topology.get_executor_count();
        let build_row = |get_delay_ms: &dyn Fn(ExecutorIndex) -> f64| {
            std::array::from_fn(|index| if index < executor_count { convert_ms_to_us(get_delay_ms(index)) } else { 0 })
        };
        let build_peer_row =
            |source: usize| build_row(&|target| topology.get_peer_delay_ms(source.min(executor_count - 1), target));
        let build_client_row = |region_index| build_row(&|target| topology.get_client_delay_ms(region_index, target));
        Self {
            executor_count,
            peer_us: std::array::from_fn(build_peer_row),
            client_us: (0..topology.get_region_count()).map(build_client_row).collect(),
            ledger_us: build_row(&|index| topology.get_ledger_delay_ms(index)),
        }
    }
}

/// The network and the faults between a trigger and one submission.
pub(crate) struct Reachability<'a> {
    delays: &'a Delays,
    faults: SmallVec<[&'a ResolvedFault; 8]>,
    submission: Submission,
}

impl<'a> Reachability<'a> {
    pub fn new(delays: &'a Delays, index: &'a FaultIndex, submission: Submission) -> Self {
        let start_us = submission.published_at_us.min(submission.sent_at_us) - 1_000_000;
        let faults = index.find_faults(Interval { start_us, end_us: submission.sent_at_us }).collect();
        Self { delays, faults, submission }
    }

    pub fn has_fault(&self, predicate: impl Fn(&FaultKind) -> bool) -> bool {
        self.faults.iter().any(|fault| predicate(&fault.kind))
    }

    /// Returns the executors whose vote for the bytes can have reached the sender in time. `triggers` yields the region
    /// index and the earliest send time of each request that gives the bytes.
    pub fn find_possible_voters(
        &self,
        triggers: impl Iterator<Item = (usize, i64)>,
        prices: PriceSource,
    ) -> ExecutorSet {
        let mut request_times_us = [NEVER_US; MAX_EXECUTOR_COUNT];
        for (region_index, sent_at_us) in triggers {
            for (time_us, delay_us) in request_times_us.iter_mut().zip(self.delays.client_us[region_index]) {
                *time_us = (*time_us).min(sent_at_us + delay_us);
            }
        }
        let request_times_us = self.propagate_message(request_times_us);
        ExecutorSet::from_count(self.delays.executor_count).filter(|voter| {
            let built_at_us = request_times_us[voter].max(self.find_input_time(voter, prices));
            let mut vote_times_us = [NEVER_US; MAX_EXECUTOR_COUNT];
            vote_times_us[voter] = self.find_sync_time(voter, self.find_running_time(voter, built_at_us));
            let direct_us = vote_times_us[voter] + self.delays.peer_us[voter][self.submission.sender];
            let received_at_us = if self.faults.is_empty() {
                direct_us
            } else {
                self.propagate_message(vote_times_us)[self.submission.sender]
            };
            received_at_us <= self.submission.sent_at_us + TOLERANCE_US
        })
    }

    /// Given when a message first reaches each executor from outside, returns when each can first process it (Dijkstra).
    fn propagate_message(&self, mut times_us: TimesUs) -> TimesUs {
        let mut unsettled = ExecutorSet::from_count(self.delays.executor_count);
        unsettled.iter().for_each(|index| times_us[index] = self.find_running_time(index, times_us[index]));
        while let Some(source) = unsettled.iter().min_by_key(|&index| times_us[index]) {
            unsettled.remove(source);
            for target in unsettled.iter() {
                let arrival_us = self.find_delivery_time(source, target, times_us[source]);
                times_us[target] = times_us[target].min(self.find_running_time(target, arrival_us));
            }
        }
        times_us
    }

    /// Returns the first time from `time_us` that lies in none of the intervals that `get_interval` gives for faults.
    fn skip_intervals(&self, mut time_us: i64, get_interval: impl Fn(&ResolvedFault) -> Option<Interval>) -> i64 {
        let intervals = self.faults.iter().filter_map(|fault| get_interval(fault));
        while let Some(interval) = intervals.clone().find(|interval| interval.contains(time_us)) {
            time_us = interval.end_us + 1;
        }
        time_us
    }

    fn find_running_time(&self, executor: ExecutorIndex, time_us: i64) -> i64 {
        self.skip_intervals(time_us, |fault| {
            let is_stopped = fault.kind.kills_targets() || fault.kind == FaultKind::Pause;
            // A signal stops a running thread a moment after `kill` returns.
            let interval = Interval { start_us: fault.certain.start_us + TOLERANCE_US, ..fault.certain };
            (is_stopped && fault.targets.contains(executor)).then_some(interval)
        })
    }

    /// A packet is certainly lost only if the link is cut both when it leaves and when it would arrive.
    fn find_delivery_time(&self, source: ExecutorIndex, target: ExecutorIndex, time_us: i64) -> i64 {
        let delay_us = self.delays.peer_us[source][target];
        let departure_us = self.skip_intervals(time_us, |fault| {
            let (targets, peers) = (fault.targets, fault.peers);
            let is_cut = match fault.kind {
                FaultKind::Partition { one_way: true } => targets.contains(source) && !targets.contains(target),
                FaultKind::Partition { one_way: false } => targets.contains(source) != targets.contains(target),
                FaultKind::LinkPartition { .. } => {
                    targets.contains(source) && peers.contains(target)
                        || targets.contains(target) && peers.contains(source)
                }
                _ => false,
            };
            is_cut.then_some(Interval { end_us: fault.certain.end_us - delay_us, ..fault.certain })
        });
        departure_us + delay_us
    }

    /// Returns when `executor` can first have held the pinned slot with the given prices.
    fn find_input_time(&self, executor: ExecutorIndex, prices: PriceSource) -> i64 {
        let published_at_us = self.submission.published_at_us;
        let faults = self.faults.iter().filter(|fault| fault.targets.contains(executor));
        if prices == PriceSource::Corrupt && !faults.clone().any(|fault| fault.kind == FaultKind::CorruptInput) {
            return NEVER_US;
        }
        let faults = faults.filter(|fault| fault.certain.start_us + ONSET_MARGIN_US <= published_at_us);
        let hold_times_us = faults.filter_map(|fault| match fault.kind {
            FaultKind::LedgerPartition => Some(fault.certain.end_us),
            FaultKind::CorruptInput if prices == PriceSource::True => Some(fault.certain.end_us),
            FaultKind::FeedLag { delay_ms } => {
                Some(fault.certain.end_us.min(published_at_us + convert_ms_to_us(delay_ms)))
            }
            _ => None,
        });
        hold_times_us.fold(published_at_us, i64::max)
    }

    /// Returns when a vote that `executor` appends at `time_us` can first be on its disk.
    fn find_sync_time(&self, executor: ExecutorIndex, time_us: i64) -> i64 {
        let faults = self.faults.iter().filter(|fault| fault.targets.contains(executor));
        let faults = faults.filter(|fault| fault.certain.start_us + ONSET_MARGIN_US <= time_us);
        let sync_times_us = faults.filter_map(|fault| match fault.kind {
            FaultKind::DiskFull => Some(fault.certain.end_us),
            FaultKind::SlowDisk { delay_ms } => Some(fault.certain.end_us.min(time_us + convert_ms_to_us(delay_ms))),
            _ => None,
        });
        sync_times_us.fold(time_us, i64::max)
    }
}
