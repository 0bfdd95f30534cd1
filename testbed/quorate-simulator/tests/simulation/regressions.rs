//! One schedule for each bug in the journal that a script reaches.

use quorate_simulator::{FaultKind, MS, Pin, SECOND, Settings, Trigger};
use quorate_types::Answer;
use quorate_wire::Phase;

use crate::fixture::*;

#[test]
fn followed_slot_does_not_depend_on_an_unsynced_import() {
    for seed in 0..100 {
        let mut world = start_world(Settings { seed, checkpoint_interval_us: 60 * SECOND, ..create_settings() });
        // Only E learns of the landing.
        world.apply_fault(FaultKind::LedgerPartition.with_targets([A, B, C, D]));
        drop_messages(&mut world, &[E], &ALL);
        world.fire_trigger(&Trigger { is_abandoned: true, ..create_trigger(A) });
        world.run_for(SECOND);
        assert_eq!(get_intent(&world).outcome_holders, to_set(&[E]));

        // All start cold. A's scanner may pass the landing while its import from E awaits the sync, and D's request
        // then makes A append its progress.
        world.undo_all_faults();
        let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 60 * SECOND }.with_targets([B, C, D]));
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C]) }.with_targets([E]));
        world.apply_fault(FaultKind::Delay { delay_us: 2 * MS, jitter_us: 0 }.with_targets([E]));
        world.run_until(world.get_time_us().next_multiple_of(400 * MS) + 10 * MS);
        ALL.into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::Kill));
        world.run_for(30 * MS);
        let d_outage = world.apply_fault(FaultKind::Kill.with_targets([D]));
        world.run_for(70 * MS);
        world.undo_fault(d_outage);
        world.run_for((170 + seed % 40) * MS);
        world.apply_fault(FaultKind::Kill.with_targets([D, E]));
        restart_executor(&mut world, A, FaultKind::PowerLoss);
        world.run_for(SECOND);
        world.undo_fault(lag);
        await_activation(&mut world, A);
        assert_eq!(world.get_history().scan_gaps, [], "seed={seed}");
        finish_run(&mut world);
    }
}

#[test]
fn denial_of_an_earlier_query_does_not_answer_a_later_one() {
    let mut world = start_world(create_settings());
    let query = Trigger { is_query: true, ..create_trigger(A) };
    world.apply_fault(FaultKind::BlockLag { delay_us: 5 * SECOND }.with_targets([A]));
    world.apply_fault(FaultKind::MessageDelay { peers: to_set(&[A]), delay_us: 300 * MS }.with_targets(ALL));
    world.fire_trigger(&query);
    world.run_for(20 * MS);
    let call = world.fire_trigger(&create_trigger(B));
    let outcome = await_outcome(&mut world, call);
    let later_query = world.fire_trigger(&query);
    world.run_for(SECOND);
    finish_run(&mut world);
    assert!(
        matches!(world.get_result(later_query), Some(Answer::Final { outcome: read, .. }) if read.agrees_with(&outcome))
    );
}

#[test]
fn certificate_outlives_the_vote_of_a_restarted_voter() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world
        .apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets([A, B, C]));
    // D asks B and C for the request and gets the votes in full, so it has the certificate before its own build.
    drop_messages(&mut world, &[A], &[D]);
    // D's build waits for the pinned slot, which the others get 300 ms earlier.
    world.apply_fault(FaultKind::FeedLag { delay_us: 300 * MS }.with_targets([D]));
    let call = world.fire_trigger(&Trigger { window_ms: 1000, pin: Pin::Default(1), ..create_trigger(A) });
    assert!(world.wait_until(TIMEOUT_US, |world| !world.get_history().intents[&call.key].sends.is_empty()));
    world.run_for(100 * MS);
    assert!(world.get_history().intents[&call.key].votes.iter().all(|vote| vote.voter != D), "D has built too early");
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn crash_directly_after_activation_leaves_the_disk_complete() {
    for seed in 0..20 {
        let mut world = start_world(Settings { seed, checkpoint_interval_us: MS, ..create_settings() });
        world.apply_fault(FaultKind::SlowDisk { delay_us: 25 * MS }.with_targets([A]));
        restart_executor(&mut world, A, FaultKind::Kill);
        assert!(world.wait_until(TIMEOUT_US, |world| world.find_tracker(A).unwrap().get_phase() == Phase::Active));
        world.run_for(2 * seed * MS);
        world.apply_fault(FaultKind::Kill.with_targets([D, E]));
        restart_executor(&mut world, A, FaultKind::PowerLoss);
        await_activation(&mut world, A);
    }
}

/// The first two sent late, because an executor's estimate of cluster time was behind. In the third, a copy of a disk
/// recovered from one peer although another copy had started since.
#[test]
fn seeds_that_once_failed_keep_every_guarantee() {
    for seed in [15275, 15894, 691354] {
        check_seed(seed);
    }
}

#[test]
fn first_collision_lands_while_a_member_of_the_pair_has_a_slow_disk() {
    // A and B are the pair, C and D the other region, and E the remote executor.
    let mut world = start_world(Settings::from_built_in(1, "global"));
    world.apply_fault(FaultKind::SlowDisk { delay_us: 2 * SECOND }.with_targets([B]));
    world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(A) });
    // B's backlog now makes it suspected everywhere.
    world.run_for(200 * MS);
    let call = world.fire_trigger(&create_trigger(A));
    world.fire_trigger(&Trigger { region_index: 1, pin: Pin::Default(-1), ..create_trigger(C) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn executors_exit_rather_than_follow_a_foreign_ledger() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(50 * MS);
    let fault = world.apply_fault(FaultKind::ForeignLedger.with_targets(ALL));
    world.run_for(6 * SECOND);
    assert_eq!((count_landings(&world), world.get_result(call)), (1, None));
    assert_eq!(world.find_active_executors(), to_set(&[]));
    world.undo_fault(fault);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn cluster_time_is_right_after_a_slew() {
    let mut world = start_world(Settings::from_built_in(1, "global"));
    world.apply_fault(FaultKind::ClockSlew { offset_us: -60_000 }.with_targets([A]));
    world.run_for(SECOND);
    assert!(world.find_max_clock_lag_us() < 1_000, "lag_us={}", world.find_max_clock_lag_us());
}

/// A pin's age was measured against the feeds, so it looked fresh while all of them were late.
#[test]
fn nothing_is_sent_from_state_that_the_ledger_has_left_behind() {
    let mut world = start_world(create_settings());
    let lag_us = 5 * world.get_settings().slot_us;
    world.apply_fault(FaultKind::FeedLag { delay_us: lag_us }.with_targets(ALL));
    world.run_for(2 * lag_us);
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(lag_us);
    assert_eq!((world.get_result(call), find_voters(&world)), (None, to_set(&[])));
    finish_run(&mut world);
    assert_eq!(count_landings(&world), 0);
}

#[test]
fn termination_that_found_no_peer_is_repeated_while_a_client_waits() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    world.run_for(200 * MS);
    let triggers = [A, B, C].map(|index| Trigger { pin: Pin::First { is_unchanged: true }, ..create_trigger(index) });
    let calls = triggers.map(|trigger| world.fire_trigger(&trigger));
    world.run_for(100 * MS);
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets(ALL));
    world.run_for(5 * SECOND);
    world.undo_fault(partition);
    assert!(await_outcome(&mut world, calls[0]).get_signature().is_none());
    finish_run(&mut world);
}

/// Three executors are unchecked for eight accounts, and the present period's is the last of each report.
#[test]
fn accounts_pass_their_start_checks_together() {
    check_seed(2027015923);
}
