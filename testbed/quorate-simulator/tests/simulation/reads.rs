//! Every caller of a healthy quorum gets its answer, and no other caller gets a final one.

use std::sync::Arc;

use quorate_simulator::{FaultKind, MS, Pin, SECOND, Trigger};
use quorate_types::{
    ActionHash, Answer, ExecutorSet, Outcome, OutcomeStatus, PendingReason, Priority, RefusalReason, RequestFlags,
    Signature,
};
use quorate_voting::Shard;
use quorate_wire::{Lookup, Message, Reply, View};

use crate::fixture::*;
use crate::lost_skip::StubNode;

const DRY_RUN: RequestFlags = RequestFlags { is_slot_bound: false, is_dry_run: true, priority: Priority::Normal };
const PARTITION: FaultKind = FaultKind::Partition { is_one_way: false };

fn create_landing(action_hash: Option<ActionHash>) -> Outcome {
    Outcome {
        key: get_key(),
        status: OutcomeStatus::Submitted { signature: Signature([1; 64]) },
        slot: 1,
        is_migrated: false,
        pinned_slot: None,
        action_hash,
        voters: action_hash.map_or(ExecutorSet::EMPTY, |_| to_set(&[B, C, D])),
        is_slot_bound: false,
        details: Default::default(),
        is_provisional: action_hash.is_none(),
    }
}

/// Returns the active shard of A, whose store has `stored`. A waiter is a number.
fn create_shard(stored: Option<Outcome>) -> Shard<u64, StubNode> {
    let node = StubNode { lookup: stored.map(Lookup::Found), ..StubNode::default() };
    let mut shard = Shard::new(Arc::new(create_settings().create_cluster(A)), Arc::new(node));
    shard.set_view(View { fence_end_us: u64::MAX, ..View::default() });
    shard.activate();
    shard
}

fn acknowledge_outcome(shard: &mut Shard<u64, StubNode>) {
    for peer in [B, C, D, E] {
        shard.handle_message(peer, Message::OutcomeAcknowledgement { head: get_key().into() });
    }
    shard.advance_state();
}

fn list_answers<Q>(shard: &Shard<u64, Q>) -> Vec<(u64, Answer)> {
    let to_answer = |(waiter, reply): &(u64, Reply)| match reply.to_owned() {
        Reply::Answer(answer) => (*waiter, answer),
        reply => panic!("reply={reply:?}, expected an answer"),
    };
    shard.answers.iter().map(to_answer).collect()
}

#[test]
fn second_read_without_a_wait_gets_the_outcome_only_if_a_quorum_has_acknowledged_it() {
    let (outcome, pending) = (create_landing(Some(ActionHash(1))), Answer::Pending(PendingReason::InProgress));
    for (is_acknowledged, expected) in
        [(true, Answer::Final { outcome: outcome.clone(), is_conflict: false }), (false, pending.clone())]
    {
        let mut shard = create_shard(Some(outcome.clone()));
        shard.handle_client_query(get_key(), None, 0, 0);
        shard.advance_state();
        if is_acknowledged {
            acknowledge_outcome(&mut shard);
        }
        shard.set_time(SECOND);
        shard.advance_state();
        assert!(!shard.has_intent(get_key()));
        shard.handle_client_query(get_key(), None, 1, 0);
        shard.advance_state();
        assert_eq!(list_answers(&shard), [(0, pending.clone()), (1, expected)]);
    }
}

#[test]
fn read_that_no_peer_answers_promises_no_outcome() {
    let mut shard = create_shard(None);
    shard.handle_client_query(get_key(), None, 0, 0);
    shard.advance_state();
    assert_eq!(list_answers(&shard), [(0, Answer::Pending(PendingReason::Unrecorded { has_quorum: true }))]);
}

#[test]
fn confirmed_outcome_without_an_action_gets_it_from_a_peer_later() {
    let (bare, complete) = (create_landing(None), create_landing(Some(ActionHash(1))));
    let mut shard = create_shard(Some(bare.clone()));
    for waiter in 0..4 {
        shard.handle_client_query(get_key(), None, waiter, 0);
        shard.advance_state();
        match waiter {
            0 => acknowledge_outcome(&mut shard),
            2 => {
                let is_asked = |(_, message, _): &(_, Message, _)| matches!(message, Message::Outcome { .. });
                assert!(shard.effects.messages.iter().any(is_asked));
                let outcome = Box::new(complete.clone());
                shard.handle_message(B, Message::Outcome { outcome, is_synced: true, is_ingress: false });
            }
            _ => {}
        }
        shard.effects.messages.clear();
        shard.set_time((waiter + 1) * SECOND);
        shard.advance_state();
        assert!(!shard.has_intent(get_key()));
    }
    let expected = [bare.clone(), bare, complete.clone()].map(|outcome| Answer::Final { outcome, is_conflict: false });
    assert_eq!(list_answers(&shard)[1..].iter().map(|answer| answer.1.clone()).collect::<Vec<_>>(), expected);
}

#[test]
fn denial_answers_the_reads_before_its_query_and_no_later_one() {
    let mut shard = create_shard(None);
    // The ids of the queries wrap around.
    let times_us = [(1 << 32) - 10, (1 << 32) + 10, (1 << 32) + 20];
    for (waiter, now_us) in (0..).zip(times_us) {
        shard.set_time(now_us);
        shard.handle_client_query(get_key(), None, waiter, SECOND);
        shard.advance_state();
    }
    for (peer, query_id) in [(B, 10), (C, 20), (D, 30)] {
        shard.handle_message(peer, Message::NoRecord { key: get_key(), query_id, retention_watermark: 0 });
    }
    shard.advance_state();
    shard.answers.sort_by_key(|answer| answer.0);
    assert_eq!(list_answers(&shard), [(0, Answer::Unknown), (1, Answer::Unknown)]);
}

#[test]
fn landing_without_an_action_is_answered_once_a_peer_names_it_although_all_have_acknowledged() {
    let mut shard = create_shard(Some(create_landing(None)));
    shard.handle_client_query(get_key(), None, 0, SECOND);
    acknowledge_outcome(&mut shard);
    assert_eq!(list_answers(&shard), []);
    assert!(matches!(shard.effects.messages[..], [(_, Message::Outcome { is_ingress: true, .. }, _)]));
    let outcome = create_landing(Some(ActionHash(1)));
    shard
        .handle_message(B, Message::Outcome { outcome: Box::new(outcome.clone()), is_synced: true, is_ingress: false });
    shard.advance_state();
    assert_eq!(list_answers(&shard), [(0, Answer::Final { outcome: outcome.clone(), is_conflict: false })]);
}

#[test]
fn intent_that_nobody_could_build_is_refused_although_its_ingress_has_crashed() {
    let mut world = start_world(create_settings());
    world.fire_trigger(&Trigger { pin: Pin::Default(3), is_abandoned: true, ..create_trigger(A) });
    world.run_for(100 * MS);
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(world.wait_until(TIMEOUT_US, |world| ALL.iter().all(|&index| !world.list_outcomes(index).is_empty())));
    assert_eq!(world.list_outcomes(A)[0].status, OutcomeStatus::Refused { reason: RefusalReason::PinUnavailable });
    finish_run(&mut world);
}

#[test]
fn intent_that_waits_for_its_pinned_slot_is_refused_after_a_power_loss_of_all() {
    let mut world = start_world(create_settings());
    world.fire_trigger(&Trigger { pin: Pin::Default(3), is_abandoned: true, ..create_trigger(A) });
    world.run_for(100 * MS);
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| ALL.iter().all(|&index| !world.list_outcomes(index).is_empty())));
    finish_run(&mut world);
}

#[test]
fn intent_that_waits_for_its_pinned_slot_lands_after_a_rolling_restart() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&Trigger { pin: Pin::Default(15), window_ms: 10_000, ..create_trigger(E) });
    world.run_for(100 * MS);
    for index in [A, B, C] {
        restart_executor(&mut world, index, FaultKind::Kill);
        await_activation(&mut world, index);
        world.run_for(100 * MS);
    }
    assert!(find_voters(&world).is_empty());
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn expired_copy_does_not_cut_short_the_request_of_another_ingress() {
    let mut world = start_world(create_settings());
    drop_messages(&mut world, &ALL, &[E]);
    world.apply_fault(FaultKind::SlowDisk { delay_us: 30 * MS }.with_targets(ALL));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(10 * MS);
    world.fire_trigger(&Trigger { window_ms: 0, region_index: E, ..create_trigger(E) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

/// The ingress loses power before its first sync.
#[test]
fn request_that_expired_on_arrival_is_refused_although_its_ingress_has_crashed() {
    for (window_ms, has_power_loss) in [(0, false), (1000, true), (0, true)] {
        let mut world = start_world(create_settings());
        let slow_disk = world.apply_fault(FaultKind::SlowDisk { delay_us: SECOND }.with_targets([A]));
        world.fire_trigger(&Trigger { window_ms, is_abandoned: true, ..create_trigger(A) });
        world.run_for(100 * MS);
        if has_power_loss {
            restart_executor(&mut world, A, FaultKind::PowerLoss);
        }
        world.undo_fault(slow_disk);
        let is_recorded = world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(B).is_empty());
        assert!(is_recorded, "no outcome is recorded: window_ms={window_ms}, has_power_loss={has_power_loss}");
    }
}

#[test]
fn dry_run_is_certified_at_an_ingress_whose_feed_lags() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::FeedLag { delay_us: 3 * SECOND }.with_targets([A]));
    world.run_for(2 * SECOND);
    let call = world.fire_trigger(&Trigger { flags: DRY_RUN, ..create_trigger(A) });
    world.run_for(400 * MS);
    assert!(matches!(world.get_result(call), Some(Answer::DryRunCertified { .. })), "{:?}", world.get_result(call));
}

#[test]
fn dry_run_is_certified_although_its_votes_are_synced_long_after_its_arrival() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::SlowDisk { delay_us: 400 * MS }.with_targets(ALL));
    let call = world.fire_trigger(&Trigger { flags: DRY_RUN, window_ms: 3_000, ..create_trigger(A) });
    world.run_for(SECOND);
    assert!(matches!(world.get_result(call), Some(Answer::DryRunCertified { .. })), "{:?}", world.get_result(call));
}

#[test]
fn dry_run_at_a_minority_stays_pending() {
    let mut world = start_world(create_settings());
    world.apply_fault(PARTITION.with_targets([A]));
    let call = world.fire_trigger(&Trigger { flags: DRY_RUN, ..create_trigger(A) });
    world.run_for(2 * SECOND);
    assert_eq!(world.get_result(call), None);
    finish_run(&mut world);
}

#[test]
fn pin_from_before_a_pause_uses_up_no_id_although_its_successor_is_known() {
    let mut world = start_world(create_settings());
    let pause = world.apply_fault(FaultKind::Pause.with_targets([A]));
    world.run_for(3 * SECOND);
    world.undo_fault(pause);
    world.run_for(600 * MS);
    world.fire_trigger(&Trigger { pin: Pin::Default(-8), is_abandoned: true, ..create_trigger(A) });
    world.run_for(100 * MS);
    let call = world.fire_trigger(&create_trigger(A));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.run_for(2 * SECOND);
    let call = world.fire_trigger(&Trigger { intent_number: 1, pin: Pin::Default(-8), ..create_trigger(A) });
    assert_eq!(await_outcome(&mut world, call).status, OutcomeStatus::Refused { reason: RefusalReason::StalePin });
}

#[test]
fn ingress_without_the_ledger_uses_up_no_id_with_its_frozen_pin() {
    let outages = [FaultKind::LedgerPartition.with_targets(ALL), FaultKind::LedgerPartition.with_targets([B, C, D])];
    for fault in [PARTITION.with_targets([A]), FaultKind::Kill.with_targets([D, E])].into_iter().chain(outages) {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::LedgerPartition.with_targets([A]));
        world.apply_fault(fault);
        world.run_for(5 * SECOND);
        world.fire_trigger(&Trigger { window_ms: 3_000, is_abandoned: true, ..create_trigger(A) });
        world.run_for(100 * MS);
        finish_run(&mut world);
        world.run_for(SECOND);
        let call = world.fire_trigger(&create_trigger(A));
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "fault={fault:?}");
    }
}
