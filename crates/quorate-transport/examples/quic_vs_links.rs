//! Compares the peer link with QUIC datagrams (`quinn-proto`) on one simulated path, in virtual time.
//!
//! `cargo run --release -p quorate-transport --example quic_vs_links`

use std::any::Any;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{BbrConfig, Controller, ControllerFactory, CubicConfig};
use quinn_proto::{ClientConfig, Connection, DatagramEvent, Endpoint, ServerConfig, TransportConfig};
use quorate_protocol::Delivery;
use quorate_transport::{LinkSettings, PeerLink};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP_US: u64 = 250;
const DELAY_US: u64 = 40_000;
const MAX_QUEUE_US: u64 = 100_000;
const MESSAGE_BYTES: usize = 1000;
const MEASURED_US: std::ops::Range<u64> = 5_000_000..15_000_000;

trait Side {
    fn send_message(&mut self, now_us: u64, message: &[u8]);
    fn flush(&mut self, now_us: u64, output: &mut Vec<Vec<u8>>);
    fn receive_datagram(&mut self, now_us: u64, datagram: &[u8], deliver: &mut dyn FnMut(&[u8]));
}

impl Side for PeerLink {
    fn send_message(&mut self, now_us: u64, message: &[u8]) {
        self.send(now_us, message, Delivery::LIVE);
    }

    fn flush(&mut self, now_us: u64, output: &mut Vec<Vec<u8>>) {
        self.flush(now_us, |batch| output.extend(batch.get_datagrams().map(<[u8]>::to_vec)));
    }

    fn receive_datagram(&mut self, now_us: u64, datagram: &[u8], deliver: &mut dyn FnMut(&[u8])) {
        self.receive(now_us, datagram, deliver);
    }
}

struct QuicSide {
    endpoint: Endpoint,
    connection: Option<Connection>,
    start: Instant,
    buffer: Vec<u8>,
}

const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

impl Side for QuicSide {
    fn send_message(&mut self, _: u64, message: &[u8]) {
        // It fails only before the handshake.
        let _ = self.connection.as_mut().map(|connection| connection.datagrams().send(message.to_vec().into(), true));
    }

    fn flush(&mut self, now_us: u64, output: &mut Vec<Vec<u8>>) {
        let (Some(connection), now) = (&mut self.connection, self.start + Duration::from_micros(now_us)) else {
            return;
        };
        if connection.poll_timeout().is_some_and(|time| time <= now) {
            connection.handle_timeout(now);
        }
        self.buffer.clear();
        while connection.poll_transmit(now, 1, &mut self.buffer).is_some() {
            output.push(self.buffer.clone());
            self.buffer.clear();
        }
        while connection.poll().is_some() || connection.poll_endpoint_events().is_some() {}
    }

    fn receive_datagram(&mut self, now_us: u64, datagram: &[u8], deliver: &mut dyn FnMut(&[u8])) {
        let now = self.start + Duration::from_micros(now_us);
        match (self.endpoint.handle(now, ADDRESS, None, None, datagram.into(), &mut self.buffer), &mut self.connection)
        {
            (Some(DatagramEvent::NewConnection(incoming)), None) => {
                self.connection = Some(self.endpoint.accept(incoming, now, &mut self.buffer, None).unwrap().1);
            }
            (Some(DatagramEvent::ConnectionEvent(_, event)), Some(connection)) => {
                connection.handle_event(event);
                std::iter::from_fn(|| connection.datagrams().recv()).for_each(|message| deliver(&message));
            }
            _ => {}
        }
    }
}

/// A window that never limits the sender.
#[derive(Clone)]
struct NoLimit;

impl Controller for NoLimit {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        1 << 30
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }
    fn initial_window(&self) -> u64 {
        self.window()
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for NoLimit {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

fn create_quic_sides(controller: Arc<dyn ControllerFactory + Send + Sync>) -> [Box<dyn Side>; 2] {
    let identity = rcgen::generate_simple_self_signed(["peer".to_owned()]).unwrap();
    let mut transport = TransportConfig::default();
    // The buffer holds 100 ms at the mean rate, as the peer link's queue does.
    transport.congestion_controller_factory(controller).datagram_send_buffer_size(300 * MESSAGE_BYTES);
    transport.initial_mtu(1372).mtu_discovery_config(None);
    let (transport, certificate) = (Arc::new(transport), identity.cert.der().clone());
    let key = identity.signing_key.serialize_der().try_into().unwrap();
    let mut server = ServerConfig::with_single_cert(vec![certificate.clone()], key).unwrap();
    server.transport_config(transport.clone());
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate).unwrap();
    let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
    client.transport_config(transport);
    let start = Instant::now();
    [None, Some(Arc::new(server))].map(|server| {
        let is_client = server.is_none();
        let mut endpoint = Endpoint::new(Default::default(), server, false, None);
        let connection = is_client.then(|| endpoint.connect(start, client.clone(), ADDRESS, "peer").unwrap().1);
        Box::new(QuicSide { endpoint, connection, start, buffer: Vec::new() }) as Box<dyn Side>
    })
}

fn create_link_sides() -> [Box<dyn Side>; 2] {
    [0, 1].map(|side| {
        let random = Box::new(ChaCha8Rng::seed_from_u64(side as u64));
        Box::new(PeerLink::new(&LinkSettings::with_insecure_keys(side, 2), 1 - side, 0, random)) as Box<dyn Side>
    })
}

struct Scenario {
    name: &'static str,
    loss_fraction: f64,
    get_messages_per_s: fn(u64) -> f64,
    get_capacity_bytes_per_s: fn(u64) -> f64,
}

/// Side 0 sends the scenario's messages, and side 1 a heartbeat every 10 ms.
fn run_scenario(scenario: &Scenario, mut sides: [Box<dyn Side>; 2], seed: u64) -> String {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut in_flight = BTreeMap::<(u64, u64), (usize, Vec<u8>)>::new();
    let (mut delays_us, mut datagrams, mut busy) = (Vec::new(), Vec::new(), Duration::ZERO);
    let (mut sent_count, mut byte_count, mut sequence, mut idle_us) = (0, 0, 0, 0);
    for now_us in (0..MEASURED_US.end + 2_000_000).step_by(STEP_US as usize) {
        let is_measured = MEASURED_US.contains(&now_us);
        let probability = (scenario.get_messages_per_s)(now_us) * STEP_US as f64 / 1e6 / 16.0;
        let message_count = (0..16).filter(|_| random.random_bool(probability)).count();
        let mut message = [0; MESSAGE_BYTES];
        message[..8].copy_from_slice(&now_us.to_le_bytes());
        let start = Instant::now();
        while let Some(entry) = in_flight.first_entry().filter(|entry| entry.key().0 <= now_us) {
            let (receiver, datagram) = entry.remove();
            sides[receiver].receive_datagram(now_us, &datagram, &mut |message| {
                let sent_us = u64::from_le_bytes(*message.first_chunk().unwrap());
                delays_us.extend(MEASURED_US.contains(&sent_us).then(|| now_us - sent_us - DELAY_US));
            });
        }
        (0..message_count).for_each(|_| sides[0].send_message(now_us, &message));
        if now_us % 10_000 == 0 {
            sides[1].send_message(now_us, &[0; 60]);
        }
        sides[0].flush(now_us, &mut datagrams);
        let forward_count = datagrams.len();
        sides[1].flush(now_us, &mut datagrams);
        busy += if is_measured { start.elapsed() } else { Duration::ZERO };
        sent_count += message_count * usize::from(is_measured);
        for (index, datagram) in datagrams.drain(..).enumerate() {
            let (is_forward, wire_bytes) = (index < forward_count, datagram.len() + 28);
            byte_count += wire_bytes * usize::from(is_measured);
            let departure_us = if is_forward { idle_us.max(now_us) } else { now_us };
            if departure_us > now_us + MAX_QUEUE_US {
                continue;
            }
            if is_forward {
                idle_us = departure_us + (wire_bytes as f64 * 1e6 / (scenario.get_capacity_bytes_per_s)(now_us)) as u64;
            }
            if !random.random_bool(scenario.loss_fraction) {
                sequence += 1;
                in_flight.insert((departure_us + DELAY_US, sequence), (usize::from(is_forward), datagram));
            }
        }
    }
    let to_percent = |count: usize| 100.0 * count as f64 / sent_count as f64;
    let timely_count = delays_us.iter().filter(|&&delay_us| delay_us <= 30_000).count();
    format!(
        "late={:.3}% lost={:.3}% mean_delay_ms={:.1} bytes={} cpu_us={:.2}",
        to_percent(sent_count - timely_count),
        to_percent(sent_count - delays_us.len()),
        delays_us.iter().sum::<u64>() as f64 / 1e3 / delays_us.len() as f64,
        byte_count / sent_count,
        busy.as_secs_f64() * 1e6 / sent_count as f64,
    )
}

fn main() {
    let clean = Scenario {
        name: "clean",
        loss_fraction: 0.0,
        get_messages_per_s: |_| 3000.0,
        get_capacity_bytes_per_s: |_| 1e9,
    };
    let scenarios = [
        Scenario { name: "0.1% loss", loss_fraction: 0.001, ..clean },
        Scenario { name: "1% loss", loss_fraction: 0.01, ..clean },
        Scenario {
            name: "4x bursts",
            get_messages_per_s: |time_us| if time_us % 400_000 < 60_000 { 12_000.0 } else { 1400.0 },
            ..clean
        },
        Scenario {
            name: "idle, then 9000/s",
            get_messages_per_s: |time_us| if time_us < 13_000_000 { 100.0 } else { 9000.0 },
            ..clean
        },
        Scenario { name: "cap 1.3x, 2% loss", loss_fraction: 0.02, get_capacity_bytes_per_s: |_| 4.1e6, ..clean },
        Scenario { name: "cap 0.5x", get_capacity_bytes_per_s: |_| 1.6e6, ..clean },
        Scenario {
            name: "1 s after cap 0.2x",
            get_capacity_bytes_per_s: |time_us| if time_us < 4_000_000 { 0.64e6 } else { 1e9 },
            ..clean
        },
    ];
    for scenario in [&clean].into_iter().chain(&scenarios) {
        for name in ["link", "quic cubic", "quic bbr", "quic no limit"] {
            for seed in 1..=3 {
                let sides = match name {
                    "link" => create_link_sides(),
                    "quic cubic" => create_quic_sides(Arc::new(CubicConfig::default())),
                    "quic bbr" => create_quic_sides(Arc::new(BbrConfig::default())),
                    _ => create_quic_sides(Arc::new(NoLimit)),
                };
                println!("{:20} {name:14} {}", scenario.name, run_scenario(scenario, sides, seed));
            }
        }
    }
}
