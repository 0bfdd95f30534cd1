//! Sends due datagrams with as few system calls as possible. A call on loopback costs about 5 us, whatever it carries.

use std::io::IoSlice;
use std::sync::Arc;

use quorate_simulated_ledger::{ArrivalTime, RelayBatch};

use super::route::{Batch, Route, split_datagrams};
use crate::emulator::clock::{ClockReading, get_time_ns};
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::ledger_traffic::find_send_stall_us;
use crate::emulator::socket::send_segments;

/// The kernel's limits for one send with segmentation offload.
const MAX_SEGMENTS_PER_SEND: usize = 64;
const MAX_BYTES_PER_SEND: usize = 65_000;

pub struct DatagramSender {
    relay_batch: RelayBatch,
    lateness: LatenessRecorder,
}

impl DatagramSender {
    pub fn new(lateness: LatenessRecorder) -> Self {
        Self { relay_batch: RelayBatch::default(), lateness }
    }

    /// `batches` are in the order of their due times, which each route keeps.
    pub fn send_batches(&mut self, batches: &mut [Batch]) {
        // Submissions go last, because their arrival times do not depend on this thread.
        batches.sort_by_key(|batch| (batch.route.carries_submissions, Arc::as_ptr(&batch.route)));
        for batches in batches.chunk_by(|first, second| Arc::ptr_eq(&first.route, &second.route)) {
            let route = &batches[0].route;
            if route.carries_submissions {
                self.send_submissions(route, batches);
            } else {
                send_datagrams(route, batches);
            }
            let delivered_ns = get_time_ns();
            batches
                .iter()
                .for_each(|batch| self.lateness.record_delivery(route.class, batch.get_send_ns(), delivered_ns));
        }
    }

    fn send_submissions(&mut self, route: &Route, batches: &[Batch]) {
        let (clocks, mut datagram_count) = (ClockReading::read_clocks(), 0);
        for batch in batches {
            for datagram in split_datagrams(&batch.bytes, batch.segment_bytes) {
                if !self.relay_batch.has_room_for(datagram) {
                    self.flush_relay_batch(route, std::mem::take(&mut datagram_count));
                }
                let time = ArrivalTime {
                    arrived_at_ns: clocks.to_unix_ns(batch.due_ns),
                    send_stall_us: find_send_stall_us(datagram, batch.arrival_ns),
                };
                self.relay_batch.push_datagram(time, datagram);
                datagram_count += 1;
            }
        }
        self.flush_relay_batch(route, datagram_count);
    }

    fn flush_relay_batch(&mut self, route: &Route, datagram_count: usize) {
        let bytes = self.relay_batch.as_bytes();
        if send_segments(&route.socket, route.destination.as_ref(), &[IoSlice::new(bytes)], bytes.len()).is_err() {
            route.path.count_overflows(datagram_count);
        }
        self.relay_batch.clear();
    }
}

fn send_datagrams(route: &Route, mut batches: &[Batch]) {
    while let Some(first) = batches.first() {
        let merged = batches.split_off(..count_mergeable(batches)).expect("the count is at most the length");
        let parts: Vec<_> = merged.iter().map(|batch| IoSlice::new(&batch.bytes)).collect();
        if send_segments(&route.socket, route.destination.as_ref(), &parts, first.segment_bytes).is_err() {
            let datagrams = merged.iter().flat_map(|batch| split_datagrams(&batch.bytes, batch.segment_bytes));
            route.path.count_overflows(datagrams.count());
        }
    }
}

/// Returns how many leading `batches` one send can carry. Its datagrams have one size, except that the last may be shorter.
fn count_mergeable(batches: &[Batch]) -> usize {
    let (segment_bytes, mut total_bytes) = (batches[0].segment_bytes, batches[0].bytes.len());
    let max_total_bytes = MAX_BYTES_PER_SEND.min(MAX_SEGMENTS_PER_SEND * segment_bytes);
    let can_append = |batch: &&Batch| {
        let has_full_segments = total_bytes.is_multiple_of(segment_bytes);
        let is_short_datagram = batch.bytes.len() == batch.segment_bytes && batch.segment_bytes < segment_bytes;
        total_bytes += batch.bytes.len();
        has_full_segments
            && (batch.segment_bytes == segment_bytes || is_short_datagram)
            && !batch.bytes.is_empty()
            && total_bytes <= max_total_bytes
    };
    1 + batches[1..].iter().take_while(can_append).count()
}
