//! The encoding of an outcome between executors: a bit mask of the four-byte words of its stored form that are not
//! zero, then those words. A refusal takes about a third of its stored size.

use std::borrow::Borrow;

use quorate_types::Outcome;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

const WORD_BYTES: usize = 4;
const WORD_COUNT: usize = Outcome::ENCODED_BYTES / WORD_BYTES;
const _: () = assert!(Outcome::ENCODED_BYTES.is_multiple_of(WORD_BYTES) && WORD_COUNT <= u64::BITS as usize);

type Words = SmallVec<[[u8; WORD_BYTES]; WORD_COUNT]>;

pub fn serialize<S: Serializer>(outcome: &impl Borrow<Outcome>, serializer: S) -> Result<S::Ok, S::Error> {
    let (bytes, mut mask, mut words) = (outcome.borrow().to_bytes(), 0_u64, Words::new());
    for (index, &word) in bytes.as_chunks().0.iter().enumerate().filter(|(_, word)| **word != [0; WORD_BYTES]) {
        mask |= 1 << index;
        words.push(word);
    }
    (mask, words).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>, T: From<Outcome>>(deserializer: D) -> Result<T, D::Error> {
    let (mask, words) = <(u64, Words)>::deserialize(deserializer)?;
    let mut bytes = [0; Outcome::ENCODED_BYTES];
    let indexes = (0..WORD_COUNT).filter(|index| mask >> index & 1 == 1);
    indexes.zip(&words).for_each(|(index, word)| bytes.as_chunks_mut().0[index] = *word);
    let outcome = Outcome::from_bytes(&bytes).filter(|_| words.len() == mask.count_ones() as usize);
    outcome.map(T::from).ok_or_else(|| D::Error::custom("invalid outcome"))
}
