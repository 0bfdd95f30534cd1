//! Ends a copy's transmission at its deadline or at the emergency stop. A transport retransmits by itself until then.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{SendFailure, Submission};

/// Holds the sender of all open permits, or `None` during a stop.
pub(super) struct SendGate(Mutex<Option<watch::Sender<()>>>);

/// The deadline of a transaction's newest offer, which applies to its earlier copies too. An offer's deadline is at most
/// the end of the send lease, and advances with each renewal.
#[derive(Clone)]
pub(super) struct SendDeadline(Arc<Mutex<Instant>>);

impl SendDeadline {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    /// Fails, and changes nothing, if the deadline of `submission` has passed.
    pub fn update_time(&self, submission: &Submission<'_>, clock: &dyn Fn() -> u64) -> Result<(), SendFailure> {
        let now = Instant::now();
        let remaining_us = submission.deadline_us.checked_sub(clock()).ok_or(SendFailure::DeadlinePassed)?;
        *self.0.lock() = now + Duration::from_micros(remaining_us);
        Ok(())
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.get_time().saturating_duration_since(Instant::now())
    }

    fn get_time(&self) -> Instant {
        *self.0.lock()
    }
}

/// Allows one copy to be in a transport. Its holder drops it only after the transport has finished with the copy.
pub(super) struct SendPermit {
    deadline: SendDeadline,
    cancellation: watch::Receiver<()>,
}

impl SendGate {
    pub fn new() -> Self {
        Self(Mutex::new(Some(watch::Sender::default())))
    }

    /// A stop returns once every permit has been dropped.
    pub fn set_stopped(&self, is_stopped: bool) {
        let mut state = self.0.lock();
        if !is_stopped {
            state.get_or_insert_default();
        } else if let Some(sender) = state.take() {
            drop(state);
            sender.send_replace(());
            futures::executor::block_on(sender.closed());
        }
    }

    pub fn issue_permit(
        &self,
        submission: &Submission<'_>,
        deadline: &SendDeadline,
        clock: &dyn Fn() -> u64,
    ) -> Result<SendPermit, SendFailure> {
        let cancellation = self.0.lock().as_ref().ok_or(SendFailure::NoConnection)?.subscribe();
        deadline.update_time(submission, clock)?;
        Ok(SendPermit { deadline: deadline.clone(), cancellation })
    }
}

impl SendPermit {
    pub fn get_remaining_time(&self) -> Duration {
        self.deadline.get_remaining_time()
    }

    /// Runs `transmission` until it ends. Returns `None` if the deadline or a stop comes first.
    pub async fn run_transmission<T>(&mut self, transmission: impl Future<Output = T>) -> Option<T> {
        let deadline = &self.deadline;
        let expiry = async {
            while deadline.get_time() > Instant::now() {
                tokio::time::sleep_until(deadline.get_time()).await;
            }
        };
        tokio::select! {
            biased;
            _ = self.cancellation.changed() => None,
            () = expiry => None,
            result = transmission => Some(result),
        }
    }
}
