//! Packs consecutive values of similar layout into one log record. The intents of one pass share their pin, token, charge and
//! most of their ids, which are about half of their bytes.
//!
//! Each value is compared with the previous one of its *kind*, in words of four bytes. Its packed form is its kind (1 byte), its
//! length (2), one bit for each word that differs, and those words.

use bytes::{Buf, BufMut};

const WORD_BYTES: usize = 4;
/// The words that one byte of the mask covers.
const GROUP_BYTES: usize = 8 * WORD_BYTES;

/// The previous value of each kind. Its length is a multiple of [`GROUP_BYTES`], and never shrinks.
#[derive(Default)]
pub struct DeltaCodec {
    references: [Vec<u8>; Self::KIND_COUNT],
    value: Vec<u8>,
}

fn grow_reference(reference: &mut Vec<u8>, length: usize) -> &mut [[u8; GROUP_BYTES]] {
    let padded_length = length.next_multiple_of(GROUP_BYTES);
    reference.resize(reference.len().max(padded_length), 0);
    reference[..padded_length].as_chunks_mut().0
}

impl DeltaCodec {
    pub const KIND_COUNT: usize = 2;

    /// Starts a sequence that does not depend on earlier values.
    pub fn reset(&mut self) {
        self.references.iter_mut().for_each(Vec::clear);
    }

    /// Appends the packed form of the value that `encode` writes. Returns false, and appends nothing, if that has over 65,535 bytes.
    pub fn pack_value(&mut self, kind: usize, encode: impl FnOnce(&mut Vec<u8>), output: &mut Vec<u8>) -> bool {
        self.value.clear();
        encode(&mut self.value);
        let Ok(length) = u16::try_from(self.value.len()) else { return false };
        let reference = grow_reference(&mut self.references[kind], length.into());
        self.value.resize(reference.len() * GROUP_BYTES, 0);
        output.put_u8(kind as u8);
        output.put_u16_le(length);
        let start = output.len();
        output.resize(start + reference.len() * (1 + GROUP_BYTES), 0);
        let (masks, words) = output[start..].split_at_mut(reference.len());
        let (words, mut word_count) = (words.as_chunks_mut::<WORD_BYTES>().0, 0);
        for ((group, previous), mask) in self.value.as_chunks::<GROUP_BYTES>().0.iter().zip(reference).zip(masks) {
            for (index, (word, old)) in group.as_chunks().0.iter().zip(previous.as_chunks::<WORD_BYTES>().0).enumerate()
            {
                // An equal word is overwritten by the next, so no branch depends on the data.
                words[word_count] = *word;
                word_count += usize::from(word != old);
                *mask |= u8::from(word != old) << index;
            }
            *previous = *group;
        }
        let unused_bytes = (words.len() - word_count) * WORD_BYTES;
        output.truncate(output.len() - unused_bytes);
        true
    }

    /// Removes one packed value from `input`. Returns `None` if that is malformed.
    pub fn unpack_value(&mut self, input: &mut &[u8]) -> Option<&[u8]> {
        let (kind, length) = (input.try_get_u8().ok()?, usize::from(input.try_get_u16_le().ok()?));
        let reference = grow_reference(self.references.get_mut(usize::from(kind))?, length);
        let masks = input.split_off(..reference.len())?;
        for (group, mask) in reference.iter_mut().zip(masks) {
            for (index, word) in group.as_chunks_mut::<WORD_BYTES>().0.iter_mut().enumerate() {
                if mask >> index & 1 == 1 {
                    input.try_copy_to_slice(word).ok()?;
                }
            }
        }
        Some(&reference.as_flattened()[..length])
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn values_round_trip_and_a_truncated_one_is_rejected() {
        let (mut random, mut packed, mut values) = (ChaCha8Rng::seed_from_u64(1), Vec::new(), Vec::new());
        let mut codec = DeltaCodec::default();
        for _ in 0..2_000 {
            let value = Vec::from_iter((0..random.random_range(0..200)).map(|_| u8::from(random.random_bool(0.1))));
            assert!(codec.pack_value(random.random_range(0..2), |output| output.extend(&value), &mut packed));
            values.push(value);
        }
        assert!(!codec.pack_value(0, |output| output.resize(65_536, 1), &mut packed));
        for (end, expected_count) in [(packed.len(), values.len()), (packed.len() - 1, values.len() - 1)] {
            codec.reset();
            let mut input = &packed[..end];
            let unpacked = Vec::from_iter(std::iter::from_fn(|| codec.unpack_value(&mut input).map(<[u8]>::to_vec)));
            assert!(unpacked == values[..expected_count], "end={end}");
        }
    }

    #[test]
    fn repeated_words_take_one_bit() {
        let (mut codec, mut packed) = (DeltaCodec::default(), Vec::new());
        codec.pack_value(0, |output| output.extend([7; 128]), &mut Vec::new());
        codec.pack_value(0, |output| output.extend([8].iter().chain(&[7; 127])), &mut packed);
        assert_eq!(hex::encode(packed), "0080000100000008070707");
    }
}
