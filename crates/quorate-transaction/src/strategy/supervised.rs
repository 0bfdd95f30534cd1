//! Makes an endless loop, a deadlock or a stack overflow in a custom strategy act like a panic.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use quorate_types::RefusalReason;

use super::worker::{Failure, run_on_worker};
use super::{PinnedState, Plan, Strategy, StrategyInput};
use crate::{ErrorClass, ValidationError};

/// Each halted call keeps its thread and its memory, so a version that has this many gets no further call.
const MAX_HALTED_CALL_COUNT: usize = 16;

pub(super) struct SupervisedStrategy {
    strategy: Arc<dyn Strategy>,
    halted_call_count: AtomicUsize,
}

impl SupervisedStrategy {
    pub fn new(strategy: impl Strategy) -> Self {
        Self { strategy: Arc::new(strategy), halted_call_count: AtomicUsize::new(0) }
    }

    pub fn is_disabled(&self) -> bool {
        self.halted_call_count.load(Ordering::Relaxed) >= MAX_HALTED_CALL_COUNT
    }

    pub fn check_enabled(&self) -> Result<(), ValidationError> {
        if !self.is_disabled() {
            return Ok(());
        }
        let (name, version) = (self.get_name(), self.get_version());
        let message = format!(
            "strategy {name:?} version {version} is disabled: {MAX_HALTED_CALL_COUNT} earlier calls have not returned"
        );
        let error = ValidationError::new(RefusalReason::StrategyPanicked, message);
        Err(ValidationError { class: ErrorClass::StrategyDisabled, ..error })
    }

    /// Runs `call` with a copy of `input`, which a halted call keeps. Unwinds if there is no result.
    fn run_call<T: Send + 'static>(
        &self,
        input: StrategyInput<'_>,
        call: impl FnOnce(&dyn Strategy, StrategyInput<'_>) -> T + Send + 'static,
    ) -> T {
        let (strategy, addresses, parameters) =
            (Arc::clone(&self.strategy), input.addresses.to_vec(), input.parameters.to_vec());
        let result =
            run_on_worker(move || call(&*strategy, StrategyInput { addresses: &addresses, parameters: &parameters }));
        result.unwrap_or_else(|Failure { cause, is_halted }| {
            if is_halted {
                let halted_call_count = self.halted_call_count.fetch_add(1, Ordering::Relaxed) + 1;
                tracing::error!(
                    strategy = self.get_name(),
                    version = self.get_version(),
                    cause,
                    halted_call_count,
                    "halted a strategy's call; after {MAX_HALTED_CALL_COUNT}, its version is rejected until a restart"
                );
            }
            resume_unwind(Box::new(cause))
        })
    }
}

impl Strategy for SupervisedStrategy {
    fn get_name(&self) -> &str {
        self.strategy.get_name()
    }

    fn get_version(&self) -> u16 {
        self.strategy.get_version()
    }

    fn validate_input(&self, input: StrategyInput<'_>) -> Result<(), String> {
        self.run_call(input, |strategy, input| strategy.validate_input(input))
    }

    fn get_compute_unit_limit(&self, input: StrategyInput<'_>) -> u32 {
        self.run_call(input, |strategy, input| strategy.get_compute_unit_limit(input))
    }

    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let (slot_state, fee_payer) = (state.get_slot_state().clone(), state.get_fee_payer());
        let (plan, reads) = self.run_call(input, move |strategy, input| {
            let state = PinnedState::new(&slot_state, fee_payer);
            // The reads count after a panic too: one that failed for a missed block may have caused it.
            let plan = catch_unwind(AssertUnwindSafe(|| strategy.build_plan(input, &state)));
            (plan, state.into_reads())
        });
        state.set_reads(reads);
        plan.unwrap_or_else(|payload| resume_unwind(payload))
    }
}
