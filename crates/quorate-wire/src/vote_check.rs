//! The name of a version in compact messages and claims.

use quorate_rules::Version;
use serde::{Deserialize, Serialize};

/// A hash of everything that a compact message leaves out. The receiver recomputes it from its own build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoteCheck([u8; 8]);

impl VoteCheck {
    /// `version.request_hash` covers the intent key, and `version.digest` determines the expiry slot.
    pub fn new(version: &Version) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(&version.digest.0, version.request_hash.0).to_le_bytes())
    }

    pub(crate) fn to_bytes(self) -> [u8; 8] {
        self.0
    }
}
