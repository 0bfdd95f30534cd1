//! Datagrams in flight: applies a path's conditions on entry, and sends each datagram when it is due.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use quorate_ledger::wire::get_part_bytes;
use rand::rngs::SmallRng;

use super::route::{Batch, Route, split_datagrams};
use super::sender::DatagramSender;
use crate::emulator::clock::NS_PER_MS;
use crate::emulator::drop_log::DropLog;
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::ledger_traffic::is_probe;
use crate::emulator::path::{Path, sample_loss};
use crate::emulator::plan::Conditions;
use crate::emulator::wire_size::measure_datagram;

/// A capped interface drops datagrams that would wait longer than this.
const MAX_BANDWIDTH_BACKLOG_NS: u64 = 100 * NS_PER_MS;
/// Bounds the memory of one thread. It holds 5 s of submissions at 150,000/s.
const MAX_QUEUED_BYTES: usize = 1 << 30;

pub struct DatagramQueue {
    /// By the time of their send, and a sequence number.
    batches: BTreeMap<(u64, u64), Batch>,
    /// The batches of the next send.
    outgoing: Vec<Batch>,
    queued_bytes: usize,
    next_sequence: u64,
    random: SmallRng,
    sender: DatagramSender,
    drop_log: Arc<DropLog>,
}

impl DatagramQueue {
    pub fn new(random: SmallRng, lateness: LatenessRecorder, drop_log: Arc<DropLog>) -> Self {
        Self {
            batches: BTreeMap::new(),
            outgoing: Vec::new(),
            queued_bytes: 0,
            next_sequence: 0,
            random,
            sender: DatagramSender::new(lateness),
            drop_log,
        }
    }

    pub fn get_next_send_ns(&self) -> Option<u64> {
        self.batches.first_key_value().map(|((send_ns, _), _)| *send_ns)
    }

    /// Admits the datagrams of one received message.
    pub fn admit(&mut self, route: &Arc<Route>, bytes: &[u8], segment_bytes: usize, arrival_ns: u64) -> io::Result<()> {
        let route = route.probe_route.as_ref().filter(|_| is_probe(bytes)).unwrap_or(route);
        // Every submission is a packet of its own, because the emulated MTU holds only one.
        let first_datagram = &bytes[..segment_bytes.min(bytes.len())];
        let segment_bytes = if route.carries_submissions { get_part_bytes(first_datagram) } else { segment_bytes };
        let (path, conditions) = (&route.path, route.path.get_conditions());
        let datagrams = || split_datagrams(bytes, segment_bytes);
        let (packet_count, wire_bytes) = datagrams()
            .map(|datagram| measure_datagram(datagram.len()))
            .fold((0, 0), |total, size| (total.0 + size.0, total.1 + size.1));
        path.count_packets(packet_count, wire_bytes);
        if conditions.is_blocked || self.queued_bytes > MAX_QUEUED_BYTES {
            if conditions.is_blocked {
                path.count_drops(packet_count)
            } else {
                path.count_overflows(packet_count)
            }
            datagrams().try_for_each(|datagram| self.record_drop(route, datagram, arrival_ns))?;
        } else if conditions.loss_probability == 0.0
            && conditions.jitter_us == 0
            && conditions.sender_bits_per_s.is_none()
        {
            self.push_batch(route, bytes, segment_bytes, arrival_ns, arrival_ns + path.get_delay_ns(&conditions));
        } else {
            for datagram in datagrams() {
                match self.sample_due_ns(path, &conditions, datagram.len(), arrival_ns) {
                    Some(due_ns) => self.push_batch(route, datagram, datagram.len(), arrival_ns, due_ns),
                    None => self.record_drop(route, datagram, arrival_ns)?,
                }
            }
        }
        Ok(())
    }

    fn record_drop(&self, route: &Route, datagram: &[u8], arrival_ns: u64) -> io::Result<()> {
        if route.carries_submissions { self.drop_log.record_drop(datagram, arrival_ns) } else { Ok(()) }
    }

    /// Returns `None` if the datagram is lost.
    fn sample_due_ns(&mut self, path: &Path, conditions: &Conditions, length: usize, arrival_ns: u64) -> Option<u64> {
        let (packet_count, wire_bytes) = measure_datagram(length);
        if conditions.sender_bits_per_s.is_some() && path.get_sender_idle_ns() > arrival_ns + MAX_BANDWIDTH_BACKLOG_NS {
            path.count_drops(packet_count);
            return None;
        }
        let departure_ns = path.reserve_bandwidth(conditions, arrival_ns, wire_bytes);
        let lost_count = (0..packet_count).filter(|_| sample_loss(conditions, &mut self.random)).count();
        path.count_drops(lost_count);
        (lost_count == 0).then(|| departure_ns + path.sample_delay_ns(conditions, &mut self.random))
    }

    fn push_batch(&mut self, route: &Arc<Route>, bytes: &[u8], segment_bytes: usize, arrival_ns: u64, due_ns: u64) {
        self.queued_bytes += bytes.len() + size_of::<Batch>();
        self.next_sequence += 1;
        let batch = Batch { arrival_ns, due_ns, route: route.clone(), segment_bytes, bytes: bytes.into() };
        self.batches.insert((batch.get_send_ns(), self.next_sequence), batch);
    }

    pub fn send_due(&mut self, now_ns: u64) {
        while let Some(entry) = self.batches.first_entry().filter(|entry| entry.key().0 <= now_ns) {
            self.queued_bytes -= entry.get().bytes.len() + size_of::<Batch>();
            self.outgoing.push(entry.remove());
        }
        self.sender.send_batches(&mut self.outgoing);
        self.outgoing.clear();
    }
}
