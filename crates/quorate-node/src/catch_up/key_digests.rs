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
        OutcomeStatus::Submitted { .. } => outcome.slot / GROUP_SLOT_COUNT * 2,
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
