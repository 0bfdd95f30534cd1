//! A client of the simulated ledger's submission port and feed.

use std::cell::RefCell;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use quorate_transaction::MAX_VERSION_1_BYTES;
use quorate_types::{Ownership, Slot};

use super::deadline_send::{SendStatus, send_before_deadline};
use super::socket::{DatagramSocket, ReceiveBuffers, get_unix_time_ns};
use super::subscription::{self, FeedStream};
use super::wire::{
    Datagram, Hello, Ping, Receipt, SUBMISSION_BYTES, compute_datagram_bytes, count_fragments, split_transaction,
};
use crate::{Block, SendFailure, SendReport, StateMessage, Submission};

/// The most submissions in one system call: generic segmentation offload (GSO) takes at most 65,507 bytes.
const MAX_SEGMENT_COUNT: usize = 65_507 / SUBMISSION_BYTES;
/// A busy executor reads its receipts once per millisecond, so one read must take all that have arrived.
const MAX_RECEIVE_CALL_COUNT: usize = 16;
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerReply {
    Receipt(Receipt),
    /// The reply to a ping of this client, so `newest_slot` was read after the client was created.
    Pong {
        /// Until the kernel received the pong.
        round_trip: Duration,
        sent_at: Instant,
        newest_slot: Slot,
        ledger_time_ns: u64,
    },
    ProbeReply {
        round_trip: Duration,
        hello: Hello,
    },
}

pub struct RemoteLedger {
    addresses: LedgerAddresses,
    sender_index: u8,
    socket: DatagramSocket,
    /// A multiple of [`SUBMISSION_BYTES`].
    datagram_bytes: usize,
    is_segmenting: AtomicBool,
    /// Only a change of it is logged.
    last_path_error: Mutex<Option<String>>,
    receive_buffers: Mutex<ReceiveBuffers>,
    /// Distinguishes this connection's pongs from delayed pongs for an earlier process.
    ping_nonce: u64,
    created_at: Instant,
}

thread_local! {
    static SEND_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

impl RemoteLedger {
    /// Opens a local socket; the ledger need not be running or have a route. The arrival record names `sender_index` as
    /// the sender.
    pub fn connect(addresses: LedgerAddresses, sender_index: u8) -> io::Result<Self> {
        Self::connect_with_mtu(addresses, sender_index, 0)
    }

    /// As [`Self::connect`]. A datagram holds as many submissions as fit an IP packet of `mtu_bytes`, and at least one.
    pub fn connect_with_mtu(addresses: LedgerAddresses, sender_index: u8, mtu_bytes: u16) -> io::Result<Self> {
        let datagram_bytes = compute_datagram_bytes(mtu_bytes);
        let socket = DatagramSocket::bind(get_wildcard_address(addresses.submission))?;
        socket.set_option(libc::SOL_SOCKET, libc::SO_SNDBUF, SOCKET_SEND_BUFFER_BYTES)?;
        // The kernel splits each write into datagrams of this size.
        socket.set_option(libc::SOL_UDP, libc::UDP_SEGMENT, datagram_bytes as i32)?;
        let ledger = Self {
            addresses,
            sender_index,
            socket,
            datagram_bytes,
            is_segmenting: AtomicBool::new(true),
            last_path_error: Mutex::default(),
            receive_buffers: Mutex::default(),
            ping_nonce: rand::random(),
            created_at: Instant::now(),
        };
        ledger.update_route();
        Ok(ledger)
    }

    /// Connects the socket again if the routes now give another source address, which `connect` fixes. Otherwise the
    /// port stays, so that delayed replies still arrive.
    pub fn update_route(&self) {
        let (socket, destination) = (self.socket.get_socket(), self.addresses.submission);
        let result = UdpSocket::bind(get_wildcard_address(destination)).and_then(|probe| {
            probe.connect(destination)?;
            if socket.peer_addr().is_err() || socket.local_addr()?.ip() != probe.local_addr()?.ip() {
                self.socket.disconnect()?;
                socket.connect(destination)?;
            }
            Ok(())
        });
        result.unwrap_or_else(|error| self.report_path_error(&error));
    }

    fn report_path_error(&self, error: &io::Error) {
        let mut last_error = self.last_path_error.lock().expect("logging does not panic");
        if last_error.replace(error.to_string()) != *last_error {
            tracing::warn!(%error, address = %self.addresses.submission, "the path to the ledger reports an error");
        }
    }

    /// Sends each submission at most once, and only if `clock()` (Unix microseconds) is at most its deadline directly
    /// before the system call. Never blocks, queues or retransmits.
    pub fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        let (mut report, mut remaining) = (SendReport::default(), submissions);
        SEND_BUFFER.with_borrow_mut(|buffer| {
            while !remaining.is_empty() {
                let is_segmenting = self.is_segmenting.load(Ordering::Relaxed);
                let count = if is_segmenting { count_fitting_submissions(remaining) } else { 1 };
                let (now_us, result) = self.send_segments(&remaining[..count], clock, buffer);
                if is_segmenting && result.as_ref().is_err_and(|error| self.disable_segmentation(error)) {
                    continue;
                }
                record_result(&remaining[..count], now_us, result, &mut report);
                remaining = &remaining[count..];
            }
        });
        report
    }

    /// Sends the unexpired members of `submissions` in one system call. Returns the time that selected them, and by how
    /// long the call overran their earliest deadline.
    fn send_segments(
        &self,
        submissions: &[Submission<'_>],
        clock: &dyn Fn() -> u64,
        buffer: &mut Vec<u8>,
    ) -> (u64, io::Result<u64>) {
        let mut has_retried = false;
        let mut now_us = clock();
        loop {
            let mut earliest_deadline_us = u64::MAX;
            buffer.clear();
            for &Submission { tag, bytes, deadline_us } in submissions {
                if deadline_us >= now_us && bytes.len() <= MAX_VERSION_1_BYTES {
                    earliest_deadline_us = earliest_deadline_us.min(deadline_us);
                    let sender_index = self.sender_index;
                    split_transaction(bytes, |bytes| Datagram::Submission { sender_index, tag, bytes }.encode(buffer));
                }
            }
            if buffer.is_empty() {
                return (now_us, Ok(0));
            }
            match send_before_deadline(self.socket.get_socket(), buffer, earliest_deadline_us, clock) {
                Ok(SendStatus::Sent) => return (now_us, Ok(clock().saturating_sub(earliest_deadline_us))),
                Ok(SendStatus::Expired) => now_us = clock().max(earliest_deadline_us + 1),
                // The kernel may have reported an earlier datagram's ICMP error instead of sending this one.
                Err(error) if error.kind() != io::ErrorKind::WouldBlock && !has_retried => has_retried = true,
                Err(error) => return (now_us, Err(error)),
            }
        }
    }

    /// Changes to one fragmentable datagram per system call if `error` shows that the route cannot carry segments, as
    /// over IPsec or with an MTU below their size. Returns whether it does.
    fn disable_segmentation(&self, error: &io::Error) -> bool {
        if !matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE)) {
            return false;
        }
        if self.is_segmenting.swap(false, Ordering::Relaxed) {
            let result = self.socket.set_option(libc::SOL_UDP, libc::UDP_SEGMENT, 0);
            let result = result.and_then(|()| self.socket.allow_fragmentation());
            tracing::warn!(%error, ?result, "UDP segmentation to the ledger failed; sending single datagrams");
        }
        true
    }

    /// Waits at most `timeout` for replies, and passes each to `handle_reply`. An error counts as a lost datagram.
    pub fn receive_receipts(&self, timeout: Duration, handle_reply: &mut dyn FnMut(LedgerReply)) {
        let mut buffers = self.receive_buffers.lock().expect("a reply handler panicked");
        let mut handle_datagram = |bytes: &[u8], metadata: &quinn_udp::RecvMeta| match Datagram::decode(bytes) {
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
            Ok(Datagram::ProbeReply { nonce, hello }) => {
                let sent_after = Duration::from_micros(nonce.wrapping_sub(self.ping_nonce));
                if let Some(round_trip) = self.created_at.elapsed().checked_sub(sent_after) {
                    handle_reply(LedgerReply::ProbeReply { round_trip, hello });
                }
            }
            _ => {}
        };
        let timeouts = std::iter::once(timeout).chain([Duration::ZERO; MAX_RECEIVE_CALL_COUNT - 1]);
        let mut results =
            timeouts.map(|timeout| self.socket.receive_datagrams(&mut buffers, timeout, &mut handle_datagram));
        if let Some(Err(error)) = results.find(|is_drained| !matches!(is_drained, Ok(false))) {
            self.disable_segmentation(&error);
            self.report_path_error(&error);
        }
    }

    /// Requests a [`LedgerReply::Pong`]. Either datagram may be lost.
    pub fn send_ping(&self) {
        let ping = Ping { nonce: self.ping_nonce, sent_at_ns: self.created_at.elapsed().as_nanos() as u64 };
        let mut bytes = Vec::new();
        Datagram::Ping(ping).encode(&mut bytes);
        let _ = self.socket.get_socket().send(&bytes);
    }

    /// Requests a [`LedgerReply::ProbeReply`] with a datagram of the largest size that holds submissions.
    pub fn send_probe(&self) {
        let mut bytes = Vec::new();
        // The nonce of another process's probe is then, almost surely, a time in the future.
        let nonce = self.ping_nonce.wrapping_add(self.created_at.elapsed().as_micros() as u64);
        Datagram::Probe { nonce }.encode(&mut bytes);
        if self.is_segmenting.load(Ordering::Relaxed) {
            bytes.resize(self.datagram_bytes, 0);
        }
        if let Err(error) = self.socket.get_socket().send(&bytes) {
            self.disable_segmentation(&error);
        }
    }

    /// Yields a snapshot of the slot four before the newest, then the update of every later slot. The stream fails after
    /// a silence of `timeout` beyond the link's delay.
    pub fn subscribe_state(&self, timeout: Duration) -> io::Result<FeedStream<StateMessage>> {
        subscription::subscribe_state(self.addresses.feed, None, timeout)
    }

    /// Like [`RemoteLedger::subscribe_state`], but starts with the update after `known_slot` if that slot is recent.
    pub fn resume_state(&self, known_slot: Slot, timeout: Duration) -> io::Result<FeedStream<StateMessage>> {
        subscription::subscribe_state(self.addresses.feed, Some(known_slot), timeout)
    }

    /// Yields the block of `from_slot` and of every later slot. Blocks before the ledger's first slot are empty.
    pub fn subscribe_blocks(&self, from_slot: Slot, timeout: Duration) -> io::Result<FeedStream<Block>> {
        self.subscribe_owned_blocks(from_slot, &Ownership::default(), timeout)
    }

    /// Like [`RemoteLedger::subscribe_blocks`], but the ledger sends only [`Block::select_owned`] of each block.
    pub fn subscribe_owned_blocks(
        &self,
        from_slot: Slot,
        ownership: &Ownership,
        timeout: Duration,
    ) -> io::Result<FeedStream<Block>> {
        subscription::subscribe_blocks(self.addresses.feed, from_slot, ownership, timeout)
    }
}

/// Returns how many of the first `submissions` one system call takes, which is at least one.
fn count_fitting_submissions(submissions: &[Submission<'_>]) -> usize {
    let mut segment_count = 0;
    let add_submission = |submission: &&Submission<'_>| {
        segment_count += count_fragments(submission.bytes.len());
        segment_count <= MAX_SEGMENT_COUNT
    };
    submissions.iter().take_while(add_submission).count().max(1)
}

fn get_wildcard_address(destination: SocketAddr) -> SocketAddr {
    match destination {
        SocketAddr::V4(_) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)),
    }
}

/// Adds the `result` of one system call, for which `now_us` selected among `submissions`, to `report`.
fn record_result(submissions: &[Submission<'_>], now_us: u64, result: io::Result<u64>, report: &mut SendReport) {
    for &Submission { tag, bytes, deadline_us } in submissions {
        let failure = match &result {
            _ if deadline_us < now_us => SendFailure::DeadlinePassed,
            _ if bytes.len() > MAX_VERSION_1_BYTES => SendFailure::TransportError,
            Ok(_) => {
                report.sent_count += 1;
                continue;
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => SendFailure::NoCapacity,
            Err(_) => SendFailure::TransportError,
        };
        report.unsent.push((tag, failure));
    }
    match result {
        Ok(overrun_us) => report.overrun_us = report.overrun_us.max(overrun_us),
        Err(error) => report.error = Some(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::IntentKey;

    use super::*;

    /// `SO_NO_CHECK` makes the kernel reject segments as a device without checksum offload does. `IPV6_MTU` stands for a
    /// tunnel.
    #[test]
    fn route_that_rejects_segments_gets_single_datagrams() {
        let cases = [
            ("127.0.0.1:0", (libc::SOL_SOCKET, libc::SO_NO_CHECK, 1)),
            ("[::1]:0", (libc::IPPROTO_IPV6, libc::IPV6_MTU, 1280)),
        ];
        for (address, (level, name, value)) in cases {
            let Ok(receiver) = UdpSocket::bind(address) else {
                assert!(address.starts_with('['), "only IPv6 is optional");
                continue;
            };
            receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            let address = receiver.local_addr().unwrap();
            let ledger = RemoteLedger::connect(LedgerAddresses { submission: address, feed: address }, 0).unwrap();
            ledger.socket.set_option(level, name, value).unwrap();
            let submissions = [Submission { tag: IntentKey([1; 16]), bytes: &[7; 1232], deadline_us: 1 }; 3];
            let report = ledger.send_transactions(&submissions, &|| 0);
            assert_eq!(report, SendReport { sent_count: 3, ..SendReport::default() }, "address={address}");
            assert!(!ledger.is_segmenting.load(Ordering::Relaxed), "address={address}");
            (0..3).for_each(|_| assert_eq!(receiver.recv(&mut [0; 4096]).unwrap(), SUBMISSION_BYTES));
        }
    }
}
