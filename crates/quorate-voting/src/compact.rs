//! Compact messages, which name their intent by a prefix and their version by a check.

use std::collections::VecDeque;

use hashbrown::HashMap;
use quorate_rules::ClaimNumber;
use quorate_types::{ExecutorIndex, ExecutorSet, KeyPrefix};
use quorate_wire::{LandingReport, VoteCheck};
use smallvec::SmallVec;

/// How long a message is kept after its request has counted as lost. The request is usually only late: when a delay on a
/// link ends, votes overtake it by up to a window.
const EARLY_RETENTION_US: u64 = 300_000;
/// Past this many, further early messages count as lost.
const MAX_EARLY_MESSAGE_COUNT: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CompactContent {
    Vote { round: u8, follows_skips: bool, excluded: ExecutorSet, claim: Option<ClaimNumber> },
    Outcome(LandingReport),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CompactMessage {
    pub sender: ExecutorIndex,
    pub check: VoteCheck,
    pub content: CompactContent,
    pub received_us: u64,
}

pub(super) type CompactMessages = SmallVec<[CompactMessage; 4]>;

/// Compact messages that arrived before anything else about their intent.
#[derive(Default)]
pub(super) struct EarlyMessages {
    by_prefix: HashMap<KeyPrefix, CompactMessages>,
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

    /// Keeps `message` like an early one, but asks for no request: it is far more often for a rival of a finished intent.
    pub fn keep_message(&mut self, prefix: KeyPrefix, message: CompactMessage) {
        if self.arrivals.len() + self.removals.len() < MAX_EARLY_MESSAGE_COUNT {
            self.removals.push_back((message.received_us + EARLY_RETENTION_US, prefix));
            self.by_prefix.entry(prefix).or_default().push(message);
        }
    }

    pub fn has_prefix(&self, prefix: KeyPrefix) -> bool {
        !self.by_prefix.is_empty() && self.by_prefix.contains_key(&prefix)
    }

    pub fn take(&mut self, prefix: KeyPrefix) -> CompactMessages {
        self.by_prefix.remove(&prefix).unwrap_or_default()
    }

    pub fn discard_senders(&mut self, senders: ExecutorSet) {
        self.by_prefix.values_mut().for_each(|messages| messages.retain(|message| !senders.contains(message.sender)));
    }

    pub fn find_next_time_us(&self, grace_us: u64) -> Option<u64> {
        self.arrivals.front().map(|arrival| arrival.0 + grace_us)
    }

    /// Passes the prefix and the sender of each message that has waited for `grace_us` to `on_overdue`, and removes the
    /// messages whose retention has ended.
    pub fn expire_messages(
        &mut self,
        now_us: u64,
        grace_us: u64,
        mut on_overdue: impl FnMut(KeyPrefix, ExecutorIndex),
    ) {
        while let Some((_, prefix)) = self.removals.pop_front_if(|removal| removal.0 <= now_us) {
            self.by_prefix.remove(&prefix);
        }
        while let Some((_, prefix, sender)) = self.arrivals.pop_front_if(|arrival| arrival.0 + grace_us <= now_us) {
            if self.by_prefix.contains_key(&prefix) {
                self.removals.push_back((now_us + EARLY_RETENTION_US, prefix));
                on_overdue(prefix, sender);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_rules::Version;
    use quorate_types::{Digest, RequestHash};

    use super::*;

    const GRACE_US: u64 = 3_000;

    #[test]
    fn early_vote_is_reported_once_and_still_serves_a_late_request() {
        let version = Version {
            request_hash: RequestHash(1),
            digest: Digest([1; 16]),
            expiry_slot: 1,
            fingerprint: Default::default(),
        };
        let content =
            CompactContent::Vote { round: 0, follows_skips: false, excluded: ExecutorSet::EMPTY, claim: None };
        let vote = CompactMessage { sender: 2, check: VoteCheck::new(&version), content, received_us: 0 };
        let (mut messages, mut overdue) = (EarlyMessages::default(), Vec::new());
        [1, 2].into_iter().for_each(|prefix| messages.insert(KeyPrefix(prefix), vote));
        for now_us in [GRACE_US, GRACE_US + EARLY_RETENTION_US - 1] {
            messages.expire_messages(now_us, GRACE_US, |prefix, _| overdue.push(prefix.0));
        }
        assert_eq!(overdue, [1, 2]);
        assert_eq!(messages.take(KeyPrefix(1))[..], [vote]);
        messages.expire_messages(GRACE_US + EARLY_RETENTION_US, GRACE_US, |_, _| panic!("reported twice"));
        assert!(messages.take(KeyPrefix(2)).is_empty());
    }
}
