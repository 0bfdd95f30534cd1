//! One executor's view of the validator: it forwards JSON-RPC requests, and applies the active faults to them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures::future::try_join_all;
use parking_lot::Mutex;
use quorate_transaction::decode_intent_address;
use serde_json::{Value, json};

use super::NodeFault;
use super::padding::Padding;

/// Stands in a block's list of transactions until the response is text.
const PADDING_MARKER_JSON: &str = "\"padding-marker\"";
/// The results of these methods come from the node's newest banks.
const BANK_METHODS: [&str; 5] =
    ["getMultipleAccounts", "getLatestBlockhash", "getEpochInfo", "getSlot", "getBlockHeight"];

/// The effects of the active faults. A fault replaces an earlier one of its kind.
#[derive(Clone, Default)]
struct Effects {
    delay: Option<(Duration, Option<String>)>,
    error_fraction: Option<(f64, Option<String>)>,
    max_requests_per_s: Option<f64>,
    first_slot: u64,
    trail: Option<Duration>,
    omits_intents: bool,
    padding: Option<Arc<Padding>>,
}

#[derive(Default)]
struct History {
    call_counts: BTreeMap<String, u64>,
    failure_count: u64,
    /// When the calls so far would have been answered at the throttled rate.
    drained_at: Option<Instant>,
    /// While the node trails: the recent replies to each call, oldest first.
    replies: HashMap<String, VecDeque<(Instant, Value)>>,
}

pub(super) struct ProxiedNode {
    client: reqwest::Client,
    validator_url: String,
    effects: Mutex<Effects>,
    history: Mutex<History>,
    pub is_stream_cut: tokio::sync::watch::Sender<bool>,
}

fn create_error(call: &Value, code: i64, message: &str) -> Value {
    json!({"jsonrpc": "2.0", "id": call["id"], "error": {"code": code, "message": message}})
}

impl ProxiedNode {
    pub fn new(client: reqwest::Client, validator_url: String) -> Self {
        Self {
            client,
            validator_url,
            effects: Mutex::default(),
            history: Mutex::default(),
            is_stream_cut: Default::default(),
        }
    }

    pub async fn apply_fault(&self, fault: NodeFault) -> Result<()> {
        let to_duration = |delay_ms: f64| Duration::from_secs_f64(delay_ms / 1e3);
        match fault {
            NodeFault::Delay { delay_ms, method } => self.effects.lock().delay = Some((to_duration(delay_ms), method)),
            NodeFault::Errors { loss_percent, method } => {
                self.effects.lock().error_fraction = Some((loss_percent / 100.0, method))
            }
            NodeFault::Throttle { requests_per_s } => self.effects.lock().max_requests_per_s = Some(requests_per_s),
            NodeFault::Truncate {} => {
                let slot = self.read_newest_slot().await?;
                self.effects.lock().first_slot = slot + 1;
            }
            NodeFault::Trail { delay_ms } => self.effects.lock().trail = Some(to_duration(delay_ms)),
            NodeFault::Omit {} => self.effects.lock().omits_intents = true,
            NodeFault::CutStream {} => _ = self.is_stream_cut.send_replace(true),
            NodeFault::Pad { megabytes } => {
                let padding = Padding::new((megabytes * 1e6) as usize)?;
                self.effects.lock().padding = Some(padding.into());
            }
        }
        Ok(())
    }

    pub fn clear_faults(&self) {
        *self.effects.lock() = Effects::default();
        self.history.lock().replies.clear();
        self.is_stream_cut.send_replace(false);
    }

    pub fn get_call_counts(&self) -> BTreeMap<String, u64> {
        self.history.lock().call_counts.clone()
    }

    /// `request` is a call or a batch.
    pub async fn answer_request(&self, headers: &HeaderMap, request: Value) -> Result<Response> {
        let calls = request.as_array().map_or(std::slice::from_ref(&request), Vec::as_slice);
        let effects = self.effects.lock().clone();
        if !self.count_calls(calls, effects.max_requests_per_s) {
            return Ok((StatusCode::TOO_MANY_REQUESTS, "Too many requests").into_response());
        }
        let has_method = |method: &Option<String>| {
            method.as_ref().is_none_or(|method| calls.iter().any(|call| call["method"] == **method))
        };
        if let Some((delay, _)) = effects.delay.as_ref().filter(|(_, method)| has_method(method)) {
            tokio::time::sleep(*delay).await;
        }
        if effects
            .error_fraction
            .as_ref()
            .is_some_and(|(share, method)| has_method(method) && rand::random_bool(*share))
        {
            return Ok(self.create_failure(&request, calls));
        }
        let mut replies = try_join_all(calls.iter().map(|call| self.answer_call(call, &effects))).await?;
        let text = if request.is_array() { Value::from(replies) } else { replies.remove(0) }.to_string();
        let accepts_gzip = headers.get(header::ACCEPT_ENCODING).is_some_and(|value| value == "gzip");
        tokio::task::spawn_blocking(move || encode_response(text, effects.padding.as_deref(), accepts_gzip)).await?
    }

    /// Returns whether `calls` are inside the rate.
    fn count_calls(&self, calls: &[Value], max_requests_per_s: Option<f64>) -> bool {
        let (mut history, now) = (self.history.lock(), Instant::now());
        for call in calls {
            *history.call_counts.entry(call["method"].as_str().unwrap_or_default().to_owned()).or_default() += 1;
        }
        let Some(rate) = max_requests_per_s else { return true };
        let backlog_s =
            history.drained_at.map_or(0.0, |at| (at - now.min(at)).as_secs_f64()) + calls.len() as f64 / rate;
        if backlog_s <= 1.0 {
            history.drained_at = Some(now + Duration::from_secs_f64(backlog_s));
        }
        backlog_s <= 1.0
    }

    fn create_failure(&self, request: &Value, calls: &[Value]) -> Response {
        let mut history = self.history.lock();
        history.failure_count += 1;
        let mut errors = calls.iter().map(|call| create_error(call, -32603, "Internal error"));
        let body = if request.is_array() { errors.collect() } else { errors.next().unwrap_or_default() }.to_string();
        match history.failure_count % 3 {
            0 => (StatusCode::SERVICE_UNAVAILABLE, "Service unavailable").into_response(),
            1 => body.into_response(),
            _ => body[..body.floor_char_boundary(body.len() / 2)].to_owned().into_response(),
        }
    }

    async fn answer_call(&self, call: &Value, effects: &Effects) -> Result<Value> {
        match (call["method"].as_str().unwrap_or_default(), effects.trail) {
            ("getBlock", _) if call["params"][0].as_u64().is_some_and(|slot| slot < effects.first_slot) => {
                Ok(create_error(call, -32007, "The slot was skipped, or is missing due to a jump to a recent snapshot"))
            }
            ("getBlock", _) => Ok(edit_block(self.forward_call(call).await?, effects)),
            ("getMaxShredInsertSlot", Some(_)) => {
                Ok(json!({"jsonrpc": "2.0", "id": call["id"], "result": self.read_newest_slot().await?}))
            }
            (method, Some(delay)) if BANK_METHODS.contains(&method) => self.answer_from_past(call.clone(), delay).await,
            _ => self.forward_call(call).await,
        }
    }

    /// Returns the reply that an equal call got `delay` ago, or else the oldest one.
    async fn answer_from_past(&self, mut call: Value, delay: Duration) -> Result<Value> {
        let options = call["params"].as_array_mut().and_then(|parameters| parameters.last_mut()?.as_object_mut());
        let min_slot = options.and_then(|options| options.remove("minContextSlot")?.as_u64());
        let (current, now) = (self.forward_call(&call).await?, Instant::now());
        let mut history = self.history.lock();
        let replies = history.replies.entry(format!("{} {}", call["method"], call["params"])).or_default();
        replies.push_back((now, current));
        while replies.get(1).is_some_and(|(answered_at, _)| *answered_at + delay <= now) {
            replies.pop_front();
        }
        let mut reply = replies[0].1.clone();
        if reply["result"]["context"]["slot"].as_u64().is_some_and(|slot| Some(slot) < min_slot) {
            return Ok(create_error(&call, -32016, "Minimum context slot has not been reached"));
        }
        reply["id"] = call["id"].take();
        Ok(reply)
    }

    async fn read_newest_slot(&self) -> Result<u64> {
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": "getSlot", "params": [{"commitment": "processed"}]});
        self.forward_call(&call).await?["result"].as_u64().context("getSlot gave no slot")
    }

    async fn forward_call(&self, call: &Value) -> Result<Value> {
        Ok(self.client.post(&self.validator_url).json(call).send().await?.error_for_status()?.json().await?)
    }
}

fn edit_block(mut reply: Value, effects: &Effects) -> Value {
    let has_intent_address = |entry: &Value| {
        let keys = entry["transaction"]["accountKeys"].as_array().into_iter().flatten();
        keys.filter_map(|key| key["pubkey"].as_str()?.parse().ok()).any(|key| decode_intent_address(&key).is_some())
    };
    if let Some(transactions) = reply.pointer_mut("/result/transactions").and_then(Value::as_array_mut) {
        transactions.retain(|entry| !effects.omits_intents || !has_intent_address(entry));
        transactions.splice(..0, effects.padding.as_ref().map(|_| PADDING_MARKER_JSON.trim_matches('"').into()));
    }
    reply
}

fn encode_response(text: String, padding: Option<&Padding>, accepts_gzip: bool) -> Result<Response> {
    let content_type = [(header::CONTENT_TYPE, "application/json")];
    let Some(padding) = padding else { return Ok((content_type, text).into_response()) };
    let parts = Vec::from_iter(text.split(PADDING_MARKER_JSON));
    if !accepts_gzip {
        return Ok((content_type, parts.join(&padding.text)).into_response());
    }
    Ok((content_type, [(header::CONTENT_ENCODING, "gzip")], padding.join_compressed(&parts)?).into_response())
}
