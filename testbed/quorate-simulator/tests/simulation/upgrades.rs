//! The first start on the data of a release whose log has no digest of the store.

use quorate_membership::RecoveryWait;
use quorate_simulator::{FaultId, FaultKind, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, RequestFlags, TokenId};

use crate::fixture::*;

/// A key that no store has.
const UNUSED_KEY: IntentKey = IntentKey([0; 16]);
const LATER_LANDING_COUNT: u64 = 50;

/// Lands the tests' one intent at about slot 300, and further ones 200 slots later.
fn start_world_with_history(settings: Settings, trigger: Trigger) -> World {
    let mut world = start_world(settings);
    let call = world.fire_trigger(&trigger);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    world.run_for(80 * SECOND);
    for intent_number in 1..=LATER_LANDING_COUNT {
        world.fire_trigger(&Trigger { intent_number, ..create_trigger(A) });
    }
    // The logs are truncated behind the landings.
    world.run_for(10 * SECOND);
    world
}

/// Restarts all but `absent` on unverified stores, of which `mixed` lack the first landing. Returns the fault of `absent`.
fn upgrade_cluster(world: &mut World, mixed: &[ExecutorIndex], absent: &[ExecutorIndex]) -> FaultId {
    let [absence, outage] =
        [absent, &ALL].map(|targets| world.apply_fault(FaultKind::Kill.with_targets(targets.iter().copied())));
    for index in ALL {
        world.mix_earlier_disk(index, if mixed.contains(&index) { get_key() } else { UNUSED_KEY });
    }
    world.undo_fault(outage);
    absence
}

#[test]
fn upgrade_lists_only_the_keys_of_the_slots_in_which_two_stores_differ() {
    for (mixed, max_key_count) in [(&[][..], 0), (&[A], 8), (&[A, B, C], 24)] {
        let mut world = start_world_with_history(create_settings(), create_trigger(A));
        let earlier_count = world.get_history().listed_key_count;
        upgrade_cluster(&mut world, mixed, &[]);
        finish_run(&mut world);
        // A missing key is listed by the source, and again in the request for its outcome.
        let key_count = world.get_history().listed_key_count - earlier_count;
        assert!(key_count <= max_key_count, "mixed={mixed:?}, key_count={key_count}");
        assert_eq!(ALL.map(|index| world.list_outcomes(index).len() as u64), [LATER_LANDING_COUNT + 1; 5]);
    }
}

#[test]
fn peer_that_returns_after_the_upgrade_lists_no_shared_key() {
    let mut world = start_world_with_history(create_settings(), create_trigger(A));
    let absence = upgrade_cluster(&mut world, &[], &[E]);
    [A, B, C, D].into_iter().for_each(|index| await_activation(&mut world, index));
    let earlier_count = world.get_history().listed_key_count;
    world.undo_fault(absence);
    await_activation(&mut world, E);
    world.run_for(3 * SECOND);
    assert_eq!(world.get_history().listed_key_count, earlier_count);
    // The comparisons have ended, so a further start awaits no peer.
    restart_executor(&mut world, A, FaultKind::Kill);
    assert!(world.find_tracker(A).unwrap().get_uncopied_peers().is_empty());
}

#[test]
fn damaged_copy_at_the_only_holder_of_a_landing_is_inherited() {
    let mut world = start_world_with_history(create_settings(), create_trigger(A));
    world.damage_outcome(D, get_key());
    let absence = upgrade_cluster(&mut world, &[A, B, C], &[E]);
    world.run_for(10 * SECOND);
    let call = world.fire_trigger(&create_trigger(A));
    world.run_for(2 * SECOND);
    world.undo_fault(absence);
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    assert_eq!(count_landings(&world), 1);
}

/// The ledger has all blocks, or has purged all before that of the landing.
#[test]
fn three_stores_that_lack_a_landing_wait_for_a_third_reply() {
    for is_purged in [false, true] {
        let mut world = start_world_with_history(create_settings(), create_trigger(A));
        let slot = world.get_history().ledger.landings[0].slot;
        world.purge_blocks(if is_purged { slot } else { 0 });
        world.apply_fault(FaultKind::Kill.with_targets([E]));
        let absence = upgrade_cluster(&mut world, &[A, B, C], &[D]);
        for _ in 0..2 {
            world.run_for(40 * SECOND);
            assert_eq!(world.find_active_executors(), ExecutorSet::EMPTY);
            let wait = world.find_tracker(A).unwrap().get_recovery_wait();
            assert_eq!(wait, Some(RecoveryWait::MissingLanding { slot, missing: to_set(&[D, E]) }));
            [A, B, C].into_iter().for_each(|index| restart_executor(&mut world, index, FaultKind::PowerLoss));
        }
        world.undo_fault(absence);
        [A, B, C, D].into_iter().for_each(|index| await_activation(&mut world, index));
        let call = world.fire_trigger(&create_trigger(A));
        assert!(await_outcome(&mut world, call).get_signature().is_some());
        finish_run(&mut world);
    }
}

/// The retention has dropped the first landing, the ledger has purged its block, or neither.
#[test]
fn three_intact_stores_start_without_their_peers() {
    for (retention_slots, first_kept_slot) in [(None, 0), (None, 400), (Some(100), 0)] {
        let flags = RequestFlags { is_slot_bound: true, ..RequestFlags::default() };
        let settings = Settings { retention_slots, ..create_settings() };
        let mut world = start_world_with_history(settings, Trigger { flags, ..create_trigger(A) });
        let has_first_landing = world.list_outcomes(A).iter().any(|outcome| outcome.key == get_key());
        assert_eq!(has_first_landing, retention_slots.is_none());
        world.purge_blocks(first_kept_slot);
        upgrade_cluster(&mut world, &[], &[D, E]);
        assert!(world.wait_until(5 * SECOND, |world| world.find_active_executors() == to_set(&[A, B, C])));
        finish_run(&mut world);
    }
}

/// A's scanner has passed the landing without seeing it, and the scanners of B and C have yet to reach it.
#[test]
fn landing_that_no_source_has_scanned_is_not_missing() {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let omission = world.apply_fault(FaultKind::OmittedLandings.with_targets([A]));
    world.apply_fault(FaultKind::BlockLag { delay_us: 4 * SECOND }.with_targets([B, C, D, E]));
    world.fire_trigger(&create_trigger(A));
    world.run_for(3 * SECOND);
    assert_eq!((count_landings(&world), world.list_outcomes(B).len()), (1, 0));
    upgrade_cluster(&mut world, &[], &[D, E]);
    world.undo_fault(omission);
    await_activation(&mut world, A);
}

#[test]
fn landing_that_an_earlier_release_knew_only_from_its_block_gets_its_token() {
    let mut world = start_world(create_settings());
    let partition = world.apply_fault(FaultKind::LinkPartition { peers: to_set(&ALL) }.with_targets([E]));
    let expected = Some(TokenId::from_name("bot"));
    world.fire_trigger(&Trigger { token: expected, ..create_trigger(A) });
    world.run_for(10 * SECOND);
    assert_eq!(world.list_outcomes(E)[0].details.token, None);
    upgrade_cluster(&mut world, &[], &[]);
    world.undo_fault(partition);
    assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E)[0].details.token == expected));
    finish_run(&mut world);
}
