//! The emergency stop on all executors: `quorate stop` and `quorate resume`.

use std::fmt;

use quorate_api::ErrorCode;
use serde::Serialize;

use super::{ExecutorFailure, STOP_TIMEOUT, call_all_with_timeout, find_unlisted_executors, write_failures};
use quorate_client::ExecutorClient;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StopReport {
    /// The state that was requested.
    pub is_stopped: bool,
    /// A majority confirmed. After a stop the others cannot form a quorum; after a resume these can.
    pub is_effective: bool,
    pub confirmed_by: Vec<String>,
    pub failures: Vec<ExecutorFailure>,
}

impl StopReport {
    /// An executor that rejects the token is called through those of `fallbacks` that have its name, in their order.
    pub async fn apply(executors: &[ExecutorClient], fallbacks: &[ExecutorClient], is_stopped: bool) -> Self {
        let set_stopped = async |executor: &ExecutorClient| {
            let mut result = executor.set_stopped(is_stopped).await;
            for fallback in fallbacks.iter().filter(|fallback| fallback.get_name() == executor.get_name()) {
                if result.as_ref().is_err_and(|error| error.has_code(ErrorCode::Unauthenticated)) {
                    result = fallback.set_stopped(is_stopped).await;
                }
            }
            result
        };
        let (states, mut failures) = call_all_with_timeout(executors, STOP_TIMEOUT, set_stopped).await;
        let quorum_size = states.first().map(|state| state.quorum_size);
        let mut confirmed_by: Vec<String> = states.into_iter().map(|state| state.executor).collect();
        // Two endpoints of a wrong configuration may reach one executor.
        confirmed_by.sort();
        confirmed_by.dedup();
        let is_effective = quorum_size.is_some_and(|size| confirmed_by.len() >= size as usize);
        failures.extend(find_unlisted_executors(confirmed_by.len(), &failures, quorum_size.unwrap_or(0)));
        Self { is_stopped, is_effective, confirmed_by, failures }
    }
}

impl fmt::Display for StopReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match (self.is_stopped, self.is_effective) {
            (true, true) => "stopped",
            (true, false) => "NOT STOPPED, because the other executors can form a quorum",
            (false, true) => "resumed",
            (false, false) => "NOT RESUMED by a quorum",
        };
        let names = if self.confirmed_by.is_empty() { "no executor".to_owned() } else { self.confirmed_by.join(", ") };
        write!(formatter, "{verdict}: confirmed by {names}")?;
        write_failures(formatter, &self.failures)
    }
}
