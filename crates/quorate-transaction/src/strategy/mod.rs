//! The extension point: a versioned, pure function from a request and pinned state to instructions.

mod determinism;
mod haltable_thread;
mod instruction_pool;
mod isolation;
mod pinned_state;
mod registry;
mod supervised;
mod worker;

pub use determinism::{DeterminismError, check_determinism};
pub use haltable_thread::defer_halt;
pub(crate) use instruction_pool::{create_instruction, create_plan, release_plan};
pub use isolation::abort_on_panic_outside_strategies;
pub(crate) use isolation::call_strategy;
pub use pinned_state::PinnedState;
pub use registry::StrategyRegistry;
pub(crate) use registry::check_strategy_name;

use quorate_types::RefusalReason;
use solana_address::Address;
use solana_instruction::Instruction;

use crate::message::compute_budget::COMPUTE_UNITS_PER_INSTRUCTION;

/// The part of a request that a strategy interprets. It comes from a bot, so it may hold any values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StrategyInput<'a> {
    pub addresses: &'a [Address],
    pub parameters: &'a [u8],
}

/// The action's part of a transaction. The executor adds the compute budget and the intent address,
/// and applies its limits.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    pub instructions: Vec<Instruction>,
    /// Tables to read at the pinned slot. Any entry selects a version 0 message.
    pub lookup_tables: Vec<Address>,
}

/// Computes the instructions of an action. Every executor runs it, and only bytes that a quorum matches are sent.
///
/// An implementation must be:
/// - **Deterministic.** Results depend on the arguments alone: no clock, random number, float, hash-map order, I/O or
///   mutable state. [`check_determinism`] tests this.
/// - **Frozen per version.** A request names a version. Any change to the results needs a new version, registered
///   beside the old one, or executors disagree during a rolling upgrade.
/// - **Free of panics.** A panic, an endless loop or a stack overflow refuses the request as `strategy_panicked`.
/// - **Fast.** A voting thread waits for it; the built-in strategies take about a microsecond.
///
/// ```
/// use quorate_transaction::programs::build_transfer_instruction;
/// use quorate_transaction::{PinnedState, Plan, RefusalReason, Strategy, StrategyInput, StrategyRegistry};
///
/// /// Tops an account up to 1,000,000 lamports.
/// struct TopUp;
///
/// impl Strategy for TopUp {
///     fn get_name(&self) -> &str {
///         "top_up"
///     }
///
///     fn get_version(&self) -> u16 {
///         1
///     }
///
///     fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason> {
///         let [recipient] = input.addresses else { return Err(RefusalReason::InvalidAction) };
///         let lamports = 1_000_000u64.saturating_sub(state.read_account(recipient)?.lamports);
///         if lamports == 0 {
///             return Err(RefusalReason::StrategyDeclined);
///         }
///         let transfer = build_transfer_instruction(state.get_fee_payer(), *recipient, lamports);
///         Ok(Plan { instructions: vec![transfer], lookup_tables: vec![] })
///     }
/// }
///
/// let mut registry = StrategyRegistry::new();
/// registry.register(TopUp)?;
/// # Ok::<(), quorate_transaction::SettingsError>(())
/// ```
pub trait Strategy: Send + Sync + 'static {
    /// Returns 1 to 64 characters of `a-z`, `0-9`, `_` and `-`.
    fn get_name(&self) -> &str;

    fn get_version(&self) -> u16;

    /// Checks `input` without ledger state. At the ingress, an error becomes a 400 response with this message and
    /// consumes no intent id. Every executor repeats the check before [`Strategy::build_plan`].
    fn validate_input(&self, _input: StrategyInput<'_>) -> Result<(), String> {
        Ok(())
    }

    /// Returns the compute-unit limit of a request that sets none. On Solana the executor adds the units of the plan's memos.
    fn get_compute_unit_limit(&self, _input: StrategyInput<'_>) -> u32 {
        COMPUTE_UNITS_PER_INSTRUCTION
    }

    /// Returns the instructions, or the reason to refuse the intent. A refusal consumes the intent id.
    /// [`PinnedState::describe_refusal`] attaches its values.
    fn build_plan(&self, input: StrategyInput<'_>, state: &PinnedState<'_>) -> Result<Plan, RefusalReason>;
}
