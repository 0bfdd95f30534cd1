//! Connects the accounts of the caps to the log, to the recovery's copies and to the outcome store.

use std::sync::atomic::Ordering;

use quorate_spending::{SpendingMeter, UnsummedLandings};
use quorate_types::{ExecutorIndex, OutcomeFilter, Slot};
use quorate_wire::{CatchUpFrame, LogRecord, SpendingCopy, SpendingLoss, SpendingRecord};

use crate::{Driver, Node};

const SUM_INTERVAL_US: u64 = 50_000;
/// The sums wait this long for a landing's charge or for a damaged outcome, and then count as unknown.
const CHARGE_TIMEOUT_US: u64 = 30_000_000;
/// With more landings without a charge, they do so at once.
const MAX_UNKNOWN_COUNT: usize = 1_000_000;

impl<D: Driver> Node<D> {
    pub fn get_spending(&self) -> &SpendingMeter {
        &self.spending
    }

    pub(super) fn append_spending_records(&self, records: Vec<SpendingRecord>) {
        if !records.is_empty() {
            self.driver.append_log(&Vec::from_iter(records.into_iter().map(LogRecord::Spending)));
        }
    }

    /// Appends the state of all accounts, so that none depends on an earlier log record.
    pub(super) fn append_spending_checkpoint(&self) {
        let accounts = self.spending.lock_accounts();
        // The lock orders the record of the loss with those of its changes.
        if !accounts.is_empty() || accounts.get_loss() != SpendingLoss::None {
            self.append_spending_records(accounts.create_records());
        }
    }

    /// Ends the start of the accounts, before the first vote.
    pub(super) fn activate_spending(&self, followed_slot: Slot) {
        let mut accounts = self.spending.lock_accounts();
        accounts.activate(followed_slot);
        let record = SpendingRecord::FirstSlot(self.ledger_slot.load(Ordering::Relaxed));
        accounts.apply_record(&record);
        self.append_spending_records(Vec::from_iter((!accounts.is_empty()).then_some(record)));
    }

    /// Notes that an operator has accepted the loss of a quorum's disks, which may have had every copy of a claim.
    pub(super) fn record_spending_override(&self) {
        let mut accounts = self.spending.lock_accounts();
        self.append_spending_records(vec![accounts.record_loss(SpendingLoss::AnyDisk)]);
    }

    /// Returns the spent units for a starting peer. The list of unfinished intents must precede it, because a reservation
    /// moves from there to here.
    pub(super) fn export_spending_state(&self) -> SpendingCopy {
        self.spending.lock_accounts().create_copy()
    }

    /// Takes a source's `copy`, after the shards have restored its unfinished intents.
    pub(super) fn import_spending_state(&self, peer: ExecutorIndex, is_peer_active: bool, copy: SpendingCopy) {
        let mut accounts = self.spending.lock_accounts();
        let mut records = accounts.import_copy(peer, is_peer_active, copy);
        records.retain(|_| !accounts.is_empty());
        records.extend(Some(accounts.get_loss()).filter(|&loss| loss != SpendingLoss::None).map(SpendingRecord::Loss));
        self.append_spending_records(records);
    }

    /// Sums the charges of the verified landings, for the life of the executor.
    pub async fn run_spending_sums(&self) -> ! {
        // The outcomes before `sequence` include every landing through `read_slot`.
        let (mut landings, mut sequence, mut read_slot) = (UnsummedLandings::default(), 0, 0);
        let mut waiting_since = (0, self.driver.get_monotonic_us());
        loop {
            self.driver.sleep(SUM_INTERVAL_US).await;
            let (outcome_count, now_us) =
                (self.driver.get_store_status().outcome_count, self.driver.get_monotonic_us());
            let slots = self.spending.lock_accounts().poll_unsummed_slots();
            let Some((summed_slot, verified_slot)) = slots else {
                if self.is_ready() && self.spending.lock_accounts().is_empty() {
                    sequence = outcome_count;
                }
                waiting_since.1 = now_us;
                continue;
            };
            let is_read = self.read_landings(&mut landings, &mut sequence, summed_slot).await;
            let mut accounts = self.spending.lock_accounts();
            // The store may lack the landings before the watermark's slot.
            let has_dropped = accounts.get_summed_slot().max(read_slot) + 1 < self.get_view().retention_watermark;
            read_slot = if is_read { verified_slot } else { read_slot };
            if waiting_since.0 != summed_slot || summed_slot >= verified_slot {
                waiting_since = (summed_slot, now_us);
            }
            if summed_slot < verified_slot {
                let is_summed = is_read && !has_dropped && accounts.add_landings(&mut landings, verified_slot);
                let is_overdue =
                    now_us > waiting_since.1 + CHARGE_TIMEOUT_US || landings.unknown.len() > MAX_UNKNOWN_COUNT;
                if has_dropped || is_overdue && !is_summed {
                    accounts.skip_landings(&mut landings, verified_slot);
                }
            }
            accounts.publish_unsummed(&landings);
        }
    }

    /// Reads the outcomes from `sequence` on, and again those that lacked their charges. Returns false if one is damaged.
    async fn read_landings(&self, landings: &mut UnsummedLandings, sequence: &mut u64, summed_slot: Slot) -> bool {
        while let Some(&(_, key)) = landings.unknown.first()
            && let Ok(Some(outcome)) = self.driver.read_outcome(key).await
            && outcome.details.charge.is_some()
            && !outcome.is_provisional
        {
            landings.unknown.pop_first();
            landings.add_outcome(&outcome);
        }
        let end_sequence = self.driver.get_store_status().outcome_count;
        while *sequence < end_sequence && landings.unknown.len() <= MAX_UNKNOWN_COUNT {
            let page = self
                .driver
                .search_outcomes(*sequence..end_sequence, CatchUpFrame::MAX_ITEM_COUNT, &OutcomeFilter::default())
                .await;
            let Ok((outcomes, next_sequence)) = page else { return false };
            outcomes
                .iter()
                .filter(|outcome| outcome.slot > summed_slot)
                .for_each(|outcome| landings.add_outcome(outcome));
            *sequence = next_sequence;
        }
        *sequence >= end_sequence
    }
}
