//! Builds and signs the transaction of a request.

use bytes::Bytes;
use quorate_types::{BuildError, BuiltTransaction, RefusalReason, Request, Slot};
use solana_address::Address;

use crate::build_failure::BuildFailure;
use crate::{
    Action, FeePayer, Limits, MAX_PIN_AGE_SLOTS, MessageBuilder, SettingsError, SlotState, SlotWindow,
    StrategyRegistry, TransactionOptions, UnsignedTransaction, ValidationError,
};

/// A [`MessageBuilder`] with the fee payers' keys. It is immutable, so all shards share one.
#[derive(Clone, Debug)]
pub struct TransactionBuilder {
    message_builder: MessageBuilder,
    fee_payers: Vec<FeePayer>,
}

impl TransactionBuilder {
    /// The first of `fee_payers` pays for requests that name none.
    pub fn new(
        fee_payers: Vec<FeePayer>,
        lifetime_slots: Slot,
        max_blockhash_age: Slot,
        limits: Limits,
        registry: StrategyRegistry,
    ) -> Result<Self, SettingsError> {
        let addresses = fee_payers.iter().map(FeePayer::get_address).collect();
        let message_builder = MessageBuilder::new(addresses, lifetime_slots, max_blockhash_age, limits, registry)?;
        Ok(Self { message_builder, fee_payers })
    }

    /// See [`MessageBuilder::with_default_schedule`].
    pub fn with_default_schedule(self, schedule: Vec<(Slot, Address)>) -> Result<Self, SettingsError> {
        Ok(Self { message_builder: self.message_builder.with_default_schedule(schedule)?, ..self })
    }

    /// Builds `request` from its pinned slot in `window`, checks the limits and signs.
    pub fn build(&self, request: &Request, window: &SlotWindow) -> Result<BuiltTransaction, BuildError> {
        self.build_with_detail(request, window).map_err(|failure| failure.error)
    }

    pub(crate) fn build_with_detail(
        &self,
        request: &Request,
        window: &SlotWindow,
    ) -> Result<BuiltTransaction, BuildFailure> {
        let state = window.get_pinned_state(request.pinned_slot).map_err(|error| match error {
            BuildError::Refused(RefusalReason::StalePin) => {
                let (pinned_slot, newest_slot) = (request.pinned_slot, window.get_newest_slot());
                let detail = format!(
                    "pinned_slot is {pinned_slot}; this executor keeps slot {newest_slot} and at most \
                     {MAX_PIN_AGE_SLOTS} before it"
                );
                BuildFailure { error, detail }
            }
            _ => error.into(),
        })?;
        let unsigned = self.message_builder.build_from_state(request, state)?;
        let signature = self.fee_payers[unsigned.fee_payer_index].sign_message(unsigned.get_message());
        Ok(unsigned.attach_signature(signature))
    }

    /// See [`MessageBuilder::build_message`].
    pub fn build_message(&self, request: &Request, state: &SlotState) -> Result<UnsignedTransaction, BuildError> {
        self.message_builder.build_message(request, state)
    }

    /// See [`MessageBuilder::validate`].
    pub fn validate(&self, action: &Action, options: &TransactionOptions) -> Result<Bytes, ValidationError> {
        self.message_builder.validate(action, options)
    }

    pub fn get_message_builder(&self) -> &MessageBuilder {
        &self.message_builder
    }

    pub fn get_fee_payer_addresses(&self) -> &[Address] {
        self.message_builder.get_fee_payer_addresses()
    }
}
