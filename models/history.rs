//! Voting before the history arrives.
//!
//! One id has a final outcome. A start may leave it in a gap, and then asks a peer before it votes on the id. Any number of disks
//! are emptied, and at most two at a time are rolled back to before the outcome.

mod explorer;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Executor {
    has_outcome: bool,
    /// The disk's checkpoint is after the outcome.
    has_checkpoint: bool,
    is_disk_synced: bool,
    /// The disk was rolled back, and has not completed a copy since.
    is_stale: bool,
    is_active: bool,
    /// It is a synced member in its heartbeats and replies.
    is_synced: bool,
    has_gap: bool,
    /// A peer has replied that the gap lacks the id. The reply never expires.
    has_denial: bool,
}

type State = [Executor; EXECUTOR_COUNT];

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "a trace prints the fields")]
enum Action {
    Restart(usize),
    Wipe(usize),
    RollBack(usize),
    OpenGap(usize),
    Start { executor: usize, source_mask: u8 },
    Ask { executor: usize, peer: usize },
    FillGap { executor: usize, peer: usize },
    PassCheckpoint(usize),
}

struct History {
    mutation: String,
}

impl History {
    fn is_mutated(&self, name: &str) -> bool {
        self.mutation == name
    }

    /// Returns the executor after a start from the peers in `source_mask`, if the rules permit that.
    fn complete_start(&self, state: &State, index: usize, source_mask: u8) -> Option<Executor> {
        let own = state[index];
        let peers =
            Vec::from_iter((0..EXECUTOR_COUNT).filter(|peer| source_mask >> peer & 1 == 1).map(|peer| state[peer]));
        let selects_outcome = !own.has_checkpoint && !own.has_gap;
        let is_declined =
            selects_outcome && peers.iter().any(|peer| peer.has_gap) && !self.is_mutated("source_with_gap");
        let synced_count = peers.iter().chain([&own]).filter(|source| source.is_synced).count();
        let covers_refusals = synced_count >= QUORUM_SIZE || peers.iter().any(|peer| peer.is_active && peer.is_synced);
        let is_complete = !own.has_gap || self.is_mutated("synced_disk_with_gap");
        (source_mask >> index & 1 == 0 && peers.len() + 1 >= QUORUM_SIZE && covers_refusals && !is_declined).then_some(
            Executor {
                has_outcome: own.has_outcome || selects_outcome && peers.iter().any(|peer| peer.has_outcome),
                is_disk_synced: own.is_disk_synced || is_complete,
                is_stale: own.is_stale && own.has_gap,
                is_active: true,
                is_synced: true,
                ..own
            },
        )
    }
}

impl Model for History {
    type State = State;
    type Action = Action;

    /// The members have the outcome. The others are active without it.
    fn list_initial_states(&self) -> Vec<State> {
        let create_executor = |is_member| Executor {
            has_outcome: is_member,
            is_disk_synced: is_member,
            is_synced: is_member,
            is_active: true,
            ..Executor::default()
        };
        (QUORUM_SIZE..=EXECUTOR_COUNT)
            .map(|count| std::array::from_fn(|index| create_executor(index < count)))
            .collect()
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Action, State)) {
        let stale_count = state.iter().filter(|executor| executor.is_stale).count();
        for (index, &own) in state.iter().enumerate() {
            let mut apply = |action, executor| {
                let mut next = *state;
                next[index] = executor;
                visit(action, next);
            };
            let is_synced = own.is_disk_synced;
            apply(
                Action::Restart(index),
                Executor { is_active: false, is_synced, has_gap: false, has_denial: false, ..own },
            );
            apply(Action::Wipe(index), Executor::default());
            if stale_count + 1 < QUORUM_SIZE {
                let stale = Executor { is_disk_synced: true, is_synced: true, is_stale: true, ..Executor::default() };
                apply(Action::RollBack(index), stale);
            }
            if !own.is_active {
                if !own.has_checkpoint && state.iter().any(|peer| peer.has_checkpoint) {
                    apply(Action::OpenGap(index), Executor { has_gap: true, ..own });
                }
                for source_mask in 0..1 << EXECUTOR_COUNT {
                    if let Some(started) = self.complete_start(state, index, source_mask) {
                        apply(Action::Start { executor: index, source_mask }, started);
                    }
                }
            } else if own.is_synced && (!own.has_gap || self.is_mutated("checkpoint_past_gap")) {
                apply(Action::PassCheckpoint(index), Executor { has_checkpoint: true, ..own });
            }
            for (peer, source) in state.iter().enumerate().filter(|&(peer, _)| own.has_gap && peer != index) {
                let has_outcome = own.has_outcome || source.has_outcome;
                if source.has_checkpoint || self.is_mutated("reply_without_checkpoint") {
                    apply(
                        Action::Ask { executor: index, peer },
                        Executor { has_outcome, has_denial: !has_outcome, ..own },
                    );
                }
                if own.is_active && (source.has_checkpoint || self.is_mutated("copy_without_checkpoint")) {
                    let filled = Executor { has_outcome, has_checkpoint: true, is_disk_synced: true, ..own };
                    apply(
                        Action::FillGap { executor: index, peer },
                        Executor { has_gap: false, is_stale: false, ..filled },
                    );
                }
            }
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.sort_unstable();
        state
    }

    /// The other rules prevent a second outcome as long as no synced member acts as if the id had none.
    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let may_vote = |executor: &Executor| {
            !executor.has_outcome && (!executor.has_gap || executor.has_denial || self.is_mutated("no_lookup"))
        };
        let has_voter = state.iter().any(|executor| executor.is_active && executor.is_synced && may_vote(executor));
        has_voter.then_some("a synced member may vote on an id that has an outcome")
    }
}

fn main() {
    check_model(&History { mutation: read_argument("mutation", String::new()) });
}
