//! Both ends of the look-up of a landing's details.
//!
//! An executor that has learned of a landing from its block stores it without the request's token, action hash and pin.
//! Whoever copies such a landing first asks the other peers. Replacing one disk after
//! another would otherwise lose the details with the last voter's.

use std::collections::BTreeMap;
use std::io;

use quorate_recovery::CatchUpStream;
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT, Outcome};
use quorate_wire::{CatchUpFrame, RequestSummary};

use crate::{Driver, Node, ShardInput};

/// A peer whose look-up has failed is left out for this long, since each failure may cost a stream's timeout.
const RETRY_DELAY_US: u64 = 10_000_000;
/// A stall of this executor makes every peer look silent. One copy waits this long in total for a quorum to be heard.
const MAX_SILENCE_WAIT_US: u64 = 1_000_000;
const POLL_INTERVAL_US: u64 = 10_000;

/// An outcome without a time is from format version 1, which had no tokens.
pub(super) fn lacks_details(outcome: &Outcome) -> bool {
    let lacks_token = outcome.details.token.is_none() && outcome.details.time_ms.is_some();
    outcome.get_signature().is_some() && (outcome.action_hash.is_none() || lacks_token)
}

/// The streams over which one copy asks for details. They are opened on demand.
pub(super) struct DetailSources<S, C> {
    connect: C,
    streams: [Option<S>; MAX_EXECUTOR_COUNT],
    retry_times_us: [u64; MAX_EXECUTOR_COUNT],
    waited_us: u64,
}

impl<S: CatchUpStream, C: AsyncFn(ExecutorIndex) -> io::Result<S>> DetailSources<S, C> {
    pub fn new(connect: C) -> Self {
        Self { connect, streams: Default::default(), retry_times_us: Default::default(), waited_us: 0 }
    }

    /// Completes those of `outcomes`, which are from `source`, that lack details and that this store cannot read.
    /// Returns false if some still lack them, and fewer than a quorum of active peers have been asked.
    pub async fn complete_outcomes<D: Driver>(
        &mut self,
        node: &Node<D>,
        source: ExecutorIndex,
        outcomes: &mut [Outcome],
    ) -> bool {
        let mut incomplete = BTreeMap::new();
        for outcome in outcomes.iter_mut().filter(|outcome| lacks_details(outcome)) {
            if !matches!(node.driver.read_outcome(outcome.key).await, Ok(Some(_))) {
                incomplete.insert(outcome.key, outcome);
            }
        }
        self.query_peers(node, source, incomplete).await
    }

    /// Completes `incomplete`, which are from the store of `source`, and returns what [`Self::complete_outcomes`] does.
    pub async fn query_peers<D: Driver>(
        &mut self,
        node: &Node<D>,
        source: ExecutorIndex,
        mut incomplete: BTreeMap<IntentKey, &mut Outcome>,
    ) -> bool {
        let mut asked = ExecutorSet::from_index(source);
        let mut asked_active = asked;
        while !incomplete.is_empty() {
            let (view, now_us) = (node.get_view(), node.driver.get_monotonic_us());
            let heard = node.cluster.peers - (view.inactive & view.overdue);
            let candidates = (heard - asked).filter(|peer| now_us >= self.retry_times_us[peer]);
            let Some(peer) = node.cluster.iter_nearest_peers(candidates).next() else {
                if (heard | asked).len() >= node.cluster.get_quorum_size() || self.waited_us >= MAX_SILENCE_WAIT_US {
                    return asked_active.len() >= node.cluster.get_quorum_size();
                }
                self.waited_us += POLL_INTERVAL_US;
                node.driver.sleep(POLL_INTERVAL_US).await;
                continue;
            };
            // The peer closes a stream that has been idle for long, so only the failure of a new one counts.
            let is_new_stream = self.streams[peer].is_none();
            match self.fetch_details(peer, &mut incomplete).await {
                Ok(()) => {
                    asked.insert(peer);
                    asked_active |= ExecutorSet::from_index(peer) - (view.inactive & node.get_view().inactive);
                }
                Err(_) if is_new_stream => self.retry_times_us[peer] = node.driver.get_monotonic_us() + RETRY_DELAY_US,
                Err(_) => {}
            }
            incomplete.retain(|_, outcome| lacks_details(outcome));
        }
        true
    }

    async fn fetch_details(
        &mut self,
        peer: ExecutorIndex,
        outcomes: &mut BTreeMap<IntentKey, &mut Outcome>,
    ) -> io::Result<()> {
        let mut stream = match self.streams[peer].take() {
            Some(stream) => stream,
            None => (self.connect)(peer).await?,
        };
        stream.send_frame(CatchUpFrame::DetailRequest(outcomes.keys().copied().collect())).await?;
        let CatchUpFrame::Details(copies, requests) = stream.receive_frame().await? else {
            return Err(io::Error::other("expected a frame of details"));
        };
        for copy in copies {
            if let Some(outcome) = outcomes.get_mut(&copy.key).filter(|outcome| outcome.agrees_with(&copy)) {
                outcome.merge(&copy);
            }
        }
        for (key, request) in requests {
            if let Some(outcome) = outcomes.get_mut(&key).filter(|outcome| request.has_landed(outcome)) {
                request.complete_outcome(outcome);
            }
        }
        self.streams[peer] = Some(stream);
        Ok(())
    }
}

impl<D: Driver> Node<D> {
    /// Answers a request for the details of `keys`, and every further one until the requester ends the stream.
    pub(super) async fn serve_details(
        &self,
        stream: &mut impl CatchUpStream,
        mut keys: Vec<IntentKey>,
    ) -> io::Result<()> {
        loop {
            let mut outcomes = Vec::new();
            let (mut absent_keys, mut requests) = (self.read_outcomes(keys, &mut outcomes).await, Vec::new());
            if !absent_keys.is_empty() {
                absent_keys.sort_unstable();
                requests = self.list_requests(&absent_keys).await;
                // An intent that has finished meanwhile is missing from that list.
                self.read_outcomes(absent_keys, &mut outcomes).await;
            }
            stream.send_frame(CatchUpFrame::Details(outcomes, requests)).await?;
            let Ok(CatchUpFrame::DetailRequest(next_keys)) = stream.receive_frame().await else { return Ok(()) };
            keys = next_keys;
        }
    }

    /// Appends the readable outcomes of `keys` to `outcomes`, and returns the other keys.
    async fn read_outcomes(&self, keys: Vec<IntentKey>, outcomes: &mut Vec<Outcome>) -> Vec<IntentKey> {
        let mut absent_keys = Vec::new();
        for key in keys {
            match self.driver.read_outcome(key).await {
                Ok(Some(outcome)) => outcomes.push(outcome),
                _ => absent_keys.push(key),
            }
        }
        absent_keys
    }

    /// Returns the requests of the unfinished intents among `sorted_keys`.
    pub(super) async fn list_requests(&self, sorted_keys: &[IntentKey]) -> Vec<(IntentKey, RequestSummary)> {
        let intents = self.query_shards(ShardInput::ListUnfinished).await.into_iter().flatten();
        intents
            .filter(|intent| sorted_keys.binary_search(&intent.terms.key).is_ok())
            .flat_map(|intent| intent.requests.into_iter().map(move |request| (intent.terms.key, request)))
            .collect()
    }
}
