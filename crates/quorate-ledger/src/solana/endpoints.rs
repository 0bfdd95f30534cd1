//! Sends transactions through the `sendTransaction` of an RPC node or a sending service.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_transaction::Address;
use reqwest::header::HeaderMap;
use reqwest::{StatusCode, Url};
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::abortable_http::AbortableClient;
use super::rate_limiter::{Priority, RateLimiter};
use super::redaction::{describe_url, redact_message};
use super::rpc::CallError;
use super::send_gate::SendPermit;
use crate::SendFailure;

/// Over HTTP/1.1 each request in progress takes a connection.
const MAX_REQUEST_COUNT: usize = 256;
/// A request without a reply is abandoned after this long, so that a later copy takes another connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// An endpoint is down once it has only failed for this long. Repeats cover a shorter outage.
const MAX_OUTAGE: Duration = Duration::from_secs(2);
/// A probe keeps a connection open, and shows the end of an outage.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_IDLE_DURATION: Duration = Duration::from_secs(10);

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

#[derive(Default)]
struct EndpointStatus {
    answered_at: Option<Instant>,
    /// The first of the failures since the last answer.
    failing_since: Option<Instant>,
    /// The last call was not permitted, so an answer to `getHealth` would prove nothing.
    is_forbidden: bool,
}

pub(super) struct EndpointSender {
    client: AbortableClient,
    url: Url,
    secrets: Vec<String>,
    tip_accounts: Vec<Address>,
    limiter: Option<RateLimiter>,
    permits: Arc<Semaphore>,
    status: Mutex<EndpointStatus>,
    lost_count: Arc<AtomicU64>,
}

fn is_forbidden(response: &Result<(StatusCode, String), CallError>) -> bool {
    matches!(response, Ok((StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN | StatusCode::NOT_IMPLEMENTED, _)))
}

impl EndpointSender {
    /// Starts probing on the current runtime. `lost_count` counts the copies that fail or are rejected.
    pub fn start(settings: &EndpointSettings, lost_count: Arc<AtomicU64>) -> io::Result<Arc<Self>> {
        let url = Url::parse(&settings.url).map_err(io::Error::other)?;
        let parse_header = |(name, value): (&String, &String)| Some((name.parse().ok()?, value.parse().ok()?));
        let headers: Option<HeaderMap> = settings.headers.iter().map(parse_header).collect();
        let headers = headers.ok_or_else(|| io::Error::other(format!("invalid headers of {}", describe_url(&url))))?;
        let sender = Arc::new(Self {
            client: AbortableClient::new(&url, headers)?,
            url,
            secrets: settings.headers.values().cloned().collect(),
            tip_accounts: settings.tip_accounts.clone(),
            limiter: settings.max_requests_per_s.map(RateLimiter::new),
            permits: Arc::new(Semaphore::new(MAX_REQUEST_COUNT)),
            status: Mutex::default(),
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
        self.status.lock().failing_since.is_none_or(|failing_since| failing_since.elapsed() < MAX_OUTAGE)
    }

    fn try_acquire(&self, priority: Priority) -> bool {
        self.limiter.as_ref().is_none_or(|limiter| limiter.try_acquire(1, priority).is_ok())
    }

    /// Starts a request that is abandoned at the end of `send_permit`. It must run inside the runtime's context.
    pub fn send_copy(
        self: &Arc<Self>,
        bytes: &[u8],
        priority: Priority,
        mut send_permit: SendPermit,
        handle_error: impl FnOnce(SendError) + Send + 'static,
    ) -> Result<(), SendFailure> {
        let permit = Arc::clone(&self.permits).try_acquire_owned().ok().filter(|_| self.try_acquire(priority));
        let permit = permit.ok_or(SendFailure::NoCapacity)?;
        // Preflight rejects an old blockhash that leaders accept, and a retry would go out after the deadline.
        let options = json!({"encoding": "base64", "skipPreflight": true, "maxRetries": 0});
        let parameters = json!([BASE64_STANDARD.encode(bytes), options]);
        let sender = Arc::clone(self);
        tokio::spawn(async move {
            // A request that the deadline or a stop ends says nothing about the endpoint.
            let result = send_permit.run_transmission(sender.post_call("sendTransaction", parameters)).await;
            drop((permit, send_permit));
            if let Some(Err(error)) = result.map(|response| sender.record_response(response)) {
                sender.lost_count.fetch_add(1, Ordering::Relaxed);
                handle_error(error);
            }
        });
        Ok(())
    }

    async fn probe_continuously(self: Arc<Self>) {
        loop {
            let is_due = {
                let status = self.status.lock();
                status.failing_since.is_some() || status.answered_at.is_none_or(|at| at.elapsed() > MAX_IDLE_DURATION)
            };
            if is_due && self.try_acquire(Priority::Bulk) {
                // A service that rejects the call has answered all the same. One that forbids every method but its own
                // gets that without a transaction.
                let method = if self.status.lock().is_forbidden { "sendTransaction" } else { "getHealth" };
                let mut response = self.post_call(method, json!([])).await;
                if method == "getHealth" && is_forbidden(&response) && self.try_acquire(Priority::Live) {
                    response = self.post_call("sendTransaction", json!([])).await;
                }
                let _ = self.record_response(response);
            }
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
    }

    async fn post_call(&self, method: &str, parameters: Value) -> Result<(StatusCode, String), CallError> {
        let request = self.client.post_json(json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": parameters}));
        tokio::time::timeout(REQUEST_TIMEOUT, request).await.unwrap_or(Err(CallError::Timeout(REQUEST_TIMEOUT)))
    }

    /// Records whether the endpoint has answered a call.
    fn record_response(&self, response: Result<(StatusCode, String), CallError>) -> Result<(), SendError> {
        let is_forbidden = is_forbidden(&response);
        let result = match response {
            Ok((status, body)) => self.interpret_response(status, &body),
            Err(error) => Err(SendError::Unavailable(self.describe_error("failed", &error.to_string()))),
        };
        let (mut status, now) = (self.status.lock(), Instant::now());
        status.is_forbidden = is_forbidden;
        match &result {
            Err(SendError::Unavailable(message)) if status.failing_since.is_none() => {
                status.failing_since = Some(now);
                tracing::warn!("{message}");
            }
            Err(SendError::Unavailable(_)) => {}
            _ => *status = EndpointStatus { answered_at: Some(now), failing_since: None, is_forbidden: false },
        }
        result
    }

    /// Sending services reject a transaction with the status 200, 400 or 500.
    fn interpret_response(&self, status: StatusCode, body: &str) -> Result<(), SendError> {
        let reply: Value = serde_json::from_str(body).unwrap_or_default();
        if status.is_success() && reply["error"].is_null() {
            return Ok(());
        }
        let message = reply["error"]["message"].as_str().or(reply["message"].as_str()).unwrap_or(body);
        let cause = format!("HTTP {}: {message}", status.as_u16());
        Err(match status.as_u16() {
            401 | 403 | 408 | 429 | 501.. => SendError::Unavailable(self.describe_error("failed", &cause)),
            _ => SendError::Rejected(self.describe_error("rejected the transaction", &cause)),
        })
    }

    fn describe_error(&self, event: &str, cause: &str) -> String {
        format!("{} {event}: {}", describe_url(&self.url), redact_message(cause, &self.url, &self.secrets))
    }
}
