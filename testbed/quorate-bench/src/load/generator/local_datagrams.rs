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
    address: SocketAddr,
    bytes: Vec<u8>,
}

impl Wake for DelayedDatagram {
    fn wake(self: Arc<Self>) {
        // A datagram that cannot be sent is lost.
        _ = self.socket.send_to(&self.bytes, self.address);
    }
}

/// Returns a sender for the region's own executors at `direct_addresses`. The others are left to the emulator.
pub(super) fn create_sender(
    topology: &Topology,
    region_index: usize,
    direct_addresses: &[SocketAddr],
    timer: Arc<PreciseTimer>,
) -> io::Result<DatagramSender> {
    let socket = Arc::new(UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?);
    let create_route = |(index, &address): (usize, &SocketAddr)| {
        let delay = Duration::from_secs_f64(topology.get_client_delay_ms(region_index, index) / 1e3);
        (topology.get_region_index(index) == region_index).then_some((address, delay))
    };
    let routes: Vec<_> = direct_addresses.iter().enumerate().map(create_route).collect();
    Ok(Arc::new(move |index, bytes| {
        let Some((address, delay)) = routes[index] else { return false };
        let datagram = DelayedDatagram { socket: socket.clone(), address, bytes: bytes.to_vec() };
        timer.wake_at(Instant::now() + delay, Waker::from(Arc::new(datagram)));
        true
    }))
}
