//! Schedules in which a promise does not hold. Each test is expected to fail, and names the journal's file on its cause.

mod live_quorum;
mod lost_requests;
mod missed_alarms;

use quorate_simulator::load::Figures;
use quorate_simulator::load::sweep::{SweepSettings, run_sweep};
use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger, create_topology};
use quorate_types::{Answer, RequestFlags};

use crate::cap_claims::{create_capped_trigger, fill_cap_with_redundant_bots, start_capped_world};
use crate::collisions::{create_rival, start_global_world};
use crate::fixture::*;
use crate::load::{run_narrow_links, run_overloaded_links, run_timeline};

/// See `cap-changes.md`. A foreign landing has no charge, so the cap has no exact sum for the coverage check.
#[test]
#[should_panic(expected = "the cap stays unchecked: has_foreign_landing=true")]
fn known_issue_landing_without_a_charge_leaves_a_cap_unchecked() {
    for has_foreign_landing in [false, true] {
        let mut world = start_capped_world(create_settings(), 100);
        let call = world.fire_trigger(&create_capped_trigger(&world, 1, A));
        await_outcome(&mut world, call);
        // The checkers need a trigger for each landed key. A dry run leaves no state.
        let flags = RequestFlags { is_dry_run: true, ..RequestFlags::default() };
        world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
        world.run_for(5 * SECOND);
        if has_foreign_landing {
            world.land_foreign_transaction(get_key());
        }
        world.run_for(5 * SECOND);
        for outage in [[A, B, C].as_slice(), &[D, E]].map(|targets| kill_executors(&mut world, targets)) {
            world.undo_fault(outage);
            world.run_for(30 * SECOND);
        }
        let call = world.fire_trigger(&create_capped_trigger(&world, 2, A));
        world.run_for(SECOND);
        let answer = world.get_result(call);
        let has_landed = matches!(&answer, Some(Answer::Final { outcome, .. }) if outcome.get_signature().is_some());
        assert!(has_landed, "the cap stays unchecked: has_foreign_landing={has_foreign_landing} answer={answer:?}");
    }
}

/// See `bug-misses-with-a-live-quorum.md`, as for all tests below.
fn assert_no_avoidable_miss(seeds: &[u64], max_rate: f64) {
    let report = run_sweep(&SweepSettings { seeds: seeds.to_vec(), max_rate, ..SweepSettings::default() });
    assert!(report.is_success(), "avoidable misses:\n{report}");
}

/// The votes reach the other regions after 110 ms, and fetching the request takes them 220 ms more.
#[test]
#[should_panic(expected = "missed: is_lost=true")]
fn known_issue_request_that_is_lost_between_distant_regions_misses() {
    for is_lost in [false, true] {
        let topology = create_topology(&[2, 2, 1], |_, _| 220);
        let mut world = start_world(Settings { sync_us: 5 * MS..=5 * MS, ..Settings::new(1, topology) });
        let loss = drop_messages(&mut world, &[A], if is_lost { &[C, D, E] } else { &[] });
        let call = world.fire_trigger(&create_trigger(A));
        world.run_for(3 * MS);
        world.undo_fault(loss);
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "missed: is_lost={is_lost}");
    }
}

/// C still receives, so it could complete a certificate with the vote of A, if that did not exclude it.
#[test]
#[should_panic(expected = "no certificate: fault_age_us=0")]
fn known_issue_exclusion_that_meets_a_second_fault_misses() {
    for fault_age_us in [SECOND, 0] {
        let mut world = start_world(Settings::new(1, create_topology(&[1; 3], |_, _| 10)));
        world.apply_fault(FaultKind::Partition { is_one_way: true }.with_targets([C]));
        world.run_for(SECOND);
        world.apply_fault(FaultKind::Kill.with_targets([B]));
        world.run_for(fault_age_us);
        world.fire_trigger(&create_trigger(A));
        world.run_for(SECOND);
        assert!(get_intent(&world).certified_us.is_some(), "no certificate: fault_age_us={fault_age_us}");
    }
}

/// It fails while any of these scenarios misses.
#[test]
#[should_panic(expected = "avoidable misses")]
fn known_issue_failure_of_both_executors_with_the_request_misses() {
    assert_no_avoidable_miss(&[806076, 807690, 847280], 300.0);
}

#[test]
#[should_panic(expected = "a tie was refused")]
fn known_issue_tie_directly_after_a_crash_is_refused() {
    let mut world = start_global_world();
    let call = world.fire_trigger(&Trigger { window_ms: 3_000, ..create_rival(0, E, 1) });
    world.run_for(70 * MS);
    world.apply_fault(FaultKind::Kill.with_targets([B]));
    world.fire_trigger(&Trigger { window_ms: 3_000, ..create_rival(0, C, 2) });
    assert!(await_outcome(&mut world, call).get_signature().is_some(), "a tie was refused");
}

#[test]
fn capped_uplinks_with_deep_buffers_reject_most_of_what_misses() {
    let report = run_overloaded_links("'us-east', 'eu-central'");
    let figures = report.sum_figures();
    assert!(figures.rejected_count * 2 >= figures.get_missed_count(), "missed without a rejection:\n{report}");
}

#[test]
#[should_panic(expected = "missed without a rejection")]
fn known_issue_overloaded_links_with_shallow_buffers_use_up_the_ids_of_short_windows() {
    let report = run_narrow_links(41, 140, 24);
    let figures = report.sum_figures();
    assert_eq!(figures.rejected_count, figures.get_missed_count(), "missed without a rejection:\n{report}");
}

/// See `bug-random-workload-misses.md`.
#[test]
#[should_panic(expected = "missed after the pause")]
fn known_issue_first_triggers_after_a_pause_of_all_executors_miss() {
    let fault = "kind = 'pause'\ntargets = ['us-east', 'eu-central', 'ap-northeast']\nat_s = 0\nduration_s = 4";
    let report = run_timeline("global", 5, &format!("[[phase]]\nrate = 4000\n[[fault]]\n{fault}"));
    assert_eq!(Figures::sum(&report.seconds[4]).get_missed_count(), 0, "missed after the pause:\n{report}");
}

/// See `bug-losing-claims-block-a-cap.md`.
#[test]
#[should_panic(expected = "units stay blocked")]
fn known_issue_restart_of_all_executors_spends_the_losing_claims_in_their_logs() {
    fill_cap_with_redundant_bots(0, Some(FaultKind::Kill.with_targets(ALL)));
}
