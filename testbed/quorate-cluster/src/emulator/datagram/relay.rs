//! The datagram ports of one relay thread.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::Interest;
use rand::rngs::SmallRng;
use slab::Slab;

use super::queue::{DatagramQueue, Route};
use crate::emulator::clock::{NS_PER_MS, get_time_ns};
use crate::emulator::lateness::LatenessRecorder;
use crate::emulator::path::Path;
use crate::emulator::plan::{LedgerLink, TrafficClass};
use crate::emulator::poller::{EventSource, Poller};
use crate::emulator::socket::{RECEIVE_BATCH_SIZE, ReceiveBuffers, bind_datagram_socket};
use crate::emulator::submission_log::SubmissionLog;

/// A port whose path is at least twice this long is read at this interval instead of at each arrival. The timestamps
/// keep the delay exact, and neither the sender nor the emulator pays for a wake-up per datagram.
const POLLING_INTERVAL_NS: u64 = 2 * NS_PER_MS;
/// The most batches that one pass reads from a port, so that a flooded port does not starve the other links.
const MAX_PASS_BATCH_COUNT: usize = 16;
/// Each start of an executor brings new source ports. Beyond this count, the oldest mapping is dropped.
const MAX_SOURCES_PER_LEDGER_LINK: usize = 256;

/// Maps each source address of one executor to its own socket toward the ledger, as a NAT does.
struct SourceTable {
    ledger_address: SocketAddr,
    submission_path: Arc<Path>,
    receipt_path: Arc<Path>,
    ping_path: Arc<Path>,
    pong_path: Arc<Path>,
    mappings: VecDeque<SourceMapping>,
}

struct SourceMapping {
    source: SocketAddr,
    route: Arc<Route>,
    receipt_port_index: usize,
}

enum Routing {
    Fixed(Arc<Route>),
    BySource(SourceTable),
}

struct Port {
    socket: Arc<UdpSocket>,
    routing: Routing,
    last_arrival_ns: u64,
    total_overflow_count: u32,
}

pub struct DatagramRelay {
    ports: Slab<Port>,
    readable_port_indexes: VecDeque<usize>,
    polled_port_indexes: Vec<usize>,
    /// The polled ports that the current round has not read yet.
    unread_port_indexes: VecDeque<usize>,
    next_polling_ns: Option<u64>,
    /// `None` while a read uses them.
    buffers: Option<ReceiveBuffers>,
    queue: DatagramQueue,
}

impl DatagramRelay {
    pub fn new(random: SmallRng, lateness: LatenessRecorder, submission_log: Arc<SubmissionLog>) -> Self {
        Self {
            ports: Slab::new(),
            readable_port_indexes: VecDeque::new(),
            polled_port_indexes: Vec::new(),
            unread_port_indexes: VecDeque::new(),
            next_polling_ns: None,
            buffers: Some(ReceiveBuffers::new()),
            queue: DatagramQueue::new(random, lateness, submission_log),
        }
    }

    /// Relays everything that arrives on `socket` along `route`.
    pub fn add_port(&mut self, socket: Arc<UdpSocket>, route: Route, poller: &mut Poller) -> io::Result<()> {
        let delay_ns = route.path.base_delay_ns;
        let is_polled = delay_ns >= 2 * POLLING_INTERVAL_NS;
        let routing = Routing::Fixed(Arc::new(route));
        if is_polled {
            let index = self.insert_port(socket, routing);
            self.polled_port_indexes.push(index);
            self.next_polling_ns = Some(0);
            return Ok(());
        }
        poller.add_path_delay(delay_ns);
        self.register_port(socket, routing, poller).map(drop)
    }

    pub fn add_ledger_port(
        &mut self,
        socket: Arc<UdpSocket>,
        link: &LedgerLink,
        paths: &[Arc<Path>],
        poller: &mut Poller,
    ) -> io::Result<()> {
        let table = SourceTable {
            ledger_address: link.ledger_address,
            submission_path: paths[link.submission_path].clone(),
            receipt_path: paths[link.receipt_path].clone(),
            ping_path: paths[link.ping_path].clone(),
            pong_path: paths[link.pong_path].clone(),
            mappings: VecDeque::new(),
        };
        for path in [&table.submission_path, &table.receipt_path, &table.ping_path, &table.pong_path] {
            poller.add_path_delay(path.base_delay_ns);
        }
        self.register_port(socket, Routing::BySource(table), poller).map(drop)
    }

    fn insert_port(&mut self, socket: Arc<UdpSocket>, routing: Routing) -> usize {
        self.ports.insert(Port { socket, routing, last_arrival_ns: 0, total_overflow_count: 0 })
    }

    fn register_port(&mut self, socket: Arc<UdpSocket>, routing: Routing, poller: &Poller) -> io::Result<usize> {
        poller.register(socket.as_raw_fd(), EventSource::Port(self.ports.vacant_key()), Interest::READABLE)?;
        Ok(self.insert_port(socket, routing))
    }

    pub fn get_deadline_ns(&self) -> Option<u64> {
        if !self.readable_port_indexes.is_empty() {
            return Some(0);
        }
        self.queue.get_next_due_ns().into_iter().chain(self.next_polling_ns).min()
    }

    pub fn send_due(&mut self) {
        self.queue.send_due(get_time_ns());
    }

    pub fn mark_readable(&mut self, port_index: usize) {
        if !self.readable_port_indexes.contains(&port_index) {
            self.readable_port_indexes.push_back(port_index);
        }
    }

    /// Reads the readable ports, and the polled ones whose turn has come.
    pub fn read_ports(&mut self, poller: &Poller) -> io::Result<()> {
        let mut buffers = self.buffers.take().expect("no other read is in progress");
        for _ in 0..self.readable_port_indexes.len() {
            let Some(index) = self.readable_port_indexes.pop_front() else { break };
            self.read_port(index, &mut buffers, poller)?;
        }
        let now_ns = get_time_ns();
        // A round is spread evenly over the polling interval, so that no pass is long.
        let remaining_ns = self.next_polling_ns.unwrap_or(0).saturating_sub(now_ns);
        let deferred_count = self.polled_port_indexes.len() * remaining_ns as usize / POLLING_INTERVAL_NS as usize;
        while self.unread_port_indexes.len() > deferred_count
            && let Some(index) = self.unread_port_indexes.pop_front()
        {
            self.read_port(index, &mut buffers, poller)?;
        }
        if self.next_polling_ns.is_some_and(|polling_ns| polling_ns <= now_ns) {
            self.unread_port_indexes.extend(&self.polled_port_indexes);
            self.next_polling_ns = Some(now_ns + POLLING_INTERVAL_NS);
        }
        self.buffers = Some(buffers);
        Ok(())
    }

    fn read_port(&mut self, port_index: usize, buffers: &mut ReceiveBuffers, poller: &Poller) -> io::Result<()> {
        for _ in 0..MAX_PASS_BATCH_COUNT {
            let message_count = self.receive_batch(port_index, buffers, poller)?;
            self.send_due();
            if message_count < RECEIVE_BATCH_SIZE {
                return Ok(());
            }
        }
        self.mark_readable(port_index);
        Ok(())
    }

    /// Returns the number of messages read.
    fn receive_batch(&mut self, port_index: usize, buffers: &mut ReceiveBuffers, poller: &Poller) -> io::Result<usize> {
        let Some(port) = self.ports.get(port_index) else { return Ok(0) };
        let socket = port.socket.clone();
        let messages = buffers.receive(&socket)?;
        let message_count = messages.len();
        for message in messages {
            let route = self.find_route(port_index, message.source, poller)?;
            let port = &mut self.ports[port_index];
            if message.total_overflow_count > port.total_overflow_count {
                route.path.count_overflows((message.total_overflow_count - port.total_overflow_count) as usize);
                port.total_overflow_count = message.total_overflow_count;
            }
            // The conversion of timestamps is not exact, and must not reorder datagrams.
            port.last_arrival_ns = port.last_arrival_ns.max(message.arrival_ns);
            self.queue.admit(&route, message.bytes, message.segment_bytes, port.last_arrival_ns)?;
        }
        Ok(message_count)
    }

    fn find_route(&mut self, port_index: usize, source: SocketAddr, poller: &Poller) -> io::Result<Arc<Route>> {
        let receipt_port_index = self.ports.vacant_key();
        let port = &mut self.ports[port_index];
        let table = match &mut port.routing {
            Routing::Fixed(route) => return Ok(route.clone()),
            Routing::BySource(table) => table,
        };
        if let Some(mapping) = table.mappings.iter().rfind(|mapping| mapping.source == source) {
            return Ok(mapping.route.clone());
        }
        let socket = Arc::new(bind_datagram_socket(SocketAddr::new(port.socket.local_addr()?.ip(), 0))?);
        let route = Arc::new(Route {
            class: TrafficClass::Ledger,
            socket: socket.clone(),
            destination: Some(table.ledger_address.into()),
            path: table.submission_path.clone(),
            probe_path: Some(table.ping_path.clone()),
        });
        let receipt_route = Route {
            class: TrafficClass::Ledger,
            socket: port.socket.clone(),
            destination: Some(source.into()),
            path: table.receipt_path.clone(),
            probe_path: Some(table.pong_path.clone()),
        };
        table.mappings.push_back(SourceMapping { source, route: route.clone(), receipt_port_index });
        let is_full = table.mappings.len() > MAX_SOURCES_PER_LEDGER_LINK;
        let evicted = table.mappings.pop_front_if(|_| is_full);
        self.register_port(socket, Routing::Fixed(Arc::new(receipt_route)), poller)?;
        if let Some(evicted) = evicted {
            self.ports.remove(evicted.receipt_port_index);
        }
        Ok(route)
    }
}
