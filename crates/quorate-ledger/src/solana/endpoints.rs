//! Sends transactions through the `sendTransaction` of an RPC node or a sending service.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_transaction::Address;
use quorate_types::{Signature, Slot};
use reqwest::{StatusCode, Url};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use super::abortable_http::AbortableClient;
use super::endpoint_status::{EndpointStatus, MIN_PROBE_INTERVAL};
use super::http_defaults::create_headers;
use super::rate_limiter::{Priority, RateLimiter};
use super::redaction::{describe_url, redact_message};
use super::rpc::CallError;
use super::send_gate::SendPermit;
use super::tip::TipPoller;
use crate::SendFailure;

/// Over HTTP/1.1 each request in progress takes a connection.
const MAX_REQUEST_COUNT: usize = 256;
/// A transaction that has no reply after this long starts probes too.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A slow endpoint may drop a transaction whose connection is reset.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// The caller offers a transaction every 100 ms, so a copy that fails with less time left is its last.
const LAST_COPY_TIME: Duration = Duration::from_millis(100);
/// The JSON-RPC errors that describe the endpoint instead of the call: a rate limit (two forms), an unhealthy node and an
/// internal error.
const OUTAGE_CODES: [i64; 4] = [429, -32429, -32005, -32603];
/// The JSON-RPC errors with which services reject a key that is wrong, has expired or is over its quota.
const CREDENTIAL_CODES: [i64; 3] = [401, 403, 419];

#[derive(Clone, Debug, Default)]
pub struct EndpointSettings {
    pub url: String,
    /// Sent with every request. The values are secret.
    pub headers: BTreeMap<String, String>,
    /// `None`: no limit.
    pub max_requests_per_s: Option<u32>,
    /// If there are any, the endpoint gets the transactions that name one, and no other target gets those.
    pub tip_accounts: Vec<Address>,
}

/// The text names the endpoint, and holds no secret.
pub(super) enum SendError {
    /// The endpoint works, and does not take this transaction.
    Rejected(String),
    Unavailable(String),
}

pub(super) struct EndpointSender {
    client: AbortableClient,
    url: Url,
    secrets: Vec<String>,
    tip_accounts: Vec<Address>,
    limiter: Option<RateLimiter>,
    permits: Arc<Semaphore>,
    status: Mutex<EndpointStatus>,
    tips: Arc<TipPoller>,
    lost_count: Arc<AtomicU64>,
}

type Response = Result<(StatusCode, String), CallError>;

/// Preflight rejects an old blockhash that leaders accept, and a retry would go out after the deadline.
pub(super) fn create_send_parameters(bytes: &[u8]) -> Value {
    json!([BASE64_STANDARD.encode(bytes), {"encoding": "base64", "skipPreflight": true, "maxRetries": 0}])
}

/// A server that breaks on a call without parameters must not stay down because of that probe.
fn needs_send_probe(failure: &Response, is_transaction: bool) -> bool {
    match failure {
        Ok((status, _)) => is_transaction || *status != StatusCode::BAD_GATEWAY,
        Err(error) => matches!(error, CallError::Timeout(_)),
    }
}

fn has_error_code(reply: &Value, codes: &[i64]) -> bool {
    reply["error"]["code"].as_i64().is_some_and(|code| codes.contains(&code))
}

fn is_forbidden(response: &Response) -> bool {
    response.as_ref().is_ok_and(|(status, body)| {
        matches!(status.as_u16(), 401 | 403..=405 | 501)
            || has_error_code(&serde_json::from_str(body).unwrap_or_default(), &CREDENTIAL_CODES)
    })
}

impl EndpointSender {
    /// Starts probing on the current runtime. `lost_count` counts the copies that fail or are rejected.
    pub fn start(
        settings: &EndpointSettings,
        tips: Arc<TipPoller>,
        lost_count: Arc<AtomicU64>,
    ) -> io::Result<Arc<Self>> {
        let url = Url::parse(&settings.url).map_err(io::Error::other)?;
        let sender = Arc::new(Self {
            client: AbortableClient::new(&url, create_headers(&url, &settings.headers)?)?,
            url,
            secrets: settings.headers.values().cloned().collect(),
            tip_accounts: settings.tip_accounts.clone(),
            limiter: settings.max_requests_per_s.map(RateLimiter::new),
            permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            status: Mutex::default(),
            tips,
            lost_count,
        });
        tokio::spawn(Arc::clone(&sender).probe_continuously());
        Ok(sender)
    }

    pub fn get_name(&self) -> String {
        describe_url(&self.url)
    }

    pub fn get_tip_accounts(&self) -> &[Address] {
        &self.tip_accounts
    }

    pub fn is_up(&self) -> bool {
        self.status.lock().is_up(Instant::now())
    }

    /// See [`EndpointStatus::record_block`].
    pub fn record_block(&self, height: Slot, has_landing: bool) {
        self.status.lock().record_block(Instant::now(), height, has_landing);
    }

    fn try_acquire(&self, priority: Priority) -> bool {
        self.limiter.as_ref().is_none_or(|limiter| limiter.try_acquire(1, priority).is_ok())
    }

    /// Starts a request that is abandoned at the end of `send_permit`. It must run inside the runtime's context.
    pub fn send_copy(
        self: &Arc<Self>,
        transaction: (Signature, &[u8]),
        priority: Priority,
        mut send_permit: SendPermit,
        has_landed: impl FnOnce() -> bool + Send + 'static,
        handle_error: impl FnOnce(SendError) + Send + 'static,
    ) -> Result<(), SendFailure> {
        let permit = Arc::clone(&self.permits).try_acquire_owned().ok().filter(|_| self.try_acquire(priority));
        let permit = permit.ok_or(SendFailure::NoCapacity)?;
        let (signature, parameters) = (transaction.0, create_send_parameters(transaction.1));
        let (sender, started_at) = (Arc::clone(self), Instant::now());
        tokio::spawn(async move {
            let response = send_permit.run_transmission(sender.post_transaction(parameters)).await;
            let is_last_copy = response.is_some() && send_permit.get_remaining_time() < LAST_COPY_TIME;
            // A request that the deadline or a stop ends sooner may have been about to succeed, so a probe decides.
            let is_overdue = started_at.elapsed() >= PROBE_TIMEOUT;
            let response = response.or_else(|| is_overdue.then_some(Err(CallError::Timeout(PROBE_TIMEOUT))));
            drop((permit, send_permit));
            match response.map(|response| sender.record_transaction_response(&response, signature, is_last_copy)) {
                Some(Ok(())) => {}
                Some(Err(error)) => {
                    sender.lost_count.fetch_add(1, Ordering::Relaxed);
                    handle_error(error);
                }
                None => {
                    if !has_landed() {
                        sender.record_abandoned_request();
                    }
                    sender.replace_connection().await;
                }
            }
        });
        Ok(())
    }

    fn record_abandoned_request(&self) {
        let height = self.tips.get_tip().confirmed.map(|bank| bank.position.height);
        let mut status = self.status.lock();
        if status.record_abandoned_request(height) && status.record_transaction_failure(Instant::now(), true) {
            tracing::warn!("{}", self.describe_error("failed", "it replies to no transaction in time, and none lands"));
        }
    }

    async fn post_transaction(&self, parameters: Value) -> Response {
        let mut request = std::pin::pin!(self.post_call("sendTransaction", parameters, TRANSACTION_TIMEOUT));
        if let Ok(response) = tokio::time::timeout(PROBE_TIMEOUT, &mut request).await {
            return response;
        }
        self.status.lock().needs_send_probe = true;
        request.await
    }

    /// An abandoned request takes its connection with it. On a long route a handshake outlasts a copy's window, so the
    /// copies would never open another.
    async fn replace_connection(&self) {
        if let Ok(_permit) = self.permits.try_acquire()
            && self.try_acquire(Priority::Bulk)
        {
            let _ = self.post_probe("getHealth").await;
        }
    }

    async fn probe_continuously(self: Arc<Self>) {
        loop {
            let is_due = self.status.lock().is_probe_due(Instant::now());
            if is_due && self.try_acquire(Priority::Bulk) {
                self.run_probe().await;
                self.status.lock().record_probe_end(Instant::now());
            }
            tokio::time::sleep(MIN_PROBE_INTERVAL).await;
        }
    }

    async fn run_probe(&self) {
        // A service that rejects the call has answered all the same. One that forbids every method but its own gets that
        // without a transaction.
        let method = if self.status.lock().needs_send_probe { "sendTransaction" } else { "getHealth" };
        let mut response = self.post_probe(method).await;
        if method == "getHealth" && is_forbidden(&response) && self.try_acquire(Priority::Live) {
            response = self.post_probe("sendTransaction").await;
        }
        let (mut status, now) = (self.status.lock(), Instant::now());
        if let Err(SendError::Unavailable(message)) = self.interpret_response(&response, false) {
            status.needs_send_probe = needs_send_probe(&response, false);
            if status.record_probe_failure(now) {
                tracing::warn!("{message}");
            }
        } else {
            status.record_probe_answer(now);
        }
    }

    async fn post_probe(&self, method: &str) -> Response {
        self.post_call(method, json!([]), PROBE_TIMEOUT).await
    }

    async fn post_call(&self, method: &str, parameters: Value, timeout: Duration) -> Response {
        let request = self.client.post_json(json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters}));
        let response = tokio::time::timeout(timeout, request).await.unwrap_or(Err(CallError::Timeout(timeout)));
        response.inspect_err(|_| self.client.discard_connections())
    }

    fn record_transaction_response(
        &self,
        response: &Response,
        signature: Signature,
        is_last_copy: bool,
    ) -> Result<(), SendError> {
        let result = self.interpret_response(response, true);
        let (mut status, now) = (self.status.lock(), Instant::now());
        match &result {
            Ok(()) => status.record_transaction_answer(now),
            Err(SendError::Rejected(message)) => {
                if status.record_rejection(now, signature) {
                    tracing::warn!("{message}; it has accepted no recent transaction");
                }
            }
            Err(SendError::Unavailable(message)) => {
                status.needs_send_probe = needs_send_probe(response, true);
                if status.record_transaction_failure(now, is_last_copy) {
                    tracing::warn!("{message}");
                }
            }
        }
        result
    }

    /// Sending services reject a transaction with the status 200, 400 or 500, and say why in JSON.
    fn interpret_response(&self, response: &Response, is_transaction: bool) -> Result<(), SendError> {
        let convert_error =
            |error: &CallError| SendError::Unavailable(self.describe_error("failed", &error.to_string()));
        let (status, body) = response.as_ref().map_err(convert_error)?;
        let reply: Value = serde_json::from_str(body).unwrap_or_default();
        if status.is_success() && reply["error"].is_null() {
            return Ok(());
        }
        let message = reply["error"]["message"].as_str().or(reply["message"].as_str());
        let is_outage = match status.as_u16() {
            300..=399 | 401..=408 | 410 | 419 | 429 | 501.. => true,
            _ if has_error_code(&reply, &CREDENTIAL_CODES) => true,
            _ if !is_transaction => false,
            500 if message.is_none() => true,
            _ => has_error_code(&reply, &OUTAGE_CODES),
        };
        let cause = format!("HTTP {}: {}", status.as_u16(), message.unwrap_or(body));
        Err(match is_outage {
            true => SendError::Unavailable(self.describe_error("failed", &cause)),
            false => SendError::Rejected(self.describe_error("rejected the transaction", &cause)),
        })
    }

    fn describe_error(&self, event: &str, cause: &str) -> String {
        format!("{} {event}: {}", describe_url(&self.url), redact_message(cause, &self.url, &self.secrets))
    }
}
