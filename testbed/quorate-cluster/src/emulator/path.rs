//! The state of a path that relay threads share: its conditions, its sender's bandwidth and its counters.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::emulator::clock::{NS_PER_S, NS_PER_US};
use crate::emulator::plan::{Conditions, Plan};

/// Totals of one path since the emulator started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathCounters {
    /// Bytes of all IP packets that entered the path, with headers, retransmissions and acknowledgements.
    pub byte_count: u64,
    pub packet_count: u64,
    /// Packets lost to the path's conditions: random loss, a partition or a full bandwidth queue.
    pub dropped_packet_count: u64,
    /// Packets lost because the emulator fell behind. Anything but 0 means that it limited the run.
    pub overflow_packet_count: u64,
}

pub struct Path {
    pub base_delay_ns: u64,
    conditions: ArcSwap<Conditions>,
    /// When the sender's capped interface has sent everything that is queued on it.
    sender_idle_ns: Arc<AtomicU64>,
    byte_count: AtomicU64,
    packet_count: AtomicU64,
    dropped_packet_count: AtomicU64,
    overflow_packet_count: AtomicU64,
}

impl Path {
    pub fn create_all(plan: &Plan) -> Vec<Arc<Self>> {
        let mut senders = std::collections::HashMap::<usize, Arc<AtomicU64>>::new();
        let paths = plan.paths.iter().map(|path| Self {
            base_delay_ns: path.delay_us * NS_PER_US,
            conditions: ArcSwap::default(),
            sender_idle_ns: senders.entry(path.sender_index).or_default().clone(),
            byte_count: AtomicU64::new(0),
            packet_count: AtomicU64::new(0),
            dropped_packet_count: AtomicU64::new(0),
            overflow_packet_count: AtomicU64::new(0),
        });
        paths.map(Arc::new).collect()
    }

    pub fn get_conditions(&self) -> Conditions {
        **self.conditions.load()
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.conditions.store(Arc::new(conditions));
    }

    /// Returns the one-way delay without jitter.
    pub fn get_delay_ns(&self, conditions: &Conditions) -> u64 {
        self.base_delay_ns + conditions.extra_delay_us * NS_PER_US
    }

    /// Returns the one-way delay of one packet.
    pub fn sample_delay_ns(&self, conditions: &Conditions, random: &mut impl Rng) -> u64 {
        let jitter_ns = match conditions.jitter_us {
            0 => 0,
            jitter_us => random.random_range(0..=jitter_us * NS_PER_US),
        };
        self.get_delay_ns(conditions) + jitter_ns
    }

    pub fn get_sender_idle_ns(&self) -> u64 {
        self.sender_idle_ns.load(Relaxed)
    }

    /// Queues `byte_count` bytes on the sender's capped interface, and returns when the last of them leaves it.
    pub fn reserve_bandwidth(&self, conditions: &Conditions, arrival_ns: u64, byte_count: usize) -> u64 {
        let Some(bits_per_s) = conditions.sender_bits_per_s else { return arrival_ns };
        let duration_ns = (byte_count as f64 * 8.0 * NS_PER_S as f64 / bits_per_s) as u64;
        let get_departure_ns = |idle_ns: u64| idle_ns.max(arrival_ns) + duration_ns;
        get_departure_ns(self.sender_idle_ns.update(Relaxed, Relaxed, get_departure_ns))
    }

    pub fn count_packets(&self, packet_count: usize, byte_count: usize) {
        self.packet_count.fetch_add(packet_count as u64, Relaxed);
        self.byte_count.fetch_add(byte_count as u64, Relaxed);
    }

    pub fn count_drops(&self, packet_count: usize) {
        self.dropped_packet_count.fetch_add(packet_count as u64, Relaxed);
    }

    pub fn count_overflows(&self, packet_count: usize) {
        self.overflow_packet_count.fetch_add(packet_count as u64, Relaxed);
    }

    pub fn get_counters(&self) -> PathCounters {
        PathCounters {
            byte_count: self.byte_count.load(Relaxed),
            packet_count: self.packet_count.load(Relaxed),
            dropped_packet_count: self.dropped_packet_count.load(Relaxed),
            overflow_packet_count: self.overflow_packet_count.load(Relaxed),
        }
    }
}

/// Decides whether one IP packet is lost.
pub fn sample_loss(conditions: &Conditions, random: &mut impl Rng) -> bool {
    conditions.loss_probability > 0.0 && random.random::<f64>() < conditions.loss_probability
}
