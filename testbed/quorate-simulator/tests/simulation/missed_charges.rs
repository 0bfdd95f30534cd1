//! An executor counts the landings that it has missed, before the peers' sums can supply them.

use quorate_simulator::{CapSettings, ChainSettings, FaultId, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::TokenId;

use crate::fixture::*;
use crate::sequencer::{create_capped_trigger, start_capped_world, sum_transfers};

const PARTITION: FaultKind = FaultKind::Partition { is_one_way: false };
/// A block is final after 16 s.
const SLOW_CHAIN: ChainSettings = ChainSettings {
    skip_fraction: 0.0,
    fork_fraction: 0.0,
    finality_block_count: 40,
    queued_fraction: 0.0,
    failure_fraction: 0.0,
    awaits_finality: true,
};

/// Returns the sum of what each executor has spent and reserved.
fn list_counts(world: &World) -> Vec<u64> {
    world.list_cap_usage().iter().map(|usage| usage.spent + usage.reserved).collect()
}

/// No period of 60 s contains the longest window, so only the time of a reservation shows its period.
fn start_world_in_new_period() -> World {
    let cap = Some(CapSettings { token: TokenId::from_name("capped"), maximum: 100, period_s: 60 });
    let mut world = start_world(Settings { cap, ..create_settings() });
    // A run starts with a period.
    assert!(world.wait_until(61 * SECOND, |world| world.get_time_us() / SECOND % 60 == 1));
    world
}

/// Five quorums in turn each land at least 7 times `burst_count`. Each executor is in three of them.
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

/// The heartbeats pass, so no executor knows that a peer has missed its notices.
fn spend_under_message_loss(burst_count: u64) -> u64 {
    let world = start_capped_world(create_settings(), 30 * burst_count);
    spend_in_changing_quorums(world, burst_count, |world, absent| vec![drop_messages(world, &ALL, &absent)])
}

#[test]
fn few_landings_in_quorums_that_change_without_a_silence_do_not_exceed_a_cap() {
    let sum = spend_under_message_loss(1);
    assert!((21..=30).contains(&sum), "sum={sum}");
}

/// See `bug-cap-under-concurrency.md`.
#[test]
#[should_panic(expected = "more than the cap landed")]
fn known_issue_quorums_that_change_without_a_silence_exceed_a_cap() {
    let sum = spend_under_message_loss(20);
    assert!(sum <= 600, "more than the cap landed: sum={sum}");
}

#[test]
fn returning_executor_counts_each_landing_once_whether_or_not_it_has_read_the_block() {
    for (duration_us, deferred_lookup_fraction) in [(100 * MS, 0.0), (SECOND, 0.0), (SECOND, 1.0)] {
        let mut world = start_capped_world(Settings { deferred_lookup_fraction, ..create_settings() }, 1_000);
        for intent_number in 0..5 {
            let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([E]));
            world.fire_trigger(&create_capped_trigger(&world, intent_number, A));
            world.run_for(duration_us);
            world.undo_fault(partition);
            world.run_for(100 * MS);
            assert_eq!(list_counts(&world), [sum_transfers(&world); 5], "duration_us={duration_us}");
        }
        finish_run(&mut world);
        world.run_for(3 * SECOND);
        assert_eq!(list_counts(&world), [sum_transfers(&world); 5], "duration_us={duration_us}");
    }
}

#[test]
fn announced_charge_stays_reserved_until_its_block_is_final() {
    let mut world = start_capped_world(Settings { chain: Some(SLOW_CHAIN), ..create_settings() }, 1_000);
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([E]));
    world.fire_trigger(&create_capped_trigger(&world, 0, A));
    world.run_for(SECOND);
    world.undo_fault(partition);
    for second in 0..20 {
        world.run_for(SECOND);
        assert_eq!(list_counts(&world), [sum_transfers(&world); 5], "second={second}");
    }
}

#[test]
fn restart_of_all_counts_the_last_landings_at_executors_that_had_not_voted() {
    let mut world = start_world_in_new_period();
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    drop_messages(&mut world, &ALL, &[D, E]);
    for intent_number in 0..5 {
        world.fire_trigger(&create_capped_trigger(&world, intent_number, A));
    }
    world.run_for(20 * MS);
    world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    world.undo_all_faults();
    ALL.into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(100 * MS);
    assert_eq!(world.get_history().ledger.landings.len(), 5);
    assert_eq!(list_counts(&world), [sum_transfers(&world); 5]);
    finish_run(&mut world);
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
    world.run_for(3 * SECOND);
    assert_eq!(list_counts(&world), [sum_transfers(&world); 5]);
}

#[test]
fn landing_early_in_a_period_reaches_every_count_although_its_voters_have_crashed() {
    for waits_for_checkpoints in [false, true] {
        let mut world = start_world_in_new_period();
        world.apply_fault(FaultKind::Kill.with_targets([D, E]));
        world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
        world.apply_fault(FaultKind::BlockLag { delay_us: 10 * SECOND }.with_targets(ALL));
        world.fire_trigger(&create_capped_trigger(&world, 0, A));
        world.run_for(if waits_for_checkpoints { 4 * SECOND } else { 50 * MS });
        world.apply_fault(FaultKind::Kill.with_targets([A, B, C]));
        finish_run(&mut world);
        world.run_for(10 * SECOND);
        restart_executor(&mut world, A, FaultKind::Wipe);
        await_activation(&mut world, A);
        assert!(sum_transfers(&world) > 0);
        assert_eq!(list_counts(&world), [sum_transfers(&world); 5], "waits_for_checkpoints={waits_for_checkpoints}");
    }
}
