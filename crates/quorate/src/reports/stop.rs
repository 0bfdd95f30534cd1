//! The emergency stop on all executors: `quorate stop` and `quorate resume`.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use quorate_api::proto::{SetStoppedRequest, StopState};
use quorate_api::{ApiError, ErrorCode};
use serde::Serialize;

use super::groups::UNKNOWN_GROUPS_MESSAGE;
use super::{
    ExecutorFailure, STOP_TIMEOUT, call_all_with_timeout, call_with_timeout, find_unlisted_executors, write_failures,
};
use quorate_client::{ExecutorClient, Token};
use quorate_types::GroupId;

const REPEAT_INTERVAL: Duration = Duration::from_millis(400);
/// The low bits of a command's id are random, and the others are its Unix time in milliseconds.
const RANDOM_ID_BITS: u32 = 20;

/// Executors serve concurrent commands by descending id, so the time in it keeps an earlier one from delaying this one.
pub fn create_command_id() -> u64 {
    let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    time_ms << RANDOM_ID_BITS | rand::random_range(0..1 << RANDOM_ID_BITS)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct StopReport {
    /// The state that was requested.
    pub is_stopped: bool,
    /// A majority of each group confirmed. After a stop the others cannot form a quorum; after a resume these can.
    pub is_effective: bool,
    /// Every member has stored the stop, and nothing lands any more.
    pub is_final: bool,
    pub confirmed_by: Vec<String>,
    pub failures: Vec<ExecutorFailure>,
    /// With several groups: those in which no majority confirmed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed_groups: Vec<GroupId>,
    /// As the executors report it.
    #[serde(skip)]
    group_count: u32,
}

/// The calls of one operator's command, at every group.
pub struct ClusterStop(pub Vec<StopCommand>);

impl ClusterStop {
    pub async fn apply(&self) -> StopReport {
        let reports = futures::future::join_all(self.0.iter().map(StopCommand::apply)).await;
        let unconfirmed = self.0.iter().zip(&reports).filter(|(_, report)| !report.is_effective && reports.len() > 1);
        let unconfirmed_groups = unconfirmed.map(|(command, _)| command.group).collect();
        let mut merged = reports.into_iter().reduce(StopReport::merge).expect("a cluster has a group");
        if merged.group_count as usize > self.0.len() {
            (merged.is_effective, merged.is_final) = (false, false);
            let (executor, code) = ("the other groups".to_owned(), ErrorCode::Unreachable.to_code().to_owned());
            merged.failures.push(ExecutorFailure { executor, code, message: UNKNOWN_GROUPS_MESSAGE.to_owned() });
        }
        StopReport { unconfirmed_groups, ..merged }
    }

    /// Waits for up to `timeout` until the stop of every group is final, and records the result in `report`.
    pub async fn wait_until_final(&self, timeout: Duration, report: &mut StopReport) {
        let waits = self.0.iter().map(|command| command.repeat_until(timeout, async |_, state| state.is_final));
        report.is_final = futures::future::join_all(waits).await.into_iter().all(|is_final| is_final);
        if !report.is_final {
            report.failures = self.0.iter().flat_map(|command| command.last_failures.take()).collect();
        }
    }
}

impl StopReport {
    /// Returns whether every executor that has not confirmed rejects the token, so that a repetition cannot help.
    pub fn is_unauthorized(&self) -> bool {
        let codes = [ErrorCode::Unauthenticated, ErrorCode::MissingScope].map(ErrorCode::to_code);
        self.failures.iter().all(|failure| codes.contains(&failure.code.as_str()))
    }

    fn merge(mut self, other: Self) -> Self {
        self.is_effective &= other.is_effective;
        self.is_final &= other.is_final;
        self.confirmed_by.extend(other.confirmed_by);
        self.failures.extend(other.failures);
        Self { group_count: self.group_count.max(other.group_count), ..self }
    }
}

/// Its calls at one group.
pub struct StopCommand {
    pub group: GroupId,
    pub executors: Vec<ExecutorClient>,
    /// An executor that rejects the token is called with these, in their order.
    pub previous_tokens: Vec<Token>,
    pub request: SetStoppedRequest,
    /// A resume ends no stop that began after this time.
    pub issued_at: Instant,
    /// Replaces the id of `request` once a resume has revoked that.
    renewed_id: Cell<Option<u64>>,
    /// The executors whose last call in [`Self::repeat_until`] has failed.
    last_failures: RefCell<Vec<ExecutorFailure>>,
}

impl StopCommand {
    pub fn new(
        group: GroupId,
        executors: Vec<ExecutorClient>,
        previous_tokens: Vec<Token>,
        request: SetStoppedRequest,
    ) -> Self {
        Self {
            group,
            executors,
            previous_tokens,
            request,
            issued_at: Instant::now(),
            renewed_id: Cell::default(),
            last_failures: RefCell::default(),
        }
    }

    async fn call_executor(&self, executor: &ExecutorClient) -> Result<StopState, ApiError> {
        let renewed_id = self.renewed_id.get();
        let request = SetStoppedRequest { command_id: renewed_id.or(self.request.command_id), ..self.request };
        let send_request = async |executor: &ExecutorClient| match request.is_stopped {
            true => executor.send_stop_request(request).await,
            false => executor.resume_stops_before(self.issued_at).await,
        };
        let mut result = send_request(executor).await;
        for token in &self.previous_tokens {
            if result.as_ref().is_err_and(|error| error.has_code(ErrorCode::Unauthenticated)) {
                result = send_request(&executor.with_token(token)).await;
            }
        }
        if result.as_ref().is_ok_and(|state| state.is_revoked) && self.renewed_id.get() == renewed_id {
            self.renewed_id.set(Some(create_command_id()));
        }
        result
    }

    /// Repeats the call at each executor until `is_done` holds for a reply. Returns false if none has after `timeout`.
    pub async fn repeat_until(
        &self,
        timeout: Duration,
        is_done: impl AsyncFn(&ExecutorClient, StopState) -> bool,
    ) -> bool {
        let call = async |executor: &ExecutorClient| Ok(is_done(executor, self.call_executor(executor).await?).await);
        // The lookup of the host can take longer than a call may, and is repeated only after a failure.
        let call_until_failure = async |executor: &ExecutorClient| {
            let resolved = executor.resolve_host().await?;
            while !call_with_timeout(&resolved, STOP_TIMEOUT, &call).await? {
                self.last_failures.borrow_mut().retain(|failure| failure.executor != executor.get_name());
                tokio::time::sleep(REPEAT_INTERVAL).await;
            }
            Ok(())
        };
        let repeat_call = async |executor: &ExecutorClient| {
            while let Err(ApiError { code, message, .. }) = call_until_failure(executor).await {
                let failure = ExecutorFailure { executor: executor.get_name().into(), code: code.into(), message };
                self.last_failures.borrow_mut().retain(|earlier| earlier.executor != failure.executor);
                self.last_failures.borrow_mut().push(failure);
                tokio::time::sleep(REPEAT_INTERVAL).await;
            }
        };
        let calls = self.executors.iter().map(|executor| Box::pin(repeat_call(executor)));
        tokio::time::timeout(timeout, futures::future::select_all(calls)).await.is_ok()
    }

    pub async fn apply(&self) -> StopReport {
        let call = async |executor: &ExecutorClient| self.call_executor(executor).await;
        let (states, mut failures) = call_all_with_timeout(&self.executors, STOP_TIMEOUT, call).await;
        let is_final = states.iter().any(|state| state.is_final);
        let quorum_size = states.first().map(|state| state.quorum_size);
        let group_count = states.iter().map(|state| state.group_count).max().unwrap_or(0);
        let mut confirmed_by: Vec<String> = states.into_iter().map(|state| state.executor).collect();
        // Two endpoints of a wrong configuration may reach one executor.
        confirmed_by.sort();
        confirmed_by.dedup();
        let is_effective = quorum_size.is_some_and(|size| confirmed_by.len() >= size as usize);
        failures.extend(find_unlisted_executors(confirmed_by.len(), &failures, quorum_size.unwrap_or(0)));
        StopReport {
            is_stopped: self.request.is_stopped,
            is_effective,
            is_final,
            confirmed_by,
            failures,
            unconfirmed_groups: Vec::new(),
            group_count,
        }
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
        if !self.unconfirmed_groups.is_empty() {
            write!(formatter, "\nNo majority has confirmed in the groups {:?}.", self.unconfirmed_groups)?;
        }
        write_failures(formatter, &self.failures)
    }
}
