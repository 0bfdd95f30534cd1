//! An exhaustive check of the real voting and refusal rules for one intent, with Stateright.
//!
//! Executors vote, skip and close in any order that `Tally` permits; no policy restricts them. The rules only permit
//! more as more records are known, so the model gives each step the most that could be known, and needs no network.
//! Across a restart there are two such views: with the new incarnation, and without anything that carries it.
//! Time is abstracted too: a refusal proof at followed slot `s` is wrong if bytes that expire after `s` are certified.

mod refusals;
mod state;

use std::fmt::Debug;
use std::hash::Hash;

use quorate_rules::{Certificate, Quorums, Record, Tally, UnsyncedRecord};
use quorate_types::{ExecutorIndex, ExecutorSet, RefusalReason, Slot};
use stateright::{Checker, HasDiscoveries, Model, Property};

pub use self::refusals::RefusalBounds;
use self::state::{Ballot, RESTARTING, Recovery, State, VERSION_COUNT, create_version};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exclusions {
    None,
    /// A vote may exclude executor 0.
    OneExecutor,
    Any,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restart {
    None,
    /// Executor 0 may lose its disk once, and recovers from a quorum of peers.
    Wipe,
    /// Executor 0 may lose its unsynced record once, and recovers from its disk and one peer fewer.
    PowerLoss,
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub executor_count: usize,
    pub round_count: usize,
    pub exclusions: Exclusions,
    pub restart: Restart,
    /// A third version has the bytes of the first.
    pub has_second_token: bool,
}

impl Bounds {
    const fn new(executor_count: usize, round_count: usize, exclusions: Exclusions, restart: Restart) -> Self {
        Self { executor_count, round_count, exclusions, restart, has_second_token: false }
    }

    const fn with_second_token(self) -> Self {
        Self { has_second_token: true, ..self }
    }

    /// The bounds that the tests explore.
    pub const SMALL: [Self; 8] = [
        Self::new(3, 3, Exclusions::None, Restart::None).with_second_token(),
        Self::new(3, 2, Exclusions::OneExecutor, Restart::None).with_second_token(),
        Self::new(3, 2, Exclusions::OneExecutor, Restart::None),
        Self::new(3, 2, Exclusions::None, Restart::Wipe),
        Self::new(3, 2, Exclusions::None, Restart::PowerLoss),
        Self::new(5, 1, Exclusions::None, Restart::Wipe),
        Self::new(5, 1, Exclusions::None, Restart::PowerLoss),
        Self::new(5, 2, Exclusions::None, Restart::None),
    ];

    pub const LARGE: [Self; 9] = [
        Self::new(5, 2, Exclusions::None, Restart::None).with_second_token(),
        Self::new(3, 2, Exclusions::None, Restart::Wipe).with_second_token(),
        Self::new(3, 2, Exclusions::Any, Restart::None),
        Self::new(3, 3, Exclusions::None, Restart::Wipe),
        Self::new(5, 2, Exclusions::OneExecutor, Restart::None),
        Self::new(7, 2, Exclusions::None, Restart::None),
        Self::new(7, 1, Exclusions::None, Restart::Wipe),
        Self::new(5, 3, Exclusions::None, Restart::None),
        Self::new(5, 2, Exclusions::None, Restart::PowerLoss),
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Cast {
        voter: ExecutorIndex,
        round: usize,
        ballot: Ballot,
    },
    Close(ExecutorIndex),
    Sync,
    Restart,
    /// The peer syncs the new incarnation and reports whether it knows the intent.
    Reply(ExecutorIndex),
}

#[derive(Clone, Debug)]
pub struct ModelReport {
    pub state_count: usize,
    /// Each violated property with a shortest schedule, or each situation that the bounds fail to reach.
    pub failures: Vec<String>,
}

struct VotingModel {
    bounds: Bounds,
    quorums: Quorums,
}

pub fn check_model(bounds: Bounds, thread_count: usize) -> ModelReport {
    explore_states(VotingModel { bounds, quorums: Quorums::new(bounds.executor_count) }, thread_count)
}

pub fn check_refusal_model(bounds: RefusalBounds, thread_count: usize) -> ModelReport {
    explore_states(bounds, thread_count)
}

fn explore_states<M>(model: M, thread_count: usize) -> ModelReport
where
    M: Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let properties = model.properties();
    let checker = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (invariants, situations): (Vec<_>, Vec<_>) =
        properties.iter().partition(|property| property.expectation.discovery_is_failure());
    let describe_violation = |name| Some(format!("violated: {name}: {:?}", checker.discovery(name)?.into_actions()));
    let mut failures: Vec<String> =
        invariants.iter().filter_map(|property| describe_violation(property.name)).collect();
    if failures.is_empty() {
        let unreached = situations.iter().filter(|property| checker.discovery(property.name).is_none());
        failures.extend(unreached.map(|property| format!("unreached: {}", property.name)));
    }
    ModelReport { state_count: checker.unique_state_count(), failures }
}

impl VotingModel {
    fn list_exclusions(&self, voter: ExecutorIndex) -> impl Iterator<Item = ExecutorSet> {
        let excludable = match self.bounds.exclusions {
            Exclusions::None => ExecutorSet::EMPTY,
            Exclusions::OneExecutor => ExecutorSet::from_index(RESTARTING),
            Exclusions::Any => ExecutorSet::from_count(self.bounds.executor_count),
        } - ExecutorSet::from_index(voter);
        (0..=excludable.0).map(ExecutorSet).filter(move |&set| (set - excludable).is_empty())
    }

    fn add_ballots(&self, voter: ExecutorIndex, record: &Record, tallies: &[&Tally], actions: &mut Vec<Action>) {
        for round in record.ballots.len()..self.bounds.round_count {
            actions.push(Action::Cast { voter, round, ballot: Ballot::default() });
            for version_number in 1..=VERSION_COUNT + u8::from(self.bounds.has_second_token) {
                let version = create_version(version_number);
                let permits =
                    |tally: &&Tally| tally.compute_earlier_viability(&self.quorums, voter, round).permits(&version);
                if tallies.iter().any(permits) {
                    let ballots = self.list_exclusions(voter).map(|excluded| Ballot { version_number, excluded });
                    actions.extend(ballots.map(|ballot| Action::Cast { voter, round, ballot }));
                }
            }
        }
    }

    /// Returns whether `tally` proves a refusal when the ledger is at `slot`. A minority's blocks omit every landing,
    /// which is as if it had followed them forever.
    fn is_refused(&self, tally: &Tally, slot: Slot) -> bool {
        let mut tally = tally.clone();
        for (index, author) in tally.get_closed().iter().enumerate() {
            tally.merge_followed_slot(author, if index + 1 < self.quorums.get_size() { Slot::MAX } else { slot });
        }
        tally.has_refusal_proof(&self.quorums)
    }

    /// Adds what any executor could conclude in `state` to what some executor has concluded before.
    fn record_conclusions(&self, state: &mut State) {
        let (informed, uninformed) = state.create_tallies();
        for tally in [Some(informed), uninformed].iter().flatten() {
            // `find_certificate` returns the first one, and an executor may lack the records behind that.
            for version_number in 1..=VERSION_COUNT {
                for round in 0..tally.get_max_round_count() {
                    let version = create_version(version_number);
                    let has_bytes =
                        |voter| tally.get_vote(voter, round).is_some_and(|vote| vote.version.has_same_bytes(&version));
                    let voters = tally.get_authors().filter(has_bytes);
                    if voters.len() < self.quorums.get_size() {
                        continue;
                    }
                    for quorum in self.quorums.iter().filter(|&quorum| (quorum - voters).is_empty()) {
                        let mut partial = tally.clone();
                        (tally.get_authors() - quorum).iter().for_each(|author| partial.discard_record(author));
                        let certificates =
                            [partial.find_certificate(&self.quorums), partial.find_byte_certificate(&self.quorums)];
                        for Certificate { version, is_for_bytes_only, .. } in certificates.into_iter().flatten() {
                            state.certified_expiries |= 1 << version.expiry_slot;
                            state.certified_numbers |= u8::from(!is_for_bytes_only) << version.request_hash.0;
                        }
                    }
                }
            }
            let mut slots = 0..state.refused_slot.unwrap_or(VERSION_COUNT + 1);
            let proven_slot = slots.find(|&slot| self.is_refused(tally, slot.into()));
            state.refused_slot = proven_slot.or(state.refused_slot);
        }
    }
}

impl Model for VotingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds.executor_count)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (informed, uninformed) = state.create_tallies();
        for (index, executor) in state.executors.iter().enumerate() {
            let is_recovering = matches!(state.recovery, Recovery::Copying { .. });
            if index != RESTARTING && is_recovering && executor.replied_with.is_none() {
                actions.push(Action::Reply(index));
            }
            let record = state.get_record(index);
            let is_blocked = index == RESTARTING && (is_recovering || state.has_unsynced_record);
            if is_blocked || record.close.is_some() {
                continue;
            }
            actions.push(Action::Close(index));
            match &uninformed {
                Some(uninformed) if index != RESTARTING && executor.replied_with.is_none() => {
                    self.add_ballots(index, &record, &[&informed, uninformed], actions);
                }
                _ => self.add_ballots(index, &record, &[&informed], actions),
            }
        }
        if state.has_unsynced_record {
            actions.push(Action::Sync);
        }
        if self.bounds.restart != Restart::None && state.recovery == Recovery::NotStarted {
            actions.push(Action::Restart);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        // Without a later power loss, a sync is only a delay.
        let is_sync_modelled = self.bounds.restart == Restart::PowerLoss && state.recovery == Recovery::NotStarted;
        match action {
            Action::Cast { voter: author, .. } | Action::Close(author) => {
                let record = state.get_record(author);
                let record = match action {
                    Action::Cast { round, ballot, .. } => record.with_ballot(round, ballot.to_vote()),
                    _ => record.with_close(RefusalReason::QuorumTimeout),
                };
                if author == RESTARTING && is_sync_modelled {
                    state.unsynced_record = UnsyncedRecord::new(1, record);
                    state.has_unsynced_record = true;
                    state.release_record(0);
                } else {
                    state.set_record(author, &record);
                }
            }
            Action::Sync => {
                state.release_record(1);
                state.has_unsynced_record = false;
                state.known_expiry_slot = Some(state.get_record(RESTARTING).get_max_expiry_slot());
            }
            Action::Restart => state.restart_executor(self.quorums.get_size() - usize::from(is_sync_modelled)),
            Action::Reply(peer) => state.apply_reply(peer),
        }
        self.record_conclusions(&mut state);
        if self.bounds.exclusions != Exclusions::Any {
            // The executors that no action singles out are interchangeable.
            let is_symmetric = self.bounds.exclusions == Exclusions::None && self.bounds.restart == Restart::None;
            state.executors[usize::from(!is_symmetric)..].sort_unstable();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one certified version", |_, state| state.certified_numbers.count_ones() <= 1),
            Property::<Self>::always("one certified transaction", |_, state| {
                state.certified_expiries.count_ones() <= 1
            }),
            Property::<Self>::sometimes("certified bytes without a certified token", |model, state| {
                !model.bounds.has_second_token || state.certified_expiries != 0 && state.certified_numbers == 0
            }),
            Property::<Self>::always("no refusal while certified bytes can land", |_, state| {
                state.refused_slot.is_none_or(|slot| state.certified_expiries >> (slot + 1) == 0)
            }),
            Property::<Self>::sometimes("a refusal before any expiry", |_, state| state.refused_slot == Some(0)),
            Property::<Self>::sometimes("a refusal of expired certified bytes", |_, state| {
                state.refused_slot.is_some() && state.certified_expiries != 0
            }),
            Property::<Self>::sometimes("a certificate in the last round, after any restart", |model, state| {
                let certificate = state.create_tallies().0.find_certificate(&model.quorums);
                certificate.is_some_and(|certificate| certificate.round + 1 == model.bounds.round_count)
                    && (model.bounds.restart == Restart::None || state.recovery == Recovery::Complete)
            }),
        ]
    }
}
