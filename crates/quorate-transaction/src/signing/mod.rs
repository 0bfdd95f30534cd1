//! Ed25519 keys, and signing in batches.

mod crypto_mb;
mod key;
mod temporary;

use std::sync::LazyLock;

pub use key::{FeePayer, SigningKey};
use quorate_types::Signature;
pub use temporary::SignerSecret;

use self::crypto_mb::{CryptoMb, LANE_COUNT};
use crate::Batch;

/// With fewer messages, signing each by itself is faster. `journal/signing-library.md` has the figures.
const MIN_LANE_COUNT: usize = 3;

static CRYPTO_MB: LazyLock<Result<CryptoMb, String>> = LazyLock::new(CryptoMb::load);

/// Loads and tests crypto_mb on the first call. An error says why each message is signed by itself instead.
pub fn check_batch_signer() -> Result<(), &'static str> {
    CRYPTO_MB.as_ref().map(drop).map_err(String::as_str)
}

/// Signs each message with its key. Ed25519 is deterministic, so the result does not depend on the library.
pub fn sign_messages(jobs: &[(&SigningKey, &[u8])]) -> Batch<Signature> {
    let mut signatures = Batch::new();
    for jobs in jobs.chunks(LANE_COUNT) {
        let library = CRYPTO_MB.as_ref().ok().filter(|_| jobs.len() >= MIN_LANE_COUNT);
        match library.and_then(|library| library.sign_lanes(jobs)) {
            Some(lanes) => signatures.extend_from_slice(&lanes[..jobs.len()]),
            None => signatures.extend(jobs.iter().map(|(key, message)| key.sign_message(message))),
        }
    }
    signatures
}
