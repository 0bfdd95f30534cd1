//! What the local and the remote runner share: signals, waiting, and the output of a report.

use std::path::Path;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::checker::Summary;
use crate::load::clock::Clock;
use anyhow::Context;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const MAX_SLEEP: Duration = Duration::from_millis(50);
/// Resends stop when this long passes without a new final answer.
pub(crate) const RESEND_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns a flag that SIGINT, SIGTERM and SIGHUP set. A second SIGINT or SIGTERM ends the process at once.
pub(crate) fn register_cancellation() -> anyhow::Result<Arc<AtomicBool>> {
    let is_cancelled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_cancelled.clone())?;
        signal_hook::flag::register(signal, is_cancelled.clone())?;
    }
    // A terminal that closes can send SIGHUP twice. Under `nohup` the signal stays ignored.
    if !is_signal_ignored(SIGHUP) {
        signal_hook::flag::register(SIGHUP, is_cancelled.clone())?;
    }
    Ok(is_cancelled)
}

fn is_signal_ignored(signal: i32) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and a null new action makes the call read only.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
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
