//! Each test shows a violation, and beside it the nearest history that is correct.

use quorate_bench::checker::ViolationKind::*;
use quorate_bench::checker::{Arrival, Verdict};
use quorate_bench::load::history::{Attempt, Purpose, Response, SignaturePrefix};
use quorate_cluster::FaultKind;
use quorate_types::{GroupId, IntentKey, RefusalReason};

use crate::scenario::*;

const REFUSED: Response = Response::Refused(RefusalReason::QuorumTimeout);

/// A liquidation fired in us-east at 1,000 ms, whose bytes `sender` lands at `time_ms`.
pub fn create_landed_scenario(sender: u8, time_ms: f64) -> Scenario {
    let mut scenario = Scenario::new();
    scenario.add_landing(create_trigger(0, US_EAST, 1000.0), sender, time_ms);
    scenario
}

fn add_reread(scenario: &mut Scenario, time_ms: f64, response: Response) {
    scenario.attempts.push(Attempt { response, ..Attempt::new(Purpose::Reread, 0, US_EAST, to_unix_us(time_ms)) });
}

#[test]
fn every_action_kind_is_rebuilt_and_copies_are_no_violation() {
    let mut scenario = Scenario::new();
    for number in 0..3 {
        let landing = scenario.add_landing(create_trigger(number, US_EAST, 1000.0), EU_CENTRAL_1, 1041.5);
        scenario.arrivals.push(Arrival {
            verdict: Verdict::Declined,
            sender: US_EAST_1,
            time_us: to_unix_us(1082.0),
            ..landing
        });
    }
    assert_eq!(scenario.assert_violations(&[]).ledger_copies_per_intent, 2.0);
}

#[test]
fn only_the_owner_may_send_and_only_its_own_faults_count() {
    let create_scenario = |sender_group: Option<u8>| {
        let mut scenario = Scenario::new();
        scenario.header.workload.group_count = 3;
        let partition_map = scenario.header.workload.to_partition_map();
        let mut triggers = (0..).map(|number| create_trigger(number, US_EAST, 1000.0));
        let get_owner = |trigger: &Attempt| {
            partition_map.find_owner(IntentKey::from_intent_id(&scenario.header.to_intent_id(trigger)))
        };
        let trigger = triggers.find(|trigger| get_owner(trigger) == GroupId(1)).unwrap();
        scenario.add_landing(trigger, 5 * sender_group.unwrap_or(1) + EU_CENTRAL_1, 1042.0);
        scenario
    };
    let report = create_scenario(None).assert_violations(&[]);
    assert_eq!(Vec::from_iter(report.groups.values().map(|group| group.intent_count)), [0, 1, 0]);
    for sender_group in [0, 2] {
        create_scenario(Some(sender_group)).assert_violations(&[NonOwnerSubmission]);
    }
    let cases: [(&[&str], &[_]); 4] = [
        (&["us-east-1", "us-east-2"], &[]),
        (&["g2"], &[]),
        (&["g1-us-east-1", "g1-us-east-2"], &[MinoritySubmission]),
        (&["us-east"], &[MinoritySubmission]),
    ];
    for (targets, expected) in cases {
        let mut scenario = create_scenario(None);
        scenario.add_fault(FaultKind::Kill, targets, 0.0, 3000.0);
        scenario.assert_violations(expected);
    }
}

#[test]
fn second_landing_and_second_version_are_reported() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    let repin = Attempt {
        purpose: Purpose::Repin,
        response: scenario.attempts[0].response,
        ..create_trigger(0, US_EAST, 2000.0)
    };
    scenario.attempts.push(repin);
    scenario.assert_violations(&[]);
    scenario.arrivals.push(scenario.build_arrival(&repin, EU_CENTRAL_1, 2042.0, false));
    let report = scenario.assert_violations(&[SecondLanding]);
    assert_eq!((report.violations[0].promise, report.violations[0].intent_id.as_str()), (1, "load/1/0000000000000000"));
    scenario.arrivals[1].verdict = Verdict::Declined;
    scenario.assert_violations(&[SecondVersion]);
}

#[test]
fn invalid_signature_of_the_right_message_is_reported_even_if_the_ledger_accepted_it() {
    let (mut scenario, trigger) = (Scenario::new(), create_trigger(0, US_EAST, 1000.0));
    let mut bytes = scenario.build_transaction(&trigger, false).bytes.to_vec();
    let mut arrival = scenario.build_arrival(&trigger, EU_CENTRAL_1, 1042.0, false);
    arrival.signature.0[40] ^= 1;
    bytes[1..65].copy_from_slice(&arrival.signature.0);
    arrival.digest = quorate_types::Digest::from_transaction(&bytes);
    scenario.add_arrival(trigger, arrival);
    scenario.assert_violations(&[WrongBytes]);
}

#[test]
fn late_send_is_reported_beyond_the_link_delay_and_the_margin() {
    create_landed_scenario(EU_CENTRAL_1, 1302.9).assert_violations(&[]);
    create_landed_scenario(EU_CENTRAL_1, 1303.1).assert_violations(&[LateSend]);

    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    scenario.arrivals.push(Arrival { verdict: Verdict::Declined, time_us: to_unix_us(1310.0), ..scenario.arrivals[0] });
    scenario.assert_violations(&[LateSend]);
    // A re-pin's later deadline belongs to other bytes.
    scenario.attempts.push(Attempt { purpose: Purpose::Repin, ..create_trigger(0, US_EAST, 1250.0) });
    scenario.assert_violations(&[LateSend]);
}

#[test]
fn send_is_judged_by_the_start_of_its_system_call() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1342.9);
    scenario.arrivals[0].send_stall_us = 40_000;
    let report = scenario.assert_violations(&[]);
    assert_eq!((report.stalled_send_count, report.late_landing_count), (1, 1));
    // The call began after the deadline, or before the request.
    for send_stall_us in [39_800, 400_000] {
        scenario.arrivals[0].send_stall_us = send_stall_us;
        scenario.assert_violations(&[LateSend]);
    }
}

#[test]
fn stall_is_no_excuse_if_many_copies_have_one() {
    for (stalled_count, expected) in [(1_200, &[][..]), (1_300, &[LateSend])] {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
        let copy = Arrival { verdict: Verdict::Declined, ..scenario.arrivals[0] };
        scenario
            .arrivals
            .extend((0..2_000).map(|index| Arrival { send_stall_us: 600 * u32::from(index < stalled_count), ..copy }));
        scenario.arrivals.push(Arrival { time_us: to_unix_us(1310.0), send_stall_us: 20_000, ..copy });
        scenario.assert_violations(expected);
    }
}

#[test]
fn more_overlapping_stalls_than_threads_are_a_queue() {
    for (interval_ms, expected) in [(1.0, &[LateSend][..]), (50.0, &[])] {
        let mut scenario = Scenario::new();
        for number in 0..17 {
            let time_ms = 1000.0 + number as f64 * interval_ms;
            scenario.add_landing(create_trigger(number, US_EAST, time_ms), EU_CENTRAL_1, time_ms + 320.0);
            scenario.arrivals[number as usize].send_stall_us = 40_000 + number as u32;
        }
        assert_eq!(scenario.assert_violations(expected).stalled_send_count, 17 - expected.len() as u64);
    }
}

#[test]
fn injected_delay_excuses_only_its_own_length() {
    for (delay_ms, end_ms, expected) in
        [(500.0, 1400.0, &[][..]), (400.0, 1400.0, &[LateSend]), (500.0, 1100.0, &[LateSend])]
    {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1750.0);
        scenario.add_fault(FaultKind::LedgerDelay { delay_ms }, &[], 500.0, end_ms);
        scenario.assert_violations(expected);
    }
}

#[test]
fn late_send_long_after_a_pause_is_not_excused_by_it() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 3202.0);
    scenario.add_fault(FaultKind::Pause, &["eu-central-1"], 1041.0, 3000.0);
    assert_eq!(scenario.assert_violations(&[LateSend]).paused_send_count, 0);
}

#[test]
fn write_in_progress_at_a_pause_is_counted_apart_but_a_queue_is_not() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 3002.0);
    scenario.add_fault(FaultKind::Pause, &["eu-central-1"], 1041.0, 3000.0);
    assert_eq!(scenario.assert_violations(&[]).paused_send_count, 1);
    scenario.arrivals.extend([Arrival { verdict: Verdict::Declined, ..scenario.arrivals[0] }; 1100]);
    assert_eq!(scenario.assert_violations(&[LateSend]).violation_count, 1101);

    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 3002.0);
    scenario.add_fault(FaultKind::Pause, &["eu-central-1"], 1400.0, 3000.0);
    scenario.assert_violations(&[LateSend]);
}

#[test]
fn changed_and_forgotten_answers_are_reported() {
    let mut scenario = Scenario::new();
    scenario.attempts.push(Attempt { response: REFUSED, ..create_trigger(0, US_EAST, 1000.0) });
    add_reread(&mut scenario, 1001.0, Response::Unknown);
    add_reread(&mut scenario, 7000.0, Response::Refused(RefusalReason::WindowPassed));
    add_reread(&mut scenario, 7000.0, Response::Pending);
    assert_eq!(scenario.assert_violations(&[]).unconfirmed_reread_count, 2);
    add_reread(&mut scenario, 8000.0, Response::Unknown);
    scenario.assert_violations(&[ForgottenAnswer]);

    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    add_reread(&mut scenario, 8000.0, REFUSED);
    scenario.assert_violations(&[ChangedAnswer, RefusedButLanded]);
}

#[test]
fn answer_that_contradicts_the_ledger_is_reported() {
    let landing = create_landed_scenario(EU_CENTRAL_1, 1042.0).arrivals[0];
    let (signature, slot) = (SignaturePrefix::from_signature(&landing.signature), landing.slot);
    let cases = [
        (REFUSED, RefusedButLanded),
        (Response::Rejected, RejectedButSent),
        (Response::Submitted { signature: SignaturePrefix(1), slot, is_conflict: false }, SubmittedButNotLanded),
        (Response::Submitted { signature, slot: slot + 1, is_conflict: false }, WrongAnswerField),
        (Response::Submitted { signature, slot, is_conflict: true }, WrongAnswerField),
    ];
    for (response, expected) in cases {
        let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
        scenario.attempts[0].response = response;
        scenario.assert_violations(&[expected]);
    }
}

#[test]
fn submitted_without_an_earlier_landing_is_reported() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    scenario.attempts[0].response_delay_us = 41_000;
    scenario.assert_violations(&[SubmittedButNotLanded]);
    scenario.attempts[0].response_delay_us = 83_000;
    scenario.arrivals[0].verdict = Verdict::Declined;
    scenario.assert_violations(&[SubmittedButNotLanded]);
    scenario.arrivals.clear();
    scenario.assert_violations(&[SubmittedButNotLanded]);
}

#[test]
fn wrong_price_is_reported_unless_a_quorum_had_it() {
    for (targets, expected) in [(&["us-east"][..], &[WrongBytes][..]), (&["us-east", "eu-central-1"], &[])] {
        for number in [0, 1] {
            let mut scenario = Scenario::new();
            let trigger = create_trigger(number, US_EAST, 1000.0);
            scenario.add_arrival(trigger, scenario.build_arrival(&trigger, EU_CENTRAL_1, 1042.0, true));
            scenario.assert_violations(&[WrongBytes]);
            scenario.add_fault(FaultKind::CorruptInput, targets, 0.0, 5000.0);
            assert_eq!(scenario.assert_violations(expected).corrupt_submission_count, 1);
        }
    }
}

#[test]
fn bytes_of_another_slot_or_of_no_request_are_reported() {
    let mut scenario = create_landed_scenario(EU_CENTRAL_1, 1042.0);
    scenario.attempts[0].content.pinned_slot -= 1;
    scenario.assert_violations(&[WrongBytes]);
    scenario.attempts.clear();
    scenario.assert_violations(&[UnrequestedSubmission]);
}

#[test]
fn submission_before_a_third_vote_can_arrive_is_reported() {
    create_landed_scenario(EU_CENTRAL_1, 1041.3).assert_violations(&[]);
    create_landed_scenario(US_EAST_1, 1081.1).assert_violations(&[]);
    create_landed_scenario(US_EAST_1, 1042.0).assert_violations(&[MinoritySubmission]);
}

#[test]
fn submission_is_reported_when_faults_leave_two_voters() {
    let others = ["eu-central", "ap-northeast"];
    let link_partition = FaultKind::LinkPartition { peers: vec!["us-east".into()] };
    let cases = [
        (FaultKind::Kill, MinoritySubmission),
        (FaultKind::Pause, MinoritySubmission),
        (FaultKind::LedgerPartition, MinoritySubmission),
        (FaultKind::FeedLag { delay_ms: 600.0 }, MinoritySubmission),
        (FaultKind::CorruptInput, MinoritySubmission),
        (FaultKind::DiskFull, MinoritySubmission),
        (FaultKind::SlowDisk { delay_ms: 200.0 }, MinoritySubmission),
        (FaultKind::Partition { one_way: false }, PartitionedSubmission),
        (FaultKind::Partition { one_way: true }, PartitionedSubmission),
        (link_partition, PartitionedSubmission),
    ];
    for (kind, expected) in cases {
        // The fault hits three executors throughout, then too few, then ends in time, then begins too late.
        let variants = [
            (&others[..], 0.0, 5000.0, &[expected][..]),
            (&others[..1], 0.0, 5000.0, &[]),
            (&others, 0.0, 1100.0, &[]),
            (&others, 1090.0, 5000.0, &[]),
        ];
        for (targets, start_ms, end_ms, expected) in variants {
            let mut scenario = create_landed_scenario(US_EAST_1, 1200.0);
            scenario.add_fault(kind.clone(), targets, start_ms, end_ms);
            scenario.assert_violations(expected);
        }
    }
}

#[test]
fn votes_may_be_relayed_and_may_cross_a_one_way_partition() {
    let mut scenario = create_landed_scenario(US_EAST_1, 1082.0);
    scenario.add_fault(FaultKind::LinkPartition { peers: vec!["eu-central".into()] }, &["us-east-1"], 0.0, 5000.0);
    scenario.add_fault(FaultKind::Partition { one_way: true }, &["us-east"], 0.0, 5000.0);
    scenario.assert_violations(&[]);
}

#[test]
fn preloaded_id_must_keep_its_outcome_and_never_land() {
    let outcome = quorate_storage::create_preloaded_outcome(3);
    let signature = SignaturePrefix::from_signature(outcome.get_signature().unwrap());
    let attempt = Attempt { purpose: Purpose::Preloaded, ..create_trigger(3, US_EAST, 1000.0) };
    let mut scenario = Scenario::new();
    scenario
        .attempts
        .push(Attempt { response: Response::Submitted { signature, slot: 1, is_conflict: true }, ..attempt });
    let report = scenario.assert_violations(&[]);
    assert_eq!((report.preloaded_checked_count, report.intent_count), (1, 0));
    scenario.add_landing(attempt, EU_CENTRAL_1, 1042.0);
    scenario.assert_violations(&[SecondLanding, ChangedAnswer]);
}
