//! Connects the accounts of the caps to the log, to the recovery's copies and to the outcome store.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use quorate_spending::{Accounts, LandingId, SpendingMeter, UnsummedLandings};
use quorate_types::{ExecutorIndex, OutcomeFilter, PeriodCaps, Slot};
use quorate_wire::{CatchUpFrame, LogRecord, SpendingCopy, SpendingLoss, SpendingRecord};

use crate::{Driver, Node};

const SUM_INTERVAL_US: u64 = 50_000;
/// The sums wait this long for a damaged outcome or for a peer's sum past a lost charge, and then count as unknown. They wait
/// for a provisional landing until its period ends.
const CHARGE_TIMEOUT_US: u64 = 30_000_000;
/// With more landings without a charge, they do so at once.
const MAX_UNKNOWN_COUNT: usize = 1_000_000;
/// A pass reads this many of those again that are still unknown.
const MAX_RETRY_COUNT: usize = 64;

#[derive(Default)]
struct Sums {
    landings: UnsummedLandings,
    /// Every landing through this slot has been read.
    read_slot: Slot,
    /// The slot at which the sums have stopped, and since when.
    waiting_since: Option<(Slot, u64)>,
    /// The unknown landing that was last read again.
    retried: Option<LandingId>,
}

impl Sums {
    /// `is_read` says whether the store was read to its end after `verified_slot` was verified.
    fn advance_accounts(
        &mut self,
        accounts: &mut Accounts,
        (summed_slot, verified_slot): (Slot, Slot),
        is_read: bool,
        retention_watermark: Slot,
        now_us: u64,
    ) {
        // The store may lack the landings before the watermark's slot.
        let has_dropped = accounts.get_summed_slot().max(self.read_slot) + 1 < retention_watermark;
        self.read_slot = if is_read { verified_slot } else { self.read_slot };
        self.waiting_since.take_if(|waiting| waiting.0 != summed_slot);
        if summed_slot >= verified_slot
            || is_read && !has_dropped && accounts.add_landings(&mut self.landings, verified_slot)
        {
            return;
        }
        let (_, since_us) = *self.waiting_since.get_or_insert((summed_slot, now_us));
        let has_timed_out = now_us > since_us + CHARGE_TIMEOUT_US;
        let is_lost = has_timed_out && (!is_read || self.landings.has_lost_charge());
        if has_dropped || is_lost || self.landings.count_unknown_landings() > MAX_UNKNOWN_COUNT {
            accounts.skip_landings(&mut self.landings, verified_slot);
        } else if has_timed_out {
            accounts.skip_earlier_landings(&mut self.landings);
        }
    }
}

impl<D: Driver> Node<D> {
    /// Puts this group's share of the cluster's `caps` in force. No group knows what the others have spent.
    pub fn set_caps(&self, mut caps: PeriodCaps) {
        caps.caps.iter_mut().for_each(|cap| cap.maximum = self.cluster.ownership.compute_share(cap.maximum));
        self.spending.set_caps(caps);
    }

    pub fn get_spending(&self) -> &SpendingMeter {
        &self.spending
    }

    pub(super) fn append_spending_records(&self, records: Vec<SpendingRecord>) {
        if !records.is_empty() {
            self.driver.append_log(&Vec::from_iter(records.into_iter().map(LogRecord::Spending)));
        }
    }

    /// Runs `call` on the router's thread, which may lock the accounts.
    async fn call_accounts<R: Send + 'static>(
        &self,
        call: impl FnOnce(&SpendingMeter, &mut Accounts) -> R + Send + 'static,
    ) -> R {
        let meter = Arc::clone(&self.spending);
        self.call_tracker(move |_, _| call(&meter, &mut meter.lock_accounts())).await
    }

    /// Appends the state of all accounts, so that none depends on an earlier log record.
    pub(super) async fn append_spending_checkpoint(&self) {
        let create_records = |_: &_, accounts: &mut Accounts| {
            let has_state = !accounts.is_empty() || accounts.get_loss() != SpendingLoss::None;
            if has_state { accounts.create_records() } else { Vec::new() }
        };
        self.append_spending_records(self.call_accounts(create_records).await);
    }

    /// Ends the start of the accounts, before the first vote.
    pub(super) async fn activate_spending(&self, followed_slot: Slot) {
        let has_loss = {
            let mut accounts = self.spending.lock_accounts();
            let loss = accounts.activate(followed_slot);
            let record = SpendingRecord::FirstSlot(self.slots.ledger_slot.load(Ordering::Relaxed));
            accounts.apply_record(&record);
            let records = (!accounts.is_empty()).then_some(record).into_iter().chain(loss.clone());
            self.append_spending_records(records.collect());
            loss.is_some()
        };
        if has_loss {
            self.driver.sync_log().await;
        }
    }

    /// Notes that an operator has accepted the loss of a quorum's disks, which may have had every copy of a claim.
    pub(super) fn record_spending_override(&self) {
        let mut accounts = self.spending.lock_accounts();
        self.append_spending_records(vec![accounts.record_loss(SpendingLoss::AnyDisk)]);
    }

    /// Returns the spent units for a starting peer. The list of unfinished intents must precede it, because a reservation
    /// moves from there to here.
    pub(super) async fn export_spending_state(&self) -> SpendingCopy {
        self.call_accounts(|_, accounts| accounts.create_copy()).await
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
        let (mut sums, mut sequence) = (Sums::default(), 0);
        loop {
            self.driver.sleep(SUM_INTERVAL_US).await;
            let (outcome_count, is_ready) = (self.driver.get_store_status().outcome_count, self.is_ready());
            let poll_slots = |meter: &SpendingMeter, accounts: &mut Accounts| {
                let slots = accounts.poll_unsummed_slots();
                slots.is_none().then(|| meter.publish_usage(accounts));
                (slots, accounts.is_empty())
            };
            let (slots, is_empty) = self.call_accounts(poll_slots).await;
            let Some(slots) = slots else {
                sequence = if is_ready && is_empty { outcome_count } else { sequence };
                sums.waiting_since = None;
                continue;
            };
            // The store lacks the landings of its gap, as it does those that the retention has dropped.
            let gap_end_slot = self.get_gap_end_slot().unwrap_or(0);
            self.retry_unknown_landings(&mut sums).await;
            let is_read = self.read_landings(&mut sums.landings, &mut sequence, slots.0).await;
            let (watermark, now_us) =
                (self.get_view().retention_watermark.max(gap_end_slot), self.driver.get_monotonic_us());
            let advance_sums = move |meter: &SpendingMeter, accounts: &mut Accounts| {
                sums.advance_accounts(accounts, slots, is_read, watermark, now_us);
                accounts.publish_unsummed(&sums.landings);
                accounts.refresh_periods();
                meter.publish_checks(accounts);
                meter.publish_usage(accounts);
                sums
            };
            sums = self.call_accounts(advance_sums).await;
        }
    }

    /// Reads the landings that lacked their charges again, from where the last call has stopped.
    async fn retry_unknown_landings(&self, Sums { landings, retried, .. }: &mut Sums) {
        let mut retry_count = 0;
        while retry_count < MAX_RETRY_COUNT {
            *retried = landings.find_unknown_landing(*retried);
            let (Some(landing_id @ (_, key)), unknown_count) = (*retried, landings.count_unknown_landings()) else {
                return;
            };
            if let Ok(stored) = self.driver.read_outcome(key).await {
                landings.update_landing(landing_id, stored.as_ref());
            }
            retry_count += usize::from(landings.count_unknown_landings() >= unknown_count);
        }
    }

    /// Reads the outcomes from `sequence` on. Returns false if one is damaged.
    async fn read_landings(&self, landings: &mut UnsummedLandings, sequence: &mut u64, summed_slot: Slot) -> bool {
        let end_sequence = self.driver.get_store_status().outcome_count;
        while *sequence < end_sequence && landings.count_unknown_landings() <= MAX_UNKNOWN_COUNT {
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

#[cfg(test)]
mod tests {
    use quorate_types::{Budget, Cap, PeriodCaps, Resource};

    use super::*;

    #[test]
    fn first_sum_is_unknown_if_the_retention_has_passed_the_first_activation() {
        for (retention_watermark, expected) in [(301, Some(320)), (302, None)] {
            let (meter, budget) = (SpendingMeter::new(0, 5), Budget { token: None, resource: Resource::Fee });
            meter.set_caps(PeriodCaps {
                caps: vec![Cap { name: "cap".into(), budget, maximum: 1 }],
                ..Default::default()
            });
            let mut accounts = meter.lock_accounts();
            [300, 310].map(SpendingRecord::FirstSlot).iter().for_each(|record| accounts.apply_record(record));
            accounts.set_verified_block(320, 1);
            Sums::default().advance_accounts(&mut accounts, (0, 320), true, retention_watermark, 0);
            assert_eq!(accounts.list_usage()[0].sum_slot, expected, "retention_watermark={retention_watermark}");
        }
    }
}
