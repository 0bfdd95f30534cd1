//! One relayed TCP connection: its handshake and its two directions.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::Interest;
use mio::event::Event;
use mio::net::TcpStream;
use socket2::SockRef;

use super::StreamRoute;
use super::pipe::{Pipe, PipeState, RelayContext};
use crate::emulator::clock::NS_PER_S;
use crate::emulator::ledger_traffic::FeedRewriter;
use crate::emulator::path::sample_loss;
use crate::emulator::plan::TrafficClass;
use crate::emulator::poller::{EventSource, Poller, Side};
use crate::emulator::socket::enable_timestamps;
use crate::emulator::wire_size::SEGMENT_HEADER_BYTES;

/// A SYN carries 8 more bytes of options than other segments.
const SYN_BYTES: usize = SEGMENT_HEADER_BYTES + 8;
const SYN_RETRANSMISSION_TIMEOUT_NS: u64 = NS_PER_S;
/// The most bytes in flight per direction. A bulk window carries 290 MB/s over 115 ms.
const CLIENT_WINDOW_BYTES: usize = 4 << 20;
const BULK_WINDOW_BYTES: usize = 32 << 20;

enum Phase {
    /// The client sends a SYN at this time, or when a partition ends.
    SendingSyn {
        at_ns: u64,
    },
    /// The server's answer reaches the client at this time.
    AwaitingSynAck {
        at_ns: u64,
    },
    Established {
        server: TcpStream,
    },
    Finished,
}

pub struct Connection {
    route: Arc<StreamRoute>,
    client: TcpStream,
    phase: Phase,
    to_server: Pipe,
    to_client: Pipe,
}

fn register_stream(stream: &TcpStream, poller: &Poller, index: usize, side: Side) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // Linux always permits Reno. A default such as BBR would pace the deliveries, which no lateness would show.
    SockRef::from(stream).set_tcp_congestion(b"reno")?;
    enable_timestamps(stream)?;
    poller.register(stream.as_raw_fd(), EventSource::Connection(index, side), Interest::READABLE | Interest::WRITABLE)
}

impl Connection {
    /// `index` identifies the connection in the events of `poller`.
    pub fn new(
        client: TcpStream,
        route: Arc<StreamRoute>,
        now_ns: u64,
        poller: &Poller,
        index: usize,
    ) -> io::Result<Self> {
        register_stream(&client, poller, index, Side::Client)?;
        let window_bytes = if route.class == TrafficClass::Client { CLIENT_WINDOW_BYTES } else { BULK_WINDOW_BYTES };
        let rewriter = (route.class == TrafficClass::Feed).then(FeedRewriter::default);
        Ok(Self {
            to_server: Pipe::new(&route.to_server_path, &route.to_client_path, window_bytes, None),
            to_client: Pipe::new(&route.to_client_path, &route.to_server_path, window_bytes, rewriter),
            route,
            client,
            phase: Phase::SendingSyn { at_ns: now_ns },
        })
    }

    pub fn handle_event(&mut self, side: Side, event: &Event) {
        let (incoming, outgoing) = match side {
            Side::Client => (&mut self.to_server, &mut self.to_client),
            Side::Server => (&mut self.to_client, &mut self.to_server),
        };
        incoming.is_source_closed |= event.is_read_closed() || event.is_error();
        incoming.is_source_readable |= event.is_readable() || incoming.is_source_closed;
        outgoing.is_destination_writable |= event.is_writable() || event.is_write_closed();
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Finished)
    }

    /// Returns when [`Self::advance`] has work next, if no event comes first.
    pub fn get_deadline_ns(&self) -> Option<u64> {
        match self.phase {
            Phase::SendingSyn { at_ns } => (!self.is_blocked()).then_some(at_ns),
            Phase::AwaitingSynAck { at_ns } => Some(at_ns),
            Phase::Established { .. } => {
                self.to_server.get_deadline_ns().into_iter().chain(self.to_client.get_deadline_ns()).min()
            }
            Phase::Finished => None,
        }
    }

    /// Resets the connection if the path no longer leads to its server.
    pub fn reload_conditions(&mut self) {
        if let Phase::Established { server } = &self.phase
            && server.peer_addr().is_ok_and(|address| address != self.route.get_destination())
        {
            self.phase = self.reset();
        }
    }

    fn is_blocked(&self) -> bool {
        self.route.to_server_path.get_conditions().is_blocked || self.route.to_client_path.get_conditions().is_blocked
    }

    /// Does one step of the work that is due at `now_ns`.
    pub fn advance(&mut self, now_ns: u64, context: &mut RelayContext, poller: &Poller, index: usize) {
        match &self.phase {
            Phase::SendingSyn { at_ns } if *at_ns <= now_ns && !self.is_blocked() => self.send_syn(now_ns, context),
            // A client that gave up during a partition must not hold a descriptor until the partition ends.
            Phase::SendingSyn { .. } if self.to_server.is_source_closed && self.is_blocked() => {
                self.phase = Phase::Finished;
            }
            Phase::AwaitingSynAck { at_ns } if *at_ns <= now_ns => {
                self.phase = self.connect_server(*at_ns, poller, index).unwrap_or_else(|_| self.reset());
            }
            Phase::Established { server } => {
                let record_delivery =
                    |due_ns, delivered_ns| context.lateness.record_delivery(self.route.class, due_ns, delivered_ns);
                self.to_server.write_destination(server, now_ns, record_delivery);
                self.to_client.write_destination(&self.client, now_ns, record_delivery);
                if self.to_server.read_source(&self.client, now_ns, context) {
                    self.to_client.unacknowledged_segment_count = 0;
                }
                if self.to_client.read_source(server, now_ns, context) {
                    self.to_server.unacknowledged_segment_count = 0;
                }
                match (self.to_server.state, self.to_client.state) {
                    (PipeState::Reset, _) | (_, PipeState::Reset) => self.phase = self.reset(),
                    (PipeState::Closed, PipeState::Closed) => self.phase = Phase::Finished,
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn send_syn(&mut self, now_ns: u64, context: &mut RelayContext) {
        let mut at_ns = now_ns;
        for path in [&self.route.to_server_path, &self.route.to_client_path] {
            let conditions = path.get_conditions();
            path.count_packets(1, SYN_BYTES);
            if sample_loss(&conditions, &mut context.random) {
                path.count_drops(1);
                self.phase = Phase::SendingSyn { at_ns: now_ns + SYN_RETRANSMISSION_TIMEOUT_NS };
                return;
            }
            at_ns += path.sample_delay_ns(&conditions, &mut context.random);
        }
        self.phase = Phase::AwaitingSynAck { at_ns };
    }

    /// The client may send from `established_ns`; the server, once the client's acknowledgement has reached it.
    fn connect_server(&mut self, established_ns: u64, poller: &Poller, index: usize) -> io::Result<Phase> {
        let server = TcpStream::connect(self.route.get_destination())?;
        // On loopback a refusal is known at once. It reaches the client one round trip after its SYN, which is now.
        if let Some(error) = server.take_error()? {
            return Err(error);
        }
        register_stream(&server, poller, index, Side::Server)?;
        let path = &self.route.to_server_path;
        path.count_packets(1, SEGMENT_HEADER_BYTES);
        self.to_server.earliest_departure_ns = established_ns;
        self.to_client.earliest_departure_ns = established_ns + path.get_delay_ns(&path.get_conditions());
        Ok(Phase::Established { server })
    }

    /// Makes both sockets send a reset when they are dropped.
    fn reset(&self) -> Phase {
        let server = if let Phase::Established { server } = &self.phase { Some(server) } else { None };
        for stream in server.into_iter().chain([&self.client]) {
            // Without the option the peer sees an orderly close instead, which also ends the connection.
            let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
        }
        Phase::Finished
    }
}
