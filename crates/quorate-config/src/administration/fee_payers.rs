//! Adding, promoting and retiring fee payers. After each step, executors with the old and the new configuration accept
//! each other and build the same bytes for every request that both can build.

use std::path::PathBuf;

use quorate_types::Slot;

use super::ClusterDirectory;
use crate::error::{ConfigError, check_value};
use crate::fee_payers::FeePayerEntry;
use crate::keys::{Keypair, PublicKey};

impl ClusterDirectory {
    pub fn get_fee_payers(&self) -> &[FeePayerEntry] {
        &self.configs[0].fee_payers
    }

    /// Adds a key that pays only for requests that name it.
    pub fn add_fee_payer(&mut self, keypair: &Keypair) -> Result<(), ConfigError> {
        let address = keypair.get_public_key();
        check_value(self.find_fee_payer(address).is_err(), "fee payer", address, "it is already configured")?;
        let entries = [self.get_fee_payers(), &[FeePayerEntry::new(address, None)]].concat();
        self.save_key_list(&entries, Some(keypair))
    }

    /// Makes `address` the default for requests pinned at or after `from_slot`. Every executor must run with the new
    /// configuration before the ledger reaches that slot.
    pub fn set_default_fee_payer(&mut self, address: PublicKey, from_slot: Slot) -> Result<(), ConfigError> {
        if let Some(slot) = self.find_fee_payer(address)?.default_from_slot {
            return Err(ConfigError::from_value(
                "fee payer",
                address,
                format_args!("it has default_from_slot = {slot}"),
            ));
        }
        let latest_slot = self.get_default_slots().max().unwrap_or_default();
        let requirement = format_args!("expected a slot after {latest_slot}, where the previous default starts");
        check_value(from_slot > latest_slot, "default_from_slot", from_slot, requirement)?;
        let mut entries = self.get_fee_payers().to_vec();
        let matches = entries.iter_mut().filter(|entry| entry.address == address);
        matches.for_each(|entry| entry.default_from_slot = Some(from_slot));
        self.save_key_list(&entries, None)
    }

    /// Removes a key from all executors. Refuses one whose transactions, as the default, could still land at
    /// `current_slot`. Returns the path at which the key is kept, because the account may hold funds.
    pub fn retire_fee_payer(&mut self, address: PublicKey, current_slot: Slot) -> Result<PathBuf, ConfigError> {
        let default_from_slot = match self.find_fee_payer(address) {
            Err(_) if self.has_key::<FeePayerEntry>(address)? => None,
            entry => entry?.default_from_slot,
        };
        if let Some(own_slot) = default_from_slot {
            let reject = |requirement: &str| ConfigError::from_value("fee payer", address, requirement);
            if self.get_default_slots().any(|slot| slot < own_slot) {
                return Err(reject("an earlier default must be retired first"));
            }
            let successor_slot = self.get_default_slots().filter(|&slot| slot > own_slot).min();
            let successor_slot =
                successor_slot.ok_or_else(|| reject("it is the default; set another default first"))?;
            let last_slot = successor_slot.saturating_add(self.configs[0].settings.lifetime_slots);
            let requirement = format_args!("transactions of {address} can land until slot {last_slot}");
            check_value(current_slot > last_slot, "current slot", current_slot, requirement)?;
        }
        self.check_first_config(&self.configs[0])?;
        // `current_slot` may be a final one, which trails the ledger.
        let slot = current_slot.saturating_add(self.configs[0].settings.lifetime_slots);
        self.configs.iter().try_for_each(|config| config.save_retirement_slot(address, slot))?;
        self.retire_key::<FeePayerEntry>(address)
    }

    fn find_fee_payer(&self, address: PublicKey) -> Result<&FeePayerEntry, ConfigError> {
        self.get_fee_payers().iter().find(|entry| entry.address == address).ok_or_else(|| {
            let addresses: Vec<_> = self.get_fee_payers().iter().map(|entry| entry.address).collect();
            ConfigError::from_value("fee payer", address, format_args!("expected one of {addresses:?}"))
        })
    }

    fn get_default_slots(&self) -> impl Iterator<Item = Slot> {
        self.get_fee_payers().iter().filter_map(|entry| entry.default_from_slot)
    }
}
