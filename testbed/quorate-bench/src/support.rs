//! What the local and the remote runner share: signals, waiting, and the output of a report.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::checker::Summary;
use crate::load::clock::Clock;
use anyhow::Context;
use signal_hook::consts::{SIGINT, SIGTERM};

const MAX_SLEEP: Duration = Duration::from_millis(50);
/// Resends stop when this long passes without a new final answer.
pub(crate) const RESEND_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a flag that SIGINT and SIGTERM set. A second signal ends the process at once.
pub(crate) fn register_cancellation() -> anyhow::Result<Arc<AtomicBool>> {
    let is_cancelled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_cancelled.clone())?;
        signal_hook::flag::register(signal, is_cancelled.clone())?;
    }
    Ok(is_cancelled)
}

/// Returns true at `time_us`, or false as soon as `is_stopped` is set.
pub(crate) fn sleep_until(clock: Clock, time_us: i64, is_stopped: &AtomicBool) -> bool {
    while !is_stopped.load(Ordering::Relaxed) {
        match clock.get_duration_until(time_us) {
            Duration::ZERO => return true,
            remaining => std::thread::sleep(remaining.min(MAX_SLEEP)),
        }
    }
    false
}

/// Prints `summary`, writes `report` as JSON if `path` is given, and returns success only without violations.
pub(crate) fn publish_report(
    summary: &Summary,
    report: &impl serde::Serialize,
    path: Option<&Path>,
) -> anyhow::Result<ExitCode> {
    println!("{summary}");
    if let Some(path) = path {
        write_json(path, report)?;
    }
    Ok(if summary.report.violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

pub(crate) fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    std::fs::write(path, serde_json::to_string_pretty(value)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}
