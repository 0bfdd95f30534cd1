//! The gRPC service of `proto/quorate/v1/executor.proto`.

use std::sync::Arc;
use std::time::Instant;

use futures::stream::{BoxStream, try_unfold};
use futures::{StreamExt, TryStreamExt};
use quorate_api::EncodedOutcomePage;
use quorate_api::limits::MAX_MESSAGE_BYTES;
use quorate_api::proto::executor_server::{Executor, ExecutorServer};
use quorate_api::proto::{
    CallBatch, ClearAlarmsRequest, ClearedAlarms, ExecutorStatus, ExplainIntentRequest, Explanation,
    FindOutcomesRequest, FoundOutcomes, GetIntentRequest, GetStatusRequest, GetTemporarySignerRequest, IntentAnswer,
    SetStoppedRequest, SettleIntentRequest, StopState, StreamOutcomesRequest, SubmitIntentRequest, TemporarySigner,
};
use quorate_api::{ApiError, ErrorCode, Intent};
use quorate_config::Scope;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status, Streaming};

use crate::datagrams::DatagramSessions;
use crate::forwarding::MergedReader;
use crate::outcomes::OutcomeReader;
use crate::service::Service;
use crate::stream::IntentStream;
use crate::tokens::{Authentication, Caller, TokenTable};
use crate::wait::Wait;
use crate::waiting_call::IdOperation;

pub(crate) fn create_router(service: Arc<Service>, sessions: DatagramSessions) -> axum::Router {
    let grpc_service = GrpcService { service, sessions };
    let server = ExecutorServer::new(grpc_service.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
    // The interceptor runs before the body is read.
    let intercept = move |request: Request<()>| grpc_service.get_caller(&request).map(|_| request);
    axum::Router::new().route_service("/quorate.v1.Executor/{method}", InterceptedService::new(server, intercept))
}

#[derive(Clone)]
struct GrpcService {
    service: Arc<Service>,
    sessions: DatagramSessions,
}

impl GrpcService {
    fn report_error(&self, error: ApiError) -> Status {
        self.service.metrics.record_error(&error);
        error.into()
    }

    fn respond<T>(&self, result: Result<impl Into<T>, ApiError>) -> Result<Response<T>, Status> {
        result.map(|message| Response::new(message.into())).map_err(|error| self.report_error(error))
    }

    fn get_caller<T>(&self, request: &Request<T>) -> Result<Arc<Caller>, Status> {
        let authentication: &Authentication = request.extensions().get().expect("the connection adds it");
        authentication.clone().map_err(|error| self.report_error(error))
    }

    fn authorize<T>(&self, request: Request<T>, scope: Scope) -> Result<(Arc<Caller>, T), Status> {
        let caller = self.get_caller(&request)?;
        caller.authorize(scope, Instant::now()).map_err(|error| self.report_error(error))?;
        Ok((caller, request.into_inner()))
    }
}

#[tonic::async_trait]
impl Executor for GrpcService {
    type StreamIntentsStream = IntentStream;
    type StreamOutcomesStream = BoxStream<'static, Result<EncodedOutcomePage, Status>>;

    async fn stream_intents(
        &self,
        request: Request<Streaming<CallBatch>>,
    ) -> Result<Response<Self::StreamIntentsStream>, Status> {
        let caller = self.get_caller(&request)?;
        Ok(Response::new(IntentStream::new(self.service.clone(), self.sessions.clone(), &caller, request.into_inner())))
    }

    async fn submit_intent(&self, request: Request<SubmitIntentRequest>) -> Result<Response<IntentAnswer>, Status> {
        let (caller, SubmitIntentRequest { intent, wait_ms }) = self.authorize(request, Scope::Submit)?;
        let intent = intent.ok_or_else(|| ErrorCode::MalformedRequest.with_message("missing field `intent`"));
        let intent = intent.and_then(Intent::try_from).map_err(|error| self.report_error(error))?;
        let result = self.service.submit_intent(&caller, &intent, Wait::for_outcome(wait_ms)).await;
        self.respond(result)
    }

    async fn get_intent(&self, request: Request<GetIntentRequest>) -> Result<Response<IntentAnswer>, Status> {
        let (caller, GetIntentRequest { intent_id, wait_ms }) = self.authorize(request, Scope::Read)?;
        let result = self.service.call_by_id(&caller, IdOperation::Get, &intent_id, Wait::for_outcome(wait_ms)).await;
        self.respond(result)
    }

    async fn settle_intent(&self, request: Request<SettleIntentRequest>) -> Result<Response<IntentAnswer>, Status> {
        let (caller, SettleIntentRequest { intent_id, wait_ms }) = self.authorize(request, Scope::Submit)?;
        let result =
            self.service.call_by_id(&caller, IdOperation::Settle, &intent_id, Wait::for_outcome(wait_ms)).await;
        self.respond(result)
    }

    async fn get_temporary_signer(
        &self,
        request: Request<GetTemporarySignerRequest>,
    ) -> Result<Response<TemporarySigner>, Status> {
        let (_, GetTemporarySignerRequest { intent_id }) = self.authorize(request, Scope::Submit)?;
        self.respond(self.service.get_temporary_signer(&intent_id))
    }

    async fn explain_intent(&self, request: Request<ExplainIntentRequest>) -> Result<Response<Explanation>, Status> {
        let (caller, ExplainIntentRequest { intent_id }) = self.authorize(request, Scope::Read)?;
        self.respond(self.service.explain_intent(&caller, intent_id).await)
    }

    async fn stream_outcomes(
        &self,
        request: Request<StreamOutcomesRequest>,
    ) -> Result<Response<Self::StreamOutcomesStream>, Status> {
        let (caller, request) = self.authorize(request, Scope::Read)?;
        let pages = match MergedReader::open(&self.service, &caller, &request, false).await.transpose() {
            Some(reader) => reader.map(|reader| reader.into_pages().map(|page| page.map(Into::into)).boxed()),
            None => OutcomeReader::open(self.service.clone(), caller.clone(), request)
                .await
                .map(|reader| reader.into_pages().boxed()),
        };
        let read_page = |(mut pages, tokens, caller): (BoxStream<'static, _>, Arc<TokenTable>, Arc<Caller>)| async move {
            let page = tokens.run_until_revocation(&caller, Scope::Read, pages.try_next()).await??;
            Ok::<_, ApiError>(page.map(|page| (page, (pages, tokens, caller))))
        };
        let tokens = self.service.tokens.clone();
        self.respond(pages.map(|pages| try_unfold((pages, tokens, caller), read_page).map_err(Status::from).boxed()))
    }

    async fn find_outcomes(&self, request: Request<FindOutcomesRequest>) -> Result<Response<FoundOutcomes>, Status> {
        let (caller, request) = self.authorize(request, Scope::Read)?;
        self.respond(self.service.find_outcomes(&caller, request).await)
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Result<Response<ExecutorStatus>, Status> {
        self.authorize(request, Scope::Read)?;
        self.respond(self.service.get_status().await)
    }

    async fn clear_alarms(&self, request: Request<ClearAlarmsRequest>) -> Result<Response<ClearedAlarms>, Status> {
        let (caller, _) = self.authorize(request, Scope::Admin)?;
        self.respond(self.service.clear_alarms(&caller).await)
    }

    async fn set_stopped(&self, request: Request<SetStoppedRequest>) -> Result<Response<StopState>, Status> {
        let (caller, request) = self.authorize(request, Scope::Admin)?;
        self.respond(self.service.set_stopped(&caller, request).await)
    }
}
