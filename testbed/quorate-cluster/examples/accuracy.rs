//! Measures the emulator's delay error and CPU time under the traffic of a cluster of five executors.
//!
//! Each message carries the time directly before its send. The error is its arrival less that time and the link's
//! delay, so it includes the sender's system call. Datagrams arrive at the kernel's receive timestamp. Stream messages
//! arrive when the receiver has read them, which adds that thread's wake-up. The error of a submission delays only its
//! receipt, because the ledger records the time at which it was due.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use quorate_cluster::emulator::{
    Emulator, LedgerLink, PathPlan, PeerLink, PeerLinkEnd, Plan, PortAllocator, StreamLink, TrafficClass,
};
use quorate_ledger::{DatagramSocket, ReceiveBuffers, get_unix_time_ns};
use quorate_simulated_ledger::RelayBatch;

/// The allocator of the `quorate` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXECUTOR_REGIONS: [usize; 5] = [0, 0, 1, 1, 2];
const REGION_DELAYS_US: [[u64; 3]; 3] = [[250, 40_000, 75_000], [40_000, 250, 115_000], [75_000, 115_000, 250]];
const LEDGER_DELAY_US: u64 = 1000;
const CATCH_UP_DELAY_US: u64 = 115_000;
const PEER_MESSAGE_BYTES: usize = 600;
const LEDGER_MESSAGE_BYTES: usize = 1257;
const CLIENT_MESSAGE_BYTES: usize = 200;
const CLIENT_THREAD_COUNT: usize = 3;
/// Lets the receivers start before the first message.
const WARMUP_TIME: Duration = Duration::from_millis(300);
const DRAIN_TIME: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
    /// Datagrams per second between executors.
    #[arg(long, default_value_t = 60_000)]
    peer_rate: u64,
    /// Datagrams per second to the ledger.
    #[arg(long, default_value_t = 200_000)]
    ledger_rate: u64,
    /// Messages per second over all client connections.
    #[arg(long, default_value_t = 80_000)]
    client_rate: u64,
    /// The process needs four open files per connection.
    #[arg(long, default_value_t = 4500)]
    connection_count: usize,
    /// Leaves out the catch-up stream, which otherwise runs as fast as it can.
    #[arg(long)]
    no_catch_up: bool,
}

/// By class: the number of messages sent, and the errors in microseconds of those that arrived.
type Results = Mutex<BTreeMap<TrafficClass, (u64, Histogram<u64>)>>;

struct Run {
    duration: Duration,
    is_finished: AtomicBool,
    results: Results,
}

impl Run {
    fn add_results(&self, class: TrafficClass, sent_count: u64, errors_us: &[u64]) {
        let mut results = self.results.lock();
        let entry = results.entry(class).or_insert_with(|| (0, Histogram::new(2).unwrap()));
        entry.0 += sent_count;
        errors_us.iter().for_each(|error_us| entry.1.record(*error_us).unwrap());
    }

    /// Sends `rate` messages per second to the `links` in turn. Each link is a delay and a target for `send`.
    fn send_messages<T>(
        &self,
        class: TrafficClass,
        rate: u64,
        length: usize,
        links: &[(u64, T)],
        send: impl Fn(&T, &[u8]),
    ) {
        std::thread::sleep(WARMUP_TIME);
        let (start, mut message) = (Instant::now(), vec![0; length]);
        let mut message_count = 0;
        for (delay_us, target) in links.iter().cycle().take_while(|_| start.elapsed() < self.duration) {
            std::thread::sleep(
                Duration::from_secs_f64(message_count as f64 / rate as f64).saturating_sub(start.elapsed()),
            );
            message[..8].copy_from_slice(&(get_unix_time_ns() + delay_us * 1000).to_le_bytes());
            send(target, &message);
            message_count += 1;
        }
        self.add_results(class, message_count, &[]);
    }

    fn receive_datagrams(&self, class: TrafficClass, socket: &DatagramSocket) {
        let (mut buffers, mut errors_us) = (ReceiveBuffers::default(), Vec::new());
        while !self.is_finished.load(Relaxed) {
            let result = socket.receive_datagrams(&mut buffers, DRAIN_TIME, |bytes, metadata| {
                let received_ns = metadata.timestamp.unwrap().as_nanos() as u64;
                match RelayBatch::decode(bytes) {
                    Some(relayed) => errors_us.extend(relayed.map(|(_, bytes)| compute_error_us(bytes, received_ns))),
                    None => errors_us.push(compute_error_us(bytes, received_ns)),
                }
            });
            result.unwrap();
        }
        self.add_results(class, 0, &errors_us);
    }

    fn receive_streams(&self, streams: Vec<TcpStream>) -> Result<()> {
        let (mut poll, mut events) = (mio::Poll::new()?, mio::Events::with_capacity(256));
        let mut streams: Vec<_> = streams.into_iter().map(mio::net::TcpStream::from_std).collect();
        for (index, stream) in streams.iter_mut().enumerate() {
            poll.registry().register(stream, mio::Token(index), mio::Interest::READABLE)?;
        }
        let (mut message, mut errors_us) = ([0; CLIENT_MESSAGE_BYTES], Vec::new());
        while !self.is_finished.load(Relaxed) {
            poll.poll(&mut events, Some(DRAIN_TIME))?;
            for event in &events {
                // The emulator forwards each of these small messages with one write, so none arrives in part.
                while streams[event.token().0].read_exact(&mut message).is_ok() {
                    errors_us.push(compute_error_us(&message, get_unix_time_ns()));
                }
            }
        }
        self.add_results(TrafficClass::Client, 0, &errors_us);
        Ok(())
    }
}

fn compute_error_us(message: &[u8], arrived_ns: u64) -> u64 {
    let due_ns = u64::from_le_bytes(*message.first_chunk().unwrap());
    arrived_ns.checked_sub(due_ns).expect("a message arrived before its delay had passed") / 1000
}

/// Returns the CPU time of all threads, summed by thread name.
fn read_relay_cpu_s() -> Result<BTreeMap<String, f64>> {
    let mut totals = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        let (name, schedule) =
            (std::fs::read_to_string(path.join("comm")), std::fs::read_to_string(path.join("schedstat")));
        if let (Ok(name), Ok(schedule)) = (name, schedule) {
            *totals.entry(name.trim().to_owned()).or_default() +=
                schedule.split(' ').next().unwrap().parse::<f64>()? / 1e9;
        }
    }
    Ok(totals)
}

/// The plan, and the sockets at the ends of its links.
struct Network {
    plan: Plan,
    ports: PortAllocator,
    peers: Vec<DatagramSocket>,
    /// By sender: the delay and the relay address of each of its peer links.
    peer_links: Vec<Vec<(u64, SocketAddr)>>,
    ledger: DatagramSocket,
    server: TcpListener,
}

impl Network {
    fn create() -> Result<Self> {
        let mut ports = PortAllocator::new(std::process::id());
        let peers = EXECUTOR_REGIONS.iter().map(|_| Ok(DatagramSocket::bind(ports.allocate_address()?)?));
        let peers = peers.collect::<Result<Vec<_>>>()?;
        let ledger = DatagramSocket::bind(ports.allocate_address()?)?;
        let server = TcpListener::bind(ports.allocate_address()?)?;
        let (mut plan, mut peer_links) = (Plan::default(), vec![Vec::new(); peers.len()]);
        for first in 0..peers.len() {
            for second in 0..first {
                let delay_us = REGION_DELAYS_US[EXECUTOR_REGIONS[first]][EXECUTOR_REGIONS[second]];
                let mut create_end = |sender_index: usize| -> Result<_> {
                    let (node_address, relay_address) =
                        (peers[sender_index].get_socket().local_addr()?, ports.allocate_address()?);
                    peer_links[sender_index].push((delay_us, relay_address));
                    Ok(PeerLinkEnd {
                        node_address,
                        relay_address,
                        path: plan.add_path(PathPlan { delay_us, sender_index }),
                    })
                };
                let ends = [create_end(first)?, create_end(second)?];
                plan.peer_links.push(PeerLink { ends });
            }
            let path = plan.add_path(PathPlan { delay_us: LEDGER_DELAY_US, sender_index: first });
            plan.ledger_links.push(LedgerLink {
                relay_address: ports.allocate_address()?,
                ledger_address: ledger.get_socket().local_addr()?,
                submission_path: path,
                receipt_path: path,
                ping_path: path,
                pong_path: path,
            });
        }
        Ok(Self { plan, ports, peers, peer_links, ledger, server })
    }

    fn add_stream_link(&mut self, class: TrafficClass, delay_us: u64) -> Result<SocketAddr> {
        let [to_server_path, to_client_path] =
            [(); 2].map(|()| self.plan.add_path(PathPlan { delay_us, sender_index: 0 }));
        let (relay_address, server_address) = (self.ports.allocate_address()?, self.server.local_addr()?);
        self.plan.stream_links.push(StreamLink {
            class,
            relay_address,
            server_address,
            to_server_path,
            to_client_path,
        });
        Ok(relay_address)
    }

    /// Returns the clients' ends, and the non-blocking ends at the server in any order.
    fn connect_streams(&self, relay_address: SocketAddr, count: usize) -> Result<[Vec<TcpStream>; 2]> {
        socket2::SockRef::from(&self.server).listen(4096)?;
        let clients = (0..count).map(|_| TcpStream::connect(relay_address)).collect::<Result<Vec<_>, _>>()?;
        let servers = self.server.incoming().take(count).collect::<Result<Vec<_>, _>>()?;
        clients.iter().try_for_each(|stream| stream.set_nodelay(true))?;
        servers.iter().try_for_each(|stream| stream.set_nonblocking(true))?;
        Ok([clients, servers])
    }
}

/// Prints how late this machine wakes a thread that does nothing else. No relay can do better.
fn measure_bare_timer(duration: Duration) {
    const INTERVAL: Duration = Duration::from_micros(200);
    let (mut errors_us, mut due) = (Histogram::<u64>::new(2).unwrap(), Instant::now());
    for _ in 0..duration.as_micros() / INTERVAL.as_micros() {
        due += INTERVAL;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        errors_us.record(due.elapsed().as_micros() as u64).unwrap();
    }
    let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| errors_us.value_at_quantile(quantile));
    println!("bare timer, error us: p50 {p50}, p99 {p99}, p99.9 {p999}");
}

/// Returns the throughput in MB/s.
fn measure_catch_up(mut client: TcpStream, mut server: TcpStream, duration: Duration) -> Result<f64> {
    server.set_nonblocking(false)?;
    let start = Instant::now();
    std::thread::spawn(move || {
        while start.elapsed() < duration {
            client.write_all(&[0; 1 << 18]).unwrap();
        }
    });
    let byte_count = std::io::copy(&mut std::io::BufReader::with_capacity(1 << 18, &mut server), &mut std::io::sink())?;
    Ok(byte_count as f64 / 1e6 / start.elapsed().as_secs_f64())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let mut network = Network::create()?;
    let client_delays_us = REGION_DELAYS_US[0];
    let client_relays =
        client_delays_us.map(|delay_us| network.add_stream_link(TrafficClass::Client, delay_us).unwrap());
    let catch_up_relay = network.add_stream_link(TrafficClass::CatchUp, CATCH_UP_DELAY_US)?;
    let (emulator, network) = (Emulator::start(&network.plan)?, &network);
    let connection_count = arguments.connection_count / CLIENT_THREAD_COUNT;
    let client_streams = client_relays.map(|relay| network.connect_streams(relay, connection_count).unwrap());
    let [mut catch_up_clients, mut catch_up_servers] = network.connect_streams(catch_up_relay, 1)?;
    let duration = Duration::from_secs(arguments.duration_s);
    let run = &Run { duration, is_finished: AtomicBool::new(false), results: Results::default() };
    let initial_cpu_s = read_relay_cpu_s()?;

    std::thread::scope(|scope| -> Result<()> {
        let executor_count = EXECUTOR_REGIONS.len() as u64;
        scope.spawn(|| measure_bare_timer(duration));
        scope.spawn(|| run.receive_datagrams(TrafficClass::Ledger, &network.ledger));
        for (index, peer) in network.peers.iter().enumerate() {
            scope.spawn(move || run.receive_datagrams(TrafficClass::Peer, peer));
            let ledger_links = vec![(LEDGER_DELAY_US, network.plan.ledger_links[index].relay_address)];
            for (class, rate, length, links) in [
                (TrafficClass::Peer, arguments.peer_rate, PEER_MESSAGE_BYTES, network.peer_links[index].clone()),
                (TrafficClass::Ledger, arguments.ledger_rate, LEDGER_MESSAGE_BYTES, ledger_links),
            ] {
                let socket = match class {
                    TrafficClass::Peer => peer.get_socket().try_clone()?,
                    _ => UdpSocket::bind("127.0.0.1:0")?,
                };
                let send = move |address: &SocketAddr, bytes: &[u8]| _ = socket.send_to(bytes, address).unwrap();
                scope.spawn(move || run.send_messages(class, rate / executor_count, length, &links, send));
            }
        }
        for ([clients, servers], delay_us) in client_streams.into_iter().zip(client_delays_us) {
            scope.spawn(move || run.receive_streams(servers).unwrap());
            scope.spawn(move || {
                let links: Vec<_> = clients.iter().map(|client| (delay_us, client)).collect();
                let rate = arguments.client_rate / CLIENT_THREAD_COUNT as u64;
                let send = |client: &&TcpStream, bytes: &[u8]| (&**client).write_all(bytes).unwrap();
                run.send_messages(TrafficClass::Client, rate, CLIENT_MESSAGE_BYTES, &links, send);
                // Closing thousands of connections would disturb the last messages.
                std::thread::sleep(4 * DRAIN_TIME);
            });
        }
        if arguments.no_catch_up {
            std::thread::sleep(duration);
        } else {
            let throughput = measure_catch_up(catch_up_clients.remove(0), catch_up_servers.remove(0), duration)?;
            println!("catch-up stream over {} ms: {throughput:.0} MB/s", CATCH_UP_DELAY_US / 1000);
        }
        std::thread::sleep(WARMUP_TIME + DRAIN_TIME);
        run.is_finished.store(true, Relaxed);
        Ok(())
    })?;

    let (cpu_s, lateness) = (read_relay_cpu_s()?, emulator.take_lateness());
    println!("class        sent   arrived | error us: p50    p99  p99.9    max | own lateness us: p50    p99");
    for (class, (sent_count, errors_us)) in run.results.lock().iter() {
        let name = format!("{class:?}").to_lowercase();
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| errors_us.value_at_quantile(quantile));
        let (arrived_count, own_p50, own_p99) = (errors_us.len(), lateness[class].p50_us, lateness[class].p99_us);
        print!("{name:<7} {sent_count:>9} {arrived_count:>9} | {p50:>13} {p99:>6} {p999:>6} {max:>6} ");
        println!("| {own_p50:>20} {own_p99:>6}");
    }
    let relay_cpu_s = cpu_s["relay-worker"] - initial_cpu_s["relay-worker"];
    println!("cores of the relay threads: {:.2}", relay_cpu_s / duration.as_secs_f64());
    println!(
        "overflowed packets: {}",
        emulator.get_counters().iter().map(|path| path.overflow_packet_count).sum::<u64>()
    );
    Ok(())
}
