//! The log's replay, its group commit, and the checkpoints that truncate it.

use std::collections::VecDeque;

use quorate_protocol::wire::LogRecord;
use quorate_protocol::{ExecutorIndex, LogSequence, Progress, Shard, Slot, UnfinishedIntent};

use super::{Disk, Input, Process};
use crate::environment::Environment;
use crate::history::SyncedVote;

pub(crate) enum DurabilityInput {
    LogSynced { mark: u64 },
    CheckpointTimer,
    CheckpointStoreSynced { mark: u64, outcome_count: usize },
}

#[derive(Default)]
pub(super) struct Durability {
    /// When the sync in progress began.
    sync_started_us: Option<u64>,
    /// The log mark after each unsynced progress record, and the coordinator's sequence for it.
    progress_marks: VecDeque<(u64, LogSequence)>,
    /// The mark of the last complete checkpoint.
    checkpoint_mark: u64,
    /// The progress sequence that completes a checkpoint, and that checkpoint's mark and retention floor.
    pending_checkpoint: Option<(LogSequence, u64, Slot)>,
}

impl Durability {
    pub fn get_backlog_us(&self, now_us: u64) -> u64 {
        self.sync_started_us.map_or(0, |started_us| now_us - started_us)
    }
}

pub(super) struct Replay {
    pub progress: Progress,
    pub initial_outcome_count: u64,
    pub unfinished: Vec<UnfinishedIntent>,
}

/// Opens `disk`, which syncs whatever survived the crash.
pub(super) fn replay_log(environment: &mut Environment, index: ExecutorIndex, disk: &mut Disk) -> Replay {
    let (mark, outcome_count) = (disk.log.get_mark(), disk.store.outcomes.len());
    sync_log(environment, index, disk, mark);
    sync_store(environment, index, disk, outcome_count);
    let mut replay = Replay {
        progress: if disk.is_formatted { Progress::from_init() } else { Progress::default() },
        initial_outcome_count: outcome_count as u64,
        unfinished: Vec::new(),
    };
    let mut outcomes = Vec::new();
    for record in disk.log.read_records() {
        match record {
            LogRecord::Intent { key, deadline_ms, record } => {
                replay.unfinished.push(UnfinishedIntent::from_record(key, deadline_ms, &record));
            }
            LogRecord::Outcome(outcome) => outcomes.push(outcome),
            LogRecord::Progress(progress) => replay.progress = *progress,
        }
    }
    if replay.initial_outcome_count < replay.progress.outcome_count {
        disk.discard_log();
        replay.progress = Progress::default();
    }
    outcomes.into_iter().for_each(|outcome| _ = disk.store.insert_outcome(outcome));
    replay
}

fn sync_log(environment: &mut Environment, index: ExecutorIndex, disk: &mut Disk, mark: u64) {
    for record in disk.log.sync_through(mark) {
        match record {
            LogRecord::Intent { key, record, .. } => {
                let time_us = environment.now_us;
                let votes = record.ballots.iter().enumerate().filter_map(|(round, ballot)| {
                    Some(SyncedVote { voter: index, round, digest: ballot.as_ref()?.version.digest, time_us })
                });
                environment.history.get_intent_mut(key).votes.extend(votes);
            }
            LogRecord::Outcome(outcome) => environment.history.record_outcome(index, &outcome),
            LogRecord::Progress(_) => {}
        }
    }
}

pub(super) fn sync_store(environment: &mut Environment, index: ExecutorIndex, disk: &mut Disk, outcome_count: usize) {
    for outcome in disk.store.sync_through(outcome_count) {
        environment.history.record_outcome(index, outcome);
    }
}

impl Process {
    pub(super) fn append_progress(&mut self, sequence: LogSequence, progress: Box<Progress>) {
        let mark = self.resources.borrow_mut().disk.log.append_record(&LogRecord::Progress(progress));
        self.durability.progress_marks.push_back((mark, sequence));
    }

    pub(super) fn start_log_sync(&mut self, environment: &mut Environment) {
        let log = &self.resources.borrow().disk.log;
        if self.durability.sync_started_us.is_none() && !log.is_synced() {
            self.durability.sync_started_us = Some(environment.now_us);
            let (delay_us, input) =
                (environment.draw_sync_us(self.index), DurabilityInput::LogSynced { mark: log.get_mark() });
            self.schedule_input(environment, delay_us, Input::Durability(input));
        }
    }

    pub(super) fn schedule_checkpoint(&self, environment: &mut Environment) {
        let delay_us = environment.settings.checkpoint_interval_us;
        self.schedule_input(environment, delay_us, Input::Durability(DurabilityInput::CheckpointTimer));
    }

    pub(super) fn handle_durability_input(&mut self, environment: &mut Environment, input: DurabilityInput) {
        if environment.conditions[self.index].is_disk_full {
            self.has_exited = true;
            return;
        }
        match input {
            DurabilityInput::LogSynced { mark } => self.handle_log_synced(environment, mark),
            DurabilityInput::CheckpointTimer => {
                let mark = self.resources.borrow().disk.log.get_mark();
                self.shards.iter_mut().for_each(Shard::start_log_epoch);
                let outcome_count = self.resources.borrow().disk.store.outcomes.len();
                let input = Input::Durability(DurabilityInput::CheckpointStoreSynced { mark, outcome_count });
                let delay_us = environment.draw_sync_us(self.index);
                self.schedule_input(environment, delay_us, input);
            }
            DurabilityInput::CheckpointStoreSynced { mark, outcome_count } => {
                sync_store(environment, self.index, &mut self.resources.borrow_mut().disk, outcome_count);
                self.advance_coordinator(environment);
                let followed_slot = self.coordinator.get_progress().followed_slot;
                self.coordinator.raise_retention_floor(
                    environment.settings.retention_slots.map_or(0, |count| followed_slot.saturating_sub(count)),
                );
                let floor = self.coordinator.get_progress().retention_floor;
                self.durability.pending_checkpoint = Some((self.coordinator.append_progress(), mark, floor));
            }
        }
    }

    fn handle_log_synced(&mut self, environment: &mut Environment, mark: u64) {
        self.durability.sync_started_us = None;
        sync_log(environment, self.index, &mut self.resources.borrow_mut().disk, mark);
        self.shards.iter_mut().for_each(|shard| shard.handle_synced(mark));
        while let Some((_, sequence)) = self.durability.progress_marks.pop_front_if(|entry| entry.0 <= mark) {
            self.coordinator.handle_synced(sequence);
            self.serve_synced_requests(environment, sequence);
            if let Some((_, checkpoint_mark, floor)) =
                self.durability.pending_checkpoint.take_if(|entry| entry.0 <= sequence)
            {
                let previous_mark = std::mem::replace(&mut self.durability.checkpoint_mark, checkpoint_mark);
                if previous_mark > 0 {
                    self.resources.borrow_mut().disk.log.truncate_before(previous_mark);
                }
                self.resources.borrow_mut().disk.store.apply_retention(floor);
                self.schedule_checkpoint(environment);
            }
        }
    }
}
