//! The shard's visits to the accounts of the caps.

use quorate_spending::AccountsLock;
use quorate_wire::LogRecord;

use super::Shard;
use crate::SharedQueries;

impl<W, Q: SharedQueries> Shard<W, Q> {
    /// Reserves and issues the due claims of all intents that are about to be advanced. Each intent or batch takes the lock
    /// for itself, so that no shard waits for another's whole pass.
    pub(super) fn advance_claims(&mut self) {
        if !self.shared.is_active || self.dirty_indexes.is_empty() || !self.queries.get_spending().has_had_caps() {
            return;
        }
        let queries = std::sync::Arc::clone(&self.queries);
        let indexes = std::mem::take(&mut self.dirty_indexes);
        for (position, &index) in indexes.iter().enumerate() {
            self.prefetch_ahead(&indexes, position);
            if let Some((intent, mut context)) = self.open_intent(index) {
                intent.advance_claims(&mut context, &mut AccountsLock::new(queries.get_spending()));
            }
        }
        self.dirty_indexes = indexes;
    }

    /// Releases and spends the reservations of the intents that have finished. It must precede each drain of the effects.
    pub fn apply_settlements(&mut self) {
        if !self.shared.settlements.is_empty() {
            let records = self.shared.settlements.apply_changes(self.queries.get_spending());
            self.effects.log_records.splice(0..0, records.into_iter().map(LogRecord::Spending));
        }
    }
}
