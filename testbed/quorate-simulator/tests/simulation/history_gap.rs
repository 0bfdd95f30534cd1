//! An empty disk votes before it has the history.

use quorate_membership::RecoveryWait;
use quorate_simulator::{ActionKind, FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{Answer, ExecutorIndex, ExecutorSet, Outcome};
use quorate_wire::Condition;

use crate::fixture::*;

const HISTORY_COUNT: u64 = 6_000;
const NEW_NUMBER: u64 = 1 << 30;

/// Returns a cluster whose history takes 30 s to copy. The outcomes of [`decide_late_ids`] arrive last.
fn start_long_history(settings: Settings) -> World {
    let mut settings =
        Settings { min_history_count: Some(1_000), min_gap_count: Some(1_000), has_slow_imports: false, ..settings };
    settings.costs.import_ns = 5_000_000;
    let mut world = start_world(settings);
    for intent_number in 2..HISTORY_COUNT {
        world.fire_trigger(&Trigger { intent_number, action: ActionKind::HealthyLiquidation, ..create_trigger(B) });
        world.run_for(200);
    }
    world.run_for(SECOND);
    world
}

/// Lands the id 0 and refuses the id 1, and waits until the checkpoints have passed both.
fn decide_late_ids(world: &mut World) -> [Outcome; 2] {
    let call = world.fire_trigger(&create_trigger(A));
    let outcomes = [await_outcome(world, call), refuse_intent(world, A, 1)];
    world.run_for(4 * SECOND);
    outcomes
}

fn wipe_executor(world: &mut World, index: ExecutorIndex) {
    restart_executor(world, index, FaultKind::Wipe);
    assert!(world.wait_until(3 * SECOND, |world| world.find_active_executors().contains(index)), "index={index}");
    world.run_for(300 * MS);
    assert!(world.find_executors_with_gap().contains(index), "index={index}");
}

fn fill_gaps(world: &mut World) {
    world.undo_all_faults();
    assert!(world.wait_until(120 * SECOND, |world| world.is_ready() && world.find_executors_with_gap().is_empty()));
    finish_run(world);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_missing_outcome().is_none()));
}

#[test]
fn empty_disk_votes_within_three_seconds_and_gives_the_old_answers() {
    for (wiped, down) in [(B, [D, E]), (E, [C, D])] {
        let mut world = start_long_history(Settings::from_built_in(1, "global"));
        let outcomes = decide_late_ids(&mut world);
        wipe_executor(&mut world, wiped);
        assert!(world.find_health(A).unwrap().conditions[wiped].contains(Condition::CopyingHistory));
        kill_executors(&mut world, &down);
        world.run_for(200 * MS);
        let window_ms = if wiped == B { 300 } else { 1_000 };
        let call = world.fire_trigger(&Trigger { intent_number: NEW_NUMBER, window_ms, ..create_trigger(A) });
        assert!(await_outcome(&mut world, call).voters.contains(wiped), "wiped={wiped}");
        for (intent_number, expected) in (0..).zip(outcomes) {
            assert!(!world.list_outcomes(wiped).contains(&expected));
            let call = world.fire_trigger(&Trigger { intent_number, ..create_trigger(wiped) });
            assert_eq!(await_outcome(&mut world, call), expected);
        }
        assert_eq!(world.find_executors_with_gap(), to_set(&[wiped]));
        fill_gaps(&mut world);
    }
}

/// D and E have missed both outcomes. Only B and C have them, and A then hears neither.
fn isolate_gap_beside_lagging_peers(settings: Settings) -> World {
    let mut world = start_long_history(settings);
    world.apply_fault(FaultKind::OmittedLandings.with_targets([D, E]));
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[B, C]) }.with_targets([D, E]));
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[A]) }.with_targets([D, E]));
    decide_late_ids(&mut world);
    restart_executor(&mut world, A, FaultKind::Wipe);
    await_activation(&mut world, A);
    assert_eq!(world.find_executors_with_gap(), to_set(&[A]));
    kill_executors(&mut world, &[B, C]);
    world.undo_fault(partition);
    world.run_for(SECOND);
    world
}

#[test]
fn peers_without_the_checkpoint_permit_no_vote_and_no_denial() {
    let mut world = isolate_gap_beside_lagging_peers(create_settings());
    let query = world.fire_trigger(&Trigger { intent_number: 1, is_query: true, ..create_trigger(D) });
    world.run_for(SECOND);
    for intent_number in 0..2 {
        world.fire_trigger(&Trigger { intent_number, window_ms: 2_000, ..create_trigger(D) });
    }
    world.run_for(3 * SECOND);
    assert_ne!(world.get_result(query), Some(Answer::Unknown));
    assert_eq!(world.get_history().ledger.landings.len(), 1);
    fill_gaps(&mut world);
}

#[test]
fn executor_with_a_gap_is_no_source_of_it() {
    let mut world = isolate_gap_beside_lagging_peers(create_settings());
    restart_executor(&mut world, D, FaultKind::Kill);
    world.run_for(15 * SECOND);
    assert_eq!(world.find_active_executors(), to_set(&[A, E]));
    assert!(world.find_node_state(A).unwrap().checkpoint.slot <= world.get_history().ledger.landings[0].slot);
    fill_gaps(&mut world);
}

#[test]
fn default_pin_follows_a_landing_in_the_gap() {
    let chain = create_reliable_chain(0);
    let mut world = isolate_gap_beside_lagging_peers(Settings { chain: Some(chain), ..create_settings() });
    world.run_for(SECOND);
    fill_gaps(&mut world);
}

#[test]
fn disk_with_a_gap_counts_as_unsynced_after_a_restart() {
    let mut world = start_long_history(create_settings());
    decide_late_ids(&mut world);
    wipe_executor(&mut world, A);
    world.run_for(2 * SECOND);
    kill_executors(&mut world, &[D, E]);
    let outage = world.apply_fault(FaultKind::PowerLoss.with_targets([A, B, C]));
    world.undo_fault(outage);
    world.run_for(60 * SECOND);
    assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
    assert_eq!(get_wait(&world, B), Some(RecoveryWait::Members { missing: to_set(&[D, E]) }));
    fill_gaps(&mut world);
}

#[test]
fn two_empty_disks_vote_with_one_peer_and_take_part_in_refusals() {
    let mut world = start_long_history(create_settings());
    decide_late_ids(&mut world);
    [A, B].into_iter().for_each(|index| wipe_executor(&mut world, index));
    refuse_intent(&mut world, A, NEW_NUMBER);
    assert_eq!(get_members(&world, A), to_set(&ALL));
    kill_executors(&mut world, &[C, D]);
    land_intent(&mut world, A, NEW_NUMBER + 1);
    assert_eq!(world.find_executors_with_gap(), to_set(&[A, B]));
    fill_gaps(&mut world);
}

/// Each old machine is turned off at once, so only the check of `quorate replace` keeps a disk with the history.
#[test]
fn machines_are_replaced_in_turn_as_fast_as_the_command_permits() {
    let mut world = start_long_history(create_settings());
    let outcomes = decide_late_ids(&mut world);
    for target in ALL {
        assert!(world.wait_until(120 * SECOND, |world| world.permits_replacement(target)), "target={target}");
        assert!(world.try_replace_machine(target));
        world.run_for(SECOND);
    }
    // A simulated stream has no flow control, so a copy would outlive its source.
    world.apply_fault(FaultKind::PowerLoss.with_targets(ALL));
    fill_gaps(&mut world);
    for (intent_number, expected) in (0..).zip(outcomes) {
        let call = world.fire_trigger(&Trigger { intent_number, ..create_trigger(E) });
        assert_eq!(await_outcome(&mut world, call), expected);
    }
}

/// A, B and C are the members. C cannot start without A as a source, and its checkpoint is before the gap's end.
fn lose_checkpoint_of_gap() -> World {
    let mut world =
        start_long_history(Settings { checkpoint_interval_us: 20 * SECOND, ..Settings::from_built_in(1, "global") });
    let get_checkpoint_slot = |world: &World, index| world.find_node_state(index).unwrap().checkpoint.slot;
    kill_executors(&mut world, &[D, E]);
    decide_late_ids(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, C) > 0));
    world.run_for(2 * SECOND);
    restart_executor(&mut world, B, FaultKind::Kill);
    world.run_for(19 * SECOND);
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, B) > get_checkpoint_slot(world, C)));
    restart_executor(&mut world, A, FaultKind::Wipe);
    await_activation(&mut world, A);
    assert!(get_checkpoint_slot(&world, B) > get_checkpoint_slot(&world, C));
    assert_eq!(world.find_executors_with_gap(), to_set(&[A]));
    restart_executor(&mut world, B, FaultKind::Wipe);
    restart_executor(&mut world, C, FaultKind::Kill);
    world
}

/// Ends every fault, and starts each executor again that exits, as a supervisor does. Expects exactly `expected` to exit.
fn recover_through_exits(world: &mut World, expected: &[ExecutorIndex]) {
    world.undo_all_faults();
    let (deadline_us, mut exited) = (world.get_time_us() + 120 * SECOND, Vec::new());
    while !world.wait_until(SECOND, |world| world.is_ready() && world.find_executors_with_gap().is_empty()) {
        assert!(
            world.get_time_us() < deadline_us,
            "deadlock: executors_with_gap={:?}",
            world.find_executors_with_gap()
        );
        exited.extend(ALL.into_iter().filter(|&index| world.find_tracker(index).is_none()));
        world.restart_exited_executors();
        if world.find_tracker(A).is_some() && matches!(get_wait(world, A), Some(RecoveryWait::EmptyDisks { .. })) {
            world.force_recovery(to_set(&ALL));
        }
    }
    exited.sort_unstable();
    assert_eq!(exited, expected);
    fill_gaps(world);
}

#[test]
fn executor_starts_again_if_the_checkpoint_of_its_gap_is_lost() {
    recover_through_exits(&mut lose_checkpoint_of_gap(), &[A]);
}

#[test]
fn executor_with_a_gap_keeps_running_while_a_silent_peer_may_have_the_checkpoint() {
    let mut world = lose_checkpoint_of_gap();
    world.run_for(60 * SECOND);
    assert_eq!(world.find_executors_with_gap(), to_set(&[A]));
}

/// Only C and E have data. The disk of D has been down from the start, so its loss takes no outcome. The operator
/// forces the start of the three others.
#[test]
fn cluster_recovers_from_a_lost_checkpoint_beside_three_empty_disks() {
    let mut world = lose_checkpoint_of_gap();
    world.wipe_disk(D);
    recover_through_exits(&mut world, &[A]);
}

/// The other two voters lose their disks, and the peers know the landing from its block alone.
#[test]
fn restarted_voter_adds_its_request_to_a_landing_in_its_gap() {
    let settings = Settings { executors_without_audit: to_set(&[D, E]), ..create_settings() };
    let mut world = start_world(Settings { min_history_count: Some(100), min_gap_count: Some(100), ..settings });
    let faults = [
        drop_messages(&mut world, &[A, B, C], &[D, E]),
        world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL)),
    ];
    world.fire_trigger(&Trigger { is_abandoned: true, ..create_trigger(A) });
    assert!(world.wait_until(TIMEOUT_US, |world| count_landings(world) == 1));
    let kill = kill_executors(&mut world, &[A]);
    world.run_for(2 * SECOND);
    faults.into_iter().for_each(|fault| world.undo_fault(fault));
    (1..200).for_each(|intent_number| land_intent(&mut world, B, intent_number));
    refuse_intent(&mut world, B, NEW_NUMBER);
    world.run_for(15 * SECOND);
    let find_landing = |world: &World, index| world.list_outcomes(index).into_iter().find(|each| each.key == get_key());
    assert_eq!([D, E].map(|index| find_landing(&world, index).unwrap().action_hash), [None; 2]);
    world.apply_fault(FaultKind::Wipe.with_targets([B, C]));
    world.undo_fault(kill);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_executors_with_gap().contains(A)));
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_executors_with_gap().is_empty()));
    assert!(find_landing(&world, A).unwrap().action_hash.is_some());
    fill_gaps(&mut world);
    assert_eq!(get_intent(&world).foreign_at, to_set(&[]));
}

#[test]
fn executor_with_a_gap_votes_on_a_batch_in_one_message_and_not_on_its_old_id() {
    let mut settings = Settings { jitter_us: 0, ..create_settings() };
    settings.costs.pass_ns = 1_000;
    let mut world = start_long_history(settings);
    let [landing, _] = decide_late_ids(&mut world);
    wipe_executor(&mut world, B);
    kill_executors(&mut world, &[D, E]);
    world.run_for(200 * MS);
    // The idle gateway takes the first call alone. The numbers differ in their key prefixes.
    world.fire_trigger(&Trigger { is_query: true, intent_number: NEW_NUMBER, ..create_trigger(B) });
    let (earlier, numbers) = (world.get_history().work, [NEW_NUMBER + 1, NEW_NUMBER + 2, 0, NEW_NUMBER + 3]);
    let calls = numbers.map(|intent_number| world.fire_trigger(&Trigger { intent_number, ..create_trigger(B) }));
    let outcomes = calls.map(|call| await_outcome(&mut world, call));
    assert_eq!(outcomes[2], landing);
    assert!([0, 1, 3].iter().all(|&index| outcomes[index].voters.contains(B)), "outcomes={outcomes:?}");
    let work = world.get_history().work;
    assert_eq!((work.vote_count - earlier.vote_count, work.vote_message_count - earlier.vote_message_count), (9, 3));
    fill_gaps(&mut world);
}

/// A has an empty disk, and each of `outdated` an outdated one. Their gaps end at the checkpoint of B, which loses its disk.
/// The other executors then restart.
fn lose_checkpoint_of_gaps(outdated: &[ExecutorIndex]) -> World {
    let settings = Settings::new(1, create_topology(&[2 + outdated.len(), 3 - outdated.len()], |_, _| 60));
    let mut world = start_long_history(Settings { checkpoint_interval_us: 20 * SECOND, ..settings });
    let get_checkpoint_slot = |world: &World, index| world.find_node_state(index).unwrap().checkpoint.slot;
    let (outage, with_gap) = (kill_executors(&mut world, outdated), to_set(outdated) | to_set(&[A]));
    decide_late_ids(&mut world);
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, E) > 0));
    world.run_for(2 * SECOND);
    restart_executor(&mut world, B, FaultKind::Kill);
    world.run_for(19 * SECOND);
    assert!(world.wait_until(TIMEOUT_US, |world| get_checkpoint_slot(world, B) > get_checkpoint_slot(world, E)));
    restart_executor(&mut world, A, FaultKind::Wipe);
    world.undo_fault(outage);
    assert!(world.wait_until(TIMEOUT_US, |world| world.find_executors_with_gap() == with_gap));
    world.apply_fault(FaultKind::Wipe.with_targets([B]));
    with_gap.iter().for_each(|index| await_activation(&mut world, index));
    world.apply_fault(FaultKind::Kill.with_targets((to_set(&[C, D, E]) - with_gap).iter()));
    world
}

#[test]
fn two_gaps_whose_checkpoint_is_lost_do_not_deadlock() {
    recover_through_exits(&mut lose_checkpoint_of_gaps(&[C]), &[A, C]);
}

#[test]
fn three_gaps_whose_checkpoint_is_lost_do_not_deadlock() {
    recover_through_exits(&mut lose_checkpoint_of_gaps(&[C, D]), &[A, C, D]);
}
