//! One TCP connection: TLS, HTTP/1.1 or HTTP/2, the quotas of its token, and the timeouts that end an idle or slow one.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Version;
use axum::response::Response;
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use quorate_api::ApiError;
use quorate_api::limits::{HTTP2_WINDOW_BYTES, MAX_FIND_BODY_BYTES, MAX_JSON_BODY_BYTES, MAX_MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tower_service::Service as _;

use crate::datagrams::DatagramSessions;
use crate::input_meter::{InputMeter, MeteredBody, MeteredSocket};
use crate::quotas::{Permit, Resource};
use crate::request_body::{BodyCharge, GRPC_PREFIX_BYTES, MessageStreamBody, PAGE_BYTES, discard_body, read_body};
use crate::service::Service;
use crate::tokens::{Authentication, Caller};
use crate::unadmitted::UnadmittedEntry;

/// A connection ends this long after it opened, unless a valid token's quota covers it.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long such a connection may take to finish a request that is in progress.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// A stream produces no further response while this much waits for the client's flow control or the socket.
const MAX_SEND_BUFFER_BYTES: usize = 64 << 10;
const MAX_HTTP2_STREAM_COUNT: u32 = 1_024;
const GRPC_PATH_PREFIX: &str = "/quorate.v1.Executor/";
const HEALTH_PATH_PREFIX: &str = "/grpc.health.v1.Health/";

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A connection counts against the first token that has room for it.
enum Account {
    Unadmitted { _entry: UnadmittedEntry },
    Token { _permit: Permit },
}

/// A piece of a response, which holds its permit for as long as it waits in the connection's buffer.
struct CountedBytes {
    bytes: Bytes,
    _permit: Arc<Permit>,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns what a request holds. The emergency stop needs no quota, because a runaway bot may share the operator's token.
fn find_resource(path: &str) -> Option<Resource> {
    match path.strip_prefix(GRPC_PATH_PREFIX).unwrap_or(path) {
        "/v1/stop" | "/v1/resume" | "SetStopped" => None,
        "StreamIntents" => Some(Resource::IntentStream),
        "/v1/outcomes" | "/v1/outcomes/find" | "StreamOutcomes" | "FindOutcomes" => Some(Resource::OutcomeReader),
        _ => Some(Resource::Request),
    }
}

/// Returns the largest body of a request that has a token and a quota.
fn get_max_body_bytes(path: &str) -> usize {
    match path {
        "/v1/cluster" => quorate_wire::MAX_DOCUMENT_BYTES,
        "/v1/outcomes/find" => MAX_FIND_BODY_BYTES,
        _ if path.starts_with(GRPC_PATH_PREFIX) => GRPC_PREFIX_BYTES + MAX_MESSAGE_BYTES,
        _ => MAX_JSON_BODY_BYTES,
    }
}

/// No handler waits for input: it gets an intent stream's metered body, or any other body whole. A body that is
/// rejected replaces the request's `authentication` with the error.
async fn route_request(
    mut router: axum::Router,
    request: hyper::Request<Incoming>,
    mut authentication: Authentication,
    resource: Option<Resource>,
    meter: Arc<Mutex<InputMeter>>,
    body_timeout: Duration,
) -> Result<Response, Infallible> {
    let (mut parts, incoming) = request.into_parts();
    let (path, caller) = (parts.uri.path(), authentication.clone().ok().filter(|_| resource.is_some()));
    let mut charge = BodyCharge::new(caller.clone());
    let body = match caller {
        Some(caller) if resource == Some(Resource::IntentStream) => {
            let charge = BodyCharge::new(Some(caller.clone()));
            MessageStreamBody::wrap_body(MeteredBody::wrap_body(incoming, &meter, caller), body_timeout, charge)
        }
        caller => {
            let (mut unread_body, mut bytes) = (Body::new(incoming), Bytes::new());
            if authentication.is_ok() || path.starts_with(HEALTH_PATH_PREFIX) {
                let max_bytes = caller.map_or(PAGE_BYTES, |_| get_max_body_bytes(path));
                match read_body(&mut unread_body, max_bytes, body_timeout, &mut charge).await {
                    Ok(whole_body) => bytes = whole_body,
                    Err(error) => authentication = Err(error),
                }
            }
            if authentication.is_err() && parts.version < Version::HTTP_2 && !unread_body.is_end_stream() {
                tokio::spawn(discard_body(unread_body, body_timeout));
            }
            Body::from(bytes)
        }
    };
    parts.extensions.insert(authentication);
    router.call(hyper::Request::from_parts(parts, body)).await
}

fn acquire_permits(caller: &Caller, account: &mut Account, resource: Resource) -> Result<Permit, ApiError> {
    if let Account::Unadmitted { .. } = account {
        *account = Account::Token { _permit: caller.acquire_permit(Resource::Connection)? };
    }
    caller.acquire_permit(resource)
}

fn attach_permit(body: Body, permit: Option<Permit>) -> Body {
    let Some(permit) = permit.map(Arc::new) else { return body };
    let count_bytes = move |bytes| Bytes::from_owner(CountedBytes { bytes, _permit: permit.clone() });
    Body::new(body.map_frame(move |frame| frame.map_data(&count_bytes)))
}

pub(crate) struct ConnectionHandler {
    pub service: Arc<Service>,
    router: axum::Router,
    builder: Builder<TokioExecutor>,
    tls_acceptor: Option<TlsAcceptor>,
}

impl ConnectionHandler {
    pub fn new(service: Arc<Service>, sessions: DatagramSessions, tls_acceptor: Option<TlsAcceptor>) -> Self {
        let (mut builder, idle_timeout) = (Builder::new(TokioExecutor::new()), service.settings.idle_timeout);
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(idle_timeout)
            .max_buf_size(MAX_HEADER_BYTES as usize);
        builder
            .http2()
            .timer(TokioTimer::new())
            .initial_stream_window_size(HTTP2_WINDOW_BYTES)
            .initial_connection_window_size(HTTP2_WINDOW_BYTES)
            .max_send_buf_size(MAX_SEND_BUFFER_BYTES)
            .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT)
            .max_header_list_size(MAX_HEADER_BYTES)
            .keep_alive_interval(idle_timeout)
            .keep_alive_timeout(idle_timeout);
        let router = crate::http::create_router(service.clone())
            .merge(crate::grpc::create_router(service.clone(), sessions))
            .merge(crate::grpc_health::create_router(service.clone()))
            .layer(axum::middleware::from_fn_with_state(service.clone(), crate::grpc_errors::complete_response));
        Self { service, router, builder, tls_acceptor }
    }

    pub async fn serve_socket(&self, socket: std::net::TcpStream, entry: UnadmittedEntry) -> Result<(), BoxError> {
        socket.set_nodelay(true)?;
        let socket = TcpStream::from_std(socket)?;
        match &self.tls_acceptor {
            Some(acceptor) => {
                self.serve_http(timeout(AUTHENTICATION_TIMEOUT, acceptor.accept(socket)).await??, entry).await
            }
            None => self.serve_http(socket, entry).await,
        }
    }

    async fn serve_http(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        entry: UnadmittedEntry,
    ) -> Result<(), BoxError> {
        let account = Mutex::new(Account::Unadmitted { _entry: entry });
        let is_admitted = || matches!(*account.lock(), Account::Token { .. });
        let meter = Arc::<Mutex<InputMeter>>::default();
        let socket = MeteredSocket { socket, meter: meter.clone() };
        let handle_request = hyper::service::service_fn(|request: hyper::Request<Incoming>| {
            let (resource, mut permit) = (find_resource(request.uri().path()), None);
            let authentication: Authentication =
                self.service.tokens.authenticate(request.headers()).and_then(|caller| {
                    let acquire = |resource| acquire_permits(&caller, &mut account.lock(), resource);
                    permit = resource.map(acquire).transpose()?;
                    if self.service.settings.forwarder.is_some() {
                        caller.keep_authorization(request.headers());
                    }
                    Ok(caller)
                });
            let (router, meter) = (self.router.clone(), meter.clone());
            route_request(router, request, authentication, resource, meter, self.service.settings.body_timeout)
                .map_ok(|response| response.map(|body| attach_permit(body, permit)))
        });
        let mut connection = pin!(self.builder.serve_connection(TokioIo::new(socket), handle_request));
        match timeout(AUTHENTICATION_TIMEOUT, connection.as_mut()).await {
            Ok(result) => result,
            Err(_) if is_admitted() => connection.await,
            Err(_) => {
                connection.as_mut().graceful_shutdown();
                match timeout(SHUTDOWN_TIMEOUT, connection.as_mut()).await {
                    Err(_) if is_admitted() => connection.await,
                    result => result?,
                }
            }
        }
    }
}
