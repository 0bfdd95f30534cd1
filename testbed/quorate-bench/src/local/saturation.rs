//! Decides which components of the testbed fell behind during the timed load.

use serde::Serialize;

use super::monitor::Measurements;
use crate::checker::{CheckReport, compute_mean};

/// A component has fallen behind if more than this share of its work was late.
const MAX_LATE_FRACTION: f64 = 0.01;

/// The late share of the generator's triggers, of the emulator's deliveries and of the ledger's verdicts.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) struct LateFractions {
    pub generator: f64,
    pub emulator: f64,
    pub ledger: f64,
}

impl LateFractions {
    pub fn new(check: &CheckReport, measurements: &Measurements) -> Self {
        let [at_start, at_end, _] = measurements.totals.each_ref().map(|totals| totals.verdicts);
        Self {
            generator: compute_mean(check.late_trigger_count as f64, check.intent_count),
            emulator: measurements.emulator_errors.values().map(|error| error.late_fraction).fold(0.0, f64::max),
            ledger: compute_mean(
                (at_end.late_verdict_count - at_start.late_verdict_count) as f64,
                at_end.verdict_count - at_start.verdict_count,
            ),
        }
    }

    /// An emulator that lost any packet to a full queue is saturated too.
    pub fn list_saturated_components(&self, overflow_packet_count: u64) -> Vec<&'static str> {
        let components = [
            ("generator", self.generator > MAX_LATE_FRACTION),
            ("emulator", self.emulator > MAX_LATE_FRACTION || overflow_packet_count > 0),
            ("ledger", self.ledger > MAX_LATE_FRACTION),
        ];
        components.into_iter().filter(|(_, is_saturated)| *is_saturated).map(|(name, _)| name).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_work_or_an_overflow_saturates_a_component() {
        let fractions = LateFractions { generator: 0.011, emulator: 0.01, ledger: 0.0 };
        assert_eq!(fractions.list_saturated_components(0), ["generator"]);
        assert_eq!(fractions.list_saturated_components(1), ["generator", "emulator"]);
        assert_eq!(LateFractions { generator: 0.0, ledger: 0.5, ..fractions }.list_saturated_components(0), ["ledger"]);
    }
}
