//! Feeds the protocol's health monitor, and publishes and logs its health status.

use std::sync::Arc;

use quorate_config::ExecutorConfig;
use quorate_gateway::Problem;
use quorate_membership::{HealthInput, HealthMonitor, IntentCounts, MembershipTracker};
use quorate_node::{FrameRouter, PeerChannel};
use quorate_spending::CapUsage;
use quorate_transaction::compute_fee_lamports;
use quorate_types::{Budget, FeePayerId, Fingerprint, RefusalReason, Resource, Slot, TokenId};
use quorate_wire::{Condition, HealthStatus};

use crate::driver::{ProcessDriver, ProcessNode};
use crate::published_health::PublishedHealth;

/// Each update takes the lock of every shard's counters.
const UPDATE_INTERVAL_US: u64 = 20_000;
/// A health status is logged at most this often.
const LOG_INTERVAL_US: u64 = 1_000_000;

pub struct HealthPublisher {
    node: Arc<ProcessNode>,
    config: Arc<ExecutorConfig>,
    monitor: HealthMonitor,
    node_hashes: [u32; 3],
    fallback_hashes: Vec<u32>,
    published: Arc<PublishedHealth>,
    logged: HealthStatus,
    /// The ledger's slot when this executor became ready.
    ready_slot: Option<Slot>,
    next_update_us: u64,
    next_log_us: u64,
}

impl HealthPublisher {
    pub fn new(node: Arc<ProcessNode>, config: Arc<ExecutorConfig>, published: Arc<PublishedHealth>) -> Self {
        let monitor = HealthMonitor::new(node.get_driver().slot_us);
        Self {
            node_hashes: config.hash_own_nodes(),
            fallback_hashes: config.hash_fallback_nodes(),
            node,
            config,
            monitor,
            published,
            logged: HealthStatus::default(),
            ready_slot: None,
            next_update_us: 0,
            next_log_us: 0,
        }
    }

    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.next_update_us
    }

    pub fn update_health<C>(&mut self, now_us: u64, control: &mut FrameRouter<ProcessDriver, C>)
    where
        C: PeerChannel<quorate_gateway::Waiter>,
    {
        self.next_update_us = now_us + UPDATE_INTERVAL_US;
        self.update_ledger(control.get_tracker(), control.get_followed_slot());
        let input = self.collect_input(control.get_followed_slot(), control.get_state().pin_slot);
        let health = control.update_health(now_us, &mut self.monitor, &input);
        self.published.publish_status(health, now_us);
        if health != self.logged && now_us >= self.next_log_us {
            (self.logged, self.next_log_us) = (health, now_us + LOG_INTERVAL_US);
            self.log_health(&health);
        }
    }

    fn update_ledger(&mut self, tracker: &MembershipTracker, followed_slot: Slot) {
        let ledger = &self.node.get_driver().ledger;
        if self.node.is_ready() {
            self.ready_slot.get_or_insert(ledger.get_ledger_slot());
        }
        if let Some(solana) = ledger.get_solana() {
            // A start with every peer ends before the blocks of the downtime are followed, and the fence waits for those.
            solana.set_recovering(self.ready_slot.is_none_or(|slot| followed_slot < slot));
            solana.set_voting(self.node.is_ready() && !tracker.get_view().is_fenced);
        }
        let is_independent = |peer, fallback_index: usize| {
            let hashes = tracker.get_peer_status(peer).heartbeat.health.node_hashes;
            hashes[0] != 0 && self.fallback_hashes.get(fallback_index).is_some_and(|hash| !hashes.contains(hash))
        };
        ledger.set_independent_peers(|index| self.node.get_cluster().peers.filter(|peer| is_independent(peer, index)));
    }

    fn collect_input(&self, followed_slot: Slot, pin_slot: Slot) -> HealthInput {
        let driver = self.node.get_driver();
        let (report, counters) = (driver.ledger.get_report(), driver.sum_counters());
        // The peers supply the pin while this executor's own ledger slot is frozen.
        let default_slot = pin_slot.max(driver.ledger.get_ledger_slot());
        let default_fee_payer = driver.builder.load().get_message_builder().get_default_fee_payer(default_slot);
        let configuration = driver.configuration.get_status();
        // A probe takes the path of submissions, which can be slower than that of pings.
        let probe_round_trip_us = report.link.probe_round_trip_us.unwrap_or(0);
        let count_refusals = |reason| counters.refusal_counts.get(&reason).copied().unwrap_or(0);
        HealthInput {
            is_ready: self.node.is_ready(),
            is_stopped: driver.disk.stop.is_applied(),
            is_disk_low: driver.disk.space.lock().is_low,
            has_damaged_outcomes: driver.disk.store.count_damaged_records() > 0
                || self.node.count_inherited_hashes() > 0,
            has_alarm: driver.alarms.get_count() > 0,
            is_fee_payer_pending: !self
                .node
                .get_fee_payers()
                .usable
                .contains(&FeePayerId::from_address(default_fee_payer.as_array())),
            is_cap_unchecked: self.node.is_ready() && self.node.get_spending().has_unchecked_cap(),
            is_cap_spent: !can_pay_fee(&self.node.get_spending().get_usage(), &configuration.submitting_tokens),
            has_disabled_strategy: driver.configuration.has_disabled_strategy(),
            has_ledger_errors: !report.errors.is_empty(),
            is_fee_payer_unfunded: report.is_funded(&default_fee_payer) == Some(false),
            is_record_payer_unfunded: report.lacks_record_fee(&driver.record_signer.get_address()),
            has_funded_fee_payer: driver
                .builder
                .load()
                .get_fee_payer_addresses()
                .iter()
                .any(|key| report.is_funded(key) == Some(true)),
            has_separate_send_path: driver.ledger.lacks_receipts(),
            accepts_submissions: report.link.accepts_submissions,
            ledger_round_trip_us: report.link.round_trip_us.map(|time_us| time_us.max(probe_round_trip_us)),
            ledger_slot: driver.ledger.get_ledger_slot(),
            feed_slot: driver.ledger.get_feed_slot(),
            final_slot: report.link.final_slot,
            followed_slot,
            backlog_us: self.node.get_max_build_delay_us() + driver.disk.log.get_backlog_age().as_micros() as u64,
            configuration_hash: configuration.summary.hash,
            node_hashes: self.node_hashes,
            mismatch_field: counters.last_mismatches[self.config.get_own_index()]
                .and_then(|(_, field)| Fingerprint::FIELD_NAMES.iter().position(|name| *name == field))
                .map(|index| index as u8),
            counts: IntentCounts {
                send_count: counters.send_count,
                submitted_count: counters.submitted_count,
                ledger_timeout_count: count_refusals(RefusalReason::LedgerTimeout),
                digest_mismatch_count: count_refusals(RefusalReason::DigestMismatch),
                outvoted_count: counters.outvoted_count,
                mismatch_counts: counters.mismatch_counts,
            },
        }
    }

    fn log_health(&self, health: &HealthStatus) {
        let problems = list_problems(health, &self.config).into_iter();
        let problems: Vec<_> =
            problems.map(|problem| format!("{}: {}", problem.code, problem.executors.join(", "))).collect();
        let (verdict, margin, problems) = (health.to_verdict(), health.margin, problems.join("; "));
        if health.is_serving || health.conditions[self.config.get_own_index()].contains(Condition::Recovering) {
            tracing::info!(verdict, margin, problems, "the cluster's health changed");
        } else {
            tracing::warn!(verdict, margin, problems, "the cluster's health changed");
        }
    }
}

/// Returns whether the limits leave the smallest fee to the cluster and, if any token may submit, to one of those.
fn can_pay_fee(usage: &[CapUsage], submitting_tokens: &[(TokenId, u64)]) -> bool {
    let min_fee_lamports = compute_fee_lamports(1, 0, 0);
    let is_spent = |token| {
        let mut caps = usage.iter().filter(|usage| usage.cap.budget == Budget { token, resource: Resource::Fee });
        caps.any(|CapUsage { cap, spent, .. }| cap.maximum.saturating_sub(*spent) < min_fee_lamports)
    };
    let can_token_pay =
        |&(token, max_lamports): &(TokenId, u64)| max_lamports >= min_fee_lamports && !is_spent(Some(token));
    !is_spent(None) && (submitting_tokens.is_empty() || submitting_tokens.iter().any(can_token_pay))
}

pub fn list_problems(health: &HealthStatus, config: &ExecutorConfig) -> Vec<Problem> {
    let names = config.topology.get_executor_names();
    let problems = health.iter_problems().map(|(condition, executors)| Problem {
        code: condition.to_code().to_owned(),
        description: condition.to_description().to_owned(),
        executors: executors.iter().map(|index| names[index].clone()).collect(),
    });
    problems.collect()
}
