//! An executor binary whose strategy always panics. `tests/interop/test_refusals.py` runs a cluster of it.

use std::process::ExitCode;
use std::thread;

use quorate_transaction::{PinnedState, Plan, RefusalReason, SettingsError, Strategy, StrategyInput, StrategyRegistry};

struct Panicking;

impl Strategy for Panicking {
    fn get_name(&self) -> &str {
        "panicking"
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn build_plan(&self, input: StrategyInput<'_>, _state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let build_plan = || panic!("addresses has {} entries", input.addresses.len());
        // A library can start threads unseen.
        if input.parameters.is_empty() {
            build_plan()
        } else {
            thread::scope(|scope| scope.spawn(build_plan).join().unwrap())
        }
    }
}

fn main() -> Result<ExitCode, SettingsError> {
    let mut registry = StrategyRegistry::new();
    registry.register(Panicking)?;
    Ok(quorate::run_with_strategies(registry))
}
