//! A bot's connection to a cluster.

use std::cell::Cell;
use std::convert::identity;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use quorate_api::config::public_document::PublicDocument;
use quorate_api::limits::{DEFAULT_WINDOW_MS, MAX_WAIT_MS, MAX_WINDOW_MS};
use quorate_api::{ApiError, ErrorCode, Intent, Operation, check_intent_size, parse_intent_id};
use quorate_types::{Address, ExecutorSet, Slot};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::clocks::{MAX_BACKUP_LEAD_MS, compute_remaining_window_us};
use crate::discovery::Discovery;
use crate::driver::Completion;
use crate::executor_client::request_temporary_signer;
use crate::groups::{DocumentFollower, Routes};
use crate::options::{ClientOptions, MAX_TIMEOUT};
use crate::results::{ClientError, FinalAnswer, Statistics};
use crate::router::{NewCall, Router};
use crate::subscription::ClusterSubscription;

/// Once one executor is ready, `connect` waits at most this long in all for the others, to know the nearest.
const CONNECT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// A read fails if its reply takes this much longer than its wait.
const READ_MARGIN: Duration = Duration::from_secs(2);
/// The longest encoding of `triggered_at_ms`.
const MAX_TIME_FIELD_BYTES: usize = 11;

thread_local! {
    static ENCODING_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FireOptions {
    /// Passed to the observer.
    pub context: u64,
    /// The endpoint that gets the first copy if it is healthy. `None` selects one of the nearest.
    pub first_endpoint: Option<usize>,
}

/// The values that every copy of a fired intent carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fired {
    /// If the intent names no slot, an executor replaces this one when it is stale.
    pub pinned_slot: Slot,
    /// On the cluster's clock.
    pub triggered_at_ms: u64,
    /// The endpoint of the first copy. `None` while no executor is ready: the intent waits for one.
    pub endpoint_index: Option<usize>,
}

/// One stream to each executor. Clones share the streams, which end with the last clone and the last open future.
#[derive(Clone)]
pub struct Client {
    routes: Arc<ArcSwap<Routes>>,
    executor_names: Arc<[String]>,
    timeout: Duration,
    tasks: Arc<JoinSet<()>>,
}

impl Client {
    /// Learns the executors from the seeds, starts the client's tasks on the current runtime, and waits until an executor
    /// is ready.
    pub async fn connect(options: ClientOptions) -> Result<Self, ClientError> {
        let (mut discovery, deadline) = (Discovery::new(&options)?, options.compute_deadline());
        discovery.wait_for_document(deadline).await?;
        let (routes, (connections_changed, mut changes)) = (Arc::new(ArcSwap::default()), watch::channel(()));
        let mut tasks = JoinSet::new();
        tasks.spawn(DocumentFollower::start(discovery, Arc::clone(&routes), connections_changed).run_continuously());
        let grace_ends_at = deadline.min(Instant::now() + CONNECT_GRACE_PERIOD);
        loop {
            let (now, groups) = (Instant::now(), routes.load().groups.clone());
            let get_states = |test: fn(&Router<Completion>) -> bool| {
                groups.iter().map(move |group| group.driver.update_router(|router, _| test(router)))
            };
            let is_settled = now >= grace_ends_at || get_states(Router::has_tried_all_endpoints).all(identity);
            if is_settled && get_states(Router::has_ready_endpoint).any(identity) {
                let names = groups[0].driver.executor_names.get().expect("the document or a stream has them");
                let (executor_names, timeout) = (names.as_slice().into(), options.timeout.min(MAX_TIMEOUT));
                return Ok(Self { routes, executor_names, timeout, tasks: Arc::new(tasks) });
            }
            if now >= deadline || get_states(Router::has_permanent_error).all(identity) {
                let endpoints = ExecutorSet::from_count(groups[0].executors.len());
                return Err(groups[0]
                    .driver
                    .update_router(|router, _| router.explain_unavailability(endpoints))
                    .into());
            }
            let wake_at = if now < grace_ends_at { grace_ends_at } else { deadline };
            _ = tokio::time::timeout_at(wake_at, changes.changed()).await;
        }
    }

    /// Returns the default pin: the newest slot that the fastest quorum holds.
    pub fn get_pin_slot(&self) -> Slot {
        self.routes.load().get_pin_slot()
    }

    /// Returns the highest version of the cluster document that the client has verified.
    pub fn get_document(&self) -> Option<Arc<PublicDocument>> {
        self.routes.load().document.clone()
    }

    /// Returns the first group's executors in the order of the indexes in an answer's `voters`.
    pub fn get_executor_names(&self) -> &[String] {
        &self.executor_names
    }

    /// As [`Self::get_executor_names`], for the group that owns `intent_id`.
    pub fn list_owner_names(&self, intent_id: &str) -> Vec<String> {
        self.routes.load().find_driver(intent_id).executor_names.get().cloned().unwrap_or_default()
    }

    pub fn get_statistics(&self) -> Statistics {
        self.routes.load().drivers.iter().map(|driver| driver.update_router(|router, _| router.statistics)).sum()
    }

    /// Returns the indexes of the connected endpoints that datagrams do not reach. Their backups go on the stream. The
    /// indexes of a group follow those of the earlier groups.
    pub fn list_blocked_endpoints(&self) -> Vec<usize> {
        let (mut indexes, mut first_index) = (Vec::new(), 0);
        for group in &self.routes.load().groups {
            let blocked = group.driver.update_router(|router, _| router.list_blocked_endpoints());
            indexes.extend(blocked.into_iter().map(|index| first_index + index));
            first_index += group.executors.len();
        }
        indexes
    }

    /// Follows the outcomes of the whole cluster, whichever executors are up. `cursor` is `"earliest"`, `"latest"`, or the
    /// `next_cursor` of a page of such a subscription. With `token`, only the outcomes of that API token pass.
    pub fn subscribe_outcomes(&self, cursor: &str, token: Option<&str>) -> Result<ClusterSubscription, ApiError> {
        ClusterSubscription::new(Arc::clone(&self.routes), Arc::clone(&self.tasks), cursor, token)
    }

    /// Sends `intent` at once, and returns a future of its final answer. Dropping the future does not cancel it.
    pub fn submit(&self, intent: &Intent) -> impl Future<Output = Result<FinalAnswer, ClientError>> + use<> {
        self.submit_with(intent, FireOptions::default())
    }

    pub fn submit_with(
        &self,
        intent: &Intent,
        options: FireOptions,
    ) -> impl Future<Output = Result<FinalAnswer, ClientError>> + use<> {
        let (completion, receiver) = oneshot::channel();
        self.clone().wait_for_result(self.start_intent(intent, options, Some(completion)).map(|_| receiver))
    }

    /// Sends `intent` from any thread, without blocking. The result goes to the observer, unless this call fails.
    pub fn fire(&self, intent: &Intent, options: FireOptions) -> Result<Fired, ClientError> {
        Ok(self.start_intent(intent, options, None)?)
    }

    /// Returns the final answer for an id without starting it. An id that no executor has started is refused for good,
    /// with the reason `not_started`. A bot calls this after a crash, or after [`ClientError::InDoubt`].
    pub fn settle(&self, intent_id: &str) -> impl Future<Output = Result<FinalAnswer, ClientError>> + use<> {
        let call = NewCall::new(Operation::SettleIntentId(intent_id.to_owned()), 0, convert_to_us(self.timeout));
        self.clone().wait_for_result(self.start_id_call(intent_id, call))
    }

    /// Returns the address of the key that executors derive for `intent_id`. The intent may name it as a signer.
    pub async fn get_temporary_signer(&self, intent_id: &str) -> Result<Address, ApiError> {
        let mut result = Err(ErrorCode::Unreachable.with_message("no ready executor has answered"));
        let connections = self.routes.load().find_driver(intent_id).list_connections();
        for connection in connections {
            let reply = tokio::time::timeout(READ_MARGIN, request_temporary_signer(connection, intent_id)).await;
            result = reply.unwrap_or(result);
            if !result.as_ref().is_err_and(ApiError::is_transient) {
                break;
            }
        }
        result
    }

    /// Reads an intent from the nearest executor, which waits at most `wait` for a final answer. An id of which a
    /// quorum has no record gives the error `unknown_intent`.
    pub fn get_intent(
        &self,
        intent_id: &str,
        wait: Duration,
    ) -> impl Future<Output = Result<FinalAnswer, ClientError>> + use<> {
        self.clone().wait_for_result(self.start_read(None, intent_id, wait))
    }

    /// Reads an intent from one executor and from no other. `endpoint_index` counts the seeds and then the other
    /// executors; with several groups, it counts the executors of the id's group.
    pub fn get_intent_at(
        &self,
        endpoint_index: usize,
        intent_id: &str,
        wait: Duration,
    ) -> impl Future<Output = Result<FinalAnswer, ClientError>> + use<> {
        self.clone().wait_for_result(self.start_read(Some(endpoint_index), intent_id, wait))
    }

    /// Fixes the time and the pin, so that every copy is the same request.
    fn start_intent(
        &self,
        intent: &Intent,
        options: FireOptions,
        completion: Option<Completion>,
    ) -> Result<Fired, ApiError> {
        let bound_slot = parse_intent_id(&intent.intent_id)?;
        let named_slot = intent.pinned_slot.or(bound_slot);
        let routes = self.routes.load();
        let driver = routes.find_driver(&intent.intent_id);
        let pinned_slot = named_slot.unwrap_or_else(|| routes.get_pin_slot());
        let mut bytes = ENCODING_BUFFER.take();
        bytes.clear();
        intent.encode_with_time(None, &mut bytes);
        check_intent_size(bytes.len() + MAX_TIME_FIELD_BYTES)?;
        let result = driver.update_router_with_clock(|router, wall_clock, now_us| {
            let unix_time_us = now_us.saturating_add_signed(wall_clock.find_offset_us(intent.triggered_at_ms));
            let local_time_ms = intent.triggered_at_ms.unwrap_or(unix_time_us / 1_000);
            let age_us = unix_time_us.saturating_sub(local_time_ms.saturating_mul(1_000));
            let correction_ms = router.get_clock_correction_ms(unix_time_us - age_us, now_us as i64 - age_us as i64);
            let triggered_at_ms = local_time_ms.saturating_add_signed(correction_ms);
            Intent::append_trigger_time(triggered_at_ms, &mut bytes);
            let deadline_us = now_us + compute_remaining_window_us(intent.window_ms, local_time_ms, unix_time_us);
            let call = NewCall {
                default_pin_slot: named_slot.is_none().then_some(pinned_slot),
                pinned_slot: Some(pinned_slot).filter(|&slot| bound_slot.is_none_or(|bound_slot| bound_slot == slot)),
                allows_backups: local_time_ms <= unix_time_us / 1_000 + MAX_BACKUP_LEAD_MS
                    && intent.window_ms <= MAX_WINDOW_MS,
                endpoint_index: options.first_endpoint,
                context: driver.observer.is_some().then_some(options.context),
                completion,
                ..NewCall::new(
                    Operation::Submit(Bytes::copy_from_slice(&bytes)),
                    deadline_us,
                    convert_to_us(self.timeout),
                )
            };
            Ok(Fired { pinned_slot, triggered_at_ms, endpoint_index: router.start_call(call, now_us)? })
        });
        ENCODING_BUFFER.set(bytes);
        result
    }

    fn start_read(&self, endpoint_index: Option<usize>, intent_id: &str, wait: Duration) -> Result<Receiver, ApiError> {
        let wait = wait.min(Duration::from_millis(MAX_WAIT_MS.into()));
        let call = NewCall::new(Operation::GetIntentId(intent_id.to_owned()), 0, convert_to_us(wait + READ_MARGIN));
        self.start_id_call(intent_id, NewCall { wait_ms: Some(wait.as_millis() as u32), endpoint_index, ..call })
    }

    /// The call is hedged like an intent with the default window.
    fn start_id_call(&self, intent_id: &str, call: NewCall<Completion>) -> Result<Receiver, ApiError> {
        parse_intent_id(intent_id)?;
        let (completion, receiver) = oneshot::channel();
        self.routes.load().find_driver(intent_id).update_router(|router, now_us| {
            let deadline_us = now_us + u64::from(DEFAULT_WINDOW_MS) * 1_000;
            router.start_call(NewCall { deadline_us, completion: Some(completion), ..call }, now_us)
        })?;
        Ok(receiver)
    }

    /// Takes `self`, so that the streams stay open for as long as the future exists.
    async fn wait_for_result(self, receiver: Result<Receiver, ApiError>) -> Result<FinalAnswer, ClientError> {
        receiver?.await.expect("the router finishes every call, and this future keeps it alive")
    }
}

type Receiver = oneshot::Receiver<Result<FinalAnswer, ClientError>>;

fn convert_to_us(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}
