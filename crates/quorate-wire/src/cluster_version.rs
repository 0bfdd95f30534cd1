//! The version gate: one number for the formats of packets, catch-up frames, log records and transactions.
//!
//! A binary reads its own version and the previous one, and writes the *active* one, which the cluster document names.
//! `docs/internals/contributing.md` says how to add a version.

use serde::{Deserialize, Serialize};

use crate::{DecodeError, decode_value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// This binary's own version.
    pub const NEWEST: Self = Self(8);
    /// The previous version, unless only `quorate migrate` reads that.
    pub const OLDEST: Self = Self(8);

    pub fn is_supported(self) -> bool {
        (Self::OLDEST..=Self::NEWEST).contains(&self)
    }

    /// Decodes the version with which `input` starts, and fails unless it is supported.
    pub(crate) fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let version: Self = decode_value(input)?;
        if version.is_supported() { Ok(version) } else { Err(DecodeError::Version(version.0)) }
    }
}
