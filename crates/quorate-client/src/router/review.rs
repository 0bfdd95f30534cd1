//! What the router does when a call's timer fires: hedges, resends and timeouts.

use std::cmp::Reverse;

use quorate_api::ErrorCode;
use quorate_types::ExecutorSet;

use super::budget::Purpose;
use super::call::OpenCall;
use super::link::Health;
use super::selection::SCORE_TOLERANCE_US;
use super::{NEVER, Router};
use crate::results::ClientError;

/// Past its deadline, a call is checked this often for copies at failed executors.
const REVIEW_INTERVAL_US: u64 = 500_000;

impl<C> Router<C> {
    /// Returns when to consider a hedge for the copy at `index`.
    pub(super) fn get_hedge_time(&self, call: &OpenCall<C>, index: usize, now_us: u64) -> u64 {
        if !call.is_live {
            return now_us + REVIEW_INTERVAL_US;
        }
        let score_us = self.find_best_score_us(self.list_alternatives(call.tried, now_us), now_us).unwrap_or(0);
        let last_chance_us = self.get_last_chance_time(call, index, score_us);
        last_chance_us.min(self.get_acknowledgement_due_time(call, index, now_us))
    }

    /// Returns the time halfway between the next expected response and the last at which a hedge with
    /// `alternative_score_us` lands, but early enough for that hedge.
    fn get_last_chance_time(&self, call: &OpenCall<C>, index: usize, alternative_score_us: u64) -> u64 {
        let latest_us = call.call.deadline_us.saturating_sub(alternative_score_us);
        ((self.get_expected_time(call, index) + latest_us) / 2).min(latest_us.saturating_sub(SCORE_TOLERANCE_US))
    }

    fn get_expected_time(&self, call: &OpenCall<C>, index: usize) -> u64 {
        let link = self.get_link(index);
        let time_us = if call.awaits_acknowledgement(index) { link.round_trip_us } else { call.answer_time_us };
        call.sent_at_us[index] + time_us
    }

    fn get_acknowledgement_due_time(&self, call: &OpenCall<C>, index: usize, now_us: u64) -> u64 {
        match call.awaits_acknowledgement(index) {
            true => call.sent_at_us[index] + self.get_link(index).get_acknowledgement_timeout_us(now_us),
            false => NEVER,
        }
    }

    /// Reviews the live calls that have no copy at a healthy executor.
    pub(super) fn review_stranded_calls(&mut self, now_us: u64) {
        let healthy = self.list_endpoints().filter(|index| self.get_health(index, now_us) == Some(Health::Healthy));
        self.review_calls(|call| call.is_live && (call.waiting & healthy).is_empty(), now_us);
    }

    /// The newest calls have the most of their window left, so they get the budget first.
    pub(super) fn review_calls(&mut self, is_affected: impl Fn(&OpenCall<C>) -> bool, now_us: u64) {
        let mut tags: Vec<_> = self.calls.iter().filter(|(_, call)| is_affected(call)).map(|(tag, _)| *tag).collect();
        tags.sort_unstable_by_key(|&tag| Reverse(tag));
        tags.into_iter().for_each(|tag| self.review_call(tag, now_us));
    }

    pub(super) fn review_call(&mut self, tag: u64, now_us: u64) {
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        if call.is_live && now_us >= call.call.deadline_us {
            call.is_live = false;
            self.live_count -= 1;
        }
        let call = &self.calls[&tag];
        let may_resend = !call.is_finished && call.get_fixed_endpoint().is_none();
        let is_abandoned = call.waiting.is_empty() && (!may_resend || self.has_permanent_error(now_us));
        if now_us >= call.expires_at_us || is_abandoned {
            self.expire_call(tag);
        } else if !may_resend {
            self.schedule_review(tag, NEVER);
        } else if now_us < call.resend_at_us {
            self.schedule_review(tag, call.resend_at_us);
        } else if let Some(index) = call.find_newest_copy() {
            self.review_copies(tag, index, now_us);
        } else if (!call.is_live && call.backoff_count == 0) || self.send_to_best_endpoint(tag, now_us).is_none() {
            self.hold_call(tag);
        }
    }

    /// Hedges the call if its newest copy, at `index`, is overdue.
    fn review_copies(&mut self, tag: u64, index: usize, now_us: u64) {
        let call = &self.calls[&tag];
        let acknowledgement_due_us = self.get_acknowledgement_due_time(call, index, now_us);
        if now_us >= acknowledgement_due_us {
            let link = self.links[index].as_mut().expect("only connected endpoints hold copies");
            link.record_overdue_acknowledgement(call.sent_at_us[index]);
        }
        let alternatives = self.list_alternatives(call.tried, now_us);
        let has_failed = call.waiting.iter().all(|index| self.get_health(index, now_us) != Some(Health::Healthy));
        if !call.is_live {
            if has_failed && !alternatives.is_empty() {
                self.hold_call(tag);
            }
            return self.schedule_review(tag, now_us + REVIEW_INTERVAL_US);
        }
        let Some(score_us) = self.find_best_score_us(alternatives, now_us) else {
            return self.schedule_review(tag, now_us.midpoint(call.call.deadline_us) + SCORE_TOLERANCE_US);
        };
        let last_chance_us = self.get_last_chance_time(call, index, score_us);
        let is_worse =
            self.get_link(index).get_score_us(now_us) > score_us.max(call.sent_score_us) + SCORE_TOLERANCE_US;
        let is_suspect = is_worse || now_us > self.get_expected_time(call, index);
        let can_land = now_us + score_us <= call.call.deadline_us;
        let is_stranded = has_failed || (self.get_link(index).is_stalled() && now_us >= last_chance_us);
        let purpose = if is_stranded && can_land && (call.charged & call.waiting).is_empty() {
            Some(Purpose::Failover)
        } else if has_failed || (can_land && is_suspect && now_us >= last_chance_us) {
            Some(Purpose::Hedge)
        } else {
            (can_land && now_us >= acknowledgement_due_us).then_some(Purpose::EarlyHedge)
        };
        if purpose.is_some_and(|purpose| self.try_send_extra_copy(tag, alternatives, purpose, now_us)) {
            self.statistics.hedge_count += 1;
        } else {
            let future_times = [acknowledgement_due_us, last_chance_us].into_iter().filter(|&time| time > now_us);
            self.schedule_review(tag, future_times.min().unwrap_or(NEVER));
        }
    }

    /// Sends a copy to the best of `candidates`, which are ready, if the retry budget has one.
    pub(super) fn try_send_extra_copy(
        &mut self,
        tag: u64,
        candidates: ExecutorSet,
        purpose: Purpose,
        now_us: u64,
    ) -> bool {
        let is_allowed = self.budget.try_spend(purpose, self.live_count, now_us);
        if is_allowed {
            let index = self.select_endpoint(candidates, now_us).expect("a candidate is ready");
            self.get_call_mut(tag).charged.insert(index);
            self.queue_copy(tag, index, now_us);
        }
        is_allowed
    }

    /// Sends a call of which no working executor has a copy. A failed executor gets only what the retry budget allows:
    /// the other calls would pile up in its socket or its memory, and be ahead of the new ones after the outage.
    pub(super) fn send_to_best_endpoint(&mut self, tag: u64, now_us: u64) -> Option<usize> {
        let call = &self.calls[&tag];
        let (is_slot_bound, is_resend) = (call.call.is_slot_bound, !call.tried.is_empty() || call.backoff_count > 0);
        let index = self.select_endpoint(self.list_endpoints() - call.waiting, now_us)?;
        if self.get_health(index, now_us) == Some(Health::Failed) && !is_slot_bound {
            self.budget.try_spend(Purpose::Outage, self.live_count, now_us).then_some(())?;
            self.get_call_mut(tag).charged.insert(index);
        }
        self.statistics.resend_count += u64::from(is_resend);
        self.queue_copy(tag, index, now_us);
        Some(index)
    }

    /// A live call waits for a change of an executor's health, and any other in the backlog.
    pub(super) fn hold_call(&mut self, tag: u64) {
        let call = self.get_call_mut(tag);
        if !call.is_live && !std::mem::replace(&mut call.is_backlogged, true) {
            self.backlog.push_tag(tag);
        }
        self.schedule_review(tag, NEVER);
    }

    pub(super) fn release_backlog(&mut self, now_us: u64) {
        while now_us >= self.backlog.get_release_time() {
            let tag = self.backlog.tags[0];
            if self.calls.get(&tag).is_some_and(|call| call.is_backlogged) {
                if self.send_to_best_endpoint(tag, now_us).is_none() {
                    return self.backlog.postpone_release(now_us);
                }
                self.backlog.record_release(now_us);
            }
            self.backlog.tags.pop_front();
        }
    }

    fn expire_call(&mut self, tag: u64) {
        let call = &self.calls[&tag];
        if !call.is_finished {
            let has_copy = !call.waiting.is_empty();
            let error = match call.indeterminate_reason.clone().or_else(|| has_copy.then(|| "no_reply".to_owned())) {
                Some(reason) if call.has_effect() => ClientError::InDoubt { reason },
                Some(_) => ErrorCode::Unreachable.with_message("the executor did not reply in time").into(),
                None => {
                    let endpoints = call.get_fixed_endpoint().map_or(self.list_endpoints(), ExecutorSet::from_index);
                    let error = self.explain_unavailability(endpoints);
                    call.last_error.clone().filter(|_| error.is_transient()).unwrap_or(error).into()
                }
            };
            self.finish_call(tag, Err(error));
        }
        self.calls.remove(&tag);
    }
}
