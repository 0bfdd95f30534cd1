//! Counts, latencies, floors and clock correction.

use quorate_bench::checker::{Summary, Timeline, ViolationKind};
use quorate_bench::load::history::{Attempt, Purpose, Response};
use quorate_cluster::FaultKind;
use quorate_types::RefusalReason;

use crate::scenario::*;

#[test]
fn misses_are_counted_by_priority() {
    let mut scenario = Scenario::new();
    let create_high =
        |number| Attempt { priority: quorate_types::Priority::High, ..create_trigger(number, US_EAST, 1000.0) };
    scenario.add_landing(create_high(0), EU_CENTRAL_1, 1042.0);
    scenario.attempts.extend([create_high(1), create_trigger(2, US_EAST, 1000.0), create_trigger(3, US_EAST, 1000.0)]);
    let report = scenario.assert_violations(&[]);
    assert_eq!((report.high_priority_intent_count, report.high_priority_missed_count), (2, 1));
    let counts = report.priorities.iter().map(|(name, priority)| (*name, priority.missed_count));
    assert_eq!(Vec::from_iter(counts), [("high", 1), ("normal", 2)]);
}

#[test]
fn counts_are_consistent_and_leave_out_the_warm_up() {
    let mut scenario = Scenario::new();
    scenario.add_landing(create_trigger(0, US_EAST, -500.0), US_EAST_1, -498.0);
    scenario.add_landing(create_trigger(1, US_EAST, 500.0), EU_CENTRAL_1, 542.0);
    scenario.add_landing(create_trigger(2, US_EAST, 1500.0), EU_CENTRAL_1, 1801.0);
    let responses = [Response::Refused(RefusalReason::Collision), Response::Pending, Response::Rejected];
    for (number, response) in (3..).zip(responses) {
        scenario.attempts.push(Attempt { response, ..create_trigger(number, AP_NORTHEAST, 2100.0) });
    }
    let mut redundant = Attempt { purpose: Purpose::Redundant, ..create_trigger(3, US_EAST, 2103.0) };
    redundant.content.pinned_slot -= 1;
    scenario.attempts.push(redundant);

    let report = scenario.assert_violations(&[ViolationKind::MinoritySubmission]);
    let counts = [report.intent_count, report.submitted_count, report.refused_count, report.pending_count];
    assert_eq!((counts, report.rejected_count, report.missed_count), ([5, 2, 2, 1], 1, 4));
    assert_eq!((report.latency_ms.p50, report.regions["us-east"].latency_ms.max), (None, None));
    assert!(report.regions["us-east"].latency_ms.p50.is_some_and(|p50_ms| (p50_ms - 42.0).abs() < 0.01));
    assert_eq!((report.regions["ap-northeast"].floor_ms, report.pin_age_slots), (Some(76.25), 0.0));
    assert_eq!(report.seconds.len(), 30);
    let second = &report.seconds[2 * 3 + 2];
    assert_eq!((second.second, second.region.as_str(), second.p99_ms), (2, "ap-northeast", None));
    let counts =
        [second.intent_count, second.missed_count, second.contested_missed_count, second.missed_with_quorum_count];
    assert_eq!(counts, [3, 3, 1, 2]);
    assert!(Summary { report: &report, extra_lines: &[] }.to_string().ends_with("4 missed, 1 violations"));
}

#[test]
fn floor_of_a_second_follows_the_faults() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultKind::Kill, &["eu-central"], 2500.0, 3500.0);
    scenario.add_fault(FaultKind::Partition { one_way: false }, &["us-east"], 6500.0, 6600.0);
    scenario.attempts.push(Attempt { response: Response::Rejected, ..create_trigger(0, US_EAST, 6400.0) });
    let report = scenario.check();
    let get_floor_ms = |second: usize, region_index: usize| report.seconds[second * 3 + region_index].floor_ms;
    assert_eq!(
        [1, 2, 3, 4, 6].map(|second| get_floor_ms(second, 0)),
        [Some(41.25), Some(76.25), Some(76.25), Some(41.25), None]
    );
    assert_eq!(get_floor_ms(6, 1), Some(116.25));
    assert_eq!((report.missed_count, report.missed_with_quorum_count), (1, 0));
}

#[test]
fn histories_of_separate_machines_are_corrected_for_their_clocks() {
    let mut scenario = Scenario::new();
    scenario.clock_leads_ms = Some([35.0, 0.0, -120.0]);
    scenario.add_landing(create_trigger(0, US_EAST, 1000.0), EU_CENTRAL_1, 1042.0);
    scenario.add_landing(create_trigger(1, AP_NORTHEAST, 1000.0), US_EAST_1, 1077.0);
    let report = scenario.assert_violations(&[]);
    for (region, expected_ms) in [("us-east", 42.0), ("ap-northeast", 77.0)] {
        assert!((report.regions[region].latency_ms.max.unwrap() - expected_ms).abs() < 0.01, "region={region}");
    }
    assert_eq!((report.clocks["us-east"].offset_ms, report.clocks["us-east"].uncertainty_ms), (-35.0, 1.2));
    scenario.add_landing(create_trigger(2, AP_NORTHEAST, 1000.0), US_EAST_1, 1310.0);
    scenario.assert_violations(&[ViolationKind::LateSend]);
}

#[test]
fn evidence_of_another_run_is_an_error() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultKind::Kill, &["mars-1"], 0.0, 1.0);
    assert!(scenario.try_check().unwrap_err().to_string().contains("mars-1"));
    scenario.header.market_seed = 6;
    assert!(scenario.try_check().unwrap_err().to_string().contains("seed=6"));
}

#[test]
fn timeline_file_matches_its_golden_vector() {
    let text = r#"{"version": 1, "faults": [{"fault": {"kind": "pause", "targets": ["us-east-1"]},
        "start_ms": [1800000000010, 1800000000011], "end_ms": [1800000000020, 1800000000021]}]}"#;
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultKind::Pause, &["us-east-1"], 10.0, 20.0);
    assert_eq!(Timeline::parse(text).unwrap(), scenario.timeline);
    assert!(Timeline::parse(&text.replace("1800000000011", "5")).unwrap_err().to_string().contains("faults[0]"));
    assert!(Timeline::parse(&text.replace("\"version\": 1", "\"version\": 2")).is_err());
}
