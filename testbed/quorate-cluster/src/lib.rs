//! A local quorate cluster behind a network emulator, with fault injection. See `docs/internals/testbed.md`.

mod active_fault;
mod cluster;
pub mod dev;
pub mod emulator;
mod fault;
mod groups;
mod network;
mod node_proxy;
mod permit;
mod process;
mod timeline;

pub use crate::emulator::{DroppedSubmission, Lateness, TrafficClass};
pub use active_fault::{FaultId, check_fault};
pub use cluster::{
    ApiAddresses, CloneDescription, ClusterDescription, ClusterOptions, CpuPlan, ExecutorDescription,
    LedgerDescription, LocalCluster, PlannedLoad, ProcessRole, ProcessUsage, ValidatorOptions,
};
pub use fault::{Fault, FaultKind, ScheduledFault};
pub use groups::{ExecutorNumber, ExecutorNumbers, Groups};
pub use network::NetworkCounters;
pub use node_proxy::NodeFault;
pub use permit::ClusterPermit;
pub use process::{launch_program, raise_open_file_limit};
pub use timeline::{TimelineEvent, TimelineEventKind};
