//! A cap holds while documents differ or arrive late, and after a quorum of disks is lost.

mod limits;
mod periods;

use quorate_simulator::{CapSettings, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::ExecutorIndex;

use crate::cap_claims::{create_cap, create_capped_trigger, start_capped_world, sum_transfers};
use crate::fixture::*;

const MAXIMUM: u64 = 12;

/// Asks for at least twice [`MAXIMUM`] within 3 s, and returns the amount that lands.
fn overdraw_cap(world: &mut World, ingresses: &[ExecutorIndex]) -> u64 {
    let (earlier_sum, first_number) = (sum_transfers(world), world.get_time_us());
    for (number, &ingress) in (first_number..first_number + 30).zip(ingresses.iter().cycle()) {
        let pin = quorate_simulator::Pin::Default(-1 - (number as i64 % 3));
        world.fire_trigger(&Trigger { pin, ..create_capped_trigger(world, number, ingress) });
        world.run_for(80 * MS);
    }
    world.run_for(600 * MS);
    sum_transfers(world) - earlier_sum
}

/// Each certificate has D, E and one executor with the cap, which hears nothing of the other two's intents.
#[test]
fn first_cap_holds_and_fills_while_two_executors_lack_its_document() {
    let mut world = start_world(create_settings());
    world.set_cap(to_set(&[A, B, C]), Some(create_cap(MAXIMUM)));
    for absent in [[B, C], [A, C], [A, B]] {
        let loss = drop_messages(&mut world, &ALL, &absent);
        overdraw_cap(&mut world, &[D, E]);
        world.undo_fault(loss);
    }
    assert_eq!(sum_transfers(&world), MAXIMUM);
}

/// Lands some intents on A, B and C, and then gives their disks the fault that `create_loss` has returned before.
fn lose_disks_with_the_landings(removes_others: bool, create_loss: fn(&mut World) -> FaultKind) -> u64 {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    if removes_others {
        remove_members(&mut world, &[D, E]);
    }
    // Active members are enough for a start without an override.
    let absence = if removes_others { FaultKind::Kill } else { FaultKind::Partition { is_one_way: false } };
    let (absence, loss) = (world.apply_fault(absence.with_targets([D, E])), create_loss(&mut world));
    let backup = (!removes_others).then(|| world.take_snapshot());
    // A refusal would remove D and E.
    (1..5).for_each(|number| _ = world.fire_trigger(&create_capped_trigger(&world, number, A)));
    world.run_for(SECOND);
    assert_eq!(world.get_history().ledger.landings.len(), 4);
    let outages = [(A, loss), (B, loss), (C, FaultKind::Kill)];
    let outages = outages.map(|(index, kind)| world.apply_fault(kind.with_targets([index])));
    world.wipe_disk(C);
    // Three empty disks would need an override, so the third is an old one with a gap in its log.
    if let Some(backup) = backup {
        world.restore_backup(C, backup);
        world.damage_log_start(C, 2);
    }
    [absence, outages[C]].into_iter().for_each(|fault| world.undo_fault(fault));
    if removes_others {
        assert!(crate::epochs::force_recovery(&mut world, to_set(&[C, D, E])));
        // The loss outlives the processes that were overridden.
        [C, D, E].into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::Kill));
    }
    outages[..C].iter().for_each(|&fault| world.undo_fault(fault));
    ALL.into_iter().for_each(|index| await_activation(&mut world, index));
    world.set_stopped(to_set(&ALL), false);
    world.run_for(5 * SECOND);
    assert!(world.list_cap_usage().iter().all(|usage| usage.spent == 0), "an executor has kept the charges");
    let uncapped = world.fire_trigger(&create_trigger(D));
    assert!(await_outcome(&mut world, uncapped).get_signature().is_some());
    overdraw_cap(&mut world, &ALL)
}

#[test]
fn override_admits_nothing_in_a_period_whose_charges_it_has_lost() {
    assert_eq!(lose_disks_with_the_landings(true, |_| FaultKind::Wipe), 0);
    assert_eq!(lose_disks_with_the_landings(true, |world| to_rollback(world.take_snapshot())), 0);
}

#[test]
fn three_lost_disks_admit_nothing_in_a_period_whose_charges_they_have_lost() {
    assert_eq!(lose_disks_with_the_landings(false, |_| FaultKind::Wipe), 0);
}

/// A, B and C land while D and E hear of no claim. A then starts beside D and E, and only afterwards do B and C lose their disks.
/// At no time are three disks lost, and D and E have every charge.
#[test]
fn cap_holds_and_fills_after_the_holders_of_a_claim_are_rolled_back_in_turn() {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    let rollback = to_rollback(world.take_snapshot());
    let loss = drop_messages(&mut world, &ALL, &[D, E]);
    (1..4).for_each(|number| _ = world.fire_trigger(&create_capped_trigger(&world, number, A)));
    assert!(world.wait_until(SECOND, |world| world.get_history().ledger.landings.len() == 3));
    // The peers adopt only what three others report.
    let outage = world.apply_fault(rollback.with_targets([A]));
    world.run_for(3 * SECOND);
    let absence = kill_executors(&mut world, &[B, C]);
    [loss, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    await_activation(&mut world, A);
    let outage = world.apply_fault(rollback.with_targets([B, C]));
    [absence, outage].into_iter().for_each(|fault| world.undo_fault(fault));
    ALL.into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(5 * SECOND);
    overdraw_cap(&mut world, &ALL);
    assert_eq!(sum_transfers(&world), MAXIMUM);
    finish_run(&mut world);
}

fn create_cap_with_period(period_s: u64) -> Option<CapSettings> {
    Some(CapSettings { period_s, ..create_cap(MAXIMUM) })
}

#[test]
fn longer_period_continues_the_present_count_however_late_it_arrives() {
    let mut world = start_world(Settings { cap: create_cap_with_period(20), ..create_settings() });
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
    world.set_cap(to_set(&[E]), create_cap_with_period(86_400));
    for start_s in [2, 22, 82] {
        world.run_until(start_s * SECOND);
        assert_eq!(overdraw_cap(&mut world, &[A]), MAXIMUM, "start_s={start_s}");
    }
    world.run_until(102 * SECOND);
    let earlier_sum = sum_transfers(&world);
    world.fire_trigger(&create_capped_trigger(&world, 1, A));
    world.undo_fault(partition);
    world.run_for(3 * SECOND);
    world.set_cap(to_set(&ALL), create_cap_with_period(86_400));
    assert!(overdraw_cap(&mut world, &ALL) > 0);
    world.run_until(125 * SECOND);
    overdraw_cap(&mut world, &ALL);
    assert_eq!(sum_transfers(&world) - earlier_sum, MAXIMUM);
}

#[test]
fn shorter_period_applies_after_the_end_of_the_present_one() {
    let mut world = start_world(Settings { cap: create_cap_with_period(60), ..create_settings() });
    world.fire_trigger(&create_capped_trigger(&world, 1, A));
    world.run_until(12 * SECOND);
    // The end of the period outlives the processes that have had its schedule.
    let outage = kill_executors(&mut world, &ALL);
    world.undo_fault(outage);
    world.run_for(MS);
    world.set_cap(to_set(&ALL), create_cap_with_period(10));
    for start_s in [22, 32, 52] {
        world.run_until(start_s * SECOND);
        overdraw_cap(&mut world, &ALL);
        assert_eq!(sum_transfers(&world), MAXIMUM, "start_s={start_s}");
    }
    for start_s in [62, 72] {
        world.run_until(start_s * SECOND);
        assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM, "start_s={start_s}");
    }
}

/// Each wiped executor starts with the first document, and restores its peers' reservations before it has stored theirs.
#[test]
fn first_document_of_a_wiped_disk_does_not_extend_a_period() {
    for first_cap in [None, create_cap_with_period(86_400)] {
        let mut world = start_world(Settings { cap: first_cap, has_cap_changes: true, ..create_settings() });
        world.apply_cap(to_set(&ALL), CapSettings { period_s: 5, ..create_cap(MAXIMUM) });
        world.settle_documents(TIMEOUT_US).unwrap();
        // The reservation of an intent that is not sent stays until its expiry.
        let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
        for index in ALL {
            world.fire_trigger(&create_capped_trigger(&world, index as u64, index));
            world.run_for(100 * MS);
            restart_executor(&mut world, index, FaultKind::Wipe);
            assert!(world.wait_until(TIMEOUT_US, World::is_ready));
        }
        world.undo_fault(failure);
        overdraw_cap(&mut world, &ALL);
        let first_period = world.get_time_us() / (5 * SECOND) + 2;
        for period in first_period..first_period + 2 {
            world.run_until(5 * period * SECOND + 2_100 * MS);
            assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM, "first_cap={first_cap:?} period={period}");
        }
    }
}

#[test]
fn executors_without_the_first_cap_do_not_extend_its_period() {
    let mut world = start_world(create_settings());
    world.set_cap(to_set(&[A]), create_cap_with_period(5));
    world.fire_trigger(&create_capped_trigger(&world, 1, A));
    world.run_for(100 * MS);
    world.set_cap(to_set(&ALL), create_cap_with_period(5));
    for start_s in [7, 12] {
        world.run_until(start_s * SECOND);
        assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM, "start_s={start_s}");
    }
}
