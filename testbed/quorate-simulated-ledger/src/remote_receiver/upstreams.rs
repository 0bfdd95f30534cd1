//! Maps each executor's address to a socket of its own toward the ledger, as a NAT does, and passes the replies back.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use parking_lot::Mutex;
use quinn_udp::RecvMeta;
use quorate_ledger::DatagramSocket;
use quorate_ledger::wire::SUBMISSION_BYTES;

/// Each start of an executor brings a new source port. Further sources are ignored until a mapping has ended.
const MAX_SOURCE_COUNT: usize = 256;
/// A mapping ends after this long without a reply. An executor pings every 20 ms.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Upstreams {
    listener: Arc<DatagramSocket>,
    ledger_address: SocketAddr,
    sockets: Mutex<HashMap<SocketAddr, Arc<UdpSocket>>>,
}

impl Upstreams {
    pub fn new(listener: Arc<DatagramSocket>, ledger_address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { listener, ledger_address, sockets: Mutex::default() })
    }

    /// Sends `datagram` to the ledger for the source of `request`. One that cannot be sent is lost.
    pub fn forward_datagram(self: &Arc<Self>, request: &RecvMeta, datagram: &[u8]) {
        let mut sockets = self.sockets.lock();
        if !sockets.contains_key(&request.addr) && sockets.len() < MAX_SOURCE_COUNT {
            match self.open_socket(*request) {
                Ok(socket) => _ = sockets.insert(request.addr, socket),
                Err(error) => {
                    tracing::warn!(%error, address = %self.ledger_address, "cannot open a socket to the ledger")
                }
            }
        }
        let socket = sockets.get(&request.addr).cloned();
        drop(sockets);
        socket.inspect(|socket| _ = socket.send(datagram));
    }

    fn open_socket(self: &Arc<Self>, request: RecvMeta) -> io::Result<Arc<UdpSocket>> {
        let socket = Arc::new(UdpSocket::bind(if self.ledger_address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?);
        socket.connect(self.ledger_address)?;
        socket.set_read_timeout(Some(IDLE_TIMEOUT))?;
        let (upstreams, reader) = (self.clone(), socket.clone());
        std::thread::Builder::new()
            .name("ledger-reply".into())
            .spawn(move || upstreams.relay_replies(&reader, &request))?;
        Ok(socket)
    }

    fn relay_replies(&self, socket: &UdpSocket, request: &RecvMeta) {
        let mut buffer = [0; SUBMISSION_BYTES];
        loop {
            match socket.recv(&mut buffer) {
                Ok(length) => self.listener.send_reply(request, &buffer[..length]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                // It reports an earlier datagram that did not reach the ledger.
                Err(_) => {}
            }
        }
        self.sockets.lock().remove(&request.addr);
    }
}
