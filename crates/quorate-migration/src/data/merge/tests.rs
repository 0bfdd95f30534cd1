use std::num::NonZeroU32;

use quorate_types::{IntentKey, TokenId};

use super::super::released::Counter;
use super::*;

const KEY: IntentKey = IntentKey([7; 16]);
const PERIOD_START_S: u64 = 1_800_000_000;
const END_TIME_MS: u64 = 1_800_000_050_000;
const LANDED: Status = Status::Landed { slot: 500, signature: [[1; 32]; 2] };

fn create_token(number: u32) -> Option<TokenId> {
    NonZeroU32::new(number).map(TokenId)
}

fn create_copy(origin: Origin, status: Status, time_ms: u64, token_number: u32) -> OutcomeCopy {
    let (time_ms, token) = (NonZeroU64::new(time_ms), create_token(token_number));
    OutcomeCopy { outcome: ReleasedOutcome { time_ms, token, ..ReleasedOutcome::new(KEY, status) }, origin }
}

fn create_refusal(reason_number: u8) -> Status {
    Status::Refused { reason_number }
}

fn merge_copies(disks: &[DiskSummary], mut copies: Vec<(OutcomeCopy, ExecutorIndex)>) -> Option<ReleasedOutcome> {
    Merger::new(disks, END_TIME_MS, PERIOD_START_S).merge_copies(&mut copies).map(|united| united.outcome)
}

#[test]
fn outcome_gets_the_median_time_and_the_majority_token_and_reason_with_one_vote_per_executor() {
    let values = [(5, 900, 1), (2, 300, 2), (2, 100, 2), (5, 200, 1), (2, 400, 2)];
    let create_stored = |origin, index: usize| {
        let (reason_number, time_ms, token_number) = values[index];
        (create_copy(origin, create_refusal(reason_number), time_ms, token_number), index)
    };
    let stored = (0..5).map(|index| create_stored(Origin::Store, index));
    let copies = stored.chain([0, 0, 3].map(|index| create_stored(Origin::Log, index))).collect();
    let expected = create_copy(Origin::Store, create_refusal(2), 300, 2).outcome;
    assert_eq!(merge_copies(&vec![DiskSummary::default(); 5], copies), Some(expected));
}

#[test]
fn first_landing_prevails_over_any_number_of_other_outcomes() {
    let later_landing = Status::Landed { slot: 501, signature: [[0; 32]; 2] };
    for (other, origin) in
        [create_refusal(2), later_landing].into_iter().cartesian_product([Origin::Store, Origin::Block])
    {
        let others = (0..4).map(|index| (create_copy(Origin::Store, other, 100, 1), index));
        let copies = others.chain([(create_copy(origin, LANDED, 200, 0), 4)]).collect();
        let outcome = merge_copies(&vec![DiskSummary::default(); 5], copies).unwrap();
        assert_eq!((outcome.status, outcome.token), (LANDED, None), "other={other:?}, origin={origin:?}");
    }
}

#[test]
fn outcome_of_format_1_keeps_its_empty_time() {
    let copies = vec![(create_copy(Origin::Store, LANDED, 0, 0), 0), (create_copy(Origin::Block, LANDED, 700, 0), 1)];
    assert_eq!(merge_copies(&vec![DiskSummary::default(); 3], copies).unwrap().time_ms, None);
}

#[test]
fn unfinished_intent_is_refused_unless_the_retention_may_have_dropped_its_landing() {
    let cases = [
        (Origin::UnfinishedIntent, None, 100, true),
        (Origin::UnfinishedIntent, Some(100), 100, true),
        (Origin::UnfinishedIntent, Some(99), 100, false),
        (Origin::UnfinishedIntentOfUnknownKind, None, 0, true),
        (Origin::UnfinishedIntentOfUnknownKind, None, 100, false),
    ];
    for (origin, bound_slot, retention_floor, is_refused) in cases {
        let mut copy = create_copy(origin, create_refusal(2), 0, 1);
        (copy.outcome.pinned_slot, copy.outcome.is_slot_bound) = (bound_slot, bound_slot.is_some());
        let mut disks = vec![DiskSummary::default(); 3];
        disks[2].retention_floor = retention_floor;
        let expected = is_refused.then_some(ReleasedOutcome { time_ms: NonZeroU64::new(END_TIME_MS), ..copy.outcome });
        assert_eq!(merge_copies(&disks, vec![(copy, 0)]), expected, "origin={origin:?}, bound_slot={bound_slot:?}");
    }
}

#[test]
fn unrecorded_landing_takes_the_details_and_the_charge_of_the_request_with_its_signature() {
    let create_request = |token_number, head_byte, amount| RequestSummary {
        token: create_token(token_number),
        pinned_slot: 490 + u64::from(token_number),
        action_hash: token_number.into(),
        signature_head: Some([head_byte; 8]),
        charge: vec![(Resource::Fee, 5), (Resource::Transfer, amount)],
    };
    let [fees, transfers] = [Resource::Fee, Resource::Transfer].map(|resource| Budget { token: None, resource });
    let mut disks = vec![DiskSummary::default(); 3];
    disks[0].requests.insert(KEY, [create_request(1, 9, 7_000), create_request(2, 1, 30)].into());
    disks[1].counters.insert(transfers, Counter { updated_s: END_TIME_MS / 1000 - 50, spent: 1_000 });
    disks[2].counters.insert(transfers, Counter { updated_s: END_TIME_MS / 1000 - 51, spent: 9_000 });
    // The block's age in ms, whether executor 1 had recorded the landing, whether it failed, and the two sums.
    let cases = [
        (50_000, false, false, Some(5), 1_030),
        (50_000, false, true, Some(5), 1_000),
        (50_000, true, false, Some(5), 1_000),
        (50_001, false, false, None, 1_000),
    ];
    for (age_ms, is_recorded, has_failed, expected_fees, expected_transfers) in cases {
        let mut block = create_copy(Origin::Block, LANDED, END_TIME_MS - age_ms, 0);
        block.outcome.error = has_failed.then_some([1; 6]);
        let mut copies = vec![(create_copy(Origin::UnfinishedIntent, create_refusal(2), 0, 1), 0), (block, 2)];
        copies.extend(is_recorded.then_some((OutcomeCopy { origin: Origin::Log, ..block }, 1)));
        let mut merger = Merger::new(&disks, END_TIME_MS, PERIOD_START_S);
        let outcome = merger.merge_copies(&mut copies).unwrap().outcome;
        assert_eq!((outcome.status, outcome.token), (LANDED, create_token(2)));
        assert_eq!((outcome.pinned_slot, outcome.action_hash), (Some(492), Some(2)));
        let sums = merger.list_largest_sums();
        assert_eq!(
            (sums.get(&fees).copied(), sums[&transfers]),
            (expected_fees, expected_transfers),
            "age_ms={age_ms}"
        );
        assert_eq!(sums.get(&Budget { token: create_token(2), ..fees }).copied(), expected_fees);
    }
}

#[test]
fn stored_landing_is_foreign_if_it_was_unaudited_and_no_copy_has_voters() {
    for (is_unaudited, voters, is_foreign) in [(true, 0, true), (true, 0b111, false), (false, 0, false)] {
        let mut disks = vec![DiskSummary::default(); 3];
        disks[0].unaudited_keys.extend(is_unaudited.then_some(KEY));
        let mut copies = Vec::from_iter((0..3).map(|index| (create_copy(Origin::Store, LANDED, 100, 0), index)));
        copies[2].0.outcome.voters = voters;
        let mut merger = Merger::new(&disks, END_TIME_MS, PERIOD_START_S);
        merger.merge_copies(&mut copies);
        assert_eq!(merger.foreign_keys == [KEY], is_foreign, "is_unaudited={is_unaudited}, voters={voters}");
    }
}
