//! The fixed-size name of an intent.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::hash_parts;

pub const PARTITION_COUNT: u16 = 1 << 12;

/// The first 16 bytes of the SHA-256 of an intent id. It starts the transaction's intent address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IntentKey(pub [u8; 16]);

/// The first four bytes of an [`IntentKey`]. It selects the shard and names an intent in compact messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyPrefix(#[serde(with = "postcard::fixint::le")] pub u32);

impl IntentKey {
    pub fn from_intent_id(intent_id: &str) -> Self {
        Self(hash_parts(&[intent_id.as_bytes()]))
    }

    /// Returns the key of a dry run. `0xff` is invalid in UTF-8, so a dry run never consumes an intent id.
    /// It covers the request's `parameters` and `body`, so that only equal dry runs share a result. It has the id's partition.
    pub fn from_dry_run(intent_id: &str, parameters: [u64; 4], body: &[u8]) -> Self {
        let body_hash: [u8; 16] = hash_parts(&[body]);
        let mut bytes: [u8; 16] =
            hash_parts(&[&[0xff], parameters.map(u64::to_le_bytes).as_flattened(), &body_hash, intent_id.as_bytes()]);
        bytes[4..6].copy_from_slice(&Self::from_intent_id(intent_id).0[4..6]);
        Self(bytes)
    }

    /// Parses the `Display` form. Returns `None` unless `text` is 32 hex digits.
    pub fn from_hex(text: &[u8]) -> Option<Self> {
        let mut key = [0; 16];
        hex::decode_to_slice(text, &mut key).ok().map(|()| Self(key))
    }

    /// Returns the low 12 bits of bytes 4 and 5, little-endian. They are independent of the shard.
    pub fn to_partition(self) -> u16 {
        u16::from_le_bytes([self.0[4], self.0[5]]) % PARTITION_COUNT
    }

    pub fn to_prefix(self) -> KeyPrefix {
        KeyPrefix(u32::from_le_bytes([self.0[0], self.0[1], self.0[2], self.0[3]]))
    }
}

impl KeyPrefix {
    pub fn to_shard_index(self, shard_count: usize) -> usize {
        ((u64::from(self.0) * shard_count as u64) >> 32) as usize
    }
}

impl fmt::Display for IntentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = [0; 32];
        hex::encode_to_slice(self.0, &mut text).expect("a byte has two digits");
        formatter.write_str(str::from_utf8(&text).expect("hex digits are ASCII"))
    }
}

impl fmt::Debug for IntentKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
