//! The receiver's estimate of the time that datagrams spend in queues, and of the rate at which they arrive.
//!
//! A datagram's *transit time* is its arrival time minus its timestamp. It includes the unknown offset between two
//! clocks, so only its excess over a *baseline* has meaning. Three causes of delay are no queue, and are filtered out:
//!
//! | cause | what distinguishes it | filter |
//! | --- | --- | --- |
//! | jitter | some datagrams still arrive early | a sample is the minimum of several datagrams |
//! | a stalled process, or a much longer route | nothing arrives while the delay grows | the silence raises the baseline |
//! | a slightly longer route, or clock drift | the delay stays constant, and is short or causes no loss | such a delay becomes the baseline |

use crate::wire::DataHeader;

const MIN_SAMPLE_US: u64 = 10_000;
const MIN_SAMPLE_DATAGRAM_COUNT: u32 = 8;
/// Heartbeats keep a working link's datagrams closer together than this.
const MIN_SILENCE_US: u64 = 25_000;
/// A delay is constant if its minimums in two consecutive periods agree. They exceed the sender's time to react.
const PERIOD_US: u64 = 300_000;
const CONSTANT_DELAY_TOLERANCE_US: u64 = 3_000;

#[derive(Default)]
struct Sample {
    start_us: u64,
    datagram_count: u32,
    byte_count: u64,
    /// Relative to the baseline.
    min_transit_us: Option<i64>,
    longest_silence_us: u64,
}

#[derive(Default)]
pub struct DelayEstimator {
    pub queue_delay_us: u64,
    pub received_bytes_per_s: u64,
    /// In timestamp units.
    baseline: Option<u16>,
    last_arrival_us: u64,
    sample: Sample,
    /// A silence can affect the minimum of the following sample instead of its own.
    previous_silence_us: u64,
    period_start_us: u64,
    period_min_us: u64,
    previous_period_min_us: u64,
    has_period_loss: bool,
}

impl DelayEstimator {
    /// Counts the bytes of a datagram whose timestamp is not authenticated.
    pub fn add_duplicate(&mut self, byte_count: usize) {
        self.sample.byte_count += byte_count as u64;
    }

    pub fn record_loss(&mut self) {
        self.has_period_loss = true;
    }

    pub fn add_datagram(&mut self, now_us: u64, timestamp: u16, byte_count: usize) {
        // Datagrams that one pass reads have one arrival time, and belong to one sample.
        if now_us > self.last_arrival_us
            && self.last_arrival_us >= self.sample.start_us + MIN_SAMPLE_US
            && self.sample.datagram_count >= MIN_SAMPLE_DATAGRAM_COUNT
        {
            self.finish_sample();
        }
        let silence_us = now_us.saturating_sub(std::mem::replace(&mut self.last_arrival_us, now_us));
        let transit = DataHeader::to_timestamp(now_us).wrapping_sub(timestamp);
        let excess = transit.wrapping_sub(*self.baseline.get_or_insert(transit)).cast_signed();
        let transit_us = i64::from(excess) * DataHeader::TIMESTAMP_UNIT_US as i64;
        let sample = &mut self.sample;
        sample.min_transit_us = Some(sample.min_transit_us.map_or(transit_us, |min_us| min_us.min(transit_us)));
        sample.longest_silence_us = sample.longest_silence_us.max(silence_us);
        sample.datagram_count += 1;
        sample.byte_count += byte_count as u64;
    }

    fn finish_sample(&mut self) {
        let end_us = self.last_arrival_us;
        let sample = std::mem::replace(&mut self.sample, Sample { start_us: end_us, ..Sample::default() });
        self.received_bytes_per_s = sample.byte_count * 1_000_000 / (end_us - sample.start_us);
        let transit_us = sample.min_transit_us.unwrap_or(0);
        let previous_silence_us = std::mem::replace(&mut self.previous_silence_us, sample.longest_silence_us);
        let silence_us = Some(previous_silence_us.max(sample.longest_silence_us)).filter(|&us| us >= MIN_SILENCE_US);
        let growth_us = (transit_us - self.queue_delay_us as i64).max(0);
        self.queue_delay_us = (transit_us - growth_us.min(silence_us.unwrap_or(0) as i64)).max(0) as u64;

        self.period_min_us = self.period_min_us.min(self.queue_delay_us);
        if end_us >= self.period_start_us + PERIOD_US {
            // A queue that live traffic keeps full is constant too. A route that adds as much begins with a silence.
            let is_full = std::mem::take(&mut self.has_period_loss) && self.period_min_us > MIN_SILENCE_US;
            if !is_full && self.period_min_us.abs_diff(self.previous_period_min_us) <= CONSTANT_DELAY_TOLERANCE_US {
                self.queue_delay_us -= std::mem::take(&mut self.period_min_us);
            }
            self.previous_period_min_us = std::mem::replace(&mut self.period_min_us, u64::MAX);
            self.period_start_us = end_us;
        }
        let shift = (transit_us - self.queue_delay_us as i64) / DataHeader::TIMESTAMP_UNIT_US as i64;
        self.baseline = self.baseline.map(|baseline| baseline.wrapping_add_signed(shift as i16));
    }
}
