//! The executor's health and counters, for `quorate status` and the metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_gateway::{ExecutorStatus, PeerStatus};
use quorate_protocol::{ExecutorIndex, Phase};

use crate::clock::measure_wall_offset_us;
use crate::network::{Network, call_network};
use crate::shards::Counters;
use crate::shared::Shared;

pub fn sum_counters(shared: &Shared) -> Counters {
    shared.shards.iter().map(|handle| handle.events.get_counters()).fold(Counters::default(), Counters::add)
}

pub fn collect_status(shared: &Arc<Shared>) -> ExecutorStatus {
    let (cluster, view, counters) = (&shared.cluster, **shared.view.load(), sum_counters(shared));
    let (peers, alarm_count) = {
        let (owner, counters) = (Arc::clone(shared), counters.clone());
        call_network(shared, move |network| {
            let peers = owner.cluster.peers.iter().map(|peer| collect_peer_status(&owner, network, &counters, peer));
            (peers.collect(), network.monitor.alarm_count)
        })
    };
    let is_ready = shared.is_ready.load(Ordering::Acquire);
    let log_backlog_us = shared.disk.log.get_backlog_age().as_micros() as u64;
    let build_delay_us = shared.shards.get_max_build_delay_us();
    let is_slow = log_backlog_us + build_delay_us > cluster.settings.suspicion_timeout_us;
    let healthy_count = (cluster.peers - view.suspected).len() + usize::from(is_ready && !is_slow);
    ExecutorStatus {
        state: to_health(is_ready, is_slow).to_owned(),
        quorum_margin: healthy_count as i32 - cluster.get_quorum_size() as i32,
        newest_slot: shared.ledger_state.get_newest_slot().unwrap_or(0),
        followed_slot: shared.shards.get_followed_slot(),
        clock_offset_ms: view.is_clock_bounded.then(|| to_ms(measure_wall_offset_us() - view.clock_offset_us)),
        ledger_round_trip_ms: shared.ledger_state.get_report().link.round_trip_us.map(|time_us| to_ms(time_us as i64)),
        open_intent_count: shared.shards.iter().map(|handle| handle.get_unfinished_count()).sum(),
        outcome_count: shared.disk.store.get_count(),
        submitted_count: counters.submitted_count,
        refusal_counts: counters.refusal_counts.iter().map(|(reason, count)| (reason.to_string(), *count)).collect(),
        vote_count: counters.vote_counts[cluster.get_own_index()],
        ledger_send_count: counters.send_count,
        log_sync_count: shared.disk.sync_count.load(Ordering::Relaxed),
        outvoted_count: counters.outvoted_count,
        alarm_count,
        log_backlog_ms: to_ms(log_backlog_us as i64),
        peers,
        ..ExecutorStatus::default()
    }
}

fn collect_peer_status(shared: &Shared, network: &Network, counters: &Counters, peer: ExecutorIndex) -> PeerStatus {
    let status = network.coordinator.get_peer_status(peer);
    let is_slow = network.coordinator.get_view().suspected.contains(peer);
    let health =
        if status.is_silent { "unreachable" } else { to_health(status.heartbeat.phase == Phase::Active, is_slow) };
    let newest_slot = shared.engine_state.borrow().newest_slot;
    PeerStatus {
        name: shared.get_executor_name(peer).to_owned(),
        region: shared.config.get_region_name(peer).to_owned(),
        health: health.to_owned(),
        slot_lag: (!status.is_silent).then(|| newest_slot.saturating_sub(status.heartbeat.newest_slot)),
        clock_offset_ms: status.clock_offset_us.map(to_ms),
        round_trip_ms: status
            .round_trip_us
            .filter(|_| !status.is_silent)
            .map(|round_trip_us| to_ms(round_trip_us as i64)),
        mismatch_count: counters.mismatch_counts[peer],
        last_mismatch_field: counters.last_mismatches[peer].map(|(_, field)| field.to_owned()),
        handshake_error: network.channel.transport.get_statistics(peer).rejection,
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
