//! The cost of an intent at the mean executor.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::cluster::EXECUTOR_COUNT;
use crate::meter::{REPORTED_STAGES, Usage};

#[derive(Serialize, Deserialize)]
struct StageCost {
    name: String,
    time_ns: f64,
    allocation_count: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    stages: Vec<StageCost>,
    /// The mean number of executors that built and signed an intent.
    signer_count: f64,
}

impl Report {
    /// `usages` and `build_count` are the sums of all executors over `intent_count` intents.
    pub fn new(usages: &[Usage], intent_count: u64, build_count: u64) -> Self {
        let divisor = intent_count as f64 * EXECUTOR_COUNT as f64;
        let stages = REPORTED_STAGES.iter().zip(usages).map(|(stage, usage)| StageCost {
            name: format!("{stage:?}"),
            time_ns: usage.time_ns as f64 / divisor,
            allocation_count: usage.allocation_count as f64 / divisor,
        });
        Self { stages: stages.collect(), signer_count: build_count as f64 / intent_count as f64 }
    }

    pub fn sum_time_ns(&self) -> f64 {
        self.stages.iter().map(|stage| stage.time_ns).sum()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:<12} {:>7} {:>12}", "stage", "ns", "allocations")?;
        for StageCost { name, time_ns, allocation_count } in &self.stages {
            writeln!(formatter, "{name:<12} {time_ns:7.0} {allocation_count:12.2}")?;
        }
        let allocation_count: f64 = self.stages.iter().map(|stage| stage.allocation_count).sum();
        writeln!(
            formatter,
            "total_ns={:.0} allocation_count={allocation_count:.2} signer_count={:.2}",
            self.sum_time_ns(),
            self.signer_count
        )
    }
}
