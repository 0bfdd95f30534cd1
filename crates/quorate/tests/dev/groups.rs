//! `quorate dev --group-count`.

use quorate_types::{IntentKey, PartitionMap};

use super::*;

#[test]
fn groups_land_their_own_keys_and_a_region_fault_covers_all_of_them() {
    let directory = create_directory();
    let cluster = DevCluster::start(
        directory.path(),
        "dev --topology pair.toml --account-count 100 --slot-ms 200 --group-count 2",
    );
    let list_executors = |is_selected: fn(&quorate_cluster::ExecutorDescription) -> bool| {
        let executors = cluster.get_description().executors.into_iter().filter(is_selected);
        Vec::from_iter(executors.map(|executor| format!("{} {}", executor.group, executor.name)))
    };
    let expected = ["g0 east-1", "g0 east-2", "g0 west-1", "g1 g1-east-1", "g1 g1-east-2", "g1 g1-west-1"];
    assert_eq!(list_executors(|_| true), expected);

    cluster.run_command("fault kill west");
    assert_eq!(list_executors(|executor| !executor.is_running), ["g0 west-1", "g1 g1-west-1"]);
    cluster.run_command("heal g1");
    assert_eq!(list_executors(|executor| !executor.is_running), ["g0 west-1"]);
    cluster.run_command("heal");
    cluster.wait_until_ready();

    for group_index in 0..2 {
        let get_owner =
            |intent_id: &String| PartitionMap::from_group_count(2).find_owner(IntentKey::from_intent_id(intent_id));
        let mut intent_ids = (0..).map(|number| format!("key-{number}")).filter(|id| get_owner(id).0 == group_index);
        // A stall of the machine can outlast a window.
        wait_until("an intent of the group lands", || {
            let (_, answer) = cluster.fire_transfer(3 * group_index as usize, &intent_ids.next()?, 10_000, 20_000);
            (answer["status"] == "submitted").then_some(())
        });
    }
    let arguments = "fault link_partition east-1 --peers g1-west-1";
    assert_failure(create_command(&cluster.data_dir, arguments).output().unwrap(), "no peer in the group of a target");

    let data_dir = cluster.data_dir.clone();
    drop(cluster);
    assert_failure(create_command(&data_dir, "dev --group-count 3").output().unwrap(), "group_count=3 differs");
    assert_failure(create_command(&data_dir, "dev --group-count 0").output().unwrap(), "group_count");
}
