//! Reads the outcomes of an export, and compares their keys with those of other executors.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Context;
use quorate_api::proto::{StoredOutcome, StreamOutcomesRequest};
use quorate_client::{ExecutorClient, OutcomeSubscription};
use quorate_types::ExecutorSet;

/// An executor sends a page at least every 5 s, and a subscription resumes after a restart.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

/// The matching outcomes that one executor had stored when it sent the first page.
pub struct OutcomePages {
    executor_name: String,
    subscription: OutcomeSubscription,
    end_position: Option<u64>,
    is_finished: bool,
    row_count: usize,
}

impl OutcomePages {
    pub fn new(executor: &ExecutorClient, request: StreamOutcomesRequest) -> Self {
        let (executor_name, subscription) =
            (executor.get_name().to_owned(), executor.subscribe_matching_outcomes(request));
        Self { executor_name, subscription, end_position: None, is_finished: false, row_count: 0 }
    }

    /// Returns no outcome only at the end.
    pub async fn read_page(&mut self) -> anyhow::Result<Vec<StoredOutcome>> {
        while !self.is_finished {
            let page = tokio::time::timeout(PAGE_TIMEOUT, self.subscription.read_page()).await;
            let page =
                page.with_context(|| format!("the export is incomplete: {} sent no page", self.executor_name))??;
            self.is_finished = page.position >= *self.end_position.get_or_insert(page.end_position);
            self.row_count += page.outcomes.len();
            if !page.outcomes.is_empty() {
                return Ok(page.outcomes);
            }
        }
        Ok(Vec::new())
    }
}

/// Reads several executors at the same pace, so that memory grows only with the differences between their streams.
pub struct ComparedPages {
    streams: Vec<OutcomePages>,
    /// By intent key: the indexes of the streams that have listed a landing, until all have.
    unmatched: HashMap<String, ExecutorSet>,
}

impl ComparedPages {
    pub fn new(source: &ExecutorClient, peers: &[ExecutorClient], request: &StreamOutcomesRequest) -> Self {
        let streams = [source].into_iter().chain(peers).map(|executor| OutcomePages::new(executor, request.clone()));
        Self { streams: streams.collect(), unmatched: HashMap::new() }
    }

    /// Returns the source's next page, or `None` once every stream has ended.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<Vec<StoredOutcome>>> {
        loop {
            let open_streams = self.streams.iter_mut().enumerate().filter(|(_, stream)| !stream.is_finished);
            let Some((index, stream)) = open_streams.min_by_key(|(_, stream)| stream.row_count) else {
                return Ok(None);
            };
            let outcomes = stream.read_page().await?;
            for landing in outcomes.iter().filter(|outcome| outcome.signature.is_some()) {
                let indexes = self.unmatched.entry(landing.intent_key.clone()).or_default();
                indexes.insert(index);
                if indexes.len() == self.streams.len() {
                    self.unmatched.remove(&landing.intent_key);
                }
            }
            if index == 0 {
                return Ok(Some(outcomes));
            }
        }
    }

    /// Returns the intent keys of the landings that only peers have listed.
    pub fn into_unlisted_keys(self) -> Vec<String> {
        self.unmatched.into_iter().filter(|(_, indexes)| !indexes.contains(0)).map(|(key, _)| key).collect()
    }
}
