//! Latency distributions in which a miss counts as infinite.

use hdrhistogram::Histogram;
use serde::Serialize;

/// Milliseconds. `None` is infinite, or stands for an empty distribution.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Clone)]
pub(crate) struct LatencyDistribution {
    histogram: Histogram<u64>,
    unit_us: u64,
    infinite_count: u64,
}

impl Default for LatencyDistribution {
    fn default() -> Self {
        Self::new(1, 4)
    }
}

impl LatencyDistribution {
    /// A distribution of about 16 KiB with a resolution of 0.1 ms, of which a run has one per second and region.
    pub fn new_coarse() -> Self {
        Self::new(100, 3)
    }

    fn new(unit_us: u64, significant_digits: u8) -> Self {
        Self { histogram: Histogram::new(significant_digits).expect("at most 5 digits"), unit_us, infinite_count: 0 }
    }

    /// Values are rounded up, so that a percentile is never understated.
    pub fn record(&mut self, latency_us: Option<i64>) {
        match latency_us {
            Some(latency_us) => {
                let value = (latency_us.max(0) as u64).div_ceil(self.unit_us);
                self.histogram.record(value).expect("the histogram resizes");
            }
            None => self.infinite_count += 1,
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("the histogram resizes");
        self.infinite_count += other.infinite_count;
    }

    pub fn get_count(&self) -> u64 {
        self.histogram.len() + self.infinite_count
    }

    pub fn get_infinite_count(&self) -> u64 {
        self.infinite_count
    }

    /// Returns the value of nearest rank.
    pub fn find_percentile_ms(&self, per_mille: u64) -> Option<f64> {
        let (rank, finite_count) = ((self.get_count() * per_mille).div_ceil(1000), self.histogram.len());
        (1..=finite_count).contains(&rank).then(|| {
            let value = self.histogram.value_at_quantile((rank as f64 - 0.5) / finite_count as f64);
            (value * self.unit_us) as f64 / 1e3
        })
    }

    pub fn to_percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille| self.find_percentile_ms(per_mille));
        Percentiles { p50, p99, p999, max }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_count_toward_the_rank() {
        let mut distribution = LatencyDistribution::default();
        assert_eq!(distribution.to_percentiles(), Percentiles::default());
        (1..=990).for_each(|value| distribution.record(Some(value * 10)));
        (0..10).for_each(|_| distribution.record(None));
        assert_eq!(
            distribution.to_percentiles(),
            Percentiles { p50: Some(5.0), p99: Some(9.9), p999: None, max: None }
        );
        distribution.record(None);
        assert_eq!(distribution.to_percentiles().p99, None);
    }
}
