//! The threads that run the shards, and those that read outcomes from the disk for them.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use futures::executor::block_on;
use quorate_protocol::IntentKey;
use quorate_protocol::node::{Driver, ShardWorker};
use quorate_scheduling::{Placement, ThreadPacer};

use crate::clock::get_monotonic_us;
use crate::cpu_layout::CpuLayout;
use crate::driver::ProcessNode;
use crate::failure::spawn_thread;

const IDLE_TIMEOUT_US: u64 = 1_000_000;
/// Reads wait for the disk, not for a core.
const LOOKUP_THREAD_COUNT: usize = 4;

pub fn start_shard_threads(node: &Arc<ProcessNode>, layout: CpuLayout, lookup_receiver: &Receiver<IntentKey>) {
    for shard_index in 0..layout.shard_count {
        let node = Arc::clone(node);
        spawn_thread(format!("shard-{shard_index}"), layout.get_shard_placement(shard_index), move || {
            run_shard(&node, shard_index)
        });
    }
    for thread_index in 0..LOOKUP_THREAD_COUNT {
        let (node, receiver) = (Arc::clone(node), lookup_receiver.clone());
        spawn_thread(format!("lookup-{thread_index}"), Placement::LastCpu, move || run_lookups(&node, receiver));
    }
}

fn run_shard(node: &Arc<ProcessNode>, shard_index: usize) -> ! {
    let mailbox = &node.get_driver().queues.shards[shard_index];
    let (mut worker, mut inputs) = (ShardWorker::new(Arc::clone(node), shard_index), Vec::new());
    let mut pacer = ThreadPacer::start_for_computation();
    loop {
        let now_us = get_monotonic_us();
        let timeout_us = worker.find_next_timeout_us().map_or(IDLE_TIMEOUT_US, |due_us| due_us.saturating_sub(now_us));
        let mut receive_inputs = |timeout| mailbox.receive(&mut inputs, timeout, None);
        match timeout_us {
            // For the pacer, a pass lasts until the shard has caught up with its builds.
            0 => receive_inputs(Duration::ZERO),
            _ => pacer.wait_for_input(Duration::from_micros(timeout_us), receive_inputs),
        }
        worker.run_pass(&mut inputs);
    }
}

fn run_lookups(node: &ProcessNode, receiver: Receiver<IntentKey>) -> anyhow::Result<()> {
    for key in receiver {
        node.complete_lookup(key, block_on(node.get_driver().read_outcome(key)));
    }
    Ok(())
}
