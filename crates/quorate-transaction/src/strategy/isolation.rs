//! Confines the panic of a strategy to its request, and ends the process on any other panic.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::RefusalReason;

use super::Strategy;
use crate::ValidationError;

/// A bot can repeat a request that panics at its full rate, so only the first panics print their location.
const PRINTED_PANIC_COUNT: u64 = 100;

thread_local! {
    static IS_IN_STRATEGY: Cell<bool> = const { Cell::new(false) };
}

/// Runs `call`, which may execute only code of `strategy`. A panic becomes `strategy_panicked`.
pub(crate) fn call_strategy<T>(strategy: &dyn Strategy, call: impl FnOnce() -> T) -> Result<T, ValidationError> {
    catch_panic(call).map_err(|text| {
        let (name, version) = (strategy.get_name(), strategy.get_version());
        let message = format!("strategy {name:?} version {version} panicked: {text:.200}");
        ValidationError::new(RefusalReason::StrategyPanicked, message)
    })
}

/// Runs `call`, which may execute only code of a strategy. The error is the text of its panic.
pub(super) fn catch_panic<T>(call: impl FnOnce() -> T) -> Result<T, String> {
    IS_IN_STRATEGY.set(true);
    // A strategy has no mutable state, so an unwound call leaves nothing inconsistent.
    let result = panic::catch_unwind(AssertUnwindSafe(call));
    IS_IN_STRATEGY.set(false);
    result.map_err(|payload| {
        let text = payload.downcast_ref::<String>().map(String::as_str).or_else(|| payload.downcast_ref().copied());
        text.unwrap_or_default().to_owned()
    })
}

/// Makes a panic abort the process after its message, unless a strategy caused it. An executor that outlived one of its
/// threads would look healthy to its peers, and never vote or answer. `is_own_thread` must be false on a thread that a
/// strategy has started, whose panic reaches the strategy through the join.
pub fn abort_on_panic_outside_strategies(is_own_thread: impl Fn() -> bool + Send + Sync + 'static) {
    let (print_message, strategy_panic_count) = (panic::take_hook(), AtomicU64::new(0));
    panic::set_hook(Box::new(move |info| {
        if !IS_IN_STRATEGY.get() && is_own_thread() {
            print_message(info);
            std::process::abort();
        }
        if strategy_panic_count.fetch_add(1, Ordering::Relaxed) < PRINTED_PANIC_COUNT {
            print_message(info);
        }
    }));
}
