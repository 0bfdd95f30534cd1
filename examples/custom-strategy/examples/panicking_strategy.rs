//! An executor binary whose strategy panics, loops or overflows its stack. `tests/interop/test_refusals.py` runs a cluster of it.

use std::hint::black_box;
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
        match input.parameters {
            [] => build_plan(),
            // A library can start threads unseen.
            [1] => thread::scope(|scope| scope.spawn(build_plan).join().unwrap()),
            [2] => loop {
                black_box(vec![0u8; 64]);
            },
            [4] => loop {
                tracing::info!("the strategy loops");
            },
            [5] => {
                // `eprintln!` holds this lock for most of its time.
                let _guard = std::io::stderr().lock();
                loop {
                    std::hint::spin_loop();
                }
            }
            _ => panic!("depth={}", compute_depth(u64::MAX)),
        }
    }
}

fn compute_depth(count: u64) -> u64 {
    if count == 0 { 0 } else { black_box(compute_depth(black_box(count - 1))) + 1 }
}

fn main() -> Result<ExitCode, SettingsError> {
    let mut registry = StrategyRegistry::new();
    registry.register(Panicking)?;
    Ok(quorate::run_with_strategies(registry))
}
