//! Calls to one executor: status, explanations, the emergency stop and the outcome stream.

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use http::StatusCode;
use http::response::Parts;
use http_body_util::{BodyExt, Limited};
use hyper_util::client::legacy::connect::HttpConnector;
use prost::Message;
use quorate_api::config::Endpoint;
use quorate_api::limits::{HTTP2_WINDOW_BYTES, MAX_OUTCOME_PAGE_LENGTH};
use quorate_api::proto::{
    ClearAlarmsRequest, ClearedAlarms, ExecutorStatus, ExplainIntentRequest, Explanation, FindOutcomesRequest,
    FoundOutcomes, GetStatusRequest, GetTemporarySignerRequest, OutcomePage, SetStoppedRequest, StopState,
    StoredOutcome, StreamOutcomesRequest, executor_client,
};
use quorate_api::{ApiError, EncodedOutcomePage, ErrorCode};
use quorate_types::{Address, Backoff};
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, ClientTlsConfig};
use tonic::{Request, Status, Streaming};
use tower::ServiceExt;

use crate::certificates::MachineVerifier;
use crate::directory::Target;
use crate::options::{ClientOptions, Connector};

/// A slow reply makes a stop look younger than it is, so a resume repeats its query.
const MAX_STOP_QUERY_COUNT: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection that is silent for this long gets an HTTP/2 ping, and ends if that has no reply for as long again.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2_500);
/// The body of `GET /v1/cluster` has the public part twice.
const MAX_PUBLIC_DOCUMENT_BYTES: usize = 2 << 20;
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));
/// After an error that only an operator can correct, such as a revoked token.
const PERMANENT_ERROR_DELAY: Duration = Duration::from_secs(5);

pub(crate) type GrpcClient = executor_client::ExecutorClient<InterceptedService<Channel, BearerToken>>;

#[derive(Clone)]
pub(crate) struct BearerToken(AsciiMetadataValue);

impl BearerToken {
    fn new(token: &crate::Token) -> Self {
        let mut value: AsciiMetadataValue =
            format!("Bearer {}", token.expose_secret()).parse().expect("a token is printable ASCII");
        value.set_sensitive(true);
        Self(value)
    }
}

impl Interceptor for BearerToken {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert("authorization", self.0.clone());
        Ok(request)
    }
}

/// One executor. Each call opens a connection, so this type suits operators' tools, not a bot's triggers.
#[derive(Clone)]
pub struct ExecutorClient {
    target: Target,
    transport: tonic::transport::Endpoint,
    /// `None` without TLS.
    verifier: Option<Arc<MachineVerifier>>,
    connector: Option<Connector>,
    /// The result of [`Self::resolve_host`].
    addresses: Option<Vec<SocketAddr>>,
    token: BearerToken,
}

/// Two clients are equal if they reach the same machine at the same URL.
impl PartialEq for ExecutorClient {
    fn eq(&self, other: &Self) -> bool {
        self.target == other.target
    }
}

impl ExecutorClient {
    /// Returns one client for each of `options.endpoints`, without connecting. [`crate::ExecutorGroup::discover`] returns
    /// the present machines instead.
    pub fn list_from_options(options: &ClientOptions) -> Result<Vec<Self>, ApiError> {
        options.endpoints.iter().map(|endpoint| Self::new(endpoint, options)).collect()
    }

    pub fn new(endpoint: &Endpoint, options: &ClientOptions) -> Result<Self, ApiError> {
        Self::from_target(&Target { endpoint: endpoint.clone(), machine_name: None }, options)
    }

    pub(crate) fn from_target(target: &Target, options: &ClientOptions) -> Result<Self, ApiError> {
        let Endpoint { name, url, .. } = &target.endpoint;
        let report_url = |expected| ErrorCode::InvalidField.with_message(format!("url of {name}: expected {expected}"));
        let mut transport = Channel::from_shared(url.clone())
            .map_err(|_| report_url("a URL"))?
            .connect_timeout(CONNECT_TIMEOUT)
            .initial_stream_window_size(HTTP2_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_WINDOW_BYTES)
            .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .keep_alive_timeout(KEEP_ALIVE_INTERVAL)
            .keep_alive_while_idle(true);
        let host = transport.uri().host().unwrap_or_default().trim_matches(['[', ']']).to_owned();
        let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
        let verifier = match (transport.uri().scheme_str(), &options.ca_pem) {
            (Some("http"), _) if is_loopback => None,
            (Some("https"), Some(ca_pem)) => {
                let verifier = MachineVerifier::new(ca_pem, target.machine_name.clone()).map(Arc::new);
                let verifier =
                    verifier.ok_or_else(|| ErrorCode::InvalidField.with_message("ca_pem has no certificate"))?;
                let tls_config = ClientTlsConfig::new().domain_name(host);
                transport = transport.tls_config_with_verifier(tls_config, verifier.clone()).map_err(|error| {
                    ErrorCode::InvalidField.with_message(format_args!("the host of {name}: {error:?}"))
                })?;
                Some(verifier)
            }
            _ => return Err(report_url("https with ca_pem, or http on a loopback address")),
        };
        Ok(Self {
            target: target.clone(),
            transport,
            verifier,
            connector: options.connector.clone(),
            addresses: None,
            token: BearerToken::new(&options.token),
        })
    }

    pub fn with_token(&self, token: &crate::Token) -> Self {
        Self { token: BearerToken::new(token), ..self.clone() }
    }

    pub fn get_name(&self) -> &str {
        &self.target.endpoint.name
    }

    /// Looks the host up, and returns a client whose calls use those addresses and wait for no name server.
    pub async fn resolve_host(&self) -> Result<Self, ApiError> {
        Ok(Self { addresses: Some(self.resolve_addresses().await?), ..self.clone() })
    }

    /// No connect timeout covers this, because a lookup takes 5 s for each name server that is silent.
    pub(crate) async fn resolve_addresses(&self) -> Result<Vec<SocketAddr>, ApiError> {
        if let Some(addresses) = &self.addresses {
            return Ok(addresses.clone());
        }
        let uri = self.transport.uri();
        let default_port = if uri.scheme_str() == Some("https") { 443 } else { 80 };
        let host = uri.host().unwrap_or_default();
        let addresses = tokio::net::lookup_host(format!("{host}:{}", uri.port_u16().unwrap_or(default_port))).await;
        let report_error =
            |error| ErrorCode::Unreachable.with_message(format_args!("the lookup of host={host} failed: {error}"));
        addresses.map(Iterator::collect).map_err(report_error)
    }

    /// A custom connector needs no `addresses`.
    async fn open_channel(&self, addresses: Result<Vec<SocketAddr>, ApiError>) -> Result<Channel, ApiError> {
        let convert_error = |error: tonic::transport::Error| Status::from_error(error.into()).into();
        let Some(stream) = self.connector.as_ref().and_then(|connector| connector(self.get_name())) else {
            let addresses = addresses?;
            let resolver =
                tower::service_fn(move |_| std::future::ready(std::io::Result::Ok(addresses.clone().into_iter())));
            let mut connector = HttpConnector::new_with_resolver(resolver);
            connector.enforce_http(false);
            connector.set_nodelay(true);
            return self.transport.connect_with_connector(connector).await.map_err(convert_error);
        };
        // The client replaces a channel whose connection has ended, so each channel needs one stream.
        let mut stream = Some(stream);
        let take_stream = tower::service_fn(move |_| {
            let stream = stream.take().ok_or(std::io::ErrorKind::NotConnected);
            async { stream?.await.map(hyper_util::rt::TokioIo::new) }
        });
        self.transport.connect_with_connector(take_stream).await.map_err(convert_error)
    }

    pub(crate) async fn connect(&self) -> Result<GrpcClient, ApiError> {
        self.connect_to(self.resolve_addresses().await).await
    }

    pub(crate) async fn connect_to(
        &self,
        addresses: Result<Vec<SocketAddr>, ApiError>,
    ) -> Result<GrpcClient, ApiError> {
        let channel = limit_duration(self.open_channel(addresses)).await?;
        // A batch of replies is as large as the client's own calls make it.
        Ok(executor_client::ExecutorClient::with_interceptor(channel, self.token.clone())
            .max_decoding_message_size(usize::MAX))
    }

    /// Returns the body of the reply to `GET /v1/cluster`. The request has no token.
    pub(crate) async fn fetch_public_document(&self) -> Result<Bytes, ApiError> {
        let channel = limit_duration(self.open_channel(self.resolve_addresses().await)).await?;
        let request = http::Request::get("/v1/cluster").body(Default::default()).expect("the path is valid");
        let read_body = async {
            let (Parts { status, .. }, body) = channel.oneshot(request).await?.into_parts();
            if matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
                return Err(format!("GET /v1/cluster has the status {status}").into());
            }
            Ok(Limited::new(body, MAX_PUBLIC_DOCUMENT_BYTES).collect().await?.to_bytes())
        };
        let report_error = |error: tower::BoxError| ErrorCode::Unreachable.with_message(error);
        limit_duration(async { read_body.await.map_err(report_error) }).await
    }

    /// Returns whether the certificate of the first connection, if that had TLS, can be one of `machine_name`.
    pub(crate) fn can_be_machine(&self, machine_name: &str) -> bool {
        self.verifier.as_ref().is_none_or(|verifier| verifier.has_verified_machine(machine_name))
    }

    pub async fn get_status(&self) -> Result<ExecutorStatus, ApiError> {
        Ok(self.connect().await?.get_status(GetStatusRequest {}).await?.into_inner())
    }

    pub async fn explain_intent(&self, intent_id: &str) -> Result<Explanation, ApiError> {
        let request = ExplainIntentRequest { intent_id: intent_id.to_owned() };
        Ok(self.connect().await?.explain_intent(request).await?.into_inner())
    }

    /// Returns the address of the key that executors derive for `intent_id`, and sign with if its action names it.
    pub async fn get_temporary_signer(&self, intent_id: &str) -> Result<Address, ApiError> {
        request_temporary_signer(self.connect().await?, intent_id).await
    }

    pub async fn clear_alarms(&self) -> Result<ClearedAlarms, ApiError> {
        Ok(self.connect().await?.clear_alarms(ClearAlarmsRequest {}).await?.into_inner())
    }

    /// Applies or lifts this executor's emergency stop.
    pub async fn set_stopped(&self, is_stopped: bool) -> Result<StopState, ApiError> {
        self.send_stop_request(SetStoppedRequest { is_stopped, ..SetStoppedRequest::default() }).await
    }

    /// Like [`Self::set_stopped`], for a stop that should become final or force the recovery.
    pub async fn send_stop_request(&self, request: SetStoppedRequest) -> Result<StopState, ApiError> {
        if !request.is_stopped && !request.is_query && request.resume_nonce.is_none() {
            return self.resume_stops_before(Instant::now()).await;
        }
        Ok(self.connect().await?.set_stopped(request).await?.into_inner())
    }

    /// Lifts this executor's stop, unless a stop has begun there after `issued_at`.
    pub async fn resume_stops_before(&self, issued_at: Instant) -> Result<StopState, ApiError> {
        let mut client = self.connect().await?;
        for _ in 0..MAX_STOP_QUERY_COUNT {
            let query = SetStoppedRequest { is_query: true, ..SetStoppedRequest::default() };
            let state = client.set_stopped(query).await?.into_inner();
            // An executor of release 0.5.0 takes the query for the resume.
            let Some(stop_age_ms) = state.stop_age_ms else { return Ok(state) };
            if stop_age_ms >= issued_at.elapsed().as_secs_f64() * 1000.0 {
                let request = SetStoppedRequest { resume_nonce: state.resume_nonce, ..SetStoppedRequest::default() };
                return Ok(client.set_stopped(request).await?.into_inner());
            }
        }
        Err(ErrorCode::Stopped
            .with_message("a stop has begun, or the executor has started, after this resume was issued"))
    }

    /// `cursor` is `"earliest"`, `"latest"`, or the `next_cursor` of a page from this executor.
    pub fn subscribe_outcomes(&self, cursor: &str) -> OutcomeSubscription {
        self.subscribe_matching_outcomes(StreamOutcomesRequest {
            cursor: Some(cursor.to_owned()),
            ..Default::default()
        })
    }

    /// As [`Self::subscribe_outcomes`], for the outcomes of a period or of one API token.
    pub fn subscribe_matching_outcomes(&self, request: StreamOutcomesRequest) -> OutcomeSubscription {
        OutcomeSubscription { executor: self.clone(), request, pages: None }
    }

    /// Returns the outcomes that this executor has stored for `intent_ids`, in their order. Fails with
    /// `outside_retention` if the outcome of one may have been dropped.
    pub async fn find_outcomes(&self, intent_ids: &[String]) -> Result<Vec<StoredOutcome>, ApiError> {
        let FoundOutcomes { outcomes, outside_retention_ids } = self.find_retained_outcomes(intent_ids).await?;
        let Some(intent_id) = outside_retention_ids.first() else { return Ok(outcomes) };
        Err(ErrorCode::OutsideRetention.with_message(format_args!("intent_id {intent_id:?} has left the retention")))
    }

    /// As [`Self::find_outcomes`], but it lists the ids that have left the retention.
    pub async fn find_retained_outcomes(&self, intent_ids: &[String]) -> Result<FoundOutcomes, ApiError> {
        self.find_in_chunks(intent_ids, |intent_ids| FindOutcomesRequest { intent_ids, ..Default::default() }).await
    }

    /// As [`Self::find_outcomes`], for values of `StoredOutcome::intent_key`.
    pub async fn find_outcomes_by_key(&self, intent_keys: &[String]) -> Result<Vec<StoredOutcome>, ApiError> {
        let create_request = |intent_keys| FindOutcomesRequest { intent_keys, ..Default::default() };
        Ok(self.find_in_chunks(intent_keys, create_request).await?.outcomes)
    }

    async fn find_in_chunks(
        &self,
        values: &[String],
        create_request: fn(Vec<String>) -> FindOutcomesRequest,
    ) -> Result<FoundOutcomes, ApiError> {
        let (mut client, mut found) = (self.connect().await?, FoundOutcomes::default());
        for chunk in values.chunks(MAX_OUTCOME_PAGE_LENGTH) {
            let part = client.find_outcomes(create_request(chunk.to_vec())).await?.into_inner();
            found.outcomes.extend(part.outcomes);
            found.outside_retention_ids.extend(part.outside_retention_ids);
        }
        Ok(found)
    }
}

async fn limit_duration<T>(step: impl Future<Output = Result<T, ApiError>>) -> Result<T, ApiError> {
    let report_timeout = |_| ErrorCode::Unreachable.with_message(format!("no connection in {CONNECT_TIMEOUT:?}"));
    tokio::time::timeout(CONNECT_TIMEOUT, step).await.map_err(report_timeout)?
}

pub(crate) async fn request_temporary_signer(mut client: GrpcClient, intent_id: &str) -> Result<Address, ApiError> {
    let request = GetTemporarySignerRequest { intent_id: intent_id.to_owned() };
    let address = client.get_temporary_signer(request).await?.into_inner().address;
    address.parse().map_err(|_| ErrorCode::Unreachable.with_message("the executor's answer is malformed"))
}

#[derive(Default)]
pub(crate) struct ReconnectBackoff {
    failure_count: u32,
}

impl ReconnectBackoff {
    /// Doubles the delay. The result is random, so that all bots do not arrive at once.
    pub fn get_next_delay(&mut self, error: &ApiError) -> Duration {
        let delay = if error.is_transient() {
            RECONNECT_BACKOFF.compute_delay(self.failure_count)
        } else {
            PERMANENT_ERROR_DELAY
        };
        self.failure_count = self.failure_count.saturating_add(1);
        rand::random_range(delay / 2..delay)
    }
}

type Pages = Pin<Box<dyn Stream<Item = Result<OutcomePage, ApiError>> + Send + Sync>>;

/// One executor's outcomes in the order of its store, without gaps or repeats across reconnects.
pub struct OutcomeSubscription {
    executor: ExecutorClient,
    request: StreamOutcomesRequest,
    /// Pages that are read ahead count for the cursor only once they are returned.
    pages: Option<Pages>,
}

impl OutcomeSubscription {
    /// Waits for the next page, which may be empty. It reconnects for as long as the executor is down or recovering.
    pub async fn read_page(&mut self) -> Result<OutcomePage, ApiError> {
        let mut backoff = ReconnectBackoff::default();
        loop {
            match self.try_read_page().await {
                Ok(page) => {
                    self.request.cursor = Some(page.next_cursor.clone());
                    return Ok(page);
                }
                Err(error) => {
                    self.pages = None;
                    if !error.is_transient() {
                        return Err(error);
                    }
                    tokio::time::sleep(backoff.get_next_delay(&error)).await;
                }
            }
        }
    }

    pub(crate) async fn try_read_page(&mut self) -> Result<OutcomePage, ApiError> {
        let pages = match &mut self.pages {
            Some(pages) => pages,
            None => {
                let request = self.request.clone();
                self.pages
                    .insert(decode_pages(self.executor.connect().await?.stream_outcomes(request).await?.into_inner()))
            }
        };
        pages.next().await.ok_or_else(|| ErrorCode::Unreachable.with_message("the executor ended the stream"))?
    }
}

/// Decodes long pages on the runtime's blocking threads, several at once, and returns all in their order.
fn decode_pages(pages: Streaming<EncodedOutcomePage>) -> Pages {
    const MAX_INLINE_BYTES: usize = 32 << 10;
    const MAX_DECODED_PAGE_COUNT: usize = 4;
    let decode_page = async |page: Result<EncodedOutcomePage, Status>| match page? {
        page if page.encoded_len() <= MAX_INLINE_BYTES => page.to_page(),
        page => {
            let result = tokio::task::spawn_blocking(move || page.to_page()).await;
            result.map_err(|error| ErrorCode::Internal.with_message(error))?
        }
    };
    Box::pin(pages.map(decode_page).buffered(MAX_DECODED_PAGE_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reconnect_delay_doubles_to_a_limit_and_is_longer_after_a_permanent_error() {
        let mut backoff = ReconnectBackoff::default();
        let codes = [ErrorCode::Unreachable; 6].into_iter().chain([ErrorCode::Unauthenticated]);
        for (code, max_delay_ms) in codes.zip([100, 200, 400, 800, 1_000, 1_000, 5_000]) {
            let delay_ms = backoff.get_next_delay(&code.with_message("test")).as_millis();
            assert!((max_delay_ms / 2..max_delay_ms).contains(&delay_ms), "delay_ms={delay_ms}");
        }
    }
}
