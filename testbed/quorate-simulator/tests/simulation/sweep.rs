//! A fixed subset of the sweep of random scenarios.

use quorate_simulator::load::sweep::{SweepReport, SweepSettings, run_sweep};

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
        // The first packet after a step of the delay precedes the heartbeat that measures it.
        &[100142, 700082],
        // A capped link passes packets, but no heartbeat.
        &[870133],
        // A second fault needs the vote of the remote one of three executors, or of a slow peer.
        &[700027, 700247, 700784, 40095],
        // The bot is beside a slow executor, and calls another region.
        &[80219],
        // A region pauses, and only copies to both other regions are in time.
        &[40743],
        // The backup that follows such a pause fits the window only without a hold.
        &[830128, 830941],
        // One side of a tie starts each round before the last vote, which the other side already has.
        &[830350],
        // A delayed executor breaks a tie, and must send the bytes itself.
        &[830655],
    ];
    let report = run_sweep(&SweepSettings { seeds: seeds.concat(), max_rate: 2_000.0, ..SweepSettings::default() });
    assert!(report.is_success(), "{report}");
    assert_eq!(report.count_single_fault_collisions(), 0, "{report}");
}

#[test]
fn scenarios_at_other_rates_with_a_corrected_cause_have_no_avoidable_miss() {
    let slow_seeds = [
        // A region's uplinks are capped, which must make that region slow and no other.
        [801245, 801459, 802550, 806378, 808631, 811340].as_slice(),
        // A region pauses or is cut off.
        &[802398, 804196, 808455, 812114, 812894],
        // The bot is beside a delayed region, whose votes follow its call to another.
        &[800070, 813424],
        // Every holder of the certificate expects a quorum of others to send first.
        &[807022],
        // Only a neighbor that also suspects the ingress can relay the request.
        &[811167],
    ];
    // In seed 710216, one of three executors can only receive, and another has a slow disk.
    for (seeds, max_rate) in [(slow_seeds.concat(), 300.0), (vec![710216], 40_000.0)] {
        let report = run_sweep(&SweepSettings { seeds, max_rate, ..SweepSettings::default() });
        assert!(report.is_success(), "{report}");
    }
}

/// The uplinks of one region have 165 kbit/s, and drop nearly all its heartbeats while other packets pass.
#[test]
fn region_whose_heartbeats_are_lost_on_a_very_narrow_link_is_slow() {
    let report = run_sweep(&SweepSettings { seeds: vec![808647], max_rate: 300.0, ..SweepSettings::default() });
    assert!(report.is_success(), "{report}");
}

fn run_contested_sweep(seeds: Vec<u64>) -> SweepReport {
    run_sweep(&SweepSettings { seeds, max_rate: 500.0, redundant_fraction: Some(0.5), ..SweepSettings::default() })
}

#[test]
fn collisions_with_a_corrected_cause_all_land() {
    let seeds = [
        // A tie follows a crash before a quorum has reported it.
        [820545, 820781, 820987].as_slice(),
        // The second round splits too.
        &[820246, 820280, 820378, 820653],
        // The spare executor is slow.
        &[820332, 820624],
        // An executor without the ledger must skip before the tie shows.
        &[820348],
    ];
    let report = run_contested_sweep(seeds.concat());
    assert!(report.is_success(), "{report}");
    assert_eq!(report.count_single_fault_collisions(), 0, "{report}");
}

#[test]
fn tie_directly_after_a_crash_is_counted_and_named() {
    let report = run_contested_sweep(vec![820770]);
    assert!(report.count_single_fault_collisions() > 0, "{report}");
    assert!(report.to_string().contains("tie_before_suspicion"), "{report}");
}
