//! The eight-lane Ed25519 signer of Intel's crypto_mb, which `scripts/install-crypto-mb` links with `batch-signer/`.

use std::array;
use std::cell::Cell;
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering};

use libloading::Library;
use quorate_types::Signature;

use super::SigningKey;

pub const LANE_COUNT: usize = 8;

const LIBRARY_NAME: &str = "libquorate_signer.so.1";
/// `MBX_ALGO_ED25519` of `crypto_mb/cpu_features.h`.
const ED25519_ALGORITHM: c_int = 14;
/// Each thread compares one signature in so many calls with aws-lc-rs, which adds 0.02 us to a signature.
const SAMPLE_INTERVAL: usize = 64;
/// The input of SHA-512 is padded to a multiple of this length.
const BLOCK_BYTES: usize = 128;

/// The seed, the message and the signature of test 2 of RFC 8032, section 7.1.
const KNOWN_ANSWER: [&str; 3] = [
    "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
    "72",
    "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
     085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
];

type Lanes<T> = [T; LANE_COUNT];

/// `mbx_get_algo_info` returns the number of lanes, or zero if the CPU lacks the instructions.
type GetAlgorithmInfo = unsafe extern "C" fn(algorithm: c_int) -> u64;

/// `quorate_sign_lanes` returns four status bits per lane, all zero on success.
type Sign = unsafe extern "C" fn(
    signature_r: &Lanes<*mut u8>,
    signature_s: &Lanes<*mut u8>,
    messages: &Lanes<*const u8>,
    message_lengths: &Lanes<u32>,
    private_keys: &Lanes<*const u8>,
    public_keys: &Lanes<*const u8>,
    miss_count: &mut usize,
) -> u32;

pub struct CryptoMb {
    sign: Sign,
    /// A sampled signature was wrong.
    has_failed: AtomicBool,
    /// Keeps `sign` mapped.
    _library: Option<Library>,
}

impl CryptoMb {
    /// Fails if the library is not installed, does not support this CPU, or computes a wrong signature.
    pub fn load() -> Result<Self, String> {
        let describe_error = |error: libloading::Error| match std::error::Error::source(&error) {
            Some(cause) => cause.to_string(),
            None => format!("{LIBRARY_NAME}: {error}"),
        };
        // SAFETY: the library's initializers have no preconditions, and both types are those of its functions.
        let (lane_count, signer) = unsafe {
            let library = Library::new(LIBRARY_NAME).map_err(describe_error)?;
            let get_info = *library.get::<GetAlgorithmInfo>(c"mbx_get_algo_info").map_err(describe_error)?;
            let sign = *library.get::<Sign>(c"quorate_sign_lanes").map_err(describe_error)?;
            (get_info(ED25519_ALGORITHM), Self { sign, has_failed: false.into(), _library: Some(library) })
        };
        if lane_count != LANE_COUNT as u64 {
            return Err(format!("{LIBRARY_NAME} has no Ed25519 for this CPU, which needs AVX-512 IFMA"));
        }
        signer.check_known_answers().inspect_err(|error| tracing::error!("{error}"))?;
        Ok(signer)
    }

    /// Compares every lane with RFC 8032, and then with aws-lc-rs: on different keys, with each length of the last block, and
    /// with each lane as the longest. The keys are public, so a wrong signature reveals nothing.
    fn check_known_answers(&self) -> Result<(), String> {
        let check_lanes = |jobs: Lanes<(&SigningKey, &[u8])>, expected: Lanes<Signature>| match self.call_library(&jobs)
        {
            (signatures, 0, 0) if signatures == expected => Ok(()),
            (_, status, miss_count) => Err(format!(
                "{LIBRARY_NAME} failed its known-answer test: status={status:#x}, miss_count={miss_count}, lengths={:?}",
                jobs.map(|(_, message)| message.len())
            )),
        };
        let [seed, message, signature] = KNOWN_ANSWER.map(|text| hex::decode(text).expect("the constant is hex"));
        let key = SigningKey::from_seed(seed.try_into().expect("the seed has 32 bytes"));
        let signature = Signature(signature.try_into().expect("the signature has 64 bytes"));
        check_lanes([(&key, &message); LANE_COUNT], [signature; LANE_COUNT])?;

        let keys: Lanes<_> = array::from_fn(|lane| SigningKey::from_seed([lane as u8; 32]));
        let text: Vec<u8> = (0..251).cycle().take(2_000).collect();
        (0..BLOCK_BYTES / LANE_COUNT).try_for_each(|round| {
            let jobs = array::from_fn(|lane| {
                let block_count = if lane == round % LANE_COUNT { 10 } else { (round + 3 * lane) % 10 };
                (&keys[lane], &text[lane * 37..][..block_count * BLOCK_BYTES + round * LANE_COUNT + lane])
            });
            check_lanes(jobs, jobs.map(|(key, message)| key.sign_with_aws_lc(message)))
        })
    }

    /// Signs 1 to 8 messages. The remaining lanes must be discarded. Returns `None` once the library has made an error, and
    /// none of that call's signatures leaves this function.
    pub fn sign_lanes(&self, jobs: &[(&SigningKey, &[u8])]) -> Option<Lanes<Signature>> {
        thread_local!(static CALL_COUNT: Cell<usize> = const { Cell::new(0) });
        if self.has_failed.load(Ordering::Relaxed) {
            return None;
        }
        let call_index = CALL_COUNT.replace(CALL_COUNT.get().wrapping_add(1));
        let sampled_lane =
            call_index.is_multiple_of(SAMPLE_INTERVAL).then(|| call_index / SAMPLE_INTERVAL % jobs.len());
        let (signatures, status, _) = self.call_library(jobs);
        if status != 0
            || sampled_lane.is_some_and(|lane| signatures[lane] != jobs[lane].0.sign_with_aws_lc(jobs[lane].1))
        {
            self.has_failed.store(true, Ordering::Relaxed);
            tracing::error!(status, ?sampled_lane, "{LIBRARY_NAME} has signed wrongly; signing one message at a time");
            return None;
        }
        Some(signatures)
    }

    /// Returns the signatures, the status, and the number of hashes that had only one lane. The lanes after `jobs` sign the
    /// empty message with the first key.
    fn call_library(&self, jobs: &[(&SigningKey, &[u8])]) -> (Lanes<Signature>, u32, usize) {
        let lanes: Lanes<_> = array::from_fn(|lane| jobs.get(lane).copied().unwrap_or((jobs[0].0, &jobs[0].1[..0])));
        let (mut signatures, mut miss_count) = ([Signature([0; 64]); LANE_COUNT], 0);
        let outputs = signatures.each_mut().map(|signature| signature.0.as_mut_ptr());
        // SAFETY: each output has 64 bytes, each key 32, and each message its length. All outlive the call. A
        // `SigningKey` derives its address from its seed, so the function never gets a mismatched pair.
        let status = unsafe {
            (self.sign)(
                &outputs,
                &outputs.map(|output| output.add(32)),
                &lanes.map(|(_, message)| message.as_ptr()),
                &lanes.map(|(_, message)| u32::try_from(message.len()).expect("a message is shorter than 4 GiB")),
                &lanes.map(|(key, _)| key.seed.as_ptr()),
                &lanes.map(|(key, _)| key.address.as_array().as_ptr()),
                &mut miss_count,
            )
        };
        (signatures, status, miss_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    thread_local!(static WRONG_LANE: Cell<Option<usize>> = const { Cell::new(None) });

    /// Signs with aws-lc-rs, and changes a bit in `WRONG_LANE`.
    unsafe extern "C" fn sign_with_defect(
        points: &Lanes<*mut u8>,
        _: &Lanes<*mut u8>,
        messages: &Lanes<*const u8>,
        lengths: &Lanes<u32>,
        seeds: &Lanes<*const u8>,
        _: &Lanes<*const u8>,
        _: &mut usize,
    ) -> u32 {
        for lane in 0..LANE_COUNT {
            // SAFETY: `call_library` passes valid pointers, and each scalar follows its point.
            unsafe {
                let key = SigningKey::from_seed(seeds[lane].cast::<[u8; 32]>().read());
                let mut signature =
                    key.sign_message(std::slice::from_raw_parts(messages[lane], lengths[lane] as usize));
                signature.0[40] ^= u8::from(WRONG_LANE.get() == Some(lane));
                points[lane].cast::<[u8; 64]>().write(signature.0);
            }
        }
        0
    }

    #[test]
    fn start_and_sample_each_detect_a_defect_of_any_lane() {
        let key = SigningKey::from_seed([1; 32]);
        for wrong_lane in (0..LANE_COUNT).map(Some).chain([None]) {
            WRONG_LANE.set(wrong_lane);
            let signer = CryptoMb { sign: sign_with_defect, has_failed: false.into(), _library: None };
            assert_eq!(signer.check_known_answers().is_ok(), wrong_lane.is_none(), "wrong_lane={wrong_lane:?}");
            let sign_lanes = || signer.sign_lanes(&[(&key, &[2][..]); LANE_COUNT]);
            let is_usable = (0..SAMPLE_INTERVAL * LANE_COUNT).all(|_| sign_lanes().is_some());
            WRONG_LANE.set(None);
            assert_eq!([is_usable, sign_lanes().is_some()], [wrong_lane.is_none(); 2], "wrong_lane={wrong_lane:?}");
        }
    }
}
