//! Model of the choice among competing epoch records, with the product's [`EpochKnowledge`].
//!
//! Five executors send records, follow blocks, gossip and decide in any order. Two have ledger nodes that may omit any record,
//! and any executor may lose what it knows. It is a violation if one takes a record for the winner of its number although
//! another precedes it, or takes an epoch for the newest through a slot although that slot has a later one.

mod explorer;

use explorer::{Model, check_model, read_argument};
use quorate_rules::{Epoch, EpochKnowledge, EpochRecord};
use quorate_types::{BlockTime, ExecutorSet};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const MAX_RECORD_COUNT: usize = 4;

/// A record is known by its index plus one. Zero stands for epoch 0, or for no candidate.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Executor {
    has_omitting_node: bool,
    current: u8,
    candidate: u8,
    followed_slot: u8,
    /// `current` is the newest epoch through this slot.
    decided_slot: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    /// The number and the slot of each record, in the order of landing.
    records: [(u8, u8); MAX_RECORD_COUNT],
    record_count: u8,
    final_slot: u8,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a trace prints the fields")]
enum Action {
    LandRecord { number: u8 },
    EndBlock,
    FollowBlock { executor: usize, omitted_bits: u8 },
    SkipBlocks { executor: usize, source: usize },
    Gossip { executor: usize, source: usize },
    Decide { executor: usize, slot: u8 },
    LoseDisk(usize),
}

impl State {
    fn get_epoch(&self, id: u8) -> Option<Epoch> {
        let (number, slot) = self.records[usize::from(id.checked_sub(1)?)];
        let record = EpochRecord { number: number.into(), removed: ExecutorSet(id), ..EpochRecord::default() };
        Some(Epoch { record, block: BlockTime { slot: slot.into(), ..BlockTime::default() } })
    }

    fn get_knowledge(&self, executor: usize) -> EpochKnowledge {
        let Executor { current, candidate, .. } = self.executors[executor];
        EpochKnowledge { current: self.get_epoch(current).unwrap_or_default(), candidate: self.get_epoch(candidate) }
    }

    fn update_knowledge<R>(&mut self, executor: usize, update: impl FnOnce(&mut EpochKnowledge) -> R) -> R {
        let mut knowledge = self.get_knowledge(executor);
        let result = update(&mut knowledge);
        self.executors[executor].current = knowledge.current.record.removed.0;
        self.executors[executor].candidate = knowledge.candidate.map_or(0, |epoch| epoch.record.removed.0);
        result
    }

    fn iter_epochs(&self) -> impl Iterator<Item = Epoch> {
        (1..=self.record_count).filter_map(|id| self.get_epoch(id))
    }
}

struct RecordModel {
    mutation: String,
    max_record_count: u8,
    max_slot: u8,
}

type Visit<'a> = &'a mut dyn FnMut(Action, State);

impl RecordModel {
    fn visit_ledger(&self, state: &State, visit: Visit) {
        if state.final_slot == self.max_slot {
            return;
        }
        visit(Action::EndBlock, State { final_slot: state.final_slot + 1, ..*state });
        // A record can be delayed, so it may follow any epoch that an executor has decided.
        let max_number = (0..EXECUTOR_COUNT).map(|index| state.get_knowledge(index).current.record.number).max();
        for number in (1..=max_number.unwrap_or(0) as u8 + 1).filter(|_| state.record_count < self.max_record_count) {
            let mut next = State { record_count: state.record_count + 1, ..*state };
            next.records[usize::from(state.record_count)] = (number, state.final_slot + 1);
            visit(Action::LandRecord { number }, next);
        }
    }

    fn visit_block(&self, state: &State, executor: usize, visit: Visit) {
        let slot = state.executors[executor].followed_slot + 1;
        let block = Vec::from_iter(state.iter_epochs().filter(|epoch| epoch.block.slot == u64::from(slot)));
        let choice_count = if state.executors[executor].has_omitting_node { 1 << block.len() } else { 1 };
        for omitted_bits in (0..choice_count).filter(|_| slot <= state.final_slot) {
            let mut next = *state;
            next.executors[executor].followed_slot = slot;
            for (_, &epoch) in block.iter().enumerate().filter(|(index, _)| omitted_bits >> index & 1 == 0) {
                next.update_knowledge(executor, |knowledge| knowledge.add_candidate(epoch));
            }
            visit(Action::FollowBlock { executor, omitted_bits }, next);
        }
    }

    fn visit_decision(&self, state: &State, executor: usize, visit: Visit) {
        let has_equal_knowledge = |&index: &usize| {
            state.get_knowledge(index) == state.get_knowledge(executor) || self.mutation == "knowledge_may_differ"
        };
        let agreeing = (0..EXECUTOR_COUNT).filter(has_equal_knowledge);
        let mut slots = Vec::from_iter(agreeing.map(|index| state.executors[index].followed_slot));
        slots.sort_unstable();
        let follower_count = if self.mutation == "two_followers" { QUORUM_SIZE - 1 } else { QUORUM_SIZE };
        if let Some(slot) = slots.into_iter().nth_back(follower_count - 1) {
            let mut next = *state;
            if next.update_knowledge(executor, |knowledge| knowledge.decide_through(slot.into())) {
                next.executors[executor].decided_slot = slot.max(state.executors[executor].decided_slot);
            }
            visit(Action::Decide { executor, slot }, next);
        }
    }
}

impl Model for RecordModel {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.executors[..QUORUM_SIZE - 1].iter_mut().for_each(|executor| executor.has_omitting_node = true);
        vec![state]
    }

    fn visit_successors(&self, state: &State, visit: Visit) {
        self.visit_ledger(state, visit);
        for executor in 0..EXECUTOR_COUNT {
            self.visit_block(state, executor, visit);
            self.visit_decision(state, executor, visit);
            let (mut next, has_omitting_node) = (*state, state.executors[executor].has_omitting_node);
            next.executors[executor] = Executor { has_omitting_node, ..Executor::default() };
            visit(Action::LoseDisk(executor), next);
            for source in (0..EXECUTOR_COUNT).filter(|&source| source != executor) {
                let mut next = *state;
                next.update_knowledge(executor, |knowledge| knowledge.merge(&state.get_knowledge(source)));
                visit(Action::Gossip { executor, source }, next);
                next = if self.mutation == "skip_without_records" { *state } else { next };
                let followed_slot = &mut next.executors[executor].followed_slot;
                *followed_slot = state.executors[source].decided_slot.max(*followed_slot);
                visit(Action::SkipBlocks { executor, source }, next);
            }
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.executors.sort_unstable();
        state
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        (0..EXECUTOR_COUNT).find_map(|executor| {
            let (current, decided_slot) =
                (state.get_knowledge(executor).current, state.executors[executor].decided_slot);
            let order = |epoch: Epoch| (epoch.block.slot, u8::MAX - epoch.record.removed.0);
            state.iter_epochs().find_map(|epoch| {
                if epoch.record.number == current.record.number && order(epoch) < order(current) {
                    return Some("a losing record counts");
                }
                let is_missed = epoch.record.number > current.record.number && epoch.block.slot <= decided_slot.into();
                is_missed.then_some("a decided slot has an unknown epoch")
            })
        })
    }
}

fn main() {
    let max_record_count = read_argument("records", 2);
    assert!(usize::from(max_record_count) <= MAX_RECORD_COUNT, "records={max_record_count} exceeds {MAX_RECORD_COUNT}");
    check_model(&RecordModel {
        mutation: read_argument("mutation", String::new()),
        max_record_count,
        max_slot: read_argument("slots", 2),
    });
}
