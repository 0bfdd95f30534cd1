//! One judgement of health: would a new intent land, with what margin, and if not, why?
//!
//! A [`HealthMonitor`] turns an executor's own observations into a [`HealthReport`], which travels in its heartbeats.
//! [`judge_health`] combines the reports of all executors. `quorate status`, `/readyz`, the status page, the metrics and
//! the alerts only present that [`Judgement`]. No vote or outcome depends on it.

mod condition;
mod judgement;
mod monitor;

pub use condition::{Condition, Conditions};
pub use judgement::{Judgement, MemberHealth, judge_health};
pub use monitor::{HealthInput, HealthMonitor, HealthReport, IntentCounts, MAX_FEED_LAG_SLOTS};
