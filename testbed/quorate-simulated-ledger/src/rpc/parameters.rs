//! Positional parameters, and the options object that follows them.

use quorate_types::Slot;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::error::{self, RpcError};
use crate::ledger::LedgerView;

pub struct Parameters(Vec<Value>);

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Commitment {
    Processed,
    Confirmed,
    Finalized,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Encoding {
    /// Base58 as a bare string.
    Binary,
    Base58,
    Base64,
    #[serde(rename = "base64+zstd")]
    Base64Zstd,
    Json,
    JsonParsed,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum TransactionDetails {
    #[default]
    Full,
    Accounts,
    Signatures,
    None,
}

#[derive(Clone, Copy, Deserialize)]
pub struct DataSlice {
    pub offset: usize,
    pub length: usize,
}

/// The options of all methods. As on Solana, a method ignores the keys that it does not use.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Options {
    pub commitment: Option<Commitment>,
    pub min_context_slot: Option<Slot>,
    pub encoding: Option<Encoding>,
    pub data_slice: Option<DataSlice>,
    pub skip_preflight: Option<bool>,
    pub search_transaction_history: Option<bool>,
    pub max_supported_transaction_version: Option<u8>,
    pub transaction_details: Option<TransactionDetails>,
    pub rewards: Option<bool>,
    pub before: Option<String>,
    pub until: Option<String>,
    pub limit: Option<usize>,
}

impl Parameters {
    pub fn new(parameters: &Value) -> Result<Self, RpcError> {
        match parameters {
            Value::Null => Ok(Self(Vec::new())),
            Value::Array(values) => Ok(Self(values.clone())),
            _ => Err(RpcError::from_invalid_parameter("params must be an array")),
        }
    }

    pub fn parse_value<T: DeserializeOwned>(&self, index: usize, name: &str) -> Result<T, RpcError> {
        T::deserialize(self.0.get(index).unwrap_or(&Value::Null))
            .map_err(|error| RpcError::from_invalid_parameter(format_args!("{name}: {error}")))
    }

    /// Parses the first parameter as a list of at most `max_count` base58 values.
    pub fn parse_base58_list<const N: usize>(&self, name: &str, max_count: usize) -> Result<Vec<[u8; N]>, RpcError> {
        let texts: Vec<String> = self.parse_value(0, name)?;
        if texts.len() > max_count {
            return Err(RpcError::new(error::INVALID_PARAMETERS, format!("Too many inputs provided; max {max_count}")));
        }
        texts.iter().map(|text| decode_base58(name, text)).collect()
    }

    /// Parses the first parameter as one base58 value.
    pub fn parse_base58<const N: usize>(&self, name: &str) -> Result<[u8; N], RpcError> {
        decode_base58(name, &self.parse_value::<String>(0, name)?)
    }

    /// Parses the options at `index`. In their older form they are only the name of an encoding.
    pub fn parse_options(&self, index: usize) -> Result<Options, RpcError> {
        if self.0.get(index).is_some_and(Value::is_string) {
            return Ok(Options { encoding: self.parse_value(index, "encoding")?, ..Options::default() });
        }
        Ok(self.parse_value::<Option<Options>>(index, "options")?.unwrap_or_default())
    }
}

impl Options {
    /// Returns the height of the newest block with the commitment. As on Solana, the default is `finalized`.
    pub fn get_context_slot(&self, view: &LedgerView) -> Result<Slot, RpcError> {
        let height = match self.commitment {
            None | Some(Commitment::Finalized) => view.genesis.chain.get_final_height(view.history.get_newest_slot()),
            Some(_) => view.history.get_newest_slot(),
        };
        let slot = view.genesis.chain.to_solana_slot(height);
        if self.min_context_slot.is_some_and(|min_slot| slot < min_slot) {
            let error = RpcError::new(error::MIN_CONTEXT_SLOT_NOT_REACHED, "Minimum context slot has not been reached");
            return Err(error.with_data(json!({"contextSlot": slot})));
        }
        Ok(height)
    }

    /// As [`Options::get_context_slot`], for the methods that reject the `processed` commitment.
    pub fn get_history_slot(&self, view: &LedgerView) -> Result<Slot, RpcError> {
        if self.commitment == Some(Commitment::Processed) {
            return Err(RpcError::new(
                error::INVALID_PARAMETERS,
                "Method does not support commitment below `confirmed`",
            ));
        }
        self.get_context_slot(view)
    }
}

pub fn decode_base58<const N: usize>(name: &str, text: &str) -> Result<[u8; N], RpcError> {
    let mut bytes = [0; N];
    match bs58::decode(text).onto(&mut bytes) {
        Ok(length) if length == N => Ok(bytes),
        _ => Err(RpcError::from_invalid_parameter(format_args!("{name}={text:.100} is not {N} bytes of base58"))),
    }
}

pub fn format_base58(bytes: impl AsRef<[u8]>) -> String {
    bs58::encode(bytes).into_string()
}

pub fn format_with_context(view: &LedgerView, height: Slot, value: Value) -> String {
    let slot = view.genesis.chain.to_solana_slot(height);
    json!({"context": {"slot": slot}, "value": value}).to_string()
}
