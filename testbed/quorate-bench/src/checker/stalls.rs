//! Tells sends that stalled inside their system call from sends that waited in a queue.
//!
//! A thread makes one system call at a time, so the stalls of one thread never overlap. More overlapping stalls than an
//! executor has threads show that it read its send times before a queue.

use std::collections::BTreeMap;

use crate::checker::timeline::Interval;
use crate::checker::violation::Violation;

/// More than an executor uses.
const MAX_THREAD_COUNT: usize = 16;

struct StalledCall {
    interval: Interval,
    copy_count: u64,
    example: Violation,
}

/// The system calls that began before a copy's deadline and reached the link after it.
#[derive(Default)]
pub(crate) struct StalledCalls {
    /// By sender and duration, which is exactly equal for the copies of one call.
    calls: BTreeMap<(u8, i64), StalledCall>,
}

impl StalledCalls {
    /// `violation` is reported if the copy turns out to have been queued.
    pub fn add_copy(&mut self, sender: u8, interval: Interval, violation: Violation) {
        self.add_call(sender, StalledCall { interval, copy_count: 1, example: violation });
    }

    fn add_call(&mut self, sender: u8, call: StalledCall) {
        let (key, copy_count) = ((sender, call.interval.end_us - call.interval.start_us), call.copy_count);
        self.calls.entry(key).and_modify(|known| known.copy_count += copy_count).or_insert(call);
    }

    pub fn merge(&mut self, other: Self) {
        other.calls.into_iter().for_each(|((sender, _), call)| self.add_call(sender, call));
    }

    /// Returns the number of copies that stalled, and the copy count and an example of each call that was queued.
    pub fn resolve_calls(self) -> (u64, Vec<(u64, Violation)>) {
        let mut calls = Vec::from_iter(self.calls.into_iter().map(|((sender, _), call)| (sender, call)));
        calls.sort_by_key(|(sender, call)| (*sender, call.interval.start_us));
        let (mut stalled_count, mut queued, mut open_calls) = (0, Vec::new(), Vec::new());
        for (sender, StalledCall { interval, copy_count, mut example }) in calls {
            open_calls.retain(|&(open_sender, end_us)| open_sender == sender && end_us > interval.start_us);
            if open_calls.len() < MAX_THREAD_COUNT {
                open_calls.push((sender, interval.end_us));
                stalled_count += copy_count;
            } else {
                example.detail +=
                    &format!("; over {MAX_THREAD_COUNT} sends stalled at once, too many for system calls");
                queued.push((copy_count, example));
            }
        }
        (stalled_count, queued)
    }
}
