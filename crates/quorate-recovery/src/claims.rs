//! Divides the outcomes among concurrent transfers, so that each crosses the requester's link once.

use std::collections::HashMap;

use quorate_types::{ExecutorIndex, IntentKey, MAX_EXECUTOR_COUNT};

/// A peer loses its claims once it has delivered nothing for this long. Each expiry doubles the timeout, because a narrow
/// link or a slow disk at the requester makes every source look stalled.
const CLAIM_TIMEOUT_US: u64 = 500_000;
const MAX_DOUBLING_COUNT: u32 = 5;

/// The keys that have been demanded, and whose outcomes have not arrived.
#[derive(Default)]
pub(crate) struct Claims {
    owners: HashMap<IntentKey, ExecutorIndex>,
    /// The time of each peer's last delivery, or of the claim that followed an idle period.
    progress_times_us: [u64; MAX_EXECUTOR_COUNT],
    expiry_count: u32,
}

impl Claims {
    /// Returns whether a peer other than `peer` is about to deliver `key`.
    pub fn is_claimed(&mut self, now_us: u64, peer: ExecutorIndex, key: IntentKey) -> bool {
        let Some(&owner) = self.owners.get(&key).filter(|&&owner| owner != peer) else { return false };
        let timeout_us = CLAIM_TIMEOUT_US << self.expiry_count.min(MAX_DOUBLING_COUNT);
        let has_expired = now_us >= self.progress_times_us[owner] + timeout_us;
        if has_expired {
            self.expiry_count += 1;
            self.release_peer(owner);
        }
        !has_expired
    }

    pub fn claim_keys(&mut self, peer: ExecutorIndex, keys: &[IntentKey]) {
        self.owners.extend(keys.iter().map(|&key| (key, peer)));
    }

    pub fn record_progress(&mut self, now_us: u64, peer: ExecutorIndex) {
        self.progress_times_us[peer] = now_us;
    }

    pub fn release_keys(&mut self, keys: &[IntentKey]) {
        keys.iter().for_each(|key| _ = self.owners.remove(key));
    }

    pub fn release_peer(&mut self, peer: ExecutorIndex) {
        self.owners.retain(|_, owner| *owner != peer);
        if self.owners.is_empty() {
            self.owners.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_lasts_while_its_peer_delivers_and_each_expiry_doubles_the_timeout() {
        let (mut claims, key) = (Claims::default(), IntentKey([1; 16]));
        for (start_us, timeout_us) in [(7, CLAIM_TIMEOUT_US), (9 * CLAIM_TIMEOUT_US, 2 * CLAIM_TIMEOUT_US)] {
            claims.claim_keys(1, &[key]);
            claims.record_progress(start_us, 1);
            assert!(!claims.is_claimed(start_us, 1, key));
            assert!(claims.is_claimed(start_us + timeout_us - 1, 2, key));
            assert!(!claims.is_claimed(start_us + timeout_us, 2, key) && !claims.is_claimed(start_us, 3, key));
        }
    }
}
