//! Fixed encodings. A change to `golden_vectors.txt` needs a new format version.

use std::num::{NonZeroU32, NonZeroU64};

use quorate_rules::{
    Epoch, EpochKnowledge, EpochRecord, FeePayerReport, Incarnation, Incarnations, IntentKind, MemberState, Proposal,
    Record, RefusalState, RefusalValue, RefusedRequest, ViewId,
};
use quorate_types::{
    ActionHash, BlockTime, CapId, Charge, Execution, ExecutionError, ExecutorSet, FeePayerId, IntentKey, Outcome,
    OutcomeDetails, OutcomeFilter, OutcomeStatus, Priority, RefusalReason, Request, RequestFlags, RequestMetadata,
    Signature, TokenId,
};
use quorate_wire::{
    AccountId, AccountPage, BatchMessage, CatchUpReply, CatchUpRequest, Claim, ClaimedRange, CloseQuery, Coverage,
    EpochStatus, Frame, HeaderCodec, Heartbeat, HeartbeatExtension, IntentTerms, LandedSum, LandingReport, LogRecord,
    Message, PersistentState, Phase, PinReport, RefusalStep, RequestSummary, Reservation, Selection, SharedValue,
    SpendingLoss, SpendingRecord, SpendingReport, SpentUnits, StopHistory, StopStatus, StorePosition, SumPosition,
    TransferReply, TransferRequest, VoteCheck, decode_frame, encode_value,
};

use crate::packet::record_dictionary_exchange;
use crate::strategies::{create_version, create_vote};

const KEY: IntentKey = IntentKey(*b"0123456789abcdef");
const DEADLINE_MS: u64 = 1_800_000_000_300;
const TERMS: IntentTerms = IntentTerms { key: KEY, kind: IntentKind::SlotBound(300), deadline_ms: DEADLINE_MS };
const INCARNATION: Incarnation = Incarnation { slot: 300, counter: 2, nonce: 3 };
const INCARNATIONS: Incarnations = Incarnations([INCARNATION; 7]);
const STORE_POSITION: StorePosition = StorePosition { incarnation: INCARNATION, outcome_count: 5 };

const EPOCH: Epoch = Epoch {
    record: EpochRecord { number: 4, removed: ExecutorSet(1), join_numbers: [3; 7], incarnations: INCARNATIONS },
    block: BlockTime { slot: 297, time_ms: DEADLINE_MS },
};
const EPOCHS: EpochKnowledge = EpochKnowledge { current: EPOCH, candidate: Some(EPOCH) };

fn create_block(slot: u64) -> BlockTime {
    BlockTime { slot, time_ms: DEADLINE_MS + slot }
}

fn create_stop_history() -> StopHistory {
    let mut stops = StopHistory::default();
    stops.set_stop(1, 28);
    stops.revoke_known_stops(2);
    stops
}

fn create_outcome() -> Outcome {
    Outcome {
        key: KEY,
        status: OutcomeStatus::Submitted { signature: Signature([0xab; 64]) },
        slot: 301,
        is_migrated: false,
        pinned_slot: Some(300),
        action_hash: Some(ActionHash(6)),
        voters: ExecutorSet(0b1011),
        is_slot_bound: true,
        details: OutcomeDetails {
            time_ms: NonZeroU64::new(DEADLINE_MS),
            token: Some(TokenId(NonZeroU32::MIN)),
            fee_payer: Some(FeePayerId(NonZeroU32::MAX)),
            execution: Execution {
                error: Some(ExecutionError::UNKNOWN),
                fee_lamports: Some(5_000),
                solana_slot: Some(1_301),
            },
            metadata: RequestMetadata::new("id", Some("label"), Some("rebalance")),
            charge: Some(Default::default()),
            vote: None,
            unknown_voters: ExecutorSet::EMPTY,
            has_rival: false,
            earlier_voters: ExecutorSet::EMPTY,
        },
        is_provisional: false,
    }
}

fn create_request() -> Request {
    let flags = RequestFlags { is_slot_bound: true, is_dry_run: false, priority: Priority::Normal };
    Request {
        key: KEY,
        pinned_slot: 300,
        deadline_ms: DEADLINE_MS,
        flags,
        metadata: create_outcome().details.metadata,
        token: create_outcome().details.token,
        body: b"\0body"[..].into(),
    }
}

fn create_record() -> Record {
    Record::default().with_ballot(1, create_vote(2, &[4])).with_close(RefusalReason::QuorumTimeout)
}

fn create_proposal() -> Proposal {
    let Request { pinned_slot, token, metadata, .. } = create_request();
    let value = RefusalValue {
        reason: RefusalReason::Collision,
        block: BlockTime { slot: 299, time_ms: DEADLINE_MS },
        request: RefusedRequest { pinned_slot: Some(pinned_slot), token, metadata },
    };
    Proposal { view: ViewId::new(3, ExecutorSet(0b111), &INCARNATIONS), value }
}

fn create_summary() -> RequestSummary {
    RequestSummary {
        token: create_outcome().details.token,
        pinned_slot: 300,
        action_hash: ActionHash(6),
        signature_head: create_outcome().get_signature().map(Into::into),
        charge: Charge { period_start_s: 18, amounts: [(CapId(0), 5_000), (CapId(1), 19)][..].into() },
        metadata: Default::default(),
        vote: create_record().find_last_vote(2).map(|(_, vote)| vote),
    }
}

fn create_claim() -> Claim {
    Claim::new(1, 18..27, [ClaimedRange { cap: CapId(1), start: 20, length: 19 }][..].into())
}

fn create_spent_units() -> SpentUnits {
    let account = AccountId { period_start_s: 18, cap: CapId(1) };
    SpentUnits { account, period_end_s: 24, expiry_slot: 308, ranges: [3..5, 20..39].into_iter().collect() }
}

/// Returns one frame of each kind.
pub fn list_frames() -> Vec<Frame> {
    let (key, prefix, check) = (KEY, KEY.to_prefix(), VoteCheck::new(&create_version(1)));
    let (author, record) = (Some((3, INCARNATION)), Box::new(create_record()));
    let number = create_claim().number;
    let messages = [
        Message::Request { request: create_request(), is_ingress: true },
        Message::CompactVote {
            prefix,
            check,
            round: 1,
            follows_skips: true,
            excluded: ExecutorSet(0b100),
            claim: Some(number),
        },
        Message::CompactOutcome {
            prefix,
            check,
            report: LandingReport {
                request_tag: create_version(1).request_hash.into(),
                slot_offset: 1,
                time_ms: DEADLINE_MS,
                has_charge: false,
                voters: ExecutorSet(0b111),
            },
        },
        Message::OutcomeAcknowledgement { head: key.into() },
        Message::Record { terms: TERMS, author, record, claims: vec![(check, create_claim().number)] },
        Message::Outcome { outcome: Box::new(create_outcome()), is_synced: true, is_ingress: false },
        Message::Query { key, needs_records: true, is_ingress: false, query_id: 7 },
        Message::PrefixQuery { prefix },
        Message::NoRecord { key, query_id: 7, retention_watermark: 5 },
        Message::Close {
            terms: TERMS,
            round_count: 2,
            close: create_record().close.unwrap(),
            followed_slot: 6,
            member_state: Some(Box::new((create_proposal().view, MemberState::Draft(create_proposal().value)))),
            query: Some(Box::new(CloseQuery { is_proven: true, request: create_proposal().value.request })),
        },
        Message::Proposal { terms: TERMS, proposal: Box::new(create_proposal()) },
        Message::AcknowledgementRequest { key },
        Message::SendNotice { prefix },
        Message::Claim { terms: TERMS, check, claim: create_claim().into(), is_issuer: true },
        Message::NoClaim { terms: TERMS, is_scarce: true },
        Message::Reservations { key, author, claims: vec![(check, number)] },
        Message::Batch(BatchMessage::RefusalSteps {
            kind: TERMS.kind,
            deadline_ms: TERMS.deadline_ms,
            step: Box::new(RefusalStep::Proposal {
                view: create_proposal().view,
                value: SharedValue { reason: create_proposal().value.reason, block: create_proposal().value.block },
            }),
            members: vec![(key, create_proposal().value.request)],
        }),
        Message::Batch(BatchMessage::Queries {
            needs_records: true,
            is_ingress: false,
            query_id: 5,
            members: vec![key],
        }),
        Message::Batch(BatchMessage::Records {
            kind: TERMS.kind,
            deadline_ms: TERMS.deadline_ms,
            author,
            record: Box::new(create_record()),
            claim: Some(number),
            members: vec![(key, create_version(1))],
        }),
        Message::Batch(BatchMessage::Reservations { author, claim: number, members: vec![(key, check)] }),
        Message::SpentClaim { key, check, number },
    ];
    let mut heartbeat = Heartbeat {
        phase: Phase::Active,
        newest_slot: 300,
        backlog_us: 8,
        can_submit: true,
        silent: ExecutorSet(0b10),
        stopped: ExecutorSet(4),
        epoch: EpochStatus { number: 9, is_synced: true, followed_slot: 298, final_slot: 299 },
        ledger_id: 23,
        extension: Some(HeartbeatExtension {
            stop: Some(StopStatus { id: 26, expiry_slot: Some(308) }),
            candidate_digest: Some(27),
            proposal: Some(ExecutorSet(1)),
            endorsement: Some(29),
            is_forced: true,
            retention_watermark: 28,
            pin_report: Some(PinReport { last_slot: 297, answer_delay_ms: 30 }),
            build_wait_ms: 31,
        }),
        ..Heartbeat::default()
    };
    (heartbeat.clock.sent_us, heartbeat.clock.wall_offset_us, heartbeat.clock.echo) = (12, -13, Some((14, 15)));
    let report = FeePayerReport { sent_us: 16, watched: vec![([17; 32], true)], unconfirmed: vec![ExecutorSet(2)] };
    let page = AccountPage {
        window: 0..50,
        spent: create_spent_units(),
        reserved: [5..6, 40..42].into_iter().collect(),
        is_checked: true,
        held_for: ExecutorSet(0b10),
        sum: Some(LandedSum { slot: 299, amount: 2 }),
    };
    let spending = SpendingReport {
        verified_slot: 299,
        min_period_start_s: 17,
        loss: SpendingLoss::OwnDisk,
        rounds: [7; 7],
        pages: vec![page],
    };
    messages
        .into_iter()
        .map(Frame::Message)
        .chain([
            Frame::Heartbeat(heartbeat.into()),
            Frame::Epochs(EPOCHS.into()),
            Frame::FeePayers(report),
            Frame::Spending(spending),
        ])
        .collect()
}

fn list_log_records() -> Vec<LogRecord> {
    let progress = PersistentState {
        incarnations: INCARNATIONS,
        chosen_incarnation: INCARNATION,
        final_block: create_block(300),
        coverage: Coverage {
            positions: [quorate_wire::StorePosition { incarnation: INCARNATIONS.0[0], outcome_count: 5 }; 7],
            followed: create_block(299),
            verified: create_block(298),
            checkpoint: create_block(297),
        },
        outcome_count: 16,
        retention_watermark: 17,
        ..PersistentState::from_init()
    };
    let (check, signature_head) = (VoteCheck::new(&create_version(1)), create_summary().signature_head.unwrap());
    let sums = vec![(create_spent_units().account, Some(LandedSum { slot: 299, amount: 2 }))];
    vec![
        LogRecord::Intent {
            terms: TERMS,
            record: create_record(),
            requests: [create_summary()].into(),
            reservations: [Reservation { check, signature_head, expiry_slot: 308, claim: create_claim() }].into(),
            refusal: Some(Box::new(RefusalState {
                earliest_block: BlockTime { slot: 298, time_ms: DEADLINE_MS },
                request: RefusedRequest::default(),
                accepted: Some(create_proposal()),
            })),
        },
        LogRecord::Outcome(create_outcome()),
        LogRecord::Outcome(Outcome {
            status: OutcomeStatus::Refused { reason: RefusalReason::StalePin },
            ..create_outcome()
        }),
        LogRecord::PersistentState(Box::new(progress)),
        LogRecord::Spending(SpendingRecord::Spent(vec![create_spent_units()])),
        LogRecord::Spending(SpendingRecord::Sums(SumPosition { slot: 299, gap_time_s: 16 }, sums)),
        LogRecord::Spending(SpendingRecord::MinPeriod(17)),
    ]
}

fn collect_bytes(encode: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode(&mut bytes);
    bytes
}

pub fn encode_frame(frame: &Frame) -> Vec<u8> {
    collect_bytes(|bytes| frame.encode(bytes))
}

/// The vectors are those of release 0.5.0, which reads these bytes during a rolling upgrade and after a rollback.
#[test]
fn encodings_match_the_golden_vectors() {
    let mut encodings = Vec::new();
    for frame in list_frames() {
        let bytes = encode_frame(&frame);
        assert_eq!(decode_frame(&mut &bytes[..], 5), Ok(frame));
        encodings.push(("frame", bytes));
    }
    let progress = PersistentState { epochs: EPOCHS, stops: create_stop_history(), ..PersistentState::default() };
    for record in list_log_records().into_iter().chain([LogRecord::PersistentState(Box::new(progress))]) {
        let bytes = collect_bytes(|bytes| record.encode(quorate_wire::ClusterVersion(8), bytes));
        assert_eq!(LogRecord::decode(&bytes), Ok(record));
        encodings.push(("log_record", bytes));
    }
    let mut codec = HeaderCodec::new(&INCARNATIONS);
    let full_header = collect_bytes(|bytes| codec.encode_header(1, bytes));
    codec.decode_header(1, &mut &full_header[..]).unwrap();
    let request = TransferRequest {
        sender: CatchUpRequest { incarnations: INCARNATIONS, epochs: EPOCHS },
        selection: Selection::State {
            filter: OutcomeFilter::default(),
            verified_slot: 7,
            position: STORE_POSITION,
            is_supplier: true,
        },
        retention_watermark: 3,
    };
    let status = CatchUpReply {
        document: quorate_rules::DocumentId { version: 300, hash: [9; 8] },
        incarnations: INCARNATIONS,
        phase: Phase::Recovering,
        epochs: EPOCHS,
        transferred_epoch: Some(4),
        followed: create_block(299),
        verified: create_block(298),
        retention_watermark: 17,
        doubtful_blocks: Some([290, 291].map(create_block)),
        stops: create_stop_history(),
    };
    let reply = TransferReply {
        status,
        settled_hashes: vec![18],
        is_witness: true,
        first_witnessed_pin: 19,
        start_watermark: 20,
        has_equal_digest: true,
    };
    let (request_hash, action_hash) = create_request().compute_hashes();
    encodings.extend([
        ("full_header", full_header),
        ("hash_header", collect_bytes(|bytes| codec.encode_header(1, bytes))),
        ("catch_up_request", collect_bytes(|bytes| encode_value(&request, bytes))),
        ("catch_up_reply", collect_bytes(|bytes| encode_value(&reply, bytes))),
        ("request_hash", request_hash.0.to_le_bytes().to_vec()),
        ("action_hash", action_hash.0.to_le_bytes().to_vec()),
    ]);
    encodings.extend(record_dictionary_exchange().into_iter().map(|packet| ("packet", packet)));
    let text: String = encodings.iter().map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes))).collect();
    assert!(text.lines().eq(include_str!("golden_vectors.txt").lines()), "the encodings are now:\n{text}");
}

#[test]
fn intent_key_is_the_start_of_the_sha_256() {
    // The "abc" vector of FIPS 180.
    assert_eq!(IntentKey::from_intent_id("abc").to_string(), "ba7816bf8f01cfea414140de5dae2223");
}
