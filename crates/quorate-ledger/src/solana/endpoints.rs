//! Sends transactions through other nodes' `sendTransaction`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use reqwest::Url;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::rpc::{convert_http_error, create_error, create_http_client, describe_url};
use crate::{LedgerError, SendFailure, Submission};

/// Over HTTP/1.1 each request in progress takes a connection.
const MAX_REQUEST_COUNT: usize = 256;
/// An endpoint counts as down for this long after a failure, unless a request succeeds.
const FAILURE_EXPIRY: Duration = Duration::from_secs(2);

pub(super) struct EndpointSender {
    client: reqwest::Client,
    url: Url,
    permits: Arc<Semaphore>,
    failed_at: Mutex<Option<Instant>>,
    lost_count: Arc<AtomicU64>,
}

impl EndpointSender {
    /// `lost_count` counts the requests that fail.
    pub fn new(url: Url, lost_count: Arc<AtomicU64>) -> io::Result<Self> {
        let permits = Arc::new(Semaphore::new(MAX_REQUEST_COUNT));
        Ok(Self { client: create_http_client()?, url, permits, failed_at: Mutex::default(), lost_count })
    }

    pub fn is_up(&self) -> bool {
        self.failed_at.lock().is_none_or(|failed_at| failed_at.elapsed() > FAILURE_EXPIRY)
    }

    /// Starts a request that is abandoned at the deadline. It must run inside the runtime's context.
    pub fn send_copy(
        self: &Arc<Self>,
        submission: &Submission<'_>,
        clock: &dyn Fn() -> u64,
    ) -> Result<(), SendFailure> {
        let permit = Arc::clone(&self.permits).try_acquire_owned().map_err(|_| SendFailure::NoCapacity)?;
        // Preflight rejects an old blockhash that leaders accept, and a retry would go out after the deadline.
        let options = json!({"encoding": "base64", "skipPreflight": true, "maxRetries": 0});
        let parameters = json!([BASE64_STANDARD.encode(submission.bytes), options]);
        let body = json!({"jsonrpc": "2.0", "id": 0, "method": "sendTransaction", "params": parameters});
        let now = Instant::now();
        let remaining_us = submission.deadline_us.checked_sub(clock()).ok_or(SendFailure::DeadlinePassed)?;
        let sender = Arc::clone(self);
        tokio::spawn(async move {
            let result = tokio::select! {
                biased;
                () = tokio::time::sleep_until(now + Duration::from_micros(remaining_us)) => {
                    Err(create_error("no reply before the deadline"))
                }
                result = sender.post_request(&body) => result,
            };
            sender.record_result(result);
            drop(permit);
        });
        Ok(())
    }

    async fn post_request(&self, body: &Value) -> Result<(), LedgerError> {
        let response = self.client.post(self.url.clone()).json(body).send().await;
        let response = response.and_then(reqwest::Response::error_for_status).map_err(convert_http_error)?;
        let reply: Value = response.json().await.map_err(convert_http_error)?;
        reply.get("error").map_or(Ok(()), |error| Err(create_error(error.to_string())))
    }

    fn record_result(&self, result: Result<(), LedgerError>) {
        let previous = std::mem::replace(&mut *self.failed_at.lock(), result.is_err().then(Instant::now));
        if let Err(error) = result {
            self.lost_count.fetch_add(1, Ordering::Relaxed);
            if previous.is_none() {
                tracing::warn!(endpoint = describe_url(&self.url), "sendTransaction failed: {error}");
            }
        }
    }
}
