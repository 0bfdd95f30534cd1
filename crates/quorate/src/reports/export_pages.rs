//! Reads the outcomes of a period from every executor that answers.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_api::proto::{StoredOutcome, StreamOutcomesRequest};
use quorate_client::{ExecutorClient, OutcomeSubscription};
use quorate_types::ExecutorSet;
use tokio::time::Instant;

use super::export_copies::{MergedOutcome, list_unknown_fields};
use super::export_refills::MAX_SPREAD_MS;
use super::export_source::ExportSource;

/// A peer's stream is read this far beyond the first stream's time, so that it has listed the same outcomes.
const READ_AHEAD_MS: u64 = 1_000;
const LOOKUP_KEY_COUNT: usize = 10_000;

/// The matching outcomes that one executor had stored when it sent the first page.
pub struct OutcomePages {
    subscription: OutcomeSubscription,
    position: u64,
    end_position: Option<u64>,
    is_finished: bool,
    row_count: usize,
    /// The median time in the last page. Times ascend only roughly, because a recovery appends older outcomes.
    time_ms: u64,
}

impl OutcomePages {
    pub fn new(executor: &ExecutorClient, request: StreamOutcomesRequest) -> Self {
        let subscription = executor.subscribe_matching_outcomes(request);
        Self { subscription, position: 0, end_position: None, is_finished: false, row_count: 0, time_ms: 0 }
    }

    /// Returns no outcome only at the end. Fails if the position does not advance for `timeout`: an executor whose disk
    /// has stalled sends empty pages.
    pub async fn read_page(&mut self, timeout: Duration) -> anyhow::Result<Vec<StoredOutcome>> {
        let mut deadline = Instant::now() + timeout;
        while !self.is_finished {
            let page = tokio::time::timeout_at(deadline, self.subscription.read_page()).await;
            let page =
                page.with_context(|| format!("no outcome after position {} in {timeout:?}", self.position))??;
            if page.position > self.position {
                (self.position, deadline) = (page.position, Instant::now() + timeout);
            }
            let end_position = *self.end_position.get_or_insert(page.end_position);
            // A restored backup keeps a cursor before its end valid.
            ensure!(
                page.end_position >= end_position,
                "it had {end_position} outcomes, and now has {}",
                page.end_position
            );
            self.is_finished = page.position >= end_position;
            self.row_count += page.outcomes.len();
            if !page.outcomes.is_empty() {
                let mut times_ms: Vec<_> = page.outcomes.iter().map(|outcome| outcome.time_ms.unwrap_or(0)).collect();
                self.time_ms = *times_ms.select_nth_unstable(page.outcomes.len() / 2).1;
                return Ok(page.outcomes);
            }
        }
        Ok(Vec::new())
    }

    /// Returns whether the rows that have been read start in the first half of the store.
    pub fn starts_in_first_half(&self) -> bool {
        2 * self.position.saturating_sub(self.row_count as u64) < self.end_position.unwrap_or(0)
    }

    fn is_behind(&self, other: &Self) -> bool {
        // Outcomes of format version 1 have no time.
        let is_behind = match (self.time_ms, other.time_ms) {
            (0, 0) => self.row_count < other.row_count,
            (time_ms, other_ms) => time_ms < other_ms + READ_AHEAD_MS,
        };
        !self.is_finished && (is_behind || other.is_finished)
    }
}

#[derive(Default)]
struct Listings {
    /// The indexes of the streams that have listed the outcome.
    indexes: ExecutorSet,
    /// Each with its refilled period, if any.
    times_ms: Vec<(u64, Option<Range<u64>>)>,
    /// The token in the first listing.
    token: Option<String>,
    has_other_token: bool,
    is_returned: bool,
}

/// Adds the outcomes just outside the period, whose side of a bound may be uncertain.
fn widen_request(request: &StreamOutcomesRequest) -> StreamOutcomesRequest {
    StreamOutcomesRequest {
        since_ms: request.since_ms.map(|time_ms| time_ms.saturating_sub(MAX_SPREAD_MS)),
        until_ms: request.until_ms.map(|time_ms| time_ms + MAX_SPREAD_MS),
        ..request.clone()
    }
}

/// Reads all executors at the same pace, so that memory grows only with the differences between their streams.
pub struct ComparedPages {
    /// By the executor's index in the [`ExportSource`].
    streams: Vec<OutcomePages>,
    /// By intent key, until the outcome is returned and every stream has listed it.
    listings: HashMap<String, Listings>,
    /// Once all streams have ended: the intent keys that the first has not listed.
    remaining_keys: Option<Vec<String>>,
}

impl ComparedPages {
    pub fn new(source: &ExportSource, request: &StreamOutcomesRequest) -> Self {
        let request = widen_request(request);
        let streams = source.get_executors().iter().map(|executor| OutcomePages::new(executor, request.clone()));
        Self { streams: streams.collect(), listings: HashMap::new(), remaining_keys: None }
    }

    /// Returns the next outcomes that any executor lists, each once, or `None` at the end. They are in the order of the
    /// first executor that still answers, and those that only others list come last.
    pub async fn read_page(&mut self, source: &mut ExportSource) -> Option<Vec<MergedOutcome>> {
        let first_index = source.get_answering().iter().next();
        let Some(first_index) = first_index.filter(|_| self.has_open_stream(source)) else {
            return self.find_remaining_outcomes(source).await;
        };
        let outcomes = self.read_stream(source, first_index).await;
        for index in 0..self.streams.len() {
            while index != first_index
                && source.get_answering().contains(index)
                && self.streams[index].is_behind(&self.streams[first_index])
            {
                self.read_stream(source, index).await;
            }
        }
        let (mut merged, mut incomplete_keys) = (Vec::new(), Vec::new());
        for outcome in outcomes {
            let Some(listings) = self.listings.get_mut(&outcome.intent_key).filter(|entry| !entry.is_returned) else {
                continue;
            };
            listings.is_returned = true;
            let has_other_token = listings.has_other_token;
            let (times_ms, is_listed_by_all) =
                (std::mem::take(&mut listings.times_ms), (source.get_answering() - listings.indexes).is_empty());
            if is_listed_by_all {
                self.listings.remove(&outcome.intent_key);
            }
            if !is_listed_by_all || has_other_token || list_unknown_fields(&outcome).next().is_some() {
                incomplete_keys.push(outcome.intent_key.clone());
            }
            let mut listed = MergedOutcome::new(outcome);
            times_ms.into_iter().for_each(|(time_ms, refill_ms)| listed.add_time(time_ms, refill_ms));
            merged.push(listed);
        }
        let mut completed = source.wait_for_copies(&incomplete_keys).await;
        Some(merged.into_iter().map(|listed| completed.remove(&listed.outcome.intent_key).unwrap_or(listed)).collect())
    }

    fn has_open_stream(&self, source: &ExportSource) -> bool {
        source.get_answering().iter().any(|index| !self.streams[index].is_finished)
    }

    /// Returns no outcome if the stream has ended or fails.
    async fn read_stream(&mut self, source: &mut ExportSource, index: usize) -> Vec<StoredOutcome> {
        let result = self.streams[index].read_page(source.choose_timeout()).await;
        let outcomes = result.inspect_err(|error| source.record_failure(index, error)).unwrap_or_default();
        for outcome in &outcomes {
            let listings = self.listings.entry(outcome.intent_key.clone()).or_default();
            if !listings.indexes.contains(index) {
                if listings.indexes.is_empty() {
                    listings.token.clone_from(&outcome.token);
                }
                listings.has_other_token |= listings.token != outcome.token;
                listings.indexes.insert(index);
                listings.times_ms.extend(outcome.time_ms.map(|time_ms| (time_ms, source.find_refill(index, outcome))));
            }
            if listings.is_returned && (source.get_answering() - listings.indexes).is_empty() {
                self.listings.remove(&outcome.intent_key);
            }
        }
        outcomes
    }

    async fn find_remaining_outcomes(&mut self, source: &mut ExportSource) -> Option<Vec<MergedOutcome>> {
        let remaining_keys = self.remaining_keys.get_or_insert_with(|| {
            let mut entries: Vec<_> = self.listings.drain().filter(|(_, listings)| !listings.is_returned).collect();
            entries
                .sort_by_key(|(_, listings)| std::cmp::Reverse(listings.times_ms.first().map(|&(time_ms, _)| time_ms)));
            entries.into_iter().map(|(key, _)| key).collect()
        });
        let keys = remaining_keys.split_off(remaining_keys.len().saturating_sub(LOOKUP_KEY_COUNT));
        if keys.is_empty() {
            return None;
        }
        let mut found = source.wait_for_copies(&keys).await;
        let mut outcomes = Vec::new();
        for key in keys.iter().rev() {
            match found.remove(key) {
                Some(merged) if source.is_after_start(&merged.outcome) => {}
                Some(merged) => outcomes.push(merged),
                None => source.count_gap("the executors no longer supply", "listed outcomes", key),
            }
        }
        Some(outcomes)
    }
}
