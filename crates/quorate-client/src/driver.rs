//! The tasks that connect the router to sockets and to the clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::Stream;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quorate_api::proto::CallBatch;
use quorate_api::{ApiError, ErrorCode};
use quorate_types::Slot;
use tokio::sync::{Notify, watch};

use crate::executor_client::{ExecutorClient, wait_before_reconnect};
use crate::options::ClientOptions;
use crate::results::Observer;
use crate::router::{Notification, Router};

#[derive(Default)]
struct Sender {
    waker: AtomicWaker,
    /// Counts the endpoint's streams, so that the sender of an ended stream cannot take the next one's calls.
    generation: AtomicUsize,
}

/// Ends the sending half of a stream, which HTTP/2 runs in a task of its own, when the receiving half ends.
struct StreamGuard<'a>(&'a Sender);

impl Drop for StreamGuard<'_> {
    fn drop(&mut self) {
        self.0.generation.fetch_add(1, Relaxed);
        self.0.waker.wake();
    }
}

pub(crate) struct Driver {
    router: Mutex<Router>,
    senders: Vec<Sender>,
    timer_changed: Notify,
    /// A copy of the router's, for reading without its lock.
    pin_slot: AtomicU64,
    pub observer: Option<Arc<dyn Observer>>,
    /// Signals that a stream has opened, ended or reported a new state.
    pub connections_changed: watch::Sender<()>,
    pub executor_names: std::sync::OnceLock<Vec<String>>,
}

impl Driver {
    pub fn new(options: &ClientOptions) -> Self {
        // Many clients that each fire rarely must not all start with the same executor.
        let first_endpoint = rand::random_range(0..options.endpoints.len());
        Self {
            router: Mutex::new(Router::new(options, first_endpoint, Instant::now())),
            senders: options.endpoints.iter().map(|_| Sender::default()).collect(),
            timer_changed: Notify::new(),
            pin_slot: AtomicU64::new(0),
            observer: options.observer.clone(),
            connections_changed: watch::Sender::new(()),
            executor_names: std::sync::OnceLock::new(),
        }
    }

    pub fn get_pin_slot(&self) -> Slot {
        self.pin_slot.load(Relaxed)
    }

    /// Runs `operation` under the router's lock, and applies its effects outside the lock.
    pub fn update_router<T>(&self, operation: impl FnOnce(&mut Router, Instant) -> T) -> T {
        let mut router = self.router.lock();
        let result = operation(&mut router, Instant::now());
        self.pin_slot.store(router.pin_slot.unwrap_or(0), Relaxed);
        let effects = std::mem::take(&mut router.effects);
        drop(router);
        effects.endpoints_with_output.iter().for_each(|index| self.senders[index].waker.wake());
        if effects.is_timer_earlier {
            self.timer_changed.notify_one();
        }
        effects.notifications.into_iter().for_each(|notification| self.deliver_notification(notification));
        result
    }

    fn deliver_notification(&self, notification: Notification) {
        match notification {
            Notification::Reply { context, endpoint_index, reply } => {
                self.observer.iter().for_each(|observer| observer.on_reply(context, endpoint_index, &reply));
            }
            Notification::Finish { context, completion, result } => {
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

    /// The timer serves hedges, resends and pings. No first copy waits for it.
    pub async fn run_timer(self: Arc<Self>) {
        loop {
            let Some(due_at) = self.router.lock().get_timer() else {
                self.timer_changed.notified().await;
                continue;
            };
            if tokio::time::timeout_at(due_at.into(), self.timer_changed.notified()).await.is_err() {
                // After a stall of this thread, acknowledgements wait in the sockets. They are read first.
                tokio::task::yield_now().await;
                self.update_router(Router::handle_timer);
            }
        }
    }

    /// Keeps one stream to an endpoint open.
    pub async fn run_endpoint(self: Arc<Self>, index: usize, executor: ExecutorClient) {
        loop {
            let Err(error) = self.run_stream(index, &executor).await;
            let is_transient = error.is_transient();
            self.update_router(|router, now| router.handle_disconnected(index, error, now));
            self.connections_changed.send_replace(());
            wait_before_reconnect().await;
            if !is_transient {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        }
    }

    async fn run_stream(
        self: &Arc<Self>,
        index: usize,
        executor: &ExecutorClient,
    ) -> Result<std::convert::Infallible, ApiError> {
        let mut grpc_client = executor.connect().await?;
        let _guard = StreamGuard(&self.senders[index]);
        let opened_at = Instant::now();
        let mut replies = grpc_client.stream_intents(self.clone().create_call_stream(index)).await?.into_inner();
        let report_end = || ErrorCode::Unreachable.with_message("the executor ended the stream");
        let first_batch = replies.message().await?.ok_or_else(report_end)?;
        self.executor_names.get_or_init(|| first_batch.hello.unwrap_or_default().executor_names);
        let state = first_batch.state.unwrap_or_default();
        self.update_router(|router, now| router.handle_connected(index, state, now - opened_at, now));
        self.connections_changed.send_replace(());
        loop {
            let batch = replies.message().await?.ok_or_else(report_end)?;
            let has_state = batch.state.is_some();
            self.update_router(|router, now| router.handle_replies(index, batch, now));
            if has_state {
                self.connections_changed.send_replace(());
            }
        }
    }

    /// Each message holds whatever is queued when HTTP/2 asks for one.
    fn create_call_stream(self: Arc<Self>, index: usize) -> impl Stream<Item = CallBatch> {
        let generation = self.senders[index].generation.load(Relaxed);
        futures::stream::poll_fn(move |context| {
            self.update_router(|router, now| {
                let sender = &self.senders[index];
                if sender.generation.load(Relaxed) != generation {
                    return Poll::Ready(None);
                }
                sender.waker.register(context.waker());
                let calls = router.take_calls(index, now);
                if calls.is_empty() { Poll::Pending } else { Poll::Ready(Some(CallBatch { calls })) }
            })
        })
    }
}
