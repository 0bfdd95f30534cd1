//! A ledger and five executors on loopback. Each machine is a directory with the layout of the deployment guide.

use std::fmt::Write;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use quorate::reports::{ClusterGroups, ClusterStatus};
use quorate_client::ClientOptions;
use quorate_client::proto::ExecutorStatus;
use quorate_cluster::ClusterPermit;
use quorate_cluster::emulator::PortAllocator;
use quorate_config::ExecutorFile;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorate");
pub const EXECUTOR_NAMES: [&str; 5] = ["us-1", "us-2", "eu-1", "eu-2", "ap-1"];
pub const ACCOUNT_COUNT: usize = 100;
/// A pin must outlast a stall of the host, and is stale after four slots.
const SLOT_MS: u64 = 800;
const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timeout after {TIMEOUT:?}: expected that {description}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// A child process that is killed on drop.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub struct Deployment {
    executors: [Option<Process>; 5],
    ledger: Option<Process>,
    pub directory: TempDir,
    /// The binary that an executor's next start runs.
    pub installed_binary: PathBuf,
    pub executor_options: String,
    pub operator_binary: PathBuf,
    /// Keeps other tests off the ports while an executor restarts.
    ports: PortAllocator,
    _permit: ClusterPermit,
}

/// Copies like `rsync --archive --delete`: each file is replaced by a rename.
pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &destination.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), destination.join(".partial")).unwrap();
            fs::rename(destination.join(".partial"), destination.join(entry.file_name())).unwrap();
        }
    }
    for entry in fs::read_dir(destination).unwrap().map(Result::unwrap) {
        if !source.join(entry.file_name()).exists() {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

impl Deployment {
    pub async fn start() -> Self {
        Self::start_with(None).await
    }

    /// `last_address` moves the last executor from 127.0.0.1. With another IP address, its API has no TLS.
    pub async fn start_with(last_address: Option<&str>) -> Self {
        Self::start_release(BINARY.as_ref(), last_address).await
    }

    /// Runs `quorate init`, the ledger and the executors with `binary`.
    pub async fn start_release(binary: &Path, last_address: Option<&str>) -> Self {
        let mut deployment = Self::create_release(binary, last_address).await;
        for (index, name) in EXECUTOR_NAMES.into_iter().enumerate() {
            deployment.copy_configuration(index);
            let formatted_directory = deployment.get_path(&format!("cluster/data/{name}"));
            fs::rename(formatted_directory, deployment.get_data_directory(index)).unwrap();
            deployment.start_executor(index);
        }
        deployment.wait_until_healthy().await;
        deployment
    }

    /// Runs `quorate init` and starts the ledger.
    pub async fn create(last_address: Option<&str>) -> Self {
        Self::create_release(BINARY.as_ref(), last_address).await
    }

    async fn create_release(binary: &Path, last_address: Option<&str>) -> Self {
        let (_permit, directory) = (ClusterPermit::acquire().await, tempfile::tempdir().unwrap());
        let (ports, executors) = (PortAllocator::new(directory.path()), Default::default());
        let (installed_binary, operator_binary) = (binary.into(), binary.into());
        let mut deployment = Self {
            executors,
            ledger: None,
            directory,
            installed_binary,
            executor_options: String::new(),
            operator_binary,
            ports,
            _permit,
        };
        let data_root = deployment.get_path("var");
        let mut take_port = || deployment.ports.allocate_address().unwrap().port();
        let [submission, feed] = [(); 2].map(|()| format!("127.0.0.1:{}", take_port()));

        let mut text = format!("data_root = {data_root:?}\n");
        writeln!(text, "ledger = {{ submission_address = {submission:?}, feed_address = {feed:?} }}").unwrap();
        text += "link = [{ regions = ['us', 'eu'], rtt_ms = 1 }, { regions = ['us', 'ap'], rtt_ms = 2 }]\n";
        writeln!(text, "settings = {{ shard_count = 1, slot_ms = {SLOT_MS} }}").unwrap();
        text += "regions.us.ledger_rtt_ms = 1\n";
        text += "regions.eu.ledger_rtt_ms = 1\nregions.ap.ledger_rtt_ms = 1\n";
        for name in EXECUTOR_NAMES {
            writeln!(text, "[[regions.{}.machines]]", &name[..2]).unwrap();
            match last_address.filter(|_| name == EXECUTOR_NAMES[4]) {
                Some(address) => writeln!(text, "address = {address:?}").unwrap(),
                // A DNS name turns TLS on, as an address other than loopback does.
                None => text += "address = '127.0.0.1'\napi_host = 'localhost'\n",
            }
            for key in ["api_port", "peer_port", "catch_up_port"] {
                writeln!(text, "{key} = {}", take_port()).unwrap();
            }
        }
        fs::write(deployment.get_path("cluster.toml"), text).unwrap();
        deployment.run_quorate("init --cluster-file cluster.toml --cluster-dir cluster");

        let arguments = format!(
            "ledger --data-dir ledger --submission-address {submission} --feed-address {feed} \
             --rpc-address 127.0.0.1:0 --account-count {ACCOUNT_COUNT} --body-limit-bytes 0 --verifier-count 1 \
             --slot-ms {SLOT_MS}"
        );
        deployment.ledger = Some(deployment.spawn_process(binary, "ledger", &arguments));
        fs::create_dir(deployment.get_path("var")).unwrap();
        deployment
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_path("var").join(EXECUTOR_NAMES[index])
    }

    fn create_command(&self, binary: &Path, arguments: &str) -> Command {
        let mut command = Command::new(binary);
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command.envs([
            ("QUORATE_CLUSTER_DIR", "cluster"),
            ("QUORATE_CLIENT_CONFIG", "cluster/clients/operator/client.toml"),
        ]);
        command
    }

    fn spawn_process(&self, binary: &Path, name: &str, arguments: &str) -> Process {
        let log = File::options().create(true).append(true).open(self.get_path(&format!("{name}.log"))).unwrap();
        Process(self.create_command(binary, arguments).stderr(log).spawn().unwrap())
    }

    /// Runs a command on the operator's machine, checks its exit code and returns its output.
    pub fn run_quorate_expecting(&self, expected_exit_code: i32, arguments: &str) -> String {
        let output = self.create_command(&self.operator_binary, arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_exit_code), "quorate {arguments}: {text}");
        text
    }

    pub fn run_quorate(&self, arguments: &str) -> String {
        self.run_quorate_expecting(0, arguments)
    }

    /// Kills a command once it has printed `expected_text`.
    pub fn interrupt_quorate(&self, arguments: &str, expected_text: &str) {
        let mut process =
            Process(self.create_command(BINARY.as_ref(), arguments).stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(process.0.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains(expected_text)), "quorate {arguments} has ended");
    }

    /// Repeats an idempotent command until it exits with 0, since its calls time out on a busy machine.
    pub async fn repeat_quorate(&self, arguments: &str) {
        let has_succeeded = async || self.create_command(BINARY.as_ref(), arguments).output().unwrap().status.success();
        wait_until(&format!("quorate {arguments} exits with 0"), has_succeeded).await;
    }

    pub fn copy_configuration(&self, index: usize) {
        let name = EXECUTOR_NAMES[index];
        copy_directory(&self.get_path("cluster/executors").join(name), &self.get_path("etc").join(name));
    }

    pub fn start_executor(&mut self, index: usize) {
        let name = EXECUTOR_NAMES[index];
        let arguments = format!("executor --config etc/{name}/executor.toml {}", self.executor_options);
        self.executors[index] = Some(self.spawn_process(&self.installed_binary, name, &arguments));
    }

    /// Stops the executor as systemd does.
    pub async fn stop_executor(&mut self, index: usize) {
        let mut process = self.executors[index].take().expect("the executor runs");
        // SAFETY: kill() takes no pointer, and the child has not been reaped, so the id is still its own.
        assert_eq!(unsafe { libc::kill(process.0.id() as i32, libc::SIGTERM) }, 0);
        wait_until("the executor exits after SIGTERM", async || process.0.try_wait().unwrap().is_some()).await;
        assert_eq!(process.0.wait().unwrap().code(), Some(0), "exit code of {}", EXECUTOR_NAMES[index]);
    }

    /// Waits until the executor exits with an error, and returns its log.
    pub async fn wait_for_failure(&mut self, index: usize) -> String {
        let mut process = self.executors[index].take().expect("the executor runs");
        wait_until("the executor exits", async || process.0.try_wait().unwrap().is_some()).await;
        assert_eq!(process.0.wait().unwrap().code(), Some(1), "exit code of {}", EXECUTOR_NAMES[index]);
        self.read_log(index)
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_path(&format!("{}.log", EXECUTOR_NAMES[index]))).unwrap()
    }

    /// Returns the `executor.toml` on the executor's machine.
    pub fn load_file(&self, index: usize) -> ExecutorFile {
        ExecutorFile::load(&self.get_path(&format!("etc/{}/executor.toml", EXECUTOR_NAMES[index]))).unwrap()
    }

    pub fn allocate_port(&mut self) -> u16 {
        self.ports.allocate_address().unwrap().port()
    }

    pub fn kill_executor(&mut self, index: usize) {
        self.executors[index] = None;
    }

    /// The rolling restart: for each running executor, copy its configuration, restart it, and wait.
    pub async fn restart_executors(&mut self, indexes: Range<usize>) {
        for index in indexes {
            if self.executors[index].is_some() {
                self.copy_configuration(index);
                self.stop_executor(index).await;
                self.start_executor(index);
                self.wait_until_healthy().await;
            }
        }
    }

    pub fn load_client_options(&self, token_name: &str) -> ClientOptions {
        ClientOptions::load(&self.get_path(&format!("cluster/clients/{token_name}/client.toml"))).unwrap()
    }

    /// Returns the status of each executor that answers.
    pub async fn collect_statuses(&self) -> Vec<ExecutorStatus> {
        let cluster = ClusterGroups::discover(&self.load_client_options("operator")).await.unwrap();
        ClusterStatus::collect(&cluster).await.executors
    }

    /// Waits until every running executor is ready and counts every other one as healthy.
    pub async fn wait_until_healthy(&self) {
        let running_count = self.executors.iter().flatten().count();
        let count_active = |status: &ExecutorStatus| status.peers.iter().filter(|peer| peer.health == "active").count();
        let is_healthy =
            |status: &&ExecutorStatus| status.state == "active" && count_active(status) == running_count - 1;
        let description = format!("{running_count} executors are ready and active");
        wait_until(&description, async || {
            self.collect_statuses().await.iter().filter(is_healthy).count() == running_count
        })
        .await;
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for name in EXECUTOR_NAMES.into_iter().chain(["ledger"]) {
                let log = fs::read_to_string(self.get_path(&format!("{name}.log"))).unwrap_or_default();
                eprintln!("--- {name}.log\n{log}");
            }
        }
    }
}
