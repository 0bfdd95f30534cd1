//! The record of what happened to a cluster, and when.

use quorate_ledger::get_unix_time_ns;
use serde::{Deserialize, Serialize};

use crate::active_fault::FaultId;
use crate::fault::Fault;
use crate::groups::ExecutorNumber;

/// The event took effect at some instant between its two times, which are Unix times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimelineEvent {
    pub started_at_ns: u64,
    pub finished_at_ns: u64,
    pub kind: TimelineEventKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimelineEventKind {
    Applied {
        id: FaultId,
        fault: Fault,
        executors: Vec<ExecutorNumber>,
    },
    /// Healing some of a fault's targets undoes it for those `executors` only.
    Undone {
        id: FaultId,
        fault: Fault,
        executors: Vec<ExecutorNumber>,
    },
    /// The copy for a rollback. The executor was stopped between the event's two times.
    SnapshotTaken {
        executor: ExecutorNumber,
    },
    /// `process` is an executor's name, `ledger` or `emulator`.
    Started {
        process: String,
        pid: u32,
    },
    /// `is_expected` is true if a fault or the shutdown ended the process.
    Exited {
        process: String,
        status: String,
        is_expected: bool,
    },
}

#[derive(Default)]
pub struct Timeline {
    pub events: Vec<TimelineEvent>,
}

impl Timeline {
    /// Records an event that finishes now.
    pub fn record_event(&mut self, started_at_ns: u64, kind: TimelineEventKind) {
        self.events.push(TimelineEvent { started_at_ns, finished_at_ns: get_unix_time_ns(), kind });
    }
}
