//! The account layouts of the simulated lending, exchange and oracle programs.
//!
//! Integers are little-endian. The first byte is a tag that names the layout and its version.

use smallvec::SmallVec;
use solana_address::Address;

use crate::Account;
use crate::wire::Reader;

pub const LENDING_PROGRAM: Address = Address::from_str_const("Lending111111111111111111111111111111111111");
pub const EXCHANGE_PROGRAM: Address = Address::from_str_const("Exchange11111111111111111111111111111111111");
pub const ORACLE_PROGRAM: Address = Address::from_str_const("PriceFeed1111111111111111111111111111111111");
/// The account that lists all assets.
pub const ASSET_REGISTRY: Address = Address::from_str_const("AssetRegistry111111111111111111111111111111");

/// The maximum length of a list of deposits, borrows, holdings or target weights.
pub const MAX_BALANCE_COUNT: usize = 8;

const REGISTRY_TAG: u8 = 1;
const PRICE_TAG: u8 = 2;
const POSITION_TAG: u8 = 3;
const PORTFOLIO_TAG: u8 = 4;
const ASSET_BYTES: usize = 7 * size_of::<Address>() + 5;

/// Returns a reader of the bytes after the tag, if `account` has this `owner` and `tag`.
fn open_account<'a>(account: &'a Account, owner: &Address, tag: u8) -> Option<Reader<'a>> {
    account.data.strip_prefix(&[tag]).filter(|_| account.owner == *owner).map(Reader)
}

/// One record of the registry: the fields in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asset {
    pub mint: Address,
    pub oracle: Address,
    pub reserve: Address,
    pub reserve_vault: Address,
    pub fee_vault: Address,
    pub pool: Address,
    pub pool_vault: Address,
    pub decimals: u8,
    /// The share of a deposit's value that counts as collateral.
    pub liquidation_threshold_bps: u16,
    /// The collateral that a liquidator receives beyond the value that it repays.
    pub liquidation_bonus_bps: u16,
}

impl Asset {
    pub fn list_addresses(&self) -> [Address; 7] {
        [self.mint, self.oracle, self.reserve, self.reserve_vault, self.fee_vault, self.pool, self.pool_vault]
    }
}

/// Tag, the address of a lookup table of all assets' accounts, then the [`Asset`] records.
#[derive(Clone, Copy, Debug)]
pub struct AssetRegistry<'a> {
    pub lookup_table: Address,
    records: &'a [[u8; ASSET_BYTES]],
}

impl<'a> AssetRegistry<'a> {
    pub fn encode_account(lookup_table: &Address, assets: &[Asset]) -> Account {
        let mut data = vec![REGISTRY_TAG];
        data.extend(lookup_table.as_array());
        for asset in assets {
            data.extend_from_slice(bytemuck::cast_slice(&asset.list_addresses()));
            data.push(asset.decimals);
            data.extend(asset.liquidation_threshold_bps.to_le_bytes());
            data.extend(asset.liquidation_bonus_bps.to_le_bytes());
        }
        Account::from_data(LENDING_PROGRAM, data)
    }

    pub fn from_account(account: &'a Account) -> Option<Self> {
        let mut reader = open_account(account, &LENDING_PROGRAM, REGISTRY_TAG)?;
        let lookup_table = reader.read_address()?;
        let (records, []) = reader.0.as_chunks() else { return None };
        Some(Self { lookup_table, records })
    }

    #[inline(always)]
    pub fn get_asset(&self, asset_index: u8) -> Option<Asset> {
        let mut reader = Reader(self.records.get(usize::from(asset_index))?);
        Some(Asset {
            mint: reader.read_address()?,
            oracle: reader.read_address()?,
            reserve: reader.read_address()?,
            reserve_vault: reader.read_address()?,
            fee_vault: reader.read_address()?,
            pool: reader.read_address()?,
            pool_vault: reader.read_address()?,
            decimals: reader.read_u8()?,
            liquidation_threshold_bps: reader.read_u16()?,
            liquidation_bonus_bps: reader.read_u16()?,
        })
    }

    pub fn find_asset_index(&self, mint: &Address) -> Option<u8> {
        self.records.iter().position(|record| record.starts_with(mint.as_array()))?.try_into().ok()
    }
}

/// Tag, then a price above zero in micro-dollars per whole token (`u64`).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OraclePrice(pub u64);

impl OraclePrice {
    pub fn to_account(self) -> Account {
        Account::from_data(ORACLE_PROGRAM, [&[PRICE_TAG][..], &self.0.to_le_bytes()].concat())
    }

    pub fn from_account(account: &Account) -> Option<Self> {
        let mut reader = open_account(account, &ORACLE_PROGRAM, PRICE_TAG)?;
        reader.read_u64().filter(|price| *price > 0 && reader.0.is_empty()).map(Self)
    }
}

/// An amount, in base units, of the asset at `asset_index` in the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    pub asset_index: u8,
    pub amount: u64,
}

/// A count byte, then asset index (`u8`) and amount (`u64`) of each balance.
pub type Balances = SmallVec<[Balance; MAX_BALANCE_COUNT]>;

fn encode_balance_lists(tag: u8, owner: &Address, lists: &[&Balances]) -> Vec<u8> {
    let mut data = Vec::with_capacity(33 + lists.iter().map(|list| 1 + 9 * list.len()).sum::<usize>());
    data.push(tag);
    data.extend(owner.as_array());
    for list in lists {
        data.push(list.len() as u8);
        for balance in *list {
            data.push(balance.asset_index);
            data.extend(balance.amount.to_le_bytes());
        }
    }
    data
}

fn read_balances(reader: &mut Reader<'_>) -> Option<Balances> {
    let count = reader.read_u8().map(usize::from).filter(|count| *count <= MAX_BALANCE_COUNT)?;
    let decode_balance =
        |&[asset_index, amount @ ..]: &[u8; 9]| Balance { asset_index, amount: u64::from_le_bytes(amount) };
    Some(reader.read_arrays(count)?.iter().map(decode_balance).collect())
}

/// A borrower's account with the lending program: tag, then the fields in this order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Position {
    pub owner: Address,
    pub deposits: Balances,
    pub borrows: Balances,
}

impl Position {
    pub fn to_account(&self) -> Account {
        Account::from_data(
            LENDING_PROGRAM,
            encode_balance_lists(POSITION_TAG, &self.owner, &[&self.deposits, &self.borrows]),
        )
    }

    pub fn from_account(account: &Account) -> Option<Self> {
        let mut reader = open_account(account, &LENDING_PROGRAM, POSITION_TAG)?;
        let owner = reader.read_address()?;
        let position = Self { owner, deposits: read_balances(&mut reader)?, borrows: read_balances(&mut reader)? };
        reader.0.is_empty().then_some(position)
    }
}

/// A trader's account with the exchange program: tag, then the fields in this order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Portfolio {
    pub owner: Address,
    pub holdings: Balances,
}

impl Portfolio {
    pub fn to_account(&self) -> Account {
        Account::from_data(EXCHANGE_PROGRAM, encode_balance_lists(PORTFOLIO_TAG, &self.owner, &[&self.holdings]))
    }

    pub fn from_account(account: &Account) -> Option<Self> {
        let mut reader = open_account(account, &EXCHANGE_PROGRAM, PORTFOLIO_TAG)?;
        let portfolio = Self { owner: reader.read_address()?, holdings: read_balances(&mut reader)? };
        reader.0.is_empty().then_some(portfolio)
    }
}
