//! The addresses of the configured keys, and which fee payer is the default.

use quorate_types::{RefusalReason, Slot};
use solana_address::Address;

use crate::programs::COMPUTE_BUDGET_PROGRAM;
use crate::{SettingsError, ValidationError};

#[derive(Clone, Debug)]
pub(super) struct Signers {
    pub fee_payers: Vec<Address>,
    pub authorities: Vec<Address>,
    /// The fee payers and the authorities.
    pub own_keys: Vec<Address>,
    /// The first pinned slot and the address of each default fee payer, sorted by slot; never empty.
    default_schedule: Vec<(Slot, Address)>,
}

impl Signers {
    pub fn new(fee_payers: Vec<Address>) -> Result<Self, SettingsError> {
        let default_payer = *fee_payers.first().ok_or_else(|| SettingsError("fee_payers is empty".into()))?;
        if fee_payers.contains(&COMPUTE_BUDGET_PROGRAM) {
            return Err(SettingsError(format!("fee_payers contains {COMPUTE_BUDGET_PROGRAM}, which is a program")));
        }
        Ok(Self {
            own_keys: fee_payers.clone(),
            fee_payers,
            authorities: Vec::new(),
            default_schedule: vec![(0, default_payer)],
        })
    }

    pub fn set_default_schedule(&mut self, mut schedule: Vec<(Slot, Address)>) -> Result<(), SettingsError> {
        let create_error = |cause: String| Err(SettingsError(format!("the schedule of default fee payers {cause}")));
        schedule.sort_unstable();
        if schedule.is_empty() {
            return create_error("is empty".into());
        }
        if let Some(pair) = schedule.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return create_error(format!("has slot {} twice", pair[0].0));
        }
        if let Some((_, address)) = schedule.iter().find(|(_, address)| !self.fee_payers.contains(address)) {
            return create_error(format!("names {address}, which is not in fee_payers"));
        }
        self.default_schedule = schedule;
        Ok(())
    }

    pub fn set_authorities(&mut self, authorities: Vec<Address>) -> Result<(), SettingsError> {
        if let Some(address) = authorities.iter().find(|address| self.fee_payers.contains(address)) {
            return Err(SettingsError(format!("{address} is both a fee payer and an authority")));
        }
        self.own_keys = [&self.fee_payers[..], &authorities].concat();
        self.authorities = authorities;
        Ok(())
    }

    pub fn get_default_fee_payer(&self, pinned_slot: Slot) -> Address {
        let started_count = self.default_schedule.partition_point(|(first_slot, _)| *first_slot <= pinned_slot);
        self.default_schedule[started_count.saturating_sub(1)].1
    }

    pub fn check_fee_payer(&self, address: &Address) -> Result<(), ValidationError> {
        if !self.fee_payers.contains(address) {
            let message = format!("fee_payer is {address}; the configured fee payers are {:?}", self.fee_payers);
            return Err(ValidationError::new(RefusalReason::UnknownSigner, message));
        }
        Ok(())
    }
}
