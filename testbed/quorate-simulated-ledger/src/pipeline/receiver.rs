//! Reads the submission port: answers pings and probes, and gathers submissions into batches.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use quorate_ledger::wire::{Datagram, Hello};
use quorate_ledger::{DatagramSocket, ReceiveBuffers, get_unix_time_ns};

use super::{Batch, BatchSender, MAX_BATCH_SIZE, ReplyTarget};

/// The least time between two batches that are not full. Verification costs 47 us per signature alone, 10 us in a batch
/// of 32 and 8 us in one of 256.
const BATCH_INTERVAL: Duration = Duration::from_micros(1000);
/// A busy receiver sleeps this long between reads, so that no sender has to wake it. Arrival times come from the kernel
/// and lose nothing by that; a pong is late by up to this much.
const READ_INTERVAL: Duration = Duration::from_micros(450);
/// Bounds the time between two checks for a stop under a flood.
const MAX_DRAIN_READ_COUNT: usize = 4096;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub fn run_receiver(
    socket: &DatagramSocket,
    batch_sender: BatchSender,
    hello: Hello,
    newest_slot: &AtomicU64,
    is_stopping: &AtomicBool,
) -> Result<()> {
    quorate_scheduling::request_prompt_wake_ups();
    let mut buffers = ReceiveBuffers::default();
    let mut receive_datagrams = |batch: &mut Batch, timeout| {
        socket.receive_datagrams(&mut buffers, timeout, |datagram, request| match Datagram::decode(datagram) {
            Ok(Datagram::Submission { sender_index, tag, bytes }) => {
                let arrived_at_ns = request.timestamp.map_or_else(get_unix_time_ns, |time| time.as_nanos() as u64);
                let reply_target = ReplyTarget::Datagram { request: *request, tag };
                batch.push_submission(bytes, arrived_at_ns, sender_index, reply_target);
                if batch.is_full() {
                    batch_sender.send_batch(std::mem::replace(batch, Batch::with_capacity(MAX_BATCH_SIZE)));
                }
            }
            Ok(Datagram::Ping(ping)) => {
                let (newest_slot, mut pong) = (newest_slot.load(Ordering::Acquire), Vec::new());
                Datagram::Pong { ping, newest_slot, ledger_time_ns: get_unix_time_ns() }.encode(&mut pong);
                socket.send_reply(request, &pong);
            }
            Ok(Datagram::Probe { nonce }) => {
                let (hello, mut reply) =
                    (Hello { newest_slot: newest_slot.load(Ordering::Acquire), ..hello }, Vec::new());
                Datagram::ProbeReply { nonce, hello }.encode(&mut reply);
                socket.send_reply(request, &reply);
            }
            _ => {}
        })
    };
    let mut batch = Batch::default();
    let mut next_batch_at = Instant::now();
    while !is_stopping.load(Ordering::Relaxed) {
        if batch.entries.is_empty() && Instant::now() >= next_batch_at {
            receive_datagrams(&mut batch, STOP_POLL_INTERVAL)?;
        } else {
            std::thread::sleep(READ_INTERVAL);
        }
        for _ in 0..MAX_DRAIN_READ_COUNT {
            if receive_datagrams(&mut batch, Duration::ZERO)? {
                break;
            }
        }
        // While every verifier is busy the batch grows, which lowers the cost of each signature.
        if !batch.entries.is_empty() && Instant::now() >= next_batch_at && batch_sender.has_idle_verifier() {
            next_batch_at = Instant::now() + BATCH_INTERVAL;
            let next_batch = Batch::with_capacity(2 * batch.entries.len());
            batch_sender.send_batch(std::mem::replace(&mut batch, next_batch));
        }
    }
    if !batch.entries.is_empty() {
        batch_sender.send_batch(batch);
    }
    Ok(())
}
