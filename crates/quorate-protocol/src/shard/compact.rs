//! Compact messages, which a receiver can read only after it has built the same bytes.

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use crate::wire::VoteCheck;
use crate::{ExecutorIndex, ExecutorSet, KeyPrefix};

/// How long a vote may precede its request before the receiver asks for the request.
pub(super) const REQUEST_GRACE_US: u64 = 3_000;
/// How long such a vote is kept. The request is usually only late, and arrives long before the reply to that question.
const EARLY_RETENTION_US: u64 = 50_000;
/// Past this many, further early messages count as lost.
const MAX_EARLY_MESSAGE_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CompactContent {
    Vote { excluded: ExecutorSet },
    Outcome { slot_offset: u8, voters: ExecutorSet },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CompactMessage {
    pub sender: ExecutorIndex,
    pub check: VoteCheck,
    pub content: CompactContent,
    pub received_us: u64,
}

pub(super) type CompactMessages = SmallVec<[CompactMessage; 2]>;

/// Compact messages that arrived before anything else about their intent.
#[derive(Default)]
pub(super) struct EarlyMessages {
    by_prefix: BTreeMap<KeyPrefix, CompactMessages>,
    /// The arrival time, the prefix and the sender of each message whose grace period has not ended.
    arrivals: VecDeque<(u64, KeyPrefix, ExecutorIndex)>,
    removals: VecDeque<(u64, KeyPrefix)>,
}

impl EarlyMessages {
    pub fn insert(&mut self, prefix: KeyPrefix, message: CompactMessage) {
        if self.arrivals.len() + self.removals.len() < MAX_EARLY_MESSAGE_COUNT {
            self.arrivals.push_back((message.received_us, prefix, message.sender));
            self.by_prefix.entry(prefix).or_default().push(message);
        }
    }

    pub fn take(&mut self, prefix: KeyPrefix) -> CompactMessages {
        self.by_prefix.remove(&prefix).unwrap_or_default()
    }

    pub fn discard_senders(&mut self, senders: ExecutorSet) {
        self.by_prefix.values_mut().for_each(|messages| messages.retain(|message| !senders.contains(message.sender)));
    }

    pub fn find_next_time_us(&self) -> Option<u64> {
        self.arrivals.front().map(|arrival| arrival.0 + REQUEST_GRACE_US)
    }

    /// Passes the prefix and the sender of each message whose grace period has ended to `on_overdue`, and removes the
    /// messages whose retention has ended.
    pub fn expire(&mut self, now_us: u64, mut on_overdue: impl FnMut(KeyPrefix, ExecutorSet)) {
        while let Some((_, prefix)) = self.removals.pop_front_if(|removal| removal.0 <= now_us) {
            self.by_prefix.remove(&prefix);
        }
        while let Some((received_us, prefix, sender)) =
            self.arrivals.pop_front_if(|arrival| arrival.0 + REQUEST_GRACE_US <= now_us)
        {
            if self.by_prefix.contains_key(&prefix) {
                self.removals.push_back((received_us + EARLY_RETENTION_US, prefix));
                on_overdue(prefix, ExecutorSet::from_index(sender));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, RequestHash, Version};

    #[test]
    fn early_vote_is_reported_once_and_still_serves_a_late_request() {
        let version = Version {
            request_hash: RequestHash(1),
            digest: Digest([1; 16]),
            expiry_slot: 1,
            fingerprint: Default::default(),
        };
        let content = CompactContent::Vote { excluded: ExecutorSet::EMPTY };
        let vote = CompactMessage { sender: 2, check: VoteCheck::new(&version, 0), content, received_us: 0 };
        let (mut messages, mut overdue) = (EarlyMessages::default(), Vec::new());
        [1, 2].into_iter().for_each(|prefix| messages.insert(KeyPrefix(prefix), vote));
        for now_us in [REQUEST_GRACE_US, EARLY_RETENTION_US - 1] {
            messages.expire(now_us, |prefix, _| overdue.push(prefix.0));
        }
        assert_eq!(overdue, [1, 2]);
        assert_eq!(messages.take(KeyPrefix(1))[..], [vote]);
        messages.expire(EARLY_RETENTION_US, |_, _| panic!("reported twice"));
        assert!(messages.take(KeyPrefix(2)).is_empty());
    }
}
