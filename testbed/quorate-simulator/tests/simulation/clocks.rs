//! No single executor extends a deadline.

use quorate_simulator::{FaultId, FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::ExecutorIndex;

use crate::fixture::*;
use crate::load::run_timeline;

#[test]
fn executor_with_wide_clock_bounds_starts_no_window_late() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Delay { delay_us: 350 * MS, jitter_us: 0 }.with_targets([A]));
    restart_executor(&mut world, A, FaultKind::Kill);
    world.run_for(5 * SECOND);
    let error_us = world.find_timestamp_error_us(A).unwrap();
    assert!(error_us.unsigned_abs() < 2 * MS, "error_us={error_us}");
}

#[test]
fn executor_that_starts_with_a_wrong_clock_has_no_cluster_time_until_a_quorum_outvotes_it() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 3], |_, _| 10)));
    let crash = world.apply_fault(FaultKind::Kill.with_targets([B]));
    world.apply_fault(FaultKind::ClockSkew { offset_us: 3_600_000_000 }.with_targets([A]));
    world.run_for(SECOND);
    restart_executor(&mut world, A, FaultKind::Kill);
    let get_state = |world: &World| world.find_node_state(A).unwrap_or_default();
    assert!(world.wait_until(TIMEOUT_US, |world| get_state(world).is_ready));
    world.run_for(SECOND);
    assert!(!get_state(&world).has_cluster_time && get_state(&world).is_slow);
    world.undo_fault(crash);
    assert!(world.wait_until(TIMEOUT_US, |world| get_state(world).has_cluster_time));
    let error_us = world.find_timestamp_error_us(A).unwrap();
    assert!(error_us.unsigned_abs() < 2 * MS, "error_us={error_us}");
}

#[test]
fn executors_send_after_a_rolling_restart_on_links_that_are_slower_than_the_topology() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 3], |_, _| 10)));
    for (index, delay_us) in [(B, 110 * MS), (C, 220 * MS)] {
        world.apply_fault(FaultKind::Delay { delay_us, jitter_us: 0 }.with_targets([index]));
    }
    for index in [A, B, C] {
        restart_executor(&mut world, index, FaultKind::Kill);
        world.run_for(15 * SECOND);
    }
    let call = world.fire_trigger(&Trigger { window_ms: 2_500, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}

/// The delay keeps the restarted executor from noticing that its clock is wrong.
#[test]
fn sdk_does_not_follow_one_executor_whose_time_is_ahead() {
    let faults = [
        "kind = 'delay'\ndelay_ms = 350\njitter_ms = 0\nat_s = 0",
        "kind = 'clock_skew'\noffset_ms = 200\nat_s = 0",
        "kind = 'kill'\nat_s = 0.1\nduration_s = 0.2",
    ];
    let faults = faults.map(|fault| format!("[[fault]]\ntargets = ['us-east-1']\n{fault}\n")).concat();
    let report = run_timeline("global", 12, &format!("[[phase]]\nrate = 400\n{faults}"));
    assert_eq!(report.violations, []);
}

/// Only the paused executor gets the votes of a quorum in what its clocks take for the window.
#[test]
fn executor_sends_nothing_late_after_a_pause_that_its_clocks_have_not_counted() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 5], |_, _| 80)));
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.run_for(SECOND);
    let mut call = None;
    world.pause_machine(A, SECOND, |world| call = Some(world.fire_trigger(&create_trigger(B))));
    assert!(await_outcome(&mut world, call.unwrap()).get_signature().is_none());
    assert!(get_intent(&world).sends.is_empty());
    // The two other clocks outvote the wrong one, and the executor sends again.
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets([B, C]));
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(B) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn backward_step_of_two_clocks_among_three_executors_extends_no_deadline() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::Kill.with_targets([D, E]));
    world.apply_fault(FaultKind::ClockSkew { offset_us: -1_000_000 }.with_targets([A, B]));
    world.run_for(15 * SECOND);
    let call = world.fire_trigger(&Trigger { window_ms: 0, ..create_trigger(A) });
    await_outcome(&mut world, call);
    assert!(get_intent(&world).sends.is_empty(), "sent after the deadline");
    let call = world.fire_trigger(&Trigger { intent_number: 1, ..create_trigger(A) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    // With the third clock a quorum agrees on the step.
    world.apply_fault(FaultKind::ClockSkew { offset_us: -1_000_000 }.with_targets([C]));
    world.run_for(SECOND);
    for index in [A, B, C] {
        let error_us = world.find_timestamp_error_us(index).unwrap();
        assert!(error_us.abs_diff(-1_000_000) < 2 * MS, "index={index} error_us={error_us}");
    }
}

/// Restarts A, B and C without D and E, so that none knows which clocks a quorum has outvoted.
fn restart_bare_quorum(offset_us: i64, skewed: &[ExecutorIndex]) -> (World, FaultId) {
    let mut world = start_world(create_settings());
    let crash = kill_executors(&mut world, &[D, E]);
    world.apply_fault(FaultKind::ClockSkew { offset_us }.with_targets(skewed.iter().copied()));
    [A, B, C].into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::Kill));
    [A, B, C].into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(SECOND);
    (world, crash)
}

#[test]
fn two_of_three_clocks_that_start_behind_extend_no_deadline() {
    for offset_us in [-40_000, -1_000_000, -10_000_000] {
        let (mut world, crash) = restart_bare_quorum(offset_us, &[A, B]);
        let calls = [A, C].map(|ingress| world.fire_trigger(&Trigger { window_ms: 0, ..create_trigger(ingress) }));
        assert!(await_outcome(&mut world, calls[1]).get_signature().is_none(), "offset_us={offset_us}");
        assert!(get_intent(&world).sends.is_empty(), "sent after the deadline: offset_us={offset_us}");
        world.undo_fault(crash);
        [D, E].into_iter().for_each(|index| await_activation(&mut world, index));
        world.run_for(SECOND);
        land_intent(&mut world, A, 1);
    }
}

/// The ledger's timestamps are a minute ahead of all three clocks.
#[test]
fn three_equal_clocks_start_and_send_whatever_the_block_timestamps_are() {
    let (mut world, _) = restart_bare_quorum(-60_000_000, &[A, B, C]);
    land_intent(&mut world, A, 0);
}

#[test]
fn clock_that_is_ahead_stops_no_send_once_a_quorum_has_outvoted_it_or_has_seen_its_step() {
    for is_outvoted in [false, true] {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::Kill.with_targets([D, E].into_iter().filter(|_| !is_outvoted)));
        world.run_for(SECOND);
        world.apply_fault(FaultKind::ClockSkew { offset_us: 10_000_000 }.with_targets([A]));
        if is_outvoted {
            restart_executor(&mut world, A, FaultKind::Kill);
            world.run_for(SECOND);
        }
        kill_executors(&mut world, &[D, E]);
        world.run_for(15 * SECOND);
        [A, B, C].into_iter().for_each(|ingress| land_intent(&mut world, ingress, ingress as u64));
    }
}

#[test]
fn silent_peers_do_not_repeat_the_slew_of_the_own_clock() {
    let mut world = start_world(create_settings());
    kill_executors(&mut world, &[D, E]);
    for _ in 0..5 {
        world.apply_fault(FaultKind::ClockSlew { offset_us: -60_000 }.with_targets([A]));
        world.run_for(SECOND);
    }
    let lag_us = world.find_max_clock_lag_us();
    assert!(lag_us < 2_000, "lag_us={lag_us}");
    land_intent(&mut world, A, 0);
}

#[test]
fn five_equal_clocks_outweigh_the_block_timestamps() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::ClockSkew { offset_us: -10_000_000 }.with_targets(ALL));
    world.run_for(SECOND);
    let call = world.fire_trigger(&create_trigger(A));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
}
