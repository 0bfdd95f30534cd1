//! The shard threads, and the other threads' handle to them.

mod deferred;
mod event_log;
mod host;
mod lookups;
mod worker;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub use event_log::{Counters, EventLog, TimedEvent};
use quorate_gateway::{Rejection, Reply, Waiter};
use quorate_protocol::wire::Message;
use quorate_protocol::{
    ExecutorIndex, Incarnations, IntentKey, KeyPrefix, Landing, Outcome, Request, Shard, Slot, UnfinishedIntent,
};
use quorate_scheduling::{Placement, get_process_cpu_count, has_background_cpus};
use quorate_storage::Ticket;

use self::host::ShardHost;
use self::worker::Worker;
use crate::mailbox::Mailbox;
use crate::shared::Shared;

/// Of a process's own CPUs, the last two are left to the network thread and to I/O.
const IO_CPU_COUNT: usize = 2;

pub enum ShardInput {
    ClientRequest(Request, Waiter),
    ClientQuery {
        key: IntentKey,
        bound_slot: Option<Slot>,
        waiter: Waiter,
    },
    Message {
        sender: ExecutorIndex,
        message: Message,
    },
    Incarnations(Box<Incarnations>),
    Synced(Ticket),
    Receipt {
        key: IntentKey,
        slot: Slot,
    },
    Lookup {
        key: IntentKey,
        stored: Option<Box<Outcome>>,
    },
    NewSlot,
    Landings {
        slot: Slot,
        landings: Vec<Landing>,
    },
    /// Every landing through `slot` has been passed on.
    Block {
        slot: Slot,
    },
    Restore(UnfinishedIntent),
    Call(Box<dyn FnOnce(&mut Worker) + Send>),
}

impl ShardInput {
    /// Returns the prefix of the intent, if the input is for one that is probably in memory.
    fn find_prefix(&self) -> Option<KeyPrefix> {
        match self {
            Self::Message { message: Message::Request { .. }, .. } => None,
            Self::Message { message, .. } => Some(message.get_prefix()),
            Self::Receipt { key, .. } => Some(key.to_prefix()),
            _ => None,
        }
    }

    /// Drops input for which there is no room. A client is told so; a peer repeats its message.
    pub fn reject(self) {
        if let Self::ClientRequest(_, waiter) | Self::ClientQuery { waiter, .. } = self {
            waiter.send_reply(Reply::Rejected(Rejection::Overloaded));
        }
    }
}

/// One shard's mailbox, and what it publishes.
pub struct ShardHandle {
    pub mailbox: Mailbox<ShardInput>,
    pub events: EventLog,
    /// The outcomes of all landings through this slot are in the store and appended to the log.
    followed_slot: AtomicU64,
    build_delay_us: AtomicU64,
    unfinished_count: AtomicU64,
}

impl ShardHandle {
    /// Returns how long a new request waits before it is built.
    pub fn get_build_delay_us(&self) -> u64 {
        self.build_delay_us.load(Ordering::Relaxed)
    }

    pub fn get_unfinished_count(&self) -> u64 {
        self.unfinished_count.load(Ordering::Relaxed)
    }
}

pub struct Shards(Vec<ShardHandle>);

impl Shards {
    /// Past this many unfinished intents in all shards, new requests are rejected. They take about 2.5 KB each.
    const MAX_UNFINISHED_COUNT: u64 = 400_000;

    pub fn new(shard_count: usize) -> Self {
        let create_handle = |_| ShardHandle {
            mailbox: Mailbox::new(),
            events: EventLog::new(shard_count),
            followed_slot: AtomicU64::new(0),
            build_delay_us: AtomicU64::new(0),
            unfinished_count: AtomicU64::new(0),
        };
        Self((0..shard_count).map(create_handle).collect())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &ShardHandle> {
        self.0.iter()
    }

    pub fn get_handle(&self, prefix: KeyPrefix) -> &ShardHandle {
        &self.0[prefix.to_shard_index(self.0.len())]
    }

    pub fn get_max_unfinished_count_per_shard(&self) -> u64 {
        Self::MAX_UNFINISHED_COUNT / self.0.len() as u64
    }

    pub fn get_max_build_delay_us(&self) -> u64 {
        self.iter().map(ShardHandle::get_build_delay_us).max().unwrap_or(0)
    }

    /// Returns whether each shard and the network thread has a CPU to itself.
    pub fn has_own_cpus(&self) -> bool {
        has_background_cpus()
            && get_process_cpu_count().is_some_and(|cpu_count| cpu_count >= self.0.len() + IO_CPU_COUNT)
    }

    pub fn get_followed_slot(&self) -> Slot {
        self.iter().map(|handle| handle.followed_slot.load(Ordering::Acquire)).min().unwrap_or(0)
    }

    pub fn broadcast(&self, create_input: impl Fn() -> ShardInput) {
        self.iter().for_each(|handle| handle.mailbox.push(create_input()));
    }

    /// Runs `call` on every shard after its earlier input, and waits until the resulting log records are appended.
    pub fn call_all<R: Send + 'static>(&self, call: fn(&mut Shard<ShardHost>) -> R) -> Vec<R> {
        let (sender, receiver) = crossbeam_channel::bounded(self.0.len());
        self.broadcast(|| {
            let sender = sender.clone();
            ShardInput::Call(Box::new(move |worker| {
                let result = call(&mut worker.shard);
                worker.flush();
                sender.send(result).expect("the caller waits for every shard");
            }))
        });
        receiver.iter().take(self.0.len()).collect()
    }

    /// Closes `intents` during recovery, and waits until the closes are appended to the log.
    pub fn restore_intents(&self, intents: &[UnfinishedIntent]) {
        let mut batches = ShardBatches::new(self);
        intents.iter().for_each(|intent| batches.push(intent.key.to_prefix(), ShardInput::Restore(*intent)));
        batches.send(self);
        self.call_all(|_| ());
    }
}

/// Input for several shards, sorted by shard so that each mailbox is locked once.
pub struct ShardBatches<T = ShardInput>(pub Vec<Vec<T>>);

impl<T> ShardBatches<T> {
    pub fn new(shards: &Shards) -> Self {
        Self(shards.iter().map(|_| Vec::new()).collect())
    }

    pub fn push(&mut self, prefix: KeyPrefix, input: T) {
        let shard_index = prefix.to_shard_index(self.0.len());
        self.0[shard_index].push(input);
    }
}

impl ShardBatches {
    pub fn send(&mut self, shards: &Shards) {
        shards.iter().zip(&mut self.0).for_each(|(handle, batch)| handle.mailbox.extend(batch));
    }

    /// Sends the input, and rejects what a full mailbox refuses.
    pub fn try_send(&mut self, shards: &Shards) {
        for (handle, batch) in shards.iter().zip(&mut self.0) {
            handle.mailbox.try_extend(batch);
            batch.drain(..).for_each(ShardInput::reject);
        }
    }
}

/// Returns the number of CPUs that the shards can use. A quarter of a whole machine is left to other threads.
pub fn get_shard_cpu_count() -> usize {
    const MAX_COUNT: usize = 8;
    let get_machine_share = || std::thread::available_parallelism().map_or(1, usize::from) * 3 / 4;
    get_process_cpu_count()
        .map_or_else(get_machine_share, |count| count.saturating_sub(IO_CPU_COUNT))
        .clamp(1, MAX_COUNT)
}

/// Starts the shard threads and the threads that read outcomes for them.
pub fn start_shards(shared: &Arc<Shared>) {
    let lookup_sender = lookups::start_lookups(shared);
    for shard_index in 0..shared.shards.0.len() {
        let lookup_sender = lookup_sender.clone();
        shared.spawn_thread(
            format!("shard-{shard_index}"),
            Placement::Cpu(shard_index % get_shard_cpu_count()),
            move |shared| Worker::new(ShardHost::new(Arc::clone(shared), lookup_sender), shard_index).run(),
        );
    }
}
