//! Five executors, their network and their ledger, on one thread in simulated time.

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::{Bytes, BytesMut};
use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use quorate_config::{Settings, Topology};
use quorate_node::{Node, ShardInput, Task};
use quorate_simulated_ledger::market::{Market, get_testbed_limits};
use quorate_transaction::{Limits, SigningKey};
use quorate_types::ExecutorIndex;
use quorate_wire::Clock as _;

use crate::channel::MemoryStream;
use crate::clock::{Clock, SLOT_US};
use crate::driver::ReplayDriver;
use crate::executor::Executor;
use crate::ledger::Ledger;
use crate::ledger::to_block_time;
use crate::load::{ACCOUNT_COUNT, Load};
use crate::meter::{Stage, measure_stage};

pub const EXECUTOR_COUNT: usize = 5;
/// The simulated time between two passes of each thread.
const PASS_US: u64 = 250;
const RECOVERY_SLOT_COUNT: u64 = 15;
const DATAGRAM_BUFFER_BYTES: usize = 1 << 20;

pub struct ReplayCluster {
    clock: Rc<Clock>,
    market: Market,
    ledger: Rc<RefCell<Ledger>>,
    executors: Vec<Executor>,
    tasks: LocalPool,
    /// With an allocation each, the datagrams in flight would fragment the size classes that the executors use.
    datagram_buffer: BytesMut,
    sent_datagrams: Vec<(ExecutorIndex, Bytes)>,
    trigger_count: u64,
}

impl ReplayCluster {
    /// Returns a cluster that has completed its recovery.
    pub fn start(shard_count: usize, has_caps: bool, directory: &Path) -> anyhow::Result<Self> {
        let topology = Topology::find_built_in("global").context("the topology `global` is not built in")?;
        let (clock, market) = (Rc::new(Clock::new()), Market::new(1, ACCOUNT_COUNT));
        let fee_payer = SigningKey::from_seed([7; 32]);
        let cap = has_caps.then_some(1 << 60);
        let mut limits =
            Limits { max_fee_lamports_per_period: cap, max_transfer_lamports_per_period: cap, ..get_testbed_limits() };
        let token_limits =
            serde_json::json!({"max_fee_lamports_per_period": cap, "max_transfer_lamports_per_period": cap});
        limits.tokens.insert("bots".into(), serde_json::from_value(token_limits)?);
        let mut executors = Vec::new();
        for index in 0..EXECUTOR_COUNT {
            let data_directory = directory.join(index.to_string());
            let driver = ReplayDriver::new(
                Rc::clone(&clock),
                &market,
                (fee_payer.clone(), limits.clone()),
                index,
                shard_count,
                &data_directory,
            )?;
            executors.push(Executor::new(driver, Settings::default().create_cluster(&topology, index)));
        }
        let mut cluster = Self {
            clock,
            market,
            ledger: Rc::new(Ledger::new(fee_payer.get_address().to_bytes()).into()),
            executors,
            tasks: LocalPool::new(),
            datagram_buffer: BytesMut::with_capacity(DATAGRAM_BUFFER_BYTES),
            sent_datagrams: Vec::new(),
            trigger_count: 0,
        };
        (0..EXECUTOR_COUNT).for_each(|index| cluster.spawn_task(index, async |node| node.run_checkpoints().await));
        (0..EXECUTOR_COUNT).for_each(|index| cluster.spawn_task(index, async |node| node.run_spending_sums().await));
        cluster.run_period(RECOVERY_SLOT_COUNT * SLOT_US, None);
        ensure!(cluster.executors.iter().all(|executor| executor.node.is_ready()), "recovery has not completed");
        Ok(cluster)
    }

    /// Loses every later copy on its way to the ledger. Returns the slots by which a refusal follows a landing.
    pub fn drop_transactions(&mut self) -> u64 {
        self.executors.iter().for_each(|executor| executor.node.get_driver().drops_transactions.set(true));
        self.executors[0].node.get_cluster().settings.lifetime_slots + 2
    }

    pub fn get_time_us(&self) -> u64 {
        self.clock.get_time_us()
    }

    pub fn get_trigger_count(&self) -> u64 {
        self.trigger_count
    }

    pub fn count_builds(&self) -> u64 {
        self.executors.iter().map(|executor| executor.node.get_driver().build_count.get()).sum()
    }

    /// Returns the number of votes per message that carries any.
    pub fn compute_mean_batch_size(&self) -> f64 {
        let sum_counts =
            |index: usize| self.executors.iter().map(|each| each.control.channel.vote_counts[index]).sum::<usize>();
        sum_counts(0) as f64 / sum_counts(1) as f64
    }

    pub fn count_answers(&self) -> u64 {
        self.executors.iter().map(|executor| executor.node.get_driver().answer_count.get()).sum()
    }

    /// Runs `duration_us` of simulated time.
    pub fn run_period(&mut self, duration_us: u64, mut load: Option<&mut Load>) {
        let build_us = load.as_deref().map_or(0, Load::get_build_us);
        for _ in 0..duration_us / PASS_US {
            self.clock.advance_time(PASS_US);
            let now_us = self.clock.get_time_us();
            if now_us.is_multiple_of(SLOT_US) {
                self.publish_slot(now_us);
            }
            if let Some(load) = &mut load {
                self.fire_triggers(now_us, load);
            }
            measure_stage(Stage::Tasks, || self.tasks.run_until_stalled());
            (0..EXECUTOR_COUNT).for_each(|index| self.run_executor(index, now_us, build_us));
        }
    }

    fn publish_slot(&self, now_us: u64) {
        let update = self.market.get_update(now_us / SLOT_US);
        for Executor { node, .. } in &self.executors {
            let window = &mut *node.get_driver().window.borrow_mut();
            measure_stage(Stage::Tasks, || window.apply_update(&update)).expect("slots are consecutive");
            node.broadcast_input(|| ShardInput::NewSlot);
        }
    }

    fn fire_triggers(&mut self, now_us: u64, load: &mut Load) {
        while let Some(trigger) = load.poll_trigger(now_us) {
            self.trigger_count += 1;
            let executor = &self.executors[trigger.ingress];
            let pinned_slot = executor.control.get_state().pin_slot;
            let action = self.market.generate_action(trigger.kind, trigger.account_index, pinned_slot);
            executor.submit_intent(now_us, &self.trigger_count.to_string(), &action);
        }
    }

    fn run_executor(&mut self, index: ExecutorIndex, now_us: u64, build_us: u64) {
        let executor = &mut self.executors[index];
        executor.complete_operations(now_us, &mut self.ledger.borrow_mut());
        executor.receive_datagrams(now_us);
        executor.run_shards(now_us, now_us + PASS_US, build_us);
        executor.send_datagrams(now_us, |receiver, bytes| {
            self.datagram_buffer.extend_from_slice(bytes);
            self.sent_datagrams.push((receiver, self.datagram_buffer.split().freeze()));
        });
        for (receiver, bytes) in self.sent_datagrams.drain(..) {
            let arrival_us = now_us + self.executors[index].node.get_cluster().get_delay_us(index, receiver);
            self.executors[receiver].datagrams[index].push_back((arrival_us, bytes));
        }
        while let Some(task) = self.executors[index].control.poll_task() {
            self.start_task(index, task);
        }
    }

    fn spawn_task(&self, index: ExecutorIndex, task: impl AsyncFnOnce(Arc<Node<ReplayDriver>>) + 'static) {
        let node = Arc::clone(&self.executors[index].node);
        self.tasks.spawner().spawn_local(async move { task(node).await }).expect("the pool exists");
    }

    fn start_task(&self, index: ExecutorIndex, task: Task) {
        match task {
            Task::FetchState { peer, request } => {
                let (client, mut server) = MemoryStream::create_pair();
                self.spawn_task(peer, async move |node| {
                    drop(quorate_recovery::serve_transfers(&*node, &mut server).await)
                });
                self.spawn_task(index, async move |node| drop(node.fetch_state(peer, *request, Ok(client)).await));
            }
            Task::ScanBlocks { followed_slot } => {
                let ledger = Rc::clone(&self.ledger);
                self.spawn_task(index, async move |node| {
                    for slot in followed_slot + 1.. {
                        let driver = node.get_driver();
                        driver.sleep((slot * SLOT_US).saturating_sub(driver.get_monotonic_us())).await;
                        let landings = measure_stage(Stage::Harness, || ledger.borrow().list_landings(slot));
                        node.scan_block(to_block_time(slot), landings.into_iter()).await;
                    }
                });
            }
            Task::Activate => self.spawn_task(index, async |node| node.activate().await),
            Task::AdoptDocument(_) | Task::ReportWait(_) => {}
        }
    }
}
