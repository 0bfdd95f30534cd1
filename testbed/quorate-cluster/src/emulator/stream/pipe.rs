//! One direction of a relayed connection: reads from one socket, and writes to the other when the bytes are due.

use std::io::{self, IoSlice, Write};
use std::net::Shutdown;
use std::sync::Arc;

use bytes::Bytes;
use mio::net::TcpStream;
use rand::rngs::SmallRng;

use super::queue::{SegmentQueue, Transit};
use crate::emulator::clock::{NS_PER_MS, NS_PER_S, get_time_ns};
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::ledger_traffic::FeedRewriter;
use crate::emulator::path::Path;
use crate::emulator::plan::Conditions;
use crate::emulator::socket::read_stream;
use crate::emulator::wire_size::{MAX_SEGMENT_BYTES, SEGMENT_HEADER_BYTES};

/// A stream fills a capped interface's queue only this far. It stands in for congestion control.
const MAX_BANDWIDTH_BACKLOG_NS: u64 = 10 * NS_PER_MS;
const MAX_CHUNKS_PER_WRITE: usize = 64;
/// The most bytes of one read; a write takes no further chunk once it has this many. It bounds the time for which a bulk
/// transfer holds up the thread's other links.
pub const MAX_STEP_BYTES: usize = 128 << 10;

/// What the connections of one thread share.
pub struct RelayContext {
    pub buffer: Box<[u8]>,
    pub random: SmallRng,
    pub lateness: LatenessRecorder,
}

#[derive(Clone, Copy, PartialEq)]
pub enum PipeState {
    Open,
    /// The source has ended. The destination learns of it behind the queued bytes, and not before `due_ns`.
    Ending {
        due_ns: u64,
        is_reset: bool,
    },
    Closed,
    /// The source's reset has reached the destination's end of the path.
    Reset,
}

pub struct Pipe {
    pub state: PipeState,
    pub is_source_readable: bool,
    /// The source has closed, so a short read does not mean that nothing is left to read.
    pub is_source_closed: bool,
    pub is_destination_writable: bool,
    /// Segments for which the destination has not sent an acknowledgement, with data or without.
    pub unacknowledged_segment_count: usize,
    /// Bytes that the source wrote before this time could not leave it yet.
    pub earliest_departure_ns: u64,
    path: Arc<Path>,
    reverse_path: Arc<Path>,
    queue: SegmentQueue,
    window_bytes: usize,
    rewriter: Option<FeedRewriter>,
    /// A partition or a full window holds bytes in the source's buffer.
    is_read_stalled: bool,
    /// The destination has not been reading; that wait is not the emulator's lateness.
    is_write_stalled: bool,
}

impl Pipe {
    pub fn new(
        path: &Arc<Path>,
        reverse_path: &Arc<Path>,
        window_bytes: usize,
        rewriter: Option<FeedRewriter>,
    ) -> Self {
        Self {
            state: PipeState::Open,
            is_source_readable: true,
            is_source_closed: false,
            is_destination_writable: true,
            unacknowledged_segment_count: 0,
            earliest_departure_ns: 0,
            path: path.clone(),
            reverse_path: reverse_path.clone(),
            queue: SegmentQueue::default(),
            window_bytes,
            rewriter,
            is_read_stalled: false,
            is_write_stalled: false,
        }
    }

    /// Returns when the pipe has work next. Socket events and changes of conditions may bring work earlier.
    pub fn get_deadline_ns(&self) -> Option<u64> {
        let end_ns = match self.state {
            PipeState::Ending { due_ns, .. } => Some(due_ns),
            PipeState::Open => None,
            PipeState::Closed | PipeState::Reset => return None,
        };
        let write_ns = self.queue.get_next_due_ns().or(end_ns).filter(|_| self.is_destination_writable);
        let read_ns = self.has_input().then(|| self.get_next_read_ns(&self.path.get_conditions())).flatten();
        write_ns.into_iter().chain(read_ns).min()
    }

    fn has_input(&self) -> bool {
        self.state == PipeState::Open && self.is_source_readable
    }

    /// Returns `None` while a partition or a full window prevents reading.
    fn get_next_read_ns(&self, conditions: &Conditions) -> Option<u64> {
        if conditions.is_blocked || self.queue.get_queued_bytes() >= self.window_bytes {
            return None;
        }
        let idle_ns = conditions.sender_bits_per_s.map_or(0, |_| self.path.get_sender_idle_ns());
        Some(idle_ns.saturating_sub(MAX_BANDWIDTH_BACKLOG_NS / 2))
    }

    /// Reads once, if the path admits bytes. Returns whether it queued any.
    pub fn read_source(&mut self, source: &TcpStream, now_ns: u64, context: &mut RelayContext) -> bool {
        if !self.has_input() {
            return false;
        }
        let conditions = self.path.get_conditions();
        if self.get_next_read_ns(&conditions).is_none_or(|read_ns| read_ns > now_ns) {
            self.is_read_stalled = true;
            return false;
        }
        if std::mem::take(&mut self.is_read_stalled) {
            self.earliest_departure_ns = self.earliest_departure_ns.max(now_ns);
        }
        let limit = conditions.sender_bits_per_s.map_or(usize::MAX, |bits_per_s| {
            (bits_per_s / 8.0 * (MAX_BANDWIDTH_BACKLOG_NS / 2) as f64 / NS_PER_S as f64) as usize
        });
        let limit = limit.clamp(MAX_SEGMENT_BYTES, context.buffer.len());
        let buffer = &mut context.buffer[..limit];
        let (byte_count, arrival_ns) = match read_stream(source, buffer) {
            Ok((byte_count @ 1.., arrival_ns)) => (byte_count, arrival_ns),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                self.is_source_readable = false;
                return false;
            }
            end => {
                self.path.count_packets(1, SEGMENT_HEADER_BYTES);
                let due_ns = self.earliest_departure_ns.max(now_ns) + self.path.get_delay_ns(&conditions);
                self.state = PipeState::Ending { due_ns, is_reset: end.is_err() };
                return false;
            }
        };
        self.is_source_readable = byte_count == buffer.len() || self.is_source_closed;
        let bytes = match &mut self.rewriter {
            Some(rewriter) => rewriter.rewrite_bytes(&buffer[..byte_count], conditions.corrupts_prices),
            None => Bytes::copy_from_slice(&buffer[..byte_count]),
        };
        let reverse_delay_ns = self.reverse_path.get_delay_ns(&self.reverse_path.get_conditions());
        let transit = Transit {
            path: &self.path,
            conditions: &conditions,
            round_trip_ns: self.path.get_delay_ns(&conditions) + reverse_delay_ns,
            departure_ns: arrival_ns.max(self.earliest_departure_ns),
        };
        self.unacknowledged_segment_count += self.queue.push_bytes(bytes, &transit, &mut context.random);
        // The receiver acknowledges every second segment, unless its own data has carried the acknowledgement.
        let acknowledgement_count = self.unacknowledged_segment_count / 2;
        self.unacknowledged_segment_count %= 2;
        self.reverse_path.count_packets(acknowledgement_count, acknowledgement_count * SEGMENT_HEADER_BYTES);
        true
    }

    /// Writes once, if bytes are due, and passes on the end of the stream behind the last byte.
    /// `record_delivery` receives the due time and the delivery time of each chunk.
    pub fn write_destination(&mut self, mut destination: &TcpStream, now_ns: u64, record_delivery: impl Fn(u64, u64)) {
        if !self.is_destination_writable || matches!(self.state, PipeState::Closed | PipeState::Reset) {
            return;
        }
        let mut parts = [IoSlice::new(&[]); MAX_CHUNKS_PER_WRITE];
        let mut total_bytes = 0;
        let chunks = self.queue.get_due_chunks(now_ns).take_while(|chunk| {
            total_bytes += chunk.len();
            total_bytes - chunk.len() < MAX_STEP_BYTES
        });
        let chunks = parts.iter_mut().zip(chunks);
        let part_count = chunks.map(|(part, chunk)| *part = IoSlice::new(chunk)).count();
        if part_count > 0 {
            match destination.write_vectored(&parts[..part_count]) {
                Ok(byte_count) => {
                    let delivered_ns = get_time_ns();
                    self.queue.consume_bytes(byte_count, |due_ns| {
                        if !self.is_write_stalled {
                            record_delivery(due_ns, delivered_ns);
                        }
                    });
                    self.is_write_stalled &= self.queue.get_next_due_ns().is_some_and(|due_ns| due_ns <= now_ns);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_destination_writable = false;
                    self.is_write_stalled = true;
                }
                // The destination is gone. The opposite pipe carries that fact to the source.
                Err(_) => self.state = PipeState::Closed,
            }
        }
        if let PipeState::Ending { due_ns, is_reset } = self.state
            && due_ns <= now_ns
            && self.queue.get_next_due_ns().is_none()
        {
            self.state = if is_reset { PipeState::Reset } else { PipeState::Closed };
            if !is_reset {
                // This fails only if the destination is gone, which the opposite pipe reports.
                let _ = destination.shutdown(Shutdown::Write);
            }
        }
    }
}
