//! The datagrams from a bot to the executors of its own region, delayed on the bot's thread like its streams.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use quorate_client::DatagramSender;
use quorate_config::Topology;

use super::bot_thread::PreciseTimer;

/// Waking it sends it.
struct DelayedDatagram {
    socket: Arc<UdpSocket>,
    bytes: Vec<u8>,
}

impl Wake for DelayedDatagram {
    fn wake(self: Arc<Self>) {
        // The first call may only report that an earlier datagram found a closed port. After that, the datagram is lost.
        _ = self.socket.send(&self.bytes).or_else(|_| self.socket.send(&self.bytes));
    }
}

/// Returns one socket per executor. The bots of a thread share them, so that their state stays in the CPU's cache.
pub(super) fn connect_sockets(direct_addresses: &[SocketAddr]) -> io::Result<Vec<Arc<UdpSocket>>> {
    let connect_socket = |address| {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        socket.connect(address).map(|()| Arc::new(socket))
    };
    direct_addresses.iter().map(connect_socket).collect()
}

/// Returns a sender for the region's own executors. The others are left to the emulator.
pub(super) fn create_sender(
    topology: &Topology,
    region_index: usize,
    sockets: &[Arc<UdpSocket>],
    timer: Arc<PreciseTimer>,
) -> DatagramSender {
    let create_route = |(index, socket): (usize, &Arc<UdpSocket>)| {
        let delay = Duration::from_secs_f64(topology.get_client_delay_ms(region_index, index) / 1e3);
        (topology.get_region_index(index) == region_index).then(|| (socket.clone(), delay))
    };
    let routes: Vec<_> = sockets.iter().enumerate().map(create_route).collect();
    Arc::new(move |index, bytes| {
        let Some((socket, delay)) = &routes[index] else { return false };
        let datagram = DelayedDatagram { socket: socket.clone(), bytes: bytes.to_vec() };
        timer.wake_at(Instant::now() + *delay, Waker::from(Arc::new(datagram)));
        true
    })
}
