//! Counts the packets of the links between regions that bots emulate themselves, by the emulator's rules.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use quorate_cluster::NetworkCounters;
use quorate_cluster::emulator::wire_size::{MAX_SEGMENT_BYTES, SEGMENT_HEADER_BYTES, measure_datagram};

/// The totals of one thread.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct TrafficCounter {
    packet_count: AtomicU64,
    byte_count: AtomicU64,
}

impl TrafficCounter {
    fn count_packets(&self, packet_count: usize, byte_count: usize) {
        self.packet_count.fetch_add(packet_count as u64, Relaxed);
        self.byte_count.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn count_datagram(&self, payload_bytes: usize) {
        let (packet_count, byte_count) = measure_datagram(payload_bytes);
        self.count_packets(packet_count, byte_count);
    }

    pub fn add_totals(&self, totals: &mut NetworkCounters) {
        let (packet_count, byte_count) = (self.packet_count.load(Relaxed), self.byte_count.load(Relaxed));
        totals.packet_count += packet_count;
        totals.inter_region_packet_count += packet_count;
        totals.inter_region_bytes += byte_count;
        totals.inter_region_client_bytes += byte_count;
    }
}

/// Counts one direction of a TCP connection, and an acknowledgement for every second segment.
#[derive(Clone)]
pub(super) struct SegmentCounter {
    totals: Arc<TrafficCounter>,
    unacknowledged_count: usize,
}

impl SegmentCounter {
    pub fn new(totals: Arc<TrafficCounter>) -> Self {
        Self { totals, unacknowledged_count: 0 }
    }

    pub fn count_bytes(&mut self, payload_bytes: usize) {
        let segment_count = payload_bytes.div_ceil(MAX_SEGMENT_BYTES);
        self.unacknowledged_count += segment_count;
        let packet_count = segment_count + self.unacknowledged_count / 2;
        self.unacknowledged_count %= 2;
        self.totals.count_packets(packet_count, payload_bytes + packet_count * SEGMENT_HEADER_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_and_acknowledgements_are_counted() {
        let (counter, mut totals) = (Arc::<TrafficCounter>::default(), NetworkCounters::default());
        let mut segments = SegmentCounter::new(counter.clone());
        [10, 3_000].into_iter().for_each(|payload_bytes| segments.count_bytes(payload_bytes));
        counter.count_datagram(100);
        counter.add_totals(&mut totals);
        assert_eq!((totals.packet_count, totals.inter_region_client_bytes), (4 + 2 + 1, 3_010 + 6 * 52 + 128));
    }
}
