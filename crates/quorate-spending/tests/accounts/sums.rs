//! Sums that wait for a provisional landing, and checks of many accounts.

use quorate_types::TokenId;

use super::*;

const QUORUM: [usize; 3] = [0, 1, 2];

fn create_budget(token_name: &str) -> Budget {
    Budget { token: Some(TokenId::from_name(token_name)), resource: Resource::Transfer }
}

fn set_budgets(executor: &Executor, budgets: impl IntoIterator<Item = Budget>, maximum: u64) {
    let caps = budgets.into_iter().map(|budget| Cap { name: "cap".into(), budget, maximum }).collect();
    executor.meter.set_caps(PeriodCaps { caps, ..Default::default() });
}

fn start_bare_quorum() -> [Executor; 3] {
    QUORUM.map(|index| Executor::start(index, 1_000, QUORUM))
}

/// Gives every executor a provisional landing of 5 by a request of the token `x` that has the caps of `budgets`.
fn add_provisional_landing(executors: &[Executor], budgets: &[Budget], time_s: u64) {
    let amounts = budgets.iter().map(|budget| (budget.to_cap_id(), 5)).collect();
    let mut landing =
        Outcome { is_provisional: true, ..create_landing(15, Some(Charge { period_start_s: 0, amounts })) };
    landing.details.token = Some(TokenId::from_name("x"));
    for executor in executors {
        let (mut accounts, mut landings) = (executor.meter.lock_accounts(), UnsummedLandings::default());
        accounts.set_verified_block(EXPIRY_SLOT + time_s, time_s);
        landings.add_outcome(&landing);
        accounts.add_landings(&mut landings, EXPIRY_SLOT + time_s);
    }
}

#[test]
fn provisional_landing_counts_against_the_cap_of_every_token_that_can_have_sent_it() {
    let [x, y] = ["x", "y"].map(create_budget);
    // Without a cap of x the amount is unknown, and 5 is too large a part of 400.
    for (budgets, maximum, expected) in [(&[y, x][..], 1_000, Some(5)), (&[y], 1_000, None), (&[y, x], 400, None)] {
        let mut executors = start_bare_quorum();
        executors.iter().for_each(|executor| set_budgets(executor, budgets.iter().copied(), maximum));
        let blocked_counts = [1, 2, 6].map(|time_s| {
            add_provisional_landing(&executors, &budgets[1..], time_s);
            exchange_reports(&mut executors, &QUORUM);
            let id = AccountId { period_start_s: 0, cap: y.to_cap_id() };
            let ranges = executors[0].meter.lock_accounts().list_blocked_ranges(id)?;
            Some(ranges.iter().map(|range| range.end - range.start).sum::<u64>())
        });
        assert_eq!(blocked_counts, [None, None, expected], "budgets={budgets:?} maximum={maximum}");
    }
}

#[test]
fn sum_that_has_waited_for_many_slots_is_exact_at_each_provisional_landing() {
    let executor = Executor::start(0, 10_000, 0..5);
    let (mut accounts, mut landings) = (executor.meter.lock_accounts(), UnsummedLandings::default());
    let create_final = |slot| create_landing(slot, Some(create_charge(1)));
    for slot in 1..=2_000 {
        landings.add_outcome(&if [10, 700].contains(&slot) { create_landing(slot, None) } else { create_final(slot) });
        accounts.add_landings(&mut landings, slot);
    }
    for (slot, expected) in [(10, 699), (700, 2_000)] {
        landings.add_outcome(&create_final(slot));
        accounts.add_landings(&mut landings, 2_000);
        let usage = &accounts.list_usage()[0];
        assert_eq!((usage.spent, usage.sum_slot), (expected, Some(expected)));
    }
}

fn create_many_budgets() -> impl Iterator<Item = Budget> {
    (0..5_000).map(|number| create_budget(&number.to_string()))
}

#[test]
fn many_accounts_pass_their_checks_in_three_passes() {
    let mut executors = start_bare_quorum();
    for executor in &executors {
        set_budgets(executor, create_many_budgets(), 1);
        executor.verify_blocks(EXPIRY_SLOT, &[]);
    }
    (0..3).for_each(|_| send_reports(&mut executors, &QUORUM, &QUORUM));
    assert_eq!(executors.each_ref().map(|executor| executor.meter.lock_accounts().has_unchecked_cap()), [false; 3]);
}

#[test]
fn log_keeps_the_sums_of_many_unused_caps() {
    let [mut executor, restarted, _] = start_bare_quorum();
    [&executor, &restarted].into_iter().for_each(|executor| set_budgets(executor, create_many_budgets(), 1));
    executor.verify_blocks(EXPIRY_SLOT, &[]);
    executor.create_reports();
    let mut accounts = restarted.meter.lock_accounts();
    executor.meter.lock_accounts().create_records().iter().for_each(|record| accounts.apply_record(record));
    assert!(accounts.list_usage().iter().all(|usage| usage.sum_slot == Some(EXPIRY_SLOT)));
}

#[test]
fn executor_that_has_skipped_landings_gets_the_sum_of_an_unused_cap_from_a_peer() {
    let mut executors = start_cluster(10);
    executors.iter().for_each(|executor| executor.verify_blocks(EXPIRY_SLOT, &[]));
    executors[0].meter.lock_accounts().skip_landings(&mut UnsummedLandings::default(), EXPIRY_SLOT);
    exchange_reports(&mut executors, &[0, 1]);
    assert_eq!(executors[0].meter.lock_accounts().list_usage()[0].sum_slot, Some(EXPIRY_SLOT));
}
