//! The Executor API's messages, JSON shapes and error codes, shared by the server and its clients.
//!
//! `docs/reference/api.md` is the manual.

mod call;
pub mod config;
mod datagram;
mod encoded_page;
mod error;
mod intent;
mod intent_id;
mod intent_json;
mod intent_protobuf;
mod intent_status;
pub mod limits;
mod protobuf;

pub use call::{Call, Operation};
pub use datagram::{DATAGRAM_KEY_BYTES, DatagramHeader, DatagramKey, MAX_DATAGRAM_BYTES};
pub use encoded_page::EncodedOutcomePage;
pub use error::{ApiError, CODE_TRAILER, ErrorCode};
pub use intent::Intent;
pub use intent_id::parse_intent_id;
pub use intent_json::{format_intent_json, parse_action_json, parse_instruction_json, parse_intent_json};
pub use intent_protobuf::{IntentHeader, check_intent_size};
pub use intent_status::{IntentStatus, UNNAMED_ID_PREFIX, format_signature, format_unnamed_id, list_names};

/// The messages and the service that `proto/quorate/v1` defines.
pub mod proto {
    tonic::include_proto!("quorate.v1");
}
