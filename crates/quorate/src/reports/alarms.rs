//! Clears the alarms of all executors: `quorate clear-alarms`.

use std::fmt;

use quorate_api::proto::ClearedAlarms;
use serde::Serialize;

use super::{ExecutorFailure, call_all, find_unlisted_executors, write_failures, write_table};
use quorate_client::ExecutorClient;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClearReport {
    pub cleared: Vec<ClearedAlarms>,
    pub failures: Vec<ExecutorFailure>,
}

impl ClearReport {
    pub async fn apply(executors: &[ExecutorClient]) -> Self {
        let (cleared, mut failures) = call_all(executors, ExecutorClient::clear_alarms).await;
        let quorum_size = cleared.first().map_or(0, |cleared| cleared.quorum_size);
        failures.extend(find_unlisted_executors(cleared.len(), &failures, quorum_size));
        Self { cleared, failures }
    }
}

impl fmt::Display for ClearReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let executor_count =
            self.cleared.first().map_or(0, |cleared| (2 * cleared.quorum_size as usize).saturating_sub(1));
        let total_count = executor_count.max(self.cleared.len() + self.failures.len());
        write!(formatter, "cleared on {} of {total_count} executors", self.cleared.len())?;
        let rows = self.cleared.iter().map(|cleared| format!("{}\t{}", cleared.executor, cleared.alarm_count));
        write_table(formatter, "EXECUTOR\tALARMS", rows)?;
        write_failures(formatter, &self.failures)
    }
}
