//! Turns an executor's observations of itself into the report that its heartbeats carry.

use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT, Slot};
use quorate_wire::{
    Cluster, Condition, ConditionEffect, Conditions, HealthReport, HealthStatus, MAX_FEED_LAG_SLOTS, Phase,
};

use super::landing_evidence::{IntentCounts, LandingEvidence, MISMATCH_HOLD_US};
use super::pin_expiry::PinExpiry;
use super::{MemberHealth, evaluate_health};
use crate::MembershipTracker;

/// Three absent Solana leaders in a row are silent for 12 slots.
const MAX_SILENT_SLOT_COUNT: u64 = 16;
/// Solana's finality trails its newest block by 32 to 41 slots.
const MAX_BLOCK_LAG_SLOTS: Slot = 150;
/// A reader that keeps up has at most a few seconds of final blocks in flight.
const MAX_FINAL_LAG_SLOTS: Slot = 25;
/// The default window. A vote with this much excess delay is of no use.
const MAX_EXCESS_DELAY_US: u64 = 300_000;
/// A sender allows for one and a half times the excess delay of its ledger link, and an intent needs time to be certified.
const MAX_LEDGER_EXCESS_DELAY_US: u64 = 150_000;
/// A lost ping or a short queue does not make the ledger unreachable or slow.
const LEDGER_FAILURE_DELAY_US: u64 = 400_000;
/// This many sends and `ledger_timeout` refusals without a landing between them count for `NOT_LANDING_HOLD_US`.
const NOT_LANDING_COUNT: u64 = 3;
const NOT_LANDING_HOLD_US: u64 = 15_000_000;

/// What the driver observes. Nothing here depends on receipts or on the time that finality takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct HealthInput {
    pub is_ready: bool,
    pub is_stopped: bool,
    pub has_alarm: bool,
    pub is_disk_low: bool,
    pub has_damaged_outcomes: bool,
    pub has_ledger_errors: bool,
    pub is_fee_payer_unfunded: bool,
    pub is_record_payer_unfunded: bool,
    /// Any fee payer, and not only the default one, can pay a fee.
    pub has_funded_fee_payer: bool,
    /// `ledger_round_trip_us` is that of reads, and delays no transaction.
    pub has_separate_send_path: bool,
    pub is_fee_payer_pending: bool,
    pub is_cap_spent: bool,
    pub is_cap_unchecked: bool,
    pub has_disabled_strategy: bool,
    /// The path for submissions works, as far as the ledger connection can tell without a transaction.
    pub accepts_submissions: bool,
    /// `None` while the ledger does not reply.
    pub ledger_round_trip_us: Option<u64>,
    /// The newest slot that the ledger has reported, independently of the feed.
    pub ledger_slot: Slot,
    /// The newest slot on the state feed.
    pub feed_slot: Slot,
    pub final_slot: Slot,
    /// The newest final block that has been scanned.
    pub followed_slot: Slot,
    pub backlog_us: u64,
    pub configuration_hash: [u8; 4],
    pub node_hashes: [u32; 3],
    /// See [`HealthReport::mismatch_field`].
    pub mismatch_field: Option<u8>,
    pub counts: IntentCounts,
}

pub struct HealthMonitor {
    pub pin_expiry: PinExpiry,
    slot_us: u64,
    input: HealthInput,
    /// The last times at which the ledger replied, replied in time, and produced a slot.
    ledger_reachable_us: Option<u64>,
    ledger_timely_us: u64,
    slot_advanced_us: u64,
    /// By executor. The entry of this executor is for the intents on which it was outvoted.
    mismatched_until_us: [u64; MAX_EXECUTOR_COUNT],
    /// The counts at the last landing, or when another condition last explained failed sends.
    counts_at_landing: IntentCounts,
    not_landing_until_us: u64,
    landing_evidence: LandingEvidence,
}

impl HealthMonitor {
    pub fn new(slot_us: u64) -> Self {
        Self {
            pin_expiry: PinExpiry::new(slot_us),
            slot_us,
            input: HealthInput::default(),
            ledger_reachable_us: None,
            ledger_timely_us: 0,
            slot_advanced_us: 0,
            mismatched_until_us: [0; MAX_EXECUTOR_COUNT],
            counts_at_landing: IntentCounts::default(),
            not_landing_until_us: 0,
            landing_evidence: LandingEvidence::default(),
        }
    }

    /// Puts this executor's report into the tracker's heartbeats, and judges it together with the peers' reports.
    pub fn update_health(
        &mut self,
        now_us: u64,
        cluster: &Cluster,
        tracker: &mut MembershipTracker,
        input: &HealthInput,
    ) -> HealthStatus {
        let (own_index, view) = (cluster.get_own_index(), tracker.get_view());
        let mut members = [MemberHealth::default(); MAX_EXECUTOR_COUNT];
        let own_excess_us = measure_own_excess_us(cluster, tracker);
        for peer in cluster.peers.iter() {
            members[peer] = observe_peer(cluster, tracker, peer, own_excess_us);
        }
        let get_slot = |peer| tracker.get_peer_status(peer).heartbeat.newest_slot;
        let peer_slots = (cluster.peers - view.inactive).iter().map(get_slot).collect();
        let ledger_slot = input.ledger_slot.max(find_credible_slot(peer_slots, cluster.get_quorum_size()));
        let mut report = self.create_report(now_us, cluster, &HealthInput { ledger_slot, ..*input });
        // Without a quorum of peers no clock has a bound, and the clocks are not the cause.
        let has_quorum = cluster.find_quorum_delay_us(view.inactive).is_some();
        report.conditions.insert_if(has_quorum && !view.is_clock_bounded, Condition::ClockUnbounded);
        report.conditions.insert_if(input.is_ready && !tracker.is_synced(), Condition::NotMember);
        report.conditions.insert_if(input.is_ready && tracker.has_history_gap(), Condition::CopyingHistory);
        report.conditions.insert_if(view.is_fenced, Condition::Fenced);
        report.conditions.insert_if(own_excess_us > cluster.settings.suspicion_timeout_us, Condition::Slow);
        report.conditions.insert_if(own_excess_us > MAX_EXCESS_DELAY_US, Condition::Overloaded);
        tracker.set_health_report(report);
        members[own_index] = MemberHealth {
            report,
            silent: view.inactive,
            has_matching_quorum: false,
            has_funded_fee_payer: input.has_funded_fee_payer,
        };
        let can_vote =
            |index: usize| members[index].remove_mismatches().report.conditions.get_effect() < ConditionEffect::NoVote;
        let voters = cluster.members.filter(can_vote);
        for voter in voters.iter() {
            self.landing_evidence.record_configuration(voter, members[voter].report.configuration_hash);
        }
        members[own_index].has_matching_quorum = self.landing_evidence.update_evidence(now_us, &input.counts, voters);
        let mut status = evaluate_health(cluster, &members);
        // A member that was cut off does not know of its removal, and an operator must not count its disk.
        for index in (tracker.find_departing_members() - view.inactive).iter() {
            status.conditions[index].insert_if(true, Condition::NotMember);
        }
        // The peers vote without this executor, but only on a request that reaches them in time.
        if own_excess_us / 2 + cluster.find_quorum_delay_us(view.inactive).unwrap_or(0) > MAX_EXCESS_DELAY_US {
            (status.is_serving, status.is_ready) = (false, false);
        }
        status
    }

    /// Returns the conditions that follow from `input` and the earlier inputs.
    pub fn create_report(&mut self, now_us: u64, cluster: &Cluster, input: &HealthInput) -> HealthReport {
        let (previous, own_index) = (std::mem::replace(&mut self.input, *input), cluster.get_own_index());
        let mut conditions = self.find_ledger_conditions(now_us, cluster, &previous);
        conditions.insert_if(!input.is_ready, Condition::Recovering);
        conditions.insert_if(input.is_ready && input.is_fee_payer_pending, Condition::FeePayerPending);
        conditions.insert_if(input.is_stopped, Condition::Stopped);
        conditions.insert_if(input.is_cap_spent, Condition::CapSpent);
        conditions.insert_if(input.is_cap_unchecked, Condition::CapUnchecked);
        conditions.insert_if(input.has_disabled_strategy, Condition::StrategyDisabled);
        conditions.insert_if(input.backlog_us > cluster.settings.suspicion_timeout_us, Condition::Slow);
        conditions.insert_if(input.backlog_us > MAX_EXCESS_DELAY_US, Condition::Overloaded);
        let is_not_landing = self.check_landings(now_us, conditions, &previous.counts);
        conditions.insert_if(is_not_landing, Condition::NotLanding);
        let is_behind = input.ledger_slot > input.followed_slot + MAX_BLOCK_LAG_SLOTS
            || input.final_slot > input.followed_slot + MAX_FINAL_LAG_SLOTS;
        conditions.insert_if(input.is_ready && is_behind, Condition::BlocksBehind);
        conditions.insert_if(input.is_record_payer_unfunded, Condition::UnfundedRecordPayer);
        conditions.insert_if(input.has_ledger_errors, Condition::LedgerErrors);
        conditions.insert_if(input.has_alarm, Condition::Alarm);
        conditions.insert_if(input.is_disk_low, Condition::DiskLow);
        conditions.insert_if(input.has_damaged_outcomes, Condition::DamagedOutcomes);

        let get_mismatch_count = |counts: &IntentCounts, index: ExecutorIndex| {
            if index == own_index { counts.outvoted_count } else { counts.mismatch_counts[index] }
        };
        for index in cluster.members.iter() {
            if get_mismatch_count(&input.counts, index) > get_mismatch_count(&previous.counts, index) {
                self.mismatched_until_us[index] = now_us + MISMATCH_HOLD_US;
            }
        }
        let mismatched = cluster.members.filter(|index| now_us < self.mismatched_until_us[index]);
        conditions.insert_if(mismatched.contains(own_index), Condition::Divergent);
        HealthReport {
            conditions,
            mismatched: mismatched & cluster.peers,
            configuration_hash: input.configuration_hash,
            node_hashes: input.node_hashes,
            mismatch_field: input.mismatch_field.filter(|_| mismatched.contains(own_index)),
        }
    }

    fn find_ledger_conditions(&mut self, now_us: u64, cluster: &Cluster, previous: &HealthInput) -> Conditions {
        let input = &self.input;
        let expected_round_trip_us = 2 * cluster.settings.ledger_delays_us[cluster.get_own_index()];
        if input.ledger_round_trip_us.is_some() {
            self.ledger_reachable_us = Some(now_us);
        }
        if input
            .ledger_round_trip_us
            .is_none_or(|time_us| time_us <= expected_round_trip_us + MAX_LEDGER_EXCESS_DELAY_US)
        {
            self.ledger_timely_us = now_us;
        }
        if input.feed_slot != previous.feed_slot || !input.is_ready {
            self.slot_advanced_us = now_us;
        }
        let is_reachable = self.ledger_reachable_us.is_some_and(|time_us| now_us <= time_us + LEDGER_FAILURE_DELAY_US);
        let lag_slots = input.ledger_slot.saturating_sub(input.feed_slot);
        let is_stale = lag_slots > MAX_FEED_LAG_SLOTS;
        let is_silent = now_us > self.slot_advanced_us + MAX_SILENT_SLOT_COUNT * self.slot_us;
        let mut conditions = Conditions::EMPTY;
        conditions.insert_if(!is_reachable, Condition::LedgerUnreachable);
        conditions.insert_if(is_reachable && !input.accepts_submissions, Condition::SubmissionsLost);
        let slow_condition = if input.has_separate_send_path { Condition::Slow } else { Condition::LedgerSlow };
        conditions.insert_if(now_us > self.ledger_timely_us + LEDGER_FAILURE_DELAY_US, slow_condition);
        conditions.insert_if(is_stale, Condition::StaleFeed);
        conditions.insert_if(is_silent && !is_stale, Condition::LedgerStalled);
        conditions.insert_if(lag_slots == MAX_FEED_LAG_SLOTS, Condition::Slow);
        conditions.insert_if(input.is_fee_payer_unfunded, Condition::UnfundedFeePayer);
        conditions
    }

    /// Returns whether sent transactions expire for a reason that none of `conditions` explains.
    fn check_landings(&mut self, now_us: u64, conditions: Conditions, previous: &IntentCounts) -> bool {
        let (counts, at_landing) = (self.input.counts, self.counts_at_landing);
        let is_explained = conditions.iter().any(|condition| condition != Condition::Slow);
        if is_explained || counts.submitted_count > previous.submitted_count {
            (self.counts_at_landing, self.not_landing_until_us) = (counts, 0);
        } else if counts.ledger_timeout_count > previous.ledger_timeout_count
            && counts.ledger_timeout_count >= at_landing.ledger_timeout_count + NOT_LANDING_COUNT
            && counts.send_count >= at_landing.send_count + NOT_LANDING_COUNT
        {
            self.not_landing_until_us = now_us + NOT_LANDING_HOLD_US;
        }
        now_us < self.not_landing_until_us
    }
}

/// Returns the newest of the active peers' slots. The highest does not count while a quorum remains without its peer,
/// because one ledger node that reports a wrong height would make every other feed stale.
fn find_credible_slot(mut peer_slots: Vec<Slot>, quorum_size: usize) -> Slot {
    peer_slots.sort_unstable();
    let ignored_count = usize::from(peer_slots.len() >= quorum_size);
    peer_slots.into_iter().nth_back(ignored_count).unwrap_or(0)
}

fn measure_link_excess_us(cluster: &Cluster, tracker: &MembershipTracker, peer: ExecutorIndex) -> u64 {
    let round_trip_us = tracker.get_peer_status(peer).round_trip_us.unwrap_or(0);
    round_trip_us.saturating_sub(2 * cluster.get_delay_us(cluster.get_own_index(), peer))
}

/// Returns the excess round trip that even the best quorum of this executor has. It is this executor's condition, and not
/// that of its peers, which may reach each other in time.
fn measure_own_excess_us(cluster: &Cluster, tracker: &MembershipTracker) -> u64 {
    let active_peers = cluster.peers - tracker.get_view().inactive;
    let mut excesses_us =
        Vec::from_iter(active_peers.iter().map(|peer| measure_link_excess_us(cluster, tracker, peer)));
    excesses_us.sort_unstable();
    excesses_us.get(cluster.get_quorum_size() - 2).copied().unwrap_or(0)
}

/// Returns the peer's own report, with the conditions of the link to it. A silent peer's last report is void.
fn observe_peer(
    cluster: &Cluster,
    tracker: &MembershipTracker,
    peer: ExecutorIndex,
    own_excess_us: u64,
) -> MemberHealth {
    let (own_index, status) = (cluster.get_own_index(), tracker.get_peer_status(peer));
    if status.is_silent {
        let conditions = Conditions::from_iter([Condition::Unreachable]);
        return MemberHealth {
            report: HealthReport { conditions, ..HealthReport::default() },
            ..MemberHealth::default()
        };
    }
    let (mut report, silent) = (status.heartbeat.health, status.heartbeat.silent);
    let is_active = status.heartbeat.phase == Phase::Active;
    let timeout_us = cluster.settings.suspicion_timeout_us;
    let common_excess_us = if own_excess_us > timeout_us { own_excess_us } else { 0 };
    let excess_delay_us = measure_link_excess_us(cluster, tracker, peer).saturating_sub(common_excess_us);
    let is_slow = tracker.get_view().slow.contains(peer) && (common_excess_us == 0 || excess_delay_us > timeout_us);
    report.conditions.insert_if(!is_active, Condition::Recovering);
    report.conditions.insert_if(is_active && silent.contains(own_index), Condition::Unreachable);
    report.conditions.insert_if(is_active && is_slow, Condition::Slow);
    report.conditions.insert_if(excess_delay_us > MAX_EXCESS_DELAY_US, Condition::Overloaded);
    MemberHealth { report, silent, ..MemberHealth::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_peer_that_is_ahead_makes_no_feed_stale_unless_the_quorum_needs_it() {
        assert_eq!(find_credible_slot(vec![100, 110, 99, 100], 3), 100);
        assert_eq!(find_credible_slot(vec![110, 110, 100, 100], 3), 110);
        assert_eq!(find_credible_slot(vec![110, 100], 3), 110);
    }
}
