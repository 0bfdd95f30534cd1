//! The payloads that wait for a link's capacity, by priority.

use std::collections::VecDeque;

use quorate_protocol::{Delivery, Priority};

use super::congestion::Budget;

/// Under a lasting overload, a longer queue would make every live payload late instead of losing some.
const MAX_LIVE_WAIT_US: u64 = 100_000;
/// Bounds the queue's memory. It is shorter than the time for which a dictionary reference stays valid.
const MAX_REPAIR_WAIT_US: u64 = 1_000_000;
/// Repair traffic may send one byte per this many live bytes even without spare capacity, so it never starves.
const LIVE_BYTES_PER_REPAIR_BYTE: f64 = 8.0;
/// The most of that allowance that is saved.
const MAX_REPAIR_ALLOWANCE_BYTES: f64 = 16_384.0;
const MAX_FREE_BUFFER_COUNT: usize = 256;

struct QueuedPayload {
    bytes: Vec<u8>,
    queued_us: u64,
    expires_us: u64,
}

#[derive(Default)]
pub struct SendQueue {
    pub expired_live_count: u64,
    pub expired_repair_count: u64,
    heartbeats: VecDeque<QueuedPayload>,
    live: VecDeque<QueuedPayload>,
    repair: VecDeque<QueuedPayload>,
    repair_allowance_bytes: f64,
    free_buffers: Vec<Vec<u8>>,
}

impl SendQueue {
    pub fn is_empty(&self) -> bool {
        self.heartbeats.is_empty() && self.live.is_empty() && self.repair.is_empty()
    }

    /// Returns how long the oldest live payload has waited.
    pub fn get_live_delay_us(&self, now_us: u64) -> u64 {
        self.live.front().map_or(0, |payload| now_us.saturating_sub(payload.queued_us))
    }

    pub fn push_payload(&mut self, now_us: u64, payload: &[u8], Delivery { priority, expires_us }: Delivery) {
        let (queue, max_wait_us) = match priority {
            Priority::Heartbeat => (&mut self.heartbeats, MAX_LIVE_WAIT_US),
            Priority::Live => (&mut self.live, MAX_LIVE_WAIT_US),
            Priority::Repair => (&mut self.repair, MAX_REPAIR_WAIT_US),
        };
        let mut bytes = self.free_buffers.pop().unwrap_or_default();
        bytes.clear();
        bytes.extend_from_slice(payload);
        queue.push_back(QueuedPayload { bytes, queued_us: now_us, expires_us: expires_us.min(now_us + max_wait_us) });
    }

    /// Passes the payloads that `budget` permits to `send`, and discards the expired ones at the front of each queue.
    pub fn drain_payloads(&mut self, now_us: u64, mut budget: Budget, mut send: impl FnMut(&[u8])) {
        let is_expired = |payload: &QueuedPayload| now_us > payload.expires_us;
        loop {
            let has_live_budget = budget.live_bytes > 0.0;
            let has_spare_budget = has_live_budget && budget.spare_bytes > 0.0 && self.live.is_empty();
            // While live traffic is limited it takes the whole budget, so the allowance goes before it.
            let uses_allowance = has_live_budget && budget.spare_bytes <= 0.0 && self.repair_allowance_bytes > 0.0;
            let (payload, priority) = if let Some(payload) = self.heartbeats.pop_front() {
                (payload, Priority::Heartbeat)
            } else if let Some(payload) =
                self.repair.pop_front_if(|payload| uses_allowance || has_spare_budget || is_expired(payload))
            {
                (payload, Priority::Repair)
            } else if let Some(payload) = self.live.pop_front_if(|payload| has_live_budget || is_expired(payload)) {
                (payload, Priority::Live)
            } else {
                return;
            };
            let byte_count = payload.bytes.len() as f64;
            if is_expired(&payload) {
                self.expired_live_count += u64::from(priority == Priority::Live);
                self.expired_repair_count += u64::from(priority == Priority::Repair);
            } else {
                send(&payload.bytes);
                budget.subtract_bytes(payload.bytes.len());
                if priority != Priority::Repair {
                    let allowance_bytes = self.repair_allowance_bytes + byte_count / LIVE_BYTES_PER_REPAIR_BYTE;
                    self.repair_allowance_bytes = allowance_bytes.min(MAX_REPAIR_ALLOWANCE_BYTES);
                } else if uses_allowance {
                    self.repair_allowance_bytes -= byte_count;
                }
            }
            if self.free_buffers.len() < MAX_FREE_BUFFER_COUNT {
                self.free_buffers.push(payload.bytes);
            }
        }
    }
}
