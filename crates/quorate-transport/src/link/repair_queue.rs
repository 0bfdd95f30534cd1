//! The repair payloads that wait for a link's spare capacity.

use std::collections::VecDeque;

/// Bounds the queue's memory. It is shorter than the time for which a dictionary reference stays valid.
const MAX_WAIT_US: u64 = 1_000_000;
/// Repair traffic may send one byte per this many live bytes even without spare capacity, so it never starves.
const LIVE_BYTES_PER_REPAIR_BYTE: f64 = 8.0;
/// The most of that allowance that is saved.
const MAX_ALLOWANCE_BYTES: f64 = 16_384.0;

#[derive(Default)]
pub struct RepairQueue {
    pub expired_count: u64,
    /// Each with the last time at which it may be sent.
    payloads: VecDeque<(Box<[u8]>, u64)>,
    allowance_bytes: f64,
}

impl RepairQueue {
    pub fn is_empty(&self) -> bool {
        self.payloads.is_empty()
    }

    pub fn count_live_bytes(&mut self, byte_count: usize) {
        let allowance_bytes = self.allowance_bytes + byte_count as f64 / LIVE_BYTES_PER_REPAIR_BYTE;
        self.allowance_bytes = allowance_bytes.min(MAX_ALLOWANCE_BYTES);
    }

    pub fn push_payload(&mut self, now_us: u64, payload: &[u8], expires_us: u64) {
        self.payloads.push_back((payload.into(), expires_us.min(now_us + MAX_WAIT_US)));
    }

    /// Passes payloads to `send` while `spare_bytes` or the allowance is positive, and discards the expired ones at the
    /// front.
    pub fn drain_payloads(&mut self, now_us: u64, mut spare_bytes: f64, mut send: impl FnMut(&[u8])) {
        while let Some((payload, expires_us)) = self
            .payloads
            .pop_front_if(|(_, expires_us)| spare_bytes > 0.0 || self.allowance_bytes > 0.0 || now_us > *expires_us)
        {
            if now_us > expires_us {
                self.expired_count += 1;
                continue;
            }
            send(&payload);
            let budget_bytes = if spare_bytes > 0.0 { &mut spare_bytes } else { &mut self.allowance_bytes };
            *budget_bytes -= payload.len() as f64;
        }
    }
}
