//! Blocking mutual-TLS streams between executors, for catch-up.
//!
//! Each side needs a certificate that the cluster's authority signed and whose hash is in the other's configuration.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_types::ExecutorIndex;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection, Stream};

use crate::error::TransportError;
use crate::settings::{PeerSettings, StreamSettings};
use crate::stream_clock::ClampedClock;
use crate::stream_handshakes::{HandshakeEntry, Handshakes};
use crate::stream_members::{PeerIdentity, StreamMembers};
use crate::stream_pacer::{SharedLinkLoads, StreamPacer};

/// Bytes that wait in the kernel would leave at TCP's rate instead of the pacer's.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// This executor's TLS identity and its peers. Cheap to clone.
#[derive(Clone)]
pub struct StreamEndpoint {
    client_config: Arc<ClientConfig>,
    server_config: Arc<ServerConfig>,
    members: Arc<StreamMembers>,
    server_name: &'static str,
    link_loads: SharedLinkLoads,
    own_index: ExecutorIndex,
    listen_address: SocketAddr,
}

impl StreamEndpoint {
    /// Each stream yields to the datagram links that `link_loads` describes.
    pub fn new(settings: StreamSettings, link_loads: SharedLinkLoads) -> Result<Self, TransportError> {
        let own = &settings.executors[settings.own_index];
        if hash_certificate(&settings.certificate_chain[0]) != own.certificate_sha256 {
            let message = format!("certificate_file does not match the certificate_sha256 of executor {}", own.name);
            return Err(TransportError::Identity(message));
        }
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(settings.ca_certificates);
        let (client_config, server_config) =
            build_tls_configs(Arc::new(roots), settings.certificate_chain, settings.private_key, ClampedClock::SYSTEM)
                .map_err(|error| TransportError::Identity(error.to_string()))?;
        Ok(Self {
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
            members: Arc::new(StreamMembers::new(settings.executors)),
            server_name: settings.server_name,
            link_loads,
            own_index: settings.own_index,
            listen_address: settings.listen_address,
        })
    }

    /// Applies to every clone, and ends the open streams of the certificates that it replaces.
    pub fn set_members(&self, executors: Vec<PeerSettings>) {
        self.members.set_executors(executors);
    }

    /// Binds `listen.catch_up`.
    pub fn listen(&self) -> Result<StreamListener, TransportError> {
        let address = self.listen_address;
        let listener = TcpListener::bind(address).map_err(|error| TransportError::Bind {
            key: "listen.catch_up",
            address,
            error,
        })?;
        Ok(StreamListener { listener, endpoint: self.clone(), handshakes: Arc::default() })
    }

    /// Connects to `peer`. `timeout` applies to the TCP connection, to the handshake, and to each read and write.
    pub fn connect(&self, peer: ExecutorIndex, timeout: Duration) -> io::Result<PeerStream> {
        let address = self.members.get_executors()[peer]
            .catch_up_address
            .ok_or_else(|| io::Error::other("the name of catch_up_address is unresolved"))?;
        let socket = Arc::new(TcpStream::connect_timeout(&address, timeout)?);
        let server_name = self.server_name.try_into().map_err(io::Error::other)?;
        let connection = ClientConnection::new(self.client_config.clone(), server_name).map_err(io::Error::other)?;
        let stream = self.run_handshake(connection.into(), socket, timeout)?;
        if stream.get_peer() != peer {
            let members = self.members.get_executors();
            let (actual, expected) = (&members[stream.get_peer()].name, &members[peer].name);
            let message = format!("catch_up_address {address} reaches executor {actual}; expected {expected}");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(stream)
    }

    fn run_handshake(
        &self,
        mut connection: Connection,
        socket: Arc<TcpStream>,
        timeout: Duration,
    ) -> io::Result<PeerStream> {
        socket.set_nodelay(true)?;
        socket2::SockRef::from(&*socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        // With CUBIC, random loss on a long path makes a copy slower than new outcomes arise. The kernel may lack BBR.
        _ = socket2::SockRef::from(&*socket).set_tcp_congestion(b"bbr");
        socket.set_write_timeout(Some(timeout))?;
        let mut limited_socket = DeadlineSocket { socket: &socket, deadline: Instant::now() + timeout };
        while connection.is_handshaking() || connection.wants_write() {
            connection.complete_io(&mut limited_socket)?;
        }
        socket.set_read_timeout(Some(timeout))?;
        let hash = connection.peer_certificates().and_then(<[_]>::first).map(hash_certificate);
        let peer = hash.and_then(|hash| self.members.register_socket(hash, &socket));
        let peer = peer.filter(|peer| peer.index != self.own_index).ok_or_else(|| {
            io::Error::new(io::ErrorKind::PermissionDenied, "the certificate matches no peer's certificate_sha256")
        })?;
        let link_loads = self.link_loads.clone();
        Ok(PeerStream {
            connection,
            socket,
            peer,
            members: self.members.clone(),
            pacer: StreamPacer::default(),
            link_loads,
            opened_at: Instant::now(),
        })
    }
}

fn hash_certificate(certificate: &CertificateDer) -> [u8; 32] {
    let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, certificate);
    digest.as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

fn build_tls_configs(
    roots: Arc<RootCertStore>,
    certificate_chain: Vec<CertificateDer<'static>>,
    private_key: PrivateKeyDer<'static>,
    clock: ClampedClock,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let clock = Arc::new(clock);
    let versions = [&rustls::version::TLS13];
    let mut client_config = ClientConfig::builder_with_details(provider.clone(), clock.clone())
        .with_protocol_versions(&versions)?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(certificate_chain.clone(), private_key.clone_key())?;
    client_config.resumption = rustls::client::Resumption::disabled();
    let mut server_config = ServerConfig::builder_with_details(provider.clone(), clock)
        .with_protocol_versions(&versions)?
        .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
        .with_single_cert(certificate_chain, private_key)?;
    server_config.send_tls13_tickets = 0;
    Ok((client_config, server_config))
}

/// Applies one deadline to all reads, so that a client cannot prolong a handshake by sending single bytes.
struct DeadlineSocket<'a> {
    socket: &'a TcpStream,
    deadline: Instant,
}

impl Read for DeadlineSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let create_error = || io::Error::new(io::ErrorKind::TimedOut, "the TLS handshake timed out");
        let remaining = self.deadline.checked_duration_since(Instant::now()).ok_or_else(create_error)?;
        self.socket.set_read_timeout(Some(remaining))?;
        let is_timeout = |error: &io::Error| error.kind() == io::ErrorKind::WouldBlock;
        self.socket.read(buffer).map_err(|error| if is_timeout(&error) { create_error() } else { error })
    }
}

impl Write for DeadlineSocket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

pub struct StreamListener {
    listener: TcpListener,
    handshakes: Arc<Handshakes>,
    endpoint: StreamEndpoint,
}

impl StreamListener {
    /// Waits for a TCP connection. It reads nothing, so a silent client does not delay the next. Among too many
    /// [`IncomingStream`]s it closes one, and waits until its owner has dropped that or another.
    pub fn accept(&self) -> io::Result<IncomingStream> {
        let (socket, source) = self.listener.accept()?;
        let socket = Arc::new(socket);
        let _entry = self.handshakes.insert_socket(source.ip(), socket.clone());
        Ok(IncomingStream { socket, source, endpoint: self.endpoint.clone(), _entry })
    }
}

impl AsFd for StreamListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}

/// A connection that has not authenticated yet.
pub struct IncomingStream {
    socket: Arc<TcpStream>,
    source: SocketAddr,
    endpoint: StreamEndpoint,
    _entry: HandshakeEntry,
}

impl IncomingStream {
    /// The limit on the handshake, and on each read and write until [`PeerStream::set_timeout`].
    pub const TIMEOUT: Duration = Duration::from_secs(3);

    pub fn get_source(&self) -> SocketAddr {
        self.source
    }

    /// Runs the handshake.
    pub fn authenticate(self) -> io::Result<PeerStream> {
        let connection = ServerConnection::new(self.endpoint.server_config.clone()).map_err(io::Error::other)?;
        self.endpoint.run_handshake(connection.into(), self.socket, Self::TIMEOUT)
    }
}

/// An authenticated stream. A read fails with `UnexpectedEof` if the peer ends it without [`PeerStream::close`].
/// Every read and write fails once the peer's certificate has been replaced.
pub struct PeerStream {
    connection: Connection,
    socket: Arc<TcpStream>,
    peer: PeerIdentity,
    members: Arc<StreamMembers>,
    pacer: StreamPacer,
    link_loads: SharedLinkLoads,
    opened_at: Instant,
}

impl PeerStream {
    pub fn get_peer(&self) -> ExecutorIndex {
        self.peer.index
    }

    /// Sets the limit on each read and write.
    pub fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.socket.set_read_timeout(Some(timeout))?;
        self.socket.set_write_timeout(Some(timeout))
    }

    /// Lets reads and writes wait for as long as the peer's machine answers TCP's keepalive probes.
    pub fn replace_timeout_with_keepalive(&self) -> io::Result<()> {
        let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
        socket2::SockRef::from(&*self.socket).set_tcp_keepalive(&keepalive)?;
        self.socket.set_read_timeout(None)?;
        self.socket.set_write_timeout(None)
    }

    /// Flushes the stream and ends it, so that the peer reads a clean end of file.
    pub fn close(mut self) -> io::Result<()> {
        self.connection.send_close_notify();
        self.flush()
    }
}

impl Read for PeerStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let result = match &mut self.connection {
            Connection::Client(connection) => Stream::new(connection, &mut &*self.socket).read(buffer),
            Connection::Server(connection) => Stream::new(connection, &mut &*self.socket).read(buffer),
        };
        // A socket that is shut down still delivers the input that it has buffered.
        self.members.check_peer(self.peer).and(result)
    }
}

impl Write for PeerStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(StreamPacer::MAX_WRITE_BYTES)];
        let now_us = self.opened_at.elapsed().as_micros() as u64;
        let send_us = self.pacer.schedule_write(now_us, bytes.len(), self.link_loads.get_load(self.peer.index));
        std::thread::sleep(Duration::from_micros(send_us.saturating_sub(now_us)));
        self.members.check_peer(self.peer)?;
        match &mut self.connection {
            Connection::Client(connection) => Stream::new(connection, &mut &*self.socket).write(bytes),
            Connection::Server(connection) => Stream::new(connection, &mut &*self.socket).write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.connection.wants_write() {
            self.connection.write_tls(&mut &*self.socket)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshake_succeeds_with_a_clock_at_the_epoch() {
        let rcgen::CertifiedKey { cert, signing_key } =
            rcgen::generate_simple_self_signed(["peer".to_owned()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(cert.der().clone()).unwrap();
        let (key, clock) = (signing_key.serialize_der().try_into().unwrap(), ClampedClock(|| Duration::from_secs(20)));
        let (client, server) = build_tls_configs(Arc::new(roots), vec![cert.der().clone()], key, clock).unwrap();
        let mut sender = Connection::from(ClientConnection::new(client.into(), "peer".try_into().unwrap()).unwrap());
        let mut receiver = Connection::from(ServerConnection::new(server.into()).unwrap());
        for _ in 0..3 {
            let mut bytes = Vec::new();
            sender.write_tls(&mut bytes).unwrap();
            receiver.read_tls(&mut &bytes[..]).unwrap();
            receiver.process_new_packets().unwrap();
            std::mem::swap(&mut sender, &mut receiver);
        }
        assert!(!sender.is_handshaking() && !receiver.is_handshaking());
    }
}
