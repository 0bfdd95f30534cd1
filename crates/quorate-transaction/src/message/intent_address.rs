//! The last static account key of every transaction, which names its intent.

use quorate_types::IntentKey;
use solana_address::Address;

use super::decode_record_address;
use crate::ValidationError;

const SUFFIX: [u8; 16] = *b"quorate.intent.1";

/// Returns the intent key followed by `quorate.intent.1`.
pub fn encode_intent_address(key: IntentKey) -> Address {
    Address::new_from_array(bytemuck::cast([key.0, SUFFIX]))
}

/// Returns the intent key, if `address` is an intent address.
pub fn decode_intent_address(address: &Address) -> Option<IntentKey> {
    let [key, suffix]: [[u8; 16]; 2] = bytemuck::cast(address.to_bytes());
    (suffix == SUFFIX).then_some(IntentKey(key))
}

/// Fails if one of `addresses` is an intent address or a record address. A search for that intent, or for the group's epoch
/// records, would find this action's transaction.
pub(crate) fn reject_reserved_addresses<'a>(
    addresses: impl IntoIterator<Item = &'a Address>,
) -> Result<(), ValidationError> {
    let is_reserved =
        |address: &&Address| decode_intent_address(address).is_some() || decode_record_address(address).is_some();
    match addresses.into_iter().find(is_reserved) {
        None => Ok(()),
        Some(address) => Err(ValidationError::from_invalid_action(format!(
            "the action names {address}; addresses that end in the bytes {:?} are reserved",
            String::from_utf8_lossy(&address.as_array()[16..])
        ))),
    }
}
