//! The product's transport: datagrams, resent until a receipt or the deadline.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use anyhow::Result;
use quorate_ledger::wire::{Datagram, MAX_RECEIPT_COUNT};
use quorate_ledger::*;
use quorate_types::IntentKey;

use crate::link::{LOCAL_ADDRESS, REMOTE_ADDRESS};
use crate::{Run, TRANSACTION};

/// Added to the round trip, as the stagger between submitters is.
const RESEND_MARGIN_US: u64 = 5000;

fn to_index(tag: IntentKey) -> usize {
    u128::from_le_bytes(tag.0) as usize
}

pub fn run_transport(run: &Run, backoff_factor: u64) -> Result<()> {
    let socket = DatagramSocket::bind((LOCAL_ADDRESS, 0).into())?;
    let address = (REMOTE_ADDRESS, socket.get_socket().local_addr()?.port()).into();
    let ledger = RemoteLedger::connect(LedgerAddresses { submission: address, feed: address }, 0)?;
    std::thread::scope(|scope| {
        let receiver = scope.spawn(|| acknowledge_submissions(&socket, run));
        send_submissions(&ledger, run, backoff_factor)?;
        receiver.join().unwrap()
    })
}

fn send_submissions(ledger: &RemoteLedger, run: &Run, backoff_factor: u64) -> Result<()> {
    let mut has_receipt = vec![false; run.get_transaction_count()];
    // Each entry is the time of the next send, the index, and the interval that follows that send.
    let mut sends: BinaryHeap<_> = (0..run.get_transaction_count())
        .map(|index| Reverse((run.get_scheduled_us(index), index, run.round_trip_us + RESEND_MARGIN_US)))
        .collect();
    while !run.is_finished() {
        ledger.receive_receipts(Duration::from_micros(50), &mut |reply| {
            if let LedgerReply::Receipt(receipt) = reply {
                has_receipt[to_index(receipt.tag)] = true;
            }
        })?;
        let (now_us, mut indexes) = (run.get_time_us(), Vec::new());
        while let Some(&Reverse((_, index, interval_us))) = sends.peek().filter(|send| send.0.0 <= now_us) {
            sends.pop();
            if !has_receipt[index] && now_us <= run.get_deadline_us(index) {
                sends.push(Reverse((now_us + interval_us, index, interval_us * backoff_factor)));
                indexes.push(index);
            }
        }
        let submissions = indexes.iter().map(|&index| Submission {
            tag: IntentKey((index as u128).to_le_bytes()),
            bytes: &TRANSACTION,
            deadline_us: run.get_deadline_us(index),
        });
        ledger.send_transactions(&submissions.collect::<Vec<_>>(), &|| run.get_time_us());
    }
    Ok(())
}

fn acknowledge_submissions(socket: &DatagramSocket, run: &Run) -> Result<()> {
    let mut buffers = ReceiveBuffers::default();
    while !run.is_finished() {
        let (mut receipts, mut source) = (Vec::new(), None);
        socket.receive_datagrams(&mut buffers, Duration::from_millis(10), |bytes, request| {
            if let Ok(Datagram::Submission { tag, .. }) = Datagram::decode(bytes) {
                run.record_arrival(to_index(tag));
                receipts.push(Receipt { tag, verdict: Verdict::Accepted { slot: 0 } });
                source = Some(*request);
            }
        })?;
        for chunk in receipts.chunks(MAX_RECEIPT_COUNT) {
            let mut datagram = Vec::new();
            Datagram::Receipts(chunk.into()).encode(&mut datagram);
            socket.send_reply(source.as_ref().expect("a receipt has a source"), &datagram);
        }
    }
    Ok(())
}
