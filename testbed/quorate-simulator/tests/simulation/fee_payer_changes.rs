//! A fee payer that is added just before a power loss, and retired during it, stays watched.

use quorate_simulator::{ActionKind, FaultId, FaultKind, MS, SECOND, Trigger, World};
use quorate_types::ExecutorIndex;

use crate::fixture::*;

/// Loses all power directly after a landing of the second fee payer, which `configuration` adds. Restarts the cluster
/// without that key and without the disks of `wiped`, and expects the landing as the answer. Returns whether there was one.
fn lose_power_after_landing(mut world: World, configuration: FaultId, wiped: &[ExecutorIndex]) -> bool {
    let trigger = Trigger { action: ActionKind::SecondFeePayer, ..create_trigger(A) };
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&trigger);
    if !world.wait_until(SECOND, |world| count_landings(world) == 1) {
        return false;
    }
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    wiped.iter().for_each(|&index| _ = world.unmount_disk(index));
    world.undo_fault(configuration);
    finish_outage(&mut world, outage);
    let call = world.fire_trigger(&Trigger { is_query: true, ..trigger });
    assert!(await_outcome(&mut world, call).get_signature().is_some(), "the landed id is refused");
    finish_run(&mut world);
    true
}

fn finish_outage(world: &mut World, outage: FaultId) {
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, World::is_ready));
}

/// Returns how many of ten runs had a landing. Together they cover the interval between two periodic progress records.
fn sweep_progress_interval(run_once: impl Fn(World) -> bool) -> usize {
    let start_after = |delay_us| {
        let mut world = start_world(create_settings());
        world.run_for(delay_us);
        world
    };
    (0..10).filter(|step| run_once(start_after(step * 10 * MS))).count()
}

#[test]
fn new_fee_payer_is_on_the_disks_before_it_pays() {
    for wiped in [&[][..], &[A, B]] {
        let landing_count = sweep_progress_interval(|mut world| {
            let configuration = world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
            world.run_for(30 * MS);
            lose_power_after_landing(world, configuration, wiped)
        });
        assert_eq!(landing_count, 10);
    }
}

#[test]
fn new_fee_payer_pays_only_once_a_slow_disk_has_it() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::SlowDisk { delay_us: 2 * SECOND }.with_targets([E]));
    world.apply_fault(FaultKind::SecondFeePayer.with_targets(ALL));
    let has_landed = [(0, 500 * MS), (1, 5 * SECOND)].map(|(intent_number, delay_us)| {
        world.run_for(delay_us);
        let call =
            world.fire_trigger(&Trigger { intent_number, action: ActionKind::SecondFeePayer, ..create_trigger(A) });
        await_outcome(&mut world, call).get_signature().is_some()
    });
    assert_eq!(has_landed, [false, true]);
}
