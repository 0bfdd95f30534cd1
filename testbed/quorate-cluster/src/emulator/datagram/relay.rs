//! The datagram ports of one relay thread.
//!
//! A quiet port is registered with the poller. A busy one is instead read at intervals of half its path's delay, so that
//! neither the sender nor the emulator pays for a wake-up or a read per datagram. The timestamps keep the delay exact.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::Interest;
use slab::Slab;

use super::queue::DatagramQueue;
use super::route::Route;
use crate::emulator::clock::{NS_PER_MS, get_time_ns};
use crate::emulator::path::Path;
use crate::emulator::plan::{LedgerLink, TrafficClass};
use crate::emulator::poller::{EventSource, Poller};
use crate::emulator::socket::{RECEIVE_BATCH_SIZE, ReceiveBuffers, bind_datagram_socket};

/// Bounds the time for which a datagram waits in a socket's buffer.
const MAX_READ_INTERVAL_NS: u64 = 4 * NS_PER_MS;
/// A port is quiet after this many reads in a row without a datagram, or after a datagram that follows half as long a gap.
const QUIET_READ_COUNT: usize = 8;
/// The most batches that one pass reads from a port, so that a flooded port does not starve the other links.
const MAX_PASS_BATCH_COUNT: usize = 16;
/// Each start of an executor brings new source ports. Beyond this count, the oldest mapping is dropped.
const MAX_SOURCES_PER_LEDGER_LINK: usize = 256;

/// Maps each source address of one executor to its own socket toward the ledger, as a NAT does.
struct SourceTable {
    ledger_address: SocketAddr,
    /// Those of the submissions and of the pings.
    outbound_paths: [Arc<Path>; 2],
    /// Those of the receipts and of the pongs.
    inbound_paths: [Arc<Path>; 2],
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
    /// Nothing that arrives after a read is due within this time of it.
    read_interval_ns: u64,
    /// While the port is busy, the latest time of its next read.
    read_deadline_ns: u64,
    empty_read_count: usize,
    last_arrival_ns: u64,
    total_overflow_count: u32,
}

pub struct DatagramRelay {
    ports: Slab<Port>,
    busy_port_indexes: Vec<usize>,
    /// `None` while a read uses them.
    buffers: Option<ReceiveBuffers>,
    queue: DatagramQueue,
    received_byte_count: u64,
}

fn create_ledger_route(socket: &Arc<UdpSocket>, destination: SocketAddr, paths: &[Arc<Path>; 2]) -> Route {
    let [route, probe_route] = paths.clone().map(|path| Route {
        destination: Some(destination.into()),
        ..Route::new(TrafficClass::Ledger, socket.clone(), path)
    });
    Route { probe_route: Some(Arc::new(probe_route)), ..route }
}

impl DatagramRelay {
    pub fn new(queue: DatagramQueue) -> Self {
        Self {
            ports: Slab::new(),
            busy_port_indexes: Vec::new(),
            buffers: Some(ReceiveBuffers::new()),
            queue,
            received_byte_count: 0,
        }
    }

    /// Relays everything that arrives on `socket` along `route`. Returns the port's index.
    pub fn add_port(&mut self, socket: Arc<UdpSocket>, route: Route, poller: &mut Poller) -> io::Result<usize> {
        let delay_ns = route.path.base_delay_ns;
        self.insert_port(socket, Routing::Fixed(Arc::new(route)), delay_ns, poller)
    }

    pub fn add_ledger_port(
        &mut self,
        socket: Arc<UdpSocket>,
        link: &LedgerLink,
        paths: &[Arc<Path>],
        poller: &mut Poller,
    ) -> io::Result<usize> {
        let table = SourceTable {
            ledger_address: link.ledger_address,
            outbound_paths: [link.submission_path, link.ping_path].map(|index| paths[index].clone()),
            inbound_paths: [link.receipt_path, link.pong_path].map(|index| paths[index].clone()),
            mappings: VecDeque::new(),
        };
        self.insert_port(socket, Routing::BySource(table), paths[link.submission_path].base_delay_ns, poller)
    }

    fn insert_port(
        &mut self,
        socket: Arc<UdpSocket>,
        routing: Routing,
        delay_ns: u64,
        poller: &mut Poller,
    ) -> io::Result<usize> {
        poller.add_path_delay(delay_ns);
        poller.register(socket.as_raw_fd(), EventSource::Port(self.ports.vacant_key()), Interest::READABLE)?;
        Ok(self.ports.insert(Port {
            socket,
            routing,
            read_interval_ns: delay_ns.min(MAX_READ_INTERVAL_NS),
            read_deadline_ns: 0,
            empty_read_count: 0,
            last_arrival_ns: 0,
            total_overflow_count: 0,
        }))
    }

    pub fn get_deadline_ns(&self) -> Option<u64> {
        let read_deadlines_ns = self.busy_port_indexes.iter().map(|&index| self.ports[index].read_deadline_ns);
        read_deadlines_ns.chain(self.queue.get_next_send_ns()).min()
    }

    pub fn get_received_byte_count(&self) -> u64 {
        self.received_byte_count
    }

    pub fn send_due(&mut self) {
        self.queue.send_due(get_time_ns());
    }

    /// Makes a quiet port busy.
    pub fn mark_readable(&mut self, port_index: usize, poller: &Poller) -> io::Result<()> {
        let port = &mut self.ports[port_index];
        (port.read_deadline_ns, port.empty_read_count) = (0, 0);
        self.busy_port_indexes.push(port_index);
        poller.deregister(port.socket.as_raw_fd())
    }

    /// Reads the busy ports of which half the interval has passed, so that their reads rarely need a pass of their own.
    pub fn read_ports(&mut self, poller: &mut Poller) -> io::Result<()> {
        let mut buffers = self.buffers.take().expect("no other read is in progress");
        let (mut position, now_ns) = (0, get_time_ns());
        while let Some(&index) = self.busy_port_indexes.get(position) {
            if self.ports[index].read_deadline_ns <= now_ns + self.ports[index].read_interval_ns / 2 {
                self.read_port(index, &mut buffers, poller)?;
            }
            position += 1;
        }
        self.buffers = Some(buffers);
        let is_quiet = |index: &mut usize| self.ports[*index].empty_read_count >= QUIET_READ_COUNT;
        // A registration reports a datagram that is already waiting.
        self.busy_port_indexes.extract_if(.., is_quiet).try_for_each(|index| {
            poller.register(self.ports[index].socket.as_raw_fd(), EventSource::Port(index), Interest::READABLE)
        })
    }

    fn read_port(&mut self, port_index: usize, buffers: &mut ReceiveBuffers, poller: &mut Poller) -> io::Result<()> {
        self.ports[port_index].empty_read_count += 1;
        for _ in 0..MAX_PASS_BATCH_COUNT {
            let read_at_ns = get_time_ns();
            let message_count = self.receive_batch(port_index, buffers, poller)?;
            self.send_due();
            if message_count < RECEIVE_BATCH_SIZE {
                let port = &mut self.ports[port_index];
                port.read_deadline_ns = read_at_ns + port.read_interval_ns;
                break;
            }
        }
        Ok(())
    }

    /// Returns the number of messages read.
    fn receive_batch(
        &mut self,
        port_index: usize,
        buffers: &mut ReceiveBuffers,
        poller: &mut Poller,
    ) -> io::Result<usize> {
        let socket = self.ports[port_index].socket.clone();
        let messages = buffers.receive(&socket)?;
        let message_count = messages.len();
        for message in messages {
            let route = self.find_route(port_index, message.source, poller)?;
            let port = &mut self.ports[port_index];
            // Reads at intervals would cost more wake-ups than datagrams that come this rarely.
            let is_rare =
                message.arrival_ns > port.last_arrival_ns + QUIET_READ_COUNT as u64 / 2 * port.read_interval_ns;
            port.empty_read_count = if is_rare { QUIET_READ_COUNT } else { 0 };
            self.received_byte_count += message.bytes.len() as u64;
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

    fn find_route(&mut self, port_index: usize, source: SocketAddr, poller: &mut Poller) -> io::Result<Arc<Route>> {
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
        let route = create_ledger_route(&socket, table.ledger_address, &table.outbound_paths);
        let route = Arc::new(Route { carries_submissions: true, ..route });
        let receipt_route = create_ledger_route(&port.socket, source, &table.inbound_paths);
        table.mappings.push_back(SourceMapping { source, route: route.clone(), receipt_port_index });
        let is_full = table.mappings.len() > MAX_SOURCES_PER_LEDGER_LINK;
        let evicted = table.mappings.pop_front_if(|_| is_full);
        self.add_port(socket, receipt_route, poller)?;
        if let Some(SourceMapping { receipt_port_index, .. }) = evicted {
            // A queued submission can keep the socket open, and with it its registration.
            let port = self.ports.remove(receipt_port_index);
            if self.busy_port_indexes.extract_if(.., |index| *index == receipt_port_index).count() == 0 {
                poller.deregister(port.socket.as_raw_fd())?;
            }
        }
        Ok(route)
    }
}
