//! Limits the clusters that the tests of one process run at once.

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};

/// The same as in `.config/nextest.toml`, which applies the limit to tests in separate processes.
const CLUSTER_CORE_COUNT: usize = 4;

static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new((core_count / CLUSTER_CORE_COUNT).max(1))
});

/// A test holds one for as long as its cluster runs.
pub struct ClusterPermit {
    _permit: SemaphorePermit<'static>,
}

impl ClusterPermit {
    pub async fn acquire() -> Self {
        Self { _permit: PERMITS.acquire().await.expect("the semaphore is never closed") }
    }

    pub fn acquire_blocking() -> Self {
        futures::executor::block_on(Self::acquire())
    }
}
