//! A local cluster on the `global` topology, and its clients.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use quorate_api::{Intent, format_intent_json, format_signature};
use quorate_client::{Client, ClientOptions};
use quorate_cluster::{
    CloneDescription, ClusterDescription, ClusterOptions, ClusterPermit, ExecutorDescription, Fault, FaultId,
    FaultKind, LocalCluster,
};
use quorate_config::{ClientConfig, ClusterDirectory, ClusterLayout, Topology};
use quorate_simulated_ledger::LedgerRecords;
use quorate_simulated_ledger::market::{ActionKind, Market};
use quorate_types::IntentKey;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const EXECUTOR_COUNT: usize = 5;
/// These tests check answers, not latency, and must pass on a host that stalls a process.
pub const WINDOW_MS: u32 = 10_000;
/// A call is repeated for about 10 s at most. Three calls of a test may need repeats, and a quarter of its calls in addition.
const MAX_REPEAT_COUNT: usize = 200;
const MAX_REPEATED_CALL_COUNT: usize = 3;
pub const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ACCOUNT_COUNT: u32 = 100;

pub struct TestCluster {
    pub cluster: LocalCluster,
    pub description: ClusterDescription,
    http_client: reqwest::Client,
    /// For each call of [`Self::submit`], how often it was repeated.
    repeat_counts: Mutex<Vec<usize>>,
    directory: TempDir,
    _permit: ClusterPermit,
}

pub fn create_intent(intent_id: &str, account_index: usize) -> Intent {
    let action = Market::new(1, ACCOUNT_COUNT as usize).generate_action(ActionKind::Liquidation, account_index, 0);
    Intent { window_ms: WINDOW_MS, ..Intent::new(intent_id, action) }
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl TestCluster {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let (permit, directory) =
            (ClusterPermit::acquire().await, tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let mut options = ClusterOptions::new(directory.path(), Topology::find_built_in("global").unwrap());
        (options.program, options.account_count) = (Some(env!("CARGO_BIN_EXE_quorate").into()), ACCOUNT_COUNT);
        options.settings.shard_count = Some(1);
        configure(&mut options);
        let cluster = LocalCluster::start(options).unwrap();
        cluster.wait_until_ready(TIMEOUT).unwrap();
        cluster.publish_description().unwrap();
        let http_client = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).build().unwrap();
        Self {
            description: cluster.get_description(),
            cluster,
            http_client,
            repeat_counts: Mutex::default(),
            directory,
            _permit: permit,
        }
    }

    pub fn apply_fault(&self, kind: FaultKind, target: &str) -> FaultId {
        self.cluster.apply_fault(&Fault { kind, targets: vec![target.to_owned()] }).unwrap()
    }

    /// Copies the data directory of `target` now, and returns the fault that restores the copy. It needs `load_shim`.
    pub fn take_snapshot(&self, target: &str) -> Fault {
        let fault =
            Fault::new(FaultKind::Rollback { snapshot_at_s: self.cluster.get_timeline().len() as f64 }, &[target]);
        self.cluster.take_snapshot(&fault).unwrap();
        fault
    }

    /// Starts a clone of the executor, which only `peers` reach. Returns its index for the HTTP calls.
    pub fn start_clone(&mut self, executor: usize, peers: &[&str]) -> usize {
        let peers = peers.iter().map(ToString::to_string).collect();
        self.apply_fault(FaultKind::Clone { peers }, &self.description.executors[executor].name);
        let original = self.cluster.get_description().executors.swap_remove(executor);
        let CloneDescription { pid, http_url, data_dir, log, .. } = original.clone.clone().unwrap();
        self.description.executors.push(ExecutorDescription {
            pid,
            grpc_url: http_url.clone(),
            http_url,
            data_dir,
            log,
            ..original
        });
        self.description.executors.len() - 1
    }

    pub async fn connect(&self, region_index: usize) -> Client {
        let options = ClientOptions::from_config(&self.cluster.get_client_config(region_index).unwrap()).unwrap();
        Client::connect(ClientOptions { timeout: TIMEOUT, ..options }).await.unwrap()
    }

    async fn send_request(&self, request: reqwest::RequestBuilder) -> (u16, Value) {
        let response = request.bearer_auth(&self.description.api_token).send().await.unwrap();
        (response.status().as_u16(), response.json().await.unwrap())
    }

    pub async fn get(&self, executor: usize, target: &str) -> (u16, Value) {
        self.send_request(self.http_client.get(format!("{}{target}", self.description.executors[executor].http_url)))
            .await
    }

    pub async fn post(&self, executor: usize, target: &str) -> (u16, Value) {
        self.send_request(self.http_client.post(format!("{}{target}", self.description.executors[executor].http_url)))
            .await
    }

    pub async fn post_json(&self, executor: usize, target: &str, body: &Value) -> (u16, Value) {
        let url = format!("{}{target}", self.description.executors[executor].http_url);
        self.send_request(self.http_client.post(url).json(body)).await
    }

    pub async fn get_text(&self, executor: usize, target: &str) -> (u16, String) {
        let url = format!("{}{target}", self.description.executors[executor].http_url);
        let response = self.http_client.get(url).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    /// Waits until the executor has started and completed its recovery, whatever the health of the cluster.
    pub async fn wait_until_active(&self, executor: usize) {
        let address = self.description.executors[executor].http_url.replace("http://", "");
        wait_until(async || tokio::net::TcpStream::connect(&address).await.is_ok()).await;
        wait_until(async || self.get(executor, "/v1/status").await.1["is_ready"] == true).await;
    }

    pub fn get_config_path(&self, executor_name: &str) -> PathBuf {
        ClusterLayout::new(self.directory.path()).unwrap().get_executor_config_path(executor_name)
    }

    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.directory.path().join("cluster.toml")
    }

    /// Edits `cluster.toml`, and puts it in force.
    pub fn apply_edit(&self, edit: impl FnOnce(String) -> String) {
        let path = self.get_cluster_file_path();
        std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
        let (exit_code, text) = self.run_command(&["apply", "--allow-increase", "--timeout-s=60"]);
        assert_eq!(exit_code, 0, "{text}");
    }

    pub fn open_directory(&self) -> ClusterDirectory {
        ClusterDirectory::open(self.directory.path()).unwrap()
    }

    /// Gives the token a new secret, which the HTTP calls use from then on.
    pub async fn rotate_token(&mut self, token_name: &str) {
        let path = self.open_directory().rotate_token(token_name).unwrap();
        self.description.api_token = ClientConfig::load(&path).unwrap().load_token().unwrap().expose_secret().into();
        for executor in 0..EXECUTOR_COUNT {
            wait_until(async || self.get(executor, "/v1/status").await.0 == 200).await;
        }
    }

    /// Returns the whole response, with its result or its error.
    pub async fn request_ledger(&self, method: &str, parameters: Value) -> Value {
        let request = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters});
        self.send_request(self.http_client.post(&self.description.ledger.rpc_url).json(&request)).await.1
    }

    pub async fn call_ledger(&self, method: &str, parameters: Value) -> Value {
        let response = self.request_ledger(method, parameters).await;
        assert_eq!(response["error"], Value::Null, "{method}");
        response["result"].clone()
    }

    pub async fn post_intent(&self, executor: usize, intent: &Intent, wait_ms: u32) -> (u16, Value) {
        let url = format!("{}/v1/intents?wait_ms={wait_ms}", self.description.executors[executor].http_url);
        self.send_request(self.http_client.post(url).json(&format_intent_json(intent))).await
    }

    /// Returns the body of a final answer. After a stall of its peers or the ledger, an executor gives `no_quorum` or
    /// `stale_feed` without starting the intent, which is then sent again, as the SDKs do.
    pub async fn submit(&self, executor: usize, intent: &Intent) -> Value {
        let mut repeat_count = 0;
        loop {
            let (status, body) = self.post_intent(executor, intent, 30_000).await;
            if !matches!(body["error"]["code"].as_str(), Some("no_quorum" | "stale_feed"))
                || repeat_count == MAX_REPEAT_COUNT
            {
                assert_eq!(status, 200, "repeat_count={repeat_count}: {body}");
                self.record_repeats(repeat_count);
                return body;
            }
            repeat_count += 1;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn record_repeats(&self, repeat_count: usize) {
        let mut repeat_counts = self.repeat_counts.lock().unwrap();
        repeat_counts.push(repeat_count);
        let repeated_call_count = repeat_counts.iter().filter(|&&count| count > 0).count();
        assert!(
            repeated_call_count <= MAX_REPEATED_CALL_COUNT + repeat_counts.len() / 4,
            "repeat_counts={repeat_counts:?}"
        );
    }

    /// Returns the distinct signatures that have arrived at the ledger for `intent_id`, accepted or not.
    pub fn list_sent_signatures(&self, intent_id: &str) -> Vec<String> {
        let key = Some(IntentKey::from_intent_id(intent_id));
        let arrivals = LedgerRecords::open(&self.cluster.get_ledger_directory()).unwrap().read_arrivals().unwrap();
        let arrivals = arrivals.map(Result::unwrap).filter(|arrival| arrival.intent_key == key);
        let mut signatures: Vec<_> = arrivals.map(|arrival| format_signature(&arrival.signature)).collect();
        signatures.sort();
        signatures.dedup();
        signatures
    }

    /// Runs `quorate ARGUMENTS --data-dir DIR`. Returns the exit code, and standard output followed by standard error.
    pub fn run_command(&self, arguments: &[&str]) -> (i32, String) {
        self.run_command_into(arguments, Stdio::piped())
    }

    pub fn spawn_command(&self, arguments: &[&str], stdout: impl Into<Stdio>) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
        command.args(arguments).arg("--data-dir").arg(self.directory.path());
        command.stdin(Stdio::null()).stdout(stdout).stderr(Stdio::piped()).spawn().unwrap()
    }

    pub fn run_command_into(&self, arguments: &[&str], stdout: impl Into<Stdio>) -> (i32, String) {
        let output = self.spawn_command(arguments, stdout).wait_with_output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    pub fn run_json_command(&self, arguments: &[&str]) -> (i32, Value) {
        let (exit_code, text) = self.run_command(&[arguments, &["--json"]].concat());
        (exit_code, serde_json::from_str(&text).unwrap_or_else(|_| panic!("{arguments:?} printed {text}")))
    }
}
