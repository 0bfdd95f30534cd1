//! Five executors' accounts, with reports that a test delivers, delays or drops.

#[path = "accounts/periods.rs"]
mod periods;
#[path = "accounts/sums.rs"]
mod sums;

use std::ops::Range;

use quorate_rules::{Incarnations, Quorums};
use quorate_spending::{
    Reservations, Settlements, SpendingMeter, SpendingReporter, UnsummedLandings, create_initial_records,
};
use quorate_types::{
    BlockTime, Budget, Cap, Charge, ExecutorSet, IntentKey, Outcome, PeriodCaps, Resource, Signature, Slot,
};
use quorate_wire::{AccountId, Claim, ClaimedRange, LogRecord, Reservation, SpendingReport, decode_value};

const BUDGET: Budget = Budget { token: None, resource: Resource::Transfer };
const SIGNATURE: Signature = Signature([1; 64]);
const EXPIRY_SLOT: Slot = 20;
const SECOND: u64 = 1_000_000;

fn get_account() -> AccountId {
    AccountId { period_start_s: 0, cap: BUDGET.to_cap_id() }
}

fn create_charge(amount: u64) -> Charge {
    Charge { period_start_s: 0, amounts: [(BUDGET.to_cap_id(), amount)][..].into() }
}

fn create_landing(slot: Slot, charge: Option<Charge>) -> Outcome {
    let mut outcome = Outcome::from_landing(IntentKey([slot as u8; 16]), SIGNATURE, BlockTime { slot, time_ms: 1 });
    (outcome.is_provisional, outcome.details.charge) = (charge.is_none(), charge);
    outcome
}

struct Executor {
    index: usize,
    meter: SpendingMeter,
    reporter: SpendingReporter,
    incarnations: Incarnations,
    now_us: u64,
}

impl Executor {
    /// Starts on an empty disk, with the copies of `sources`.
    fn start(index: usize, maximum: u64, sources: impl IntoIterator<Item = usize>) -> Self {
        let (meter, reporter) = (SpendingMeter::new(index, 5), SpendingReporter::new(1_000 * (index as u64 + 1)));
        for peer in sources.into_iter().filter(|&peer| peer != index) {
            let copy = SpendingMeter::new(peer, 5).lock_accounts().create_copy();
            meter.lock_accounts().import_copy(peer, false, copy);
        }
        meter.lock_accounts().activate(0);
        let executor = Self { index, meter, reporter, incarnations: Incarnations::default(), now_us: 0 };
        executor.set_maximum(maximum);
        executor
    }

    fn set_maximum(&self, maximum: u64) {
        self.meter.set_caps(PeriodCaps {
            caps: vec![Cap { name: "cap".into(), budget: BUDGET, maximum }],
            ..Default::default()
        });
    }

    fn try_reserve(&self, units: Range<u64>, expiry_slot: Slot) -> Option<Reservations> {
        self.try_reserve_in_period(0..86_400, units, expiry_slot)
    }

    fn try_reserve_in_period(&self, period: Range<u64>, units: Range<u64>, expiry_slot: Slot) -> Option<Reservations> {
        let range = ClaimedRange { cap: BUDGET.to_cap_id(), start: units.start, length: units.end - units.start };
        let claim = Claim::new(0, period, [range][..].into());
        let (number, check) = (claim.number, decode_value(&mut &[0; 8][..]).unwrap());
        let reservation = Reservation { check, signature_head: (&SIGNATURE).into(), expiry_slot, claim };
        let mut reservations = Reservations::default();
        reservations.try_reserve(&mut self.meter.lock_accounts(), reservation, number).then_some(reservations)
    }

    fn spend_units(&self, units: Range<u64>) {
        let (mut reservations, mut settlements) =
            (self.try_reserve(units, EXPIRY_SLOT).unwrap(), Settlements::default());
        reservations.count_synced(&Quorums::new(5), self.index, 1);
        reservations.apply_outcome(&mut settlements, &create_landing(15, None), false);
        settlements.apply_changes(&self.meter);
    }

    /// Verifies the blocks through `slot`, which have `outcomes`.
    fn verify_blocks(&self, slot: Slot, outcomes: &[Outcome]) {
        let (mut accounts, mut landings) = (self.meter.lock_accounts(), UnsummedLandings::default());
        accounts.set_verified_block(slot, 1);
        outcomes.iter().for_each(|outcome| landings.add_outcome(outcome));
        accounts.add_landings(&mut landings, slot);
    }

    /// Returns `None` while the executor is unchecked.
    fn count_blocked_units(&self) -> Option<u64> {
        let ranges = self.meter.lock_accounts().list_blocked_ranges(get_account())?;
        Some(ranges.iter().map(|range| range.end - range.start).sum())
    }

    /// Lets a second pass, and returns the reports of one pass over the accounts.
    fn create_reports(&mut self) -> Vec<SpendingReport> {
        self.now_us += SECOND;
        let poll_report = || {
            self.now_us += 2_000;
            self.reporter.poll_report(&mut self.meter.lock_accounts(), self.now_us, ExecutorSet::from_count(5))
        };
        std::iter::from_fn(poll_report).collect()
    }

    fn handle_reports(&mut self, (sender, incarnations, reports): &(usize, Incarnations, Vec<SpendingReport>)) {
        for report in reports {
            self.reporter.handle_report(&mut self.meter.lock_accounts(), *sender, incarnations, report);
        }
    }
}

fn start_cluster(maximum: u64) -> [Executor; 5] {
    std::array::from_fn(|index| Executor::start(index, maximum, 0..5))
}

fn take_reports(executor: &mut Executor) -> (usize, Incarnations, Vec<SpendingReport>) {
    (executor.index, executor.incarnations, executor.create_reports())
}

fn send_reports(executors: &mut [Executor], senders: &[usize], receivers: &[usize]) {
    for &sender in senders {
        let reports = take_reports(&mut executors[sender]);
        receivers.iter().filter(|&&index| index != sender).for_each(|&index| executors[index].handle_reports(&reports));
    }
}

fn exchange_reports(executors: &mut [Executor], indexes: &[usize]) {
    (0..5).for_each(|_| send_reports(executors, indexes, indexes));
}

/// Executor 0 restarts beside two peers, after it has lost the granted claim of a landing of 1 and kept another.
fn restart_with_other_claim() -> [Executor; 5] {
    let mut executors = start_cluster(10);
    executors[0].spend_units(5..6);
    let records = executors[0].meter.lock_accounts().create_records();
    executors[0] = Executor::start(0, 10, [3, 4]);
    records.iter().for_each(|record| executors[0].meter.lock_accounts().apply_record(record));
    executors[1..3].iter().for_each(|executor| executor.spend_units(0..1));
    let landing = [create_landing(15, Some(create_charge(1)))];
    executors.iter().for_each(|executor| executor.verify_blocks(EXPIRY_SLOT, &landing));
    executors
}

#[test]
fn claim_is_reserved_only_within_the_cap_beside_other_intents_and_before_its_verified_expiry() {
    let executor = Executor::start(0, 100, 0..5);
    executor.spend_units(10..20);
    let _open = executor.try_reserve(30..40, EXPIRY_SLOT).unwrap();
    executor.verify_blocks(EXPIRY_SLOT, &[]);
    for (units, expiry_slot, expected) in
        [(19..25, 21, false), (25..31, 21, false), (95..101, 21, false), (20..30, 20, false), (20..30, 21, true)]
    {
        assert_eq!(executor.try_reserve(units.clone(), expiry_slot).is_some(), expected, "units={units:?}");
    }
}

#[test]
fn lowered_cap_counts_the_units_above_it() {
    let executor = Executor::start(0, 100, 0..5);
    executor.spend_units(80..100);
    executor.set_maximum(50);
    assert!(executor.try_reserve(0..31, EXPIRY_SLOT).is_none());
    assert!(executor.try_reserve(0..30, EXPIRY_SLOT).is_some());
}

#[test]
fn fragmented_sets_converge_to_the_units_that_a_quorum_has_spent() {
    let mut executors = start_cluster(10_000);
    for unit in 0..3_000 {
        // A third of the units each has one, two and three holders.
        (0..=unit % 3).for_each(|offset| executors[(unit + offset) as usize % 5].spend_units(unit..unit + 1));
    }
    assert!(take_reports(&mut executors[0]).2.len() > 5);
    exchange_reports(&mut executors, &[0, 1, 2, 3, 4]);
    assert!(
        executors.iter().all(|executor| executor.count_blocked_units() > Some(1_000)),
        "the expiry is not verified"
    );
    executors.iter().for_each(|executor| executor.verify_blocks(EXPIRY_SLOT, &[]));
    exchange_reports(&mut executors, &[0, 1, 2, 3, 4]);
    assert_eq!(executors.each_ref().map(Executor::count_blocked_units), [Some(1_000); 5]);
}

#[test]
fn report_from_before_a_coverage_check_drops_none_of_its_units() {
    let mut executors = restart_with_other_claim();
    // Executor 3 helps, and gets reports in which 1, 2 and 4 lack the unit of executor 0.
    send_reports(&mut executors, &[0], &[3]);
    send_reports(&mut executors, &[3], &[1, 2, 4]);
    let early = [1, 2, 4].map(|index| take_reports(&mut executors[index]));
    send_reports(&mut executors, &[3], &[0]);
    early.iter().for_each(|reports| executors[3].handle_reports(reports));
    assert_eq!(executors[0].count_blocked_units(), None);
    exchange_reports(&mut executors, &[0, 3, 4]);
    early.iter().for_each(|reports| executors[3].handle_reports(reports));
    assert_eq!([0, 3, 4].map(|index| executors[index].count_blocked_units()), [Some(1); 3]);
}

#[test]
fn accounts_of_several_periods_pass_their_checks_in_the_same_reports() {
    let mut executors = start_cluster(10);
    for (executor, period_start_s) in
        executors.iter().flat_map(|executor| (0..6).map(move |start_s| (executor, start_s)))
    {
        executor.meter.lock_accounts().may_reserve_charge(&Charge { period_start_s, ..create_charge(1) }, EXPIRY_SLOT);
    }
    executors[0] = Executor::start(0, 10, [3, 4]);
    (0..2).for_each(|_| send_reports(&mut executors, &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]));
    let pages = executors[0].create_reports().into_iter().flat_map(|report| report.pages);
    assert_eq!(Vec::from_iter(pages.map(|page| page.is_checked)), [true; 6]);
}

#[test]
fn page_of_a_superseded_helper_does_not_count_toward_a_coverage_check() {
    let mut executors = restart_with_other_claim();
    exchange_reports(&mut executors, &[0, 3]);
    executors[4].incarnations.0[3].counter += 1;
    exchange_reports(&mut executors, &[0, 4]);
    assert_eq!(executors[0].count_blocked_units(), None);
}

#[test]
fn coverage_check_needs_the_whole_sum_and_a_third_checked_peer_replaces_it() {
    for charge in [None, Some(create_charge(2))] {
        let mut executors = start_cluster(10);
        executors[1..3].iter().for_each(|executor| executor.spend_units(0..2));
        executors[3].spend_units(7..8);
        executors[0] = Executor::start(0, 10, [3, 4]);
        executors
            .iter()
            .for_each(|executor| executor.verify_blocks(EXPIRY_SLOT, &[create_landing(15, charge.clone())]));
        exchange_reports(&mut executors, &[0, 3, 4]);
        assert_eq!(executors[0].count_blocked_units(), None, "charge={charge:?}");
        send_reports(&mut executors, &[0, 1], &[0, 1]);
        assert_eq!(executors[0].count_blocked_units(), Some(3), "charge={charge:?}");
    }
}

#[test]
fn executors_that_each_lack_a_charge_complete_the_sum_together() {
    let mut executors = start_cluster(10);
    for _ in 0..3 {
        for (executor, unknown_slot) in executors.iter().zip([11, 12]) {
            let create_outcome = |slot| create_landing(slot, (slot != unknown_slot).then(|| create_charge(slot - 10)));
            executor.verify_blocks(EXPIRY_SLOT, &[11, 12, 13].map(create_outcome));
        }
        send_reports(&mut executors, &[0, 1], &[0, 1]);
    }
    assert_eq!([0, 1].map(|index| executors[index].meter.lock_accounts().list_usage()[0].spent), [6; 2]);
}

#[test]
fn initial_records_spend_the_first_units_and_leave_the_exact_remainder() {
    let executor = Executor::start(2, 100, 0..5);
    for record in create_initial_records(EXPIRY_SLOT, 0, [(BUDGET, 45)]) {
        let LogRecord::Spending(record) = record else { panic!("record={record:?}") };
        executor.meter.lock_accounts().apply_record(&record);
    }
    assert_eq!(executor.meter.lock_accounts().list_usage()[0].spent, 45);
    let issue_claim = |amount| {
        executor.meter.lock_accounts().issue_claim(&create_charge(amount), 0, [].into_iter(), &Reservations::default())
    };
    assert_eq!(issue_claim(56), None);
    let ranges = issue_claim(55).unwrap().iter_ranges().map(|(_, range)| (range.start, range.end)).collect::<Vec<_>>();
    assert_eq!(ranges, [(45, 100)]);
}

#[test]
fn provisional_charge_is_not_summed() {
    let executor = Executor::start(0, 10, 0..5);
    let landing = Outcome { is_provisional: true, ..create_landing(15, Some(create_charge(3))) };
    executor.verify_blocks(EXPIRY_SLOT, &[landing]);
    let usage = &executor.meter.lock_accounts().list_usage()[0];
    assert_eq!((usage.spent, usage.sum_slot), (0, Some(14)));
}

#[test]
fn period_that_starts_among_the_discarded_ones_admits_its_cap() {
    let executor = Executor::start(0, 10, 0..5);
    let create_period_landing =
        |period_start_s| create_landing(15, Some(Charge { period_start_s, ..create_charge(1) }));
    executor.verify_blocks(15, &[100, 200].map(create_period_landing));
    let (mut accounts, mut charge) = (executor.meter.lock_accounts(), create_charge(1));
    accounts.set_verified_block(16, 200);
    accounts.date_charge(&mut charge);
    assert!(!accounts.has_unchecked_cap() && accounts.may_reserve_charge(&charge, EXPIRY_SLOT), "charge={charge:?}");
}

#[test]
fn open_reservation_keeps_an_overlapping_period_from_admitting_a_second_cap() {
    // The reservation is in the period from the first time, and the new schedule gives the second.
    for (period_s, start_s, new_period_s, new_start_s) in [(100, 100, 10, 150), (10, 150, 100, 100)] {
        let executor = Executor::start(0, 10, 0..5);
        let set_period = |period_s| {
            let caps = vec![Cap { name: "cap".into(), budget: BUDGET, maximum: 10 }];
            executor.meter.set_caps(PeriodCaps {
                schedule: quorate_types::PeriodSchedule { period_s },
                max_period_span_s: None,
                caps,
            });
        };
        set_period(period_s);
        let _open = executor.try_reserve_in_period(start_s..start_s + period_s, 0..1, EXPIRY_SLOT).unwrap();
        set_period(new_period_s);
        let try_reserve = |start_s| executor.try_reserve_in_period(start_s..start_s + new_period_s, 0..1, EXPIRY_SLOT);
        assert!(try_reserve(new_start_s).is_none(), "period_s={period_s}");
        assert!(try_reserve(200).is_some(), "period_s={period_s}");
    }
}

#[test]
fn starting_quorum_waits_for_the_reservations_in_reports_and_keeps_only_the_spent_ones() {
    for has_landed in [false, true] {
        let mut executors = start_cluster(10);
        let mut reservations = executors[4].try_reserve(0..3, EXPIRY_SLOT).unwrap();
        (0..3).for_each(|index| executors[index] = Executor::start(index, 10, 0..3));
        exchange_reports(&mut executors, &[0, 1, 2, 3, 4]);
        assert_eq!(executors[0].count_blocked_units(), None);
        let mut settlements = Settlements::default();
        reservations.release_versions(&mut settlements, |_| !has_landed);
        reservations.spend_all(&mut settlements);
        settlements.apply_changes(&executors[4].meter);
        exchange_reports(&mut executors, &[0, 1, 2, 3, 4]);
        assert_eq!(executors[0].count_blocked_units(), Some(if has_landed { 3 } else { 0 }));
    }
}

proptest::proptest! {
    #[test]
    fn batch_claims_cover_their_charges_and_are_reserved_like_single_ones(
        amounts in proptest::collection::vec((0..4_u64, 0..50_u64, 0..50_u64), 1..32), blocked_unit in 0..700_u64
    ) {
        let [issuer, peer, ..] = start_cluster(1_000_000);
        let create_member_charge = |&(token_number, own_amount, amount): &(u64, u64, u64)| {
            let amounts = [(BUDGET.to_cap_id(), amount), (quorate_types::CapId(2 + token_number), own_amount)];
            Charge { period_start_s: 0, amounts: amounts.into_iter().filter(|amount| amount.1 > 0).collect() }
        };
        let charges = Vec::from_iter(amounts.iter().map(create_member_charge));
        issuer.spend_units(30..31);
        let claims = issuer.meter.lock_accounts().issue_batch_claims(&Vec::from_iter(&charges), EXPIRY_SLOT).unwrap();
        assert!(claims.iter().zip(&charges).all(|(claim, charge)| claim.covers_charge(charge) && claim.ranges.is_sorted()));
        let members = Vec::from_iter(&claims);
        let twice = [&members[..], &members[..]].concat();
        let sum: u64 = amounts.iter().map(|amounts| amounts.2).sum();
        assert!(sum == 0 || !issuer.meter.lock_accounts().try_reserve_batch(&twice, EXPIRY_SLOT));
        assert!(issuer.meter.lock_accounts().try_reserve_batch(&members, EXPIRY_SLOT));
        assert_eq!(issuer.count_blocked_units(), Some(1 + sum));

        peer.spend_units(blocked_unit..blocked_unit + 1);
        let is_free = !claims.iter().flat_map(Claim::iter_ranges).any(|(id, range)| id == get_account() && range.contains(&blocked_unit));
        assert_eq!(peer.meter.lock_accounts().try_reserve_batch(&members, EXPIRY_SLOT), is_free);
        assert_eq!(peer.count_blocked_units(), Some(1 + if is_free { sum } else { 0 }));
    }
}

#[test]
fn batch_that_exceeds_the_share_of_its_issuer_gets_no_claims() {
    let executor = Executor::start(0, 100, 0..5);
    let issue_claims =
        |amount| executor.meter.lock_accounts().issue_batch_claims(&[&create_charge(amount); 2], EXPIRY_SLOT);
    assert_eq!([11, 10, 1].map(|amount| issue_claims(amount).is_some()), [false, true, false]);
}

/// Executor 0 has reserved the claims of attempts 0 and 1 for a landing, and knows a grant only of the first.
#[test]
fn higher_claim_is_released_once_a_quorum_of_current_incarnations_has_spent_the_granted_one() {
    let (executor, quorums) = (Executor::start(0, 10, 0..5), Quorums::new(5));
    let (mut reservations, mut settlements) = (Reservations::default(), Settlements::default());
    let check = decode_value(&mut &[0; 8][..]).unwrap();
    let [granted, _] = [0, 1].map(|attempt| {
        let range = ClaimedRange { cap: BUDGET.to_cap_id(), start: 2 * u64::from(attempt), length: 2 };
        let claim = Claim::new(attempt, 0..86_400, [range][..].into());
        let number = claim.number;
        let reservation = Reservation { check, signature_head: (&SIGNATURE).into(), expiry_slot: EXPIRY_SLOT, claim };
        assert!(reservations.try_reserve(&mut executor.meter.lock_accounts(), reservation, number));
        (check, number)
    });
    reservations.count_synced(&quorums, 0, 2);
    reservations.apply_outcome(&mut settlements, &create_landing(15, None), true);
    assert_eq!(reservations.spend_granted_claim(&mut settlements), None);
    (1..3).for_each(|peer| reservations.count_peer(&quorums, peer, check, granted.1));
    assert_eq!(reservations.spend_granted_claim(&mut settlements), Some(granted));

    (0..2).for_each(|author| reservations.count_spent_claim(&mut settlements, &quorums, author, granted));
    reservations.discard_authors(ExecutorSet::from_index(1));
    reservations.count_spent_claim(&mut settlements, &quorums, 2, granted);
    settlements.apply_changes(&executor.meter);
    assert!(reservations.has_ungranted_higher_claim());
    assert_eq!(executor.count_blocked_units(), Some(4));

    reservations.count_spent_claim(&mut settlements, &quorums, 3, granted);
    settlements.apply_changes(&executor.meter);
    assert!(reservations.is_empty());
    assert_eq!(executor.count_blocked_units(), Some(2));
}

/// Each landing's units are followed by those of a released claim, as after a burst of redundant bots.
#[test]
#[should_panic(expected = "the remainder gets no claim: released_unit_count=100")]
fn known_issue_fragmented_cap_refuses_a_transfer_that_fits() {
    for released_unit_count in [0, 100] {
        let executor = Executor::start(0, 1_000_000, 0..5);
        let starts = (0..3_000).map(|index| index * (100 + released_unit_count));
        starts.for_each(|start| executor.spend_units(start..start + 100));
        let (mut accounts, charge) = (executor.meter.lock_accounts(), create_charge(700_000));
        assert!(accounts.has_room(&charge));
        let claim = accounts.issue_claim(&charge, 0, [].into_iter(), &Reservations::default());
        assert!(claim.is_some(), "the remainder gets no claim: released_unit_count={released_unit_count}");
    }
}
