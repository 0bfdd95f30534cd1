//! Polls the fee payers' balances. A leader drops the transaction of a fee payer that cannot pay, without a trace.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_ledger::LedgerError;
use quorate_transaction::{Address, RECORD_FEE_LAMPORTS, compute_fee_lamports};

use super::{IdleBalances, LedgerReport, LedgerState};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// One wrong reply must not stop the sends, so a balance that has become too low is read again after this long.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(200);

impl LedgerState {
    /// Keeps [`LedgerReport::fee_payer_balances`] current. Returns at once on a ledger without balances.
    pub fn poll_balances(
        &self,
        mut idle_balances: IdleBalances,
        list_fee_payers: impl Fn() -> Vec<Address>,
    ) -> anyhow::Result<()> {
        let Some(solana) = self.get_solana() else { return Ok(()) };
        let mut previous_balances = BTreeMap::new();
        loop {
            let mut interval = POLL_INTERVAL;
            let addresses = list_fee_payers();
            match solana.read_balances(&addresses) {
                Ok(balances) => {
                    idle_balances.record_balances(&balances);
                    let balances = balances.iter().map(|balance| (balance.address, balance.lamports)).collect();
                    let min_lamports = self.get_rent().compute_exempt_lamports(0) + compute_fee_lamports(1, 0, 0);
                    if has_new_shortfall(&previous_balances, &balances, min_lamports) {
                        interval = CONFIRMATION_DELAY;
                    } else {
                        let mut report = self.report.lock();
                        (report.fee_payer_balances, report.min_balance_lamports) = (balances.clone(), min_lamports);
                    }
                    previous_balances = balances;
                }
                // The subscriptions report an outage.
                Err(LedgerError::Unavailable(_) | LedgerError::MissingBlock(_)) => {}
                Err(LedgerError::Unusable(cause)) => return self.reject_ledger(cause),
            }
            std::thread::sleep(interval);
        }
    }
}

fn has_new_shortfall(previous: &BTreeMap<Address, u64>, current: &BTreeMap<Address, u64>, min_lamports: u64) -> bool {
    let is_short = |lamports: &u64| *lamports < min_lamports;
    current.iter().any(|(address, lamports)| is_short(lamports) && !previous.get(address).is_some_and(is_short))
}

impl LedgerReport {
    /// Returns whether `record_payer` is known to lack the fee of a record.
    pub fn lacks_record_fee(&self, record_payer: &Address) -> bool {
        self.fee_payer_balances
            .get(record_payer)
            .is_some_and(|&lamports| lamports < self.min_balance_lamports + RECORD_FEE_LAMPORTS)
    }

    /// Returns `None` until the balance is read, and on a ledger without balances.
    pub fn is_funded(&self, fee_payer: &Address) -> Option<bool> {
        self.fee_payer_balances.get(fee_payer).map(|&lamports| lamports >= self.min_balance_lamports)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn low_balance_counts_only_in_its_second_reply() {
        let [funded, empty] = [100, 99].map(|lamports| BTreeMap::from([(Address::default(), lamports)]));
        assert!(has_new_shortfall(&funded, &empty, 100) && has_new_shortfall(&BTreeMap::new(), &empty, 100));
        assert!(!has_new_shortfall(&empty, &empty, 100) && !has_new_shortfall(&empty, &funded, 100));
    }
}
