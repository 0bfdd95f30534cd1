//! A change of `period_s` finds the present count, also in a quorum that has only its sum.

use quorate_simulator::{CapSettings, FaultKind, MS, SECOND, Settings, World};

use super::{MAXIMUM, create_cap_with_period, overdraw_cap};
use crate::cap_claims::{create_capped_trigger, start_capped_world, sum_transfers};
use crate::fixture::*;

/// Fills the cap on A, B and C at `start_s`, and then leaves D and E beside only A. With `loss`, A then loses its disk.
fn start_quorum_with_only_sums(period_s: u64, start_s: u64, create_loss: Option<fn(&mut World) -> FaultKind>) -> World {
    let mut world = start_world(Settings { cap: create_cap_with_period(period_s), ..create_settings() });
    world.run_until(start_s * SECOND);
    let loss = create_loss.map(|create_loss| create_loss(&mut world));
    let partition = world.apply_fault(FaultKind::Partition { is_one_way: false }.with_targets([D, E]));
    world.run_for(SECOND);
    for number in 1..4 {
        let call = world.fire_trigger(&create_capped_trigger(&world, number, A));
        assert!(await_outcome(&mut world, call).get_signature().is_some());
    }
    world.run_for(2 * SECOND);
    kill_executors(&mut world, &[B, C]);
    world.undo_fault(partition);
    world.run_for(8 * SECOND);
    if let Some(loss) = loss {
        restart_executor(&mut world, A, loss);
    }
    [A, D, E].into_iter().for_each(|index| await_activation(&mut world, index));
    world.run_for(3 * SECOND);
    world
}

fn apply_period(world: &mut World, period_s: u64) {
    world.set_cap(to_set(&ALL), create_cap_with_period(period_s));
}

#[test]
fn longer_period_continues_a_count_whose_units_are_lost() {
    let mut world = start_quorum_with_only_sums(50, 52, Some(|world| to_rollback(world.take_snapshot())));
    apply_period(&mut world, 200);
    world.run_for(3 * SECOND);
    overdraw_cap(&mut world, &[A, D, E]);
    assert!(sum_transfers(&world) <= MAXIMUM, "sum={}", sum_transfers(&world));
}

#[test]
fn shorter_period_awaits_the_end_of_a_count_whose_units_are_lost() {
    let mut world = start_quorum_with_only_sums(200, 52, Some(|world| to_rollback(world.take_snapshot())));
    apply_period(&mut world, 50);
    for start_s in [90, 110] {
        world.run_until(start_s * SECOND);
        overdraw_cap(&mut world, &[A, D, E]);
        assert!(sum_transfers(&world) <= MAXIMUM, "sum={} start_s={start_s}", sum_transfers(&world));
    }
}

#[test]
fn quorum_with_one_holder_of_the_units_fills_the_cap_after_a_change_of_the_period() {
    for (period_s, new_period_s) in [(200, 10), (50, 200)] {
        let mut world = start_quorum_with_only_sums(period_s, 52, None);
        apply_period(&mut world, new_period_s);
        for _ in 0..2 {
            overdraw_cap(&mut world, &[A, D, E]);
        }
        assert_eq!(sum_transfers(&world), MAXIMUM, "period_s={period_s}");
    }
}

/// The second document continues the period from 15 until 40, although its own period of that start ends at 20.
#[test]
fn continued_period_keeps_its_end_after_a_further_change() {
    let mut world = start_world(Settings { cap: create_cap_with_period(15), ..create_settings() });
    world.run_until(17 * SECOND);
    world.fire_trigger(&create_capped_trigger(&world, 1, A));
    world.run_for(500 * MS);
    apply_period(&mut world, 20);
    world.run_until(26 * SECOND);
    overdraw_cap(&mut world, &ALL);
    apply_period(&mut world, 10);
    world.run_until(32 * SECOND);
    overdraw_cap(&mut world, &ALL);
    assert_eq!(sum_transfers(&world), MAXIMUM);
    world.run_until(42 * SECOND);
    assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM);
}

/// E never has the document without caps. Without `pause_us`, reports with the old end are also in flight.
#[test]
fn period_that_a_document_without_caps_has_ended_does_not_return() {
    for (absent, pause_us) in [(&[E][..], 5 * SECOND), (&[], 0)] {
        let mut world = start_capped_world(create_settings(), MAXIMUM);
        world.run_until(22 * SECOND);
        assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM);
        let outage = kill_executors(&mut world, absent);
        world.remove_cap(to_set(&ALL));
        world.run_for(pause_us);
        world.apply_cap(to_set(&ALL), create_cap_with_period(10).unwrap());
        world.run_for(3 * SECOND);
        world.undo_fault(outage);
        world.run_until(52 * SECOND);
        assert_eq!(overdraw_cap(&mut world, &ALL), MAXIMUM, "absent={absent:?}");
    }
}

fn create_minute_cap(maximum: u64) -> CapSettings {
    CapSettings { maximum, ..create_cap_with_period(60).unwrap() }
}

/// In these 30 s the first document permits 36, and the second 30. See `bug-longer-period-drops-earlier-counts.md`.
#[test]
#[should_panic(expected = "more has landed than either document permits: first_period_s=10")]
fn known_issue_longer_period_with_a_higher_maximum_drops_the_counts_of_earlier_periods() {
    for first_cap in [create_minute_cap(30), create_cap_with_period(10).unwrap()] {
        let mut world = start_world(Settings { cap: Some(first_cap), ..create_settings() });
        for start_s in [62, 72, 82] {
            world.run_until(start_s * SECOND);
            overdraw_cap(&mut world, &ALL);
        }
        world.apply_cap(to_set(&ALL), create_minute_cap(30));
        world.run_for(SECOND);
        overdraw_cap(&mut world, &ALL);
        let (sum, first_period_s) = (sum_transfers(&world), first_cap.period_s);
        assert!(sum <= 36, "more has landed than either document permits: first_period_s={first_period_s} sum={sum}");
    }
}

/// Both documents have room in the second 10 s. See `bug-longer-period-drops-earlier-counts.md`.
#[test]
#[should_panic(expected = "nothing has landed: first_period_s=60")]
fn known_issue_shorter_period_with_a_lower_maximum_blocks_the_rest_of_the_longer_one() {
    let short_cap = create_cap_with_period(10).unwrap();
    for first_cap in [short_cap, create_minute_cap(6 * MAXIMUM)] {
        let mut world = start_world(Settings { cap: Some(first_cap), ..create_settings() });
        world.run_until(62 * SECOND);
        for number in 1..=MAXIMUM {
            world.fire_trigger(&create_capped_trigger(&world, number, A));
        }
        world.run_for(SECOND);
        world.apply_cap(to_set(&ALL), short_cap);
        world.run_until(75 * SECOND);
        assert!(overdraw_cap(&mut world, &ALL) > 0, "nothing has landed: first_period_s={}", first_cap.period_s);
    }
}
