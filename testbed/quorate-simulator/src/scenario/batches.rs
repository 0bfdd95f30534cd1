//! Turns the intents of a scenario into batches, which its collisions, mismatches and crashes then split.

use std::collections::BTreeMap;

use quorate_types::{ExecutorSet, TokenId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::choose;
use super::{Scenario, Step};
use crate::{ActionKind, Trigger};

/// The difference between the numbers of two siblings. It is odd, so only some share a key prefix.
const SIBLING_STRIDE: u64 = (1 << 24) + 1;
/// A scenario gets about this many further intents at most.
const MAX_SIBLING_COUNT: usize = 200;

impl Scenario {
    /// Gives each intent siblings, whose first triggers are simultaneous with its own. Its later triggers repeat for some.
    pub fn add_batches(&mut self) {
        let mut random = ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(32));
        // A thread takes the calls together that arrive during its pass.
        self.settings.costs.pass_ns = 1_000;
        self.settings.deferred_lookup_fraction *= choose(&mut random, &[0.0, 0.2, 1.0]);
        self.settings.executors_with_extra_shard =
            ExecutorSet(random.random::<u8>() & choose(&mut random, &[0, 0, 0x1f]));
        let repeat_fraction = choose(&mut random, &[0.0, 0.1, 0.3, 1.0]);
        let deviation_fraction = choose(&mut random, &[0.0, 0.1, 0.4]);
        let triggers = self.steps.iter().filter_map(|(time_us, step)| match step {
            Step::Fire(trigger) => Some((*time_us, *trigger)),
            _ => None,
        });
        let (triggers, mut sibling_counts) = (Vec::from_iter(triggers), BTreeMap::new());
        let max_count = (MAX_SIBLING_COUNT / triggers.len().max(1)).clamp(3, 10) as u64;
        for (time_us, trigger) in triggers {
            let is_first = !sibling_counts.contains_key(&trigger.intent_number);
            let count =
                *sibling_counts.entry(trigger.intent_number).or_insert_with(|| random.random_range(0..=max_count));
            for sibling_index in 1..=count {
                let mut sibling =
                    Trigger { intent_number: trigger.intent_number + sibling_index * SIBLING_STRIDE, ..trigger };
                if random.random_bool(deviation_fraction) {
                    sibling.window_ms += random.random_range(0..10);
                    let actions = [ActionKind::HealthyLiquidation, ActionKind::Instructions, ActionKind::Liquidation];
                    sibling.action = choose(&mut random, &actions);
                    sibling.token = sibling.token.and(Some(TokenId::from_name("other")));
                }
                if is_first || random.random_bool(repeat_fraction) {
                    self.add_trigger(time_us, sibling);
                }
            }
        }
        if let Some(cap) = &mut self.settings.cap {
            cap.maximum *= choose(&mut random, &[1, max_count, 10 * max_count, 50 * max_count]);
        }
    }
}
