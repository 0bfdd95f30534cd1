//! The urgency of a peer message.

/// The order in which a link sends what waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    Heartbeat,
    /// What an intent needs in order to land before its deadline.
    Live,
    /// What only completes an answer or a record. It uses spare capacity.
    Repair,
}

/// How urgent one message is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    pub priority: Priority,
    /// The last monotonic time at which a send is useful, or `u64::MAX`.
    pub expires_us: u64,
}

impl Delivery {
    pub const HEARTBEAT: Self = Self { priority: Priority::Heartbeat, expires_us: u64::MAX };
    pub const LIVE: Self = Self { priority: Priority::Live, expires_us: u64::MAX };
    pub const REPAIR: Self = Self { priority: Priority::Repair, expires_us: u64::MAX };
}
