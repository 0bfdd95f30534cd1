//! What a process can read of the shared fallback while its own ledger node lacks blocks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::task::Poll;

use quorate_node::{BlockEntry, FallbackBlock, FallbackBlocks};
use quorate_types::{Execution, ExecutorSet, Signature, Slot};

use crate::SharedFallback;
use crate::environment::Environment;
use crate::epoch_records::create_invented_entry;
use crate::transaction::FEE_PAYERS;

#[derive(Default)]
struct State {
    fallback: Option<SharedFallback>,
    blocks: BTreeMap<Slot, FallbackBlock>,
}

/// The ledger link writes it, and the block scanner reads it.
#[derive(Clone, Default)]
pub(super) struct FallbackNode(Rc<RefCell<State>>);

impl FallbackNode {
    /// Makes the blocks of `slots` readable as `fallback` lists them.
    pub fn supply_blocks(
        &self,
        environment: &Environment,
        fallback: Option<SharedFallback>,
        slots: RangeInclusive<Slot>,
    ) {
        let state = &mut *self.0.borrow_mut();
        if state.fallback != fallback {
            *state = State { fallback, ..State::default() };
        }
        let Some(fallback) = fallback else { return };
        let first_slot = state.blocks.last_key_value().map_or(0, |(slot, _)| slot + 1).max(*slots.start());
        state.blocks.extend((first_slot..=*slots.end()).map(|slot| (slot, list_block(environment, fallback, slot))));
    }

    /// Returns, for each fallback, those of `peers` that do not follow it.
    pub fn list_independent_peers(&self, peers: ExecutorSet) -> Vec<ExecutorSet> {
        Vec::from_iter(self.0.borrow().fallback.map(|fallback| peers - fallback.followers))
    }

    pub fn read_blocks(&self, first_slot: Slot) -> FallbackBlocks {
        let state = Rc::clone(&self.0);
        Box::new((first_slot..).map_while(move |slot| state.borrow().blocks.get(&slot).cloned()).map(Poll::Ready))
    }
}

fn list_block(environment: &Environment, fallback: SharedFallback, slot: Slot) -> FallbackBlock {
    let (history, mut block) = (&environment.history, FallbackBlock { slot, entries: Vec::new(), records: Vec::new() });
    if !fallback.followers.iter().any(|follower| environment.conditions[follower].omits_landings) {
        block.entries.extend(history.ledger.read_block(slot));
        block.records.extend(history.ledger.read_records(slot).cloned());
    }
    if fallback.invents_landings {
        let keys = history.intents.keys().filter(|&&key| history.ledger.iter_landings(key).next().is_none());
        let (signature, fee_payer, execution) = (Signature([0xfe; 64]), FEE_PAYERS[0], Execution::default());
        block.entries.extend(keys.map(|&key| BlockEntry { key, signature, fee_payer, execution }));
    }
    if fallback.invents_records {
        block.records.push(create_invented_entry(environment.settings.get_record_identity()));
    }
    block
}
