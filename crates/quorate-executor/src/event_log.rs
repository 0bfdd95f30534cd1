//! A shard's recent events, for `explain`, and its counts of all events, for `status` and metrics.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use quorate_types::{IntentKey, MAX_EXECUTOR_COUNT, RefusalReason};
use quorate_voting::Event;

/// The number of events in all shards' rings: 64 MB, or about 100,000 intents.
const ROUTINE_EVENT_COUNT: usize = 1 << 20;
/// Closes, refusals and mismatches have a ring of their own, so that routine traffic does not displace them.
const EXCEPTIONAL_EVENT_COUNT: usize = 1 << 18;
/// A search releases the lock after this many events, so that it never holds up the shard.
const SEARCH_CHUNK_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedEvent {
    pub key: IntentKey,
    /// Unix time on the cluster's clock.
    pub time_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Default)]
pub struct Counters {
    pub submitted_count: u64,
    pub failed_count: u64,
    pub refusal_counts: BTreeMap<RefusalReason, u64>,
    /// The number of intents on which each executor has voted, in however many rounds.
    pub vote_counts: [u64; MAX_EXECUTOR_COUNT],
    pub send_count: u64,
    pub outvoted_count: u64,
    pub mismatch_counts: [u64; MAX_EXECUTOR_COUNT],
    /// The time and the field of each executor's last mismatch.
    pub last_mismatches: [Option<(u64, &'static str)>; MAX_EXECUTOR_COUNT],
}

impl Counters {
    /// Counts `timed`, and returns whether it is exceptional.
    fn count_event(&mut self, timed: &TimedEvent) -> bool {
        match timed.event {
            Event::VoteCounted { voter, is_first: true, .. } => self.vote_counts[usize::from(voter)] += 1,
            Event::Sent => self.send_count += 1,
            Event::Finished { refusal: None, has_failed, .. } => {
                self.submitted_count += 1;
                self.failed_count += u64::from(has_failed);
            }
            Event::Finished { refusal: Some(reason), .. } => {
                *self.refusal_counts.entry(reason).or_default() += 1;
                return true;
            }
            Event::Mismatch { executor, field } => {
                self.mismatch_counts[usize::from(executor)] += 1;
                self.last_mismatches[usize::from(executor)] = Some((timed.time_us, field));
                return true;
            }
            Event::Outvoted => {
                self.outvoted_count += 1;
                return true;
            }
            Event::CloseCounted { .. } | Event::Contradiction => return true,
            _ => {}
        }
        false
    }

    pub fn add(mut self, other: Self) -> Self {
        self.submitted_count += other.submitted_count;
        self.failed_count += other.failed_count;
        self.send_count += other.send_count;
        self.outvoted_count += other.outvoted_count;
        other
            .refusal_counts
            .into_iter()
            .for_each(|(reason, count)| *self.refusal_counts.entry(reason).or_default() += count);
        for index in 0..MAX_EXECUTOR_COUNT {
            self.vote_counts[index] += other.vote_counts[index];
            self.mismatch_counts[index] += other.mismatch_counts[index];
            self.last_mismatches[index] = self.last_mismatches[index].max(other.last_mismatches[index]);
        }
        self
    }
}

/// The newest `capacity` events, in no particular order.
struct Ring {
    events: Vec<TimedEvent>,
    capacity: usize,
    next_index: usize,
}

impl Ring {
    fn new(capacity: usize) -> Self {
        Self { events: Vec::with_capacity(capacity), capacity, next_index: 0 }
    }

    fn push(&mut self, event: TimedEvent) {
        match self.events.get_mut(self.next_index) {
            Some(oldest) => *oldest = event,
            None => self.events.push(event),
        }
        self.next_index = if self.next_index + 1 == self.capacity { 0 } else { self.next_index + 1 };
    }
}

struct State {
    counters: Counters,
    /// The routine events, then the exceptional ones.
    rings: [Ring; 2],
}

pub struct EventLog(Mutex<State>);

impl EventLog {
    pub fn new(shard_count: usize) -> Self {
        let rings = [ROUTINE_EVENT_COUNT, EXCEPTIONAL_EVENT_COUNT].map(|count| Ring::new(count / shard_count));
        Self(Mutex::new(State { counters: Counters::default(), rings }))
    }

    /// Drains `events`, which happened at `time_us`, into the log.
    pub fn append(&self, time_us: u64, events: &mut Vec<(IntentKey, Event)>) {
        if events.is_empty() {
            return;
        }
        let mut state = self.0.lock();
        for event in events.drain(..).map(|(key, event)| TimedEvent { key, time_us, event }) {
            let is_exceptional = state.counters.count_event(&event);
            state.rings[usize::from(is_exceptional)].push(event);
        }
    }

    pub fn get_counters(&self) -> Counters {
        self.0.lock().counters.clone()
    }

    /// Returns the retained events of `key`, oldest first.
    pub fn find_events(&self, key: IntentKey) -> Vec<TimedEvent> {
        let mut found = Vec::new();
        for ring_index in 0..2 {
            for chunk_index in 0.. {
                let state = self.0.lock();
                let Some(chunk) = state.rings[ring_index].events.chunks(SEARCH_CHUNK_COUNT).nth(chunk_index) else {
                    break;
                };
                found.extend(chunk.iter().filter(|timed| timed.key == key));
                parking_lot::MutexGuard::unlock_fair(state);
            }
        }
        found.sort_by_key(|timed: &TimedEvent| timed.time_us);
        found
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{Digest, ExecutorSet, RequestHash};

    use super::*;

    #[test]
    fn votes_in_later_rounds_are_not_counted() {
        let (log, key) = (EventLog::new(64), IntentKey([1; 16]));
        let (excluded, request_hash, digest) = (ExecutorSet::EMPTY, RequestHash(1), Digest([2; 16]));
        let create_vote = |round| Event::VoteCounted {
            voter: 2,
            round,
            is_first: round == 1,
            excluded,
            member_count: 1,
            request_hash,
            digest,
        };
        log.append(1, &mut vec![(key, create_vote(1)), (key, create_vote(2))]);
        assert_eq!(log.get_counters().vote_counts[2], 1);
    }

    #[test]
    fn mismatch_outlives_routine_events() {
        let (log, key) = (EventLog::new(64), IntentKey([1; 16]));
        let mismatch = TimedEvent { key, time_us: 2, event: Event::Mismatch { executor: 3, field: "prices" } };
        let sent = TimedEvent { key, time_us: 1, event: Event::Sent };
        [mismatch, sent].iter().for_each(|timed| log.append(timed.time_us, &mut vec![(key, timed.event)]));
        assert_eq!(log.find_events(key), [sent, mismatch]);

        log.append(1, &mut vec![(IntentKey([2; 16]), Event::Sent); ROUTINE_EVENT_COUNT / 64]);
        assert_eq!(log.find_events(key), [mismatch]);
        assert_eq!(log.get_counters().last_mismatches[3], Some((2, "prices")));
    }
}
