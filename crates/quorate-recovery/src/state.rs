//! The state that the tasks of this crate share.

mod damage_sources;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;

use parking_lot::{Mutex, RwLock};
use quorate_types::{IntentKey, MAX_EXECUTOR_COUNT, Outcome, Slot};
use quorate_wire::{InheritedDamage, StorePosition};

use self::damage_sources::DamageSources;
use crate::claims::Claims;
use crate::logged_requests::LoggedRequests;
use crate::{BlockProgress, HistoryGap, HistoryTransfer, Replay};

/// Further records wait for their turn.
const MAX_REQUESTED_KEY_COUNT: usize = 4_096;

pub struct RecoveryState {
    pub blocks: Mutex<BlockProgress>,
    /// The key hashes for which the store's lack of an outcome proves nothing. Only the membership tracker writes it.
    pub inherited_damage: RwLock<InheritedDamage>,
    /// Its lock is held across each change of `inherited_damage`.
    pub(crate) damage_sources: async_lock::Mutex<DamageSources>,
    /// Keys that had an intact record in the repair's last round on their quarantined hash.
    pub(crate) intact_keys: RwLock<BTreeSet<IntentKey>>,
    /// The keys of the deferred look-ups that have met a damaged record.
    pub blocked_lookups: Mutex<Vec<IntentKey>>,
    /// The keys of the damaged records that a call or a look-up has needed since the repair's last round.
    pub(crate) requested_keys: Mutex<BTreeSet<IntentKey>>,
    /// True until the activation. A task holds the read lock while it changes the store without the shards.
    pub(crate) is_import_allowed: async_lock::RwLock<bool>,
    /// It is empty after the activation.
    logged_requests: Mutex<LoggedRequests>,
    /// The provisional landings that the start has copied. Another source may have their requests.
    pub(crate) provisional_keys: Mutex<BTreeSet<IntentKey>>,
    /// The provisional landings that a repair has stored, under sequence numbers that the audit may have passed.
    pub(crate) repaired_keys: Mutex<Vec<IntentKey>>,
    /// The provisional landings that the audit's last round has left undecided.
    pub undecided_landing_count: AtomicUsize,
    /// See [`TransferReply::first_witnessed_pin`](quorate_wire::TransferReply::first_witnessed_pin).
    first_witnessed_pin: Mutex<Option<Slot>>,
    /// The watermark of the own disk and of the start's sources, from the activation on. The activation raises it further.
    pub start_watermark: Mutex<Option<Slot>>,
    /// The last slot that the disk had verified before this start, or else that of its previous start. An empty disk has zero.
    pub resumed_slot: Slot,
    pub history: Mutex<HistoryTransfer>,
    pub gap: HistoryGap,
    pub(crate) claims: Mutex<Claims>,
    /// Where the next transfer of each peer's state resumes.
    pub positions: Mutex<[StorePosition; MAX_EXECUTOR_COUNT]>,
}

impl RecoveryState {
    /// A history of `min_history_count` outcomes or more comes from one source, and one of `min_gap_count` after the start.
    pub fn new(replay: &Replay, min_history_count: u64, min_gap_count: u64) -> Self {
        Self {
            blocks: Mutex::new(BlockProgress::new(replay.persistent_state.coverage)),
            inherited_damage: RwLock::new(replay.persistent_state.inherited_damage.clone()),
            damage_sources: async_lock::Mutex::default(),
            intact_keys: RwLock::default(),
            blocked_lookups: Mutex::default(),
            requested_keys: Mutex::default(),
            is_import_allowed: async_lock::RwLock::new(true),
            logged_requests: Mutex::new(LoggedRequests::new(&replay.unfinished)),
            provisional_keys: Mutex::default(),
            repaired_keys: Mutex::default(),
            undecided_landing_count: AtomicUsize::default(),
            first_witnessed_pin: Mutex::default(),
            start_watermark: Mutex::default(),
            resumed_slot: match replay.persistent_state.coverage.verified.slot {
                0 => replay.persistent_state.chosen_incarnation.slot,
                slot => slot,
            },
            history: Mutex::new(HistoryTransfer::new(min_history_count, &replay.persistent_state)),
            gap: HistoryGap::new(min_gap_count),
            claims: Mutex::default(),
            positions: Mutex::new(replay.persistent_state.coverage.positions),
        }
    }

    /// Returns a guard that delays the activation, or `None` if that has begun.
    pub async fn lock_imports(&self) -> Option<async_lock::RwLockReadGuard<'_, bool>> {
        Some(self.is_import_allowed.read().await).filter(|is_allowed| **is_allowed)
    }

    /// Waits for the imports in progress. Afterwards only the shards add outcomes, apart from those of the gap.
    pub async fn end_imports(&self) {
        *self.is_import_allowed.write().await = false;
        if self.gap.get_open_end().is_none() {
            *self.logged_requests.lock() = LoggedRequests::default();
        }
        self.provisional_keys.lock().clear();
    }

    /// Adds the requests of the log's unfinished intents to `outcomes`. Every import that bypasses the shards needs it.
    pub fn add_logged_requests(&self, outcomes: &mut [Outcome]) {
        self.logged_requests.lock().complete_outcomes(outcomes);
    }

    pub(crate) fn mark_gap_filled(&self) {
        self.gap.mark_filled();
        *self.logged_requests.lock() = LoggedRequests::default();
    }

    /// Reports that no vote of an earlier process counts on the pins from `slot` on.
    pub fn start_witnessing(&self, slot: Slot) {
        *self.first_witnessed_pin.lock() = Some(slot);
    }

    pub(crate) fn get_first_witnessed_pin(&self) -> Slot {
        self.first_witnessed_pin.lock().unwrap_or(Slot::MAX)
    }

    /// Moves the quarantined record of `key` into the repair's next round.
    pub fn request_repair(&self, key: IntentKey) {
        let mut keys = self.requested_keys.lock();
        if keys.len() < MAX_REQUESTED_KEY_COUNT {
            keys.insert(key);
        }
    }

    /// Returns whether the repair has read an intact record of `key`, whose hash is quarantined.
    pub fn has_intact_record(&self, key: IntentKey) -> bool {
        self.intact_keys.read().contains(&key)
    }

    pub fn has_inherited_hash(&self, compute_hash: impl FnOnce() -> u64) -> bool {
        let damage = self.inherited_damage.read();
        !damage.is_empty() && damage.contains_key(&compute_hash())
    }

    pub fn count_inherited_hashes(&self) -> usize {
        self.inherited_damage.read().len()
    }
}
