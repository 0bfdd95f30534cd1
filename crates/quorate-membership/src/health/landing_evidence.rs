//! Whether recent landings show that a quorum builds equal bytes, whatever mismatches other intents have had, and
//! however the executors' configurations differ.

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};

/// A mismatch shows only when an intent is built, so it counts for this long afterwards.
pub(super) const MISMATCH_HOLD_US: u64 = 15_000_000;

/// A landing counts for this long after a later `digest_mismatch` refusal, so that two bots' intents, of which one kind
/// lands, do not make the verdict alternate.
const REFUSAL_GRACE_US: u64 = 2_000_000;

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IntentCounts {
    pub send_count: u64,
    pub submitted_count: u64,
    pub ledger_timeout_count: u64,
    pub digest_mismatch_count: u64,
    pub outvoted_count: u64,
    pub mismatch_counts: [u64; MAX_EXECUTOR_COUNT],
}

#[derive(Default)]
pub(super) struct LandingEvidence {
    counts: IntentCounts,
    valid_until_us: u64,
    /// The executors that could vote at the last landing. Any of them may have been in its quorum.
    voters: ExecutorSet,
    configuration_hashes: [[u8; 4]; MAX_EXECUTOR_COUNT],
}

impl LandingEvidence {
    /// A landing under a voter's earlier configuration shows nothing about its present one.
    pub fn record_configuration(&mut self, voter: ExecutorIndex, hash: [u8; 4]) {
        if std::mem::replace(&mut self.configuration_hashes[voter], hash) != hash {
            self.valid_until_us = 0;
        }
    }

    /// Returns whether the evidence holds for `voters`, the executors that can vote now.
    pub fn update_evidence(&mut self, now_us: u64, counts: &IntentCounts, voters: ExecutorSet) -> bool {
        let previous = std::mem::replace(&mut self.counts, *counts);
        if counts.submitted_count > previous.submitted_count {
            (self.valid_until_us, self.voters) = (now_us + MISMATCH_HOLD_US, voters);
        } else if counts.digest_mismatch_count > previous.digest_mismatch_count {
            self.valid_until_us = self.valid_until_us.min(now_us + REFUSAL_GRACE_US);
        }
        now_us < self.valid_until_us && (self.voters - voters).is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn landing_counts_until_a_mismatch_is_refused_or_a_voter_leaves() {
        let (mut evidence, all) = (LandingEvidence::default(), ExecutorSet::from_count(5));
        let cases = [
            (0, 0, 1, all, false),
            (1, 1, 1, all, true),
            (2, 1, 1, ExecutorSet::from_count(4), false),
            (3, 1, 2, all, true),
            (5, 1, 3, all, false),
            (6, 2, 3, all, true),
            (20, 2, 3, all, true),
            (21, 2, 3, all, false),
        ];
        for (time_s, submitted_count, digest_mismatch_count, voters, expected) in cases {
            let counts = IntentCounts { submitted_count, digest_mismatch_count, ..IntentCounts::default() };
            assert_eq!(evidence.update_evidence(time_s * 1_000_000, &counts, voters), expected, "time_s={time_s}");
        }
    }

    #[test]
    fn landing_counts_until_a_configuration_changes() {
        let (mut evidence, counts) =
            (LandingEvidence::default(), IntentCounts { submitted_count: 1, ..Default::default() });
        for (hash, expected) in [(1, true), (1, true), (2, false)] {
            evidence.record_configuration(4, [hash; 4]);
            assert_eq!(evidence.update_evidence(0, &counts, ExecutorSet::from_count(5)), expected, "hash={hash}");
        }
    }
}
