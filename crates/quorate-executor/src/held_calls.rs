//! Holds the calls with a default pin while the executor has no quorum, because a pin that is signed cannot change and
//! would be stale by the quorum's return.
//!
//! A held call has had no reply and no effect. It reaches the core before its wait ends, so `pending` still means that
//! the intent is recorded.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quorate_gateway::Waiter;
use quorate_protocol::{Request, Slot};

/// Further calls keep their pins. All that are held start at once, ahead of new triggers.
const MAX_HELD_COUNT: usize = 4096;
/// A pin from this long before the deadline lasts until then.
const LAST_PIN_LEAD_US: u64 = 1_500_000;
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

type Call = (Request, Waiter);

struct HeldCall {
    call: Call,
    held_us: u64,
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
    pub fn hold_call(&self, call: Call, now_us: u64, cluster_time_us: u64) -> Option<Call> {
        let (request, waiter) = &call;
        let window_us = (request.deadline_ms * 1000).saturating_sub(cluster_time_us + LAST_PIN_LEAD_US);
        let (duration_us, mut calls) = (window_us.min(u64::from(waiter.timeout_ms) * 1000), self.calls.lock());
        if !waiter.has_default_pin || duration_us == 0 || calls.len() == MAX_HELD_COUNT {
            return Some(call);
        }
        calls.push(HeldCall { call, held_us: now_us, release_us: now_us + duration_us });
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
        let update_call = |HeldCall { call: (request, waiter), held_us, .. }| {
            let held_ms = now_us.saturating_sub(held_us) / 1000;
            let timeout_ms = u64::from(waiter.timeout_ms).saturating_sub(held_ms) as u32;
            (Request { pinned_slot: pin_slot, ..request }, Waiter { timeout_ms, ..waiter })
        };
        self.calls.lock().extract_if(.., |held| is_outage_over || now_us >= held.release_us).map(update_call).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorate_gateway::{Preview, Reply, ReplySink};
    use quorate_protocol::{IntentKey, RequestFlags};

    use super::*;

    struct UnusedSink;

    impl ReplySink for UnusedSink {
        fn push(&self, _: u64, _: Reply) {
            unreachable!("a held call gets no reply");
        }

        fn push_preview(&self, _: u64, _: IntentKey, _: Preview) {
            unreachable!("a held call gets no preview");
        }
    }

    fn create_call(deadline_ms: u64, timeout_ms: u32, has_default_pin: bool) -> Call {
        let (key, flags) = (IntentKey([1; 16]), RequestFlags::default());
        let request = Request { key, pinned_slot: 10, deadline_ms, flags, token: None, body: Default::default() };
        (request, Waiter { sink: Arc::new(UnusedSink), id: 0, timeout_ms, named_key: None, has_default_pin })
    }

    #[test]
    fn call_is_held_until_its_wait_ends_its_deadline_nears_or_the_outage_is_over() {
        let held = HeldCalls::default();
        let calls = [create_call(1500, 5000, true), create_call(9000, 0, true), create_call(9000, 5000, false)];
        assert!(calls.into_iter().all(|call| held.hold_call(call, 0, 0).is_some()));
        let calls = [create_call(9000, 2000, true), create_call(4500, 5000, true), create_call(9000, 5000, true)];
        assert!(calls.into_iter().all(|call| held.hold_call(call, 0, 0).is_none()));
        let release_calls = |now_ms: u64, is_outage_over| {
            let calls = held.release_calls(now_ms * 1000, is_outage_over, 20).into_iter();
            Vec::from_iter(calls.map(|(request, waiter)| (request.pinned_slot, waiter.timeout_ms)))
        };
        assert_eq!(release_calls(1999, false), []);
        assert_eq!(release_calls(2000, false), [(20, 0)]);
        assert_eq!(release_calls(3000, false), [(20, 2000)]);
        assert_eq!(release_calls(3500, true), [(20, 1500)]);
    }

    /// See `bug-stale-pin-after-quorum-returns.md`.
    #[test]
    #[should_panic(expected = "the request is pinned during the outage")]
    fn known_issue_outage_that_outlasts_the_wait_leaves_the_pin_open() {
        let held = HeldCalls::default();
        assert!(held.hold_call(create_call(60_000, 5000, true), 0, 0).is_none());
        assert!(held.release_calls(7_000_000, false, 20).is_empty(), "the request is pinned during the outage");
    }
}
