//! A cap holds, and its remainder stays usable, while quorums change and disks are lost.

mod sums;

use quorate_simulator::{ChainSettings, FaultId, FaultKind, MS, Pin, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, OutcomeStatus, Priority, RefusalReason, RequestFlags};

use crate::cap_claims::{create_capped_trigger, start_capped_world, sum_transfers};
use crate::fixture::*;

const PARTITION: FaultKind = FaultKind::Partition { is_one_way: false };
const RECEIPT_LOSS: FaultKind = FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 };

/// Returns what each running executor has spent and reserved.
pub fn list_usage(world: &World) -> Vec<(u64, u64)> {
    world.list_cap_usage().iter().map(|usage| (usage.spent, usage.reserved)).collect()
}

/// Expects every running executor to show the ledger's sum, and to block no further unit.
#[track_caller]
pub fn assert_exact_usage(world: &World) {
    let usage = list_usage(world);
    assert_eq!(usage, vec![(sum_transfers(world), 0); usage.len()]);
}

/// Waits for that. It takes the comparison if an executor has spent the units of a version that has not landed.
#[track_caller]
pub fn await_exact_usage(world: &mut World) {
    let is_exact = |world: &World| list_usage(world).iter().all(|&usage| usage == (sum_transfers(world), 0));
    assert!(world.wait_until(5 * SECOND, is_exact), "sum={} usage={:?}", sum_transfers(world), list_usage(world));
}

/// Fires intents from `first_number` on at `ingresses`, one at a time, until `maximum` has landed. Expects the next to be
/// refused.
#[track_caller]
fn fill_cap(world: &mut World, maximum: u64, first_number: u64, ingresses: &[ExecutorIndex]) {
    for (number, &ingress) in (first_number..first_number + 3 * maximum + 3).zip(ingresses.iter().cycle()) {
        let is_full = sum_transfers(world) == maximum;
        let call = world.fire_trigger(&Trigger { window_ms: 1_000, ..create_capped_trigger(world, number, ingress) });
        let status = await_outcome(world, call).status;
        if is_full {
            return assert_eq!(status, OutcomeStatus::Refused { reason: RefusalReason::PeriodLimitExceeded });
        }
        // The next pin has another amount.
        world.run_for(world.get_settings().slot_us);
    }
    panic!("sum={} stays below maximum={maximum}; usage={:?}", sum_transfers(world), list_usage(world));
}

fn land_intents(world: &mut World, numbers: std::ops::Range<u64>, ingress: ExecutorIndex) {
    for number in numbers {
        let call = world.fire_trigger(&create_capped_trigger(world, number, ingress));
        assert!(await_outcome(world, call).get_signature().is_some(), "number={number}");
    }
}

/// Five quorums in turn each try to land 7 times `burst_count`. Each executor is in three of them.
fn spend_in_changing_quorums(
    mut world: World,
    burst_count: u64,
    fault: impl Fn(&mut World, [usize; 2]) -> Vec<FaultId>,
) -> u64 {
    for first in ALL {
        let faults = fault(&mut world, [(first + 3) % 5, (first + 4) % 5]);
        world.run_for(100 * MS);
        let earlier_sum = sum_transfers(&world);
        for burst_number in (10 * first as u64..).take(7) {
            if sum_transfers(&world) < earlier_sum + 7 * burst_count {
                for intent_number in (burst_number * burst_count..).take(burst_count as usize) {
                    world.fire_trigger(&create_capped_trigger(&world, intent_number, first));
                }
                world.run_for(30 * MS);
            }
        }
        faults.into_iter().for_each(|fault| world.undo_fault(fault));
    }
    finish_run(&mut world);
    sum_transfers(&world)
}

#[test]
fn changing_quorums_do_not_exceed_a_cap() {
    for settings in [
        create_settings(),
        Settings { deferred_lookup_fraction: 1.0, shard_count: 4, ..create_settings() },
        Settings { chain: Some(SLOW_CHAIN), ..create_settings() },
    ] {
        let sum = spend_in_changing_quorums(start_capped_world(settings, 30), 1, |world, absent| {
            vec![world.apply_fault(PARTITION.with_targets(absent))]
        });
        assert!((28..=30).contains(&sum), "sum={sum}");
    }
}

/// The heartbeats pass, so no executor knows that a peer has missed its claims.
#[test]
fn quorums_that_change_without_a_silence_do_not_exceed_a_cap() {
    for burst_count in [1, 20] {
        let world = start_capped_world(create_settings(), 30 * burst_count);
        let sum =
            spend_in_changing_quorums(world, burst_count, |world, absent| vec![drop_messages(world, &ALL, &absent)]);
        assert!((21 * burst_count..=30 * burst_count).contains(&sum), "sum={sum} burst_count={burst_count}");
    }
}

#[test]
fn restart_of_all_counts_the_last_landings_at_executors_that_had_not_voted() {
    let mut world = start_capped_world(create_settings(), 80);
    world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
    drop_messages(&mut world, &ALL, &[D, E]);
    (0..5).for_each(|number| _ = world.fire_trigger(&create_capped_trigger(&world, number, A)));
    world.run_for(20 * MS);
    world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    finish_run(&mut world);
    assert_eq!(world.get_history().ledger.landings.len(), 5);
    await_exact_usage(&mut world);
    world.apply_fault(FaultKind::Kill.with_targets([A, B]));
    fill_cap(&mut world, 80, 100, &[C, D, E]);
    finish_run(&mut world);
}

#[test]
fn restart_of_all_releases_the_reservations_of_refused_intents() {
    let mut world = start_capped_world(create_settings(), 9);
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    (0..3).for_each(|number| _ = world.fire_trigger(&create_capped_trigger(&world, number, A)));
    world.run_for(100 * MS);
    assert!(list_usage(&world).iter().all(|&(_, reserved)| reserved > 0), "usage={:?}", list_usage(&world));
    world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    finish_run(&mut world);
    fill_cap(&mut world, 9, 100, &ALL);
}

/// Each executor in turn settles an id just before its request arrives, and the others land it.
#[test]
fn landing_that_races_a_settlement_counts_on_a_replaced_disk() {
    let mut world = start_capped_world(create_settings(), 1_000);
    for index in ALL {
        let (trigger, ingress) = (create_capped_trigger(&world, index as u64, index), (index + 1) % 5);
        let loss = drop_messages(&mut world, &[index], &ALL);
        world.fire_trigger(&Trigger { settles: true, is_abandoned: true, ..trigger });
        world.fire_trigger(&create_capped_trigger(&world, index as u64, ingress));
        world.run_for(SECOND);
        world.undo_fault(loss);
        world.run_for(SECOND);
    }
    assert_eq!(world.get_history().ledger.landings.len(), 5);
    restart_executor(&mut world, A, FaultKind::Wipe);
    finish_run(&mut world);
    await_exact_usage(&mut world);
}

#[test]
fn landing_reaches_every_sum_although_its_voters_have_crashed() {
    for waits_for_checkpoints in [false, true] {
        let mut world = start_capped_world(create_settings(), 100);
        world.apply_fault(FaultKind::Kill.with_targets([D, E]));
        world.apply_fault(RECEIPT_LOSS.with_targets(ALL));
        world.apply_fault(FaultKind::BlockLag { delay_us: 10 * SECOND }.with_targets(ALL));
        world.fire_trigger(&create_capped_trigger(&world, 0, A));
        world.run_for(if waits_for_checkpoints { 4 * SECOND } else { 50 * MS });
        world.apply_fault(FaultKind::Kill.with_targets([A, B, C]));
        finish_run(&mut world);
        world.run_for(10 * SECOND);
        restart_executor(&mut world, A, FaultKind::Wipe);
        await_activation(&mut world, A);
        assert!(sum_transfers(&world) > 0);
        await_exact_usage(&mut world);
    }
}

#[test]
fn voter_that_was_cut_off_past_the_retention_drops_its_units_while_a_peer_is_down() {
    let mut world = start_capped_world(Settings { retention_slots: Some(10), ..create_settings() }, 9);
    let partition = world.apply_fault(PARTITION.with_targets([A]));
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    (0..3).for_each(|number| _ = world.fire_trigger(&Trigger { flags, ..create_capped_trigger(&world, number, A) }));
    world.run_for(10 * SECOND);
    assert!(list_usage(&world)[A].1 > 0, "usage={:?}", list_usage(&world));
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.undo_fault(partition);
    await_exact_usage(&mut world);
    world.apply_fault(FaultKind::Kill.with_targets([D]));
    fill_cap(&mut world, 9, 100, &[A, B, C]);
}

#[test]
fn intact_disks_pass_the_coverage_check_after_a_power_loss_with_executors_down() {
    for live in [&[A, B, C, D][..], &[A, D, E], &[C, D, E]] {
        let mut world = start_capped_world(create_settings(), 20);
        let loss = drop_messages(&mut world, &ALL, &[D, E]);
        land_intents(&mut world, 0..4, A);
        world.undo_fault(loss);
        let outages = ALL.map(|index| world.apply_fault(FaultKind::PowerLoss.with_targets([index])));
        live.iter().for_each(|&index| world.undo_fault(outages[index]));
        live.iter().for_each(|&index| await_activation(&mut world, index));
        world.run_for(SECOND);
        fill_cap(&mut world, 20, 100, live);
        finish_run(&mut world);
    }
}

/// A, B and C land some intents. A then loses them, and starts beside D and E, which have no reservation either.
#[test]
fn rolled_back_executor_beside_two_peers_reserves_nothing_until_it_has_the_lost_units() {
    let mut world = start_capped_world(create_settings(), 12);
    let snapshot = world.take_snapshot();
    let partition = world.apply_fault(PARTITION.with_targets([D, E]));
    land_intents(&mut world, 0..3, A);
    let outages = [B, C].map(|index| world.apply_fault(FaultKind::Kill.with_targets([index])));
    restart_executor(&mut world, A, to_rollback(snapshot));
    world.undo_fault(partition);
    let earlier_sum = sum_transfers(&world);
    for number in 10..40 {
        world.fire_trigger(&create_capped_trigger(&world, number, [D, E][number as usize % 2]));
        world.run_for(500 * MS);
    }
    assert_eq!(sum_transfers(&world), earlier_sum);
    outages.into_iter().for_each(|outage| world.undo_fault(outage));
    finish_run(&mut world);
    await_exact_usage(&mut world);
    fill_cap(&mut world, 12, 100, &ALL);
    finish_run(&mut world);
}

/// D and E learn the sum from A and B, but no units, which takes three peers. One of the pins transfers 1.
#[test]
fn coverage_check_fails_for_a_single_lost_unit() {
    let sums = [-1, -2, -3].map(|offset| {
        let mut world = start_capped_world(create_settings(), 12);
        let (snapshot, loss) = (world.take_snapshot(), drop_messages(&mut world, &ALL, &[D, E]));
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([C]));
        world.fire_trigger(&Trigger { pin: Pin::Default(offset), ..create_capped_trigger(&world, 0, A) });
        assert!(world.wait_until(TIMEOUT_US, |world| list_usage(world)[D..].iter().all(|usage| usage.0 > 0)));
        world.run_for(SECOND);
        kill_executors(&mut world, &[B, C]);
        restart_executor(&mut world, A, to_rollback(snapshot));
        world.undo_fault(loss);
        await_activation(&mut world, A);
        world.run_for(10 * SECOND);
        finish_run(&mut world);
        sum_transfers(&world)
    });
    assert!(sums.contains(&1), "sums={sums:?}");
}

#[test]
fn failed_transactions_keep_only_their_fees() {
    let chain = ChainSettings { finality_block_count: 2, failure_fraction: 1.0, ..SLOW_CHAIN };
    let mut world = start_capped_world(Settings { chain: Some(chain), ..create_settings() }, 3);
    for ingress in ALL {
        land_intents(&mut world, ingress as u64..ingress as u64 + 1, ingress);
    }
    assert!(world.wait_until(TIMEOUT_US, |world| list_usage(world) == [(0, 0); 5]), "{:?}", list_usage(&world));
    finish_run(&mut world);
}

#[test]
fn clocks_that_step_a_day_ahead_and_back_open_no_period() {
    let mut world = start_capped_world(create_settings(), 9);
    fill_cap(&mut world, 9, 0, &ALL);
    let skew = world.apply_fault(FaultKind::ClockSkew { offset_us: 86_400 * SECOND as i64 }.with_targets([A, B, C]));
    for number in 100..110 {
        world.run_for(300 * MS);
        world.fire_trigger(&Trigger { window_ms: 2 * 86_400_000, ..create_capped_trigger(&world, number, A) });
    }
    world.undo_fault(skew);
    world.run_for(5 * SECOND);
    fill_cap(&mut world, 9, 200, &ALL);
}
