//! The bytes in flight in one direction of a TCP connection, and when each is due. It performs no I/O.
//!
//! Each segment is lost independently. A lost segment is sent again one round trip after the next segment that gets
//! through (fast retransmit), or after two round trips if none follows (tail loss probe). A lost retransmission waits
//! for the retransmission timeout, which doubles each time. Bytes behind a lost segment wait for it. The congestion
//! window is not modelled.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use rand::Rng;

use crate::emulator::clock::{NS_PER_MS, NS_PER_S};
use crate::emulator::path::{Path, sample_loss};
use crate::emulator::plan::Conditions;
use crate::emulator::wire_size::{MAX_SEGMENT_BYTES, SEGMENT_HEADER_BYTES};

/// Linux adds this minimum to the round trip.
const MIN_RETRANSMISSION_TIMEOUT_NS: u64 = 200 * NS_PER_MS;
/// Bounds the stall at 100% loss, which must end some time after the loss does.
const MAX_RETRANSMISSION_STALL_NS: u64 = 3 * NS_PER_S;

struct Chunk {
    due_ns: u64,
    bytes: Bytes,
    /// For a lost segment that no later segment has revealed yet: the time from its retransmission to its delivery.
    pending_recovery_ns: Option<u64>,
}

/// The network as one write sees it.
pub struct Transit<'a> {
    pub path: &'a Path,
    pub conditions: &'a Conditions,
    pub round_trip_ns: u64,
    pub departure_ns: u64,
}

#[derive(Default)]
pub struct SegmentQueue {
    chunks: VecDeque<Chunk>,
    queued_bytes: usize,
    /// The due time of the last chunk that was delivered. Nothing behind it was due earlier.
    delivered_due_ns: u64,
}

impl SegmentQueue {
    /// Returns the memory that the queue holds.
    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes + self.chunks.len() * size_of::<Chunk>()
    }

    pub fn get_next_due_ns(&self) -> Option<u64> {
        self.chunks.front().map(|chunk| chunk.due_ns.max(self.delivered_due_ns))
    }

    /// Queues the bytes of one write, and returns its number of segments.
    pub fn push_bytes(&mut self, mut bytes: Bytes, transit: &Transit, random: &mut impl Rng) -> usize {
        let Transit { path, conditions, round_trip_ns, .. } = *transit;
        let segment_count = bytes.len().div_ceil(MAX_SEGMENT_BYTES);
        let wire_bytes = bytes.len() + segment_count * SEGMENT_HEADER_BYTES;
        path.count_packets(segment_count, wire_bytes);
        self.queued_bytes += bytes.len();
        let departure_ns = path.reserve_bandwidth(conditions, transit.departure_ns, wire_bytes);
        let delay_ns = path.sample_delay_ns(conditions, random);

        while !bytes.is_empty() {
            let lost_index = (0..bytes.len().div_ceil(MAX_SEGMENT_BYTES)).find(|_| sample_loss(conditions, random));
            let intact = bytes.split_to(lost_index.map_or(bytes.len(), |index| index * MAX_SEGMENT_BYTES));
            if !intact.is_empty() {
                self.reveal_losses(departure_ns + round_trip_ns);
                self.chunks.push_back(Chunk {
                    due_ns: departure_ns + delay_ns,
                    bytes: intact,
                    pending_recovery_ns: None,
                });
            }
            if lost_index.is_some() {
                let lost = bytes.split_to(bytes.len().min(MAX_SEGMENT_BYTES));
                let recovery_ns = sample_retransmission_stall_ns(lost.len(), transit, random) + delay_ns;
                let due_ns = departure_ns + 2 * round_trip_ns + recovery_ns;
                self.chunks.push_back(Chunk { due_ns, bytes: lost, pending_recovery_ns: Some(recovery_ns) });
            }
        }
        segment_count
    }

    /// Moves up the lost segments at the tail: the sender learns of them at `acknowledged_ns`.
    fn reveal_losses(&mut self, acknowledged_ns: u64) {
        for chunk in self.chunks.iter_mut().rev() {
            let Some(recovery_ns) = chunk.pending_recovery_ns.take() else { break };
            chunk.due_ns = chunk.due_ns.min(acknowledged_ns + recovery_ns);
        }
    }

    /// Returns the bytes that may be delivered at `now_ns`, in order.
    pub fn get_due_chunks(&self, now_ns: u64) -> impl Iterator<Item = &[u8]> {
        self.chunks.iter().take_while(move |chunk| chunk.due_ns <= now_ns).map(|chunk| &chunk.bytes[..])
    }

    /// Removes `byte_count` delivered bytes, and calls `on_chunk_delivered` with the due time of each whole chunk.
    pub fn consume_bytes(&mut self, mut byte_count: usize, mut on_chunk_delivered: impl FnMut(u64)) {
        self.queued_bytes -= byte_count;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.bytes.len() <= byte_count) {
            byte_count -= chunk.bytes.len();
            self.delivered_due_ns = self.delivered_due_ns.max(chunk.due_ns);
            on_chunk_delivered(self.delivered_due_ns);
        }
        if let Some(chunk) = self.chunks.front_mut() {
            chunk.bytes.advance(byte_count);
        }
    }
}

/// Counts the retransmissions of a lost segment, and returns the timeouts that those lost again add.
fn sample_retransmission_stall_ns(segment_bytes: usize, transit: &Transit, random: &mut impl Rng) -> u64 {
    let mut stall_ns = 0;
    let mut timeout_ns = transit.round_trip_ns + MIN_RETRANSMISSION_TIMEOUT_NS;
    loop {
        transit.path.count_drops(1);
        transit.path.count_packets(1, segment_bytes + SEGMENT_HEADER_BYTES);
        if stall_ns >= MAX_RETRANSMISSION_STALL_NS || !sample_loss(transit.conditions, random) {
            return stall_ns;
        }
        stall_ns += timeout_ns;
        timeout_ns *= 2;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::emulator::plan::{PathPlan, Plan};

    /// Loses the packets for which `losses` is true, then none.
    struct ScriptedLoss(VecDeque<bool>);

    impl rand::RngCore for ScriptedLoss {
        fn next_u32(&mut self) -> u32 {
            self.next_u64() as u32
        }

        fn next_u64(&mut self) -> u64 {
            if self.0.pop_front() == Some(true) { 0 } else { u64::MAX }
        }

        fn fill_bytes(&mut self, bytes: &mut [u8]) {
            bytes.fill(self.next_u64() as u8);
        }
    }

    fn create_path() -> Arc<Path> {
        let plan = Plan { paths: vec![PathPlan { delay_us: 40_000, sender_index: 0 }], ..Plan::default() };
        Path::create_all(&plan).remove(0)
    }

    fn push_at(queue: &mut SegmentQueue, path: &Path, departure_ms: u64, bytes: Vec<u8>, random: &mut impl Rng) {
        let conditions = &Conditions { loss_probability: 0.1, ..Conditions::default() };
        let transit =
            Transit { path, conditions, round_trip_ns: 80 * NS_PER_MS, departure_ns: departure_ms * NS_PER_MS };
        queue.push_bytes(bytes.into(), &transit, random);
    }

    #[test]
    fn lost_segment_delays_itself_and_the_bytes_behind_it() {
        let cases = [
            ("no loss", &[0, 5][..], &[][..], &[40, 45][..]),
            ("tail loss probe", &[0], &[true], &[200]),
            ("fast retransmit", &[0, 5, 100], &[true], &[125, 125, 140]),
            ("lost retransmission", &[0, 5], &[true, true], &[405, 405]),
        ];
        for (case_name, departures_ms, losses, expected_ms) in cases {
            let (path, mut queue) = (create_path(), SegmentQueue::default());
            let mut random = ScriptedLoss(losses.iter().copied().collect());
            departures_ms.iter().for_each(|&time_ms| push_at(&mut queue, &path, time_ms, vec![0; 10], &mut random));
            let mut deliveries_ms = Vec::new();
            queue.consume_bytes(10 * departures_ms.len(), |due_ns| deliveries_ms.push(due_ns / NS_PER_MS));
            assert_eq!(deliveries_ms, expected_ms, "case={case_name}");
            let counters = path.get_counters();
            assert_eq!(counters.dropped_packet_count, losses.len() as u64, "case={case_name}");
            assert_eq!(counters.byte_count, 62 * (departures_ms.len() + losses.len()) as u64, "case={case_name}");
        }
    }

    #[test]
    fn bytes_survive_loss_and_partial_writes() {
        let (path, mut queue, mut random) = (create_path(), SegmentQueue::default(), SmallRng::seed_from_u64(1));
        let mut expected = Vec::new();
        for time_ms in 0..300 {
            let bytes: Vec<u8> = (0..random.random_range(1..6000)).map(|_| random.random()).collect();
            expected.extend_from_slice(&bytes);
            push_at(&mut queue, &path, time_ms, bytes, &mut random);
        }
        let mut delivered = Vec::<u8>::new();
        while let Some(due_ns) = queue.get_next_due_ns() {
            let before = delivered.len();
            delivered.extend(queue.get_due_chunks(due_ns).flatten().take(random.random_range(1..4000)));
            queue.consume_bytes(delivered.len() - before, |_| {});
        }
        assert_eq!(delivered, expected);
        assert_eq!(queue.get_queued_bytes(), 0);
        assert!(path.get_counters().dropped_packet_count > 30);
    }
}
