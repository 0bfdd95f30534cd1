//! A ledger process under the fault injection shim. Each test executes itself again to be that process.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use quorate_ledger::{LedgerAddresses, LedgerReply, RemoteLedger, StateMessage, Submission, Verdict};
use quorate_shim::{Shim, ShimFaults};
use quorate_simulated_ledger::Ledger;
use quorate_types::{IntentKey, Slot};
use tempfile::TempDir;

use crate::fixture::*;

const DIRECTORY_VARIABLE: &str = "LEDGER_TEST_DIRECTORY";
const ADDRESSES_PREFIX: &str = "addresses: ";
const SLOT_MS: u64 = 20;
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(1);

struct Harness {
    test_name: &'static str,
    shim: Shim,
    data_directory: PathBuf,
    _root: TempDir,
}

/// Kills the process when dropped.
struct LedgerProcess {
    child: Child,
    client: RemoteLedger,
}

impl Drop for LedgerProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn run_child(directory: &Path) -> ! {
    let ledger = Ledger::start(&create_settings(directory, SLOT_MS)).unwrap();
    println!("\n{ADDRESSES_PREFIX}{} {}", ledger.get_addresses().submission, ledger.get_addresses().feed);
    std::process::exit(ledger.run_until_signal().is_err().into())
}

impl Harness {
    fn new(test_name: &'static str) -> Self {
        if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
            run_child(Path::new(&directory));
        }
        let root = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let data_directory = root.path().join("data");
        let shim = Shim::create(&data_directory, &root.path().join("shim")).unwrap();
        Self { test_name, shim, data_directory, _root: root }
    }

    fn start_process(&self) -> LedgerProcess {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", self.test_name, "--nocapture"]).env(DIRECTORY_VARIABLE, &self.data_directory);
        self.shim.configure_command(&mut command);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let line = lines.find(|line| line.starts_with(ADDRESSES_PREFIX)).expect("the ledger did not start");
        let (submission, feed) = line[ADDRESSES_PREFIX.len()..].split_once(' ').unwrap();
        let addresses = LedgerAddresses { submission: submission.parse().unwrap(), feed: feed.parse().unwrap() };
        LedgerProcess { child, client: RemoteLedger::connect(addresses, SENDER_INDEX).unwrap() }
    }
}

impl LedgerProcess {
    fn read_newest_slot(&self) -> Slot {
        match self.client.subscribe_state(TIMEOUT).unwrap().nth(4) {
            Some(Ok(StateMessage::Update(update))) => update.slot,
            _ => panic!("expected a snapshot and four updates"),
        }
    }

    fn send_transaction(&self, index: u64, reference_slot: Slot) {
        let bytes = &create_transaction(index, reference_slot);
        self.client.send_transactions(&[Submission { tag: create_key(index), bytes, deadline_us: 0 }], &|| 0);
    }

    fn collect_landings(&self, landings: &mut BTreeMap<IntentKey, Slot>) {
        let mut handle_reply = |reply| {
            if let LedgerReply::Receipt(receipt) = reply
                && let Verdict::Accepted { slot } = receipt.verdict
            {
                landings.insert(receipt.tag, slot);
            }
        };
        self.client.receive_receipts(RECEIPT_TIMEOUT, &mut handle_reply);
    }
}

#[test]
fn power_loss_changes_no_receipt_and_no_published_block() {
    let harness = Harness::new("disk_faults::power_loss_changes_no_receipt_and_no_published_block");
    let (mut landings, mut published_blocks, mut indexes) = (BTreeMap::new(), Vec::new(), 0..);
    for round in 0..6 {
        let mut process = harness.start_process();
        // A slow sync widens the interval in which a premature receipt or block would be lost.
        harness.shim.set_faults(ShimFaults { sync_delay: Duration::from_millis(round), ..ShimFaults::default() });
        let blocks = process.client.subscribe_blocks(INITIAL_SLOT, TIMEOUT).unwrap();
        let follower = std::thread::spawn(|| blocks.map_while(Result::ok).collect::<Vec<_>>());
        let (expected_count, started_at) = (landings.len() + 200, Instant::now());
        while landings.len() < expected_count {
            assert!(started_at.elapsed() < TIMEOUT, "landing_count={}", landings.len());
            let reference_slot = process.read_newest_slot();
            indexes.by_ref().take(5).for_each(|index| process.send_transaction(index, reference_slot));
            process.collect_landings(&mut landings);
        }
        process.child.kill().and_then(|()| process.child.wait()).unwrap();
        process.collect_landings(&mut landings);
        published_blocks.extend(follower.join().unwrap());
        harness.shim.drop_unsynced_changes().unwrap();
        harness.shim.set_faults(ShimFaults::default());
    }

    let process = harness.start_process();
    let last_slot = process.read_newest_slot() + 1;
    let blocks = process.client.subscribe_blocks(0, TIMEOUT).unwrap().map(Result::unwrap);
    let blocks: Vec<_> = blocks.take(last_slot as usize + 1).collect();
    for block in published_blocks {
        assert_eq!(blocks.get(block.slot as usize), Some(&block));
    }
    for (key, slot) in landings {
        let transactions = &blocks[slot as usize].transactions;
        assert!(transactions.iter().any(|entry| entry.intent_key == Some(key)), "lost: key={key}, slot={slot}");
    }
}

#[test]
fn failed_log_write_stops_the_ledger_without_a_receipt() {
    let harness = Harness::new("disk_faults::failed_log_write_stops_the_ledger_without_a_receipt");
    let mut process = harness.start_process();
    let reference_slot = process.read_newest_slot();
    harness.shim.set_faults(ShimFaults { is_disk_full: true, ..ShimFaults::default() });
    process.send_transaction(0, reference_slot);
    assert_eq!(process.child.wait().unwrap().code(), Some(1));
    let mut landings = BTreeMap::new();
    (0..2).for_each(|_| process.collect_landings(&mut landings));
    assert!(landings.is_empty());
}
