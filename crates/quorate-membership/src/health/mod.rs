//! One health status: would a new intent land, with what margin, and if not, why?
//!
//! A [`HealthMonitor`] turns an executor's own observations into a [`HealthReport`], which travels in its heartbeats.
//! [`evaluate_health`] combines the reports of all executors. `quorate status`, `/readyz`, the status page, the metrics and
//! the alerts only present that [`HealthStatus`]. No vote or outcome depends on it.

mod landing_evidence;
mod monitor;
mod pin_expiry;
mod status;

pub use landing_evidence::IntentCounts;
pub use monitor::{HealthInput, HealthMonitor};
pub use status::{MemberHealth, evaluate_health};
