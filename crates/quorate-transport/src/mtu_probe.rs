//! Detects a path that silently drops full-size datagrams while the small heartbeats pass.
//!
//! A probe is the byte 0x03 and zeros up to the full size, and its reply is the byte 0x04. Neither is authenticated: a
//! forged reply only keeps the full size.

use quorate_wire::CONGESTION_DELAY_US;

const PROBE: u8 = 3;
pub const PROBE_REPLY: [u8; 1] = [4];
const PROBE_INTERVAL_US: u64 = 100_000;
const REPLY_TIMEOUT_US: u64 = 1_000_000;
/// The size that QUIC expects every path to carry.
pub const FALLBACK_DATAGRAM_BYTES: usize = 1200;

pub fn create_probe(byte_count: usize) -> Vec<u8> {
    std::iter::once(PROBE).chain(std::iter::repeat(0)).take(byte_count).collect()
}

pub fn is_probe(datagram: &[u8]) -> bool {
    datagram.first() == Some(&PROBE)
}

/// The probes to one peer.
#[derive(Default)]
pub struct MtuProbe {
    next_probe_us: u64,
    /// When the first probe after the last reply was sent.
    unanswered_since_us: Option<u64>,
    /// Only a reply clears it.
    pub is_full_size_lost: bool,
}

impl MtuProbe {
    /// Returns whether a probe is due, and then counts it as sent. A silent link proves nothing about its MTU, and
    /// nor does a full queue, which drops the large datagrams first.
    pub fn poll_probe(&mut self, now_us: u64, is_connected: bool, queue_delay_us: u64) -> bool {
        let is_due = is_connected && now_us >= self.next_probe_us;
        if is_due {
            self.next_probe_us = now_us + PROBE_INTERVAL_US;
            self.unanswered_since_us.get_or_insert(now_us);
        }
        if !is_connected || queue_delay_us > CONGESTION_DELAY_US {
            self.unanswered_since_us = None;
        }
        self.is_full_size_lost |=
            self.unanswered_since_us.is_some_and(|since_us| now_us >= since_us + REPLY_TIMEOUT_US);
        is_due
    }

    pub fn record_reply(&mut self) {
        (self.unanswered_since_us, self.is_full_size_lost) = (None, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probes_that_a_full_queue_drops_do_not_reduce_the_size() {
        for (queue_delay_us, is_lost) in [(0, true), (100_000, false)] {
            let mut probe = MtuProbe::default();
            for now_us in (0..2 * REPLY_TIMEOUT_US).step_by(10_000) {
                probe.poll_probe(now_us, true, queue_delay_us);
            }
            assert_eq!(probe.is_full_size_lost, is_lost, "queue_delay_us={queue_delay_us}");
        }
    }
}
