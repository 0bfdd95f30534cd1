//! Sends transactions, receives receipts, and counts and logs what fails on the way.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use quorate_ledger::{LinkStatus, RejectionCause, SendFailure, SendReport, Submission, Verdict};
use quorate_transaction::Address;
use quorate_types::{BlockTime, IntentKey, Slot};

use super::LedgerState;

/// A send that returns later than this after its last send time has used up the least margin.
const MAX_SEND_OVERRUN_US: u64 = 3_000;
/// Rejections and failed sends are logged at most this often; the counters miss none.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// The state of the connection, for `status` and the metrics. The counts start at zero with the process.
#[derive(Clone, Debug, Default)]
pub struct LedgerReport {
    pub link: LinkStatus,
    /// Copies that the ledger rejected.
    pub rejection_counts: BTreeMap<RejectionCause, u64>,
    /// Copies that were not handed to the transport.
    pub send_failure_counts: BTreeMap<SendFailure, u64>,
    pub last_send_error: Option<String>,
    /// Why each subscription that is down has failed, and why requests fail if many do.
    pub errors: BTreeMap<&'static str, String>,
    /// In lamports. Empty on a ledger without balances.
    pub fee_payer_balances: BTreeMap<Address, u64>,
    /// The rent-exempt minimum of an account without data, and the fee for one signature.
    pub min_balance_lamports: u64,
}

impl LedgerState {
    pub fn get_report(&self) -> LedgerReport {
        self.report.lock().clone()
    }

    pub fn get_finality_slots(&self) -> u64 {
        self.connection.get_finality_slots()
    }

    pub fn get_link_status(&self) -> LinkStatus {
        self.report.lock().link
    }

    /// Returns the newest slot that the ledger is known to have completed.
    pub fn get_ledger_slot(&self) -> Slot {
        self.ledger_slot.load(Ordering::Relaxed).max(self.get_newest_slot().unwrap_or(0))
    }

    /// Returns the newest slot on the state feed, or 0 before the first.
    pub fn get_feed_slot(&self) -> Slot {
        self.feed.load().as_ref().map_or(0, |feed| feed.window.get_newest_slot())
    }

    /// Returns whether a transaction that this executor sent now would reach its ledger.
    pub fn can_submit(&self) -> bool {
        let link = self.report.lock().link;
        link.round_trip_us.is_some() && link.accepts_submissions && self.identity.is_confirmed()
    }

    /// See [`quorate_ledger::SubmissionLink::send_transactions`]. Returns the submissions that were not sent.
    pub fn send_transactions(
        &self,
        submissions: &[Submission<'_>],
        clock: &dyn Fn() -> u64,
    ) -> Vec<(IntentKey, SendFailure)> {
        let SendReport { unsent, error, overrun_us, .. } = if self.identity.is_confirmed() {
            self.connection.send_transactions(submissions, clock)
        } else {
            let unsent = submissions.iter().map(|submission| (submission.tag, SendFailure::NoConnection)).collect();
            SendReport { unsent, ..SendReport::default() }
        };
        if overrun_us > MAX_SEND_OVERRUN_US {
            tracing::warn!(overrun_us, "a send to the ledger stalled in the kernel, and may arrive late");
        }
        if !unsent.is_empty() {
            let mut report = self.report.lock();
            unsent.iter().for_each(|&(_, failure)| *report.send_failure_counts.entry(failure).or_default() += 1);
            report.last_send_error = error.or(report.last_send_error.take());
        }
        unsent
    }

    /// Maintains the link, and passes each batch of receipts for landings to `handle_receipts`. Returns only a failure.
    pub fn run_link(&self, mut handle_receipts: impl FnMut(&[(IntentKey, BlockTime)])) -> anyhow::Result<()> {
        let (mut landings, mut rejections) = (Vec::new(), Vec::new());
        let (mut logged, mut next_log_at) = (LedgerReport::default(), Instant::now());
        loop {
            let link = match self.connection.poll_link(&mut |receipt| match receipt.verdict {
                Verdict::Accepted { slot } | Verdict::AlreadyProcessed { slot } => {
                    landings.push((receipt.tag, BlockTime { slot, time_ms: receipt.time_ms }))
                }
                // A rejection proves nothing: another copy of the same bytes may land.
                Verdict::Rejected(cause) => rejections.push(cause),
            }) {
                Ok(link) => link,
                Err(error) => return self.reject_ledger(error.to_string()),
            };
            if let Some(identity) = &link.identity {
                self.identity.check(identity).or_else(|cause| self.reject_ledger(cause))?;
                handle_receipts(&landings);
            }
            landings.clear();
            self.publish_link(&link);
            let problem = self.get_solana().and_then(|solana| solana.find_problem());
            let mut report = self.report.lock();
            match problem {
                Some(problem) => report.errors.insert("requests", problem),
                None => report.errors.remove("requests"),
            };
            let lost_count = link.lost_count - std::mem::replace(&mut report.link, link).lost_count;
            if lost_count > 0 {
                *report.send_failure_counts.entry(SendFailure::TransportError).or_default() += lost_count;
            }
            rejections.drain(..).for_each(|cause| *report.rejection_counts.entry(cause).or_default() += 1);
            if Instant::now() >= next_log_at {
                let current = report.clone();
                drop(report);
                self.log_changes(&logged, &current);
                (logged, next_log_at) = (current, Instant::now() + LOG_INTERVAL);
            }
        }
    }

    fn publish_link(&self, link: &LinkStatus) {
        if link.delay != self.delay.load() {
            self.delay.store(link.delay);
        }
        if let Some(slot) = link.newest_slot.filter(|&slot| slot != self.ledger_slot.load(Ordering::Relaxed)) {
            self.ledger_slot.store(slot, Ordering::Relaxed);
            let _ = self.start_slot_number.compare_exchange(0, slot + 1, Ordering::Relaxed, Ordering::Relaxed);
        }
    }

    fn log_changes(&self, previous: &LedgerReport, current: &LedgerReport) {
        let name = self.connection.get_name();
        for (cause, count) in list_increases(&previous.rejection_counts, &current.rejection_counts) {
            tracing::warn!(cause = cause.to_code(), count, "{name} rejected transactions");
        }
        for (cause, count) in list_increases(&previous.send_failure_counts, &current.send_failure_counts) {
            let error = current.last_send_error.as_deref().filter(|_| cause == SendFailure::TransportError);
            tracing::warn!(cause = cause.to_code(), count, error, "transactions were not sent to {name}");
        }
        match (previous.link.accepts_submissions, current.link.accepts_submissions) {
            (true, false) => tracing::warn!("submissions do not reach {name}"),
            (false, true) => tracing::info!("submissions reach {name}"),
            _ => {}
        }
    }
}

fn list_increases<K: Copy + Ord>(previous: &BTreeMap<K, u64>, current: &BTreeMap<K, u64>) -> Vec<(K, u64)> {
    let increases = current.iter().map(|(key, count)| (*key, count - previous.get(key).unwrap_or(&0)));
    increases.filter(|increase| increase.1 > 0).collect()
}
