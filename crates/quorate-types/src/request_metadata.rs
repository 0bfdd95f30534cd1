//! The text of a request that its outcome keeps.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Action, ArenaKind, copy_to_arena};

pub const MAX_LABEL_BYTES: usize = 64;

/// The strategy names of the built-in actions. Each is encoded as one byte, its index, which no other name contains.
const BUILT_IN_STRATEGIES: [&str; 3] = ["liquidation", "rebalance", "instructions"];

/// The intent id, the label and the strategy name of a request. The default has none of them.
///
/// The encoding is the id and the label, each after a length byte, and then the strategy name. An empty field is null.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestMetadata(Bytes);

impl RequestMetadata {
    pub const MAX_BYTES: usize = 3 * 256;

    /// # Panics
    ///
    /// If an argument is longer than 255 bytes. The API's limits are lower.
    pub fn new(intent_id: &str, label: Option<&str>, strategy: Option<&str>) -> Self {
        let code = BUILT_IN_STRATEGIES.iter().position(|&name| Some(name) == strategy).map(|index| [index as u8]);
        let strategy = code.as_ref().map_or(strategy.unwrap_or_default().as_bytes(), |code| code);
        let (intent_id, label) = (intent_id.as_bytes(), label.unwrap_or_default().as_bytes());
        let to_length = |field: &[u8]| [u8::try_from(field.len()).expect("a metadata field has at most 255 bytes")];
        let (mut buffer, mut length) = ([0; Self::MAX_BYTES], 0);
        for part in [&to_length(intent_id), intent_id, &to_length(label), label, strategy] {
            buffer[length..][..part.len()].copy_from_slice(part);
            length += part.len();
        }
        Self::from_bytes(&buffer[..length])
    }

    pub fn from_action(intent_id: &str, label: Option<&str>, action: &Action) -> Self {
        let strategy = match action {
            Action::Liquidation { .. } => BUILT_IN_STRATEGIES[0],
            Action::Rebalance { .. } => BUILT_IN_STRATEGIES[1],
            Action::Instructions { .. } => BUILT_IN_STRATEGIES[2],
            Action::Custom { strategy, .. } => strategy,
        };
        Self::new(intent_id, label, Some(strategy))
    }

    /// Reverses [`RequestMetadata::as_bytes`]. A field that other bytes do not encode is null.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        if bytes.is_empty() { Self::default() } else { Self(copy_to_arena(ArenaKind::Metadata, bytes)) }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the encoding of the label and the strategy name.
    pub(crate) fn get_bytes_after_id(&self) -> &[u8] {
        split_field(&self.0).map_or(&[], |(_, rest)| rest)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get_intent_id(&self) -> Option<&str> {
        to_text(split_field(&self.0)?.0)
    }

    pub fn get_label(&self) -> Option<&str> {
        to_text(split_field(split_field(&self.0)?.1)?.0)
    }

    pub fn get_strategy(&self) -> Option<&str> {
        match split_field(split_field(&self.0)?.1)?.1 {
            &[code] if usize::from(code) < BUILT_IN_STRATEGIES.len() => Some(BUILT_IN_STRATEGIES[usize::from(code)]),
            name => to_text(name),
        }
    }
}

/// Returns the field at the start of `bytes`, and the bytes after it.
fn split_field(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = bytes.split_first()?;
    rest.split_at_checked(length.into())
}

fn to_text(field: &[u8]) -> Option<&str> {
    str::from_utf8(field).ok().filter(|text| !text.is_empty())
}

impl fmt::Debug for RequestMetadata {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.get_intent_id(), self.get_label(), self.get_strategy()).fmt(formatter)
    }
}

impl Serialize for RequestMetadata {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for RequestMetadata {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_fields(metadata: &RequestMetadata) -> [Option<&str>; 3] {
        [metadata.get_intent_id(), metadata.get_label(), metadata.get_strategy()]
    }

    #[test]
    fn fields_round_trip() {
        let (long_id, long_label) = ("é".repeat(64), "\0".repeat(MAX_LABEL_BYTES));
        for intent_id in ["a", &long_id] {
            for label in [None, Some("desk \"7\"\n"), Some(&long_label)] {
                for strategy in [None, Some("instructions"), Some("0"), Some("top_up")] {
                    let metadata = RequestMetadata::new(intent_id, label, strategy);
                    assert_eq!(list_fields(&metadata), [Some(intent_id), label, strategy]);
                }
            }
        }
    }

    #[test]
    fn built_in_strategy_takes_one_byte() {
        assert_eq!(RequestMetadata::new("id", None, Some("rebalance")).as_bytes(), b"\x02id\x00\x01");
    }

    #[test]
    fn invalid_bytes_give_null_fields() {
        for bytes in [&b""[..], b"\x09id", b"\x01\xff\x01\xff\xff"] {
            assert_eq!(list_fields(&RequestMetadata::from_bytes(bytes)), [None; 3], "bytes={bytes:?}");
        }
    }
}
