//! Topology files, delays and latency floors.

use std::path::Path;

use quorate_config::Topology;
use quorate_types::ExecutorSet;

const GLOBAL: &str = include_str!("../../../topologies/global.toml");

fn compute_floors_ms(topology: &Topology, down: &[&str]) -> Vec<Option<f64>> {
    let down: ExecutorSet = down.iter().map(|name| topology.find_executor(name).unwrap()).collect();
    let live = topology.get_all_executors() - down;
    (0..topology.get_region_count()).map(|region| topology.compute_floor_ms(region, live)).collect()
}

#[test]
fn executors_are_indexed_in_file_order() {
    let topology = Topology::resolve("global", Path::new(".")).unwrap();
    assert_eq!(
        topology.get_executor_names(),
        ["us-east-1", "us-east-2", "eu-central-1", "eu-central-2", "ap-northeast-1"]
    );
    assert_eq!(topology.find_executors("eu-central"), Some(ExecutorSet(0b01100)));
    assert_eq!(topology.find_executors("us-east-2"), Some(ExecutorSet(0b00010)));
    assert_eq!(topology.find_executors("us"), None);
}

#[test]
fn floors_follow_the_live_executors() {
    let topology = Topology::find_built_in("global").unwrap();
    assert_eq!(compute_floors_ms(&topology, &[]), [Some(41.25), Some(41.25), Some(76.25)]);
    assert_eq!(compute_floors_ms(&topology, &["us-east-1"]), [Some(41.25), Some(41.25), Some(116.25)]);
    assert_eq!(compute_floors_ms(&topology, &["us-east-1", "us-east-2", "eu-central-1"]), [None; 3]);
}

#[test]
fn delays_take_the_shortest_path() {
    let slow_link = Topology::parse(&GLOBAL.replace("rtt_ms = 230", "rtt_ms = 500")).unwrap();
    let missing_link = Topology::parse(GLOBAL.rsplit_once("[[link]]").unwrap().0).unwrap();
    for topology in [slow_link, missing_link] {
        assert_eq!([4, 3, 2].map(|peer| topology.get_peer_delay_ms(2, peer)), [115.0, 0.25, 0.0]);
    }
}

#[test]
fn quorum_size_follows_the_executor_count() {
    for (region_executor_count, expected) in [(1, 2), (2, 3), (3, 4)] {
        let text = GLOBAL.replace("executor_count = 2", &format!("executor_count = {region_executor_count}"));
        assert_eq!(Topology::parse(&text).unwrap().get_quorum_size(), expected);
    }
}

#[test]
fn every_built_in_has_its_own_name() {
    for name in Topology::get_built_in_names() {
        assert_eq!(Topology::find_built_in(name).unwrap().get_name(), name);
    }
    let message = Topology::resolve("globl", Path::new(".")).unwrap_err().to_string();
    assert!(message.contains("\"globl\"") && message.contains("atlantic"), "{message}");
}

#[test]
fn errors_name_the_key_and_the_value() {
    let cases = [
        ("local_rtt_ms = 0.5", "local_rtt = 0.5", "unknown field `local_rtt`"),
        ("local_rtt_ms = 0.5", "local_rtt_ms = nan", "local_rtt_ms = NaN"),
        ("executor_count = 1", "executor_count = 2", "executor_count of all regions = 6: expected 3, 5 or 7"),
        ("executor_count = 1", "executor_count = 99999999999", "regions.ap-northeast.executor_count = 99999999999"),
        ("rtt_ms = 80", "rtt_ms = -80", "rtt_ms = -80.0: expected 0 to 10000"),
        (r#"["us-east", "eu-central"]"#, r#"["us-east", "eu"]"#, r#"link.regions = ["us-east", "eu"]"#),
        (r#"["us-east", "eu-central"]"#, r#"["us-east", "us-east"]"#, "two different regions"),
        (r#"["us-east", "eu-central"]"#, r#"["ap-northeast", "us-east"]"#, "without another link"),
        ("[regions]", "[regions]\n\"../x\" = { executor_count = 0, ledger_rtt_ms = 2 }", r#"regions = "../x""#),
        ("[regions]", "[regions]\nus-east-1 = { executor_count = 0, ledger_rtt_ms = 2 }", "occurs more than once"),
        ("[regions]", "[regions]\nisolated = { executor_count = 0, ledger_rtt_ms = 2 }", "no path"),
    ];
    for (original, replacement, expected) in cases {
        let message = Topology::parse(&GLOBAL.replace(original, replacement)).unwrap_err().to_string();
        assert!(message.contains(expected), "expected={expected}, message={message}");
    }
}

#[test]
fn syntax_error_names_an_invisible_space() {
    let message = Topology::parse("name =\u{a0}\"global\"").unwrap_err().to_string();
    assert!(message.contains("line 1, column 7") && message.contains("no-break space"), "{message}");
}
