//! More unfinished intents than a log can take at once.

use quorate_simulator::{Costs, FaultKind, MS, SECOND, Settings, Trigger, World};

use crate::fixture::*;

/// Returns a world with one shard whose executors have voted on `intent_count` intents that cannot get an outcome.
fn start_backlog(intent_count: u64, log_backlog_count: usize) -> World {
    let costs = Costs { pass_ns: 1_000, build_ns: 0, ..Costs::BUILDS_ONLY };
    let mut world = start_world(Settings {
        shard_count: 1,
        costs,
        log_backlog_count: Some(log_backlog_count),
        has_slow_imports: false,
        ..create_settings()
    });
    world.apply_fault(FaultKind::LedgerPartition.with_targets(ALL));
    for intent_number in 0..intent_count {
        world.fire_trigger(&Trigger { intent_number, is_abandoned: true, ..create_trigger(A) });
        if intent_number % 256 == 0 {
            world.run_for(MS);
        }
    }
    world.run_for(SECOND);
    assert_eq!(world.get_unfinished_count() as u64, 5 * intent_count);
    world
}

#[test]
fn checkpoints_renew_a_backlog_in_parts_and_keep_the_records_of_the_rest() {
    const INTENT_COUNT: u64 = 4_000;
    let mut world = start_backlog(INTENT_COUNT, 1_000);
    let record_count = world.count_log_records(B);
    world.run_for(3 * SECOND);
    let renewed_count = world.count_log_records(B) - record_count;
    assert!((1..INTENT_COUNT).contains(&renewed_count), "renewed_count={renewed_count}");
    let fault = world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    world.undo_fault(fault);
    finish_run(&mut world);
    assert_eq!(world.list_outcomes(B).len() as u64, INTENT_COUNT);
}

#[test]
fn start_closes_a_backlog_at_the_speed_of_its_disk() {
    const INTENT_COUNT: u64 = 3_000;
    let mut world = start_backlog(INTENT_COUNT, 1_000);
    // A start needs a slot of the ledger.
    world.undo_all_faults();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 100 * MS }.with_targets([B]));
    restart_executor(&mut world, B, FaultKind::Kill);
    await_activation(&mut world, B);
    let record_count = world.get_history().work.max_unsynced_record_count;
    assert!((1_000..1_500).contains(&record_count), "record_count={record_count}");
}

/// The refusals wait for B, and so remove it during its copies.
#[test]
fn start_abandons_the_copies_that_a_change_of_the_members_invalidates() {
    const INTENT_COUNT: u64 = 4_200;
    let mut world = start_backlog(INTENT_COUNT, 125);
    world.undo_all_faults();
    world.apply_fault(FaultKind::SlowDisk { delay_us: 500 * MS }.with_targets([B]));
    restart_executor(&mut world, B, FaultKind::Wipe);
    assert!(!world.wait_until(5 * SECOND, |world| !get_members(world, A).contains(B)), "the change must wait for B");
    assert!(world.wait_until(5 * SECOND, |world| !get_members(world, A).contains(B)));
    await_activation(&mut world, B);
    let record_count = world.count_log_records(B);
    assert!(record_count < INTENT_COUNT, "record_count={record_count}");
}
