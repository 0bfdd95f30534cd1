//! A version 1 transaction can exceed one submission datagram, and then goes out as several fragments.
//!
//! A fragment takes the place of the transaction in a submission. It is the byte `0xff`, with which no transaction starts,
//! the transaction's length (2) and checksum (8), the fragment's index (1), and its part of the transaction.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};
use quorate_transaction::{MAX_TRANSACTION_BYTES, MAX_VERSION_1_BYTES};
use xxhash_rust::xxh3::xxh3_64;

const FRAGMENT_PREFIX: u8 = 0xff;
const CHUNK_BYTES: usize = MAX_TRANSACTION_BYTES - 12;
/// The fragments of one copy are sent together, so only loss or reordering leaves a transaction incomplete.
const MAX_INCOMPLETE_COUNT: usize = 256;

/// Returns the number of datagrams that a transaction takes.
pub fn count_fragments(byte_count: usize) -> usize {
    if byte_count <= MAX_TRANSACTION_BYTES { 1 } else { byte_count.div_ceil(CHUNK_BYTES) }
}

/// Passes `transaction` to `handle_fragment`, as a whole if it fits a submission.
pub fn split_transaction(transaction: &[u8], mut handle_fragment: impl FnMut(&[u8])) {
    if transaction.len() <= MAX_TRANSACTION_BYTES {
        return handle_fragment(transaction);
    }
    let checksum = xxh3_64(transaction);
    for (index, chunk) in (0..).zip(transaction.chunks(CHUNK_BYTES)) {
        let mut fragment = vec![FRAGMENT_PREFIX];
        fragment.put_u16_le(transaction.len() as u16);
        fragment.put_u64_le(checksum);
        fragment.put_u8(index);
        fragment.put_slice(chunk);
        handle_fragment(&fragment);
    }
}

struct IncompleteTransaction {
    sender_index: u8,
    checksum: u64,
    bytes: Vec<u8>,
    /// A bit per fragment.
    missing_mask: u8,
}

#[derive(Default)]
pub struct FragmentAssembler {
    incomplete: VecDeque<IncompleteTransaction>,
}

impl FragmentAssembler {
    /// Takes the `bytes` of a submission, and passes on a transaction once it is complete. Bytes that are no valid fragment
    /// count as a transaction, which the ledger then rejects.
    pub fn add_submission(&mut self, sender_index: u8, bytes: &[u8], handle_transaction: impl FnOnce(&[u8])) {
        let Some((length, checksum, index, chunk)) = parse_fragment(bytes) else { return handle_transaction(bytes) };
        let is_same = |each: &IncompleteTransaction| {
            (each.sender_index, each.checksum, each.bytes.len()) == (sender_index, checksum, length)
        };
        let known = self.incomplete.iter().rposition(is_same).and_then(|position| self.incomplete.remove(position));
        let mut transaction = known.unwrap_or_else(|| {
            let missing_mask = (1 << count_fragments(length)) - 1;
            IncompleteTransaction { sender_index, checksum, bytes: vec![0; length], missing_mask }
        });
        transaction.bytes[index * CHUNK_BYTES..][..chunk.len()].copy_from_slice(chunk);
        transaction.missing_mask &= !(1 << index);
        if transaction.missing_mask == 0 {
            return handle_transaction(&transaction.bytes);
        }
        self.incomplete.push_back(transaction);
        self.incomplete.drain(..self.incomplete.len().saturating_sub(MAX_INCOMPLETE_COUNT));
    }
}

/// Returns the transaction's length and checksum, and the fragment's index and content.
fn parse_fragment(bytes: &[u8]) -> Option<(usize, u64, usize, &[u8])> {
    let mut input = bytes.strip_prefix(&[FRAGMENT_PREFIX])?;
    let (length, checksum) = (usize::from(input.try_get_u16_le().ok()?), input.try_get_u64_le().ok()?);
    let index = usize::from(input.try_get_u8().ok()?);
    let expected_length = length.checked_sub(index * CHUNK_BYTES)?.min(CHUNK_BYTES);
    let is_valid =
        (MAX_TRANSACTION_BYTES + 1..=MAX_VERSION_1_BYTES).contains(&length) && input.len() == expected_length;
    is_valid.then_some((length, checksum, index, input))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_fragments(transaction: &[u8]) -> Vec<Vec<u8>> {
        let mut fragments = Vec::new();
        split_transaction(transaction, |fragment| fragments.push(fragment.to_vec()));
        fragments
    }

    fn assemble_fragments<'a>(fragments: impl IntoIterator<Item = (u8, &'a Vec<u8>)>) -> Vec<Vec<u8>> {
        let (mut assembler, mut transactions) = (FragmentAssembler::default(), Vec::new());
        for (sender_index, fragment) in fragments {
            assembler.add_submission(sender_index, fragment, |bytes| transactions.push(bytes.to_vec()));
        }
        transactions
    }

    #[test]
    fn transaction_of_any_size_is_assembled_from_fragments_in_reverse_order() {
        for length in 1..=MAX_VERSION_1_BYTES {
            let transaction = Vec::from_iter((0..=250).cycle().take(length));
            let fragments = list_fragments(&transaction);
            assert_eq!(fragments.len(), count_fragments(length));
            assert!(fragments.iter().all(|fragment| fragment.len() <= MAX_TRANSACTION_BYTES));
            assert_eq!(assemble_fragments(fragments.iter().rev().map(|fragment| (0, fragment))), [transaction]);
        }
    }

    #[test]
    fn fragments_of_other_transactions_or_senders_complete_nothing() {
        let [first, second] = [1, 2].map(|byte| list_fragments(&[byte; 2000]));
        let mixed = [(0, &first[0]), (0, &first[0]), (0, &second[1]), (1, &first[1])];
        assert_eq!(assemble_fragments(mixed), [[0; 0]; 0]);
        assert_eq!(assemble_fragments(mixed.into_iter().chain([(0, &first[1])])), [[1; 2000]]);
        let truncated = first[0][..100].to_vec();
        assert_eq!(assemble_fragments([(0, &truncated)]), [&truncated[..]]);
    }
}
