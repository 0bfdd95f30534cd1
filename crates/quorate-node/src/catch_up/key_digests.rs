//! Lets an [unverified store](quorate_membership::MembershipTracker::mark_store_unverified) skip the outcomes that it shares with a peer.
//!
//! Stores hold their outcomes in different orders, so each sums its keys by group. The requester sends its sums before its
//! request, and the peer then leaves out the groups whose sums are equal. A group of landings is a range of slots, which
//! confines the usual differences to the ends of the history. Refusals have no common slot, and are grouped by key.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, Outcome, OutcomeStatus};
use quorate_wire::CatchUpFrame;

use super::details::lacks_details;
use crate::{Driver, Node};

const GROUP_SLOT_COUNT: u64 = 64;
const REFUSAL_GROUP_COUNT: u128 = 4096;
/// A peer that is still reading its store says so at this interval, so that the stream does not time out.
const KEEPALIVE_INTERVAL_US: u64 = 500_000;

fn to_key_number(outcome: &Outcome) -> u128 {
    u128::from_le_bytes(outcome.key.0)
}

/// Landings have the even groups, and refusals the odd ones.
fn to_group(outcome: &Outcome) -> u64 {
    match outcome.status {
        OutcomeStatus::Submitted { slot, .. } => slot / GROUP_SLOT_COUNT * 2,
        OutcomeStatus::Refused { .. } => (to_key_number(outcome) % REFUSAL_GROUP_COUNT) as u64 * 2 + 1,
    }
}

/// The sums of the keys before `end_sequence`. No record before it was damaged when it was read.
#[derive(Default)]
pub(crate) struct KeyDigests {
    end_sequence: u64,
    /// Each group's sum, and a range of sequence numbers that holds all its outcomes.
    groups: BTreeMap<u64, (u128, Range<u64>)>,
}

impl KeyDigests {
    /// Adds the outcomes from the previous end to `end_sequence`.
    fn add_page(&mut self, outcomes: &[Outcome], end_sequence: u64) {
        for outcome in outcomes {
            let (sum, sequences) = self.groups.entry(to_group(outcome)).or_insert((0, self.end_sequence..0));
            (*sum, sequences.end) = (sum.wrapping_add(to_key_number(outcome)), end_sequence);
        }
        self.end_sequence = end_sequence;
    }

    fn list_sums(&self) -> Vec<(u64, u128)> {
        self.groups.iter().map(|(&group, &(sum, _))| (group, sum)).collect()
    }

    fn compare_sums(&self, peer_sums: Vec<(u64, u128)>) -> SharedOutcomes {
        let peer_sums = BTreeMap::from_iter(peer_sums);
        let differing = self.groups.iter().filter(|(group, (sum, _))| peer_sums.get(group) != Some(sum));
        let (differing_groups, mut ranges): (_, Vec<_>) =
            differing.map(|(&group, (_, sequences))| (group, sequences.clone())).unzip();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let overlaps = next.start <= previous.end;
            if overlaps {
                previous.end = previous.end.max(next.end);
            }
            overlaps
        });
        SharedOutcomes { end_sequence: self.end_sequence, differing_groups, differing_ranges: ranges }
    }
}

/// The outcomes of this store that a requester is known to have. The default is none.
#[derive(Default)]
pub(super) struct SharedOutcomes {
    end_sequence: u64,
    differing_groups: BTreeSet<u64>,
    /// They are disjoint and ascending, and hold every outcome of `differing_groups` before `end_sequence`.
    differing_ranges: Vec<Range<u64>>,
}

impl SharedOutcomes {
    /// Returns the start and the length of the next page, from `sequence` on, that may hold an outcome that is not shared.
    pub fn find_page(&self, sequence: u64, max_count: usize) -> (u64, usize) {
        match self.differing_ranges.get(self.differing_ranges.partition_point(|range| range.end <= sequence)) {
            Some(range) => {
                let start = sequence.max(range.start);
                (start, (range.end - start).min(max_count as u64) as usize)
            }
            None => (sequence.max(self.end_sequence), max_count),
        }
    }

    /// `outcome` is from the page that [`Self::find_page`] has started at `page_start`.
    pub fn contains_outcome(&self, page_start: u64, outcome: &Outcome) -> bool {
        page_start < self.end_sequence && !self.differing_groups.contains(&to_group(outcome))
    }
}

impl<D: Driver> Node<D> {
    /// Reads the outcomes that the digests lack. The driver calls this before it starts an unverified store's recovery, so
    /// that no stream waits for it.
    pub async fn update_key_digests(&self) {
        let end_sequence = self.driver.get_store_status().outcome_count;
        while self.extend_key_digests(end_sequence).await {}
    }

    /// Adds one page, unless the digests reach `end_sequence` or a damaged record. Returns whether it did.
    async fn extend_key_digests(&self, end_sequence: u64) -> bool {
        let mut digests = self.key_digests.lock().await;
        if digests.end_sequence >= end_sequence {
            return false;
        }
        let page = self.driver.scan_outcomes(digests.end_sequence, CatchUpFrame::MAX_ITEM_COUNT).await;
        let Ok((outcomes, page_end)) = page else { return false };
        // An earlier release has not recorded which of its landings it knows only from a block.
        if self.is_store_unverified && !self.is_ready() && outcomes.iter().any(lacks_details) {
            self.record_incomplete_outcomes(digests.end_sequence);
        }
        digests.add_page(&outcomes, page_end);
        true
    }

    /// Returns `stream` after `peer` has compared this store's digests. After a failure, such as a timeout or a frame that is too
    /// long, it returns a new stream from `connect`, on which the peer leaves nothing out.
    pub(super) async fn send_key_digests<S: CatchUpStream>(
        &self,
        peer: ExecutorIndex,
        mut stream: S,
        connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    ) -> io::Result<S> {
        self.update_key_digests().await;
        let sums = self.key_digests.lock().await.list_sums();
        if stream.send_frame(CatchUpFrame::KeyDigests(sums)).await.is_ok() {
            while let Ok(CatchUpFrame::KeyDigestReply { is_complete }) = stream.receive_frame().await {
                if is_complete {
                    return Ok(stream);
                }
            }
        }
        connect(peer).await
    }

    pub(super) async fn serve_key_digests(
        &self,
        stream: &mut impl CatchUpStream,
        peer_sums: Vec<(u64, u128)>,
    ) -> io::Result<SharedOutcomes> {
        let (end_sequence, mut sent_us) =
            (self.driver.get_store_status().outcome_count, self.driver.get_monotonic_us());
        while self.extend_key_digests(end_sequence).await {
            if self.driver.get_monotonic_us() >= sent_us + KEEPALIVE_INTERVAL_US {
                stream.send_frame(CatchUpFrame::KeyDigestReply { is_complete: false }).await?;
                sent_us = self.driver.get_monotonic_us();
            }
        }
        let shared = self.key_digests.lock().await.compare_sums(peer_sums);
        stream.send_frame(CatchUpFrame::KeyDigestReply { is_complete: true }).await?;
        Ok(shared)
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::{ExecutorSet, IntentKey, RefusalReason, Signature};

    use super::*;

    const PAGE_COUNT: usize = 100;

    /// Every tenth outcome is a refusal, and each slot has ten numbers.
    fn create_outcome(number: u64) -> Outcome {
        let status = match number % 10 {
            0 => OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout },
            _ => OutcomeStatus::Submitted { signature: Signature([0; 64]), slot: number / 10 },
        };
        Outcome {
            key: IntentKey::from_intent_id(&number.to_string()),
            status,
            pinned_slot: None,
            action_hash: None,
            voters: ExecutorSet::EMPTY,
            is_slot_bound: false,
            details: Default::default(),
        }
    }

    fn compute_digests(outcomes: &[Outcome]) -> KeyDigests {
        let mut digests = KeyDigests::default();
        outcomes.chunks(PAGE_COUNT).for_each(|page| digests.add_page(page, digests.end_sequence + page.len() as u64));
        digests
    }

    /// Returns the keys that `source` offers, and how many outcomes it reads. Its digests cover `digested_count` outcomes.
    fn list_offered_keys(source: &[Outcome], digested_count: usize, requester: &[Outcome]) -> (Vec<IntentKey>, usize) {
        let shared = compute_digests(&source[..digested_count]).compare_sums(compute_digests(requester).list_sums());
        let (mut keys, mut read_count, mut sequence) = (Vec::new(), 0, 0);
        while sequence < source.len() {
            let (start, count) = shared.find_page(sequence as u64, 64);
            sequence = source.len().min(start as usize + count);
            let page = &source[start as usize..sequence];
            keys.extend(page.iter().filter(|outcome| !shared.contains_outcome(start, outcome)).map(|each| each.key));
            read_count += page.len();
        }
        (keys, read_count)
    }

    #[test]
    fn equal_outcomes_in_another_order_are_not_read() {
        let source = Vec::from_iter((0..10_000).map(create_outcome));
        let requester = Vec::from_iter(source.iter().rev().copied());
        assert_eq!(list_offered_keys(&source, source.len(), &requester), (Vec::new(), 0));
    }

    #[test]
    fn only_the_groups_of_missing_outcomes_are_offered() {
        let source = Vec::from_iter((0..10_000).map(create_outcome));
        for missing in [[0, 1], [639, 641], [5_000, 9_999], [4_321, 4_322]] {
            // Other landings in their slots keep the counts equal.
            let mut requester = source.clone();
            for index in missing {
                requester[index].key = IntentKey::from_intent_id(&format!("other-{index}"));
            }
            let (keys, _) = list_offered_keys(&source, source.len(), &requester);
            assert!(missing.iter().all(|&index| keys.contains(&source[index].key)), "missing={missing:?}");
            assert!(keys.len() <= 2 * 576, "missing={missing:?}, key_count={}", keys.len());
        }
    }

    /// The digests end within a group whose sums are equal, and after one whose sums differ.
    #[test]
    fn outcomes_after_the_digests_are_all_offered() {
        let source = Vec::from_iter((0..1_000).map(create_outcome));
        let (keys, _) = list_offered_keys(&source, 650, &source[2..650]);
        assert!(source[650..].iter().chain(&source[..2]).all(|outcome| keys.contains(&outcome.key)));
        assert!(!keys.contains(&source[645].key));
    }
}
