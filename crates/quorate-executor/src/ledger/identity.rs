//! Ties a data directory to one ledger, and stores what [`ExpectedLedger`] compares.

use std::sync::atomic::{AtomicBool, Ordering};

use quorate_ledger::{LedgerIdentity, Subscription};
use quorate_rules::{ExpectedLedger, LedgerMismatch};
use quorate_storage::{DataDirectory, DirectoryState, OutcomeStore};
use quorate_transaction::Hash;
use quorate_types::{OutcomeStatus, Signature, Slot};

use super::LedgerState;

const SCAN_PAGE_COUNT: u64 = 4096;

pub(super) struct IdentityCheck {
    directory: DataDirectory,
    expected: ExpectedLedger,
    /// The hash is stored, and no connection has contradicted it.
    is_confirmed: AtomicBool,
}

impl IdentityCheck {
    pub fn open(directory: DataDirectory, max_blockhash_age: Slot) -> anyhow::Result<Self> {
        let stored = directory.read_ledger_identity()?;
        let expected = ExpectedLedger::new(stored, max_blockhash_age);
        Ok(Self { directory, expected, is_confirmed: stored.is_some().into() })
    }

    /// Returns the difference between `actual` and this executor's ledger as the error.
    pub fn check(&self, &LedgerIdentity { genesis_hash, max_blockhash_age }: &LedgerIdentity) -> Result<(), String> {
        self.expected.check_identity(genesis_hash.to_bytes(), max_blockhash_age).map_err(|mismatch| match mismatch {
            LedgerMismatch::GenesisHash(expected) => format!(
                "its genesis hash is {genesis_hash}, but data_dir={} belongs to the ledger with the genesis hash {}; \
                 connect to that ledger, or create a new cluster",
                self.directory.get_path().display(),
                Hash::new_from_array(expected)
            ),
            LedgerMismatch::MaxBlockhashAge(expected) => {
                format!("its blockhash age limit is {max_blockhash_age}, but settings.max_blockhash_age is {expected}")
            }
        })
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Ordering::Relaxed)
    }

    pub fn revoke(&self) {
        self.is_confirmed.store(false, Ordering::Relaxed);
    }
}

impl LedgerState {
    /// Returns the stored genesis hash, or else the one that the ledger has stated.
    pub fn get_genesis_hash(&self) -> Option<Hash> {
        self.identity.expected.get_genesis_hash().map(Hash::new_from_array)
    }

    /// Verifies the ledger before recovery, if `store` has a landing to verify it by. An incarnation would otherwise keep
    /// a wrong ledger's slot, and every later cold start would wait for that slot.
    pub fn verify_history(&self, store: &OutcomeStore) -> anyhow::Result<()> {
        if self.identity.is_confirmed() {
            return Ok(());
        }
        self.check_earlier_intents()?;
        // A receipt names the open slot, so the ledger may have completed only the one before it.
        self.find_landing_to_verify(store)?.map_or(Ok(()), |(slot, _)| self.adopt_identity(slot - 1, store))
    }

    /// Fails if an earlier cluster has used a fee payer. It precedes the first state and the stored identity, so a new
    /// cluster's directory casts no vote until it has passed once. An empty directory starts only from those that have.
    fn check_earlier_intents(&self) -> anyhow::Result<()> {
        let is_formatted = self.identity.directory.get_state() == DirectoryState::Formatted;
        let Some(solana) = self.get_solana().filter(|_| is_formatted) else { return Ok(()) };
        let subscribe = |_| {
            let identity = self.connection.subscribe_state()?.identity;
            solana.check_earlier_intents()?;
            Ok(Subscription { identity, messages: Box::new(std::iter::once(Ok(()))) })
        };
        self.run_subscription("fee payer history", subscribe, |()| Ok(Some(())))
    }

    fn find_landing_to_verify(&self, store: &OutcomeStore) -> anyhow::Result<Option<(Slot, Signature)>> {
        let landing = if self.get_solana().is_some() { None } else { find_newest_landing(store)? };
        // No transaction can be built before the ledger has a history of blockhashes, so an earlier landing is synthetic.
        Ok(landing.filter(|landing| landing.0 >= self.identity.expected.get_max_blockhash_age()))
    }

    /// Stores the ledger's identity if the directory has none: it is new, rebuilt from the peers, or from version 0.1.0.
    /// In the last two cases the ledger must have reached `followed_slot`, and hold the newest landing in `store`.
    pub(super) fn adopt_identity(&self, followed_slot: Slot, store: &OutcomeStore) -> anyhow::Result<()> {
        if self.identity.is_confirmed() {
            return Ok(());
        }
        self.check_earlier_intents()?;
        let subscribe = |_| {
            let identity = self.connection.subscribe_blocks(followed_slot + 1)?.identity;
            Ok(Subscription { identity, messages: Box::new(std::iter::once(Ok(()))) })
        };
        self.run_subscription("block", subscribe, |()| Ok(Some(())))?;
        if let Some((slot, signature)) = self.find_landing_to_verify(store)? {
            let block =
                self.run_subscription("block", |_| self.connection.subscribe_blocks(slot), |block| Ok(Some(block)))?;
            if !block.transactions.iter().any(|entry| entry.signature == signature) {
                return self.reject_ledger(format!(
                    "its block of slot {slot} lacks a transaction that landed there according to data_dir={}; connect \
                     to the cluster's ledger, or create a new cluster",
                    self.identity.directory.get_path().display()
                ));
            }
        }
        let genesis_hash = self.get_genesis_hash().expect("the subscription passed the check");
        self.identity.directory.write_ledger_identity(genesis_hash.to_bytes())?;
        self.identity.is_confirmed.store(true, Ordering::Relaxed);
        tracing::info!(%genesis_hash, "the data directory now belongs to {}", self.connection.get_name());
        Ok(())
    }
}

fn find_newest_landing(store: &OutcomeStore) -> anyhow::Result<Option<(Slot, Signature)>> {
    for page_index in (0..store.get_count().div_ceil(SCAN_PAGE_COUNT)).rev() {
        let page = match store.scan(page_index * SCAN_PAGE_COUNT, SCAN_PAGE_COUNT as usize) {
            Err(error) if error.is_corrupt() => continue,
            result => result?,
        };
        let landing = page.outcomes.iter().rev().find_map(|(_, outcome)| match outcome.status {
            OutcomeStatus::Submitted { signature } => Some((outcome.slot, signature)),
            OutcomeStatus::Refused { .. } => None,
        });
        if landing.is_some() {
            return Ok(landing);
        }
    }
    Ok(None)
}
