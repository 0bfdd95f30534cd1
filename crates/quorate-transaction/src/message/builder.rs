//! Validates requests and builds their messages. It holds no secret, so a checker can run it too.

use bytes::Bytes;
use quorate_types::{BuildError, FeePayerId, Fingerprint, RefusalReason, Request, Slot};
use smallvec::SmallVec;
use solana_address::Address;
use xxhash_rust::xxh3::xxh3_64;

use super::compiler::MessageCompiler;
use super::compute_budget::cover_frame_cost;
use super::intent_address::reject_intent_addresses;
use super::{ComputeBudget, UnsignedTransaction};
use crate::body::BodyView;
use crate::build_failure::BuildFailure;
use crate::builtin::instructions;
use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::strategy::call_strategy;
use crate::{
    Action, BLOCKHASH_HISTORY_SLOTS, Instruction, Limits, MAX_COMPUTE_UNIT_LIMIT, PinnedState, SettingsError,
    SlotState, Strategy, StrategyRegistry, TransactionOptions, ValidationError, encode_body,
};

#[derive(Clone, Debug)]
pub struct MessageBuilder {
    fee_payers: Vec<Address>,
    /// The first pinned slot and the index of each default fee payer, sorted by slot; never empty.
    default_schedule: Vec<(Slot, usize)>,
    lifetime_slots: Slot,
    max_blockhash_age: Slot,
    limits: Limits,
    registry: StrategyRegistry,
}

/// The choices that a request body makes without ledger state.
struct ResolvedBody<'a> {
    strategy: &'a dyn Strategy,
    /// `None` stands for the default of the pinned slot.
    fee_payer_index: Option<usize>,
    /// The limit to write if the executor adds the compute budget.
    compute_unit_limit: u32,
}

impl MessageBuilder {
    /// The first of `fee_payers` pays for requests that name none. `max_blockhash_age` is the ledger's setting.
    pub fn new(
        fee_payers: Vec<Address>,
        lifetime_slots: Slot,
        max_blockhash_age: Slot,
        limits: Limits,
        registry: StrategyRegistry,
    ) -> Result<Self, SettingsError> {
        if fee_payers.is_empty() {
            return Err(SettingsError("fee_payers is empty".into()));
        }
        if fee_payers.contains(&COMPUTE_BUDGET_PROGRAM) {
            return Err(SettingsError(format!("fee_payers contains {COMPUTE_BUDGET_PROGRAM}, which is a program")));
        }
        if max_blockhash_age > BLOCKHASH_HISTORY_SLOTS as Slot {
            let message = format!("max_blockhash_age is {max_blockhash_age}; the maximum is {BLOCKHASH_HISTORY_SLOTS}");
            return Err(SettingsError(message));
        }
        if !(1..=max_blockhash_age).contains(&lifetime_slots) {
            let message =
                format!("lifetime_slots is {lifetime_slots}; expected 1 to max_blockhash_age={max_blockhash_age}");
            return Err(SettingsError(message));
        }
        Ok(Self { fee_payers, default_schedule: vec![(0, 0)], lifetime_slots, max_blockhash_age, limits, registry })
    }

    /// Makes each entry's address the default fee payer from its pinned slot on. The earliest entry also covers the
    /// slots before it. All executors thereby change the default at the same request, whenever they restart.
    pub fn with_default_schedule(mut self, mut schedule: Vec<(Slot, Address)>) -> Result<Self, SettingsError> {
        let create_error = |cause: String| SettingsError(format!("the schedule of default fee payers {cause}"));
        schedule.sort_unstable();
        if schedule.is_empty() {
            return Err(create_error("is empty".into()));
        }
        if let Some(pair) = schedule.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(create_error(format!("has slot {} twice", pair[0].0)));
        }
        let resolve_entry = |(slot, address): &(Slot, Address)| match self.find_fee_payer_index(address) {
            Some(index) => Ok((*slot, index)),
            None => Err(create_error(format!("names {address}, which is not in fee_payers"))),
        };
        self.default_schedule = schedule.iter().map(resolve_entry).collect::<Result<_, _>>()?;
        Ok(self)
    }

    pub fn get_fee_payer_addresses(&self) -> &[Address] {
        &self.fee_payers
    }

    /// Applies every check that needs no ledger state, and returns the request body.
    pub fn validate(&self, action: &Action, options: &TransactionOptions) -> Result<Bytes, ValidationError> {
        let body = encode_body(action, options)?;
        let ResolvedBody { fee_payer_index, compute_unit_limit, .. } = self.resolve_body(&BodyView::parse(&body)?)?;
        let Action::Instructions { instructions, lookup_tables } = action else {
            let compute_unit_price = options.compute_unit_price.unwrap_or(0);
            let budget = ComputeBudget { compute_unit_limit, compute_unit_price, precompile_signature_count: 0 };
            self.limits.check_transaction(&[], &budget)?;
            return Ok(body);
        };
        // The pinned slot may be unknown yet. The values that depend on it have a fixed size.
        let fee_payer = &self.fee_payers[fee_payer_index.unwrap_or_else(|| self.get_default_index(Slot::MAX))];
        let (compiler, budget) = prepare_message(fee_payer, instructions, options, compute_unit_limit, || 0)?;
        compiler.check_minimum_size(!lookup_tables.is_empty())?;
        self.limits.check_transaction(instructions, &budget)?;
        Ok(body)
    }

    /// Builds the message of `request` and checks the limits. Fails with `SlotUnavailable` unless `state` is that of
    /// the pinned slot.
    pub fn build_message(&self, request: &Request, state: &SlotState) -> Result<UnsignedTransaction, BuildError> {
        self.build_from_state(request, state).map_err(|failure| failure.error)
    }

    pub(crate) fn build_from_state(
        &self,
        request: &Request,
        state: &SlotState,
    ) -> Result<UnsignedTransaction, BuildFailure> {
        if state.get_slot() != request.pinned_slot {
            return Err(BuildError::SlotUnavailable.into());
        }
        let body = BodyView::parse(&request.body)?;
        let ResolvedBody { strategy, fee_payer_index, compute_unit_limit } = self.resolve_body(&body)?;
        let fee_payer_index = fee_payer_index.unwrap_or_else(|| self.get_default_index(request.pinned_slot));
        let fee_payer = self.fee_payers[fee_payer_index];

        // The ledger's own age rule rejects this blockhash after `expiry_slot`.
        let expiry_slot = request.pinned_slot.saturating_add(self.lifetime_slots);
        let blockhash = expiry_slot.checked_sub(self.max_blockhash_age).and_then(|slot| state.get_blockhash(slot));
        let blockhash = blockhash.ok_or_else(|| {
            let message = format!("this executor lacks the blockhash that expires in slot {expiry_slot}");
            ValidationError::new(RefusalReason::StalePin, message)
        })?;

        let pinned = PinnedState::new(state, fee_payer);
        let explain_refusal = |reason| pinned.explain_refusal(strategy, reason);
        let plan = call_strategy(strategy, || strategy.build_plan(body.input, &pinned))?.map_err(explain_refusal)?;
        let (compiler, budget) =
            prepare_message(&fee_payer, &plan.instructions, &body.options, compute_unit_limit, || {
                pinned.read_fee_estimate()
            })?;
        self.limits.check_transaction(&plan.instructions, &budget)?;
        let tables = plan.lookup_tables.iter().map(|address| pinned.read_lookup_table(address));
        let tables: SmallVec<[_; 2]> = tables.collect::<Result<_, _>>().map_err(explain_refusal)?;
        let compiled = compiler.compile(blockhash, request.key, &tables)?;

        let inputs = pinned.get_input_hashes();
        let field_hashes = [
            xxh3_64(blockhash.as_ref()),
            inputs.fee_estimate,
            inputs.prices,
            inputs.account_state,
            inputs.lookup_tables,
            xxh3_64(&compiled.bytes[compiled.account_keys]),
            xxh3_64(&compiled.bytes[compiled.instructions]),
            0,
        ];
        let fingerprint = Fingerprint(field_hashes.map(|hash| hash as u16));
        Ok(UnsignedTransaction {
            bytes: compiled.bytes,
            fingerprint,
            fee_payer: FeePayerId::from_address(fee_payer.as_array()),
            fee_lamports: budget.compute_fee_lamports(1),
            fee_payer_index,
            expiry_slot,
        })
    }

    fn find_fee_payer_index(&self, address: &Address) -> Option<usize> {
        self.fee_payers.iter().position(|fee_payer| fee_payer == address)
    }

    fn get_default_index(&self, pinned_slot: Slot) -> usize {
        let started_count = self.default_schedule.partition_point(|(first_slot, _)| *first_slot <= pinned_slot);
        self.default_schedule[started_count.saturating_sub(1)].1
    }

    fn resolve_body(&self, body: &BodyView<'_>) -> Result<ResolvedBody<'_>, ValidationError> {
        let strategy = self.registry.find_strategy(body.strategy_name, body.strategy_version)?;
        reject_intent_addresses(body.input.addresses)?;
        call_strategy(strategy, || strategy.validate_input(body.input))?
            .map_err(ValidationError::from_invalid_action)?;
        let fee_payer_index = match &body.options.fee_payer {
            Some(address) => Some(self.find_fee_payer_index(address).ok_or_else(|| {
                let message = format!("fee_payer is {address}; the configured fee payers are {:?}", self.fee_payers);
                ValidationError::new(RefusalReason::UnknownSigner, message)
            })?),
            // The compiler rejects a signer that is not configured, and names its position.
            None if body.strategy_name == instructions::NAME => {
                instructions::iter_signers(body.input).find_map(|signer| self.find_fee_payer_index(signer))
            }
            None => None,
        };
        let compute_unit_limit = match body.options.compute_unit_limit {
            Some(limit) => limit,
            None => call_strategy(strategy, || strategy.get_compute_unit_limit(body.input))?,
        };
        if !(1..=MAX_COMPUTE_UNIT_LIMIT).contains(&compute_unit_limit) {
            let message = format!("compute_unit_limit is {compute_unit_limit}; expected 1 to {MAX_COMPUTE_UNIT_LIMIT}");
            return Err(ValidationError::from_invalid_action(message));
        }
        Ok(ResolvedBody { strategy, fee_payer_index, compute_unit_limit: cover_frame_cost(compute_unit_limit) })
    }
}

/// Collects the keys of `instructions`, adds the compute budget where no program can observe it, and returns the
/// budget that the ledger will apply.
fn prepare_message<'a>(
    fee_payer: &'a Address,
    instructions: &'a [Instruction],
    options: &TransactionOptions,
    compute_unit_limit: u32,
    read_fee_estimate: impl FnOnce() -> u64,
) -> Result<(MessageCompiler<'a>, ComputeBudget), ValidationError> {
    let mut compiler = MessageCompiler::new(fee_payer, instructions)?;
    let entries = instructions.iter().map(|entry| (&entry.program_id, entry.accounts.len(), &entry.data[..]));
    let mut budget = ComputeBudget::from_instructions(entries)?;
    if let Some(address) = compiler.find_fixing_address() {
        let limit = options.compute_unit_limit.map(|limit| ("compute_unit_limit", limit.into()));
        if let Some((name, value)) = limit.or(options.compute_unit_price.map(|price| ("compute_unit_price", price))) {
            return Err(ValidationError::from_invalid_action(format!(
                "{name} is {value}, but the instructions use {address}, so they go out unchanged; \
                 set the value with a compute-budget instruction in the list instead"
            )));
        }
    } else {
        budget.compute_unit_limit = compute_unit_limit;
        budget.compute_unit_price = options.compute_unit_price.unwrap_or_else(read_fee_estimate);
        compiler.add_compute_budget(budget)?;
    }
    Ok((compiler, budget))
}
