//! Concurrent intents near a cap.

use quorate_simulator::{CapSettings, Fault, FaultKind, MS, Pin, SECOND, Settings, Trigger, World};
use quorate_types::{ExecutorIndex, TokenId};

use crate::fixture::*;

fn get_token() -> TokenId {
    TokenId::from_name("capped")
}

pub fn create_cap(maximum: u64) -> CapSettings {
    CapSettings { token: Some(get_token()), maximum, period_s: 86_400 }
}

/// A transaction transfers 1 to 3.
pub fn start_capped_world(settings: Settings, maximum: u64) -> World {
    start_world(Settings { cap: Some(create_cap(maximum)), ..settings })
}

pub fn create_capped_trigger(world: &World, intent_number: u64, ingress: ExecutorIndex) -> Trigger {
    let region_index = world.get_settings().topology.get_region_index(ingress);
    Trigger { intent_number, region_index, token: Some(get_token()), pin: Pin::Default(-1), ..create_trigger(ingress) }
}

pub fn sum_transfers(world: &World) -> u64 {
    world.get_history().ledger.landings.iter().map(|landing| landing.transaction.get_transfer_amount()).sum()
}

fn start_global_world_without(dead: &[ExecutorIndex], maximum: u64) -> World {
    let mut world = start_capped_world(Settings::from_built_in(1, "global"), maximum);
    world.apply_fault(FaultKind::Kill.with_targets(dead.iter().copied()));
    world.run_for(SECOND);
    world
}

/// Fires 180 simultaneous intents at the live executors, and returns what they have transferred.
fn sum_burst(mut world: World, dead: &[ExecutorIndex], window_ms: u64) -> u64 {
    for (intent_number, ingress) in (0..180).zip(ALL.into_iter().filter(|index| !dead.contains(index)).cycle()) {
        world.fire_trigger(&Trigger { window_ms, ..create_capped_trigger(&world, intent_number, ingress) });
    }
    world.run_for(SECOND);
    finish_run(&mut world);
    sum_transfers(&world)
}

/// The numbers of the intents are `number_step` apart.
fn assert_cap_is_filled(number_step: u64) {
    for (seed, maximum) in (0..).zip([3, 3, 9, 9, 30, 30, 90, 90]) {
        for dead in [&[][..], &[A], &[A, C]] {
            let settings = if seed % 2 == 0 { create_settings() } else { Settings::from_built_in(1, "global") };
            let mut world = start_capped_world(Settings { seed, ..settings }, maximum);
            world.apply_fault(FaultKind::Kill.with_targets(dead.iter().copied()));
            world.run_for(SECOND);
            let ingresses = ALL.into_iter().filter(|index| !dead.contains(index)).cycle();
            let intent_numbers = (0..5 + 2 * maximum).map(|index| number_step * index);
            for (intent_number, ingress) in intent_numbers.zip(ingresses) {
                world.fire_trigger(&Trigger {
                    window_ms: 1_000,
                    ..create_capped_trigger(&world, intent_number, ingress)
                });
            }
            world.run_for(2 * SECOND);
            let sum = sum_transfers(&world);
            assert!(sum <= maximum, "more than the cap landed: sum={sum} seed={seed} dead={dead:?}");
            let min_sum = maximum * 9 / 10;
            assert!((min_sum..=maximum).contains(&sum), "sum={sum} maximum={maximum} seed={seed} dead={dead:?}");
            finish_run(&mut world);
        }
    }
}

#[test]
fn simultaneous_intents_at_all_ingresses_fill_a_cap_and_do_not_exceed_it() {
    assert_cap_is_filled(2);
}

/// Every eighth key has one prefix, and a compact vote for any of those looks like one for other bytes of each.
#[test]
fn simultaneous_intents_with_one_key_prefix_do_not_exceed_a_cap() {
    assert_cap_is_filled(1);
}

#[test]
fn intent_near_a_cap_lands_within_150_ms_from_every_ingress() {
    for dead in [&[][..], &[A], &[C], &[A, B], &[A, C], &[A, E], &[C, D], &[C, E]] {
        for ingress in ALL.into_iter().filter(|index| !dead.contains(index)) {
            let mut world = start_global_world_without(dead, 3);
            world.fire_trigger(&create_capped_trigger(&world, 0, ingress));
            // Without a cap too, the votes of Frankfurt and Tokyo take 150 ms to return to New York.
            world.run_for(if dead == [A, C] && ingress == B { 155 * MS } else { 150 * MS });
            assert_eq!(count_landings(&world), 1, "dead={dead:?} ingress={ingress}");
        }
    }
}

/// Tokyo claims its share before it hears of the contention.
#[test]
fn burst_fills_a_cap_while_only_a_quorum_is_left() {
    for dead in [[A, B], [A, C], [C, D]] {
        let sum = sum_burst(start_global_world_without(&dead, 90), &dead, 300);
        assert!((88..=90).contains(&sum), "dead={dead:?} sum={sum}");
    }
}

#[test]
fn burst_with_short_windows_fills_a_cap_while_one_executor_is_down() {
    for (dead, window_ms) in ALL.into_iter().flat_map(|dead| [150, 180].map(|window_ms| (dead, window_ms))) {
        let sum = sum_burst(start_global_world_without(&[dead], 90), &[dead], window_ms);
        assert!((81..=90).contains(&sum), "dead={dead} window_ms={window_ms} sum={sum}");
    }
}

#[test]
fn burst_on_slow_disks_does_not_exceed_a_cap() {
    for seed in 0..8 {
        let settings = Settings { sync_us: 300..=20 * MS, shard_count: 4, ..Settings::from_built_in(seed, "global") };
        let mut world = start_capped_world(settings, 45);
        world.apply_fault(FaultKind::Kill.with_targets([C]));
        world.run_for(2 * SECOND + seed * 130 * MS);
        let sum = sum_burst(world, &[C], 300);
        assert!(sum <= 45, "seed={seed} sum={sum}");
    }
}

/// The central executor is in Frankfurt.
#[test]
#[should_panic(expected = "landed after 150 ms")]
fn known_issue_burst_that_takes_most_of_a_cap_is_slow_in_tokyo_without_us_east() {
    let mut world = start_global_world_without(&[A, B], 15);
    // These transfer 9 to 11 in all.
    (0..5).for_each(|intent_number| {
        let pin = Pin::Default(-(intent_number as i64 % 3));
        world.fire_trigger(&Trigger { pin, ..create_capped_trigger(&world, intent_number, E) });
    });
    world.run_for(150 * MS);
    let timely_sum = sum_transfers(&world);
    finish_run(&mut world);
    assert_eq!(world.get_history().ledger.landings.len(), 5);
    assert_eq!(timely_sum, sum_transfers(&world), "landed after 150 ms");
}

/// The claims have no time to come from the central executor, and overlap.
#[test]
#[should_panic(expected = "the cap is not filled")]
fn known_issue_burst_without_time_for_an_order_does_not_fill_a_cap() {
    let sum = sum_burst(start_global_world_without(&[A, B], 90), &[A, B], 200);
    assert!(sum >= 81, "the cap is not filled: sum={sum}");
}

#[test]
fn intent_near_a_cap_lands_although_the_central_executor_has_just_failed() {
    let faults = [
        FaultKind::Kill,
        FaultKind::Pause,
        FaultKind::DivergentBuild,
        FaultKind::SlowDisk { delay_us: SECOND },
        FaultKind::Partition { is_one_way: false },
        FaultKind::Partition { is_one_way: true },
    ];
    for (kind, ingress) in faults.into_iter().flat_map(|kind| [B, C, E].map(|ingress| (kind, ingress))) {
        let mut world = start_capped_world(Settings::from_built_in(1, "global"), 3);
        world.apply_fault(kind.with_targets([A]));
        world.fire_trigger(&create_capped_trigger(&world, 0, ingress));
        world.run_for(300 * MS);
        assert_eq!(count_landings(&world), 1, "kind={kind:?} ingress={ingress}");
        finish_run(&mut world);
    }
}

#[test]
fn central_executor_with_wrong_bytes_or_a_lost_claim_delays_no_intent_by_a_round_trip() {
    let cases = [
        (FaultKind::CorruptInput.with_targets([A]), 130 * MS),
        (FaultKind::CorruptInput.with_targets([A, B]), 160 * MS),
        (FaultKind::MessageLoss { peers: to_set(&[C, D, E]) }.with_targets([A]), 150 * MS),
    ];
    for ((fault, timeout_us), ingress) in cases.into_iter().flat_map(|case| [B, D, E].map(|ingress| (case, ingress))) {
        let mut world = start_capped_world(Settings::from_built_in(1, "global"), 3);
        world.apply_fault(fault);
        world.run_for(2 * SECOND);
        // An intent without a cap shows the wrong bytes.
        world.fire_trigger(&Trigger { token: None, ..create_capped_trigger(&world, 1, ingress) });
        world.run_for(500 * MS);
        world.fire_trigger(&create_capped_trigger(&world, 0, ingress));
        world.run_for(timeout_us);
        assert_eq!(count_landings(&world), 1, "fault={fault:?} ingress={ingress}");
        finish_run(&mut world);
    }
}

#[test]
fn slow_disks_cost_no_intent_near_a_cap() {
    for (delay_us, window_ms) in [(60 * MS, 300), (90 * MS, 300), (20 * MS, 170), (30 * MS, 190)] {
        let mut world = start_capped_world(Settings::from_built_in(1, "global"), 45);
        world.apply_fault(FaultKind::SlowDisk { delay_us }.with_targets(ALL));
        world.run_for(3 * SECOND);
        for (intent_number, ingress) in (0..15).zip([B, D, E].into_iter().cycle()) {
            let call =
                world.fire_trigger(&Trigger { window_ms, ..create_capped_trigger(&world, intent_number, ingress) });
            assert!(await_outcome(&mut world, call).get_signature().is_some(), "delay_us={delay_us} ingress={ingress}");
        }
    }
}

/// Returns the time from a trigger at `ingress` to its landing.
fn measure_landing_us(mut world: World, ingress: ExecutorIndex) -> u64 {
    let start_us = world.get_time_us();
    world.fire_trigger(&create_capped_trigger(&world, 0, ingress));
    finish_run(&mut world);
    world.get_history().ledger.landings.first().map_or(u64::MAX, |landing| landing.arrived_us - start_us)
}

#[test]
fn ample_cap_adds_no_latency_with_any_single_fault() {
    let kinds = [FaultKind::Kill, FaultKind::FeedLag { delay_us: SECOND }, FaultKind::DivergentBuild];
    let faults = kinds.into_iter().flat_map(|kind| ALL.map(|index| kind.with_targets([index])));
    for (fault, ingress) in faults.flat_map(|fault| ALL.map(|ingress| (fault, ingress))) {
        let [plain_us, capped_us] = [false, true].map(|has_cap| {
            let settings = Settings::from_built_in(1, "global");
            let mut world = if has_cap { start_capped_world(settings, 1_000) } else { start_world(settings) };
            world.run_until(10 * SECOND);
            world.apply_fault(fault);
            world.run_for(2 * SECOND);
            measure_landing_us(world, ingress)
        });
        // Only an ingress that cannot build has a peer issue the claim, which may then take a longer path.
        let margin_us = if fault.targets.contains(ingress) { 5 * MS } else { 2 * MS };
        assert!(capped_us <= plain_us.saturating_add(margin_us), "{fault:?} ingress={ingress} {plain_us} {capped_us}");
    }
}

/// E lacks the pinned slot, as an executor with a backlog lacks its build. The peers' reports would take a second.
#[test]
fn executor_that_has_not_built_a_landing_takes_its_charge_and_its_units_from_the_claim() {
    let mut world = start_capped_world(create_settings(), 1_000);
    world.apply_fault(FaultKind::FeedLag { delay_us: 10 * SECOND }.with_targets([E]));
    world.run_for(2 * SECOND);
    for index in 0..3 {
        world.fire_trigger(&create_capped_trigger(&world, 1 + index as u64, A));
        assert!(world.wait_until(TIMEOUT_US, |world| world.list_outcomes(E).len() > index));
        let [own, other] = [E, A].map(|executor| world.list_outcomes(executor).remove(index));
        assert_eq!((own.is_provisional, own.details.charge), (false, other.details.charge));
        let usage = world.list_cap_usage().remove(E);
        assert_eq!(usage.spent + usage.reserved, sum_transfers(&world));
    }
    finish_run(&mut world);
}

#[test]
fn stall_of_the_ingress_causes_no_rival_claim() {
    let mut world = start_capped_world(Settings::from_built_in(1, "global"), 1_000);
    world.apply_fault(FaultKind::SlowBuild { delay_us: 30 * MS }.with_targets([A]));
    let call = world.fire_trigger(&create_capped_trigger(&world, 1, A));
    assert!(await_outcome(&mut world, call).get_signature().is_some());
    assert_eq!(world.get_history().intents[&call.key].reserved_claims.len(), 1);
}

#[test]
fn redundant_bots_use_the_units_of_one_claim_per_intent() {
    for (seed, ingresses) in (0..).zip([[A, C], [A, B], [A, E], [C, E], [B, D]]) {
        let mut world =
            start_capped_world(Settings { shard_count: 2, ..Settings::from_built_in(seed, "global") }, 5_000);
        for intent_number in 0..150 {
            let trigger = create_capped_trigger(&world, intent_number, ingresses[0]);
            world.fire_trigger(&trigger);
            world.run_for(intent_number % 50 * MS);
            let pin = Pin::First { is_unchanged: true };
            world.fire_trigger(&Trigger { pin, ..create_capped_trigger(&world, intent_number, ingresses[1]) });
        }
        finish_run(&mut world);
        assert_eq!(world.get_history().ledger.landings.len(), 150, "ingresses={ingresses:?}");
        crate::cap_faults::await_exact_usage(&mut world);
    }
}

/// Fills a cap of 150 with ids that each reach two ingresses at once. `fault` lasts 800 ms, and starts before half of the cap
/// is spent or shortly after. Expects that no unit stays blocked.
pub fn fill_cap_with_redundant_bots(seed: u64, mut fault: Option<Fault>) {
    let sync_us = 300..=[2, 20][seed as usize % 2] * MS;
    let mut world = start_capped_world(Settings { sync_us, ..Settings::from_built_in(seed, "global") }, 150);
    let window_ms = if seed % 8 < 4 { 300 } else { 3_000 };
    let fault_index = 30 + seed as usize % 7 * 3;
    for index in 0..100 {
        let first = (index + seed as usize) % 5;
        let second = (first + 1 + index / 5 % 4) % 5;
        for (ingress, pin) in [(first, Pin::Default(-1)), (second, Pin::First { is_unchanged: true })] {
            let trigger = create_capped_trigger(&world, 2 * index as u64, ingress);
            world.fire_trigger(&Trigger { pin, window_ms, ..trigger });
        }
        world.run_for(if index % 3 == 0 { 400 * MS } else { 0 });
        if let Some(fault) = fault.take_if(|_| index == fault_index) {
            world.apply_fault(fault);
        } else if index == fault_index + 6 {
            world.undo_all_faults();
        }
    }
    finish_run(&mut world);
    world.run_for(10 * SECOND);
    let (sum, usage) = (sum_transfers(&world), crate::cap_faults::list_usage(&world));
    assert!(usage.iter().all(|&(spent, _)| spent == sum), "seed={seed} sum={sum} usage={usage:?}");
    assert!(usage.iter().all(|&(_, reserved)| reserved == 0), "units stay blocked: seed={seed} usage={usage:?}");
    assert!(sum > 125, "seed={seed} sum={sum}");
}

/// The claims overlap near the cap, and some that lose are higher than the granted one.
#[test]
fn redundant_bots_near_a_cap_leave_no_unit_blocked() {
    for seed in [5, 8, 9, 13, 16, 65] {
        fill_cap_with_redundant_bots(seed, None);
    }
}

/// C and D see landings before the grant of a higher claim. A start copies their spent units, and would be the third holder.
#[test]
fn restart_under_redundant_bots_leaves_no_unit_blocked() {
    fill_cap_with_redundant_bots(0, Some(FaultKind::Kill.with_targets([A])));
    fill_cap_with_redundant_bots(1, Some(FaultKind::Wipe.with_targets([B])));
}

/// Far from the cap, the peers spend the granted claim before Tokyo's arrives, and so do not report that.
#[test]
fn holder_of_a_late_losing_claim_drops_its_units_while_a_peer_is_down() {
    let mut world = start_global_world_without(&[B], 5_000);
    for intent_number in 0..20 {
        world.fire_trigger(&create_capped_trigger(&world, intent_number, C));
        let pin = Pin::First { is_unchanged: true };
        world.fire_trigger(&Trigger { pin, ..create_capped_trigger(&world, intent_number, E) });
    }
    world.run_for(3 * SECOND);
    assert_eq!(world.get_history().ledger.landings.len(), 20);
    let get_blocked_count = |world: &World| {
        let usage = world.list_cap_usage().pop().expect("E is running");
        usage.spent + usage.reserved
    };
    assert!(get_blocked_count(&world) > sum_transfers(&world), "no losing claim is left");
    assert!(world.wait_until(15 * SECOND, |world| get_blocked_count(world) == sum_transfers(world)));
    finish_run(&mut world);
}
