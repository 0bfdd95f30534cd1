//! The datagrams to one executor, and whether they arrive.
//!
//! A *probe*, which is any datagram, goes out with each ping. The pong names the highest sequence number received.

use std::collections::VecDeque;

/// After this many pongs in a row without a probe, backups go on the stream.
const MAX_LOST_PROBE_COUNT: u32 = 3;
/// On a short path those pongs can all overtake one delayed probe. The port counts as blocked only if a further pong,
/// this much later, also has none.
const CONFIRMATION_DELAY_US: u64 = 500_000;

pub(super) struct DatagramPath {
    /// Tags of the backups to send.
    pub outbox: VecDeque<u64>,
    /// A probe has arrived, and too few have been lost since. Otherwise backups go on the stream.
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
        self.lost_probe_count > MAX_LOST_PROBE_COUNT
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

    /// Returns the delay of the next probe, unless that is the next regular ping's.
    pub fn record_probe_result(&mut self, received_sequence: u64) -> Option<u64> {
        if received_sequence >= self.awaited_sequence {
            self.is_open = true;
            self.lost_probe_count = 0;
            return None;
        }
        self.lost_probe_count += 1;
        let is_uncertain = self.lost_probe_count < MAX_LOST_PROBE_COUNT;
        self.is_open &= is_uncertain;
        (!self.is_blocked()).then_some(if is_uncertain { 0 } else { CONFIRMATION_DELAY_US })
    }
}
