//! Clusters of several groups.

mod common;

use std::fs;

use common::{CLUSTER_FILE, assert_error, create_cluster};
use quorate_config::{ClientConfig, ClusterDirectory, ClusterPlan, ExecutorConfig, GroupId, Machine, PartitionMap};
use quorate_storage::DataDirectory;

/// Adds `g1`, with one machine in each region.
fn create_two_group_file() -> String {
    [("10.1.0.2", "10.1.1.1"), ("10.2.0.2", "10.2.1.1"), ("10.3.0.1", "10.3.1.1")].into_iter().fold(
        CLUSTER_FILE.to_owned(),
        |text, (last, added)| {
            text.replace(&format!("{last}\" }}"), &format!("{last}\" }}, {{ address = \"{added}\", group = \"g1\" }}"))
        },
    )
}

#[test]
fn executor_knows_its_group_and_no_other_group_accepts_its_data_directory() {
    let (cluster, directory) = create_cluster(&create_two_group_file());
    let config = ExecutorConfig::load(&cluster.layout.get_executor_config_path("g1-eu-central-1")).unwrap();
    assert_eq!(config.topology.get_executor_names(), ["g1-us-east-1", "g1-eu-central-1", "g1-ap-northeast-1"]);
    assert_eq!((config.get_own_index(), config.listen.peer.to_string()), (1, "10.2.1.1:7401".to_owned()));
    assert_eq!(config.ownership, PartitionMap::from_group_count(2).get_ownership(GroupId(1)));
    assert_eq!(config.fee_payers, cluster.configs[0].fee_payers);

    let path = cluster.layout.get_data_directory(&config.name);
    assert_error(DataDirectory::open(&path, cluster.configs[1].get_group_key(), 1), "cluster_id or group");
    DataDirectory::open(&path, config.get_group_key(), 1).unwrap();

    let endpoints = ClientConfig::load(&cluster.layout.get_client_config_path("liquidator")).unwrap().endpoints;
    let names = Vec::from_iter(endpoints.iter().map(|endpoint| endpoint.name.as_str()));
    assert_eq!(names, ["us-east-1", "g1-us-east-1", "eu-central-1", "g1-eu-central-1", "ap-northeast-1"]);
    assert_eq!(ClusterDirectory::open(directory.path()).unwrap().read_pending_changes().unwrap().changes, []);
}

#[test]
fn groups_are_numbered_without_a_gap_and_have_a_valid_size() {
    let file = create_two_group_file();
    assert_error(ClusterPlan::parse(&file.replace("\"g1\"", "\"g2\"")), "number of machines in group g1 = 0");
    assert_error(ClusterPlan::parse(&file.replacen("\"g1\"", "\"g0\"", 1)), "number of machines in group g0 = 6");
    assert_error(ClusterPlan::parse(&file.replace("\"g1\"", "\"blue\"")), "expected \"g\" and a number");
    assert_error(ClusterPlan::parse(&file.replace("\"g1\"", "\"g4000000000\"")), "expected 0 to 127");
    assert_error(ClusterPlan::parse(&file.replace("10.1.1.1", "10.1.0.1")), "occurs more than once");
}

#[test]
fn apply_rejects_a_change_of_the_groups() {
    let file = create_two_group_file();
    let exchanged = file.replace("10.3.0.1", "x").replace("10.3.1.1", "10.3.0.1").replace("\"x\"", "\"10.3.1.1\"");
    for (initial, edited, expected) in [
        (CLUSTER_FILE, &*file, "number of groups = 2: expected 1"),
        (&file, CLUSTER_FILE, "number of groups = 1: expected 2"),
        (&file, &exchanged, "an executor cannot change its group"),
    ] {
        let (cluster, directory) = create_cluster(initial);
        fs::write(cluster.layout.get_cluster_file_path(), edited).unwrap();
        assert_error(ClusterDirectory::open(directory.path()).unwrap().read_pending_changes(), expected);
    }
}

#[test]
fn replacement_changes_only_its_own_entry_of_the_cluster_file() {
    let (_cluster, directory) = create_cluster(&create_two_group_file());
    let mut cluster = ClusterDirectory::open(directory.path()).unwrap();
    cluster.replace_machine("g1-eu-central-1", &Machine::from_address("10.2.1.9".parse().unwrap())).unwrap();
    let group = &cluster.get_document().groups[1];
    assert_eq!(group.executors[1].peer_address.to_string(), "10.2.1.9:7401");
    assert_eq!(cluster.read_pending_changes().unwrap().changes, []);
}

#[test]
fn region_of_a_machine_in_a_later_group_is_listed_and_signed() {
    let (cluster, directory) = create_cluster(&create_two_group_file());
    let path = cluster.layout.get_cluster_file_path();
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("address = \"10.3.1.1\"\n", "address = \"10.3.1.1\"\nregion = \"us-east\"\n"))
        .unwrap();
    let mut directory = ClusterDirectory::open(directory.path()).unwrap();
    let pending = directory.read_pending_changes().unwrap();
    let changes = Vec::from_iter(pending.changes.iter().map(ToString::to_string));
    assert_eq!(changes, [r#"executor.g1-ap-northeast-1.region: "ap-northeast" -> "us-east""#]);
    directory.save_changes(pending, &[]).unwrap();
    assert_eq!(directory.get_document().groups[1].get_region_name(2), "us-east");
}
