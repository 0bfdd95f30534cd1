//! The threads that run the node core's tasks, and those that pass it the ledger's input.

mod annotations;
mod block_audit;
mod catch_up;
mod landing_search;
mod missing_blocks;
mod solana;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::executor::block_on;
use parking_lot::Mutex;
use quorate_config::ExecutorConfig;
use quorate_ledger::Block;
use quorate_node::{BlockEntry, ShardInput, Task};
use quorate_scheduling::Placement;
use quorate_transaction::Address;
use quorate_transport::StreamEndpoint;
use quorate_types::{BlockTime, Slot};

use self::block_audit::SkippedBlocks;
use self::catch_up::{EarlyConnections, start_early_connections};
use crate::disk_space::watch_disk_space;
use crate::driver::ProcessNode;
use crate::failure::spawn_thread;
use crate::ledger::IdleBalances;

pub struct Tasks {
    node: Arc<ProcessNode>,
    config: Arc<ExecutorConfig>,
    pub streams: StreamEndpoint,
    early_connections: Mutex<EarlyConnections>,
    skipped_blocks: SkippedBlocks,
}

impl Tasks {
    /// Starts the threads that run for the life of the executor.
    pub fn start(
        node: Arc<ProcessNode>,
        config: Arc<ExecutorConfig>,
        streams: StreamEndpoint,
    ) -> anyhow::Result<Arc<Self>> {
        let listener = streams.listen()?;
        let skipped_blocks = SkippedBlocks::open(node.get_driver().disk.directory.clone())?;
        let early_connections = Mutex::new(start_early_connections(&streams, node.get_cluster().peers));
        let tasks = Arc::new(Self { node, config, streams, early_connections, skipped_blocks });
        tasks.spawn("receipts", Placement::LastCpu, |tasks| tasks.pass_receipts());
        tasks.spawn("state-feed", Placement::Any, |tasks| {
            let driver = tasks.node.get_driver();
            driver.ledger.verify_history(&driver.disk.store)?;
            driver.ledger.run_state_feed(|| {
                driver.builder.set_rent(driver.ledger.get_rent());
                tasks.node.broadcast_input(|| ShardInput::NewSlot)
            })
        });
        tasks.spawn("confirmations", Placement::Any, |tasks| tasks.record_confirmations());
        tasks.start_solana_tasks();
        let idle_balances = IdleBalances::open(tasks.node.get_driver().disk.directory.clone());
        if let Some(solana) = tasks.node.get_driver().ledger.get_solana() {
            solana.set_earlier_balances(idle_balances.list_stored());
        }
        tasks.spawn("balances", Placement::Any, |tasks| {
            let driver = tasks.node.get_driver();
            driver.ledger.poll_balances(idle_balances, || {
                [driver.builder.load().get_fee_payer_addresses(), &[driver.record_signer.get_address()]].concat()
            })
        });
        tasks.spawn("checkpoint", Placement::Any, |tasks| block_on(tasks.node.run_checkpoints()));
        tasks.spawn("spending-sums", Placement::Any, |tasks| block_on(tasks.node.run_spending_sums()));
        tasks.spawn("disk-space", Placement::Any, |tasks| {
            let disk = &tasks.node.get_driver().disk;
            watch_disk_space(
                disk.directory.get_path(),
                &disk.store,
                || tasks.node.is_ready(),
                |space| *disk.space.lock() = space,
            )
        });
        tasks.spawn("repair", Placement::Idle, |tasks| tasks.run_repairs());
        for peer in tasks.node.get_cluster().peers.iter() {
            tasks.spawn("landing-compare", Placement::Any, move |tasks| tasks.run_comparisons(peer));
        }
        // It holds the lock of the store's writer at times, so it must not wait for an idle core.
        tasks.spawn("landing-audit", Placement::Any, |tasks| tasks.run_audits());
        tasks.spawn("gap-copy", Placement::Any, |tasks| tasks.run_gap_transfer());
        tasks.spawn("gap-lookups", Placement::Any, |tasks| {
            block_on(tasks.node.run_gap_lookups());
            Ok(())
        });
        tasks.spawn("annotations", Placement::Any, |tasks| {
            tasks.copy_annotations();
            Ok(())
        });
        tasks.spawn("landing-search", Placement::Any, |tasks| {
            tasks.search_inherited_landings();
            Ok(())
        });
        tasks.spawn("block-audit", Placement::Any, |tasks| tasks.run_block_audit());
        tasks.spawn("catch-up", Placement::Any, move |tasks| tasks.accept_catch_up_streams(&listener));
        Ok(tasks)
    }

    pub fn start_task(self: &Arc<Self>, task: Task) {
        match task {
            Task::FetchState { peer, request } => self.spawn("catch-up-fetch", Placement::Any, move |tasks| {
                tasks.fetch_state(peer, *request);
                Ok(())
            }),
            Task::ScanBlocks { followed_slot } => {
                // Without receipts every answer waits for this thread.
                let placement =
                    if self.node.get_driver().ledger.lacks_receipts() { Placement::Any } else { Placement::Idle };
                self.spawn("block-scanner", placement, move |tasks| tasks.scan_blocks(followed_slot));
            }
            Task::Activate => self.spawn("activation", Placement::Any, |tasks| {
                tasks.early_connections.lock().clear();
                block_on(tasks.node.activate());
                tracing::info!("recovery is complete");
                Ok(())
            }),
            Task::AdoptDocument(bytes) => drop(self.node.get_driver().configuration.offer_document(bytes)),
            Task::ReportWait(wait) => {
                tracing::warn!(
                    "recovery is not complete: {}",
                    wait.describe(self.config.topology.get_executor_names())
                );
            }
        }
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        placement: Placement,
        task: impl FnOnce(&Arc<Self>) -> anyhow::Result<()> + Send + 'static,
    ) {
        let tasks = Arc::clone(self);
        spawn_thread(name, placement, move || task(&tasks));
    }

    fn pass_receipts(&self) -> anyhow::Result<()> {
        quorate_scheduling::request_prompt_wake_ups();
        let mut batches = self.node.create_shard_batches();
        self.node.get_driver().ledger.run_link(|landings| {
            landings.iter().for_each(|&(key, block)| batches.push(key.to_prefix(), ShardInput::Receipt { key, block }));
            self.node.send_to_shards(&mut batches);
            if !landings.is_empty() {
                let interval_us = self.node.get_driver().queues.receipt_interval_us.load(Ordering::Relaxed);
                std::thread::sleep(Duration::from_micros(interval_us));
            }
        })
    }

    fn record_confirmations(&self) -> anyhow::Result<()> {
        let driver = self.node.get_driver();
        driver.ledger.follow_confirmed_blocks(|block| {
            let builder = driver.builder.load();
            for entry in
                block.transactions.iter().filter(|entry| builder.get_fee_payer_addresses().contains(&entry.fee_payer))
            {
                if let Some(key) = entry.intent_key {
                    driver.provisional.record_transaction(key, &entry.signature, Some((block.slot, entry.execution)));
                }
            }
        })
    }

    fn scan_blocks(&self, followed_slot: Slot) -> anyhow::Result<()> {
        let (driver, node) = (self.node.get_driver(), Arc::clone(&self.node));
        let record_payer = driver.record_signer.get_address();
        let is_watched = move |fee_payer: &Address| {
            *fee_payer == record_payer || node.get_fee_payers().watched.contains(fee_payer.as_array())
        };
        let node = Arc::clone(&self.node);
        let list_keys = move || {
            let mut addresses: BTreeSet<_> = node.get_fee_payers().watched.iter().map(|&bytes| bytes.into()).collect();
            addresses.extend(node.get_driver().builder.load().iter_key_addresses().chain([record_payer]));
            addresses.into_iter().collect()
        };
        if let Some(solana) = driver.ledger.get_solana() {
            solana.set_fee_payer_filter(Box::new(is_watched));
            solana.set_key_lister(Box::new(list_keys));
        }
        let mut fallback_checks = Vec::new();
        let skip_blocks = |next_slot| self.skip_blocks(next_slot, &mut fallback_checks);
        driver.ledger.follow_blocks(followed_slot, &driver.disk.store, skip_blocks, |next_slot, block| {
            let (slots, signatures) = (next_slot..=block.slot, self.list_foreign_signatures(&block));
            self.skipped_blocks.record_scan(&driver.alarms, slots, &signatures, driver.ledger.get_ledger_slot());
            self.node.scan_records(get_block_time(&block), &block.records);
            block_on(self.node.scan_block(get_block_time(&block), iter_entries(&block)));
            Ok(())
        })
    }
}

fn get_block_time(block: &Block) -> BlockTime {
    BlockTime { slot: block.slot, time_ms: block.time_ms }
}

/// Returns the transactions of `block` that have an intent address.
fn iter_entries(block: &Block) -> impl Iterator<Item = BlockEntry> {
    block.transactions.iter().filter_map(|entry| {
        Some(BlockEntry {
            key: entry.intent_key?,
            signature: entry.signature,
            fee_payer: entry.fee_payer.to_bytes(),
            execution: entry.execution,
        })
    })
}
