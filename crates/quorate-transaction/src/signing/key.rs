//! The signing key.

use std::fmt;
use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use graviola::signing::eddsa::Ed25519SigningKey;
use quorate_types::Signature;
use solana_address::Address;

/// A key that pays for the transactions that it signs.
pub type FeePayer = SigningKey;

/// An Ed25519 key. `journal/signing-library.md` explains the choice of the libraries.
#[derive(Clone)]
pub struct SigningKey {
    pub(super) seed: [u8; 32],
    pub(super) address: Address,
    /// `None` on a CPU that graviola does not support.
    expanded_key: Option<Arc<Ed25519SigningKey>>,
}

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        if !graviola::util::is_cpu_supported() {
            return Self::from_seed_with_aws_lc(seed);
        }
        let key = Ed25519SigningKey::from_bytes(&seed).expect("any 32 bytes are an Ed25519 seed");
        Self { seed, address: key.public_key().as_bytes().into(), expanded_key: Some(Arc::new(key)) }
    }

    fn from_seed_with_aws_lc(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 seed");
        let address = Address::try_from(key_pair.public_key().as_ref()).expect("an Ed25519 public key has 32 bytes");
        Self { seed, address, expanded_key: None }
    }

    pub fn generate() -> Self {
        let mut seed = [0; 32];
        aws_lc_rs::rand::fill(&mut seed).expect("the system random number generator is available");
        Self::from_seed(seed)
    }

    pub fn get_address(&self) -> Address {
        self.address
    }

    pub fn sign_message(&self, message: &[u8]) -> Signature {
        match &self.expanded_key {
            Some(key) => Signature(key.sign(message)),
            None => self.sign_with_aws_lc(message),
        }
    }

    /// The wrapper in aws-lc-rs calls the same function, after allocations and an update of a counter that all threads share.
    pub fn sign_with_aws_lc(&self, message: &[u8]) -> Signature {
        let (mut signature, key_pair) = ([0; 64], [self.seed, self.address.to_bytes()]);
        // SAFETY: the signature and the pair have 64 bytes each. The address was derived from the seed.
        let result = unsafe {
            aws_lc_sys::ED25519_sign(signature.as_mut_ptr(), message.as_ptr(), message.len(), key_pair.as_ptr().cast())
        };
        assert_eq!(result, 1, "ED25519_sign failed");
        Signature(signature)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningKey").field("address", &self.address).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_derive_the_same_address_and_signatures() {
        let text = Vec::from_iter((0..251).cycle().take(1_300));
        for length in 0..text.len() {
            let seed = std::array::from_fn(|index| (length * 7 + index * length / 5) as u8);
            let keys = [SigningKey::from_seed(seed), SigningKey::from_seed_with_aws_lc(seed)];
            let [actual, expected] = keys.map(|key| (key.get_address(), key.sign_message(&text[..length])));
            assert_eq!(actual, expected, "length={length}");
        }
    }
}
