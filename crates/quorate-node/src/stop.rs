//! The emergency stop. The driver only stores it.

use std::io;
use std::sync::atomic::Ordering;

use quorate_membership::MAX_LEASE_US;
use quorate_wire::{BatchMessage, Message, StopId};

use crate::input::OperatorCommand;
use crate::{Driver, Node, RouterInput};

const POLL_INTERVAL_US: u64 = 2_000;

impl<D: Driver> Node<D> {
    /// Applies this executor's stop, and waits until the peers know of it, or for the length of a lease. Once this has
    /// returned on a majority, a peer that missed the stop sends nothing either. Returns whether the stop `id` is final.
    ///
    /// On an empty data directory that hears no quorum it takes effect, but fails with [`io::ErrorKind::ResourceBusy`]: the real
    /// directory may return, and no source would tell it.
    pub async fn stop(&self, id: Option<StopId>) -> io::Result<bool> {
        self.apply_stop(id).await?;
        self.wait_for_acknowledgements().await;
        if !self.start.is_disk_complete.load(Ordering::Relaxed)
            && self.get_view().working_disks.len() < self.cluster.get_quorum_size()
        {
            let message = "the stop is applied, but the data directory is empty or damaged, and too few peers know of it; repeat the stop after the recovery";
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
        }
        Ok(id.is_some() && self.get_view().final_stop == id)
    }

    /// Lifts this executor's stop. It fails with [`io::ErrorKind::ResourceBusy`] during the start, which may still adopt one.
    pub async fn resume(&self) -> io::Result<()> {
        if !self.is_ready() {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "an executor resumes only after its recovery"));
        }
        self.driver.store_stop(false)?;
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Resume, reply)).await;
        self.wait_for_acknowledgements().await;
        Ok(())
    }

    /// Stops this executor, and for some seconds lets it become a synced member without a source that has every refusal.
    pub async fn force_recovery(&self, id: Option<StopId>) -> io::Result<()> {
        self.apply_stop(id).await?;
        self.record_spending_override();
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Override, reply)).await;
        Ok(())
    }

    async fn apply_stop(&self, id: Option<StopId>) -> io::Result<()> {
        let is_recovering = !self.is_ready();
        self.driver.store_stop(true)?;
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Stop(id), reply)).await;
        if is_recovering {
            // Until the router knew of this command, the start could lift the stop as one that a rollback has brought back.
            self.driver.store_stop(true)?;
            self.driver.sync_log().await;
        }
        Ok(())
    }

    async fn wait_for_acknowledgements(&self) {
        let end_us = self.driver.get_monotonic_us() + MAX_LEASE_US;
        while self.get_view().acknowledged_stop != Some(self.driver.is_stopped())
            && self.driver.get_monotonic_us() < end_us
        {
            self.driver.sleep(POLL_INTERVAL_US).await;
        }
    }

    /// Returns whether a stop or the lack of a lease forbids sending to the ledger.
    pub fn is_submission_stopped(&self) -> bool {
        let view = self.view.load();
        let may_have_stopped = view.is_majority_stopped || self.driver.get_monotonic_us() >= view.lease_end_us;
        self.driver.is_stopped() || may_have_stopped
    }

    /// Returns whether the stop forbids sending `message`, because that could help an intent to land.
    pub(super) fn is_message_stopped(&self, message: &Message) -> bool {
        let is_batch_stopped = matches!(
            message,
            Message::Batch(
                BatchMessage::Requests { .. } | BatchMessage::CompactVotes { .. } | BatchMessage::Records { .. }
            )
        );
        (is_batch_stopped
            || matches!(message, Message::Request { .. } | Message::CompactVote { .. } | Message::Record { .. }))
            && self.driver.is_stopped()
    }
}
