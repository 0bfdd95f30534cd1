use std::collections::HashSet;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quorate_cluster::FaultKind;

use super::*;

const PEAK: &str = include_str!("../../../../../workloads/peak.toml");
const MINIMAL: &str = "duration_s = 10\ntopology = 'global'\n";

fn parse_workload(text: &str) -> Result<Workload, String> {
    Workload::parse(text, Path::new(".")).map_err(|error| format!("{error:#}"))
}

#[test]
fn every_workload_in_the_repository_is_valid() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() >= 8);
    for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "toml")) {
        assert_eq!(Workload::read_file(path).unwrap().name, path.file_stem().unwrap().to_str().unwrap());
    }
}

#[test]
fn omitted_keys_take_their_defaults() {
    let workload = parse_workload(&format!("{MINIMAL}[load]\nkinds = {{ rebalance = 1 }}\n[[phase]]")).unwrap();
    assert_eq!(workload.get_region_shares(), [1.0 / 3.0; 3]);
    assert_eq!(workload.load.kinds.to_array(), [0.0, 1.0, 0.0]);
    assert_eq!((workload.load.window_ms, workload.phases[0].rate), (300, 40_000.0));
}

#[test]
fn file_with_crlf_and_byte_order_mark_resolves_its_topology_path() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("own.toml"), include_str!("../../../../../topologies/global.toml")).unwrap();
    let text = format!("\u{feff}{}", PEAK.replace("\"global\"", "\"own.toml\"").replace('\n', "\r\n"));
    std::fs::write(directory.path().join("peak.toml"), text).unwrap();
    assert_eq!(Workload::read_file(&directory.path().join("peak.toml")).unwrap(), parse_workload(PEAK).unwrap());
}

#[test]
fn errors_name_the_key_and_the_value() {
    let cases = [
        ("rat = 1; [[phase]]", "rat"),
        ("", "phase"),
        ("phase = []", "phase=[]"),
        ("warmup_s = -1; [[phase]]", "warmup_s = -1"),
        ("[load]; window = 3; [[phase]]", "window"),
        ("[load]; window_ms = 0; [[phase]]", "load.window_ms = 0"),
        ("[load]; retry_fraction = 1.5; [[phase]]", "load.retry_fraction = 1.5"),
        ("[load]; zipf_exponent = nan; [[phase]]", "load.zipf_exponent = NaN"),
        ("[load]; account_count = -4; [[phase]]", "load.account_count: invalid value: integer `-4`"),
        ("[load]; regions = { mars = 1 }; [[phase]]", "load.regions.mars"),
        ("[load]; regions = { us-east = 0.5 }; [[phase]]", "load.regions: the shares sum to 0.5"),
        ("[load]; kinds = { swap = 1 }; [[phase]]", "swap"),
        ("[[phase]]; rate = -5", "phase[0].rate = -5"),
        ("[[phase]]; slot_burst_ms = 500", "phase[0].slot_burst_ms = 500"),
        ("[[phase]]; [[phase]]", "phase[1].start_s=0"),
        ("[[phase]]; [[fault]]; at_s = 11; kind = 'kill'; targets = ['us-east']", "fault[0].at_s = 11"),
        ("[[phase]]; [[fault]]; at_s = 1; kind = 'kill'; targets = ['us-east-3']", "us-east-3"),
        ("[[phase]]; [[fault]]; at_s = 1; kind = 'kill'; targets = ['us-east']; one_way = true", "one_way"),
    ];
    for (text, expected) in cases {
        let message = parse_workload(&format!("{MINIMAL}{}", text.replace("; ", "\n"))).unwrap_err();
        assert!(message.contains(expected), "text={text}, message={message}");
    }
}

#[test]
fn overrides_scale_truncate_and_rename() {
    let workload = parse_workload(include_str!("../../../../../workloads/one-executor-fails.toml")).unwrap();
    let overrides = WorkloadOverrides {
        group_count: None,
        seed: Some(99),
        topology: Some("atlantic".into()),
        rate: Some(500.0),
        duration_s: Some(12.0),
        warmup_s: None,
    };
    let workload = overrides.apply(workload).unwrap();
    assert_eq!((workload.seed, workload.get_peak_rate(), workload.warmup_s), (99, 500.0, 5.0));
    assert_eq!(workload.get_region_shares(), [0.5, 0.3, 0.2]);
    let faults: Vec<_> = workload.faults.iter().map(|scheduled| scheduled.fault.to_string()).collect();
    assert_eq!(faults, ["pause eu-central-1", "kill eu-west-1"]);
    assert_eq!(workload.get_fault_end_s(&workload.faults[1]), 12.0);
}

#[test]
fn random_workloads_are_seeded_overlap_and_cover_every_kind() {
    let generate = |seed| generate_random_workload(seed, "global", 40_000.0, 1800.0).unwrap();
    assert_eq!(generate(1), generate(1));
    assert_ne!(generate(1), generate(2));
    let mut kinds = HashSet::new();
    for seed in 1..=3 {
        let workload = parse_workload(&generate(seed)).unwrap();
        let overlap_count =
            workload.faults.windows(2).filter(|pair| workload.get_fault_end_s(&pair[0]) > pair[1].at_s).count();
        assert!(overlap_count > 50, "seed={seed}, overlap_count={overlap_count}");
        kinds.extend(workload.faults.iter().map(|scheduled| std::mem::discriminant(&scheduled.fault.kind)));
    }
    // All but replace, which is no failure, and clone and rotating_partition, which no workload may have.
    assert_eq!(kinds.len(), FaultKind::NAMES.len() - 3);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn mutated_file_is_rejected_or_round_trips(index in 0..PEAK.len(), insertion in "[-0-9e.=\\[\\]{}\n a-z]{0,4}") {
        if let Ok(workload) = parse_workload(&format!("{}{insertion}{}", &PEAK[..index], &PEAK[index..])) {
            let json = serde_json::to_string(&workload).unwrap();
            prop_assert_eq!(serde_json::from_str::<Workload>(&json).unwrap(), workload);
        }
    }
}
