//! Migrates the recorded directories of the releases in one process, with a scripted ledger and connections that fail.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use quorate_ledger::{Block, BlockEntry, LedgerError};
use quorate_storage::{AlarmRecord, DataDirectory, OutcomeStore};
use quorate_types::{Address, IntentKey, Outcome, Signature};

use super::blocks::{BlockReader, Blocks};
use super::channel::Stream;
use super::released::{DiskSummary, read_directory, read_identity};
use super::*;

const NAMES: [&str; 5] = ["east-1", "east-2", "east-3", "west-1", "west-2"];
const RECORD_BYTES: u64 = 136;

struct ScriptedLedger {
    /// The content of the first block of a subscription. The others are empty.
    entries: Vec<BlockEntry>,
    genesis_hash: [u8; 32],
    newest_slot: Slot,
    has_blocks: bool,
}

impl BlockReader for ScriptedLedger {
    fn read_head(&self) -> anyhow::Result<([u8; 32], Slot)> {
        Ok((self.genesis_hash, self.newest_slot))
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Blocks, LedgerError> {
        let mut entries = self.entries.clone();
        let create_block = move |slot| {
            Ok(Block { time_ms: 2_000_000_000_000 + slot, ..Block::new(slot, std::mem::take(&mut entries)) })
        };
        match self.has_blocks {
            true => Ok(Box::new((from_slot..).map(create_block))),
            false => Err(LedgerError::MissingBlock("pruned".to_owned())),
        }
    }
}

/// One write fails: the one that takes the shared count to zero.
struct FailingStream(UnixStream, Arc<AtomicI64>);

impl Stream for FailingStream {}
impl Stream for io::Cursor<Vec<u8>> {}

impl Read for FailingStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for FailingStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.1.fetch_sub(1, Ordering::Relaxed) {
            1 => Err(io::Error::other("injected failure")),
            _ => self.0.write_all(bytes).map(|()| bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct LocalPeers {
    senders: Vec<mpsc::Sender<UnixStream>>,
    receiver: Mutex<mpsc::Receiver<UnixStream>>,
    /// The writes on the coordinator's connection to the last executor, in both directions, up to the one that fails.
    write_count: Option<Arc<AtomicI64>>,
}

impl Peers for LocalPeers {
    fn connect_peer(&self, peer: ExecutorIndex) -> io::Result<Box<dyn Stream>> {
        let (own_end, peer_end) = UnixStream::pair()?;
        // An executor that has finished runs the protocol.
        if self.senders[peer].send(peer_end).is_err() {
            return Ok(Box::new(io::Cursor::new(vec![0; 1024])));
        }
        Ok(match self.write_count.clone().filter(|_| peer == NAMES.len() - 1) {
            Some(write_count) => Box::new(FailingStream(own_end, write_count)),
            None => Box::new(own_end),
        })
    }

    fn accept_peer(&self) -> (ExecutorIndex, Box<dyn Stream>) {
        // The thread of a participant that waits for a failed coordinator ends here.
        let stream = self.receiver.lock().recv().unwrap_or_else(|_| std::panic::resume_unwind(Box::new(())));
        match self.write_count.clone() {
            Some(write_count) => (COORDINATOR_INDEX, Box::new(FailingStream(stream, write_count))),
            None => (COORDINATOR_INDEX, Box::new(stream)),
        }
    }
}

struct Fixture {
    root: tempfile::TempDir,
    ledgers: Vec<ScriptedLedger>,
    write_count: Arc<AtomicI64>,
}

fn extract_archive(version: &str) -> tempfile::TempDir {
    let (root, archive) = (tempfile::tempdir().unwrap(), format!("../../tests/upgrade/{version}.tar.gz"));
    let arguments = ["--extract", "--no-same-owner", "--file", &archive, "--directory"];
    assert!(std::process::Command::new("tar").args(arguments).arg(root.path()).status().unwrap().success());
    root
}

fn read_summary(data_dir: &Path) -> (DiskSummary, Vec<copy::OutcomeCopy>) {
    let (identity, mut copies) = (read_identity(data_dir).unwrap().unwrap(), Vec::new());
    let add_copy = |copy| {
        copies.push(copy);
        Ok(())
    };
    (read_directory(data_dir, &identity, add_copy).unwrap(), copies)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, u128> {
    let mut hashes = BTreeMap::new();
    for path in std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_file() {
            hashes.insert(path.clone(), xxhash_rust::xxh3::xxh3_128(&std::fs::read(path).unwrap()));
        } else if !path.ends_with(WORK_DIRECTORY_NAME) {
            hashes.extend(read_files(&path));
        }
    }
    hashes
}

impl Fixture {
    fn new() -> Self {
        let root = extract_archive("0.4.0");
        let (disk, _) = read_summary(&root.path().join("cluster/data/east-1"));
        let (genesis_hash, newest_slot) = (disk.genesis_hash.unwrap(), disk.max_expiry_slot);
        let ledgers =
            NAMES.map(|_| ScriptedLedger { entries: Vec::new(), genesis_hash, newest_slot, has_blocks: true }).into();
        Self { root, ledgers, write_count: Arc::default() }
    }

    fn get_data_dir(&self, index: ExecutorIndex) -> PathBuf {
        self.root.path().join("cluster/data").join(NAMES[index])
    }

    fn get_cluster_id(&self) -> [u8; 16] {
        let bytes = std::fs::read(self.get_data_dir(0).join("identity")).unwrap();
        u128::from_le_bytes(bytes[16..32].try_into().unwrap()).to_be_bytes()
    }

    fn damage_first_record(&self, index: ExecutorIndex) {
        let path = self.get_data_dir(index).join("outcomes/0000000000.segment");
        std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[0xff; 8], RECORD_BYTES / 2).unwrap();
    }

    /// Runs `coordinate` as the coordinator, beside the other executors' migrations.
    fn run_with<T>(&self, coordinate: impl FnOnce(&Migration) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let (senders, mut receivers): (Vec<_>, Vec<_>) = NAMES.iter().map(|_| mpsc::channel()).unzip();
        let cluster_id = self.get_cluster_id();
        let create_peers = |own_index: ExecutorIndex, senders, receiver| {
            let is_failing = [COORDINATOR_INDEX, NAMES.len() - 1].contains(&own_index);
            let write_count = is_failing.then(|| Arc::clone(&self.write_count));
            LocalPeers { senders, receiver: Mutex::new(receiver), write_count }
        };
        let create_migration = |own_index: ExecutorIndex, installation, peers| Migration {
            installation,
            cluster_id,
            own_index,
            names: NAMES.map(str::to_owned).into(),
            peers,
            ledger: &self.ledgers[own_index],
            fee_payers: Vec::new(),
            lifetime_slots: 8,
            period_s: 86_400,
            budgets: Vec::new(),
        };
        let installations =
            Vec::from_iter((0..NAMES.len()).map(|i| Installation::lock(&self.get_data_dir(i)).unwrap()));
        std::thread::scope(|scope| {
            let own_peers = create_peers(COORDINATOR_INDEX, senders, receivers.remove(0));
            let threads = Vec::from_iter((1..).zip(receivers).map(|(index, receiver)| {
                let (peers, installation) = (create_peers(index, Vec::new(), receiver), &installations[index]);
                scope
                    .spawn(move || Migration { peers: &peers, ..create_migration(index, installation, &NoPeers) }.run())
            }));
            let result =
                coordinate(&Migration { peers: &own_peers, ..create_migration(0, &installations[0], &NoPeers) });
            drop(own_peers);
            threads.into_iter().filter_map(|thread| thread.join().ok()).for_each(Result::unwrap);
            result
        })
    }

    fn migrate(&self) -> anyhow::Result<()> {
        self.run_with(|migration| migration.run())
    }

    /// Stops as a coordinator does that is killed directly after its own commit.
    fn decide_commit(&self) {
        let decide = |migration: &Migration| {
            let identity = read_identity(migration.installation.get_data_dir())?.unwrap();
            migration.decide_commit(&migration.create_participant(&identity))
        };
        self.run_with(decide).unwrap();
    }

    /// Returns the outcomes, which must be equal in every new store.
    fn read_outcomes(&self) -> Vec<Outcome> {
        let read_store = |index| {
            assert!(!self.get_data_dir(index).join(WORK_DIRECTORY_NAME).exists(), "index={index}");
            let directory = DataDirectory::open(&self.get_data_dir(index), self.get_cluster_id(), index).unwrap();
            let page = OutcomeStore::open(&directory).unwrap().scan(0, usize::MAX).unwrap();
            Vec::from_iter(page.outcomes.into_iter().map(|(_, outcome)| outcome))
        };
        let outcomes = read_store(0);
        (1..NAMES.len()).for_each(|index| assert!(read_store(index) == outcomes, "index={index}"));
        outcomes
    }

    fn read_old_files(&self) -> BTreeMap<PathBuf, u128> {
        read_files(&self.root.path().join("cluster/data"))
    }
}

struct NoPeers;

impl Peers for NoPeers {
    fn connect_peer(&self, _: ExecutorIndex) -> io::Result<Box<dyn Stream>> {
        unreachable!()
    }

    fn accept_peer(&self) -> (ExecutorIndex, Box<dyn Stream>) {
        unreachable!()
    }
}

fn compute_expected_outcomes() -> Vec<Outcome> {
    let fixture = Fixture::new();
    fixture.migrate().unwrap();
    fixture.read_outcomes()
}

fn assert_error(result: anyhow::Result<()>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "message={message}");
}

#[test]
fn directory_of_each_release_has_every_answered_outcome_and_no_damage() {
    for version in ["0.1.0", "0.2.0", "0.3.0", "0.4.0"] {
        let root = extract_archive(version);
        let expected: serde_json::Value =
            serde_json::from_slice(&std::fs::read(root.path().join("expected.json")).unwrap()).unwrap();
        let (disk, copies) = read_summary(&root.path().join("cluster/data/east-1"));
        assert_eq!(disk.damage, None, "version={version}");
        assert!(disk.followed_slot > 0 && disk.max_expiry_slot > disk.followed_slot, "version={version}");
        assert_eq!(disk.counters.is_empty(), version != "0.4.0", "version={version}");
        for (list, is_answered) in [("answered", true), ("in_flight", false)] {
            for entry in expected[list].as_array().unwrap() {
                let key = IntentKey::from_intent_id(entry["request"]["intent_id"].as_str().unwrap());
                let is_match = |copy: &copy::OutcomeCopy| copy.origin.is_recorded() || !is_answered;
                let has_copy = copies.iter().any(|copy| copy.outcome.key == key && is_match(copy));
                assert!(has_copy, "version={version}, entry={entry}");
            }
        }
    }
}

#[test]
fn migration_starts_over_after_a_connection_fails_at_any_message() {
    let expected = compute_expected_outcomes();
    assert!(expected.len() > 300 && expected.is_sorted_by_key(|outcome| outcome.details.time_ms));
    for write_count in 1.. {
        let fixture = Fixture::new();
        fixture.write_count.store(write_count, Ordering::Relaxed);
        fixture.migrate().unwrap();
        assert!(fixture.read_outcomes() == expected, "write_count={write_count}");
        if fixture.write_count.load(Ordering::Relaxed) > 0 {
            assert!(write_count > 12, "write_count={write_count}");
            break;
        }
    }
}

#[test]
fn commit_is_completed_after_a_crash_at_each_step_of_an_installation() {
    let expected = compute_expected_outcomes();
    let steps: [fn(&Path) -> io::Result<()>; 6] = [
        |path| std::fs::rename(path.join("migration/prepared/identity"), path.join("identity")),
        |path| std::fs::remove_dir_all(path.join("log")),
        |path| {
            let paths = released::ENTRY_NAMES.map(|name| path.join(name)).into_iter().filter(|path| path.exists());
            paths
                .into_iter()
                .try_for_each(|p| if p.is_dir() { std::fs::remove_dir_all(p) } else { std::fs::remove_file(p) })
        },
        |path| std::fs::rename(path.join("migration/prepared"), path.join("migration/installing")),
        |path| std::fs::rename(path.join("migration/installing/outcomes"), path.join("outcomes")),
        |path| std::fs::rename(path.join("migration/installing/log"), path.join("log")),
    ];
    for step_count in 0..=steps.len() {
        let fixture = Fixture::new();
        fixture.decide_commit();
        steps[..step_count].iter().for_each(|step| step(&fixture.get_data_dir(2)).unwrap());
        fixture.migrate().unwrap();
        assert!(fixture.read_outcomes() == expected, "step_count={step_count}");
    }
}

/// Decides the commit, and lets the earlier release run at `old_indexes`. Returns the result of the next migration.
fn migrate_after_earlier_release(old_indexes: &[ExecutorIndex]) -> (Fixture, anyhow::Result<()>) {
    let fixture = Fixture::new();
    fixture.decide_commit();
    old_indexes.iter().for_each(|&index| std::fs::write(fixture.get_data_dir(index).join("stopped"), []).unwrap());
    let read_old_files = || Vec::from_iter(old_indexes.iter().map(|&index| read_files(&fixture.get_data_dir(index))));
    let (old_files, result) = (read_old_files(), fixture.migrate());
    assert_eq!(read_old_files(), old_files);
    (fixture, result)
}

#[test]
fn minority_at_which_the_earlier_release_has_run_does_not_commit_and_the_quorum_starts() {
    let (fixture, result) = migrate_after_earlier_release(&[1, 3]);
    result.unwrap();
    for index in [0, 2, 4] {
        let data_dir = fixture.get_data_dir(index);
        assert!(read_identity(&data_dir).unwrap().is_none() && !data_dir.join(WORK_DIRECTORY_NAME).exists());
    }
}

#[test]
fn quorum_at_which_the_earlier_release_has_run_does_not_commit_and_the_advice_keeps_its_data() {
    let message = format!("{:#}", migrate_after_earlier_release(&[1, 3, 4]).1.unwrap_err());
    assert!(message.contains("has run at east-2, west-1, west-2 since"), "{message}");
    assert!(message.contains("Move the contents of the data directories of east-1, east-3 elsewhere"), "{message}");
}

#[test]
fn minority_of_damaged_disks_loses_nothing_and_a_majority_changes_nothing() {
    let list_statuses = |outcomes: Vec<Outcome>| {
        BTreeMap::from_iter(outcomes.into_iter().map(|outcome| (outcome.key, (outcome.status, outcome.slot))))
    };
    let fixture = Fixture::new();
    fixture.damage_first_record(0);
    std::fs::remove_dir_all(fixture.get_data_dir(3).join("log")).unwrap();
    std::fs::remove_dir_all(fixture.get_data_dir(3).join("outcomes")).unwrap();
    fixture.migrate().unwrap();
    assert!(list_statuses(fixture.read_outcomes()) == list_statuses(compute_expected_outcomes()));

    let fixture = Fixture::new();
    [0, 1, 4].into_iter().for_each(|index| fixture.damage_first_record(index));
    let old_files = fixture.read_old_files();
    assert_error(fixture.migrate(), "west-2: damaged_count=1 outcomes are unreadable");
    assert_eq!(fixture.read_old_files(), old_files);
}

#[test]
fn blocks_must_come_from_a_quorum_of_nodes_of_the_stored_ledger() {
    let mut fixture = Fixture::new();
    let old_files = fixture.read_old_files();
    fixture.ledgers[1..4].iter_mut().for_each(|ledger| ledger.has_blocks = false);
    assert_error(fixture.migrate(), "too few executors could read the ledger's blocks: east-2: slot=");
    fixture.ledgers[1].has_blocks = true;
    fixture.ledgers.iter_mut().for_each(|ledger| ledger.genesis_hash[0] ^= 1);
    assert_error(fixture.migrate(), "the data directory of east-1 has the genesis hash");
    assert_eq!(fixture.read_old_files(), old_files);
    fixture.ledgers.iter_mut().for_each(|ledger| ledger.genesis_hash[0] ^= 1);
    fixture.migrate().unwrap();
    assert!(fixture.read_outcomes() == compute_expected_outcomes());
}

#[test]
fn landing_in_the_scanned_blocks_raises_an_alarm_only_if_no_disk_has_its_vote() {
    let mut fixture = Fixture::new();
    let (disk, copies) = read_summary(&fixture.get_data_dir(0));
    let voted_key = copies.iter().find(|copy| !copy.origin.is_recorded()).unwrap().outcome.key;
    let foreign_key = IntentKey::from_intent_id("stolen");
    let entries = [foreign_key, voted_key].map(|key| BlockEntry {
        signature: Signature([key.0[0]; 64]),
        fee_payer: Address::from(*disk.fee_payers.first().unwrap()),
        intent_key: Some(key),
        execution: Default::default(),
    });
    fixture.ledgers.iter_mut().for_each(|ledger| ledger.entries = entries.to_vec());
    fixture.migrate().unwrap();
    for index in 0..NAMES.len() {
        let directory = DataDirectory::open(&fixture.get_data_dir(index), fixture.get_cluster_id(), index).unwrap();
        let AlarmRecord { count, subject, .. } = AlarmRecord::read(&directory).unwrap();
        assert_eq!((count, &subject[..16]), (1, &foreign_key.0[..]), "index={index}");
    }
}

#[test]
fn unaudited_landings_are_read_from_the_first_intact_copy() {
    let fixture = Fixture::new();
    let path = fixture.get_data_dir(0).join("pending-landings");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let mut copy = [&1u32.to_le_bytes()[..], &[7; 16], &500u64.to_le_bytes()].concat();
    copy.extend(crc32fast::hash(&copy).to_le_bytes());
    file.write_all_at(&copy[..20], 0).unwrap();
    file.write_all_at(&copy, file.metadata().unwrap().len() / 2).unwrap();
    assert_eq!(read_summary(&fixture.get_data_dir(0)).0.unaudited_keys, [IntentKey([7; 16])].into());
}

/// Writes a released log whose one frame has `record`.
fn replace_log(data_dir: &Path, record: &[u8]) {
    let directory = data_dir.join("log");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::create_dir(&directory).unwrap();
    let payload = [&(record.len() as u32).to_le_bytes(), record].concat();
    let (length, checksum) = (payload.len() as u32, xxhash_rust::xxh3::xxh3_64(&payload));
    let header = [&[0; 24][..], &length.to_le_bytes(), &checksum.to_le_bytes()].concat();
    let frame = [&header[..], &crc32fast::hash(&header).to_le_bytes(), &payload].concat();
    std::fs::write(directory.join("000000000000.segment"), frame).unwrap();
}

/// 0.4.0 logs the request of a pending intent without a vote, and refuses the intent after a restart.
#[test]
#[should_panic(expected = "the accepted intent is not migrated: is_closed=false")]
fn known_issue_migration_forgets_an_accepted_intent_without_a_vote() {
    for is_closed in [true, false] {
        let (root, key) = (extract_archive("0.4.0"), IntentKey::from_intent_id("pending"));
        let data_dir = root.path().join("cluster/data/east-1");
        // The version, the variant and the kind of an ordinary intent, its deadline, its record and its request.
        let (ballot_count, close) = (0_u8, is_closed.then_some((0_u64, 0_u8, false)));
        let request = (None::<u8>, 100_u64, [1_u8; 8], None::<u8>, 0_u8);
        let record = (6_u8, 0_u8, key, 0_u8, 1_000_u64, (ballot_count, close), vec![request]);
        replace_log(&data_dir, &postcard::to_allocvec(&record).unwrap());
        let (disk, copies) = read_summary(&data_dir);
        assert_eq!(disk.requests[&key].len(), 1);
        let has_copy = copies.iter().any(|copy| copy.outcome.key == key);
        assert!(has_copy, "the accepted intent is not migrated: is_closed={is_closed}");
    }
}
