//! Completes the stored landings that this executor knows only from a block, with the details that its peers have. Without
//! them a landing passes every token filter, and the retention cannot tell whether its id is slot-bound.

use std::io;
use std::ops::{ControlFlow, Range};

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, Outcome};
use quorate_wire::CatchUpFrame;

use super::details::{DetailSources, lacks_details};
use crate::{Driver, Node, RouterInput};

const COMPLETION_INTERVAL_US: u64 = 5_000_000;
/// A completion rewrites whole segments, so the next one waits this long, unless it continues the same range.
const REWRITE_INTERVAL_US: u64 = 60_000_000;
const MAX_ROUND_COUNT: u64 = 262_144;
/// The pause after each page of details leaves the links to the votes.
const PAGE_INTERVAL_US: u64 = 200_000;

impl<D: Driver> Node<D> {
    /// Reports that the outcomes from `start_sequence` to the store's end include a landing without details.
    pub(crate) fn record_incomplete_outcomes(&self, start_sequence: u64) {
        let (end_sequence, mut sequences) =
            (self.driver.get_store_status().outcome_count, self.incomplete_sequences.lock());
        *sequences =
            Some(sequences.as_ref().map_or(start_sequence, |known| known.start.min(start_sequence))..end_sequence);
    }

    /// Finds the landings without details that an earlier process stored, but had not yet noted in its progress. The
    /// scanner notes them before their block counts as followed.
    async fn record_recent_landings(&self) {
        let followed_slot = self.query_router(RouterInput::CreateCheckpoint).await.followed_slot;
        let note_landing = |outcome: &Outcome, _, page_start| {
            if lacks_details(outcome) {
                self.record_incomplete_outcomes(page_start);
            }
            ControlFlow::Continue(())
        };
        self.visit_recent_landings(followed_slot, note_landing).await;
    }

    /// Runs for the life of the executor. `connect` opens a stream to a peer.
    pub async fn run_completions<S: CatchUpStream>(&self, connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>) -> ! {
        self.record_recent_landings().await;
        loop {
            self.driver.sleep(COMPLETION_INTERVAL_US).await;
            let has_quorum = self.cluster.find_quorum_delay_us(self.get_view().inactive).is_some();
            let pending = self.incomplete_sequences.lock().clone();
            let Some(pending) = pending.filter(|_| self.is_ready() && has_quorum) else { continue };
            let end_sequence = pending.end.min(pending.start + MAX_ROUND_COUNT);
            let Some(has_changed) = self.complete_stored_outcomes(&connect, pending.start..end_sequence).await else {
                continue;
            };
            {
                let mut sequences = self.incomplete_sequences.lock();
                *sequences = sequences.take().map(|known| end_sequence..known.end).filter(|rest| !rest.is_empty());
            }
            if has_changed && end_sequence == pending.end {
                self.driver.sleep(REWRITE_INTERVAL_US).await;
            }
        }
    }

    /// Returns whether any of the outcomes with `sequences` has changed, or `None` if the attempt must be repeated.
    async fn complete_stored_outcomes<S: CatchUpStream>(
        &self,
        connect: &impl AsyncFn(ExecutorIndex) -> io::Result<S>,
        sequences: Range<u64>,
    ) -> Option<bool> {
        let (mut sources, mut copies, mut sequence) = (DetailSources::new(connect), Vec::new(), sequences.start);
        // A crash may have shortened the store since the range was recorded.
        while sequence < sequences.end.min(self.driver.get_store_status().outcome_count) {
            let limit = CatchUpFrame::MAX_ITEM_COUNT.min((sequences.end - sequence) as usize);
            let mut stored;
            (stored, sequence, _) = self.scan_past_damage(sequence, limit).await.ok()?;
            stored.retain(lacks_details);
            if stored.is_empty() {
                continue;
            }
            let mut completed = stored.clone();
            let incomplete = completed.iter_mut().map(|outcome| (outcome.key, outcome)).collect();
            if !sources.query_peers(self, self.cluster.get_own_index(), incomplete).await {
                return None;
            }
            let pairs = completed.into_iter().zip(stored);
            copies.extend(pairs.filter(|(copy, own)| copy.action_hash.is_some() && copy != own).map(|(copy, _)| copy));
            self.driver.sleep(PAGE_INTERVAL_US).await;
        }
        if copies.is_empty() {
            return Some(false);
        }
        self.driver.complete_outcomes(&copies).await.then_some(true)
    }
}
