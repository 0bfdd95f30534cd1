//! The rules of the caps per period. `quorate-simulator` tests them in a cluster.

use quorate_protocol::node::replay_log;
use quorate_protocol::wire::{IntentTerms, LogRecord};
use quorate_protocol::{
    ActionHash, Budget, Cap, Counters, Digest, ExecutionError, ExecutorSet, IntentKey, IntentKind, Outcome,
    OutcomeDetails, OutcomeStatus, PeriodCaps, Record, RefusalReason, RequestHash, RequestSummary, Resource, Signature,
    SpendingMeter, TokenId, Version, Vote,
};

const FEE_LAMPORTS: u64 = 5;

/// Caps all transfers at 1,600 lamports, those of the token `small` at 100, and all fees at 1,000.
fn create_caps(period_s: u64) -> PeriodCaps {
    let create_cap = |name: &str, token_name: Option<&str>, resource, maximum| Cap {
        name: name.into(),
        budget: Budget { token: token_name.map(TokenId::from_name), resource },
        maximum,
    };
    let caps = vec![
        create_cap("transfers", None, Resource::Transfer, 1_600),
        create_cap("small_transfers", Some("small"), Resource::Transfer, 100),
        create_cap("fees", None, Resource::Fee, 1_000),
    ];
    PeriodCaps { period_s, caps }
}

fn create_meter(counters: Counters, now_s: u64) -> SpendingMeter {
    let meter = SpendingMeter::new(counters);
    meter.set_caps(create_caps(60));
    meter.set_time(Some(now_s));
    meter
}

fn create_signature(lamports: u64) -> Signature {
    Signature(std::array::from_fn(|index| lamports.to_le_bytes()[index % 8]))
}

fn create_transfer(token_name: &str, lamports: u64) -> RequestSummary {
    RequestSummary {
        token: Some(TokenId::from_name(token_name)),
        pinned_slot: 1,
        action_hash: ActionHash(1),
        signature_head: Some((&create_signature(lamports)).into()),
        charge: vec![(Resource::Fee, FEE_LAMPORTS), (Resource::Transfer, lamports)],
    }
}

fn create_landing(intent_id: &str, lamports: u64) -> Outcome {
    Outcome {
        key: IntentKey::from_intent_id(intent_id),
        status: OutcomeStatus::Submitted { signature: create_signature(lamports), slot: 2 },
        pinned_slot: None,
        action_hash: None,
        voters: ExecutorSet::EMPTY,
        is_slot_bound: false,
        details: OutcomeDetails::default(),
    }
}

fn check_reservations(meter: &SpendingMeter, cases: &[(&str, &str, u64, bool)]) {
    for &(intent_id, token_name, lamports, expected) in cases {
        let result = meter.reserve_charge(IntentKey::from_intent_id(intent_id), &create_transfer(token_name, lamports));
        assert_eq!(result.is_ok(), expected, "intent_id={intent_id}, lamports={lamports}");
    }
}

fn land_transfer(meter: &SpendingMeter, intent_id: &str, lamports: u64) -> Counters {
    meter.count_outcome(&create_landing(intent_id, lamports), &[create_transfer("small", lamports)])
}

/// Returns the spent and the reserved amount of each cap.
fn list_amounts(meter: &SpendingMeter) -> Vec<(u64, u64)> {
    meter.list_usage().iter().map(|usage| (usage.spent, usage.reserved)).collect()
}

#[test]
fn transfer_counts_against_the_caps_of_its_token_and_of_the_cluster() {
    let meter = create_meter(Counters::new(), 61);
    let cases = [
        ("a", "small", 60, true),
        ("b", "small", 41, false),
        ("c", "large", 1_510, true),
        ("d", "small", 31, false),
        ("e", "small", 30, true),
        ("f", "large", 1, false),
        ("g", "large", 0, true),
    ];
    check_reservations(&meter, &cases);
    land_transfer(&meter, "a", 60);
    assert_eq!(
        meter.check_charge(IntentKey::from_intent_id("h"), &create_transfer("small", 7)).unwrap_err(),
        "amount=7, spent=60 and reserved=1540 exceed transfers=1600; the period ends at Unix time 120"
    );
}

#[test]
fn intent_reserves_its_largest_version_and_spends_the_one_that_landed() {
    let meter = create_meter(Counters::new(), 0);
    assert_eq!(meter.check_charge(IntentKey::from_intent_id("dry"), &create_transfer("small", 100)), Ok(()));
    check_reservations(&meter, &[50, 50, 10, 90, 101].map(|lamports| ("a", "small", lamports, lamports <= 100)));
    assert_eq!(list_amounts(&meter), [(0, 90), (0, 90), (0, FEE_LAMPORTS)]);
    // The request that landed is known twice: from the log and from a build after a restart.
    meter.count_outcome(&create_landing("a", 10), &[90, 10, 10].map(|lamports| create_transfer("small", lamports)));
    assert_eq!(list_amounts(&meter), [(10, 0), (10, 0), (FEE_LAMPORTS, 0)]);
}

#[test]
fn refusal_spends_nothing_and_a_failed_transaction_only_its_fee() {
    let refused =
        Outcome { status: OutcomeStatus::Refused { reason: RefusalReason::StalePin }, ..create_landing("a", 0) };
    let mut failed = create_landing("a", 100);
    failed.details.execution.error = Some(ExecutionError::UNKNOWN);
    for (outcome, expected_fee) in [(refused, 0), (create_landing("a", 7), 0), (failed, FEE_LAMPORTS)] {
        let meter = create_meter(Counters::new(), 0);
        check_reservations(&meter, &[("a", "small", 100, true)]);
        meter.count_outcome(&outcome, &[create_transfer("small", 100)]);
        assert_eq!(list_amounts(&meter), [(0, 0), (0, 0), (expected_fee, 0)], "outcome={outcome:?}");
    }
}

#[test]
fn cap_opens_at_each_later_period_and_not_when_the_clock_is_unbounded_or_steps_back() {
    let meter = create_meter(Counters::new(), 0);
    let cases = [(61, true), (119, false), (120, true), (100, false), (179, false), (600, true)];
    for (now_s, expected) in cases.map(|(now_s, expected)| (Some(now_s), expected)).into_iter().chain([(None, false)]) {
        meter.set_time(now_s);
        let intent_id = format!("{now_s:?}");
        check_reservations(&meter, &[(&intent_id, "small", 100, expected)]);
        if expected {
            land_transfer(&meter, &intent_id, 100);
        }
    }
}

#[test]
fn vote_in_the_last_second_of_a_period_counts_in_the_next_until_it_is_refused() {
    let meter = create_meter(Counters::new(), 59);
    check_reservations(&meter, &[("a", "small", 60, true), ("b", "small", 40, true)]);
    meter.set_time(Some(60));
    check_reservations(&meter, &[("c", "small", 1, false)]);
    land_transfer(&meter, "a", 60);
    let status = OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout };
    meter.count_outcome(&Outcome { status, ..create_landing("b", 40) }, &[create_transfer("small", 40)]);
    check_reservations(&meter, &[("d", "small", 41, false), ("e", "small", 40, true)]);
}

#[test]
fn reservation_without_an_outcome_is_spent_once_and_ends_with_the_period() {
    let (meter, key) = (create_meter(Counters::new(), 0), IntentKey::from_intent_id("a"));
    check_reservations(&meter, &[("a", "small", 60, true)]);
    assert!(!meter.spend_reservation(key).is_empty());
    assert!(meter.spend_reservation(key).is_empty());
    check_reservations(&meter, &[("b", "small", 41, false), ("c", "small", 40, true)]);
    meter.set_time(Some(60));
    check_reservations(&meter, &[("d", "small", 60, true)]);
}

#[test]
fn spending_continues_when_a_cap_is_removed_and_added_with_another_period() {
    let meter = create_meter(Counters::new(), 110);
    land_transfer(&meter, "a", 70);
    for period_s in [20, 3_600] {
        meter.set_caps(PeriodCaps::default());
        meter.set_caps(create_caps(period_s));
        assert_eq!(list_amounts(&meter)[1], (70, 0), "period_s={period_s}");
    }
}

#[test]
fn replay_takes_the_newest_counters_in_any_order() {
    let meter = create_meter(Counters::new(), 59);
    let earlier_period = land_transfer(&meter, "a", 90);
    meter.set_time(Some(60));
    let counters = [earlier_period, land_transfer(&meter, "b", 10), land_transfer(&meter, "c", 20)];
    let replay = replay_log(counters.into_iter().rev().map(LogRecord::Spending).collect(), true, 0);
    assert_eq!(list_amounts(&create_meter(replay.spending, 61)), [(30, 0), (30, 0), (2 * FEE_LAMPORTS, 0)]);
}

#[test]
fn replay_keeps_only_the_charge_of_a_vote_whose_landing_is_not_counted() {
    let key = IntentKey::from_intent_id("a");
    let terms = IntentTerms { key, kind: IntentKind::Ordinary, deadline_ms: 1 };
    let version = Version {
        request_hash: RequestHash(1),
        digest: Digest([1; 16]),
        expiry_slot: 9,
        fingerprint: Default::default(),
    };
    let records = [
        Record::default().with_ballot(0, Some(Vote { version, excluded: ExecutorSet::EMPTY })),
        Record::default().with_close(RefusalReason::PeriodLimitExceeded),
    ];
    let [vote, close] =
        records.map(|record| LogRecord::Intent { terms, record, requests: [create_transfer("small", 9)].into() });
    let charge = LogRecord::Charge(key, land_transfer(&create_meter(Counters::new(), 0), "a", 9));
    for (records, expected) in [(vec![vote.clone()], 2), (vec![vote, charge], 0), (vec![close], 0)] {
        assert_eq!(replay_log(records, true, 0).unfinished[0].requests[0].charge.len(), expected);
    }
}

#[test]
fn merge_takes_the_greater_count_of_the_later_period() {
    for (peer_time_s, peer_lamports, expected) in [(59, 90, 50), (61, 90, 90), (119, 10, 50), (120, 10, 10)] {
        let meter = create_meter(Counters::new(), 70);
        land_transfer(&meter, "a", 50);
        meter.merge_counters(&land_transfer(&create_meter(Counters::new(), peer_time_s), "b", peer_lamports));
        assert_eq!(list_amounts(&meter)[1], (expected, 0), "peer_time_s={peer_time_s}");
    }
}
