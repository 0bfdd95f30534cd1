//! The rules of the caps per period. `quorate-simulator` tests them in a cluster.

use quorate_recovery::{assess_disk_damage, replay_log};
use quorate_rules::{IntentKind, Record, Version, Vote};
use quorate_spending::{LoggedSpending, SpendingMeter, split_counters};
use quorate_types::{
    ActionHash, Budget, Cap, Digest, ExecutionError, ExecutorSet, IntentKey, Outcome, OutcomeDetails, OutcomeStatus,
    PeriodCaps, RefusalReason, RequestHash, Resource, Signature, TokenId,
};
use quorate_wire::{CatchUpFrame, Cluster, ClusterSettings, IntentTerms, LogRecord, RequestSummary};

const FEE_LAMPORTS: u64 = 5;
/// Its window starts after every time in these tests.
const DEADLINE_MS: u64 = 1_000_000;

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

fn create_meter(now_s: u64) -> SpendingMeter {
    restore_meter(LoggedSpending::default(), now_s)
}

fn restore_meter(logged: LoggedSpending, now_s: u64) -> SpendingMeter {
    let meter = SpendingMeter::new(logged);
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
        metadata: Default::default(),
    }
}

fn create_landing(intent_id: &str, lamports: u64) -> Outcome {
    Outcome {
        key: IntentKey::from_intent_id(intent_id),
        status: OutcomeStatus::Submitted { signature: create_signature(lamports) },
        slot: 2,
        is_migrated: false,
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

fn land_transfer(meter: &SpendingMeter, intent_id: &str, lamports: u64) -> Vec<LogRecord> {
    meter.count_outcome(&create_landing(intent_id, lamports), &[create_transfer("small", lamports)], DEADLINE_MS);
    take_records(meter)
}

fn take_records(meter: &SpendingMeter) -> Vec<LogRecord> {
    let mut records = Vec::new();
    meter.drain_records(|queued| records.extend_from_slice(queued));
    records
}

fn create_mint(number: u32) -> Resource {
    Resource::Mint(std::array::from_fn(|index| number.to_le_bytes()[index % 4]))
}

/// Lands a transfer of one base unit of each mint with one of `numbers`.
fn land_mint_transfers(meter: &SpendingMeter, numbers: std::ops::Range<u32>) {
    for number in numbers {
        let request = RequestSummary { charge: vec![(create_mint(number), 1)], ..create_transfer("small", 0) };
        meter.count_outcome(&create_landing(&number.to_string(), 0), &[request], DEADLINE_MS);
    }
    take_records(meter);
}

/// Passes every report of `sender` through `slot` to `receiver`, which has followed that slot.
fn pass_reports(sender: &SpendingMeter, receiver: &SpendingMeter, slot: u64) {
    sender.create_report(slot, None).inspect(|report| receiver.adopt_report(report, slot));
}

/// Returns the spent and the reserved amount of each cap.
fn list_amounts(meter: &SpendingMeter) -> Vec<(u64, u64)> {
    meter.list_usage().iter().map(|usage| (usage.spent, usage.reserved)).collect()
}

#[test]
fn transfer_counts_against_the_caps_of_its_token_and_of_the_cluster() {
    let meter = create_meter(61);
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
    let meter = create_meter(0);
    assert_eq!(meter.check_charge(IntentKey::from_intent_id("dry"), &create_transfer("small", 100)), Ok(()));
    check_reservations(&meter, &[50, 50, 10, 90, 101].map(|lamports| ("a", "small", lamports, lamports <= 100)));
    assert_eq!(list_amounts(&meter), [(0, 90), (0, 90), (0, FEE_LAMPORTS)]);
    // The request that landed is known twice: from the log and from a build after a restart.
    meter.count_outcome(
        &create_landing("a", 10),
        &[90, 10, 10].map(|lamports| create_transfer("small", lamports)),
        DEADLINE_MS,
    );
    assert_eq!(list_amounts(&meter), [(10, 0), (10, 0), (FEE_LAMPORTS, 0)]);
}

#[test]
fn refusal_spends_nothing_and_a_failed_transaction_only_its_fee() {
    let refused =
        Outcome { status: OutcomeStatus::Refused { reason: RefusalReason::StalePin }, ..create_landing("a", 0) };
    let mut failed = create_landing("a", 100);
    failed.details.execution.error = Some(ExecutionError::UNKNOWN);
    for (outcome, expected_fee) in [(refused, 0), (create_landing("a", 7), 0), (failed, FEE_LAMPORTS)] {
        let meter = create_meter(0);
        check_reservations(&meter, &[("a", "small", 100, true)]);
        meter.count_outcome(&outcome, &[create_transfer("small", 100)], DEADLINE_MS);
        assert_eq!(list_amounts(&meter), [(0, 0), (0, 0), (expected_fee, 0)], "outcome={outcome:?}");
    }
}

#[test]
fn cap_opens_at_each_later_period_and_not_when_the_clock_is_unbounded_or_steps_back() {
    let meter = create_meter(0);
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
    let meter = create_meter(59);
    check_reservations(&meter, &[("a", "small", 60, true), ("b", "small", 40, true)]);
    meter.set_time(Some(60));
    check_reservations(&meter, &[("c", "small", 1, false)]);
    land_transfer(&meter, "a", 60);
    let status = OutcomeStatus::Refused { reason: RefusalReason::QuorumTimeout };
    meter.count_outcome(&Outcome { status, ..create_landing("b", 40) }, &[create_transfer("small", 40)], DEADLINE_MS);
    check_reservations(&meter, &[("d", "small", 41, false), ("e", "small", 40, true)]);
}

#[test]
fn reservation_without_an_outcome_is_spent_once_and_ends_with_the_period() {
    let (meter, key) = (create_meter(0), IntentKey::from_intent_id("a"));
    check_reservations(&meter, &[("a", "small", 60, true)]);
    (0..2).for_each(|_| meter.spend_reservation(key));
    assert_eq!(list_amounts(&meter)[1], (60, 0));
    check_reservations(&meter, &[("b", "small", 41, false), ("c", "small", 40, true)]);
    meter.set_time(Some(60));
    check_reservations(&meter, &[("d", "small", 60, true)]);
}

#[test]
fn spending_continues_when_a_cap_is_removed_and_added_with_another_period() {
    let meter = create_meter(110);
    land_transfer(&meter, "a", 70);
    for period_s in [20, 3_600] {
        meter.set_caps(PeriodCaps::default());
        meter.set_caps(create_caps(period_s));
        assert_eq!(list_amounts(&meter)[1], (70, 0), "period_s={period_s}");
    }
}

#[test]
fn replay_takes_the_newest_counters_in_any_order() {
    let meter = create_meter(59);
    let earlier_period = land_transfer(&meter, "a", 90);
    meter.set_time(Some(60));
    let counters = [earlier_period, land_transfer(&meter, "b", 10), land_transfer(&meter, "c", 20)];
    let replay = replay_log(counters.into_iter().flatten().rev().collect(), true, 0);
    assert_eq!(list_amounts(&restore_meter(replay.spending, 61)), [(30, 0), (30, 0), (2 * FEE_LAMPORTS, 0)]);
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
    let [vote, close] = records.map(|record| LogRecord::Intent {
        refusal: None,
        terms,
        record,
        requests: [create_transfer("small", 9)].into(),
    });
    let charge = land_transfer(&create_meter(0), "a", 9).remove(0);
    // A gap may hold the record that has counted the charge of an earlier vote.
    for (gap_index, expected) in [(0, 2), (1, 0)] {
        let mut records = vec![vote.clone()];
        assess_disk_damage(&mut records, Some(gap_index), Some(0));
        assert_eq!(replay_log(records, true, 0).unfinished[0].requests[0].charge.len(), expected);
    }
    for (records, expected) in
        [(vec![vote.clone()], 2), (vec![charge.clone(), vote.clone()], 0), (vec![vote, charge], 0), (vec![close], 0)]
    {
        assert_eq!(replay_log(records, true, 0).unfinished[0].requests[0].charge.len(), expected);
    }
}

#[test]
fn merge_takes_the_greater_count_of_the_later_period() {
    for (peer_time_s, peer_lamports, expected) in [(59, 90, 50), (61, 90, 90), (119, 10, 50), (120, 10, 10)] {
        let meter = create_meter(70);
        land_transfer(&meter, "a", 50);
        let peer = create_meter(peer_time_s);
        land_transfer(&peer, "b", peer_lamports);
        meter.merge_counters(&peer.get_counters());
        assert_eq!(list_amounts(&meter)[1], (expected, 0), "peer_time_s={peer_time_s}");
    }
}

#[test]
fn any_number_of_counters_fits_log_records_and_catch_up_frames() {
    let meter = create_meter(0);
    land_mint_transfers(&meter, 0..20_000);
    land_transfer(&meter, "a", 7);
    meter.queue_checkpoint();
    let (records, counters) = (take_records(&meter), meter.get_counters());
    assert!((32_768..=32_780 + 4_096).contains(&counters.len()), "counter_count={}", counters.len());
    for record in &records {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        assert!(bytes.len() <= 128 * 1024, "length={}", bytes.len());
    }
    let restored = restore_meter(replay_log(records, true, 0).spending, 0);
    assert!(restored.get_counters() == counters && list_amounts(&restored)[1] == (7, 0));
    let recovered = create_meter(0);
    for chunk in split_counters(&counters) {
        let mut bytes = Vec::new();
        CatchUpFrame::Spending(chunk, 60).write_to(&mut bytes).unwrap();
        let Ok(CatchUpFrame::Spending(chunk, 60)) = CatchUpFrame::read_from(&mut &bytes[..]) else {
            panic!("no frame")
        };
        recovered.merge_counters(&chunk);
    }
    assert!(recovered.get_counters() == counters);
}

#[test]
fn checkpoint_drops_the_counters_of_an_ended_period_unless_they_have_a_cap() {
    let meter = create_meter(0);
    land_mint_transfers(&meter, 0..10);
    land_transfer(&meter, "a", 7);
    for (now_s, expected_count) in [(59, 24), (60, 3)] {
        meter.set_time(Some(now_s));
        meter.queue_checkpoint();
        assert_eq!(meter.get_counters().len(), expected_count, "now_s={now_s}");
    }
}

/// Two shards count a landing each, and only the second reaches the end of its pass before the crash.
#[test]
fn log_that_ends_at_any_record_counts_each_landing_once() {
    let meter = create_meter(0);
    let landings = [("a", 10), ("b", 20)];
    for (intent_id, lamports) in landings {
        meter.count_outcome(&create_landing(intent_id, lamports), &[create_transfer("small", lamports)], DEADLINE_MS);
        meter.queue_checkpoint();
    }
    let records = take_records(&meter);
    for length in 0..=records.len() {
        let restored = restore_meter(replay_log(records[..length].to_vec(), true, 0).spending, 0);
        landings.into_iter().for_each(|(intent_id, lamports)| _ = land_transfer(&restored, intent_id, lamports));
        assert_eq!(list_amounts(&restored)[1], (30, 0), "length={length}");
    }
}

#[test]
fn announced_charge_is_reserved_and_counted_but_neither_presumed_spent_nor_exempt_from_a_cap() {
    let (meter, key) = (create_meter(0), IntentKey::from_intent_id("a"));
    meter.reserve_announced_charge(key, &create_transfer("small", 101));
    check_reservations(&meter, &[("a", "small", 101, false), ("b", "small", 1, false)]);
    meter.spend_reservation(key);
    assert_eq!(list_amounts(&meter)[1], (0, 0));
    meter.reserve_announced_charge(key, &create_transfer("small", 60));
    check_reservations(&meter, &[("a", "small", 60, true)]);
    assert_eq!(list_amounts(&meter)[1], (0, 60));
    land_transfer(&meter, "a", 60);
    assert_eq!(list_amounts(&meter)[1], (60, 0));
}

#[test]
fn landing_that_is_learned_after_a_report_of_it_counts_once_at_both_executors() {
    for has_voted in [false, true] {
        let (sender, receiver) = (create_meter(0), create_meter(0));
        if has_voted {
            check_reservations(&receiver, &[("a", "small", 10, true)]);
        }
        land_transfer(&sender, "a", 10);
        land_transfer(&sender, "b", 20);
        pass_reports(&sender, &receiver, 1);
        assert_eq!(list_amounts(&receiver)[1].0, 0);
        pass_reports(&sender, &receiver, 2);
        land_transfer(&receiver, "a", 10);
        pass_reports(&receiver, &sender, 2);
        assert_eq!([&sender, &receiver].map(|meter| list_amounts(meter)[1]), [(30, 0); 2], "has_voted={has_voted}");
    }
}

#[test]
fn no_peer_adopts_a_presumed_landing_or_one_that_was_reserved_in_an_earlier_period() {
    let meter = create_meter(59);
    check_reservations(&meter, &[("a", "small", 10, true), ("b", "small", 20, true)]);
    meter.set_time(Some(60));
    meter.spend_reservation(IntentKey::from_intent_id("a"));
    let records = [land_transfer(&meter, "b", 20), land_transfer(&meter, "c", 40)].concat();
    for sender in [meter, restore_meter(replay_log(records, true, 0).spending, 60)] {
        let (active, recovering) = (create_meter(60), create_meter(60));
        pass_reports(&sender, &active, 2);
        recovering.merge_counters(&sender.get_counters());
        assert_eq!([sender, active, recovering].map(|meter| list_amounts(&meter)[1].0), [70, 40, 40]);
    }
}

#[test]
fn no_peer_adopts_a_logged_charge_whose_window_may_have_started_in_an_earlier_period() {
    for (deadline_ms, expected) in [(59_000, 0), (119_000, 0), (120_000, 10)] {
        let (restarted, peer, request) = (create_meter(100), create_meter(100), create_transfer("small", 10));
        restarted.restore_charge(IntentKey::from_intent_id("a"), &request, deadline_ms);
        restarted.count_outcome(&create_landing("a", 10), &[request], deadline_ms);
        pass_reports(&restarted, &peer, 2);
        assert_eq!(
            [restarted, peer].map(|meter| list_amounts(&meter)[1].0),
            [10, expected],
            "deadline_ms={deadline_ms}"
        );
    }
}

#[test]
fn gap_in_the_log_does_not_make_a_presumed_landing_one_that_peers_adopt() {
    let meter = create_meter(0);
    check_reservations(&meter, &[("a", "small", 10, true)]);
    meter.spend_reservation(IntentKey::from_intent_id("a"));
    let mut records = land_transfer(&meter, "b", 20);
    meter.queue_checkpoint();
    records.extend(take_records(&meter));
    for (start, end) in (0..records.len()).flat_map(|start| (start..=records.len()).map(move |end| (start, end))) {
        let replay = replay_log([&records[..start], &records[end..]].concat(), true, 0);
        let peer = create_meter(0);
        peer.merge_counters(&restore_meter(replay.spending, 0).get_counters());
        assert!(list_amounts(&peer)[1].0 <= 20, "gap={start}..{end}");
    }
}

/// The receiver has voted for a rival of the request that landed, and learns the outcome only after a report of it.
#[test]
fn landing_that_a_report_includes_counts_once_beside_the_reservation_of_a_rival() {
    let (landed, key) = (create_transfer("small", 30), IntentKey::from_intent_id("a"));
    for (lamports, pinned_slot, has_late_vote) in [(10, 1, false), (10, 1, true), (40, 3, false), (40, 3, true)] {
        let (sender, receiver) = (create_meter(0), create_meter(0));
        receiver.reserve_charge(key, &RequestSummary { pinned_slot, ..create_transfer("small", lamports) }).unwrap();
        land_transfer(&sender, "a", 30);
        pass_reports(&sender, &receiver, 2);
        if has_late_vote {
            receiver.reserve_charge(key, &landed).unwrap();
        }
        land_transfer(&receiver, "a", 30);
        pass_reports(&receiver, &sender, 2);
        let amounts = [&sender, &receiver].map(|meter| list_amounts(meter)[1]);
        assert_eq!(amounts, [(30, 0); 2], "pinned_slot={pinned_slot} has_late_vote={has_late_vote}");
    }
}

#[test]
fn cap_that_a_mint_gets_past_the_limit_of_counters_includes_its_earlier_landings() {
    let meter = create_meter(0);
    let create_mint_cap = |number| Cap {
        name: "mint".into(),
        budget: Budget { token: None, resource: create_mint(number) },
        maximum: 100,
    };
    meter.set_caps(PeriodCaps { period_s: 60, caps: vec![create_mint_cap(30_000)] });
    land_mint_transfers(&meter, 0..20_000);
    (0..50).for_each(|_| land_mint_transfers(&meter, 19_999..20_000));
    meter.queue_checkpoint();
    let restored = SpendingMeter::new(replay_log(take_records(&meter), true, 0).spending);
    restored.set_caps(PeriodCaps { period_s: 60, caps: [30_000, 0, 19_999].map(create_mint_cap).into() });
    assert!(matches!(list_amounts(&restored)[..], [(0, 0), (1, 0), (51..60, 0)]), "{:?}", list_amounts(&restored));
}

/// See `bug-spending-record-overflow.md`.
#[test]
#[should_panic(expected = "the cap counts too much")]
fn known_issue_cap_that_an_unused_mint_gets_past_the_limit_of_counters_includes_other_mints() {
    let meter = create_meter(0);
    land_mint_transfers(&meter, 0..20_000);
    let create_mint_cap = |number| Cap {
        name: "mint".into(),
        budget: Budget { token: None, resource: create_mint(number) },
        maximum: 100,
    };
    meter.set_caps(PeriodCaps { period_s: 60, caps: (30_000..30_010).map(create_mint_cap).collect() });
    assert_eq!(list_amounts(&meter), [(0, 0); 10], "the cap counts too much");
}

#[test]
fn no_peer_adopts_the_sum_of_a_period_that_began_before_its_own() {
    for (old_period_s, expected) in [(3_600, 0), (20, 70)] {
        let meter = create_meter(110);
        meter.set_caps(create_caps(old_period_s));
        land_transfer(&meter, "a", 70);
        let recovering = create_meter(110);
        recovering.merge_counters(&recovering.filter_peer_counters(meter.get_counters(), meter.get_period_s()));
        assert_eq!(list_amounts(&recovering)[1].0, expected, "old_period_s={old_period_s}");
        meter.queue_checkpoint();
        let restarted = restore_meter(replay_log(take_records(&meter), true, 0).spending, 110);
        meter.set_caps(create_caps(60));
        for sender in [meter, restarted] {
            let peer = create_meter(110);
            pass_reports(&sender, &peer, 2);
            assert_eq!(
                [sender, peer].map(|meter| list_amounts(&meter)[1].0),
                [70, expected],
                "old_period_s={old_period_s}"
            );
        }
    }
}

#[test]
fn peers_adopt_a_sum_again_once_its_period_is_restored() {
    for (periods_s, expected) in [([3_600, 60, 3_600], 70), ([3_600, 60, 7_200], 70), ([3_600, 60, 600], 0)] {
        for is_restarted in [false, true] {
            let mut meter = create_meter(1_000);
            meter.set_caps(create_caps(periods_s[0]));
            land_transfer(&meter, "a", 70);
            for period_s in periods_s {
                if is_restarted {
                    take_records(&meter);
                    meter.queue_checkpoint();
                    meter = SpendingMeter::new(replay_log(take_records(&meter), true, 0).spending);
                }
                meter.set_caps(create_caps(period_s));
            }
            let peer = create_meter(1_000);
            peer.set_caps(create_caps(periods_s[2]));
            pass_reports(&meter, &peer, 2);
            let sums = [meter, peer].map(|meter| list_amounts(&meter)[1].0);
            assert_eq!(sums, [70, expected], "periods_s={periods_s:?} is_restarted={is_restarted}");
        }
    }
}

/// Both executors have a landing of 10 that may be from the earlier period, and the peer also has the presumed one.
#[test]
fn presumed_landing_is_not_refunded_by_a_report_that_omits_an_unconfirmed_amount() {
    let (cluster, key) = (create_cluster(5), IntentKey::from_intent_id("b"));
    for has_landed in [false, true] {
        let [meter, peer] = [59, 59].map(create_meter);
        for meter in [&meter, &peer] {
            check_reservations(meter, &[("a", "small", 10, true)]);
            meter.set_time(Some(60));
            land_transfer(meter, "a", 10);
            check_reservations(meter, &[("b", "small", 10, true)]);
        }
        meter.spend_reservation(key);
        if has_landed {
            land_transfer(&peer, "b", 10);
        }
        pass_reports(&peer, &meter, 1_000);
        let report = peer.create_report(1_000, None).unwrap();
        cluster.peers.iter().for_each(|sender| meter.refund_presumed_spending(&report, sender, &cluster));
        assert_eq!(list_amounts(&meter)[1].0, list_amounts(&peer)[1].0, "has_landed={has_landed}");
    }
}

#[test]
fn presumed_amount_is_refunded_as_far_as_no_report_can_explain_it() {
    let (cluster, meter, peer) = (create_cluster(5), create_meter(60), create_meter(59));
    check_reservations(&peer, &[("a", "small", 10, true)]);
    peer.set_time(Some(60));
    land_transfer(&peer, "a", 10);
    check_reservations(&meter, &[("b", "small", 70, true)]);
    meter.spend_reservation(IntentKey::from_intent_id("b"));
    let report = peer.create_report(1_000, None).unwrap();
    cluster.peers.iter().for_each(|sender| meter.refund_presumed_spending(&report, sender, &cluster));
    assert_eq!(list_amounts(&meter)[1], (10, 0));
}

#[test]
fn charge_that_is_too_long_for_a_notice_keeps_the_resources_with_a_cap() {
    let mut request = create_transfer("small", 10);
    request.charge.splice(0..0, (0..30).map(|number| (create_mint(number), 1)));
    create_meter(0).truncate_charge(&mut request, 2);
    assert_eq!(request, create_transfer("small", 10));
}

#[test]
fn landing_that_is_counted_before_the_clocks_agree_belongs_to_the_period_of_its_window() {
    let meter = SpendingMeter::new(LoggedSpending::default());
    meter.set_caps(create_caps(600));
    meter.set_time(None);
    meter.count_outcome(&create_landing("a", 10), &[create_transfer("small", 10)], DEADLINE_MS);
    meter.set_time(Some(DEADLINE_MS / 1000));
    assert_eq!(list_amounts(&meter)[1], (10, 0));
}

/// Spends the whole cap `small` at `spent_s`, and returns the meter after a checkpoint at `checkpoint_s`.
fn step_back_after_spending(spent_s: u64, checkpoint_s: u64) -> SpendingMeter {
    let meter = create_meter(spent_s);
    check_reservations(&meter, &[("a", "small", 100, true)]);
    land_transfer(&meter, "a", 100);
    meter.set_time(Some(checkpoint_s));
    meter.queue_checkpoint();
    meter
}

#[test]
fn clocks_that_step_far_back_and_return_do_not_open_a_period_again() {
    let meter = step_back_after_spending(600, 480);
    meter.set_time(Some(605));
    check_reservations(&meter, &[("b", "small", 1, false)]);
}

/// Returns whether the cap `small` admits a transfer at each of `times_s`, with a checkpoint at each.
fn list_admissions(meter: &SpendingMeter, times_s: impl Iterator<Item = u64>) -> Vec<bool> {
    let is_admitted = |now_s| {
        meter.set_time(Some(now_s));
        meter.queue_checkpoint();
        meter.check_charge(IntentKey::from_intent_id("b"), &create_transfer("small", 1)).is_ok()
    };
    times_s.map(is_admitted).collect()
}

/// See `bug-cap-counts-too-much.md`.
#[test]
#[should_panic(expected = "the cap counts too much")]
fn known_issue_sum_that_wrong_clocks_have_dated_ahead_outlasts_its_period() {
    let meter = step_back_after_spending(86_400, 61);
    assert_eq!(list_admissions(&meter, 62..=120).last(), Some(&true), "the cap counts too much");
}

#[test]
fn sum_that_wrong_clocks_have_dated_ahead_ends_within_two_periods() {
    let meter = step_back_after_spending(86_400, 61);
    assert_eq!(list_admissions(&meter, 62..180), [false; 118]);
    assert!(meter.get_counters().values().all(|counter| counter.spent == 0));
    assert_eq!(list_admissions(&meter, 180..182), [true; 2]);
}

#[test]
fn clocks_that_step_back_after_a_steady_period_do_not_open_one_again() {
    for earlier_times_s in [480..540, 599..600] {
        let meter = create_meter(400);
        list_admissions(&meter, 400..=600);
        land_transfer(&meter, "a", 100);
        let admissions = list_admissions(&meter, earlier_times_s.clone().chain([659]));
        assert!(!admissions.contains(&true), "earlier_times_s={earlier_times_s:?}");
    }
}

/// Returns executor 0's view of a cluster with one executor per region and 40 ms between regions.
fn create_cluster(executor_count: usize) -> Cluster {
    Cluster::new(ClusterSettings {
        own_index: 0,
        regions: (0..executor_count).collect(),
        peer_delays_us: vec![vec![40_000; executor_count]; executor_count],
        ledger_delays_us: vec![1_000; executor_count],
        lifetime_slots: 8,
        fence_slots: 8,
        vote_timeout_us: 15_000,
        suspicion_timeout_us: 50_000,
    })
}
