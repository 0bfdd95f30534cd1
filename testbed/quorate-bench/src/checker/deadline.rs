//! Decides whether a submission was sent after its deadline.

use crate::load::clock::convert_ms_to_us;
use quorate_cluster::FaultKind;

use crate::checker::evidence::Arrival;
use crate::checker::timeline::{FaultIndex, Interval};

const LATE_SEND_MARGIN_US: i64 = 2_000;
/// A write that a pause interrupted completes within this time of the resume.
const RESUME_MARGIN_US: i64 = 100_000;
/// One interrupted write per thread carries at most 64 datagrams, and 16 threads is more than an executor uses. A
/// larger number of late sends after one pause comes from a queue.
pub(crate) const MAX_PAUSED_SEND_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timeliness {
    InTime,
    /// In time only after the emulator's measured stall is subtracted.
    Stalled,
    /// The deadline had not passed when this pause began, and the send came at its end.
    Paused {
        fault_index: usize,
        lateness_us: i64,
    },
    Late {
        lateness_us: i64,
    },
}

pub(crate) fn classify_send(index: &FaultIndex, arrival: &Arrival, link_delay_us: i64, deadline_us: i64) -> Timeliness {
    let (sender, sent_at_us) = (usize::from(arrival.sender), arrival.time_us - link_delay_us);
    let is_in_time = |time_us: i64| time_us - deadline_us <= LATE_SEND_MARGIN_US;
    // A stall can move an arrival past the end of the fault that delayed it, so the stall is subtracted first.
    let compute_injected_us = |stall_us: i64| {
        compute_injected_delay_us(index, Interval { start_us: sent_at_us - stall_us, end_us: sent_at_us })
    };
    if is_in_time(sent_at_us) {
        return Timeliness::InTime;
    }
    let injected_us = compute_injected_us(0);
    if is_in_time(sent_at_us - injected_us) {
        return Timeliness::InTime;
    }
    let stall_us = index.find_stall_us(arrival.time_us);
    let earliest_send_us = sent_at_us - stall_us - compute_injected_us(stall_us);
    if is_in_time(earliest_send_us) {
        return Timeliness::Stalled;
    }
    let lateness_us = sent_at_us - injected_us - deadline_us;
    let mut pauses =
        index.faults.iter().filter(|fault| fault.kind == FaultKind::Pause && fault.targets.contains(sender));
    let interrupting_pause = pauses.find(|pause| {
        let resume = Interval { start_us: pause.certain.end_us, end_us: pause.possible.end_us + RESUME_MARGIN_US };
        let send = Interval { start_us: earliest_send_us, end_us: sent_at_us + LATE_SEND_MARGIN_US };
        is_in_time(pause.possible.start_us) && resume.overlaps(send)
    });
    match interrupting_pause {
        Some(pause) => Timeliness::Paused { fault_index: pause.index, lateness_us },
        None => Timeliness::Late { lateness_us },
    }
}

/// Returns the longest time for which `ledger_delay` faults can have held a submission that they released in `release`.
fn compute_injected_delay_us(index: &FaultIndex, release: Interval) -> i64 {
    let delays = index.faults.iter().filter_map(|fault| match fault.kind {
        FaultKind::LedgerDelay { delay_ms } => Some((fault.possible, convert_ms_to_us(delay_ms))),
        _ => None,
    });
    // Overlapping faults add up, so each can hold a packet past its own end by the sum over those that it overlaps.
    let is_holding = |(interval, _): &(Interval, i64)| {
        let overlapping = delays.clone().filter(|(other, _)| other.overlaps(*interval));
        let sum_us: i64 = overlapping.map(|(_, delay_us)| delay_us).sum();
        Interval { end_us: interval.end_us + sum_us + LATE_SEND_MARGIN_US, ..*interval }.overlaps(release)
    };
    let started = delays.clone().filter(|(interval, _)| interval.start_us <= release.end_us);
    started.filter(is_holding).map(|(_, delay_us)| delay_us).sum()
}
