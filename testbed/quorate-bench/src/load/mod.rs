//! Workload files, the open-loop load generator, and the history files that it writes.

pub mod clock;
pub mod generator;
pub mod history;
pub mod ledger_probe;
pub mod schedule;
pub mod workload;
