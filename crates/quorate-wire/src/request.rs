//! The encoding of a request inside a packet.
//!
//! | field | encoding |
//! | --- | --- |
//! | tag | [`REQUEST_TAG`] and five flags |
//! | token, priority | a varint with the token (zero for none) in its low 32 bits and the index in [`PRIORITIES`] above, unless both equal those of the packet's previous request |
//! | pinned slot, base index | a varint each, unless both equal those of the packet's previous request |
//! | deadline | the difference from that of the packet's previous request, or from zero, as a signed varint |
//! | metadata | twice the length of the prefix that it shares with that of the packet's previous request, plus one if the key follows (a varint); the length of the rest (a varint); the rest |
//! | key | 16 bytes, unless it is that of the intent id in the metadata |
//! | address count, length of the rest of the body | one byte, a varint |
//! | each address | [`LITERAL_TAG`] and 32 bytes, or the base index minus its entry's index (big-endian `u16`) |
//! | the rest of the body | unchanged |

use std::num::NonZeroU32;

use quorate_types::{
    ArenaKind, IntentKey, Priority, Request, RequestFlags, RequestMetadata, Slot, TokenId, copy_to_arena,
};
use smallvec::SmallVec;

use crate::dictionary::{Address, Dictionary, EntryIndex, EntryIndexes, Replica, WINDOW_LENGTH};
use crate::{DecodeError, check_range, decode_value, encode_value, take_bytes};

/// A body of up to this length is decoded without an allocation.
const INLINE_BODY_BYTES: usize = 1024;
const INLINE_METADATA_BYTES: usize = 256;

pub const REQUEST_TAG: u8 = 0x40;
pub const LAST_REQUEST_TAG: u8 = REQUEST_TAG | 0x1f;
const INGRESS_FLAG: u8 = 1;
const SLOT_BOUND_FLAG: u8 = 2;
const DRY_RUN_FLAG: u8 = 4;
const NEW_BASE_FLAG: u8 = 8;
const NEW_TOKEN_FLAG: u8 = 16;
const PRIORITIES: [Priority; Priority::COUNT] = [Priority::Normal, Priority::Low, Priority::High];

const LITERAL_TAG: u8 = 0xff;
const _: () = assert!(WINDOW_LENGTH >> 8 < LITERAL_TAG as u64);

/// The values of a packet's previous request. They start at zero in every packet.
#[derive(Clone, Default)]
pub struct RequestContext {
    pinned_slot: Slot,
    base_index: EntryIndex,
    deadline_ms: u64,
    token: Option<TokenId>,
    priority: Priority,
    metadata: RequestMetadata,
}

/// A request whose addresses have been looked up, ready to be encoded for each receiver.
pub struct IndexedRequest<'a> {
    request: &'a Request,
    is_ingress: bool,
    /// The receiver cannot derive the key from the metadata.
    needs_key: bool,
    addresses: &'a [Address],
    entries: SmallVec<[Option<EntryIndexes>; 32]>,
    window_start: EntryIndex,
    rest: &'a [u8],
}

impl<'a> IndexedRequest<'a> {
    /// Returns `None` if the body is shorter than its address count says.
    pub fn new(request: &'a Request, is_ingress: bool, dictionary: &mut Dictionary) -> Option<Self> {
        let (&address_count, body) = request.body.split_first()?;
        let (addresses, rest) = body.split_at_checked(usize::from(address_count) * size_of::<Address>())?;
        let addresses = addresses.as_chunks().0;
        let entries = addresses.iter().map(|address| dictionary.record_address(address)).collect();
        let needs_key = derive_key(&request.metadata) != Some(request.key);
        Some(Self {
            request,
            is_ingress,
            needs_key,
            addresses,
            entries,
            window_start: dictionary.get_window().start,
            rest,
        })
    }

    /// `base_index` is the index that the receiver has acknowledged, at most the end of the dictionary's window.
    pub fn encode(&self, base_index: EntryIndex, context: &mut RequestContext, output: &mut Vec<u8>) {
        let Request { key, pinned_slot, deadline_ms, flags, token, .. } = *self.request;
        let (metadata, priority) = (self.request.metadata.clone(), flags.priority);
        let previous = std::mem::replace(
            context,
            RequestContext { pinned_slot, base_index, deadline_ms, token, priority, metadata },
        );
        let has_new_token = (token, priority) != (previous.token, previous.priority);
        let has_new_base = (pinned_slot, base_index) != (previous.pinned_slot, previous.base_index);
        output.push(
            REQUEST_TAG
                + u8::from(self.is_ingress) * INGRESS_FLAG
                + u8::from(flags.is_slot_bound) * SLOT_BOUND_FLAG
                + u8::from(flags.is_dry_run) * DRY_RUN_FLAG
                + u8::from(has_new_base) * NEW_BASE_FLAG
                + u8::from(has_new_token) * NEW_TOKEN_FLAG,
        );
        if has_new_token {
            let priority_index = PRIORITIES.iter().position(|&other| other == priority).expect("it lists all") as u64;
            encode_value(&(priority_index << 32 | token.map_or(0, |id| u64::from(id.0.get()))), output);
        }
        if has_new_base {
            encode_value(&(pinned_slot, base_index), output);
        }
        encode_value(&deadline_ms.wrapping_sub(previous.deadline_ms).cast_signed(), output);
        let metadata = self.request.metadata.as_bytes();
        let prefix_bytes =
            metadata.iter().zip(previous.metadata.as_bytes()).take_while(|(new, old)| new == old).count();
        encode_value(&(prefix_bytes << 1 | usize::from(self.needs_key), metadata.len() - prefix_bytes), output);
        output.extend_from_slice(&metadata[prefix_bytes..]);
        if self.needs_key {
            output.extend_from_slice(&key.0);
        }
        encode_value(&(self.addresses.len() as u8, self.rest.len()), output);
        let acknowledged = self.window_start..base_index;
        for (address, indexes) in self.addresses.iter().zip(&self.entries) {
            if let Some(index) = indexes.iter().flatten().find(|index| acknowledged.contains(index)) {
                output.extend_from_slice(&((base_index - index) as u16).to_be_bytes());
            } else {
                output.push(LITERAL_TAG);
                output.extend_from_slice(address);
            }
        }
        output.extend_from_slice(self.rest);
    }
}

fn derive_key(metadata: &RequestMetadata) -> Option<IntentKey> {
    metadata.get_intent_id().map(IntentKey::from_intent_id)
}

/// Decodes the request that follows `tag`, and its ingress flag. Returns `None` if it refers to an entry that `replica` lacks.
pub fn decode_request(
    tag: u8,
    input: &mut &[u8],
    context: &mut RequestContext,
    replica: Option<&Replica>,
) -> Result<Option<(Request, bool)>, DecodeError> {
    if tag & NEW_TOKEN_FLAG != 0 {
        let value: u64 = decode_value(input)?;
        let priority_index = (value >> 32) as usize;
        check_range("priority_index", priority_index, Priority::COUNT - 1)?;
        (context.token, context.priority) = (NonZeroU32::new(value as u32).map(TokenId), PRIORITIES[priority_index]);
    }
    if tag & NEW_BASE_FLAG != 0 {
        (context.pinned_slot, context.base_index) = decode_value(input)?;
    }
    context.deadline_ms = context.deadline_ms.wrapping_add_signed(decode_value(input)?);
    let (header, suffix_bytes): (usize, usize) = decode_value(input)?;
    let (prefix_bytes, has_key) = (header >> 1, header & 1 == 1);
    check_range("metadata_prefix_bytes", prefix_bytes, context.metadata.as_bytes().len())?;
    let mut metadata =
        SmallVec::<[u8; INLINE_METADATA_BYTES]>::from_slice(&context.metadata.as_bytes()[..prefix_bytes]);
    metadata.extend_from_slice(take_bytes(input, suffix_bytes)?);
    check_range("metadata_bytes", metadata.len(), RequestMetadata::MAX_BYTES)?;
    context.metadata = RequestMetadata::from_bytes(&metadata);
    let key = if has_key { Some(decode_value(input)?) } else { derive_key(&context.metadata) };
    let key = key.ok_or(DecodeError::OutOfRange { field: "intent_id_bytes", value: 0 })?;
    let (address_count, rest_bytes): (u8, usize) = decode_value(input)?;
    let body_bytes = rest_bytes.saturating_add(1 + usize::from(address_count) * size_of::<Address>());
    check_range("body_bytes", body_bytes, Request::MAX_BODY_BYTES)?;
    let mut body = SmallVec::<[u8; INLINE_BODY_BYTES]>::with_capacity(body_bytes);
    body.push(address_count);
    for _ in 0..address_count {
        if let [LITERAL_TAG, rest @ ..] = *input {
            *input = rest;
            body.extend_from_slice(take_bytes(input, size_of::<Address>())?);
        } else {
            let reference = take_bytes(input, 2)?;
            let index = context.base_index.checked_sub(u16::from_be_bytes([reference[0], reference[1]]).into());
            if let Some(address) = index.and_then(|index| replica?.find_address(index)) {
                body.extend_from_slice(address);
            }
        }
    }
    body.extend_from_slice(take_bytes(input, rest_bytes)?);
    let RequestContext { pinned_slot, deadline_ms, token, priority, .. } = *context;
    let flags =
        RequestFlags { is_slot_bound: tag & SLOT_BOUND_FLAG != 0, is_dry_run: tag & DRY_RUN_FLAG != 0, priority };
    Ok((body.len() == body_bytes).then(|| {
        let request = Request {
            key,
            pinned_slot,
            deadline_ms,
            flags,
            token,
            metadata: context.metadata.clone(),
            body: copy_to_arena(ArenaKind::RequestBody, &body),
        };
        (request, tag & INGRESS_FLAG != 0)
    }))
}
