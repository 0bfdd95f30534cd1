//! The emergency stop. The driver only stores it.

use std::io;
use std::sync::atomic::Ordering;

use quorate_membership::MAX_LEASE_US;
use quorate_wire::{BatchMessage, ClusterVersion, Message, StopId};

use crate::input::OperatorCommand;
use crate::{Driver, Node, RouterInput};

const POLL_INTERVAL_US: u64 = 2_000;
/// Every JSON parser keeps a number of this size exact.
const MAX_RESUME_NONCE: u64 = (1 << 53) - 1;
/// From this version on, every resume needs a nonce.
const NONCE_VERSION: ClusterVersion = ClusterVersion(9);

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
        let Some(id) = id else { return Ok(false) };
        Ok(self.call_tracker(move |tracker, _| tracker.was_stop_final(id)).await)
    }

    /// Returns whether a resume has ended the stop `id`, which can therefore never become final.
    pub async fn is_stop_revoked(&self, id: StopId) -> bool {
        self.call_tracker(move |tracker, _| tracker.get_persistent_state().stops.is_revoked(id)).await
    }

    /// Returns the value with which [`Self::resume`] ends the stops that have arrived so far, and no later one.
    /// The second value is for how many microseconds no stop has begun here. A resume that was issued before that must fail.
    pub async fn read_resume_nonce(&self) -> (u64, u64) {
        let _guard = self.stop_lock.lock().await;
        let nonce = self.query_resume_nonce().await;
        let stop_us = self.call_tracker(|tracker, _| tracker.get_newest_stop_us()).await;
        (nonce, stop_us.map_or(0, |stop_us| self.driver.get_monotonic_us().saturating_sub(stop_us)))
    }

    async fn query_resume_nonce(&self) -> u64 {
        self.call_tracker(|tracker, _| tracker.get_resume_nonce()).await & MAX_RESUME_NONCE
    }

    /// Lifts this executor's stop. It fails with [`io::ErrorKind::ResourceBusy`] during the start, which may still adopt one, and
    /// with [`io::ErrorKind::InvalidInput`] unless `nonce` is current. Clients of cluster version 8 send none.
    pub async fn resume(&self, nonce: Option<u64>) -> io::Result<()> {
        if !self.is_ready() {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "an executor resumes only after its recovery"));
        }
        let guard = self.stop_lock.lock().await;
        let error = match nonce {
            Some(nonce) if nonce != self.query_resume_nonce().await => Some(format!(
                "resume_nonce={nonce} is outdated: a stop has arrived, or the executor has restarted, since it was read"
            )),
            None if self.get_versions().active >= NONCE_VERSION => {
                Some("resume_nonce is missing; read it with GET /v1/stop, or update the client".to_owned())
            }
            _ => None,
        };
        if let Some(message) = error {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        // The lock delays every stop, so an executor that is running must not wait for its disk here.
        if self.driver.is_stopped() {
            self.driver.store_stop(false)?;
        }
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Resume, reply)).await;
        drop(guard);
        self.wait_for_acknowledgements().await;
        Ok(())
    }

    /// Stops this executor, and for some seconds lets it become a synced member without a source that has every refusal.
    /// With `accepts_older_document`, it also stops waiting for a document that a marker names.
    pub async fn force_recovery(&self, id: Option<StopId>, accepts_older_document: bool) -> io::Result<()> {
        self.apply_stop(id).await?;
        self.record_spending_override();
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Override { accepts_older_document }, reply))
            .await;
        Ok(())
    }

    async fn apply_stop(&self, id: Option<StopId>) -> io::Result<()> {
        let guard = self.stop_lock.lock().await;
        let is_recovering = !self.is_ready();
        self.driver.store_stop(true)?;
        self.query_router(|reply| RouterInput::Command(OperatorCommand::Stop(id), reply)).await;
        if is_recovering {
            // Until the router knew of this command, the start could lift the stop as one that a rollback has brought back.
            self.driver.store_stop(true)?;
            drop(guard);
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
