//! Two links joined by a simulated path, in virtual time with steps of 1 ms.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use quorate_wire::Delivery;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{LinkSettings, LinkStatistics, PeerLink};

pub const DELAY_MS: u64 = 40;
/// Two such payloads do not share a datagram.
pub const PAYLOAD_BYTES: usize = 700;
/// The clocks of the two sides differ by this much.
const CLOCK_OFFSET_US: u64 = 123_456_789;

/// A drop-tail queue. Its clones are one queue, which several paths can share.
#[derive(Clone)]
pub struct Bottleneck {
    /// In datagrams with one load payload.
    pub datagrams_per_ms: f64,
    pub max_queue_ms: f64,
    /// A policer drops what a queue would drop, and delays nothing.
    pub is_policer: bool,
    idle_at_ms: Rc<Cell<f64>>,
}

impl Bottleneck {
    pub fn new(datagrams_per_ms: f64, max_queue_ms: f64) -> Self {
        Self { datagrams_per_ms, max_queue_ms, is_policer: false, idle_at_ms: Rc::default() }
    }

    /// Returns the delay of `byte_count` bytes, or `None` if they are dropped.
    pub fn enqueue_bytes(&self, now_ms: u64, byte_count: usize) -> Option<u64> {
        let queue_ms = Some((self.idle_at_ms.get() - now_ms as f64).max(0.0)).filter(|&ms| ms <= self.max_queue_ms)?;
        let service_ms = byte_count as f64 / (PAYLOAD_BYTES + 25) as f64 / self.datagrams_per_ms;
        self.idle_at_ms.set(now_ms as f64 + queue_ms + service_ms);
        Some(if self.is_policer { 0 } else { queue_ms as u64 })
    }
}

/// One direction of the path.
#[derive(Default)]
pub struct Path {
    pub loss_fraction: f64,
    pub extra_delay_ms: u64,
    pub jitter_ms: u64,
    /// The receiver reads nothing before this time.
    pub stalled_until_ms: u64,
    pub bottleneck: Option<Bottleneck>,
    pub sent_datagrams: Vec<Vec<u8>>,
    in_flight: BTreeMap<(u64, usize), Vec<u8>>,
}

pub struct Simulation {
    pub links: [PeerLink; 2],
    /// By sender.
    pub paths: [Path; 2],
    /// By receiver: the arrival time and the payload.
    pub delivered: [Vec<(u64, Vec<u8>)>; 2],
    pub now_ms: u64,
    next_payload_number: u64,
    random: ChaCha8Rng,
}

pub fn create_settings() -> Vec<LinkSettings> {
    (0..5).map(|index| LinkSettings::with_insecure_keys(index, 5)).collect()
}

impl Simulation {
    pub fn new(settings: &[LinkSettings]) -> Self {
        Self {
            links: [0, 1].map(|side| create_link(&settings[side], side, 0)),
            paths: Default::default(),
            delivered: Default::default(),
            now_ms: 0,
            next_payload_number: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    pub fn connect(settings: &[LinkSettings]) -> Self {
        let mut simulation = Self::new(settings);
        simulation.run_idle(500);
        simulation
    }

    pub fn get_time_us(&self, side: usize) -> u64 {
        to_local_time_us(side, self.now_ms)
    }

    pub fn get_statistics(&self, side: usize) -> LinkStatistics {
        self.links[side].get_statistics(self.get_time_us(side))
    }

    pub fn restart(&mut self, side: usize, settings: &LinkSettings) {
        self.links[side] = create_link(settings, side, self.now_ms);
    }

    pub fn replace_peer(&mut self, side: usize, settings: &LinkSettings) {
        self.links[side].replace_peer(create_link(settings, side, self.now_ms));
    }

    pub fn send_payload(&mut self, side: usize, payload: &[u8]) {
        self.links[side].send(self.get_time_us(side), payload, Delivery::LIVE);
    }

    /// Sends `count` payloads, which start with their send time, a unique number and their priority.
    pub fn send_load(&mut self, side: usize, count: usize, delivery: Delivery, byte_count: usize) {
        for _ in 0..count {
            self.next_payload_number += 1;
            let mut payload = [self.now_ms.to_le_bytes(), self.next_payload_number.to_le_bytes()].concat();
            payload.push(delivery.priority as u8);
            payload.resize(byte_count, 0);
            self.links[side].send(self.get_time_us(side), &payload, delivery);
        }
    }

    pub fn run_idle(&mut self, duration_ms: u64) {
        self.run_load(duration_ms, 0);
    }

    /// Each side sends `datagrams_per_ms` live payloads.
    pub fn run_load(&mut self, duration_ms: u64, datagrams_per_ms: usize) {
        for _ in 0..duration_ms {
            for side in 0..2 {
                self.deliver_datagrams(side);
                self.send_load(side, datagrams_per_ms, Delivery::LIVE, PAYLOAD_BYTES);
                self.transmit_datagrams(side);
            }
            self.now_ms += 1;
        }
    }

    /// Returns the send and arrival times of the load's payloads that `receiver` got.
    pub fn get_delivery_times_ms(&self, receiver: usize) -> impl Iterator<Item = (u64, u64)> {
        self.delivered[receiver].iter().map(|(arrival_ms, payload)| (get_send_time_ms(payload), *arrival_ms))
    }

    pub fn inject_datagram(&mut self, receiver: usize, datagram: &[u8]) {
        let (now_us, now_ms) = (self.get_time_us(receiver), self.now_ms);
        self.links[receiver]
            .receive(now_us, datagram, |payload| self.delivered[receiver].push((now_ms, payload.to_vec())));
    }

    fn deliver_datagrams(&mut self, receiver: usize) {
        while self.now_ms >= self.paths[1 - receiver].stalled_until_ms
            && let Some(entry) =
                self.paths[1 - receiver].in_flight.first_entry().filter(|entry| entry.key().0 <= self.now_ms)
        {
            let datagram = entry.remove();
            self.inject_datagram(receiver, &datagram);
        }
    }

    fn transmit_datagrams(&mut self, sender: usize) {
        let (now_us, path) = (self.get_time_us(sender), &mut self.paths[sender]);
        self.links[sender].flush(now_us, |batch| {
            for datagram in batch.get_datagrams() {
                path.sent_datagrams.push(datagram.to_vec());
                let enqueue = |bottleneck: &Bottleneck| bottleneck.enqueue_bytes(self.now_ms, datagram.len());
                let Some(queue_ms) = path.bottleneck.as_ref().map_or(Some(0), enqueue) else { continue };
                if !self.random.random_bool(path.loss_fraction) {
                    let delay_ms =
                        DELAY_MS + path.extra_delay_ms + queue_ms + self.random.random_range(0..=path.jitter_ms);
                    path.in_flight.insert((self.now_ms + delay_ms, path.sent_datagrams.len()), datagram.to_vec());
                }
            }
        });
        assert!(self.links[sender].get_next_timeout_us() > now_us, "a flush leaves no timer expired");
    }
}

pub fn get_send_time_ms(payload: &[u8]) -> u64 {
    u64::from_le_bytes(*payload.first_chunk().unwrap())
}

fn to_local_time_us(side: usize, time_ms: u64) -> u64 {
    1000 * time_ms + side as u64 * CLOCK_OFFSET_US
}

fn create_link(settings: &LinkSettings, side: usize, now_ms: u64) -> PeerLink {
    let now_us = to_local_time_us(side, now_ms);
    PeerLink::new(settings, 1 - side, now_us, Box::new(ChaCha8Rng::seed_from_u64(now_us)))
}
