//! One supervised process across its restarts.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quorate_ledger::get_unix_time_ns;

use super::Launcher;
use super::procfs::{read_cpu_us, read_status};
use crate::timeline::{Timeline, TimelineEventKind};

const EXIT_POLLING_INTERVAL: Duration = Duration::from_millis(2);
const LOG_TAIL_BYTES: u64 = 2000;

pub struct ManagedProcess {
    pub name: String,
    pub log_path: PathBuf,
    /// That of the newest incarnation, also after its exit.
    pub pid: u32,
    pub max_rss_bytes: u64,
    /// Whether a fault or the shutdown accounts for the exit of the current incarnation.
    pub is_exit_expected: bool,
    /// `Some` until the process is reaped. Until then its pid cannot be reused, so signalling it is safe.
    child: Option<Child>,
    exited_cpu_us: u64,
}

impl ManagedProcess {
    pub fn new(name: &str, log_path: PathBuf) -> Self {
        let name = name.to_owned();
        Self { name, log_path, pid: 0, max_rss_bytes: 0, is_exit_expected: false, child: None, exited_cpu_us: 0 }
    }

    pub fn is_running(&self) -> bool {
        self.child.is_some()
    }

    /// Opens the log for appending.
    pub fn open_log(&self) -> Result<File> {
        let file = File::options().append(true).create(true).open(&self.log_path);
        file.with_context(|| format!("cannot open log={}", self.log_path.display()))
    }

    /// Starts `command` with its standard error in the log.
    pub fn start(&mut self, launcher: &Launcher, mut command: Command, timeline: &mut Timeline) -> Result<&mut Child> {
        let started_at_ns = get_unix_time_ns();
        command.stderr(self.open_log()?);
        let child = launcher.spawn_child(command)?;
        (self.pid, self.is_exit_expected) = (child.id(), false);
        timeline.record_event(started_at_ns, TimelineEventKind::Started { process: self.name.clone(), pid: self.pid });
        Ok(self.child.insert(child))
    }

    /// Does nothing if the process is down.
    pub fn send_signal(&mut self, signal: libc::c_int) {
        if self.is_running() {
            if matches!(signal, libc::SIGKILL | libc::SIGTERM) {
                self.is_exit_expected = true;
                self.sample_rss_bytes();
            }
            // SAFETY: the call takes no pointers, and `pid` is a child that has not been reaped.
            unsafe { libc::kill(self.pid as i32, signal) };
        }
    }

    /// Returns whether the child is in one of the states that `flags` names. It leaves the child waitable.
    fn wait_for_state(&self, flags: libc::c_int) -> io::Result<bool> {
        // SAFETY: an all-zero `siginfo_t` is a valid output, and `si_pid` is what `waitid` sets.
        unsafe {
            let mut information: libc::siginfo_t = std::mem::zeroed();
            if libc::waitid(libc::P_PID, self.pid, &mut information, flags | libc::WNOWAIT) < 0 {
                return Err(io::Error::last_os_error());
            }
            Ok(information.si_pid() != 0)
        }
    }

    /// Sends SIGSTOP and waits until every thread has stopped.
    pub fn stop_threads(&mut self) -> Result<()> {
        if self.is_running() {
            self.send_signal(libc::SIGSTOP);
            self.wait_for_state(libc::WSTOPPED | libc::WEXITED)?;
        }
        Ok(())
    }

    /// Reaps the process if it has exited, and returns whether it did.
    pub fn poll_exit(&mut self, timeline: &mut Timeline) -> Result<bool> {
        let has_exited = self.is_running() && self.wait_for_state(libc::WEXITED | libc::WNOHANG)?;
        if has_exited {
            self.wait_for_exit(timeline)?;
        }
        Ok(has_exited)
    }

    /// Reaps the process also if someone has just killed it and it is still exiting.
    pub fn reap_if_killed(&mut self, timeline: &mut Timeline) -> Result<()> {
        if self.is_running() && read_status(self.pid).is_being_killed {
            self.wait_for_exit(timeline)?;
        }
        self.poll_exit(timeline).map(drop)
    }

    /// Returns when the process has exited, or at `deadline`.
    pub fn wait_for_exit_until(&mut self, deadline: Instant, timeline: &mut Timeline) -> Result<()> {
        while self.is_running() && !self.poll_exit(timeline)? && Instant::now() < deadline {
            std::thread::sleep(EXIT_POLLING_INTERVAL);
        }
        Ok(())
    }

    pub fn wait_for_exit(&mut self, timeline: &mut Timeline) -> Result<()> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        let started_at_ns = get_unix_time_ns();
        // A zombie's CPU clock is still readable.
        self.wait_for_state(libc::WEXITED)?;
        self.exited_cpu_us += read_cpu_us(self.pid).unwrap_or(0);
        let (status, is_expected) = (child.wait()?.to_string(), self.is_exit_expected);
        if !is_expected {
            tracing::warn!(process = self.name, status, log = %self.log_path.display(), "a process exited");
        }
        timeline
            .record_event(started_at_ns, TimelineEventKind::Exited { process: self.name.clone(), status, is_expected });
        Ok(())
    }

    /// Returns the resident memory, and updates `max_rss_bytes`.
    pub fn sample_rss_bytes(&mut self) -> u64 {
        let status = if self.is_running() { read_status(self.pid) } else { Default::default() };
        self.max_rss_bytes = self.max_rss_bytes.max(status.max_rss_bytes);
        status.rss_bytes
    }

    /// Returns the CPU time of all incarnations.
    pub fn get_cpu_us(&self) -> u64 {
        self.exited_cpu_us + self.is_running().then(|| read_cpu_us(self.pid)).flatten().unwrap_or(0)
    }

    /// Returns an error that names the log and quotes its end.
    pub fn create_error(&self, problem: &str) -> anyhow::Error {
        let read_tail = || -> io::Result<Vec<u8>> {
            let (mut file, mut tail) = (File::open(&self.log_path)?, Vec::new());
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut tail).map(|_| tail)
        };
        let tail = read_tail().unwrap_or_default();
        let (name, log_path, tail) = (&self.name, self.log_path.display(), String::from_utf8_lossy(&tail));
        anyhow::anyhow!("{name} {problem}: log={log_path}\n{}", tail.trim_end())
    }
}
