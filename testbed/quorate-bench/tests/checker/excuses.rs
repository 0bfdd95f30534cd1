//! A fault excuses a late send or a miss only as far as its effect reaches. Each test falsifies a history to show that.

use quorate_bench::checker::ViolationKind::*;
use quorate_bench::checker::{Arrival, Restart, Verdict};
use quorate_bench::load::history::{Attempt, Purpose, Response};
use quorate_cluster::FaultKind;

use crate::promises::create_landed_scenario;
use crate::scenario::*;

const ALL_REGIONS: [&str; 3] = ["us-east", "eu-central", "ap-northeast"];

/// Returns whether a miss of a trigger in us-east at `time_ms` counts against the cluster.
fn is_miss_counted(time_ms: f64, add_faults: impl FnOnce(&mut Scenario)) -> bool {
    let mut scenario = Scenario::new();
    scenario.header.workload.duration_s = 30.0;
    scenario.attempts.push(Attempt { response: Response::Rejected, ..create_trigger(0, US_EAST, time_ms) });
    add_faults(&mut scenario);
    let report = scenario.assert_violations(&[]);
    assert_eq!(report.missed_count, 1);
    report.missed_with_quorum_count == 1
}

#[test]
fn ledger_delay_excuses_no_copy_that_it_cannot_have_held() {
    // The trigger is at 1,000 ms. Each case is the fault's start and end, and the arrival.
    let cases = [
        ("the fault held it", 500.0, 1500.0, 4042.0, &[][..]),
        ("it was sent 750 ms late, after the fault", -1500.0, 500.0, 2051.0, &[LateSend]),
        ("the fault outlasted the window, but holds a copy longer", 500.0, 1500.0, 2051.0, &[LateSend]),
        ("the fault began after the window", 1500.0, 1600.0, 4042.0, &[LateSend]),
    ];
    for (name, start_ms, end_ms, arrival_ms, expected) in cases {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, arrival_ms);
        scenario.add_fault(FaultKind::LedgerDelay { delay_ms: 3000.0 }, &[], start_ms, end_ms);
        assert_eq!(scenario.assert_violations(expected).late_landing_count, expected.len() as u64, "case={name}");
    }
}

#[test]
fn ledger_delays_add_up_only_where_they_overlap() {
    for (second_start_ms, expected) in [(1000.0, &[][..]), (1110.0, &[LateSend])] {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, 2081.0);
        scenario.add_fault(FaultKind::LedgerDelay { delay_ms: 500.0 }, &[], 500.0, 1100.0);
        scenario.add_fault(FaultKind::LedgerDelay { delay_ms: 500.0 }, &[], second_start_ms, 1500.0);
        scenario.assert_violations(expected);
    }
}

#[test]
fn slowing_fault_excuses_a_miss_only_if_the_window_no_longer_fits() {
    let create_delay = |delay_ms, jitter_ms| FaultKind::Delay { delay_ms, jitter_ms };
    // The floor of us-east is 41.25 ms, the window 300 ms and the rate 40,000/s.
    let cases = [
        (FaultKind::LedgerDelay { delay_ms: 1.0 }, true),
        (FaultKind::LedgerDelay { delay_ms: 255.0 }, true),
        (FaultKind::LedgerDelay { delay_ms: 260.0 }, false),
        (create_delay(1.0, 0.0), true),
        (create_delay(200.0, 55.0), true),
        (create_delay(200.0, 60.0), false),
        (FaultKind::SlowDisk { delay_ms: 125.0 }, true),
        (FaultKind::SlowDisk { delay_ms: 130.0 }, false),
        (FaultKind::FeedLag { delay_ms: 255.0 }, true),
        (FaultKind::FeedLag { delay_ms: 260.0 }, false),
        (FaultKind::Bandwidth { mbit_s: 65.0 }, true),
        (FaultKind::Bandwidth { mbit_s: 63.0 }, false),
    ];
    for (kind, expected) in cases {
        let targets = if kind.has_targets() { &ALL_REGIONS[..] } else { &[] };
        let is_counted = is_miss_counted(1000.0, |scenario| scenario.add_fault(kind.clone(), targets, 0.0, 5000.0));
        assert_eq!(is_counted, expected, "kind={kind:?}");
    }
}

#[test]
fn cap_is_judged_by_the_rate_while_it_lasts() {
    for (end_ms, expected) in [(4000.0, true), (6000.0, false)] {
        let is_counted = is_miss_counted(1000.0, |scenario| {
            let phases = &mut scenario.header.workload.phases;
            phases.push(phases[0]);
            (phases[0].rate, phases[1].start_s) = (100.0, 5.0);
            scenario.add_fault(FaultKind::Bandwidth { mbit_s: 10.0 }, &ALL_REGIONS, 0.0, end_ms);
        });
        assert_eq!(is_counted, expected, "end_ms={end_ms}");
    }
}

#[test]
fn executor_with_a_quorum_of_running_peers_is_excused_for_two_seconds() {
    // Without eu-central, a quorum needs the restarted executor.
    for (pause_ms, expected) in [(2_900.0, false), (3_100.0, true)] {
        let is_counted = is_miss_counted(3_500.0, |scenario| {
            scenario.timeline.restarts.push(Restart {
                executor: "us-east-1".into(),
                started_at_ms: ORIGIN_MS + 1000.0,
                ended_at_ms: ORIGIN_MS + 60_000.0,
                is_ready: false,
            });
            scenario.add_fault(FaultKind::Pause, &["eu-central"], pause_ms, 20_000.0);
        });
        assert_eq!(is_counted, expected, "pause_ms={pause_ms}");
    }
}

#[test]
fn executors_that_never_become_ready_are_excused_only_for_the_time_of_a_cold_start() {
    let add_restarts = |scenario: &mut Scenario| {
        scenario.timeline.restarts.extend(["us-east-1", "us-east-2", "eu-central-1"].map(|name| Restart {
            executor: name.into(),
            started_at_ms: ORIGIN_MS + 1000.0,
            ended_at_ms: ORIGIN_MS + 60_000.0,
            is_ready: false,
        }));
    };
    assert!(!is_miss_counted(5_900.0, add_restarts));
    assert!(is_miss_counted(6_100.0, add_restarts));
    // The recovery time starts anew after a fault that prevents a recovery, but not after any other.
    for (targets, time_ms, expected) in
        [("us-east", 9_900.0, false), ("us-east", 10_100.0, true), ("ap-northeast", 6_100.0, true)]
    {
        let is_counted = is_miss_counted(time_ms, |scenario| {
            add_restarts(scenario);
            scenario.add_fault(FaultKind::Pause, &[targets], 2000.0, 5000.0);
        });
        assert_eq!(is_counted, expected, "targets={targets}, time_ms={time_ms}");
    }
}

#[test]
fn start_while_a_peer_stays_down_is_excused_for_its_longer_wait() {
    let cases = [
        (&["us-east-1"][..], 3_400.0, false),
        (&["us-east-1"], 3_600.0, true),
        (&["us-east-1", "us-east-2", "eu-central-1", "eu-central-2"], 7_900.0, false),
        (&["us-east-1", "us-east-2", "eu-central-1", "eu-central-2"], 8_100.0, true),
    ];
    for (names, time_ms, expected) in cases {
        let is_counted = is_miss_counted(time_ms, |scenario| {
            scenario.timeline.restarts.extend(names.iter().map(|&name| Restart {
                executor: name.into(),
                started_at_ms: ORIGIN_MS + 1000.0,
                ended_at_ms: ORIGIN_MS + 60_000.0,
                is_ready: false,
            }));
            scenario.add_fault(FaultKind::Kill, &["ap-northeast"], 0.0, 20_000.0);
            // The quorum then needs us-east-1.
            scenario.add_fault(FaultKind::Pause, &["eu-central-1"], time_ms.max(3_550.0), 10_000.0);
        });
        assert_eq!(is_counted, expected, "names={names:?}, time_ms={time_ms}");
    }
}

#[test]
fn dropped_submission_is_checked_like_an_arrival() {
    let cases = [
        (EU_CENTRAL_1, 1041.0, &[][..]),
        (EU_CENTRAL_1, 1303.0, &[LateSend]),
        (US_EAST_1, 1041.0, &[MinoritySubmission]),
    ];
    for (sender, sent_at_ms, expected) in cases {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1100.0);
        scenario.dropped.push(Arrival { sender, time_us: to_unix_us(sent_at_ms), ..scenario.arrivals[0] });
        let report = scenario.assert_violations(expected);
        assert_eq!((report.dropped_send_count, report.ledger_copies_per_intent), (1, 1.0));
    }
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    let repin = Attempt { purpose: Purpose::Repin, ..create_trigger(0, US_EAST, 2000.0) };
    scenario.attempts.push(repin);
    scenario.dropped.push(scenario.build_arrival(&repin, EU_CENTRAL_1, 2041.0, false));
    scenario.assert_violations(&[SecondVersion]);
}

#[test]
fn late_landings_are_totalled_whatever_excuses_their_sends() {
    let mut scenario = Scenario::new();
    for number in 0..150 {
        scenario.add_landing(create_trigger(number, US_EAST, 1000.0), US_EAST_1, 1303.1);
    }
    // In time, in the warm-up, after a pause, and a late duplicate of a landing in time.
    scenario.add_landing(create_trigger(150, US_EAST, 1000.0), US_EAST_1, 1302.9);
    scenario.add_landing(create_trigger(151, US_EAST, -1000.0), US_EAST_1, -600.0);
    scenario.add_landing(create_trigger(152, US_EAST, 1000.0), EU_CENTRAL_1, 1310.0);
    scenario.add_fault(FaultKind::Pause, &["eu-central-1"], 1100.0, 1308.0);
    let landing = scenario.add_landing(create_trigger(153, US_EAST, 1000.0), US_EAST_1, 1100.0);
    scenario.arrivals.push(Arrival { verdict: Verdict::Declined, time_us: to_unix_us(1400.0), ..landing });
    let report = scenario.check();
    assert_eq!((report.late_landing_count, report.violation_count, report.violations.len()), (151, 152, 100));
}

#[test]
fn feed_faults_last_until_their_effects_end() {
    let cases = [
        (FaultKind::FeedLag { delay_ms: 2000.0 }, 3900.0, false),
        (FaultKind::FeedLag { delay_ms: 2000.0 }, 4100.0, true),
        (FaultKind::CorruptInput, 2700.0, false),
        (FaultKind::CorruptInput, 2900.0, true),
    ];
    for (kind, time_ms, expected) in cases {
        let targets = ["us-east", "eu-central-1"];
        let is_counted = is_miss_counted(time_ms, |scenario| scenario.add_fault(kind.clone(), &targets, 0.0, 2000.0));
        assert_eq!(is_counted, expected, "kind={kind:?}, time_ms={time_ms}");
    }
}
