//! Passes a process's observations to the health monitor, on which the rules for stale state depend.

use quorate_membership::{HealthInput, HealthMonitor};
use quorate_wire::{HealthStatus, Ledger, StopFlag};

use super::Process;

const UPDATE_INTERVAL_US: u64 = 20_000;

pub(super) struct Health {
    monitor: HealthMonitor,
    status: HealthStatus,
    next_update_us: u64,
}

impl Health {
    pub fn new(slot_us: u64) -> Self {
        Self { monitor: HealthMonitor::new(slot_us), status: HealthStatus::default(), next_update_us: 0 }
    }
}

impl Process {
    pub fn get_health(&self) -> HealthStatus {
        self.health.status
    }

    pub(super) fn update_health(&mut self, now_us: u64) {
        if now_us < self.health.next_update_us {
            return;
        }
        self.health.next_update_us = now_us + UPDATE_INTERVAL_US;
        let driver = self.node.get_driver();
        let ledger = driver.get_ledger_status();
        let input = HealthInput {
            is_ready: self.node.is_ready(),
            is_stopped: driver.is_stopped(),
            accepts_submissions: ledger.is_reachable,
            ledger_round_trip_us: ledger.is_reachable.then(|| driver.get_ledger_delay().round_trip_us),
            ledger_slot: self.ledger_link.reported_slot,
            feed_slot: ledger.newest_slot.unwrap_or(0),
            followed_slot: self.control.get_followed_slot(),
            ..HealthInput::default()
        };
        self.health.status = self.control.update_health(now_us, &mut self.health.monitor, &input);
    }
}
