//! The emergency stop. The driver only stores it.

use std::io;

use quorate_membership::MAX_LEASE_US;
use quorate_wire::{Message, View};

use crate::{Driver, Node, RouterInput};

const POLL_INTERVAL_US: u64 = 2_000;

impl<D: Driver> Node<D> {
    /// Applies or lifts this executor's stop, and waits until the peers know of it, or for the length of a lease. Once
    /// this has returned on a majority, a peer that missed the stop sends nothing either.
    ///
    /// A resume fails with [`io::ErrorKind::ResourceBusy`] during the recovery, which may still adopt a peer's stop. A stop
    /// takes effect, but fails in the same way, if another data directory may replace this one unnoticed.
    pub async fn set_stopped(&self, is_stopped: bool) -> io::Result<()> {
        let is_recovering = !self.is_ready();
        if !is_stopped && is_recovering {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "an executor resumes only after its recovery"));
        }
        self.driver.store_stop(is_stopped)?;
        let end_us = self.driver.get_monotonic_us() + MAX_LEASE_US;
        self.query_router(|reply| RouterInput::RecordStopCommand { is_stopped, reply }).await;
        if is_recovering {
            // Until the router knew of this command, the recovery could lift the stop as that of an old disk.
            self.driver.store_stop(true)?;
            self.driver.sync_log().await;
        }
        let is_settled =
            |view: View| view.acknowledged_stop == Some(self.driver.is_stopped()) && !view.may_be_temporary_disk;
        while !is_settled(self.get_view()) && self.driver.get_monotonic_us() < end_us {
            self.driver.sleep(POLL_INTERVAL_US).await;
        }
        if self.get_view().may_be_temporary_disk {
            let message = "the stop is applied, but the data directory is empty, damaged or a copy, and too few peers \
                           know of it; repeat the stop after the recovery";
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
        }
        Ok(())
    }

    /// Returns whether a stop, the lack of a lease or a second quorum forbids sending to the ledger.
    pub fn is_submission_stopped(&self) -> bool {
        let view = self.view.load();
        let may_have_stopped = view.is_majority_stopped || self.driver.get_monotonic_us() >= view.lease_end_us;
        self.driver.is_stopped() || may_have_stopped || view.has_second_quorum
    }

    /// Returns whether the stop forbids sending `message`, because that could help an intent to land.
    pub(super) fn is_message_stopped(&self, message: &Message) -> bool {
        matches!(message, Message::Request { .. } | Message::CompactVote { .. } | Message::Record { .. })
            && self.driver.is_stopped()
    }
}
