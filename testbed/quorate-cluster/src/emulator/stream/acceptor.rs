//! Accepts the connections of all TCP links and spreads them over the relay threads.

use std::iter::Cycle;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, vec};

use mio::Interest;
use mio::net::TcpListener;
use socket2::SockRef;

use super::{StreamRelayHandle, StreamRoute};
use crate::emulator::clock::{NS_PER_MS, get_time_ns};
use crate::emulator::poller::{EventSource, Poller};

/// The kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 8192;
const ACCEPT_RETRY_INTERVAL_NS: u64 = 100 * NS_PER_MS;

struct Listener {
    socket: TcpListener,
    route: Arc<StreamRoute>,
}

pub struct Acceptor {
    poller: Poller,
    listeners: Vec<Listener>,
    relays: Cycle<vec::IntoIter<StreamRelayHandle>>,
}

impl Acceptor {
    pub fn new(poller: Poller, relays: Vec<StreamRelayHandle>) -> Self {
        Self { poller, listeners: Vec::new(), relays: relays.into_iter().cycle() }
    }

    pub fn add_listener(&mut self, address: SocketAddr, route: StreamRoute) -> io::Result<()> {
        let socket = TcpListener::bind(address)?;
        SockRef::from(&socket).listen(LISTEN_BACKLOG)?;
        let index = self.listeners.len();
        self.poller.register(socket.as_raw_fd(), EventSource::Port(index), Interest::READABLE)?;
        self.listeners.push(Listener { socket, route: Arc::new(route) });
        Ok(())
    }

    pub fn run(mut self, is_stopping: &AtomicBool) -> io::Result<()> {
        let mut ready_indexes = Vec::new();
        while !is_stopping.load(Ordering::Relaxed) {
            self.poller.wait_until((!ready_indexes.is_empty()).then(|| get_time_ns() + ACCEPT_RETRY_INTERVAL_NS), 0)?;
            ready_indexes.extend(self.poller.get_events().filter_map(|(source, _)| match source {
                EventSource::Port(index) => Some(index),
                EventSource::Connection(..) => None,
            }));
            ready_indexes.sort_unstable();
            ready_indexes.dedup();
            // A listener stays in the list while accepting fails, for example at the limit of open files.
            ready_indexes.retain(|&index| {
                let result = self.listeners[index].accept_all(&mut self.relays);
                result.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection")).is_err()
            });
        }
        Ok(())
    }
}

impl Listener {
    fn accept_all(&mut self, relays: &mut impl Iterator<Item = StreamRelayHandle>) -> io::Result<()> {
        loop {
            let client = match self.socket.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                result => result?.0,
            };
            relays.next().expect("there is at least one relay").add_connection(client, self.route.clone())?;
        }
    }
}
