//! The subset of Solana's JSON-RPC: HTTP, the JSON-RPC 2.0 envelope, and the method table.

mod error;
mod history_methods;
mod parameters;
mod state_methods;
mod submit_method;
mod transaction_json;

use std::sync::Arc;

use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::post;
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use self::error::RpcError;
use self::parameters::Parameters;
use crate::ledger::LedgerView;
use crate::pipeline::BatchSender;

/// Solana's limit.
const MAX_REQUEST_BYTES: usize = 50 << 10;
/// The calls of a batch fail once its response has reached this size.
const MAX_BATCH_RESPONSE_BYTES: usize = 64 << 20;
/// The most history queries that run at once. Each may hold one block in memory.
const MAX_HISTORY_QUERY_COUNT: usize = 4;

struct RpcServer {
    view: Arc<LedgerView>,
    batch_sender: BatchSender,
    history_permits: Arc<Semaphore>,
}

/// A method's result as JSON text, so that a large block is never held as a tree.
type RpcResult = Result<String, RpcError>;

pub async fn serve_rpc(listener: TcpListener, view: Arc<LedgerView>, batch_sender: BatchSender) {
    let server = RpcServer { view, batch_sender, history_permits: Arc::new(Semaphore::new(MAX_HISTORY_QUERY_COUNT)) };
    let router = Router::new()
        .route("/", post(handle_request))
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(Arc::new(server));
    if let Err(error) = axum::serve(listener, router).await {
        tracing::error!("the JSON-RPC server failed: {error}");
    }
}

async fn handle_request(State(server): State<Arc<RpcServer>>, body: Bytes) -> impl IntoResponse {
    let response = match serde_json::from_slice(body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body)) {
        Ok(Value::Array(calls)) if !calls.is_empty() => server.handle_batch(&calls).await,
        Ok(call) => format_response(&call["id"], server.handle_call(&call).await),
        Err(_) => format_response(&Value::Null, Err(RpcError::new(error::PARSE_ERROR, "Parse error"))),
    };
    ([(CONTENT_TYPE, "application/json; charset=utf-8")], response)
}

fn format_response(id: &Value, result: RpcResult) -> String {
    match result {
        Ok(result) => format!(r#"{{"jsonrpc":"2.0","result":{result},"id":{id}}}"#),
        Err(error) => json!({"jsonrpc": "2.0", "error": error, "id": id}).to_string(),
    }
}

impl RpcServer {
    async fn handle_batch(&self, calls: &[Value]) -> String {
        let mut response = String::new();
        for call in calls {
            let result = match response.len() {
                ..MAX_BATCH_RESPONSE_BYTES => self.handle_call(call).await,
                _ => Err(RpcError::new(
                    error::INVALID_REQUEST,
                    format!("Invalid request: the batch's response exceeds {MAX_BATCH_RESPONSE_BYTES} bytes"),
                )),
            };
            response.push(if response.is_empty() { '[' } else { ',' });
            response += &format_response(&call["id"], result);
        }
        response + "]"
    }

    async fn handle_call(&self, call: &Value) -> RpcResult {
        let (Some("2.0"), Some(method)) = (call["jsonrpc"].as_str(), call["method"].as_str()) else {
            return Err(RpcError::new(error::INVALID_REQUEST, "Invalid request"));
        };
        let parameters = Parameters::new(&call["params"])?;
        let view = &*self.view;
        match method {
            "getHealth" => Ok(json!("ok").to_string()),
            "getGenesisHash" => Ok(json!(view.hello.identity.genesis_hash.to_string()).to_string()),
            "getVerdictCounts" => Ok(json!(*view.verdict_counts.lock()).to_string()),
            "getSlot" => state_methods::get_slot(view, &parameters),
            "getBlockHeight" => state_methods::get_block_height(view, &parameters),
            "getBlocks" => state_methods::get_blocks(view, &parameters),
            "getLatestBlockhash" => state_methods::get_latest_blockhash(view, &parameters),
            "isBlockhashValid" => state_methods::is_blockhash_valid(view, &parameters),
            "getAccountInfo" => state_methods::get_account_info(view, &parameters),
            "getMultipleAccounts" => state_methods::get_multiple_accounts(view, &parameters),
            "sendTransaction" => submit_method::send_transaction(view, &self.batch_sender, &parameters).await,
            "getBlock" => self.query_history(parameters, history_methods::get_block).await,
            "getSignatureStatuses" => self.query_history(parameters, history_methods::get_signature_statuses).await,
            "getTransaction" => self.query_history(parameters, history_methods::get_transaction).await,
            "getSignaturesForAddress" => {
                self.query_history(parameters, history_methods::get_signatures_for_address).await
            }
            _ => Err(RpcError::new(error::METHOD_NOT_FOUND, "Method not found")),
        }
    }

    async fn query_history(
        &self,
        parameters: Parameters,
        query: fn(&LedgerView, &Parameters) -> RpcResult,
    ) -> RpcResult {
        let permit = self.history_permits.clone().acquire_owned().await.map_err(anyhow::Error::from)?;
        let view = self.view.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            query(&view, &parameters)
        });
        task.await.map_err(anyhow::Error::from)?
    }
}
