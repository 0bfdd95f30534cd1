//! Which executors get a copy of a call.
//!
//! One gets the *call*, and replies to it. Others get a *backup* of an intent: such an executor holds it briefly, and
//! drops it without a reply if a peer has forwarded the intent by then.

use quorate_api::Operation;
use quorate_api::limits::MAX_DATAGRAM_INTENT_BYTES;

use super::Router;
use super::call::OpenCall;
use super::link::Health;

/// How many healthy executors have a copy of each live intent.
const COPY_COUNT: usize = 2;
/// The same if the first call counts as no copy. Two datagrams are both lost for one intent in a million at 0.1% loss.
const DATAGRAM_COPY_COUNT: usize = 3;
/// The nearest region still gets a backup for this long after it has failed. A step of the delay silences its peers
/// for a while, and it may then be the only ingress whose path fits the window.
const FAILURE_GRACE_US: u64 = 1_000_000;

impl<C> Router<C> {
    /// Sends the call to the best executor that does not have it. That takes the retry budget while another owes
    /// a reply, or if the best has failed: calls would pile up there, and be ahead of the new ones after the outage.
    /// A retry takes none, because the executor keeps nothing of a call that it rejects.
    pub(super) fn send_call(&mut self, tag: u64, now_us: u64) -> Option<usize> {
        let call = &self.calls[&tag];
        let is_resend = !call.tried.is_empty() || call.backoff_count > 0 || call.is_retrying;
        let candidates = self.list_endpoints(Health::Stopped) - call.waiting;
        let unconfirmed = candidates & call.list_unconfirmed_backups();
        let index = self.select_endpoint(tag, if unconfirmed.is_empty() { candidates } else { unconfirmed });
        let is_failed = index.is_none_or(|index| self.get_health(index) == Health::Failed);
        let (needs_budget, pin_slot) =
            ((is_failed || !call.waiting.is_empty()) && !call.is_retrying, self.get_pin_slot());
        self.get_call_mut(tag).has_met_outage |= is_failed;
        let index = index.filter(|&index| !needs_budget || self.try_charge_copy(tag, index, now_us))?;
        self.statistics.resend_count += u64::from(is_resend);
        self.get_call_mut(tag).renew_default_pin(pin_slot);
        self.queue_call(tag, index, now_us);
        Some(index)
    }

    /// Adds backups of a live intent until [`COPY_COUNT`] healthy executors and the nearest region have a copy.
    pub(super) fn send_backups(&mut self, tag: u64, now_us: u64) {
        let call = &self.calls[&tag];
        if !call.is_live || !call.is_intent() || !call.call.allows_backups || call.tried.is_empty() {
            return;
        }
        let healthy_count = self.choose_copy_count(call);
        // Slow executors take the copies for which healthy ones are lacking.
        for (health, copy_count) in [(Health::Healthy, healthy_count), (Health::Slow, COPY_COUNT)] {
            let endpoints = self.list_endpoints(health);
            for _ in (self.calls[&tag].counted & endpoints).len()..copy_count {
                if let Some(index) = self.select_endpoint(tag, endpoints - self.calls[&tag].counted) {
                    self.queue_backup(tag, index);
                }
            }
        }
        let candidates = self.list_endpoints(Health::Failed);
        let Some(nearest_index) = candidates.iter().min_by_key(|&index| self.get_distance_us(index)) else { return };
        let region = self.regions[nearest_index];
        if (self.calls[&tag].tried & region).is_empty()
            && let Some(index) = self.select_endpoint(tag, candidates & region)
            && (self.get_health(index) < Health::Failed
                || now_us < self.get_link(index).changed_at_us + FAILURE_GRACE_US)
        {
            self.queue_backup(tag, index);
        }
    }

    /// An intent that was resent after a stall goes to every executor. The stall has used its slack, and the backup's
    /// executor, which owes no reply, may have stalled too.
    fn choose_copy_count(&self, call: &OpenCall<C>) -> usize {
        if call.waiting.len() > 1 && call.waiting.iter().any(|index| self.get_link(index).is_stalled) {
            self.links.len()
        } else if call.relies_on_datagrams {
            DATAGRAM_COPY_COUNT
        } else {
            COPY_COUNT
        }
    }

    /// Sends one more copy of a live call, to another region if there is one. It serves faults of two executors.
    pub(super) fn try_send_extra_copy(&mut self, tag: u64, now_us: u64) -> bool {
        let call = &self.calls[&tag];
        let untried = self.list_endpoints(Health::Healthy) - call.tried;
        let elsewhere = untried.filter(|index| (self.regions[index] & call.tried).is_empty());
        let Some(index) = self.select_endpoint(tag, elsewhere).or(self.select_endpoint(tag, untried)) else {
            return false;
        };
        let is_backup = call.is_intent() && call.call.allows_backups && !call.waiting.is_empty();
        // The votes for an earlier copy may already wait there, so a backup needs only one way.
        let required_us = self.get_link(index).round_trip_us / if is_backup { 2 } else { 1 };
        let is_late = call.is_intent() && now_us + required_us >= call.call.deadline_us;
        if is_late || !call.is_live || !call.charged.is_empty() || !self.try_charge_copy(tag, index, now_us) {
            return false;
        }
        if is_backup {
            self.queue_backup(tag, index);
        } else {
            self.queue_call(tag, index, now_us);
        }
        self.statistics.hedge_count += 1;
        true
    }

    fn try_charge_copy(&mut self, tag: u64, index: usize, now_us: u64) -> bool {
        let is_allowed = self.budget.try_spend(self.live_count, now_us);
        if is_allowed {
            self.get_call_mut(tag).charged.insert(index);
        }
        is_allowed
    }

    pub(super) fn queue_call(&mut self, tag: u64, index: usize, now_us: u64) {
        let link = self.links[index].as_mut().expect("only connected endpoints are selected");
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        call.waiting.insert(index);
        call.tried.insert(index);
        (call.resend_at_us, call.is_retrying) = (None, false);
        if now_us >= call.call.deadline_us {
            call.late_calls.insert(index);
        }
        if !link.prefers_datagrams(self.regions[index].len() == 1, now_us) || !fits_datagram(&call.call.operation) {
            call.counted.insert(index);
        }
        call.relies_on_datagrams |= call.counted.is_empty();
        if call.is_intent() {
            link.expect_acknowledgement(now_us);
        }
        link.outbox.push_back(tag);
        self.endpoints_with_output.insert(index);
    }

    fn queue_backup(&mut self, tag: u64, index: usize) {
        let link = self.links[index].as_mut().expect("only connected endpoints are selected");
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        call.backups.insert(index);
        call.tried.insert(index);
        call.counted.insert(index);
        match link.datagrams.as_mut().filter(|path| path.is_open && fits_datagram(&call.call.operation)) {
            Some(path) => {
                path.outbox.push_back(tag);
                self.endpoints_with_datagrams.insert(index);
                self.statistics.datagram_backup_count += 1;
            }
            None => {
                link.backup_outbox.push_back(tag);
                self.endpoints_with_output.insert(index);
                self.statistics.stream_backup_count += 1;
            }
        }
    }
}

fn fits_datagram(operation: &Operation) -> bool {
    matches!(operation, Operation::Submit(bytes) if bytes.len() <= MAX_DATAGRAM_INTENT_BYTES)
}
