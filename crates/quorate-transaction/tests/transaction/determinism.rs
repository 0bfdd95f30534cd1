//! The determinism helper passes the built-in strategies and reports each common defect.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::UNIX_EPOCH;

use quorate_transaction::builtin::{EXCHANGE_PROGRAM, LiquidationStrategy, RebalanceStrategy};
use quorate_transaction::{
    DeterminismError, Instruction, PinnedState, Plan, RefusalReason, Strategy, StrategyInput, check_determinism,
};

use crate::fixture::*;

type ComputeData = fn(&TestStrategy, &[u8]) -> Option<Vec<u8>>;

struct TestStrategy {
    compute_data: ComputeData,
    call_count: AtomicU8,
}

impl Strategy for TestStrategy {
    fn get_name(&self) -> &str {
        "test"
    }

    fn get_version(&self) -> u16 {
        1
    }

    fn build_plan(&self, input: StrategyInput<'_>, _state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
        let data = (self.compute_data)(self, input.parameters).ok_or(RefusalReason::StrategyDeclined)?;
        let instruction = Instruction { program_id: EXCHANGE_PROGRAM, accounts: vec![], data };
        Ok(Plan { instructions: vec![instruction], lookup_tables: vec![] })
    }
}

fn find_defect(compute_data: ComputeData) -> DeterminismError {
    let inputs = [StrategyInput { addresses: &[], parameters: &[5] }];
    check_determinism(|| TestStrategy { compute_data, call_count: AtomicU8::new(0) }, &inputs, &create_snapshot(&[]))
        .unwrap_err()
}

#[test]
fn liquidation_version_1_is_deterministic() {
    let inputs = [StrategyInput { addresses: &[POSITION], parameters: &[] }];
    let digest = check_determinism(|| LiquidationStrategy, &inputs, &create_snapshot(&[])).unwrap();
    assert_eq!(format!("{digest:?}"), "04cf6a48337bffac20ba4e4e81b07d03");
}

#[test]
fn rebalance_version_1_is_deterministic() {
    let inputs = [StrategyInput { addresses: &[PORTFOLIO, get_asset(2).mint], parameters: &10_000u16.to_le_bytes() }];
    let digest = check_determinism(|| RebalanceStrategy, &inputs, &create_snapshot(&[])).unwrap();
    assert_eq!(format!("{digest:?}"), "25a15ab0b298fee530043996a6593466");
}

#[test]
fn dependence_on_anything_but_the_arguments_is_reported() {
    let cases: [(&str, ComputeData); 4] = [
        ("hash order", |_, _| Some((0..20).collect::<HashSet<u8>>().into_iter().collect())),
        ("mutable state", |strategy, _| Some(vec![strategy.call_count.fetch_add(1, Ordering::Relaxed)])),
        ("thread", |_, _| Some(format!("{:?}", std::thread::current().id()).into_bytes())),
        ("clock", |_, _| Some(UNIX_EPOCH.elapsed().unwrap().as_secs().to_le_bytes().to_vec())),
    ];
    for (case_name, compute_data) in cases {
        let error = find_defect(compute_data);
        assert!(
            matches!(error, DeterminismError::Divergence { input_index: 0, .. }),
            "case={case_name}, error={error}"
        );
    }
}

#[test]
fn panic_on_altered_input_is_reported() {
    let expected = DeterminismError::Panic { addresses: vec![], parameters: vec![0] };
    assert_eq!(find_defect(|_, parameters| Some(vec![100 / parameters.first()?])), expected);
}

#[test]
fn inputs_without_any_plan_are_reported() {
    assert_eq!(find_defect(|_, _| None), DeterminismError::NoPlan);
}
