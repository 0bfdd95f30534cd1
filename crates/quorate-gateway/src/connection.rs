//! One TCP connection: TLS, HTTP/1.1 or HTTP/2, the quotas of its token, and the timeouts that end an idle or slow one.

use std::future::{poll_fn, ready};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Version;
use axum::http::request::Parts;
use axum::response::Response;
use futures::FutureExt;
use futures::future::{Either, FusedFuture};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Incoming};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use parking_lot::Mutex;
use quorate_api::limits::{HTTP2_WINDOW_BYTES, MAX_FIND_BODY_BYTES, MAX_JSON_BODY_BYTES, MAX_MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tower_service::Service as _;

use crate::connection_account::{ConnectionAccount, MAX_HTTP2_STREAM_COUNT, RequestPermit};
use crate::datagrams::DatagramSessions;
use crate::deferred_tasks::DeferredTasks;
use crate::input_meter::{InputMeter, MeteredBody, MeteredSocket};
use crate::quotas::{CountedBytes, Resource};
use crate::request_body::{BodyCharge, GRPC_PREFIX_BYTES, MessageStreamBody, PAGE_BYTES, discard_body, read_body};
use crate::service::Service;
use crate::tokens::Authentication;
use crate::unadmitted::UnadmittedEntry;

/// A connection ends this long after it opened, unless a valid token's quota covers it.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long such a connection, or one with a revoked token, may take to finish a request that is in progress.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request waits for a start's check of its document. It outlasts the check of a start that is cut off.
const DOCUMENT_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A stream's client connects again by itself, and reports the error meanwhile.
const STREAM_DOCUMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// A stream produces no further response while this much waits for the client's flow control or the socket.
const MAX_SEND_BUFFER_BYTES: usize = 64 << 10;
/// The memory of a decoded header besides its name and value.
const HEADER_OVERHEAD_BYTES: usize = 96;
/// A connection without an intent stream reads this much in one poll, and less without a token. HTTP/2 decodes all that it
/// can read before the first request is admitted, and a thousand requests fit in 13 KB.
const READ_BUDGET_BYTES: usize = 2 << 10;
const UNADMITTED_READ_BUDGET_BYTES: usize = 512;
const EXHAUSTED_MESSAGE: &str = "a request has no permit";
const GRPC_PATH_PREFIX: &str = "/quorate.v1.Executor/";
const HEALTH_PATH_PREFIX: &str = "/grpc.health.v1.Health/";

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Returns what a request holds. The emergency stop has a resource of its own, because a runaway bot may share the
/// operator's token.
fn find_resource(path: &str) -> Resource {
    let has_prefix = |prefixes: [&str; 3]| prefixes.iter().any(|prefix| path.starts_with(prefix));
    match path.strip_prefix(GRPC_PATH_PREFIX).unwrap_or(path) {
        "/v1/stop" | "/v1/resume" | "SetStopped" => Resource::StopRequest,
        "StreamIntents" => Resource::IntentStream,
        "/v1/outcomes" | "/v1/outcomes/find" | "StreamOutcomes" | "FindOutcomes" => Resource::OutcomeReader,
        "SubmitIntent" | "GetIntent" | "SettleIntent" | "GetTemporarySigner" => Resource::Request,
        _ if has_prefix(["/v1/intents", "/v1/settlements/", "/v1/temporary-signers/"]) => Resource::Request,
        _ => Resource::Report,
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

fn count_head_bytes(parts: &Parts) -> usize {
    let headers = parts.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES);
    headers.sum::<usize>() + parts.uri.path_and_query().map_or(0, |target| target.as_str().len())
}

/// No handler waits for input: it gets an intent stream's metered body, or any other body whole. A body that is
/// rejected replaces the request's `authentication` with the error, as does a revocation while it arrives.
async fn route_request(
    (service, mut router): (Arc<Service>, axum::Router),
    request: hyper::Request<Incoming>,
    mut authentication: Authentication,
    resource: Resource,
    meter: Arc<Mutex<InputMeter>>,
) -> Response {
    let ((mut parts, incoming), body_timeout) = (request.into_parts(), service.settings.body_timeout);
    let (path, caller) = (parts.uri.path(), authentication.clone().ok().filter(|_| resource != Resource::StopRequest));
    let (mut head_charge, mut charge) = (BodyCharge::new(caller.clone()), BodyCharge::new(caller.clone()));
    let head_bytes = count_head_bytes(&parts);
    if let Err(error) = head_charge.resize(head_bytes) {
        authentication = Err(error);
    }
    let body = match caller {
        Some(caller) if resource == Resource::IntentStream => {
            let charge = BodyCharge::new(Some(caller.clone()));
            MessageStreamBody::wrap_body(MeteredBody::wrap_body(incoming, &meter, caller), body_timeout, charge)
        }
        caller => {
            let (mut unread_body, mut bytes) = (Body::new(incoming), Bytes::new());
            if authentication.is_ok() || path.starts_with(HEALTH_PATH_PREFIX) && head_bytes <= PAGE_BYTES {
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
    if let Ok(caller) = &authentication {
        let timeout = if resource == Resource::IntentStream { STREAM_DOCUMENT_TIMEOUT } else { DOCUMENT_TIMEOUT };
        authentication = service.confirm_caller(caller, timeout).await;
    }
    // A handler drops the headers before it waits.
    drop(head_charge);
    parts.extensions.insert(authentication);
    let Ok(response) = router.call(hyper::Request::from_parts(parts, body)).await;
    response
}

/// Each piece of the response holds `permit` for as long as it waits in the connection's buffer.
fn attach_permit(body: Body, permit: RequestPermit) -> Body {
    let permit = Arc::new(permit);
    let count_bytes = move |bytes: Bytes| Bytes::from_owner(CountedBytes { bytes, _permit: permit.clone() });
    Body::new(body.map_frame(move |frame| frame.map_data(&count_bytes)))
}

pub(crate) struct ConnectionHandler {
    pub service: Arc<Service>,
    router: axum::Router,
    tls_acceptor: Option<TlsAcceptor>,
}

impl ConnectionHandler {
    pub fn new(service: Arc<Service>, sessions: DatagramSessions, tls_acceptor: Option<TlsAcceptor>) -> Self {
        let router = crate::http::create_router(service.clone())
            .merge(crate::grpc::create_router(service.clone(), sessions))
            .merge(crate::grpc_health::create_router(service.clone()))
            .layer(axum::middleware::from_fn_with_state(service.clone(), crate::grpc_errors::complete_response));
        Self { service, router, tls_acceptor }
    }

    fn create_builder(&self, tasks: DeferredTasks) -> Builder<DeferredTasks> {
        let (mut builder, idle_timeout) = (Builder::new(tasks), self.service.settings.idle_timeout);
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
            .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT as u32)
            .max_header_list_size(MAX_HEADER_BYTES)
            .keep_alive_interval(idle_timeout)
            .keep_alive_timeout(idle_timeout);
        builder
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
        let account = Mutex::new(ConnectionAccount::new(self.service.tokens.clone(), entry));
        let meter = Arc::<Mutex<InputMeter>>::default();
        let socket = MeteredSocket { socket, meter: meter.clone() };
        let handle_request = hyper::service::service_fn(|request: hyper::Request<Incoming>| {
            let (resource, is_write_blocked) = (find_resource(request.uri().path()), meter.lock().is_write_blocked);
            let mut authentication = self.service.authenticate(request.headers());
            let Some(permit) = account.lock().admit_request(&mut authentication, resource, is_write_blocked) else {
                return Either::Left(ready(Err(std::io::Error::other(EXHAUSTED_MESSAGE))));
            };
            let handlers = (self.service.clone(), self.router.clone());
            let response = route_request(handlers, request, authentication, resource, meter.clone());
            Either::Right(response.map(|response| Ok(response.map(|body| attach_permit(body, permit)))))
        });
        let (tasks, needs_shutdown) = (DeferredTasks::default(), AtomicBool::new(false));
        let builder = self.create_builder(tasks.clone());
        let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), handle_request));
        let mut expiry = pin!(self.wait_for_expiry(&account, &needs_shutdown));
        poll_fn(|context| {
            if expiry.as_mut().poll(context).is_ready() {
                return Poll::Ready(Err("no valid token covers the connection".into()));
            }
            if needs_shutdown.swap(false, Relaxed) {
                connection.as_mut().graceful_shutdown();
            }
            let is_unadmitted = account.lock().is_unadmitted();
            meter.lock().set_read_budget(if is_unadmitted { UNADMITTED_READ_BUDGET_BYTES } else { READ_BUDGET_BYTES });
            let (poll, new_tasks) = (connection.as_mut().poll(context), tasks.take_tasks());
            if account.lock().is_exhausted {
                self.service.metrics.refused_connection_count.inc();
                return Poll::Ready(Err(EXHAUSTED_MESSAGE.into()));
            }
            new_tasks.into_iter().for_each(|task| drop(tokio::spawn(task)));
            poll
        })
        .await
    }

    /// Returns once the connection has no valid token, or a request of a revoked one that does not end. HTTP/2 does not poll
    /// a stream whose client has stopped reading, so only the end of the connection releases that.
    async fn wait_for_expiry(&self, account: &Mutex<ConnectionAccount>, needs_shutdown: &AtomicBool) {
        let mut token_changes = self.service.tokens.watch_changes();
        let mut authentication_timer = pin!(sleep(AUTHENTICATION_TIMEOUT).fuse());
        loop {
            let have_tokens_changed = tokio::select! {
                biased;
                () = &mut authentication_timer => false,
                _ = token_changes.changed() => true,
            };
            let needs_owner = authentication_timer.is_terminated() || !account.lock().is_unadmitted();
            let lacks_owner = || needs_owner && !account.lock().renew_owner();
            let has_revoked_request = || account.lock().has_revoked_request();
            // Meanwhile the requests end with their errors, and the client may go on with a new secret.
            if have_tokens_changed && (lacks_owner() || has_revoked_request()) {
                sleep(SHUTDOWN_TIMEOUT).await;
                if has_revoked_request() {
                    return;
                }
            }
            if lacks_owner() {
                needs_shutdown.store(true, Relaxed);
                sleep(SHUTDOWN_TIMEOUT).await;
                if lacks_owner() {
                    return;
                }
            }
        }
    }
}
