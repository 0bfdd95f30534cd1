//! Clears the alarms of all executors: `quorate clear-alarms`.

use std::fmt;

use quorate_api::proto::ClearedAlarms;
use serde::Serialize;

use super::{ClusterGroups, ExecutorFailure, call_all, find_unlisted_executors, write_failures, write_table};
use quorate_client::{ExecutorClient, ExecutorGroup};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClearReport {
    pub cleared: Vec<ClearedAlarms>,
    pub failures: Vec<ExecutorFailure>,
    #[serde(skip)]
    executor_count: usize,
}

impl ClearReport {
    pub async fn apply(cluster: &ClusterGroups) -> Self {
        let mut report = Self { cleared: Vec::new(), failures: Vec::new(), executor_count: 0 };
        let clear_group = async |group: &ExecutorGroup| call_all(&group.executors, ExecutorClient::clear_alarms).await;
        for (cleared, mut failures) in cluster.call_each(clear_group).await {
            let quorum_size = cleared.first().map_or(0, |cleared| cleared.quorum_size);
            report.executor_count += (2 * quorum_size as usize).saturating_sub(1).max(cleared.len() + failures.len());
            failures.extend(find_unlisted_executors(cleared.len(), &failures, quorum_size));
            report.cleared.extend(cleared);
            report.failures.extend(failures);
        }
        report
    }
}

impl fmt::Display for ClearReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "cleared on {} of {} executors", self.cleared.len(), self.executor_count)?;
        let rows = self.cleared.iter().map(|cleared| format!("{}\t{}", cleared.executor, cleared.alarm_count));
        write_table(formatter, "EXECUTOR\tALARMS", rows)?;
        write_failures(formatter, &self.failures)
    }
}
