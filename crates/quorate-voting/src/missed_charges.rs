//! Repeats the charge notices that a peer has missed while it was silent or did not hear this executor, and near a
//! cap those that any peer may have lost.
//!
//! The peers' sums complete a count only seconds later, and only if one of them is complete. Notices name their intents,
//! so they can be merged: any quorum includes a voter of every landing, and its members then each count all of them.

use std::collections::VecDeque;

use hashbrown::HashSet;
use quorate_spending::SpendingMeter;
use quorate_types::{ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome};
use quorate_wire::{Delivery, IntentTerms, Message, RequestSummary};

use crate::context::Context;
use crate::table::Entry;
use crate::{Shard, SharedQueries};

/// A longer charge may not fit a packet. Its rest reaches the other executors with the spending reports.
const MAX_ANNOUNCED_RESOURCE_COUNT: usize = 20;
/// A shard repeats the notices of at most this many landings, and of as many open intents, to one peer.
const MAX_NOTICE_COUNT: usize = 1_024;
/// A shard remembers this many landings whose charges it lacks.
const MAX_UNCOUNTED_COUNT: usize = 4 * MAX_NOTICE_COUNT;
/// The peers' sums include a landing after about this long.
const RECENT_LANDING_AGE_US: u64 = 2_000_000;
/// Near a cap, a shard repeats the notices of its recent landings at most this often, unless it has more than so many.
const REPEAT_INTERVAL_US: u64 = 50_000;
const MAX_RECENT_LANDING_COUNT: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct ReturnedPeers {
    pub peers: ExecutorSet,
    /// The monotonic time from which each may have missed messages.
    pub silent_from_us: [u64; MAX_EXECUTOR_COUNT],
}

struct CountedLanding {
    counted_us: u64,
    terms: IntentTerms,
    request: RequestSummary,
}

#[derive(Default)]
pub(super) struct MissedCharges {
    /// The newest landings that this shard has counted, the oldest first.
    landings: VecDeque<CountedLanding>,
    /// The newest landings that it could not count, and their order.
    uncounted_keys: HashSet<IntentKey>,
    uncounted_order: VecDeque<IntentKey>,
    next_repeat_us: u64,
}

pub(super) fn create_notice(spending: &SpendingMeter, terms: IntentTerms, mut request: RequestSummary) -> Message {
    spending.truncate_charge(&mut request, MAX_ANNOUNCED_RESOURCE_COUNT);
    Message::ChargeNotice { terms, request: Box::new(request) }
}

impl Context<'_> {
    /// Keeps the `request` of a landing that has been counted in the present period.
    pub fn record_counted_landing(&mut self, terms: IntentTerms, request: RequestSummary) {
        let landings = &mut self.shared.missed_charges.landings;
        if landings.len() == MAX_NOTICE_COUNT {
            landings.pop_front();
        }
        landings.push_back(CountedLanding { counted_us: self.now_us, terms, request });
    }

    /// Sends the notices of the recent landings ahead of a vote near a cap. Heartbeats do not show that a peer has lost one.
    pub fn repeat_recent_notices(&mut self) {
        if self.now_us < self.shared.missed_charges.next_repeat_us {
            return;
        }
        self.shared.missed_charges.next_repeat_us = self.now_us + REPEAT_INTERVAL_US;
        let (spending, peers) = (self.queries.get_spending(), self.get_reachable_peers());
        let Some(period_start_s) = spending.find_period_start_s() else { return };
        let start_us =
            self.to_monotonic_us(period_start_s * 1000).max(self.now_us.saturating_sub(RECENT_LANDING_AGE_US));
        let landings = &self.shared.missed_charges.landings;
        let recent = landings.range(landings.partition_point(|landing| landing.counted_us < start_us)..);
        if recent.len() <= MAX_RECENT_LANDING_COUNT && !peers.is_empty() {
            let notices = recent.map(|landing| create_notice(spending, landing.terms, landing.request.clone()));
            self.effects.messages.extend(notices.map(|notice| (peers, notice, Delivery::REPAIR)));
        }
    }

    /// Notes that the intent has landed in bytes whose charge is unknown here.
    pub fn record_uncounted_landing(&mut self) {
        let MissedCharges { uncounted_keys, uncounted_order, .. } = &mut self.shared.missed_charges;
        // The counters that a recovery adopts may include the landing.
        if self.shared.is_active && uncounted_keys.insert(self.header.key) {
            uncounted_order.push_back(self.header.key);
        }
        if uncounted_order.len() > MAX_UNCOUNTED_COUNT {
            uncounted_order.pop_front().map(|key| uncounted_keys.remove(&key));
        }
    }

    /// Counts the `request` of a notice that has arrived after `outcome`, unless the landing has been counted.
    pub fn count_late_notice(&mut self, outcome: &Outcome, request: RequestSummary, deadline_ms: u64) {
        if request.has_landed(outcome) && self.shared.missed_charges.uncounted_keys.remove(&outcome.key) {
            let spending = self.open_spending();
            spending.reserve_announced_charge(outcome.key, &request);
            spending.count_outcome(outcome, &[request], deadline_ms);
        }
    }
}

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Sends `returned` the notices of the certified intents, and of this period's landings that they may have missed.
    pub fn repeat_charge_notices(&mut self, returned: &ReturnedPeers) {
        let spending = self.queries.get_spending();
        let Some(period_start_s) = spending.find_period_start_s() else { return };
        let mut send_notice = |receivers, terms, request| {
            self.effects.messages.push((receivers, create_notice(spending, terms, request), Delivery::REPAIR));
        };
        let entries = self.intents.list_indexes().into_iter().filter_map(|index| self.intents.get(index));
        let find_certified = |Entry { header, intent }: &Entry<W>| {
            let voting = intent.get_voting()?;
            Some((voting.get_candidates().get_charge_terms(header), voting.find_certified_charge(header.kind)?))
        };
        for (terms, request) in entries.filter_map(find_certified).take(MAX_NOTICE_COUNT) {
            send_notice(returned.peers, terms, request);
        }
        let period_start_us = (period_start_s * 1_000_000).saturating_add_signed(-self.shared.view.clock_offset_us);
        for landing in
            self.shared.missed_charges.landings.iter().rev().take_while(|landing| landing.counted_us >= period_start_us)
        {
            let receivers = returned.peers.filter(|peer| landing.counted_us >= returned.silent_from_us[peer]);
            if !receivers.is_empty() {
                send_notice(receivers, landing.terms, landing.request.clone());
            }
        }
    }
}
