//! JSON-RPC to one node.

use std::collections::BTreeMap;
use std::io;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parking_lot::Mutex;
use quorate_transaction::{Account, Address, Hash};
use quorate_types::Slot;
use reqwest::header::HeaderMap;
use reqwest::{StatusCode, Url};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::http_defaults::{CONNECT_TIMEOUT, IDLE_CONNECTION_TIMEOUT, create_headers, get_tls_config};
use super::rate_limiter::{Paused, Priority, RateLimiter, compute_backoff};
use super::redaction::redact_message;
use super::resolver::CachingResolver;
use crate::LedgerError;

const MAX_QUOTED_BYTES: usize = 2048;
/// The limit on a response of a shared node, which could otherwise exhaust the memory of every executor at once.
pub(super) const MAX_SHARED_RESPONSE_BYTES: usize = 64 << 20;
const LIVE_TIMEOUT: Duration = Duration::from_secs(1);
/// A full block of a public cluster has several megabytes.
pub(super) const BULK_TIMEOUT: Duration = Duration::from_secs(5);
/// This method can scan all accounts of the chain, so it has a timeout of its own.
pub(super) const SCAN_METHOD: &str = "getProgramAccounts";
const SCAN_TIMEOUT: Duration = Duration::from_secs(300);
/// The node has no bank of the `minContextSlot` yet.
pub(super) const MIN_CONTEXT_SLOT_CODE: i64 = -32016;

/// A value in base58.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Base58<T>(pub T);

impl<'de, T: FromStr<Err: std::fmt::Display>> Deserialize<'de> for Base58<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer)?.parse().map(Self).map_err(D::Error::custom)
    }
}

#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("code {code}: {message}")]
pub(super) struct RpcError {
    pub code: i64,
    pub message: String,
    #[serde(default)]
    pub data: Value,
}

#[derive(Clone, Debug, thiserror::Error)]
pub(super) enum CallError {
    #[error(transparent)]
    Rpc(RpcError),
    #[error("no reply within {0:?}")]
    Timeout(Duration),
    #[error("HTTP 429 Too Many Requests")]
    Throttled,
    #[error("its genesis hash is {actual}, but ledger.genesis_hash is {expected}")]
    OtherCluster { actual: Hash, expected: Hash },
    #[error("{0}")]
    Failed(String),
}

impl CallError {
    /// Keeps only the innermost cause, which names no URL.
    pub fn from_cause(error: &(dyn std::error::Error + 'static)) -> Self {
        let causes = std::iter::successors(Some(error), |error| error.source());
        Self::Failed(causes.last().expect("the chain starts with the error").to_string())
    }

    pub fn get_code(&self) -> Option<i64> {
        if let Self::Rpc(error) = self { Some(error.code) } else { None }
    }
}

impl From<reqwest::Error> for CallError {
    fn from(error: reqwest::Error) -> Self {
        Self::from_cause(&error.without_url())
    }
}

/// The reply to one call.
#[derive(Deserialize)]
pub(super) struct Reply {
    id: usize,
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
}

impl Reply {
    pub fn parse_result<'a, T: Deserialize<'a>>(&'a self) -> Result<T, CallError> {
        if let Some(error) = &self.error {
            return Err(CallError::Rpc(error.clone()));
        }
        serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get))
            .map_err(|error| CallError::Failed(format!("invalid result: {error}")))
    }
}

/// No chain reaches this slot or height, and sums of a few such values cannot overflow.
pub(super) const MAX_SLOT: Slot = 1 << 48;

/// Reads a slot or a block height of at most [`MAX_SLOT`].
pub(super) fn deserialize_slot<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Slot, D::Error> {
    match Slot::deserialize(deserializer)? {
        slot @ ..=MAX_SLOT => Ok(slot),
        slot => Err(D::Error::custom(format_args!("expected a slot or height of at most {MAX_SLOT}, got {slot}"))),
    }
}

/// A result, and the slot of the bank that it was read from.
#[derive(Deserialize)]
pub(super) struct Contextual<T> {
    pub context: Context,
    pub value: T,
}

#[derive(Deserialize)]
pub(super) struct Context {
    #[serde(deserialize_with = "deserialize_slot")]
    pub slot: Slot,
}

/// An account that does not exist has zero lamports.
pub(super) struct AccountJson(pub Account);

impl<'de> Deserialize<'de> for AccountJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Fields {
            lamports: u64,
            owner: Base58<Address>,
            /// The text and its encoding.
            data: (String, String),
        }
        let Some(Fields { lamports, owner, data }) = Option::deserialize(deserializer)? else {
            return Ok(Self(Account::default()));
        };
        let data = BASE64_STANDARD.decode(data.0).map_err(D::Error::custom)?;
        Ok(Self(Account { lamports, owner: owner.0, data: data.into() }))
    }
}

/// A method and its parameters.
pub(super) type Call = (&'static str, Value);

/// Returns the call that reads at most 100 accounts from one bank, whose slot is at least `min_slot`.
pub(super) fn create_accounts_call(addresses: &[Address], commitment: &str, min_slot: Slot) -> Call {
    let texts: Vec<_> = addresses.iter().map(Address::to_string).collect();
    (
        "getMultipleAccounts",
        json!([texts, {"commitment": commitment, "encoding": "base64", "minContextSlot": min_slot}]),
    )
}

/// Parses the reply to [`create_accounts_call`].
pub(super) fn parse_accounts(reply: &Reply, expected_count: usize) -> Result<Contextual<Vec<Account>>, CallError> {
    let Contextual::<Vec<AccountJson>> { context, value } = reply.parse_result()?;
    if value.len() != expected_count {
        return Err(CallError::Failed(format!("expected {expected_count} accounts, got {}", value.len())));
    }
    Ok(Contextual { context, value: value.into_iter().map(|account| account.0).collect() })
}

pub(super) fn create_error(message: impl Into<String>) -> LedgerError {
    LedgerError::Unavailable(io::Error::other(message.into()))
}

fn create_http_client(headers: &HeaderMap, resolver: &CachingResolver) -> io::Result<Arc<reqwest::Client>> {
    let builder = reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tls_backend_preconfigured(get_tls_config()?)
        .default_headers(headers.clone())
        .connect_timeout(CONNECT_TIMEOUT)
        .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .dns_resolver(resolver.clone());
    builder.build().map(Arc::new).map_err(io::Error::other)
}

/// How the caller knows that a reply is of its own cluster. A connection pool reconnects without notice, so a check of
/// the connection would not do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ClusterCheck {
    /// The batch also asks for the genesis hash.
    Genesis,
    /// The caller links the result to a blockhash that it knows.
    Blockhash,
}

pub(super) struct Node {
    client: Mutex<Arc<reqwest::Client>>,
    headers: HeaderMap,
    secrets: Vec<String>,
    resolver: CachingResolver,
    url: Url,
    genesis_hash: Hash,
    limiter: RateLimiter,
    /// The number of consecutive responses with the status 429.
    throttled_count: AtomicU32,
    max_response_bytes: usize,
}

impl Node {
    /// Each call of a batch counts toward `max_requests_per_s`, as it does at a provider.
    pub fn new(
        url: Url,
        headers: &BTreeMap<String, String>,
        genesis_hash: Hash,
        max_requests_per_s: u32,
    ) -> io::Result<Self> {
        let (secrets, resolver) = (headers.values().cloned().collect(), CachingResolver::default());
        let headers = create_headers(&url, headers)?;
        Ok(Self {
            client: Mutex::new(create_http_client(&headers, &resolver)?),
            headers,
            secrets,
            resolver,
            url,
            genesis_hash,
            limiter: RateLimiter::new(max_requests_per_s),
            throttled_count: AtomicU32::new(0),
            max_response_bytes: usize::MAX,
        })
    }

    pub fn with_max_response_bytes(self, max_response_bytes: usize) -> Self {
        Self { max_response_bytes, ..self }
    }

    pub fn get_url(&self) -> &Url {
        &self.url
    }

    /// Returns the text of `error`, without what the node may have quoted of its URL or headers.
    pub fn describe_error(&self, error: &CallError) -> String {
        redact_message(&error.to_string(), &self.url, &self.secrets)
    }

    pub fn is_backlogged(&self) -> bool {
        self.limiter.is_backlogged()
    }

    /// Sends `calls` as one batch. Returns their replies in order, and the round trip.
    pub async fn send_batch<const N: usize>(
        &self,
        calls: &[Call; N],
        priority: Priority,
        check: ClusterCheck,
    ) -> Result<([Reply; N], Duration), CallError> {
        let genesis_call = (check == ClusterCheck::Genesis).then(|| ("getGenesisHash", json!([])));
        let requests = calls.iter().chain(&genesis_call).enumerate().map(
            |(id, (method, parameters))| json!({"jsonrpc": "2.0", "id": id, "method": method, "params": parameters}),
        );
        let requests: Vec<_> = requests.collect();
        self.limiter.acquire(requests.len() as u32, priority).await.map_err(|Paused| CallError::Throttled)?;
        let sent_at = std::time::Instant::now();
        let timeout = match priority {
            Priority::Live => LIVE_TIMEOUT,
            Priority::Bulk if calls.iter().any(|call| call.0 == SCAN_METHOD) => SCAN_TIMEOUT,
            Priority::Bulk => BULK_TIMEOUT,
        };
        let client = Arc::clone(&self.client.lock());
        let Ok(response) = tokio::time::timeout(timeout, self.post_request(&client, &requests)).await else {
            self.discard_connections(&client);
            return Err(CallError::Timeout(timeout));
        };
        let mut replies = response?;
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq(0..requests.len()) {
            let message = format!("expected {} replies to a batch, got {}", requests.len(), replies.len());
            return Err(CallError::Failed(message));
        }
        if let Some(reply) = replies.drain(N..).next() {
            let (Base58(actual), expected) = (reply.parse_result()?, self.genesis_hash);
            if actual != expected {
                return Err(CallError::OtherCluster { actual, expected });
            }
        }
        Ok((replies.try_into().ok().expect("N replies remain"), sent_at.elapsed()))
    }

    /// A timeout may mean that all of the open connections are dead, as after a load balancer's failover. Each would cost
    /// another timeout. Requests in progress keep theirs.
    fn discard_connections(&self, failed_client: &Arc<reqwest::Client>) {
        let mut client = self.client.lock();
        if Arc::ptr_eq(&client, failed_client) {
            *client = create_http_client(&self.headers, &self.resolver).expect("these settings have built a client");
        }
    }

    async fn post_request(&self, client: &reqwest::Client, body: &[Value]) -> Result<Vec<Reply>, CallError> {
        let mut response = client.post(self.url.clone()).json(body).send().await?;
        if response.status() == StatusCode::TOO_MANY_REQUESTS {
            self.limiter.pause(compute_backoff(self.throttled_count.fetch_add(1, Ordering::Relaxed)));
            return Err(CallError::Throttled);
        }
        self.throttled_count.store(0, Ordering::Relaxed);
        let (status, mut body, max_bytes) = (response.status(), Vec::new(), self.max_response_bytes);
        while let Some(chunk) = response.chunk().await? {
            if body.len() + chunk.len() > max_bytes {
                return Err(CallError::Failed(format!("the response exceeds max_response_bytes={max_bytes}")));
            }
            body.extend_from_slice(&chunk);
        }
        // A provider's front end says why in a page, or in one error for the whole batch.
        serde_json::from_slice(&body).ok().filter(|_| status.is_success()).ok_or_else(|| {
            let start = String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
            CallError::Failed(format!("HTTP {} without the batch's replies: {start}", status.as_u16()))
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    const CONNECTION_COUNT: usize = 24;

    /// Replies only after all requests have arrived, so that each has its own connection. Their bodies are `[]`.
    async fn answer_concurrent_requests(listener: &TcpListener) -> Vec<BufReader<TcpStream>> {
        let mut connections = Vec::new();
        for _ in 0..CONNECTION_COUNT {
            let mut connection = BufReader::new(listener.accept().await.unwrap().0);
            connection.read_until(b']', &mut Vec::new()).await.unwrap();
            connections.push(connection);
        }
        for connection in &mut connections {
            connection.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n[]").await.unwrap();
        }
        connections
    }

    #[tokio::test]
    async fn one_timeout_discards_every_idle_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = Url::parse(&format!("http://{}", listener.local_addr().unwrap())).unwrap();
        let node = Node::new(url, &BTreeMap::new(), Hash::default(), 5_000).unwrap();
        let client = Arc::clone(&node.client.lock());
        let requests = try_join_all((0..CONNECTION_COUNT).map(|_| node.post_request(&client, &[])));
        let (replies, silent_connections) = tokio::join!(requests, answer_concurrent_requests(&listener));
        assert!(replies.is_ok());
        drop(client);

        // As after a load balancer's failover, no open connection answers. The calls follow each other.
        let send_calls = async {
            loop {
                let result = node.send_batch(&[], Priority::Live, ClusterCheck::Blockhash).await;
                assert!(matches!(result, Err(CallError::Timeout(_))));
            }
        };
        tokio::select! {
            new_connection = listener.accept() => drop(new_connection.unwrap()),
            () = send_calls => {}
        }
        drop(node);
        let mut tried_count = 0;
        for mut connection in silent_connections {
            tried_count += usize::from(connection.read_to_end(&mut Vec::new()).await.unwrap() > 0);
        }
        assert_eq!(tried_count, 1);
    }
}
