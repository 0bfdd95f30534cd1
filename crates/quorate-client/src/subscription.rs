//! The outcomes of a whole cluster, from one executor of each group at a time.
//!
//! Each executor's stream has its own order, so its cursor means nothing at another. A checkpoint does: every outcome with
//! an earlier time has passed. The next executor is read from that time on, without the keys that have passed since.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use quorate_api::proto::{OutcomePage, StoredOutcome, StreamOutcomesRequest};
use quorate_api::{ApiError, ErrorCode};
use quorate_types::GroupId;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::executor_client::{ExecutorClient, OutcomeSubscription, ReconnectBackoff};
use crate::groups::Routes;

/// An executor whose checkpoint stands still for this long may be cut off from its peers, and so lack refusals.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(8);
/// An executor sends a page every 5 s, unless its disk hangs.
const PAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// A checkpoint advances in steps, and Solana's block times are whole seconds.
const LATEST_MARGIN: Duration = Duration::from_secs(1);
/// Beyond this many keys of one group since its checkpoint, a change of the executor repeats outcomes.
const MAX_KEY_COUNT: usize = 1_000_000;

/// One group's part of a cursor. The other SDKs have the same JSON.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GroupCursor {
    executor: String,
    cursor: String,
    checkpoint_time_ms: Option<u64>,
}

#[derive(Default)]
struct GroupPosition {
    cursor: GroupCursor,
    /// The time of the request for `"latest"`, until the first checkpoint shows where that is.
    latest_requested_at: Option<Instant>,
    /// The times of the outcomes that have passed since the checkpoint.
    passed_times_ms: HashMap<String, Option<u64>>,
}

impl GroupPosition {
    fn create_request(&self, executor: &str, token: Option<String>) -> StreamOutcomesRequest {
        let cursor = match &self.cursor {
            _ if self.latest_requested_at.is_some() => "latest",
            own if own.executor == executor => &own.cursor,
            _ => "earliest",
        };
        let since_ms = self.cursor.checkpoint_time_ms.filter(|&time_ms| time_ms > 0);
        StreamOutcomesRequest { cursor: Some(cursor.to_owned()), since_ms, token, ..Default::default() }
    }

    /// Starts a subscription from `"latest"` at the checkpoint of `page`, less the time since its request. The stream of
    /// `page` began later than that, so a new one must follow. Returns whether it has done so.
    fn try_start_latest(&mut self, page: &OutcomePage) -> bool {
        let checkpoint_time_ms = page.checkpoint_time_ms.filter(|&time_ms| time_ms > 0);
        let Some((requested_at, time_ms)) = self.latest_requested_at.zip(checkpoint_time_ms) else { return false };
        let start_ms = time_ms.saturating_sub((requested_at.elapsed() + LATEST_MARGIN).as_millis() as u64);
        (self.cursor.checkpoint_time_ms, self.latest_requested_at) = (Some(start_ms), None);
        true
    }

    /// Returns the outcomes of `page` that have not passed before, or `None` if the subscription has not started.
    fn record_page(&mut self, executor: &str, page: OutcomePage) -> Option<Vec<StoredOutcome>> {
        if self.latest_requested_at.is_some() {
            return None;
        }
        let (mut outcomes, checkpoint_time_ms) = (page.outcomes, self.cursor.checkpoint_time_ms);
        outcomes.retain(|StoredOutcome { intent_key, time_ms, .. }| {
            let is_new =
                !precedes_checkpoint(*time_ms, checkpoint_time_ms) && !self.passed_times_ms.contains_key(intent_key);
            if is_new && self.passed_times_ms.len() < MAX_KEY_COUNT {
                self.passed_times_ms.insert(intent_key.clone(), *time_ms);
            }
            is_new
        });
        if page.checkpoint_time_ms > checkpoint_time_ms {
            self.passed_times_ms.retain(|_, time_ms| !precedes_checkpoint(*time_ms, page.checkpoint_time_ms));
        }
        let checkpoint_time_ms = checkpoint_time_ms.max(page.checkpoint_time_ms);
        self.cursor = GroupCursor { executor: executor.to_owned(), cursor: page.next_cursor, checkpoint_time_ms };
        Some(outcomes)
    }
}

fn precedes_checkpoint(time_ms: Option<u64>, checkpoint_time_ms: Option<u64>) -> bool {
    time_ms.unwrap_or(0) < checkpoint_time_ms.unwrap_or(0)
}

struct GroupReader {
    name: GroupId,
    routes: Arc<ArcSwap<Routes>>,
    token: Option<String>,
    position: GroupPosition,
    /// The open stream, and the time at which it opened or its checkpoint last rose.
    stream: Option<(ExecutorClient, OutcomeSubscription, Instant)>,
    /// The executors whose streams have failed since the last progress, and how many of them for good.
    failed_names: Vec<String>,
    rejection_count: usize,
}

impl GroupReader {
    /// Returns `None` once the group has left the cluster.
    async fn read_outcomes(&mut self) -> Option<Result<Vec<StoredOutcome>, ApiError>> {
        let mut backoff = ReconnectBackoff::default();
        loop {
            let executors = self.list_executors()?;
            let is_present = |(executor, ..): &(ExecutorClient, _, _)| executors.contains(executor);
            let Some(mut stream) = self.stream.take().filter(is_present).or_else(|| self.open_stream(&executors))
            else {
                self.failed_names.clear();
                self.rejection_count = 0;
                tokio::time::sleep(backoff.get_next_delay(&ErrorCode::Unreachable.with_message(""))).await;
                continue;
            };
            let (name, result) =
                (stream.0.get_name().to_owned(), timeout(PAGE_TIMEOUT, stream.1.try_read_page()).await);
            let report_timeout =
                |_| Err(ErrorCode::Unreachable.with_message(format_args!("no page in {PAGE_TIMEOUT:?}")));
            match result.unwrap_or_else(report_timeout) {
                Ok(page) if self.position.try_start_latest(&page) => {}
                Ok(page) => {
                    if page.checkpoint_time_ms.is_none()
                        || page.checkpoint_time_ms > self.position.cursor.checkpoint_time_ms
                    {
                        (stream.2, self.rejection_count) = (Instant::now(), 0);
                        self.failed_names.clear();
                    }
                    if stream.2.elapsed() < CHECKPOINT_TIMEOUT {
                        self.stream = Some(stream);
                    } else {
                        self.failed_names.push(name.clone());
                    }
                    if let Some(outcomes) = self.position.record_page(&name, page) {
                        return Some(Ok(outcomes));
                    }
                }
                Err(error) if error.has_code(ErrorCode::CursorInvalidated) && name == self.position.cursor.executor => {
                    self.position.cursor.executor.clear();
                }
                Err(error) => {
                    self.failed_names.push(name);
                    self.rejection_count += usize::from(!error.is_transient());
                    // A minority may merely lack the newest tokens.
                    if 2 * self.rejection_count > executors.len() {
                        return Some(Err(error));
                    }
                }
            }
        }
    }

    /// Returns the group's executors: the ready ones first, by their health and distance.
    fn list_executors(&self) -> Option<Vec<ExecutorClient>> {
        let routes = self.routes.load();
        let group = routes.groups.iter().find(|group| group.name == self.name)?;
        let mut indexes = group.driver.update_router(|router, _| router.list_ready_endpoints());
        indexes.extend(Vec::from_iter((0..group.executors.len()).filter(|index| !indexes.contains(index))));
        Some(indexes.into_iter().filter_map(|index| group.executors[index].clone().ok()).collect())
    }

    /// Prefers the executor of the cursor, which repeats nothing.
    fn open_stream(&self, executors: &[ExecutorClient]) -> Option<(ExecutorClient, OutcomeSubscription, Instant)> {
        let candidates =
            executors.iter().filter(|executor| !self.failed_names.iter().any(|name| name == executor.get_name()));
        let executor = candidates.min_by_key(|executor| executor.get_name() != self.position.cursor.executor)?;
        // Without a document, the seeds stand for all groups.
        let group = self.routes.load().document.is_some().then(|| self.name.to_string());
        let request =
            StreamOutcomesRequest { group, ..self.position.create_request(executor.get_name(), self.token.clone()) };
        Some((executor.clone(), executor.subscribe_matching_outcomes(request), Instant::now()))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ClusterPage {
    pub outcomes: Vec<StoredOutcome>,
    /// Resumes after this page, in any SDK.
    pub next_cursor: String,
    /// Every outcome of the cluster with an earlier time has passed. `None` until every group has caught up.
    pub checkpoint_time_ms: Option<u64>,
}

type ReadResult = (GroupReader, Option<Result<Vec<StoredOutcome>, ApiError>>);

/// See [`crate::Client::subscribe_outcomes`].
pub struct ClusterSubscription {
    routes: Arc<ArcSwap<Routes>>,
    token: Option<String>,
    /// As of the last returned page. `None` for a group whose subscription from `"latest"` has not started.
    cursors: BTreeMap<GroupId, Option<GroupCursor>>,
    requested_at: Instant,
    reading_groups: Vec<GroupId>,
    reads: FuturesUnordered<BoxFuture<'static, ReadResult>>,
    outcomes: Vec<StoredOutcome>,
    _client_tasks: Arc<JoinSet<()>>,
}

impl ClusterSubscription {
    pub(crate) fn new(
        routes: Arc<ArcSwap<Routes>>,
        client_tasks: Arc<JoinSet<()>>,
        cursor: &str,
        token: Option<&str>,
    ) -> Result<Self, ApiError> {
        let cursors = match cursor {
            "earliest" => BTreeMap::new(),
            "latest" => routes.load().groups.iter().map(|group| (group.name, None)).collect(),
            _ => serde_json::from_str(cursor).map_err(|_| {
                let expected = "\"earliest\", \"latest\" or the next_cursor of a cluster's subscription";
                ApiError::from_field("cursor", format_args!("{cursor:?}"), expected)
            })?,
        };
        let (token, reads) = (token.map(str::to_owned), FuturesUnordered::new());
        let (reading_groups, outcomes, requested_at) = (Vec::new(), Vec::new(), Instant::now());
        Ok(Self { routes, token, cursors, requested_at, reading_groups, reads, outcomes, _client_tasks: client_tasks })
    }

    /// Waits for the next page of any group, which may be empty. Dropping the future loses nothing.
    pub async fn read_page(&mut self) -> Result<ClusterPage, ApiError> {
        loop {
            self.start_new_readers();
            let (reader, result) = self.reads.next().await.expect("a cluster has a group");
            let Some(result) = result else {
                self.reading_groups.retain(|&name| name != reader.name);
                self.cursors.remove(&reader.name);
                continue;
            };
            let (name, cursor) = (reader.name, reader.position.cursor.clone());
            self.start_read(reader);
            self.outcomes.extend(result?);
            self.cursors.insert(name, Some(cursor));
            // A cursor that lacks a group would skip that group's outcomes until it is used.
            if self.cursors.values().all(Option::is_some) {
                let next_cursor = serde_json::to_string(&self.cursors).expect("a cursor is JSON");
                let (outcomes, checkpoint_time_ms) =
                    (std::mem::take(&mut self.outcomes), self.find_checkpoint_time_ms());
                return Ok(ClusterPage { outcomes, next_cursor, checkpoint_time_ms });
            }
        }
    }

    fn find_checkpoint_time_ms(&self) -> Option<u64> {
        self.cursors.values().map(|cursor| cursor.as_ref()?.checkpoint_time_ms).min().flatten()
    }

    /// A group that the cursor lacks is newer than it, so its earlier outcomes have passed in other groups.
    fn start_new_readers(&mut self) {
        let (routes, checkpoint_time_ms) = (self.routes.load_full(), self.find_checkpoint_time_ms());
        self.cursors.retain(|&name, _| {
            self.reading_groups.contains(&name) || routes.groups.iter().any(|group| group.name == name)
        });
        for name in routes.groups.iter().map(|group| group.name) {
            if self.reading_groups.contains(&name) {
                continue;
            }
            let cursor =
                self.cursors.entry(name).or_insert(Some(GroupCursor { checkpoint_time_ms, ..Default::default() }));
            let position = GroupPosition {
                latest_requested_at: cursor.is_none().then_some(self.requested_at),
                cursor: cursor.clone().unwrap_or_default(),
                ..Default::default()
            };
            let (routes, token) = (Arc::clone(&self.routes), self.token.clone());
            self.reading_groups.push(name);
            self.start_read(GroupReader {
                name,
                routes,
                token,
                position,
                stream: None,
                failed_names: Vec::new(),
                rejection_count: 0,
            });
        }
    }

    fn start_read(&mut self, mut reader: GroupReader) {
        self.reads.push(Box::pin(async move {
            let result = reader.read_outcomes().await;
            (reader, result)
        }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each outcome has its time as its key.
    fn record_page(
        position: &mut GroupPosition,
        executor: &str,
        times_ms: &[u64],
        checkpoint_time_ms: Option<u64>,
    ) -> Option<Vec<u64>> {
        let create_outcome = |&time_ms: &u64| StoredOutcome {
            intent_key: time_ms.to_string(),
            time_ms: Some(time_ms),
            ..Default::default()
        };
        let outcomes = times_ms.iter().map(create_outcome).collect();
        let page = OutcomePage { outcomes, next_cursor: "next".into(), checkpoint_time_ms, ..Default::default() };
        Some(position.record_page(executor, page)?.into_iter().filter_map(|outcome| outcome.time_ms).collect())
    }

    fn get_start(position: &GroupPosition, executor: &str) -> (String, Option<u64>) {
        let request = position.create_request(executor, None);
        (request.cursor.unwrap(), request.since_ms)
    }

    #[test]
    fn another_executor_is_read_from_the_checkpoint_without_the_keys_that_have_passed() {
        let position = &mut GroupPosition::default();
        assert_eq!(record_page(position, "a", &[1, 7, 3, 5], Some(5)), Some(vec![1, 7, 3, 5]));
        assert_eq!(position.passed_times_ms.len(), 2);
        assert_eq!(
            [get_start(position, "a"), get_start(position, "b")],
            [("next".into(), Some(5)), ("earliest".into(), Some(5))]
        );
        assert_eq!(record_page(position, "b", &[3, 6, 5, 8, 7], Some(4)), Some(vec![6, 8]));
        assert_eq!(get_start(position, "a"), ("earliest".into(), Some(5)));
    }

    #[test]
    fn subscription_from_the_latest_outcome_starts_before_its_request() {
        let latest_requested_at = Some(Instant::now() - Duration::from_secs(10));
        let position = &mut GroupPosition { latest_requested_at, ..Default::default() };
        let create_page = |checkpoint_time_ms| OutcomePage { checkpoint_time_ms, ..Default::default() };
        assert!(!position.try_start_latest(&create_page(None)) && !position.try_start_latest(&create_page(Some(0))));
        assert_eq!(record_page(position, "a", &[8], None), None);
        assert_eq!(get_start(position, "b"), ("latest".into(), None));
        assert!(position.try_start_latest(&create_page(Some(100_000))));
        let (cursor, since_ms) = get_start(position, "b");
        assert!(cursor == "earliest" && (Some(30_000)..=Some(89_000)).contains(&since_ms), "{cursor}, {since_ms:?}");
        assert_eq!(record_page(position, "b", &[9, 90_000], Some(100_000)), Some(vec![90_000]));
    }
}
