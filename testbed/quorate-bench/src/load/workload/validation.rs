//! The ranges of a workload's values.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use quorate_cluster::FaultKind;
use quorate_config::check_range;

use super::{KindShares, Workload};

const FRACTION_RANGE: RangeInclusive<f64> = 0.0..=1.0;
const MAX_DURATION_S: f64 = 86_400.0;
const MAX_RATE: f64 = 10_000_000.0;
/// Accepts three shares of 0.33.
const SHARE_SUM_TOLERANCE: f64 = 0.011;

impl Workload {
    /// Checks every value. An error names the key and the value.
    pub fn validate(&self) -> Result<()> {
        check_range("warmup_s", self.warmup_s, 0.0..=MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.001..=MAX_DURATION_S)?;
        self.validate_load()?;
        self.validate_phases()?;
        self.validate_faults()
    }

    fn validate_load(&self) -> Result<()> {
        let load = &self.load;
        check_range("load.window_ms", load.window_ms, 1..=60_000)?;
        check_range("load.account_count", load.account_count, 1..=10_000_000)?;
        check_range("load.zipf_exponent", load.zipf_exponent, 0.0..=10.0)?;
        check_range("load.clients_per_region", load.clients_per_region, 1..=10_000)?;
        check_range("load.input_skew_fraction", load.input_skew_fraction, FRACTION_RANGE)?;
        check_range("load.retry_fraction", load.retry_fraction, FRACTION_RANGE)?;
        check_range("load.repin_fraction", load.repin_fraction, FRACTION_RANGE)?;
        check_range("load.redundant_fraction", load.redundant_fraction, FRACTION_RANGE)?;
        check_range("load.redundant_skew_fraction", load.redundant_skew_fraction, FRACTION_RANGE)?;
        check_range("load.high_priority_fraction", load.high_priority_fraction, FRACTION_RANGE)?;
        check_range("load.preloaded_intent_count", load.preloaded_intent_count, 0..=4_000_000_000)?;
        check_shares("load.kinds", KindShares::NAMES.into_iter().zip(load.kinds.to_array()))?;
        let Some(regions) = &load.regions else { return Ok(()) };
        for name in regions.keys() {
            let known_names: Vec<_> = self.topology.get_region_names().collect();
            ensure!(known_names.contains(&name.as_str()), "load.regions.{name}: expected one of {known_names:?}");
        }
        check_shares("load.regions", regions.iter().map(|(name, share)| (name.as_str(), *share)))
    }

    fn validate_phases(&self) -> Result<()> {
        ensure!(!self.phases.is_empty(), "phase=[]: expected one or more [[phase]] tables");
        let slot_ms = quorate_config::Settings::default().slot_ms as f64;
        for (index, phase) in self.phases.iter().enumerate() {
            let format_key = |name| format!("phase[{index}].{name}");
            check_range(format_key("start_s"), phase.start_s, 0.0..=self.duration_s)?;
            check_range(format_key("rate"), phase.rate, 0.0..=MAX_RATE)?;
            check_range(format_key("slot_burst_fraction"), phase.slot_burst_fraction, FRACTION_RANGE)?;
            check_range(format_key("slot_burst_ms"), phase.slot_burst_ms, 0.001..=slot_ms)?;
            ensure!(
                index == 0 || phase.start_s > self.phases[index - 1].start_s,
                "phase[{index}].start_s={}: expected a time after the previous phase's start_s",
                phase.start_s
            );
        }
        Ok(())
    }

    fn validate_faults(&self) -> Result<()> {
        let groups = self.to_groups()?;
        for (index, scheduled) in self.faults.iter().enumerate() {
            check_range(format!("fault[{index}].at_s"), scheduled.at_s, 0.0..=self.duration_s)?;
            ensure!(
                scheduled.fault.kind.is_checkable(),
                "fault[{index}]: {} is only for `quorate fault`",
                scheduled.fault
            );
            if let FaultKind::Rollback { snapshot_at_s } = scheduled.fault.kind {
                check_range(format!("fault[{index}].snapshot_at_s"), snapshot_at_s, -self.warmup_s..=scheduled.at_s)?;
            }
            quorate_cluster::check_fault(&groups, &scheduled.fault).with_context(|| format!("fault[{index}]"))?;
        }
        Ok(())
    }
}

fn check_shares<'a>(key: &str, shares: impl Iterator<Item = (&'a str, f64)>) -> Result<()> {
    let mut sum = 0.0;
    for (name, share) in shares {
        check_range(format!("{key}.{name}"), share, FRACTION_RANGE)?;
        sum += share;
    }
    ensure!((sum - 1.0).abs() <= SHARE_SUM_TOLERANCE, "{key}: the shares sum to {sum}, expected 1");
    Ok(())
}
