//! Every executor's part: it reports what it has, writes the united state, and installs it on command.

use std::collections::BTreeSet;

use super::blocks::{BlockReader, scan_blocks};
use super::channel::{Channel, Command, Digest, Report, ScanPlan, UnitedState, send_items};
use super::installation::Installation;
use super::released::{Identity, read_directory, read_local_state};
use super::sorter::{RUN_LENGTH, Sorter};
use super::target::write_directory;

pub struct Participant<'a> {
    pub installation: &'a Installation,
    pub identity: &'a Identity,
    pub ledger: &'a dyn BlockReader,
    /// Format 1 does not store its fee payers.
    pub configured_fee_payers: BTreeSet<[u8; 32]>,
}

impl Participant<'_> {
    /// Follows the coordinator's commands until the new directory is installed.
    pub fn serve_coordinator(&self, channel: &mut Channel) -> anyhow::Result<()> {
        loop {
            match channel.receive_message()? {
                Command::Prepare => {
                    let digest = self.prepare_directory(channel)?;
                    channel.send_message(&digest)?;
                }
                Command::Commit(digest) => {
                    let is_installed = self.installation.commit(digest)?;
                    let result = channel.send_message(&is_installed);
                    // A coordinator that misses the reply finds this executor running.
                    if is_installed {
                        return Ok(());
                    }
                    result?;
                }
            }
        }
    }

    fn prepare_directory(&self, channel: &mut Channel) -> anyhow::Result<Digest> {
        let data_dir = self.installation.get_data_dir();
        let target_directory = self.installation.begin_preparation()?;
        let mut sorter = Sorter::new(self.installation.get_work_directory(), RUN_LENGTH)?;
        tracing::info!("migration: reading the data of the earlier release");
        let mut disk = read_directory(data_dir, self.identity, |copy| sorter.add_item(copy))?;
        if let Some(damage) = &disk.damage {
            tracing::warn!("migration: {damage}, so the other executors' copies must replace them");
        }
        disk.fee_payers.extend(&self.configured_fee_payers);
        let (genesis_hash, newest_slot) = self.ledger.read_head()?;
        channel.send_message(&Report { disk, genesis_hash, newest_slot })?;

        let plan: ScanPlan = channel.receive_message()?;
        tracing::info!(slots = ?plan.slots, "migration: reading the blocks until every signed transaction has expired");
        channel.send_message(&scan_blocks(self.ledger, &plan, |copy| sorter.add_item(copy))?)?;
        tracing::info!("migration: uniting the outcomes of all executors");
        send_items(std::slice::from_mut(channel), sorter.iter_sorted()?)?;
        drop(sorter);

        let state: UnitedState = channel.receive_message()?;
        tracing::info!("migration: writing the new outcome store");
        let (local_state, outcomes) = (read_local_state(data_dir)?, channel.receive_batches());
        let digest = write_directory(&target_directory, self.identity, &state, local_state, outcomes)?;
        self.installation.end_preparation(digest)?;
        Ok(digest)
    }
}
