//! The Protobuf form of a trigger: `quorate.v1.Intent`, whose field numbers are in `proto/quorate/v1/intent.proto`.
//!
//! The generated message costs an allocation or a reference count for each address, so the SDK and the gateway do not
//! use it. `tests/formats.rs` compares the two.

use bytes::Bytes;
use prost::Message;
use quorate_types::{
    AccountMeta, Action, Address, DEFAULT_STRATEGY_VERSION, Instruction, Priority, TargetWeight, TransactionOptions,
};

use crate::error::{ApiError, ErrorCode};
use crate::intent::{Intent, parse_priority};
use crate::limits::{DEFAULT_WINDOW_MS, MAX_INTENT_BYTES};
use crate::proto;
use crate::protobuf::{FieldWriter, read_fields};

const INTENT_ID: u32 = 1;
const TRIGGERED_AT_MS: u32 = 2;
const WINDOW_MS: u32 = 3;
const PINNED_SLOT: u32 = 4;
const LIQUIDATION: u32 = 5;
const REBALANCE: u32 = 6;
const INSTRUCTIONS: u32 = 7;
const CUSTOM: u32 = 8;
const COMPUTE_UNIT_LIMIT: u32 = 9;
const COMPUTE_UNIT_PRICE: u32 = 10;
const FEE_PAYER: u32 = 11;
const DRY_RUN: u32 = 12;
const LABEL: u32 = 13;
const MIN_SOLANA_SLOT: u32 = 14;
const PRIORITY: u32 = 15;
const LIFETIME_SLOTS: u32 = 16;
const TRANSACTION_VERSION: u32 = 17;
/// The least that an element of `accounts` or `target_weights` takes.
const MIN_ELEMENT_BYTES: usize = 36;

/// Checks the length of an encoded `quorate.v1.Intent`.
pub fn check_intent_size(byte_count: usize) -> Result<(), ApiError> {
    if byte_count > MAX_INTENT_BYTES {
        let message = format_args!("intent: expected at most {MAX_INTENT_BYTES} bytes, got {byte_count}");
        return Err(ErrorCode::RequestTooLarge.with_message(message));
    }
    Ok(())
}

/// The fields that an executor reads before it knows whether it needs a backup.
pub struct IntentHeader<'a> {
    pub intent_id: &'a str,
    pub priority: Option<Priority>,
    /// `None` without a `triggered_at_ms`.
    pub deadline_ms: Option<u64>,
}

impl<'a> IntentHeader<'a> {
    pub fn from_encoded_intent(bytes: &'a [u8]) -> Result<Self, ApiError> {
        check_intent_size(bytes.len())?;
        let (mut intent_id, mut triggered_at_ms, mut window_ms, mut priority) = ("", None, DEFAULT_WINDOW_MS, None);
        read_fields(bytes, |field| {
            match field.number {
                INTENT_ID => intent_id = field.to_str()?,
                TRIGGERED_AT_MS => triggered_at_ms = Some(field.to_u64()?),
                WINDOW_MS => window_ms = field.to_u32()?,
                PRIORITY => priority = Some(field.to_str()?),
                _ => {}
            }
            Ok(())
        })?;
        let deadline_ms = triggered_at_ms.map(|time_ms| time_ms.saturating_add(window_ms.into()));
        Ok(Self { intent_id, priority: priority.map(parse_priority).transpose()?, deadline_ms })
    }
}

impl Intent {
    /// Decodes a `quorate.v1.Intent`.
    pub fn decode(bytes: Bytes) -> Result<Self, ApiError> {
        check_intent_size(bytes.len())?;
        decode_intent(&bytes)
    }

    /// Appends the `quorate.v1.Intent` to `output`, with `triggered_at_ms` instead of the intent's own.
    pub fn encode_with_time(&self, triggered_at_ms: Option<u64>, output: &mut Vec<u8>) {
        let mut writer = FieldWriter(output);
        writer.write_bytes(INTENT_ID, omit_empty(self.intent_id.as_bytes()));
        writer.write_varint(TRIGGERED_AT_MS, triggered_at_ms);
        writer.write_varint(WINDOW_MS, (self.window_ms != DEFAULT_WINDOW_MS).then_some(self.window_ms));
        writer.write_varint(PINNED_SLOT, self.pinned_slot);
        write_action(&mut writer, &self.action);
        writer.write_varint(COMPUTE_UNIT_LIMIT, self.options.compute_unit_limit);
        writer.write_varint(COMPUTE_UNIT_PRICE, self.options.compute_unit_price);
        writer.write_bytes(FEE_PAYER, self.options.fee_payer.as_ref());
        writer.write_varint(DRY_RUN, self.is_dry_run.then_some(true));
        writer.write_bytes(LABEL, self.label.as_ref());
        writer.write_varint(MIN_SOLANA_SLOT, self.min_solana_slot);
        writer.write_bytes(PRIORITY, self.priority.map(Priority::to_name));
        writer.write_varint(LIFETIME_SLOTS, self.options.lifetime_slots);
        writer.write_varint(TRANSACTION_VERSION, self.options.transaction_version);
    }

    /// Sets `triggered_at_ms` in an encoded intent. Protobuf takes the last value of a field.
    pub fn append_trigger_time(triggered_at_ms: u64, encoded_intent: &mut Vec<u8>) {
        FieldWriter(encoded_intent).write_varint(TRIGGERED_AT_MS, Some(triggered_at_ms));
    }

    pub fn to_proto(&self) -> proto::Intent {
        let mut bytes = Vec::new();
        self.encode_with_time(self.triggered_at_ms, &mut bytes);
        proto::Intent::decode(Bytes::from(bytes)).expect("the encoding follows intent.proto")
    }
}

impl TryFrom<proto::Intent> for Intent {
    type Error = ApiError;

    fn try_from(intent: proto::Intent) -> Result<Self, ApiError> {
        decode_intent(&intent.encode_to_vec())
    }
}

fn omit_empty(bytes: &[u8]) -> Option<&[u8]> {
    (!bytes.is_empty()).then_some(bytes)
}

fn write_action(writer: &mut FieldWriter, action: &Action) {
    match action {
        Action::Liquidation { version, position } => writer.write_message(LIQUIDATION, |writer| {
            writer.write_bytes(1, Some(position));
            writer.write_varint(2, Some(*version));
        }),
        Action::Rebalance { version, portfolio, target_weights } => writer.write_message(REBALANCE, |writer| {
            writer.write_bytes(1, Some(portfolio));
            for TargetWeight { mint, weight_bps } in target_weights {
                writer.write_message(2, |writer| {
                    writer.write_bytes(1, Some(mint));
                    writer.write_varint(2, (*weight_bps != 0).then_some(*weight_bps));
                });
            }
            writer.write_varint(3, Some(*version));
        }),
        Action::Instructions { instructions, lookup_tables } => writer.write_message(INSTRUCTIONS, |writer| {
            for instruction in instructions {
                writer.write_message(1, |writer| write_instruction(writer, instruction));
            }
            lookup_tables.iter().for_each(|table| writer.write_bytes(2, Some(table)));
        }),
        Action::Custom { strategy, version, addresses, parameters } => writer.write_message(CUSTOM, |writer| {
            writer.write_bytes(1, omit_empty(strategy.as_bytes()));
            writer.write_varint(2, Some(*version));
            addresses.iter().for_each(|address| writer.write_bytes(3, Some(address)));
            writer.write_bytes(4, omit_empty(parameters));
        }),
    }
}

fn write_instruction(writer: &mut FieldWriter, Instruction { program_id, accounts, data }: &Instruction) {
    writer.write_bytes(1, Some(program_id));
    for AccountMeta { pubkey, is_signer, is_writable } in accounts {
        writer.write_message(2, |writer| {
            writer.write_bytes(1, Some(pubkey.as_array()));
            writer.write_varint(2, is_signer.then_some(true));
            writer.write_varint(3, is_writable.then_some(true));
        });
    }
    writer.write_bytes(3, omit_empty(data));
}

fn decode_intent(bytes: &[u8]) -> Result<Intent, ApiError> {
    let (mut intent_id, mut window_ms, mut is_dry_run) = ("", DEFAULT_WINDOW_MS, false);
    let (mut triggered_at_ms, mut pinned_slot, mut min_solana_slot) = (None, None, None);
    let (mut label, mut priority, mut fee_payer) = (None, None, None);
    let (mut options, mut action) = (TransactionOptions::default(), ActionFields::default());
    read_fields(bytes, |field| {
        match field.number {
            INTENT_ID => intent_id = field.to_str()?,
            TRIGGERED_AT_MS => triggered_at_ms = Some(field.to_u64()?),
            WINDOW_MS => window_ms = field.to_u32()?,
            PINNED_SLOT => pinned_slot = Some(field.to_u64()?),
            LIQUIDATION..=CUSTOM => action.merge_message(field.number, field.to_bytes()?)?,
            COMPUTE_UNIT_LIMIT => options.compute_unit_limit = Some(field.to_u32()?),
            COMPUTE_UNIT_PRICE => options.compute_unit_price = Some(field.to_u64()?),
            FEE_PAYER => fee_payer = Some(field.to_bytes()?),
            LIFETIME_SLOTS => options.lifetime_slots = Some(field.to_u32()?),
            TRANSACTION_VERSION => options.transaction_version = Some(field.to_u32()?),
            DRY_RUN => is_dry_run = field.to_bool()?,
            LABEL => label = Some(field.to_str()?),
            MIN_SOLANA_SLOT => min_solana_slot = Some(field.to_u64()?),
            PRIORITY => priority = Some(field.to_str()?),
            _ => {}
        }
        Ok(())
    })?;
    let action = action.into_action()?;
    options.fee_payer = fee_payer.map(|bytes| decode_address("fee_payer", bytes)).transpose()?;
    Ok(Intent {
        intent_id: intent_id.to_owned(),
        action,
        options,
        triggered_at_ms,
        window_ms,
        pinned_slot,
        is_dry_run,
        label: label.map(str::to_owned),
        min_solana_slot,
        priority: priority.map(parse_priority).transpose()?,
    })
}

/// The fields of all kinds of actions. Protobuf merges messages of one kind, and another kind replaces them.
#[derive(Default)]
struct ActionFields<'a> {
    /// The field number in the intent, or zero.
    kind: u32,
    version: Option<u32>,
    /// The position or the portfolio.
    address: &'a [u8],
    target_weights: Vec<TargetWeight>,
    instructions: Vec<Instruction>,
    /// The lookup tables, or the addresses of a custom action.
    addresses: Vec<Address>,
    strategy: &'a str,
    parameters: &'a [u8],
}

impl<'a> ActionFields<'a> {
    fn merge_message(&mut self, kind: u32, message: &'a [u8]) -> Result<(), ApiError> {
        if self.kind != kind {
            *self = Self { kind, ..Self::default() };
        }
        if kind == REBALANCE {
            self.target_weights.reserve(message.len() / MIN_ELEMENT_BYTES);
        }
        read_fields(message, |field| {
            match (kind, field.number) {
                (LIQUIDATION | REBALANCE, 1) => self.address = field.to_bytes()?,
                (LIQUIDATION | CUSTOM, 2) | (REBALANCE, 3) => self.version = Some(field.to_u32()?),
                (REBALANCE, 2) => self.target_weights.push(decode_weight(field.to_bytes()?)?),
                (INSTRUCTIONS, 1) => self.instructions.push(decode_instruction(field.to_bytes()?)?),
                (INSTRUCTIONS, 2) => self.addresses.push(decode_address("action.lookup_tables", field.to_bytes()?)?),
                (CUSTOM, 1) => self.strategy = field.to_str()?,
                (CUSTOM, 3) => self.addresses.push(decode_address("action.addresses", field.to_bytes()?)?),
                (CUSTOM, 4) => self.parameters = field.to_bytes()?,
                _ => {}
            }
            Ok(())
        })
    }

    fn into_action(self) -> Result<Action, ApiError> {
        let Self { kind, version, address, target_weights, instructions, addresses, strategy, parameters } = self;
        let version = version.map_or(Ok(DEFAULT_STRATEGY_VERSION), |version| decode_u16("action.version", version))?;
        Ok(match kind {
            LIQUIDATION => Action::Liquidation { version, position: decode_address("action.position", address)? },
            REBALANCE => {
                Action::Rebalance { version, portfolio: decode_address("action.portfolio", address)?, target_weights }
            }
            INSTRUCTIONS => Action::Instructions { instructions, lookup_tables: addresses },
            CUSTOM => {
                let (strategy, parameters) = (strategy.to_owned(), Bytes::copy_from_slice(parameters));
                Action::Custom { strategy, version, addresses, parameters }
            }
            _ => return Err(ErrorCode::MalformedRequest.with_message("missing field `action`")),
        })
    }
}

#[inline]
fn decode_address(field: &str, bytes: &[u8]) -> Result<Address, ApiError> {
    let report_length = |_| ApiError::from_field(field, format_args!("{} bytes", bytes.len()), "32 bytes");
    bytes.try_into().map(Address::new_from_array).map_err(report_length)
}

fn decode_u16(field: &str, value: u32) -> Result<u16, ApiError> {
    value.try_into().map_err(|_| ApiError::from_field(field, value, "at most 65535"))
}

fn decode_weight(message: &[u8]) -> Result<TargetWeight, ApiError> {
    let (mut mint, mut weight_bps) = (&[][..], 0);
    read_fields(message, |field| {
        match field.number {
            1 => mint = field.to_bytes()?,
            2 => weight_bps = field.to_u32()?,
            _ => {}
        }
        Ok(())
    })?;
    Ok(TargetWeight {
        mint: decode_address("action.target_weights.mint", mint)?,
        weight_bps: decode_u16("action.target_weights.weight_bps", weight_bps)?,
    })
}

fn decode_instruction(message: &[u8]) -> Result<Instruction, ApiError> {
    let (mut program_id, mut data) = (&[][..], &[][..]);
    let mut accounts = Vec::with_capacity(message.len() / MIN_ELEMENT_BYTES);
    read_fields(message, |field| {
        match field.number {
            1 => program_id = field.to_bytes()?,
            2 => accounts.push(decode_account(field.to_bytes()?)?),
            3 => data = field.to_bytes()?,
            _ => {}
        }
        Ok(())
    })?;
    let program_id = decode_address("action.instructions.program_id", program_id)?;
    Ok(Instruction { program_id, accounts, data: data.to_vec() })
}

#[inline]
fn decode_account(message: &[u8]) -> Result<AccountMeta, ApiError> {
    let (mut pubkey, mut is_signer, mut is_writable) = (&[][..], false, false);
    read_fields(message, |field| {
        match field.number {
            1 => pubkey = field.to_bytes()?,
            2 => is_signer = field.to_bool()?,
            3 => is_writable = field.to_bool()?,
            _ => {}
        }
        Ok(())
    })?;
    Ok(AccountMeta { pubkey: decode_address("action.instructions.accounts.pubkey", pubkey)?, is_signer, is_writable })
}
