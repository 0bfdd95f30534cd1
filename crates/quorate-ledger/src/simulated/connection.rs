//! The [`LedgerConnection`] to the simulated ledger. Pings measure the link's delay, and probes test its MTU.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quorate_transaction::SlotWindow;
use quorate_types::{Ownership, Slot};

use super::deadline_send::is_send_atomic;
use super::delay_estimator::DelayEstimator;
use super::subscription::FeedStream;
use super::wire::Hello;
use super::{LedgerAddresses, LedgerReply, RemoteLedger};
use crate::{
    Block, ChainFeed, LedgerConnection, LedgerError, LinkStatus, Receipt, SendReport, SolanaConnection, StateMessage,
    Submission, SubmissionLink, Subscription,
};

/// A queue on the link can go unnoticed for this long.
const PING_INTERVAL: Duration = Duration::from_millis(4);
/// The interval after `IDLE_TIMEOUT` without a receipt.
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The ledger counts as unreachable after this long without a pong.
const PONG_TIMEOUT: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Submissions count as blocked after this long without the reply to a probe.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// While no pong arrives, the socket follows the routes at this interval.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A subscription is renewed after this many silent slots, and this time more.
const FEED_TIMEOUT_SLOTS: u32 = 3;
const FEED_TIMEOUT_MARGIN: Duration = Duration::from_secs(1);

struct Link {
    estimator: DelayEstimator,
    next_ping_at: Instant,
    next_probe_at: Instant,
    idle_at: Instant,
    next_route_check_at: Instant,
    /// When the newest pong arrived, its round trip and its slot.
    pong: Option<(Instant, Duration, Slot)>,
    /// When the newest probe reply arrived, its content and its round trip.
    probe_reply: Option<(Instant, Hello, Duration)>,
}

pub struct SimulatedConnection {
    ledger: RemoteLedger,
    addresses: LedgerAddresses,
    feed_timeout: Duration,
    created_at: Instant,
    link: Mutex<Link>,
    /// The newest state of any subscription. The next one continues it, because a snapshot takes longer than a window.
    window: Arc<Mutex<Option<SlotWindow>>>,
    finality_slots: AtomicU64,
    ownership: Ownership,
}

impl SimulatedConnection {
    /// Opens a local socket; the ledger need not be running. `round_trip_us` is that of the topology. See
    /// [`RemoteLedger::connect_with_mtu`] for `mtu_bytes`.
    pub fn connect(
        addresses: LedgerAddresses,
        sender_index: u8,
        round_trip_us: u64,
        slot_duration: Duration,
        mtu_bytes: u16,
    ) -> io::Result<Self> {
        if !is_send_atomic() {
            tracing::warn!(
                "rseq is unavailable (it needs x86-64 and glibc 2.35): a pause between the deadline check and the \
                 system call can send a transaction late"
            );
        }
        let now = Instant::now();
        let link = Link {
            estimator: DelayEstimator::new(round_trip_us),
            next_ping_at: now,
            next_probe_at: now,
            idle_at: now,
            next_route_check_at: now + ROUTE_CHECK_INTERVAL,
            pong: None,
            probe_reply: None,
        };
        Ok(Self {
            ledger: RemoteLedger::connect_with_mtu(addresses, sender_index, mtu_bytes)?,
            addresses,
            feed_timeout: FEED_TIMEOUT_SLOTS * slot_duration + FEED_TIMEOUT_MARGIN,
            created_at: now,
            link: Mutex::new(link),
            window: Arc::default(),
            finality_slots: AtomicU64::new(0),
            ownership: Ownership::default(),
        })
    }

    /// Limits the blocks to the part that the group of `ownership` follows.
    pub fn with_ownership(self, ownership: Ownership) -> Self {
        Self { ownership, ..self }
    }

    fn convert_to_us(&self, time: Instant) -> u64 {
        (time - self.created_at).as_micros() as u64
    }
}

fn convert_stream<T: 'static>(stream: FeedStream<T>) -> Subscription<T> {
    Subscription { identity: stream.hello.identity, messages: Box::new(stream.map(|message| Ok(message?))) }
}

impl LedgerConnection for SimulatedConnection {
    fn get_name(&self) -> String {
        let LedgerAddresses { submission, feed } = self.addresses;
        format!("the simulated ledger (submission_address={submission}, feed_address={feed})")
    }

    fn as_solana(&self) -> Option<&SolanaConnection> {
        None
    }
}

impl SubmissionLink for SimulatedConnection {
    fn send_transactions(&self, submissions: &[Submission<'_>], clock: &dyn Fn() -> u64) -> SendReport {
        self.ledger.send_transactions(submissions, clock)
    }

    fn poll_link(&self, handle_receipt: &mut dyn FnMut(Receipt)) -> Result<LinkStatus, LedgerError> {
        let link = &mut *self.link.lock().expect("a receipt handler panicked");
        let now = Instant::now();
        if now >= link.next_route_check_at {
            link.next_route_check_at = now + ROUTE_CHECK_INTERVAL;
            self.ledger.update_route();
        }
        if now >= link.next_probe_at {
            link.next_probe_at = now + PROBE_INTERVAL;
            self.ledger.send_probe();
        }
        if now >= link.next_ping_at {
            link.next_ping_at = now + if now < link.idle_at { PING_INTERVAL } else { IDLE_PING_INTERVAL };
            link.estimator.record_ping(self.convert_to_us(now));
            self.ledger.send_ping();
        }
        self.ledger.receive_receipts(link.next_ping_at - now, &mut |reply| match reply {
            LedgerReply::Receipt(receipt) => {
                link.idle_at = now + IDLE_TIMEOUT;
                handle_receipt(receipt);
            }
            LedgerReply::Pong { round_trip, sent_at, newest_slot, .. } => {
                link.estimator.record_pong(self.convert_to_us(sent_at), round_trip.as_micros() as u64);
                link.pong = Some((Instant::now(), round_trip, newest_slot));
                link.next_route_check_at = now + ROUTE_CHECK_INTERVAL;
            }
            LedgerReply::ProbeReply { round_trip, hello } => {
                link.probe_reply = Some((Instant::now(), hello, round_trip))
            }
        });
        let now = Instant::now();
        let (newest_slot, hello) = (link.pong.map(|pong| pong.2), link.probe_reply.map(|reply| reply.1));
        let mut delay = link.estimator.update_estimate(self.convert_to_us(now));
        delay.lacks_receipts = hello.is_some_and(|hello| !hello.has_receipts);
        Ok(LinkStatus {
            delay,
            round_trip_us: link.pong.filter(|pong| now <= pong.0 + PONG_TIMEOUT).map(|pong| pong.1.as_micros() as u64),
            accepts_submissions: link.probe_reply.is_some_and(|reply| now <= reply.0 + PROBE_TIMEOUT),
            probe_round_trip_us: link.probe_reply.map(|reply| reply.2.as_micros() as u64),
            newest_slot,
            final_slot: newest_slot.unwrap_or(0).saturating_sub(hello.map_or(0, |hello| hello.finality_slots.into())),
            lost_count: 0,
            identity: hello.map(|hello| hello.identity),
        })
    }
}

impl ChainFeed for SimulatedConnection {
    fn subscribe_state(&self) -> Result<Subscription<SlotWindow>, LedgerError> {
        let newest_window = Arc::clone(&self.window);
        let mut window = newest_window.lock().expect("no holder panics").clone();
        let stream = match &window {
            Some(window) => self.ledger.resume_state(window.get_newest_slot(), self.feed_timeout)?,
            None => self.ledger.subscribe_state(self.feed_timeout)?,
        };
        self.finality_slots.store(stream.hello.finality_slots.into(), Ordering::Relaxed);
        let Subscription { identity, messages } = convert_stream(stream);
        let apply_message = move |message: Result<_, LedgerError>| {
            match (message?, &mut window) {
                (StateMessage::Snapshot(snapshot), _) => window = Some(SlotWindow::from_snapshot(&snapshot)),
                (StateMessage::Update(update), Some(window)) => {
                    window.apply_update(&update).expect("the stream has no gap")
                }
                (StateMessage::Update(_), None) => unreachable!("a new stream starts with a snapshot"),
            }
            newest_window.lock().expect("no holder panics").clone_from(&window);
            Ok(window.clone().expect("each message sets the window"))
        };
        Ok(Subscription { identity, messages: Box::new(messages.map(apply_message)) })
    }

    fn get_finality_slots(&self) -> u64 {
        self.finality_slots.load(Ordering::Relaxed)
    }

    fn subscribe_blocks(&self, from_slot: Slot) -> Result<Subscription<Block>, LedgerError> {
        let stream = self.ledger.subscribe_owned_blocks(from_slot, &self.ownership, self.feed_timeout)?;
        // This ledger is one process, so it never lags behind a block that an executor has followed.
        let (newest_slot, followed_slot) = (stream.hello.newest_slot, from_slot.saturating_sub(1));
        if newest_slot < followed_slot {
            return Err(LedgerError::Unusable(format!(
                "its newest slot is {newest_slot}, but the cluster has followed slot {followed_slot}; the ledger was \
                 replaced or restored from a backup"
            )));
        }
        Ok(convert_stream(stream))
    }
}
