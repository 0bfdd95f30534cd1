//! Gives some intents a rival request that has the first one's bytes on the next pin.

use std::collections::BTreeSet;

use quorate_types::ExecutorSet;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::choose;
use super::{Scenario, Step};
use crate::{MS, Pin, Trigger};

impl Scenario {
    pub fn add_equal_bytes(&mut self) {
        let random = &mut ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(48));
        let executor_count = self.settings.topology.get_executor_count();
        let (mut intent_numbers, mut rivals) = (BTreeSet::new(), Vec::new());
        for (time_us, step) in &mut self.steps {
            let Step::Fire(first) = step else { continue };
            if !intent_numbers.insert(first.intent_number) || first.flags.is_slot_bound || random.random_bool(0.5) {
                continue;
            }
            // The next pin then exists already.
            (first.pin, first.compute_unit_price) = (Pin::Default(-1), None);
            let executors = Some(ExecutorSet::from_index(random.random_range(0..executor_count)));
            let delay_us = choose(random, &[0, 0, MS, 5 * MS, 30 * MS]);
            rivals.push((*time_us + delay_us, Trigger { pin: Pin::AfterFirst, executors, ..*first }));
        }
        rivals.into_iter().for_each(|(time_us, trigger)| self.add_trigger(time_us, trigger));
    }
}
