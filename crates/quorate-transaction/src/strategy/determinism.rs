//! A test helper for authors of strategies.

use std::time::Duration;
use std::{iter, thread};

use quorate_types::{Digest, RefusalReason};
use solana_address::Address;

use super::{PinnedState, Plan, Strategy, StrategyInput};
use crate::wire::{write_prefixed_bytes, write_varint};
use crate::{SlotState, Snapshot};

const FEE_PAYER: Address = Address::new_from_array([0xfe; 32]);
const REPETITION_COUNT: usize = 8;
/// Long enough to change a clock that is read in whole seconds.
const CLOCK_ADVANCE: Duration = Duration::from_millis(1001);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeterminismError {
    #[error("inputs[{input_index}] gave a different result {condition}: expected={expected}, actual={actual}")]
    Divergence { input_index: usize, condition: &'static str, expected: String, actual: String },
    #[error("the strategy panicked on addresses={addresses:?}, parameters={parameters:?}")]
    Panic { addresses: Vec<Address>, parameters: Vec<u8> },
    #[error("no input gave a plan, so the check covered refusals only")]
    NoPlan,
}

/// The compute-unit limit and the plan, or the refusal.
type Evaluation = Result<(u32, Plan), RefusalReason>;

/// Evaluates `inputs` against `snapshot` under the conditions in which executors differ: another instance, thread,
/// call history and time. It then evaluates truncated and altered inputs, which must not panic. It takes a second.
///
/// Returns a digest of all results. Assert it against a constant: that detects a dependence on the machine or the
/// build, and any later change that needs a new version.
pub fn check_determinism<S: Strategy>(
    create_strategy: impl Fn() -> S + Sync,
    inputs: &[StrategyInput<'_>],
    snapshot: &Snapshot,
) -> Result<Digest, DeterminismError> {
    let (strategy, state) = (create_strategy(), SlotState::from_snapshot(snapshot));
    let expected: Vec<_> =
        inputs.iter().map(|input| evaluate_input(&strategy, *input, &state)).collect::<Result<_, _>>()?;
    if expected.iter().all(Result::is_err) {
        return Err(DeterminismError::NoPlan);
    }
    let compare_results = |strategy: &S, condition| {
        for (input_index, (input, expected)) in iter::zip(inputs, &expected).enumerate().rev() {
            let actual = evaluate_input(strategy, *input, &state)?;
            if actual != *expected {
                let (expected, actual) = (format!("{expected:?}"), format!("{actual:?}"));
                return Err(DeterminismError::Divergence { input_index, condition, expected, actual });
            }
        }
        Ok(())
    };
    for _ in 0..REPETITION_COUNT {
        compare_results(&strategy, "when repeated in reverse order")?;
        thread::scope(|scope| {
            scope.spawn(|| compare_results(&create_strategy(), "in a new instance and thread")).join()
        })
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
    }
    for input in inputs {
        evaluate_mutations(&strategy, *input, &state)?;
    }
    thread::sleep(CLOCK_ADVANCE);
    compare_results(&strategy, "one second later")?;
    Ok(compute_digest(&expected))
}

fn evaluate_input(
    strategy: &impl Strategy,
    input: StrategyInput<'_>,
    state: &SlotState,
) -> Result<Evaluation, DeterminismError> {
    let evaluate = || {
        strategy.validate_input(input).map_err(|_| RefusalReason::InvalidAction)?;
        Ok((strategy.get_compute_unit_limit(input), strategy.build_plan(input, &PinnedState::new(state, FEE_PAYER))?))
    };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(evaluate)).map_err(|_| DeterminismError::Panic {
        addresses: input.addresses.to_vec(),
        parameters: input.parameters.to_vec(),
    })
}

/// Evaluates every truncation of `input`, unknown addresses, and extreme values of each parameter byte and word.
fn evaluate_mutations(
    strategy: &impl Strategy,
    input: StrategyInput<'_>,
    state: &SlotState,
) -> Result<(), DeterminismError> {
    let evaluate = |addresses: &[Address], parameters: &[u8]| {
        evaluate_input(strategy, StrategyInput { addresses, parameters }, state).map(drop)
    };
    for index in 0..input.addresses.len() {
        evaluate(&input.addresses[..index], input.parameters)?;
        for replacement in [FEE_PAYER, input.addresses[(index + 1) % input.addresses.len()]] {
            let mut addresses = input.addresses.to_vec();
            addresses[index] = replacement;
            evaluate(&addresses, input.parameters)?;
        }
    }
    for index in 0..input.parameters.len() {
        evaluate(input.addresses, &input.parameters[..index])?;
        for (value, length) in [(0, 1), (0xff, 1), (0, 8), (0xff, 8)] {
            let mut parameters = input.parameters.to_vec();
            parameters[index..].iter_mut().take(length).for_each(|byte| *byte = value);
            evaluate(input.addresses, &parameters)?;
        }
    }
    Ok(())
}

fn compute_digest(evaluations: &[Evaluation]) -> Digest {
    let mut bytes = Vec::new();
    for evaluation in evaluations {
        bytes.push(evaluation.as_ref().map_or_else(|reason| *reason as u8, |_| 0));
        let Ok((compute_unit_limit, plan)) = evaluation else { continue };
        write_varint(&mut bytes, (*compute_unit_limit).into());
        write_prefixed_bytes(&mut bytes, bytemuck::cast_slice(&plan.lookup_tables));
        write_varint(&mut bytes, plan.instructions.len() as u64);
        for instruction in &plan.instructions {
            bytes.extend(instruction.program_id.as_array());
            write_varint(&mut bytes, instruction.accounts.len() as u64);
            for account in &instruction.accounts {
                bytes.extend(account.pubkey.as_array());
                bytes.extend([u8::from(account.is_signer), u8::from(account.is_writable)]);
            }
            write_prefixed_bytes(&mut bytes, &instruction.data);
        }
    }
    Digest::from_bytes(&bytes)
}
