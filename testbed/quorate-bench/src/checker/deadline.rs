//! Decides whether a submission was sent after its deadline.

use crate::load::clock::convert_ms_to_us;
use quorate_cluster::FaultKind;
use quorate_types::ExecutorIndex;

use crate::checker::evidence::{Arrival, Verdict};
use crate::checker::timeline::{FaultIndex, Interval};

const LATE_SEND_MARGIN_US: i64 = 2_000;
/// The emulator applies a new condition also to what it has not read yet.
const MAX_READ_LAG_US: i64 = 50_000;
/// A write that a pause interrupted completes within this time of the resume.
const RESUME_MARGIN_US: i64 = 100_000;
/// One interrupted write per thread carries at most 64 datagrams, and 16 threads is more than an executor uses. A
/// larger number of late sends after one pause comes from a queue.
pub(crate) const MAX_PAUSED_SEND_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Timeliness {
    InTime,
    /// The deadline had not passed when this pause began, and the send came at its end.
    Paused {
        fault_index: usize,
        lateness_us: i64,
    },
    /// The system call began in time, and the kernel or the hypervisor held it for this interval.
    Stalled {
        call: Interval,
        lateness_us: i64,
    },
    Late {
        lateness_us: i64,
    },
}

/// One copy of a transaction, and the times between which it may have been sent.
pub(crate) struct SentCopy<'a> {
    pub index: &'a FaultIndex,
    pub arrival: &'a Arrival,
    /// The sender's index in its group.
    pub sender: ExecutorIndex,
    pub link_delay_us: i64,
    /// The earliest time at which a client sent a request that gives these bytes.
    pub requested_at_us: i64,
    pub deadline_us: i64,
}

impl SentCopy<'_> {
    /// Returns the send time if nothing but the link delayed the copy.
    fn get_latest_send_us(&self) -> i64 {
        self.arrival.time_us - self.link_delay_us
    }

    fn is_in_time(&self, time_us: i64) -> bool {
        time_us - self.deadline_us <= LATE_SEND_MARGIN_US
    }

    /// Returns the longest time for which `ledger_delay` faults can have held the copy. Faults hold a copy only if all
    /// were in effect at its send, and no copy is sent before its request. The emulator records a dropped copy as it
    /// enters, before any injected delay.
    fn find_injected_delay_us(&self) -> i64 {
        let sendable = Interval { start_us: self.requested_at_us, end_us: self.get_latest_send_us() };
        // Each combination of faults, as the interval in which all were in effect and the sum of their delays.
        let mut combinations = vec![(Interval { start_us: i64::MIN / 2, end_us: i64::MAX / 2 }, 0)];
        for fault in self.index.find_faults(sendable).filter(|_| self.arrival.verdict != Verdict::Dropped) {
            let FaultKind::LedgerDelay { delay_ms } = fault.kind else { continue };
            let extend = |&(interval, sum_us): &(Interval, i64)| {
                (interval.intersect(fault.possible), sum_us + convert_ms_to_us(delay_ms))
            };
            let extended: Vec<_> = combinations.iter().map(extend).filter(|entry| !entry.0.is_empty()).collect();
            combinations.extend(extended);
        }
        let is_consistent = |&(interval, delay_us): &(Interval, i64)| {
            let held = Interval {
                start_us: interval.start_us - MAX_READ_LAG_US,
                end_us: interval.end_us + LATE_SEND_MARGIN_US,
            };
            held.intersect(sendable).contains(sendable.end_us - delay_us)
        };
        combinations.into_iter().filter(is_consistent).map(|(_, delay_us)| delay_us).max().unwrap_or(0)
    }

    /// Returns whether the copy arrived too late for the link's and the injected delay to explain, whatever the reason.
    pub fn is_late_arrival(&self) -> bool {
        let latest_send_us = self.get_latest_send_us();
        !self.is_in_time(latest_send_us) && !self.is_in_time(latest_send_us - self.find_injected_delay_us())
    }

    pub fn classify_timeliness(&self) -> Timeliness {
        if !self.is_late_arrival() {
            return Timeliness::InTime;
        }
        let latest_send_us = self.get_latest_send_us();
        let sent_at_us = latest_send_us - self.find_injected_delay_us();
        let lateness_us = sent_at_us - self.deadline_us;
        let call = Interval { start_us: sent_at_us - i64::from(self.arrival.send_stall_us), end_us: sent_at_us };
        if self.is_in_time(call.start_us) && call.start_us >= self.requested_at_us {
            return Timeliness::Stalled { call, lateness_us };
        }
        let mut pauses = self
            .index
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::Pause && fault.targets.contains(self.sender));
        let interrupting_pause = pauses.find(|pause| {
            let resume = Interval { start_us: pause.certain.end_us, end_us: pause.possible.end_us + RESUME_MARGIN_US };
            let send = Interval { start_us: sent_at_us, end_us: latest_send_us + LATE_SEND_MARGIN_US };
            self.is_in_time(pause.possible.start_us) && resume.overlaps(send)
        });
        match interrupting_pause {
            Some(pause) => Timeliness::Paused { fault_index: pause.index, lateness_us },
            None => Timeliness::Late { lateness_us },
        }
    }
}
