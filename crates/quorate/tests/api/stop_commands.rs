//! Stops and resumes that overlap, arrive late, or miss a majority at first.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Instant;

use quorate_client::{ClientOptions, ExecutorClient};
use quorate_cluster::FaultKind;

use crate::cluster::{EXECUTOR_COUNT, TestCluster, wait_until};

async fn is_stopped(cluster: &TestCluster, executor: usize) -> bool {
    cluster.get(executor, "/v1/stop").await.1["is_stopped"] == true
}

async fn create_resume_target(cluster: &TestCluster, executor: usize) -> String {
    format!("/v1/resume?resume_nonce={}", cluster.get(executor, "/v1/stop").await.1["resume_nonce"])
}

#[tokio::test]
async fn resume_ends_only_the_stops_that_preceded_its_nonce() {
    let cluster = TestCluster::start().await;
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    let delayed_target = create_resume_target(&cluster, 0).await;
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    for (target, expected) in [(&*delayed_target, "is outdated"), ("/v1/resume", "is missing")] {
        let (status, body) = cluster.post(0, target).await;
        assert!(status == 400 && body["error"]["message"].as_str().unwrap().contains(expected), "{status}: {body}");
        assert!(is_stopped(&cluster, 0).await, "target={target}");
    }
    // The last calls of the command may still be under way.
    wait_until(async || cluster.post(0, &create_resume_target(&cluster, 0).await).await.0 == 200).await;
}

#[tokio::test]
async fn concurrent_stop_commands_all_become_final() {
    let cluster = TestCluster::start().await;
    for mut command in [(); 4].map(|()| cluster.spawn_command(&["stop"], Stdio::null())) {
        assert_eq!(command.wait().unwrap().code(), Some(0));
    }
}

#[tokio::test]
async fn stop_that_a_resume_interrupts_becomes_final_under_a_new_id() {
    let cluster = TestCluster::start().await;
    let fault_id = cluster.apply_fault(FaultKind::LedgerPartition, "g0");
    let mut command = cluster.spawn_command(&["stop", "--timeout-s=120"], Stdio::null());
    for executor in 0..EXECUTOR_COUNT {
        wait_until(async || is_stopped(&cluster, executor).await).await;
    }
    wait_until(async || cluster.post(0, &create_resume_target(&cluster, 0).await).await.0 == 200).await;
    cluster.cluster.undo_fault(fault_id).unwrap();
    assert_eq!(command.wait().unwrap().code(), Some(0));
    assert!(is_stopped(&cluster, 0).await);
}

#[tokio::test]
async fn stop_keeps_calling_a_group_that_is_down() {
    let cluster = TestCluster::start_with(|options| options.set_group_count(2)).await;
    let fault_id = cluster.apply_fault(FaultKind::Kill, "g1");
    let mut command = cluster.spawn_command(&["stop", "--timeout-s=120"], Stdio::piped());
    let mut lines = BufReader::new(command.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("NOT STOPPED")));
    cluster.cluster.undo_fault(fault_id).unwrap();
    assert!(lines.any(|line| line.starts_with("final")));
    assert_eq!(command.wait().unwrap().code(), Some(0));
}

#[tokio::test]
#[should_panic(expected = "has returned without the stop")]
async fn known_issue_group_that_is_down_until_the_timeout_misses_the_stop() {
    let cluster = TestCluster::start_with(|options| options.set_group_count(2)).await;
    let fault_id = cluster.apply_fault(FaultKind::Kill, "g1");
    assert_eq!(cluster.run_command(&["stop", "--timeout-s=1"]).0, 1);
    cluster.cluster.undo_fault(fault_id).unwrap();
    cluster.wait_until_active(EXECUTOR_COUNT).await;
    assert!(is_stopped(&cluster, EXECUTOR_COUNT).await, "g1 has returned without the stop");
}

#[tokio::test]
async fn resume_whose_query_is_delayed_ends_no_later_stop() {
    let cluster = TestCluster::start().await;
    let options = ClientOptions::from_config(&cluster.cluster.get_client_config(0).unwrap()).unwrap();
    let executor = ExecutorClient::list_from_options(&options).unwrap().remove(0);
    let issued_at = Instant::now();
    assert_eq!(cluster.run_command(&["stop"]).0, 0);
    assert_eq!(executor.resume_stops_before(issued_at).await.unwrap_err().code, "stopped");
    assert_eq!(cluster.run_command(&["resume"]).0, 0);
}
