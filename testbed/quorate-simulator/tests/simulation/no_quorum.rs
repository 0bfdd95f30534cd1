//! What an ingress without a quorum answers, and what it records.

use quorate_simulator::{FaultKind, MS, SECOND, Trigger, World};
use quorate_types::Answer;

use crate::fixture::*;

fn isolate_ingress(world: &mut World) {
    world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    world.run_for(SECOND);
}

fn create_default_trigger(window_ms: u64) -> Trigger {
    Trigger { has_default_pin: true, window_ms, is_abandoned: true, ..create_trigger(A) }
}

fn has_pending_answer(world: &World) -> bool {
    get_intent(world).iter_answers().any(|(_, given)| matches!(given.answer, Answer::Pending(_)))
}

#[test]
fn default_pin_leaves_the_id_unused_until_a_retry_after_the_outage_lands_it() {
    let mut world = start_world(create_settings());
    isolate_ingress(&mut world);
    for _ in 0..10 {
        world.fire_trigger(&create_default_trigger(60_000));
        world.run_for(SECOND);
    }
    assert_eq!((world.get_unfinished_count(), get_intent(&world).iter_answers().count()), (0, 0));
    world.undo_all_faults();
    world.run_for(200 * MS);
    let call = world.fire_trigger(&Trigger { is_abandoned: false, ..create_default_trigger(50_000) });
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    finish_run(&mut world);
}

#[test]
fn known_id_gets_its_answer_without_a_quorum() {
    let mut world = start_world(create_settings());
    isolate_ingress(&mut world);
    world.fire_trigger(&Trigger { has_default_pin: false, ..create_default_trigger(60_000) });
    world.run_for(10 * MS);
    world.fire_trigger(&create_default_trigger(60_000));
    world.run_for(SECOND);
    assert!(get_intent(&world).calls.iter().all(|call| call.answers.len() == 1));
}

#[test]
fn intent_with_a_pending_answer_survives_a_power_loss_of_its_isolated_ingress() {
    for trigger in [
        create_default_trigger(1_400),
        create_default_trigger(0),
        Trigger { has_default_pin: false, ..create_default_trigger(9_000) },
    ] {
        let mut world = start_world(create_settings());
        isolate_ingress(&mut world);
        world.apply_fault(FaultKind::SlowDisk { delay_us: 2 * SECOND }.with_targets([A]));
        world.fire_trigger(&trigger);
        assert!(world.wait_until(TIMEOUT_US, has_pending_answer), "trigger={trigger:?}");
        restart_executor(&mut world, A, FaultKind::PowerLoss);
        finish_run(&mut world);
        assert_eq!(world.list_outcomes(B).len(), 1, "trigger={trigger:?}");
    }
}
