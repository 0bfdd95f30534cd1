//! One SDK client, and the translation of its results into history records.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use quorate_client::{
    ApiError, BackupTransport, Client, ClientError, ClientOptions, ErrorCode, FinalAnswer, FireOptions, Intent,
    IntentStatus, Observer, Statistics,
};
use quorate_cluster::Groups;
use quorate_config::ClientConfig;
use quorate_types::{RefusalReason, Slot};

use super::Protocol;
use super::call_table::{CallId, CallTable};
use super::http::HttpTransport;
use crate::load::history::{Attempt, Response, SignaturePrefix};

/// How long a bot follows a trigger. It covers the expiry of signed bytes; the drain resolves what remains.
pub(super) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_WAIT: Duration = Duration::from_secs(5);

/// Returns the SDK's options for a bot in the region, with the endpoints in the order of the executor numbers.
pub(super) fn create_options(
    config: &ClientConfig,
    groups: &Groups,
    region_index: usize,
) -> anyhow::Result<ClientOptions> {
    let mut options = ClientOptions::from_config(config)?;
    options.endpoints.sort_by_key(|endpoint| groups.find_executor(&endpoint.name));
    let names: Vec<_> = options.endpoints.iter().map(|endpoint| endpoint.name.clone()).collect();
    let topology = &groups.get_topologies()[0];
    let expected_names = topology.get_executor_names();
    // The SDK finds the other executors of several groups by itself.
    let are_seeds = groups.get_topologies().len() > 1 && names.iter().all(|name| groups.find_executor(name).is_some());
    ensure!(
        names == expected_names || are_seeds,
        "the client's endpoints are {names:?}; the topology's executors are {expected_names:?}"
    );
    options.region = Some(topology.get_region_name(region_index).to_owned());
    options.timeout = CALL_TIMEOUT;
    Ok(options)
}

pub(super) struct Bot {
    pub calls: Arc<CallTable>,
    /// The thread that runs the bot's tasks.
    pub thread_index: usize,
    client: Client,
    http: Option<Arc<HttpTransport>>,
}

impl Bot {
    /// The bot's tasks run on the current runtime.
    pub async fn connect(
        options: ClientOptions,
        protocol: Protocol,
        calls: Arc<CallTable>,
        thread_index: usize,
    ) -> anyhow::Result<Self> {
        let http = matches!(protocol, Protocol::Http | Protocol::Http2)
            .then(|| HttpTransport::new(&options, protocol == Protocol::Http2));
        let http = http.transpose()?.map(Arc::new);
        let backup_transport =
            if protocol == Protocol::GrpcOnly { BackupTransport::Stream } else { BackupTransport::Datagram };
        let client =
            Client::connect(ClientOptions { backup_transport, observer: Some(calls.clone()), ..options }).await;
        Ok(Self { calls, thread_index, client: client.context("a bot cannot connect to the cluster")?, http })
    }

    pub fn get_pin_slot(&self) -> Slot {
        self.client.get_pin_slot()
    }

    pub fn get_statistics(&self) -> Statistics {
        self.client.get_statistics()
    }

    /// Sends `intent` without waiting, and returns the executor that gets it first.
    pub fn fire_request(&self, attempt: Attempt, intent: &Intent, first_executor: Option<usize>) -> Option<usize> {
        let id = self.calls.begin_call(attempt);
        if let Some(http) = &self.http {
            return Some(http.fire_request(intent, first_executor, self.calls.clone(), id));
        }
        match self.client.fire(intent, FireOptions { context: id.0, first_endpoint: first_executor }) {
            Ok(fired) => fired.endpoint_index,
            Err(error) => {
                self.calls.on_finish(id.0, &Err(error));
                None
            }
        }
    }

    pub async fn submit_request(&self, attempt: Attempt, intent: &Intent) -> Response {
        let id = self.calls.begin_call(attempt);
        convert_result(&self.client.submit_with(intent, FireOptions { context: id.0, first_endpoint: None }).await).0
    }

    pub async fn query_executor(&self, attempt: Attempt, intent_id: &str, executor_index: usize) {
        let (response, _) = convert_result(&self.client.get_intent_at(executor_index, intent_id, QUERY_WAIT).await);
        self.calls.record_attempt(attempt, response, Some(executor_index));
    }
}

impl Observer for CallTable {
    fn on_reply(&self, context: u64, endpoint_index: usize, reply: &Result<IntentStatus, ApiError>) {
        if let Ok(status) = reply {
            self.record_extra_answer(CallId(context), convert_status(status), endpoint_index);
        }
    }

    fn on_finish(&self, context: u64, result: &Result<FinalAnswer, ClientError>) {
        let (response, executor_index) = convert_result(result);
        self.finish_call(CallId(context), response, executor_index);
    }
}

fn convert_result(result: &Result<FinalAnswer, ClientError>) -> (Response, Option<usize>) {
    let response = match result {
        Ok(answer) => return (convert_status(&answer.status), Some(answer.endpoint_index)),
        Err(ClientError::InDoubt { .. }) => Response::Unanswered,
        Err(ClientError::Rejected(error)) if error.has_code(ErrorCode::UnknownIntent) => Response::Unknown,
        Err(ClientError::Rejected(error)) if error.is_transient() => Response::Rejected,
        Err(ClientError::Rejected(_)) => Response::Invalid,
    };
    (response, None)
}

fn convert_status(status: &IntentStatus) -> Response {
    match status {
        IntentStatus::Submitted { signature, slot, is_conflict, .. } => Response::Submitted {
            signature: SignaturePrefix::from_signature(signature),
            slot: *slot,
            is_conflict: *is_conflict == Some(true),
        },
        IntentStatus::Refused { reason, .. } => convert_refusal(reason),
        IntentStatus::Pending { .. } | IntentStatus::Certified { .. } => Response::Pending,
    }
}

/// A reason from a newer executor has no number here, so the history counts that answer as missing.
pub(super) fn convert_refusal(code: &str) -> Response {
    RefusalReason::ALL
        .iter()
        .find(|reason| reason.to_code() == code)
        .map_or(Response::Unanswered, |reason| Response::Refused(*reason))
}
