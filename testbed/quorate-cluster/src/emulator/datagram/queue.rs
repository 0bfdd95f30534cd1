//! Datagrams in flight: applies a path's conditions on entry, and sends each datagram when it is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, IoSlice};
use std::net::UdpSocket;
use std::sync::Arc;

use rand::rngs::SmallRng;
use socket2::SockAddr;

use crate::emulator::clock::{NS_PER_MS, get_time_ns};
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::ledger_traffic::is_probe;
use crate::emulator::path::{IP_HEADER_BYTES, MTU_BYTES, Path, sample_loss};
use crate::emulator::plan::{Conditions, TrafficClass};
use crate::emulator::socket::send_segments;
use crate::emulator::submission_log::SubmissionLog;

const UDP_HEADER_BYTES: usize = 8;
/// A capped interface drops datagrams that would wait longer than this.
const MAX_BANDWIDTH_BACKLOG_NS: u64 = 100 * NS_PER_MS;
/// Bounds the memory of one thread. It holds 5 s of submissions at 150,000/s.
const MAX_QUEUED_BYTES: usize = 1 << 30;
/// The kernel's limits for one send with segmentation offload.
const MAX_SEGMENTS_PER_SEND: usize = 64;
const MAX_BYTES_PER_SEND: usize = 65_000;

/// Where the datagrams that arrive on one port go.
pub struct Route {
    pub class: TrafficClass,
    /// The socket whose address the destination sees as the source.
    pub socket: Arc<UdpSocket>,
    /// `None` if `socket` is connected.
    pub destination: Option<SockAddr>,
    pub path: Arc<Path>,
    /// On a ledger link, the path of pings or pongs.
    pub probe_path: Option<Arc<Path>>,
}

/// Datagrams that arrived together and are due together. All but the last are `segment_bytes` long.
struct Batch {
    due_ns: u64,
    sequence: u64,
    route: Arc<Route>,
    segment_bytes: usize,
    bytes: Box<[u8]>,
}

impl Batch {
    fn get_datagram_count(&self) -> usize {
        self.bytes.len().div_ceil(self.segment_bytes.max(1)).max(1)
    }
}

impl Ord for Batch {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        (self.due_ns, self.sequence).cmp(&(other.due_ns, other.sequence))
    }
}

impl PartialOrd for Batch {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl Eq for Batch {}

/// Returns the number of IP packets of a datagram, which is above 1 if it is fragmented, and their total size.
fn measure_datagram(payload_bytes: usize) -> (usize, usize) {
    let packet_count = (payload_bytes + UDP_HEADER_BYTES).div_ceil(MTU_BYTES - IP_HEADER_BYTES);
    (packet_count, payload_bytes + UDP_HEADER_BYTES + packet_count * IP_HEADER_BYTES)
}

pub struct DatagramQueue {
    batches: BinaryHeap<Reverse<Batch>>,
    /// The batches of the next send.
    outgoing: Vec<Batch>,
    queued_bytes: usize,
    next_sequence: u64,
    random: SmallRng,
    lateness: LatenessRecorder,
    submission_log: Arc<SubmissionLog>,
}

impl DatagramQueue {
    pub fn new(random: SmallRng, lateness: LatenessRecorder, submission_log: Arc<SubmissionLog>) -> Self {
        Self {
            batches: BinaryHeap::new(),
            outgoing: Vec::new(),
            queued_bytes: 0,
            next_sequence: 0,
            random,
            lateness,
            submission_log,
        }
    }

    pub fn get_next_due_ns(&self) -> Option<u64> {
        self.batches.peek().map(|batch| batch.0.due_ns)
    }

    /// Admits the datagrams of one received message.
    pub fn admit(&mut self, route: &Arc<Route>, bytes: &[u8], segment_bytes: usize, arrival_ns: u64) -> io::Result<()> {
        let path = route.probe_path.as_ref().filter(|_| is_probe(bytes)).unwrap_or(&route.path);
        let conditions = path.get_conditions();
        let datagrams = || bytes.chunks(segment_bytes.max(1)).chain(bytes.is_empty().then_some(bytes));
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
            self.push_batch(route, bytes, segment_bytes, arrival_ns + path.get_delay_ns(&conditions));
        } else {
            for datagram in datagrams() {
                match self.sample_due_ns(path, &conditions, datagram.len(), arrival_ns) {
                    Some(due_ns) => self.push_batch(route, datagram, datagram.len(), due_ns),
                    None => self.record_drop(route, datagram, arrival_ns)?,
                }
            }
        }
        Ok(())
    }

    fn record_drop(&self, route: &Route, datagram: &[u8], arrival_ns: u64) -> io::Result<()> {
        if route.class == TrafficClass::Ledger { self.submission_log.record_drop(datagram, arrival_ns) } else { Ok(()) }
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

    fn push_batch(&mut self, route: &Arc<Route>, bytes: &[u8], segment_bytes: usize, due_ns: u64) {
        self.queued_bytes += bytes.len() + size_of::<Batch>();
        self.next_sequence += 1;
        let sequence = self.next_sequence;
        self.batches.push(Reverse(Batch {
            due_ns,
            sequence,
            route: route.clone(),
            segment_bytes,
            bytes: bytes.into(),
        }));
    }

    /// Sends what is due at `now_ns`, with one system call for consecutive datagrams of one route and size.
    pub fn send_due(&mut self, now_ns: u64) {
        while let Some(next) = self.batches.peek_mut().filter(|batch| batch.0.due_ns <= now_ns).map(PeekMut::pop) {
            self.queued_bytes -= next.0.bytes.len() + size_of::<Batch>();
            if !self.can_append(&next.0) {
                self.send_outgoing();
            }
            self.outgoing.push(next.0);
        }
        self.send_outgoing();
    }

    fn can_append(&self, batch: &Batch) -> bool {
        let Some(last) = self.outgoing.last() else { return true };
        let total_bytes = batch.bytes.len() + self.outgoing.iter().map(|batch| batch.bytes.len()).sum::<usize>();
        Arc::ptr_eq(&last.route, &batch.route)
            && last.segment_bytes == batch.segment_bytes
            && batch.segment_bytes > 0
            && last.bytes.len().is_multiple_of(last.segment_bytes)
            && total_bytes <= MAX_BYTES_PER_SEND.min(MAX_SEGMENTS_PER_SEND * batch.segment_bytes)
    }

    fn send_outgoing(&mut self) {
        let Some(first) = self.outgoing.first() else { return };
        let mut parts = [IoSlice::new(&[]); MAX_SEGMENTS_PER_SEND];
        parts.iter_mut().zip(&self.outgoing).for_each(|(part, batch)| *part = IoSlice::new(&batch.bytes));
        let (route, started_ns) = (&first.route, get_time_ns());
        if send_segments(&route.socket, route.destination.as_ref(), &parts[..self.outgoing.len()], first.segment_bytes)
            .is_err()
        {
            route.path.count_overflows(self.outgoing.iter().map(Batch::get_datagram_count).sum());
        }
        let delivered_ns = get_time_ns();
        if route.class == TrafficClass::Ledger {
            let datagram = &first.bytes[..first.segment_bytes.min(first.bytes.len())];
            self.submission_log.record_delivery(datagram, first.due_ns, started_ns, delivered_ns);
        }
        for batch in self.outgoing.drain(..) {
            self.lateness.record_delivery(batch.route.class, batch.due_ns, delivered_ns);
        }
    }
}
