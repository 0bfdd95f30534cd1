//! The accounts that match `[[ledger.watch]]` after one block.

use std::fmt;

use solana_address::Address;

use super::Account;
use super::account_map::{AccountEntry, AccountMap};

/// What a state has of the streamed accounts.
#[derive(Clone, Debug, Default)]
pub enum StreamedState {
    /// The cluster streams no accounts.
    #[default]
    Disabled,
    /// The stream has not supplied the block. It may do so later.
    Missing,
    Present(StreamedAccounts),
}

/// An absent account may exist all the same, with an owner or data that no rule matches. Cloning takes constant time.
#[derive(Clone)]
pub struct StreamedAccounts(AccountMap);

impl StreamedAccounts {
    pub fn from_accounts(accounts: &[(Address, Account)]) -> Self {
        let mut streamed = Self(AccountMap::new());
        streamed.apply_changes(accounts);
        streamed
    }

    /// An account with zero lamports is removed. Clones do not change.
    pub fn apply_changes(&mut self, changes: &[(Address, Account)]) {
        self.0.apply_changes(changes);
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.get_entry(address).is_some()
    }

    pub fn get_account_count(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn get_entry(&self, address: &Address) -> Option<&AccountEntry> {
        self.0.get(address)
    }
}

impl fmt::Debug for StreamedAccounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StreamedAccounts").field("account_count", &self.0.len()).finish()
    }
}
