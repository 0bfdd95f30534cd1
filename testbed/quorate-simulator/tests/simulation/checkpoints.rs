//! A checkpoint passes no block with an outcome that the executor lacks.

use quorate_simulator::{ActionKind, FaultKind, Pin, SECOND, Settings, Trigger, World};
use quorate_types::{Answer, ExecutorIndex, RequestFlags, Slot};
use quorate_wire::PersistentState;

use crate::fixture::*;

fn get_checkpoint_slot(world: &World, index: ExecutorIndex) -> Slot {
    world.find_node_state(index).unwrap().checkpoint.slot
}

/// Expects E to lack the outcome of the tests' intent, and its checkpoint to pass `slot` only once the faults have ended.
fn assert_checkpoint_waits(world: &mut World, slot: Slot) {
    world.run_for(4 * SECOND);
    assert!(world.list_outcomes(E).iter().all(|outcome| outcome.key != get_key()), "E has the outcome");
    assert_checkpoint_stays(world, slot);
}

fn assert_checkpoint_stays(world: &mut World, slot: Slot) {
    assert!(get_checkpoint_slot(world, E) <= slot, "the checkpoint has passed slot={slot}");
    finish_run(world);
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, E) > slot));
}

/// The other three keep sending heartbeats, but reply to no comparison.
#[test]
fn checkpoint_waits_for_a_second_peer_while_the_first_overlooks_the_same_landing() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::OmittedLandings.with_targets([D, E]));
    drop_messages(&mut world, &[A, B, C], &[D, E]);
    world.fire_trigger(&create_trigger(A));
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    world.apply_fault(FaultKind::SlowDisk { delay_us: 6 * SECOND }.with_targets([A, B, C]));
    let slot = world.get_history().ledger.landings[0].slot;
    assert_checkpoint_waits(&mut world, slot);
}

#[test]
fn checkpoint_waits_for_the_outcome_of_an_accepted_refusal() {
    let mut world = start_world(create_settings());
    let call = world.fire_trigger(&Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
    let has_accepted = |world: &World| get_intent(world).acceptances.iter().any(|acceptance| acceptance.0 == E);
    assert!(world.wait_until(TIMEOUT_US, has_accepted));
    drop_messages(&mut world, &[A, B, C, D], &[E]);
    let slot = await_outcome(&mut world, call).slot;
    assert_checkpoint_waits(&mut world, slot);
}

#[test]
fn checkpoint_of_a_removed_member_waits_for_its_join() {
    let mut world = start_world(create_settings());
    remove_members(&mut world, &[E]);
    drop_messages(&mut world, &[A, B, C, D], &[E]);
    let call = world.fire_trigger(&Trigger { action: ActionKind::HealthyLiquidation, ..create_trigger(A) });
    let slot = await_outcome(&mut world, call).slot;
    // E copies the refusal from one member, which proves nothing about further ones.
    world.run_for(4 * SECOND);
    assert_checkpoint_stays(&mut world, slot);
}

#[test]
fn landing_whose_voters_restart_becomes_final_while_an_executor_is_down() {
    let mut world = start_world(create_settings());
    kill_executors(&mut world, &[E]);
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    world.fire_trigger(&create_trigger(A));
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    let outage = kill_executors(&mut world, &[A, B, C, D]);
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_active_executors().len() == 4
        && !world.list_outcomes(A).is_empty()));
    assert!(
        world.wait_until(TIMEOUT_US, |world| !world.list_outcomes(A)[0].is_provisional),
        "the landing stays provisional"
    );
}

/// Starts a cluster in which only E has a retention, and returns a settlement of an id that is `age_slots` old.
fn start_world_with_old_id(age_slots: i64) -> (World, Trigger) {
    let settings =
        Settings { retention_slots: Some(40), archiving_executors: to_set(&[A, B, C, D]), ..create_settings() };
    let mut world = start_world(settings);
    world.run_for(30 * SECOND);
    let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
    (world, Trigger { flags, settles: true, pin: Pin::Default(-age_slots), ..create_trigger(A) })
}

#[test]
fn id_that_one_member_no_longer_retains_gets_no_refusal() {
    let (mut world, settlement) = start_world_with_old_id(60);
    let call = world.fire_trigger(&settlement);
    drop_messages(&mut world, &[A, B, C, D], &[E]);
    world.run_for(SECOND);
    assert_eq!(world.get_result(call), Some(Answer::OutsideRetention));
    finish_run(&mut world);
    assert_eq!(get_intent(&world).stored_refusals, []);
}

/// Returns a cluster in which E has accepted a refusal at the edge of its retention and lacks the outcome, and its slot.
fn miss_refusal_at_the_edge() -> (World, Slot) {
    let (mut world, settlement) = start_world_with_old_id(38);
    let call = world.fire_trigger(&settlement);
    let has_accepted = |world: &World| get_intent(world).acceptances.iter().any(|acceptance| acceptance.0 == E);
    assert!(world.wait_until(TIMEOUT_US, has_accepted));
    drop_messages(&mut world, &[A, B, C, D], &[E]);
    let slot = await_outcome(&mut world, call).slot;
    (world, slot)
}

#[test]
fn checkpoint_waits_for_an_accepted_refusal_whose_pin_has_left_the_retention() {
    let (mut world, slot) = miss_refusal_at_the_edge();
    let pinned_slot = get_intent(&world).stored_refusals[0].pinned_slot;
    assert!(world.wait_until(TIMEOUT_US, |world| Some(get_state(world).retention_watermark) > pinned_slot));
    world.run_for(SECOND);
    assert!(world.list_outcomes(E).is_empty());
    assert_checkpoint_stays(&mut world, slot);
    assert_eq!((world.list_outcomes(E).len(), get_state(&world).doubtful_blocks), (1, None));
}

fn get_state(world: &World) -> &PersistentState {
    world.find_tracker(E).unwrap().get_persistent_state()
}

#[test]
fn export_reports_only_the_block_of_an_accepted_refusal_that_no_peer_supplies() {
    let (mut world, slot) = miss_refusal_at_the_edge();
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, E) > slot));
    let get_doubtful_slots =
        |world: &World| get_state(world).doubtful_blocks.map(|blocks| blocks.map(|block| block.slot));
    assert_eq!(get_doubtful_slots(&world), Some([slot; 2]));
    assert!(get_state(&world).retention_watermark + 20 < slot, "the retention has been cut short");
    restart_executor(&mut world, E, FaultKind::PowerLoss);
    assert_eq!(get_doubtful_slots(&world), Some([slot; 2]));
    finish_run(&mut world);
}
