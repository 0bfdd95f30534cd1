//! The executions with which `journal/impossibilities.md` shows what no protocol can promise. Each must keep failing.

use quorate_simulator::{FaultKind, MS, SECOND};

use crate::fixture::*;

/// A thread that stalls inside the send call has the same effect.
#[test]
#[should_panic(expected = "landed after the deadline")]
fn copy_that_is_delayed_after_the_deadline_check_lands_late() {
    let mut world = start_world(create_settings());
    let deadline_us = world.get_time_us() + 300 * MS;
    let call = world.fire_trigger(&create_trigger(A));
    world.apply_fault(FaultKind::LedgerRoute { delay_us: 500 * MS }.with_targets(ALL));
    await_outcome(&mut world, call);
    let mut landings = world.get_history().iter_landings(get_key());
    assert!(landings.all(|landing| landing.arrived_us <= deadline_us), "landed after the deadline");
}

/// Before the first heartbeat arrives, nothing distinguishes the pause from none.
#[test]
#[should_panic(expected = "lateness_us=")]
fn executor_that_hears_no_peer_after_an_uncounted_pause_sends_late() {
    let mut world = start_world(create_settings());
    let loss = FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 };
    world.apply_fault(loss.with_targets(ALL));
    world.fire_trigger(&create_trigger(A));
    world.run_for(50 * MS);
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    world.pause_machine(A, SECOND, |_| ());
    world.run_for(SECOND);
    finish_run(&mut world);
}
