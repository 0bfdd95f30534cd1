//! Writes the bodies of accepted transactions behind their receipts.

use std::ops::Range;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::store::{BodyWriter, History};

/// The least time between a write and that of a partial chunk. A crash of the process loses this much of the bodies.
const FLUSH_INTERVAL: Duration = Duration::from_millis(20);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Transactions with consecutive ordinals.
pub struct AcceptedBodies {
    pub first_ordinal: u64,
    pub bytes: Vec<u8>,
    pub byte_ranges: Vec<Range<usize>>,
}

/// Runs until `queue` is closed. A lost body is logged and is no failure, because no verdict or block depends on it.
pub fn run_body_writer(mut writer: BodyWriter, history: &History, queue: Receiver<AcceptedBodies>) -> Result<()> {
    let mut next_ordinal = writer.get_flushed_count();
    let mut flush_deadline = Instant::now();
    let mut warned_at: Option<Instant> = None;
    let mut log_warning = |message: String| {
        if warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            warned_at = Some(Instant::now());
            tracing::warn!("transaction bodies were discarded: {message}");
        }
    };
    loop {
        let received = match writer.has_buffered_bodies() {
            true => queue.recv_timeout(flush_deadline.saturating_duration_since(Instant::now())),
            false => queue.recv().map_err(RecvTimeoutError::from),
        };
        let flushed_count = writer.get_flushed_count();
        let result = match &received {
            Ok(bodies) => {
                if bodies.first_ordinal != next_ordinal {
                    log_warning(format!("skipped ordinals {next_ordinal} to {}", bodies.first_ordinal - 1));
                }
                next_ordinal = bodies.first_ordinal + bodies.byte_ranges.len() as u64;
                let mut ranges = (bodies.first_ordinal..).zip(&bodies.byte_ranges);
                ranges.try_for_each(|(ordinal, range)| writer.append_body(ordinal, &bodies.bytes[range.clone()]))
            }
            Err(_) => writer.flush_chunks(),
        };
        if let Err(error) = result {
            log_warning(format!("{error:#}"));
        }
        if writer.get_flushed_count() != flushed_count {
            flush_deadline = Instant::now() + FLUSH_INTERVAL;
        }
        history.set_flushed_body_count(writer.get_flushed_count());
        if matches!(received, Err(RecvTimeoutError::Disconnected)) {
            return Ok(());
        }
    }
}
