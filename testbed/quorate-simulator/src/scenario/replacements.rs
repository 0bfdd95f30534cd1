//! Replaces machines during a scenario's other faults.

use quorate_types::ExecutorSet;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Scenario;
use super::generator::choose;
use crate::{FaultKind, MS, SECOND};

impl Scenario {
    /// A replacement does not happen if the fault model or the check of `quorate replace` forbids it at its time.
    pub fn add_replacements(&mut self) {
        let random = &mut ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(24));
        let times_us = Vec::from_iter(self.steps.iter().map(|&(time_us, _)| time_us));
        let all = self.settings.topology.get_all_executors();
        for _ in 0..random.random_range(1..=5) {
            let start_us = choose(random, &times_us).saturating_sub(random.random_range(0..100 * MS));
            let target = random.random_range(0..all.len());
            // An interrupted command has reached few executors, or none.
            let subset = ExecutorSet(random.random()) & all;
            let informed = choose(random, &[all, all, subset, ExecutorSet::EMPTY]);
            let old_machine_us = choose(random, &[0, 300 * MS, 2 * SECOND, 8 * SECOND]);
            self.add_fault(start_us, old_machine_us, FaultKind::Replace { informed }.with_targets([target]));
            if random.random_bool(0.3) {
                self.add_fault(start_us, random.random_range(0..3 * SECOND), FaultKind::Kill.with_targets([target]));
            }
        }
    }
}
