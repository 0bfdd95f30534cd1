//! A fixed subset of the sweep of random scenarios.

use quorate_simulator::load::sweep::{SweepSettings, run_sweep};

#[test]
fn first_scenarios_have_no_avoidable_miss() {
    let report = run_sweep(&SweepSettings { seed_count: 100, max_rate: 2_000.0, ..SweepSettings::default() });
    assert!(report.is_success(), "{report}");
    assert_eq!(report.count_single_fault_collisions(), 0, "{report}");
}

#[test]
fn scenarios_with_a_corrected_cause_have_no_avoidable_miss() {
    let seeds = [
        // Both uplinks of a region are capped.
        [50032, 50838].as_slice(),
        // After a step of the delay, no executor can take a call.
        &[50378, 50387, 50939],
        // A region dies, and the first votes exclude the spare executor.
        &[50544, 50715],
        // The last vote of a tie arrives just after the vote timeout.
        &[50785],
        // The only copy that can arrive in time is a backup, which must not wait for a forward.
        &[100143, 80037],
    ];
    let report = run_sweep(&SweepSettings { seeds: seeds.concat(), max_rate: 2_000.0, ..SweepSettings::default() });
    assert!(report.is_success(), "{report}");
    assert_eq!(report.count_single_fault_collisions(), 0, "{report}");
}
