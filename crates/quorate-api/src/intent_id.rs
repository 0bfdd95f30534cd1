//! The syntax of intent ids.

use quorate_types::Slot;

use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_INTENT_ID_BYTES;

/// Validates `intent_id`, and returns its slot if it has the slot-bound form `@SLOT:KEY`.
///
/// `SLOT` has no sign and no leading zero, so that two bots that derive one slot and key derive one id.
pub fn parse_intent_id(intent_id: &str) -> Result<Option<Slot>, ApiError> {
    if !(1..=MAX_INTENT_ID_BYTES).contains(&intent_id.len()) {
        return Err(ErrorCode::InvalidIntentId.with_message(format_args!(
            "intent_id: expected 1 to {MAX_INTENT_ID_BYTES} bytes, got {} bytes: {intent_id:?}",
            intent_id.len()
        )));
    }
    let Some(rest) = intent_id.strip_prefix('@') else { return Ok(None) };
    let slot = rest.split_once(':').and_then(|(digits, key)| {
        let is_canonical = digits == "0" || digits.starts_with(|first| matches!(first, '1'..='9'));
        digits.parse().ok().filter(|_| is_canonical && !key.is_empty())
    });
    slot.map(Some).ok_or_else(|| {
        ErrorCode::InvalidIntentId.with_message(format_args!(
            "intent_id: expected \"@SLOT:KEY\" with a decimal SLOT without leading zeros, got {intent_id:?}"
        ))
    })
}
