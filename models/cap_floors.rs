//! Model of the rebase of one cap. `journal/cap-rebase.md` has the rule, which the product does not have yet.
//!
//! A *base* is a slot and at least the sum of the landings through it. An executor *accepts* a base by raising its floor to that, and a
//! quorum's acceptances *commit* it. Whoever *applies* a committed base discards the spent units that are *settled* by its slot:
//! their intents have landed or expired.
//!
//! Every charge is one unit, and intent `i` expires at slot `i + 1`. The voting rules and the rules of a start are assumed. A commit
//! is recorded at the earliest step at which any executor could count the reports, and is applied at any later one.

mod explorer;

use explorer::{Model, check_model, read_argument};

const EXECUTOR_COUNT: usize = 5;
const QUORUM_SIZE: usize = 3;
const MAX_UNIT_COUNT: usize = 3;
const MAX_CLAIM_COUNT: usize = 3;
const MAX_SLOT: usize = 3;
/// Each slot has a base with the exact sum, and one with a higher bound.
const MAX_BASE_COUNT: usize = 2 * MAX_SLOT;
const MAX_LOST_DISK_COUNT: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Checked,
    Unchecked,
    /// The disk has lost data, and its start has not ended.
    Recovering,
}

#[derive(Clone, Copy, Debug)]
struct Base {
    slot: u8,
    /// Its amount exceeds the sum by 1.
    is_bound: bool,
}

impl Base {
    fn to_index(self) -> usize {
        usize::from(2 * (self.slot - 1) + u8::from(self.is_bound))
    }
}

/// The report of an acceptance. Each disk fault has one bit, which stands for the incarnation that follows it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Report {
    is_sent: bool,
    /// The incarnations that its packet carries.
    known_faults: u8,
    /// The incarnations that supersede its sender.
    later_faults: u8,
}

/// What a log and a copy have of the accounts.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    reserved: u8,
    /// For each spent unit, a slot by which its claims are settled. Zero stands for a unit that is not spent.
    spent_slots: [u8; MAX_UNIT_COUNT],
    floor: u8,
    /// The latest slot of the bases that the floor stands for.
    floor_slot: u8,
    /// The slot of the applied base.
    base_slot: u8,
    /// The sums name the period.
    has_landing: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Executor {
    phase: Phase,
    disk: Disk,
    /// The claims whose reservations a sender can still count, whatever the disk has lost.
    counted: u8,
    /// Whatever the disk has lost expires by this slot.
    lost_slot: u8,
    reports: [Report; MAX_BASE_COUNT],
    known_faults: u8,
    /// The bit of the disk fault from which it recovers.
    own_fault: u8,
    /// It is unchecked in the account of the overlapping period.
    is_other_unchecked: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    executors: [Executor; EXECUTOR_COUNT],
    /// Each claim's unit plus 1, once it is issued.
    units: [u8; MAX_CLAIM_COUNT],
    granted: u8,
    /// By intent. Zero stands for one that has not landed.
    landing_slots: [u8; MAX_SLOT],
    final_slot: u8,
    /// One bit for each base.
    committed: u8,
    fault_count: u8,
    /// The least slot of a base. `None` until every executor has cluster version 9.
    first_base_slot: Option<u8>,
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Everything,
    Units,
    Floor,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "a trace prints the fields")]
enum Action {
    Reserve { executor: usize, claim: usize, unit: usize },
    ReserveAtQuorum { quorum: u8, claim: usize, unit: usize },
    ReserveBatch { executor: usize },
    FinalizeBlock { landed_intents: u8 },
    Release { executor: usize, claim: usize },
    Spend { executor: usize, claims: u8, is_replay: bool },
    DropUnit { executor: usize, unit: usize },
    AdoptUnit { executor: usize, unit: usize },
    AcceptBase { executor: usize, base: Base },
    ApplyBase { executor: usize, base: Base },
    CheckOtherPeriod { executor: usize },
    LoseDisk { executor: usize, loss: Loss },
    LosePower { executor: usize },
    Recover { executor: usize, sources: u8 },
    CopyPages { executor: usize, peers: u8 },
    PassCoverageCheck { executor: usize, helpers: u8 },
    ActivateVersion,
}

struct FloorModel {
    mutation: String,
    /// The intent of each claim. A later claim of an intent has a higher number.
    intents: Vec<usize>,
    unit_count: usize,
    last_slot: u8,
    bases: Vec<Base>,
    max_fault_count: u8,
    /// Whether a disk can lose its units or its floor alone, and not only both.
    has_rollbacks: bool,
    /// Whether executors drop and adopt units by their peers' pages.
    has_pages: bool,
    has_batches: bool,
    /// Whether exactly a quorum reserves each claim, in one step. That leaves room for more claims and faults.
    has_atomic_grants: bool,
    /// Whether a change of `period_s` gives a second period, which overlaps the first.
    has_periods: bool,
    /// Whether the cluster starts at version 8, which has the coverage check and no base.
    has_upgrade: bool,
    checks_liveness: bool,
}

type Visit<'a> = &'a mut dyn FnMut(Action, State);

fn iter_bits(bits: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |index| bits >> index & 1 == 1)
}

/// Returns the subsets of `members` with `size` executors.
fn iter_subsets(members: u8, size: usize) -> impl Iterator<Item = u8> {
    (0..32_u8).filter(move |bits| bits.count_ones() as usize == size && bits & !members == 0)
}

impl Disk {
    fn spend_unit(&mut self, unit: usize, settled_slot: u8) {
        if settled_slot > self.base_slot {
            self.spent_slots[unit] = self.spent_slots[unit].max(settled_slot);
        }
    }

    fn raise_floor(&mut self, floor: u8, slot: u8) {
        if slot > self.base_slot {
            (self.floor, self.floor_slot) = (self.floor.max(floor), self.floor_slot.max(slot));
        }
    }

    fn discard_settled_units(&mut self, slot: u8) {
        self.spent_slots = self.spent_slots.map(|spent_slot| if spent_slot > slot { spent_slot } else { 0 });
    }

    fn get_spent_slot(&self) -> u8 {
        self.spent_slots.into_iter().max().unwrap()
    }
}

impl State {
    fn compute_sum(&self, slot: u8) -> u8 {
        self.landing_slots.iter().filter(|landing_slot| (1..=slot).contains(landing_slot)).count() as u8
    }

    fn get_units(&self, claims: u8) -> u8 {
        iter_bits(claims).fold(0, |units, claim| units | 1 << (self.units[claim] - 1))
    }

    /// Returns the units that `disk` has spent, or reserved for a claim outside `excluded_claims`.
    fn get_used_units(&self, disk: &Disk, excluded_claims: u8) -> u8 {
        let spent: u8 = (0..MAX_UNIT_COUNT).map(|unit| u8::from(disk.spent_slots[unit] > 0) << unit).sum();
        spent | self.get_units(disk.reserved & !excluded_claims)
    }

    fn find_executors(&self, predicate: impl Fn(&Executor) -> bool) -> u8 {
        self.executors.iter().enumerate().map(|(index, executor)| u8::from(predicate(executor)) << index).sum()
    }

    fn update_executor(mut self, index: usize, update: impl FnOnce(&mut Executor)) -> Self {
        update(&mut self.executors[index]);
        self
    }
}

impl FloorModel {
    fn is_mutated(&self, name: &str) -> bool {
        self.mutation == name
    }

    fn get_expiry_slot(&self, claim: usize) -> u8 {
        self.intents[claim] as u8 + 1
    }

    fn get_claims(&self, intent: usize) -> u8 {
        self.intents.iter().enumerate().map(|(claim, &other)| u8::from(other == intent) << claim).sum()
    }

    fn get_blocked_units(&self, state: &State, disk: &Disk, excluded_claims: u8) -> u8 {
        state.get_used_units(disk, excluded_claims) | ((1 << disk.floor) - 1)
    }

    /// Returns the number of units that some quorum can grant. Different quorums can grant all of them at once.
    fn count_free_units(&self, state: &State) -> usize {
        let checked = state.executors.iter().filter(|executor| executor.phase == Phase::Checked);
        let blocked = checked.map(|executor| self.get_blocked_units(state, &executor.disk, 0));
        let is_free = |unit: &usize| blocked.clone().filter(|units| units >> unit & 1 == 0).count() >= QUORUM_SIZE;
        (0..self.unit_count).filter(is_free).count()
    }

    /// Returns the intents that have a grant, and have neither landed nor expired.
    fn find_sendable_intents(&self, state: &State) -> u8 {
        let claims = iter_bits(state.granted).filter(|&claim| self.get_expiry_slot(claim) > state.final_slot);
        let intents = claims.map(|claim| self.intents[claim]).filter(|&intent| state.landing_slots[intent] == 0);
        intents.fold(0, |all, intent| all | 1 << intent)
    }

    fn try_reserve(&self, state: &State, index: usize, claim: usize, unit: usize) -> Option<State> {
        let own = &state.executors[index];
        let blocked = self.get_blocked_units(state, &own.disk, self.get_claims(self.intents[claim]));
        let may_reserve = own.phase == Phase::Checked
            && self.get_expiry_slot(claim) > state.final_slot
            && [0, unit as u8 + 1].contains(&state.units[claim])
            && own.disk.reserved >> claim & 1 == 0
            && blocked >> unit & 1 == 0;
        may_reserve.then(|| {
            let mut next = state.update_executor(index, |own| {
                own.disk.reserved |= 1 << claim;
                own.counted |= 1 << claim;
            });
            next.units[claim] = unit as u8 + 1;
            if next.find_executors(|executor| executor.counted >> claim & 1 == 1).count_ones() as usize >= QUORUM_SIZE {
                next.granted |= 1 << claim;
            }
            next
        })
    }

    fn may_release(&self, state: &State, claim: usize) -> bool {
        let intent = self.intents[claim];
        (state.granted & self.get_claims(intent)) >> (claim + 1) != 0
            || self.get_expiry_slot(claim) <= state.final_slot && state.landing_slots[intent] == 0
    }

    /// One pass gives all its units one slot. A log has only the expiry.
    fn spend_claims(&self, state: &State, index: usize, claims: u8, is_replay: bool) -> State {
        let slots = iter_bits(claims).map(|claim| match state.landing_slots[self.intents[claim]] {
            slot if slot == 0 || is_replay => self.get_expiry_slot(claim),
            slot => slot,
        });
        let slot = if self.is_mutated("batch_has_first_slot") { slots.min() } else { slots.max() };
        state.update_executor(index, |own| {
            own.disk.reserved &= !claims;
            iter_bits(state.get_units(claims)).for_each(|unit| own.disk.spend_unit(unit, slot.unwrap_or(0)));
        })
    }

    fn get_base_amount(&self, state: &State, base: Base) -> u8 {
        let sum = state.compute_sum(base.slot - u8::from(self.is_mutated("sum_omits_landing")));
        (sum + u8::from(base.is_bound)).min(self.unit_count as u8)
    }

    fn try_accept_base(&self, state: &State, index: usize, base: Base) -> Option<State> {
        let (own, amount) = (&state.executors[index], self.get_base_amount(state, base));
        let (slot, report_index) = (base.slot, base.to_index());
        let has_low_reservation = state.get_units(own.disk.reserved) & ((1 << amount) - 1) != 0;
        let has_low_spending = own.disk.spent_slots[..amount.into()].iter().any(|&spent_slot| spent_slot > slot);
        let lacks_claims = own.phase == Phase::Unchecked && slot < own.lost_slot;
        let may_accept = own.phase != Phase::Recovering
            && state.first_base_slot.is_some_and(|first_slot| slot >= first_slot)
            && slot > own.disk.base_slot
            && state.committed >> report_index & 1 == 0
            && (!has_low_reservation || self.is_mutated("floor_covers_reservation"))
            && (!has_low_spending || self.is_mutated("floor_covers_later_spending"))
            && (!lacks_claims || self.is_mutated("unchecked_executor_accepts_early_base"));
        if !may_accept {
            return None;
        }
        let mut next = state.update_executor(index, |own| {
            if !self.is_mutated("acceptance_raises_no_floor") {
                own.disk.raise_floor(amount, slot);
            }
            own.reports[report_index] = Report { is_sent: true, known_faults: own.known_faults, later_faults: 0 };
        });
        let reports = next.executors.map(|executor| executor.reports[report_index]);
        let is_countable = |senders: u8| {
            let known_faults = iter_bits(senders).fold(0, |all, sender| all | reports[sender].known_faults);
            iter_bits(senders).all(|sender| reports[sender].later_faults & known_faults == 0)
                || self.is_mutated("report_outlives_its_incarnation")
        };
        let senders = next.find_executors(|executor| executor.reports[report_index].is_sent);
        if iter_subsets(senders, QUORUM_SIZE - usize::from(self.is_mutated("minority_commits"))).any(is_countable) {
            next.committed |= 1 << report_index;
            next.executors.iter_mut().for_each(|executor| executor.reports[report_index] = Report::default());
        }
        Some(next)
    }

    fn apply_base(&self, state: &State, executor: &mut Executor, base: Base) {
        let disk = &mut executor.disk;
        if base.slot > disk.base_slot {
            let replaces_floor = base.slot >= disk.floor_slot || self.is_mutated("base_replaces_later_floor");
            if !self.is_mutated("base_raises_no_floor") {
                disk.floor *= u8::from(!replaces_floor || self.is_mutated("floor_never_falls"));
                disk.raise_floor(self.get_base_amount(state, base), base.slot);
            }
            disk.discard_settled_units(match self.mutation.as_str() {
                "base_discards_later_units" => self.last_slot,
                "base_discards_nothing" => 0,
                _ => base.slot,
            });
            disk.base_slot = base.slot;
        }
        let has_lost_nothing = disk.base_slot >= executor.lost_slot || self.is_mutated("early_base_checks");
        if executor.phase == Phase::Unchecked && has_lost_nothing && !self.is_mutated("base_checks_nobody") {
            self.pass_check(state, executor);
        }
    }

    /// Only the activation of version 9 reads the `lost_slot` of a checked executor.
    fn pass_check(&self, state: &State, executor: &mut Executor) {
        executor.phase = Phase::Checked;
        if state.first_base_slot.is_some() && !executor.is_other_unchecked {
            executor.lost_slot = 0;
        }
    }

    /// Unites `source` with `disk`, without its base, which [`Action::ApplyBase`] may add. A page has one slot for all units.
    fn copy_disk(&self, disk: &mut Disk, source: &Disk, is_page: bool) {
        if !self.is_mutated(if is_page { "page_omits_floor" } else { "copy_omits_floor" }) {
            disk.raise_floor(source.floor, source.floor_slot);
        }
        for unit in (0..self.unit_count).filter(|&unit| source.spent_slots[unit] > 0) {
            if disk.spent_slots[unit] == 0 || !self.is_mutated("copy_keeps_earlier_slot") {
                disk.spend_unit(unit, if is_page { source.get_spent_slot() } else { source.spent_slots[unit] });
            }
        }
        disk.reserved |= source.reserved;
        disk.has_landing |= source.has_landing;
    }

    fn lose_disk(&self, state: &State, index: usize, loss: Loss) -> State {
        let own_fault = 1 << state.fault_count;
        let mut next = state.update_executor(index, |own| {
            let slots =
                iter_bits(own.counted & !state.granted | own.disk.reserved).map(|claim| self.get_expiry_slot(claim));
            own.lost_slot = slots.fold(own.disk.get_spent_slot(), u8::max);
            own.disk = match loss {
                Loss::Everything => Disk::default(),
                Loss::Units => Disk { reserved: 0, spent_slots: Default::default(), has_landing: false, ..own.disk },
                Loss::Floor => Disk { floor: 0, floor_slot: 0, base_slot: 0, ..own.disk },
            };
            (own.phase, own.own_fault, own.known_faults) = (Phase::Recovering, own_fault, 0);
            own.reports.iter_mut().filter(|report| report.is_sent).for_each(|report| report.later_faults |= own_fault);
        });
        next.fault_count += 1;
        next
    }

    /// A start beside two peers waits until its lost reservations have expired.
    fn try_recover(&self, state: &State, index: usize, sources: u8) -> Option<State> {
        let (mut next, mut own) = (*state, state.executors[index]);
        let has_two_sources = sources.count_ones() as usize == QUORUM_SIZE - 1;
        if has_two_sources && own.lost_slot > state.final_slot {
            return None;
        }
        own.lost_slot = if has_two_sources { state.final_slot } else { 0 };
        for source in iter_bits(sources) {
            let peer = &mut next.executors[source];
            peer.known_faults |= own.own_fault;
            own.known_faults |= peer.known_faults;
            // A source that is checked again by a base has verified that base's slot.
            own.lost_slot = own.lost_slot.max(peer.lost_slot).max(peer.disk.base_slot);
            self.copy_disk(&mut own.disk, &peer.disk, false);
        }
        let has_quorum = |members: u8| (sources & members).count_ones() as usize >= QUORUM_SIZE;
        (own.phase, own.counted, own.own_fault) = (Phase::Unchecked, 0, 0);
        own.is_other_unchecked = self.has_periods
            && !has_quorum(state.find_executors(|peer| peer.phase == Phase::Checked && !peer.is_other_unchecked));
        if has_quorum(state.find_executors(|peer| peer.phase == Phase::Checked)) {
            self.pass_check(state, &mut own);
        }
        next.executors[index] = own;
        Some(next)
    }

    /// The three executors unite their units, and spend the lowest free ones up to the sum. Those have the least expiry.
    fn try_pass_coverage_check(&self, state: &State, index: usize, helpers: u8) -> Option<State> {
        let (mut next, mut own) = (*state, state.executors[index]);
        iter_bits(helpers).for_each(|helper| self.copy_disk(&mut own.disk, &state.executors[helper].disk, false));
        if own.disk.reserved != 0 || own.disk.get_spent_slot().max(own.lost_slot) > state.final_slot {
            return None;
        }
        let sum = state.compute_sum(state.final_slot);
        while (self.get_blocked_units(state, &own.disk, 0).count_ones() as u8) < sum {
            let unit = self.get_blocked_units(state, &own.disk, 0).trailing_ones() as usize;
            own.disk.spend_unit(unit, own.disk.base_slot + 1);
        }
        iter_bits(helpers).for_each(|helper| self.copy_disk(&mut next.executors[helper].disk, &own.disk, false));
        self.pass_check(state, &mut own);
        next.executors[index] = own;
        Some(next)
    }

    fn iter_possible_claims(&self) -> impl Iterator<Item = (usize, usize)> {
        (0..self.intents.len()).flat_map(|claim| (0..self.unit_count).map(move |unit| (claim, unit)))
    }

    fn visit_atomic_grants(&self, state: &State, active: u8, visit: Visit) {
        for (claim, unit) in self.iter_possible_claims().filter(|&(claim, _)| state.units[claim] == 0) {
            for quorum in iter_subsets(active, QUORUM_SIZE) {
                let try_reserve = |next: State, index| self.try_reserve(&next, index, claim, unit);
                if let Some(next) = iter_bits(quorum).try_fold(*state, try_reserve) {
                    visit(Action::ReserveAtQuorum { quorum, claim, unit }, next);
                }
            }
        }
    }

    fn visit_claims(&self, state: &State, executor: usize, visit: Visit) {
        let reserved = state.executors[executor].disk.reserved;
        for (claim, unit) in self.iter_possible_claims().filter(|_| !self.has_atomic_grants) {
            if let Some(next) = self.try_reserve(state, executor, claim, unit) {
                visit(Action::Reserve { executor, claim, unit }, next);
                // A batch has the first and the last claim, on adjacent units.
                if self.has_batches
                    && claim == 0
                    && unit + 1 < self.unit_count
                    && let Some(next) = self.try_reserve(&next, executor, self.intents.len() - 1, unit + 1)
                {
                    visit(Action::ReserveBatch { executor }, next);
                }
            }
        }
        let mut ended = 0;
        for claim in iter_bits(reserved) {
            if self.may_release(state, claim) {
                let next = state.update_executor(executor, |own| own.disk.reserved &= !(1 << claim));
                visit(Action::Release { executor, claim }, next);
            }
            // A restart or the retention also spends a claim that could be released.
            if state.landing_slots[self.intents[claim]] > 0 || self.get_expiry_slot(claim) <= state.final_slot {
                ended |= 1 << claim;
            }
        }
        for claims in
            (1..=ended).filter(|claims: &u8| claims & !ended == 0 && (self.has_batches || claims.is_power_of_two()))
        {
            for is_replay in [false, true] {
                visit(
                    Action::Spend { executor, claims, is_replay },
                    self.spend_claims(state, executor, claims, is_replay),
                );
            }
        }
    }

    fn visit_pages(&self, state: &State, executor: usize, checked_peers: u8, visit: Visit) {
        let spent_slots = state.executors[executor].disk.spent_slots;
        // A drop waits for the expiry, also of a claim that has landed.
        let is_open = |&claim: &usize| {
            self.get_expiry_slot(claim) > state.final_slot && state.landing_slots[self.intents[claim]] > 0
        };
        let is_expired = |&unit: &usize| {
            (1..=state.final_slot).contains(&spent_slots[unit])
                && (0..self.intents.len()).filter(is_open).all(|claim| state.units[claim] != unit as u8 + 1)
        };
        for unit in (0..self.unit_count).filter(is_expired) {
            let lacking = state.find_executors(|peer| state.get_used_units(&peer.disk, 0) >> unit & 1 == 0);
            if (checked_peers & lacking).count_ones() as usize >= QUORUM_SIZE {
                let next = state.update_executor(executor, |own| own.disk.spent_slots[unit] = 0);
                visit(Action::DropUnit { executor, unit }, next);
            }
        }
        // The product adopts only what a quorum has spent. No landing needs that here, so the unit may get the least slot.
        for unit in (0..self.unit_count).filter(|&unit| spent_slots[unit] == 0) {
            let holders = state.find_executors(|peer| peer.disk.spent_slots[unit] > 0);
            if checked_peers & holders != 0 && state.executors[executor].disk.base_slot < self.last_slot {
                let next = state.update_executor(executor, |own| own.disk.spend_unit(unit, own.disk.base_slot + 1));
                visit(Action::AdoptUnit { executor, unit }, next);
            }
        }
    }

    fn visit_checks(&self, state: &State, executor: usize, active_peers: u8, visit: Visit) {
        let settled = state.find_executors(|peer| peer.phase == Phase::Checked && peer.disk.reserved == 0);
        for peers in iter_subsets(settled, QUORUM_SIZE) {
            let (mut next, mut own) = (*state, state.executors[executor]);
            for peer in iter_bits(peers) {
                next.executors[peer].known_faults |= own.known_faults;
                self.copy_disk(&mut own.disk, &state.executors[peer].disk, true);
            }
            self.pass_check(state, &mut own);
            next.executors[executor] = own;
            visit(Action::CopyPages { executor, peers }, next);
        }
        if state.first_base_slot.is_none() || self.is_mutated("coverage_check_remains") {
            for helpers in iter_subsets(active_peers, QUORUM_SIZE - 1) {
                if let Some(next) = self.try_pass_coverage_check(state, executor, helpers) {
                    visit(Action::PassCoverageCheck { executor, helpers }, next);
                }
            }
        }
    }

    fn visit_active_executor(&self, state: &State, executor: usize, visit: Visit) {
        let own = &state.executors[executor];
        let find_peers = |predicate: fn(&Executor) -> bool| state.find_executors(predicate) & !(1 << executor);
        self.visit_claims(state, executor, visit);
        for &base in self.bases.iter().filter(|base| base.slot <= state.final_slot) {
            if let Some(next) = self.try_accept_base(state, executor, base) {
                visit(Action::AcceptBase { executor, base }, next);
            }
            if state.committed >> base.to_index() & 1 == 1 {
                let next = state.update_executor(executor, |own| self.apply_base(state, own, base));
                visit(Action::ApplyBase { executor, base }, next);
            }
        }
        if own.phase == Phase::Unchecked {
            self.visit_checks(state, executor, find_peers(|peer| peer.phase != Phase::Recovering), visit);
        } else if self.has_pages {
            self.visit_pages(state, executor, find_peers(|peer| peer.phase == Phase::Checked), visit);
        }
        // The other period's account is empty, so any quorum commits its bases.
        if own.is_other_unchecked && own.lost_slot <= state.final_slot {
            let has_landing = state.compute_sum(own.lost_slot) > 0 && !self.is_mutated("base_checks_before_own_sums");
            let next = state.update_executor(executor, |own| {
                (own.is_other_unchecked, own.disk.has_landing) = (false, own.disk.has_landing || has_landing);
            });
            visit(Action::CheckOtherPeriod { executor }, next);
        }
        if self.is_mutated("floor_is_not_synced") && own.disk.base_slot == 0 {
            visit(Action::LosePower { executor }, state.update_executor(executor, |own| own.disk.floor = 0));
        }
        let lost_count = state.find_executors(|peer| peer.phase == Phase::Recovering).count_ones() as usize;
        if state.fault_count < self.max_fault_count && lost_count < MAX_LOST_DISK_COUNT {
            for &loss in &[Loss::Everything, Loss::Units, Loss::Floor][..if self.has_rollbacks { 3 } else { 1 }] {
                visit(Action::LoseDisk { executor, loss }, self.lose_disk(state, executor, loss));
            }
        }
    }

    /// Returns whether `quorum` alone can grant exactly the cap's remainder after one base at the last slot, by which every claim
    /// has expired. Its members spend all their reservations first, as after a restart.
    fn frees_remainder(&self, state: &State, quorum: u8) -> bool {
        let (mut state, base) = (*state, Base { slot: self.last_slot, is_bound: false });
        for index in iter_bits(quorum) {
            state = self.spend_claims(&state, index, state.executors[index].disk.reserved, true);
        }
        for index in iter_bits(quorum) {
            state = self.try_accept_base(&state, index, base).unwrap_or(state);
        }
        let sum = state.compute_sum(self.last_slot);
        state.committed >> base.to_index() & 1 == 1
            && iter_bits(quorum).all(|index| {
                let mut executor = state.executors[index];
                self.apply_base(&state, &mut executor, base);
                executor.phase == Phase::Checked && self.get_blocked_units(&state, &executor.disk, 0) == (1 << sum) - 1
            })
    }

    /// Returns whether a quorum admits the overlapping period, which then has a whole cap of its own.
    fn is_other_period_open(&self, state: &State) -> bool {
        let open = state.find_executors(|executor| {
            let has_floor = executor.disk.floor > 0 && !self.is_mutated("floor_is_no_spending");
            executor.phase != Phase::Recovering
                && !executor.is_other_unchecked
                && !(has_floor || executor.disk.has_landing || state.get_used_units(&executor.disk, 0) != 0)
        });
        open.count_ones() as usize >= QUORUM_SIZE
    }
}

impl Model for FloorModel {
    type State = State;
    type Action = Action;

    fn list_initial_states(&self) -> Vec<State> {
        vec![State { first_base_slot: (!self.has_upgrade).then_some(0), ..State::default() }]
    }

    fn visit_successors(&self, state: &State, visit: Visit) {
        let sendable = self.find_sendable_intents(state);
        for landed_intents in (0..=sendable).filter(|bits| bits & !sendable == 0 && state.final_slot < self.last_slot) {
            let mut next = State { final_slot: state.final_slot + 1, ..*state };
            iter_bits(landed_intents).for_each(|intent| next.landing_slots[intent] = next.final_slot);
            visit(Action::FinalizeBlock { landed_intents }, next);
        }
        let active = state.find_executors(|executor| executor.phase != Phase::Recovering);
        if state.first_base_slot.is_none() && active.count_ones() as usize == EXECUTOR_COUNT {
            let slot = if self.is_mutated("first_base_precedes_activation") { 0 } else { state.final_slot };
            visit(Action::ActivateVersion, State { first_base_slot: Some(slot), ..*state });
        }
        if self.has_atomic_grants {
            self.visit_atomic_grants(state, active, visit);
        }
        for executor in 0..EXECUTOR_COUNT {
            if active >> executor & 1 == 1 {
                self.visit_active_executor(state, executor, visit);
                continue;
            }
            for sources in (QUORUM_SIZE - 1..EXECUTOR_COUNT).flat_map(|size| iter_subsets(active, size)) {
                if let Some(next) = self.try_recover(state, executor, sources) {
                    visit(Action::Recover { executor, sources }, next);
                }
            }
        }
    }

    /// Also clears the values that no later step reads.
    fn canonicalize_state(&self, mut state: State) -> State {
        let claims = 0..self.intents.len();
        let open: u8 = claims.map(|claim| u8::from(self.get_expiry_slot(claim) > state.final_slot) << claim).sum();
        let reports = state.executors.iter().flat_map(|executor| executor.reports);
        let faults = reports.fold(0, |all, report| all | report.later_faults);
        for executor in &mut state.executors {
            executor.counted &= open & !state.granted;
            (executor.known_faults, executor.own_fault) = (executor.known_faults & faults, executor.own_fault & faults);
            executor.reports.iter_mut().for_each(|report| report.known_faults &= faults);
            if self.bases.iter().all(|base| !base.is_bound) {
                executor.disk.floor_slot = 0;
            }
            if executor.phase == Phase::Recovering {
                executor.lost_slot = executor.lost_slot.max(state.final_slot);
            }
        }
        let reserved = state.executors.iter().fold(0, |all, executor| all | executor.disk.reserved);
        iter_bits(!(open | reserved) & 7).for_each(|claim| state.units[claim] = 0);
        if reserved & !open == 0 {
            state.granted &= open;
        }
        state.executors.sort_unstable();
        state
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let charged_count =
            usize::from(state.compute_sum(state.final_slot)) + self.find_sendable_intents(state).count_ones() as usize;
        if charged_count + self.count_free_units(state) > self.unit_count {
            return Some("the cap can be exceeded");
        }
        if self.has_periods && charged_count > 0 && self.is_other_period_open(state) {
            return Some("two overlapping periods admit the cap");
        }
        let is_healed = self.checks_liveness && state.final_slot == self.last_slot && state.first_base_slot.is_some();
        let active = state.find_executors(|executor| executor.phase != Phase::Recovering);
        (is_healed && !iter_subsets(active, QUORUM_SIZE).all(|quorum| self.frees_remainder(state, quorum)))
            .then_some("a part of the remainder stays blocked")
    }
}

fn main() {
    let read_list = |name: &str, default: &str| {
        let text = read_argument(name, default.to_owned());
        Vec::from_iter(
            text.split_terminator(',')
                .map(|item| item.parse::<u8>().unwrap_or_else(|_| panic!("invalid {name}={text}"))),
        )
    };
    let list_bases =
        |name, default, is_bound| read_list(name, default).into_iter().map(move |slot| Base { slot, is_bound });
    let intents = Vec::from_iter(read_list("claims", "0").into_iter().map(usize::from));
    let model = FloorModel {
        mutation: read_argument("mutation", String::new()),
        unit_count: read_argument("units", 2),
        last_slot: read_argument("slots", intents.iter().max().map_or(1, |&intent| intent as u8 + 1)),
        intents,
        bases: Vec::from_iter(list_bases("bases", "1,2,3", false).chain(list_bases("bounds", "", true))),
        max_fault_count: read_argument("disk_faults", 0),
        has_rollbacks: read_argument("rollbacks", false),
        has_pages: read_argument("pages", false),
        has_batches: read_argument("batches", false),
        has_atomic_grants: read_argument("atomic_grants", false),
        has_periods: read_argument("periods", false),
        has_upgrade: read_argument("upgrade", false),
        checks_liveness: read_argument("liveness", false),
    };
    check_model(&model);
}
