//! The datagrams to one executor, and whether they arrive.
//!
//! A *probe*, which is any datagram, goes out with each ping. The pong names the highest sequence number received.

use std::collections::VecDeque;

/// After this many pongs in a row without a probe, the port counts as blocked.
const MAX_LOST_PROBE_COUNT: u32 = 3;

pub(super) struct DatagramPath {
    /// Tags of the backups to send.
    pub outbox: VecDeque<u64>,
    /// A probe has arrived, and the port has not been blocked since. Otherwise backups go on the stream.
    pub is_open: bool,
    is_probe_queued: bool,
    last_sequence: u64,
    /// The sequence number of the oldest probe that no pong has confirmed. A ping can overtake its probe.
    awaited_sequence: u64,
    lost_probe_count: u32,
}

impl DatagramPath {
    pub fn new() -> Self {
        Self {
            outbox: VecDeque::new(),
            is_open: false,
            is_probe_queued: true,
            last_sequence: 0,
            awaited_sequence: 1,
            lost_probe_count: 0,
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.lost_probe_count >= MAX_LOST_PROBE_COUNT
    }

    pub fn queue_probe(&mut self) {
        self.is_probe_queued = true;
        if self.lost_probe_count == 0 {
            self.awaited_sequence = self.last_sequence + 1;
        }
    }

    /// Returns the sequence number of the next datagram, if it has backups or a probe is due.
    pub fn take_sequence(&mut self, has_backups: bool) -> Option<u64> {
        let is_needed = std::mem::take(&mut self.is_probe_queued) || has_backups;
        self.last_sequence += u64::from(is_needed);
        is_needed.then_some(self.last_sequence)
    }

    /// Returns whether to probe again at once.
    pub fn record_probe_result(&mut self, received_sequence: u64) -> bool {
        if received_sequence >= self.awaited_sequence {
            self.is_open = true;
            self.lost_probe_count = 0;
            return false;
        }
        self.lost_probe_count += 1;
        self.is_open &= !self.is_blocked();
        !self.is_blocked()
    }
}
