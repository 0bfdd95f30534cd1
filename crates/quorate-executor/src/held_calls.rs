//! Holds the calls with a default pin while the executor has no quorum, because a pin that is signed cannot change and
//! would be stale by the quorum's return.
//!
//! A held call has had no reply and no effect. When its wait ends, the core records its request without signing it, so
//! `pending` still means that the intent is recorded. After that answer the request is held without a client.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quorate_gateway::{Preview, Reply, ReplySink, Waiter};
use quorate_types::{Answer, IntentKey, Request, Slot};

/// Further calls keep their pins. All that are held start at once, ahead of new triggers.
const MAX_HELD_COUNT: usize = 4096;
/// A pin from this long before the deadline lasts until then.
const LAST_PIN_LEAD_US: u64 = 1_500_000;
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

type Call = (Request, Waiter);

struct HeldCall {
    request: Request,
    /// The client and the end of its wait, until it has got `pending`.
    client: Option<(Waiter, u64)>,
    release_us: u64,
}

/// All times are monotonic, unless their names say otherwise.
#[derive(Default)]
pub struct HeldCalls {
    calls: Mutex<Vec<HeldCall>>,
    has_calls: Condvar,
}

impl HeldCalls {
    /// Returns `call` if a later pin is of no use to it.
    pub fn hold_call(&self, (request, waiter): Call, now_us: u64, cluster_time_us: u64) -> Option<Call> {
        let window_us = (request.deadline_ms * 1000).saturating_sub(cluster_time_us + LAST_PIN_LEAD_US);
        let mut calls = self.calls.lock();
        if !waiter.has_default_pin || window_us == 0 || calls.len() >= MAX_HELD_COUNT {
            return Some((request, waiter));
        }
        let wait_end_us = now_us + u64::from(waiter.timeout_ms) * 1000;
        calls.push(HeldCall { request, client: Some((waiter, wait_end_us)), release_us: now_us + window_us });
        self.has_calls.notify_one();
        None
    }

    /// Waits until a call is held, and then for one interval.
    pub fn wait_for_check(&self) {
        self.has_calls.wait_while(&mut self.calls.lock(), |calls| calls.is_empty());
        std::thread::sleep(CHECK_INTERVAL);
    }

    /// Removes the calls that are due, or all with `is_outage_over`. They get `pin_slot` and the rest of their waits.
    pub fn release_calls(&self, now_us: u64, is_outage_over: bool, pin_slot: Slot) -> Vec<Call> {
        let to_call = |HeldCall { request, client, .. }| {
            let (waiter, wait_end_us) = client.unwrap_or_else(|| (create_waiter(DiscardingSink), now_us));
            let timeout_ms = (wait_end_us.saturating_sub(now_us) / 1000) as u32;
            (Request { pinned_slot: pin_slot, ..request }, Waiter { timeout_ms, ..waiter })
        };
        self.calls.lock().extract_if(.., |held| is_outage_over || now_us >= held.release_us).map(to_call).collect()
    }

    /// Removes the calls whose waits have ended, for the core to record them. Those that get `pending` are held again.
    pub fn expire_waits(self: &Arc<Self>, now_us: u64, pin_slot: Slot) -> Vec<Call> {
        let has_expired = |held: &mut HeldCall| held.client.as_ref().is_some_and(|client| now_us >= client.1);
        let to_call = |HeldCall { request, client, release_us }| {
            let (request, (waiter, _)) = (Request { pinned_slot: pin_slot, ..request }, client?);
            let sink = RecordingSink { held_calls: Arc::clone(self), request: request.clone(), waiter, release_us };
            Some((request, create_waiter(sink)))
        };
        self.calls.lock().extract_if(.., has_expired).filter_map(to_call).collect()
    }
}

fn create_waiter(sink: impl ReplySink + 'static) -> Waiter {
    Waiter { sink: Arc::new(sink), id: 0, timeout_ms: 0, named_key: None, has_default_pin: true }
}

/// Passes on the replies to a call whose wait has ended. A rejected one must have no effect, and so is not held again.
struct RecordingSink {
    held_calls: Arc<HeldCalls>,
    request: Request,
    waiter: Waiter,
    release_us: u64,
}

impl ReplySink for RecordingSink {
    fn push(&self, _: u64, reply: Reply) {
        if let Reply::Answer(Answer::Pending(_)) = reply {
            let mut calls = self.held_calls.calls.lock();
            // A client resends its request after each `pending`.
            if !calls.iter().any(|held| held.request.key == self.request.key && held.client.is_none()) {
                calls.push(HeldCall { request: self.request.clone(), client: None, release_us: self.release_us });
                self.held_calls.has_calls.notify_one();
            }
        }
        self.waiter.send_reply(reply);
    }

    fn push_preview(&self, _: u64, _: IntentKey, _: Preview) {}
}

struct DiscardingSink;

impl ReplySink for DiscardingSink {
    fn push(&self, _: u64, _: Reply) {}

    fn push_preview(&self, _: u64, _: IntentKey, _: Preview) {}
}

#[cfg(test)]
mod tests {
    use quorate_gateway::Rejection;
    use quorate_types::{PendingReason, RequestFlags};

    use super::*;

    const PENDING: Reply = Reply::Answer(Answer::Pending(PendingReason::NoQuorum));

    #[derive(Default)]
    struct CollectingSink(Mutex<Vec<Reply>>);

    impl ReplySink for CollectingSink {
        fn push(&self, _: u64, reply: Reply) {
            self.0.lock().push(reply);
        }

        fn push_preview(&self, _: u64, _: IntentKey, _: Preview) {
            unreachable!("a held call gets no preview");
        }
    }

    fn create_call(deadline_ms: u64, timeout_ms: u32, has_default_pin: bool) -> Call {
        let (key, flags) = (IntentKey([1; 16]), RequestFlags::default());
        let request = Request { key, pinned_slot: 10, deadline_ms, flags, token: None, body: Default::default() };
        (request, Waiter { timeout_ms, has_default_pin, ..create_waiter(DiscardingSink) })
    }

    /// Returns the pin and the timeout of each released call.
    fn release_calls(held: &HeldCalls, now_ms: u64, is_outage_over: bool) -> Vec<(Slot, u32)> {
        let calls = held.release_calls(now_ms * 1000, is_outage_over, 20).into_iter();
        calls.map(|(request, waiter)| (request.pinned_slot, waiter.timeout_ms)).collect()
    }

    #[test]
    fn call_is_held_until_its_deadline_nears_or_the_outage_is_over() {
        let held = HeldCalls::default();
        let calls = [create_call(1500, 5000, true), create_call(9000, 5000, false)];
        assert!(calls.into_iter().all(|call| held.hold_call(call, 0, 0).is_some()));
        let calls = [create_call(4500, 5000, true), create_call(9000, 5000, true)];
        assert!(calls.into_iter().all(|call| held.hold_call(call, 0, 0).is_none()));
        assert_eq!(release_calls(&held, 2999, false), []);
        assert_eq!(release_calls(&held, 3000, false), [(20, 2000)]);
        assert_eq!(release_calls(&held, 3500, true), [(20, 1500)]);
    }

    #[test]
    fn outage_that_outlasts_the_wait_leaves_the_pin_open_unless_the_call_is_rejected() {
        for (reply, expected) in [(PENDING, &[(20, 0)][..]), (Reply::Rejected(Rejection::Overloaded), &[])] {
            let (held, sink) = (Arc::new(HeldCalls::default()), Arc::new(CollectingSink::default()));
            for start_us in [0, 5_000_000] {
                let (request, waiter) = create_call(60_000, 5000, true);
                let call = (request, Waiter { sink: sink.clone(), ..waiter });
                assert!(held.hold_call(call, start_us, start_us).is_none());
                assert!(held.expire_waits(start_us + 4_999_999, 15).is_empty());
                held.expire_waits(start_us + 5_000_000, 15).iter().for_each(|(_, waiter)| waiter.send_reply(reply));
            }
            assert_eq!(*sink.0.lock(), [reply; 2]);
            assert_eq!(release_calls(&held, 58_499, false), []);
            assert_eq!(release_calls(&held, 58_500, false), expected);
        }
    }
}
