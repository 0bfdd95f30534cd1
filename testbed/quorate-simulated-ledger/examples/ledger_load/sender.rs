//! Builds, signs and sends the market's transactions at a fixed rate, and times their receipts.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use quorate_ledger::{LedgerAddresses, LedgerReply, RemoteLedger, Submission, Verdict};
use quorate_simulated_ledger::Genesis;
use quorate_simulated_ledger::market::{ActionKind, Market, get_testbed_limits};
use quorate_transaction::{
    FeePayer, SlotUpdate, SlotWindow, Snapshot, StrategyRegistry, TransactionBuilder, TransactionOptions, encode_body,
};
use quorate_types::{IntentKey, Request, RequestFlags};
use rand::Rng;

use crate::probe::get_phase_index;
use crate::{Arguments, Histogram, WARMUP_DURATION, create_histogram};

const LIFETIME_SLOTS: u64 = 8;
const DUPLICATE_DELAY: Duration = Duration::from_millis(5);
const DRAIN_DURATION: Duration = Duration::from_millis(500);
const MAX_BATCH_SIZE: u64 = 32;

pub struct Load {
    market: Market,
    builder: TransactionBuilder,
    window: Mutex<SlotWindow>,
}

pub struct SenderReport {
    pub sent_count: u64,
    pub receipt_count: u64,
    pub accepted_count: u64,
    pub rejected_count: u64,
    /// From the send to the receipt, after the warm-up.
    pub latencies_us: Histogram,
}

impl Load {
    pub fn new(genesis: &Genesis, snapshot: &Snapshot) -> Result<Self> {
        let (fee_payers, max_age) = (vec![FeePayer::from_seed([1; 32])], genesis.max_blockhash_age.into());
        let registry = StrategyRegistry::default();
        Ok(Self {
            market: Market::new(genesis.seed, genesis.account_count as usize),
            builder: TransactionBuilder::new(fee_payers, LIFETIME_SLOTS, max_age, get_testbed_limits(), registry)?,
            window: Mutex::new(SlotWindow::from_snapshot(snapshot)),
        })
    }

    pub fn apply_update(&self, update: &SlotUpdate) {
        let mut window = self.window.lock().clone();
        window.apply_update(update).expect("the subscription has no gaps");
        *self.window.lock() = window;
    }

    fn build_transaction(&self, window: &SlotWindow) -> Result<Bytes> {
        let (mut rng, pinned_slot) = (rand::rng(), window.get_newest_slot());
        let kind = match rng.random_range(0..10) {
            0..6 => ActionKind::Liquidation,
            6..9 => ActionKind::Rebalance,
            _ => ActionKind::Instructions,
        };
        // Log-uniform, which is a Zipf distribution with exponent 1.
        let account_index = (self.market.get_account_count() as f64).powf(rng.random()) as usize - 1;
        let action = self.market.generate_action(kind, account_index, pinned_slot);
        let (body, flags) = (encode_body(&action, &TransactionOptions::default())?, RequestFlags::default());
        let request = Request {
            key: IntentKey(rng.random()),
            pinned_slot,
            deadline_ms: 0,
            flags,
            token: None,
            body,
            metadata: Default::default(),
        };
        Ok(self.builder.build(&request, window)?.bytes)
    }

    pub fn run_sender(
        &self,
        addresses: LedgerAddresses,
        sender_index: u8,
        arguments: &Arguments,
        started_at: Instant,
        ends_at: Instant,
    ) -> Result<SenderReport> {
        let ledger = &RemoteLedger::connect_with_mtu(addresses, sender_index, arguments.mtu_bytes)?;
        let rate = arguments.rate as f64 / f64::from(arguments.sender_count);
        std::thread::scope(|scope| {
            let receiver = scope.spawn(move || receive_receipts(ledger, started_at, ends_at + DRAIN_DURATION));
            let (mut scheduled_count, mut sent_count) = (0, 0);
            let mut duplicates = VecDeque::new();
            while Instant::now() < ends_at {
                let due_count =
                    ((started_at.elapsed().as_secs_f64() * rate) as u64 - scheduled_count).min(MAX_BATCH_SIZE);
                let is_paused = arguments.probe_count > 0 && get_phase_index(started_at.elapsed()) == 1;
                let (window, batch_size) = (self.window.lock().clone(), if is_paused { 0 } else { due_count });
                let mut batch = (0..batch_size).map(|_| self.build_transaction(&window)).collect::<Result<Vec<_>>>()?;
                scheduled_count += due_count;
                let now = Instant::now();
                let repeated = batch.iter().filter(|_| rand::random_bool(arguments.duplicate_fraction));
                duplicates.extend(repeated.map(|bytes| (now + DUPLICATE_DELAY, bytes.clone())));
                batch.extend(
                    std::iter::from_fn(|| duplicates.pop_front_if(|entry| entry.0 <= now)).map(|entry| entry.1),
                );

                // The tag carries the send time.
                let tag = IntentKey(started_at.elapsed().as_micros().to_le_bytes());
                let submissions: Vec<_> = batch.iter().map(|bytes| Submission { tag, bytes, deadline_us: 0 }).collect();
                sent_count += ledger.send_transactions(&submissions, &|| 0).sent_count as u64;
                if due_count < MAX_BATCH_SIZE {
                    std::thread::sleep(Duration::from_micros(100));
                }
            }
            Ok(SenderReport { sent_count, ..receiver.join().unwrap() })
        })
    }
}

fn receive_receipts(ledger: &RemoteLedger, started_at: Instant, ends_at: Instant) -> SenderReport {
    let mut report = SenderReport {
        sent_count: 0,
        receipt_count: 0,
        accepted_count: 0,
        rejected_count: 0,
        latencies_us: create_histogram(),
    };
    while Instant::now() < ends_at {
        ledger.receive_receipts(Duration::from_millis(50), &mut |reply| {
            let LedgerReply::Receipt(receipt) = reply else { return };
            let sent_at = Duration::from_micros(u128::from_le_bytes(receipt.tag.0) as u64);
            if sent_at >= WARMUP_DURATION {
                report.latencies_us += (started_at.elapsed() - sent_at).as_micros() as u64;
            }
            report.receipt_count += 1;
            report.accepted_count += u64::from(receipt.verdict.is_accepted());
            report.rejected_count += u64::from(matches!(receipt.verdict, Verdict::Rejected(_)));
        });
    }
    report
}
