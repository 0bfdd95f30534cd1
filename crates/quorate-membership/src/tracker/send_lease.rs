//! The lease that keeps a paused or cut-off executor from sending after a confirmed emergency stop.
//!
//! An active peer without a stop grants it with each heartbeat, from the time of the heartbeat that it echoes. An executor
//! sends only while a quorum, itself included, has granted it. Any stopped majority has a member in that quorum, which
//! confirms its stop only once the holder has acknowledged it or the grant has expired.

use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};
use quorate_wire::{Heartbeat, Phase};

/// The grantor's bound on a grant's duration.
pub const MAX_LEASE_US: u64 = 2_000_000;
/// The holder's duration. The difference covers slewed clocks.
const LEASE_US: u64 = 1_700_000;

/// All times are on this executor's monotonic clock.
#[derive(Default)]
pub(super) struct SendLease {
    /// When each peer's grant ends.
    end_times_us: [u64; MAX_EXECUTOR_COUNT],
    /// The latest time from which each peer holds a grant of this executor. It is `None` before the first step.
    grant_times_us: Option<[u64; MAX_EXECUTOR_COUNT]>,
    /// The processes that hold those grants.
    holders: Incarnations,
    /// The latest time from which a superseded process holds a grant. It may still run, and its successor cannot speak for it.
    superseded_grant_us: Option<u64>,
}

impl SendLease {
    /// Renews or revokes the grant of `sender`. `echoed_us` is the time of this process's heartbeat that it echoes.
    pub fn record_grant(&mut self, sender: ExecutorIndex, heartbeat: &Heartbeat, echoed_us: Option<u64>) {
        let end_us = &mut self.end_times_us[sender];
        if heartbeat.stopped.contains(sender) {
            *end_us = 0;
        } else if let Some(echoed_us) = echoed_us.filter(|_| heartbeat.phase == Phase::Active) {
            *end_us = echoed_us + LEASE_US;
        }
    }

    /// Records the grants that the next heartbeats make, from the arrival of each peer's heartbeat. An earlier process may have
    /// made some until this one's start.
    pub fn record_grants(&mut self, now_us: u64, arrival_times_us: Option<[u64; MAX_EXECUTOR_COUNT]>) {
        let grant_times_us = self.grant_times_us.get_or_insert([now_us; MAX_EXECUTOR_COUNT]);
        for (grant_us, arrival_us) in grant_times_us.iter_mut().zip(arrival_times_us.into_iter().flatten()) {
            *grant_us = arrival_us.max(*grant_us);
        }
    }

    /// The caller reports each change before it records the grants to the new process.
    pub fn record_incarnations(&mut self, incarnations: &Incarnations) {
        let earlier = std::mem::replace(&mut self.holders, *incarnations);
        for (index, grant_us) in self.grant_times_us.into_iter().flatten().enumerate() {
            if earlier.0[index] != incarnations.0[index] {
                self.superseded_grant_us = self.superseded_grant_us.max(Some(grant_us));
            }
        }
    }

    pub fn have_superseded_grants_expired(&self, now_us: u64) -> bool {
        self.superseded_grant_us.is_none_or(|grant_us| now_us >= grant_us + MAX_LEASE_US)
    }

    pub fn has_grant_expired(&self, now_us: u64, holder: ExecutorIndex) -> bool {
        self.grant_times_us.is_some_and(|times_us| now_us >= times_us[holder] + MAX_LEASE_US)
    }

    /// Returns the time until which enough peers' grants last to form a quorum with this executor.
    pub fn find_end_us(&self, quorum_size: usize) -> u64 {
        let mut end_times_us = self.end_times_us;
        end_times_us.sort_unstable();
        end_times_us[MAX_EXECUTOR_COUNT + 1 - quorum_size]
    }
}
