//! Translates the cluster's events into the checker's timeline.

use crate::checker::AppliedFault;
use quorate_cluster::{Fault, FaultKind, Groups, TimelineEvent, TimelineEventKind};

pub(super) fn convert_ns_to_ms(time_ns: u64) -> f64 {
    (time_ns / 1000) as f64 / 1e3
}

fn get_bounds_ms(event: &TimelineEvent) -> [f64; 2] {
    [event.started_at_ns, event.finished_at_ns].map(convert_ns_to_ms)
}

/// A snapshot stops its executor for a moment, so it is listed as a pause.
pub(super) fn list_faults(events: &[TimelineEvent], groups: &Groups) -> Vec<AppliedFault> {
    let convert_event = |event: &TimelineEvent| match &event.kind {
        TimelineEventKind::Applied { id: applied_id, fault, .. } => {
            let is_undo = |later: &&TimelineEvent| matches!(later.kind, TimelineEventKind::Undone { id, .. } if id == *applied_id);
            let end_ms = get_bounds_ms(events.iter().find(is_undo).or(events.last())?);
            Some(AppliedFault { fault: fault.clone(), start_ms: get_bounds_ms(event), end_ms })
        }
        TimelineEventKind::SnapshotTaken { executor } => {
            let fault = Fault::new(FaultKind::Pause, &[groups.get_executor_name(*executor)?]);
            Some(AppliedFault { fault, start_ms: get_bounds_ms(event), end_ms: get_bounds_ms(event) })
        }
        _ => None,
    };
    events.iter().filter_map(convert_event).collect()
}
