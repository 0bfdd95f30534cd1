//! The builder in force, and the state that outlives its replacement.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quorate_types::{BuildError, BuiltTransaction, IntentKey, RefusalReason, Request, prefetch_value};
use smallvec::SmallVec;

use crate::body::get_first_address;
use crate::build_failure::BuildFailure;
use crate::recent_map::RecentMap;
use crate::{Rent, SlotState, SlotWindow, TransactionBuilder};

/// The number of requests that one batch builds most cheaply.
pub const MAX_BATCH_SIZE: usize = 8;

/// One value per request of a batch, in the order of the requests.
pub type Batch<T> = SmallVec<[T; MAX_BATCH_SIZE]>;

/// What an executor's shards and its gateway share.
#[derive(Debug)]
pub struct ActiveBuilder {
    builder: ArcSwap<TransactionBuilder>,
    refusal_details: Mutex<RecentMap<(RefusalReason, String)>>,
}

impl ActiveBuilder {
    pub fn new(builder: TransactionBuilder) -> Self {
        Self { builder: ArcSwap::from_pointee(builder), refusal_details: Mutex::default() }
    }

    pub fn load(&self) -> Arc<TransactionBuilder> {
        self.builder.load_full()
    }

    /// Replaces the keys, limits and strategies as one value. A batch in progress completes with the earlier ones.
    pub fn replace(&self, builder: TransactionBuilder) {
        self.builder.rcu(|previous| builder.clone().with_rent(previous.get_rent()));
    }

    /// Makes validation use `rent`, also after a replacement.
    pub fn set_rent(&self, rent: Rent) {
        if self.builder.load().get_rent() != rent {
            self.builder.rcu(|builder| TransactionBuilder::clone(builder).with_rent(rent));
        }
    }

    /// Builds each of `requests` from its pinned slot in `window`, checks the limits and signs.
    pub fn build_batch(
        &self,
        requests: &[&Request],
        window: &SlotWindow,
    ) -> Batch<Result<BuiltTransaction, BuildError>> {
        let builder = self.builder.load();
        if requests.len() > 1 {
            requests.iter().for_each(|request| prefetch_value(&request.body[..]));
            // The first address of a strategy's input is usually the one account that no other request reads.
            SlotState::prefetch_accounts(requests.iter().filter_map(|request| {
                Some((window.get_pinned_state(request.pinned_slot).ok()?, get_first_address(&request.body)?))
            }));
        }
        let prepare_request = |request: &&Request| {
            let prepared = builder.prepare_transaction(request, window);
            prepared.map_err(|failure| self.record_failure(request.key, failure))
        };
        builder.sign_batch(requests.iter().map(prepare_request).collect())
    }

    /// Keeps the values behind this executor's `reason` to refuse the intent.
    pub fn record_refusal_detail(&self, key: IntentKey, reason: RefusalReason, detail: String) {
        self.refusal_details.lock().insert(key, (reason, detail));
    }

    /// Returns the values behind `reason`, if this executor's own build of a recent intent ended in it.
    pub fn find_refusal_detail(&self, key: IntentKey, reason: RefusalReason) -> Option<String> {
        let details = self.refusal_details.lock();
        details.get(key).filter(|(own_reason, _)| *own_reason == reason).map(|(_, detail)| detail.clone())
    }

    fn record_failure(&self, key: IntentKey, BuildFailure { error, detail }: BuildFailure) -> BuildError {
        if let BuildError::Refused(reason) = error {
            self.record_refusal_detail(key, reason, detail);
        }
        error
    }
}
