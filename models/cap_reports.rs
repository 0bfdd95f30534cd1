//! Model of one cap of two units in one period, with delayed reports and with two versions of one intent.
//!
//! It refines `caps.rs`, and makes the same assumptions. A report is created in one step and used in any later one. To
//! bound the states, only one executor, the *observer*, drops units by delayed reports; the others read their peers'
//! present state. Every charge is one unit.

mod explorer;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const UNIT_COUNT: usize = 2;
/// Claims 0 and 1 belong to intent 0, and claim 1 has the higher number. Claim 2 belongs to intent 1.
const CLAIM_COUNT: usize = 3;
const CLAIMS_BY_INTENT: [u8; 2] = [0b011, 0b100];
/// At most this many executors ever start unchecked. Each gets a label, by which its helpers name it.
const LABEL_COUNT: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Executor {
    is_observer: bool,
    /// The label's bit, or zero.
    label: u8,
    is_recovering: bool,
    is_unchecked: bool,
    /// The open claims on this disk.
    reserved: u8,
    /// The claims whose reservations a sender can still count, whatever the disk has lost.
    counted: u8,
    /// With `has_spent_claims`: the open claims that this process has reserved, and not restored or copied.
    own_claims: u8,
    /// The claims whose spending a peer can still count, whatever the disk has lost.
    reported_spent: u8,
    /// The intents whose landings this disk has.
    landings: u8,
    /// For each unit, the intents for which it was spent here or at a peer from which it was adopted.
    spent: [u8; UNIT_COUNT],
    /// The labels for whose coverage checks this process drops no unit.
    held_for: u8,
    /// The report for the observer: the units that it lacks, and the intents for which its sender no longer reserves.
    absent_units: u8,
    ended_intents: u8,
    /// The page that each label has from this executor: the units that are spent and not reserved.
    held_units: [u8; LABEL_COUNT],
    /// Those pages are from an earlier incarnation.
    has_old_pages: bool,
    /// This executor has stored the incarnation that supersedes them.
    knows_restart: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    units: [u8; CLAIM_COUNT],
    granted: u8,
    /// The claims of the versions that have landed.
    landed_claims: u8,
    expired: u8,
    disk_fault_count: u8,
    restart_count: u8,
}

#[derive(Clone, Copy, Debug)]
#[allow(dead_code)]
enum Action {
    Reserve { executor: usize, claim: usize, units: u8 },
    Land { claim: usize },
    Expire { intent: usize },
    RecordLanding { executor: usize, intent: usize },
    Release { executor: usize, claim: usize },
    SpendGrantedClaim { executor: usize, claim: usize },
    SpendHiddenIntent { executor: usize, intent: usize },
    ReportAbsence { executor: usize },
    DropUnit { executor: usize, unit: usize },
    Hold { executor: usize, unchecked: usize },
    EndHold { executor: usize, checked: usize },
    SendPage { executor: usize, unchecked: usize },
    PassCoverageCheck { executor: usize },
    Restart { executor: usize, forgotten_claims: u8 },
    Recover { executor: usize, sources: u8 },
}

struct ReportModel {
    mutation: String,
    intent_count: usize,
    /// Whether the two claims of intent 0 belong to different versions.
    has_two_versions: bool,
    /// Whether the retention can hide the outcome of an expired intent.
    has_retention: bool,
    has_observer: bool,
    /// Whether executors report the granted claims of intent 0 that they spend.
    has_spent_claims: bool,
    /// Whether restarts and reports come only after intent 0 has landed and expired.
    has_late_faults: bool,
    max_disk_fault_count: u8,
    max_restart_count: u8,
}

type Visit<'a> = &'a mut dyn FnMut(Action, State);

fn iter_bits(bits: u8) -> impl Iterator<Item = usize> {
    (0..8).filter(move |index| bits >> index & 1 == 1)
}

fn iter_subsets(size: u32, excluded: usize) -> impl Iterator<Item = u8> {
    (0..32_u8).filter(move |bits| bits.count_ones() == size && bits >> excluded & 1 == 0)
}

fn list_claims(intents: u8) -> u8 {
    iter_bits(intents).fold(0, |claims, intent| claims | CLAIMS_BY_INTENT[intent])
}

impl Executor {
    fn get_spent_units(&self) -> u8 {
        (0..UNIT_COUNT).map(|unit| u8::from(self.spent[unit] != 0) << unit).sum()
    }

    fn can_reserve(&self) -> bool {
        !self.is_recovering && !self.is_unchecked
    }

    fn adopt_units(&mut self, spent: [u8; UNIT_COUNT]) {
        (0..UNIT_COUNT).for_each(|unit| self.spent[unit] |= spent[unit]);
    }
}

impl State {
    fn get_units(&self, claims: u8) -> u8 {
        iter_bits(claims).fold(0, |all, claim| all | self.units[claim])
    }

    fn get_used_units(&self, index: usize) -> u8 {
        self.executors[index].get_spent_units() | self.get_units(self.executors[index].reserved)
    }

    fn get_landed_intents(&self) -> u8 {
        (0..2).map(|intent| u8::from(self.landed_claims & CLAIMS_BY_INTENT[intent] != 0) << intent).sum()
    }

    fn unite(&self, executors: u8, select: impl Fn(&Executor) -> u8) -> u8 {
        iter_bits(executors).fold(0, |all, index| all | select(&self.executors[index]))
    }

    fn spend_claims(&mut self, index: usize, claims: u8) {
        for claim in iter_bits(self.executors[index].reserved & claims) {
            iter_bits(self.units[claim]).for_each(|unit| self.executors[index].spent[unit] |= 1 << (claim / 2));
        }
        self.executors[index].reserved &= !claims;
    }

    /// Adds landings to a disk, spends the claims of their versions, and releases those of other versions.
    fn record_landings(&mut self, index: usize, intents: u8) {
        self.executors[index].landings |= intents;
        let claims = list_claims(self.executors[index].landings);
        self.spend_claims(index, claims & self.landed_claims);
        self.executors[index].reserved &= !claims;
    }

    /// Starts a new round of the executor at `index`, in which no earlier report counts.
    fn start_round(&mut self, index: usize) {
        if self.executors[index].is_observer {
            self.executors.iter_mut().for_each(|other| (other.absent_units, other.ended_intents) = (0, 0));
        }
    }

    fn discard_pages(&mut self, label: u8, is_discarded: impl Fn(&Executor) -> bool) {
        for other in self.executors.iter_mut().filter(|other| is_discarded(other)) {
            iter_bits(label).for_each(|index| other.held_units[index] = 0);
        }
    }
}

impl ReportModel {
    fn has_mutation(&self, name: &str) -> bool {
        self.mutation == name
    }

    fn try_reserve(&self, state: &mut State, index: usize, claim: usize) -> bool {
        let (executor, intent) = (state.executors[index], claim / 2);
        let used_units = executor.get_spent_units() | state.get_units(executor.reserved & !CLAIMS_BY_INTENT[intent]);
        let has_ended = (state.expired | executor.landings) >> intent & 1 == 1;
        let is_repeated = if self.has_spent_claims { executor.own_claims } else { executor.counted } >> claim & 1 == 1;
        if !executor.can_reserve() || has_ended || used_units & state.units[claim] != 0 || is_repeated {
            return false;
        }
        state.executors[index].reserved |= 1 << claim;
        state.executors[index].counted |= 1 << claim;
        state.executors[index].own_claims |= u8::from(self.has_spent_claims) << claim;
        if state.executors.iter().filter(|other| other.counted >> claim & 1 == 1).count() >= QUORUM_SIZE {
            state.granted |= 1 << claim;
        }
        true
    }

    /// Intent 1 is granted and lands in one step.
    fn visit_reservations(&self, state: &State, index: usize, visit: Visit) {
        for claim in 0..=self.intent_count {
            for units in [1, 2].into_iter().filter(|&units| [0, units].contains(&state.units[claim])) {
                let mut next = *state;
                next.units[claim] = units;
                if !self.try_reserve(&mut next, index, claim) {
                    continue;
                }
                if claim < 2 {
                    visit(Action::Reserve { executor: index, claim, units }, next);
                    continue;
                }
                for peers in iter_subsets(2, index) {
                    let mut next = next;
                    if iter_bits(peers).all(|peer| self.try_reserve(&mut next, peer, claim)) {
                        (next.landed_claims, next.expired) = (next.landed_claims | 1 << claim, next.expired | 2);
                        next.executors.iter_mut().for_each(|executor| executor.counted &= !(1 << claim));
                        visit(Action::Reserve { executor: index, claim, units }, next);
                    }
                }
            }
        }
    }

    fn visit_releases(&self, state: &State, index: usize, visit: Visit) {
        let (executor, landed) = (state.executors[index], state.get_landed_intents());
        for intent in iter_bits(landed & !executor.landings) {
            let mut next = *state;
            next.record_landings(index, 1 << intent);
            visit(Action::RecordLanding { executor: index, intent }, next);
        }
        for intent in iter_bits(state.expired).filter(|_| self.has_retention) {
            let mut next = *state;
            match self.has_mutation("hidden_intent_is_released") {
                true => next.executors[index].reserved &= !CLAIMS_BY_INTENT[intent],
                false => next.spend_claims(index, CLAIMS_BY_INTENT[intent]),
            }
            visit(Action::SpendHiddenIntent { executor: index, intent }, next);
        }
        let can_supersede = !self.has_two_versions || self.has_mutation("other_version_supersedes");
        let mut releasable = list_claims(state.expired & !landed) | state.granted >> 1 & u8::from(can_supersede);
        for claim in (0..2).filter(|_| self.has_spent_claims && !self.has_two_versions) {
            if (executor.own_claims & state.granted & state.landed_claims) >> claim & 1 == 1 {
                let mut next = *state;
                next.spend_claims(index, 1 << claim);
                next.executors[index].reported_spent |= 1 << claim;
                visit(Action::SpendGrantedClaim { executor: index, claim }, next);
            }
            let report_count = state.executors.iter().filter(|other| other.reported_spent >> claim & 1 == 1).count();
            if report_count >= QUORUM_SIZE - usize::from(self.has_mutation("minority_spends_claim")) {
                releasable |= CLAIMS_BY_INTENT[0] & !(1 << claim);
            }
        }
        for claim in iter_bits(executor.reserved & releasable) {
            let mut next = *state;
            next.executors[index].reserved &= !(1 << claim);
            visit(Action::Release { executor: index, claim }, next);
        }
    }

    fn visit_comparisons(&self, state: &State, index: usize, visit: Visit) {
        let executor = state.executors[index];
        let create_report = |peer: usize| match state.executors[peer].can_reserve() {
            true if self.has_mutation("report_ignores_slot") => (!state.get_used_units(peer) & 3, 3),
            true => (!state.get_used_units(peer) & 3, state.expired),
            false => (0, 0),
        };
        if self.has_observer
            && !executor.is_observer
            && state.executors.iter().any(|other| other.is_observer && !other.is_recovering)
        {
            let mut next = *state;
            (next.executors[index].absent_units, next.executors[index].ended_intents) = create_report(index);
            if next.executors[index].absent_units != 0 && next.executors[index].ended_intents != 0 {
                visit(Action::ReportAbsence { executor: index }, next);
            }
        }
        if executor.is_unchecked || executor.held_for != 0 && !self.has_mutation("helper_drops_units") {
            return;
        }
        for unit in iter_bits(executor.get_spent_units()) {
            let reports_absence = |&peer: &usize| {
                let other = state.executors[peer];
                let (units, intents) =
                    if executor.is_observer { (other.absent_units, other.ended_intents) } else { create_report(peer) };
                units >> unit & 1 == 1 && executor.spent[unit] & !intents == 0
            };
            if (0..EXECUTOR_COUNT).filter(reports_absence).count() >= QUORUM_SIZE {
                let mut next = *state;
                next.executors[index].spent[unit] = 0;
                visit(Action::DropUnit { executor: index, unit }, next);
            }
        }
    }

    /// The steps of the executor at `index` for the coverage checks of its peers.
    fn visit_help(&self, state: &State, index: usize, visit: Visit) {
        let executor = state.executors[index];
        for (peer, other) in
            state.executors.iter().enumerate().filter(|&(peer, other)| peer != index && other.label != 0)
        {
            let mut next = *state;
            if other.can_reserve() && executor.held_for & other.label != 0 {
                next.executors[index].held_for &= !other.label;
                if !self.has_mutation("report_predates_check") {
                    next.start_round(index);
                }
                visit(Action::EndHold { executor: index, checked: peer }, next);
            } else if other.is_unchecked && !other.is_recovering {
                next.executors[index].held_for |= other.label;
                next.executors[index].adopt_units(other.spent);
                visit(Action::Hold { executor: index, unchecked: peer }, next);
                if executor.held_for & other.label == 0 {
                    continue;
                }
                let mut next = *state;
                if executor.has_old_pages {
                    next.executors[index].held_units = [0; LABEL_COUNT];
                    next.executors[index].has_old_pages = false;
                }
                if executor.knows_restart && !self.has_mutation("page_outlives_its_incarnation") {
                    next.discard_pages(other.label, |author| author.has_old_pages);
                }
                next.executors[index].held_units[other.label.trailing_zeros() as usize] =
                    executor.get_spent_units() & !state.get_units(executor.reserved);
                next.executors[peer].adopt_units(executor.spent);
                visit(Action::SendPage { executor: index, unchecked: peer }, next);
            }
        }
    }

    fn visit_coverage_check(&self, state: &State, index: usize, visit: Visit) {
        let executor = state.executors[index];
        // The sum reaches the expiry of every intent for which a unit was spent.
        let spent_intents =
            if self.has_mutation("sum_precedes_spent_units") { 0 } else { executor.spent[0] | executor.spent[1] };
        let sum = (state.get_landed_intents() & (executor.landings | spent_intents)).count_ones();
        let label_index = executor.label.trailing_zeros() as usize;
        let is_held = |&unit: &usize| {
            state.executors.iter().filter(|other| other.held_units[label_index] >> unit & 1 == 1).count()
                >= QUORUM_SIZE - 1
        };
        let covered_count =
            iter_bits(executor.get_spent_units() & !state.get_units(executor.reserved)).filter(is_held).count();
        if spent_intents & !state.expired == 0 && covered_count as u32 >= sum {
            let mut next = *state;
            next.executors[index].is_unchecked = false;
            next.discard_pages(executor.label, |_| true);
            if !self.has_mutation("report_predates_check") {
                next.start_round(index);
            }
            visit(Action::PassCoverageCheck { executor: index }, next);
        }
    }

    fn visit_restarts(&self, state: &State, index: usize, visit: Visit) {
        let executor = state.executors[index];
        let mut restart = |disk: Executor, forgotten_claims: u8| {
            let mut next = *state;
            next.disk_fault_count += u8::from(forgotten_claims != 0);
            next.restart_count += u8::from(forgotten_claims == 0);
            next.executors[index] = Executor { is_recovering: true, held_for: 0, own_claims: 0, ..disk };
            next.start_round(index);
            next.discard_pages(executor.label, |_| true);
            if next.disk_fault_count <= self.max_disk_fault_count && next.restart_count <= self.max_restart_count {
                visit(Action::Restart { executor: index, forgotten_claims }, next);
            }
        };
        for forgotten_claims in (0..1 << CLAIM_COUNT).filter(|claims| claims & !executor.reserved == 0) {
            restart(Executor { reserved: executor.reserved & !forgotten_claims, ..executor }, forgotten_claims);
        }
        restart(Executor { reserved: 0, landings: 0, spent: [0; UNIT_COUNT], ..executor }, u8::MAX);
    }

    fn visit_recoveries(&self, state: &State, index: usize, visit: Visit) {
        let executor = state.executors[index];
        let free_label =
            (0..LABEL_COUNT).map(|index| 1 << index).find(|label| state.unite(31, |other| other.label) & label == 0);
        let label = Some(executor.label).filter(|&label| label != 0).or(free_label);
        for sources in (2..=4).flat_map(|size| iter_subsets(size, index)) {
            let has_two_peers = sources.count_ones() == 2;
            let is_allowed = match sources.count_ones() {
                2 => executor.is_recovering && executor.counted == 0 && label.is_some(),
                3 => iter_bits(sources).all(|source| state.executors[source].can_reserve()),
                _ => true,
            };
            if !is_allowed {
                continue;
            }
            let mut next = *state;
            next.executors[index].reserved |= state.unite(sources, |source| source.reserved);
            iter_bits(sources).for_each(|source| next.executors[index].adopt_units(state.executors[source].spent));
            let landings = state.unite(sources, |source| source.landings);
            next.record_landings(index, if has_two_peers { state.get_landed_intents() } else { landings });
            next.executors[index].counted &= state.unite(sources, |source| source.reserved);
            // Any later report of a source names the new incarnation.
            if !self.has_mutation("spent_claim_outlives_its_incarnation") {
                next.executors[index].reported_spent &= state.unite(sources, |source| source.reported_spent);
            }
            (next.executors[index].is_recovering, next.executors[index].is_unchecked) = (false, has_two_peers);
            next.executors[index].label = if has_two_peers { label.unwrap_or(0) } else { executor.label };
            next.start_round(index);
            next.discard_pages(executor.label, |_| true);
            if executor.held_units != [0; LABEL_COUNT] && (executor.is_recovering || executor.has_old_pages) {
                next.executors[index].has_old_pages = true;
                for (peer, other) in next.executors.iter_mut().enumerate() {
                    other.knows_restart = sources >> peer & 1 == 1 || other.knows_restart && !executor.is_recovering;
                }
                if !self.has_mutation("page_outlives_its_incarnation") {
                    iter_bits(state.unite(sources, |source| source.label))
                        .for_each(|label_index| next.executors[index].held_units[label_index] = 0);
                }
            }
            visit(Action::Recover { executor: index, sources }, next);
        }
    }
}

impl Model for ReportModel {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.executors[0].is_observer = self.has_observer;
        vec![state]
    }

    fn visit_successors(&self, state: &State, visit: &mut dyn FnMut(Action, State)) {
        let visit: Visit = &mut |action, mut next: State| {
            next.executors.iter_mut().for_each(|executor| executor.own_claims &= executor.reserved);
            visit(action, next);
        };
        for (index, executor) in state.executors.iter().enumerate() {
            if !executor.can_reserve() {
                self.visit_recoveries(state, index, visit);
            }
            if executor.is_recovering {
                continue;
            }
            if executor.is_unchecked {
                self.visit_coverage_check(state, index, visit);
            }
            self.visit_reservations(state, index, visit);
            self.visit_releases(state, index, visit);
            if self.has_late_faults && state.expired & state.get_landed_intents() & 1 == 0 {
                continue;
            }
            self.visit_comparisons(state, index, visit);
            self.visit_help(state, index, visit);
            self.visit_restarts(state, index, visit);
        }
        if state.expired & 1 == 0 && state.get_units(CLAIMS_BY_INTENT[0]) != 0 {
            let mut next = State { expired: state.expired | 1, ..*state };
            next.executors.iter_mut().for_each(|executor| executor.counted &= !CLAIMS_BY_INTENT[0]);
            visit(Action::Expire { intent: 0 }, next);
        }
        for claim in iter_bits(state.granted & 3).filter(|_| (state.expired | state.get_landed_intents()) & 1 == 0) {
            let claims = if self.has_two_versions { 1 << claim } else { CLAIMS_BY_INTENT[0] };
            visit(Action::Land { claim }, State { landed_claims: state.landed_claims | claims, ..*state });
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        let open_claims = state.unite(31, |executor| executor.reserved);
        iter_bits(list_claims(state.expired) & !open_claims).for_each(|claim| state.units[claim] = 0);
        let granted_claims = if self.has_spent_claims { CLAIMS_BY_INTENT[0] } else { 1 };
        if state.expired & 1 == 1 && open_claims & granted_claims == 0 {
            state.executors.iter_mut().for_each(|executor| executor.reported_spent = 0);
            state.granted &= !3;
        }
        for executor in &mut state.executors {
            executor.has_old_pages &= executor.held_units != [0; LABEL_COUNT];
        }
        if !state.executors.iter().any(|executor| executor.has_old_pages) {
            state.executors.iter_mut().for_each(|executor| executor.knows_restart = false);
        }
        let (mut swapped, swap_units) = (state, |units: u8| units >> 1 | (units & 1) << 1);
        swapped.units = swapped.units.map(swap_units);
        for executor in &mut swapped.executors {
            executor.spent.reverse();
            executor.absent_units = swap_units(executor.absent_units);
            executor.held_units = executor.held_units.map(swap_units);
        }
        [&mut state, &mut swapped].into_iter().for_each(|state| state.executors.sort_unstable());
        std::cmp::min_by_key(state, swapped, |state| (state.units, state.executors))
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        // A further intent could claim every unit that three executors have free.
        let can_overspend = |group: u8| {
            let units = iter_bits(group).fold(0, |all, index| all | state.get_used_units(index));
            iter_bits(group).all(|index| state.executors[index].can_reserve())
                && units.count_ones() < state.get_landed_intents().count_ones()
        };
        iter_subsets(3, 7).any(can_overspend).then_some("three executors can grant more than the cap has left")
    }
}

fn main() {
    check_model(&ReportModel {
        mutation: read_argument("mutation", String::new()),
        intent_count: read_argument("intents", 1),
        has_two_versions: read_argument("two_versions", false),
        has_retention: read_argument("retention", false),
        has_observer: read_argument("observer", true),
        has_spent_claims: read_argument("spent_claims", false),
        has_late_faults: read_argument("late_faults", false),
        max_disk_fault_count: read_argument("disk_faults", 0),
        max_restart_count: read_argument("restarts", 0),
    });
}
