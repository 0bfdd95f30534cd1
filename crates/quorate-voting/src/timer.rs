//! Every timeout of an intent, and the wheel that wakes the intents of a shard.

use crate::intent_index::IntentIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timer {
    /// The intent's deadline, after which nothing is built, voted or sent.
    Deadline,
    /// A quorum has failed in a round, and the next one starts.
    NextRound,
    /// A vote of the preferred set is overdue.
    PreferredVote,
    /// This executor's turn to issue a claim has come, a grant is overdue, or a landing's reservations look up its request
    /// or await the peers' spent claims.
    Claim,
    /// An executor that waits for the whole preferred set reads the failure detector again.
    Suspicion,
    /// The first votes, which show the spare executor whether it is excluded, are overdue.
    FirstVotes,
    /// A quorum has voted without a certificate, and this executor builds a rival request to read its votes.
    RivalVotes,
    /// A deferred backup build is reviewed.
    BackupBuild,
    /// The look-ups of some members of a batch are overdue.
    Lookups,
    /// A request that a peer's message refers to is overdue.
    MissingInput,
    /// The peers' votes, closes or acknowledgements are overdue.
    Retry,
    /// This executor's next transmission to the ledger is due.
    Send,
    /// No outcome has followed the deadline, and the ingress starts the termination.
    Termination,
    /// The members' closes or acceptances of a proven refusal are overdue.
    Members,
    /// The first waiting client gets `pending`.
    ClientWait,
    /// No further message is expected, and the intent leaves memory.
    Linger,
}

const TIMER_COUNT: usize = Timer::Linger as usize + 1;
const STOPPED: u64 = u64::MAX;

/// The due time of each timer of one intent. A timer stays expired until it is set or stopped.
#[derive(Clone, Copy)]
pub(super) struct Timers([u64; TIMER_COUNT]);

impl Default for Timers {
    fn default() -> Self {
        Self([STOPPED; TIMER_COUNT])
    }
}

impl Timers {
    pub fn set(&mut self, timer: Timer, due_us: u64) {
        self.0[timer as usize] = due_us;
    }

    pub fn stop(&mut self, timer: Timer) {
        self.set(timer, STOPPED);
    }

    pub fn is_stopped(&self, timer: Timer) -> bool {
        self.0[timer as usize] == STOPPED
    }

    pub fn has_expired(&self, timer: Timer, now_us: u64) -> bool {
        self.0[timer as usize] <= now_us
    }

    pub fn is_running(&self, timer: Timer, now_us: u64) -> bool {
        !self.is_stopped(timer) && !self.has_expired(timer, now_us)
    }

    /// Returns the earliest due time after `now_us`.
    pub fn find_next_time_us(&self, now_us: u64) -> Option<u64> {
        // The distance of an expired timer wraps around, and exceeds that of a stopped one.
        let distance_us = self.0.iter().map(|due_us| due_us.wrapping_sub(now_us + 1)).min()?;
        distance_us.checked_add(now_us + 1).filter(|&due_us| due_us != STOPPED)
    }
}

const BUCKET_COUNT: u64 = 1024;
const NO_BUCKET: u16 = u16::MAX;
const BUCKET_US: u64 = 1000;

/// The number of a bucket since the start of the monotonic clock.
type Tick = u64;

/// One wake-up time per intent, in buckets of one millisecond.
pub(super) struct TimerWheel {
    buckets: Vec<Vec<IntentIndex>>,
    /// The bucket of each intent's valid entry. It is apart from the intents, so a replaced entry costs no cache miss.
    scheduled_buckets: Vec<u16>,
    /// The entries that are not in their buckets yet. Added together, their cache misses overlap.
    pending_entries: Vec<(u16, IntentIndex)>,
    /// The first tick that has not expired.
    next_tick: Tick,
    entry_count: usize,
}

impl TimerWheel {
    pub fn new() -> Self {
        Self {
            buckets: vec![Vec::new(); BUCKET_COUNT as usize],
            scheduled_buckets: Vec::new(),
            pending_entries: Vec::new(),
            next_tick: 0,
            entry_count: 0,
        }
    }

    pub fn prefetch_intent(&self, index: IntentIndex) {
        self.scheduled_buckets.get(index.to_usize()).into_iter().for_each(quorate_types::prefetch_value);
    }

    /// Replaces the wake-up time of `index`. A time beyond the wheel's span gets the last tick.
    pub fn schedule_intent(&mut self, index: IntentIndex, time_us: Option<u64>) {
        let to_tick =
            |time_us: u64| time_us.div_ceil(BUCKET_US).clamp(self.next_tick, self.next_tick + BUCKET_COUNT - 1);
        let bucket = time_us.map_or(NO_BUCKET, |time_us| (to_tick(time_us) % BUCKET_COUNT) as u16);
        if index.to_usize() >= self.scheduled_buckets.len() {
            self.scheduled_buckets.resize(index.to_usize() + 1, NO_BUCKET);
        }
        if std::mem::replace(&mut self.scheduled_buckets[index.to_usize()], bucket) != bucket && bucket != NO_BUCKET {
            quorate_types::prefetch_value(&self.buckets[usize::from(bucket)]);
            self.pending_entries.push((bucket, index));
        }
    }

    /// Must follow [`Self::schedule_intent`] before any other call.
    pub fn flush_entries(&mut self) {
        self.entry_count += self.pending_entries.len();
        self.pending_entries.drain(..).for_each(|(bucket, index)| self.buckets[usize::from(bucket)].push(index));
    }

    pub fn find_next_time_us(&self) -> Option<u64> {
        let mut ticks = (self.next_tick..).take(if self.entry_count == 0 { 0 } else { BUCKET_COUNT as usize });
        ticks.find(|tick| !self.buckets[(tick % BUCKET_COUNT) as usize].is_empty()).map(|tick| tick * BUCKET_US)
    }

    /// Removes the entries that are due at `now_us` and passes them to `on_expiry`.
    pub fn expire_entries(&mut self, now_us: u64, mut on_expiry: impl FnMut(IntentIndex)) {
        let end_tick = now_us / BUCKET_US + 1;
        while self.entry_count > 0 && self.next_tick < end_tick {
            let bucket = (self.next_tick % BUCKET_COUNT) as u16;
            self.entry_count -= self.buckets[usize::from(bucket)].len();
            for index in self.buckets[usize::from(bucket)].drain(..) {
                if self.scheduled_buckets[index.to_usize()] == bucket {
                    self.scheduled_buckets[index.to_usize()] = NO_BUCKET;
                    on_expiry(index);
                }
            }
            self.next_tick += 1;
        }
        self.next_tick = self.next_tick.max(end_tick);
    }
}
