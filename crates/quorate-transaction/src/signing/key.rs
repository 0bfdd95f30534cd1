//! The signing key.

use std::fmt;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use quorate_types::Signature;
use solana_address::Address;

/// A key that pays for the transactions that it signs.
pub type FeePayer = SigningKey;

/// An Ed25519 key. `journal/signing-library.md` explains the choice of aws-lc-rs.
pub struct SigningKey {
    pub(super) seed: [u8; 32],
    pub(super) address: Address,
    key_pair: Ed25519KeyPair,
}

impl SigningKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are an Ed25519 seed");
        let address = Address::try_from(key_pair.public_key().as_ref()).expect("an Ed25519 public key has 32 bytes");
        Self { seed, address, key_pair }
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
        Signature(self.key_pair.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes"))
    }
}

impl Clone for SigningKey {
    fn clone(&self) -> Self {
        Self::from_seed(self.seed)
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SigningKey").field("address", &self.address).finish_non_exhaustive()
    }
}
