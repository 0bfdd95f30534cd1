//! A start serves tokens only once it has compared its cluster document with its peers'.

use quorate_simulator::{FaultKind, MS, SECOND, World};

use crate::fixture::*;

fn has_checked_document(world: &World) -> bool {
    world.find_node_state(A).is_some_and(|state| state.has_checked_document)
}

/// Returns a world in which every executor has a new document, and the index of a snapshot without it.
fn start_world_with_document() -> (World, usize, u64) {
    let mut world = start_world(create_settings());
    let snapshot_index = world.take_snapshot();
    let id = world.apply_document(to_set(&ALL), false);
    assert!(world.wait_until(5 * SECOND, |world| world.is_document_applied(id)));
    (world, snapshot_index, id.version)
}

#[test]
fn start_from_an_old_disk_ends_its_check_only_with_the_applied_document() {
    let (mut world, snapshot_index, version) = start_world_with_document();
    for fault in [to_rollback(snapshot_index), FaultKind::Wipe] {
        restart_executor(&mut world, A, fault);
        assert!(!has_checked_document(&world));
        let has_ended = (0..1_500).any(|_| {
            world.run_for(MS);
            has_checked_document(&world)
        });
        assert_eq!((has_ended, world.find_node_state(A).unwrap().document_version), (true, version));
        await_activation(&mut world, A);
    }
    finish_run(&mut world);
}

#[test]
fn start_without_peers_ends_its_check_after_a_timeout() {
    let (mut world, snapshot_index, _) = start_world_with_document();
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([A]));
    // A report that is still under way would make the start wait for its document.
    world.run_for(SECOND);
    restart_executor(&mut world, A, to_rollback(snapshot_index));
    world.run_for(SECOND);
    assert!(!has_checked_document(&world));
    assert!(world.wait_until(2 * SECOND, has_checked_document));
    world.undo_fault(partition);
    finish_run(&mut world);
}
