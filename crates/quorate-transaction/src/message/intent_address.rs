//! The last static account key of every transaction, which names its intent.

use quorate_types::IntentKey;
use solana_address::Address;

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

/// Fails if one of `addresses` is an intent address. A search for that intent would find this action's transaction.
pub(crate) fn reject_intent_addresses<'a>(
    addresses: impl IntoIterator<Item = &'a Address>,
) -> Result<(), ValidationError> {
    match addresses.into_iter().find(|address| decode_intent_address(address).is_some()) {
        None => Ok(()),
        Some(address) => Err(ValidationError::from_invalid_action(format!(
            "the action names {address}; addresses that end in the bytes \"quorate.intent.1\" are reserved"
        ))),
    }
}
