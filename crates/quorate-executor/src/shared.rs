//! The state that the executor's threads share.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Context;
use arc_swap::ArcSwap;
use parking_lot::RwLock;
use quorate_config::ExecutorConfig;
use quorate_gateway::EngineState;
use quorate_protocol::{Cluster, View};
use quorate_scheduling::{Placement, place_thread};
use quorate_transaction::ActiveBuilder;
use quorate_transport::StreamEndpoint;
use tokio::sync::watch;

use crate::admission::Admission;
use crate::clock::get_monotonic_us;
use crate::disk::Disk;
use crate::ledger::LedgerState;
use crate::mailbox::Mailbox;
use crate::network::NetworkInput;
use crate::shards::Shards;

/// Ends the process: `Ok` on a termination signal, `Err` on a failure after which the executor must not vote.
pub type ExitSender = crossbeam_channel::Sender<anyhow::Result<()>>;

pub struct Shared {
    pub config: ExecutorConfig,
    pub cluster: Arc<Cluster>,
    pub builder: Arc<ActiveBuilder>,
    pub disk: Disk,
    pub shards: Arc<Shards>,
    pub network: Mailbox<NetworkInput>,
    pub streams: StreamEndpoint,
    pub ledger_state: LedgerState,
    pub view: ArcSwap<View>,
    pub engine_state: watch::Sender<EngineState>,
    /// Recovery is complete, and the process is not shutting down.
    pub is_ready: AtomicBool,
    pub admission: Admission,
    /// A copy from a peer holds this for reading while it changes local state. Activation sets it to false.
    pub is_copying_allowed: RwLock<bool>,
    pub exit_sender: ExitSender,
}

impl Shared {
    /// Returns Unix time on the cluster's clock.
    pub fn get_cluster_time_us(&self) -> u64 {
        get_monotonic_us().saturating_add_signed(self.view.load().clock_offset_us)
    }

    pub fn is_stopped(&self) -> bool {
        self.disk.stop.is_applied()
    }

    pub fn get_executor_name(&self, index: usize) -> &str {
        &self.config.topology.get_executor_names()[index]
    }

    /// Ends the process with `error`.
    pub fn report_failure(&self, error: anyhow::Error) {
        // A full channel already holds a reason to exit.
        let _ = self.exit_sender.try_send(Err(error));
    }

    /// Runs `task` on a new thread. An error ends the process.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: impl Into<String>,
        placement: Placement,
        task: impl FnOnce(&Arc<Self>) -> anyhow::Result<()> + Send + 'static,
    ) {
        let (shared, name) = (Arc::clone(self), name.into());
        let spawned = std::thread::Builder::new().name(name.clone()).spawn(move || {
            place_thread(placement);
            if let Err(error) = task(&shared) {
                shared.report_failure(error);
            }
        });
        if let Err(error) = spawned.with_context(|| format!("cannot start thread name={name}")) {
            self.report_failure(error);
        }
    }
}
