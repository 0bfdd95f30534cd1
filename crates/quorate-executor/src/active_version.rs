//! The `cluster_version` whose formats this process writes to its log and to its peers.

use std::sync::atomic::{AtomicU8, Ordering};

use quorate_wire::ClusterVersion;

static ACTIVE_VERSION: AtomicU8 = AtomicU8::new(ClusterVersion::OLDEST.0);

pub fn get_active_version() -> ClusterVersion {
    ClusterVersion(ACTIVE_VERSION.load(Ordering::Relaxed))
}

/// The data directory must have a document or a log record of `version`, so that an older binary fails before it writes.
pub fn raise_active_version(version: ClusterVersion) {
    ACTIVE_VERSION.fetch_max(version.0, Ordering::Relaxed);
}
