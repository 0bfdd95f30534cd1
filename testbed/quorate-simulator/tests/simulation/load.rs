//! Workloads with costs. Time is simulated, so the figures do not depend on the machine.

use std::path::Path;

use quorate_bench::load::workload::Workload;
use quorate_simulator::MS;
use quorate_simulator::load::{Figures, LoadReport, LoadSettings, run_workload};

pub const SETTINGS: LoadSettings =
    LoadSettings { scale: 0.25, cost_factor: 1.0, shard_count: 3, ledger_link_rate: None, token_per_bot: false };

pub fn run_timeline(topology: &str, duration_s: u64, timeline: &str) -> LoadReport {
    run_scaled_timeline(SETTINGS.scale, topology, duration_s, timeline)
}

fn run_scaled_timeline(scale: f64, topology: &str, duration_s: u64, timeline: &str) -> LoadReport {
    run_seeded_timeline(41, LoadSettings { scale, ..SETTINGS }, topology, duration_s, timeline)
}

pub fn run_seeded_timeline(
    seed: u64,
    settings: LoadSettings,
    topology: &str,
    duration_s: u64,
    timeline: &str,
) -> LoadReport {
    let text = format!(
        "name = 'test'\nseed = {seed}\nwarmup_s = 1\nduration_s = {duration_s}\ntopology = '{topology}'\n\
         [load]\nclients_per_region = 8\nretry_fraction = 0.02\n{timeline}"
    );
    let report = run_workload(&Workload::parse(&text, Path::new(".")).unwrap(), settings);
    assert_eq!(report.violations, [], "{report}");
    report
}

fn run_fault(topology: &str, fault: &str) -> LoadReport {
    run_timeline(topology, 4, &format!("[[phase]]\nrate = 40000\n[[fault]]\nat_s = 0.7\nduration_s = 2\n{fault}"))
}

#[test]
fn overload_lands_most_of_the_capacity_rejects_the_rest_and_ends_with_its_load() {
    let phases = "[[phase]]\nrate = 40000\n[[phase]]\nstart_s = 1\nrate = 200000\n[[phase]]\nstart_s = 5\nrate = 40000";
    let report = run_timeline("global", 7, phases);
    let steady = Figures::sum(report.seconds[2..5].iter().flatten());
    // These costs hold about 100,000 intents/s of even traffic.
    assert!(steady.get_landed_count() as f64 > 3.0 * 80_000.0 * SETTINGS.scale, "{report}");
    assert!(steady.rejected_count * 100 > steady.get_missed_count() * 98, "{report}");
    assert_eq!(Figures::sum(&report.seconds[6]).get_missed_count(), 0, "{report}");
    assert!(report.inter_region_bytes_per_intent < 1_000, "{report}");
}

/// A tenth of these triggers missed while every executor terminated every intent of the outage, at full speed.
#[test]
fn intents_of_an_outage_are_terminated_once_and_yield_to_new_triggers() {
    let text = std::fs::read_to_string("../../workloads/outages.toml").unwrap();
    let (load, _) = text.split_once("[[fault]]").unwrap();
    for kind in ["pause", "ledger_partition"] {
        let targets = "targets = ['us-east', 'eu-central', 'ap-northeast']";
        let text = format!("{load}[[fault]]\nkind = '{kind}'\n{targets}\nat_s = 1\nduration_s = 3");
        let workload = Workload { warmup_s: 1.0, duration_s: 12.0, ..Workload::parse(&text, Path::new(".")).unwrap() };
        let report = run_workload(&workload, LoadSettings { scale: 0.03, ..SETTINGS });
        let later = Figures::sum(report.seconds[5..].iter().flatten());
        assert!(later.get_missed_count() * 100 < later.intent_count, "kind={kind}\n{report}");
        assert!(report.inter_region_bytes_per_intent < 3_200, "kind={kind}\n{report}");
        assert_eq!(report.violations, [], "kind={kind}");
    }
}

#[test]
fn flood_costs_no_high_priority_intent_and_ends_with_its_load() {
    let timeline = "high_priority_fraction = 0.05\n[[phase]]\nrate = 10000\n[[phase]]\nstart_s = 1\nrate = 300000\n\
        [[phase]]\nstart_s = 3\nrate = 20000";
    let report = run_scaled_timeline(0.15, "global", 5, timeline);
    let flood = Figures::sum(report.seconds[1..3].iter().flatten());
    assert_eq!(flood.high_priority_missed_count, 0, "{report}");
    // These costs hold about 100,000 intents/s.
    assert!(flood.get_landed_count() as f64 > 2.0 * 70_000.0 * 0.15, "{report}");
    assert_eq!(Figures::sum(&report.seconds[4]).get_missed_count(), 0, "{report}");
}

#[test]
fn bursts_above_the_capacity_all_land() {
    for topology in ["global", "atlantic", "global-single-ledger"] {
        let report =
            run_timeline(topology, 3, "[[phase]]\nrate = 50000\nslot_burst_fraction = 0.7\nslot_burst_ms = 60");
        assert_eq!(report.sum_figures().get_missed_count(), 0, "topology={topology}\n{report}");
    }
}

#[test]
fn slow_executors_cause_no_miss() {
    for fault in [
        "kind = 'bandwidth'\nmbit_s = 15\ntargets = ['us-east-1']",
        "kind = 'delay'\ndelay_ms = 190\njitter_ms = 0\ntargets = ['ap-northeast-1']",
        "kind = 'delay'\ndelay_ms = 190\njitter_ms = 0\ntargets = ['eu-central-1']",
        "kind = 'delay'\ndelay_ms = 60\njitter_ms = 0\ntargets = ['ap-northeast-1']",
        "kind = 'feed_lag'\ndelay_ms = 900\ntargets = ['ap-northeast-1']",
        "kind = 'packet_loss'\nloss_percent = 35\ntargets = ['eu-central-2']",
        "kind = 'slow_disk'\ndelay_ms = 120\ntargets = ['us-east-2', 'eu-central-1']",
        "kind = 'corrupt_input'\ntargets = ['us-east']",
        "kind = 'wipe'\ntargets = ['us-east-1']",
    ] {
        let report = run_fault("global", fault);
        assert_eq!(report.sum_figures().get_missed_count(), 0, "{fault}\n{report}");
    }
}

/// It needs the full scale: below it the retry budget lets the ingresses request most of the votes that they cannot read.
#[test]
fn divergent_ingresses_reject_nothing_in_bursts() {
    let timeline = "[[phase]]\nrate = 40000\nslot_burst_fraction = 0.7\nslot_burst_ms = 60\n\
                    [[fault]]\nat_s = 0.7\nduration_s = 1.3\nkind = 'corrupt_input'\ntargets = ['eu-central']";
    let report = run_scaled_timeline(1.0, "atlantic", 2, timeline);
    assert_eq!(report.sum_figures().get_missed_count(), 0, "{report}");
}

#[test]
fn slow_or_silent_ledger_causes_no_miss_and_few_copies() {
    for fault in [
        "kind = 'ledger_delay'\ndelay_ms = 100",
        "kind = 'ledger_loss'\nsubmission_loss_percent = 0\nreceipt_loss_percent = 100",
        "kind = 'ledger_partition'\ntargets = ['eu-central']",
    ] {
        let report = run_fault("global", fault);
        assert_eq!(report.sum_figures().get_missed_count(), 0, "{fault}\n{report}");
        // At this scale the probes alone are 0.15 per intent.
        assert!(report.ledger_copies_per_intent < 1.3, "{fault}\n{report}");
    }
}

#[test]
fn lost_copies_are_repeated() {
    let report = run_fault("global", "kind = 'ledger_loss'\nsubmission_loss_percent = 15\nreceipt_loss_percent = 15");
    assert_eq!(report.sum_figures().get_missed_count(), 0, "{report}");
    assert!(report.find_worst_p99_us() < 150 * MS, "{report}");
}

#[test]
fn run_is_deterministic_and_near_the_floor() {
    let [first, second] = [(); 2].map(|()| run_timeline("global", 1, "[[phase]]\nrate = 40000"));
    assert_eq!(first.to_string(), second.to_string());
    assert!((76 * MS..100 * MS).contains(&first.find_worst_p99_us()), "{first}");
}

#[test]
fn bots_leave_a_region_whose_uplinks_are_all_capped() {
    let report = run_fault("global", "kind = 'bandwidth'\nmbit_s = 15\ntargets = ['us-east']");
    assert_eq!(report.sum_figures().get_missed_count(), 0, "{report}");
}

#[test]
fn full_ledger_link_causes_rejections_instead_of_late_landings() {
    let settings = LoadSettings { cost_factor: 0.3, ledger_link_rate: Some(60_000.0), ..SETTINGS };
    let phases = "[[phase]]\nrate = 40000\n[[phase]]\nstart_s = 1\nrate = 120000\n[[phase]]\nstart_s = 7\nrate = 40000";
    // With an even seed the link buffers 500 ms, which is more than a window. The overload outlasts two base periods.
    let report = run_seeded_timeline(42, settings, "global", 10, phases);
    let steady = Figures::sum(report.seconds[2..7].iter().flatten());
    assert!(steady.get_landed_count() as f64 > 5.0 * 0.8 * 60_000.0 * settings.scale, "{report}");
    let total = report.sum_figures();
    assert!(total.late_count * 10_000 < total.get_landed_count(), "{report}");
    assert!(steady.rejected_count * 100 > steady.get_missed_count() * 98, "{report}");
    assert_eq!(Figures::sum(&report.seconds[9]).get_missed_count(), 0, "{report}");
}

#[test]
fn surge_of_over_three_times_the_ledger_links_rate_lands_almost_nothing_late() {
    let settings = LoadSettings { cost_factor: 0.3, ledger_link_rate: Some(60_000.0), ..SETTINGS };
    let phases = "[[phase]]\nrate = 40000\n[[phase]]\nstart_s = 1\nrate = 200000";
    let report = run_seeded_timeline(44, settings, "global", 3, phases);
    let total = report.sum_figures();
    assert!(total.late_count * 1_000 < total.get_landed_count(), "{report}");
}

/// Runs 20,000 intents/s on uplinks of `mbit_s`. The busiest one needs about 28 Mbit/s.
pub fn run_narrow_links(seed: u64, window_ms: u64, mbit_s: u64) -> LoadReport {
    let load = format!("window_ms = {window_ms}\n[[phase]]\nrate = 20000\n");
    let cap =
        format!("[[fault]]\nat_s = 0.5\nkind = 'bandwidth'\ntargets = ['us-east', 'eu-central']\nmbit_s = {mbit_s}");
    run_seeded_timeline(seed, SETTINGS, "global", 6, &format!("{load}{cap}"))
}

#[test]
fn short_window_does_not_congest_links_that_carry_the_load() {
    for seed in [41, 45] {
        let [short, long] = [140, 300].map(|window_ms| run_narrow_links(seed, window_ms, 31));
        assert_eq!(short.sum_figures().get_missed_count(), 0, "{short}");
        let max_bytes = long.inter_region_bytes_per_intent * 101 / 100;
        assert!(short.inter_region_bytes_per_intent <= max_bytes, "max_bytes={max_bytes}\n{short}");
    }
}

pub fn run_overloaded_links(regions: &str) -> LoadReport {
    let fault = format!("[[fault]]\nat_s = 0.2\nkind = 'bandwidth'\ntargets = [{regions}]\nmbit_s = 12");
    let settings = LoadSettings { scale: 0.1, ..SETTINGS };
    // With an even seed a link buffers 500 ms.
    run_seeded_timeline(42, settings, "global", 3, &format!("[[phase]]\nrate = 40000\n{fault}"))
}

#[test]
fn overloaded_links_with_deep_buffers_reject_triggers_that_cannot_land() {
    let report = run_overloaded_links("'us-east', 'eu-central', 'ap-northeast'");
    let figures = report.sum_figures();
    assert!(figures.rejected_count * 4 >= figures.get_missed_count(), "{report}");
}

/// Without the hold of a severe overload, admission alternates between taking everything, which misses, and nothing.
#[test]
fn overload_in_which_admitted_intents_miss_keeps_landing_and_rejects_the_rest() {
    let cases = [
        (0.3, 140_000, "kind = 'bandwidth'\nmbit_s = 70", 22_000.0),
        (1.0, 250_000, "kind = 'packet_loss'\nloss_percent = 10", 80_000.0),
    ];
    for (cost_factor, rate, fault, min_landing_rate) in cases {
        let settings = LoadSettings { scale: 0.05, cost_factor, ..SETTINGS };
        let targets = "targets = ['us-east', 'eu-central', 'ap-northeast']";
        let regions = "regions = { us-east = 0.5, eu-central = 0.3, ap-northeast = 0.2 }";
        let timeline = format!("{regions}\n[[phase]]\nrate = {rate}\n[[fault]]\nat_s = 0\n{targets}\n{fault}");
        let report = run_seeded_timeline(42, settings, "global", 5, &timeline);
        let steady = Figures::sum(report.seconds[1..5].iter().flatten());
        assert!(steady.get_landed_count() as f64 > 4.0 * min_landing_rate * settings.scale, "{fault}\n{report}");
        assert!(steady.rejected_count * 100 > steady.get_missed_count() * 90, "{fault}\n{report}");
    }
}

/// Without the bandwidth caps, these executors land every trigger of those seconds. See `bug-random-workload-misses.md`.
#[test]
#[should_panic(expected = "triggers miss after the outage")]
fn known_issue_only_quorum_misses_while_it_finishes_the_intents_of_an_outage() {
    let timeline = "[[phase]]\nrate = 40000\n\
        [[fault]]\nat_s = 0.1\nduration_s = 10.8\nkind = 'kill'\ntargets = ['us-east']\n\
        [[fault]]\nat_s = 1\nduration_s = 6\nkind = 'bandwidth'\nmbit_s = 21\ntargets = ['ap-northeast-1', 'eu-central-1']";
    let report =
        run_seeded_timeline(41, LoadSettings { scale: 0.05, cost_factor: 1.6, ..SETTINGS }, "global", 11, timeline);
    let missed_count = Figures::sum(report.seconds[8..].iter().flatten()).get_missed_count();
    assert_eq!(missed_count, 0, "triggers miss after the outage\n{report}");
}

#[test]
fn gradual_rise_of_a_delay_rejects_nothing_that_can_land() {
    let create_step = |index: u32| {
        format!("[[fault]]\nat_s = {}\nkind = 'delay'\ntargets = ['us-east']\ndelay_ms = 12\n", f64::from(index) / 10.0)
    };
    let steps: String = (0..40).map(create_step).collect();
    let load = "window_ms = 1000\nregions = { us-east = 1.0 }\n[[phase]]\nrate = 4000\n";
    let report = run_timeline("global", 6, &format!("{load}{steps}"));
    assert_eq!(report.sum_figures().get_missed_count(), 0, "{report}");
}

#[test]
fn overload_with_caps_lands_nearly_as_much_and_claims_each_intent_once() {
    let [plain, capped] = [false, true].map(|has_caps| {
        let phases = "[[phase]]\nrate = 40000\n[[phase]]\nstart_s = 1\nrate = 200000";
        run_scaled_timeline(0.1, "global", 4, &format!("has_caps = {has_caps}\n{phases}"))
    });
    let [plain_count, capped_count] = [&plain, &capped].map(|report| report.sum_figures().get_landed_count());
    assert!(capped_count * 100 >= plain_count * 85, "{plain}\n{capped}");
    assert!(capped.claims_per_intent < 1.05, "{capped}");
}
