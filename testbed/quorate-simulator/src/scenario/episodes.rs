//! Sequences of faults that independent draws would seldom produce. The generator adds its other faults on top.

use quorate_types::{ExecutorSet, TokenId};
use rand::Rng;

use super::Scenario;
use super::generator::{Generator, choose};
use crate::{FaultKind, Pin, RollbackScope, SECOND, SharedFallback, Trigger};

/// No other trigger of a scenario has a number from here on.
const CAPPED_INTENT_NUMBER: u64 = 1 << 20;

impl Generator {
    /// Adds many intents of `token`, half of them from two bots, while changing minorities miss the messages about them.
    /// Returns about what they transfer.
    pub(super) fn add_capped_load(&mut self, scenario: &mut Scenario, token: TokenId) -> u64 {
        let intent_count = self.random.random_range(10..50);
        for intent_number in (CAPPED_INTENT_NUMBER..).take(intent_count as usize) {
            let (time_us, window_ms) = (self.draw_time_us(), choose(&mut self.random, &[300, 1_000]));
            for bot_index in 0..self.random.random_range(1..=2) {
                let trigger = Trigger {
                    pin: if bot_index == 0 { Pin::Default(0) } else { Pin::First { is_unchanged: true } },
                    window_ms,
                    token: Some(token),
                    executors: Some(self.draw_executors(1)),
                    ..Trigger::new(intent_number, 0)
                };
                scenario.add_trigger(time_us + bot_index * self.random.random_range(0..self.scale_us), trigger);
            }
        }
        for _ in 0..self.random.random_range(0..6) {
            let loss = FaultKind::MessageLoss { peers: self.draw_executors(self.executor_count / 2) };
            let (senders, start_us) = (self.draw_executors(self.executor_count / 2 + 1), self.draw_time_us());
            scenario.add_fault(start_us, self.draw_duration_us(SECOND), loss.with_targets(senders.iter()));
        }
        2 * intent_count
    }

    fn get_all_executors(&self) -> ExecutorSet {
        ExecutorSet::from_count(self.executor_count)
    }

    fn draw_member(&mut self, executors: ExecutorSet) -> usize {
        choose(&mut self.random, &Vec::from_iter(executors.iter()))
    }

    /// Adds and retires the second fee payer twice. Each executor reloads its configuration at another time.
    pub(super) fn add_rotations(&mut self, scenario: &mut Scenario) {
        let mut times_us = [0; 4].map(|_| self.random.random_range(0..self.duration_us));
        times_us.sort_unstable();
        let periods_us = [(times_us[0] / 2, times_us[1]), (times_us[2], times_us[3] + self.duration_us / 4)];
        let max_delay_us = self.draw_duration_us(SECOND);
        for index in 0..self.executor_count {
            for (start_us, end_us) in periods_us {
                let (delay_us, fault) = (self.random.random_range(0..=max_delay_us), FaultKind::SecondFeePayer);
                scenario.add_fault(start_us + delay_us, end_us - start_us, fault.with_targets([index]));
            }
        }
    }

    /// Stops some executors while their votes may wait for slow disks. One of them then loses its disk.
    pub(super) fn add_stop(&mut self, scenario: &mut Scenario) {
        let count = choose(&mut self.random, &[self.executor_count / 2, self.executor_count / 2 + 1]);
        let (stopped, start_us) = (self.draw_executors(count), self.draw_time_us());
        let slow_disk = FaultKind::SlowDisk { delay_us: self.draw_duration_us(SECOND) };
        scenario.add_fault(0, start_us + 1, slow_disk.with_targets(stopped.iter()));
        scenario.add_fault(start_us, 2 * self.duration_us, FaultKind::EmergencyStop.with_targets(stopped.iter()));
        // With a running executor down, a quorum needs a stopped one.
        let down = self.draw_member(self.get_all_executors() - stopped);
        let down_us = choose(&mut self.random, &[0, start_us + SECOND / 2]);
        scenario.add_fault(0, down_us, FaultKind::Kill.with_targets([down]));
        let rollback = FaultKind::Rollback { snapshot_index: 0, scope: RollbackScope::Everything };
        let loss = choose(&mut self.random, &[FaultKind::Wipe, rollback]).with_targets([self.draw_member(stopped)]);
        let loss_us = start_us + self.random.random_range(0..3 * self.scale_us);
        scenario.add_fault(loss_us, 0, loss);
        self.restart_times_us.push(loss_us);
    }

    /// Leaves `omitting` as the only executors with recent blocks, without receipts, and restarts one of the others.
    pub(super) fn add_omissions(&mut self, scenario: &mut Scenario, omitting: ExecutorSet) {
        let (all, duration_us) = (self.get_all_executors(), 2 * self.duration_us + 2 * self.recovery_us);
        let receipt_loss = FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 };
        let delay_us = self.random.random_range(0..duration_us);
        let block_lag = FaultKind::BlockLag { delay_us };
        scenario.add_fault(0, duration_us, FaultKind::OmittedLandings.with_targets(omitting.iter()));
        scenario.add_fault(0, duration_us, receipt_loss.with_targets(all.iter()));
        scenario.add_fault(0, duration_us, block_lag.with_targets((all - omitting).iter()));
        let restart = choose(&mut self.random, &[FaultKind::Kill, FaultKind::Wipe]);
        scenario.add_fault(self.draw_time_us(), 0, restart.with_targets([self.draw_member(all - omitting)]));
        // In half of the runs the others also lack their blocks, so that a shared fallback is the third witness.
        let has_bit = |index: u32| delay_us >> index & 1 == 1;
        if has_bit(0) {
            let followers = omitting.filter(|index| has_bit(1) && has_bit(4 + index as u32));
            let (invents_landings, invents_records) = (has_bit(2), has_bit(2) && has_bit(3));
            let fallback = FaultKind::SharedFallback(SharedFallback { followers, invents_landings, invents_records });
            scenario.add_fault(0, duration_us, fallback.with_targets(all.iter()));
            scenario.add_fault(0, duration_us, FaultKind::MissingBlocks.with_targets((all - omitting).iter()));
        }
    }
}
