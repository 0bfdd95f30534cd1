//! Equal requests with different tokens land as one request does, and their outcome has one token.

use quorate_simulator::{FaultKind, MS, SECOND, Trigger, World};
use quorate_types::{ExecutorIndex, TokenId};

use crate::collisions::start_global_world;
use crate::fixture::*;

/// Gives each of `ingresses` an equal request at once. Returns the time until the landing.
fn land_equal_requests(world: &mut World, ingresses: [ExecutorIndex; 2], token_names: [&str; 2]) -> u64 {
    let start_us = world.get_time_us();
    for (ingress, name) in ingresses.into_iter().zip(token_names) {
        let token = Some(TokenId::from_name(name));
        world.fire_trigger(&Trigger { token, region_index: ingress / 2, ..create_trigger(ingress) });
    }
    assert!(world.wait_until(SECOND, |world| count_landings(world) == 1), "token_names={token_names:?}");
    world.get_history().iter_landings(get_key()).next().unwrap().arrived_us - start_us
}

#[test]
fn different_tokens_delay_no_landing_and_every_executor_stores_the_same_one() {
    for (failed, ingresses) in [(&[][..], [A, C]), (&[E], [A, C]), (&[B], [A, C]), (&[B, D], [A, C]), (&[C, D], [A, E])]
    {
        let [shared_us, separate_us] = [["first", "first"], ["first", "second"]].map(|token_names| {
            let mut world = start_global_world();
            world.apply_fault(FaultKind::Kill.with_targets(failed.iter().copied()));
            world.run_for(4 * SECOND);
            let landing_us = land_equal_requests(&mut world, ingresses, token_names);
            world.run_for(3 * SECOND);
            let live = (to_set(&ALL) - to_set(failed)).iter();
            let tokens: Vec<_> = live.map(|index| world.list_outcomes(index)[0].details.token).collect();
            assert!(tokens.iter().all(|token| token.is_some() && *token == tokens[0]), "failed={failed:?} {tokens:?}");
            finish_run(&mut world);
            landing_us
        });
        assert!(separate_us < shared_us + 5 * MS, "failed={failed:?} shared_us={shared_us} separate_us={separate_us}");
    }
}

#[test]
fn partition_after_the_send_leaves_no_two_tokens() {
    let mut world = start_global_world();
    world.apply_fault(FaultKind::Kill.with_targets([E]));
    world.run_for(4 * SECOND);
    land_equal_requests(&mut world, [A, C], ["first", "second"]);
    world.apply_fault(FaultKind::LinkPartition { peers: to_set(&[C, D]) }.with_targets([A, B]));
    world.run_for(3 * SECOND);
    let tokens = [A, B, C, D].map(|index| world.list_outcomes(index)[0].details.token);
    assert!(tokens.iter().flatten().all(|&token| Some(token) == tokens.into_iter().flatten().next()), "{tokens:?}");
    finish_run(&mut world);
}
