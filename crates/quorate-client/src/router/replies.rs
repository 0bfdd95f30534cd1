//! What the router does with a message from an executor.

use std::time::{Duration, Instant};

use quorate_api::proto::{Reply, ReplyBatch, reply};
use quorate_api::{ApiError, ErrorCode, IntentStatus};

use super::{Notification, PING_TAG, Router};
use crate::results::FinalAnswer;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF_DOUBLING_COUNT: u32 = 4;
/// Resends after an overload that may be unpaid, as a period of the client's calls. It covers the longest round trip,
/// after which an accepted resend is refunded.
const OVERLOAD_BURST: Duration = Duration::from_millis(250);

impl Router {
    pub fn handle_replies(&mut self, index: usize, batch: ReplyBatch, now: Instant) {
        let Some(link) = &mut self.links[index] else { return };
        let previous_health = link.get_health(now);
        for tag in batch.acknowledged_tags {
            if tag == PING_TAG {
                link.record_pong(now);
                continue;
            }
            link.record_acknowledgement(now);
            let Some(call) = self.calls.get_mut(&tag) else { continue };
            call.acknowledged.insert(index);
            link.record_acknowledgement_delay(call.sent_at[index], now);
            if call.overload_resend == Some(index) {
                self.overload_budget.refund(1.0);
            }
        }
        link.state = batch.state.unwrap_or(link.state);
        let (has_health_changed, ping_due_at) = (link.get_health(now) != previous_health, link.get_ping_due_time());
        if let Some(due_at) = ping_due_at {
            self.schedule_timer(due_at);
        }
        for Reply { tag, result } in batch.replies {
            let reply = match result {
                Some(reply::Result::Answer(answer)) => answer.try_into(),
                Some(reply::Result::Error(error)) => Err(error.into()),
                None => Err(ErrorCode::Unreachable.with_message("the executor's reply is empty")),
            };
            self.handle_reply(index, tag, reply, now);
        }
        if batch.state.is_some() {
            self.update_pin(now);
        }
        if has_health_changed {
            self.review_live_calls(now);
        }
    }

    fn handle_reply(&mut self, index: usize, tag: u64, reply: Result<IntentStatus, ApiError>, now: Instant) {
        let link = self.links[index].as_mut().expect("handle_replies has checked the link");
        let Some(call) = self.calls.get_mut(&tag).filter(|call| call.waiting.contains(index)) else { return };
        call.waiting.remove(index);
        let was_acknowledged = call.acknowledged.contains(index);
        if !was_acknowledged {
            link.record_acknowledgement(now);
        } else if call.is_intent() && matches!(reply, Ok(IntentStatus::Submitted { .. })) {
            link.record_answer_latency(now - call.sent_at[index]);
        }
        if let Some(context) = call.call.context {
            let notification = Notification::Reply { context, endpoint_index: index, reply: reply.clone() };
            self.effects.notifications.push(notification);
        }
        if call.is_finished {
            if call.waiting.is_empty() {
                self.calls.remove(&tag);
            }
            return;
        }
        match reply {
            Ok(IntentStatus::Pending { reason }) if call.is_intent() => {
                call.doubt = Some(reason.into_owned());
                self.back_off(tag, now);
            }
            Ok(status) => self.finish_call(tag, Ok(FinalAnswer { status, endpoint_index: index })),
            Err(error) => {
                // The state that says the same may still be on its way.
                link.state.is_ready &= !error.has_code(ErrorCode::Recovering);
                link.state.is_stopped |= error.has_code(ErrorCode::Stopped);
                let has_no_effect = !was_acknowledged && !error.has_code(ErrorCode::Unreachable);
                if call.is_intent() && (call.doubt.is_some() || !has_no_effect) {
                    call.doubt = Some(error.to_string());
                }
                self.handle_error(tag, error, now);
            }
        }
    }

    fn handle_error(&mut self, tag: u64, error: ApiError, now: Instant) {
        let call = &self.calls[&tag];
        let is_overload = error.has_code(ErrorCode::Overloaded) || error.has_code(ErrorCode::RateLimited);
        let is_last_copy = call.waiting.is_empty();
        // Every executor works on every intent, so an overload is likely to be general: one resend, within a budget.
        let may_resend = is_last_copy
            && error.is_transient()
            && call.get_fixed_endpoint().is_none()
            && !(is_overload && (call.overload_resend.is_some() || call.backoff_count > 0));
        let candidates = (self.list_endpoints() - call.tried)
            .filter(|index| may_resend && (!is_overload || self.list_healthy(now).contains(index)));
        let target = self.select_endpoint(candidates, now);
        let target = target.filter(|_| !is_overload || self.overload_budget.try_spend(OVERLOAD_BURST, now));
        let call = self.calls.get_mut(&tag).expect("the call was just read");
        call.last_error = Some(error.clone());
        match target {
            Some(index) => {
                call.overload_resend = is_overload.then_some(index).or(call.overload_resend);
                self.statistics.resend_count += 1;
                self.queue_copy(tag, index, now);
            }
            None if !is_last_copy => {}
            None if call.doubt.is_some() || (may_resend && error.has_code(ErrorCode::Recovering)) => {
                self.back_off(tag, now);
            }
            None => self.finish_call(tag, Err(error.into())),
        }
    }

    fn back_off(&mut self, tag: u64, now: Instant) {
        let call = self.calls.get_mut(&tag).expect("the caller has just seen the call");
        call.resend_at = now + FIRST_BACKOFF * (1 << call.backoff_count.min(MAX_BACKOFF_DOUBLING_COUNT));
        call.backoff_count += 1;
        call.tried = call.waiting;
    }
}
