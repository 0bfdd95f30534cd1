//! The signing key.

use std::time::Instant;
use std::{fmt, hint};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use quorate_types::Signature;
use solana_address::Address;

/// An Ed25519 key that pays for and signs transactions. `journal/signing-library.md` explains the choice of aws-lc-rs.
pub struct FeePayer {
    seed: [u8; 32],
    address: Address,
    key_pair: Ed25519KeyPair,
}

impl FeePayer {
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

impl Clone for FeePayer {
    fn clone(&self) -> Self {
        Self::from_seed(self.seed)
    }
}

impl fmt::Debug for FeePayer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FeePayer").field("address", &self.address).finish_non_exhaustive()
    }
}

/// Returns the time of one signature of 1,150 bytes: the median of 41 batches of 100. It runs for about 70 ms.
pub fn measure_sign_us() -> f64 {
    const BATCH_COUNT: usize = 41;
    const BATCH_SIZE: u32 = 100;
    let fee_payer = FeePayer::generate();
    let mut message = [0; 1150];
    let mut durations = [(); BATCH_COUNT].map(|()| {
        let start = Instant::now();
        for _ in 0..BATCH_SIZE {
            let signature = fee_payer.sign_message(hint::black_box(&message));
            message[..64].copy_from_slice(&signature.0);
        }
        start.elapsed()
    });
    durations.sort_unstable();
    durations[BATCH_COUNT / 2].as_secs_f64() * 1e6 / f64::from(BATCH_SIZE)
}
