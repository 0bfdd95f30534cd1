//! The JSON form of a trigger: the body of `POST /v1/intents`.

use std::fmt;
use std::marker::PhantomData;

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD as BASE64;
use quorate_types::{
    AccountMeta, Action, Address, DEFAULT_STRATEGY_VERSION, Instruction, TargetWeight, TransactionOptions,
};
use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeOwned, Error as _, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use crate::error::{ApiError, ErrorCode};
use crate::intent::{Intent, parse_priority};
use crate::limits::DEFAULT_WINDOW_MS;

const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct IntentJson {
    intent_id: String,
    action: Object<ActionJson>,
    triggered_at_ms: Option<u64>,
    window_ms: Option<u32>,
    pinned_slot: Option<u64>,
    compute_unit_limit: Option<u32>,
    lifetime_slots: Option<u32>,
    transaction_version: Option<u32>,
    compute_unit_price: Option<u64>,
    fee_payer: Option<Base58>,
    dry_run: Option<bool>,
    label: Option<String>,
    min_solana_slot: Option<u64>,
    priority: Option<String>,
}

/// The keys of all kinds. Serde's tagged enums buffer their input, which loses the path of an error.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ActionJson {
    kind: String,
    version: Option<u16>,
    position: Option<Base58>,
    portfolio: Option<Base58>,
    target_weights: Option<Vec<Object<TargetWeightJson>>>,
    instructions: Option<Vec<Object<InstructionJson>>>,
    lookup_tables: Option<Vec<Base58>>,
    strategy: Option<String>,
    addresses: Option<Vec<Base58>>,
    parameters: Option<Base64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TargetWeightJson {
    mint: Base58,
    weight_bps: u16,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InstructionJson {
    program_id: Base58,
    accounts: Vec<Object<AccountMetaJson>>,
    data: Base64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccountMetaJson {
    pubkey: Base58,
    is_signer: bool,
    is_writable: bool,
}

/// A `T` that must be a JSON object. A derived struct also accepts an array, whose values it assigns by position.
struct Object<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct ObjectVisitor<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
            type Value = T;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an object")
            }

            fn visit_map<Map: MapAccess<'de>>(self, map: Map) -> Result<T, Map::Error> {
                T::deserialize(MapAccessDeserializer::new(map))
            }
        }

        deserializer.deserialize_map(ObjectVisitor(PhantomData)).map(Self)
    }
}

struct Base58(Address);

impl<'de> Deserialize<'de> for Base58 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map(Self).map_err(|_| D::Error::custom(format_args!("expected 32 bytes in base58, got {text:?}")))
    }
}

struct Base64(Vec<u8>);

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        BASE64.decode(&text).map(Self).map_err(|_| D::Error::custom(format_args!("expected base64, got {text:?}")))
    }
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    let bytes = bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes);
    // Tracking the path allocates for every key, so only a failed parse is repeated with it.
    serde_json::from_slice(bytes).map(|Object(value)| value).map_err(|error| {
        match serde_path_to_error::deserialize::<_, Object<T>>(&mut serde_json::Deserializer::from_slice(bytes)) {
            Err(error_with_path) => ErrorCode::MalformedRequest.with_message(error_with_path),
            Ok(_) => ErrorCode::MalformedRequest.with_message(error),
        }
    })
}

/// Parses the body of `POST /v1/intents`.
pub fn parse_intent_json(bytes: &[u8]) -> Result<Intent, ApiError> {
    let json: IntentJson = parse_json(bytes)?;
    Ok(Intent {
        intent_id: json.intent_id,
        action: json.action.0.into_action()?,
        options: TransactionOptions {
            compute_unit_limit: json.compute_unit_limit,
            lifetime_slots: json.lifetime_slots,
            transaction_version: json.transaction_version,
            compute_unit_price: json.compute_unit_price,
            fee_payer: json.fee_payer.map(|address| address.0),
        },
        triggered_at_ms: json.triggered_at_ms,
        window_ms: json.window_ms.unwrap_or(DEFAULT_WINDOW_MS),
        pinned_slot: json.pinned_slot,
        is_dry_run: json.dry_run.unwrap_or(false),
        label: json.label,
        min_solana_slot: json.min_solana_slot,
        priority: json.priority.as_deref().map(parse_priority).transpose()?,
    })
}

/// Parses the `action` object of that body.
pub fn parse_action_json(bytes: &[u8]) -> Result<Action, ApiError> {
    parse_json::<ActionJson>(bytes)?.into_action()
}

/// Parses one instruction as an aggregator's API returns it: `programId`, `accounts` with `pubkey`, `isSigner` and
/// `isWritable`, and `data` in base64.
pub fn parse_instruction_json(bytes: &[u8]) -> Result<Instruction, ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, rename_all = "camelCase")]
    struct AggregatorInstruction {
        program_id: Base58,
        accounts: Vec<Object<AggregatorAccount>>,
        data: Base64,
    }

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, rename_all = "camelCase")]
    struct AggregatorAccount {
        pubkey: Base58,
        is_signer: bool,
        is_writable: bool,
    }

    let AggregatorInstruction { program_id, accounts, data } = parse_json(bytes)?;
    let accounts = accounts.into_iter().map(|Object(AggregatorAccount { pubkey, is_signer, is_writable })| {
        AccountMeta { pubkey: pubkey.0, is_signer, is_writable }
    });
    Ok(Instruction { program_id: program_id.0, accounts: accounts.collect(), data: data.0 })
}

impl ActionJson {
    fn into_action(mut self) -> Result<Action, ApiError> {
        let kind = self.kind.as_str();
        let report_missing = |key: &str| {
            ErrorCode::MalformedRequest.with_message(format_args!("action: kind {kind:?} needs the key `{key}`"))
        };
        let mut take_version = || self.version.take().unwrap_or(DEFAULT_STRATEGY_VERSION);
        let to_addresses = |list: Option<Vec<Base58>>| list.into_iter().flatten().map(|address| address.0).collect();
        let action = match kind {
            "liquidation" => Action::Liquidation {
                version: take_version(),
                position: self.position.take().ok_or_else(|| report_missing("position"))?.0,
            },
            "rebalance" => Action::Rebalance {
                version: take_version(),
                portfolio: self.portfolio.take().ok_or_else(|| report_missing("portfolio"))?.0,
                target_weights: (self.target_weights.take().ok_or_else(|| report_missing("target_weights"))?.iter())
                    .map(|Object(weight)| TargetWeight { mint: weight.mint.0, weight_bps: weight.weight_bps })
                    .collect(),
            },
            "instructions" => Action::Instructions {
                instructions: (self.instructions.take().ok_or_else(|| report_missing("instructions"))?.into_iter())
                    .map(|Object(instruction)| instruction.into_instruction())
                    .collect(),
                lookup_tables: to_addresses(self.lookup_tables.take()),
            },
            "custom" => Action::Custom {
                strategy: self.strategy.take().ok_or_else(|| report_missing("strategy"))?,
                version: take_version(),
                addresses: to_addresses(self.addresses.take()),
                parameters: self.parameters.take().map(|bytes| bytes.0.into()).unwrap_or_default(),
            },
            _ => {
                let expected = "\"liquidation\", \"rebalance\", \"instructions\" or \"custom\"";
                return Err(ApiError::from_field("action.kind", format_args!("{kind:?}"), expected));
            }
        };
        match self.find_unused_key() {
            None => Ok(action),
            Some(key) => {
                Err(ErrorCode::MalformedRequest.with_message(format_args!("action: kind {kind:?} has no key `{key}`")))
            }
        }
    }

    fn find_unused_key(&self) -> Option<&'static str> {
        let keys = [
            ("version", self.version.is_some()),
            ("position", self.position.is_some()),
            ("portfolio", self.portfolio.is_some()),
            ("target_weights", self.target_weights.is_some()),
            ("instructions", self.instructions.is_some()),
            ("lookup_tables", self.lookup_tables.is_some()),
            ("strategy", self.strategy.is_some()),
            ("addresses", self.addresses.is_some()),
            ("parameters", self.parameters.is_some()),
        ];
        keys.into_iter().find_map(|(key, is_present)| is_present.then_some(key))
    }
}

impl InstructionJson {
    fn into_instruction(self) -> Instruction {
        let accounts = self.accounts.into_iter().map(|Object(AccountMetaJson { pubkey, is_signer, is_writable })| {
            AccountMeta { pubkey: pubkey.0, is_signer, is_writable }
        });
        Instruction { program_id: self.program_id.0, accounts: accounts.collect(), data: self.data.0 }
    }
}

/// Reverses [`parse_intent_json`].
pub fn format_intent_json(intent: &Intent) -> Value {
    let mut json = json!({
        "intent_id": intent.intent_id,
        "action": format_action(&intent.action),
        "triggered_at_ms": intent.triggered_at_ms,
        "window_ms": intent.window_ms,
        "pinned_slot": intent.pinned_slot,
        "compute_unit_limit": intent.options.compute_unit_limit,
        "lifetime_slots": intent.options.lifetime_slots,
        "transaction_version": intent.options.transaction_version,
        "compute_unit_price": intent.options.compute_unit_price,
        "fee_payer": intent.options.fee_payer.map(|address| address.to_string()),
        "label": intent.label,
        "min_solana_slot": intent.min_solana_slot,
        "priority": intent.priority,
        "dry_run": intent.is_dry_run.then_some(true),
    });
    json.as_object_mut().expect("the literal is an object").retain(|_, value| !value.is_null());
    json
}

fn format_action(action: &Action) -> Value {
    let format_addresses = |addresses: &[Address]| addresses.iter().map(Address::to_string).collect::<Value>();
    match action {
        Action::Liquidation { version, position } => {
            json!({"kind": "liquidation", "version": version, "position": position.to_string()})
        }
        Action::Rebalance { version, portfolio, target_weights } => json!({
            "kind": "rebalance",
            "version": version,
            "portfolio": portfolio.to_string(),
            "target_weights": target_weights
                .iter()
                .map(|weight| json!({"mint": weight.mint.to_string(), "weight_bps": weight.weight_bps}))
                .collect::<Value>(),
        }),
        Action::Instructions { instructions, lookup_tables } => json!({
            "kind": "instructions",
            "instructions": instructions.iter().map(format_instruction).collect::<Value>(),
            "lookup_tables": format_addresses(lookup_tables),
        }),
        Action::Custom { strategy, version, addresses, parameters } => json!({
            "kind": "custom",
            "strategy": strategy,
            "version": version,
            "addresses": format_addresses(addresses),
            "parameters": BASE64.encode(parameters),
        }),
    }
}

fn format_instruction(Instruction { program_id, accounts, data }: &Instruction) -> Value {
    let accounts = accounts.iter().map(|AccountMeta { pubkey, is_signer, is_writable }| {
        json!({"pubkey": pubkey.to_string(), "is_signer": is_signer, "is_writable": is_writable})
    });
    json!({"program_id": program_id.to_string(), "accounts": accounts.collect::<Value>(), "data": BASE64.encode(data)})
}
