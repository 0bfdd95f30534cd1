//! Seals and sends the datagrams that carry backups.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::OnceLock;

use quorate_api::proto::{CallBatch, Hello};
use quorate_api::{DatagramHeader, DatagramKey};

use crate::options::DatagramSender;

/// What one stream's datagrams need.
pub(crate) struct DatagramSession {
    session_id: u32,
    key: DatagramKey,
    /// `None` if the host name did not resolve, in which case the probes fail.
    address: Option<SocketAddr>,
}

impl DatagramSession {
    /// Returns `None` if the executor takes no datagrams.
    pub fn from_hello(hello: &Hello, address: Option<SocketAddr>) -> Option<Self> {
        let key = DatagramKey::from_bytes(&hello.datagram_key)?;
        Some(Self { session_id: hello.datagram_session_id, key, address })
    }
}

pub(crate) struct DatagramSockets {
    custom_sender: Option<DatagramSender>,
    /// The index by which `custom_sender` knows the group's first endpoint.
    first_index: usize,
    /// For IPv4 and IPv6, each opened on its first use.
    sockets: [OnceLock<Option<UdpSocket>>; 2],
    buffer: Vec<u8>,
}

impl DatagramSockets {
    pub fn new(custom_sender: Option<DatagramSender>, first_index: usize) -> Self {
        Self { custom_sender, first_index, sockets: Default::default(), buffer: Vec::new() }
    }

    /// Never blocks. A datagram that cannot be sent is lost like any other, and the probes show a lasting failure.
    pub fn send_batch(&mut self, endpoint_index: usize, session: &DatagramSession, sequence: u64, batch: &CallBatch) {
        session.key.seal_batch(DatagramHeader { session_id: session.session_id, sequence }, batch, &mut self.buffer);
        if self.custom_sender.as_ref().is_some_and(|send| send(self.first_index + endpoint_index, &self.buffer)) {
            return;
        }
        if let Some(address) = session.address
            && let Some(socket) = self.sockets[usize::from(address.is_ipv6())].get_or_init(|| open_socket(address))
        {
            _ = socket.send_to(&self.buffer, address);
        }
    }
}

fn open_socket(destination: SocketAddr) -> Option<UdpSocket> {
    let any_address =
        if destination.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any_address, 0)).ok()?;
    socket.set_nonblocking(true).ok()?;
    Some(socket)
}
