//! One executor. It takes the steps that the threads of a real one take.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use quorate_node::{BuildBatch, ClientCall, FrameRouter, Node, NodeSettings, RouterInput, ShardInput, ShardWorker};
use quorate_recovery::replay_log;
use quorate_transaction::{Action, TransactionOptions};
use quorate_transport::Packet;
use quorate_types::{ExecutorIndex, IntentKey, MAX_EXECUTOR_COUNT, Request, RequestFlags, RequestMetadata, TokenId};
use quorate_voting::MAX_BUILD_BATCH_COUNT;
use quorate_wire::{Cluster, Frame, Log, Ticket};

use crate::channel::ReplayChannel;
use crate::clock::WALL_OFFSET_US;
use crate::driver::{ReplayDriver, Waiter};
use crate::ledger::to_block_time;
use crate::ledger::{Ledger, RECEIPT_DELAY_US};
use crate::meter::{Stage, measure_stage};

const SYNC_US: u64 = 400;
const WINDOW_MS: u64 = 300;
const CLIENT_TIMEOUT_US: u64 = 5_000_000;

pub struct Executor {
    pub node: Arc<Node<ReplayDriver>>,
    pub control: FrameRouter<ReplayDriver, ReplayChannel>,
    /// By sender: the arrival time and the bytes of each datagram in flight.
    pub datagrams: [VecDeque<(u64, Bytes)>; MAX_EXECUTOR_COUNT],
    workers: Vec<ShardWorker<ReplayDriver>>,
    /// The simulated time until which the executor is busy with builds.
    busy_until_us: u64,
    /// The shard that comes first in the next round, and so fills its batch.
    first_shard_index: usize,
    /// The end time and the ticket of the sync in progress.
    sync: Option<(u64, Ticket)>,
    token: TokenId,
    waiter: Waiter,
    builds: BuildBatch<Waiter>,
    packets: Vec<Packet>,
    frames: Vec<Frame>,
    shard_inputs: Vec<ShardInput<Waiter>>,
    router_inputs: Vec<RouterInput<Waiter>>,
}

impl Executor {
    #[expect(clippy::arc_with_non_send_sync, reason = "the core shares its node through an `Arc` with any driver")]
    pub fn new(driver: ReplayDriver, cluster: Cluster) -> Self {
        let shard_count = driver.shard_queues.len();
        let nonce = cluster.get_own_index() as u64 + 1;
        let fee_payer = driver.builder.load().get_fee_payer_addresses()[0];
        let replay = replay_log(Vec::new(), true);
        let node = Arc::new(Node::new(driver, Arc::new(cluster), NodeSettings::new(shard_count), &replay));
        node.get_spending().set_caps(node.get_driver().builder.load().get_message_builder().get_period_caps().clone());
        let channel = ReplayChannel::new(Arc::clone(&node));
        let mut control = FrameRouter::new(Arc::clone(&node), channel, replay, nonce);
        control.set_fee_payers(&[fee_payer.to_bytes()]);
        Self {
            workers: (0..shard_count).map(|index| ShardWorker::new(Arc::clone(&node), index)).collect(),
            node,
            control,
            datagrams: Default::default(),
            busy_until_us: 0,
            first_shard_index: 0,
            sync: None,
            token: TokenId::from_name("bots"),
            waiter: (Arc::from([0]), 0, 0),
            builds: BuildBatch::new(MAX_BUILD_BATCH_COUNT),
            packets: Vec::new(),
            frames: Vec::new(),
            shard_inputs: Vec::new(),
            router_inputs: Vec::new(),
        }
    }

    pub fn submit_intent(&self, now_us: u64, intent_id: &str, action: &Action) {
        let (builder, pinned_slot) = (self.node.get_driver().builder.load(), self.control.get_state().pin_slot);
        measure_stage(Stage::Validation, || {
            let body =
                builder.get_validator().validate_request(action, &TransactionOptions::default(), intent_id, self.token);
            let request = Request {
                key: IntentKey::from_intent_id(intent_id),
                pinned_slot,
                deadline_ms: (now_us + WALL_OFFSET_US) / 1000 + WINDOW_MS,
                flags: RequestFlags::default(),
                token: Some(self.token),
                body: body.expect("generated actions are valid"),
                metadata: RequestMetadata::new(intent_id, None, Some("liquidation")),
            };
            let (waiter, timeout_us) = (self.waiter.clone(), CLIENT_TIMEOUT_US);
            self.node.submit([ClientCall { request, waiter, timeout_us, has_default_pin: false }].into_iter());
        });
    }

    /// Delivers the syncs and the receipts that are due.
    pub fn complete_operations(&mut self, now_us: u64, ledger: &mut Ledger) {
        let driver = self.node.get_driver();
        if let Some((_, ticket)) = self.sync.take_if(|(end_us, _)| *end_us <= now_us) {
            driver.synced_ticket.set(ticket);
            self.node.broadcast_input(|| ShardInput::Synced(ticket));
        }
        let mut submissions = driver.submissions.borrow_mut();
        while let Some((_, key, signature)) = submissions.pop_front_if(|copy| copy.0 + RECEIPT_DELAY_US <= now_us) {
            let slot = ledger.accept_transaction(now_us, key, signature);
            let shard_index = key.to_prefix().to_shard_index(self.workers.len());
            driver.shard_queues[shard_index].borrow_mut().push(ShardInput::Receipt { key, block: to_block_time(slot) });
        }
    }

    pub fn receive_datagrams(&mut self, now_us: u64) {
        measure_stage(Stage::PeerReceive, || {
            for (sender, queue) in self.datagrams.iter_mut().enumerate() {
                while let Some((_, bytes)) = queue.pop_front_if(|datagram| datagram.0 <= now_us) {
                    let links = &mut self.control.channel.links;
                    links.receive_datagram(now_us, sender, &bytes, &mut self.packets, &mut self.frames);
                }
            }
            let mut frames = self.frames.drain(..);
            for Packet { sender, incarnations, frame_count } in self.packets.drain(..) {
                self.control.handle_packet(now_us, sender, &incarnations, frames.by_ref().take(frame_count));
            }
            self.control.finish_pass(now_us, &mut self.router_inputs);
        });
    }

    /// Runs rounds of the shards until they are idle, or until builds of `build_us` each have lasted to `end_us`.
    pub fn run_shards(&mut self, now_us: u64, end_us: u64, build_us: u64) {
        let driver = self.node.get_driver();
        self.busy_until_us = self.busy_until_us.max(now_us);
        measure_stage(Stage::Shard, || {
            let mut has_work = true;
            while has_work && self.busy_until_us < end_us {
                let (build_count, shard_count) = (driver.build_count.get(), self.workers.len());
                has_work = false;
                for index in (0..shard_count).map(|offset| (self.first_shard_index + offset) % shard_count) {
                    std::mem::swap(&mut self.shard_inputs, &mut driver.shard_queues[index].borrow_mut());
                    let is_due = self.workers[index].find_next_timeout_us().is_some_and(|due_us| due_us <= now_us);
                    if is_due || !self.shard_inputs.is_empty() {
                        self.workers[index].run_pass(&mut self.shard_inputs, &mut self.builds);
                        has_work = true;
                    }
                }
                self.node.run_builds(&mut self.builds);
                self.first_shard_index = (self.first_shard_index + 1) % shard_count;
                self.busy_until_us += (driver.build_count.get() - build_count) * build_us;
            }
        });
        if self.sync.is_none() && driver.get_log_end() > driver.get_synced_ticket() {
            self.sync = Some((now_us + SYNC_US, driver.get_log_end()));
        }
    }

    /// Passes the receiver and the bytes of each datagram that is due to `on_datagram`.
    pub fn send_datagrams(&mut self, now_us: u64, mut on_datagram: impl FnMut(ExecutorIndex, &[u8])) {
        std::mem::swap(&mut self.router_inputs, &mut self.node.get_driver().router_queue.borrow_mut());
        measure_stage(Stage::PeerSend, || {
            self.control.finish_pass(now_us, &mut self.router_inputs);
            let ReplayChannel { links, schedule, .. } = &mut self.control.channel;
            links.close_packets(now_us, schedule.take_due_peers(now_us, self.node.is_batching(now_us), 0));
            links.flush(now_us, |receiver, batch| {
                measure_stage(Stage::Harness, || batch.get_datagrams().for_each(|bytes| on_datagram(receiver, bytes)));
            });
        });
    }
}
