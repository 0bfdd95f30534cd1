//! Decides from the replies to transactions and probes whether an endpoint is up, and how to probe it.
//!
//! An endpoint can answer a probe and fail every transaction. After a failed transaction, a probe therefore only starts a
//! trial, which the next failed transaction ends at once.
//!
//! A request that a short window ends has no reply, whether the endpoint holds transactions or only replies late. The
//! blocks tell the two apart.

use std::ops::Range;
use std::time::{Duration, Instant};

use quorate_types::{Signature, Slot};

/// An endpoint is down once it has only failed for this long, or for the whole window of a transaction. Repeats cover a
/// shorter outage.
const MAX_OUTAGE: Duration = Duration::from_secs(2);
/// A probe keeps a connection open, and shows the end of an outage.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while an endpoint is down within [`MAX_OUTAGE`] of its first failure.
pub(super) const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A probe takes from the endpoint's rate limit. The random idle time keeps the executors from probing together.
const IDLE_DURATION_RANGE: Range<Duration> = Duration::from_secs(7)..Duration::from_secs(14);
/// The delay of the next trial, by the number of trials that have failed before the last one.
const TRIAL_DELAYS_S: [u64; 4] = [1, 3, 9, 30];
/// Probes that are answered for this long end the outage for good.
const TRIAL_DURATION: Duration = Duration::from_secs(60);
/// An endpoint holds transactions if this many requests in a row are abandoned...
const MIN_ABANDONED_COUNT: u32 = 3;
/// ...and nothing that it got lands in this many further blocks, which are the turns of four leaders.
const MAX_LANDING_DELAY_BLOCKS: Slot = 16;
/// An endpoint that has rejected this many different transactions, and accepted none since, fails each further one.
const MAX_REJECTED_COUNT: usize = 4;

/// The requests that were abandoned since an endpoint last replied to a transaction, or one of its transactions landed.
#[derive(Clone, Copy, Default)]
struct AbandonedRequests {
    count: u32,
    /// The confirmed height when `count` reached [`MIN_ABANDONED_COUNT`].
    height: Option<Slot>,
    /// Each further one is a failure.
    are_lost: bool,
}

#[derive(Default)]
pub(super) struct EndpointStatus {
    probed_at: Option<Instant>,
    idle_probe_at: Option<Instant>,
    /// The first of the failures since the last outage ended.
    failing_since: Option<Instant>,
    /// How many of those were of transactions.
    failed_transaction_count: u64,
    /// The outage has cost a transaction, so it counts before [`MAX_OUTAGE`].
    has_lost_transaction: bool,
    /// The first answered probe since the last failure.
    answered_since: Option<Instant>,
    failed_trial_count: usize,
    /// No trial starts before this time.
    next_trial_at: Option<Instant>,
    abandoned: AbandonedRequests,
    /// The first transactions that it has rejected since it last accepted one.
    rejected: Vec<Signature>,
    /// The endpoint has turned the last call away or left it unanswered, so an answer to `getHealth` would prove nothing.
    pub needs_send_probe: bool,
}

impl EndpointStatus {
    fn is_outage_short(&self, now: Instant) -> bool {
        self.failing_since.is_none_or(|failing_since| now < failing_since + MAX_OUTAGE)
    }

    pub fn is_up(&self, now: Instant) -> bool {
        (self.is_outage_short(now) && !self.has_lost_transaction)
            || (self.answered_since.is_some() && self.next_trial_at.is_none_or(|next_trial_at| now >= next_trial_at))
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        let interval = if self.is_outage_short(now) && !self.is_up(now) { MIN_PROBE_INTERVAL } else { PROBE_INTERVAL };
        let is_needed = self.needs_send_probe
            || self.failing_since.is_some()
            || self.idle_probe_at.is_none_or(|idle_probe_at| now > idle_probe_at);
        is_needed && self.probed_at.is_none_or(|probed_at| now >= probed_at + interval)
    }

    pub fn record_probe_end(&mut self, now: Instant) {
        self.probed_at = Some(now);
    }

    pub fn record_transaction_answer(&mut self, now: Instant) {
        let idle_probe_at = Some(now + rand::random_range(IDLE_DURATION_RANGE));
        *self = Self { idle_probe_at, probed_at: self.probed_at, ..Self::default() };
    }

    /// Returns whether it is the first failure of an outage.
    pub fn record_rejection(&mut self, now: Instant, signature: Signature) -> bool {
        let mut rejected = std::mem::take(&mut self.rejected);
        let (is_known, has_room) = (rejected.contains(&signature), rejected.len() < MAX_REJECTED_COUNT);
        let is_first_failure = !is_known && !has_room && self.record_transaction_failure(now, true);
        if has_room {
            self.record_transaction_answer(now);
            rejected.extend((!is_known).then_some(signature));
        }
        self.rejected = rejected;
        is_first_failure
    }

    pub fn record_probe_answer(&mut self, now: Instant) {
        if self.failed_transaction_count == 0 {
            let (abandoned, rejected) = (self.abandoned, std::mem::take(&mut self.rejected));
            self.record_transaction_answer(now);
            (self.abandoned, self.rejected) = (abandoned, rejected);
        } else if now >= *self.answered_since.get_or_insert(now) + TRIAL_DURATION {
            self.record_transaction_answer(now);
        }
    }

    /// Records a request that its deadline or a stop has ended early, at the confirmed `height`. Returns whether it is a
    /// failure.
    pub fn record_abandoned_request(&mut self, height: Option<Slot>) -> bool {
        self.needs_send_probe = true;
        self.abandoned.count = self.abandoned.count.saturating_add(1);
        self.abandoned.height =
            self.abandoned.height.or(height.filter(|_| self.abandoned.count >= MIN_ABANDONED_COUNT));
        self.abandoned.are_lost
    }

    /// `has_landing`: the confirmed block of `height` has a transaction that this endpoint got.
    pub fn record_block(&mut self, now: Instant, height: Slot, has_landing: bool) {
        if !has_landing {
            self.abandoned.are_lost |=
                self.abandoned.height.is_some_and(|start| height >= start + MAX_LANDING_DELAY_BLOCKS);
        } else if std::mem::take(&mut self.abandoned).are_lost {
            self.record_transaction_answer(now);
        }
    }

    /// Returns whether it is the first failure of an outage. `is_last_copy`: the window has no time for a repeat.
    pub fn record_transaction_failure(&mut self, now: Instant, is_last_copy: bool) -> bool {
        self.has_lost_transaction |= is_last_copy && self.failed_transaction_count > 0;
        self.failed_transaction_count += 1;
        if self.answered_since.is_some() && self.is_up(now) {
            let delay_s = TRIAL_DELAYS_S[self.failed_trial_count.min(TRIAL_DELAYS_S.len() - 1)];
            self.next_trial_at = Some(now + Duration::from_secs(delay_s));
            self.failed_trial_count += 1;
        }
        self.record_probe_failure(now)
    }

    /// Returns whether it is the first failure of an outage.
    pub fn record_probe_failure(&mut self, now: Instant) -> bool {
        let is_first = self.failing_since.is_none();
        self.failing_since.get_or_insert(now);
        self.answered_since = None;
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails the copies of one transaction, through the last of its window.
    fn fail_transaction(status: &mut EndpointStatus, now: Instant) {
        for is_last_copy in [false, true] {
            status.record_transaction_failure(now, is_last_copy);
        }
    }

    /// Returns the seconds at which an endpoint that answers every probe gets a transaction, and fails it.
    fn list_trial_times_s(duration_s: u64) -> Vec<u64> {
        let (mut status, start, mut times_s) = (EndpointStatus::default(), Instant::now(), Vec::new());
        for time_s in 0..duration_s {
            let now = start + Duration::from_secs(time_s);
            status.record_probe_answer(now);
            if status.is_up(now) {
                times_s.push(time_s);
                fail_transaction(&mut status, now);
            }
        }
        let now = start + Duration::from_secs(duration_s);
        status.record_transaction_answer(now);
        assert!(status.is_up(now));
        times_s
    }

    #[test]
    fn endpoint_that_answers_only_probes_is_up_for_ever_rarer_trials() {
        assert_eq!(list_trial_times_s(130), [0, 1, 2, 5, 14, 44, 74, 104]);
    }

    /// Only a transaction shows that such an endpoint works again. See `bug-endpoint-trials-use-up-ids.md`.
    #[test]
    #[should_panic(expected = "a trial has used up an id")]
    fn known_issue_endpoint_that_fails_every_transaction_gets_no_second_one() {
        assert!(list_trial_times_s(60).len() == 1, "a trial has used up an id");
    }

    /// Offers a transaction in each block of 200 ms while the endpoint is up, and abandons its request. Returns the heights
    /// of those that do not land.
    fn list_lost_heights(is_forwarded: impl Fn(Slot) -> bool) -> Vec<Slot> {
        let (mut status, start, mut heights) = (EndpointStatus::default(), Instant::now(), Vec::new());
        for height in 0..600 {
            let now = start + Duration::from_millis(200 * height);
            status.record_probe_answer(now);
            let is_sent = status.is_up(now);
            assert!(is_sent || !is_forwarded(height.saturating_sub(150)), "the endpoint is down at height={height}");
            if is_sent && status.record_abandoned_request(Some(height)) {
                status.record_transaction_failure(now, true);
            }
            heights.extend((is_sent && !is_forwarded(height)).then_some(height));
            status.record_block(now, height, is_sent && is_forwarded(height));
        }
        heights
    }

    #[test]
    fn endpoint_that_holds_transactions_beyond_a_short_window_is_up_only_for_trials() {
        let expected = Vec::from_iter((0..=20).chain([25, 40, 85, 235, 385, 535]));
        assert_eq!(list_lost_heights(|_| false), expected);
        assert_eq!(list_lost_heights(|height| height >= 100), expected[..24]);
    }

    #[test]
    fn endpoint_that_never_replies_in_the_window_stays_up_while_some_transactions_land() {
        assert_eq!(list_lost_heights(|height| height % 10 == 0).len(), 540);
    }

    #[test]
    fn endpoint_is_down_if_it_rejects_every_transaction_and_not_if_it_accepts_some() {
        let count_sent_transactions = |is_accepted: fn(u8) -> bool| {
            let (mut status, start) = (EndpointStatus::default(), Instant::now());
            let send_transaction = |&time_s: &u8| {
                let now = start + Duration::from_secs(time_s.into());
                status.record_probe_answer(now);
                let is_up = status.is_up(now);
                match is_up {
                    true if is_accepted(time_s) => status.record_transaction_answer(now),
                    true => (0..2).for_each(|_| _ = status.record_rejection(now, Signature([time_s; 64]))),
                    false => {}
                }
                is_up
            };
            (0..50).filter(send_transaction).count()
        };
        assert_eq!(count_sent_transactions(|_| false), 10);
        assert_eq!(count_sent_transactions(|time_s| time_s % 5 == 4), 50);
    }

    #[test]
    fn second_brief_failure_keeps_an_endpoint_down_for_one_second() {
        let (mut status, start) = (EndpointStatus::default(), Instant::now());
        for time_s in [0, 20] {
            let [failed_at, probed_at] = [time_s, time_s + 1].map(|time_s| start + Duration::from_secs(time_s));
            fail_transaction(&mut status, failed_at);
            assert!(!status.is_up(failed_at));
            status.record_probe_answer(probed_at);
            assert!(status.is_up(probed_at), "time_s={time_s}");
        }
    }

    #[test]
    fn first_answered_probe_ends_a_complete_outage() {
        let (mut status, start) = (EndpointStatus::default(), Instant::now());
        let add_seconds = |time_s| start + Duration::from_secs(time_s);
        (0..3).for_each(|time_s| _ = status.record_transaction_failure(add_seconds(time_s), false));
        (3..10).for_each(|time_s| _ = status.record_probe_failure(add_seconds(time_s)));
        assert!(!status.is_up(add_seconds(10)));
        status.record_probe_answer(add_seconds(10));
        assert!(status.is_up(add_seconds(10)));
    }

    /// A nearer executor's copy of each transaction has landed through the same endpoint.
    #[test]
    #[should_panic(expected = "the endpoint is down: rejects_late_copies=true")]
    fn known_issue_endpoint_that_rejects_copies_of_landed_transactions_is_down() {
        for rejects_late_copies in [false, true] {
            let (mut status, start) = (EndpointStatus::default(), Instant::now());
            for height in 0..20 {
                let now = start + Duration::from_millis(400 * u64::from(height));
                if rejects_late_copies {
                    status.record_rejection(now, Signature([height; 64]));
                } else {
                    status.record_transaction_answer(now);
                }
                status.record_block(now, height.into(), true);
                assert!(status.is_up(now), "the endpoint is down: rejects_late_copies={rejects_late_copies}");
            }
        }
    }
}
