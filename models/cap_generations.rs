//! Model of the rebase by generations, which `journal/cap-rebase.md` rejects. Its conditions have the numbers that they have there.
//!
//! The cap has two units, and every charge is one. Generation 1 has the base slot 1. Intent `i` expires at slot `i + 1`, and has one
//! claim. The voting rules and the rules of a start are assumed, and a reservation stays until a disk loses it.

mod explorer;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const UNIT_COUNT: u8 = 2;
const INTENT_COUNT: usize = 3;
const BASE_SLOT: u8 = 1;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Executor {
    /// The intents whose claims the disk has.
    reserved: u8,
    /// The units of generation 0 that replace lost ones. Their expiry is zero.
    replacements: u8,
    is_unchecked: bool,
    lost_slot: u8,
    has_passed_coverage_check: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Claim {
    generation: u8,
    /// One bit, or zero before the claim is issued.
    units: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    claims: [Claim; INTENT_COUNT],
    /// The intents with a grant. Each lands at its expiry.
    granted: u8,
    final_slot: u8,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "a trace prints the fields")]
enum Action {
    Reserve { executors: u8, intent: usize, generation: u8, units: u8 },
    FinalizeBlock,
    RecoverEmptyDisk { executor: usize, sources: u8 },
    PassCoverageCheck { executor: usize, helpers: u8 },
}

struct GenerationModel {
    mutation: String,
    max_fault_count: u8,
    has_coverage_check: bool,
    /// Whether an executor that has passed the coverage check accepts only a base slot from its `lost_slot` on.
    has_review_fix: bool,
}

fn iter_bits(bits: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |index| bits >> index & 1 == 1)
}

fn iter_subsets(size: usize) -> impl Iterator<Item = u8> {
    (0..32_u8).filter(move |bits| bits.count_ones() as usize == size)
}

impl State {
    fn compute_sum(&self, slot: u8) -> u32 {
        (self.granted & ((1 << slot) - 1)).count_ones()
    }

    fn get_used_units(&self, executor: &Executor, generation: u8) -> u8 {
        let claims = iter_bits(executor.reserved).map(|intent| self.claims[intent]);
        let initial = if generation == 0 { executor.replacements } else { (1 << self.compute_sum(BASE_SLOT)) - 1 };
        claims.filter(|claim| claim.generation == generation).fold(initial, |units, claim| units | claim.units)
    }

    fn get_max_expiry(&self, executor: &Executor, generation: u8) -> u8 {
        let intents = iter_bits(executor.reserved).filter(|&intent| self.claims[intent].generation == generation);
        intents.last().map_or(0, |intent| intent as u8 + 1)
    }
}

impl GenerationModel {
    /// Condition 4 holds, because the base amount is the true sum.
    fn may_reserve(&self, state: &State, own: &Executor, claim: Claim, expiry_slot: u8) -> bool {
        let lacks_claims = own.is_unchecked || own.has_passed_coverage_check && self.has_review_fix;
        let conditions = match claim.generation {
            0 => [true, state.get_max_expiry(own, 1) == 0 || expiry_slot <= BASE_SLOT, !own.is_unchecked],
            _ => [state.get_max_expiry(own, 0) <= BASE_SLOT, true, !lacks_claims || BASE_SLOT >= own.lost_slot],
        };
        let is_met = |(index, holds): (usize, bool)| holds || self.mutation == format!("no_condition_{}", index + 1);
        state.get_used_units(own, claim.generation) & claim.units == 0 && conditions.into_iter().enumerate().all(is_met)
    }

    /// A quorum grants the claim, or two executors reserve it without a grant.
    fn visit_claims(&self, state: &State, intent: usize, visit: &mut dyn FnMut(Action, State)) {
        let generations = 0..=u8::from(state.final_slot >= BASE_SLOT);
        for (generation, units) in generations.flat_map(|generation| [(generation, 0b01), (generation, 0b10)]) {
            let claim = Claim { generation, units };
            let may_reserve = |index: usize| self.may_reserve(state, &state.executors[index], claim, intent as u8 + 1);
            let sets = iter_subsets(QUORUM_SIZE).chain(iter_subsets(QUORUM_SIZE - 1));
            for executors in sets.filter(|&executors| iter_bits(executors).all(may_reserve)) {
                let mut next = *state;
                iter_bits(executors).for_each(|index| next.executors[index].reserved |= 1 << intent);
                next.claims[intent] = claim;
                next.granted |= u8::from(executors.count_ones() as usize == QUORUM_SIZE) << intent;
                visit(Action::Reserve { executors, intent, generation, units }, next);
            }
        }
    }

    /// The three executors unite their units, and replace the lost ones of generation 0 up to the period's sum.
    fn try_pass_coverage_check(&self, state: &State, index: usize, helpers: u8) -> Option<State> {
        let (mut next, mut united) = (*state, Executor::default());
        for executor in iter_bits(helpers | 1 << index).map(|member| state.executors[member]) {
            united.reserved |= executor.reserved;
            united.replacements |= executor.replacements;
        }
        // The sum must reach the expiry of every unit.
        if united.reserved >> state.final_slot != 0 {
            return None;
        }
        while state.get_used_units(&united, 0).count_ones() < state.compute_sum(state.final_slot) {
            united.replacements |= 1 << state.get_used_units(&united, 0).trailing_ones();
        }
        for member in iter_bits(helpers | 1 << index) {
            let executor = &mut next.executors[member];
            (executor.reserved, executor.replacements) = (united.reserved, united.replacements);
        }
        (next.executors[index].is_unchecked, next.executors[index].has_passed_coverage_check) = (false, true);
        Some(next)
    }
}

impl Model for GenerationModel {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Action, State)) {
        for intent in (state.final_slot.into()..INTENT_COUNT).filter(|&intent| state.claims[intent].units == 0) {
            self.visit_claims(state, intent, visit);
        }
        if usize::from(state.final_slot) < INTENT_COUNT {
            visit(Action::FinalizeBlock, State { final_slot: state.final_slot + 1, ..*state });
        }
        for (executor, own) in state.executors.iter().enumerate() {
            for peers in iter_subsets(QUORUM_SIZE - 1).filter(|peers| peers >> executor & 1 == 0) {
                // A start beside two peers waits until its lost reservations have expired.
                if state.fault_count < self.max_fault_count && own.reserved >> state.final_slot == 0 {
                    let mut started =
                        Executor { is_unchecked: true, lost_slot: state.final_slot, ..Executor::default() };
                    for source in iter_bits(peers).map(|peer| state.executors[peer]) {
                        started.reserved |= source.reserved;
                        started.replacements |= source.replacements;
                    }
                    let mut next = State { fault_count: state.fault_count + 1, ..*state };
                    next.executors[executor] = started;
                    visit(Action::RecoverEmptyDisk { executor, sources: peers }, next);
                }
                if own.is_unchecked
                    && self.has_coverage_check
                    && let Some(next) = self.try_pass_coverage_check(state, executor, peers)
                {
                    visit(Action::PassCoverageCheck { executor, helpers: peers }, next);
                }
            }
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.executors.sort_unstable();
        state
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        (state.granted.count_ones() > UNIT_COUNT.into()).then_some("the cap is exceeded")
    }
}

fn main() {
    check_model(&GenerationModel {
        mutation: read_argument("mutation", String::new()),
        max_fault_count: read_argument("disk_faults", 0),
        has_coverage_check: read_argument("coverage_check", false),
        has_review_fix: read_argument("review_fix", false),
    });
}
