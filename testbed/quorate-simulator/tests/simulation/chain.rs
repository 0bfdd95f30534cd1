//! The guarantees hold on a chain with skipped slots, forks, delayed finality and failures, and its checks can fail.

use std::num::NonZeroU8;

use quorate_simulator::checkers::{Guarantee, check_history};
use quorate_simulator::{
    ChainSettings, FaultKind, MS, RunReport, SHORT_LIFETIME_PRICE, Scenario, Settings, Trigger, World,
};
use quorate_types::{Answer, OutcomeStatus, RefusalReason};

use crate::fixture::*;

const CHAIN: ChainSettings = ChainSettings {
    skip_fraction: 0.3,
    fork_fraction: 0.7,
    finality_block_count: 10,
    queued_fraction: 0.5,
    failure_fraction: 0.3,
    awaits_finality: true,
};
const LIFETIME_SLOTS: u64 = 4;

/// Starts a cluster with Solana's slot length and lifetime, on a chain that fails some transactions and loses none.
fn start_solana_world(finality_block_count: u64) -> World {
    let chain =
        ChainSettings { failure_fraction: CHAIN.failure_fraction, ..create_reliable_chain(finality_block_count) };
    start_world(Settings { chain: Some(chain), slot_us: 200 * MS, lifetime_slots: 32, ..create_settings() })
}

fn run_chain(chain: ChainSettings) -> RunReport {
    let settings =
        Settings { chain: Some(chain), slot_us: 50 * MS, lifetime_slots: LIFETIME_SLOTS, ..create_settings() };
    let mut scenario = Scenario::new(settings);
    (0..300).for_each(|number| scenario.add_trigger(number * 17 * MS, Trigger::new(number, 0)));
    // These windows end before a dropped copy is sent again.
    for number in 300..600 {
        scenario.add_trigger((number - 300) * 17 * MS, Trigger { window_ms: 100, ..Trigger::new(number, 0) });
    }
    scenario.run()
}

#[test]
fn answers_are_true_in_every_case_that_a_chain_produces() {
    let RunReport { violations, history, .. } = run_chain(CHAIN);
    assert_eq!(violations, []);
    let (landings, abandoned) = (&history.ledger.landings, &history.ledger.abandoned);
    let find_landing = |key| history.iter_landings(key).next();
    let cases = [
        ("a failure", landings.iter().any(|landing| landing.execution.error.is_some())),
        (
            "the last valid block",
            landings.iter().any(|landing| landing.slot == landing.transaction.pinned_slot + LIFETIME_SLOTS),
        ),
        (
            "an abandoned execution that never lands",
            abandoned.iter().any(|lost| find_landing(lost.transaction.key).is_none()),
        ),
        (
            "an abandoned execution that lands with another result",
            abandoned.iter().any(|lost| {
                find_landing(lost.transaction.key)
                    .is_some_and(|landing| landing.execution.error != lost.execution.error)
            }),
        ),
    ];
    for (description, has_occurred) in cases {
        assert!(has_occurred, "the run lacks {description}");
    }
}

#[test]
fn copy_that_the_connection_did_not_take_is_sent_again() {
    let reliable = ChainSettings { skip_fraction: 0.0, queued_fraction: 0.0, ..CHAIN };
    for chain in [None, Some(reliable)] {
        let mut world = start_world(Settings { chain, ..create_settings() });
        let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
        let call = world.fire_trigger(&Trigger { window_ms: 500, ..create_trigger(A) });
        world.run_for(150 * MS);
        assert!(get_intent(&world).certified_us.is_some() && get_intent(&world).sends.is_empty());
        world.undo_fault(failure);
        assert!(await_outcome(&mut world, call).get_signature().is_some(), "chain={chain:?}");
        finish_run(&mut world);
    }
}

#[test]
fn outcome_from_a_block_that_is_not_final_is_reported() {
    let violations = run_chain(ChainSettings { awaits_finality: false, ..CHAIN }).violations;
    assert!(
        violations.iter().any(|violation| violation.guarantee == Guarantee::TrueAnswers),
        "violations={violations:?}"
    );
    // Without a finality delay no answer is early, so only those from abandoned blocks are false.
    let violations = run_chain(ChainSettings { awaits_finality: false, finality_block_count: 0, ..CHAIN }).violations;
    assert!(
        violations.iter().any(|violation| violation.guarantee == Guarantee::TrueAnswers),
        "violations={violations:?}"
    );
}

#[test]
fn failure_that_is_answered_as_a_success_is_reported() {
    let mut history = run_chain(CHAIN).history;
    let failed = history.ledger.landings.iter().find(|landing| landing.execution.error.is_some()).unwrap();
    let calls = &mut history.intents.get_mut(&failed.transaction.key).unwrap().calls;
    let Answer::Final { outcome, .. } = &mut calls[0].answers.last_mut().unwrap().answer else {
        panic!("no final answer")
    };
    outcome.details.execution.error = None;
    let guarantees: Vec<_> = check_history(&history).iter().map(|violation| violation.guarantee).collect();
    assert_eq!(guarantees, [Guarantee::TrueAnswers]);
}

/// See `bug-forks-refuse-intents.md`.
#[test]
#[should_panic(expected = "a fork has cost an intent")]
fn known_issue_intent_is_refused_if_its_window_ends_during_a_fork() {
    let chain = ChainSettings { skip_fraction: 1.0, fork_fraction: 1.0, queued_fraction: 0.0, ..CHAIN };
    let history = run_chain(chain).history;
    let mut abandoned = history.ledger.abandoned.iter();
    assert!(abandoned.all(|lost| history.iter_landings(lost.transaction.key).count() > 0), "a fork has cost an intent");
}

#[test]
fn short_lifetime_shortens_the_wait_for_a_refusal() {
    let [full_slot_count, short_slot_count] = [0, SHORT_LIFETIME_PRICE].map(|price| {
        let mut world = start_solana_world(0);
        let fault = world
            .apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets(ALL));
        let call = world.fire_trigger(&Trigger { compute_unit_price: NonZeroU8::new(price), ..create_trigger(A) });
        let outcome = await_outcome(&mut world, call);
        assert_eq!(outcome.status, OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout });
        world.undo_fault(fault);
        finish_run(&mut world);
        outcome.slot - outcome.pinned_slot.unwrap()
    });
    assert!(
        (32..36).contains(&full_slot_count) && (16..20).contains(&short_slot_count),
        "{full_slot_count}, {short_slot_count}"
    );
}

#[test]
fn takeover_after_a_failed_ingress_waits_only_for_the_short_lifetime() {
    let chain = ChainSettings {
        skip_fraction: 0.0,
        fork_fraction: 0.0,
        finality_block_count: 0,
        queued_fraction: 0.0,
        ..CHAIN
    };
    let mut world =
        start_world(Settings { chain: Some(chain), slot_us: 200 * MS, lifetime_slots: 64, ..create_settings() });
    let loss =
        world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 1.0, receipt_fraction: 0.0 }.with_targets(ALL));
    let price = NonZeroU8::new(SHORT_LIFETIME_PRICE);
    world.fire_trigger(&Trigger { compute_unit_price: price, ..create_trigger(A) });
    world.run_for(400 * MS);
    world.undo_fault(loss);
    let kill = world.apply_fault(FaultKind::Kill.with_targets([A]));
    // The request's lifetime is 32 slots.
    world.run_for(40 * 200 * MS);
    let statuses = Vec::from_iter(world.list_outcomes(B).iter().map(|outcome| outcome.status));
    assert_eq!(statuses.first(), Some(&OutcomeStatus::Refused { reason: RefusalReason::LedgerTimeout }));
    world.undo_fault(kill);
    finish_run(&mut world);
}

#[test]
fn ingress_whose_node_omits_a_landing_answers_before_the_expiry() {
    let mut world = start_solana_world(0);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(600 * MS);
    assert!(world.get_result(call).is_some(), "no answer within three slots");
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn executor_without_its_node_turns_clients_to_its_peers() {
    let mut world = start_solana_world(CHAIN.finality_block_count);
    let fault = world.apply_fault(FaultKind::LedgerPartition.with_targets([A]));
    world.run_for(1_500 * MS);
    assert_eq!(ALL.map(|index| world.find_node_state(index).unwrap().is_slow), [true, false, false, false, false]);
    world.undo_fault(fault);
    world.run_for(1_500 * MS);
    assert!(!world.find_node_state(A).unwrap().is_slow);
    finish_run(&mut world);
}
