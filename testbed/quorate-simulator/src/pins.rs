//! Checks that no default pin could precede a landing that a client has been told.

use quorate_types::{Answer, ExecutorIndex, Slot};

#[derive(Clone, Debug, Default)]
pub struct PinHistory {
    /// The slot of the newest landing that any executor has answered.
    answered_slot: Slot,
    /// How often an executor's minimum pin was compared with an answered landing.
    pub check_count: u64,
    /// How often an executor had no minimum pin after the first answered landing, so that a request would have waited.
    pub wait_count: u64,
    pub(crate) error: Option<String>,
}

impl PinHistory {
    pub(crate) fn record_answer(&mut self, answer: &Answer) {
        if let Answer::Final { outcome, .. } = answer
            && outcome.get_signature().is_some()
        {
            self.answered_slot = self.answered_slot.max(outcome.slot);
        }
    }

    /// `min_pin_slot` is the lowest pin that `executor` would give a request that arrives at `time_us`, the present.
    pub(crate) fn check_min_pin(&mut self, time_us: u64, executor: ExecutorIndex, min_pin_slot: Option<Slot>) {
        let answered_slot = self.answered_slot;
        match min_pin_slot {
            _ if answered_slot == 0 => {}
            None => self.wait_count += 1,
            Some(slot) if slot >= answered_slot => self.check_count += 1,
            Some(slot) => {
                self.error.get_or_insert_with(|| {
                    format!(
                        "executor={executor}, time_us={time_us}: min_pin_slot={slot}, answered_slot={answered_slot}"
                    )
                });
            }
        }
    }
}
