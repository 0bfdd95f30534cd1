//! Validates requests and builds their messages. It holds no secret, so a checker can run it too.

use bytes::Bytes;
use quorate_types::{BuildError, FeePayerId, Fingerprint, IntentKey, RefusalReason, Request, Slot};
use smallvec::SmallVec;
use solana_address::Address;
use solana_hash::Hash;
use xxhash_rust::xxh3::xxh3_64;

use super::UnsignedTransaction;
use super::compiler::{Frame, MessageCompiler};
use crate::body::BodyView;
use crate::builtin::instructions;
use crate::programs::{COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM};
use crate::{
    Action, BLOCKHASH_HISTORY_SLOTS, Limits, MAX_COMPUTE_UNIT_LIMIT, PinnedState, SettingsError, SlotState, Strategy,
    StrategyRegistry, TransactionOptions, ValidationError, encode_body,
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
        if let Some(program) = fee_payers.iter().find(|key| [COMPUTE_BUDGET_PROGRAM, MEMO_PROGRAM].contains(key)) {
            return Err(SettingsError(format!("fee_payers contains {program}, which is a program")));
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
        let compute_unit_price = options.compute_unit_price.unwrap_or(0);
        let Action::Instructions { instructions, lookup_tables } = action else {
            self.limits.check_transaction(&[], compute_unit_limit, compute_unit_price)?;
            return Ok(body);
        };
        // The pinned slot may be unknown yet. The values that depend on it have a fixed size.
        let fee_payer = self.fee_payers[fee_payer_index.unwrap_or_else(|| self.get_default_index(Slot::MAX))];
        let (blockhash, intent_key) = (Hash::default(), IntentKey([0; 16]));
        let frame = Frame { fee_payer, blockhash, compute_unit_limit, compute_unit_price, intent_key };
        MessageCompiler::new(&frame, instructions)?.check_minimum_size(!lookup_tables.is_empty())?;
        self.limits.check_transaction(instructions, compute_unit_limit, compute_unit_price)?;
        Ok(body)
    }

    /// Builds the message of `request` and checks the limits. Fails with `SlotUnavailable` unless `state` is that of
    /// the pinned slot.
    pub fn build_message(&self, request: &Request, state: &SlotState) -> Result<UnsignedTransaction, BuildError> {
        if state.get_slot() != request.pinned_slot {
            return Err(BuildError::SlotUnavailable);
        }
        self.build_from_state(request, state).map_err(BuildError::Refused)
    }

    fn build_from_state(&self, request: &Request, state: &SlotState) -> Result<UnsignedTransaction, RefusalReason> {
        let body = BodyView::parse(&request.body)?;
        let ResolvedBody { strategy, fee_payer_index, compute_unit_limit } = self.resolve_body(&body)?;
        let fee_payer_index = fee_payer_index.unwrap_or_else(|| self.get_default_index(request.pinned_slot));
        let fee_payer = self.fee_payers[fee_payer_index];

        // The ledger's own age rule rejects this blockhash after `expiry_slot`.
        let expiry_slot = request.pinned_slot.saturating_add(self.lifetime_slots);
        let blockhash = expiry_slot.checked_sub(self.max_blockhash_age).and_then(|slot| state.get_blockhash(slot));
        let blockhash = *blockhash.ok_or(RefusalReason::StalePin)?;

        let pinned = PinnedState::new(state, fee_payer);
        let plan = strategy.build_plan(body.input, &pinned)?;
        let compute_unit_price = body.options.compute_unit_price.unwrap_or_else(|| pinned.read_fee_estimate());
        self.limits.check_transaction(&plan.instructions, compute_unit_limit, compute_unit_price)?;
        let tables: SmallVec<[_; 2]> =
            plan.lookup_tables.iter().map(|address| pinned.read_lookup_table(address)).collect::<Result<_, _>>()?;
        let frame = Frame { fee_payer, blockhash, compute_unit_limit, compute_unit_price, intent_key: request.key };
        let compiled = MessageCompiler::new(&frame, &plan.instructions)?.compile(&tables)?;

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
            fee_lamports: crate::compute_fee_lamports(1, compute_unit_limit, compute_unit_price),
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
        strategy.validate_input(body.input).map_err(ValidationError::from_invalid_action)?;
        let fee_payer_index = match &body.options.fee_payer {
            Some(address) => Some(self.find_fee_payer_index(address).ok_or_else(|| {
                let message = format!("fee_payer is {address}; the configured fee payers are {:?}", self.fee_payers);
                ValidationError::new(RefusalReason::UnknownSigner, message)
            })?),
            // The compiler rejects a signer that is not configured, and names its position.
            None if body.strategy_name == instructions::NAME => {
                instructions::find_signer(body.input).and_then(|signer| self.find_fee_payer_index(signer))
            }
            None => None,
        };
        let compute_unit_limit =
            body.options.compute_unit_limit.unwrap_or_else(|| strategy.get_compute_unit_limit(body.input));
        if !(1..=MAX_COMPUTE_UNIT_LIMIT).contains(&compute_unit_limit) {
            let message = format!("compute_unit_limit is {compute_unit_limit}; expected 1 to {MAX_COMPUTE_UNIT_LIMIT}");
            return Err(ValidationError::from_invalid_action(message));
        }
        Ok(ResolvedBody { strategy, fee_payer_index, compute_unit_limit })
    }
}
