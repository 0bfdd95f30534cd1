//! The fee payers that an executor watches in blocks, and those that it may sign with.
//!
//! An executor that overlooks a landing lacks its outcome, and reports the intent as absent from its blocks. Each
//! executor therefore watches every fee payer that any executor has configured, and uses one of its own only while no
//! peer is known not to watch it. The peers' reports are kept on the disk, so an unreachable peer still counts.
//!
//! That knowledge can be stale, so no refusal rests on it. A refusal rests on the voters: each watches the fee payer
//! until its vote has expired, and every quorum includes one of them. A voter's log has the fee payer before the vote.

use quorate_types::{ExecutorIndex, ExecutorSet, FeePayerId, Slot};
use serde::{Deserialize, Serialize};

pub type FeePayerAddress = [u8; 32];

/// A report must fit in a packet. Only retired keys come after this many entries, and each executor has its own list of those.
const MAX_UNCONFIGURED_INDEX: usize = 128;

/// What an executor tells its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeePayerReport {
    /// The sender's monotonic time, which orders its reports.
    pub sent_us: u64,
    /// Each watched address, and whether the sender has it configured.
    pub watched: Vec<(FeePayerAddress, bool)>,
    /// For each of those, the executors whose confirmation the sender still lacks.
    pub unconfirmed: Vec<ExecutorSet>,
}

/// What the block scanner and the shards act on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeePayerLists {
    pub watched: Vec<FeePayerAddress>,
    pub usable: Vec<FeePayerId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct WatchedFeePayer {
    address: FeePayerAddress,
    configured_by: ExecutorSet,
    watched_by: ExecutorSet,
    /// Once no executor has it configured: the last slot in which one of its transactions can land.
    last_slot: Option<Slot>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeePayerTable {
    entries: Vec<WatchedFeePayer>,
    /// The executors that have ever reported.
    reporters: ExecutorSet,
}

impl FeePayerTable {
    pub fn set_configured(&mut self, own_index: ExecutorIndex, addresses: &[FeePayerAddress]) {
        let watched = addresses.iter().map(|&address| (address, true)).collect();
        self.apply_report(own_index, &FeePayerReport { watched, ..FeePayerReport::default() }, false);
    }

    /// Replaces what is known of `reporter`. A recovering executor also adopts the addresses that only have transactions
    /// in flight, and discards their stored `last_slot`; an active one has them already, and would otherwise renew them forever.
    pub fn apply_report(&mut self, reporter: ExecutorIndex, report: &FeePayerReport, is_recovering: bool) {
        let watched = &report.watched;
        for &(address, is_configured) in watched {
            if is_configured || is_recovering {
                self.watch_address(address);
            }
        }
        self.reporters.insert(reporter);
        for entry in &mut self.entries {
            entry.configured_by.remove(reporter);
            entry.watched_by.remove(reporter);
            for &(_, is_configured) in watched.iter().filter(|(address, _)| *address == entry.address) {
                entry.watched_by.insert(reporter);
                if is_configured {
                    entry.configured_by.insert(reporter);
                }
                if is_configured || is_recovering {
                    entry.last_slot = None;
                }
            }
        }
    }

    /// Watches `address`, if it is new, until the transactions that can be in flight have expired.
    pub fn watch_address(&mut self, address: FeePayerAddress) {
        if self.entries.iter().all(|entry| entry.address != address) {
            let (configured_by, watched_by) = (ExecutorSet::EMPTY, ExecutorSet::EMPTY);
            self.entries.push(WatchedFeePayer { address, configured_by, watched_by, last_slot: None });
        }
    }

    /// Forgets what the minority `unheard` has configured. This disk may be from before a retirement, and only they could
    /// report that. They sign nothing that lands without an executor that has the key too.
    pub fn forget_configurations(&mut self, unheard: ExecutorSet) {
        self.entries.iter_mut().for_each(|entry| entry.configured_by = entry.configured_by - unheard);
    }

    /// Lets keys be used without the confirmation of `lost`, until those report again.
    pub fn forget_reporters(&mut self, lost: ExecutorSet) {
        self.reporters = self.reporters - lost;
    }

    /// Stops watching the addresses that none of `reporters` has configured, and none of `active` watches.
    pub fn retain_reported(&mut self, reporters: ExecutorSet, active: ExecutorSet) {
        self.entries.retain(|entry| !(entry.configured_by & reporters | entry.watched_by & active).is_empty());
    }

    /// Takes the confirmations of `unheard` from a peer's report. This disk may be from before them, and only they could repeat them.
    pub fn adopt_confirmations(&mut self, report: &FeePayerReport, unheard: ExecutorSet) {
        for (&(address, _), &unconfirmed) in report.watched.iter().zip(&report.unconfirmed).filter(|(entry, _)| entry.1)
        {
            self.add_confirmations(address, unheard - unconfirmed);
        }
    }

    /// Records that `watchers` watch `address`, until they report otherwise.
    pub fn add_confirmations(&mut self, address: FeePayerAddress, watchers: ExecutorSet) {
        let entries = self.entries.iter_mut().filter(|entry| entry.address == address);
        entries.for_each(|entry| entry.watched_by |= watchers);
    }

    /// Stops watching the addresses whose transactions have all expired in the blocks through `followed_slot`.
    /// Nothing that any executor has signed so far can land after `expiry_slot`.
    pub fn remove_expired(&mut self, followed_slot: Slot, expiry_slot: Slot) {
        self.entries.retain_mut(|entry| {
            !entry.configured_by.is_empty() || followed_slot < *entry.last_slot.get_or_insert(expiry_slot)
        });
    }

    /// Returns whether this table watches every address of `other` for at least as long.
    pub fn covers_table(&self, other: &Self) -> bool {
        let get_last_slot = |entry: &WatchedFeePayer| entry.last_slot.unwrap_or(Slot::MAX);
        other.entries.iter().all(|entry| {
            self.entries.iter().any(|own| own.address == entry.address && get_last_slot(own) >= get_last_slot(entry))
        })
    }

    pub fn create_report(&self, own_index: ExecutorIndex, now_us: u64) -> FeePayerReport {
        let is_reported = |&(index, entry): &(usize, &WatchedFeePayer)| {
            index < MAX_UNCONFIGURED_INDEX || !entry.configured_by.is_empty()
        };
        let entries = self.entries.iter().enumerate().filter(is_reported).map(|(_, entry)| entry);
        let watched = entries.clone().map(|entry| (entry.address, entry.configured_by.contains(own_index)));
        let unconfirmed = entries.map(|entry| self.reporters - entry.watched_by).collect();
        FeePayerReport { sent_us: now_us, watched: watched.collect(), unconfirmed }
    }

    pub fn create_lists(&self, own_index: ExecutorIndex) -> FeePayerLists {
        let usable = self
            .entries
            .iter()
            .filter(|entry| entry.configured_by.contains(own_index) && (self.reporters - entry.watched_by).is_empty());
        FeePayerLists {
            watched: self.entries.iter().map(|entry| entry.address).collect(),
            usable: usable.map(|entry| FeePayerId::from_address(&entry.address)).collect(),
        }
    }
}
