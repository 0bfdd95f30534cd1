//! Gives a scenario's cap short periods and other documents, and loses one disk after another under a steady load.

use quorate_types::ExecutorSet;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::choose;
use super::{Scenario, Step};
use crate::caps::MAX_SHORT_PERIOD_S;
use crate::{CapSettings, FaultKind, MS, SECOND, Trigger};

/// No other trigger of a scenario has a number from here on, apart from the siblings in batches.
const STEADY_INTENT_NUMBER: u64 = 1 << 21;
const STEADY_INTENT_COUNT: u64 = 80;

fn draw_cap(random: &mut ChaCha8Rng, cap: CapSettings) -> CapSettings {
    let maximum = cap.maximum * choose(random, &[1, 1, 2, 10]);
    CapSettings { maximum, period_s: random.random_range(1..=MAX_SHORT_PERIOD_S), ..cap }
}

impl Scenario {
    /// Does nothing without a cap.
    pub fn add_cap_changes(&mut self) {
        let Some(cap) = self.settings.cap else { return };
        let random = &mut ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(16));
        let executor_count = self.settings.topology.get_executor_count();
        let duration_us = if random.random_bool(0.7) { self.add_successive_wipes(random) } else { 4 * SECOND };
        for index in 0..STEADY_INTENT_COUNT {
            let executors = Some(ExecutorSet::from_index(random.random_range(0..executor_count)));
            let token = cap.token.or(Some(quorate_types::TokenId::from_name("other")));
            let trigger = Trigger { token, executors, ..Trigger::new(STEADY_INTENT_NUMBER + index, 0) };
            self.add_trigger(duration_us * index / STEADY_INTENT_COUNT, trigger);
        }
        self.settings.has_cap_changes = true;
        if random.random_bool(0.5) {
            // A wiped disk starts with the first document, under which nothing was spent.
            self.settings.cap = choose(random, &[None, Some(CapSettings { period_s: 86_400, ..cap })]);
            self.applied_cap = Some(draw_cap(random, cap));
            return;
        }
        self.settings.cap = random.random_bool(0.5).then(|| draw_cap(random, cap));
        for _ in 0..random.random_range(1..=3) {
            let targets = ExecutorSet::from_index(random.random_range(0..executor_count));
            let step = Step::ChangeCap { targets, cap: draw_cap(random, cap) };
            self.steps.push((random.random_range(0..duration_us), step));
        }
    }

    /// Wipes each disk once, unless the fault model forbids that at the time. Returns the duration of the sequence.
    fn add_successive_wipes(&mut self, random: &mut ChaCha8Rng) -> u64 {
        let mut targets = Vec::from_iter(0..self.settings.topology.get_executor_count());
        targets.shuffle(random);
        let interval_us = choose(random, &[400, 800, 1_600]) * MS;
        for (number, &target) in (1..).zip(&targets) {
            self.add_fault(number * interval_us, 0, FaultKind::Wipe.with_targets([target]));
        }
        (targets.len() as u64 + 1) * interval_us
    }
}
