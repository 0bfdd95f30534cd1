//! The intents of a workload, and the times of their messages without faults.

use quorate_bench::load::schedule::{Schedule, SlotGrid, compute_stream_count};
use quorate_bench::load::workload::Workload;
use quorate_config::Topology;
use quorate_protocol::wire::{Message, VoteCheck};
use quorate_protocol::{
    Digest, ExecutorIndex, ExecutorSet, Fingerprint, IntentKey, Request, RequestFlags, RequestHash, Version,
};
use quorate_simulated_ledger::market::Market;
use quorate_transaction::{TransactionOptions, encode_body};

/// A busy network thread flushes about 3,500 times per second.
pub const FLUSH_INTERVAL_US: u64 = 286;
pub const SLOT_US: u64 = 400_000;
pub const FIRST_SLOT: u64 = 1_000;
pub const EPOCH_US: u64 = 1_800_000_000_000_000;
/// The time to build and sync a vote, or to sync an outcome.
const SYNC_US: u64 = 1_000;
const RECEIPT_US: u64 = 4_000;

pub struct Intent {
    pub time_us: u64,
    pub ingress: ExecutorIndex,
    pub request: Request,
}

impl Intent {
    /// Stands in for a build: a vote's size does not depend on the digest's value.
    pub fn create_version(&self, is_divergent: bool) -> Version {
        let key = self.request.key.0;
        Version {
            request_hash: RequestHash(self.time_us),
            digest: Digest(key.map(|byte| byte ^ u8::from(is_divergent))),
            expiry_slot: self.request.pinned_slot + 5,
            fingerprint: Fingerprint(std::array::from_fn(|index| {
                u16::from_le_bytes([key[2 * index], key[2 * index + 1]])
            })),
        }
    }

    pub fn create_check(&self, is_divergent: bool) -> VoteCheck {
        VoteCheck::new(&self.create_version(is_divergent), self.request.deadline_ms)
    }

    pub fn create_vote(&self) -> Message {
        let prefix = self.request.key.to_prefix();
        Message::CompactVote { prefix, check: self.create_check(false), excluded: ExecutorSet::EMPTY }
    }
}

pub struct Traffic {
    pub topology: Topology,
    /// In the order of time, which starts with the warm-up.
    pub intents: Vec<Intent>,
    pub warmup_us: u64,
    pub end_us: u64,
}

impl Traffic {
    pub fn generate(workload: &Workload) -> anyhow::Result<Self> {
        let topology = workload.topology.clone();
        let market = Market::new(workload.seed, workload.load.account_count as usize);
        let grid = SlotGrid { slot_us: SLOT_US as i64, boundary_us: 0 };
        let warmup_us = (workload.warmup_s * 1e6) as u64;
        let streams = 0..compute_stream_count(workload, grid.slot_us);
        let mut intents = Vec::new();
        for trigger in streams.flat_map(|stream_index| Schedule::new(workload, grid, stream_index)) {
            let time_us = warmup_us.saturating_add_signed(trigger.time_us);
            let key = IntentKey::from_intent_id(&trigger.intent_number.to_string());
            let pinned_slot = FIRST_SLOT + time_us / SLOT_US;
            let action = market.generate_action(trigger.kind, trigger.account_index as usize, pinned_slot);
            let request = Request {
                key,
                pinned_slot,
                deadline_ms: (EPOCH_US + time_us) / 1000 + u64::from(workload.load.window_ms),
                flags: RequestFlags::default(),
                body: encode_body(&action, &TransactionOptions::default())?,
            };
            let executors: Vec<_> = topology.get_region_executors(trigger.region_index.into()).iter().collect();
            anyhow::ensure!(!executors.is_empty(), "region_index={} has no executor", trigger.region_index);
            intents.push(Intent { time_us, ingress: executors[usize::from(key.0[15]) % executors.len()], request });
        }
        intents.sort_by_key(|intent| intent.time_us);
        Ok(Self { topology, intents, warmup_us, end_us: warmup_us + (workload.duration_s * 1e6) as u64 })
    }

    pub fn count_measured_intents(&self) -> f64 {
        self.intents.iter().filter(|intent| intent.time_us >= self.warmup_us).count() as f64
    }

    pub fn get_peers(&self, executor: ExecutorIndex) -> ExecutorSet {
        self.topology.get_all_executors() - ExecutorSet::from_index(executor)
    }

    pub fn is_inter_region(&self, sender: ExecutorIndex, receiver: ExecutorIndex) -> bool {
        self.topology.get_region_index(sender) != self.topology.get_region_index(receiver)
    }

    pub fn get_delay_us(&self, sender: ExecutorIndex, receiver: ExecutorIndex) -> u64 {
        if sender == receiver { 0 } else { (self.topology.get_peer_delay_ms(sender, receiver) * 1e3) as u64 }
    }

    pub fn compute_vote_time_us(&self, intent: &Intent, voter: ExecutorIndex) -> u64 {
        intent.time_us + self.get_delay_us(intent.ingress, voter) + SYNC_US
    }

    /// Returns the time of the first certificate among `voters`, and its holder. `get_count_time_us` gives the time at
    /// which its second argument counts the vote of its first.
    pub fn find_certificate(
        &self,
        intent: &Intent,
        voters: ExecutorSet,
        get_count_time_us: impl Fn(ExecutorIndex, ExecutorIndex) -> u64,
    ) -> (u64, ExecutorIndex) {
        let certificates = voters.iter().map(|holder| {
            let mut times_us: Vec<u64> = voters.iter().map(|voter| get_count_time_us(voter, holder)).collect();
            times_us.sort_unstable();
            (times_us[self.topology.get_quorum_size() - 1], holder)
        });
        let first = certificates.min_by_key(|&(time_us, holder)| (time_us, intent.request.key.0[8 + holder]));
        first.expect("a quorum has voted")
    }

    /// Returns the time, sender and receivers of each message. One executor submits and announces the outcome.
    pub fn list_messages(&self, intent: &Intent) -> Vec<(u64, ExecutorIndex, ExecutorSet, Message)> {
        let (members, key) = (self.topology.get_all_executors(), intent.request.key);
        let create_broadcast = |time_us, sender, message| (time_us, sender, self.get_peers(sender), message);
        let (certified_us, submitter) = self.find_certificate(intent, members, |voter, holder| {
            self.compute_vote_time_us(intent, voter) + self.get_delay_us(voter, holder)
        });
        let request = Message::Request { request: intent.request.clone(), is_ingress: true };
        let (prefix, check) = (key.to_prefix(), intent.create_check(false));
        let outcome = Message::CompactOutcome { prefix, check, slot_offset: 1, voters: members };
        let mut messages = vec![
            create_broadcast(intent.time_us, intent.ingress, request),
            create_broadcast(certified_us + RECEIPT_US, submitter, outcome),
        ];
        for voter in members.iter() {
            messages.push(create_broadcast(self.compute_vote_time_us(intent, voter), voter, intent.create_vote()));
        }
        for peer in self.get_peers(intent.ingress).iter() {
            let time_us = certified_us + RECEIPT_US + self.get_delay_us(submitter, peer) + SYNC_US;
            let acknowledgement = Message::OutcomeAcknowledgement { head: key.into() };
            messages.push((time_us, peer, ExecutorSet::from_index(intent.ingress), acknowledgement));
        }
        messages
    }
}
