//! How many threads an executor runs, and on which of its CPUs.

use quorate_scheduling::{Placement, get_process_cpu_count, has_background_cpus};

/// Of a process's own CPUs, the last two are left to the network thread and to I/O.
const IO_CPU_COUNT: usize = 2;
/// Each further gateway thread makes batches smaller and wake-ups more frequent.
const SHARDS_PER_GATEWAY_THREAD: usize = 3;

#[derive(Clone, Copy)]
pub struct CpuLayout {
    pub shard_count: usize,
}

impl CpuLayout {
    pub fn new(shard_count: Option<usize>) -> Self {
        Self { shard_count: shard_count.unwrap_or_else(get_shard_cpu_count) }
    }

    pub fn get_gateway_thread_count(self) -> usize {
        self.shard_count.div_ceil(SHARDS_PER_GATEWAY_THREAD)
    }

    pub fn get_shard_placement(self, shard_index: usize) -> Placement {
        Placement::Cpu(shard_index % get_shard_cpu_count())
    }

    pub fn get_network_placement(self) -> Placement {
        Placement::Cpu(get_process_cpu_count().unwrap_or(0).saturating_sub(IO_CPU_COUNT).max(1))
    }

    /// Returns whether each shard and the network thread has a CPU to itself.
    pub fn has_own_cpus(self) -> bool {
        has_background_cpus()
            && get_process_cpu_count().is_some_and(|cpu_count| cpu_count >= self.shard_count + IO_CPU_COUNT)
    }
}

/// Returns the number of CPUs that the shards can use. A quarter of a whole machine is left to other threads.
fn get_shard_cpu_count() -> usize {
    const MAX_COUNT: usize = 8;
    let get_machine_share = || std::thread::available_parallelism().map_or(1, usize::from) * 3 / 4;
    get_process_cpu_count()
        .map_or_else(get_machine_share, |count| count.saturating_sub(IO_CPU_COUNT))
        .clamp(1, MAX_COUNT)
}
