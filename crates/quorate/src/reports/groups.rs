//! The executors that a command calls: those of every group in the cluster document.

use std::collections::HashSet;

use anyhow::bail;
use quorate_client::{ClientOptions, ExecutorClient, ExecutorGroup};
use quorate_types::{GroupId, IntentKey, PartitionMap};

use super::call_all;

pub const UNKNOWN_GROUPS_MESSAGE: &str = "the cluster has several groups, and no endpoint has sent a cluster document \
    that the client's ca_file verifies; repeat the command, with the ca.pem of the cluster";

pub struct ClusterGroups {
    pub groups: Vec<ExecutorGroup>,
    /// `None` without a cluster document. The client's endpoints are then the one group.
    partition_map: Option<PartitionMap>,
}

impl ClusterGroups {
    /// The caller must compare the number of groups with that in the executors' replies.
    pub async fn discover_unchecked(options: &ClientOptions) -> anyhow::Result<Self> {
        let (groups, document) = ExecutorGroup::discover(options).await?;
        Ok(Self { groups, partition_map: document.map(|document| document.partition_map) })
    }

    /// Fails if the cluster has further groups than the result.
    pub async fn discover(options: &ClientOptions) -> anyhow::Result<Self> {
        let mut cluster = Self::discover_unchecked(options).await?;
        if !cluster.has_document() {
            // An executor's earlier URLs follow its present one.
            let mut names = HashSet::new();
            cluster.groups[0].executors.retain(|executor| names.insert(executor.get_name().to_owned()));
            let (statuses, _) = call_all(&cluster.groups[0].executors, ExecutorClient::get_status).await;
            if statuses.iter().any(|status| status.group_count > 1) {
                bail!(UNKNOWN_GROUPS_MESSAGE);
            }
        }
        Ok(cluster)
    }

    pub fn has_document(&self) -> bool {
        self.partition_map.is_some()
    }

    pub fn find_owner(&self, intent_id: &str) -> GroupId {
        let key = IntentKey::from_intent_id(intent_id);
        self.partition_map.as_ref().map_or(self.groups[0].name, |map| map.find_owner(key))
    }

    pub fn find_executors(&self, name: GroupId) -> Option<&[ExecutorClient]> {
        self.groups.iter().find(|group| group.name == name).map(|group| &group.executors[..])
    }

    /// Runs `call` for all groups at once, and returns the results in their order.
    pub async fn call_each<T>(&self, call: impl AsyncFn(&ExecutorGroup) -> T) -> Vec<T> {
        futures::future::join_all(self.groups.iter().map(|group| call(group))).await
    }
}
