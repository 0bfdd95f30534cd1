//! `quorate dev`: a local cluster that `quorate fault` and `quorate heal` control through a socket in its directory.

mod control;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
pub use control::{ControlRequest, send_request};
use quorate_config::Topology;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::cluster::ClusterDirectory;
use crate::{ClusterDescription, ClusterOptions, LocalCluster};

const POLLING_INTERVAL: Duration = Duration::from_millis(20);
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the topology and the group count of the cluster in `directory`, if it holds one.
pub fn find_topology(directory: &Path) -> Result<Option<(Topology, usize)>> {
    ClusterDirectory::new(directory)?.find_topology()
}

/// Runs the cluster until SIGINT or SIGTERM. It calls `on_ready` once the cluster serves.
pub fn run_cluster(options: ClusterOptions, on_ready: impl FnOnce(&ClusterDescription)) -> Result<()> {
    let is_signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_signalled.clone())?;
    }
    let directory = options.directory.clone();
    let cluster = Arc::new(LocalCluster::start(options)?);
    if !cluster.wait_until_ready_or(READY_TIMEOUT, || is_signalled.load(Ordering::Relaxed))? {
        return cluster.shutdown();
    }
    let server = control::ControlServer::bind(&directory)?;
    cluster.publish_description()?;
    on_ready(&cluster.get_description());
    while !is_signalled.load(Ordering::Relaxed) {
        cluster.check_emulator()?;
        server.accept_requests(&cluster)?;
        std::thread::sleep(POLLING_INTERVAL);
    }
    cluster.shutdown()
}
