//! Makes each [provisional](quorate_types::Outcome::is_provisional) landing final with what the peers know of its request,
//! and raises the alarm if none has voted for it.
//!
//! The flag in the store is the only state, so a restart or a replaced disk repeats no finished audit and loses none.

mod attribution;
mod verdict;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering;

use quorate_types::{ExecutorIndex, IntentKey, Outcome, OutcomeFilter};
use quorate_wire::{Clock, Selection, Store, StoreRepair};

use self::verdict::{Evidence, Verdict, VerdictRules};
use crate::transfer::{Transfer, TransferResult, merge_outcomes, search_past_damage};
use crate::{CatchUpStream, Host};

const ROUND_INTERVAL_US: u64 = 250_000;
/// The interval between two rounds of an undecided landing doubles up to this.
const MAX_RETRY_INTERVAL_US: u64 = 2_000_000;
/// A round rewrites each full segment that it completes, so it is large.
const MAX_ROUND_COUNT: usize = 65_536;
/// Further landings wait in the store.
const MAX_QUEUE_LENGTH: usize = 1 << 20;

#[derive(Clone, Copy)]
struct PendingLanding {
    key: IntentKey,
    retry_interval_us: u64,
    /// When a quorum first held it without an action hash.
    suspected_us: Option<u64>,
    has_raised_alarm: bool,
    /// The last round has found no request. It may have moved to a peer that had already replied, so a second round checks that.
    was_request_lost: bool,
}

struct Auditor<'a, H, C> {
    host: &'a H,
    connect: C,
    /// The landings by the time of their next round.
    queue: BTreeMap<(u64, IntentKey), PendingLanding>,
    /// The queue has the provisional landings before this sequence number.
    next_sequence: u64,
}

/// Runs for the life of the executor. `connect` opens a stream to a peer, and `raise_alarm` durably reports the keys of
/// landings for which no executor has voted. `report_lost_request` gets each landing that has lost its request.
pub async fn run_audits<S: CatchUpStream>(
    host: &impl Host,
    connect: impl AsyncFn(ExecutorIndex) -> io::Result<S>,
    raise_alarm: impl Fn(&[IntentKey]),
    report_lost_request: impl Fn(&Outcome),
) -> ! {
    let mut auditor = Auditor { host, connect, queue: BTreeMap::new(), next_sequence: 0 };
    loop {
        host.get_driver().sleep(ROUND_INTERVAL_US).await;
        if host.is_ready() {
            auditor.queue_new_landings().await;
            auditor.run_round(&raise_alarm, &report_lost_request).await;
            host.get_recovery_state().undecided_landing_count.store(auditor.queue.len(), Ordering::Relaxed);
        }
    }
}

impl<H: Host, S: CatchUpStream, C: AsyncFn(ExecutorIndex) -> io::Result<S>> Auditor<'_, H, C> {
    async fn queue_new_landings(&mut self) {
        let driver = self.host.get_driver();
        let mut keys = std::mem::take(&mut *self.host.get_recovery_state().repaired_keys.lock());
        let (end_sequence, now_us) = (driver.get_store_status().outcome_count, driver.get_monotonic_us());
        let filter = OutcomeFilter { needs_provisional: true, ..OutcomeFilter::default() };
        while self.next_sequence < end_sequence
            && self.queue.len() + keys.len() < MAX_QUEUE_LENGTH
            && let Ok((outcomes, sequence, _)) =
                search_past_damage(driver, self.next_sequence..end_sequence, &filter).await
        {
            keys.extend(outcomes.iter().map(|outcome| outcome.key));
            self.next_sequence = sequence;
        }
        // A round takes the landings in the order of the store, so that it rewrites few segments.
        for (index, key) in keys.into_iter().enumerate() {
            let landing = PendingLanding {
                key,
                retry_interval_us: ROUND_INTERVAL_US,
                suspected_us: None,
                has_raised_alarm: false,
                was_request_lost: false,
            };
            self.queue.insert((now_us + (index / MAX_ROUND_COUNT) as u64, key), landing);
        }
    }

    /// Removes the due landings from the queue, and returns those that are still provisional with their outcomes. The repair
    /// queues a damaged one again.
    async fn take_due_landings(&mut self) -> Vec<(PendingLanding, Outcome)> {
        let (driver, mut landings) = (self.host.get_driver(), Vec::new());
        let now_us = driver.get_monotonic_us();
        while landings.len() < MAX_ROUND_COUNT
            && let Some(landing) =
                self.queue.first_entry().filter(|entry| entry.key().0 <= now_us).map(|entry| entry.remove())
        {
            let stored = driver.read_outcome(landing.key).await.ok().flatten();
            landings.extend(stored.filter(|outcome| outcome.is_provisional).map(|outcome| (landing, outcome)));
        }
        landings
    }

    async fn run_round(&mut self, raise_alarm: &impl Fn(&[IntentKey]), report_lost_request: &impl Fn(&Outcome)) {
        let (host, mut landings) = (self.host, self.take_due_landings().await);
        let (cluster, mut replies) = (host.get_cluster(), Vec::new());
        let active_peers = cluster.peers - host.get_view().inactive;
        let mut open_keys = Vec::from_iter(landings.iter().map(|(landing, _)| landing.key));
        for peer in Vec::from_iter(cluster.iter_nearest_peers(active_peers)) {
            if !open_keys.is_empty()
                && let Ok(reply) = self.fetch_replicas(peer, &open_keys).await
            {
                open_keys.retain(|key| reply.replicas.get(key).is_none_or(|replica| !verdict::is_conclusive(replica)));
                replies.push(reply);
            }
        }
        let lifetime_slots = cluster.settings.lifetime_slots;
        let rules = VerdictRules { quorums: &cluster.quorums, peer_count: cluster.peers.len(), lifetime_slots };
        let (now_us, mut changed, mut foreign_keys) = (host.get_driver().get_monotonic_us(), Vec::new(), Vec::new());
        // A voter that has dropped a landing and copied it again no longer has its vote.
        let own_watermark = host.get_recovery_state().start_watermark.lock().unwrap_or(0);
        let min_alarm_slot = replies.iter().map(|reply| reply.start_watermark).fold(own_watermark, u64::max);
        for (landing, stored) in &mut landings {
            let hash = H::Driver::hash_key(landing.key);
            let evidence = Vec::from_iter(replies.iter().map(|reply| reply.to_evidence(stored, hash)));
            let own_pin = (cluster.get_own_index(), host.get_recovery_state().get_first_witnessed_pin());
            let settled =
                replies.iter().zip(&evidence).filter(|(_, evidence)| !matches!(evidence, Evidence::Unsettled));
            let witnessed_pins = settled.map(|(reply, _)| (reply.peer, reply.first_witnessed_pin)).chain([own_pin]);
            let find_witnesses =
                |pin| witnessed_pins.clone().filter(|&(_, first)| first <= pin).map(|(index, _)| index).collect();
            let verdict = rules.decide_verdict(stored, &evidence, find_witnesses, &mut landing.suspected_us, now_us);
            if matches!(verdict, Verdict::Suspected | Verdict::Foreign(_))
                && stored.slot >= min_alarm_slot
                && !std::mem::replace(&mut landing.has_raised_alarm, true)
            {
                foreign_keys.push(landing.key);
            }
            let is_request_lost = matches!(verdict, Verdict::LostRequest(_));
            let was_request_lost = std::mem::replace(&mut landing.was_request_lost, is_request_lost);
            changed.extend(match verdict {
                Verdict::Provisional(outcome) | Verdict::Final(outcome) | Verdict::Foreign(outcome) => {
                    (outcome != *stored).then_some(outcome)
                }
                Verdict::LostRequest(outcome) => was_request_lost.then_some(outcome),
                Verdict::Suspected => None,
            });
        }
        if !foreign_keys.is_empty() {
            raise_alarm(&foreign_keys);
        }
        changed.iter().filter(|outcome| outcome.has_lost_request()).for_each(report_lost_request);
        let decided_keys =
            BTreeSet::from_iter(changed.iter().filter(|outcome| !outcome.is_provisional).map(|outcome| outcome.key));
        if merge_outcomes(host, cluster.get_own_index(), changed).await.is_ok() {
            landings.retain(|(landing, _)| !decided_keys.contains(&landing.key));
        }
        for (landing, _) in landings {
            let retry_interval_us = MAX_RETRY_INTERVAL_US.min(2 * landing.retry_interval_us);
            let due_us = now_us + landing.retry_interval_us;
            self.queue.insert((due_us, landing.key), PendingLanding { retry_interval_us, ..landing });
        }
    }

    async fn fetch_replicas(&self, peer: ExecutorIndex, keys: &[IntentKey]) -> io::Result<PeerReplicas> {
        let selection = Selection::Hashes(keys.iter().copied().map(H::Driver::hash_key).collect());
        let (mut stream, sender) = ((self.connect)(peer).await?, self.host.create_request().await);
        let TransferResult { reply, replicas, .. } =
            Transfer::new(self.host, peer, selection).run(&mut stream, sender).await?;
        Ok(PeerReplicas {
            peer,
            start_watermark: reply.start_watermark,
            first_witnessed_pin: reply.first_witnessed_pin,
            replicas: replicas.into_iter().map(|replica| (replica.key, replica)).collect(),
            settled_hashes: reply.settled_hashes.into_iter().filter(|_| reply.is_witness).collect(),
            inert_end_slot: Some(reply.status.retention_watermark)
                .filter(|&slot| slot > 0)
                .map_or(0, |slot| slot + self.host.get_cluster().settings.lifetime_slots),
            dropped_end_slot: reply.status.retention_watermark.min(reply.status.verified.slot + 1),
        })
    }
}

/// What one peer has of the landings of a round.
struct PeerReplicas {
    peer: ExecutorIndex,
    first_witnessed_pin: u64,
    start_watermark: u64,
    replicas: BTreeMap<IntentKey, Outcome>,
    /// The key hashes for which the peer is active, and has neither an unfinished intent nor a damaged record.
    settled_hashes: BTreeSet<u64>,
    /// The peer has stored every landing before this slot, and its retention may have dropped it.
    dropped_end_slot: u64,
    /// The intent of a landing before this slot may be past the peer's retention. It then counts as settled, even with a vote.
    inert_end_slot: u64,
}

impl PeerReplicas {
    fn to_evidence(&self, stored: &Outcome, hash: u64) -> Evidence<'_> {
        match self.replicas.get(&stored.key).filter(|replica| replica.agrees_with(stored)) {
            Some(replica) if !replica.is_provisional || self.settled_hashes.contains(&hash) => {
                Evidence::Replica(replica)
            }
            _ if !self.settled_hashes.contains(&hash) => Evidence::Unsettled,
            _ if stored.slot < self.dropped_end_slot && !self.replicas.contains_key(&stored.key) => Evidence::Dropped,
            _ if stored.slot < self.inert_end_slot => Evidence::Unsettled,
            _ => Evidence::Absent,
        }
    }
}
