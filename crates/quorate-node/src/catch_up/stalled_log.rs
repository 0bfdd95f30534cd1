//! Ends an executor whose log is too slow to serve a recovery. It cannot vote in time, and for as long as it looks active,
//! that recovery needs one more source.

use std::io;

use crate::{Driver, Node};

/// The requester times out before a log with this backlog has synced, and each of its attempts would hold a connection.
const MAX_LOG_BACKLOG_US: u64 = 5_000_000;
/// A longer sync may come too late for the requester.
const MAX_SYNC_US: u64 = 4_000_000;
/// The executor exits once requests have kept arriving for this long without a timely sync.
const FATAL_STALL_US: u64 = 30_000_000;
/// A requester repeats its attempt sooner than this. After a longer interval it had finished, or this process was paused.
const MAX_REQUEST_INTERVAL_US: u64 = 10_000_000;

impl<D: Driver> Node<D> {
    /// Syncs the log for a recovering peer. After [`io::ErrorKind::ResourceBusy`] the driver ends the process.
    pub(super) async fn sync_log_for_peer(&self) -> io::Result<()> {
        let now_us = self.driver.get_monotonic_us();
        let first_us = {
            let mut times_us = self.unserved_request_times_us.lock();
            let recent = times_us.filter(|&(_, last_us)| now_us <= last_us + MAX_REQUEST_INTERVAL_US);
            times_us.insert((recent.map_or(now_us, |(first_us, _)| first_us), now_us)).0
        };
        let (stall_us, backlog_us) = (now_us.saturating_sub(first_us), self.driver.get_log_backlog_us());
        // The exit helps only if a quorum of the others can then start, whether they are active or recovering.
        let has_sources = self.get_view().working_disks.len() >= self.cluster.get_quorum_size();
        let is_fatal = stall_us > FATAL_STALL_US && self.is_ready() && has_sources;
        if is_fatal || backlog_us > MAX_LOG_BACKLOG_US {
            let kind = if is_fatal { io::ErrorKind::ResourceBusy } else { io::ErrorKind::Other };
            let message = format!("this executor's log has stalled: backlog_us={backlog_us}, stall_us={stall_us}");
            return Err(io::Error::new(kind, message));
        }
        self.driver.sync_log().await;
        if self.driver.get_monotonic_us() <= now_us + MAX_SYNC_US {
            *self.unserved_request_times_us.lock() = None;
        }
        Ok(())
    }
}
