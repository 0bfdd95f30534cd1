//! The tunable values of an executor.

use quorate_transaction::BLOCKHASH_HISTORY_SLOTS;
use quorate_types::ExecutorIndex;
use quorate_wire::{Cluster, ClusterSettings};
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, check_range};
use crate::topology::Topology;

/// The block scanner may be this far behind the state feed, whichever is more, before votes wait for it.
const MIN_FENCE_SLOTS: u64 = 8;
const MIN_FENCE_MS: u64 = 1_600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// Signed bytes expire this many slots after their pinned slot. It affects the bytes.
    pub lifetime_slots: u64,
    /// The ledger's limit on the age of a block reference. It affects the bytes.
    pub max_blockhash_age: u64,
    pub slot_ms: u64,
    /// Absent: derived from the machine's core count.
    pub shard_count: Option<usize>,
    /// The memory for the outcome store's filters. Absent: the store's default.
    pub filter_budget_bytes: Option<u64>,
    pub vote_timeout_ms: u64,
    pub suspicion_timeout_ms: u64,
    /// Absent: outcomes of slot-bound ids are kept forever.
    pub slot_bound_retention_slots: Option<u64>,
    pub transport: TransportSettings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            lifetime_slots: 8,
            max_blockhash_age: 150,
            slot_ms: 400,
            shard_count: None,
            filter_budget_bytes: None,
            vote_timeout_ms: 15,
            suspicion_timeout_ms: 50,
            slot_bound_retention_slots: None,
            transport: TransportSettings::default(),
        }
    }
}

impl Settings {
    pub fn validate(&self) -> Result<(), ConfigError> {
        check_range("settings.max_blockhash_age", self.max_blockhash_age, 1..=BLOCKHASH_HISTORY_SLOTS as u64)?;
        check_range("settings.lifetime_slots", self.lifetime_slots, 1..=self.max_blockhash_age)?;
        check_range("settings.slot_ms", self.slot_ms, 10..=60_000)?;
        check_range("settings.vote_timeout_ms", self.vote_timeout_ms, 1..=10_000)?;
        check_range("settings.suspicion_timeout_ms", self.suspicion_timeout_ms, 20..=60_000)?;
        check_range("settings.transport.mtu_bytes", self.transport.mtu_bytes, 1280..=9000)?;
        if let Some(shard_count) = self.shard_count {
            check_range("settings.shard_count", shard_count, 1..=64)?;
        }
        if let Some(slot_count) = self.slot_bound_retention_slots {
            check_range("settings.slot_bound_retention_slots", slot_count, self.lifetime_slots + 1..=1 << 40)?;
        }
        Ok(())
    }

    /// Returns the protocol's description of `topology` for the executor `own_index`.
    pub fn create_cluster(&self, topology: &Topology, own_index: ExecutorIndex) -> Cluster {
        let indexes = || 0..topology.get_executor_count();
        let to_us = |delay_ms: f64| (delay_ms * 1000.0) as u64;
        let list_delays_us =
            |sender| indexes().map(|receiver| to_us(topology.get_peer_delay_ms(sender, receiver))).collect();
        Cluster::new(ClusterSettings {
            own_index,
            regions: indexes().map(|index| topology.get_region_index(index)).collect(),
            peer_delays_us: indexes().map(list_delays_us).collect(),
            ledger_delays_us: indexes().map(|index| to_us(topology.get_ledger_delay_ms(index))).collect(),
            slot_us: self.slot_ms * 1000,
            lifetime_slots: self.lifetime_slots,
            fence_slots: MIN_FENCE_SLOTS.max(MIN_FENCE_MS.div_ceil(self.slot_ms)),
            vote_timeout_us: self.vote_timeout_ms * 1000,
            suspicion_timeout_us: self.suspicion_timeout_ms * 1000,
        })
    }
}

/// When a peer link sends each datagram twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    /// While the link loses packets.
    #[default]
    Adaptive,
    /// Also covers the first round trip of a loss episode, before the sender hears of it. Off by default because it
    /// doubles the bytes on a clean link; turn it on where bandwidth is free. See `journal/peer-transport.md`.
    Always,
    /// Halves the bytes on a lossy link. Off by default because the link's whole loss then reaches the protocol;
    /// turn it on where bytes cost more than a rare miss. See `journal/peer-transport.md`.
    Never,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TransportSettings {
    /// The largest IP packet that every path between executors carries. The default leaves room for a tunnel.
    pub mtu_bytes: usize,
    pub redundancy: Redundancy,
}

impl Default for TransportSettings {
    fn default() -> Self {
        Self { mtu_bytes: 1400, redundancy: Redundancy::default() }
    }
}
