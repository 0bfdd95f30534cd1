//! The first executor's part: it unites what the participants have, and decides the commit.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use itertools::Itertools;
use quorate_types::{ExecutorIndex, Slot};

use super::channel::{
    Channel, Command, Digest, Report, ScanPlan, ScanResult, UnitedState, broadcast_message, send_items,
};
use super::copy::OutcomeCopy;
use super::merge::{Merger, UnitedOutcome};
use super::released::DiskSummary;
use super::sorter::{RUN_LENGTH, Sorter, merge_sorted};

pub struct Coordinator<'a> {
    pub work_directory: &'a Path,
    pub lifetime_slots: Slot,
    pub period_s: u64,
    /// Those with a cap.
    pub budgets: &'a [quorate_types::Budget],
}

impl Coordinator<'_> {
    /// `channels` has one entry per executor. Returns the digest of the directories that all have prepared.
    pub fn prepare_all(&self, channels: &mut [Channel]) -> anyhow::Result<Digest> {
        let names = Vec::from_iter(channels.iter().map(|channel| channel.peer_name.clone()));
        broadcast_message(channels, &Command::Prepare)?;
        let reports: Vec<Report> = channels.iter_mut().map(Channel::receive_message).try_collect()?;
        let genesis_hash = find_genesis_hash(&reports, &names)?;
        let plan = self.create_scan_plan(&reports, &names)?;
        broadcast_message(channels, &plan)?;
        let results: Vec<ScanResult> = channels.iter_mut().map(Channel::receive_message).try_collect()?;
        let failures = results.iter().map(|result| result.as_ref().err());
        check_quorum(failures, &names).context("too few executors could read the ledger's blocks")?;
        let end_time_ms = *results.iter().flatten().max().expect("a quorum has read the blocks");

        let disks = Vec::from_iter(reports.into_iter().map(|report| report.disk));
        let period_start_s = end_time_ms / 1000 / self.period_s * self.period_s;
        let mut merger = Merger::new(&disks, end_time_ms, period_start_s);
        let mut sorter = self.unite_outcomes(channels, &mut merger)?;
        let state = UnitedState {
            genesis_hash,
            scanned_slots: plan.slots,
            end_time_ms,
            retention_floor: disks.iter().map(|disk| disk.retention_floor).max().unwrap_or(0),
            is_stopped: disks.iter().any(|disk| disk.is_stopped),
            names: disks.iter().flat_map(|disk| disk.names.iter().cloned()).collect(),
            period_start_s,
            sums: merger
                .list_largest_sums()
                .into_iter()
                .filter(|&(budget, _)| self.budgets.contains(&super::target::convert_budget(budget)))
                .collect(),
            foreign_keys: merger.foreign_keys,
        };
        broadcast_message(channels, &state)?;
        send_items(channels, sorter.iter_sorted()?.map_ok(|united| united.outcome))?;
        let digests: Vec<Digest> = channels.iter_mut().map(Channel::receive_message).try_collect()?;
        ensure!(digests.iter().all_equal(), "the new stores of {names:?} differ: digests={digests:x?}");
        Ok(digests[0])
    }

    fn create_scan_plan(&self, reports: &[Report], names: &[String]) -> anyhow::Result<ScanPlan> {
        let disks = || reports.iter().map(|report| &report.disk);
        // A quorum has synced each outcome that a client got, so one of any quorum of intact disks has it.
        check_quorum(disks().map(|disk| disk.damage.as_ref()), names).context(
            "too few data directories are intact; run the earlier release until it has repaired them, and migrate again",
        )?;
        // Only a minority's ledger nodes may have omitted a landing.
        let followed_slots = disks().filter(|disk| disk.damage.is_none()).map(|disk| disk.followed_slot);
        let followed_slot = followed_slots.sorted().nth_back(names.len() / 2).expect("a quorum of disks is intact");
        // No pin is newer than the slot that its voters' ledger nodes report after all executors have stopped.
        let get_expiry_slot =
            |report: &Report| report.disk.max_expiry_slot.max(report.newest_slot + self.lifetime_slots);
        let expiry_slot = reports.iter().map(get_expiry_slot).max().unwrap_or(0);
        let has_genesis_hash = disks().any(|disk| disk.genesis_hash.is_some());
        Ok(ScanPlan {
            slots: followed_slot + 1..=expiry_slot.max(followed_slot + 1),
            fee_payers: disks().flat_map(|disk| disk.fee_payers.iter().copied()).collect(),
            expected_landing: disks().filter_map(|disk| disk.newest_landing).max().filter(|_| !has_genesis_hash),
        })
    }

    fn unite_outcomes(&self, channels: &mut [Channel], merger: &mut Merger) -> anyhow::Result<Sorter<UnitedOutcome>> {
        let mut sorter = Sorter::new(self.work_directory, RUN_LENGTH)?;
        let mut add_outcome = |copies: &mut Vec<(OutcomeCopy, ExecutorIndex)>| {
            let united = if copies.is_empty() { None } else { merger.merge_copies(copies) };
            copies.clear();
            united.map_or(Ok(()), |united| sorter.add_item(united))
        };
        let sequences = channels.iter_mut().enumerate().map(|(executor_index, channel)| {
            channel.receive_batches::<OutcomeCopy>().flatten_ok().map_ok(move |copy| (copy, executor_index))
        });
        let mut copies: Vec<(OutcomeCopy, ExecutorIndex)> = Vec::new();
        for entry in merge_sorted(sequences) {
            let (copy, executor_index) = entry?;
            if let Some((previous, _)) = copies.last().filter(|(previous, _)| previous.outcome.key != copy.outcome.key)
            {
                assert!(previous.outcome.key < copy.outcome.key, "unsorted copies: executor_index={executor_index}");
                add_outcome(&mut copies)?;
            }
            copies.push((copy, executor_index));
        }
        add_outcome(&mut copies)?;
        Ok(sorter)
    }
}

/// Tells a participant to install its prepared directory. Returns false if the earlier release has run there since the
/// preparation, which voids that.
pub fn commit_participant(channel: &mut Channel, digest: Digest) -> anyhow::Result<bool> {
    channel.send_message(&Command::Commit(digest))?;
    channel.receive_message()
}

fn find_genesis_hash(reports: &[Report], names: &[String]) -> anyhow::Result<[u8; 32]> {
    let genesis_hash = reports[0].genesis_hash;
    for (Report { disk: DiskSummary { genesis_hash: stored_hash, .. }, genesis_hash: node_hash, .. }, name) in
        reports.iter().zip(names)
    {
        for (source, hash) in [("ledger", Some(*node_hash)), ("data directory", *stored_hash)] {
            if let Some(hash) = hash.filter(|&hash| hash != genesis_hash) {
                let [actual, expected] = [hash, genesis_hash].map(|hash| bs58::encode(hash).into_string());
                bail!(
                    "the {source} of {name} has the genesis hash {actual}, but the ledger of {} has {expected}",
                    names[0]
                );
            }
        }
    }
    Ok(genesis_hash)
}

/// Fails unless a majority of the executors has no failure.
fn check_quorum<'a>(failures: impl Iterator<Item = Option<&'a String>>, names: &[String]) -> anyhow::Result<()> {
    let describe_failure = |(failure, name): (Option<&String>, _)| Some(format!("{name}: {}", failure?));
    let failures = Vec::from_iter(failures.zip(names).filter_map(describe_failure));
    ensure!(failures.len() <= names.len() / 2, "{}", failures.join("; "));
    Ok(())
}
