//! A relay's stream to one executor of the owner, and that executor's health.

use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use prost::Message;
use quorate_api::limits::{MAX_BATCH_CALL_COUNT, MAX_INTENT_BYTES, MAX_MESSAGE_BYTES};
use quorate_api::proto::{CallBatch, ReplyBatch, ServerState};
use quorate_api::{ApiError, Call, ErrorCode};
use quorate_config::ForwardingTarget;
use quorate_types::Backoff;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::metadata::AsciiMetadataValue;

use super::Forwarder;
use super::channels::{create_request, wait_for_response};

/// Silence is counted in ticks, so that a stall of this process is none of the target.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(10);
/// A target has stalled after this long beyond its round trips. An SDK waits 20 ms longer for this executor.
const STALL_TIMEOUT: Duration = Duration::from_millis(40);
/// TCP, TLS and the first message take three round trips, and a ping may need a second one for a lost segment.
const CONNECT_ROUND_TRIP_COUNT: u32 = 3;
const PING_ROUND_TRIP_COUNT: u32 = 2;
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(50), Duration::from_millis(500));
/// No call has this tag.
pub(super) const PING_TAG: u64 = 0;

/// How suitable a link is for a call. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    Slow,
    WithoutQuorum,
    Stopped,
    /// Its first connection is about to open, so a call waits for it.
    Connecting,
    /// It is disconnected, recovering or stalled, and gets no call.
    Unavailable,
}

struct Connection {
    sender: UnboundedSender<CallBatch>,
    replies: BoxStream<'static, Result<ReplyBatch, ApiError>>,
    /// `None` before the first message.
    state: Option<ServerState>,
    /// The ticks since the first message or a response to a ping became due.
    silent_tick_count: Option<u32>,
    needs_ping: bool,
    batch: CallBatch,
    batch_bytes: usize,
}

pub(super) struct Link {
    pub target: ForwardingTarget,
    connection: Option<Connection>,
    failure_count: u32,
    next_connect_at: Instant,
    pub last_error: Option<ApiError>,
}

impl Link {
    pub fn new(target: ForwardingTarget) -> Self {
        Self { target, connection: None, failure_count: 0, next_connect_at: Instant::now(), last_error: None }
    }

    pub fn connect_if_due(&mut self, forwarder: &Forwarder, authorization: &AsciiMetadataValue, now: Instant) {
        if self.connection.is_some() || now < self.next_connect_at {
            return;
        }
        let (sender, receiver) = unbounded_channel();
        let request = create_request(UnboundedReceiverStream::new(receiver), authorization);
        let client = forwarder.create_exclusive_client(&self.target);
        let open_stream = async move { wait_for_response(client?.stream_intents(request)).await };
        self.connection = Some(Connection {
            sender,
            replies: open_stream.map_ok(|replies| replies.map_err(ApiError::from)).try_flatten_stream().boxed(),
            state: None,
            silent_tick_count: Some(0),
            needs_ping: false,
            batch: CallBatch::default(),
            batch_bytes: 0,
        });
    }

    pub fn get_health(&self) -> Health {
        let Some(connection) = &self.connection else { return Health::Unavailable };
        let round_trip_count = connection.state.map_or(CONNECT_ROUND_TRIP_COUNT, |_| PING_ROUND_TRIP_COUNT);
        let timeout = STALL_TIMEOUT + round_trip_count * self.target.round_trip;
        match connection.state {
            _ if connection.silent_tick_count.is_some_and(|count| count * TICK_INTERVAL > timeout) => {
                Health::Unavailable
            }
            None if self.failure_count == 0 => Health::Connecting,
            None | Some(ServerState { is_ready: false, .. }) => Health::Unavailable,
            Some(ServerState { is_stopped: true, .. }) => Health::Stopped,
            Some(ServerState { has_quorum: false, .. }) => Health::WithoutQuorum,
            Some(ServerState { is_slow: true, .. }) => Health::Slow,
            Some(_) => Health::Healthy,
        }
    }

    pub fn queue_call(&mut self, call: Call, is_backup: bool) {
        let connection = self.connection.as_mut().expect("only a connected link is selected");
        // A field's key and length take at most four bytes.
        connection.batch_bytes += call.encoded_len() + 4;
        connection.needs_ping = true;
        let batch = &mut connection.batch;
        if is_backup { &mut batch.backups } else { &mut batch.calls }.push(call);
        let has_room = batch.calls.len() + batch.backups.len() < MAX_BATCH_CALL_COUNT - 1
            && connection.batch_bytes < MAX_MESSAGE_BYTES - 2 * MAX_INTENT_BYTES;
        if !has_room {
            self.flush_calls();
        }
    }

    pub fn flush_calls(&mut self) {
        if let Some(connection) = self.connection.as_mut().filter(|connection| connection.batch_bytes > 0) {
            connection.batch_bytes = 0;
            // The end of the stream shows in its replies.
            _ = connection.sender.send(std::mem::take(&mut connection.batch));
        }
    }

    /// Pings a target that has not responded since it got a call, or that `has_waiting_calls`.
    pub fn handle_tick(&mut self, has_waiting_calls: bool) {
        let Some(connection) = &mut self.connection else { return };
        if let Some(tick_count) = &mut connection.silent_tick_count {
            *tick_count = tick_count.saturating_add(1);
        } else if connection.needs_ping || has_waiting_calls {
            connection.silent_tick_count = Some(1);
            let ping = Call { tag: PING_TAG, ..Call::default() };
            _ = connection.sender.send(CallBatch { calls: vec![ping], ..CallBatch::default() });
        }
    }

    /// Returns the next message, or `None` once the stream has ended.
    pub fn poll_replies(&mut self, context: &mut Context<'_>) -> Poll<Option<ReplyBatch>> {
        let Some(connection) = &mut self.connection else { return Poll::Pending };
        let report_end = || Err(ErrorCode::Unreachable.with_message("the stream has ended"));
        let result = ready!(connection.replies.poll_next_unpin(context)).unwrap_or_else(report_end);
        match result.and_then(|batch| check_hello(batch, &self.target)) {
            Ok(batch) => {
                // A target that no longer reads its stream can still send states.
                let response_count = batch.acknowledged_tags.len() + batch.waiting_tags.len() + batch.replies.len();
                if batch.hello.is_some() || response_count > 0 {
                    (connection.silent_tick_count, connection.needs_ping) = (None, false);
                }
                connection.state = batch.state.or(connection.state);
                (self.failure_count, self.last_error) = (0, None);
                Poll::Ready(Some(batch))
            }
            Err(error) => {
                self.next_connect_at = Instant::now() + RECONNECT_BACKOFF.compute_delay(self.failure_count);
                self.failure_count = self.failure_count.saturating_add(1);
                (self.connection, self.last_error) = (None, Some(error));
                Poll::Ready(None)
            }
        }
    }
}

/// An executor of another group at the target's address would forward the calls again, perhaps in a cycle.
fn check_hello(batch: ReplyBatch, target: &ForwardingTarget) -> Result<ReplyBatch, ApiError> {
    match batch.hello.as_ref().map(|hello| hello.executor_names.get(hello.executor_index as usize)) {
        Some(name) if name != Some(&target.name) => {
            Err(ErrorCode::Unreachable.with_message(format_args!("its address belongs to executor {name:?}")))
        }
        _ => Ok(batch),
    }
}
