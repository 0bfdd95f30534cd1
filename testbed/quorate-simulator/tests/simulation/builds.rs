//! Who builds an intent, and builds that run while their shard handles other input.

use std::sync::Arc;

use quorate_simulator::{Costs, SECOND, Settings, Trigger};
use quorate_types::{BuildError, Request, TokenId};
use quorate_voting::{BuildId, MAX_BUILD_BATCH_COUNT, Shard};
use quorate_wire::LogRecord;
use rayon::prelude::*;

use crate::fixture::{D, E, create_settings, create_trigger, start_world};
use crate::load::{SETTINGS, run_seeded_timeline, run_timeline};
use crate::lost_skip::{StubNode, build_transaction, create_request};

/// Every slot begins with a burst above the capacity.
const BURSTS: &str = "[[phase]]\nrate = 50000\nslot_burst_fraction = 0.6\nslot_burst_ms = 80\n";

#[test]
fn all_executors_sign_with_spare_cpu_and_again_after_a_backlog() {
    let report = run_timeline("global", 2, "[[phase]]\nrate = 30000");
    assert!(report.signers_per_intent > 4.9, "{report}");
    let report = run_timeline("global", 8, &format!("{BURSTS}[[phase]]\nstart_s = 0.1\nrate = 20000"));
    assert!(report.signers_per_intent > 4.6, "{report}");
}

#[test]
fn backups_stay_deferred_in_bursts() {
    // The queues of `BURSTS` are at the threshold of a backlog, so its deferral is intermittent.
    let report = run_timeline("global", 2, "[[phase]]\nrate = 65000\nslot_burst_fraction = 0.6\nslot_burst_ms = 80");
    assert!(report.signers_per_intent < 3.5 && report.sum_figures().get_missed_count() == 0, "{report}");
}

#[test]
fn overload_keeps_its_throughput_with_few_signers() {
    let measure_landed_share = |seed| {
        let report = run_seeded_timeline(seed, SETTINGS, "global", 3, "[[phase]]\nrate = 150000");
        let figures = report.sum_figures();
        // A quorum needs three signers.
        let admitted_share = 1.0 - figures.rejected_count as f64 / figures.intent_count as f64;
        assert!(report.signers_per_intent / admitted_share < 4.0, "too many signers with seed={seed}:\n{report}");
        1.0 - figures.get_missed_count() as f64 / figures.intent_count as f64
    };
    // The two in us-east limit the throughput. Single runs differ by 10 points.
    let shares: Vec<f64> = (41..45_u64).into_par_iter().map(measure_landed_share).collect();
    assert!(shares.iter().sum::<f64>() / shares.len() as f64 > 0.63, "shares={shares:?}");
}

#[test]
fn failure_while_backups_are_deferred_costs_no_trigger() {
    for (kind, target) in [("kill", "us-east-1"), ("pause", "us-east-2"), ("kill", "eu-central-1")] {
        let fault = format!("[[fault]]\nat_s = 0.45\nduration_s = 5\nkind = '{kind}'\ntargets = ['{target}']");
        let report = run_timeline("global", 2, &format!("{BURSTS}{fault}"));
        assert_eq!(report.sum_figures().get_missed_count(), 0, "{fault}\n{report}");
    }
}

fn take_builds(shard: &mut Shard<(), StubNode>) -> Vec<(BuildId, Request)> {
    let mut builds = Vec::new();
    shard.advance_state();
    shard.take_builds(MAX_BUILD_BATCH_COUNT, |id, request| builds.push((id, request.clone())));
    builds
}

/// Returns a shard whose only request is being built.
fn start_build() -> (Shard<(), StubNode>, BuildId, Request) {
    let mut shard = Shard::new(Arc::new(create_settings().create_cluster(D)), Arc::default());
    shard.activate();
    shard.handle_message(E, create_request(b"\0x").0);
    let [(id, request)] = take_builds(&mut shard).try_into().unwrap();
    (shard, id, request)
}

#[test]
fn build_that_lacked_its_slot_is_repeated_once_for_each_new_slot_even_if_that_overtook_the_result() {
    let (mut shard, id, _) = start_build();
    shard.handle_new_slot();
    assert!(take_builds(&mut shard).is_empty(), "the first attempt is still running");
    shard.handle_builds(vec![(id, Err(BuildError::SlotUnavailable))]);
    let [(id, _)] = take_builds(&mut shard).try_into().unwrap();
    shard.handle_builds(vec![(id, Err(BuildError::SlotUnavailable))]);
    assert!(take_builds(&mut shard).is_empty(), "no slot has arrived since the second attempt");
    shard.handle_new_slot();
    assert_eq!(take_builds(&mut shard).len(), 1);
}

#[test]
fn only_the_result_of_the_running_attempt_leads_to_a_vote() {
    let (mut shard, first_id, request) = start_build();
    shard.handle_builds(vec![(first_id, Err(BuildError::SlotUnavailable))]);
    shard.handle_new_slot();
    let [(second_id, _)] = take_builds(&mut shard).try_into().unwrap();
    for (id, expected_vote_count) in [(first_id, 0), (second_id, 1)] {
        shard.handle_builds(vec![(id, Ok(build_transaction(&request)))]);
        shard.advance_state();
        let is_vote =
            |entry: &&LogRecord| matches!(entry, LogRecord::Intent { record, .. } if !record.ballots.is_empty());
        assert_eq!(shard.effects.log_records.iter().filter(is_vote).count(), expected_vote_count);
    }
}

#[test]
fn backlog_divides_the_builds_between_the_two_regions_with_two_executors() {
    let report = run_timeline(
        "global",
        2,
        "regions = { us-east = 0.5, eu-central = 0.3, ap-northeast = 0.2 }\n[[phase]]\nrate = 95000",
    );
    // Each executor in us-east is in the nearest quorum of 85% of the intents. The four can share them at 70% each.
    assert!(report.max_signer_share < 0.78 && report.sum_figures().get_missed_count() == 0, "{report}");
}

/// The flood's first 60 ms are admitted, and are a second of builds.
#[test]
fn start_of_a_flood_costs_another_token_no_intent() {
    let costs = Costs { build_ns: 200_000, pass_ns: 200_000, ..Costs::BUILDS_ONLY };
    let mut world = start_world(Settings { costs, ..create_settings() });
    let mut light_calls = Vec::new();
    // Odd numbers would give a thousand intents one key prefix.
    for intent_number in (0..20_000).step_by(2) {
        let token = Some(TokenId::from_name(if intent_number % 500 == 498 { "light" } else { "flood" }));
        let call = world.fire_trigger(&Trigger { intent_number, token, ..create_trigger(intent_number as usize % 3) });
        light_calls.extend((intent_number % 500 == 498).then_some(call));
        world.run_for(10);
    }
    world.run_for(SECOND);
    let is_missed = |&index: &usize| world.get_history().iter_landings(light_calls[index].key).next().is_none();
    assert_eq!(Vec::from_iter((0..light_calls.len()).filter(is_missed)), [0; 0]);
    assert!(world.get_history().ledger.landings.len() < 5_000, "the flood is no overload");
}
