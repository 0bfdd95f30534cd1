//! Estimates the offset of the ledger's clock from a generator's.
//!
//! A ping bounds the offset whatever the path's asymmetry: the ledger read its clock after the ping left and before the
//! pong arrived. Consecutive bounds are intersected into segments. A step makes the intersection empty, which starts a
//! new segment, so it never contaminates the estimate on either side.

use crate::load::clock::ClockSample;

/// Two clocks drift apart by at most 0.2 ms in this time at 100 ppm.
const MAX_SEGMENT_US: i64 = 2_000_000;
const MAX_DRIFT_PPM: i64 = 100;
/// A trigger's submissions arrive within this time, so a step that soon after it also affects its latency.
const LOOKAHEAD_US: i64 = 500_000;

/// Ledger time minus generator time lies within `uncertainty_us` of `offset_us`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClockOffset {
    pub offset_us: i64,
    pub uncertainty_us: i64,
}

#[derive(Clone, Copy, Debug)]
struct Segment {
    start_us: i64,
    end_us: i64,
    min_offset_us: i64,
    max_offset_us: i64,
}

/// What the report says about one generator's clock.
#[derive(Clone, Debug, PartialEq, serde::Serialize)]
pub struct ClockSummary {
    pub sample_count: usize,
    /// The median of ledger time minus generator time.
    pub offset_ms: f64,
    /// The median and the largest bound on the estimate's error, away from steps.
    pub uncertainty_ms: f64,
    pub max_uncertainty_ms: f64,
    pub step_count: usize,
}

/// The offset over time. Without samples it is zero, as for a generator on the ledger's machine.
#[derive(Default)]
pub(crate) struct OffsetModel {
    segments: Vec<Segment>,
    sample_count: usize,
}

impl OffsetModel {
    /// Samples must come in the order of time.
    pub fn add_sample(&mut self, sample: ClockSample) {
        self.sample_count += 1;
        let next = Segment {
            start_us: sample.sent_at_us,
            end_us: sample.received_at_us,
            min_offset_us: sample.ledger_time_us - sample.received_at_us,
            max_offset_us: sample.ledger_time_us - sample.sent_at_us,
        };
        match self.segments.last_mut() {
            Some(last) if next.end_us - last.start_us <= MAX_SEGMENT_US && !is_step(last, &next) => {
                last.end_us = next.end_us;
                last.min_offset_us = last.min_offset_us.max(next.min_offset_us);
                last.max_offset_us = last.max_offset_us.min(next.max_offset_us);
            }
            _ => self.segments.push(next),
        }
    }

    pub fn find_offset(&self, time_us: i64) -> ClockOffset {
        let first_index = self.segments.partition_point(|segment| segment.start_us <= time_us).saturating_sub(1);
        let Some(first) = self.segments.get(first_index) else { return ClockOffset::default() };
        let offset_us = first.min_offset_us.midpoint(first.max_offset_us);
        let last_index = self.segments.partition_point(|segment| segment.end_us < time_us + LOOKAHEAD_US);
        let segments = &self.segments[first_index..=last_index.clamp(first_index, self.segments.len() - 1)];
        let get_error_us =
            |segment: &Segment| (offset_us - segment.min_offset_us).max(segment.max_offset_us - offset_us);
        let distance_us = (first.start_us - time_us).max(time_us - first.end_us).max(0);
        let drift_us = (distance_us + MAX_SEGMENT_US) * MAX_DRIFT_PPM / 1_000_000;
        ClockOffset { offset_us, uncertainty_us: segments.iter().map(get_error_us).max().unwrap_or(0) + drift_us }
    }

    /// Returns `None` without samples.
    pub fn summarize(&self) -> Option<ClockSummary> {
        let sort_values = |get_value_us: fn(&Segment) -> i64| {
            let mut values_ms: Vec<_> =
                self.segments.iter().map(|segment| get_value_us(segment) as f64 / 1e3).collect();
            values_ms.sort_by(f64::total_cmp);
            values_ms
        };
        let offsets_ms = sort_values(|segment| segment.min_offset_us.midpoint(segment.max_offset_us));
        let uncertainties_ms = sort_values(|segment| {
            (segment.max_offset_us - segment.min_offset_us) / 2 + MAX_SEGMENT_US * MAX_DRIFT_PPM / 1_000_000
        });
        Some(ClockSummary {
            sample_count: self.sample_count,
            offset_ms: *offsets_ms.get(offsets_ms.len() / 2)?,
            uncertainty_ms: uncertainties_ms[uncertainties_ms.len() / 2],
            max_uncertainty_ms: *uncertainties_ms.last()?,
            step_count: self.segments.windows(2).filter(|pair| is_step(&pair[0], &pair[1])).count(),
        })
    }
}

fn is_step(first: &Segment, second: &Segment) -> bool {
    first.min_offset_us > second.max_offset_us || second.min_offset_us > first.max_offset_us
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_AT_US: i64 = 10_030_000;

    fn get_true_offset_us(time_us: i64) -> i64 {
        -7_000 + time_us / 20_000 + if time_us < STEP_AT_US { 0 } else { 14_400_000_000 }
    }

    /// A clock that drifts at 50 ppm and steps by 4 hours, over a path with one-sided queueing on two pings in three.
    fn build_model() -> OffsetModel {
        let mut model = OffsetModel::default();
        for index in 0..400 {
            let (sent_at_us, outbound_us) = (index * 50_000, 1_000 + index % 3 * 9_000);
            let read_at_us = sent_at_us + outbound_us;
            let ledger_time_us = read_at_us + get_true_offset_us(read_at_us);
            model.add_sample(ClockSample { sent_at_us, ledger_time_us, received_at_us: read_at_us + 1_000 });
        }
        model
    }

    #[test]
    fn true_offset_is_always_within_the_uncertainty() {
        let model = build_model();
        for time_us in (-1_000_000..21_000_000).step_by(7_001) {
            let ClockOffset { offset_us, uncertainty_us } = model.find_offset(time_us);
            assert!((offset_us - get_true_offset_us(time_us)).abs() <= uncertainty_us, "time_us={time_us}");
        }
    }

    #[test]
    fn step_affects_only_its_neighborhood() {
        let model = build_model();
        for time_us in [1_000_000, STEP_AT_US - 700_000, STEP_AT_US + 100_000] {
            let ClockOffset { offset_us, uncertainty_us } = model.find_offset(time_us);
            assert!(
                (offset_us - get_true_offset_us(time_us)).abs() < 200 && uncertainty_us < 1_500,
                "time_us={time_us}"
            );
        }
        assert_eq!(model.summarize().unwrap().step_count, 1);
    }
}
