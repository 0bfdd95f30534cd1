//! JSON-RPC errors, with Solana's codes.

use std::fmt::Display;

use serde::Serialize;
use serde_json::Value;

pub const PARSE_ERROR: i32 = -32700;
pub const INVALID_REQUEST: i32 = -32600;
pub const METHOD_NOT_FOUND: i32 = -32601;
pub const INVALID_PARAMETERS: i32 = -32602;
pub const INTERNAL_ERROR: i32 = -32603;
pub const BLOCK_CLEANED_UP: i32 = -32001;
pub const PREFLIGHT_FAILURE: i32 = -32002;
pub const BLOCK_NOT_AVAILABLE: i32 = -32004;
pub const NODE_UNHEALTHY: i32 = -32005;
pub const SLOT_SKIPPED: i32 = -32007;
pub const HISTORY_NOT_AVAILABLE: i32 = -32011;
pub const UNSUPPORTED_TRANSACTION_VERSION: i32 = -32015;
pub const MIN_CONTEXT_SLOT_NOT_REACHED: i32 = -32016;
pub const FILTER_TRANSACTION_NOT_FOUND: i32 = -32020;

#[derive(Debug, Serialize)]
pub struct RpcError {
    code: i32,
    message: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<Value>,
}

impl RpcError {
    pub fn new(code: i32, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), data: None }
    }

    pub fn from_invalid_parameter(detail: impl Display) -> Self {
        Self::new(INVALID_PARAMETERS, format!("Invalid params: {detail}"))
    }

    pub fn with_data(self, data: Value) -> Self {
        Self { data: Some(data), ..self }
    }
}

impl From<anyhow::Error> for RpcError {
    fn from(error: anyhow::Error) -> Self {
        Self::new(INTERNAL_ERROR, format!("Internal error: {error:#}"))
    }
}
