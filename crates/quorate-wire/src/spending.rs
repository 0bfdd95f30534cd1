//! The amounts that count against caps, as logs and peers report them.

use std::collections::BTreeMap;

use quorate_types::{Budget, Slot};
use serde::{Deserialize, Serialize};

/// What has landed in the period that contains `updated_s`. Each value of one executor is greater than its earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Counter {
    /// Unix time of the last change.
    pub updated_s: u64,
    pub spent: u64,
}

pub type Counters = BTreeMap<Budget, Counter>;

/// What the sender knows to have landed in the period from `period_start_s`, in the blocks through `slot`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpendingReport {
    pub period_start_s: u64,
    pub slot: Slot,
    pub amounts: Vec<(Budget, u64)>,
    /// For each of `amounts`, what may have landed in an earlier period instead. It is not adopted, but prevents a refund.
    pub unconfirmed_amounts: Vec<u64>,
}
