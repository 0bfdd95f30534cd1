//! The `[limits]` table of the configuration.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use serde_with::{DisplayFromStr, serde_as};
use solana_address::Address;

use crate::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM};
use crate::programs::{MEMO_PROGRAM, SIGNATURE_PROGRAMS, SYSTEM_PROGRAM};

const DEFAULT_PERIOD_S: u64 = 24 * 60 * 60;
const CONTROL_INSTRUCTIONS_KEY: &str = "allowed_control_instructions";

/// The first bytes of an instruction's data, which name the instruction. Its text form is hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataPrefix(pub Vec<u8>);

/// The named instructions of each program.
pub type InstructionPrefixes = BTreeMap<Address, Vec<DataPrefix>>;

/// They decide whether an executor signs, and change the bytes only where `max_fee_lamports` bounds a market price.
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
    /// The kinds of built-in actions and the names of custom strategies that may run. `None` allows all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allowed_actions: Option<Vec<String>>,
    /// The addresses, beside the cluster's own, that System and Token instructions may pay. `None` allows all.
    #[serde_as(as = "Option<Vec<Base58>>")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub allowed_recipients: Option<Vec<Address>>,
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

/// Some keys of [`Limits`]. Each value replaces the cluster's for one token's requests, and a program or a mint has a
/// value of its own. The caps per period apply in addition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Map<String, Value>")]
pub struct TokenLimits(Value);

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
            allowed_actions: None,
            allowed_recipients: None,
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

impl TryFrom<Map<String, Value>> for TokenLimits {
    type Error = serde_json::Error;

    fn try_from(table: Map<String, Value>) -> Result<Self, Self::Error> {
        if let Some(key) = ["period_s", "token"].into_iter().find(|key| table.contains_key(*key)) {
            return Err(Self::Error::custom(format_args!("unknown field `{key}`: only [limits] has it")));
        }
        let table = Value::Object(table);
        Limits::deserialize(&table)?;
        Ok(Self(table))
    }
}

impl TokenLimits {
    pub(super) fn apply_to(&self, limits: &Limits) -> Limits {
        let mut merged = serde_json::to_value(limits).expect("limits are JSON");
        replace_values(&mut merged, &self.0);
        // An entry of the other tables restricts, and is inherited. One of this table permits.
        if let Some(table) = self.0.get(CONTROL_INSTRUCTIONS_KEY) {
            merged[CONTROL_INSTRUCTIONS_KEY] = table.clone();
        }
        Limits::deserialize(merged).expect("both tables are valid limits")
    }
}

fn replace_values(target: &mut Value, source: &Value) {
    match source.as_object().filter(|_| target.is_object()) {
        Some(table) => table.iter().for_each(|(key, value)| replace_values(&mut target[key], value)),
        None => *target = source.clone(),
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
