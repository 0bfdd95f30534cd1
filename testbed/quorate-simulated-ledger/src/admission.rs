//! The rules for a correctly signed transaction: the age of its blockhash, and duplicate signatures.

use std::collections::VecDeque;

use hashbrown::HashMap;
use quorate_ledger::{RejectionCause, Verdict};
use quorate_transaction::Hash;
use quorate_types::{Signature, Slot};

/// The first 16 bytes of a signature's scalar. It depends on a hash of the message, so a signer cannot choose it.
type SignatureKey = [u8; 16];

fn to_signature_key(signature: &Signature) -> SignatureKey {
    *signature.0[32..].first_chunk().expect("the scalar has 32 bytes")
}

/// The landings that refer to one blockhash, each with its age. They are dropped when the blockhash expires, because
/// the age rule then rejects every duplicate.
struct RecentSlot {
    blockhash: Hash,
    landing_ages: HashMap<SignatureKey, u16>,
}

pub struct Admission {
    max_blockhash_age: u16,
    open_slot: Slot,
    /// The slots that a transaction may refer to, oldest first. The last one precedes `open_slot`.
    recent_slots: VecDeque<RecentSlot>,
    slots_by_blockhash: HashMap<Hash, Slot>,
}

impl Admission {
    /// Starts at `open_slot`, with no landing recorded.
    pub fn new(max_blockhash_age: u16, open_slot: Slot, get_blockhash: impl Fn(Slot) -> Hash) -> Self {
        let mut admission = Self {
            max_blockhash_age,
            open_slot: open_slot.saturating_sub(max_blockhash_age.into()),
            recent_slots: VecDeque::new(),
            slots_by_blockhash: HashMap::new(),
        };
        while admission.open_slot < open_slot {
            admission.end_slot(get_blockhash(admission.open_slot));
        }
        admission
    }

    pub fn get_open_slot(&self) -> Slot {
        self.open_slot
    }

    /// Returns the slot of `blockhash` if a transaction that refers to it can land in the open slot.
    pub fn find_reference_slot(&self, blockhash: &Hash) -> Option<Slot> {
        self.slots_by_blockhash.get(blockhash).copied()
    }

    /// Returns the verdict that [`Admission::admit_transaction`] would give, but records no landing.
    pub fn judge_transaction(&mut self, signature: &Signature, reference_slot: Option<Slot>) -> Verdict {
        let verdict = self.admit_transaction(signature, reference_slot);
        if let Some(slot) = reference_slot.filter(|_| verdict.is_accepted()) {
            let index = self.recent_slots.len() - (self.open_slot - slot) as usize;
            self.recent_slots[index].landing_ages.remove(&to_signature_key(signature));
        }
        verdict
    }

    /// Returns the verdict, and records the landing if it is `Accepted`.
    pub fn admit_transaction(&mut self, signature: &Signature, reference_slot: Option<Slot>) -> Verdict {
        let age = reference_slot.and_then(|slot| self.open_slot.checked_sub(slot)).unwrap_or(0);
        if !(1..=self.recent_slots.len() as u64).contains(&age) {
            return Verdict::Rejected(RejectionCause::BlockhashNotFound);
        }
        let index = self.recent_slots.len() - age as usize;
        match self.recent_slots[index].landing_ages.try_insert(to_signature_key(signature), age as u16) {
            Ok(_) => Verdict::Accepted { slot: self.open_slot },
            Err(occupied) => {
                Verdict::AlreadyProcessed { slot: self.open_slot - age + u64::from(*occupied.entry.get()) }
            }
        }
    }

    /// Ends the open slot, whose blockhash is `blockhash`.
    pub fn end_slot(&mut self, blockhash: Hash) {
        if self.recent_slots.len() == usize::from(self.max_blockhash_age)
            && let Some(expired) = self.recent_slots.pop_front()
        {
            self.slots_by_blockhash.remove(&expired.blockhash);
        }
        self.slots_by_blockhash.insert(blockhash, self.open_slot);
        self.recent_slots.push_back(RecentSlot { blockhash, landing_ages: HashMap::new() });
        self.open_slot += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_blockhash(slot: Slot) -> Hash {
        Hash::new_from_array([slot as u8; 32])
    }

    fn submit_transaction(admission: &mut Admission, signature_byte: u8, reference_slot: Slot) -> Verdict {
        let reference_slot = admission.find_reference_slot(&get_blockhash(reference_slot));
        admission.admit_transaction(&Signature([signature_byte; 64]), reference_slot)
    }

    const NOT_FOUND: Verdict = Verdict::Rejected(RejectionCause::BlockhashNotFound);

    #[test]
    fn age_limit_is_inclusive_and_the_open_slot_has_no_blockhash() {
        let mut admission = Admission::new(150, 200, get_blockhash);
        let accepted = Verdict::Accepted { slot: 200 };
        for (reference_slot, expected) in [(49, NOT_FOUND), (50, accepted), (199, accepted), (200, NOT_FOUND)] {
            assert_eq!(submit_transaction(&mut admission, reference_slot as u8, reference_slot), expected);
        }
    }

    #[test]
    fn duplicate_reports_the_first_landing_until_its_blockhash_expires() {
        let mut admission = Admission::new(150, 200, get_blockhash);
        assert_eq!(submit_transaction(&mut admission, 1, 52), Verdict::Accepted { slot: 200 });
        for slot in 200..=202 {
            assert_eq!(submit_transaction(&mut admission, 1, 52), Verdict::AlreadyProcessed { slot: 200 });
            admission.end_slot(get_blockhash(slot));
        }
        assert_eq!(submit_transaction(&mut admission, 1, 52), NOT_FOUND);
        assert!(admission.recent_slots.iter().all(|slot| slot.landing_ages.is_empty()));
    }
}
