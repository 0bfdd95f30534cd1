//! Landings of a stolen key that raise no alarm. Each test first runs its schedule without the trigger.

use quorate_simulator::{SECOND, Settings, Trigger};
use quorate_types::RequestFlags;

use crate::fixture::*;

/// The audit waits for E, whose watermark has passed the landing when it returns.
#[test]
#[should_panic(expected = "no executor has raised an alarm: retention_slots=Some(25)")]
fn known_issue_crash_past_the_retention_hides_a_foreign_landing() {
    for retention_slots in [None, Some(25)] {
        let mut world = start_world(Settings { retention_slots, has_retention_grace: true, ..create_settings() });
        // The checkers need a trigger for each landed key. A dry run leaves no state.
        let flags = RequestFlags { is_dry_run: true, ..RequestFlags::default() };
        world.fire_trigger(&Trigger { flags, ..create_trigger(A) });
        world.run_for(5 * SECOND);
        let outage = kill_executors(&mut world, &[E]);
        world.land_foreign_transaction(get_key());
        world.run_for(25 * SECOND);
        world.undo_fault(outage);
        world.run_for(45 * SECOND);
        assert_eq!(count_landings(&world), 1);
        let has_alarm = !get_intent(&world).foreign_at.is_empty();
        assert!(has_alarm, "no executor has raised an alarm: retention_slots={retention_slots:?}");
    }
}
