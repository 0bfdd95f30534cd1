//! What the router does when a call's timer fires or an executor's health changes.

use std::cmp::Reverse;

use quorate_api::ErrorCode;
use quorate_types::ExecutorSet;

use super::call::NO_REPLY;
use super::link::Health;
use super::{NEVER, Router};
use crate::results::ClientError;

/// Calls past their deadline still need an answer, but must not delay those that can land. They are resent at about
/// this interval, and all of them within the period.
const RESEND_INTERVAL_US: u64 = 100_000;
const MAX_RESEND_PERIOD_US: u64 = 10_000_000;
/// The interval divided by the golden ratio, which spreads consecutive tags evenly over any period.
const RESEND_STRIDE_US: u64 = 61_803;
/// The interval between two reviews of all calls is one step for this many calls that are not live. That takes about
/// 2% of a CPU, however often the executors' health changes.
const CALLS_PER_FULL_REVIEW_STEP: usize = 1_000;
const FULL_REVIEW_STEP_US: u64 = 5_000;

impl<C> Router<C> {
    /// Reviews the live calls, and those that no working executor has. The newest get the retry budget first.
    ///
    /// An outage leaves seconds of calls that await a resend. Only a permanent error affects those, and reviewing them
    /// would stall the bot just as the executors return.
    pub(super) fn handle_health_change(&mut self, now_us: u64) {
        self.update_pin();
        let working = self.list_endpoints(Health::Slow);
        let has_permanent_error = self.has_permanent_error();
        self.is_full_review_due = now_us < self.full_review_at_us;
        let mut tags = if self.is_full_review_due {
            self.live_tags.clone()
        } else {
            let step_count = ((self.calls.len() - self.live_count) / CALLS_PER_FULL_REVIEW_STEP) as u64;
            self.full_review_at_us = now_us + step_count * FULL_REVIEW_STEP_US;
            self.calls.iter_mut().map(|(tag, _)| tag).collect()
        };
        tags.retain(|tag| {
            let Some(call) = self.calls.get_mut(tag) else { return false };
            if !working.is_empty() && call.is_retrying && call.is_live {
                call.resend_at_us = None;
            }
            let is_due = has_permanent_error || now_us >= call.resend_at_us.unwrap_or(now_us);
            is_due && (call.is_live || (call.waiting & working).is_empty())
        });
        tags.sort_unstable_by_key(|&tag| Reverse(tag));
        tags.into_iter().for_each(|tag| self.review_call(tag, now_us));
    }

    /// Removes the tags of calls that are no longer live once they are the majority.
    pub(super) fn add_live_tag(&mut self, tag: u64) {
        if self.live_tags.len() > 2 * self.live_count {
            self.live_tags.retain(|tag| self.calls.get(tag).is_some_and(|call| call.is_live));
        }
        self.live_tags.push(tag);
    }

    pub(super) fn review_call(&mut self, tag: u64, now_us: u64) {
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        if call.is_live && now_us >= call.call.deadline_us {
            call.is_live = false;
            self.live_count -= 1;
        }
        if !call.is_live {
            call.expired_backups |= std::mem::take(&mut call.backups);
        }
        let may_resend = !call.is_finished && call.get_fixed_endpoint().is_none();
        let has_holders = !call.list_holders().is_empty();
        if now_us >= call.expires_at_us || (!has_holders && (!may_resend || self.has_permanent_error())) {
            return self.expire_call(tag);
        }
        if may_resend && self.calls[&tag].resend_at_us.is_none_or(|resend_at_us| now_us >= resend_at_us) {
            self.resend_call(tag, now_us);
            self.send_backups(tag, now_us);
            self.hedge_overdue_call(tag, now_us);
        }
        self.schedule_review(tag, now_us);
    }

    /// Sends the call again if no working executor owes a reply to it.
    fn resend_call(&mut self, tag: u64, now_us: u64) {
        let (call, working) = (&self.calls[&tag], self.list_endpoints(Health::Slow));
        let needs_call = if call.is_retrying {
            (call.waiting & working).is_empty()
        } else if call.waiting.is_empty() {
            // After a rejection, no peer forwards the intent, so a backup's executor replies.
            call.backups.is_empty() || call.indeterminate_reason.is_some()
        } else {
            (call.waiting & working).is_empty() && !working.is_empty()
        };
        let (is_live, is_due) = (call.is_live, call.is_live || call.resend_at_us.is_some());
        let is_unsent = needs_call && (!is_due || self.send_call(tag, now_us).is_none());
        // A live call that is not sent waits for a change of an executor's health.
        self.get_call_mut(tag).resend_at_us = (is_unsent && !is_live).then_some(self.draw_resend_time(tag, now_us));
    }

    fn draw_resend_time(&self, tag: u64, now_us: u64) -> u64 {
        let expired_count = (self.unfinished_count - self.live_count).max(1) as u64;
        let period_us = (expired_count * RESEND_INTERVAL_US).min(MAX_RESEND_PERIOD_US);
        now_us + period_us - (now_us + tag * RESEND_STRIDE_US) % period_us
    }

    /// Sends an extra copy of a call that is overdue and has been in one region only.
    fn hedge_overdue_call(&mut self, tag: u64, now_us: u64) {
        let call = self.get_call_mut(tag);
        if now_us >= call.overdue_at_us {
            call.overdue_at_us = NEVER;
            let tried = call.tried;
            if tried.iter().next().is_some_and(|index| (tried - self.regions[index]).is_empty()) {
                self.try_send_extra_copy(tag, now_us);
            }
        }
    }

    /// Sets the call's timer to its next resend, the middle or the end of its window, or its timeout.
    pub(super) fn schedule_review(&mut self, tag: u64, now_us: u64) {
        let call = self.get_call_mut(tag);
        let mut times_us = [call.resend_at_us.unwrap_or(NEVER), NEVER, NEVER];
        if call.is_live {
            times_us[1..].copy_from_slice(&[call.overdue_at_us, call.call.deadline_us]);
        }
        let time_us = times_us.into_iter().filter(|&time_us| time_us > now_us).fold(call.expires_at_us, u64::min);
        let is_first = time_us == call.overdue_at_us;
        if std::mem::replace(&mut call.review_at_us, time_us) != time_us {
            self.reviews.push((time_us, tag), is_first);
        }
    }

    fn expire_call(&mut self, tag: u64) {
        let call = &self.calls[&tag];
        if !call.is_finished {
            let lacks_reply = !(call.list_holders() | call.expired_backups).is_empty();
            let last_error =
                call.last_error.as_ref().filter(|_| !call.expired_backups.is_empty()).map(ToString::to_string);
            let reason = call.indeterminate_reason.as_deref().or(last_error.as_deref());
            let error = match reason.or(lacks_reply.then_some(NO_REPLY)) {
                Some(reason) if call.has_effect() => ClientError::InDoubt { reason: reason.to_owned() },
                Some(_) => ErrorCode::Unreachable.with_message("the executor did not reply in time").into(),
                None => {
                    let all = self.list_endpoints(Health::Unavailable);
                    let error =
                        self.explain_unavailability(call.get_fixed_endpoint().map_or(all, ExecutorSet::from_index));
                    call.last_error.clone().filter(|_| error.is_transient()).unwrap_or(error).into()
                }
            };
            self.finish_call(tag, Err(error));
        }
        self.calls.remove(&tag);
    }
}
