//! Asks executors for the public part of the cluster document. No request here carries the token.

use std::collections::HashSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use quorate_api::config::Endpoint;
use quorate_api::config::public_document::{AuthorityKey, PublicDocument, SignedPublicDocument};
use quorate_api::{ApiError, ErrorCode};
use quorate_types::{GroupId, MAX_EXECUTOR_COUNT};
use tokio::time::Instant;

use crate::directory::{ClusterReply, Directory, Target};
use crate::executor_client::{ExecutorClient, ReconnectBackoff};
use crate::options::ClientOptions;

/// Once a majority of the asked endpoints has replied, a search waits at most this long for the others.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

/// `None` stands for a reply without a valid document.
type QueryResult = Result<Option<ClusterReply>, ApiError>;

pub(crate) struct Discovery {
    pub directory: Directory,
    pub options: ClientOptions,
    keys: Vec<AuthorityKey>,
    queries: FuturesUnordered<BoxFuture<'static, (String, QueryResult)>>,
    /// Those of `queries`.
    open_urls: HashSet<String>,
}

impl Discovery {
    pub fn new(options: &ClientOptions) -> Result<Self, ApiError> {
        let seed_count = options.endpoints.len();
        if !(1..=MAX_EXECUTOR_COUNT).contains(&seed_count) {
            let expected = format_args!("1 to {MAX_EXECUTOR_COUNT}");
            return Err(ApiError::from_field("number of endpoints", seed_count, expected));
        }
        Self::with_any_seed_count(options)
    }

    /// A command also has the executors' earlier URLs as seeds.
    fn with_any_seed_count(options: &ClientOptions) -> Result<Self, ApiError> {
        ExecutorClient::list_from_options(options)?;
        Ok(Self {
            directory: Directory::new(options.endpoints.clone()),
            keys: options.ca_pem.as_deref().map(AuthorityKey::list_from_pem).unwrap_or_default(),
            options: options.clone(),
            queries: FuturesUnordered::new(),
            open_urls: HashSet::new(),
        })
    }

    /// Asks all seeds, and repeats that until one has replied or `deadline` has passed. If no reply has a valid
    /// document, the seeds remain the cluster for good.
    pub async fn wait_for_document(&mut self, deadline: Instant) -> Result<(), ApiError> {
        let mut backoff = ReconnectBackoff::default();
        loop {
            let Err(error) = self.search_document(deadline).await else {
                if self.directory.get_document().is_none() {
                    self.keys.clear();
                    self.queries.clear();
                }
                return Ok(());
            };
            tokio::time::sleep_until(deadline.min(Instant::now() + backoff.get_next_delay(&error))).await;
            if Instant::now() >= deadline {
                return Err(error);
            }
        }
    }

    /// Asks all seeds, and then the new executors of each seed's group. Fails if none replies.
    ///
    /// A replaced machine may reply first, so no number of replies ends the search before the grace period.
    pub async fn search_document(&mut self, deadline: Instant) -> Result<(), ApiError> {
        if self.keys.is_empty() {
            return Ok(());
        }
        // The other half of the time is for the calls that follow.
        let (mut ends_at, mut reply_count) = (deadline - (deadline - Instant::now()) / 2, 0);
        let mut error = ErrorCode::Unreachable.with_message("no executor has answered");
        let (mut asked_urls, mut endpoints) = (HashSet::new(), self.options.endpoints.clone());
        loop {
            let new_endpoints = endpoints.iter().filter(|endpoint| asked_urls.insert(endpoint.url.clone()));
            new_endpoints.for_each(|endpoint| self.start_query(endpoint));
            if 2 * reply_count > asked_urls.len() {
                ends_at = ends_at.min(Instant::now() + GRACE_PERIOD);
            }
            match tokio::time::timeout_at(if reply_count > 0 { ends_at } else { deadline }, self.finish_query()).await {
                Ok(Some(Ok(()))) => reply_count += 1,
                Ok(Some(Err(cause))) => error = cause,
                Ok(None) | Err(_) => return if reply_count > 0 { Ok(()) } else { Err(error) },
            }
            endpoints = self.list_endpoints_beside_seeds();
        }
    }

    /// Returns the executors of the groups of the seeds, apart from those whose seed may still reply.
    fn list_endpoints_beside_seeds(&self) -> Vec<Endpoint> {
        let find_seed = |endpoint: &Endpoint| self.options.endpoints.iter().find(|seed| seed.name == endpoint.name);
        let groups = self.directory.list_groups().into_iter().map(|(_, targets)| targets);
        let groups = groups.filter(|targets| targets.iter().any(|target| find_seed(&target.endpoint).is_some()));
        let is_due = |endpoint: &Endpoint| find_seed(endpoint).is_none_or(|seed| !self.open_urls.contains(&seed.url));
        groups.flatten().map(|target| target.endpoint).filter(is_due).collect()
    }

    /// Does nothing while that URL has an open query.
    pub fn start_query(&mut self, endpoint: &Endpoint) {
        if self.keys.is_empty() || !self.open_urls.insert(endpoint.url.clone()) {
            return;
        }
        let (executor, keys, url) =
            (ExecutorClient::new(endpoint, &self.options), self.keys.clone(), endpoint.url.clone());
        self.queries.push(Box::pin(async move { (url, async { query_executor(&executor?, &keys).await }.await) }));
    }

    /// Waits for the next query to end, and records its reply. Returns `None` if there is no open query.
    pub async fn finish_query(&mut self) -> Option<Result<(), ApiError>> {
        let (url, result) = self.queries.next().await?;
        self.open_urls.remove(&url);
        Some(result.map(|reply| reply.into_iter().for_each(|reply| self.directory.record_reply(&url, reply))))
    }
}

async fn query_executor(executor: &ExecutorClient, keys: &[AuthorityKey]) -> QueryResult {
    let body = executor.fetch_public_document().await?;
    let Ok(signed) = serde_json::from_slice::<SignedPublicDocument>(&body) else { return Ok(None) };
    let document = keys.iter().find_map(|key| signed.verify(key).ok());
    let document = document.filter(|_| executor.can_be_machine(&signed.responder));
    Ok(document.map(|document| ClusterReply { document, responder: signed.responder }))
}

/// The executors of one group, in the order of the cluster document.
#[derive(Clone)]
pub struct ExecutorGroup {
    pub name: GroupId,
    pub executors: Vec<ExecutorClient>,
}

impl ExecutorGroup {
    /// Asks all of `options.endpoints` for the cluster document once, and returns the groups of its highest version.
    /// If none sends a valid one, those endpoints are the one group, and the document is `None`.
    pub async fn discover(options: &ClientOptions) -> Result<(Vec<Self>, Option<PublicDocument>), ApiError> {
        if options.endpoints.is_empty() {
            return Err(ApiError::from_field("number of endpoints", 0, "at least 1"));
        }
        let mut discovery = Discovery::with_any_seed_count(options)?;
        // Each call reports the failure of its own executor.
        _ = discovery.search_document(options.compute_deadline()).await;
        let create_group = |(name, targets): (GroupId, Vec<Target>)| {
            let executors = targets.iter().map(|target| ExecutorClient::from_target(target, options));
            Ok::<_, ApiError>(Self { name, executors: executors.collect::<Result<_, _>>()? })
        };
        let groups = discovery.directory.list_groups().into_iter().map(create_group).collect::<Result<_, _>>()?;
        Ok((groups, discovery.directory.get_document().map(|document| (**document).clone())))
    }
}
