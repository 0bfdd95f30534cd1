//! The faults of a run as they were applied.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use quorate_cluster::{Fault, FaultKind, Groups};
use quorate_types::ExecutorSet;
use serde::{Deserialize, Serialize};

use crate::load::clock::convert_ms_to_us;

const FORMAT_VERSION: u32 = 1;
const BUCKET_US: i64 = 1_000_000;
/// A bucket lists the faults of this span, so that one bucket answers a query of up to the span less one bucket.
const BUCKET_SPAN_US: i64 = 8 * BUCKET_US;

/// What happened to the cluster during a run. Times are Unix milliseconds on the ledger's clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timeline {
    pub version: u32,
    #[serde(default)]
    pub faults: Vec<AppliedFault>,
    #[serde(default)]
    pub restarts: Vec<Restart>,
    /// The emulator's record of the submissions that it dropped. They are checked like those that arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped_submissions_path: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AppliedFault {
    pub fault: Fault,
    /// The earliest and the latest time at which the fault can have taken effect.
    pub start_ms: [f64; 2],
    /// The earliest and the latest time at which it can have ended.
    pub end_ms: [f64; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restart {
    pub executor: String,
    pub started_at_ms: f64,
    /// The first success of `/readyz`, or else the end of the process or of the run.
    pub ended_at_ms: f64,
    pub is_ready: bool,
}

impl Default for Timeline {
    fn default() -> Self {
        Self { version: FORMAT_VERSION, faults: Vec::new(), restarts: Vec::new(), dropped_submissions_path: None }
    }
}

impl Timeline {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&quorate_config::read_text(path)?).with_context(|| format!("invalid timeline {}", path.display()))
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let timeline: Self = serde_json::from_str(text)?;
        ensure!(timeline.version == FORMAT_VERSION, "version={}: expected {FORMAT_VERSION}", timeline.version);
        for (index, AppliedFault { start_ms, end_ms, .. }) in timeline.faults.iter().enumerate() {
            ensure!(
                0.0 <= start_ms[0]
                    && start_ms.is_sorted()
                    && end_ms.is_sorted()
                    && start_ms[0] <= end_ms[1]
                    && end_ms[1] < 1e13,
                "faults[{index}]: start_ms={start_ms:?}, end_ms={end_ms:?}: expected ascending Unix milliseconds"
            );
        }
        Ok(timeline)
    }
}

/// A closed interval of Unix microseconds. It is empty if `start_us` exceeds `end_us`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Interval {
    pub start_us: i64,
    pub end_us: i64,
}

impl Interval {
    fn from_ms(start_ms: f64, end_ms: f64) -> Self {
        Self { start_us: convert_ms_to_us(start_ms), end_us: convert_ms_to_us(end_ms) }
    }

    pub fn contains(self, time_us: i64) -> bool {
        self.start_us <= time_us && time_us <= self.end_us
    }

    pub fn intersect(self, other: Self) -> Self {
        Self { start_us: self.start_us.max(other.start_us), end_us: self.end_us.min(other.end_us) }
    }

    pub fn is_empty(self) -> bool {
        self.start_us > self.end_us
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start_us <= other.end_us && other.start_us <= self.end_us
    }
}

/// A fault with its names resolved. An accusation rests on `certain`, and an excuse on `possible`.
#[derive(Clone, Debug)]
pub(crate) struct ResolvedFault {
    pub index: usize,
    pub kind: FaultKind,
    pub targets: ExecutorSet,
    pub peers: ExecutorSet,
    pub certain: Interval,
    pub possible: Interval,
}

/// One group's part of a timeline, indexed by time.
pub(crate) struct FaultIndex {
    pub faults: Vec<ResolvedFault>,
    /// From each start of an executor to its first success of `/readyz`.
    pub restarts: Vec<(ExecutorSet, Interval)>,
    buckets_start_us: i64,
    buckets: Vec<Vec<ResolvedFault>>,
}

impl FaultIndex {
    /// `run` is the interval in which lookups must be fast.
    pub fn new(timeline: &Timeline, groups: &Groups, group_index: usize, run: Interval) -> anyhow::Result<Self> {
        let resolve_names = |names: &[String]| {
            let numbers = groups.resolve_names("name", names).map_err(|error| anyhow!("invalid timeline: {error}"))?;
            anyhow::Ok(groups.select_members(group_index, &numbers))
        };
        let mut faults = Vec::new();
        for (index, AppliedFault { fault, start_ms, end_ms }) in timeline.faults.iter().enumerate() {
            let targets = resolve_names(&fault.targets)?;
            if targets.is_empty() && !fault.targets.is_empty() {
                continue;
            }
            faults.push(ResolvedFault {
                index,
                kind: fault.kind.clone(),
                targets,
                peers: resolve_names(if let FaultKind::LinkPartition { peers } = &fault.kind { peers } else { &[] })?,
                certain: Interval::from_ms(start_ms[1], end_ms[0]),
                possible: Interval::from_ms(start_ms[0], end_ms[1]),
            });
        }
        let mut restarts = Vec::new();
        for Restart { executor, started_at_ms, ended_at_ms, .. } in &timeline.restarts {
            restarts.push((
                resolve_names(std::slice::from_ref(executor))?,
                Interval::from_ms(*started_at_ms, *ended_at_ms),
            ));
        }
        restarts.retain(|(executors, _)| !executors.is_empty());
        let build_bucket = |start_us| {
            let span = Interval { start_us, end_us: start_us + BUCKET_SPAN_US };
            faults.iter().filter(|fault| fault.possible.overlaps(span)).cloned().collect()
        };
        let buckets = (run.start_us..run.end_us).step_by(BUCKET_US as usize).map(build_bucket).collect();

        Ok(Self { faults, restarts, buckets_start_us: run.start_us, buckets })
    }

    /// Returns the faults that may have been in effect at some time in `interval`.
    pub fn find_faults(&self, interval: Interval) -> impl Iterator<Item = &ResolvedFault> {
        let bucket_index = usize::try_from((interval.start_us - self.buckets_start_us).div_euclid(BUCKET_US)).ok();
        let is_short = interval.end_us - interval.start_us <= BUCKET_SPAN_US - BUCKET_US;
        let bucket = bucket_index.filter(|_| is_short).and_then(|index| self.buckets.get(index));
        bucket.unwrap_or(&self.faults).iter().filter(move |fault| fault.possible.overlaps(interval))
    }
}
