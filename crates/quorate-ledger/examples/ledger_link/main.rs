//! Compares TCP with TLS against datagrams on the link from an executor to the ledger, under packet loss and an outage.
//!
//! Both run over the kernel's real stack, through a TUN device with an MTU of 1,500 in a private network namespace.
//! The receiver acknowledges at once and verifies nothing. It needs root and the `ip` command:
//!
//! ```text
//! cargo run --release -p quorate-ledger-client --example ledger_link
//! ```

mod datagrams;
mod link;
mod tls;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;

use crate::link::{Link, LinkConditions};

/// What is left of a 300 ms window after one crossing of the Atlantic.
const WINDOW_US: u64 = 260_000;
/// The benchmark report's tolerance for a late send.
const LATE_TOLERANCE_US: u64 = 2000;
/// Lets TCP leave slow start.
const WARMUP_S: u64 = 3;
const DRAIN_DURATION: Duration = Duration::from_millis(1500);
const OUTAGE_DURATION: Duration = Duration::from_millis(500);
const TRANSACTION: [u8; 1200] = [7; 1200];

#[derive(Parser)]
struct Arguments {
    /// Transactions per second from one executor.
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    #[arg(long, default_value_t = 3)]
    duration_s: u64,
    #[arg(long, value_delimiter = ',', default_value = "2,80")]
    round_trip_ms: Vec<u64>,
    /// The TCP congestion control algorithm [default: the system's]
    #[arg(long)]
    congestion_control: Option<String>,
    /// The factor by which the interval between two resends of a datagram grows.
    #[arg(long, default_value_t = 2)]
    backoff_factor: u64,
}

/// The schedule of one run, and the first arrival of each transaction.
pub struct Run {
    started_at: Instant,
    rate: u64,
    pub round_trip_us: u64,
    /// Zero until the transaction arrives.
    first_arrivals_us: Vec<AtomicU64>,
    late_count: AtomicU64,
}

impl Run {
    pub fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    pub fn get_transaction_count(&self) -> usize {
        self.first_arrivals_us.len()
    }

    fn get_warmup_count(&self) -> usize {
        (self.rate * WARMUP_S) as usize
    }

    pub fn get_scheduled_us(&self, index: usize) -> u64 {
        index as u64 * 1_000_000 / self.rate
    }

    pub fn get_deadline_us(&self, index: usize) -> u64 {
        self.get_scheduled_us(index) + WINDOW_US
    }

    /// Returns how many transactions are scheduled up to now.
    pub fn count_due_transactions(&self) -> usize {
        ((self.get_time_us() * self.rate / 1_000_000) as usize + 1).min(self.get_transaction_count())
    }

    pub fn is_finished(&self) -> bool {
        self.get_time_us() > self.get_scheduled_us(self.get_transaction_count()) + DRAIN_DURATION.as_micros() as u64
    }

    pub fn record_arrival(&self, index: usize) {
        let now_us = self.get_time_us();
        let _ = self.first_arrivals_us[index].compare_exchange(0, now_us, Ordering::Relaxed, Ordering::Relaxed);
        let is_late = now_us > self.get_deadline_us(index) + self.round_trip_us / 2 + LATE_TOLERANCE_US;
        if is_late && index >= self.get_warmup_count() {
            self.late_count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Returns the latency percentiles, the misses and the late sends, without the warm-up.
    fn format_results(&self) -> String {
        let arrivals = self.first_arrivals_us.iter().enumerate().skip(self.get_warmup_count());
        let mut latencies_ms: Vec<f64> = arrivals
            .map(|(index, time_us)| match time_us.load(Ordering::Relaxed).checked_sub(self.get_scheduled_us(index)) {
                Some(latency_us @ ..=WINDOW_US) => latency_us as f64 / 1000.0,
                _ => f64::INFINITY,
            })
            .collect();
        latencies_ms.sort_by(f64::total_cmp);
        let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies_ms[latencies_ms.len() * rank / 1000]);
        let missed_count = latencies_ms.iter().filter(|latency| latency.is_infinite()).count();
        format!("{p50:.1} | {p99:.1} | {p999:.1} | {missed_count} | {}", self.late_count.load(Ordering::Relaxed))
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let link = Link::create()?;
    println!("| round trip, ms | condition | transport | p50, ms | p99 | p99.9 | missed | late | bytes each |");
    println!("| --- | --- | --- | --- | --- | --- | --- | --- | --- |");
    for &round_trip_ms in &arguments.round_trip_ms {
        for (name, loss, has_outage) in
            [("0%", 0.0, false), ("0.1%", 0.001, false), ("1%", 0.01, false), ("outage", 0.0, true)]
        {
            for transport in ["TCP with TLS", "datagrams"] {
                let one_way_delay = Duration::from_micros(round_trip_ms * 500);
                link.set_conditions(LinkConditions { one_way_delay, loss: 0.0, outage: None });
                let connection = match transport {
                    "datagrams" => None,
                    _ => Some(tls::connect(arguments.congestion_control.as_deref())?),
                };
                let transaction_count = arguments.rate * (WARMUP_S + arguments.duration_s);
                let run = Run {
                    first_arrivals_us: (0..transaction_count).map(|_| AtomicU64::new(0)).collect(),
                    started_at: Instant::now(),
                    rate: arguments.rate,
                    round_trip_us: round_trip_ms * 1000,
                    late_count: AtomicU64::new(0),
                };
                let outage_start = run.started_at + Duration::from_secs(WARMUP_S) + OUTAGE_DURATION;
                let outage = has_outage.then_some(outage_start..outage_start + OUTAGE_DURATION);
                link.set_conditions(LinkConditions { one_way_delay, loss, outage });
                link.take_byte_count();
                match connection {
                    Some(connection) => tls::run_transport(connection, &run)?,
                    None => datagrams::run_transport(&run, arguments.backoff_factor)?,
                }
                let byte_count = link.take_byte_count() / transaction_count;
                println!("| {round_trip_ms} | {name} | {transport} | {} | {byte_count} |", run.format_results());
            }
        }
    }
    Ok(())
}
