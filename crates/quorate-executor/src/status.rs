//! The executor's health and counters, for `quorate status` and the metrics.

use std::sync::atomic::Ordering;

use quorate_api::proto::{CapStatus, FeePayerStatus};
use quorate_config::{ExecutorConfig, PublicKey};
use quorate_gateway::{Configuration, ExecutorStatus, LedgerStatus, PeerStatus};
use quorate_ledger::{RejectionCause, SendFailure};
use quorate_membership::MembershipTracker;
use quorate_recovery::HistoryProgress;
use quorate_spending::CapUsage;
use quorate_transport::PeerLinks;
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, FeePayerId, Fingerprint, Slot};
use quorate_wire::{HealthStatus, NodeState};

use crate::clock::{get_monotonic_us, measure_wall_offset_us};
use crate::driver::ProcessNode;
use crate::event_log::Counters;
use crate::health::list_problems;

/// The ledger's mean slot lasts at least this share of `slot_ms`.
const MIN_SLOT_PERCENT: u64 = 90;

/// What the network thread knows of the executor.
pub struct StatusSources<'a> {
    pub node: &'a ProcessNode,
    pub config: &'a ExecutorConfig,
    pub tracker: &'a MembershipTracker,
    pub links: &'a PeerLinks,
    pub state: NodeState,
    pub followed_slot: Slot,
    pub health: HealthStatus,
}

impl StatusSources<'_> {
    pub fn collect_status(&self) -> ExecutorStatus {
        let (driver, cluster, view) = (self.node.get_driver(), self.node.get_cluster(), self.node.get_view());
        let counters = driver.sum_counters();
        let disk_space = *driver.disk.space.lock();
        let log_backlog_us = driver.disk.log.get_backlog_age().as_micros() as u64;
        let own_mismatch = counters.last_mismatches[cluster.get_own_index()];
        ExecutorStatus {
            state: self.health.conditions[cluster.get_own_index()].to_state().to_owned(),
            verdict: self.health.to_verdict().to_owned(),
            problems: list_problems(&self.health, self.config),
            group: self.config.ownership.group.to_string(),
            group_count: self.config.document.groups.len() as u32,
            quorum_margin: self.health.margin,
            ledger: Some(self.collect_ledger_status()),
            caps: self.node.get_spending().get_usage().iter().cloned().map(to_cap_status).collect(),
            configuration: Some(self.collect_configuration()),
            newest_slot: driver.ledger.get_newest_slot().unwrap_or(0),
            followed_slot: self.followed_slot,
            clock_offset_ms: view.is_clock_bounded.then(|| to_ms(measure_wall_offset_us() - view.clock_offset_us)),
            ledger_round_trip_ms: driver.ledger.get_report().link.round_trip_us.map(|time_us| to_ms(time_us as i64)),
            open_intent_count: self.node.get_unfinished_count(),
            outcome_count: driver.disk.store.get_count(),
            submitted_count: counters.submitted_count,
            failed_count: counters.failed_count,
            retained_since_ms: self.estimate_retained_since_ms(),
            refusal_counts: counters
                .refusal_counts
                .iter()
                .map(|(reason, count)| (reason.to_string(), *count))
                .collect(),
            vote_count: counters.vote_counts[cluster.get_own_index()],
            ledger_send_count: counters.send_count,
            log_sync_count: driver.disk.sync_count.load(Ordering::Relaxed),
            outvoted_count: counters.outvoted_count,
            last_mismatch_field: own_mismatch.map(|(_, field)| field.to_owned()),
            last_mismatch_time_ms: own_mismatch.map(|(time_us, _)| time_us / 1000),
            alarm_count: driver.alarms.get_count(),
            last_alarm: driver.alarms.describe_last_alarm(),
            recovery_wait: self.describe_recovery(),
            epoch: view.epoch_number,
            members: self.list_names(view.members),
            synced_members: self.list_names(view.synced_members),
            disk_free_bytes: disk_space.free_bytes,
            disk_total_bytes: disk_space.total_bytes,
            damaged_outcome_count: (driver.disk.store.count_damaged_records() + self.node.count_inherited_hashes())
                as u64,
            doubtful_since_ms: self.tracker.get_persistent_state().doubtful_blocks.map(|[first, _]| first.time_ms),
            doubtful_through_ms: self.tracker.get_persistent_state().doubtful_blocks.map(|[_, last]| last.time_ms),
            provisional_landing_count: self.node.count_undecided_landings() as u64,
            log_backlog_ms: to_ms(log_backlog_us as i64),
            peers: cluster.peers.iter().map(|peer| self.collect_peer_status(&counters, peer)).collect(),
            ..ExecutorStatus::default()
        }
    }

    fn describe_recovery(&self) -> Option<String> {
        let names = self.config.topology.get_executor_names();
        let wait = self.tracker.get_recovery_wait().map(|wait| wait.describe(names));
        let Some(HistoryProgress { supplier, total_count, remaining_count }) = self.node.get_history_progress() else {
            return wait;
        };
        let (copied_count, supplier) = (total_count - remaining_count, &names[supplier]);
        Some(format!("it has copied {copied_count} of about {total_count} outcomes from {supplier}"))
    }

    /// Only outcomes before the watermark's block can be missing. Its time is estimated from the nearest later block whose time
    /// is known, because the error grows with the distance. The estimate is late even if the slots are shorter than `slot_ms`.
    fn estimate_retained_since_ms(&self) -> Option<u64> {
        let settings = &self.config.settings;
        let slot = Some(self.state.retention_watermark).filter(|&slot| slot > 0)? + settings.lifetime_slots;
        let present = BlockTime { slot: self.followed_slot, time_ms: self.node.get_timestamp_us() / 1000 };
        let later = self.node.get_driver().disk.store.find_later_block(slot).unwrap_or(present);
        let min_distance_ms = later.slot.saturating_sub(slot) * settings.slot_ms * MIN_SLOT_PERCENT / 100;
        Some((later.time_ms + 1).saturating_sub(min_distance_ms))
    }

    fn list_names(&self, executors: ExecutorSet) -> Vec<String> {
        executors.iter().map(|index| self.config.topology.get_executor_names()[index].clone()).collect()
    }

    /// Returns the newest slot that the ledger or any executor has reported.
    fn get_ledger_slot(&self) -> Slot {
        self.node.get_driver().ledger.get_ledger_slot().max(self.state.newest_slot)
    }

    fn collect_ledger_status(&self) -> LedgerStatus {
        let ledger = &self.node.get_driver().ledger;
        let mut report = ledger.get_report();
        let record_payer_balance =
            report.fee_payer_balances.remove(&self.node.get_driver().record_signer.get_address());
        let rejection_counts = RejectionCause::ALL
            .map(|cause| (cause.to_code().to_owned(), report.rejection_counts.get(&cause).copied().unwrap_or(0)));
        let send_failure_counts = SendFailure::ALL
            .map(|cause| (cause.to_code().to_owned(), report.send_failure_counts.get(&cause).copied().unwrap_or(0)));
        let send_error = report.last_send_error.map(|error| format!("the last failed send: {error}"));
        LedgerStatus {
            feed_lag_slots: self.get_ledger_slot().saturating_sub(ledger.get_feed_slot()),
            follower_lag_slots: report.link.final_slot.saturating_sub(self.followed_slot),
            rejection_counts: rejection_counts.into(),
            send_failure_counts: send_failure_counts.into(),
            errors: report.errors.into_values().chain(send_error).collect(),
            record_payer_balance,
            fee_payer_balances: report
                .fee_payer_balances
                .iter()
                .map(|(key, lamports)| (key.to_string(), *lamports))
                .collect(),
        }
    }

    fn collect_configuration(&self) -> Configuration {
        let status = self.node.get_driver().configuration.get_status();
        let (usable, report) = (&self.node.get_fee_payers().usable, self.node.get_driver().ledger.get_report());
        let describe_fee_payer = |&(address, default_from_slot): &(PublicKey, Option<Slot>)| FeePayerStatus {
            address: address.to_string(),
            is_pending: !usable.contains(&FeePayerId::from_address(&address.0)),
            default_from_slot,
            is_funded: report.is_funded(&address.0.into()),
        };
        let fee_payers: Vec<_> = status.summary.fee_payers.iter().map(describe_fee_payer).collect();
        let describe_key = |(address, role): &(PublicKey, String)| {
            let is_pending = fee_payers.iter().any(|key| key.is_pending && key.address == address.to_string());
            format!("{address} ({role}){}", if is_pending { " pending" } else { "" })
        };
        Configuration {
            hash: hex::encode(status.summary.hash),
            limits_hash: hex::encode(status.summary.limits_hash),
            transaction_limits: status.summary.transaction_limits.clone(),
            keys: status.summary.keys.iter().map(describe_key).collect(),
            strategies: status.summary.strategies.clone(),
            reload_error: status.reload_error.clone(),
            fee_payers,
            document: status.config.document.get_id().to_string(),
            cluster_version: status.config.document.cluster_version.0.into(),
            ..Configuration::default()
        }
    }

    fn collect_peer_status(&self, counters: &Counters, peer: ExecutorIndex) -> PeerStatus {
        let status = self.tracker.get_peer_status(peer);
        let newest_slot = self.get_ledger_slot();
        // This executor compares the votes of only some intents.
        let reported_index = status.heartbeat.health.mismatch_field.filter(|_| !status.is_silent);
        let reported_field = reported_index.and_then(|index| Fingerprint::FIELD_NAMES.get(usize::from(index)).copied());
        PeerStatus {
            name: self.config.topology.get_executor_names()[peer].clone(),
            region: self.node.get_driver().configuration.get_status().config.get_region_name(peer).to_owned(),
            health: self.health.conditions[peer].to_state().to_owned(),
            configuration_hash: (!self.tracker.get_view().inactive.contains(peer))
                .then(|| hex::encode(status.heartbeat.health.configuration_hash)),
            slot_lag: (!status.is_silent).then(|| newest_slot.saturating_sub(status.heartbeat.newest_slot)),
            clock_offset_ms: status.clock_offset_us.filter(|_| !status.is_silent).map(to_ms),
            round_trip_ms: status
                .round_trip_us
                .filter(|_| !status.is_silent)
                .map(|round_trip_us| to_ms(round_trip_us as i64)),
            mismatch_count: counters.mismatch_counts[peer],
            last_mismatch_field: reported_field
                .or(counters.last_mismatches[peer].map(|(_, field)| field))
                .map(Into::into),
            last_mismatch_time_ms: counters.last_mismatches[peer].map(|(time_us, _)| time_us / 1000),
            handshake_error: self.links.get_link(peer).get_statistics(get_monotonic_us()).rejection,
        }
    }
}

fn to_cap_status(CapUsage { cap, spent, reserved, period_end_s, .. }: CapUsage) -> CapStatus {
    CapStatus { name: cap.name, maximum: cap.maximum, spent, reserved, period_end_s }
}

fn to_ms(time_us: i64) -> f64 {
    time_us as f64 / 1e3
}
