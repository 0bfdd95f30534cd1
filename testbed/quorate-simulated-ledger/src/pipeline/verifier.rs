//! Checks the size, the format and every signature of each submission in a batch.
//!
//! Verification follows ZIP 215, under which a batch is valid exactly if each of its signatures is, so a verdict never
//! depends on the rest of the batch. As on Solana, a public key of small order is rejected: it would make one
//! signature valid for every message.

use std::sync::atomic::Ordering;

use anyhow::Result;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::VerificationKeyBytes;
use ed25519_zebra::batch::{Item, Verifier};
use hashbrown::HashSet;
use parking_lot::Mutex;
use quorate_ledger::{RejectionCause, Verdict};
use quorate_transaction::{Address, ParseError, ParsedTransaction, RecordMemo, parse_transaction};
use quorate_types::{Digest, RecordEntry, Signature};

use super::{Batch, CheckedSubmission, VerifiedBatch, VerifierQueue};
use crate::ArrivalTime;
use crate::store::Arrival;

/// At 40,000 transactions per second, an entry survives a 300 ms window with a probability of 95%.
const DIGEST_CACHE_SIZE: usize = 1 << 18;
/// An invalid batch is verified again in groups of this size, and only an invalid group one by one.
const RETRY_GROUP_SIZE: usize = 16;

/// A direct-mapped cache of the digests of correctly signed transactions, so that an exact duplicate is not verified
/// again. An eviction costs only a second verification.
pub struct VerifiedDigests(Box<[Mutex<Option<Digest>>]>);

impl Default for VerifiedDigests {
    fn default() -> Self {
        Self((0..DIGEST_CACHE_SIZE).map(|_| Mutex::new(None)).collect())
    }
}

impl VerifiedDigests {
    fn get_entry(&self, digest: Digest) -> &Mutex<Option<Digest>> {
        &self.0[u128::from_le_bytes(digest.0) as usize % DIGEST_CACHE_SIZE]
    }

    fn contains(&self, digest: Digest) -> bool {
        *self.get_entry(digest).lock() == Some(digest)
    }

    fn insert(&self, digest: Digest) {
        *self.get_entry(digest).lock() = Some(digest);
    }
}

/// Without `verified_digests`, every signature counts as valid.
pub fn run_verifier(queue: VerifierQueue, verified_digests: Option<&VerifiedDigests>) -> Result<()> {
    for (batch, result_sender) in queue.jobs {
        let (submissions, _) = check_batch(&batch, verified_digests);
        queue.pending_count.fetch_sub(1, Ordering::Relaxed);
        let _ = result_sender.send(VerifiedBatch { batch, submissions });
    }
    Ok(())
}

/// Returns the transaction if it is well-formed. The arrival's verdict is then that of an invalid signature.
fn parse_submission(bytes: &[u8], time: ArrivalTime, sender_index: u8) -> (Arrival, Option<ParsedTransaction<'_>>) {
    let mut arrival = Arrival {
        arrived_at_ns: time.arrived_at_ns,
        send_stall_us: time.send_stall_us,
        sender_index,
        size_bytes: bytes.len() as u16,
        digest: Digest::from_transaction(bytes),
        signature: Signature([0; 64]),
        fee_payer: Address::default(),
        cosigners: Vec::new(),
        intent_key: None,
        reference_slot: None,
        fee_lamports: None,
        record: None,
        verdict: Verdict::Rejected(RejectionCause::Malformed),
    };
    let transaction = match parse_transaction(bytes) {
        Ok(transaction) => transaction,
        Err(ParseError::TooLarge { .. }) => {
            return (Arrival { verdict: Verdict::Rejected(RejectionCause::TooLarge), ..arrival }, None);
        }
        Err(_) => return (arrival, None),
    };
    arrival.signature = transaction.signature;
    arrival.fee_payer = transaction.fee_payer;
    arrival.cosigners.extend(transaction.account_keys.iter().take(transaction.signatures.len()).skip(1));
    arrival.intent_key = transaction.get_intent_key();
    arrival.record = transaction.get_record().map(|RecordMemo { group, bytes }| {
        Box::new(RecordEntry { group, fee_payer: arrival.fee_payer, signature: arrival.signature, memo: bytes })
    });
    arrival.fee_lamports = transaction.compute_fee_lamports().ok();
    if arrival.fee_lamports.is_none() {
        return (arrival, None);
    }
    (Arrival { verdict: Verdict::Rejected(RejectionCause::InvalidSignature), ..arrival }, Some(transaction))
}

/// Counts every signature as valid.
pub fn check_format(bytes: &[u8], time: ArrivalTime, sender_index: u8) -> CheckedSubmission {
    let (arrival, transaction) = parse_submission(bytes, time, sender_index);
    CheckedSubmission { arrival, blockhash: transaction.map(|transaction| transaction.blockhash) }
}

/// Returns one result per entry of `batch`, and the number of signatures that had to be verified.
fn check_batch(batch: &Batch, verified_digests: Option<&VerifiedDigests>) -> (Vec<CheckedSubmission>, usize) {
    let mut submissions = Vec::with_capacity(batch.entries.len());
    let mut items: Vec<(Digest, Item)> = Vec::with_capacity(batch.entries.len());
    let mut queued_digests = HashSet::with_capacity(batch.entries.len());
    let mut strong_keys = Vec::new();
    for entry in &batch.entries {
        if let Some(checked) = &entry.checked {
            submissions.push(CheckedSubmission::clone(checked));
            continue;
        }
        let bytes = &batch.bytes[entry.byte_range.clone()];
        let (arrival, transaction) = parse_submission(bytes, entry.time, entry.sender_index);
        let digest = arrival.digest;
        let mut is_candidate = |transaction: &ParsedTransaction<'_>| {
            if verified_digests.is_none_or(|verified| verified.contains(digest)) || queued_digests.contains(&digest) {
                return true;
            }
            let is_strong = has_strong_keys(transaction, &mut strong_keys);
            if is_strong {
                queued_digests.insert(digest);
                items.extend(create_items(transaction).map(|item| (digest, item)));
            }
            is_strong
        };
        let blockhash =
            transaction.filter(|transaction| is_candidate(transaction)).map(|transaction| transaction.blockhash);
        submissions.push(CheckedSubmission { arrival, blockhash });
    }

    let invalid_digests = find_invalid_digests(&items);
    for submission in submissions.iter_mut().filter(|submission| invalid_digests.contains(&submission.arrival.digest)) {
        submission.blockhash = None;
    }
    for (digest, _) in items.iter().filter(|item| !invalid_digests.contains(&item.0)) {
        verified_digests.inspect(|verified| verified.insert(*digest));
    }
    (submissions, items.len())
}

/// Returns whether every signer's key is a point of large order. `strong_keys` holds those already checked.
fn has_strong_keys(transaction: &ParsedTransaction<'_>, strong_keys: &mut Vec<Address>) -> bool {
    for key in &transaction.account_keys[..transaction.signatures.len()] {
        if !strong_keys.contains(key) {
            if CompressedEdwardsY(key.to_bytes()).decompress().is_none_or(|point| point.is_small_order()) {
                return false;
            }
            strong_keys.push(*key);
        }
    }
    true
}

fn create_items(transaction: &ParsedTransaction<'_>) -> impl Iterator<Item = Item> {
    transaction.signatures.iter().zip(transaction.account_keys).map(|(signature, key)| {
        let signature = ed25519_zebra::Signature::from_bytes(signature);
        Item::from((VerificationKeyBytes::from(key.to_bytes()), signature, transaction.message))
    })
}

/// Verifies `items` together, and in smaller groups if that fails.
fn find_invalid_digests(items: &[(Digest, Item)]) -> Vec<Digest> {
    if items.len() > 1 {
        let mut verifier = Verifier::new();
        items.iter().for_each(|(_, item)| verifier.queue(item.clone()));
        if verifier.verify(zebra_rand::rng()).is_ok() {
            return Vec::new();
        }
    }
    if items.len() > RETRY_GROUP_SIZE {
        return items.chunks(RETRY_GROUP_SIZE).flat_map(find_invalid_digests).collect();
    }
    items.iter().filter(|(_, item)| item.clone().verify_single().is_err()).map(|&(digest, _)| digest).collect()
}

#[cfg(test)]
mod tests {
    use quorate_transaction::FeePayer;

    use super::*;
    use crate::pipeline::{MAX_BATCH_SIZE, ReplyTarget};

    /// Returns a legacy message without instructions.
    fn create_message(signers: &[Address], blockhash_byte: u8) -> Vec<u8> {
        let keys: Vec<u8> = signers.iter().flat_map(Address::to_bytes).collect();
        [&[signers.len() as u8, 0, 0, signers.len() as u8], &keys[..], &[blockhash_byte; 32], &[0]].concat()
    }

    fn create_transaction(signer_count: u8, blockhash_byte: u8) -> Vec<u8> {
        let signers: Vec<_> = (0..signer_count).map(|index| FeePayer::from_seed([index; 32])).collect();
        let message = create_message(&signers.iter().map(FeePayer::get_address).collect::<Vec<_>>(), blockhash_byte);
        let signatures: Vec<u8> = signers.iter().flat_map(|signer| signer.sign_message(&message).0).collect();
        [&[signer_count], &signatures[..], &message].concat()
    }

    fn check_transactions(transactions: &[&[u8]], cache: &VerifiedDigests) -> (Vec<bool>, usize) {
        let mut batch = Batch::default();
        for bytes in transactions {
            batch.push_submission(bytes, Default::default(), 0, ReplyTarget::Rpc(tokio::sync::oneshot::channel().0));
        }
        let (submissions, verified_count) = check_batch(&batch, Some(cache));
        (submissions.iter().map(|submission| submission.blockhash.is_some()).collect(), verified_count)
    }

    #[test]
    fn exact_duplicate_is_verified_once() {
        let (cache, first, second) = (VerifiedDigests::default(), create_transaction(1, 1), create_transaction(1, 2));
        assert_eq!(check_transactions(&[&first, &second, &first], &cache), (vec![true; 3], 2));
        assert_eq!(check_transactions(&[&second, &first], &cache), (vec![true; 2], 0));
    }

    #[test]
    fn invalid_signature_rejects_only_its_transaction_and_is_never_cached() {
        let (cache, valid) = (VerifiedDigests::default(), create_transaction(2, 1));
        let mut invalid_cosignature = valid.clone();
        invalid_cosignature[1 + 64 + 40] ^= 1;
        let mut changed_message = valid.clone();
        changed_message[valid.len() - 2] ^= 1;
        for _ in 0..2 {
            let transactions = [&invalid_cosignature[..], &valid, &changed_message, &invalid_cosignature];
            assert_eq!(check_transactions(&transactions, &cache).0, [false, true, false, false]);
        }
    }

    #[test]
    fn invalid_signatures_are_found_in_every_group_of_a_full_batch() {
        let expected: Vec<_> = (0..MAX_BATCH_SIZE).map(|index| ![0, 31, 32, 255].contains(&index)).collect();
        let mut transactions: Vec<_> = (0..MAX_BATCH_SIZE).map(|index| create_transaction(1, index as u8)).collect();
        for (transaction, is_valid) in transactions.iter_mut().zip(&expected) {
            transaction[40] ^= u8::from(!is_valid);
        }
        let transactions: Vec<_> = transactions.iter().map(Vec::as_slice).collect();
        assert_eq!(check_transactions(&transactions, &VerifiedDigests::default()).0, expected);
    }

    #[test]
    fn key_of_small_order_is_rejected() {
        // With the identity as key and commitment and a zero scalar, the verification equation holds for any message.
        let mut identity = [0; 32];
        identity[0] = 1;
        let transaction = [&[1], &identity[..], &[0; 32], &create_message(&[identity.into()], 1)].concat();
        assert!(create_items(&parse_transaction(&transaction).unwrap()).all(|item| item.verify_single().is_ok()));
        assert_eq!(check_transactions(&[&transaction], &VerifiedDigests::default()).0, [false]);
    }
}
