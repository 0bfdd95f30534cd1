//! The public eight-lane Ed25519 signer of Intel's crypto_mb, which `scripts/install-crypto-mb` installs.

use std::array;
use std::ffi::c_int;

use libloading::Library;
use quorate_types::Signature;

use super::SigningKey;

pub const LANE_COUNT: usize = 8;

const LIBRARY_NAME: &str = "libcrypto_mb.so";
/// `MBX_ALGO_ED25519` of `crypto_mb/cpu_features.h`.
const ED25519_ALGORITHM: c_int = 14;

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

/// `mbx_ed25519_sign_mb8` returns four status bits per lane, all zero on success.
type Sign = unsafe extern "C" fn(
    signature_r: &Lanes<*mut u8>,
    signature_s: &Lanes<*mut u8>,
    messages: &Lanes<*const u8>,
    message_lengths: &Lanes<u32>,
    private_keys: &Lanes<*const u8>,
    public_keys: &Lanes<*const u8>,
) -> u32;

pub struct CryptoMb {
    sign: Sign,
    /// Keeps `sign` mapped.
    _library: Library,
}

impl CryptoMb {
    /// Fails if the library is not installed, does not support this CPU, or computes a wrong signature.
    pub fn load() -> Result<Self, String> {
        let describe_error = |error: libloading::Error| match std::error::Error::source(&error) {
            Some(cause) => cause.to_string(),
            None => format!("{LIBRARY_NAME}: {error}"),
        };
        // SAFETY: the library's initializers have no preconditions, and both types follow its public headers.
        let (lane_count, signer) = unsafe {
            let library = Library::new(LIBRARY_NAME).map_err(describe_error)?;
            let get_info = *library.get::<GetAlgorithmInfo>(c"mbx_get_algo_info").map_err(describe_error)?;
            let sign = *library.get::<Sign>(c"mbx_ed25519_sign_mb8").map_err(describe_error)?;
            (get_info(ED25519_ALGORITHM), Self { sign, _library: library })
        };
        if lane_count != LANE_COUNT as u64 {
            return Err(format!("{LIBRARY_NAME} has no Ed25519 for this CPU, which needs AVX-512 IFMA"));
        }
        signer.check_known_answers()?;
        Ok(signer)
    }

    /// Compares every lane with RFC 8032, and then with aws-lc-rs on different keys and transaction-sized messages.
    fn check_known_answers(&self) -> Result<(), String> {
        let [seed, message, signature] = KNOWN_ANSWER.map(|text| hex::decode(text).expect("the constant is hex"));
        let key = SigningKey::from_seed(seed.try_into().expect("the seed has 32 bytes"));
        let has_known_answer =
            self.sign_lanes(&[(&key, &message[..]); LANE_COUNT])?.iter().all(|lane| lane.0[..] == signature);

        let keys: Lanes<_> = array::from_fn(|lane| SigningKey::from_seed([lane as u8; 32]));
        let text: Vec<u8> = (0..=u8::MAX).cycle().take(1_200).collect();
        let jobs: Lanes<_> = array::from_fn(|lane| (&keys[lane], &text[lane * 37..]));
        if has_known_answer && self.sign_lanes(&jobs)? == jobs.map(|(key, message)| key.sign_message(message)) {
            Ok(())
        } else {
            Err(format!("{LIBRARY_NAME} failed its known-answer test"))
        }
    }

    /// Signs 1 to 8 messages. The remaining lanes sign the empty message with the first key, and must be discarded.
    pub fn sign_lanes(&self, jobs: &[(&SigningKey, &[u8])]) -> Result<Lanes<Signature>, String> {
        let lanes: Lanes<_> = array::from_fn(|lane| jobs.get(lane).copied().unwrap_or((jobs[0].0, &jobs[0].1[..0])));
        let mut signatures = [Signature([0; 64]); LANE_COUNT];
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
            )
        };
        if status == 0 { Ok(signatures) } else { Err(format!("mbx_ed25519_sign_mb8 failed: status={status:#x}")) }
    }
}
