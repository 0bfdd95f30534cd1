//! The emulator's measurement of its own error: how long after its due time each delivery completed.

use std::collections::BTreeMap;
use std::sync::Arc;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::emulator::clock::NS_PER_US;
use crate::emulator::plan::TrafficClass;

const MAX_LATENESS_US: u64 = 60_000_000;
/// A later delivery shows that the emulator has fallen behind.
const MAX_TIMELY_US: u64 = 3_000;

/// The distribution of lateness over deliveries. One delivery may hold several packets.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lateness {
    pub delivery_count: u64,
    pub late_delivery_count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
}

fn create_histogram() -> Histogram<u64> {
    Histogram::new_with_max(MAX_LATENESS_US, 2).expect("the bounds are constants")
}

/// The samples of one relay thread.
#[derive(Clone, Default)]
pub struct LatenessRecorder(Arc<Mutex<BTreeMap<TrafficClass, Histogram<u64>>>>);

impl LatenessRecorder {
    pub fn record_delivery(&self, class: TrafficClass, due_ns: u64, delivered_ns: u64) {
        let lateness_us = delivered_ns.saturating_sub(due_ns) / NS_PER_US;
        self.0.lock().entry(class).or_insert_with(create_histogram).saturating_record(lateness_us);
    }
}

/// Summarizes and resets `recorders`. The result has each class that has ever had a delivery.
pub fn take_lateness(recorders: &[LatenessRecorder]) -> BTreeMap<TrafficClass, Lateness> {
    let mut totals = BTreeMap::new();
    for recorder in recorders {
        // The relay thread waits for the lock, so nothing but a swap happens under it.
        let classes: Vec<_> = recorder.0.lock().keys().copied().collect();
        for class in classes {
            let empty = create_histogram();
            let samples = recorder.0.lock().insert(class, empty).expect("a class is never removed");
            let total = totals.entry(class).or_insert_with(create_histogram);
            total.add(samples).expect("all histograms have the same bounds");
        }
    }
    let summarize = |total: Histogram<u64>| Lateness {
        delivery_count: total.len(),
        late_delivery_count: total.count_between(MAX_TIMELY_US, MAX_LATENESS_US),
        p50_us: total.value_at_quantile(0.5),
        p99_us: total.value_at_quantile(0.99),
        p999_us: total.value_at_quantile(0.999),
        max_us: total.max(),
    };
    totals.into_iter().map(|(class, total)| (class, summarize(total))).collect()
}
