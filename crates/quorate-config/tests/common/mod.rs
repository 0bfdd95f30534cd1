//! The example deployment.

#![allow(dead_code, reason = "each test binary uses some of these")]

use quorate_config::{ClusterPlan, ExecutorConfig, InitializedCluster, TokenSet, initialize_cluster};
use tempfile::TempDir;

pub const CLUSTER_FILE: &str = include_str!("../../../../deploy/cluster.toml");

pub fn create_cluster(cluster_file: &str) -> (InitializedCluster, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    (initialize_cluster(&ClusterPlan::parse(cluster_file).unwrap(), directory.path()).unwrap(), directory)
}

/// Reads the tokens in each executor's directory.
pub fn load_token_sets(cluster: &InitializedCluster) -> impl Iterator<Item = TokenSet> {
    let paths = cluster.configs.iter().map(|config| cluster.layout.get_executor_config_path(&config.name));
    paths.map(|path| ExecutorConfig::load(&path).unwrap().document.tokens.clone())
}

#[track_caller]
pub fn assert_error<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let message = result.err().unwrap_or_else(|| panic!("expected an error: {expected}")).to_string();
    assert!(message.contains(expected), "expected={expected}, message={message}");
}
