//! The emergency stop. The driver only stores it.

use std::io;

use super::{ControlInput, Driver, Node};
use crate::wire::Message;

/// A change waits at most this long for the peers to acknowledge it.
const ACKNOWLEDGEMENT_TIMEOUT_US: u64 = 1_000_000;
const POLL_INTERVAL_US: u64 = 2_000;

impl<D: Driver> Node<D> {
    /// Applies or lifts this executor's stop, and waits until the reachable peers know of it. Once this has returned on
    /// a majority, a peer that missed the stop sends nothing either.
    ///
    /// A resume fails with [`io::ErrorKind::ResourceBusy`] during the recovery, which may still adopt a peer's stop.
    pub async fn set_stopped(&self, is_stopped: bool) -> io::Result<()> {
        let is_recovering = !self.is_ready();
        if !is_stopped && is_recovering {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "an executor resumes only after its recovery"));
        }
        self.driver.store_stop(is_stopped)?;
        if is_recovering {
            // Until the control knows of this command, the recovery may lift the stop as that of an old disk.
            self.ask_control(ControlInput::NoteStopCommand).await;
            self.driver.store_stop(true)?;
            self.driver.sync_log().await;
        }
        let end_us = self.driver.get_monotonic_us() + ACKNOWLEDGEMENT_TIMEOUT_US;
        while self.get_view().acknowledged_stop != Some(self.driver.is_stopped())
            && self.driver.get_monotonic_us() < end_us
        {
            self.driver.sleep(POLL_INTERVAL_US).await;
        }
        Ok(())
    }

    /// Returns whether a stop forbids sending to the ledger.
    pub fn is_submission_stopped(&self) -> bool {
        self.driver.is_stopped() || self.view.load().is_majority_stopped
    }

    /// Returns whether the stop forbids sending `message`, because that could help an intent to land.
    pub(super) fn is_message_stopped(&self, message: &Message) -> bool {
        matches!(message, Message::Request { .. } | Message::CompactVote { .. } | Message::Record { .. })
            && self.driver.is_stopped()
    }
}
