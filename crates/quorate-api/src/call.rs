//! The message `quorate.v1.Call`, with its intent left encoded.

use bytes::Bytes;

/// One call on the stream. An embedded message and `bytes` have the same wire format, so a client encodes an intent
/// once for all its resends, and the server checks an intent's size and rate before it decodes it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Call {
    #[prost(uint64, tag = "1")]
    pub tag: u64,
    #[prost(uint32, optional, tag = "2")]
    pub wait_ms: Option<u32>,
    /// `None` is a ping.
    #[prost(oneof = "Operation", tags = "3, 4, 5")]
    pub operation: Option<Operation>,
    #[prost(uint64, optional, tag = "6")]
    pub default_pin_slot: Option<u64>,
    /// A stopped executor of another group has forwarded the call, so it may start no intent.
    #[prost(bool, tag = "7")]
    pub is_ingress_stopped: bool,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Operation {
    /// An encoded [`crate::proto::Intent`].
    #[prost(bytes = "bytes", tag = "3")]
    Submit(Bytes),
    #[prost(string, tag = "4")]
    GetIntentId(String),
    #[prost(string, tag = "5")]
    SettleIntentId(String),
}
