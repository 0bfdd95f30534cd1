//! Reads a data directory of format 1, 2, 3 or 6. Nothing here writes to it, so its release can still start.

mod files;
mod log;
mod log_record;
mod outcome;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use quorate_types::{ExecutorIndex, IntentKey, Slot};
use serde::{Deserialize, Serialize};

use self::files::{read_checked_file, read_control_file, read_intact_bytes, verify_checksum};
use self::log::read_log;
pub use self::log_record::{Budget, Counter, RequestSummary, Resource};
use self::log_record::{IntentKind, LogRecord, Progress, Record};
pub use self::outcome::{ReleasedOutcome, Status};
use super::copy::{Origin, OutcomeCopy};

pub const IDENTITY_FILE_NAME: &str = "identity";
/// Every entry that a release has created in a data directory, apart from the identity and the temporary files.
pub const ENTRY_NAMES: [&str; 15] = [
    "alarms",
    "alarms-spare",
    "idle-balances",
    "ledger",
    "location",
    "log",
    "log.corrupt",
    "outcomes",
    "own-prices",
    "pending-landings",
    "refills",
    "skipped-blocks",
    "spending",
    "stopped",
    "unknown-landings",
];
const LAST_FORMAT_VERSION: u32 = 6;
const QUORUM_TIMEOUT_NUMBER: u8 = 2;

pub struct Identity {
    pub cluster_id: [u8; 16],
    pub executor_index: ExecutorIndex,
    /// `quorate init` has created the directory, and its log was never replaced.
    is_formatted: bool,
}

/// Returns `None` unless `data_dir` has the identity of an earlier release.
pub fn read_identity(data_dir: &Path) -> anyhow::Result<Option<Identity>> {
    let file = read_control_file(&data_dir.join(IDENTITY_FILE_NAME), *b"QRID")?;
    Ok(file.filter(|file| file.version <= LAST_FORMAT_VERSION).map(|file| {
        let [low, high, executor_index, is_formatted] = file.values;
        Identity {
            cluster_id: (u128::from(high) << 64 | u128::from(low)).to_be_bytes(),
            executor_index: executor_index as ExecutorIndex,
            is_formatted: is_formatted == 1,
        }
    }))
}

/// Returns a hash that changes whenever the earlier release runs on `data_dir`, because each start writes to the log.
pub fn compute_log_hash(data_dir: &Path) -> anyhow::Result<u128> {
    let log = read_log(data_dir)?;
    let mut hasher = xxhash_rust::xxh3::Xxh3::new();
    log.iter_records().for_each(|(bytes, _)| hasher.update(bytes));
    hasher.update(&[data_dir.join("stopped").try_exists()?.into()]);
    Ok(hasher.digest128())
}

/// What a directory holds beside its outcomes, as far as the other executors need it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskSummary {
    /// Why the disk may lack an outcome that it has once stored.
    pub damage: Option<String>,
    /// The disk has an outcome of every landing that its ledger node showed through this slot.
    pub followed_slot: Slot,
    /// No vote in the log is for bytes that can land after this slot.
    pub max_expiry_slot: Slot,
    /// The outcomes of slot-bound ids below this slot may have been dropped.
    pub retention_floor: Slot,
    pub fee_payers: BTreeSet<[u8; 32]>,
    pub is_stopped: bool,
    pub genesis_hash: Option<[u8; 32]>,
    /// The slot and the signature of the landing with the highest slot.
    pub newest_landing: Option<(Slot, [[u8; 32]; 2])>,
    /// The names behind the ids of tokens and fee payers.
    pub names: BTreeSet<String>,
    pub counters: BTreeMap<Budget, Counter>,
    /// The requests of the recent intents. A block names only the signature of a landing.
    pub requests: BTreeMap<IntentKey, BTreeSet<RequestSummary>>,
    /// The landings that this executor knew only from a block, and whose voters it had yet to find.
    pub unaudited_keys: BTreeSet<IntentKey>,
}

/// What only this executor needs of its directory.
#[derive(Debug, Default)]
pub struct LocalState {
    /// The count, the highest slot, the cause and the eight words of the subject.
    pub alarms: Option<[u64; 11]>,
    /// The blocks that have yet to be checked for thefts.
    pub skipped_blocks: Vec<RangeInclusive<Slot>>,
}

pub fn read_local_state(data_dir: &Path) -> anyhow::Result<LocalState> {
    let slots = read_checked_file(&data_dir.join("skipped-blocks"))?.unwrap_or_default();
    let ranges = slots.as_chunks().0.as_chunks().0.iter();
    Ok(LocalState {
        alarms: read_control_file(&data_dir.join("alarms"), *b"QRAL")?.map(|file| file.values),
        skipped_blocks: ranges.map(|&[first, last]| Slot::from_le_bytes(first)..=Slot::from_le_bytes(last)).collect(),
    })
}

/// Passes every outcome and every unfinished intent of `data_dir` to `add_copy`.
pub fn read_directory(
    data_dir: &Path,
    identity: &Identity,
    mut add_copy: impl FnMut(OutcomeCopy) -> anyhow::Result<()>,
) -> anyhow::Result<DiskSummary> {
    let mut summary = DiskSummary::default();
    let mut newest_landing = None;
    let mut add_outcome = |origin, outcome: ReleasedOutcome| {
        if let Status::Landed { slot, signature } = outcome.status {
            newest_landing = newest_landing.max(Some((slot, signature)));
        }
        add_copy(OutcomeCopy { origin, outcome })
    };
    let store = store::read_store(&data_dir.join("outcomes"), |outcome| add_outcome(Origin::Store, outcome))?;
    let log = read_log(data_dir)?;
    let mut progress = Progress { is_complete: identity.is_formatted, ..Progress::default() };
    let (mut unfinished, mut close_tokens) = (BTreeMap::new(), BTreeMap::new());
    for (bytes, is_in_chain) in log.iter_records() {
        match LogRecord::decode(bytes)? {
            LogRecord::Intent { key, kind, record, requests } => {
                summary.max_expiry_slot = summary.max_expiry_slot.max(record.get_max_expiry_slot());
                if is_in_chain && kind != Some(IntentKind::DryRun) && !record.is_empty() {
                    unfinished.insert(key, create_unfinished_copy(key, kind, &record, requests.first()));
                }
                summary.requests.entry(key).or_default().extend(requests);
            }
            LogRecord::Outcome(outcome) => {
                unfinished.remove(&outcome.key);
                add_outcome(Origin::Log, outcome)?;
            }
            LogRecord::Progress(newer) => {
                summary.fee_payers.extend(&newer.fee_payers);
                summary.retention_floor = summary.retention_floor.max(newer.retention_floor);
                if is_in_chain {
                    progress = newer;
                }
            }
            LogRecord::Counters(counters) => raise_counters(&mut summary.counters, counters),
            LogRecord::CloseToken(key, token) => _ = close_tokens.insert(key, token),
            LogRecord::Other => {}
        }
    }
    for (key, (origin, mut outcome)) in unfinished {
        outcome.token = outcome.token.or(close_tokens.get(&key).copied());
        add_outcome(origin, outcome)?;
    }
    if let Some(bytes) = read_checked_file(&data_dir.join("spending"))? {
        let (_version, counters): (u8, _) = postcard::from_bytes(&bytes)?;
        raise_counters(&mut summary.counters, counters);
    }
    let names = read_intact_bytes(&data_dir.join("outcomes/names"))?;
    let names = String::from_utf8_lossy(&names);
    let ledger = read_control_file::<4>(&data_dir.join("ledger"), *b"QRLG")?;
    Ok(DiskSummary {
        damage: describe_damage(&store, log.has_gap, &progress),
        followed_slot: progress.followed_slot,
        is_stopped: data_dir.join("stopped").try_exists()?,
        genesis_hash: ledger.and_then(|file| file.values.map(u64::to_le_bytes).as_flattened().try_into().ok()),
        newest_landing,
        unaudited_keys: read_unaudited_keys(data_dir)?,
        names: names.split(['\n', '\0']).skip(1).filter(|line| !line.is_empty()).map(str::to_owned).collect(),
        ..summary
    })
}

/// An entry is a key (16 bytes) and a slot (8). `unknown-landings` has only entries and a CRC-32, and prevails. Each half of
/// `pending-landings` is a copy with the count of its entries (4 bytes) before them, and the first intact one counts.
fn read_unaudited_keys(data_dir: &Path) -> anyhow::Result<BTreeSet<IntentKey>> {
    const ENTRY_BYTES: usize = 24;
    let bytes = read_intact_bytes(&data_dir.join("pending-landings"))?;
    let decode_copy = |offset: usize| {
        let entry_count = u32::from_le_bytes(*bytes[offset..].first_chunk()?) as usize;
        let copy = bytes[offset..].get(..entry_count * ENTRY_BYTES + 8)?;
        Some(verify_checksum(copy, 0)?[4..].to_vec())
    };
    let entries = read_checked_file(&data_dir.join("unknown-landings"))?.filter(|entries| !entries.is_empty());
    let entries = entries.or_else(|| [0, bytes.len() / 2].into_iter().find_map(decode_copy)).unwrap_or_default();
    Ok(entries.chunks_exact(ENTRY_BYTES).filter_map(|entry| entry.first_chunk().copied().map(IntentKey)).collect())
}

fn describe_damage(store: &store::StoreCounts, has_log_gap: bool, progress: &Progress) -> Option<String> {
    if store.damaged_count > 0 {
        Some(format!("damaged_count={} outcomes are unreadable", store.damaged_count))
    } else if has_log_gap {
        Some("the log has a gap".to_owned())
    } else if store.end_sequence < progress.outcome_count {
        Some(format!("the store has {} outcomes, but the log expects {}", store.end_sequence, progress.outcome_count))
    } else if !progress.is_complete || progress.has_inherited_damage {
        Some("the copy of the peers' outcomes is incomplete".to_owned())
    } else {
        None
    }
}

fn raise_counters(known_counters: &mut BTreeMap<Budget, Counter>, counters: BTreeMap<Budget, Counter>) {
    for (budget, counter) in counters {
        let known = known_counters.entry(budget).or_default();
        *known = counter.max(*known);
    }
}

/// Returns the refusal that ends an intent unless it has landed.
fn create_unfinished_copy(
    key: IntentKey,
    kind: Option<IntentKind>,
    record: &Record,
    request: Option<&RequestSummary>,
) -> (Origin, ReleasedOutcome) {
    let bound_slot = if let Some(IntentKind::SlotBound(slot)) = kind { Some(slot) } else { None };
    let reason_number = record.close.map_or(QUORUM_TIMEOUT_NUMBER, |close| close.reason_number);
    let outcome = ReleasedOutcome {
        pinned_slot: bound_slot.or(request.map(|request| request.pinned_slot)),
        action_hash: request.map(|request| request.action_hash),
        is_slot_bound: bound_slot.is_some(),
        token: request.and_then(|request| request.token),
        ..ReleasedOutcome::new(key, Status::Refused { reason_number })
    };
    (if kind.is_some() { Origin::UnfinishedIntent } else { Origin::UnfinishedIntentOfUnknownKind }, outcome)
}
