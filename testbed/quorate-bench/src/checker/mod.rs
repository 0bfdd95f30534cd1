//! The history checker: judges every intent of a run, and computes the run's figures.
//!
//! Its evidence is the clients' histories, the ledger's records and the timeline of faults. Of what an executor says
//! about itself, it uses only the time at which a send's system call began.

mod availability;
mod caps;
mod certificate;
mod clock_offset;
mod deadline;
mod evidence;
mod expected;
mod intent;
mod latency;
mod ledger;
mod partition;
mod report;
mod run;
mod signatures;
mod stalls;
mod statistics;
mod summary;
mod timeline;
mod violation;

pub use caps::PeriodFees;
pub use clock_offset::ClockSummary;
pub use evidence::{Arrival, Verdict};
pub use expected::ExpectedTransactions;
pub(crate) use expected::create_request;
pub use latency::Percentiles;
pub use ledger::check_ledger;
pub use report::{CheckReport, GroupReport, KindReport, RegionReport, SecondReport, compute_mean};
pub use run::{CheckOptions, check_arrivals};
pub use summary::Summary;
pub use timeline::{AppliedFault, Restart, Timeline};
pub use violation::{Violation, ViolationKind};
