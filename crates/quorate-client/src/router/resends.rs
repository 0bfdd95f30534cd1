//! Timeouts, resends and hedges.

use std::time::{Duration, Instant};

use quorate_api::ErrorCode;
use quorate_types::ExecutorSet;

use super::delay::MIN_HEDGE_DELAY;
use super::link::Progress;
use super::{OpenCall, Router};
use crate::results::ClientError;

/// How often the calls are checked for timeouts, due resends and overdue answers.
pub(super) const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
/// Many calls within their window make the checks rarer, so that those leave time for new calls.
const SWEEP_TIME_PER_CALL: Duration = Duration::from_micros(4);
/// Hedges for mere lateness that may be unpaid, as a period of the client's calls.
const LATE_HEDGE_BURST: Duration = Duration::from_millis(100);
/// The same for a failed executor. Lateness cannot use up this larger share, which covers all calls in flight.
const FAILURE_HEDGE_BURST: Duration = Duration::from_millis(750);
/// Lateness alone never makes more copies than this. Three executors include a healthy one under two faults.
const MAX_LATE_COPY_COUNT: usize = 3;

enum Step {
    Expire,
    Resend,
    Hedge { burst: Duration },
}

impl Router {
    pub(super) fn sweep_calls(&mut self, now: Instant) {
        self.update_pin(now);
        self.review_live_calls(now);
        let interval = SWEEP_INTERVAL.max(SWEEP_TIME_PER_CALL * self.live_tags.len() as u32);
        self.review_backlog(interval, now);
        for link in self.links.iter_mut().flatten() {
            link.outbox.retain(|tag| self.calls.contains_key(tag));
        }
        let has_calls = !self.live_tags.is_empty() || !self.backlog.tags.is_empty();
        self.sweep_at = has_calls.then_some(now + interval);
    }

    pub(super) fn review_live_calls(&mut self, now: Instant) {
        let mut tags = std::mem::take(&mut self.live_tags);
        tags.retain(|tag| {
            let Some(call) = self.calls.get(tag) else { return false };
            let is_live = now < call.window_ends_at || now >= call.expires_at;
            if !is_live {
                self.backlog.tags.push_back(*tag);
            }
            is_live
        });
        let healthy = self.list_healthy(now);
        // The newest calls have the most of their window left, so they get the budget first.
        for &tag in tags.iter().rev() {
            if let Some(step) = self.find_step(&self.calls[&tag], healthy, now) {
                self.apply_step(tag, step, healthy, now);
            }
        }
        self.live_tags = tags;
    }

    fn review_backlog(&mut self, interval: Duration, now: Instant) {
        let (review_count, max_copy_count) = self.backlog.plan_sweep(interval);
        self.backlog.sent_count = 0;
        let healthy = self.list_healthy(now);
        for _ in 0..review_count {
            let tag = self.backlog.tags.pop_front().expect("review_count is at most the length");
            let Some(call) = self.calls.get(&tag) else { continue };
            if let Some(step) = self.find_step(call, healthy, now)
                && (self.backlog.sent_count < max_copy_count || matches!(step, Step::Expire))
            {
                self.backlog.sent_count += usize::from(self.apply_step(tag, step, healthy, now));
            }
            self.backlog.tags.push_back(tag);
        }
    }

    pub(super) fn review_call(&mut self, tag: u64, now: Instant) {
        let healthy = self.list_healthy(now);
        if let Some(step) = self.find_step(&self.calls[&tag], healthy, now) {
            self.apply_step(tag, step, healthy, now);
        }
    }

    /// Returns whether it has queued a copy.
    fn apply_step(&mut self, tag: u64, step: Step, healthy: ExecutorSet, now: Instant) -> bool {
        let call = &self.calls[&tag];
        let (tried, is_first_copy) = (call.tried, call.tried.is_empty() && call.backoff_count == 0);
        let index = match step {
            Step::Expire => {
                self.expire_call(tag);
                None
            }
            Step::Resend => self
                .select_first_endpoint(call.call.is_paced, now)
                .inspect(|_| self.statistics.resend_count += u64::from(!is_first_copy)),
            Step::Hedge { burst } if self.hedge_budget.try_spend(burst, now) => {
                self.select_endpoint(healthy - tried, now).inspect(|_| self.statistics.hedge_count += 1)
            }
            Step::Hedge { .. } => None,
        };
        index.inspect(|&index| self.queue_copy(tag, index, now)).is_some()
    }

    fn find_step(&self, call: &OpenCall, healthy: ExecutorSet, now: Instant) -> Option<Step> {
        let is_abandoned = call.waiting.is_empty() && (call.is_finished || call.get_fixed_endpoint().is_some());
        if now >= call.expires_at || is_abandoned {
            return Some(Step::Expire);
        }
        if call.is_finished || call.get_fixed_endpoint().is_some() || now < call.resend_at {
            return None;
        }
        if call.waiting.is_empty() {
            return self.has_ready_endpoint(now).then_some(Step::Resend);
        }
        if (healthy - call.tried).is_empty() {
            return None;
        }
        let get_progress =
            |index| self.get_link(index).get_progress(call.sent_at[index], call.acknowledged.contains(index), now);
        let on_time = call.waiting.filter(|index| get_progress(index) == Progress::OnTime);
        if on_time == call.waiting {
            return None;
        }
        let failed = (call.waiting - on_time).filter(|index| get_progress(index) == Progress::Failed);
        if on_time.is_empty() && failed == call.waiting {
            return Some(Step::Hedge { burst: FAILURE_HEDGE_BURST });
        }
        if on_time.is_empty() {
            // An executor that acknowledged is alive, so its late answer gets one hedge, and none after a `pending`.
            let max_copy_count = if (call.waiting & call.acknowledged).is_empty() { MAX_LATE_COPY_COUNT } else { 2 };
            let is_allowed = call.backoff_count == 0 && (call.tried - failed).len() < max_copy_count;
            return is_allowed.then_some(Step::Hedge { burst: LATE_HEDGE_BURST });
        }
        // If the only other copy went far, learning that its executor has failed too would take most of the window.
        let is_far = |index| self.get_link(index).get_round_trip() > MIN_HEDGE_DELAY;
        let needs_second_copy = !(failed - call.acknowledged).is_empty()
            && call.tried.len() < MAX_LATE_COPY_COUNT
            && (on_time - call.acknowledged).filter(is_far) == on_time;
        needs_second_copy.then_some(Step::Hedge { burst: LATE_HEDGE_BURST })
    }

    fn expire_call(&mut self, tag: u64) {
        let call = &self.calls[&tag];
        if !call.is_finished {
            let doubt = call.doubt.clone().or_else(|| (!call.waiting.is_empty()).then(|| "no_reply".to_owned()));
            let error = match doubt {
                Some(reason) if call.is_intent() => ClientError::InDoubt { reason },
                Some(_) => ErrorCode::Unreachable.with_message("the executor did not reply in time").into(),
                None => {
                    let endpoints = call.get_fixed_endpoint().map_or(self.list_endpoints(), ExecutorSet::from_index);
                    call.last_error.clone().unwrap_or_else(|| self.explain_unavailability(endpoints)).into()
                }
            };
            self.finish_call(tag, Err(error));
        }
        self.calls.remove(&tag);
    }
}
