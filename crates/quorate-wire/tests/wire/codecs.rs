use proptest::prelude::*;
use quorate_rules::{Incarnation, Incarnations, IntentKind, MAX_ROUND_COUNT, Record};
use quorate_types::{
    ActionHash, CapId, ExecutorSet, IntentKey, Outcome, OutcomeStatus, RefusalReason, Request, Signature,
};
use quorate_wire::{
    BatchMessage, Claim, ClaimedRange, DecodeError, Frame, HeaderCodec, IntentTerms, LogRecord, Message, RefusalStep,
    VoteCheck, decode_frame,
};

use crate::golden_vectors::{encode_frame, list_frames};
use crate::strategies::*;

fn generate_outcome() -> impl Strategy<Value = Outcome> {
    let slot = || 0..1_u64 << 48;
    let status = prop_oneof![
        any::<[u8; 64]>().prop_map(|bytes| OutcomeStatus::Submitted { signature: Signature(bytes) }),
        prop::sample::select(RefusalReason::ALL).prop_map(|reason| OutcomeStatus::Refused { reason }),
    ];
    let fields =
        (status, slot(), prop::option::of(slot()), prop::option::of(1..u64::MAX), any::<([u8; 16], u8, bool)>());
    fields.prop_map(|(status, slot, pinned_slot, action_hash, (key, voters, is_slot_bound))| Outcome {
        key: IntentKey(key),
        status,
        slot,
        is_migrated: slot % 2 == 0,
        pinned_slot,
        action_hash: action_hash.map(ActionHash),
        voters: ExecutorSet(voters),
        is_slot_bound,
        details: Default::default(),
        is_provisional: false,
    })
}

proptest! {
    #![proptest_config(create_config(2000))]

    #[test]
    fn records_and_outcomes_round_trip(record in generate_record(), outcome in generate_outcome(), deadline_ms: u64) {
        let terms = IntentTerms { key: outcome.key, kind: IntentKind::from_bound_slot(outcome.pinned_slot), deadline_ms };
        for log_record in [LogRecord::Outcome(outcome.clone()), LogRecord::Intent { terms, record: record.clone(), requests: Default::default(), refusal: None, reservations: Default::default() }] {
            let mut bytes = Vec::new();
            log_record.encode(quorate_wire::ClusterVersion::NEWEST, &mut bytes);
            prop_assert_eq!(LogRecord::decode(&bytes), Ok(log_record));
        }
        let outcome = Message::Outcome { outcome: Box::new(outcome), is_synced: true, is_ingress: false };
        for frame in [Message::Record { terms, author: None, record: Box::new(record), claims: Vec::new() }, outcome].map(Frame::Message) {
            prop_assert_eq!(decode_frame(&mut &encode_frame(&frame)[..], 5), Ok(frame));
        }
    }

    #[test]
    fn damaged_frame_is_rejected_or_round_trips(
        frame in prop::sample::select(list_frames()),
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = encode_frame(&frame);
        changes.into_iter().for_each(|(index, value)| *index.get_mut(&mut bytes) = value);
        if let Ok(decoded) = decode_frame(&mut &bytes[..], 5) {
            prop_assert_eq!(decode_frame(&mut &encode_frame(&decoded)[..], 5), Ok(decoded));
        }
    }

    #[test]
    fn other_format_version_is_rejected(version in quorate_wire::ClusterVersion::NEWEST.0 + 1..=u8::MAX, mut bytes: Vec<u8>) {
        bytes.insert(0, version);
        prop_assert_eq!(LogRecord::decode(&bytes), Err(DecodeError::Version(version)));
        let error = DecodeError::Version(version);
        prop_assert_eq!(HeaderCodec::new(&Incarnations::default()).decode_header(1, &mut &bytes[..]), Err(error));
    }
}

#[test]
fn truncated_frame_is_rejected() {
    for bytes in list_frames().iter().map(encode_frame) {
        assert!((0..bytes.len()).all(|length| decode_frame(&mut &bytes[..length], 5).is_err()), "bytes={bytes:?}");
    }
}

#[test]
fn value_that_a_shard_uses_as_an_index_is_checked() {
    let key = IntentKey([1; 16]);
    let create_message = |author, round_count| {
        let record = Box::new(Record { ballots: vec![None; round_count].into(), close: None });
        Message::Record {
            terms: IntentTerms { key, kind: IntentKind::Ordinary, deadline_ms: 0 },
            author: Some((author, Incarnation::default())),
            record,
            claims: Vec::new(),
        }
    };
    let body = vec![0; Request::MAX_BODY_BYTES + 1].into();
    let request = Request {
        key,
        pinned_slot: 0,
        deadline_ms: 0,
        flags: Default::default(),
        token: None,
        body,
        metadata: Default::default(),
    };
    for (message, field, value) in [
        (create_message(5, 1), "author", 5),
        (create_message(4, MAX_ROUND_COUNT + 1), "round_count", MAX_ROUND_COUNT + 1),
        (Message::Request { request, is_ingress: false }, "body_bytes", Request::MAX_BODY_BYTES + 1),
    ] {
        let bytes = encode_frame(&Frame::Message(message));
        assert_eq!(decode_frame(&mut &bytes[..], 5), Err(DecodeError::OutOfRange { field, value }));
    }
}

#[test]
fn header_is_a_hash_only_while_the_receiver_holds_the_same_incarnations() {
    let transfer_header = |sender: &HeaderCodec, receiver: &mut HeaderCodec| {
        let mut bytes = Vec::new();
        sender.encode_header(1, &mut bytes);
        (bytes.len() == 10, receiver.decode_header(1, &mut &bytes[..]).unwrap())
    };
    let (old, mut new) = (Incarnations::default(), Incarnations::default());
    new.0[2].counter = 1;
    let (mut left, mut right) = (HeaderCodec::new(&old), HeaderCodec::new(&old));
    assert_eq!(transfer_header(&left, &mut right), (false, Some(old)));
    left.set_incarnations(&new);
    assert_eq!(transfer_header(&right, &mut left), (true, Some(old)));
    assert_eq!(transfer_header(&right, &mut HeaderCodec::new(&new)), (true, None));
    assert_eq!(transfer_header(&left, &mut right), (false, Some(new)));
}

#[test]
fn incarnations_are_ordered_by_slot_before_counter() {
    let (mut known, mut received) = (Incarnations::default(), Incarnations::default());
    known.0[..2].fill(Incarnation { slot: 10, counter: 5, nonce: 0 });
    received.0[0] = Incarnation { slot: 11, counter: 1, nonce: 0 };
    received.0[1] = Incarnation { slot: 9, counter: 9, nonce: 0 };
    assert_eq!(known.merge(&received), ExecutorSet::from_index(0));
    assert!(known.is_current(0, received.0[0]) && !known.is_current(1, received.0[1]));
}

/// Returns the claims of members that each take `lengths` of two caps, one after another.
fn create_batch_claims(lengths: &[[u64; 2]], first_check: u8) -> Vec<(IntentKey, VoteCheck, Claim)> {
    let mut starts = [1 << 40, 1 << 50];
    let create_claim = |lengths: &[u64; 2]| {
        let create_range = |index: usize| {
            starts[index] += lengths[index];
            ClaimedRange { cap: CapId(index as u64), start: starts[index] - lengths[index], length: lengths[index] }
        };
        Claim::new(
            0,
            1_800_000_000..1_800_000_060,
            (0..2).filter(|&index| lengths[index] > 0).map(create_range).collect(),
        )
    };
    let mut claims = Vec::from_iter(lengths.iter().map(create_claim));
    let checks = (first_check..).map(|byte| quorate_wire::decode_value::<VoteCheck>(&mut &[byte; 8][..]).unwrap());
    Claim::share_number(&mut claims, checks.clone());
    checks.zip(claims).map(|(check, claim)| (IntentKey([1; 16]), check, claim)).collect()
}

#[test]
fn claims_of_a_batch_take_31_bytes_per_member_and_keep_their_ranges_after_a_split() {
    let encode_members = |members| {
        let batch = BatchMessage::Claims { kind: IntentKind::Ordinary, deadline_ms: 0, is_issuer: true, members };
        let frame = Frame::Message(Message::Batch(batch));
        let bytes = encode_frame(&frame);
        assert_eq!(decode_frame(&mut &bytes[..], 5), Ok(frame));
        bytes.len()
    };
    let [short, long] =
        [1, 32].map(|member_count| encode_members(create_batch_claims(&vec![[5_000; 2]; member_count], 0)));
    assert_eq!(long - short, 31 * 31);
    encode_members(create_batch_claims(&[[5, 0], [7, 1], [0, 2], [1, 1], [3, 0]], 0).into_iter().step_by(2).collect());
}

#[test]
fn number_of_a_batch_differs_if_any_member_gets_other_units() {
    let compute_number = |lengths: [u64; 2], first_check| {
        create_batch_claims(&lengths.map(|length| [length, 0]), first_check)[0].2.number
    };
    let numbers =
        [([1, 2], 0), ([2, 1], 0), ([1, 2], 1)].map(|(lengths, first_check)| compute_number(lengths, first_check));
    assert_eq!(std::collections::BTreeSet::from(numbers).len(), 3);
}

#[test]
fn every_step_of_a_refusal_expands_to_the_message_that_it_abbreviates() {
    let mut step_count = 0;
    for message in
        list_frames().into_iter().filter_map(|frame| if let Frame::Message(inner) = frame { Some(inner) } else { None })
    {
        let Some((step, terms, request)) = RefusalStep::split_message(&message) else { continue };
        let (IntentTerms { key, kind, deadline_ms }, step) = (terms, Box::new(step));
        let batch =
            BatchMessage::RefusalSteps { kind, deadline_ms, step, members: vec![(key, request.unwrap_or_default())] };
        assert_eq!(batch.expand_message(0), message);
        let frame = Frame::Message(Message::Batch(batch));
        assert_eq!(decode_frame(&mut &encode_frame(&frame)[..], 5), Ok(frame));
        step_count += 1;
    }
    assert!(step_count >= 2, "step_count={step_count}");
}
