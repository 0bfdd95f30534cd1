//! A trigger in the form that executors exchange.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{IntentKey, Priority, RequestMetadata, Slot, TokenId, hash_parts};

/// Identifies everything in a request that affects the transaction bytes or its outcome's details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestHash(#[serde(with = "postcard::fixint::le")] pub u64);

/// Identifies what a request does, whatever its pinned slot and its compute budget. It is never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ActionHash(#[serde(with = "postcard::fixint::le")] pub u64);

impl ActionHash {
    /// Hashes the body that is the concatenation of `parts`.
    pub fn from_body(parts: &[&[u8]]) -> Self {
        Self(u64::from_le_bytes(hash_parts(parts)).max(1))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestFlags {
    /// The intent id has the form `@SLOT:KEY`, which fixes the pinned slot.
    pub is_slot_bound: bool,
    /// Executors vote and never submit.
    pub is_dry_run: bool,
    pub priority: Priority,
}

/// The time from a trigger to its deadline, unless the intent sets another.
pub const DEFAULT_WINDOW_MS: u32 = 300;
pub const MAX_WINDOW_MS: u32 = 60_000;

/// One version of an intent. The transaction bytes depend on `key`, `pinned_slot` and `body` alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    pub key: IntentKey,
    pub pinned_slot: Slot,
    /// Unix time after which nothing is sent to the ledger.
    pub deadline_ms: u64,
    pub flags: RequestFlags,
    /// The API token with which a client sent the request.
    pub token: Option<TokenId>,
    pub metadata: RequestMetadata,
    /// The encoded action and transaction options, at most [`Request::MAX_BODY_BYTES`] long: one count byte, that many
    /// 32-byte account addresses, then bytes that only the transaction builder interprets.
    pub body: Bytes,
}

impl Request {
    pub const MAX_BODY_BYTES: usize = 4096;

    /// Returns the hash of the request and the hash of its body, which is that of the action unless the body sets a
    /// compute budget.
    pub fn compute_hashes(&self) -> (RequestHash, ActionHash) {
        let body_hash: [u8; 16] = hash_parts(&[&self.body]);
        let token = self.token.map_or(0, |token| token.0.get()).to_le_bytes();
        // The key covers the intent id. Without that, the input usually fits one block of SHA-256.
        let metadata = self.metadata.get_bytes_after_id();
        let request_hash = hash_parts(&[&self.key.0, &self.pinned_slot.to_le_bytes(), &body_hash, &token, metadata]);
        let action_hash = u128::from_le_bytes(body_hash) as u64;
        (RequestHash(u64::from_le_bytes(request_hash)), ActionHash(action_hash.max(1)))
    }
}
