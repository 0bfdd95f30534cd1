//! The copy of a peer's outcomes and unfinished intents during recovery, and of single outcomes later.

mod client;
mod comparison;
mod completion;
mod details;
mod gaps;
mod inherited_damage;
mod overlooked;
mod recent_landings;
mod repair;
mod server;
mod stalled_log;

pub use client::CopyCounts;
pub use gaps::FallbackCoverage;
pub(super) use overlooked::LandingDigests;
