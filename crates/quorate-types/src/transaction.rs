//! The result of building a request.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_128;

use super::{Charge, FeePayerId, RefusalReason, Slot, hash_parts};

/// The position of the scalar `S` of the fee payer's signature, which follows a count byte and the point `R`.
const SIGNATURE_SCALAR_RANGE: Range<usize> = 33..65;
/// The first byte of a version 1 transaction, which ends with its signatures.
pub const VERSION_1_PREFIX: u8 = 0x81;

/// Returns the position of the signatures in `bytes`, a transaction that this executor built.
pub fn find_signature_range(bytes: &[u8]) -> Range<usize> {
    match bytes[0] {
        VERSION_1_PREFIX => bytes.len() - usize::from(bytes[1]) * size_of::<Signature>()..bytes.len(),
        count => 1..1 + usize::from(count) * size_of::<Signature>(),
    }
}

/// The first 16 bytes of a SHA-256 that identifies a signed transaction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// Hashes the scalar of one signature and a 128-bit checksum of all of `signed_bytes`, in one block.
    ///
    /// Ed25519 has already hashed the message with SHA-512, so two messages have different scalars. The checksum adds
    /// the other signatures, and any corruption of the bytes since the signing.
    pub fn from_transaction(signed_bytes: &[u8]) -> Self {
        let scalar = match signed_bytes {
            [VERSION_1_PREFIX, ..] => &signed_bytes[signed_bytes.len().saturating_sub(SIGNATURE_SCALAR_RANGE.len())..],
            _ => signed_bytes.get(SIGNATURE_SCALAR_RANGE).unwrap_or_default(),
        };
        Self(hash_parts(&[scalar, &xxh3_128(signed_bytes).to_le_bytes()]))
    }

    /// Hashes all of `bytes`, which need no signature.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(hash_parts(&[bytes]))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// The fee payer's Ed25519 signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Signature(pub [u8; 64]);

impl Signature {
    /// Reads the first signature of `signed_bytes`, a transaction that this executor built.
    pub fn from_transaction(signed_bytes: &[u8]) -> Self {
        Self(*signed_bytes[find_signature_range(signed_bytes)].first_chunk().expect("a transaction is signed"))
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}..", hex::encode(&self.0[..8]))
    }
}

impl Serialize for Signature {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Signature {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        bytes.try_into().map(Self).map_err(|_| D::Error::invalid_length(bytes.len(), &"64 bytes"))
    }
}

/// One short hash per input and output of a build, in the order of [`Fingerprint::FIELD_NAMES`]. It names the cause of
/// a digest mismatch and has no part in safety.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u16; 8]);

impl Fingerprint {
    /// Inputs precede outputs, so the first difference is the cause.
    pub const FIELD_NAMES: [&'static str; 8] = [
        "blockhash",
        "fee_estimate",
        "prices",
        "account_state",
        "lookup_tables",
        "account_keys",
        "instructions",
        "signature",
    ];

    /// Returns the name of the first field that differs from `other`.
    pub fn find_difference(&self, other: &Self) -> Option<&'static str> {
        (0..self.0.len()).find(|&index| self.0[index] != other.0[index]).map(|index| Self::FIELD_NAMES[index])
    }
}

/// A transaction that this executor built and signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BuiltTransaction {
    /// The signed transaction in the ledger's wire format.
    pub bytes: Bytes,
    pub signature: Signature,
    pub digest: Digest,
    /// The last slot in which the ledger accepts `bytes`.
    pub expiry_slot: Slot,
    pub fingerprint: Fingerprint,
    pub fee_payer: FeePayerId,
    /// What the ledger charges if `bytes` land.
    pub fee_lamports: u64,
    pub charge: Charge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum BuildError {
    /// A later attempt may succeed.
    #[error("the pinned slot has not arrived on this executor's ledger feed")]
    SlotUnavailable,
    /// No attempt of this executor can succeed.
    #[error("refused: {0}")]
    Refused(RefusalReason),
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn digest_depends_on_every_bit_and_on_the_length() {
        let bytes: Vec<u8> = (0..=u8::MAX).cycle().take(1_232).collect();
        let mut digests: HashSet<_> =
            (0..=bytes.len()).map(|length| Digest::from_transaction(&bytes[..length])).collect();
        for bit_index in 0..8 * bytes.len() {
            let mut changed = bytes.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            digests.insert(Digest::from_transaction(&changed));
        }
        assert_eq!(digests.len(), 9 * bytes.len() + 1);
    }
}
