//! Leaves the intents' index hashes and key prefixes only a few bits, so that they collide all the time.

use std::collections::BTreeSet;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::choose;
use super::{Scenario, Step};
use crate::{Fault, FaultKind, MS, Trigger};

impl Scenario {
    /// Also damages outcomes, most often just before a fault ends, because only damage makes a hash matter.
    pub fn shorten_hashes(&mut self) {
        let random = &mut ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(40));
        let bit_count = choose(random, &[0, 2, 4, 6]);
        // See `known_issue_expired_outcomes_with_one_hash_stay_quarantined_on_three_disks`.
        let find_expiring_number = |(_, step): &(u64, Step)| match step {
            Step::Fire(trigger) if trigger.flags.is_slot_bound => {
                self.settings.retention_slots.and(Some(trigger.intent_number))
            }
            _ => None,
        };
        let expiring_numbers = BTreeSet::from_iter(self.steps.iter().filter_map(find_expiring_number));
        self.update_triggers(|trigger| {
            trigger.hash_bit_count = (!expiring_numbers.contains(&trigger.intent_number)).then_some(bit_count);
        });
        let all = self.settings.topology.get_all_executors();
        for (time_us, step) in self.steps.clone() {
            if random.random_bool(if matches!(step, Step::Undo(_)) { 0.5 } else { 0.02 }) {
                let kind = FaultKind::CorruptOutcomes { fraction: choose(random, &[0.05, 0.3]) };
                let targets = all.filter(|_| random.random_bool(0.5));
                self.add_fault(time_us.saturating_sub(1), MS, Fault { kind, targets });
            }
        }
    }

    pub fn shorten_prefixes(&mut self) {
        let bit_count = choose(&mut ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(24)), &[1, 3, 5]);
        self.update_triggers(|trigger| trigger.prefix_bit_count = Some(bit_count));
    }

    fn update_triggers(&mut self, update: impl Fn(&mut Trigger)) {
        for (_, step) in &mut self.steps {
            if let Step::Fire(trigger) = step {
                update(trigger);
            }
        }
    }
}
