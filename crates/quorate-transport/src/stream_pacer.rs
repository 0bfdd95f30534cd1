//! Keeps a catch-up stream within the capacity that live traffic leaves.
//!
//! TCP fills a bottleneck's queue until it drops packets, and votes would wait in that queue. The datagram link to the
//! same peer measures the queue, so a stream yields as soon as one forms. Until then only TCP's slow start limits it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};
use quorate_wire::CONGESTION_DELAY_US;

/// Below the delay at which a link limits its own repair traffic, so that catch-up yields first.
const MAX_QUEUE_DELAY_US: u64 = CONGESTION_DELAY_US / 4;
const MIN_BYTES_PER_S: f64 = 256e3;
/// The rate grows by the factor e in this time once the link has been congested. A shorter queue may be jitter, so until
/// then the rate grows as fast as it shrinks.
const GROWTH_TIME_US: f64 = 2_000_000.0;
/// It shrinks by that factor in this time during congestion, and more slowly during a shorter queue.
const DECAY_TIME_US: f64 = 200_000.0;
/// Bursts of live traffic form queues whatever the stream does, and would lower its rate without end. Between queues it
/// therefore gets at least this share of the links' own rate, which is about the rate at which new outcomes arise.
const MIN_SHARE_OF_LINK_RATE: f64 = 0.5;
/// The stream may catch up with its schedule by this much after a late wake-up.
const MAX_BURST_US: u64 = 2_000;

/// What a stream knows of the datagram links.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkLoad {
    /// That of the link to the stream's peer.
    pub queue_delay_us: u64,
    /// The sum over all links, in the last second.
    pub sent_bytes_per_s: u64,
}

/// The load of the links, shared between threads.
#[derive(Clone, Default)]
pub struct SharedLinkLoads {
    queue_delays_us: Arc<[AtomicU64; MAX_EXECUTOR_COUNT]>,
    sent_bytes_per_s: Arc<AtomicU64>,
}

impl SharedLinkLoads {
    pub(crate) fn get_load(&self, peer: ExecutorIndex) -> LinkLoad {
        LinkLoad {
            queue_delay_us: self.queue_delays_us[peer].load(Ordering::Relaxed),
            sent_bytes_per_s: self.sent_bytes_per_s.load(Ordering::Relaxed),
        }
    }

    pub(crate) fn set_queue_delay_us(&self, peer: ExecutorIndex, delay_us: u64) {
        self.queue_delays_us[peer].store(delay_us, Ordering::Relaxed);
    }

    pub(crate) fn set_sent_bytes_per_s(&self, rate: u64) {
        self.sent_bytes_per_s.store(rate, Ordering::Relaxed);
    }
}

/// The send schedule of one stream, without I/O or clock.
#[derive(Default)]
pub struct StreamPacer {
    /// `None` before the first queue.
    bytes_per_s: Option<f64>,
    has_seen_congestion: bool,
    /// The time of the first write of full size, and the bytes since then. They give the first rate.
    bulk_started_us: Option<u64>,
    bulk_byte_count: usize,
    next_send_us: u64,
}

impl StreamPacer {
    /// A write has at most this many bytes.
    pub const MAX_WRITE_BYTES: usize = 16 << 10;

    /// Schedules a write of `byte_count` bytes, and returns its time.
    pub fn schedule_write(&mut self, now_us: u64, byte_count: usize, load: LinkLoad) -> u64 {
        let has_queue = load.queue_delay_us > MAX_QUEUE_DELAY_US;
        self.has_seen_congestion |= load.queue_delay_us > CONGESTION_DELAY_US;
        if self.bytes_per_s.is_none() && !has_queue {
            if byte_count == Self::MAX_WRITE_BYTES {
                self.bulk_started_us.get_or_insert(now_us);
                self.bulk_byte_count += byte_count;
            }
            return now_us;
        }
        // The mean rate of a slow start is well below the last one, which has caused the queue.
        let elapsed_us = now_us - self.bulk_started_us.unwrap_or(now_us) + MAX_BURST_US;
        let mean_bytes_per_s = self.bulk_byte_count as f64 * 1e6 / elapsed_us as f64;
        let bytes_per_s = self.bytes_per_s.get_or_insert(mean_bytes_per_s.max(MIN_BYTES_PER_S));
        let min_bytes_per_s = if has_queue { 0.0 } else { MIN_SHARE_OF_LINK_RATE * load.sent_bytes_per_s as f64 };
        let duration_us = byte_count as f64 * 1e6 / bytes_per_s.max(min_bytes_per_s);
        let earliest_us = now_us.saturating_sub(MAX_BURST_US);
        if has_queue {
            let weight = (load.queue_delay_us as f64 / CONGESTION_DELAY_US as f64).min(1.0).powi(2);
            *bytes_per_s = (*bytes_per_s / (1.0 + weight * duration_us / DECAY_TIME_US)).max(MIN_BYTES_PER_S);
        } else if self.next_send_us >= earliest_us {
            // A rate that the stream does not use is not raised.
            let growth_time_us = if self.has_seen_congestion { GROWTH_TIME_US } else { DECAY_TIME_US };
            *bytes_per_s *= 1.0 + duration_us / growth_time_us;
        }
        let send_us = self.next_send_us.max(earliest_us);
        self.next_send_us = send_us + duration_us as u64;
        send_us
    }
}
