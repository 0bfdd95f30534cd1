//! The receiver's classification of loss.
//!
//! Duplicates repair random loss, and worsen the loss at a full queue or a policer. The two differ in what happens to
//! the copy of a lost datagram: under random loss it arrives as often as any other copy.

use super::window::LossSample;
use crate::wire::LossState;

/// A link is clean again after this many datagrams without a loss. At 1% loss, that happens with probability 1e-13.
const CLEAN_DATAGRAM_COUNT: u64 = 3000;
/// Loss is judged once independent loss would have led to this many repairs. It is correlated if half are missing.
const MIN_EXPECTED_REPAIR_COUNT: f64 = 16.0;

#[derive(Default)]
pub struct LossDetector {
    state: LossState,
    clean_count: u64,
    expected_repair_count: f64,
    repair_count: u64,
}

impl LossDetector {
    pub fn get_state(&self) -> LossState {
        self.state
    }

    /// A verdict of [`LossState::Correlated`] lasts until the next sample.
    pub fn add_sample(&mut self, sample: LossSample) {
        self.clean_count = if sample.lost_count == 0 { self.clean_count + sample.sequence_count } else { 0 };
        if self.clean_count >= CLEAN_DATAGRAM_COUNT {
            (self.state, self.expected_repair_count, self.repair_count) = (LossState::Clean, 0.0, 0);
        } else if sample.lost_count > 0 || self.state == LossState::Correlated {
            self.state = LossState::Random;
        }
        self.expected_repair_count +=
            (sample.lost_count * sample.copy_count) as f64 / sample.sequence_count.max(1) as f64;
        self.repair_count += sample.repaired_count;
        if self.expected_repair_count >= MIN_EXPECTED_REPAIR_COUNT {
            if (self.repair_count as f64) < self.expected_repair_count / 2.0 {
                self.state = LossState::Correlated;
            }
            (self.expected_repair_count, self.repair_count) = (0.0, 0);
        }
    }
}
