//! What a bot asks for.

use bytes::Bytes;
use solana_address::Address;
use solana_instruction::Instruction;

/// The strategy version of a request that names none. It never changes, so an upgrade cannot alter such a request.
pub const DEFAULT_STRATEGY_VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Repays part of the largest debt of `position` and sells the seized collateral.
    Liquidation { version: u16, position: Address },
    /// Swaps the holdings of `portfolio` to `target_weights`, which sum to 10,000 basis points.
    Rebalance { version: u16, portfolio: Address, target_weights: Vec<TargetWeight> },
    /// The bot's own instructions. Any entry in `lookup_tables` selects a version 0 message.
    Instructions { instructions: Vec<Instruction>, lookup_tables: Vec<Address> },
    /// A call of a registered `Strategy`. Addresses belong in `addresses` rather than in
    /// `parameters`, because links between executors compress recurring addresses.
    Custom { strategy: String, version: u16, addresses: Vec<Address>, parameters: Bytes },
}

/// The share of a portfolio's value that one asset should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TargetWeight {
    pub mint: Address,
    pub weight_bps: u16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    /// Defaults to the strategy's limit.
    pub compute_unit_limit: Option<u32>,
    /// Micro-lamports per compute unit. Defaults to the fee estimate of the pinned slot.
    pub compute_unit_price: Option<u64>,
    /// Defaults to the signer that a bot's own instructions name, or else to the default fee payer of the pinned slot.
    pub fee_payer: Option<Address>,
    /// The transaction expires this many slots after its pin. Defaults to the cluster's value, which is the maximum.
    pub lifetime_slots: Option<u32>,
    /// `Some(1)` selects the version 1 format. The default is legacy, or version 0 with lookup tables.
    pub transaction_version: Option<u32>,
}

impl TransactionOptions {
    pub fn is_version_1(&self) -> bool {
        self.transaction_version == Some(1)
    }
}
