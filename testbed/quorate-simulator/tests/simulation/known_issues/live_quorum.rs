//! A live quorum that lands nothing, or never settles its members. Each test first runs its schedule without the trigger.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, Priority, RequestFlags, TokenId};

use crate::collisions::start_global_world;
use crate::fixture::*;

fn try_land_intent(world: &mut World, ingress: ExecutorIndex) -> bool {
    world.fire_trigger(&Trigger { window_ms: 1_000, ..create_trigger(ingress) });
    world.wait_until(2 * SECOND, |world| count_landings(world) == 1)
}

/// The slot state stays current, and the final blocks are late at every executor.
#[test]
#[should_panic(expected = "the intent has not landed: stall_s=30")]
fn known_issue_stall_of_finality_stops_the_landings_of_five_healthy_executors() {
    for stall_s in [0, 30] {
        let mut world = start_world(Settings { chain: Some(create_reliable_chain(4)), ..create_settings() });
        world.apply_fault(FaultKind::FinalityLag { delay_us: stall_s * SECOND }.with_targets(ALL));
        world.run_for(20 * SECOND);
        assert!(try_land_intent(&mut world, A), "the intent has not landed: stall_s={stall_s}");
    }
}

#[test]
#[should_panic(expected = "the intent has not landed: lacking=[2, 3]")]
fn known_issue_block_that_two_nodes_lack_stops_landings_while_an_executor_is_down() {
    for lacking in [&[D][..], &[C, D]] {
        let mut world = start_world(Settings { chain: Some(create_reliable_chain(4)), ..create_settings() });
        kill_executors(&mut world, &[E]);
        world.apply_fault(FaultKind::MissingBlocks.with_targets(lacking.iter().copied()));
        world.run_for(40 * SECOND);
        assert!(try_land_intent(&mut world, A), "the intent has not landed: lacking={lacking:?}");
    }
}

/// Each region has one refusal per second. Every epoch record costs a fee.
#[test]
#[should_panic(expected = "the members keep changing: peers=[2, 3]")]
fn known_issue_cut_route_between_two_regions_changes_the_members_without_end() {
    for peers in [&[A, B, C, D][..], &[C, D]] {
        let mut world = start_global_world();
        world.apply_fault(FaultKind::LinkPartition { peers: to_set(peers) }.with_targets([E]));
        let [_, record_count] = [0, 30].map(|start_s| {
            let earlier_count = world.get_history().ledger.records.len();
            for time_s in start_s..start_s + 30 {
                for ingress in [A, C, E] {
                    let (intent_number, region_index) = (5 * time_s + ingress as u64, ingress / 2);
                    world.fire_trigger(&Trigger {
                        intent_number,
                        region_index,
                        settles: true,
                        ..create_trigger(ingress)
                    });
                }
                world.run_for(SECOND);
            }
            world.get_history().ledger.records.len() - earlier_count
        });
        assert!(record_count <= 2, "the members keep changing: peers={peers:?} record_count={record_count}");
    }
}

/// One token sends 10,000 calls per second that start nothing: expired intents, or settlements of unused ids.
#[test]
#[should_panic(expected = "the intent with a high priority has not landed: settles=true")]
fn known_issue_settlements_of_one_token_cause_rejections_for_another() {
    for settles in [false, true] {
        let mut world = start_world(Settings { max_live_count: Some(1_000), ..create_settings() });
        // The longer round trips reduce the rate of terminations.
        world.apply_fault(FaultKind::Delay { delay_us: 20 * MS, jitter_us: 0 }.with_targets(ALL));
        world.run_for(SECOND);
        let token = Some(TokenId::from_name("flood"));
        let flood = Trigger { token, settles, window_ms: 0, is_abandoned: true, ..create_trigger(A) };
        let flags = RequestFlags { priority: Priority::High, ..RequestFlags::default() };
        let token = Some(TokenId::from_name("other"));
        let mut keys = Vec::new();
        for intent_number in 0..10_000 {
            if intent_number % 500 == 250 {
                keys.push(
                    world
                        .fire_trigger(&Trigger { intent_number, token, flags, is_abandoned: true, ..create_trigger(A) })
                        .key,
                );
            } else {
                world.fire_trigger(&Trigger { intent_number, ..flood });
            }
            world.run_for(100);
        }
        world.run_for(SECOND);
        let missed_count = keys.iter().filter(|&&key| world.get_history().iter_landings(key).count() == 0).count();
        assert_eq!(missed_count, 0, "the intent with a high priority has not landed: settles={settles}");
    }
}
