//! The calls that wait for a default pin on Solana. [`DefaultPinWait`] decides.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use quorate_gateway::{Preview, Reply, Waiter};
use quorate_ledger::SolanaConnection;
use quorate_node::{DefaultPinWait, NodeReading, PinDecision};
use quorate_transaction::is_reading_state;
use quorate_types::Request;
use quorate_wire::NodeState;

use crate::clock::get_monotonic_us;
use crate::driver::ProcessNode;

const CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// An SDK takes an executor for stalled unless it responds to a call soon. An acknowledgement would leave it in doubt after
/// a rejection.
const WAIT_REPORT_DELAY_US: u64 = 5_000;

type Call = (Request, Waiter);

struct WaitingCall {
    call: Call,
    wait: DefaultPinWait,
    arrived_us: u64,
    is_reported: bool,
}

#[derive(Default)]
pub struct PinWaits {
    arrivals: Mutex<Vec<WaitingCall>>,
    has_arrivals: Condvar,
}

impl PinWaits {
    /// Returns `call` if it has named its pin, or its window has passed.
    pub fn add_call(&self, solana: &SolanaConnection, call: Call, cluster_time_us: u64) -> Option<Call> {
        let (request, waiter) = &call;
        let remaining_us = (request.deadline_ms * 1000).checked_sub(cluster_time_us);
        let Some(remaining_us) = remaining_us.filter(|_| waiter.has_default_pin || waiter.min_solana_slot.is_some())
        else {
            return Some(call);
        };
        let arrived_us = get_monotonic_us();
        let wait = DefaultPinWait::new(
            arrived_us,
            remaining_us,
            request.pinned_slot,
            is_reading_state(&request.body),
            waiter.min_solana_slot,
        );
        self.arrivals.lock().push(WaitingCall { call, wait, arrived_us, is_reported: false });
        solana.request_poll();
        self.has_arrivals.notify_one();
        None
    }

    /// Passes the calls to `start_calls` as they get their pins, with the rest of their waits.
    pub fn release_continuously(
        &self,
        solana: &SolanaConnection,
        node: &ProcessNode,
        get_state: impl Fn() -> NodeState,
        start_calls: impl Fn(Vec<Call>),
    ) -> ! {
        let mut waiting = Vec::new();
        loop {
            let mut arrivals = self.arrivals.lock();
            self.has_arrivals.wait_while(&mut arrivals, |arrivals| arrivals.is_empty() && waiting.is_empty());
            waiting.append(&mut arrivals);
            drop(arrivals);
            std::thread::sleep(CHECK_INTERVAL);

            let (reading, state, now_us) = (solana.get_tip_reading(), get_state(), get_monotonic_us());
            // The age is measured last, so that the poll seems older than it is, and never newer.
            let reading = reading.map(|reading| NodeReading {
                sent_us: now_us.saturating_sub(reading.sent_at.elapsed().as_micros() as u64),
                height: reading.height,
                solana_slot: reading.solana_slot,
            });
            let mut pinned_calls = Vec::new();
            for mut entry in std::mem::take(&mut waiting) {
                let elapsed_us = now_us - entry.arrived_us;
                let (driver, landing_slot) = (node.get_driver(), node.find_min_pin_slot(entry.arrived_us));
                let is_reading_stream = || {
                    let feed = driver.ledger.feed.load_full();
                    feed.is_none_or(|feed| driver.builder.load().is_reading_stream(&entry.call.0, &feed.window))
                };
                match entry.wait.choose_pin(now_us, reading, landing_slot, &state, is_reading_stream) {
                    PinDecision::Pin(pinned_slot) => {
                        let (request, waiter) = entry.call;
                        let timeout_ms = waiter.timeout_ms.saturating_sub((elapsed_us / 1000) as u32);
                        pinned_calls.push((Request { pinned_slot, ..request }, Waiter { timeout_ms, ..waiter }));
                    }
                    PinDecision::Reject(rejection) => entry.call.1.send_reply(Reply::Rejected(rejection)),
                    decision => {
                        if decision == PinDecision::AwaitPoll {
                            solana.request_poll();
                        }
                        if elapsed_us >= WAIT_REPORT_DELAY_US && !std::mem::replace(&mut entry.is_reported, true) {
                            let (request, waiter) = &entry.call;
                            waiter.sink.push_preview(waiter.id, request.key, Preview::PinWait);
                        }
                        waiting.push(entry);
                    }
                }
            }
            start_calls(pinned_calls);
        }
    }
}
