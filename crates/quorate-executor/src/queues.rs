//! The input queues of the shard threads and of the network thread.

use std::io;

use quorate_gateway::Waiter;
use quorate_protocol::node::{ControlInput, ShardInput};

use crate::mailbox::Mailbox;

pub struct Queues {
    pub shards: Vec<Mailbox<ShardInput<Waiter>>>,
    pub control: Mailbox<ControlInput<Waiter>>,
}

impl Queues {
    pub fn new(shard_count: usize) -> io::Result<Self> {
        Ok(Self { shards: (0..shard_count).map(|_| Mailbox::new()).collect(), control: Mailbox::new_pollable()? })
    }
}
