//! The executor's health and counters, for `quorate status` and the metrics.

use std::sync::atomic::Ordering;

use quorate_config::ExecutorConfig;
use quorate_gateway::{ExecutorStatus, PeerStatus};
use quorate_protocol::node::NodeState;
use quorate_protocol::{Coordinator, ExecutorIndex, Phase, Slot};
use quorate_transport::PeerLinks;

use crate::clock::{get_monotonic_us, measure_wall_offset_us};
use crate::driver::ProcessNode;
use crate::event_log::Counters;

/// What the network thread knows of the executor.
pub struct StatusSources<'a> {
    pub node: &'a ProcessNode,
    pub config: &'a ExecutorConfig,
    pub coordinator: &'a Coordinator,
    pub links: &'a PeerLinks,
    pub state: NodeState,
    pub followed_slot: Slot,
    pub alarm_count: u64,
}

impl StatusSources<'_> {
    pub fn collect_status(&self) -> ExecutorStatus {
        let (driver, cluster, view) = (self.node.get_driver(), self.node.get_cluster(), self.node.get_view());
        let counters = driver.sum_counters();
        let is_ready = self.node.is_ready();
        let log_backlog_us = driver.disk.log.get_backlog_age().as_micros() as u64;
        let build_delay_us = self.node.get_max_build_delay_us();
        let is_slow = log_backlog_us + build_delay_us > cluster.settings.suspicion_timeout_us;
        let healthy_count = (cluster.peers - view.suspected).len() + usize::from(is_ready && !is_slow);
        ExecutorStatus {
            state: to_health(is_ready, is_slow).to_owned(),
            quorum_margin: healthy_count as i32 - cluster.get_quorum_size() as i32,
            newest_slot: driver.ledger.get_newest_slot().unwrap_or(0),
            followed_slot: self.followed_slot,
            clock_offset_ms: view.is_clock_bounded.then(|| to_ms(measure_wall_offset_us() - view.clock_offset_us)),
            ledger_round_trip_ms: driver.ledger.get_report().link.round_trip_us.map(|time_us| to_ms(time_us as i64)),
            open_intent_count: self.node.get_unfinished_count(),
            outcome_count: driver.disk.store.get_count(),
            submitted_count: counters.submitted_count,
            refusal_counts: counters
                .refusal_counts
                .iter()
                .map(|(reason, count)| (reason.to_string(), *count))
                .collect(),
            vote_count: counters.vote_counts[cluster.get_own_index()],
            ledger_send_count: counters.send_count,
            log_sync_count: driver.disk.sync_count.load(Ordering::Relaxed),
            outvoted_count: counters.outvoted_count,
            alarm_count: self.alarm_count,
            log_backlog_ms: to_ms(log_backlog_us as i64),
            peers: cluster.peers.iter().map(|peer| self.collect_peer_status(&counters, peer)).collect(),
            ..ExecutorStatus::default()
        }
    }

    fn collect_peer_status(&self, counters: &Counters, peer: ExecutorIndex) -> PeerStatus {
        let status = self.coordinator.get_peer_status(peer);
        let is_slow = self.coordinator.get_view().suspected.contains(peer);
        let health =
            if status.is_silent { "unreachable" } else { to_health(status.heartbeat.phase == Phase::Active, is_slow) };
        let newest_slot = self.state.newest_slot;
        PeerStatus {
            name: self.config.topology.get_executor_names()[peer].clone(),
            region: self.config.get_region_name(peer).to_owned(),
            health: health.to_owned(),
            slot_lag: (!status.is_silent).then(|| newest_slot.saturating_sub(status.heartbeat.newest_slot)),
            clock_offset_ms: status.clock_offset_us.map(to_ms),
            round_trip_ms: status
                .round_trip_us
                .filter(|_| !status.is_silent)
                .map(|round_trip_us| to_ms(round_trip_us as i64)),
            mismatch_count: counters.mismatch_counts[peer],
            last_mismatch_field: counters.last_mismatches[peer].map(|(_, field)| field.to_owned()),
            handshake_error: self.links.get_link(peer).get_statistics(get_monotonic_us()).rejection,
        }
    }
}

fn to_health(is_active: bool, is_slow: bool) -> &'static str {
    match (is_active, is_slow) {
        (false, _) => "recovering",
        (true, true) => "slow",
        (true, false) => "active",
    }
}

fn to_ms(time_us: i64) -> f64 {
    time_us as f64 / 1e3
}
