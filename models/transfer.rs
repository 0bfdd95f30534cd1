//! The state transfer, the verified slot and the checkpoint, with stale and empty disks.
//!
//! The ledger has one block of interest. With `part=landing` it has a landing, which the nodes of two executors omit. With
//! `part=refusal` all five executors may refuse an intent at a slot before that block.

mod explorer;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
/// The nodes of the executors from this index on omit the landing.
const FIRST_OMITTING_INDEX: usize = 3;

#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Disk {
    has_outcome: bool,
    /// An undecided close at a slot before the block.
    has_close: bool,
    is_followed: bool,
    is_verified: bool,
    is_checkpoint_passed: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Executor {
    disk: Disk,
    is_starting: bool,
    /// The peer of the first comparison, which a restart forgets.
    compared_peer: Option<u8>,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    backup: Option<(u8, Disk)>,
    fault_count: u8,
    /// Some executor has followed the block, so the record of a new start is in a later one.
    has_block: bool,
    /// The newest epoch record is after the block, and so is the slot of each refusal that is not decided yet.
    is_epoch_late: bool,
    is_refused: bool,
    was_checkpoint_passed: bool,
    is_refused_after_checkpoint: bool,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "a trace prints the fields")]
enum Action {
    Follow(usize),
    Compare { executor: usize, peer: usize },
    Close(usize),
    Refuse,
    StoreRefusal(usize),
    PassCheckpoint(usize),
    BackUp(usize),
    Wipe(usize),
    Restore(usize),
    RestoreStoreOnly(usize),
    Start { executor: usize, source_mask: u8 },
}

struct Transfer {
    has_landing: bool,
    max_fault_count: u8,
    mutation: String,
}

impl Transfer {
    fn is_mutated(&self, name: &str) -> bool {
        self.mutation == name
    }

    fn compare_landings(&self, state: &mut State, index: usize, peer: usize) {
        let source = state.executors[peer].disk;
        let executor = &mut state.executors[index];
        executor.disk.has_outcome |= self.has_landing && source.has_outcome;
        let has_other_peer = executor.compared_peer.is_some_and(|other| usize::from(other) != peer);
        // Without a landing, the order of the comparisons does not matter.
        executor.disk.is_verified = has_other_peer || !self.has_landing || self.is_mutated("one_peer");
        executor.compared_peer = (!executor.disk.is_verified).then_some(peer as u8);
    }

    fn start_executor(&self, state: &mut State, index: usize, sources: &[Disk]) {
        let disk = &mut state.executors[index].disk;
        let skips_outcome = if self.has_landing { disk.is_verified } else { disk.is_checkpoint_passed };
        let skips_outcome = skips_outcome || disk.is_followed && self.is_mutated("copy_from_followed");
        for source in sources {
            disk.has_outcome |= source.has_outcome && !skips_outcome;
            disk.has_close |= source.has_close && !self.is_mutated("copy_no_closes");
            disk.is_verified |= source.is_verified;
        }
        disk.has_close &= !disk.has_outcome;
        let follower_count = sources.iter().filter(|source| source.is_followed).count();
        let min_follower_count = if self.is_mutated("skip_with_two_followers") { 2 } else { QUORUM_SIZE };
        disk.is_followed |= disk.is_verified || follower_count >= min_follower_count;
        state.executors[index].is_starting = false;
        state.is_epoch_late |= state.has_block && !self.is_mutated("no_epoch_slot");
    }

    fn visit_faults(&self, state: &State, index: usize, visit: &mut dyn FnMut(Action, State)) {
        let mut replace_disk = |action, disk| {
            let mut next = State { fault_count: state.fault_count + 1, ..*state };
            next.executors[index] = Executor { disk, is_starting: true, compared_peer: None };
            visit(action, next);
        };
        replace_disk(Action::Wipe(index), Disk::default());
        let Some((_, backup)) = state.backup.filter(|&(owner, _)| usize::from(owner) == index) else { return };
        replace_disk(Action::Restore(index), backup);
        // The log has the store's outcome count, and the start discards the coverage of a shorter store.
        let current = state.executors[index].disk;
        if current.has_outcome && !backup.has_outcome {
            let log = if self.is_mutated("keep_coverage") { current } else { Disk::default() };
            replace_disk(Action::RestoreStoreOnly(index), Disk { has_outcome: false, ..log });
        }
    }

    fn visit_active_steps(&self, state: &State, index: usize, visit: &mut dyn FnMut(Action, State)) {
        let disk = state.executors[index].disk;
        let mut apply = |action, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            visit(action, next);
        };
        if !disk.is_followed {
            apply(Action::Follow(index), &|next| {
                next.has_block = true;
                next.executors[index].disk.is_followed = true;
                next.executors[index].disk.has_outcome |= self.has_landing && index < FIRST_OMITTING_INDEX;
            });
        } else if !disk.is_verified {
            for (peer, source) in state.executors.iter().enumerate() {
                if peer != index && !source.is_starting && (source.disk.is_followed || self.is_mutated("lagging_peer"))
                {
                    apply(Action::Compare { executor: index, peer }, &|next| self.compare_landings(next, index, peer));
                }
            }
        }
        // The executors with equal nodes are interchangeable.
        if state.backup.is_none() && (index == 0 || self.has_landing && index == FIRST_OMITTING_INDEX) {
            apply(Action::BackUp(index), &|next| next.backup = Some((index as u8, disk)));
        }
        if self.has_landing {
            return;
        }
        if !disk.is_followed && !disk.has_outcome {
            apply(Action::Close(index), &|next| next.executors[index].disk.has_close = true);
        }
        if state.is_refused {
            apply(Action::StoreRefusal(index), &|next| {
                next.executors[index].disk = Disk { has_outcome: true, has_close: false, ..disk };
            });
        }
        if disk.is_verified && (!disk.has_close || self.is_mutated("ignore_closes")) {
            apply(Action::PassCheckpoint(index), &|next| {
                next.executors[index].disk.is_checkpoint_passed = true;
                next.was_checkpoint_passed = true;
            });
        }
    }
}

impl Model for Transfer {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Action, State)) {
        let executors = &state.executors;
        let starting_count = executors.iter().filter(|executor| executor.is_starting).count();
        let has_all_closes = executors.iter().all(|executor| !executor.is_starting && executor.disk.has_close);
        if has_all_closes && !state.is_epoch_late && !state.is_refused {
            let is_refused_after_checkpoint = state.was_checkpoint_passed;
            visit(Action::Refuse, State { is_refused: true, is_refused_after_checkpoint, ..*state });
        }
        for (index, executor) in executors.iter().enumerate() {
            if state.fault_count < self.max_fault_count && starting_count < EXECUTOR_COUNT - QUORUM_SIZE {
                self.visit_faults(state, index, visit);
            }
            if !executor.is_starting {
                self.visit_active_steps(state, index, visit);
                continue;
            }
            for source_mask in (0..1u8 << EXECUTOR_COUNT).filter(|mask| mask.count_ones() as usize >= QUORUM_SIZE - 1) {
                let sources =
                    (0..EXECUTOR_COUNT).filter(|peer| source_mask >> peer & 1 == 1).map(|peer| executors[peer]);
                if sources.clone().all(|source| !source.is_starting) {
                    let mut next = *state;
                    self.start_executor(&mut next, index, &Vec::from_iter(sources.map(|source| source.disk)));
                    visit(Action::Start { executor: index, source_mask }, next);
                }
            }
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        if !self.has_landing {
            state.executors[1..].sort_unstable_by_key(|Executor { disk, is_starting, .. }| {
                [
                    disk.has_outcome,
                    disk.has_close,
                    disk.is_followed,
                    disk.is_verified,
                    disk.is_checkpoint_passed,
                    *is_starting,
                ]
            });
        }
        state
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let lacks_outcome = |test: fn(&Disk) -> bool| {
            state
                .executors
                .iter()
                .any(|executor| !executor.is_starting && test(&executor.disk) && !executor.disk.has_outcome)
        };
        if self.has_landing && lacks_outcome(|disk| disk.is_verified) {
            Some("a verified block's landing is missing")
        } else if state.is_refused && lacks_outcome(|disk| disk.is_checkpoint_passed) {
            Some("a refusal before the checkpoint is missing")
        } else {
            state.is_refused_after_checkpoint.then_some("a refusal has a slot before an earlier checkpoint")
        }
    }
}

fn main() {
    check_model(&Transfer {
        has_landing: read_argument("part", "landing".to_owned()) == "landing",
        max_fault_count: read_argument("disk_faults", 2),
        mutation: read_argument("mutation", String::new()),
    });
}
