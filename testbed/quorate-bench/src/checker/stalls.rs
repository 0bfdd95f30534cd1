//! Tells sends that stalled inside their system call from sends that waited in a queue.
//!
//! A thread makes one system call at a time, so the stalls of one thread never overlap. More overlapping stalls than an
//! executor has threads show that it read its send times before a queue. A host stops few of the calls, so stalls in
//! many of them show that the executor itself waits after its check.

use std::collections::BTreeMap;

use crate::checker::deadline::MAX_PAUSED_SEND_COUNT;
use crate::checker::timeline::Interval;
use crate::checker::violation::Violation;

/// More than an executor uses.
const MAX_THREAD_COUNT: usize = 16;
/// Stalls of any length may hit one copy in this many, and `MAX_PAUSED_SEND_COUNT` more.
const MIN_COPIES_PER_STALL: u64 = 10;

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
    /// All copies, and those with a stall, whether they were late or not.
    copy_count: u64,
    stall_count: u64,
}

impl StalledCalls {
    pub fn count_copy(&mut self, send_stall_us: u32) {
        self.copy_count += 1;
        self.stall_count += u64::from(send_stall_us > 0);
    }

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
        self.copy_count += other.copy_count;
        self.stall_count += other.stall_count;
    }

    /// Returns the number of copies that stalled, and the copy count and an example of each call that no
    /// stall of the machine explains.
    pub fn resolve_calls(self) -> (u64, Vec<(u64, Violation)>) {
        let Self { calls, copy_count: total_count, stall_count } = self;
        let mut calls = Vec::from_iter(calls.into_iter().map(|((sender, _), call)| (sender, call)));
        calls.sort_by_key(|(sender, call)| (*sender, call.interval.start_us));
        let (mut stalled_count, mut queued, mut open_calls) = (0, Vec::new(), Vec::new());
        for (sender, StalledCall { interval, copy_count, mut example }) in calls {
            open_calls.retain(|&(open_sender, end_us)| open_sender == sender && end_us > interval.start_us);
            if stall_count > total_count / MIN_COPIES_PER_STALL + MAX_PAUSED_SEND_COUNT as u64 {
                example.detail += &format!("; {stall_count} of {total_count} copies stalled, too many for the machine");
                queued.push((copy_count, example));
            } else if open_calls.len() < MAX_THREAD_COUNT {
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
