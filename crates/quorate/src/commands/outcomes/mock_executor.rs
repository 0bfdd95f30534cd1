//! An executor that serves the reads of an export from a list of outcomes.

use std::sync::{Arc, Mutex};

use futures::stream::{self, BoxStream, StreamExt};
use quorate_api::ErrorCode;
use quorate_api::config::{Endpoint, Token};
use quorate_api::proto::executor_server::{Executor, ExecutorServer};
use quorate_api::proto::*;
use quorate_client::{ClientOptions, Connection, ExecutorClient};
use tonic::{Request, Response, Status, Streaming};

pub const EXECUTOR_COUNT: usize = 5;

#[derive(Clone, Default)]
pub struct MockState {
    pub outcomes: Vec<StoredOutcome>,
    pub refilled_periods: Vec<Period>,
    pub followed_slot: u64,
    /// The number of further status calls and streams that succeed. `None` is no limit.
    pub status_budget: Option<usize>,
    pub stream_budget: Option<usize>,
    /// Also those that have failed.
    pub stream_requests: Vec<StreamOutcomesRequest>,
}

#[derive(Clone, Default)]
pub struct MockExecutor {
    name: String,
    pub state: Arc<Mutex<MockState>>,
}

/// The error is not transient, so that no test waits for a timeout.
fn spend_budget(budget: &mut Option<usize>) -> Result<(), Status> {
    let report_failure = || Status::from(ErrorCode::Unauthenticated.with_message("the mock's budget is 0"));
    *budget = budget.map(|count| count.checked_sub(1).ok_or_else(report_failure)).transpose()?;
    Ok(())
}

impl MockExecutor {
    pub fn new(index: usize) -> Self {
        Self { name: format!("executor-{index}"), state: Arc::default() }
    }

    pub fn create_client(&self) -> ExecutorClient {
        let endpoint = Endpoint { name: self.name.clone(), region: "region".into(), url: "http://127.0.0.1".into() };
        let executor = self.clone();
        let connect = move |_: &str| {
            let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
            let connections = stream::iter([std::io::Result::Ok(server_stream)]);
            let mut server = tonic::transport::Server::builder();
            tokio::spawn(server.add_service(ExecutorServer::new(executor.clone())).serve_with_incoming(connections));
            Some(Box::pin(async { Ok(Box::new(client_stream) as Box<dyn Connection>) }) as _)
        };
        let options =
            ClientOptions { connector: Some(Arc::new(connect)), ..ClientOptions::new(Vec::new(), Token::generate()) };
        ExecutorClient::new(&endpoint, &options).unwrap()
    }
}

type Reply<T> = Result<Response<T>, Status>;

fn reject_call<T>() -> Reply<T> {
    Err(Status::unimplemented("an export does not use this operation"))
}

#[tonic::async_trait]
impl Executor for MockExecutor {
    type StreamIntentsStream = BoxStream<'static, Result<ReplyBatch, Status>>;
    type StreamOutcomesStream = BoxStream<'static, Result<OutcomePage, Status>>;

    /// Each call follows the slot that the previous one has shown as the newest.
    async fn get_status(&self, _: Request<GetStatusRequest>) -> Reply<ExecutorStatus> {
        let mut state = self.state.lock().unwrap();
        spend_budget(&mut state.status_budget)?;
        state.followed_slot += 10;
        let peer_names = (0..EXECUTOR_COUNT).map(|index| Self::new(index).name).filter(|name| *name != self.name);
        Ok(Response::new(ExecutorStatus {
            name: self.name.clone(),
            is_ready: true,
            has_quorum: true,
            quorum_size: 3,
            followed_slot: state.followed_slot,
            peers: peer_names.map(|name| PeerStatus { name, ..PeerStatus::default() }).collect(),
            token_names: vec!["a".into(), "b".into()],
            refilled_periods: state.refilled_periods.clone(),
            ..ExecutorStatus::default()
        }))
    }

    async fn stream_outcomes(&self, request: Request<StreamOutcomesRequest>) -> Reply<Self::StreamOutcomesStream> {
        let (request, mut state) = (request.into_inner(), self.state.lock().unwrap());
        state.stream_requests.push(request.clone());
        spend_budget(&mut state.stream_budget)?;
        let period_ms = request.since_ms.unwrap_or(0)..request.until_ms.unwrap_or(u64::MAX);
        let is_match = |outcome: &&StoredOutcome| {
            period_ms.contains(&outcome.time_ms.unwrap()) && (request.token.is_none() || request.token == outcome.token)
        };
        let (outcomes, position) =
            (state.outcomes.iter().filter(is_match).cloned().collect(), state.outcomes.len() as u64);
        let page = OutcomePage { outcomes, position, end_position: position, ..OutcomePage::default() };
        Ok(Response::new(stream::iter([Ok(page)]).boxed()))
    }

    async fn find_outcomes(&self, request: Request<FindOutcomesRequest>) -> Reply<FoundOutcomes> {
        let mut outcomes = self.state.lock().unwrap().outcomes.clone();
        outcomes.retain(|outcome| request.get_ref().intent_keys.contains(&outcome.intent_key));
        Ok(Response::new(FoundOutcomes { outcomes, ..FoundOutcomes::default() }))
    }

    async fn stream_intents(&self, _: Request<Streaming<CallBatch>>) -> Reply<Self::StreamIntentsStream> {
        reject_call()
    }

    async fn submit_intent(&self, _: Request<SubmitIntentRequest>) -> Reply<IntentAnswer> {
        reject_call()
    }

    async fn settle_intent(&self, _: Request<SettleIntentRequest>) -> Reply<IntentAnswer> {
        reject_call()
    }

    async fn get_temporary_signer(&self, _: Request<GetTemporarySignerRequest>) -> Reply<TemporarySigner> {
        reject_call()
    }

    async fn get_intent(&self, _: Request<GetIntentRequest>) -> Reply<IntentAnswer> {
        reject_call()
    }

    async fn explain_intent(&self, _: Request<ExplainIntentRequest>) -> Reply<Explanation> {
        reject_call()
    }

    async fn set_stopped(&self, _: Request<SetStoppedRequest>) -> Reply<StopState> {
        reject_call()
    }

    async fn clear_alarms(&self, _: Request<ClearAlarmsRequest>) -> Reply<ClearedAlarms> {
        reject_call()
    }
}
