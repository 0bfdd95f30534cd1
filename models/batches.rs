//! Checks that a batch only abbreviates its members: after any input, the shared state gives, by substitution, exactly the
//! state that each member would have had alone. It uses the product's [`MemberSet`] and [`MemberBinding`].

mod explorer;

use explorer::{Model, check_model, read_argument};
use quorate_rules::{ClaimNumber, MemberBinding, MemberSet};

const MAX_MEMBER_COUNT: usize = 4;
const MAX_PEER_COUNT: usize = 4;

/// A version or a claim: its member's index, and which of that member's two it is.
type Value = (u8, bool);

/// What an executor knows of one intent. Its vote, its certificate and its grant follow from this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct IntentState {
    build: Option<Value>,
    /// By peer: the version, and the claim that the peer has reserved.
    votes: [Option<(Value, Option<Value>)>; MAX_PEER_COUNT],
    /// The proposed claims, each with its version.
    claims: [Option<(Value, Value)>; 2],
}

#[derive(Clone, Copy, Debug)]
enum InputKind {
    Build,
    Vote {
        peer: usize,
        has_claim: bool,
    },
    Claim,
    /// The peer's records are discarded.
    Restart {
        peer: usize,
    },
    /// Any input that has no abbreviation, such as a rival request or a close.
    Other,
}

/// An input for each member in `members`. The bits of `versions` and `claims` choose each member's values.
#[derive(Clone, Copy, Debug)]
struct Input {
    kind: InputKind,
    members: u8,
    versions: u8,
    claims: u8,
}

impl Input {
    fn get_values(self, member: usize) -> (Option<Value>, Option<Value>) {
        let [version, claim] = [self.versions, self.claims].map(|bits| Some((member as u8, bits >> member & 1 == 1)));
        match self.kind {
            InputKind::Build | InputKind::Vote { has_claim: false, .. } => (version, None),
            InputKind::Vote { .. } | InputKind::Claim => (version, claim),
            InputKind::Restart { .. } | InputKind::Other => (None, None),
        }
    }
}

fn to_binding((version, claim): (Option<Value>, Option<Value>)) -> MemberBinding<Value> {
    MemberBinding { version, claim: claim.map(|(_, is_second)| ClaimNumber::new(is_second.into(), 0)) }
}

impl IntentState {
    fn apply_input(&mut self, input: Input, member: usize) {
        match (input.kind, input.get_values(member)) {
            (InputKind::Build, (version, _)) => self.build = self.build.or(version),
            (InputKind::Vote { peer, .. }, (Some(version), claim)) => {
                _ = self.votes[peer].get_or_insert((version, claim))
            }
            (InputKind::Claim, (Some(version), Some(claim))) if !self.claims.contains(&Some((version, claim))) => {
                self.claims
                    .iter_mut()
                    .filter(|known| known.is_none())
                    .take(1)
                    .for_each(|free| *free = Some((version, claim)));
            }
            (InputKind::Restart { peer }, _) => self.votes[peer] = None,
            _ => {}
        }
    }

    fn replace_member(mut self, member: usize, binding: MemberBinding<Value>) -> Self {
        let version = binding.version.unwrap_or_default();
        let claim = (member as u8, binding.claim == Some(ClaimNumber::new(1, 0)));
        self.build = self.build.map(|_| version);
        self.votes = self.votes.map(|vote| vote.map(|(_, named)| (version, named.map(|_| claim))));
        self.claims = self.claims.map(|proposal| proposal.map(|_| (version, claim)));
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Member {
    /// The first member of its batch.
    representative: u8,
    binding: MemberBinding<Value>,
    /// The state of the batch, which only its representative has.
    shared: IntentState,
    /// The state that the member would have alone.
    expected: IntentState,
}

impl Member {
    fn new(representative: usize) -> Self {
        let (shared, expected) = Default::default();
        Self { representative: representative as u8, binding: MemberBinding::UNBOUND, shared, expected }
    }
}

type State = [Member; MAX_MEMBER_COUNT];

fn list_batch(state: &State, member: usize) -> Vec<usize> {
    (0..MAX_MEMBER_COUNT).filter(|&other| state[other].representative == state[member].representative).collect()
}

/// Returns the state that the executor acts on for `member`.
fn derive_state(state: &State, member: usize) -> IntentState {
    let representative = usize::from(state[member].representative);
    let shared = state[representative].shared;
    if representative == member { shared } else { shared.replace_member(member, state[member].binding) }
}

struct Batches {
    member_count: usize,
    peer_count: usize,
    mutation: String,
}

impl Batches {
    /// Splits the batch of `members` so that those have a state of their own.
    fn isolate_members(&self, state: &mut State, members: &[usize]) {
        let (batch, mut positions) = (list_batch(state, members[0]), MemberSet::default());
        (0..batch.len()).filter(|&at| members.contains(&batch[at])).for_each(|at| positions.insert(at));
        let Some(leaving) = positions.find_leaving_members(batch.len()) else { return };
        let leaving = leaving.extract_elements(&mut batch.clone());
        let is_mutated = self.mutation == "split_keeps_values";
        state[leaving[0]].shared = if is_mutated { state[batch[0]].shared } else { derive_state(state, leaving[0]) };
        leaving.iter().for_each(|&member| state[member].representative = leaving[0] as u8);
    }

    fn permits_input(&self, binding: MemberBinding<Value>, input: Input, member: usize) -> bool {
        let named = to_binding(input.get_values(member));
        match (self.mutation.as_str(), input.kind) {
            (_, InputKind::Other) => false,
            ("build_is_not_compared", InputKind::Build) | ("vote_is_not_compared", InputKind::Vote { .. }) => true,
            ("claim_is_not_compared", _) => binding.permits(&MemberBinding { claim: None, ..named }),
            _ => binding.permits(&named),
        }
    }

    fn apply_input(&self, mut state: State, input: Input) -> State {
        let members = (0..self.member_count).filter(|member| input.members >> member & 1 == 1);
        members.clone().for_each(|member| state[member].expected.apply_input(input, member));
        let (permitted, singles): (Vec<_>, Vec<_>) =
            members.partition(|&member| self.permits_input(state[member].binding, input, member));
        let list_group =
            |first| Vec::from_iter(permitted.iter().copied().filter(|&each| state[each].representative == first));
        let groups = Vec::from_iter((0..MAX_MEMBER_COUNT as u8).map(list_group).filter(|group| !group.is_empty()));
        for group in groups.into_iter().chain(singles.into_iter().map(|member| vec![member])) {
            if self.mutation != "partial_input_splits_nothing" {
                self.isolate_members(&mut state, &group);
            }
            for &member in group.iter().filter(|_| self.mutation != "input_does_not_bind") {
                state[member].binding.merge(&to_binding(input.get_values(member)));
            }
            state[usize::from(state[group[0]].representative)].shared.apply_input(input, group[0]);
        }
        state
    }
}

impl Model for Batches {
    type State = State;
    type Action = Input;

    fn list_initial_states(&self) -> Vec<State> {
        vec![std::array::from_fn(|member| Member::new(if member < self.member_count { 0 } else { member }))]
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Input, State)) {
        let list_peer_kinds = |peer| {
            let [plain, claiming] = [false, true].map(|has_claim| InputKind::Vote { peer, has_claim });
            [plain, claiming, InputKind::Restart { peer }]
        };
        let kinds = [InputKind::Build, InputKind::Claim, InputKind::Other];
        for kind in (0..self.peer_count).flat_map(list_peer_kinds).chain(kinds) {
            for members in 1..1_u8 << self.member_count {
                let (version, claim) = Input { kind, members, versions: 0, claims: 0 }.get_values(0);
                let list_choices =
                    |value: Option<_>| (0..=value.map_or(0, |_| members)).filter(move |bits| bits & !members == 0);
                for (versions, claims) in
                    list_choices(version).flat_map(|bits| list_choices(claim).map(move |other| (bits, other)))
                {
                    let input = Input { kind, members, versions, claims };
                    visit(input, self.apply_input(*state, input));
                }
            }
        }
    }

    /// A member that is alone with the right state keeps it, so its values no longer matter.
    fn canonicalize_state(&self, state: State) -> State {
        let is_settled =
            |member| list_batch(&state, member).len() == 1 && state[member].shared == state[member].expected;
        std::array::from_fn(|member| if is_settled(member) { Member::new(member) } else { state[member] })
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let differs = |member: usize| derive_state(state, member) != state[member].expected;
        (0..self.member_count).any(differs).then_some("a member acts on another state than its own")
    }
}

fn main() {
    let (member_count, peer_count) = (read_argument("members", 3), read_argument("peers", 2));
    assert!(
        member_count <= MAX_MEMBER_COUNT && peer_count <= MAX_PEER_COUNT,
        "members={member_count} peers={peer_count}"
    );
    check_model(&Batches { member_count, peer_count, mutation: read_argument("mutation", String::new()) });
}
