//! Intel's eight-lane Ed25519 signer with an eight-lane SHA-512. `scripts/install-crypto-mb` links the two.
//!
//! The four `SHA512` functions here replace those of `libcrypto_mb.a`, and have their results for any sequence of calls. They
//! only predict that sequence, to hash eight inputs at once. RFC 8032 and the curve arithmetic stay in crypto_mb.

mod predictions;

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::{ptr, slice};

use self::predictions::{ELEMENT_BYTES, LANE_COUNT, Lane, PredictingHasher, erase_secret};

type Lanes<T> = [T; LANE_COUNT];
type Element = [u8; ELEMENT_BYTES];

/// The arguments of the call of [`quorate_sign_lanes`] that is in progress on a thread.
#[derive(Clone, Copy)]
struct Batch {
    points: Lanes<*mut Element>,
    messages: Lanes<*const u8>,
    message_lengths: Lanes<u32>,
    seeds: Lanes<*const Element>,
    public_keys: Lanes<*const Element>,
}

thread_local! {
    static HASHER: RefCell<PredictingHasher> = RefCell::default();
    static BATCH: RefCell<Option<Batch>> = const { RefCell::new(None) };
    /// The address of the state whose input `HASHER` has, or null.
    static OPEN_STATE: Cell<*mut c_void> = const { Cell::new(ptr::null_mut()) };
}

#[cfg(not(test))]
unsafe extern "C" {
    fn mbx_ed25519_sign_mb8(
        points: &Lanes<*mut Element>,
        scalars: &Lanes<*mut Element>,
        messages: &Lanes<*const u8>,
        message_lengths: &Lanes<u32>,
        seeds: &Lanes<*const Element>,
        public_keys: &Lanes<*const Element>,
    ) -> u32;
}

/// Calls `mbx_ed25519_sign_mb8` and returns its status. `miss_count` gets the number of inputs that were hashed alone.
///
/// # Safety
/// Each pointer is valid for its type or its message's length, and each output is initialized.
#[cfg(not(test))]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn quorate_sign_lanes(
    points: &Lanes<*mut Element>,
    scalars: &Lanes<*mut Element>,
    messages: &Lanes<*const u8>,
    message_lengths: &Lanes<u32>,
    seeds: &Lanes<*const Element>,
    public_keys: &Lanes<*const Element>,
    miss_count: &mut usize,
) -> u32 {
    BATCH.set(Some(Batch {
        points: *points,
        messages: *messages,
        message_lengths: *message_lengths,
        seeds: *seeds,
        public_keys: *public_keys,
    }));
    HASHER.with_borrow_mut(|hasher| hasher.start_batch(message_lengths.iter().copied().fold(0, u32::max) as usize));
    // SAFETY: the caller guarantees the pointers.
    let status = unsafe { mbx_ed25519_sign_mb8(points, scalars, messages, message_lengths, seeds, public_keys) };
    *miss_count = HASHER.with_borrow_mut(PredictingHasher::finish_batch);
    BATCH.set(None);
    status
}

/// There is one input at a time, so interleaved hashes abort the process instead of getting a wrong digest.
fn replace_open_state(expected: *mut c_void, state: *mut c_void) {
    assert_eq!(OPEN_STATE.replace(state), expected, "crypto_mb has interleaved two hashes");
}

#[unsafe(no_mangle)]
pub extern "C" fn SHA512Init(state: *mut c_void) {
    replace_open_state(ptr::null_mut(), state);
    HASHER.with_borrow_mut(PredictingHasher::start_hash);
}

/// # Safety
/// `input` points to `length` readable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn SHA512Update(input: *const u8, length: c_int, state: *mut c_void) {
    replace_open_state(state, state);
    // SAFETY: the caller guarantees the range.
    let input = unsafe { slice::from_raw_parts(input, length.try_into().expect("a length is not negative")) };
    HASHER.with_borrow_mut(|hasher| hasher.add_input(input));
}

/// # Safety
/// `output` points to 64 writable bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn SHA512Final(output: *mut [u8; 64], state: *mut c_void) {
    replace_open_state(state, ptr::null_mut());
    let get_lane = |index: usize| {
        BATCH.with_borrow(|batch| {
            let batch = batch.as_ref().expect("only quorate_sign_lanes calls crypto_mb");
            // SAFETY: that call's pointers are valid until it returns, and its thread is in this function.
            unsafe {
                Lane {
                    seed: &*batch.seeds[index],
                    public_key: &*batch.public_keys[index],
                    message: slice::from_raw_parts(batch.messages[index], batch.message_lengths[index] as usize),
                    point: batch.points[index].read(),
                }
            }
        })
    };
    let mut digest = HASHER.with_borrow_mut(|hasher| hasher.finish_hash(get_lane));
    // SAFETY: the caller guarantees `output`.
    unsafe { output.write(digest.0) };
    erase_secret(&mut digest.0);
}

/// # Safety
/// See [`SHA512Update`] and [`SHA512Final`].
#[unsafe(no_mangle)]
pub unsafe extern "C" fn SHA512MsgDigest(input: *const u8, length: c_int, output: *mut [u8; 64]) {
    let state = output.cast();
    SHA512Init(state);
    // SAFETY: the caller guarantees both ranges.
    unsafe {
        SHA512Update(input, length, state);
        SHA512Final(output, state);
    }
}
