//! When the network sends its open packets. `journal/scheduling.md` has the measurements.
//!
//! Each packet costs its headers and two system calls, so a link sends at most one partial packet per interval. The
//! interval is a small share of the link's delay, and a frame on a quiet link does not wait at all. Under a
//! recurring backlog or at a high rate the CPU time matters more than a millisecond, so the interval is longer.

use quorate_types::{ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::Cluster;

/// The link's one-way delay, divided by this, is its interval.
const DELAY_PER_INTERVAL: u64 = 200;
const MIN_BATCHING_INTERVAL_US: u64 = 1_000;

#[derive(Clone, Copy, Default)]
struct Link {
    interval_us: u64,
    next_flush_us: u64,
    /// When the first frame of the open packet was added.
    opened_us: u64,
}

pub struct FlushSchedule {
    links: [Link; MAX_EXECUTOR_COUNT],
    open_peers: ExecutorSet,
}

impl FlushSchedule {
    pub fn new(cluster: &Cluster) -> Self {
        let mut links = [Link::default(); MAX_EXECUTOR_COUNT];
        for peer in cluster.peers.iter() {
            links[peer].interval_us = cluster.get_delay_us(cluster.get_own_index(), peer) / DELAY_PER_INTERVAL;
        }
        Self { links, open_peers: ExecutorSet::EMPTY }
    }

    /// An urgent frame is sent at the end of the present pass.
    pub fn add_frame(&mut self, now_us: u64, receivers: ExecutorSet, is_urgent: bool) {
        (receivers - self.open_peers).iter().for_each(|peer| self.links[peer].opened_us = now_us);
        receivers.iter().filter(|_| is_urgent).for_each(|peer| self.links[peer].next_flush_us = 0);
        self.open_peers |= receivers;
    }

    /// Returns `u64::MAX` if no packet is open.
    pub fn get_next_flush_us(&self) -> u64 {
        self.open_peers.iter().map(|peer| self.links[peer].next_flush_us).min().unwrap_or(u64::MAX)
    }

    /// Returns the time before which every added frame has been sent.
    pub fn get_sent_before_us(&self) -> u64 {
        self.open_peers.iter().map(|peer| self.links[peer].opened_us).min().unwrap_or(u64::MAX)
    }

    /// Returns the peers whose packets are due at `now_us`, and counts them as sent.
    pub fn take_due_peers(&mut self, now_us: u64, is_batching: bool, min_interval_us: u64) -> ExecutorSet {
        let due_peers = self.open_peers.filter(|peer| self.links[peer].next_flush_us <= now_us);
        let min_interval_us = min_interval_us.max(if is_batching { MIN_BATCHING_INTERVAL_US } else { 0 });
        for peer in due_peers.iter() {
            self.links[peer].next_flush_us = now_us + self.links[peer].interval_us.max(min_interval_us);
        }
        self.open_peers = self.open_peers - due_peers;
        due_peers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batching_lengthens_the_interval_but_does_not_delay_an_urgent_frame() {
        let mut schedule = FlushSchedule { links: Default::default(), open_peers: ExecutorSet::EMPTY };
        let mut is_sent = |now_us, is_urgent| {
            schedule.add_frame(now_us, ExecutorSet::from_index(1), is_urgent);
            !schedule.take_due_peers(now_us, true, 0).is_empty()
        };
        let sends =
            [(0, false), (999, false), (1_000, false), (1_001, true)].map(|(us, is_urgent)| is_sent(us, is_urgent));
        assert_eq!(sends, [true, false, true, true]);
    }

    #[test]
    fn busy_link_sends_once_per_interval_and_a_quiet_one_at_once() {
        let mut schedule = FlushSchedule { links: Default::default(), open_peers: ExecutorSet::EMPTY };
        (schedule.links[1].interval_us, schedule.links[2].interval_us) = (200, 500);
        let peers = ExecutorSet::from_count(3);
        let mut add_and_flush = |now_us, is_urgent| {
            schedule.add_frame(now_us, peers, is_urgent);
            let due_peers: Vec<_> = schedule.take_due_peers(now_us, false, 0).iter().collect();
            (due_peers, schedule.get_next_flush_us(), schedule.get_sent_before_us())
        };
        assert_eq!(add_and_flush(1000, false), (vec![0, 1, 2], u64::MAX, u64::MAX));
        assert_eq!(add_and_flush(1100, false), (vec![0], 1200, 1100));
        assert_eq!(add_and_flush(1200, false), (vec![0, 1], 1500, 1100));
        assert_eq!(add_and_flush(1210, true), (vec![0, 1, 2], u64::MAX, u64::MAX));
    }
}
