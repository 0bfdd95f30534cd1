//! Stores the balances of idle fee payers. A node prunes their last transactions, and a cold start then has no other
//! evidence that its address index omits none of theirs.

use std::collections::BTreeMap;

use quorate_ledger::Balance;
use quorate_storage::DataDirectory;
use quorate_storage::IDLE_BALANCES_FILE;
use quorate_transaction::Address;
use quorate_types::Slot;

/// A balance is stored once it has lasted this long, so a busy fee payer causes no write.
const MIN_IDLE_SLOTS: Slot = 150;

pub struct IdleBalances {
    /// The first reading of each fee payer's present balance.
    current: BTreeMap<Address, Balance>,
    /// An entry stays true after its fee payer has spent or has been retired, because it names its slot.
    stored: BTreeMap<Address, Balance>,
    directory: DataDirectory,
}

impl IdleBalances {
    /// A file that cannot be read only makes a cold start slower.
    pub fn open(directory: DataDirectory) -> Self {
        let convert_entry = |(bytes, lamports, solana_slot)| {
            let address = Address::new_from_array(bytes);
            (address, Balance { address, lamports, solana_slot })
        };
        let stored = IDLE_BALANCES_FILE.read(&directory).unwrap_or_default().into_iter().map(convert_entry).collect();
        Self { current: BTreeMap::new(), stored, directory }
    }

    pub fn list_stored(&self) -> Vec<Balance> {
        self.stored.values().copied().collect()
    }

    pub fn record_balances(&mut self, balances: &[Balance]) {
        let mut has_changed = false;
        for &balance in balances {
            let first = self.current.entry(balance.address).or_insert(balance);
            if first.lamports != balance.lamports {
                *first = balance;
            }
            let is_stored = self.stored.get(&balance.address).is_some_and(|stored| stored.lamports == balance.lamports);
            if !is_stored && balance.solana_slot.saturating_sub(first.solana_slot) >= MIN_IDLE_SLOTS {
                // The later of two readings, so that one reply with too low a slot cannot date the balance back.
                self.stored.insert(balance.address, balance);
                has_changed = true;
            }
        }
        let entries = self.stored.values().map(|each| (each.address.to_bytes(), each.lamports, each.solana_slot));
        if has_changed && let Err(error) = IDLE_BALANCES_FILE.write(&self.directory, &entries.collect()) {
            tracing::warn!(%error, "cannot store the balances of idle fee payers");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balance_is_stored_once_it_has_lasted_and_keeps_its_slot_after_a_restart() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), [1; 16], 0).unwrap();
        let create_balance = |(lamports, solana_slot)| Balance { address: Address::default(), lamports, solana_slot };
        for (readings, expected) in [
            ([(9, 100), (8, 200), (8, 349)], None),
            ([(8, 400), (8, 550), (8, 900)], Some((8, 550))),
            ([(8, 1_000), (8, 2_000), (7, 3_000)], Some((8, 550))),
            ([(7, 4_000), (6, 4_100), (6, 4_300)], Some((6, 4_300))),
        ] {
            let mut balances = IdleBalances::open(directory.clone());
            readings.into_iter().for_each(|reading| balances.record_balances(&[create_balance(reading)]));
            let stored = IdleBalances::open(directory.clone()).list_stored();
            assert_eq!(stored, Vec::from_iter(expected.map(create_balance)), "readings={readings:?}");
        }
    }
}
