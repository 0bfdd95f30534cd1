//! Waits until processes serve.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::LocalCluster;

pub const POLLING_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

fn request_readiness(address: SocketAddr) -> std::io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&address, PROBE_TIMEOUT)?;
    stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
    stream.write_all(format!("GET /readyz HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").as_bytes())?;
    let mut status_line = String::new();
    BufReader::new(stream).read_line(&mut status_line)?;
    Ok(status_line.split(' ').nth(1) == Some("200"))
}

impl LocalCluster {
    /// Returns the index of an executor that should serve and does not. An executor that a fault keeps down or paused
    /// is left out. It is an error if any other process is down.
    fn find_unready_executor(&self) -> Result<Option<usize>> {
        let expected = self.lock_supervisor().check_processes()?;
        Ok(expected.iter().find(|&index| !self.is_executor_ready(index)))
    }

    /// Returns whether `/readyz` of this executor answers 200.
    pub fn is_executor_ready(&self, index: usize) -> bool {
        request_readiness(self.configs[index].listen.api).unwrap_or(false)
    }

    /// Returns whether `/readyz` answers 200 on every executor that no fault keeps down or paused.
    pub fn is_ready(&self) -> Result<bool> {
        Ok(self.find_unready_executor()?.is_none())
    }

    /// Waits until [`Self::is_ready`]. An error quotes the log of a process that exited or is not ready at `timeout`.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let deadline = Instant::now() + timeout;
        while let Some(index) = self.find_unready_executor()? {
            if Instant::now() >= deadline {
                let problem = format!("is not ready after timeout={timeout:?}");
                return Err(self.lock_supervisor().executors[index].process.create_error(&problem));
            }
            std::thread::sleep(POLLING_INTERVAL);
        }
        Ok(())
    }
}
