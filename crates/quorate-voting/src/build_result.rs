//! The result of a build.

use quorate_types::{BuildError, BuiltTransaction};
use smallvec::SmallVec;

/// The signer has this many lanes.
pub const MAX_BUILD_BATCH_COUNT: usize = 8;

pub type BuildResult = Result<BuiltTransaction, BuildError>;

pub type BuildResults = SmallVec<[BuildResult; MAX_BUILD_BATCH_COUNT]>;

/// Counts the builds that one shard has handed out, from 1.
pub(super) type BuildNumber = u64;
