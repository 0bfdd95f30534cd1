//! A cap that a document lowers, removes or adds within a period.

use quorate_simulator::{FaultKind, MS, SECOND, Trigger};

use super::{MAXIMUM, overdraw_cap};
use crate::cap_claims::{create_cap, create_capped_trigger, start_capped_world, sum_transfers};
use crate::fixture::*;

/// E's share of the first cap lies above the second. Each executor is in three of the five quorums.
#[test]
fn changing_quorums_do_not_exceed_a_lowered_cap() {
    let mut world = start_capped_world(create_settings(), 10_000);
    while sum_transfers(&world) < 60 {
        world.fire_trigger(&create_capped_trigger(&world, world.get_time_us(), E));
        world.run_for(50 * MS);
    }
    world.run_for(3 * SECOND);
    world.set_cap(to_set(&ALL), Some(create_cap(110)));
    for first in ALL {
        let (loss, earlier_sum) =
            (drop_messages(&mut world, &ALL, &[(first + 3) % 5, (first + 4) % 5]), sum_transfers(&world));
        for _ in 0..15 {
            if sum_transfers(&world) < earlier_sum + 13 {
                world.fire_trigger(&create_capped_trigger(&world, world.get_time_us(), first));
                world.run_for(40 * MS);
            }
        }
        world.undo_fault(loss);
    }
    world.run_for(3 * SECOND);
    (0..3).for_each(|_| _ = overdraw_cap(&mut world, &ALL));
    assert_eq!(sum_transfers(&world), 110);
}

/// The builds have passed only the limits of the first document, as those of a token that the second revokes.
#[test]
fn removed_cap_bounds_the_builds_that_wait_for_its_units() {
    let mut world = start_capped_world(create_settings(), MAXIMUM);
    let failure = world.apply_fault(FaultKind::FailedSend { fraction: 1.0 }.with_targets(ALL));
    for number in 0..30 {
        world.fire_trigger(&Trigger { window_ms: 1_000, ..create_capped_trigger(&world, number, A) });
    }
    world.run_for(200 * MS);
    world.set_cap(to_set(&ALL), None);
    world.undo_fault(failure);
    world.run_for(2 * SECOND);
    assert!((1..=MAXIMUM).contains(&sum_transfers(&world)), "sum={}", sum_transfers(&world));
}

/// See `bug-new-or-lowered-cap.md`. No disk has the amounts of a landing without a cap.
#[test]
#[should_panic(expected = "the cap ignores the earlier spending")]
fn known_issue_new_cap_ignores_the_earlier_spending_of_its_period() {
    let mut world = start_world(create_settings());
    assert!(overdraw_cap(&mut world, &ALL) > MAXIMUM);
    world.set_cap(to_set(&ALL), Some(create_cap(MAXIMUM)));
    world.run_for(5 * SECOND);
    assert_eq!(overdraw_cap(&mut world, &ALL), 0, "the cap ignores the earlier spending");
}
