//! Ends a copy's transmission at its deadline or at the emergency stop. A transport retransmits by itself until then.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{SendFailure, Submission};

/// Holds the sender of all open permits, or `None` during a stop.
pub(super) struct SendGate(Mutex<Option<watch::Sender<()>>>);

/// Allows one copy to be in a transport. Its holder drops it only after the transport has finished with the copy.
pub(super) struct SendPermit {
    deadline: Instant,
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
        clock: &dyn Fn() -> u64,
    ) -> Result<SendPermit, SendFailure> {
        let cancellation = self.0.lock().as_ref().ok_or(SendFailure::NoConnection)?.subscribe();
        let now = Instant::now();
        let remaining_us = submission.deadline_us.checked_sub(clock()).ok_or(SendFailure::DeadlinePassed)?;
        Ok(SendPermit { deadline: now + Duration::from_micros(remaining_us), cancellation })
    }
}

impl SendPermit {
    /// Runs `transmission` until it ends. Returns `None` if the deadline or a stop comes first.
    pub async fn run_transmission<T>(&mut self, transmission: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.cancellation.changed() => None,
            () = tokio::time::sleep_until(self.deadline) => None,
            result = transmission => Some(result),
        }
    }
}
