//! Pings the ledger from a generator's machine, for the ledger's clock and its slot boundaries.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use quorate_ledger::{LedgerAddresses, LedgerReply, RemoteLedger};
use quorate_types::Slot;

use crate::load::clock::{Clock, ClockSample};
use crate::load::history::{HistorySender, Record};

const CLOCK_PING_INTERVAL: Duration = Duration::from_millis(50);
const SLOT_PING_INTERVAL: Duration = Duration::from_millis(1);
const SLOT_TIMEOUT: Duration = Duration::from_secs(10);

pub struct LedgerProbe {
    ledger: RemoteLedger,
    address: SocketAddr,
    clock: Clock,
}

impl LedgerProbe {
    /// `address` is the ledger's submission port.
    pub fn connect(address: SocketAddr, clock: Clock) -> anyhow::Result<Self> {
        let ledger = RemoteLedger::connect(LedgerAddresses { submission: address, feed: address }, u8::MAX);
        Ok(Self { ledger: ledger.with_context(|| format!("cannot open a socket to {address}"))?, address, clock })
    }

    /// Sends one ping and passes each pong of the next `interval` to `handle_pong`.
    fn exchange_ping(&self, interval: Duration, mut handle_pong: impl FnMut(ClockSample, Slot)) {
        let end = Instant::now() + interval;
        self.ledger.send_ping();
        while let Some(timeout) = end.checked_duration_since(Instant::now()) {
            self.ledger.receive_receipts(timeout, &mut |reply| {
                if let LedgerReply::Pong { sent_at, newest_slot, ledger_time_ns, .. } = reply {
                    let received_at_us = self.clock.get_time_us();
                    let sent_at_us = received_at_us - sent_at.elapsed().as_micros() as i64;
                    let ledger_time_us = (ledger_time_ns / 1000) as i64;
                    handle_pong(ClockSample { sent_at_us, ledger_time_us, received_at_us }, newest_slot);
                }
            });
        }
    }

    /// Returns a time, on the generator's clock, at which a slot ended.
    pub fn find_slot_boundary_us(&self) -> anyhow::Result<i64> {
        let start = Instant::now();
        let (mut first_slot, mut boundary_us) = (None, None);
        while start.elapsed() < SLOT_TIMEOUT {
            self.exchange_ping(SLOT_PING_INTERVAL, |sample, slot| {
                if slot > *first_slot.get_or_insert(slot) {
                    boundary_us.get_or_insert(sample.sent_at_us.midpoint(sample.received_at_us));
                }
            });
            if let Some(boundary_us) = boundary_us {
                return Ok(boundary_us);
            }
        }
        bail!("the ledger at {} completed no slot in {SLOT_TIMEOUT:?}: first_slot={first_slot:?}", self.address)
    }

    /// Appends clock samples to `history` until `is_finished` is set.
    pub fn record_clock_samples(&self, history: &HistorySender, is_finished: &AtomicBool) -> anyhow::Result<()> {
        while !is_finished.load(Ordering::Relaxed) {
            self.exchange_ping(CLOCK_PING_INTERVAL, |sample, _| history.append(Record::ClockSample(sample)));
        }
        Ok(())
    }
}
