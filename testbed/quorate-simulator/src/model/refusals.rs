//! An exhaustive check of the real rules by which members agree on a refusal's value.
//!
//! Members close and accept in separate steps. Any states that members have sent in a view can meet at a prover,
//! so the model needs no network. A start takes any earlier content of the disk, while the old process keeps running as a
//! clone. It copies one active peer, and may then copy further processes, such as recovering ones on stale disks.

use std::collections::BTreeSet;

use quorate_rules::{
    Incarnations, MemberState, MemberStates, Proposal, ProverStep, RefusalState, RefusalValue, RefusedRequest, ViewId,
};
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, RefusalReason};
use stateright::{Model, Property};

#[derive(Clone, Copy, Debug)]
pub struct RefusalBounds {
    pub member_count: usize,
    pub start_count: usize,
}

impl RefusalBounds {
    const fn new(member_count: usize, start_count: usize) -> Self {
        Self { member_count, start_count }
    }

    /// The bounds that the tests explore.
    pub const SMALL: [Self; 2] = [Self::new(3, 1), Self::new(4, 0)];
    pub const LARGE: [Self; 2] = [Self::new(3, 2), Self::new(5, 1)];
}

type Disk = Option<RefusalState>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    member: ExecutorIndex,
    /// The number of starts that the process knows. Records order the starts, so it knows a prefix of them.
    view_index: usize,
    is_active: bool,
    has_active_source: bool,
    disk: Disk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The first processes of all members, and then one for each start.
    processes: Vec<Process>,
    /// What each member's disk has held. It is empty once no start is left.
    snapshots: BTreeSet<(ExecutorIndex, Disk)>,
    sent_states: BTreeSet<(usize, ExecutorIndex, MemberState)>,
    proposals: BTreeSet<Proposal>,
    final_values: BTreeSet<RefusalValue>,
}

type ProcessIndex = usize;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Close(ProcessIndex),
    Accept(ProcessIndex, Proposal),
    LearnStart(ProcessIndex),
    Start { member: ExecutorIndex, disk: Disk },
    Copy { target: ProcessIndex, source: ProcessIndex },
    Activate(ProcessIndex),
}

impl RefusalBounds {
    fn get_members(&self) -> ExecutorSet {
        ExecutorSet::from_count(self.member_count)
    }

    fn create_view(&self, state: &State, view_index: usize) -> ViewId {
        let mut incarnations = Incarnations::default();
        state.processes[self.member_count..][..view_index]
            .iter()
            .for_each(|start| incarnations.0[start.member].counter += 1);
        ViewId::new(0, self.get_members(), &incarnations)
    }

    /// Returns whether the process at `index` would exit on learning of the first `view_index` starts.
    fn is_superseded(&self, state: &State, index: ProcessIndex, view_index: usize) -> bool {
        let later = (index + 1).max(self.member_count)..self.member_count + view_index;
        later.into_iter().any(|other| state.processes[other].member == state.processes[index].member)
    }

    /// Returns the slot at which the close of `member` holds its checkpoint.
    fn compute_first_slot(&self, member: ExecutorIndex) -> u64 {
        (member * (self.start_count + 1)) as u64
    }

    fn send_state(&self, state: &mut State, index: ProcessIndex) {
        let Process { member, view_index, disk, .. } = state.processes[index].clone();
        // Each view gives another value, and the last member has the latest block.
        let block = BlockTime { slot: self.compute_first_slot(member) + view_index as u64, time_ms: 0 };
        let member_state = match disk.and_then(|refusal| refusal.accepted) {
            Some(proposal) => MemberState::Accepted(proposal),
            None => MemberState::Draft(RefusalValue {
                reason: RefusalReason::QuorumTimeout,
                block,
                request: RefusedRequest::default(),
            }),
        };
        state.sent_states.insert((view_index, member, member_state));
        let mut provers = vec![MemberStates::new(self.create_view(state, view_index), self.get_members())];
        for member in 0..self.member_count {
            let sent = || state.sent_states.iter().filter(|sent| (sent.0, sent.1) == (view_index, member));
            let merge_state = |mut prover: MemberStates, state: &MemberState| {
                prover.merge_state(member, prover.get_view(), state.clone());
                prover
            };
            let mut successors = Vec::new();
            for prover in provers {
                successors.extend(sent().map(|sent| merge_state(prover.clone(), &sent.2)));
                successors.extend(sent().next().is_none().then_some(prover));
            }
            provers = successors;
        }
        for prover in provers {
            match prover.find_step() {
                ProverStep::Propose(proposal, _) => _ = state.proposals.insert(proposal),
                ProverStep::Final(value) => _ = state.final_values.insert(value),
                ProverStep::Collect(_) => {}
            }
        }
    }
}

impl Model for RefusalBounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_process =
            |member| Process { member, view_index: 0, is_active: true, has_active_source: true, disk: Disk::default() };
        let snapshots = (0..self.member_count).map(|member| (member, Disk::default())).collect();
        vec![State { processes: (0..self.member_count).map(create_process).collect(), snapshots, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let start_count = state.processes.len() - self.member_count;
        for (index, process) in state.processes.iter().enumerate() {
            if process.view_index < start_count && !self.is_superseded(state, index, process.view_index + 1) {
                actions.push(Action::LearnStart(index));
            }
            if !process.is_active {
                let is_source = |&source: &ProcessIndex| {
                    let view_index = process.view_index.max(state.processes[source].view_index);
                    source != index && [source, index].iter().all(|&each| !self.is_superseded(state, each, view_index))
                };
                let sources = (0..state.processes.len()).filter(is_source);
                actions.extend(sources.map(|source| Action::Copy { target: index, source }));
                actions.extend(process.has_active_source.then_some(Action::Activate(index)));
                continue;
            }
            actions.push(Action::Close(index));
            if process.disk.is_some() {
                actions.extend(state.proposals.iter().map(|proposal| Action::Accept(index, proposal.clone())));
            }
        }
        if start_count < self.start_count {
            actions.extend(state.snapshots.iter().cloned().map(|(member, disk)| Action::Start { member, disk }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Close(index) => {
                let (earliest_block, request) = Default::default();
                next.processes[index].disk.get_or_insert(RefusalState { earliest_block, request, accepted: None });
                self.send_state(&mut next, index);
            }
            Action::Accept(index, proposal) => {
                let process = &mut next.processes[index];
                let view = self.create_view(state, process.view_index);
                process.disk.as_mut()?.accept_proposal(view, &proposal).then_some(())?;
                self.send_state(&mut next, index);
            }
            Action::LearnStart(index) => next.processes[index].view_index += 1,
            Action::Start { member, disk } => next.processes.push(Process {
                member,
                view_index: state.processes.len() - self.member_count + 1,
                is_active: false,
                has_active_source: false,
                disk,
            }),
            Action::Copy { target, source } => {
                let view_index = state.processes[target].view_index.max(state.processes[source].view_index);
                next.processes[source].view_index = view_index;
                let (source, target) = (&state.processes[source], &mut next.processes[target]);
                target.view_index = view_index;
                target.has_active_source |= source.is_active;
                match (&mut target.disk, &source.disk) {
                    (Some(own), Some(other)) => own.merge(other),
                    (own @ None, other) => own.clone_from(other),
                    (Some(_), None) => {}
                }
            }
            Action::Activate(index) => next.processes[index].is_active = true,
        }
        if next.processes.len() - self.member_count < self.start_count {
            next.snapshots.extend(next.processes.iter().map(|process| (process.member, process.disk.clone())));
        } else {
            next.snapshots.clear();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one value per refusal", |_, state| state.final_values.len() <= 1),
            Property::<Self>::always("every active member holds a final value", |model, state| {
                let newest_index = state.processes.len() - model.member_count;
                let holds_refusal = |(index, process): (ProcessIndex, &Process)| {
                    let is_serving = process.is_active && !model.is_superseded(state, index, newest_index);
                    let accepted = process.disk.as_ref().and_then(|refusal| refusal.accepted.as_ref());
                    !is_serving || accepted.is_some_and(|proposal| state.final_values.contains(&proposal.value))
                };
                state.final_values.is_empty() || state.processes.iter().enumerate().all(holds_refusal)
            }),
            Property::<Self>::always("no value precedes a member's close", |model, state| {
                let min_slot = model.compute_first_slot(model.member_count - 1);
                state.final_values.iter().all(|value| value.block.slot >= min_slot)
            }),
            Property::<Self>::sometimes("a final value, and another proposal after a start", |model, state| {
                let has_rival = |value: &RefusalValue| state.proposals.iter().any(|other| other.value != *value);
                state.final_values.iter().any(|value| model.start_count == 0 || has_rival(value))
            }),
        ]
    }
}
