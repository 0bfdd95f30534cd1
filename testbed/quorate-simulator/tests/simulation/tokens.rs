//! Equal requests with different tokens land as one request does, and their outcome has one token.

use quorate_simulator::{FaultKind, MS, SECOND, Settings, Trigger, World, create_topology};
use quorate_types::{ExecutorIndex, TokenId};

use crate::collisions::{create_rival, start_global_world};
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

/// Certifies the request of `token_names[0]` at A, B and C while D and E vote for the other, and then applies `kinds` to the
/// executors before any has an outcome. Returns the token on which they settle.
fn settle_token_after_restarts(token_names: [&str; 2], kinds: [FaultKind; 5]) -> Option<TokenId> {
    let mut world = start_world(create_settings());
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let losses = [drop_messages(&mut world, &[A, B, C], &[D, E]), drop_messages(&mut world, &[D, E], &[A, B, C])];
    land_equal_requests(&mut world, [A, D], token_names);
    assert_eq!((find_voters(&world), get_intent(&world).outcome_holders), (to_set(&ALL), to_set(&[])));
    let faults = ALL.map(|index| world.apply_fault(kinds[index].with_targets([index])));
    faults.into_iter().chain(losses).for_each(|fault| world.undo_fault(fault));
    let is_final = |world: &World, index| world.list_outcomes(index).iter().any(|outcome| !outcome.is_provisional);
    assert!(world.wait_until(TIMEOUT_US, |world| ALL.iter().all(|&index| is_final(world, index))));
    finish_run(&mut world);
    world.list_outcomes(E)[0].details.token
}

#[test]
fn landing_whose_certificate_is_lost_gets_the_certified_token_or_none() {
    use FaultKind::{Kill, Wipe};
    for token_names in [["first", "second"], ["second", "first"]] {
        let expected = Some(TokenId::from_name(token_names[0]));
        assert_eq!(settle_token_after_restarts(token_names, [Kill; 5]), expected, "token_names={token_names:?}");
        assert_eq!(settle_token_after_restarts(token_names, [Kill, Kill, Kill, Wipe, Wipe]), expected);
        let token = settle_token_after_restarts(token_names, [Wipe, Wipe, Kill, Kill, Kill]);
        assert!(token.is_none() || token == expected, "token_names={token_names:?}");
    }
}

/// Restarts every executor, so that none needs the blocks for its start.
fn restart_beside_active_peer(world: &mut World) {
    for targets in [&[A, B][..], &[C], &[D, E]] {
        let outage = kill_executors(world, targets);
        world.undo_fault(outage);
        assert!(world.wait_until(TIMEOUT_US, World::is_ready));
    }
}

/// A, B and C certify the first request, and lose their disks in turn before its block arrives. Only the votes for the second remain.
#[test]
fn landing_whose_voters_lose_their_disks_in_turn_does_not_get_the_token_of_a_rival() {
    for token_names in [["first", "second"], ["second", "first"]] {
        let mut world = start_world(create_settings());
        world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
        world.apply_fault(FaultKind::BlockLag { delay_us: 5 * SECOND }.with_targets(ALL));
        let losses = [drop_messages(&mut world, &[A, B, C], &[D, E]), drop_messages(&mut world, &[D, E], &[A, B, C])];
        land_equal_requests(&mut world, [A, D], token_names);
        restart_beside_active_peer(&mut world);
        losses.into_iter().for_each(|fault| world.undo_fault(fault));
        for index in [A, B, C] {
            assert!(world.wait_until(TIMEOUT_US, World::is_ready));
            restart_executor(&mut world, index, FaultKind::Wipe);
        }
        assert_eq!(get_intent(&world).outcome_holders, to_set(&[]));
        world.run_for(TIMEOUT_US);
        let outcome = world.list_outcomes(E).remove(0);
        assert_eq!((outcome.is_provisional, outcome.details.token), (false, None), "token_names={token_names:?}");
        finish_run(&mut world);
    }
}

/// D and E vote for other bytes, and copy the request that has landed in their next start. They then hold its only copies.
#[test]
fn start_logs_a_request_that_it_copies_after_its_close() {
    let mut world = start_world(Settings { checkpoint_interval_us: 10 * SECOND, ..create_settings() });
    world.apply_fault(FaultKind::LedgerLoss { submission_fraction: 0.0, receipt_fraction: 1.0 }.with_targets(ALL));
    let lag = world.apply_fault(FaultKind::BlockLag { delay_us: 5 * SECOND }.with_targets(ALL));
    let losses = [drop_messages(&mut world, &[A, B, C], &[D, E]), drop_messages(&mut world, &[D, E], &[A, B, C])];
    [create_rival(0, A, 1), create_rival(0, D, 2)].iter().for_each(|trigger| _ = world.fire_trigger(trigger));
    assert!(world.wait_until(SECOND, |world| count_landings(world) == 1 && find_voters(world) == to_set(&ALL)));
    restart_beside_active_peer(&mut world);
    losses.into_iter().for_each(|fault| world.undo_fault(fault));
    let outage = kill_executors(&mut world, &ALL);
    assert_eq!(get_intent(&world).outcome_holders, to_set(&[]));
    [A, B, C].into_iter().for_each(|index| world.wipe_disk(index));
    [outage, lag].into_iter().for_each(|fault| world.undo_fault(fault));
    assert!(crate::epochs::force_recovery(&mut world, to_set(&ALL)));
    world.run_for(2 * TIMEOUT_US);
    let outcome = world.list_outcomes(A).remove(0);
    assert!(!outcome.is_provisional && outcome.action_hash.is_some(), "outcome={outcome:?}");
    finish_run(&mut world);
}

/// A and B vote for different tokens, which permits the send. C could have completed either certificate.
#[test]
fn landing_without_a_certificate_gets_a_token_if_no_executor_has_restarted() {
    let mut world = start_world(Settings::new(1, create_topology(&[1; 3], |_, _| 10)));
    world.run_for(5 * SECOND);
    drop_messages(&mut world, &[A, B], &[C]);
    land_equal_requests(&mut world, [A, B], ["first", "second"]);
    world.run_for(4 * SECOND);
    assert_eq!(get_intent(&world).certified_versions, []);
    let tokens = [A, B, C].map(|index| world.list_outcomes(index)[0].get_final_token());
    assert!(tokens[0].is_some() && tokens == [tokens[0]; 3], "tokens={tokens:?}");
    finish_run(&mut world);
}
