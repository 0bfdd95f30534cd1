//! Predicts a new transmission's wait on a full link from the transmissions that are in flight and the rate of their
//! receipts.
//!
//! A ping describes the queue of one round trip ago, whereas this count includes every transmission since.

use std::collections::VecDeque;

/// The rate is that of the receipts in this period. An older one says nothing about the link.
const RATE_PERIOD_US: u64 = 50_000;
/// Fewer transmissions in a period are too few to fill a link, or to give its rate.
const MIN_ANSWERED_COUNT: u64 = 32;

#[derive(Default)]
pub(super) struct QueueModel {
    sent_count: u64,
    /// The times of recent receipts, each with the number of transmissions through the answered one.
    receipts: VecDeque<(u64, u64)>,
}

impl QueueModel {
    /// Returns the transmission's number.
    pub fn record_send(&mut self) -> u64 {
        self.sent_count += 1;
        self.sent_count
    }

    pub fn record_receipt(&mut self, now_us: u64, transmission_number: u64) {
        while self.receipts.pop_front_if(|receipt| receipt.0 + RATE_PERIOD_US < now_us).is_some() {}
        self.receipts.push_back((now_us, transmission_number));
    }

    /// Returns the time until the transmissions in flight are answered at the recent rate, if that is known.
    pub fn predict_drain_time_us(&self, now_us: u64) -> Option<u64> {
        let (&(first_us, first_number), &(last_us, last_number)) = self.receipts.front().zip(self.receipts.back())?;
        let answered_count = last_number - first_number;
        (answered_count >= MIN_ANSWERED_COUNT && now_us <= last_us + RATE_PERIOD_US)
            .then(|| (self.sent_count - last_number) * (last_us - first_us) / answered_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drain_time_needs_many_recent_receipts() {
        let mut model = QueueModel::default();
        (0..1_100).for_each(|_| _ = model.record_send());
        [(0, 0), (1_000, 10)].into_iter().for_each(|(now_us, number)| model.record_receipt(now_us, number));
        assert_eq!(model.predict_drain_time_us(1_000), None);
        model.record_receipt(10_000, 100);
        assert_eq!([10_000, 60_001].map(|now_us| model.predict_drain_time_us(now_us)), [Some(100_000), None]);
    }
}
