//! Turns the intents of a scenario into batches, which its collisions, mismatches and crashes then split.

use std::collections::BTreeMap;

use quorate_types::{ExecutorSet, TokenId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::choose;
use super::{Scenario, Step};
use crate::{ActionKind, Hedging, Trigger};

/// The difference between the numbers of two siblings. It is odd, so only some share a key prefix.
const SIBLING_STRIDE: u64 = (1 << 24) + 1;
/// About this many triggers of a scenario belong to an intent with siblings.
const BATCHED_TRIGGER_COUNT: f64 = 25.0;
const MAX_SIBLING_COUNT: u64 = 20;

impl Scenario {
    /// Gives some intents siblings, whose first triggers are simultaneous with theirs. Their later triggers repeat for some.
    pub fn add_batches(&mut self) {
        let mut random = ChaCha8Rng::seed_from_u64(self.settings.seed.rotate_left(32));
        // A thread takes the calls together that arrive during its pass.
        self.settings.costs.pass_ns = 1_000;
        self.settings.deferred_lookup_fraction *= choose(&mut random, &[0.0, 0.2, 1.0]);
        self.settings.executors_with_extra_shard =
            ExecutorSet(random.random::<u8>() & choose(&mut random, &[0, 0, 0x1f]));
        self.settings.hedging = choose(&mut random, &[Hedging::All, Hedging::Nearest, Hedging::Nearest]);
        let repeat_fraction = choose(&mut random, &[0.0, 0.1, 0.3, 1.0]);
        let deviation_fraction = choose(&mut random, &[0.0, 0.1, 0.4]);
        let triggers = self.steps.iter().filter_map(|(time_us, step)| match step {
            Step::Fire(trigger) => Some((*time_us, *trigger)),
            _ => None,
        });
        let (triggers, mut sibling_counts) = (Vec::from_iter(triggers), BTreeMap::new());
        let batch_fraction = (BATCHED_TRIGGER_COUNT / triggers.len().max(1) as f64).min(1.0);
        for (time_us, trigger) in triggers {
            let is_first = !sibling_counts.contains_key(&trigger.intent_number);
            let count = *sibling_counts.entry(trigger.intent_number).or_insert_with(|| {
                if random.random_bool(batch_fraction) { random.random_range(3..=MAX_SIBLING_COUNT) } else { 0 }
            });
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
            cap.maximum *= choose(&mut random, &[1, 5, 50, 500]);
        }
    }
}
