//! Verifies signatures under ZIP 215, as the ledger does. A batch is then valid exactly if each of its signatures is.

use std::cell::{Cell, RefCell};

use ed25519_zebra::batch::{Item, Verifier};
use ed25519_zebra::{Signature, VerificationKeyBytes};
use quorate_transaction::parse_transaction;

/// A signature costs a quarter of its single verification in a batch of this size.
const BATCH_SIZE: usize = 2048;

pub(crate) struct SignatureVerifier {
    /// The signatures that were reported as valid before their verification. `None` verifies each at once.
    deferred: Option<RefCell<Vec<Item>>>,
    has_invalid_batch: Cell<bool>,
}

impl SignatureVerifier {
    /// Returns the result of `check` with true verdicts. The first call assumes that every signature is valid, and only a
    /// wrong assumption causes a second.
    pub fn run_check<T>(check: impl Fn(&Self) -> T) -> T {
        let optimistic = Self { deferred: Some(RefCell::default()), has_invalid_batch: Cell::new(false) };
        let result = check(&optimistic);
        optimistic.deferred.iter().for_each(|items| optimistic.verify_batch(&mut items.borrow_mut()));
        if optimistic.has_invalid_batch.get() { check(&Self { deferred: None, ..optimistic }) } else { result }
    }

    /// The fee payer is the only signer of a generated action.
    pub fn is_signature_valid(&self, bytes: &[u8]) -> bool {
        let transaction = parse_transaction(bytes).expect("the builder's output is well-formed");
        let key = VerificationKeyBytes::from(transaction.fee_payer.to_bytes());
        let item = Item::from((key, Signature::from_bytes(&transaction.signature.0), transaction.message));
        let Some(deferred) = &self.deferred else { return item.verify_single().is_ok() };
        let mut items = deferred.borrow_mut();
        items.push(item);
        if items.len() == BATCH_SIZE {
            self.verify_batch(&mut items);
        }
        true
    }

    fn verify_batch(&self, items: &mut Vec<Item>) {
        let mut verifier = Verifier::new();
        items.drain(..).for_each(|item| verifier.queue(item));
        if verifier.verify(zebra_rand::rng()).is_err() {
            self.has_invalid_batch.set(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_transaction::{Hash, SigningKey, build_record_transaction};

    use super::*;

    #[test]
    fn invalid_signature_is_found_in_a_full_batch_and_in_the_last() {
        let key = SigningKey::from_seed([1; 32]);
        let build_bytes = |group| build_record_transaction(&key, group, &[], &Hash::default()).unwrap().bytes;
        let transactions = Vec::from_iter((0..BATCH_SIZE as u32 + 2).map(build_bytes));
        for expected in [None, Some(0), Some(BATCH_SIZE - 1), Some(BATCH_SIZE + 1)] {
            let mut transactions = transactions.clone();
            expected.inspect(|&index| transactions[index][40] ^= 1);
            let find_invalid = |verifier: &SignatureVerifier| {
                transactions.iter().position(|bytes| !verifier.is_signature_valid(bytes))
            };
            assert_eq!(SignatureVerifier::run_check(find_invalid), expected);
        }
    }
}
