//! Validates requests and builds their messages. It holds no secret, so a checker can run it too.

use bytes::Bytes;
use quorate_types::{
    BuildError, FeePayerId, Fingerprint, IntentKey, PeriodCaps, RefusalReason, Request, Slot, TokenId,
};
use smallvec::SmallVec;
use solana_address::Address;
use solana_hash::Hash;
use xxhash_rust::xxh3::xxh3_64;

use super::buffer_pool::release_buffer;
use super::compiler::MessageCompiler;
use super::compute_budget::{
    FRAME_COMPUTE_UNITS, SET_COMPUTE_UNIT_LIMIT_TAG, SET_COMPUTE_UNIT_PRICE_TAG, cover_frame_cost,
    get_default_compute_units,
};
use super::intent_address::reject_reserved_addresses;
use super::memo_cost::sum_memo_units;
use super::signers::Signers;
use super::{ComputeBudget, UnsignedTransaction};
use crate::body::BodyView;
use crate::build_failure::BuildFailure;
use crate::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM, instructions};
use crate::ingress_pins::{PinnedTable, find_pinned_tables};
use crate::limits::{Policy, PolicyTable, Spending};
use crate::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM};
use crate::strategy::{call_strategy, release_plan};
use crate::{
    Action, BLOCKHASH_HISTORY_SLOTS, Instruction, Limits, MAX_COMPUTE_UNIT_LIMIT, PinnedState, Rent, SettingsError,
    SlotState, Strategy, StrategyRegistry, TransactionOptions, ValidationError, encode_body,
};

/// Tells whether an address is the temporary signer of the intent. It is asked only about an unknown signer.
pub(crate) type TemporarySignerCheck<'a> = &'a dyn Fn(&Address) -> bool;

#[derive(Clone, Debug)]
pub struct MessageBuilder {
    signers: Signers,
    lifetime_slots: Slot,
    max_blockhash_age: Slot,
    pub(crate) policies: PolicyTable,
    registry: StrategyRegistry,
    /// The ledger runs the Memo program, which the simulated one does not.
    pub(crate) has_memo_cost: bool,
    /// The newest known rent, for validation. A build takes that of its pinned slot.
    pub(crate) rent: Rent,
}

/// The choices that a request makes without ledger state.
struct ResolvedBody<'a> {
    strategy: &'a dyn Strategy,
    options: TransactionOptions,
    market_price: u64,
    pinned_max_fee_lamports: u64,
    fee_payer: Address,
    /// The limit to write if the executor adds the compute budget.
    compute_unit_limit: u32,
    policy: &'a Policy,
    is_temporary_signer: TemporarySignerCheck<'a>,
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
        let signers = Signers::new(fee_payers)?;
        if max_blockhash_age > BLOCKHASH_HISTORY_SLOTS as Slot {
            let message = format!("max_blockhash_age is {max_blockhash_age}; the maximum is {BLOCKHASH_HISTORY_SLOTS}");
            return Err(SettingsError(message));
        }
        if !(1..=max_blockhash_age).contains(&lifetime_slots) {
            let message =
                format!("lifetime_slots is {lifetime_slots}; expected 1 to max_blockhash_age={max_blockhash_age}");
            return Err(SettingsError(message));
        }
        let policies = PolicyTable::new(limits)?;
        Ok(Self {
            signers,
            lifetime_slots,
            max_blockhash_age,
            policies,
            registry,
            has_memo_cost: false,
            rent: Rent::default(),
        })
    }

    /// Makes each entry's address the default fee payer from its pinned slot on. The earliest entry also covers the
    /// slots before it. All executors thereby change the default at the same request, whenever they restart.
    pub fn with_default_schedule(mut self, schedule: Vec<(Slot, Address)>) -> Result<Self, SettingsError> {
        self.signers.set_default_schedule(schedule)?;
        Ok(self)
    }

    /// Lets `authorities` sign beside the fee payer.
    pub fn with_authorities(mut self, authorities: Vec<Address>) -> Result<Self, SettingsError> {
        self.signers.set_authorities(authorities)?;
        Ok(self)
    }

    /// Returns the first signer in the instructions of `body` that is a configured fee payer or has the id `retired`.
    pub(crate) fn find_signing_fee_payer(&self, body: &BodyView<'_>, retired: Option<FeePayerId>) -> Option<Address> {
        let input = (body.strategy_name == instructions::NAME).then_some(body.input)?;
        let is_retired = |signer: &Address| retired.is_some_and(|id| id == FeePayerId::from_address(signer.as_array()));
        instructions::iter_signers(input)
            .find(|signer| self.signers.fee_payers.contains(signer) || is_retired(signer))
            .copied()
    }

    /// Returns the fee payer of a request that names none and pins `pinned_slot`.
    pub fn get_default_fee_payer(&self, pinned_slot: Slot) -> Address {
        self.signers.get_default_fee_payer(pinned_slot)
    }

    pub fn get_fee_payer_addresses(&self) -> &[Address] {
        &self.signers.fee_payers
    }

    pub fn get_max_fee_lamports(&self, token: Option<TokenId>) -> u64 {
        self.policies.get_policy(token).get_max_fee_lamports()
    }

    pub fn get_period_caps(&self) -> &PeriodCaps {
        &self.policies.period_caps
    }

    /// Applies every check that needs no ledger state, token or temporary signer, and returns the request body.
    pub fn validate(&self, action: &Action, options: &TransactionOptions) -> Result<Bytes, ValidationError> {
        self.validate_request(action, options, None, &|_| false)
    }

    pub(crate) fn validate_request(
        &self,
        action: &Action,
        options: &TransactionOptions,
        token: Option<TokenId>,
        is_temporary_signer: TemporarySignerCheck<'_>,
    ) -> Result<Bytes, ValidationError> {
        let body = encode_body(action, options)?;
        // The pinned slot may be unknown yet. The values that depend on it have a fixed size.
        let resolved = self.resolve_body(&BodyView::parse(&body)?, Slot::MAX, token, is_temporary_signer)?;
        if let Action::Instructions { instructions, lookup_tables } = action {
            let mut compiler = MessageCompiler::new(instructions);
            let budget = self.prepare_message(&resolved, &mut compiler, || 0)?;
            if options.is_version_1() {
                release_buffer(compiler.compile_version_1(&Hash::default(), IntentKey([0; 16]), &budget)?.bytes);
            } else {
                compiler.check_minimum_size(!lookup_tables.is_empty())?;
            }
            self.check_limits(&resolved, instructions, (&budget, compiler.count_signers()), self.rent)?;
            if self.has_memo_cost && options.compute_unit_limit.is_none() {
                let programs = instructions.iter().map(|instruction| &instruction.program_id);
                let other_units = programs.filter(|&program| *program != MEMO_PROGRAM).map(get_default_compute_units);
                sum_memo_units(instructions, FRAME_COMPUTE_UNITS + other_units.sum::<u32>())?;
            }
        } else {
            let (compute_unit_limit, compute_unit_price) =
                (resolved.compute_unit_limit, options.compute_unit_price.unwrap_or(0));
            let budget = ComputeBudget { compute_unit_limit, compute_unit_price, ..ComputeBudget::default() };
            self.check_limits(&resolved, &[], (&budget, 1), self.rent)?;
            match action {
                Action::Liquidation { .. } => resolved.policy.check_program(&LENDING_PROGRAM)?,
                Action::Rebalance { .. } => resolved.policy.check_program(&EXCHANGE_PROGRAM)?,
                Action::Instructions { .. } | Action::Custom { .. } => {}
            }
        }
        Ok(body)
    }

    /// Builds the message of `request` and checks the limits. Fails with `SlotUnavailable` unless `state` is that of
    /// the pinned slot.
    pub fn build_message(&self, request: &Request, state: &SlotState) -> Result<UnsignedTransaction, BuildError> {
        self.build_from_state(request, state, &|_| false).map_err(|failure| failure.error)
    }

    pub(crate) fn build_from_state(
        &self,
        request: &Request,
        state: &SlotState,
        is_temporary_signer: TemporarySignerCheck<'_>,
    ) -> Result<UnsignedTransaction, BuildFailure> {
        if state.get_slot() != request.pinned_slot {
            return Err(BuildError::SlotUnavailable.into());
        }
        self.policies.check_token(request.token)?;
        let body = BodyView::parse(&request.body)?;
        let mut resolved = self.resolve_body(&body, request.pinned_slot, request.token, is_temporary_signer)?;
        let ResolvedBody { strategy, fee_payer, .. } = resolved;

        // The ledger's own age rule rejects this blockhash after `expiry_slot`.
        let expiry_slot =
            request.pinned_slot.saturating_add(body.options.lifetime_slots.map_or(self.lifetime_slots, Slot::from));
        let blockhash = expiry_slot.checked_sub(self.max_blockhash_age).and_then(|slot| state.get_blockhash(slot));
        let blockhash = blockhash.ok_or_else(|| {
            let message = format!("this executor lacks the blockhash that expires in slot {expiry_slot}");
            ValidationError::new(RefusalReason::StalePin, message)
        })?;

        let pinned = PinnedState::new(state, fee_payer);
        // An executor that has missed the block's accounts abstains, whatever the strategy made of the failed read.
        let check_inputs = || if pinned.has_missed_input() { Err(BuildError::SlotUnavailable) } else { Ok(()) };
        let explain_refusal = |reason| pinned.explain_refusal(strategy, reason);
        let plan = call_strategy(strategy, || strategy.build_plan(body.input, &pinned));
        check_inputs()?;
        let plan = plan?.map_err(explain_refusal)?;
        // A strategy chooses its limit before it has the text of its memos. That of `instructions` includes them.
        if self.has_memo_cost && body.options.compute_unit_limit.is_none() && body.strategy_name != instructions::NAME {
            let memo_units = sum_memo_units(&plan.instructions, resolved.compute_unit_limit)?;
            resolved.compute_unit_limit = MAX_COMPUTE_UNIT_LIMIT.min(resolved.compute_unit_limit + memo_units);
        }
        let mut compiler = MessageCompiler::new(&plan.instructions);
        let budget = self.prepare_message(&resolved, &mut compiler, || pinned.read_fee_estimate())?;
        compiler.keep_static(body.pins.tip_prefixes);
        let mut spending =
            self.check_limits(&resolved, &plan.instructions, (&budget, compiler.count_signers()), state.get_rent())?;
        if !self.policies.date_charge(&mut spending.charge, state.get_time_range_ms()) {
            return Err(BuildError::SlotUnavailable.into());
        }
        let compiled = if body.options.is_version_1() {
            compiler.compile_version_1(blockhash, request.key, &budget)?
        } else if body.pins.table_lengths.is_empty() {
            let tables = plan.lookup_tables.iter().map(|address| pinned.read_lookup_table(address));
            let tables: Result<SmallVec<[_; 2]>, _> = tables.collect();
            check_inputs()?;
            compiler.compile(blockhash, request.key, &tables.map_err(explain_refusal)?)?
        } else {
            let tables = find_pinned_tables(state, &plan.lookup_tables, body.pins.table_lengths)?;
            let tables: SmallVec<[_; 4]> = tables.iter().map(PinnedTable::to_lookup_table).collect();
            compiler.compile(blockhash, request.key, &tables)?
        };
        drop(compiler);
        release_plan(plan);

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
        Ok(UnsignedTransaction { bytes: compiled.bytes, fingerprint, spending, expiry_slot })
    }

    fn resolve_body<'a>(
        &'a self,
        body: &BodyView<'_>,
        pinned_slot: Slot,
        token: Option<TokenId>,
        is_temporary_signer: TemporarySignerCheck<'a>,
    ) -> Result<ResolvedBody<'a>, ValidationError> {
        let policy = self.policies.get_policy(token);
        policy.check_action(body.strategy_name)?;
        let strategy = self.registry.find_strategy(body.strategy_name, body.strategy_version)?;
        reject_reserved_addresses(body.input.addresses)?;
        call_strategy(strategy, || strategy.validate_input(body.input))?
            .map_err(ValidationError::from_invalid_action)?;
        let named_fee_payer = match body.options.fee_payer {
            Some(address) => self.signers.check_fee_payer(&address).map(|()| Some(address))?,
            None => self.find_signing_fee_payer(body, None),
        };
        let compute_unit_limit = match body.options.compute_unit_limit {
            Some(limit) => limit,
            None => call_strategy(strategy, || strategy.get_compute_unit_limit(body.input))?,
        };
        if !(1..=MAX_COMPUTE_UNIT_LIMIT).contains(&compute_unit_limit) {
            let message = format!("compute_unit_limit is {compute_unit_limit}; expected 1 to {MAX_COMPUTE_UNIT_LIMIT}");
            return Err(ValidationError::from_invalid_action(message));
        }
        if let Some(count) =
            body.options.lifetime_slots.filter(|&count| !(1..=self.lifetime_slots).contains(&count.into()))
        {
            let message = format!("lifetime_slots is {count}; expected 1 to the cluster's {}", self.lifetime_slots);
            return Err(ValidationError::from_invalid_action(message));
        }
        Ok(ResolvedBody {
            strategy,
            options: body.options,
            market_price: body.pins.market_price,
            pinned_max_fee_lamports: body.pins.max_fee_lamports,
            fee_payer: named_fee_payer.unwrap_or_else(|| self.signers.get_default_fee_payer(pinned_slot)),
            compute_unit_limit: cover_frame_cost(compute_unit_limit),
            policy,
            is_temporary_signer,
        })
    }

    /// Collects the keys of the instructions, checks their signers, adds the compute budget where no program can observe
    /// it, and returns the budget that the ledger will apply.
    fn prepare_message<'a>(
        &self,
        resolved: &'a ResolvedBody<'_>,
        compiler: &mut MessageCompiler<'a>,
        read_fee_estimate: impl FnOnce() -> u64,
    ) -> Result<ComputeBudget, ValidationError> {
        compiler.collect_keys(&resolved.fee_payer)?;
        let instructions = compiler.get_instructions();
        for signer in compiler.iter_other_signers() {
            if self.signers.authorities.contains(signer) {
                resolved.policy.check_authority(signer)?;
            } else if !(resolved.is_temporary_signer)(signer) {
                return Err(create_signer_error(instructions, signer, &resolved.fee_payer));
            }
        }
        let entries = instructions.iter().map(|entry| (&entry.program_id, entry.accounts.len(), &entry.data[..]));
        let (mut budget, options) = (ComputeBudget::from_instructions(entries)?, &resolved.options);
        // A header is no addition to the list. It takes the values of the list's own compute-budget instructions.
        let fixing_address = match options.is_version_1() {
            true => instructions.iter().map(|entry| &entry.program_id).find(|&id| *id == COMPUTE_BUDGET_PROGRAM),
            false => compiler.find_fixing_address(),
        };
        if let Some(address) = fixing_address {
            let limit = options.compute_unit_limit.map(|limit| ("compute_unit_limit", limit.into()));
            if let Some((name, value)) = limit.or(options.compute_unit_price.map(|price| ("compute_unit_price", price)))
            {
                return Err(ValidationError::from_invalid_action(format!(
                    "{name} is {value}, but the instructions use {address}, so they go out unchanged; \
                     set the value with a compute-budget instruction in the list instead"
                )));
            }
        } else {
            budget.compute_unit_limit = resolved.compute_unit_limit;
            budget.compute_unit_price = match (options.compute_unit_price, resolved.market_price) {
                (Some(price), _) => price,
                (None, 0) => read_fee_estimate(),
                (None, market_price) => market_price
                    .min(budget.compute_max_price(compiler.count_signers(), resolved.pinned_max_fee_lamports)),
            };
            if !options.is_version_1() {
                compiler.add_compute_budget(budget)?;
            }
        }
        Ok(budget)
    }

    fn check_limits(
        &self,
        resolved: &ResolvedBody<'_>,
        instructions: &[Instruction],
        fee_inputs: (&ComputeBudget, usize),
        rent: Rent,
    ) -> Result<Spending, ValidationError> {
        if let Some(limit) = resolved.options.compute_unit_limit {
            resolved.policy.check_option("compute_unit_limit", SET_COMPUTE_UNIT_LIMIT_TAG, &limit.to_le_bytes())?;
        }
        if let Some(price) = resolved.options.compute_unit_price {
            resolved.policy.check_option("compute_unit_price", SET_COMPUTE_UNIT_PRICE_TAG, &price.to_le_bytes())?;
        }
        resolved.policy.check_transaction(instructions, fee_inputs, rent, &self.signers.own_keys)
    }
}

#[cold]
fn create_signer_error(instructions: &[Instruction], signer: &Address, fee_payer: &Address) -> ValidationError {
    let find_field = |(index, instruction): (usize, &Instruction)| {
        let account_index = instruction.accounts.iter().position(|meta| meta.is_signer && meta.pubkey == *signer)?;
        Some(format!("instructions[{index}].accounts[{account_index}]"))
    };
    let field = instructions.iter().enumerate().find_map(find_field).unwrap_or_default();
    let message = format!(
        "{field} needs a signature of {signer}; the signers are the fee payer {fee_payer}, the configured \
         authorities and the intent's temporary signer"
    );
    ValidationError::new(RefusalReason::UnknownSigner, message)
}
