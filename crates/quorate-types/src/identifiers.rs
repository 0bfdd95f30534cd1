//! Four-byte ids of API tokens and fee payers. They are hashes, so executors agree on them without coordination.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use super::hash_parts;

/// Identifies an API token by its name. A token file in which two names have one id is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub NonZeroU32);

/// Identifies a fee payer by its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeePayerId(pub NonZeroU32);

impl TokenId {
    pub fn from_name(name: &str) -> Self {
        Self(to_nonzero(hash_parts(&[name.as_bytes()])))
    }
}

impl FeePayerId {
    /// An address is already random, apart from the ends of a vanity address.
    pub fn from_address(address: &[u8; 32]) -> Self {
        Self(to_nonzero([address[14], address[15], address[16], address[17]]))
    }
}

fn to_nonzero(bytes: [u8; 4]) -> NonZeroU32 {
    NonZeroU32::new(u32::from_le_bytes(bytes)).unwrap_or(NonZeroU32::MAX)
}
