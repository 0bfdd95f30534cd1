//! The health that the network last published. It expires, so that a hang of the network does not look healthy.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_types::ExecutorIndex;
use quorate_wire::{Condition, HealthStatus, NodeState};
use tokio::sync::watch;

use crate::clock::get_monotonic_us;

const MAX_AGE_US: u64 = 1_000_000;
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub struct PublishedHealth {
    own_index: ExecutorIndex,
    /// The status and the monotonic time of its evaluation.
    current: Mutex<(HealthStatus, u64)>,
}

impl PublishedHealth {
    pub fn new(own_index: ExecutorIndex) -> Self {
        Self { own_index, current: Mutex::new((HealthStatus::default(), get_monotonic_us())) }
    }

    pub fn publish_status(&self, status: HealthStatus, now_us: u64) {
        *self.current.lock() = (status, now_us);
    }

    /// Returns `None` if the status has expired.
    pub fn find_status(&self, now_us: u64) -> Option<HealthStatus> {
        let (status, published_us) = *self.current.lock();
        (now_us <= published_us + MAX_AGE_US).then_some(status)
    }

    /// An executor whose status has expired sends no heartbeats either, so it reports itself as its peers do.
    pub fn get_status(&self, now_us: u64) -> HealthStatus {
        self.find_status(now_us).unwrap_or_else(|| {
            let mut status = HealthStatus { margin: -1, ..HealthStatus::default() };
            status.conditions[self.own_index].insert_if(true, Condition::Unreachable);
            status
        })
    }

    /// Turns the SDKs to other executors while the status has expired. The network's next pass replaces the state.
    pub fn expire_state_continuously(&self, state_sender: &watch::Sender<NodeState>) -> ! {
        loop {
            std::thread::sleep(CHECK_INTERVAL);
            self.expire_state(state_sender, get_monotonic_us());
        }
    }

    fn expire_state(&self, state_sender: &watch::Sender<NodeState>, now_us: u64) {
        state_sender.send_if_modified(|state| {
            let expired_state = NodeState { has_quorum: false, is_slow: false, ..*state };
            self.find_status(now_us).is_none() && std::mem::replace(state, expired_state) != expired_state
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_status_is_not_healthy_and_has_no_quorum() {
        let health = PublishedHealth::new(2);
        let state_sender = watch::Sender::new(NodeState { has_quorum: true, ..NodeState::default() });
        health.publish_status(HealthStatus::HEALTHY, 5);
        for (now_us, is_healthy) in [(5 + MAX_AGE_US, true), (6 + MAX_AGE_US, false)] {
            health.expire_state(&state_sender, now_us);
            let status = health.get_status(now_us);
            assert_eq!([status.is_ready, status.is_serving, state_sender.borrow().has_quorum], [is_healthy; 3]);
            assert_eq!(status.conditions[2].contains(Condition::Unreachable), !is_healthy);
        }
    }
}
