//! Restarts under load that end an outage. No trigger may miss once a quorum is ready.

use quorate_simulator::MS;

use crate::load::run_timeline;

const LOAD: &str = "[[phase]]\nrate = 40000\nslot_burst_fraction = 0.4\nslot_burst_ms = 110\n";

#[test]
fn restart_without_margin_ends_the_misses_within_its_target() {
    for (topology, divergent, fault) in [
        ("atlantic", "eu-central", "kind = 'kill'\ntargets = ['eu-west-2']"),
        ("global", "eu-central", "kind = 'wipe'\ntargets = ['us-east-2']"),
    ] {
        let divergence = format!("[[fault]]\nat_s = 0\nkind = 'corrupt_input'\ntargets = ['{divergent}']\n");
        let timeline = format!("{LOAD}{divergence}[[fault]]\nat_s = 0.8\nduration_s = 1.2\n{fault}");
        let report = run_timeline(topology, 4, &timeline);
        let ready_us = report.ready_times_us[0];
        assert!(ready_us < 3_500 * MS && report.count_misses_from(ready_us) == 0, "{fault}\n{report}");
    }
}

#[test]
fn cold_start_ends_the_misses_of_every_region() {
    let fault =
        "[[fault]]\nat_s = 0\nduration_s = 1\nkind = 'power_loss'\ntargets = ['us-east', 'eu-central', 'ap-northeast']";
    let report = run_timeline("global", 6, &format!("{LOAD}{fault}"));
    assert!(report.ready_times_us[2] < 5_500 * MS, "{report}");
    assert_eq!(report.count_misses_from(report.ready_times_us[2]), 0, "{report}");
}
