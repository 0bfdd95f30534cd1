//! The builder in force, and the state that outlives its replacement.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quorate_types::{BuildError, BuiltTransaction, IntentKey, RefusalReason, Request};
use smallvec::SmallVec;

use crate::body::get_first_address;
use crate::build_failure::BuildFailure;
use crate::limits::SpendingMeter;
use crate::recent_map::RecentMap;
use crate::transaction_builder::PreparedTransaction;
use crate::{SlotState, SlotWindow, SpendingStore, TransactionBuilder};

/// The number of requests that one batch builds most cheaply.
pub const MAX_BATCH_SIZE: usize = 8;

/// One value per request of a batch, in the order of the requests.
pub type Batch<T> = SmallVec<[T; MAX_BATCH_SIZE]>;

/// What an executor's shards and its gateway share.
#[derive(Debug)]
pub struct ActiveBuilder {
    builder: ArcSwap<TransactionBuilder>,
    refusal_details: Mutex<RecentMap<(RefusalReason, String)>>,
    meter: SpendingMeter,
}

impl ActiveBuilder {
    pub fn new(builder: TransactionBuilder) -> Self {
        Self {
            builder: ArcSwap::from_pointee(builder),
            refusal_details: Mutex::default(),
            meter: SpendingMeter::default(),
        }
    }

    /// Continues the counters of the caps per period from `store`. Call [`Self::save_spending`] regularly.
    pub fn with_spending_store(self, store: impl SpendingStore) -> io::Result<Self> {
        Ok(Self { meter: SpendingMeter::open(Box::new(store))?, ..self })
    }

    /// Writes the counters if they have changed. It blocks on the disk.
    pub fn save_spending(&self) -> io::Result<()> {
        self.meter.save_counters()
    }

    pub fn load(&self) -> Arc<TransactionBuilder> {
        self.builder.load_full()
    }

    /// Replaces the keys, limits and strategies as one value. A batch in progress completes with the earlier ones.
    pub fn replace(&self, builder: TransactionBuilder) {
        self.builder.store(Arc::new(builder));
    }

    /// Builds each of `requests` from its pinned slot in `window`, checks the limits and signs. `time_us` is the Unix time
    /// that selects the period of the caps; without one, the last period continues.
    pub fn build_batch(
        &self,
        requests: &[&Request],
        window: &SlotWindow,
        time_us: Option<u64>,
    ) -> Batch<Result<BuiltTransaction, BuildError>> {
        let builder = self.builder.load();
        if requests.len() > 1 {
            // The first address of a strategy's input is usually the one account that no other request reads.
            SlotState::prefetch_accounts(requests.iter().filter_map(|request| {
                Some((window.get_pinned_state(request.pinned_slot).ok()?, get_first_address(&request.body)?))
            }));
        }
        let prepare_request = |request: &&Request| {
            let prepared = self.prepare_transaction(&builder, request, window, time_us);
            prepared.map_err(|failure| self.record_failure(request.key, failure))
        };
        builder.sign_batch(requests.iter().map(prepare_request).collect())
    }

    fn prepare_transaction(
        &self,
        builder: &TransactionBuilder,
        request: &Request,
        window: &SlotWindow,
        time_us: Option<u64>,
    ) -> Result<PreparedTransaction, BuildFailure> {
        let prepared = builder.prepare_transaction(request, window)?;
        let caps = &builder.get_message_builder().get_policy(request.token).period_caps;
        if !caps.is_empty() {
            let now_s = time_us.map_or(0, |time_us| time_us / 1_000_000);
            self.meter.charge_request(request, &prepared.unsigned.spending, caps, now_s)?;
        }
        Ok(prepared)
    }

    /// Returns the values behind `reason`, if this executor's own build of a recent intent ended in it.
    pub fn find_refusal_detail(&self, key: IntentKey, reason: RefusalReason) -> Option<String> {
        let details = self.refusal_details.lock();
        details.get(key).filter(|(own_reason, _)| *own_reason == reason).map(|(_, detail)| detail.clone())
    }

    fn record_failure(&self, key: IntentKey, BuildFailure { error, detail }: BuildFailure) -> BuildError {
        if let BuildError::Refused(reason) = error {
            self.refusal_details.lock().insert(key, (reason, detail));
        }
        error
    }
}
