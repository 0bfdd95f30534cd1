//! A SHA-512 that computes the inputs which it expects eight at a time.
//!
//! [`PredictingHasher::finish_hash`] returns a digest from a batch only for an input that equals the batch's byte for byte,
//! and otherwise hashes the input alone. A wrong prediction therefore costs time, and cannot change a digest.

use commonware_cryptography::sha512::Digest;
use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;

pub const LANE_COUNT: usize = 8;
/// The length of a seed, of the second half of its digest, of a point and of a public key.
pub const ELEMENT_BYTES: usize = 32;

/// The public and the secret inputs of one signature.
#[derive(Clone, Copy)]
pub struct Lane<'a> {
    pub seed: &'a [u8; ELEMENT_BYTES],
    pub public_key: &'a [u8; ELEMENT_BYTES],
    pub message: &'a [u8],
    /// The signature's first half. It has any value until the signer has hashed the nonces.
    pub point: [u8; ELEMENT_BYTES],
}

#[derive(Default)]
pub struct PredictingHasher {
    input: Vec<u8>,
    predicted_inputs: [Vec<u8>; LANE_COUNT],
    predicted_digests: Vec<Digest>,
    hash_count: usize,
    miss_count: usize,
}

/// `Zeroize` writes one byte at a time, which took a twentieth of a signature's time.
pub fn erase_secret(bytes: &mut [u8]) {
    bytes.fill(0);
    zeroize::optimization_barrier(bytes);
}

/// Only the first element of an input can be secret.
fn clear_input(input: &mut Vec<u8>) {
    match input.first_chunk_mut::<ELEMENT_BYTES>() {
        Some(element) => erase_secret(element),
        None => erase_secret(input),
    }
    input.clear();
}

impl PredictingHasher {
    /// Reserves the memory for a batch, because a reallocation would leave a secret in freed memory.
    pub fn start_batch(&mut self, max_message_bytes: usize) {
        for input in self.predicted_inputs.iter_mut().chain([&mut self.input]) {
            input.reserve(2 * ELEMENT_BYTES + max_message_bytes);
        }
    }

    pub fn start_hash(&mut self) {
        clear_input(&mut self.input);
    }

    pub fn add_input(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// Returns the SHA-512 of the input since [`Self::start_hash`], whatever `get_lane` returns.
    pub fn finish_hash<'a>(&mut self, get_lane: impl Fn(usize) -> Lane<'a>) -> Digest {
        let (stage_index, lane_index) = (self.hash_count / LANE_COUNT, self.hash_count % LANE_COUNT);
        self.hash_count += 1;
        if lane_index == 0 {
            self.predict_stage(stage_index, get_lane);
        }
        if self.input == self.predicted_inputs[lane_index] {
            return self.predicted_digests[lane_index];
        }
        self.miss_count += 1;
        Sha512::hash(&[&self.input])
    }

    /// Erases the secrets, and returns the number of inputs that were not predicted.
    pub fn finish_batch(&mut self) -> usize {
        self.predicted_inputs.iter_mut().chain([&mut self.input]).for_each(clear_input);
        self.replace_digests(Vec::new());
        self.hash_count = 0;
        std::mem::take(&mut self.miss_count)
    }

    /// crypto_mb hashes the eight seeds, then the eight inputs of the nonces, and then those of the challenges.
    fn predict_stage<'a>(&mut self, stage_index: usize, get_lane: impl Fn(usize) -> Lane<'a>) {
        for (index, input) in self.predicted_inputs.iter_mut().enumerate() {
            let Lane { seed, public_key, message, point } = get_lane(index);
            let parts: &[&[u8]] = match stage_index {
                0 => &[seed],
                1 => &[&self.predicted_digests[index].0[ELEMENT_BYTES..], message],
                _ => &[&point, public_key, message],
            };
            clear_input(input);
            parts.iter().for_each(|part| input.extend_from_slice(part));
        }
        self.replace_digests(Sha512::hash_many(&self.predicted_inputs, &Sequential));
    }

    fn replace_digests(&mut self, digests: Vec<Digest>) {
        std::mem::replace(&mut self.predicted_digests, digests)
            .iter_mut()
            .for_each(|digest| erase_secret(&mut digest.0));
    }
}

#[cfg(test)]
mod tests {
    use std::array;

    use super::*;

    const TEXT: [u8; 4_200] = {
        let (mut text, mut index) = ([0; 4_200], 0);
        while index < text.len() {
            text[index] = (index * 31 + index / 251) as u8;
            index += 1;
        }
        text
    };

    fn create_lanes(message_lengths: [usize; LANE_COUNT]) -> [Lane<'static>; LANE_COUNT] {
        let get_element = |offset: usize| TEXT.as_slice()[offset..].first_chunk().unwrap();
        array::from_fn(|index| Lane {
            seed: get_element(index),
            public_key: get_element(100 + index),
            message: &TEXT.as_slice()[index..][..message_lengths[index]],
            point: *get_element(200 + index),
        })
    }

    fn list_inputs(lanes: &[Lane<'_>; LANE_COUNT]) -> Vec<Vec<u8>> {
        let seeds = lanes.map(|lane| lane.seed.to_vec());
        let nonces = lanes.map(|lane| [&Sha512::hash(&[lane.seed]).0[32..], lane.message].concat());
        let challenges = lanes.map(|lane| [&lane.point[..], lane.public_key, lane.message].concat());
        [seeds, nonces, challenges].concat()
    }

    /// Compares each digest with the one-lane hash, and returns the number of misses.
    fn check_digests(hasher: &mut PredictingHasher, lanes: &[Lane<'_>; LANE_COUNT], inputs: &[Vec<u8>]) -> usize {
        hasher.start_batch(TEXT.len());
        for (index, input) in inputs.iter().enumerate() {
            hasher.start_hash();
            input.chunks(100).for_each(|chunk| hasher.add_input(chunk));
            assert_eq!(hasher.finish_hash(|index| lanes[index]), Sha512::hash(&[input]), "index={index}");
        }
        hasher.finish_batch()
    }

    #[test]
    fn expected_order_has_no_miss_at_any_length() {
        let mut hasher = PredictingHasher::default();
        for length in (0..300).chain([1_150, 4_096]) {
            for step in [0, 1, 200] {
                let lanes = create_lanes(array::from_fn(|index| (length + index * step) % 4_097));
                assert_eq!(check_digests(&mut hasher, &lanes, &list_inputs(&lanes)), 0, "length={length}");
            }
        }
    }

    #[test]
    fn any_other_order_or_input_gets_its_own_digest() {
        let (mut hasher, lanes) = (PredictingHasher::default(), create_lanes([1_150; LANE_COUNT]));
        let expected_inputs = list_inputs(&lanes);
        for index in 0..expected_inputs.len() {
            type Change<'a> = &'a dyn Fn(&mut Vec<Vec<u8>>);
            let changes: [Change<'_>; 6] = [
                &|inputs| inputs.swap(index, (index + 1) % 24),
                &|inputs| inputs.insert(index, Vec::new()),
                &|inputs| inputs[index][0] ^= 1,
                &|inputs| *inputs[index].last_mut().unwrap() ^= 1,
                &|inputs| inputs[index].push(0),
                &|inputs| inputs[index].truncate(31),
            ];
            for change_inputs in changes {
                let mut inputs = expected_inputs.clone();
                change_inputs(&mut inputs);
                assert!(check_digests(&mut hasher, &lanes, &inputs) > 0, "index={index}");
            }
            check_digests(&mut hasher, &lanes, &expected_inputs[..index]);
            assert_eq!(check_digests(&mut hasher, &lanes, &expected_inputs), 0);
        }
    }
}
