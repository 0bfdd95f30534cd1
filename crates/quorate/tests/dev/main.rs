//! Drives `quorate dev`, `fault` and `heal` as a user does.

mod groups;
mod migration;

use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use quorate_cluster::ClusterDescription;
use quorate_storage::format::{RecordEncoder, SEGMENT_HEADER_BYTES, VerifiedRecord};
use rustix::process::{Resource, Rlimit, setrlimit};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_quorate");
const TIMEOUT: Duration = Duration::from_secs(90);
/// The shortest delays keep the tests quick on a small machine.
const TOPOLOGY: &str = "
name = 'pair'
local_rtt_ms = 0.5
regions = { east = { executor_count = 2, ledger_rtt_ms = 2 }, west = { executor_count = 1, ledger_rtt_ms = 2 } }
link = [{ regions = ['east', 'west'], rtt_ms = 10 }]
";

fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn send_signal(pid: u32, signal: i32) {
    // SAFETY: the call takes no pointers.
    assert_eq!(unsafe { libc::kill(pid as i32, signal) }, 0, "pid={pid}");
}

/// Returns the state letter of the first live thread, or `None` if the process has exited. A thread that waits for the disk
/// outlives the main one, and keeps the process's locks.
fn get_process_state(pid: u32) -> Option<char> {
    std::fs::read_dir(format!("/proc/{pid}/task")).ok()?.find_map(|task| {
        let text = std::fs::read_to_string(task.ok()?.path().join("stat")).ok()?;
        text.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
    })
}

fn list_pids(description: &ClusterDescription) -> Vec<u32> {
    description
        .executors
        .iter()
        .map(|executor| executor.pid)
        .chain([description.ledger.pid, description.emulator_pid])
        .collect()
}

fn create_directory() -> tempfile::TempDir {
    let directory = tempfile::Builder::new().prefix("dev cluster ").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::fs::write(directory.path().join("pair.toml"), TOPOLOGY).unwrap();
    directory
}

fn create_command(data_dir: &Path, arguments: &str) -> Command {
    let (mut command, mut words) = (Command::new(PROGRAM), arguments.split(' '));
    command.current_dir(data_dir.parent().unwrap()).args(words.next()).arg("--data-dir").arg(data_dir).args(words);
    command
}

fn assert_failure(output: Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected), "expected={expected}, message={message}");
}

fn send_http_request(url: &str, token: &str, method_and_path: &str, body: &str) -> Option<(u16, Value)> {
    let mut stream = TcpStream::connect(url.strip_prefix("http://")?).ok()?;
    let length = body.len();
    let request = format!(
        "{method_and_path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n\
         Content-Length: {length}\r\n\r\n{body}"
    );
    let mut response = String::new();
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut response)).ok()?;
    let body = serde_json::from_str(response.split_once("\r\n\r\n")?.1).unwrap_or_default();
    Some((response.split(' ').nth(1)?.parse().ok()?, body))
}

struct DevCluster {
    supervisor: Child,
    data_dir: PathBuf,
}

impl DevCluster {
    fn start(directory: &Path, arguments: &str) -> Self {
        Self::start_command(directory, create_command(&directory.join("cluster"), arguments))
    }

    fn start_command(directory: &Path, mut command: Command) -> Self {
        let data_dir = directory.join("cluster");
        let mut supervisor = command.stdout(Stdio::null()).spawn().unwrap();
        wait_until("the cluster serves", || {
            assert_eq!(supervisor.try_wait().unwrap(), None);
            // A supervisor that was killed has left its file behind.
            ClusterDescription::load(&data_dir).ok().and_then(|description| get_process_state(description.ledger.pid))
        });
        Self { supervisor, data_dir }
    }

    fn create(directory: &Path) -> Self {
        Self::start(directory, "dev --topology pair.toml --account-count 100 --slot-ms 200")
    }

    fn get_description(&self) -> ClusterDescription {
        ClusterDescription::load(&self.data_dir).unwrap()
    }

    fn get_pid(&self, index: usize) -> u32 {
        self.get_description().executors[index].pid
    }

    /// Returns the standard output.
    fn run_command(&self, arguments: &str) -> String {
        let output = create_command(&self.data_dir, arguments).output().unwrap();
        assert!(output.status.success(), "arguments={arguments}, output={output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Returns the status code and the JSON body, or `None` if the executor does not answer. It repeats a request that gets
    /// `stale_feed`, as after a stall of the host.
    fn send_request(&self, index: usize, method_and_path: &str, body: &str) -> Option<(u16, Value)> {
        let description = self.get_description();
        wait_until("the executor has a fresh feed", || {
            match send_http_request(
                &description.executors[index].http_url,
                &description.api_token,
                method_and_path,
                body,
            ) {
                Some((_, body)) if body["error"]["code"] == "stale_feed" => None,
                response => Some(response),
            }
        })
    }

    fn wait_until_ready(&self) {
        for index in 0..self.get_description().executors.len() {
            wait_until("the executor is ready", || {
                self.send_request(index, "GET /readyz", "").filter(|reply| reply.0 == 200)
            });
        }
    }

    /// Fires a System Program transfer of 1,000 lamports from the fee payer.
    fn fire_transfer(&self, index: usize, intent_id: &str, window_ms: u32, wait_ms: u64) -> (u16, Value) {
        let accounts = json!([
            {"pubkey": self.get_description().fee_payer, "is_signer": true, "is_writable": true},
            {"pubkey": "4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi", "is_signer": false, "is_writable": true},
        ]);
        let transfer = json!({"program_id": "1".repeat(32), "accounts": accounts, "data": "AgAAAOgDAAAAAAAA"});
        let action = json!({"kind": "instructions", "instructions": [transfer]});
        let body = json!({"intent_id": intent_id, "window_ms": window_ms, "action": action});
        self.send_request(index, &format!("POST /v1/intents?wait_ms={wait_ms}"), &body.to_string()).unwrap()
    }

    /// Returns the signature.
    fn land_transfer(&self, index: usize, intent_id: &str) -> Value {
        let answer = repeat_after_stall(|| self.fire_transfer(index, intent_id, 10_000, 20_000).1);
        assert_eq!(answer["status"], "submitted", "intent_id={intent_id}, answer={answer}");
        answer["signature"].clone()
    }

    fn read_signature(&self, index: usize, intent_id: &str) -> Value {
        self.send_request(index, &format!("GET /v1/intents/{intent_id}?wait_ms=20000"), "").unwrap().1["signature"]
            .clone()
    }
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        self.supervisor.kill().and_then(|()| self.supervisor.wait()).unwrap();
        // The next start would take this cluster's file for its own while the ledger is alive, and needs the executors' locks.
        if let Ok(description) = ClusterDescription::load(&self.data_dir) {
            for pid in list_pids(&description) {
                wait_until("the processes exit", || get_process_state(pid).is_none().then_some(()));
            }
        }
    }
}

/// Returns the first answer without an error that a stall of the host causes, and that leaves the id unused. It tries for
/// about 10 s.
fn repeat_after_stall(send_request: impl Fn() -> Value) -> Value {
    const MAX_REPEAT_COUNT: usize = 100;
    for _ in 0..MAX_REPEAT_COUNT {
        let answer = send_request();
        if !matches!(answer["error"]["code"].as_str(), Some("no_quorum" | "stale_feed")) {
            return answer;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    send_request()
}

#[test]
fn cluster_resumes_with_its_data_and_leaves_no_process_behind() {
    let directory = create_directory();
    let mut cluster = DevCluster::create(directory.path());
    let (first, signature) = (cluster.get_description(), cluster.land_transfer(0, "before"));
    assert_failure(create_command(&cluster.data_dir, "dev").output().unwrap(), "another cluster is running");
    send_signal(cluster.supervisor.id(), libc::SIGINT);
    assert!(cluster.supervisor.wait().unwrap().success());
    assert!(list_pids(&first).into_iter().all(|pid| get_process_state(pid).is_none()));
    assert_failure(create_command(&cluster.data_dir, "heal").output().unwrap(), "no cluster serves");
    assert_failure(create_command(&cluster.data_dir, "dev --topology global").output().unwrap(), "topology=global");

    // Another program holds one of its ports now.
    let _occupied = std::net::TcpListener::bind(first.executors[0].http_url.strip_prefix("http://").unwrap());
    let cluster = DevCluster::start(directory.path(), "dev");
    let second = cluster.get_description();
    assert_eq!((&second.api_token, &second.fee_payer), (&first.api_token, &first.fee_payer));
    assert_eq!(cluster.read_signature(2, "before"), signature);
    cluster.land_transfer(1, "after");

    cluster.run_command("fault pause east-1");
    drop(cluster);
    for pid in list_pids(&second) {
        wait_until("the process has died with its supervisor", || get_process_state(pid).is_none().then_some(()));
    }
}

#[test]
fn heal_restarts_an_executor_after_each_fault_of_its_process_or_disk() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    for kind in ["kill", "power_loss", "rollback", "disk_full"] {
        let (pid, signature) = (cluster.get_pid(0), cluster.land_transfer(0, kind));
        cluster.run_command(&format!("fault {kind} east-1"));
        cluster.land_transfer(1, &format!("during-{kind}"));
        wait_until("the executor is down", || (!cluster.get_description().executors[0].is_running).then_some(()));
        assert_eq!(get_process_state(pid), None, "kind={kind}");
        cluster.run_command("heal east-1");
        assert_ne!(cluster.get_pid(0), pid, "kind={kind}");
        cluster.wait_until_ready();
        assert_eq!(cluster.read_signature(0, kind), signature, "kind={kind}");
    }

    let signature = cluster.land_transfer(2, "wipe");
    let data_dir = cluster.get_description().executors[2].data_dir.clone();
    cluster.run_command("fault wipe west");
    assert_eq!(data_dir.read_dir().unwrap().count(), 0);
    std::fs::remove_dir(&data_dir).unwrap();
    cluster.run_command("heal");
    cluster.wait_until_ready();
    assert_eq!(cluster.read_signature(2, "wipe"), signature);
}

#[test]
fn outcome_store_of_another_history_beside_the_log_is_refilled() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    let signature = cluster.land_transfer(2, "landed");
    let executor = &cluster.get_description().executors[2];
    let segment_path = executor.data_dir.join("outcomes/0000000000.segment");
    wait_until("a checkpoint follows the outcome's sync", || {
        let record = std::fs::read(&segment_path).ok()?.get(SEGMENT_HEADER_BYTES..)?.get(..16)?.to_vec();
        let hash = quorate_storage::compute_index_hash(quorate_types::IntentKey(record.try_into().ok()?));
        let log = std::fs::read(executor.data_dir.join("log/000000000001.segment")).ok()?;
        let mut encoded_hash = Vec::new();
        quorate_wire::encode_value(&hash, &mut encoded_hash);
        log.windows(encoded_hash.len()).any(|bytes| bytes == encoded_hash).then_some(())
    });
    cluster.run_command("fault kill west");
    let mut bytes = std::fs::read(&segment_path).unwrap();
    let record = VerifiedRecord::decode(&bytes[SEGMENT_HEADER_BYTES..], 0).unwrap();
    let mut outcome = record.to_outcome(&bytes, 0).unwrap();
    let mut encoder = RecordEncoder { data_offset: record.data_range.start as u64, ..RecordEncoder::default() };
    outcome.key.0[0] ^= 1;
    encoder.add_outcome(0, &outcome);
    bytes[SEGMENT_HEADER_BYTES..][..encoder.records.len()].copy_from_slice(&encoder.records);
    std::fs::write(&segment_path, bytes).unwrap();
    cluster.run_command("heal");
    cluster.wait_until_ready();
    assert!(std::fs::read_to_string(&executor.log).unwrap().contains("from different histories"));
    assert_eq!(cluster.read_signature(2, "landed"), signature);
}

#[test]
fn executor_that_is_killed_from_outside_stays_down_until_heal_starts_the_new_binary() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    let pid = cluster.get_pid(1);
    send_signal(pid, libc::SIGKILL);
    cluster.land_transfer(0, "without east-2");
    cluster.run_command("heal east-1");
    wait_until("the exit is published", || (!cluster.get_description().executors[1].is_running).then_some(()));
    assert_eq!(cluster.get_pid(1), pid);

    let (wrapper, marker) = (directory.path().join("wrapper"), directory.path().join("marker"));
    std::fs::write(&wrapper, format!("#!/bin/sh\n: > '{}'\nexec '{PROGRAM}' \"$@\"\n", marker.display())).unwrap();
    std::fs::set_permissions(&wrapper, std::fs::Permissions::from_mode(0o755)).unwrap();
    cluster.run_command("heal east-2 --executor-binary wrapper");
    cluster.wait_until_ready();
    assert!(marker.exists());

    // The executor may still be exiting when the command arrives.
    let pid = cluster.get_pid(1);
    send_signal(pid, libc::SIGKILL);
    cluster.run_command("heal");
    assert_ne!(cluster.get_pid(1), pid);
}

#[test]
fn network_faults_and_pauses_last_until_heal_and_bad_faults_are_refused() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    for (arguments, expected) in [
        ("fault kill north", "targets=\"north\""),
        ("fault kill", "targets=[]"),
        ("fault feed_lag east", "`delay_ms`"),
        ("fault pause east --delay-ms 5", "delay_ms=5"),
        ("fault packet_loss east --loss-percent 200", "loss_percent=200"),
        ("heal north", "targets=\"north\""),
    ] {
        assert_failure(create_command(&cluster.data_dir, arguments).output().unwrap(), expected);
    }

    assert!(cluster.run_command("fault pause west-1").starts_with("Applied pause west-1."));
    cluster.run_command("fault clock_skew west-1 --offset-ms -200");
    assert_eq!(get_process_state(cluster.get_pid(2)), Some('T'));
    assert!(cluster.run_command("heal west").starts_with("Healed west."));
    assert_ne!(get_process_state(cluster.get_pid(2)), Some('T'));

    cluster.run_command("fault partition west");
    let (status_code, answer) = cluster.fire_transfer(2, "in the minority", 1_000, 1_500);
    assert!(matches!(status_code, 202 | 503), "status_code={status_code}, answer={answer}");
    cluster.land_transfer(0, "in the majority");
    cluster.run_command("heal");
    cluster.wait_until_ready();

    cluster.run_command("fault ledger_delay --delay-ms 400");
    let start = Instant::now();
    cluster.land_transfer(0, "held");
    assert!(start.elapsed() >= Duration::from_millis(400));
}

#[test]
fn submit_waits_for_a_starting_cluster_and_reports_a_conflict() {
    let directory = create_directory();
    let create_submit_command = |arguments: &str| {
        create_command(&directory.path().join("cluster"), &format!("submit first --window-ms 3000 {arguments}"))
    };
    let output = create_submit_command("--example liquidation --timeout-ms 1").output().unwrap();
    assert_failure(output, "no cluster serves in data_dir=");
    let mut early = create_submit_command("--example liquidation --timeout-ms 90000").spawn().unwrap();
    let _cluster = DevCluster::create(directory.path());
    assert_eq!(early.wait().unwrap().code(), Some(0));
    assert_eq!(create_submit_command("--example liquidation").status().unwrap().code(), Some(0));
    assert_eq!(create_submit_command("--example rebalance").status().unwrap().code(), Some(5));
}

/// Starts `dev` on a stopped cluster, and expects it to fail with `expected` in the executor's log that it quotes.
fn assert_ledger_is_rejected(data_dir: &Path, expected: &str) {
    let output = create_command(data_dir, "dev --account-count 100").output().unwrap();
    assert_failure(output.clone(), "cannot use the simulated ledger (submission_address=");
    assert_failure(output, expected);
}

#[test]
fn executors_reject_a_replaced_ledger_and_resume_with_their_own() {
    let directory = create_directory();
    let mut cluster = DevCluster::create(directory.path());
    // A new ledger advances while the executors start, and must still be behind this landing when they check it.
    let read_slot = || {
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": "getSlot"}).to_string();
        send_http_request(&cluster.get_description().ledger.rpc_url, "", "POST /", &call)?.1["result"].as_u64()
    };
    let min_slot = read_slot().unwrap() + 75;
    wait_until("the ledger has advanced", || read_slot().filter(|&slot| slot >= min_slot));
    let signature = cluster.land_transfer(0, "before");
    let (description, data_dir) = (cluster.get_description(), cluster.data_dir.clone());
    send_signal(cluster.supervisor.id(), libc::SIGTERM);
    cluster.supervisor.wait().unwrap();
    let (ledger_directory, original) = (&description.ledger.data_dir, directory.path().join("original"));
    std::fs::rename(ledger_directory, &original).unwrap();
    assert_ledger_is_rejected(&data_dir, "belongs to the ledger with the genesis hash");

    // Without the file, only the history identifies the ledger.
    description.executors.iter().for_each(|executor| std::fs::remove_file(executor.data_dir.join("ledger")).unwrap());
    assert_ledger_is_rejected(&data_dir, "but the cluster has followed slot");
    let mut ledger = Command::new(PROGRAM);
    ledger.args(["ledger", "--slot-ms=1", "--data-dir"]).arg(ledger_directory).stderr(Stdio::null());
    let ledger = ledger.args(["submission", "feed", "rpc"].map(|name| format!("--{name}-address=127.0.0.1:0")));
    let mut ledger = ledger.spawn().unwrap();
    let get_index_bytes = |directory: &Path| directory.join("slots.index").metadata().unwrap().len();
    wait_until("the new ledger is ahead", || {
        (get_index_bytes(ledger_directory) > 2 * get_index_bytes(&original)).then_some(())
    });
    send_signal(ledger.id(), libc::SIGTERM);
    ledger.wait().unwrap();
    assert_ledger_is_rejected(&data_dir, "lacks a transaction that landed there");

    let rejected_bytes = get_index_bytes(ledger_directory);
    std::fs::remove_dir_all(ledger_directory).unwrap();
    std::fs::rename(&original, ledger_directory).unwrap();
    let cluster = DevCluster::start(directory.path(), "dev");
    assert!(get_index_bytes(ledger_directory) < rejected_bytes, "the cold start waited for the rejected ledger's slot");
    assert_eq!(cluster.read_signature(1, "before"), signature);
    cluster.land_transfer(2, "after");
    assert!(description.executors.iter().all(|executor| executor.data_dir.join("ledger").exists()));
}

#[test]
fn executor_with_another_age_limit_than_the_ledger_exits() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    let executor = &cluster.get_description().executors[2];
    cluster.run_command("fault kill west");
    let config = std::fs::read_to_string(&executor.config).unwrap();
    std::fs::write(&executor.config, config.replace("max_blockhash_age = 150", "max_blockhash_age = 149")).unwrap();
    let output = Command::new(PROGRAM).args(["executor", "--config"]).arg(&executor.config).output().unwrap();
    assert_failure(output, "its blockhash age limit is 150, but settings.max_blockhash_age is 149");
}

#[test]
fn executor_serves_and_exits_while_its_log_is_full_closed_or_blocked() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    cluster.run_command("fault kill west");
    let (_reader, mut blocked) = UnixStream::pair().unwrap();
    blocked.set_nonblocking(true).unwrap();
    while blocked.write(&[0]).is_ok() {}
    blocked.set_nonblocking(false).unwrap();
    let outputs: [OwnedFd; 3] =
        [File::create("/dev/full").unwrap().into(), std::io::pipe().unwrap().1.into(), blocked.into()];
    for (index, output) in outputs.into_iter().enumerate() {
        let start_executor = |config: &Path| {
            let mut command = Command::new(PROGRAM);
            command.args(["executor", "--config"]).arg(config).stderr(output.try_clone().unwrap()).spawn().unwrap()
        };
        let get_exit_code = |mut child: Child| wait_until("the executor exits", || child.try_wait().unwrap()).code();
        assert_eq!(get_exit_code(start_executor(&directory.path().join("missing.toml"))), Some(1), "index={index}");
        let mut executor = start_executor(&cluster.get_description().executors[2].config);
        wait_until("the executor is ready", || {
            assert_eq!(executor.try_wait().unwrap(), None, "index={index}");
            cluster.send_request(2, "GET /readyz", "").filter(|reply| reply.0 == 200)
        });
        send_signal(executor.id(), libc::SIGTERM);
        assert_eq!(get_exit_code(executor), Some(0), "index={index}");
    }
}

#[test]
fn feed_that_is_delayed_beyond_its_timeout_goes_on() {
    let directory = create_directory();
    let cluster = DevCluster::create(directory.path());
    let get_slot = || cluster.send_request(0, "GET /v1/status", "").unwrap().1["newest_slot"].as_u64().unwrap();
    cluster.run_command("fault feed_lag east west --delay-ms 2500");
    let slot = get_slot();
    wait_until("the delayed feed advances", || (get_slot() > slot + 15).then_some(()));
}

#[test]
fn connections_leave_descriptors_to_the_store_under_a_low_file_limit() {
    const FILE_LIMIT: u64 = 1_024;
    let directory = create_directory();
    drop(DevCluster::create(directory.path()));
    let mut command = create_command(&directory.path().join("cluster"), "dev");
    let limit = Rlimit { current: Some(FILE_LIMIT), maximum: Some(FILE_LIMIT) };
    // SAFETY: the closure makes one system call.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    let cluster = DevCluster::start_command(directory.path(), command);
    cluster.wait_until_ready();
    let description = cluster.get_description();
    let request =
        format!("GET /v1/status HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n\r\n", description.api_token);
    let open_connection = |_| {
        let mut stream =
            TcpStream::connect(description.executors[0].http_url.strip_prefix("http://").unwrap()).unwrap();
        let mut status_line = [0; 12];
        stream.write_all(request.as_bytes()).and_then(|()| stream.read_exact(&mut status_line)).unwrap();
        (stream, &status_line == b"HTTP/1.1 200")
    };
    let connections: Vec<_> = (0..900).map(open_connection).collect();
    assert_eq!(connections.iter().filter(|(_, is_admitted)| *is_admitted).count(), 171);
    let descriptor_count = std::fs::read_dir(format!("/proc/{}/fd", cluster.get_pid(0))).unwrap().count();
    assert!(descriptor_count < 512, "descriptor_count={descriptor_count}");
    cluster.land_transfer(1, "beside");
    let status = cluster.send_request(1, "GET /v1/status", "").unwrap().1;
    let [free_bytes, total_bytes] = ["disk_free_bytes", "disk_total_bytes"].map(|key| status[key].as_u64().unwrap());
    assert!(0 < free_bytes && free_bytes < total_bytes, "{status}");
}
