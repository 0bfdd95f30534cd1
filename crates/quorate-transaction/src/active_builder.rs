//! The builder in force, and the state that outlives its replacement.

use std::sync::Arc;

use arc_swap::ArcSwap;
use quorate_types::{BuildError, BuiltTransaction, Request};
use smallvec::SmallVec;

use crate::{SlotWindow, TransactionBuilder};

/// The number of requests that one batch builds most cheaply.
pub const MAX_BATCH_SIZE: usize = 8;

/// One value per request of a batch, in the order of the requests.
pub type Batch<T> = SmallVec<[T; MAX_BATCH_SIZE]>;

/// What an executor's shards and its gateway share.
#[derive(Debug)]
pub struct ActiveBuilder {
    builder: ArcSwap<TransactionBuilder>,
}

impl ActiveBuilder {
    pub fn new(builder: TransactionBuilder) -> Self {
        Self { builder: ArcSwap::from_pointee(builder) }
    }

    pub fn load(&self) -> Arc<TransactionBuilder> {
        self.builder.load_full()
    }

    /// Replaces the keys, limits and strategies as one value. A batch in progress completes with the earlier ones.
    pub fn replace(&self, builder: TransactionBuilder) {
        self.builder.store(Arc::new(builder));
    }

    /// Builds each of `requests` from its pinned slot in `window`, checks the limits and signs.
    pub fn build_batch(
        &self,
        requests: &[&Request],
        window: &SlotWindow,
    ) -> Batch<Result<BuiltTransaction, BuildError>> {
        let builder = self.builder.load();
        requests.iter().map(|request| builder.build(request, window)).collect()
    }
}
