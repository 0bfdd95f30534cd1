//! The control socket of `quorate dev`. A connection carries one JSON request and one JSON response.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quorate_shim::ignore_missing;
use serde::{Deserialize, Serialize};

use crate::{Fault, FaultKind, LocalCluster, NodeFault};

const MAX_REQUEST_BYTES: u64 = 64 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Further connections wait in the listener's backlog.
const MAX_CONCURRENT_REQUESTS: usize = 16;
/// How long the targets of a rollback run after a copy that was taken for it, so that the copy is out of date.
const SNAPSHOT_AGE: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ControlRequest {
    /// A rollback restores the copy of an earlier `TakeSnapshot` with the same `snapshot_at_s`, or else takes one.
    ApplyFault(Fault),
    ApplyNodeFault {
        fault: NodeFault,
        targets: Vec<String>,
    },
    TakeSnapshot(Fault),
    Heal {
        targets: Vec<String>,
        executor_program: Option<PathBuf>,
    },
}

/// A socket address holds at most 107 bytes, so the socket is named through a descriptor of its directory.
fn get_socket_path(directory: &File) -> PathBuf {
    format!("/proc/self/fd/{}/control.sock", directory.as_raw_fd()).into()
}

/// Sends `request` to the `quorate dev` that runs in `directory`, and returns once it has taken effect.
pub fn send_request(directory: &Path, request: &ControlRequest) -> Result<()> {
    let mut stream = File::open(directory)
        .and_then(|directory| UnixStream::connect(get_socket_path(&directory)))
        .with_context(|| format!("no cluster serves in data_dir={}; `quorate dev` starts one", directory.display()))?;
    stream.write_all(&serde_json::to_vec(request)?)?;
    stream.shutdown(Shutdown::Write)?;
    let response: Result<(), String> =
        serde_json::from_reader(stream).context("the cluster stopped before it answered")?;
    response.map_err(anyhow::Error::msg)
}

pub struct ControlServer {
    listener: UnixListener,
    directory: File,
}

impl ControlServer {
    /// The caller holds the directory's lock, so an existing socket is stale.
    pub fn bind(directory: &Path) -> Result<Self> {
        let directory = File::open(directory)?;
        let path = get_socket_path(&directory);
        ignore_missing(fs::remove_file(&path))?;
        let listener = UnixListener::bind(&path).context("cannot create control.sock")?;
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, directory })
    }

    /// Starts a thread for each waiting connection, and does not block.
    pub fn accept_requests(&self, cluster: &Arc<LocalCluster>) -> Result<()> {
        while Arc::strong_count(cluster) <= MAX_CONCURRENT_REQUESTS {
            let stream = match self.listener.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?.0,
            };
            let cluster = cluster.clone();
            std::thread::spawn(move || {
                let response = serve_request(&stream, &cluster).map_err(|error| format!("{error:#}"));
                if let Err(error) = serde_json::to_writer(&stream, &response) {
                    tracing::warn!(%error, "cannot answer a control request");
                }
            });
        }
        Ok(())
    }
}

impl Drop for ControlServer {
    fn drop(&mut self) {
        // A socket that stays behind refuses connections, and the next start replaces it.
        let _ = fs::remove_file(get_socket_path(&self.directory));
    }
}

fn serve_request(stream: &UnixStream, cluster: &LocalCluster) -> Result<()> {
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    match serde_json::from_reader(stream.take(MAX_REQUEST_BYTES))? {
        ControlRequest::ApplyFault(fault) => {
            if matches!(fault.kind, FaultKind::Rollback { .. }) && !cluster.has_snapshot(&fault)? {
                cluster.take_snapshot(&fault)?;
                std::thread::sleep(SNAPSHOT_AGE);
            }
            cluster.apply_fault(&fault)?;
            tracing::info!(%fault, "applied a fault");
        }
        ControlRequest::ApplyNodeFault { fault, targets } => {
            cluster.apply_node_fault(&fault, &targets)?;
            tracing::info!(?fault, ?targets, "applied a fault");
        }
        ControlRequest::TakeSnapshot(fault) => cluster.take_snapshot(&fault)?,
        ControlRequest::Heal { targets, executor_program } => {
            if let Some(program) = executor_program {
                cluster.set_executor_program(&targets, &program)?;
            }
            cluster.heal(&targets)?;
            tracing::info!(?targets, "healed");
        }
    }
    Ok(())
}
