//! A submission port of the ledger on another machine.
//!
//! ```text
//! executors --> receiver --> verifiers --> forwarder --> the ledger's receiver
//! ```
//!
//! It runs the checks that need no ledger state, and forwards a seventh of the bytes. It keeps nothing, and decides no
//! verdict. Pings and probes pass through it, so that executors measure the whole path.

mod checked_batch;
mod upstreams;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
pub(crate) use checked_batch::CheckedBatch;
use hashbrown::HashMap;
use quorate_ledger::wire::{Datagram, compute_datagram_bytes};
use quorate_ledger::{DatagramSocket, get_unix_time_ns};

use self::upstreams::Upstreams;
use crate::pipeline::receiver::Receiver;
use crate::pipeline::verifier::{VerifiedDigests, run_verifier};
use crate::pipeline::{BatchSender, ReplyTarget, VerifiedBatch};

pub struct RemoteReceiver {
    socket: Arc<DatagramSocket>,
    upstreams: Arc<Upstreams>,
    datagram_bytes: usize,
}

impl RemoteReceiver {
    /// The ledger need not be running. A datagram to it fills an IP packet of `mtu_bytes`, or else the size of a submission.
    pub fn bind(submission_address: SocketAddr, ledger_address: SocketAddr, mtu_bytes: u16) -> Result<Self> {
        let socket = DatagramSocket::bind(submission_address)
            .with_context(|| format!("cannot bind submission_address={submission_address}"))?;
        let socket = Arc::new(socket);
        let upstreams = Upstreams::new(socket.clone(), ledger_address);
        Ok(Self { upstreams, socket, datagram_bytes: compute_datagram_bytes(mtu_bytes) })
    }

    pub fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.socket.get_socket().local_addr()?)
    }

    /// Serves until `is_stopping` is set. `verifier_count` must be positive. Unless `verifies_signatures` is set,
    /// every signature counts as valid.
    pub fn run(&self, verifier_count: usize, verifies_signatures: bool, is_stopping: &AtomicBool) -> Result<()> {
        let (batch_sender, verifier_queues, results) = BatchSender::create_queues(verifier_count);
        let verified_digests = &VerifiedDigests::default();
        let forward_request = |datagram: Datagram<'_>, request: &_| {
            let mut bytes = Vec::new();
            datagram.encode(&mut bytes);
            self.upstreams.forward_datagram(request, &bytes);
        };
        std::thread::scope(|scope| {
            for queue in verifier_queues {
                scope.spawn(move || run_verifier(queue, Some(verified_digests)));
            }
            scope.spawn(|| {
                results.into_iter().flat_map(|result| result.recv()).for_each(|batch| self.forward_batch(batch))
            });
            Receiver::new(&self.socket, batch_sender, &forward_request, &[], verifies_signatures).run(is_stopping)
        })
    }

    fn forward_batch(&self, VerifiedBatch { batch, submissions }: VerifiedBatch) {
        let (mut batches_by_source, now_ns) = (HashMap::new(), get_unix_time_ns());
        let create_batch = || CheckedBatch::new(self.datagram_bytes);
        for (entry, submission) in batch.entries.iter().zip(&submissions) {
            let ReplyTarget::Datagram { request, tag } = &entry.reply_target else {
                unreachable!("it has no JSON-RPC")
            };
            let (_, checked) = batches_by_source.entry(request.addr).or_insert_with(|| (request, create_batch()));
            while !checked.try_push(*tag, submission, now_ns) {
                self.upstreams.forward_datagram(request, std::mem::replace(checked, create_batch()).as_bytes());
            }
        }
        for (request, checked) in batches_by_source.values() {
            self.upstreams.forward_datagram(request, checked.as_bytes());
        }
    }
}
