//! The version gate: one number for the formats of packets, catch-up frames, log records and transactions.
//!
//! A binary reads its own version and the previous one, and writes the *active* one, which the cluster document names.
//! `docs/internals/contributing.md` says how to add a version.

use quorate_types::Slot;
use serde::{Deserialize, Serialize};

use crate::{DecodeError, decode_value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// This binary's own version.
    pub const NEWEST: Self = Self(9);
    /// The previous version, unless only `quorate migrate` reads that.
    pub const OLDEST: Self = Self(8);

    pub fn is_supported(self) -> bool {
        (Self::OLDEST..=Self::NEWEST).contains(&self)
    }

    /// Fails if a peer's data of this version may hold something that a log of the `active` version cannot.
    pub fn check_active(self, active: Self) -> Result<(), DecodeError> {
        if self <= active { Ok(()) } else { Err(DecodeError::InactiveVersion { actual: self.0, active: active.0 }) }
    }

    /// Decodes the version with which `input` starts, and fails unless it is supported.
    pub(crate) fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let version: Self = decode_value(input)?;
        if version.is_supported() { Ok(version) } else { Err(DecodeError::Version(version.0)) }
    }
}

/// The versions that a cluster document puts in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionSchedule {
    /// Its formats may be written. Executors switch to it at different times.
    pub active: ClusterVersion,
    pub first_slot: Slot,
}

impl Default for VersionSchedule {
    fn default() -> Self {
        Self { active: ClusterVersion::OLDEST, first_slot: 0 }
    }
}

impl VersionSchedule {
    /// Returns the version whose rules apply to a pin or a block at `slot`, for results on which all executors must agree.
    pub fn get_version_at(self, slot: Slot) -> ClusterVersion {
        ClusterVersion(self.active.0 - u8::from(slot < self.first_slot))
    }
}
