//! JSON-RPC to the executor's own node. Every request also asks for the genesis hash, so that no reply of another
//! cluster is ever used, whatever became of the connection in between.

use std::io;
use std::str::FromStr;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use quorate_transaction::{Account, Address, Hash};
use quorate_types::Slot;
use reqwest::Url;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::LedgerError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A full block of a public cluster has several megabytes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const BLOCK_PURGED_CODE: i64 = -32001;
const HISTORY_DISABLED_CODE: i64 = -32011;
/// The node has announced the block, but has not finished storing it.
const BLOCK_PENDING_CODES: [i64; 2] = [-32004, -32014];

/// A value in base58.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Base58<T>(pub T);

impl<'de, T: FromStr<Err: std::fmt::Display>> Deserialize<'de> for Base58<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&str>::deserialize(deserializer)?.parse().map(Self).map_err(D::Error::custom)
    }
}

#[derive(Debug, Deserialize)]
struct RpcError {
    code: i64,
    message: String,
}

/// The reply to one call.
#[derive(Deserialize)]
pub(super) struct Reply {
    id: usize,
    result: Option<Box<RawValue>>,
    error: Option<RpcError>,
    #[serde(skip)]
    method: &'static str,
}

impl Reply {
    pub fn parse_result<T: DeserializeOwned>(&self) -> Result<T, LedgerError> {
        let method = self.method;
        if let Some(RpcError { code, message }) = &self.error {
            let message = format!("{method} failed with code {code}: {message}");
            let is_permanent = [BLOCK_PURGED_CODE, HISTORY_DISABLED_CODE].contains(code);
            return Err(if is_permanent { LedgerError::Unusable(message) } else { create_error(message) });
        }
        serde_json::from_str(self.result.as_deref().map_or("null", RawValue::get))
            .map_err(|error| create_error(format!("invalid result of {method}: {error}")))
    }

    pub fn is_block_pending(&self) -> bool {
        self.error.as_ref().is_some_and(|error| BLOCK_PENDING_CODES.contains(&error.code))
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
    pub slot: Slot,
}

#[derive(Deserialize)]
struct AccountJson {
    lamports: u64,
    owner: Base58<Address>,
    /// The text and its encoding.
    data: (String, String),
}

pub(super) fn create_error(message: impl Into<String>) -> LedgerError {
    LedgerError::Unavailable(io::Error::other(message.into()))
}

/// Returns `url` without the parts that can hold an API key.
pub(super) fn describe_url(url: &Url) -> String {
    url.origin().ascii_serialization()
}

pub(super) fn create_http_client() -> io::Result<reqwest::Client> {
    let builder = reqwest::Client::builder().no_proxy().redirect(reqwest::redirect::Policy::none());
    builder.connect_timeout(CONNECT_TIMEOUT).timeout(REQUEST_TIMEOUT).build().map_err(io::Error::other)
}

/// Returns the innermost cause of `error`, which names no URL.
pub(super) fn convert_http_error(error: reqwest::Error) -> LedgerError {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    create_error(causes.last().expect("the chain starts with the error").to_string())
}

#[derive(Clone)]
pub(super) struct Node {
    client: reqwest::Client,
    url: Url,
    genesis_hash: Hash,
}

impl Node {
    pub fn new(url: Url, genesis_hash: Hash) -> io::Result<Self> {
        Ok(Self { client: create_http_client()?, url, genesis_hash })
    }

    /// Sends `calls`, each a method and its parameters, as one batch, and returns their replies in order.
    pub async fn call_batch<const N: usize>(
        &self,
        calls: [(&'static str, Value); N],
    ) -> Result<[Reply; N], LedgerError> {
        let calls: Vec<_> = calls.into_iter().chain([("getGenesisHash", json!([]))]).collect();
        let requests = calls.iter().enumerate().map(
            |(id, (method, parameters))| json!({"jsonrpc": "2.0", "id": id, "method": method, "params": parameters}),
        );
        let request = self.client.post(self.url.clone()).json(&requests.collect::<Value>());
        let response =
            request.send().await.and_then(reqwest::Response::error_for_status).map_err(convert_http_error)?;
        let mut replies: Vec<Reply> = response.json().await.map_err(convert_http_error)?;
        replies.sort_by_key(|reply| reply.id);
        if !replies.iter().map(|reply| reply.id).eq(0..=N) {
            return Err(create_error(format!("expected {} replies to a batch, got {}", N + 1, replies.len())));
        }
        replies.iter_mut().zip(calls).for_each(|(reply, (method, _))| reply.method = method);
        let Base58::<Hash>(actual) = replies.pop().expect("the last reply is the genesis hash").parse_result()?;
        if actual != self.genesis_hash {
            let expected = self.genesis_hash;
            let message = format!("its genesis hash is {actual}, but ledger.genesis_hash is {expected}");
            return Err(LedgerError::Unusable(message));
        }
        Ok(replies.try_into().ok().expect("N replies remain"))
    }

    pub async fn call_method<T: DeserializeOwned>(
        &self,
        method: &'static str,
        parameters: Value,
    ) -> Result<T, LedgerError> {
        let [reply] = self.call_batch([(method, parameters)]).await?;
        reply.parse_result()
    }

    /// Reads at most 100 accounts from the newest confirmed bank. An account that does not exist has zero lamports.
    pub async fn read_accounts(&self, addresses: &[Address]) -> Result<Contextual<Vec<Account>>, LedgerError> {
        let texts: Vec<_> = addresses.iter().map(Address::to_string).collect();
        let parameters = json!([texts, {"commitment": "confirmed", "encoding": "base64"}]);
        let Contextual::<Vec<Option<AccountJson>>> { context, value } =
            self.call_method("getMultipleAccounts", parameters).await?;
        if value.len() != addresses.len() {
            return Err(create_error(format!("expected {} accounts, got {}", addresses.len(), value.len())));
        }
        let convert_account = |AccountJson { lamports, owner, data }| {
            let data =
                BASE64_STANDARD.decode(data.0).map_err(|error| create_error(format!("invalid data: {error}")))?;
            Ok(Account { lamports, owner: owner.0, data: data.into() })
        };
        let accounts = value.into_iter().map(|account| account.map_or(Ok(Account::default()), convert_account));
        Ok(Contextual { context, value: accounts.collect::<Result<_, LedgerError>>()? })
    }
}
