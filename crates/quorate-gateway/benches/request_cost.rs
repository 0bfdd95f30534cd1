//! Measures the CPU time and the latency that the gateway and the Rust SDK add to a request, on loopback.
//!
//! `cargo bench -p quorate-gateway --bench request_cost`. The engine is one thread that acknowledges at once and
//! answers in a batch each millisecond, as a log sync would.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use quorate_client::{Client, ClientError, ClientOptions, Endpoint, FinalAnswer, FireOptions, Intent, Observer};
use quorate_config::{Scope, TokenGrant, TokenSet};
use quorate_gateway::{Engine, EngineState, ExecutorStatus, Explanation, GatewaySettings, Reply, Waiter, serve};
use quorate_protocol::{Answer, ExecutorSet, IntentKey, Judgement, Outcome, OutcomeStatus, Request, Signature, Slot};
use quorate_simulated_ledger::market::{ActionKind, Market, get_testbed_limits};
use quorate_storage::{DataDirectory, OutcomeStore};
use quorate_transaction::{ActiveBuilder, FeePayer, StrategyRegistry, TransactionBuilder};
use tokio::sync::watch;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DURATION: Duration = Duration::from_secs(3);
const ANSWER_INTERVAL: Duration = Duration::from_millis(1);
const SLOT: Duration = Duration::from_millis(400);
/// Client count, requests per second, and requests that are fired together.
const CASES: [(usize, u32, u32); 7] =
    [(1, 1_000, 1), (1, 30_000, 3), (4, 10_000, 1), (4, 30_000, 3), (1, 30_000, 300), (900, 10_000, 1), (900, 100, 1)];

struct EchoEngine {
    batches: mpsc::SyncSender<Vec<(Request, Waiter)>>,
    state: watch::Sender<EngineState>,
    store: OutcomeStore,
}

impl Engine for EchoEngine {
    fn submit(&self, batch: &mut Vec<(Request, Waiter)>) {
        self.batches.send(std::mem::take(batch)).unwrap();
    }
    fn query(&self, _: IntentKey, _: Option<Slot>, waiter: Waiter) {
        waiter.send_reply(Reply::Answer(Answer::Unknown));
    }
    fn settle(&self, _: IntentKey, _: Option<Slot>, _: Waiter) {
        unreachable!("the benchmark only submits");
    }

    fn get_time_ms(&self) -> u64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
    }
    fn watch_state(&self) -> watch::Receiver<EngineState> {
        self.state.subscribe()
    }
    fn get_health(&self) -> Judgement {
        Judgement::HEALTHY
    }

    fn get_status(&self) -> ExecutorStatus {
        ExecutorStatus::default()
    }
    fn explain(&self, _: IntentKey) -> io::Result<(Explanation, Option<Outcome>)> {
        Ok(Default::default())
    }
    fn get_outcome_store(&self) -> &OutcomeStore {
        &self.store
    }
    fn clear_alarms(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn set_stopped(&self, _: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// When each request of a case was fired and when it reached the engine. A request's pin is its index.
#[derive(Default)]
struct Timings {
    fired_at: Mutex<Vec<Instant>>,
    arrivals: Mutex<Vec<(usize, Instant)>>,
    /// From the request to its answer.
    answer_delays: Mutex<Vec<Duration>>,
}

impl Observer for Timings {
    fn on_finish(&self, index: u64, result: &Result<FinalAnswer, ClientError>) {
        assert!(result.is_ok(), "{result:?}");
        let delay = self.fired_at.lock()[index as usize].elapsed();
        self.answer_delays.lock().push(delay);
    }
}

fn run_engine(batches: mpsc::Receiver<Vec<(Request, Waiter)>>, state: watch::Sender<EngineState>, timings: &Timings) {
    let (mut waiting, mut answer_at, mut slot_ends_at) = (Vec::new(), Instant::now(), Instant::now());
    loop {
        let wake_at = if waiting.is_empty() { slot_ends_at } else { answer_at };
        let batch = batches.recv_timeout(wake_at.saturating_duration_since(Instant::now())).unwrap_or_default();
        let now = Instant::now();
        for (request, waiter) in batch {
            timings.arrivals.lock().push((request.pinned_slot as usize, now));
            waiter.send_reply(Reply::Accepted);
            waiting.push((request.key, waiter));
        }
        if now >= answer_at {
            answer_at = now + ANSWER_INTERVAL;
            for (key, waiter) in waiting.drain(..) {
                let status = OutcomeStatus::Submitted { signature: Signature([1; 64]), slot: 1 };
                let (voters, pinned_slot) = (ExecutorSet(0b111), Some(1));
                let outcome = Outcome {
                    key,
                    status,
                    pinned_slot,
                    action_hash: None,
                    voters,
                    is_slot_bound: false,
                    details: Default::default(),
                };
                waiter.send_reply(Reply::Answer(Answer::Final { outcome, is_conflict: false }));
            }
        }
        if now >= slot_ends_at {
            slot_ends_at = now + SLOT;
            state.send_modify(|state| state.pin_slot += 1);
        }
    }
}

/// Returns the CPU time of this process's threads whose name starts with `prefix`.
fn measure_cpu_us(prefix: &str) -> f64 {
    let read_thread_us = |thread: io::Result<std::fs::DirEntry>| {
        let path = thread.ok()?.path();
        std::fs::read_to_string(path.join("comm")).ok().filter(|name| name.starts_with(prefix))?;
        Some(std::fs::read_to_string(path.join("schedstat")).ok()?.split(' ').next()?.parse::<f64>().ok()? / 1e3)
    };
    std::fs::read_dir("/proc/self/task").unwrap().filter_map(read_thread_us).sum()
}

fn run_case(clients: &[Client], rate: u32, group_size: u32, timings: &Timings) {
    let (market, request_count) = (Market::new(1, 1_000), (rate * DURATION.as_secs() as u32) as usize);
    let kinds =
        [[ActionKind::Liquidation; 6].as_slice(), &[ActionKind::Rebalance; 3], &[ActionKind::Instructions]].concat();
    let create_intent = |index: usize| Intent {
        pinned_slot: Some(index as Slot),
        ..Intent::new(format!("bench/{index}"), market.generate_action(kinds[index % 10], index % 1_000, 1))
    };
    let (gateway_start_us, sdk_start_us) = (measure_cpu_us("gateway"), measure_cpu_us("sdk"));
    let (started_at, mut fire_time) = (Instant::now(), Duration::ZERO);
    for index in 0..request_count {
        let (intent, due_at) = (create_intent(index), started_at + Duration::from_secs(1) * (index as u32 + 1) / rate);
        if (index as u32).is_multiple_of(group_size) {
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
        }
        let fired_at = Instant::now();
        timings.fired_at.lock().push(fired_at);
        clients[index % clients.len()]
            .fire(&intent, FireOptions { context: index as u64, first_endpoint: None })
            .unwrap();
        fire_time += fired_at.elapsed();
    }
    while timings.answer_delays.lock().len() < request_count {
        std::thread::sleep(ANSWER_INTERVAL);
    }
    let (gateway_us, sdk_us) = (measure_cpu_us("gateway") - gateway_start_us, measure_cpu_us("sdk") - sdk_start_us);
    let fired_at = std::mem::take(&mut *timings.fired_at.lock());
    let mut delays: Vec<_> = timings.arrivals.lock().drain(..).map(|(index, time)| time - fired_at[index]).collect();
    delays.sort_unstable();
    let mut answer_delays = std::mem::take(&mut *timings.answer_delays.lock());
    answer_delays.sort_unstable();
    let count = request_count as f64;
    println!(
        "{:3} clients {rate:6}/s in groups of {group_size:2}: gateway {:7.1} us ({:4.1}% of a core), SDK {:7.1} us + \
         fire {:3.1} us; to the engine p50 {:.0?}, p99 {:.0?}; answer p50 {:.1?}, p99 {:.1?}",
        clients.len(),
        gateway_us / count,
        gateway_us / started_at.elapsed().as_micros() as f64 * 100.0,
        sdk_us / count,
        fire_time.as_secs_f64() * 1e6 / count,
        delays[delays.len() / 2],
        delays[delays.len() * 99 / 100],
        answer_delays[request_count / 2],
        answer_delays[request_count * 99 / 100],
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (directory, mut tokens) = (tempfile::tempdir()?, TokenSet::default());
    let grant = TokenGrant { name: "bench".into(), scopes: vec![Scope::Submit], max_requests_per_s: 10_000_000 };
    let (token, tokens_path) = (tokens.issue_token(&grant)?, directory.path().join("tokens.toml"));
    tokens.save(&tokens_path)?;
    let state = EngineState {
        pin_slot: 1,
        newest_slot: 1 << 30,
        retention_floor: 0,
        is_ready: true,
        has_quorum: true,
        is_stopped: false,
        certificate_delay_us: 0,
    };
    let (state, (batches, receiver)) = (watch::Sender::new(state), mpsc::sync_channel(1 << 16));
    let timings = Arc::new(Timings::default());
    let (engine_state, engine_timings) = (state.clone(), timings.clone());
    std::thread::spawn(move || run_engine(receiver, engine_state, &engine_timings));

    let settings = GatewaySettings {
        listen_address: ([127, 0, 0, 1], 0).into(),
        tls_identity: None,
        tokens_path,
        executor_names: vec!["local-1".into()],
        executor_index: 0,
        region: "local".into(),
        slot_bound_retention_slots: None,
        slot_duration: SLOT,
        thread_count: 2,
    };
    let builder =
        TransactionBuilder::new(vec![FeePayer::generate()], 8, 150, get_testbed_limits(), StrategyRegistry::default())?;
    let store = OutcomeStore::open(&DataDirectory::open(&directory.path().join("data"), [0; 16], 0)?)?;
    let gateway =
        serve(settings, Arc::new(EchoEngine { batches, state, store }), Arc::new(ActiveBuilder::new(builder)))?;
    let url = format!("http://{}", gateway.get_local_address());
    let endpoints = vec![Endpoint { name: "local-1".into(), region: "local".into(), url }];
    let options = ClientOptions { observer: Some(timings.clone()), ..ClientOptions::new(endpoints, token) };

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("sdk").enable_all().build()?;
    for (client_count, rate, group_size) in CASES {
        let connections = (0..client_count).map(|_| Client::connect(options.clone()));
        run_case(&runtime.block_on(futures::future::try_join_all(connections))?, rate, group_size, &timings);
    }
    Ok(())
}
