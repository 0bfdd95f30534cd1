//! Applies and undoes a workload's faults at their times.

use anyhow::Context;
use quorate_cluster::{FaultKind, ScheduledFault};

use super::Session;

/// Returns when every fault is undone. Each fault has a thread, so that a slow snapshot delays no other fault.
pub(super) fn apply_faults(session: &Session) -> anyhow::Result<()> {
    let get_start_s = |scheduled: &ScheduledFault| match scheduled.fault.kind {
        FaultKind::Rollback { snapshot_at_s } => snapshot_at_s,
        _ => scheduled.at_s,
    };
    let mut faults: Vec<_> = session.workload.faults.iter().collect();
    faults.sort_by(|first, second| get_start_s(first).total_cmp(&get_start_s(second)));
    std::thread::scope(|scope| {
        let due_faults = faults.into_iter().take_while(|scheduled| session.sleep_until(get_start_s(scheduled)));
        let run_in_thread = |scheduled| scope.spawn(move || session.cancel_on_error(run_fault(session, scheduled)));
        let threads: Vec<_> = due_faults.map(run_in_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a fault's thread does not panic"))
    })
}

fn run_fault(session: &Session, scheduled: &ScheduledFault) -> anyhow::Result<()> {
    let (cluster, fault) = (session.cluster, &scheduled.fault);
    let is_rollback = matches!(fault.kind, FaultKind::Rollback { .. });
    if is_rollback {
        cluster.take_snapshot(fault)?;
    }
    if !session.sleep_until(scheduled.at_s) {
        return Ok(());
    }
    if fault.kind == FaultKind::Replace {
        session.print_progress(format_args!("change: {fault}"));
        return cluster.apply_fault(fault).map(|_| session.print_progress(format_args!("complete: {fault}")));
    }
    let id = cluster.apply_fault(fault)?;
    session.print_progress(format_args!("fault: {fault}"));
    if session.sleep_until(session.workload.get_fault_end_s(scheduled)) {
        cluster.undo_fault(id).with_context(|| format!("cannot undo fault {fault}"))?;
        session.print_progress(format_args!("undone: {fault}"));
    }
    // Rollbacks with one `snapshot_at_s` can share a copy.
    if is_rollback && session.workload.faults.iter().filter(|other| other.fault.kind == fault.kind).count() == 1 {
        cluster.remove_snapshot(fault)?;
    }
    Ok(())
}
