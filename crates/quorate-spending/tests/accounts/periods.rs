//! Periods of which an executor has only a part: a peer's reservation, a sum or an end.

use quorate_types::PeriodSchedule;

use super::*;

fn set_period(executor: &Executor, period_s: u64) {
    let caps = vec![Cap { name: "cap".into(), budget: BUDGET, maximum: 10 }];
    executor.meter.set_caps(PeriodCaps { schedule: PeriodSchedule { period_s }, max_period_span_s: None, caps });
}

fn start_with_period(index: usize, period_s: u64) -> Executor {
    let executor = Executor::start(index, 10, 0..5);
    set_period(&executor, period_s);
    executor
}

fn spend_in_period(executor: &Executor, period: Range<u64>) {
    let mut reservations = executor.try_reserve_in_period(period, 0..1, EXPIRY_SLOT).unwrap();
    let mut settlements = Settlements::default();
    reservations.spend_all(&mut settlements);
    settlements.apply_changes(&executor.meter);
}

/// The first call also fixes the time through which the executor may have lost claims.
fn sum_landing(executor: &Executor, period_start_s: u64, time_s: u64) {
    let (mut accounts, mut landings) = (executor.meter.lock_accounts(), UnsummedLandings::default());
    accounts.set_verified_block(time_s, time_s);
    landings.add_outcome(&create_landing(time_s, Some(Charge { period_start_s, ..create_charge(1) })));
    accounts.add_landings(&mut landings, time_s);
    accounts.refresh_periods();
}

fn is_open(executor: &Executor, period_start_s: u64) -> bool {
    executor.meter.lock_accounts().may_reserve_charge(&Charge { period_start_s, ..create_charge(1) }, Slot::MAX)
}

#[test]
fn restored_reservation_does_not_open_a_period_inside_a_spent_one() {
    let (holder, peer) = (start_with_period(0, 100), start_with_period(1, 10));
    spend_in_period(&holder, 100..200);
    set_period(&holder, 10);
    let reservations = peer.try_reserve_in_period(150..160, 0..1, EXPIRY_SLOT).unwrap();
    Reservations::default().restore_reservation(&mut holder.meter.lock_accounts(), reservations.iter().next().unwrap());
    assert_eq!([100, 150, 160, 200].map(|start_s| is_open(&holder, start_s)), [false, false, false, true]);
}

#[test]
fn reservation_in_the_next_period_ends_the_continuation_of_the_present_one() {
    let executor = start_with_period(0, 7);
    spend_in_period(&executor, 56..63);
    let _open = executor.try_reserve_in_period(63..70, 0..1, EXPIRY_SLOT).unwrap();
    set_period(&executor, 60);
    assert!(!is_open(&executor, 56));
}

#[test]
fn sum_without_an_end_closes_the_periods_that_can_hold_a_lost_claim() {
    let executor = start_with_period(0, 10);
    sum_landing(&executor, 100, 155);
    assert_eq!([150, 160].map(|start_s| is_open(&executor, start_s)), [false, true]);
}

#[test]
fn charge_that_another_document_has_dated_opens_no_period() {
    let executor = start_with_period(0, 100);
    spend_in_period(&executor, 100..200);
    set_period(&executor, 10);
    sum_landing(&executor, 100, 110);
    sum_landing(&executor, 150, 155);
    let mut charge = Charge { period_start_s: 150, ..create_charge(1) };
    executor.meter.lock_accounts().date_charge(&mut charge);
    assert_eq!((charge.period_start_s, [100, 150].map(|start_s| is_open(&executor, start_s))), (100, [true, false]));
}

#[test]
fn end_of_a_period_without_own_units_survives_a_restart() {
    let mut executors = [0, 1].map(|index| start_with_period(index, 100));
    spend_in_period(&executors[0], 100..200);
    executors.iter().for_each(|executor| sum_landing(executor, 100, 110));
    send_reports(&mut executors, &[0], &[1]);
    let restarted = Executor::start(1, 10, 0..5);
    let records = executors[1].meter.lock_accounts().create_records();
    records.iter().for_each(|record| restarted.meter.lock_accounts().apply_record(record));
    set_period(&restarted, 10);
    restarted.meter.lock_accounts().set_verified_block(120, 120);
    assert_eq!([190, 200].map(|start_s| is_open(&restarted, start_s)), [false, true]);
}
