//! Waits until processes serve.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::LocalCluster;
use super::http::get_page;

pub const POLLING_INTERVAL: Duration = Duration::from_millis(20);

impl LocalCluster {
    /// Returns the number of an executor that should serve and does not. An executor that a fault keeps down or paused
    /// is left out. It is an error if any other process is down.
    fn find_unready_executor(&self) -> Result<Option<usize>> {
        let expected = self.lock_supervisor().check_processes()?;
        Ok(expected.into_iter().find(|&index| !self.is_executor_ready(index)))
    }

    /// Returns whether `/readyz` of this executor answers 200.
    pub fn is_executor_ready(&self, index: usize) -> bool {
        get_page(self.api_addresses.get_address(index), "/readyz").is_ok()
    }

    /// Returns whether `/readyz` answers 200 on every executor that no fault keeps down or paused.
    pub fn is_ready(&self) -> Result<bool> {
        Ok(self.find_unready_executor()?.is_none())
    }

    /// Waits until [`Self::is_ready`]. An error quotes the log of a process that exited or is not ready at `timeout`.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        self.wait_until_ready_or(timeout, || false).map(drop)
    }

    /// As [`Self::wait_until_ready`], but returns false as soon as `is_cancelled` holds.
    pub fn wait_until_ready_or(&self, timeout: Duration, is_cancelled: impl Fn() -> bool) -> Result<bool> {
        let deadline = Instant::now() + timeout;
        while let Some(index) = self.find_unready_executor()? {
            if is_cancelled() {
                return Ok(false);
            }
            if Instant::now() >= deadline {
                let problem = format!("is not ready after timeout={timeout:?}");
                return Err(self.lock_supervisor().executors[index].process.create_error(&problem));
            }
            std::thread::sleep(POLLING_INTERVAL);
        }
        Ok(true)
    }
}
