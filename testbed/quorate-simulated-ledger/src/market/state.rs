//! The market's state at a slot, and its change from one slot to the next.

use quorate_transaction::builtin::{ASSET_REGISTRY, Asset, AssetRegistry, OraclePrice, PricedAsset};
use quorate_transaction::programs::{LOOKUP_TABLE_PROGRAM, TOKEN_PROGRAM};
use quorate_transaction::{Account, Address, BLOCKHASH_HISTORY_SLOTS, Hash, SlotUpdate, Snapshot, encode_lookup_table};
use quorate_types::Slot;
use sha2::{Digest, Sha256};

use crate::market::addresses::extract_index;
use crate::market::assets::{compute_price, create_asset};
use crate::market::random::{Random, Stream};
use crate::market::traders::CHANGE_PERIOD_SLOTS;
use crate::market::{ASSET_COUNT, AccountClass, SAMPLE_POSITION_COUNT, get_lookup_table_address};

/// Computes accounts on demand and stores none, so it is cheap to create and to clone. It has no clock: the ledger sets
/// the `time_ms` of its snapshots and updates.
#[derive(Clone, Debug)]
pub struct Market {
    pub(crate) random: Random,
    account_count: usize,
    /// With their base prices.
    pub(crate) assets: Vec<PricedAsset>,
}

impl Market {
    /// Creates a market with `account_count` unhealthy positions and as many portfolios.
    pub fn new(seed: u64, account_count: usize) -> Self {
        let random = Random { seed };
        Self { random, account_count, assets: (0..ASSET_COUNT).map(|index| create_asset(random, index)).collect() }
    }

    pub fn get_seed(&self) -> u64 {
        self.random.seed
    }

    pub fn get_account_count(&self) -> usize {
        self.account_count
    }

    pub fn get_blockhash(&self, slot: Slot) -> Hash {
        let words = [self.random.seed, slot].map(u64::to_le_bytes);
        Hash::new_from_array(Sha256::digest(words.as_flattened()).into())
    }

    /// Returns 1,000 to 50,000 micro-lamports per compute unit.
    pub fn get_fee_estimate(&self, slot: Slot) -> u64 {
        self.random.create_sequence(Stream::FeeEstimate, [slot, 0]).draw_value(1_000..=50_000)
    }

    /// Returns the asset at `asset_index`, which is below [`ASSET_COUNT`], with its price in `slot`.
    pub fn get_priced_asset(&self, asset_index: usize, slot: Slot) -> PricedAsset {
        let PricedAsset { asset, price } = self.assets[asset_index];
        PricedAsset { asset, price: compute_price(self.random, asset_index, price, slot) }
    }

    /// Returns the state at the end of `slot`. It equals any earlier snapshot plus the updates since.
    pub fn get_snapshot(&self, slot: Slot) -> Snapshot {
        let mut accounts: Vec<_> = self.list_static_accounts().into_iter().chain(self.list_oracles(slot)).collect();
        accounts.extend(self.list_trader_accounts(slot, 0, 1));
        let oldest_slot = slot.saturating_sub(BLOCKHASH_HISTORY_SLOTS as Slot - 1);
        let blockhashes = (oldest_slot..=slot).map(|slot| self.get_blockhash(slot)).collect();
        Snapshot { slot, time_ms: 0, blockhashes, fee_estimate: self.get_fee_estimate(slot), accounts }
    }

    /// Returns what changes in `slot`: every price, the fee estimate, and one in 500 positions and portfolios.
    pub fn get_update(&self, slot: Slot) -> SlotUpdate {
        let first_index = (CHANGE_PERIOD_SLOTS - slot % CHANGE_PERIOD_SLOTS) % CHANGE_PERIOD_SLOTS;
        let traders = self.list_trader_accounts(slot, first_index as usize, CHANGE_PERIOD_SLOTS as usize);
        let accounts = self.list_oracles(slot).chain(traders).collect();
        SlotUpdate {
            slot,
            time_ms: 0,
            blockhash: self.get_blockhash(slot),
            fee_estimate: self.get_fee_estimate(slot),
            accounts,
        }
    }

    /// Returns the account at `address` at the end of `slot`.
    pub fn get_account(&self, address: &Address, slot: Slot) -> Option<Account> {
        let index = extract_index(address);
        let is_match =
            |class: &AccountClass| index < self.count_accounts(*class) && class.derive_address(index) == *address;
        if let Some(class) = AccountClass::ALL.into_iter().find(is_match) {
            return Some(self.create_trader_account(class, index, slot));
        }
        let mut accounts = self.list_oracles(slot).chain(self.list_static_accounts());
        accounts.find(|(candidate, _)| candidate == address).map(|(_, account)| account)
    }

    fn count_accounts(&self, class: AccountClass) -> usize {
        match class {
            AccountClass::UnhealthyPosition | AccountClass::Portfolio => self.account_count,
            AccountClass::HealthyPosition | AccountClass::VolatilePosition => SAMPLE_POSITION_COUNT,
        }
    }

    fn list_trader_accounts(
        &self,
        slot: Slot,
        first_index: usize,
        step: usize,
    ) -> impl Iterator<Item = (Address, Account)> {
        AccountClass::ALL.into_iter().flat_map(move |class| {
            let indexes = (first_index..self.count_accounts(class)).step_by(step);
            indexes.map(move |index| (class.derive_address(index), self.create_trader_account(class, index, slot)))
        })
    }

    fn list_oracles(&self, slot: Slot) -> impl Iterator<Item = (Address, Account)> {
        let assets = (0..ASSET_COUNT).map(move |asset_index| self.get_priced_asset(asset_index, slot));
        assets.map(|PricedAsset { asset, price }| (asset.oracle, OraclePrice(price).to_account()))
    }

    fn list_static_accounts(&self) -> [(Address, Account); 2] {
        let assets: Vec<Asset> = self.assets.iter().map(|priced| priced.asset).collect();
        let entries: Vec<Address> =
            [ASSET_REGISTRY, TOKEN_PROGRAM].into_iter().chain(assets.iter().flat_map(Asset::list_addresses)).collect();
        let table = Account::from_data(LOOKUP_TABLE_PROGRAM, encode_lookup_table(&entries));
        let table_address = get_lookup_table_address();
        [(ASSET_REGISTRY, AssetRegistry::encode_account(&table_address, &assets)), (table_address, table)]
    }
}
