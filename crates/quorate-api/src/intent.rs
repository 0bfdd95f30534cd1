//! A trigger, and its Protobuf form.

use bytes::Bytes;
use prost::Message;
use quorate_types::Slot;
use quorate_types::{
    AccountMeta, Action, Address, DEFAULT_STRATEGY_VERSION, Instruction, Priority, TargetWeight, TransactionOptions,
};

use crate::error::{ApiError, ErrorCode};
use crate::limits::{DEFAULT_WINDOW_MS, MAX_INTENT_BYTES};
use crate::proto;

/// One trigger, as a bot describes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Intent {
    /// 1 to 128 bytes. The form `@SLOT:KEY` is a slot-bound id.
    pub intent_id: String,
    pub action: Action,
    pub options: TransactionOptions,
    /// Unix time. `None` is the present.
    pub triggered_at_ms: Option<u64>,
    /// Nothing is sent to the ledger after `triggered_at_ms + window_ms`.
    pub window_ms: u32,
    /// `None` is the slot of a slot-bound id, or else the newest slot that the fastest quorum holds.
    pub pinned_slot: Option<Slot>,
    /// Executors vote and never send. A dry run does not consume `intent_id`.
    pub is_dry_run: bool,
    /// Up to 64 bytes of text that the outcome keeps. An empty label is none.
    pub label: Option<String>,
    /// The pin is a block at or after this Solana slot. It excludes a named pin.
    pub min_solana_slot: Option<Slot>,
    /// At most the token's `max_priority`. `None` is [`Priority::Normal`], or a lower `max_priority`.
    pub priority: Option<Priority>,
}

impl Intent {
    pub fn new(intent_id: impl Into<String>, action: Action) -> Self {
        Self {
            intent_id: intent_id.into(),
            action,
            options: TransactionOptions::default(),
            triggered_at_ms: None,
            window_ms: DEFAULT_WINDOW_MS,
            pinned_slot: None,
            is_dry_run: false,
            label: None,
            min_solana_slot: None,
            priority: None,
        }
    }

    /// Decodes a `quorate.v1.Intent`.
    pub fn decode(bytes: Bytes) -> Result<Self, ApiError> {
        check_intent_size(bytes.len())?;
        proto::Intent::decode(bytes).map_err(|error| ErrorCode::MalformedRequest.with_message(error))?.try_into()
    }

    pub fn to_proto(&self) -> proto::Intent {
        proto::Intent {
            intent_id: self.intent_id.clone(),
            triggered_at_ms: self.triggered_at_ms,
            window_ms: (self.window_ms != DEFAULT_WINDOW_MS).then_some(self.window_ms),
            pinned_slot: self.pinned_slot,
            action: Some(encode_action(&self.action)),
            compute_unit_limit: self.options.compute_unit_limit,
            compute_unit_price: self.options.compute_unit_price,
            fee_payer: self.options.fee_payer.as_ref().map(encode_address),
            dry_run: self.is_dry_run,
            label: self.label.clone(),
            min_solana_slot: self.min_solana_slot,
            priority: self.priority.map(|priority| priority.to_name().to_owned()),
        }
    }
}

/// The fields of `quorate.v1.Intent` that an executor reads before it knows whether it needs a backup.
#[derive(Clone, PartialEq, prost::Message)]
pub struct IntentHeader {
    #[prost(string, tag = "1")]
    pub intent_id: String,
    #[prost(uint64, optional, tag = "2")]
    triggered_at_ms: Option<u64>,
    #[prost(uint32, optional, tag = "3")]
    window_ms: Option<u32>,
    #[prost(string, optional, tag = "15")]
    priority: Option<String>,
}

impl IntentHeader {
    pub fn from_encoded_intent(bytes: &[u8]) -> Result<Self, ApiError> {
        check_intent_size(bytes.len())?;
        Self::decode(bytes).map_err(|error| ErrorCode::MalformedRequest.with_message(error))
    }

    pub fn parse_priority(&self) -> Result<Option<Priority>, ApiError> {
        self.priority.as_deref().map(parse_priority).transpose()
    }

    pub fn find_deadline_ms(&self) -> Option<u64> {
        Some(self.triggered_at_ms?.saturating_add(self.window_ms.unwrap_or(DEFAULT_WINDOW_MS).into()))
    }
}

pub(crate) fn parse_priority(name: &str) -> Result<Priority, ApiError> {
    name.parse().map_err(|message| ErrorCode::InvalidField.with_message(format_args!("priority: {message}")))
}

/// Checks the length of an encoded `quorate.v1.Intent`.
pub fn check_intent_size(byte_count: usize) -> Result<(), ApiError> {
    if byte_count > MAX_INTENT_BYTES {
        let message = format_args!("intent: expected at most {MAX_INTENT_BYTES} bytes, got {byte_count}");
        return Err(ErrorCode::RequestTooLarge.with_message(message));
    }
    Ok(())
}

impl TryFrom<proto::Intent> for Intent {
    type Error = ApiError;

    fn try_from(intent: proto::Intent) -> Result<Self, ApiError> {
        let action = intent.action.ok_or_else(|| ErrorCode::MalformedRequest.with_message("missing field `action`"))?;
        Ok(Self {
            intent_id: intent.intent_id,
            action: decode_action(action)?,
            options: TransactionOptions {
                compute_unit_limit: intent.compute_unit_limit,
                compute_unit_price: intent.compute_unit_price,
                fee_payer: intent.fee_payer.map(|bytes| decode_address("fee_payer", &bytes)).transpose()?,
            },
            triggered_at_ms: intent.triggered_at_ms,
            window_ms: intent.window_ms.unwrap_or(DEFAULT_WINDOW_MS),
            pinned_slot: intent.pinned_slot,
            is_dry_run: intent.dry_run,
            label: intent.label,
            min_solana_slot: intent.min_solana_slot,
            priority: intent.priority.as_deref().map(parse_priority).transpose()?,
        })
    }
}

fn encode_address(address: &Address) -> Bytes {
    Bytes::copy_from_slice(address.as_ref())
}

fn encode_action(action: &Action) -> proto::intent::Action {
    use proto::intent::Action as Encoded;
    match action {
        Action::Liquidation { version, position } => Encoded::Liquidation(proto::Liquidation {
            position: encode_address(position),
            version: Some((*version).into()),
        }),
        Action::Rebalance { version, portfolio, target_weights } => Encoded::Rebalance(proto::Rebalance {
            portfolio: encode_address(portfolio),
            target_weights: target_weights
                .iter()
                .map(|weight| proto::TargetWeight {
                    mint: encode_address(&weight.mint),
                    weight_bps: weight.weight_bps.into(),
                })
                .collect(),
            version: Some((*version).into()),
        }),
        Action::Instructions { instructions, lookup_tables } => Encoded::Instructions(proto::Instructions {
            instructions: instructions.iter().map(encode_instruction).collect(),
            lookup_tables: lookup_tables.iter().map(encode_address).collect(),
        }),
        Action::Custom { strategy, version, addresses, parameters } => Encoded::Custom(proto::Custom {
            strategy: strategy.clone(),
            version: Some((*version).into()),
            addresses: addresses.iter().map(encode_address).collect(),
            parameters: parameters.clone(),
        }),
    }
}

fn encode_instruction(instruction: &Instruction) -> proto::Instruction {
    let accounts = instruction.accounts.iter().map(|account| proto::AccountMeta {
        pubkey: encode_address(&account.pubkey),
        is_signer: account.is_signer,
        is_writable: account.is_writable,
    });
    proto::Instruction {
        program_id: encode_address(&instruction.program_id),
        accounts: accounts.collect(),
        data: Bytes::copy_from_slice(&instruction.data),
    }
}

fn decode_address(field: &str, bytes: &[u8]) -> Result<Address, ApiError> {
    Address::try_from(bytes).map_err(|_| ApiError::from_field(field, format_args!("{} bytes", bytes.len()), "32 bytes"))
}

fn decode_addresses(field: &str, addresses: &[Bytes]) -> Result<Vec<Address>, ApiError> {
    addresses.iter().map(|bytes| decode_address(field, bytes)).collect()
}

fn decode_u16(field: &str, value: u32) -> Result<u16, ApiError> {
    value.try_into().map_err(|_| ApiError::from_field(field, value, "at most 65535"))
}

fn decode_version(version: Option<u32>) -> Result<u16, ApiError> {
    version.map_or(Ok(DEFAULT_STRATEGY_VERSION), |version| decode_u16("action.version", version))
}

fn decode_action(action: proto::intent::Action) -> Result<Action, ApiError> {
    use proto::intent::Action as Encoded;
    Ok(match action {
        Encoded::Liquidation(action) => Action::Liquidation {
            version: decode_version(action.version)?,
            position: decode_address("action.position", &action.position)?,
        },
        Encoded::Rebalance(action) => Action::Rebalance {
            version: decode_version(action.version)?,
            portfolio: decode_address("action.portfolio", &action.portfolio)?,
            target_weights: action.target_weights.iter().map(decode_weight).collect::<Result<_, _>>()?,
        },
        Encoded::Instructions(action) => Action::Instructions {
            instructions: action.instructions.iter().map(decode_instruction).collect::<Result<_, _>>()?,
            lookup_tables: decode_addresses("action.lookup_tables", &action.lookup_tables)?,
        },
        Encoded::Custom(action) => Action::Custom {
            strategy: action.strategy,
            version: decode_version(action.version)?,
            addresses: decode_addresses("action.addresses", &action.addresses)?,
            parameters: action.parameters,
        },
    })
}

fn decode_weight(weight: &proto::TargetWeight) -> Result<TargetWeight, ApiError> {
    Ok(TargetWeight {
        mint: decode_address("action.target_weights.mint", &weight.mint)?,
        weight_bps: decode_u16("action.target_weights.weight_bps", weight.weight_bps)?,
    })
}

fn decode_instruction(instruction: &proto::Instruction) -> Result<Instruction, ApiError> {
    let mut accounts = Vec::with_capacity(instruction.accounts.len());
    for proto::AccountMeta { pubkey, is_signer, is_writable } in &instruction.accounts {
        let pubkey = decode_address("action.instructions.accounts.pubkey", pubkey)?;
        accounts.push(AccountMeta { pubkey, is_signer: *is_signer, is_writable: *is_writable });
    }
    let program_id = decode_address("action.instructions.program_id", &instruction.program_id)?;
    Ok(Instruction { program_id, accounts, data: instruction.data.to_vec() })
}
