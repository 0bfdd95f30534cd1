//! The rule that an executor uses one ledger only.
//!
//! A refusal rests on the blocks of the ledger to which the transaction went, and on that ledger's age limit. Another
//! ledger's blocks, or a higher limit, would prove a landed intent refused.

use std::sync::OnceLock;

use quorate_types::Slot;

pub type GenesisHash = [u8; 32];

/// How a ledger differs from the expected one, with the expected value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerMismatch {
    GenesisHash(GenesisHash),
    MaxBlockhashAge(Slot),
}

pub struct ExpectedLedger {
    /// The stored hash, or else the first that a ledger stated.
    genesis_hash: OnceLock<GenesisHash>,
    max_blockhash_age: Slot,
}

impl ExpectedLedger {
    pub fn new(stored_hash: Option<GenesisHash>, max_blockhash_age: Slot) -> Self {
        Self { genesis_hash: stored_hash.map_or_else(OnceLock::new, OnceLock::from), max_blockhash_age }
    }

    pub fn get_genesis_hash(&self) -> Option<GenesisHash> {
        self.genesis_hash.get().copied()
    }

    pub fn get_max_blockhash_age(&self) -> Slot {
        self.max_blockhash_age
    }

    /// Checks what a ledger states on a new connection. After an error the driver passes on nothing from it, and exits.
    pub fn check_identity(&self, genesis_hash: GenesisHash, max_blockhash_age: Slot) -> Result<(), LedgerMismatch> {
        let expected_hash = *self.genesis_hash.get_or_init(|| genesis_hash);
        if genesis_hash != expected_hash {
            Err(LedgerMismatch::GenesisHash(expected_hash))
        } else if max_blockhash_age != self.max_blockhash_age {
            Err(LedgerMismatch::MaxBlockhashAge(self.max_blockhash_age))
        } else {
            Ok(())
        }
    }
}
