//! Fixed seeds of the random simulation and of the liveness study, and the model check within small bounds.

use quorate_simulator::model::{Bounds, RefusalBounds, check_model, check_refusal_model};
use quorate_simulator::study::{Case, Measurement, Traffic};
use quorate_simulator::{Hedging, run_seed};
use rayon::prelude::*;

#[test]
fn fixed_seeds_keep_every_guarantee() {
    (0..600).into_par_iter().for_each(|seed| assert_eq!(run_seed(seed).violations, [], "seed={seed}"));
}

#[test]
fn seed_replays_exactly() {
    let get_trace_hash = |seed| run_seed(seed).history.trace_hash;
    let hashes: Vec<u64> = (0..20).map(get_trace_hash).collect();
    assert_eq!((0..20).into_par_iter().map(get_trace_hash).collect::<Vec<_>>(), hashes);
    assert!(hashes.windows(2).all(|pair| pair[0] != pair[1]));
}

fn measure_case(traffic: Traffic, fault_count: usize) -> Measurement {
    let case = Case { topology_name: "global", hedging: Hedging::All, traffic, fault_count };
    let measurements = (0..20).into_par_iter().map(|seed| case.measure_seed(seed));
    let measurement = measurements.reduce(Measurement::default, Measurement::merge);
    assert_eq!(measurement.violations, []);
    measurement
}

#[test]
fn one_fault_causes_no_miss_among_redundant_bots() {
    assert_eq!(measure_case(Traffic::Redundant, 1).get_miss_count(), 0);
}

#[test]
fn two_faults_cause_no_uncontested_miss() {
    assert_eq!(measure_case(Traffic::Uncontested, 2).get_miss_count(), 0);
}

#[test]
fn healthy_cluster_is_near_the_floor_with_about_one_copy() {
    for topology_name in ["global", "atlantic", "global-single-ledger"] {
        let hedging = Hedging::All;
        let measurement =
            Case { topology_name, hedging, traffic: Traffic::Uncontested, fault_count: 0 }.measure_seed(0);
        assert!(measurement.excess_latencies_us.iter().all(|&excess_us| excess_us < 4_000), "topology={topology_name}");
        assert!(measurement.copy_count * 100 < measurement.intent_count * 120, "topology={topology_name}");
    }
}

#[test]
fn model_holds_within_small_bounds() {
    for bounds in Bounds::SMALL {
        assert_eq!(check_model(bounds, 2).failures, [""; 0], "bounds={bounds:?}");
    }
}

#[test]
fn refusal_model_holds_within_small_bounds() {
    for bounds in RefusalBounds::SMALL {
        assert_eq!(check_refusal_model(bounds, 2).failures, [""; 0], "bounds={bounds:?}");
    }
}
