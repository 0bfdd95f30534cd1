//! The [`LedgerConnection`] to a ledger process.

use std::cell::RefCell;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use quorate_transaction::MAX_TRANSACTION_BYTES;
use quorate_types::Slot;

use crate::connection::{LedgerConnection, LedgerReply, SendReport, Submission, Subscription};
use crate::deadline_send::{SendStatus, send_before_deadline};
use crate::socket::{DatagramSocket, ReceiveBuffers, get_unix_time_ns, is_icmp_error};
use crate::subscription;
use crate::wire::{Block, Datagram, Ping, SUBMISSION_BYTES, StateMessage};

/// The most submissions in one system call: generic segmentation offload (GSO) takes at most 65,507 bytes.
const MAX_SEGMENT_COUNT: usize = 65_507 / SUBMISSION_BYTES;
/// The kernel doubles it. A write fails beyond that, so copies wait in this machine's transmit queue for at most 4 ms
/// at 1 Gbit/s, whatever `net.core.wmem_default` is.
const SOCKET_SEND_BUFFER_BYTES: i32 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerAddresses {
    /// UDP: submissions, receipts and pings.
    pub submission: SocketAddr,
    /// TCP: the state and block subscriptions.
    pub feed: SocketAddr,
}

pub struct RemoteLedger {
    feed_address: SocketAddr,
    sender_index: u8,
    socket: DatagramSocket,
    receive_buffers: Mutex<ReceiveBuffers>,
    /// Distinguishes this connection's pongs from delayed pongs for an earlier process.
    ping_nonce: u64,
    created_at: Instant,
}

thread_local! {
    static SEND_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl RemoteLedger {
    /// Opens a local socket; the ledger need not be running. The arrival record names `sender_index` as the sender.
    pub fn connect(addresses: LedgerAddresses, sender_index: u8) -> io::Result<Self> {
        let local_address = match addresses.submission {
            SocketAddr::V4(_) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
            SocketAddr::V6(_) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)),
        };
        let socket = DatagramSocket::bind(local_address)?;
        socket.get_socket().connect(addresses.submission)?;
        socket.set_option(libc::SOL_SOCKET, libc::SO_SNDBUF, SOCKET_SEND_BUFFER_BYTES)?;
        // The kernel splits each write into datagrams of this size.
        socket.set_option(libc::SOL_UDP, libc::UDP_SEGMENT, SUBMISSION_BYTES as i32)?;
        Ok(Self {
            feed_address: addresses.feed,
            sender_index,
            socket,
            receive_buffers: Mutex::default(),
            ping_nonce: rand::random(),
            created_at: Instant::now(),
        })
    }

    /// Sends the unexpired members of `submissions` in one system call.
    fn send_segments(
        &self,
        submissions: &[Submission<'_>],
        clock: &dyn Fn() -> u64,
        buffer: &mut Vec<u8>,
        report: &mut SendReport,
    ) {
        let mut has_retried = false;
        let mut now_us = clock();
        loop {
            let (mut earliest_deadline_us, mut expired_count) = (u64::MAX, 0);
            buffer.clear();
            for &Submission { tag, bytes, deadline_us } in submissions {
                if deadline_us < now_us {
                    expired_count += 1;
                } else if bytes.len() <= MAX_TRANSACTION_BYTES {
                    earliest_deadline_us = earliest_deadline_us.min(deadline_us);
                    Datagram::Submission { sender_index: self.sender_index, tag, bytes }.encode(buffer);
                }
            }
            let result = if buffer.is_empty() {
                Ok(SendStatus::Sent)
            } else {
                send_before_deadline(self.socket.get_socket(), buffer, earliest_deadline_us, clock)
            };
            let sent_count = match result {
                Ok(SendStatus::Sent) => buffer.len() / SUBMISSION_BYTES,
                Ok(SendStatus::Expired) => {
                    now_us = clock().max(earliest_deadline_us + 1);
                    continue;
                }
                // The kernel reported an earlier datagram's error instead of sending this one.
                Err(error) if is_icmp_error(&error) && !has_retried => {
                    has_retried = true;
                    continue;
                }
                Err(_) => 0,
            };
            if sent_count > 0 {
                report.overrun_us = report.overrun_us.max(clock().saturating_sub(earliest_deadline_us));
            }
            report.sent_count += sent_count;
            report.expired_count += expired_count;
            report.failed_count += submissions.len() - sent_count - expired_count;
            return;
        }
    }
}

impl LedgerConnection for RemoteLedger {
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let mut report = SendReport::default();
        SEND_BUFFER.with_borrow_mut(|buffer| {
            for chunk in submissions.chunks(MAX_SEGMENT_COUNT) {
                self.send_segments(chunk, clock, buffer, &mut report);
            }
        });
        report
    }

    fn receive_receipts(&self, timeout: Duration, handle_reply: &mut dyn FnMut(LedgerReply)) -> io::Result<()> {
        let mut buffers = self.receive_buffers.lock().expect("a reply handler panicked");
        self.socket.receive_datagrams(&mut buffers, timeout, |bytes, metadata| match Datagram::decode(bytes) {
            Ok(Datagram::Receipts(receipts)) => {
                receipts.iter().for_each(|&receipt| handle_reply(LedgerReply::Receipt(receipt)));
            }
            Ok(Datagram::Pong { ping, newest_slot, ledger_time_ns }) if ping.nonce == self.ping_nonce => {
                let elapsed = self.created_at.elapsed();
                let sent_after = Duration::from_nanos(ping.sent_at_ns).min(elapsed);
                let now = Duration::from_nanos(get_unix_time_ns());
                let unread = metadata.timestamp.map_or(Duration::ZERO, |received| now.saturating_sub(received));
                let (round_trip, sent_at) =
                    ((elapsed - sent_after).saturating_sub(unread), self.created_at + sent_after);
                handle_reply(LedgerReply::Pong { round_trip, sent_at, newest_slot, ledger_time_ns });
            }
            _ => {}
        })?;
        Ok(())
    }

    fn send_ping(&self) {
        let ping = Ping { nonce: self.ping_nonce, sent_at_ns: self.created_at.elapsed().as_nanos() as u64 };
        let mut bytes = Vec::new();
        Datagram::Ping(ping).encode(&mut bytes);
        let _ = self.socket.get_socket().send(&bytes);
    }

    fn subscribe_state(&self, timeout: Duration) -> io::Result<Subscription<StateMessage>> {
        subscription::subscribe_state(self.feed_address, timeout)
    }

    fn subscribe_blocks(&self, from_slot: Slot, timeout: Duration) -> io::Result<Subscription<Block>> {
        subscription::subscribe_blocks(self.feed_address, from_slot, timeout)
    }
}
