//! The frames of the feed. A frame is its length (4 bytes, not counting themselves), the version and a kind byte.
//!
//! | kind | fields after the kind (bytes) |
//! | --- | --- |
//! | 1 subscribe to state | |
//! | 2 subscribe to blocks | first slot (8) |
//! | 6 hello | [`Hello`]; the first frame of each subscription |
//! | 7 resume the state | the newest slot that the subscriber has (8); the ledger may start with the next update |
//! | 8 snapshot | slot (8), time (8), fee estimate (8), blockhash count (4), blockhashes (32 each, oldest first), accounts |
//! | 9 update | slot (8), time (8), fee estimate (8), blockhash (32), accounts |
//! | 10 block | slot (8), time (8), records, count (4), then per transaction: flags (1), signature (64), fee payer (32), intent key (16) |
//! | 11 subscribe to one group's blocks | first slot (8), group (4), partitions (512); see [`Block::select_owned`] |
//!
//! A time is the block's timestamp in Unix milliseconds. Records are a count (4), then each [`encode_record`].
//! Accounts are a count (4), then per account: address (32), lamports (8), owner (32), data length (4), data. In a
//! block, flag 1 marks a fee payer, which is omitted if it equals the previous one, and flag 2 marks an intent key.
//! Flags 4, 8 and 16 mark an execution error (6), Solana's slot (8) and the fee (8), which follow in that order.
//! A block ends with each signer other than a fee payer: the index of its transaction (4) and its address (32).

use std::io::{self, Read};

use bytes::{Buf, BufMut, Bytes};
use quorate_transaction::{Account, Address, Hash, SlotUpdate, Snapshot};
use quorate_types::{Execution, ExecutionError, GroupId, IntentKey, Ownership, PartitionSet, Signature, Slot};

use super::record::MIN_RECORD_BYTES;
use super::{DecodeError, Hello, WIRE_VERSION, decode_record, encode_record, take_array, take_kind, take_slice};
use crate::{Block, BlockEntry};

pub const FRAME_HEADER_BYTES: usize = 4;
pub const MAX_FRAME_BYTES: usize = 1 << 30;

const SUBSCRIBE_STATE_KIND: u8 = 1;
const SUBSCRIBE_BLOCKS_KIND: u8 = 2;
const HELLO_KIND: u8 = 6;
const RESUME_STATE_KIND: u8 = 7;
const SNAPSHOT_KIND: u8 = 8;
const UPDATE_KIND: u8 = 9;
const BLOCK_KIND: u8 = 10;
const SUBSCRIBE_OWNED_BLOCKS_KIND: u8 = 11;
const FEE_PAYER_FLAG: u8 = 1;
const INTENT_KEY_FLAG: u8 = 2;
const ERROR_FLAG: u8 = 4;
const SOLANA_SLOT_FLAG: u8 = 8;
const FEE_FLAG: u8 = 16;

/// A subscriber sends one of the first four frames; the ledger sends the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FeedFrame {
    SubscribeState,
    ResumeState { known_slot: Slot },
    SubscribeBlocks { from_slot: Slot },
    SubscribeOwnedBlocks { from_slot: Slot, ownership: Box<Ownership> },
    Snapshot(Snapshot),
    Update(SlotUpdate),
    Block(Block),
    Hello(Hello),
}

impl FeedFrame {
    /// Returns the whole frame, length included.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = vec![0; FRAME_HEADER_BYTES];
        output.put_u8(WIRE_VERSION);
        match self {
            Self::SubscribeState => output.put_u8(SUBSCRIBE_STATE_KIND),
            Self::ResumeState { known_slot } => {
                output.put_u8(RESUME_STATE_KIND);
                output.put_u64_le(*known_slot);
            }
            Self::SubscribeBlocks { from_slot } => {
                output.put_u8(SUBSCRIBE_BLOCKS_KIND);
                output.put_u64_le(*from_slot);
            }
            Self::SubscribeOwnedBlocks { from_slot, ownership } => {
                output.put_u8(SUBSCRIBE_OWNED_BLOCKS_KIND);
                output.put_u64_le(*from_slot);
                output.put_u32_le(ownership.group.0);
                output.put_slice(&ownership.partitions.to_bytes());
            }
            Self::Snapshot(snapshot) => {
                output.put_u8(SNAPSHOT_KIND);
                output.put_u64_le(snapshot.slot);
                output.put_u64_le(snapshot.time_ms);
                output.put_u64_le(snapshot.fee_estimate);
                output.put_u32_le(snapshot.blockhashes.len() as u32);
                snapshot.blockhashes.iter().for_each(|blockhash| output.put_slice(blockhash.as_ref()));
                encode_accounts(&snapshot.accounts, &mut output);
            }
            Self::Update(update) => {
                output.put_u8(UPDATE_KIND);
                output.put_u64_le(update.slot);
                output.put_u64_le(update.time_ms);
                output.put_u64_le(update.fee_estimate);
                output.put_slice(update.blockhash.as_ref());
                encode_accounts(&update.accounts, &mut output);
            }
            Self::Block(block) => {
                output.put_u8(BLOCK_KIND);
                encode_block(block, &mut output);
            }
            Self::Hello(hello) => {
                output.put_u8(HELLO_KIND);
                hello.encode(&mut output);
            }
        }
        let length = (output.len() - FRAME_HEADER_BYTES) as u32;
        output[..FRAME_HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
        output
    }

    /// Decodes a whole frame, length included.
    pub fn decode(mut input: &[u8]) -> Result<Self, DecodeError> {
        let length = input.try_get_u32_le()?;
        let input = &mut take_slice(&mut input, length as usize)?;
        let frame = match take_kind(input)? {
            SUBSCRIBE_STATE_KIND => Self::SubscribeState,
            RESUME_STATE_KIND => Self::ResumeState { known_slot: input.try_get_u64_le()? },
            SUBSCRIBE_BLOCKS_KIND => Self::SubscribeBlocks { from_slot: input.try_get_u64_le()? },
            SUBSCRIBE_OWNED_BLOCKS_KIND => Self::SubscribeOwnedBlocks {
                from_slot: input.try_get_u64_le()?,
                ownership: Box::new(Ownership {
                    group: GroupId(input.try_get_u32_le()?),
                    partitions: PartitionSet::from_bytes(take_array(input)?),
                }),
            },
            SNAPSHOT_KIND => Self::Snapshot(Snapshot {
                slot: input.try_get_u64_le()?,
                time_ms: input.try_get_u64_le()?,
                fee_estimate: input.try_get_u64_le()?,
                blockhashes: decode_list(input, 32, |input| take_array(input).map(Hash::new_from_array))?,
                accounts: decode_accounts(input)?,
            }),
            UPDATE_KIND => Self::Update(SlotUpdate {
                slot: input.try_get_u64_le()?,
                time_ms: input.try_get_u64_le()?,
                fee_estimate: input.try_get_u64_le()?,
                blockhash: Hash::new_from_array(take_array(input)?),
                accounts: decode_accounts(input)?,
            }),
            BLOCK_KIND => Self::Block(decode_block(input)?),
            HELLO_KIND => Self::Hello(Hello::decode(input)?),
            kind => return Err(DecodeError::InvalidField { name: "kind", value: kind.into() }),
        };
        match input.len() {
            0 => Ok(frame),
            byte_count => Err(DecodeError::InvalidField { name: "trailing_byte_count", value: byte_count as u64 }),
        }
    }
}

/// Returns the size, header included, of the frame that starts `bytes`, or `None` if the header is incomplete.
pub fn get_frame_length(bytes: &[u8]) -> Option<usize> {
    Some(FRAME_HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

/// Reads and decodes one frame of at most `max_frame_bytes`.
pub fn read_frame(reader: &mut impl Read, max_frame_bytes: usize) -> io::Result<FeedFrame> {
    Ok(FeedFrame::decode(&read_frame_bytes(reader, max_frame_bytes)?)?)
}

/// Reads one whole frame of at most `max_frame_bytes`, length included.
pub fn read_frame_bytes(reader: &mut impl Read, max_frame_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; FRAME_HEADER_BYTES];
    reader.read_exact(&mut bytes)?;
    let length = get_frame_length(&bytes).expect("the header is complete");
    if length > max_frame_bytes {
        return Err(DecodeError::InvalidField { name: "frame_length", value: length as u64 }.into());
    }
    bytes.reserve_exact(length - FRAME_HEADER_BYTES);
    reader.take((length - FRAME_HEADER_BYTES) as u64).read_to_end(&mut bytes)?;
    if bytes.len() == length { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// Decodes a count and that many items, each of at least `min_item_bytes`, which bounds the allocation.
fn decode_list<T>(
    input: &mut &[u8],
    min_item_bytes: usize,
    mut decode_item: impl FnMut(&mut &[u8]) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    let item_count = input.try_get_u32_le()? as usize;
    let mut items = Vec::with_capacity(item_count.min(input.len() / min_item_bytes));
    for _ in 0..item_count {
        items.push(decode_item(input)?);
    }
    Ok(items)
}

fn encode_accounts(accounts: &[(Address, Account)], output: &mut Vec<u8>) {
    output.put_u32_le(accounts.len() as u32);
    for (address, account) in accounts {
        output.put_slice(address.as_ref());
        output.put_u64_le(account.lamports);
        output.put_slice(account.owner.as_ref());
        output.put_u32_le(account.data.len() as u32);
        output.put_slice(&account.data);
    }
}

fn decode_accounts(input: &mut &[u8]) -> Result<Vec<(Address, Account)>, DecodeError> {
    decode_list(input, 76, |input| {
        let address = Address::new_from_array(take_array(input)?);
        let (lamports, owner) = (input.try_get_u64_le()?, Address::new_from_array(take_array(input)?));
        let length = input.try_get_u32_le()?;
        // A copy, because a slice would keep the whole frame allocated for as long as this account is unchanged.
        let data = Bytes::copy_from_slice(take_slice(input, length as usize)?);
        Ok((address, Account { lamports, owner, data }))
    })
}

fn encode_block(block: &Block, output: &mut Vec<u8>) {
    output.reserve(block.transactions.len() * 90);
    output.put_u64_le(block.slot);
    output.put_u64_le(block.time_ms);
    output.put_u32_le(block.records.len() as u32);
    block.records.iter().for_each(|record| encode_record(record, output));
    output.put_u32_le(block.transactions.len() as u32);
    let mut previous_fee_payer = &Address::default();
    for entry in &block.transactions {
        let has_fee_payer = entry.fee_payer != *previous_fee_payer;
        let Execution { error, fee_lamports, solana_slot } = entry.execution;
        output.put_u8(
            u8::from(has_fee_payer) * FEE_PAYER_FLAG
                + u8::from(entry.intent_key.is_some()) * INTENT_KEY_FLAG
                + u8::from(error.is_some()) * ERROR_FLAG
                + u8::from(solana_slot.is_some()) * SOLANA_SLOT_FLAG
                + u8::from(fee_lamports.is_some()) * FEE_FLAG,
        );
        output.put_slice(&entry.signature.0);
        if has_fee_payer {
            output.put_slice(entry.fee_payer.as_ref());
        }
        if let Some(key) = entry.intent_key {
            output.put_slice(&key.0);
        }
        error.inspect(|error| output.put_slice(&error.to_bytes()));
        solana_slot.inspect(|&slot| output.put_u64_le(slot));
        fee_lamports.inspect(|&fee| output.put_u64_le(fee));
        previous_fee_payer = &entry.fee_payer;
    }
    for (index, signer) in &block.cosigners {
        output.put_u32_le(*index as u32);
        output.put_slice(signer.as_ref());
    }
}

fn decode_block(input: &mut &[u8]) -> Result<Block, DecodeError> {
    let (slot, time_ms) = (input.try_get_u64_le()?, input.try_get_u64_le()?);
    let records = decode_list(input, MIN_RECORD_BYTES, decode_record)?;
    let mut fee_payer = Address::default();
    let transactions = decode_list(input, 65, |input| {
        let (flags, signature) = (input.try_get_u8()?, Signature(take_array(input)?));
        if flags & FEE_PAYER_FLAG != 0 {
            fee_payer = Address::new_from_array(take_array(input)?);
        }
        let intent_key = (flags & INTENT_KEY_FLAG != 0).then(|| take_array(input).map(IntentKey)).transpose()?;
        let error =
            (flags & ERROR_FLAG != 0).then(|| take_array(input)).transpose()?.and_then(ExecutionError::from_bytes);
        let solana_slot = (flags & SOLANA_SLOT_FLAG != 0).then(|| input.try_get_u64_le()).transpose()?;
        let fee_lamports = (flags & FEE_FLAG != 0).then(|| input.try_get_u64_le()).transpose()?;
        Ok(BlockEntry { signature, fee_payer, intent_key, execution: Execution { error, fee_lamports, solana_slot } })
    })?;
    let mut cosigners = Vec::new();
    while !input.is_empty() {
        cosigners.push((input.try_get_u32_le()? as usize, Address::new_from_array(take_array(input)?)));
    }
    Ok(Block { slot, time_ms, transactions, cosigners, records })
}
