//! How the bots of one thread and region reach the executors of a local cluster.
//!
//! They connect directly, and emulate the delay on their thread. The emulator relays only the links between regions of a
//! run whose faults can touch those. With 2,100 bots, their new pins alone would take it 1.4 CPUs.

use std::collections::HashMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use quorate_client::{Connection, Connector, DatagramSender};
use quorate_cluster::{ApiAddresses, ExecutorNumber, Groups};
use tokio::net::TcpStream;

use super::bot_thread::{BotThread, PreciseTimer};
use super::local_link::LocalLink;
use super::traffic::{SegmentCounter, TrafficCounter};

/// The API addresses of a cluster that runs behind the emulator.
pub struct LocalAddresses {
    pub direct: ApiAddresses,
    /// The emulator's, by region index and executor number. `None` if no fault touches a bot's links.
    pub relayed: Option<Vec<Vec<SocketAddr>>>,
}

struct Route {
    /// A replacement changes a direct address.
    get_address: Box<dyn Fn() -> SocketAddr + Send + Sync>,
    /// `None` if the emulator adds it.
    delay: Option<Duration>,
    /// Present if the bot emulates a link between regions.
    counter: Option<Arc<TrafficCounter>>,
    /// The bots share it, so that its state stays in the CPU's cache.
    socket: UdpSocket,
}

impl Route {
    fn send_datagram(&self, bytes: &[u8]) {
        self.counter.iter().for_each(|counter| counter.count_datagram(bytes.len()));
        // The first call may only report that an earlier datagram found a closed port. After that, the datagram is lost.
        _ = self.socket.send(bytes).or_else(|_| self.socket.send(bytes));
    }

    async fn open_stream(&self, timer: Arc<PreciseTimer>) -> io::Result<Box<dyn Connection>> {
        if let Some(delay) = self.delay {
            timer.sleep_until(Instant::now() + 2 * delay).await;
        }
        let address = (self.get_address)();
        let stream = TcpStream::connect(address).await?;
        self.socket.connect(address)?;
        stream.set_nodelay(true)?;
        // Linux always permits Reno. A default such as BBR would pace the deliveries.
        socket2::SockRef::from(&stream).set_tcp_congestion(b"reno")?;
        Ok(match self.delay {
            Some(delay) => {
                Box::new(LocalLink::new(stream, delay, timer, self.counter.clone().map(SegmentCounter::new)))
            }
            None => Box::new(stream),
        })
    }
}

/// Waking it sends it.
struct DelayedDatagram {
    route: Arc<Route>,
    bytes: Vec<u8>,
}

impl Wake for DelayedDatagram {
    fn wake(self: Arc<Self>) {
        self.route.send_datagram(&self.bytes);
    }
}

pub(super) fn create_transports(
    groups: &Groups,
    addresses: &LocalAddresses,
    region_index: usize,
    BotThread { timer, traffic, .. }: &BotThread,
) -> io::Result<(Connector, DatagramSender)> {
    let create_route = |number: ExecutorNumber| {
        let (group_index, index) = groups.split_number(number);
        let topology = &groups.get_topologies()[group_index];
        let is_local = topology.get_region_index(index) == region_index;
        let relayed = addresses.relayed.as_ref().filter(|_| !is_local);
        let (direct, relay) = (addresses.direct.clone(), relayed.map(|relayed| relayed[region_index][number]));
        let get_address = Box::new(move || relay.unwrap_or_else(|| direct.get_address(number)));
        let delay =
            relayed.is_none().then(|| Duration::from_secs_f64(topology.get_client_delay_ms(region_index, index) / 1e3));
        let counter = (relayed.is_none() && !is_local).then(|| traffic.clone());
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        Ok(Arc::new(Route { get_address, delay, counter, socket }))
    };
    let routes = (0..groups.get_executor_count()).map(create_route).collect::<io::Result<Vec<_>>>()?;
    let names = groups.get_topologies().iter().flat_map(|topology| topology.get_executor_names());
    let routes_by_name: HashMap<_, _> = names.cloned().zip(routes.clone()).collect();

    let (stream_timer, timer) = (timer.clone(), timer.clone());
    let connector: Connector = Arc::new(move |executor_name| {
        let (route, timer) = (routes_by_name.get(executor_name)?.clone(), stream_timer.clone());
        Some(Box::pin(async move { route.open_stream(timer).await }))
    });
    let datagram_sender: DatagramSender = Arc::new(move |number, bytes| {
        let route = &routes[number];
        match route.delay {
            Some(delay) => {
                let datagram = DelayedDatagram { route: route.clone(), bytes: bytes.to_vec() };
                timer.wake_at(Instant::now() + delay, Waker::from(Arc::new(datagram)));
            }
            None => route.send_datagram(bytes),
        }
        true
    });
    Ok((connector, datagram_sender))
}
