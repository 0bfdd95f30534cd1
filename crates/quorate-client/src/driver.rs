//! The tasks that connect the router to sockets and to the clock.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::Poll;
use std::time::Duration;

use futures::Stream;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quorate_api::proto::{CallBatch, ServerState};
use quorate_api::{ApiError, ErrorCode};
use quorate_types::{ExecutorSet, Slot};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, Sleep};

use crate::batching::OutputPacer;
use crate::clocks::{WallClock, get_monotonic_us, read_clocks};
use crate::datagrams::{DatagramSession, DatagramSockets};
use crate::executor_client::{ExecutorClient, GrpcClient, ReconnectBackoff};
use crate::options::{BackupTransport, ClientOptions};
use crate::results::{ClientError, FinalAnswer, Observer};
use crate::router::{Event, Router, RouterSettings};

pub(crate) type Completion = oneshot::Sender<Result<FinalAnswer, ClientError>>;

const MAX_SLEEP_US: u64 = 3_600_000_000;

/// What may call for another read of the cluster document.
pub(crate) enum StreamEvent {
    Opened,
    State { document_version: u64 },
}

#[derive(Default)]
struct Sender {
    waker: AtomicWaker,
    /// Counts the endpoint's streams, so that the sender of an ended stream cannot take the next one's calls.
    generation: AtomicUsize,
    /// The open stream's connection, for other calls.
    connection: Mutex<Option<GrpcClient>>,
    /// It changes only under the router's lock, together with the link whose sequence numbers are its nonces.
    datagram_session: Mutex<Option<Arc<DatagramSession>>>,
}

/// Ends the sending half of a stream, which HTTP/2 runs in a task of its own, when the receiving half ends.
struct StreamGuard<'a>(&'a Sender);

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        self.0.generation.fetch_add(1, Relaxed);
        self.0.waker.wake();
        *self.0.connection.lock() = None;
    }
}

struct State {
    router: Router<Completion>,
    wall_clock: WallClock,
    pacer: OutputPacer,
    /// Whoever changes the router's timeout resets it, so the timer task runs only when a call is really overdue.
    timer: Pin<Box<Sleep>>,
    timer_at_us: u64,
}

pub(crate) struct Driver {
    state: Mutex<State>,
    senders: Vec<Sender>,
    backup_transport: BackupTransport,
    datagrams_queued: Notify,
    /// A copy of the router's, for reading without its lock.
    pin_slot: AtomicU64,
    pub observer: Option<Arc<dyn Observer>>,
    /// Signals that a stream has opened, ended or reported a new state.
    connections_changed: watch::Sender<()>,
    pub executor_names: std::sync::OnceLock<Vec<String>>,
}

impl Driver {
    pub fn new(options: &ClientOptions, endpoint_count: usize, connections_changed: watch::Sender<()>) -> Self {
        let settings = RouterSettings {
            regions: vec![String::new(); endpoint_count],
            home_region: None,
            max_in_flight_count: options.max_in_flight_count,
            seed: rand::random(),
        };
        Self {
            state: Mutex::new(State {
                router: Router::new(&settings),
                wall_clock: WallClock::new(read_clocks()),
                pacer: OutputPacer::default(),
                timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
                timer_at_us: 0,
            }),
            senders: (0..endpoint_count).map(|_| Sender::default()).collect(),
            backup_transport: options.backup_transport,
            datagrams_queued: Notify::new(),
            pin_slot: AtomicU64::new(0),
            observer: options.observer.clone(),
            connections_changed,
            executor_names: std::sync::OnceLock::new(),
        }
    }

    pub fn get_pin_slot(&self) -> Slot {
        self.pin_slot.load(Relaxed)
    }

    /// Returns the connections of the ready executors, the best first.
    pub fn list_connections(&self) -> Vec<GrpcClient> {
        let indexes = self.update_router(|router, _| router.list_ready_endpoints());
        indexes.into_iter().filter_map(|index| self.senders[index].connection.lock().clone()).collect()
    }

    /// Runs `operation` under the router's lock, and applies its effects outside the lock.
    pub fn update_router<T>(&self, operation: impl FnOnce(&mut Router<Completion>, u64) -> T) -> T {
        self.update_router_with_clock(|router, _, now_us| operation(router, now_us))
    }

    pub fn update_router_with_clock<T>(
        &self,
        operation: impl FnOnce(&mut Router<Completion>, &WallClock, u64) -> T,
    ) -> T {
        let mut guard = self.state.lock();
        let State { router, wall_clock, pacer, timer, timer_at_us } = &mut *guard;
        let reading = read_clocks();
        let now_us = reading.monotonic_us;
        let has_stepped = wall_clock.record_reading(reading);
        router.handle_clock_reading(wall_clock.find_offset_us(None), has_stepped, now_us);
        let result = operation(router, wall_clock, now_us);
        self.pin_slot.store(router.get_pin_slot(), Relaxed);
        let is_sending = (router.has_output() || pacer.find_timeout_us().is_some()) && pacer.try_send(now_us);
        let endpoints = if is_sending { router.take_endpoints_with_output() } else { ExecutorSet::EMPTY };
        let events = std::mem::take(&mut router.events);
        let timeouts_us = [router.poll_timeout(), pacer.find_timeout_us()];
        let timeout_us = timeouts_us.into_iter().flatten().fold(now_us + MAX_SLEEP_US, u64::min);
        if std::mem::replace(timer_at_us, timeout_us) != timeout_us || timer.is_elapsed() {
            timer.as_mut().reset(Instant::now() + Duration::from_micros(timeout_us.saturating_sub(now_us)));
        }
        if is_sending && router.has_datagrams() {
            self.datagrams_queued.notify_one();
        }
        drop(guard);
        endpoints.iter().for_each(|index| self.senders[index].waker.wake());
        events.into_iter().for_each(|event| self.deliver_event(event));
        result
    }

    fn deliver_event(&self, event: Event<Completion>) {
        match event {
            Event::Reply { context, endpoint_index, reply } => {
                self.observer.iter().for_each(|observer| observer.on_reply(context, endpoint_index, &reply));
            }
            Event::Provisional { context, provisional } => {
                self.observer.iter().for_each(|observer| observer.on_provisional(context, &provisional));
            }
            Event::Finish { context, completion, result } => {
                if let (Some(observer), Some(context)) = (&self.observer, context) {
                    observer.on_finish(context, &result);
                }
                if let Some(completion) = completion {
                    // The application may have dropped the future.
                    _ = completion.send(result);
                }
            }
        }
    }

    /// The timer serves extra copies, resends and pings. A first copy waits for it only behind the pacer, if no call follows.
    pub async fn run_timer(self: Arc<Self>) {
        loop {
            std::future::poll_fn(|context| self.state.lock().timer.as_mut().poll(context)).await;
            // After a stall of this thread, acknowledgements wait in the sockets. They are read first.
            tokio::task::yield_now().await;
            self.update_router(Router::handle_timer);
        }
    }

    /// Each datagram holds whatever is queued when this task runs.
    pub async fn send_datagrams(self: Arc<Self>, mut sockets: DatagramSockets) {
        let mut datagrams = Vec::new();
        loop {
            self.datagrams_queued.notified().await;
            // Taking datagrams has no effect that `update_router` would apply.
            let mut state = self.state.lock();
            for index in state.router.take_endpoints_with_datagrams().iter() {
                let Some(session) = &*self.senders[index].datagram_session.lock() else { continue };
                while let Some((sequence, batch)) = state.router.take_datagram(index) {
                    datagrams.push((index, session.clone(), sequence, batch));
                }
            }
            drop(state);
            for (index, session, sequence, batch) in datagrams.drain(..) {
                sockets.send_batch(index, &session, sequence, &batch);
            }
        }
    }

    /// Reports that an endpoint has no stream. Returns the error that its calls get.
    pub fn handle_stream_end(&self, index: usize, mut error: ApiError) -> ApiError {
        // The path stalled within a message, which a new connection cures.
        if error.has_code(ErrorCode::RequestTimeout) {
            error = ErrorCode::Unreachable.with_message(error.message);
        }
        self.state.lock().pacer.set_interval(index, 0);
        self.update_router(|router, now_us| router.handle_disconnected(index, error.clone(), now_us));
        self.connections_changed.send_replace(());
        error
    }

    pub async fn run_stream(
        self: &Arc<Self>,
        index: usize,
        executor: &ExecutorClient,
        backoff: &mut ReconnectBackoff,
        handle_event: impl Fn(StreamEvent),
    ) -> Result<std::convert::Infallible, ApiError> {
        let addresses = executor.resolve_addresses().await;
        // Datagrams go to the host's first IPv4 address, or else to its first.
        let address = addresses.iter().flatten().copied().min_by_key(SocketAddr::is_ipv6);
        let mut grpc_client = executor.connect_to(addresses).await?;
        let _guard = StreamGuard(&self.senders[index]);
        *self.senders[index].connection.lock() = Some(grpc_client.clone());
        let opened_at_us = get_monotonic_us();
        let mut replies = grpc_client.stream_intents(self.clone().create_call_stream(index)).await?.into_inner();
        let report_end = || ErrorCode::Unreachable.with_message("the executor ended the stream");
        let mut first_batch = replies.message().await?.ok_or_else(report_end)?;
        let hello = first_batch.hello.get_or_insert_default();
        self.executor_names.get_or_init(|| hello.executor_names.clone());
        if self.backup_transport == BackupTransport::Stream {
            hello.datagram_key.clear();
        }
        let session = DatagramSession::from_hello(hello, address).map(Arc::new);
        self.update_router(|router, now_us| {
            *self.senders[index].datagram_session.lock() = session;
            router.handle_connected(index, &first_batch, opened_at_us, now_us);
        });
        *backoff = ReconnectBackoff::default();
        self.connections_changed.send_replace(());
        let handle_state = |ServerState { document_version, .. }| handle_event(StreamEvent::State { document_version });
        handle_event(StreamEvent::Opened);
        first_batch.state.map(handle_state);
        loop {
            let batch = replies.message().await?.ok_or_else(report_end)?;
            batch.state.map(handle_state);
            let has_state = batch.state.is_some() && self.connections_changed.receiver_count() > 0;
            self.state.lock().pacer.set_interval(index, batch.batching_interval_us);
            self.update_router(|router, now_us| router.handle_replies(index, batch, now_us));
            if has_state {
                self.connections_changed.send_replace(());
            }
        }
    }

    /// Each message holds whatever is queued when HTTP/2 asks for one.
    fn create_call_stream(self: Arc<Self>, index: usize) -> impl Stream<Item = CallBatch> {
        let generation = self.senders[index].generation.load(Relaxed);
        futures::stream::poll_fn(move |context| {
            // Taking calls has no effect that `update_router` would apply.
            let router = &mut self.state.lock().router;
            let sender = &self.senders[index];
            if sender.generation.load(Relaxed) != generation {
                return Poll::Ready(None);
            }
            sender.waker.register(context.waker());
            router.take_batch(index, get_monotonic_us()).map_or(Poll::Pending, |batch| Poll::Ready(Some(batch)))
        })
    }
}
