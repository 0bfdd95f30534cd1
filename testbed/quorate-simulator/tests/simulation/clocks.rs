//! No single executor extends a deadline.

use quorate_simulator::{FaultKind, MS, SECOND};

use crate::fixture::{A, create_settings, restart_executor, start_world};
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
