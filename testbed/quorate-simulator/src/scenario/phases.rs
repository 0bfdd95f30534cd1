//! Long scenarios, in which members leave and join, two-peer starts end, and clones outlast the fence.
//!
//! Each phase hides a minority for long enough to remove it, and then rolls back, wipes or clones disks beside what is left.
//! Its triggers repeat the ids of earlier phases, so a forgotten landing, refusal or stop shows.

use quorate_types::ExecutorSet;
use rand::Rng;

use super::generator::{Generator, choose};
use super::{Scenario, Step};
use crate::{ActionKind, FaultKind, MS, Pin, RollbackScope, SECOND, Trigger};

/// A member is removed after 2 s.
const REMOVAL_US: u64 = 2_500 * MS;
const TRIGGER_COUNT: u64 = 8;

impl Generator {
    fn draw_minority(&mut self) -> ExecutorSet {
        let max_count = self.executor_count / 2;
        let count = choose(&mut self.random, &[0, 1, max_count, max_count, max_count, max_count]);
        self.draw_executors(count)
    }

    pub(super) fn add_phases(&mut self, scenario: &mut Scenario) {
        let (settings, all) = (&scenario.settings, ExecutorSet::from_count(self.executor_count));
        let wait_slots = settings.create_cluster(0).settings.fence_slots + settings.lifetime_slots + 4;
        let finality_slots = settings.chain.map_or(0, |chain| chain.finality_block_count);
        let phase_us = REMOVAL_US + (wait_slots + finality_slots) * settings.slot_us + 6 * self.scale_us;
        let phase_count = self.random.random_range(2..=4);
        let omitting = if self.random.random_bool(0.3) { self.draw_minority() } else { ExecutorSet::EMPTY };
        scenario.add_fault(0, phase_count * phase_us, FaultKind::OmittedLandings.with_targets(omitting.iter()));
        let mut hidden = ExecutorSet::EMPTY;
        for phase in 0..phase_count {
            let start_us = phase * phase_us;
            scenario.steps.push((start_us + self.draw_duration_us(phase_us / 2), Step::TakeSnapshot));
            // Those who missed the last phase often meet the stale disks, without those who know better.
            let previous = std::mem::replace(&mut hidden, self.draw_minority());
            while phase > 0 && !(hidden & previous).is_empty() && self.random.random_bool(0.9) {
                hidden = self.draw_minority();
            }
            self.add_disk_faults(scenario, phase, phase_us, hidden | previous);
            let kind = match self.random.random_range(0..4) {
                0 => FaultKind::Kill,
                _ => FaultKind::LinkPartition { peers: all - hidden },
            };
            if !self.add_split(scenario, start_us, phase_us, hidden) {
                scenario.add_fault(start_us, phase_us, kind.with_targets(hidden.iter()));
            }
            match self.random.random_range(0..10) {
                0 => scenario.add_fault(
                    start_us + 1,
                    2 * phase_us,
                    FaultKind::EmergencyStop.with_targets((all - hidden).iter()),
                ),
                1..4 => scenario.add_fault(
                    start_us,
                    phase_us,
                    FaultKind::FailedSend { fraction: 0.9 }.with_targets(all.iter()),
                ),
                4 => self.add_gray_faults(scenario, start_us, phase_us),
                _ => {}
            }
            self.add_phase_triggers(scenario, phase, phase_us);
        }
    }

    fn add_disk_faults(&mut self, scenario: &mut Scenario, phase: u64, phase_us: u64, avoided: ExecutorSet) {
        let all = ExecutorSet::from_count(self.executor_count);
        let targets = if self.random.random_bool(0.6) { all - avoided } else { self.draw_minority() };
        for target in targets.iter().filter(|_| phase > 0) {
            let snapshot_index = self.random.random_range(0..phase as usize);
            let rollback = FaultKind::Rollback { snapshot_index, scope: RollbackScope::Everything };
            let kind = choose(&mut self.random, &[rollback, rollback, rollback, FaultKind::Wipe, FaultKind::Kill]);
            let start_us = phase * phase_us + choose(&mut self.random, &[0, 1]) * self.draw_duration_us(phase_us);
            scenario.add_fault(start_us, 0, kind.with_targets([target]));
        }
    }

    /// Sometimes gives `hidden` a clone with which it forms a quorum. Returns whether it has.
    fn add_split(&mut self, scenario: &mut Scenario, start_us: u64, phase_us: u64, hidden: ExecutorSet) -> bool {
        if hidden.len() < self.executor_count / 2 || self.random.random_bool(0.6) {
            return false;
        }
        let others = ExecutorSet::from_count(self.executor_count) - hidden;
        let original = choose(&mut self.random, &Vec::from_iter(others.iter()));
        let original_peers = others - ExecutorSet::from_index(original);
        let partition = FaultKind::LinkPartition { peers: original_peers };
        scenario.add_fault(start_us, phase_us, partition.with_targets(hidden.iter()));
        let clone_us = self.draw_duration_us(REMOVAL_US);
        scenario.add_fault(
            start_us + clone_us,
            phase_us - clone_us,
            FaultKind::Clone { peers: hidden }.with_targets([original]),
        );
        // Only the fence then stops the original's side.
        if self.random.random_bool(0.5) {
            let (lag, omission) = (FaultKind::BlockLag { delay_us: phase_us }, FaultKind::OmittedLandings);
            scenario.add_fault(start_us, phase_us, lag.with_targets(original_peers.iter()));
            let is_only_omission =
                scenario.faults.iter().all(|fault| fault.kind != omission || fault.targets.is_empty());
            scenario.add_fault(start_us, phase_us, omission.with_targets(is_only_omission.then_some(original)));
        }
        true
    }

    fn add_gray_faults(&mut self, scenario: &mut Scenario, start_us: u64, phase_us: u64) {
        for _ in 0..4 {
            let (delay_us, peers) = (self.draw_duration_us(2 * SECOND), self.draw_minority());
            let kinds = [
                FaultKind::Pause,
                FaultKind::LedgerPartition,
                FaultKind::UnfundedRecordPayer,
                FaultKind::BlockLag { delay_us },
                FaultKind::LedgerDelay { delay_us },
                FaultKind::SlowDisk { delay_us: delay_us / 4 },
                FaultKind::MessageDelay { peers, delay_us },
                FaultKind::PacketLoss { fraction: 0.3 },
            ];
            let fault = choose(&mut self.random, &kinds).with_targets(self.draw_minority().iter());
            let offset_us = self.random.random_range(0..phase_us);
            scenario.add_fault(start_us + offset_us, self.random.random_range(0..phase_us), fault);
        }
    }

    /// Fires new ids early in the phase, and any ids with other actions at other executors until its end.
    fn add_phase_triggers(&mut self, scenario: &mut Scenario, phase: u64, phase_us: u64) {
        let end_number = (phase + 1) * TRIGGER_COUNT;
        for index in 0..4 * TRIGGER_COUNT {
            let (intent_number, offset_us) = match index < TRIGGER_COUNT / 2 {
                true => (phase * TRIGGER_COUNT + index, self.draw_duration_us(phase_us / 2)),
                false => (self.random.random_range(0..end_number), phase_us - self.random.random_range(1..REMOVAL_US)),
            };
            let action = choose(
                &mut self.random,
                &[ActionKind::Liquidation, ActionKind::Instructions, ActionKind::HealthyLiquidation],
            );
            let executors = Some(self.draw_executors(1));
            let trigger = Trigger {
                action,
                executors,
                pin: Pin::Default(0),
                window_ms: 1000,
                ..self.draw_trigger(intent_number)
            };
            self.trigger_times_us.push(phase * phase_us + offset_us);
            scenario.add_trigger(phase * phase_us + offset_us, trigger);
        }
    }
}
