//! An outcome keeps its token and its action, and a cap its count, through restarts and partitions.

use std::collections::BTreeMap;
use std::num::NonZeroU8;

use quorate_simulator::{ActionKind, CapSettings, FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{Answer, ExecutorIndex, OutcomeStatus, Priority, RefusalReason, RequestFlags, TokenId};

use crate::cap_claims::sum_transfers;
use crate::cap_faults::{assert_exact_usage, list_usage};
use crate::fixture::*;

fn get_token() -> TokenId {
    TokenId::from_name("capped")
}

/// A transaction transfers 1 to 3.
fn create_capped_settings(maximum: u64) -> Settings {
    Settings { cap: Some(CapSettings { token: Some(get_token()), maximum, period_s: 86_400 }), ..create_settings() }
}

fn create_capped_trigger(intent_number: u64, ingress: ExecutorIndex) -> Trigger {
    Trigger { intent_number, token: Some(get_token()), ..create_trigger(ingress) }
}

#[test]
fn rolling_restart_before_finality_keeps_the_token_the_action_and_the_charge() {
    for kind in [FaultKind::Kill, FaultKind::Wipe] {
        let mut world = start_world(Settings { chain: Some(SLOW_CHAIN), ..create_capped_settings(100) });
        world.fire_trigger(&Trigger { compute_unit_price: NonZeroU8::new(1), ..create_capped_trigger(0, A) });
        world.run_for(SECOND);
        for index in ALL {
            restart_executor(&mut world, index, kind);
            await_activation(&mut world, index);
        }
        assert!(count_landings(&world) == 1 && get_intent(&world).outcome_holders.is_empty(), "kind={kind:?}");
        for (action, expected) in [(ActionKind::Instructions, true), (ActionKind::Liquidation, false)] {
            let call =
                world.fire_trigger(&Trigger { action, compute_unit_price: NonZeroU8::new(2), ..create_trigger(B) });
            let outcome = await_outcome(&mut world, call);
            assert_eq!(world.get_result(call), Some(Answer::Final { outcome, is_conflict: expected }));
        }
        finish_run(&mut world);
        assert_eq!(ALL.map(|index| world.list_outcomes(index)[0].details.token), [Some(get_token()); 5]);
        // The amount counts as reserved while another token may still turn out to have sent the same bytes.
        assert!(list_usage(&world).iter().all(|&(spent, reserved)| spent + reserved == sum_transfers(&world)));
        assert!(
            world.wait_until(SECOND, |world| ALL.iter().all(|&index| !world.list_outcomes(index)[0].is_provisional))
        );
        world.run_for(50 * MS);
        assert_exact_usage(&world);
    }
}

#[test]
fn partitioned_executor_does_not_give_a_landing_the_token_of_its_own_request() {
    for action in [ActionKind::Liquidation, ActionKind::Instructions] {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([E]));
        world.fire_trigger(&create_capped_trigger(0, A));
        let call =
            world.fire_trigger(&Trigger { action, token: Some(TokenId::from_name("other")), ..create_trigger(E) });
        assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(E).is_empty()));
        assert_eq!(world.list_outcomes(E)[0].details.token, None, "action={action:?}");
        finish_run(&mut world);
        assert_eq!(await_outcome(&mut world, call).details.token, Some(get_token()), "action={action:?}");
    }
}

#[test]
fn simultaneous_intents_that_do_not_fit_together_use_only_what_lands() {
    let mut world = start_world(create_capped_settings(3));
    // The same pin gives each of them the same amount, and the cap holds fewer than five.
    let calls = ALL.map(|index| world.fire_trigger(&create_capped_trigger(index as u64, index)));
    let statuses = calls.map(|call| await_outcome(&mut world, call).status);
    assert!(statuses.contains(&OutcomeStatus::Refused { reason: RefusalReason::PeriodLimitExceeded }), "{statuses:?}");
    finish_run(&mut world);
    assert!(sum_transfers(&world) <= 3, "statuses={statuses:?}");
    assert_exact_usage(&world);
}

#[test]
fn cap_is_exact_for_consecutive_intents_on_slow_disks_that_are_replaced() {
    let mut world = start_world(Settings { sync_us: 10 * MS..=10 * MS, ..create_capped_settings(10) });
    for number in 0..15 {
        let call = world.fire_trigger(&create_capped_trigger(number, ALL[number as usize % 5]));
        await_outcome(&mut world, call);
        restart_executor(&mut world, ALL[number as usize % 5], FaultKind::Wipe);
        world.await_quiescence().unwrap();
    }
    assert!((8..=10).contains(&sum_transfers(&world)), "sum={}", sum_transfers(&world));
    assert_exact_usage(&world);
    finish_run(&mut world);
}

#[test]
fn cap_opens_in_each_period_although_nobody_reads_the_status() {
    let cap = Some(CapSettings { token: Some(get_token()), maximum: 3, period_s: 1 });
    let mut world = start_world(Settings { cap, ..create_settings() });
    for number in 0..5 {
        let call = world.fire_trigger(&create_capped_trigger(number, A));
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "number={number}");
        world.run_for(2 * SECOND);
    }
    finish_run(&mut world);
}

#[test]
fn voter_that_overlooks_a_landing_until_the_end_of_the_retention_counts_it() {
    let settings = create_capped_settings(100);
    let (retention_slots, slot_us) = (settings.lifetime_slots + 2, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    world.apply_fault(FaultKind::OmittedLandings.with_targets([B]));
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets([B]));
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    let trigger = Trigger { flags, ..create_capped_trigger(0, A) };
    world.fire_trigger(&trigger);
    let has_voted =
        |world: &World| world.get_history().intents[&trigger.get_key()].votes.iter().any(|vote| vote.voter == B);
    assert!(world.wait_until(TIMEOUT_US, has_voted));
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([B]));
    world.run_for(retention_slots * slot_us + TIMEOUT_US);
    assert!(world.list_outcomes(B).is_empty() && sum_transfers(&world) > 0);
    assert_eq!(list_usage(&world)[B], (0, sum_transfers(&world)));
    world.undo_all_faults();
    assert!(world.wait_until(TIMEOUT_US, |world| world.get_unfinished_count() == 0));
    assert_exact_usage(&world);
}

#[test]
fn request_that_exceeded_the_cap_does_not_count_after_a_restart_past_the_retention() {
    let settings = create_capped_settings(0);
    let (retention_slots, slot_us) = (settings.lifetime_slots + 2, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    drop_messages(&mut world, &[B], &ALL);
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    world.fire_trigger(&Trigger { flags, ..create_capped_trigger(0, B) });
    world.run_for(SECOND);
    world.apply_fault(FaultKind::Kill.with_targets([B]));
    world.run_for(retention_slots * slot_us + 5 * SECOND);
    finish_run(&mut world);
    assert!(find_voters(&world).is_empty());
    assert_exact_usage(&world);
}

#[test]
fn reservation_is_spent_by_an_outcome_that_a_recovery_has_copied() {
    let mut world = start_world(create_capped_settings(100));
    let voters = [B, C, D, E];
    drop_messages(&mut world, &voters, &[A]);
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.apply_fault(FaultKind::BlockLag { delay_us: 30 * SECOND }.with_targets(voters));
    world.fire_trigger(&create_capped_trigger(0, B));
    assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(A).is_empty()));
    for _ in 0..3 {
        let outage = world.apply_fault(FaultKind::Kill.with_targets(voters));
        world.undo_fault(outage);
        world.run_for(5 * SECOND);
        assert!(!world.list_outcomes(B).is_empty());
    }
    world.run_for(30 * SECOND);
    finish_run(&mut world);
    assert_exact_usage(&world);
}

#[test]
fn voter_that_overlooks_a_landing_and_restarts_counts_it_once() {
    let mut world = start_world(create_capped_settings(100));
    world.apply_fault(FaultKind::OmittedLandings.with_targets([B]));
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets([B]));
    drop_messages(&mut world, &ALL, &[B]);
    world.fire_trigger(&create_capped_trigger(0, B));
    // B syncs a followed slot past the landing, and restarts before its comparison of landings can find that.
    let has_passed_landing = |world: &World| {
        let followed_slot = world.find_tracker(B).unwrap().get_persistent_state().coverage.followed.slot;
        world.get_history().ledger.landings.first().is_some_and(|landing| landing.slot <= followed_slot)
    };
    assert!(world.wait_until(TIMEOUT_US, |world| find_voters(world).contains(B) && count_landings(world) == 1));
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([B]));
    assert!(world.wait_until(TIMEOUT_US, has_passed_landing));
    world.run_for(500 * MS);
    assert!(world.list_outcomes(B).is_empty() && sum_transfers(&world) > 0);
    restart_executor(&mut world, B, FaultKind::Kill);
    finish_run(&mut world);
    assert_exact_usage(&world);
}

#[test]
fn refusal_that_leaves_the_retention_during_a_recovery_refunds_its_charge() {
    let settings = create_capped_settings(100);
    let (retention_slots, slot_us) = (settings.lifetime_slots + 10, settings.slot_us);
    let mut world = start_world(Settings { retention_slots: Some(retention_slots), ..settings });
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    let call = world.fire_trigger(&Trigger { flags, ..create_capped_trigger(0, A) });
    world.run_for(100 * MS);
    let outage = world.apply_fault(FaultKind::Kill.with_targets([B]));
    assert!(await_outcome(&mut world, call).get_signature().is_none() && find_voters(&world).contains(B));
    // B copies the refusal, and cannot complete its recovery. Its second start adopts the peers' retention watermark.
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[D, E]) }.with_targets([B]));
    world.apply_fault(FaultKind::BlockLag { delay_us: 30 * SECOND }.with_targets([B]));
    world.undo_fault(outage);
    world.run_for(20 * slot_us);
    assert_eq!(world.list_outcomes(B).len(), 1);
    restart_executor(&mut world, B, FaultKind::Kill);
    world.run_for(3 * SECOND);
    finish_run(&mut world);
    assert_exact_usage(&world);
}

/// In the end each executor has missed some landings, and the load never pauses.
#[test]
fn every_executor_counts_the_landings_that_it_missed_in_a_partition_once() {
    let mut world = start_world(create_capped_settings(100_000));
    let mut numbers = 0..;
    for index in ALL {
        let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([index]));
        for step in 0..60 {
            world.fire_trigger(&create_capped_trigger(numbers.next().unwrap(), (index + 1) % 5));
            world.run_for(50 * MS);
            if step == 10 {
                world.undo_fault(partition);
            }
        }
    }
    finish_run(&mut world);
    world.run_for(3 * SECOND);
    assert_exact_usage(&world);
}

#[test]
fn voter_that_is_cut_off_for_the_whole_retention_keeps_only_the_units_of_a_landing() {
    for (has_landed, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = start_world(Settings { retention_slots: Some(10), ..create_capped_settings(100) });
        world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
        drop_messages(&mut world, &ALL, &[A]);
        drop_messages(&mut world, &[A], if has_landed { &[] } else { &ALL });
        let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
        world.fire_trigger(&Trigger { flags, ..create_capped_trigger(0, A) });
        world.run_for(10 * SECOND);
        assert_eq!(count_landings(&world), usize::from(has_landed));
        if is_restarted {
            restart_executor(&mut world, A, FaultKind::Kill);
        }
        finish_run(&mut world);
        world.run_for(5 * SECOND);
        assert_exact_usage(&world);
    }
}

#[test]
fn settlement_keeps_its_token_and_its_reason_through_restarts() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    world.fire_trigger(&Trigger { settles: true, is_abandoned: true, ..create_capped_trigger(0, A) });
    for _ in 0..2 {
        world.run_for(3 * SECOND);
        restart_executor(&mut world, A, FaultKind::Kill);
    }
    finish_run(&mut world);
    world.run_for(SECOND);
    let outcomes =
        ALL.map(|index| world.list_outcomes(index).remove(0)).map(|outcome| (outcome.status, outcome.details.token));
    assert_eq!(outcomes, [(OutcomeStatus::Refused { reason: RefusalReason::NotStarted }, Some(get_token())); 5]);
}

/// The others lose their disks, so no report has the landing.
#[test]
fn voter_whose_blocks_trail_its_retention_watermark_counts_the_landing_that_they_show() {
    let topology = create_topology(&[1; 3], |_, _| 10);
    let cap = create_capped_settings(100).cap;
    let mut world = start_world(Settings { cap, retention_slots: Some(10), ..Settings::new(1, topology) });
    world
        .apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets([A, B, C]));
    world.apply_fault(FaultKind::OmittedLandings.with_targets([B]));
    world.apply_fault(FaultKind::BlockLag { delay_us: 20 * SECOND }.with_targets([A, C]));
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    world.fire_trigger(&Trigger { flags, is_abandoned: true, ..create_capped_trigger(0, A) });
    world.run_for(6 * SECOND);
    for (index, kind) in [(A, FaultKind::Kill), (C, FaultKind::Wipe), (B, FaultKind::Wipe)] {
        restart_executor(&mut world, index, kind);
        await_activation(&mut world, index);
    }
    world.run_for(20 * SECOND);
    finish_run(&mut world);
    world.run_for(5 * SECOND);
    assert!(sum_transfers(&world) > 0);
    assert_exact_usage(&world);
}

/// A and B vote. C learns the landing from its block, after A's retention has ended and B has lost its disk.
#[test]
fn voter_whose_node_omits_a_landing_counts_it_although_the_other_voter_has_lost_its_disk() {
    for (block_lag_us, is_restarted) in [(0, false), (0, true), (20 * SECOND, false), (20 * SECOND, true)] {
        let (topology, cap) = (create_topology(&[1; 3], |_, _| 10), create_capped_settings(100).cap);
        let mut world = start_world(Settings { cap, retention_slots: Some(10), ..Settings::new(1, topology) });
        let receipt_loss = FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 };
        world.apply_fault(receipt_loss.with_targets([A, B, C]));
        world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
        world.apply_fault(FaultKind::BlockLag { delay_us: block_lag_us }.with_targets([C]));
        let lag = world.apply_fault(FaultKind::BlockLag { delay_us: SECOND }.with_targets([B]));
        let losses = [drop_messages(&mut world, &[A, B], &[C]), drop_messages(&mut world, &[C], &[A])];
        let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
        world.fire_trigger(&Trigger { flags, is_abandoned: true, ..create_capped_trigger(0, A) });
        world.run_for(100 * MS);
        assert_eq!(count_landings(&world), 1);
        let wipe = world.apply_fault(FaultKind::Wipe.with_targets([B]));
        world.undo_fault(lag);
        world.run_for(10 * SECOND);
        if is_restarted {
            restart_executor(&mut world, A, FaultKind::Kill);
        }
        losses.into_iter().chain([wipe]).for_each(|fault| world.undo_fault(fault));
        world.run_for(30 * SECOND);
        finish_run(&mut world);
        world.run_for(5 * SECOND);
        assert_exact_usage(&world);
    }
}

/// See `bug-cap-counts-too-much.md`.
#[test]
fn seeds_that_have_miscounted_a_cap_under_a_retention_keep_every_guarantee() {
    for seed in [27_016_993, 27_018_715, 32_008_351, 34_002_334, 34_004_206, 91_002_331, 92_001_607] {
        check_seed(seed);
    }
}

/// The intents land in every phase of a slot, so some executors read the block before the sender's announcement. A few
/// read it even before the send notice.
#[test]
fn copies_of_most_outcomes_share_one_time() {
    const INTENT_COUNT: u64 = 80;
    for is_refused in [false, true] {
        let mut world = start_world(Settings::new(1, quorate_config::Topology::find_built_in("global").unwrap()));
        for intent_number in 0..INTENT_COUNT {
            let trigger = Trigger::new(intent_number, intent_number as usize % 3);
            world.fire_trigger(&Trigger {
                action: if is_refused { ActionKind::HealthyLiquidation } else { trigger.action },
                ..trigger
            });
            world.run_for(11 * MS);
        }
        finish_run(&mut world);
        let mut times_ms = BTreeMap::<_, Vec<_>>::new();
        for outcome in ALL.into_iter().flat_map(|index| world.list_outcomes(index)) {
            assert_eq!(outcome.get_signature().is_none(), is_refused);
            times_ms.entry(outcome.key).or_default().push(outcome.details.time_ms.unwrap());
        }
        let shared_count = times_ms.values().filter(|times_ms| times_ms[..] == [times_ms[0]; 5]).count() as u64;
        assert!(shared_count >= INTENT_COUNT * 3 / 4, "is_refused={is_refused} times_ms={times_ms:?}");
    }
}
