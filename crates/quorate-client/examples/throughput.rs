//! Fires liquidations from one thread at a fixed rate, and prints the results, the latency and the CPU time.
//!
//! `cargo run --release -p quorate-client --example throughput -- CLIENT_TOML RATE DURATION_S [CLIENT_COUNT]`

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_client::{
    Action, Client, ClientError, ClientOptions, FinalAnswer, FireOptions, Intent, IntentStatus, Observer,
};

const UNHEALTHY_POSITION: &str = "7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC";

/// Each intent's index, its result, and the time of that result.
#[derive(Default)]
struct Recorder(Mutex<Vec<(u64, &'static str, Instant)>>);

impl Observer for Recorder {
    fn on_finish(&self, index: u64, result: &Result<FinalAnswer, ClientError>) {
        let label = result.as_ref().map_or("error", |answer| IntentStatus::NAMES[answer.status.to_index()]);
        self.0.lock().push((index, label, Instant::now()));
    }
}

fn read_cpu_time() -> Result<Duration, Box<dyn Error>> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [path, rate, duration_s, rest @ ..] = &arguments[..] else {
        return Err("usage: CLIENT_TOML RATE DURATION_S [CLIENT_COUNT]".into());
    };
    let (rate, duration_s): (f64, f64) = (rate.parse()?, duration_s.parse()?);
    let recorder = Arc::new(Recorder::default());
    let options = ClientOptions { observer: Some(recorder.clone()), ..ClientOptions::load(path.as_ref())? };
    let connects = (0..rest.first().map_or(Ok(1), |count| count.parse())?).map(|_| Client::connect(options.clone()));
    let clients = futures::future::try_join_all(connects).await?;
    tokio::time::sleep(Duration::from_secs(1)).await;

    let action = Action::Liquidation { version: 1, position: UNHEALTHY_POSITION.parse()? };
    let (run_id, intent_count) = (rand::random::<u32>(), (rate * duration_s) as usize);
    let (started_at, initial_cpu_time, mut fired_count) = (Instant::now(), read_cpu_time()?, 0);
    while recorder.0.lock().len() < intent_count {
        tokio::time::sleep(Duration::from_millis(1)).await;
        while fired_count < intent_count.min((started_at.elapsed().as_secs_f64() * rate) as usize) {
            let intent = Intent::new(format!("benchmark/{run_id}/{fired_count}"), action.clone());
            let options = FireOptions { context: fired_count as u64, first_endpoint: None };
            clients[fired_count % clients.len()].fire(&intent, options)?;
            fired_count += 1;
        }
    }
    let cpu_s = (read_cpu_time()? - initial_cpu_time).as_secs_f64();

    let (mut result_counts, mut latencies_ms) = (BTreeMap::<_, usize>::new(), Vec::new());
    for &(index, label, finished_at) in recorder.0.lock().iter() {
        *result_counts.entry(label).or_default() += 1;
        latencies_ms.push(((finished_at - started_at).as_secs_f64() - index as f64 / rate) * 1e3);
    }
    latencies_ms.sort_by(f64::total_cmp);
    println!("results {result_counts:?}");
    println!(
        "answer p50 {:.1} ms, p99 {:.1} ms",
        latencies_ms[intent_count / 2],
        latencies_ms[intent_count * 99 / 100]
    );
    println!(
        "CPU {:.0}% of a core, {:.1} us per intent",
        cpu_s / duration_s * 100.0,
        cpu_s / intent_count as f64 * 1e6
    );
    println!("{:?}", clients[0].get_statistics());
    Ok(())
}
