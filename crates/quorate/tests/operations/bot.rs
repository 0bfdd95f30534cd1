//! A bot that fires at a constant rate, and the check of its answers against the ledger's records.

use std::collections::HashMap;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use quorate_client::{Client, ClientError, ClientOptions, FinalAnswer, Intent, IntentStatus};
use quorate_simulated_ledger::market::{ActionKind, Market};
use quorate_simulated_ledger::{Arrival, LedgerRecords};
use quorate_types::IntentKey;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, JoinSet};

use crate::deployment::{ACCOUNT_COUNT, Deployment, EXECUTOR_NAMES};

/// Two slow cores run all seven processes, and the host can stall any of them. So the defaults are a low rate and a window of
/// under four slots. A procedure that waits for an epoch record or a start still exceeds it.
const DEFAULT_RATE_PER_S: u32 = 100;
const DEFAULT_WINDOW_MS: u32 = 3_000;
/// A bot's history starts with this many calls that had ended when [`Bot::start`] returned.
pub const INITIAL_CALL_COUNT: usize = 50;
/// It ends with at least this many calls that were triggered after [`Bot::stop`] was called.
const FINAL_CALL_COUNT: usize = 50;
const READ_WAIT: Duration = Duration::from_secs(10);
const READ_CONCURRENCY: usize = 64;

fn read_setting(variable_name: &str, default: u32) -> u32 {
    std::env::var(variable_name).map_or(default, |text| text.parse().expect(variable_name))
}

pub fn create_intent(intent_id: &str, account_index: usize) -> Intent {
    let action = Market::new(1, 1).generate_action(ActionKind::Liquidation, account_index % ACCOUNT_COUNT, 0);
    Intent {
        triggered_at_ms: Some(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64),
        window_ms: read_setting("QUORATE_TEST_WINDOW_MS", DEFAULT_WINDOW_MS),
        ..Intent::new(intent_id, action)
    }
}

pub type Call = (Intent, Result<FinalAnswer, ClientError>);

pub struct Bot {
    pub client: Client,
    stop_sender: oneshot::Sender<()>,
    task: JoinHandle<()>,
    history: Vec<Call>,
    result_receiver: mpsc::UnboundedReceiver<Call>,
}

impl Bot {
    /// Fires the ids `NAME/0`, `NAME/1`, …
    pub async fn start(name: &'static str, options: ClientOptions) -> Self {
        Self::start_redundant(name, [options]).await
    }

    /// Fires each id through one client for each of `options`. The history has every call.
    pub async fn start_redundant(name: &'static str, options: impl IntoIterator<Item = ClientOptions>) -> Self {
        let clients = futures::future::try_join_all(options.into_iter().map(Client::connect)).await.unwrap();
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let (result_sender, mut result_receiver) = mpsc::unbounded_channel();
        let own_client = clients[0].clone();
        let task = tokio::spawn(async move {
            let period = Duration::from_secs(1) / read_setting("QUORATE_TEST_RATE", DEFAULT_RATE_PER_S);
            let (mut interval, mut calls) = (tokio::time::interval(period), JoinSet::new());
            let mut end_count = usize::MAX;
            while calls.len() < end_count {
                if end_count == usize::MAX && stop_receiver.try_recv() != Err(oneshot::error::TryRecvError::Empty) {
                    end_count = calls.len() + FINAL_CALL_COUNT;
                }
                interval.tick().await;
                let intent = create_intent(&format!("{name}/{}", calls.len()), calls.len());
                let answers = futures::future::join_all(clients.iter().map(|client| client.submit(&intent)));
                let result_sender = result_sender.clone();
                calls.spawn(async move {
                    answers.await.into_iter().for_each(|answer| result_sender.send((intent.clone(), answer)).unwrap());
                });
            }
            calls.join_all().await;
        });
        let mut history = Vec::new();
        while history.len() < INITIAL_CALL_COUNT {
            history.push(result_receiver.recv().await.unwrap());
        }
        Self { client: own_client, stop_sender, task, history, result_receiver }
    }

    pub async fn stop(mut self) -> Vec<Call> {
        self.stop_sender.send(()).unwrap();
        self.task.await.unwrap();
        self.result_receiver.recv_many(&mut self.history, usize::MAX).await;
        self.history
    }
}

/// Returns the arrivals of each intent key, the first one first.
pub fn read_arrivals(deployment: &Deployment) -> HashMap<IntentKey, Vec<Arrival>> {
    let mut arrivals_by_key: HashMap<_, Vec<_>> = HashMap::new();
    for arrival in LedgerRecords::open(&deployment.get_path("ledger")).unwrap().read_arrivals().unwrap() {
        let arrival = arrival.unwrap();
        // An epoch record has no intent key.
        if let Some(intent_key) = arrival.intent_key {
            arrivals_by_key.entry(intent_key).or_default().push(arrival);
        }
    }
    arrivals_by_key
}

/// Checks that every intent reached the ledger inside its window and in one version, that the bot got its signature,
/// that every executor returns the same signature, and that none raised an alarm.
pub async fn assert_zero_misses(deployment: &Deployment, history: &[Call]) {
    let arrivals_by_key = read_arrivals(deployment);
    let reader = Client::connect(deployment.load_client_options("operator")).await.unwrap();
    let (mut expected_reads, mut max_latency_ms) = (Vec::new(), 0);
    for (Intent { intent_id, triggered_at_ms, window_ms, .. }, answer) in history {
        let Ok(FinalAnswer { status: IntentStatus::Submitted { signature, .. }, .. }) = answer else {
            panic!("{intent_id}, triggered at {triggered_at_ms:?}: expected submitted, actual {answer:?}");
        };
        let arrivals = &arrivals_by_key[&IntentKey::from_intent_id(intent_id)];
        assert!(arrivals.iter().all(|arrival| arrival.signature == *signature), "{intent_id}: {arrivals:?}");
        let latency_ms = arrivals[0].arrived_at_ns / 1_000_000 - triggered_at_ms.unwrap();
        assert!(latency_ms <= u64::from(*window_ms), "{intent_id}: latency_ms={latency_ms}");
        max_latency_ms = max_latency_ms.max(latency_ms);
        expected_reads.extend((0..EXECUTOR_NAMES.len()).map(|index| (index, intent_id, signature)));
    }
    let check_read = async |(index, intent_id, expected): (usize, &String, &_)| {
        let status = reader.get_intent_at(index, intent_id, READ_WAIT).await.map(|answer| answer.status);
        let is_expected = matches!(&status, Ok(IntentStatus::Submitted { signature, .. }) if signature == expected);
        assert!(is_expected, "{intent_id} at {}: {status:?}", EXECUTOR_NAMES[index]);
    };
    futures::stream::iter(expected_reads).for_each_concurrent(READ_CONCURRENCY, check_read).await;
    for status in deployment.collect_statuses().await {
        assert_eq!((status.alarm_count, status.outvoted_count), (0, 0), "alarms and outvoted of {}", status.name);
    }
    println!("{} intents, zero misses, at most {max_latency_ms} ms from trigger to ledger", history.len());
}
