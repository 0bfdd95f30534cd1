//! `quorate bench`, `load` and `check` against real clusters. Latency and misses depend on the machine, so these tests
//! assert only safety and the consistency of the report.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use quorate_cluster::{ClusterOptions, ClusterPermit, LocalCluster};
use quorate_config::Topology;
use quorate_simulated_ledger::LedgerRecords;
use serde_json::Value;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quorate");
const WORKLOAD: &str = r#"
    name = "test"
    seed = 9
    warmup_s = 0.5
    duration_s = 5
    topology = "global"

    [[phase]]
    rate = 2000

    [load]
    account_count = 1000
    clients_per_region = 2
    retry_fraction = 0.02
    redundant_fraction = 0.05
    redundant_skew_fraction = 0.2
"#;

/// A directory with a workload file.
struct Fixture {
    directory: TempDir,
    _permit: ClusterPermit,
}

impl Fixture {
    fn new(extra_keys: &str) -> Self {
        let permit = ClusterPermit::acquire_blocking();
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        std::fs::write(directory.path().join("workload.toml"), format!("{WORKLOAD}{extra_keys}")).unwrap();
        Self { directory, _permit: permit }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split(' '))
            .current_dir(self.directory.path())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }

    fn read_history(&self, path: &Path) -> Vec<Value> {
        let lines = assert_success(self.create_command("check --print-history").arg(path).output().unwrap());
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    fn read_report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }
}

#[track_caller]
fn assert_success(output: Output) -> String {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "status={}\n{stderr}\n{stdout}", output.status);
    stdout.into_owned()
}

#[track_caller]
fn assert_consistent_report(report: &Value, expected_intent_count: f64) {
    let get_count = |key: &str| report[key].as_u64().unwrap_or_else(|| panic!("key={key} is not a count"));
    let intent_count = get_count("intent_count");
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert!(
        (intent_count as f64 - expected_intent_count).abs() < 6.0 * expected_intent_count.sqrt(),
        "intent_count={intent_count}"
    );
    assert_eq!(
        (get_count("submitted_count") + get_count("refused_count"), get_count("pending_count")),
        (intent_count, 0)
    );
    assert_eq!(get_count("invalid_count"), 0);
    assert!(get_count("submitted_count") > 0 && get_count("reread_count") > get_count("unconfirmed_reread_count"));
    assert!((1100.0..=1232.0).contains(&report["mean_transaction_bytes"].as_f64().unwrap()));
    let sum_seconds = |key: &str| {
        report["seconds"].as_array().unwrap().iter().map(|second| second[key].as_u64().unwrap()).sum::<u64>()
    };
    assert_eq!((sum_seconds("intent_count"), sum_seconds("missed_count")), (intent_count, get_count("missed_count")));
}

fn count_entries(directory: &Path) -> usize {
    std::fs::read_dir(directory).unwrap().count()
}

#[test]
fn cluster_keeps_its_promises_on_a_ledger_that_behaves_like_a_real_chain() {
    let fixture = Fixture::new(
        "repin_fraction = 0.1\n[[fault]]\nat_s = 2\nduration_s = 1\nkind = 'kill'\ntargets = ['eu-central-1']",
    );
    let options =
        ["skipped-slot-percent=20", "abandoned-block-percent=25", "finality-slots=4", "failed-transaction-percent=30"];
    let mut command =
        fixture.create_command("bench --workload workload.toml --report report.json --work-dir runs --rate 500 --keep");
    assert_success(command.args(options.map(|option| format!("--ledger-argument=--{option}"))).output().unwrap());

    let report = fixture.read_report();
    assert_consistent_report(&report, 2_500.0);
    // A transaction whose window lies inside an abandoned slot never lands.
    assert!(report["refusal_counts"]["ledger_timeout"].as_u64().is_some_and(|count| count > 0));

    // No answer precedes the finality of its block.
    let run_directory = std::fs::read_dir(fixture.get_path("runs")).unwrap().next().unwrap().unwrap().path();
    let records = LedgerRecords::open(&run_directory.join("cluster/ledger")).unwrap();
    let slot_end_times_ns = records.read_slot_end_times_ns().unwrap();
    let attempts = fixture.read_history(&run_directory.join("load.history"));
    let answers = Vec::from_iter(attempts.iter().filter(|attempt| attempt["status"] == "submitted"));
    assert!(answers.len() as u64 >= report["submitted_count"].as_u64().unwrap());
    for answer in answers {
        let final_at_us = slot_end_times_ns[answer["slot"].as_u64().unwrap() as usize + 4] / 1000;
        assert!(answer["answered_at_us"].as_u64().unwrap() >= final_at_us, "final_at_us={final_at_us}, {answer}");
    }
}

#[test]
fn bench_checks_a_run_with_a_restart_and_removes_its_directory() {
    let fixture = Fixture::new(
        "repin_fraction = 0.02\nhigh_priority_fraction = 0.5\npreloaded_intent_count = 300\n\
         [[fault]]\nat_s = 2\nduration_s = 1\nkind = 'kill'\ntargets = ['eu-central-1']",
    );
    let output = fixture.create_command("bench --workload workload.toml --report report.json --work-dir runs").output();
    assert!(assert_success(output.unwrap()).trim_end().ends_with(" 0 violations"));
    assert_eq!(count_entries(&fixture.get_path("runs")), 0);

    let report = fixture.read_report();
    assert_consistent_report(&report, 10_000.0);
    assert_eq!(report["unexpected_exits"], Value::Array(Vec::new()));
    assert_eq!(report["preloaded_checked_count"], 300);
    assert!((4_500..5_500).contains(&report["high_priority_intent_count"].as_u64().unwrap()));
    assert_eq!(report["regions"]["ap-northeast"]["floor_ms"], 76.25);
    assert_eq!(report["restarts"][0]["executor"], "eu-central-1");
    assert!(report["restarts"][0]["ready_after_s"].is_f64() && report["dropped_packet_count"].is_u64());
    for key in ["latency_ms", "answer_latency_ms", "generator_lag_ms"] {
        assert!(["p50", "p99", "p999", "max"].iter().all(|name| report[key].get(name).is_some()), "key={key}");
    }
    assert!(report["stolen_cpu_count"].is_f64() && report["saturated_components"].is_array());
    let positive_keys = [
        "inter_region_bytes_per_intent",
        "ledger_copies_per_intent",
        "executor_cpu_us_per_intent",
        "ledger_cpu_us_per_intent",
        "emulator_cpu_us_per_intent",
        "generator_cpu_us_per_intent",
        "executor_max_rss_bytes",
        "executor_disk_bytes",
        "sign_us",
        "signers_per_intent",
        "pin_age_slots",
    ];
    for key in positive_keys {
        assert!(report[key].as_f64().is_some_and(|value| value > 0.0), "{key}={}", report[key]);
    }
}

#[test]
fn fees_of_bots_with_their_own_tokens_stay_within_a_cap_that_refuses_intents() {
    let fixture = Fixture::new("has_caps = true");
    let arguments = "bench --workload workload.toml --report report.json --work-dir runs --rate 300 --token-per-bot";
    assert_success(fixture.create_command(arguments).arg("--cap-factor=0.1").output().unwrap());

    let report = fixture.read_report();
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert!(
        report["refusal_counts"]["period_limit_exceeded"].as_u64().is_some_and(|count| count > 0),
        "{}",
        report["refusal_counts"]
    );
    let fees = &report["period_fees"][0];
    assert!(
        (1..=fees["max_lamports"].as_u64().unwrap()).contains(&fees["landed_lamports"].as_u64().unwrap()),
        "{fees}"
    );
    let max_transfer_lamports = fees["max_transfer_lamports"].as_u64().unwrap();
    assert!((1..=max_transfer_lamports).contains(&fees["transfer_lamports"].as_u64().unwrap()), "{fees}");
}

#[test]
fn histories_of_four_generators_merge_into_one_report() {
    let fixture = Fixture::new("");
    let mut options = ClusterOptions::new(fixture.get_path("cluster"), Topology::find_built_in("global").unwrap());
    (options.program, options.account_count) = (Some(PROGRAM.into()), 1000);
    let cluster = LocalCluster::start(options).unwrap();
    cluster.wait_until_ready(Duration::from_secs(120)).unwrap();
    let description = cluster.get_description();
    // A generator fails unless it has connected by then.
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 15;
    let generators = [
        ("us-east", "grpc", "1/2"),
        ("us-east", "grpc", "2/2"),
        ("eu-central", "http", "1/1"),
        ("ap-northeast", "http2", "1/1"),
    ]
    .map(|(region, protocol, part)| {
        let mut command = fixture.create_command(&format!(
            "load --workload workload.toml --rate 300 --duration-s 2 --start-at {start_at} --protocol {protocol} \
             --ledger-address {} --region {region} --part {part} --history {region}-{}.history",
            description.ledger.submission_address,
            &part[..1]
        ));
        command.arg("--client-config").arg(&description.regional_client_configs[region]).spawn().unwrap()
    });
    for generator in generators {
        assert_success(generator.wait_with_output().unwrap());
    }
    cluster.shutdown().unwrap();

    let run_check = |histories: &str| {
        let mut command = fixture.create_command(&format!("check {histories} --exclusive --report report.json"));
        command.arg("--ledger-dir").arg(cluster.get_ledger_directory());
        command
            .arg("--executor-config")
            .arg(cluster.get_executor_config(0).base_directory.join("executor.toml"))
            .output()
            .unwrap()
    };
    assert_success(run_check("us-east-1.history us-east-2.history eu-central-1.history ap-northeast-1.history"));
    let report = fixture.read_report();
    assert_consistent_report(&report, 600.0);
    for clock in ["us-east 1/2", "us-east 2/2", "eu-central", "ap-northeast"].map(|region| &report["clocks"][region]) {
        assert!(
            clock["offset_ms"].as_f64().unwrap().abs() <= clock["max_uncertainty_ms"].as_f64().unwrap(),
            "clock={clock}"
        );
    }

    assert_eq!(run_check("us-east-1.history eu-central-1.history ap-northeast-1.history").status.code(), Some(1));
    assert!(fixture.read_report()["violation_counts"]["unrequested_submission"].is_u64());

    let attempts = fixture.read_history(Path::new("eu-central-1.history"));
    assert!(attempts.iter().any(|attempt| attempt["purpose"] == "trigger" && attempt["status"] == "submitted"));
}

#[test]
fn interrupt_stops_the_cluster_and_removes_the_directory() {
    assert_cleanup_after_signal("INT");
}

#[test]
fn hangup_stops_the_cluster_and_removes_the_directory() {
    assert_cleanup_after_signal("HUP");
}

fn assert_cleanup_after_signal(signal_name: &str) {
    let fixture = Fixture::new("");
    let mut command =
        fixture.create_command("bench --workload workload.toml --rate 50 --duration-s 600 --work-dir runs");
    // SAFETY: `signal` is async-signal-safe. The tests may run under `nohup`, whose disposition the child would inherit.
    unsafe { command.pre_exec(|| Ok(_ = libc::signal(libc::SIGHUP, libc::SIG_DFL))) };
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("firing")));
    assert!(
        Command::new("sh").args(["-c", &format!("kill -{signal_name} {}", child.id())]).status().unwrap().success()
    );
    assert_eq!(lines.last().as_deref(), Some("error: interrupted"));
    assert_eq!((child.wait().unwrap().code(), count_entries(&fixture.get_path("runs"))), (Some(1), 0));
}

#[test]
fn invalid_workload_fails_before_anything_starts() {
    let fixture = Fixture::new("window_ms = 0");
    let output = fixture.create_command("bench --workload workload.toml --work-dir runs").output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("load.window_ms = 0"));
    assert!(!fixture.get_path("runs").exists());
}
