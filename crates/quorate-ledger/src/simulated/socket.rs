//! A UDP socket with batched receives and kernel timestamps, for both ends of the submission link.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

const BUFFER_COUNT: usize = 32;
/// The largest batch that generic receive offload (GRO) produces.
const BUFFER_BYTES: usize = 1 << 16;
/// About 100 ms at 300,000 datagrams per second. Without `CAP_NET_ADMIN`, the kernel caps it at `net.core.rmem_max`.
const SOCKET_RECEIVE_BUFFER_BYTES: i32 = 32 << 20;

pub fn get_unix_time_ns() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |duration| duration.as_nanos() as u64)
}

pub(crate) fn get_monotonic_time_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid output, and every Linux has this clock.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Reusable memory for [`DatagramSocket::receive_datagrams`].
pub struct ReceiveBuffers(Vec<u8>);

impl Default for ReceiveBuffers {
    fn default() -> Self {
        Self(vec![0; BUFFER_COUNT * BUFFER_BYTES])
    }
}

pub struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl DatagramSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        let socket = Self { socket, state };
        let set_buffer_size = |name| socket.set_option(libc::SOL_SOCKET, name, SOCKET_RECEIVE_BUFFER_BYTES);
        set_buffer_size(libc::SO_RCVBUFFORCE).or_else(|_| set_buffer_size(libc::SO_RCVBUF))?;
        Ok(socket)
    }

    pub(crate) fn set_option(&self, level: i32, name: i32, value: i32) -> io::Result<()> {
        let (descriptor, length) = (self.socket.as_raw_fd(), size_of_val(&value) as libc::socklen_t);
        // SAFETY: the pointer refers to a live local, whose size is passed with it.
        let result = unsafe { libc::setsockopt(descriptor, level, name, (&raw const value).cast(), length) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Releases the peer, the source address and the port.
    pub(crate) fn disconnect(&self) -> io::Result<()> {
        let address = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
        // SAFETY: the pointer refers to a live local, whose size is passed with it.
        let result = unsafe { libc::connect(self.socket.as_raw_fd(), &address, size_of_val(&address) as _) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    /// Lets the kernel and routers fragment a datagram that exceeds the MTU.
    pub(crate) fn allow_fragmentation(&self) -> io::Result<()> {
        if self.socket.local_addr()?.is_ipv6() {
            self.set_option(libc::IPPROTO_IPV6, libc::IPV6_DONTFRAG, 0)?;
            self.set_option(libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_WANT)?;
        }
        self.set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DONT)
    }

    /// Returns the underlying non-blocking socket.
    pub fn get_socket(&self) -> &UdpSocket {
        &self.socket
    }

    /// Waits at most `timeout` for datagrams and passes one batch of them to `handle_datagram`. Returns whether the
    /// socket's queue was drained. A connected socket fails with each ICMP reply to its datagrams.
    pub fn receive_datagrams(
        &self,
        buffers: &mut ReceiveBuffers,
        timeout: Duration,
        mut handle_datagram: impl FnMut(&[u8], &RecvMeta),
    ) -> io::Result<bool> {
        if !timeout.is_zero() && !self.wait_until_readable(timeout) {
            return Ok(true);
        }
        let mut chunks = buffers.0.chunks_mut(BUFFER_BYTES);
        let mut slices: [IoSliceMut<'_>; BUFFER_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().expect("the buffer has BUFFER_COUNT chunks")));
        let mut metadata = [RecvMeta::default(); BUFFER_COUNT];
        let batch_count = match self.state.recv((&self.socket).into(), &mut slices, &mut metadata) {
            Ok(batch_count) => batch_count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        for (slice, metadata) in slices.iter().zip(&metadata[..batch_count]) {
            slice[..metadata.len].chunks(metadata.stride.max(1)).for_each(|bytes| handle_datagram(bytes, metadata));
        }
        Ok(batch_count < BUFFER_COUNT)
    }

    /// Sends `datagram` to the source of `request`, from the address at which `request` arrived. A full socket buffer
    /// drops it.
    pub fn send_reply(&self, request: &RecvMeta, datagram: &[u8]) {
        let transmit = Transmit {
            destination: request.addr,
            ecn: None,
            contents: datagram,
            segment_size: None,
            src_ip: request.dst_ip,
        };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }

    fn wait_until_readable(&self, timeout: Duration) -> bool {
        let mut descriptor = libc::pollfd { fd: self.socket.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let timeout = libc::timespec { tv_sec: timeout.as_secs() as _, tv_nsec: timeout.subsec_nanos() as _ };
        // SAFETY: both pointers refer to live locals, and a null signal mask is permitted.
        unsafe { libc::ppoll(&mut descriptor, 1, &timeout, std::ptr::null()) > 0 }
    }
}
