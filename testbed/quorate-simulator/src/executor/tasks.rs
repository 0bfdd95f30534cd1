//! Runs the node core's tasks on a single-threaded executor, where the process has a thread for each.

use std::io;
use std::pin::Pin;
use std::sync::Arc;

use futures::channel::mpsc::unbounded;
use futures::channel::oneshot;
use futures::task::LocalSpawnExt;
use futures::{FutureExt, StreamExt};
use quorate_node::{BlockEntry, Task};
use quorate_recovery::{compare_history, run_audits, run_comparisons, run_gap_transfer, serve_transfers};
use quorate_types::{ExecutorIndex, IntentKey, Slot};
use quorate_wire::{CatchUpRequest, Clock};

use super::driver::Output;
use super::stream::{SimulatedStream, Socket};
use super::{Input, Process, SimulatedNode};
use crate::environment::{Environment, Event};
use crate::transaction::FEE_PAYERS;

async fn connect_to_peer(node: &SimulatedNode, peer: ExecutorIndex) -> io::Result<SimulatedStream> {
    let (driver, (sender, receiver)) = (node.get_driver(), oneshot::channel());
    driver.push_output(Output::Connect(peer, sender));
    // The process answers in the present step, but polls its tasks only with its next input.
    driver.sleep(1).await;
    let socket = receiver.await.expect("a request is dropped only with its process");
    Ok(SimulatedStream(socket.ok_or(io::ErrorKind::HostUnreachable)?, driver.clone()))
}

impl Process {
    pub(super) fn spawn(&self, task: impl AsyncFnOnce(Arc<SimulatedNode>) + 'static) {
        let node = Arc::clone(&self.node);
        self.task_pool.spawner().spawn_local(async move { task(node).await }).expect("the process holds the pool");
    }

    pub(super) fn start_task(&mut self, environment: &mut Environment, task: Task) {
        environment.print_trace(self.id.machine, format_args!("{task:?}"));
        match task {
            Task::FetchState { peer, request } => self.fetch_state(environment, peer, *request),
            Task::ScanBlocks { followed_slot } => self.scan_blocks(environment, followed_slot),
            Task::Activate => self.spawn(async |node| node.activate().await),
            Task::AdoptDocument(bytes) => self.store_download(environment, &bytes),
            Task::ReportWait(_) => {}
        }
    }

    pub(super) fn start_repairs(&self) {
        if self.node.get_driver().get_machine().settings.may_have_cap() {
            self.spawn(async |node| node.run_spending_sums().await);
        }
        self.spawn(async |node| node.run_gap_lookups().await);
        self.spawn(async |node| {
            if run_gap_transfer(&*node, async |peer| connect_to_peer(&node, peer).await).await.is_err() {
                return node.get_driver().push_output(Output::Exit);
            }
            compare_history(&*node, async |peer| connect_to_peer(&node, peer).await).await;
        });
        self.spawn(async |node| node.run_repairs(async |peer| connect_to_peer(&node, peer).await).await);
        if !self.node.get_driver().get_machine().settings.executors_without_audit.contains(self.index) {
            self.spawn(async |node| {
                let raise_alarm = |keys: &[IntentKey]| {
                    keys.iter().for_each(|&key| node.get_driver().push_output(Output::ForeignLanding(key)));
                };
                run_audits(&*node, async |peer| connect_to_peer(&node, peer).await, raise_alarm, |_| {}).await
            });
        }
        for peer in self.node.get_cluster().peers.iter() {
            self.spawn(async move |node| {
                run_comparisons(&*node, peer, async || connect_to_peer(&node, peer).await).await
            });
        }
    }

    pub(super) fn open_connection(&self, environment: &mut Environment, peer: ExecutorIndex) -> Option<Socket> {
        // TCP and TLS take a round trip each before the request.
        let delay_us = 5 * environment.clusters[self.index].get_delay_us(self.index, peer);
        environment.find_route(self.id.machine, peer).map(|machine| {
            let (client, server) = Socket::create_pair(self.id.machine, machine, environment.now_us + delay_us);
            environment.schedule_event(delay_us, Event::Machine(machine, Input::Connection(Box::new(server))));
            client
        })
    }

    fn fetch_state(&self, environment: &mut Environment, peer: ExecutorIndex, request: CatchUpRequest) {
        let socket = self.open_connection(environment, peer);
        self.spawn(async move |node| {
            let stream = socket.map(|socket| SimulatedStream(socket, node.get_driver().clone()));
            let stream = stream.ok_or(io::ErrorKind::HostUnreachable.into());
            _ = node.fetch_state(peer, request, stream).await;
        });
    }

    pub(super) fn accept_connection(&self, socket: Socket) {
        self.spawn(async |node| {
            let mut stream = SimulatedStream(socket, node.get_driver().clone());
            // The client sees an error as the end of the stream.
            _ = serve_transfers(&*node, &mut stream).await;
            stream.close();
        });
    }

    fn scan_blocks(&mut self, environment: &mut Environment, followed_slot: Slot) {
        let (sender, blocks) = unbounded();
        self.ledger_link.subscribe_blocks(environment, followed_slot, sender);
        let fallback = self.ledger_link.fallback.clone();
        self.spawn(async move |node| {
            let (mut blocks, mut skipped_slot, mut checks) = (blocks.peekable(), 0, Vec::new());
            while let Some((block, entries)) = blocks.next().await {
                let slot = block.slot;
                let Some((entries, records)) = entries else {
                    let connect = async |peer| connect_to_peer(&node, peer).await;
                    let peers = fallback.list_independent_peers(node.get_cluster().peers);
                    let read_blocks = |_, first_slot| fallback.read_blocks(first_slot);
                    let skip = node.skip_missing_blocks(
                        slot.max(skipped_slot + 1),
                        (&peers, &mut checks),
                        read_blocks,
                        connect,
                    );
                    skipped_slot = skip.await.unwrap_or(skipped_slot);
                    // The reports of the gap that have arrived meanwhile need no attempt of their own.
                    while Pin::new(&mut blocks).next_if(|block| block.1.is_none()).now_or_never().flatten().is_some() {}
                    continue;
                };
                if slot <= skipped_slot {
                    continue;
                }
                let note_unwatched = |entry: &BlockEntry| {
                    if FEE_PAYERS.contains(&entry.fee_payer)
                        && node.get_cluster().ownership.owns_key(entry.key)
                        && !node.get_fee_payers().watched.contains(&entry.fee_payer)
                    {
                        node.get_driver().push_output(Output::Unwatched(entry.key));
                    }
                };
                node.scan_records(block, &records);
                node.scan_block(block, Vec::into_iter(entries).inspect(note_unwatched)).await;
            }
        });
    }
}
