//! The temporary signer: a key that every executor derives for one intent.

use std::fmt;

use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use quorate_types::IntentKey;

use super::SigningKey;

const SALT: &[u8] = b"quorate.temporary-signer.1";

/// The cluster's secret from which temporary signers derive.
#[derive(Clone)]
pub struct SignerSecret(Prk);

impl SignerSecret {
    pub fn from_bytes(secret: &[u8; 32]) -> Self {
        Self(Salt::new(HKDF_SHA256, SALT).extract(secret))
    }

    /// Returns the key whose seed is HKDF-SHA-256 of the secret, with `intent_key` as the context.
    pub fn derive_key(&self, intent_key: IntentKey) -> SigningKey {
        let mut seed = [0; 32];
        let expanded = self.0.expand(&[&intent_key.0], HKDF_SHA256).and_then(|output| output.fill(&mut seed));
        expanded.expect("HKDF-SHA-256 yields 32 bytes");
        SigningKey::from_seed(seed)
    }
}

impl fmt::Debug for SignerSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SignerSecret").finish_non_exhaustive()
    }
}
