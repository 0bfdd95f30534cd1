//! Polls the fee payers' balances. A leader drops the transaction of a fee payer that cannot pay, without a trace.

use std::time::Duration;

use quorate_ledger::LedgerError;
use quorate_transaction::Address;

use super::{LedgerReport, LedgerState};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The rent-exempt minimum of an account without data, and the fee for one signature.
const MIN_BALANCE_LAMPORTS: u64 = 890_880 + 5_000;

impl LedgerState {
    /// Keeps [`LedgerReport::fee_payer_balances`] current. Returns at once on a ledger without balances.
    pub fn poll_balances(&self, list_fee_payers: impl Fn() -> Vec<Address>) -> anyhow::Result<()> {
        loop {
            let addresses = list_fee_payers();
            match self.connection.read_balances(&addresses) {
                Ok(None) => return Ok(()),
                Ok(Some(balances)) => {
                    self.report.lock().fee_payer_balances = addresses.into_iter().zip(balances).collect()
                }
                // The subscriptions report an outage.
                Err(LedgerError::Unavailable(_) | LedgerError::MissingBlock(_)) => {}
                Err(LedgerError::Unusable(cause)) => return self.reject_ledger(cause),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl LedgerReport {
    /// Returns `None` until the balance is read, and on a ledger without balances.
    pub fn is_funded(&self, fee_payer: &Address) -> Option<bool> {
        self.fee_payer_balances.get(fee_payer).map(|&lamports| lamports >= MIN_BALANCE_LAMPORTS)
    }
}
