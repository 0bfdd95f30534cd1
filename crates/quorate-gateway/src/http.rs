//! The HTTP API of `proto/openapi.yaml`.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use quorate_api::proto::{
    ClearedAlarms, ExecutorStatus, Explanation, FindOutcomesRequest, FoundOutcomes, OutcomePage, SetStoppedRequest,
    StopState, StreamOutcomesRequest,
};
use quorate_api::{ApiError, ErrorCode, parse_intent_json};
use quorate_config::{DocumentReceipt, Scope, SignedPublicDocument};
use serde::Deserialize;
use serde_json::json;

use crate::calls::resolve_wait_ms;
use crate::forwarding::{MergedReader, parse_group};
use crate::history::Sample;
use crate::outcomes::OutcomeReader;
use crate::service::Service;
use crate::tokens::{Authentication, Caller};
use crate::wait::{CallResult, Wait};
use crate::waiting_call::IdOperation;

const UNREAD_BODY_CODES: [ErrorCode; 5] = [
    ErrorCode::Unauthenticated,
    ErrorCode::UnknownPath,
    ErrorCode::MethodNotAllowed,
    ErrorCode::RequestTimeout,
    ErrorCode::RequestTooLarge,
];

pub(crate) fn create_router(service: Arc<Service>) -> Router {
    Router::new()
        .merge(crate::status_page::create_router())
        .route("/healthz", get(get_liveness))
        .route("/readyz", get(crate::readiness::get_readiness))
        .route("/metrics", get(get_metrics))
        .route("/v1/intents", post(submit_intent))
        .route("/v1/intents/{*intent_id}", get(|context, id, query| call_by_id(context, IdOperation::Get, id, query)))
        .route(
            "/v1/settlements/{*intent_id}",
            post(|context, id, query| call_by_id(context, IdOperation::Settle, id, query)),
        )
        .route("/v1/temporary-signers/{*intent_id}", get(get_temporary_signer))
        .route("/v1/explanations/{*intent_id}", get(explain_intent))
        .route("/v1/outcomes", get(list_outcomes))
        .route("/v1/outcomes/find", post(find_outcomes))
        .route("/v1/status", get(get_status))
        .route("/v1/cluster", get(get_cluster).post(offer_document))
        .route("/v1/history", get(get_history))
        .route("/v1/alarms/clear", post(clear_alarms))
        .route("/v1/stop", post(|context, parameters| set_stopped(context, parameters, true)).get(get_stop_state))
        .route("/v1/resume", post(|context, parameters| set_stopped(context, parameters, false)))
        .fallback(async |uri: Uri| {
            HttpError(ErrorCode::UnknownPath.with_message(format_args!("path {:?}", uri.path())))
        })
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            let message = format!("path {:?} does not take the method {method}", uri.path());
            HttpError(ErrorCode::MethodNotAllowed.with_message(message))
        })
        .layer(axum::middleware::map_response_with_state(service.clone(), record_error))
        .with_state(service)
}

struct HttpError(ApiError);

impl From<ApiError> for HttpError {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl From<QueryRejection> for HttpError {
    fn from(rejection: QueryRejection) -> Self {
        Self(ErrorCode::MalformedRequest.with_message(rejection.body_text()))
    }
}

impl From<PathRejection> for HttpError {
    fn from(rejection: PathRejection) -> Self {
        Self(ErrorCode::MalformedRequest.with_message(rejection.body_text()))
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(error) = self;
        let status = StatusCode::from_u16(error.http_status).expect("error codes have valid statuses");
        let body = json!({"error": {"code": error.code, "message": error.message}});
        // HTTP/1.1 cannot continue after an unread body. A client that is not told would lose its next request.
        let is_body_unread = UNREAD_BODY_CODES.iter().any(|code| error.code == code.to_code());
        let mut response = (status, Extension(error), Json(body)).into_response();
        if is_body_unread {
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

async fn record_error(State(service): State<Arc<Service>>, response: Response) -> Response {
    if let Some(error) = response.extensions().get() {
        service.metrics.record_error(error);
    }
    response
}

/// What every handler extracts.
struct RequestContext {
    service: Arc<Service>,
    authentication: Authentication,
}

impl FromRequestParts<Arc<Service>> for RequestContext {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self, Infallible> {
        Ok(Self {
            service: service.clone(),
            authentication: parts.extensions.remove().expect("the connection adds it"),
        })
    }
}

impl RequestContext {
    fn authorize(self, scope: Scope) -> Result<(Arc<Service>, Arc<Caller>), ApiError> {
        let caller = self.authentication?;
        caller.authorize(scope, Instant::now())?;
        Ok((self.service, caller))
    }
}

// A handler reports these errors only after it has authorized the caller.
type IntentId = Result<Path<String>, PathRejection>;
type Parameters<T> = Result<Query<T>, QueryRejection>;

/// HTTP clients remove the segments `.` and `..` from a path, so `@.` and `@..`, which are no ids, stand for them.
fn decode_intent_id(path: IntentId) -> Result<String, HttpError> {
    let Path(text) = path?;
    Ok(if matches!(text.as_str(), "@." | "@..") { text[1..].to_owned() } else { text })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OutcomeParameters {
    cursor: Option<String>,
    since_ms: Option<u64>,
    until_ms: Option<u64>,
    token: Option<String>,
    group: Option<String>,
    limit: Option<u32>,
    wait_ms: Option<u32>,
}

async fn get_liveness(State(service): State<Arc<Service>>) -> (StatusCode, &'static str) {
    match service.engine.is_responsive() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "unresponsive\n"),
    }
}

/// The names of tokens, the caps and the balances need the `read` scope, unless only this machine reaches the API.
async fn get_metrics(RequestContext { service, authentication }: RequestContext) -> Result<Response, HttpError> {
    let is_trusted = service.settings.listen_address.ip().is_loopback()
        || authentication.is_ok_and(|caller| caller.check_scope(Scope::Read).is_ok());
    let text = service.encode_metrics(is_trusted).await?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response())
}

fn create_answer(service: &Service, intent_id: &str, result: CallResult) -> Response {
    let CallResult { status, provisional, other_group } = result;
    let forwarder = service.settings.forwarder.as_ref();
    let other_names = forwarder.zip(other_group).map(|(forwarder, group)| forwarder.list_executor_names(group));
    let http_status = if status.is_final() { StatusCode::OK } else { StatusCode::ACCEPTED };
    let mut json = status.to_json(intent_id, other_names.as_ref().unwrap_or(&service.settings.executor_names));
    if let Some(provisional) = provisional {
        json["provisional"] = serde_json::json!(provisional);
    }
    (http_status, Json(json)).into_response()
}

async fn submit_intent(
    context: RequestContext,
    parameters: Parameters<Wait>,
    body: Bytes,
) -> Result<Response, HttpError> {
    let (service, caller) = context.authorize(Scope::Submit)?;
    let intent = parse_intent_json(&body)?;
    let result = service.submit_intent(&caller, &intent, parameters?.0).await?;
    Ok(create_answer(&service, &intent.intent_id, result))
}

async fn call_by_id(
    context: RequestContext,
    operation: IdOperation,
    intent_id: IntentId,
    parameters: Parameters<Wait>,
) -> Result<Response, HttpError> {
    let (service, caller) = context.authorize(operation.get_scope())?;
    let intent_id = decode_intent_id(intent_id)?;
    let result = service.call_by_id(&caller, operation, &intent_id, parameters?.0).await?;
    Ok(create_answer(&service, &intent_id, result))
}

async fn get_temporary_signer(
    context: RequestContext,
    intent_id: IntentId,
) -> Result<Json<serde_json::Value>, HttpError> {
    let (service, _) = context.authorize(Scope::Submit)?;
    let intent_id = decode_intent_id(intent_id)?;
    Ok(Json(json!({"address": service.get_temporary_signer(&intent_id)?.address, "intent_id": intent_id})))
}

async fn explain_intent(context: RequestContext, intent_id: IntentId) -> Result<Json<Explanation>, HttpError> {
    let (service, caller) = context.authorize(Scope::Read)?;
    Ok(Json(service.explain_intent(&caller, decode_intent_id(intent_id)?).await?))
}

async fn list_outcomes(
    context: RequestContext,
    parameters: Parameters<OutcomeParameters>,
) -> Result<Json<OutcomePage>, HttpError> {
    let (service, caller) = context.authorize(Scope::Read)?;
    let Query(OutcomeParameters { cursor, since_ms, until_ms, token, group, limit, wait_ms }) = parameters?;
    let wait = Duration::from_millis(resolve_wait_ms(wait_ms)?.into());
    let request = StreamOutcomesRequest { cursor, since_ms, until_ms, token, group, limit };
    let read_page = async {
        match MergedReader::open(&service, &caller, &request, true).await? {
            Some(mut reader) => reader.read_page(wait).await,
            None => OutcomeReader::open(service.clone(), caller.clone(), request).await?.read_page(wait).await,
        }
    };
    Ok(Json(service.tokens.run_until_revocation(&caller, Scope::Read, read_page).await??))
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FindBody {
    intent_ids: Vec<String>,
    intent_keys: Vec<String>,
}

async fn find_outcomes(context: RequestContext, body: Bytes) -> Result<Json<FoundOutcomes>, HttpError> {
    let (service, caller) = context.authorize(Scope::Read)?;
    let FindBody { intent_ids, intent_keys } =
        serde_json::from_slice(&body).map_err(|error| ErrorCode::MalformedRequest.with_message(error))?;
    Ok(Json(service.find_outcomes(&caller, FindOutcomesRequest { intent_ids, intent_keys }).await?))
}

#[derive(Deserialize)]
struct StatusParameters {
    group: Option<String>,
}

async fn get_status(
    context: RequestContext,
    parameters: Parameters<StatusParameters>,
) -> Result<Json<ExecutorStatus>, HttpError> {
    let (service, caller) = context.authorize(Scope::Read)?;
    let group = parameters?.0.group.map(|name| parse_group(&service, &name)).transpose()?;
    Ok(Json(match service.settings.forwarder.as_ref().zip(group) {
        Some((forwarder, group)) if group != forwarder.get_own_group() => forwarder.get_status(&caller, group).await?,
        _ => service.get_status().await?,
    }))
}

async fn get_cluster(State(service): State<Arc<Service>>) -> Json<SignedPublicDocument> {
    Json(service.engine.get_public_document())
}

async fn offer_document(context: RequestContext, body: Bytes) -> Result<Json<DocumentReceipt>, HttpError> {
    let (service, caller) = context.authorize(Scope::Admin)?;
    Ok(Json(service.offer_document(&caller, body.into()).await?))
}

async fn get_history(context: RequestContext) -> Result<Json<Vec<Sample>>, HttpError> {
    let (service, _) = context.authorize(Scope::Read)?;
    Ok(Json(service.history.list_samples()))
}

async fn clear_alarms(context: RequestContext) -> Result<Json<ClearedAlarms>, HttpError> {
    let (service, caller) = context.authorize(Scope::Admin)?;
    Ok(Json(service.clear_alarms(&caller).await?))
}

#[derive(Deserialize)]
struct StopParameters {
    command_id: Option<u64>,
    resume_nonce: Option<u64>,
}

async fn get_stop_state(context: RequestContext) -> Result<Json<StopState>, HttpError> {
    let (service, caller) = context.authorize(Scope::Admin)?;
    Ok(Json(service.set_stopped(&caller, SetStoppedRequest { is_query: true, ..Default::default() }).await?))
}

async fn set_stopped(
    context: RequestContext,
    parameters: Parameters<StopParameters>,
    is_stopped: bool,
) -> Result<Json<StopState>, HttpError> {
    let (service, caller) = context.authorize(Scope::Admin)?;
    let parameters = parameters?;
    let (command_id, resume_nonce) = (parameters.command_id, parameters.resume_nonce);
    let request = SetStoppedRequest { is_stopped, command_id, resume_nonce, ..Default::default() };
    Ok(Json(service.set_stopped(&caller, request).await?))
}
