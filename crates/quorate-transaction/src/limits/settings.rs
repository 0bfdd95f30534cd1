//! The `[limits]` table of the configuration.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use solana_address::Address;

use crate::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM};
use crate::programs::{MEMO_PROGRAM, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM};

const DEFAULT_PERIOD_S: u64 = 24 * 60 * 60;

/// The first bytes of an instruction's data, which name the instruction. Its text form is hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataPrefix(pub Vec<u8>);

/// The named instructions of each program.
pub type InstructionPrefixes = BTreeMap<Address, Vec<DataPrefix>>;

/// They decide whether an executor signs, and never change the bytes.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The programs that an action's instructions may call.
    #[serde_as(as = "Vec<Base58>")]
    pub allowed_programs: Vec<Address>,
    /// The authority keys that may sign. `None` allows all.
    #[serde_as(as = "Option<Vec<Base58>>")]
    pub allowed_authorities: Option<Vec<Address>>,
    /// The maximum of one transaction's signature fees plus priority fee.
    pub max_fee_lamports: u64,
    /// The maximum sum of one transaction's transfers of lamports.
    pub max_transfer_lamports: u64,
    /// The length of the period of all caps. Periods start at multiples of it in Unix time.
    #[serde(skip_serializing_if = "is_default_period")]
    pub period_s: u64,
    pub max_fee_lamports_per_period: Option<u64>,
    pub max_transfer_lamports_per_period: Option<u64>,
    /// Of a program with an entry, only these instructions may be called.
    #[serde_as(as = "BTreeMap<Base58, Vec<DisplayFromStr>>")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed_instructions: InstructionPrefixes,
    /// The instructions that may be called although they can hand over the control of an account.
    #[serde_as(as = "BTreeMap<Base58, Vec<DisplayFromStr>>")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed_control_instructions: InstructionPrefixes,
    /// By the address of a mint. With any entry, a Token instruction that moves an amount must name its mint.
    #[serde_as(as = "BTreeMap<Base58, _>")]
    #[serde(rename = "mint", skip_serializing_if = "BTreeMap::is_empty")]
    pub mints: BTreeMap<Address, MintLimits>,
    /// By the name of an API token.
    #[serde(rename = "token", skip_serializing_if = "BTreeMap::is_empty")]
    pub tokens: BTreeMap<String, TokenLimits>,
}

/// A value replaces that of [`Limits`] for one token's requests. The caps per period apply in addition.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TokenLimits {
    #[serde_as(as = "Option<Vec<Base58>>")]
    pub allowed_programs: Option<Vec<Address>>,
    #[serde_as(as = "Option<Vec<Base58>>")]
    pub allowed_authorities: Option<Vec<Address>>,
    pub max_fee_lamports: Option<u64>,
    pub max_transfer_lamports: Option<u64>,
    pub max_fee_lamports_per_period: Option<u64>,
    pub max_transfer_lamports_per_period: Option<u64>,
    /// An entry replaces the cluster's entry of the same program only.
    #[serde_as(as = "BTreeMap<Base58, Vec<DisplayFromStr>>")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed_instructions: InstructionPrefixes,
    #[serde_as(as = "BTreeMap<Base58, Vec<DisplayFromStr>>")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub allowed_control_instructions: InstructionPrefixes,
    #[serde_as(as = "BTreeMap<Base58, _>")]
    #[serde(rename = "mint", skip_serializing_if = "BTreeMap::is_empty")]
    pub mints: BTreeMap<Address, MintLimits>,
}

/// They bound the base units of one mint that instructions transfer, approve, burn or mint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MintLimits {
    /// The maximum sum in one transaction.
    pub max_amount: Option<u64>,
    pub max_amount_per_period: Option<u64>,
}

impl Default for Limits {
    /// Allows the built-in strategies, memos, signature precompiles, a fee of 0.001 SOL and transfers of 1 SOL.
    fn default() -> Self {
        let programs = [LENDING_PROGRAM, EXCHANGE_PROGRAM, SYSTEM_PROGRAM, MEMO_PROGRAM];
        Self {
            allowed_programs: programs.into_iter().chain(SIGNATURE_PROGRAMS).collect(),
            allowed_authorities: None,
            max_fee_lamports: 1_000_000,
            max_transfer_lamports: 1_000_000_000,
            period_s: DEFAULT_PERIOD_S,
            max_fee_lamports_per_period: None,
            max_transfer_lamports_per_period: None,
            allowed_instructions: BTreeMap::new(),
            allowed_control_instructions: BTreeMap::new(),
            mints: BTreeMap::new(),
            tokens: BTreeMap::new(),
        }
    }
}

fn is_default_period(period_s: &u64) -> bool {
    *period_s == DEFAULT_PERIOD_S
}

impl TokenLimits {
    pub(super) fn apply_to(self, mut limits: Limits) -> Limits {
        limits.allowed_instructions.extend(self.allowed_instructions);
        limits.allowed_control_instructions.extend(self.allowed_control_instructions);
        for (mint, own) in self.mints {
            let mint_limits = limits.mints.entry(mint).or_default();
            mint_limits.max_amount = own.max_amount.or(mint_limits.max_amount);
        }
        Limits {
            allowed_programs: self.allowed_programs.unwrap_or(limits.allowed_programs),
            allowed_authorities: self.allowed_authorities.or(limits.allowed_authorities),
            max_fee_lamports: self.max_fee_lamports.unwrap_or(limits.max_fee_lamports),
            max_transfer_lamports: self.max_transfer_lamports.unwrap_or(limits.max_transfer_lamports),
            ..limits
        }
    }
}

serde_with::serde_conv!(Base58, Address, Address::to_string, |text: String| {
    text.parse::<Address>().map_err(|_| format!("{text:?} is not a base58 address"))
});

impl FromStr for DataPrefix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let bytes = hex::decode(text).ok().filter(|bytes| !bytes.is_empty());
        bytes
            .map(Self)
            .ok_or_else(|| format!("{text:?} is not the start of an instruction's data in hex, such as \"0c\""))
    }
}

impl fmt::Display for DataPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0))
    }
}
