//! Runs workloads and reports on them. `docs/internals/benchmarking.md` is the manual.
//!
//! [`run_bench`] does everything on one machine. On separate machines, [`run_load`] fires one region's share, and the
//! checker merges the histories.

pub mod checker;
mod demo;
pub mod load;
mod local;
mod remote;
mod support;

pub use demo::create_demo_workload;
pub use local::{BenchOptions, BenchReport, run_bench};
pub use remote::{CheckArguments, LoadArguments, run_check, run_load};
