//! The report's `sign_us`, against which an executor's CPU time is compared across machines.

use std::hint::black_box;
use std::time::Instant;

use quorate_transaction::SigningKey;

const BATCH_COUNT: usize = 41;
const BATCH_SIZE: u32 = 100;

/// Returns the time of one signature of 1,150 bytes with aws-lc-rs, in the fastest batch. It runs for about 70 ms.
pub fn measure_sign_us() -> f64 {
    let (key, mut message) = (SigningKey::generate(), [0; 1150]);
    let time_batch = |_| {
        let start = Instant::now();
        for _ in 0..BATCH_SIZE {
            let signature = key.sign_message(black_box(&message));
            message[..64].copy_from_slice(&signature.0);
        }
        start.elapsed().as_secs_f64() * 1e6 / f64::from(BATCH_SIZE)
    };
    (0..BATCH_COUNT).map(time_batch).fold(f64::INFINITY, f64::min)
}
