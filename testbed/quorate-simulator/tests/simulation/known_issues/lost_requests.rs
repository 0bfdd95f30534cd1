//! Outcomes that lack their request although an intact disk has it. Each test first runs its schedule without the trigger.

use quorate_simulator::{FaultId, FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, OutcomeStatus, RefusalReason, RequestFlags, TokenId};

use crate::collisions::start_global_world;
use crate::fixture::*;

/// Kills `dead`, and gives A and C equal requests with different tokens. Their window ends before a second round of votes.
fn land_split_votes(dead: &[ExecutorIndex]) -> (World, FaultId) {
    let mut world = start_global_world();
    world.run_for(5 * SECOND);
    let outage = kill_executors(&mut world, dead);
    world.run_for(4 * SECOND);
    for (ingress, name) in [(A, "first"), (C, "second")] {
        let token = Some(TokenId::from_name(name));
        world.fire_trigger(&Trigger { token, region_index: ingress / 2, window_ms: 70, ..create_trigger(ingress) });
    }
    assert!(world.wait_until(SECOND, |world| count_landings(world) == 1), "dead={dead:?}");
    world.run_for(2 * SECOND);
    (world, outage)
}

#[test]
#[should_panic(expected = "the landing stays provisional: dead=[4]")]
fn known_issue_landing_with_split_votes_stays_provisional_while_an_executor_is_down() {
    for dead in [&[][..], &[E]] {
        let (mut world, _) = land_split_votes(dead);
        world.run_for(45 * SECOND);
        assert!(!world.list_outcomes(A)[0].is_provisional, "the landing stays provisional: dead={dead:?}");
    }
}

#[test]
#[should_panic(expected = "the final landing has no token: dead=[4]")]
fn known_issue_landing_with_split_votes_has_no_token_after_a_restart() {
    for dead in [&[][..], &[E]] {
        let (mut world, _) = land_split_votes(dead);
        finish_run(&mut world);
        assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(A)[0].is_provisional));
        assert!(world.list_outcomes(A)[0].details.token.is_some(), "the final landing has no token: dead={dead:?}");
    }
}

/// C and D keep both requests and their votes, and never restart.
#[test]
#[should_panic(expected = "the landing has lost its request: kind=Wipe")]
fn known_issue_one_lost_disk_beside_two_crashes_marks_a_request_as_lost() {
    for kind in [FaultKind::Kill, FaultKind::Wipe] {
        let (mut world, _) = land_split_votes(&[B, E]);
        world.apply_fault(kind.with_targets([A]));
        finish_run(&mut world);
        assert!(world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(C)[0].is_provisional));
        assert!(!world.list_outcomes(C)[0].has_lost_request(), "the landing has lost its request: kind={kind:?}");
    }
}

/// C has the request, and is no member when the partition ends.
#[test]
#[should_panic(expected = "a refusal has no token: reader=3")]
fn known_issue_read_at_another_executor_removes_the_token_of_a_refusal() {
    for reader in [C, D] {
        let mut world = start_global_world();
        let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[A, B, D, E]) }.with_targets([C]));
        world.run_for(500 * MS);
        let token = Some(TokenId::from_name("bot"));
        let create_call = |intent_number, index| Trigger { intent_number, region_index: 1, ..create_trigger(index) };
        for intent_number in 0..20 {
            world.fire_trigger(&Trigger { token, is_abandoned: true, ..create_call(intent_number, C) });
        }
        refuse_intent(&mut world, A, 100);
        assert!(!get_members(&world, A).contains(C));
        world.undo_fault(partition);
        for poll_index in 0..400 {
            world.fire_trigger(&Trigger { is_query: true, ..create_call(poll_index % 20, reader) });
            world.run_for(2 * MS);
        }
        world.run_for(TIMEOUT_US);
        let outcomes = world.list_outcomes(A);
        assert_eq!(outcomes.len(), 21);
        let token_count = outcomes.iter().filter(|outcome| outcome.details.token == token).count();
        assert_eq!(token_count, 20, "a refusal has no token: reader={reader}");
    }
}

#[test]
#[should_panic(expected = "a settlement has lost its request: has_crash=true")]
fn known_issue_crash_removes_the_token_and_the_reason_of_pending_settlements() {
    const SETTLEMENT_COUNT: u64 = 3_000;
    for has_crash in [false, true] {
        let mut world = start_global_world();
        let token = Some(TokenId::from_name("bot"));
        // The longer round trips reduce the rate of terminations, so most settlements wait in their queue.
        let delay = world.apply_fault(FaultKind::Delay { delay_us: 20 * MS, jitter_us: 0 }.with_targets(ALL));
        world.run_for(SECOND);
        let calls = Vec::from_iter((0..SETTLEMENT_COUNT).map(|intent_number| {
            world.fire_trigger(&Trigger {
                intent_number,
                token,
                settles: true,
                is_abandoned: true,
                ..create_trigger(A)
            })
        }));
        let is_answered =
            |world: &World| calls.iter().all(|call| world.get_history().intents[&call.key].iter_answers().count() > 0);
        assert!(world.wait_until(5 * SECOND, is_answered));
        if has_crash {
            restart_executor(&mut world, A, FaultKind::Kill);
        }
        world.undo_fault(delay);
        world.await_quiescence().unwrap();
        let outcomes = world.list_outcomes(A);
        assert_eq!(outcomes.len(), calls.len());
        let status = OutcomeStatus::Refused { reason: RefusalReason::NotStarted };
        let lost_count = outcomes.iter().filter(|row| (row.status, row.details.token) != (status, token)).count();
        assert_eq!(lost_count, 0, "a settlement has lost its request: has_crash={has_crash}");
    }
}

#[test]
#[should_panic(expected = "the accepted intent has no outcome: retention_slots=Some(25)")]
fn known_issue_accepted_intent_has_no_outcome_after_an_outage_past_the_retention() {
    for retention_slots in [None, Some(25)] {
        let mut world = start_world(Settings { retention_slots, has_retention_grace: true, ..create_settings() });
        let outage = kill_executors(&mut world, &[C, D, E]);
        let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
        world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
        world.run_for(25 * SECOND);
        assert!(find_voters(&world).contains(A));
        world.undo_fault(outage);
        world.run_for(TIMEOUT_US);
        let has_refusal = !get_intent(&world).stored_refusals.is_empty();
        assert!(has_refusal, "the accepted intent has no outcome: retention_slots={retention_slots:?}");
    }
}
