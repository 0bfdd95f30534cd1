//! Migrates the clusters that `tests/upgrade/record_fixture.py` has recorded with the released binaries.

use std::collections::BTreeMap;

use quorate_types::IntentKey;

use super::*;

/// Holds back the executors of the west while the file `gate` exists.
const WRAPPER: &str = r#"#!/bin/sh
case "$*" in *executors/west*) while [ -e "${0%/*}/gate" ]; do sleep 0.05; done ;; esac
exec "PROGRAM" "$@"
"#;

struct ReleasedCluster {
    directory: tempfile::TempDir,
    expected: Value,
}

impl ReleasedCluster {
    fn extract(version: &str) -> Self {
        let directory = create_directory();
        let archive = format!("{}/../../tests/upgrade/{version}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let arguments = ["--extract", "--no-same-owner", "--exclude=cluster.json", "--file", &archive];
        assert!(Command::new("tar").args(arguments).current_dir(&directory).status().unwrap().success());
        let expected = serde_json::from_slice(&std::fs::read(directory.path().join("expected.json")).unwrap()).unwrap();
        let output = create_command(&directory.path().join("cluster"), "migrate").output().unwrap();
        assert!(output.status.success(), "output={output:?}");
        Self { directory, expected }
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn list_entries(&self, key: &str) -> &[Value] {
        self.expected[key].as_array().unwrap()
    }

    fn start(&self) -> DevCluster {
        let cluster = DevCluster::start(self.directory.path(), "dev");
        cluster.wait_until_ready();
        cluster
    }

    /// Kills every process as soon as `is_due` holds.
    fn start_and_kill(&self, description: &str, mut is_due: impl FnMut() -> bool) {
        let wrapper = self.get_path("wrapper");
        // A file that this process had open for writing could be busy in a child of another thread.
        let arguments = ["-c", r#"printf %s "$1" > "$0" && chmod +x "$0""#];
        let text = WRAPPER.replace("PROGRAM", PROGRAM);
        assert!(Command::new("sh").args(arguments).arg(&wrapper).arg(text).status().unwrap().success());
        let mut command = create_command(&self.get_path("cluster"), "dev --executor-binary");
        let mut supervisor = command.arg(wrapper).stdout(Stdio::null()).spawn().unwrap();
        wait_until(description, || {
            assert_eq!(supervisor.try_wait().unwrap(), None);
            is_due().then_some(())
        });
        let children = std::fs::read_dir(format!("/proc/{}/task", supervisor.id())).unwrap();
        let children = children.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("children")).ok());
        let pids = Vec::from_iter(children.collect::<String>().split_whitespace().map(|pid| pid.parse().unwrap()));
        supervisor.kill().and_then(|()| supervisor.wait()).unwrap();
        wait_until("the processes have exited", || {
            pids.iter().all(|&pid| get_process_state(pid).is_none()).then_some(())
        });
        _ = std::fs::remove_file(self.get_path("cluster/cluster.json"));
    }

    /// Resends every request to every executor.
    fn check_answers(&self, cluster: &DevCluster) {
        for index in 0..cluster.get_description().executors.len() {
            let resend = |entry: &Value| {
                cluster.send_request(index, "POST /v1/intents?wait_ms=60000", &entry["request"].to_string()).unwrap().1
            };
            for entry in self.list_entries("answered") {
                let answer = resend(entry);
                let fields = entry["answer"].as_object().unwrap();
                fields.iter().for_each(|(key, value)| assert_eq!(&answer[key], value, "key={key}, answer={answer}"));
            }
            for entry in self.list_entries("in_flight") {
                let (answer, status) =
                    (resend(entry), if entry["signature"].is_null() { "refused" } else { "submitted" });
                assert_eq!(
                    (answer["status"].as_str(), &answer["signature"]),
                    (Some(status), &entry["signature"]),
                    "{answer}"
                );
            }
        }
    }
}

fn export_rows(cluster: &DevCluster, arguments: &str) -> Vec<Value> {
    cluster.run_command(arguments).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn check_migration(version: &str) {
    let released = ReleasedCluster::extract(version);
    let entries = || ["answered", "in_flight"].into_iter().flat_map(|key| released.list_entries(key));
    // The second start reads what the first has written.
    for start_index in 0..2 {
        let cluster = released.start();
        let rows = export_rows(&cluster, "outcomes --executor east-1");
        let rows_by_key = BTreeMap::from_iter(rows.iter().map(|row| (row["intent_key"].as_str().unwrap(), row)));
        assert_eq!(rows_by_key.len(), rows.len());
        for entry in entries() {
            let key = IntentKey::from_intent_id(entry["request"]["intent_id"].as_str().unwrap()).to_string();
            let row = rows_by_key.get(&*key).unwrap_or_else(|| panic!("the export lacks entry={entry}"));
            // The releases before 0.3.0 did not log the token of an intent in flight.
            let has_token = version >= if entry["answer"].is_null() { "0.3.0" } else { "0.2.0" };
            assert_eq!((row["token"] == "testbed", &row["intent_id"]), (has_token, &Value::Null), "row={row}");
        }
        assert_eq!(export_rows(&cluster, "outcomes --executor west-1"), rows);
        released.check_answers(&cluster);

        let signature = &released.list_entries("answered")[0]["answer"]["signature"];
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": "getTransaction", "params": [signature]});
        let url = cluster.get_description().ledger.rpc_url;
        let (_, reply) = send_http_request(&url, "", "POST /", &call.to_string()).unwrap();
        assert_eq!(&reply["result"]["transaction"]["signatures"][0], signature, "reply={reply}");

        let target = format!("GET /v1/outcomes?cursor={}", released.expected["cursor"].as_str().unwrap());
        let (status_code, body) = cluster.send_request(0, &target, "").unwrap();
        assert_eq!((status_code, &body["error"]["code"]), (410, &json!("cursor_invalidated")), "body={body}");
        cluster.land_transfer(0, &format!("new/{start_index}"));
    }
}

#[test]
fn cluster_that_0_1_0_left_after_a_crash_migrates_with_every_answer() {
    check_migration("0.1.0");
}

#[test]
fn cluster_that_0_2_0_left_after_a_crash_migrates_with_every_answer() {
    check_migration("0.2.0");
}

#[test]
fn cluster_that_0_3_0_left_after_a_crash_migrates_with_every_answer() {
    check_migration("0.3.0");
}

#[test]
fn cluster_that_0_4_0_left_after_a_crash_migrates_with_every_answer() {
    check_migration("0.4.0");
}

#[test]
fn migrated_outcome_that_is_resent_at_another_price_is_never_a_conflict() {
    let released = ReleasedCluster::extract("0.2.0");
    let cluster = released.start();
    let entry = &released.list_entries("answered")[0];
    let resend = |request: &Value| cluster.send_request(1, "POST /v1/intents", &request.to_string()).unwrap().1;
    assert_eq!(resend(&entry["request"])["conflict"], false);
    // That release hashed the price with the action, so no differing hash proves another action.
    let mut request = entry["request"].clone();
    request["compute_unit_price"] = json!(77);
    let answer = resend(&request);
    assert!(answer["signature"] == entry["answer"]["signature"] && answer["conflict"] != true, "answer={answer}");
    request["action"]["instructions"][0]["data"] = json!("AgAAAOkDAAAAAAAA");
    let answer = resend(&request);
    assert_eq!((&answer["signature"], &answer["conflict"]), (&entry["answer"]["signature"], &Value::Null));
}

/// Replaces a landing with the valid record of another id, and erases the log's discarded frames that name it.
fn remove_landing(data_dir: &Path, key: IntentKey) {
    const RECORD_BYTES: usize = 136;
    let path = data_dir.join("outcomes/0000000000.segment");
    let mut bytes = std::fs::read(&path).unwrap();
    let mut records = bytes[12..].chunks_mut(RECORD_BYTES).zip(0..);
    let (record, sequence) = records.find(|(record, _)| record.starts_with(&key.0)).unwrap();
    record[0] ^= 1;
    let mut hasher = crc32fast::Hasher::new_with_initial(sequence);
    hasher.update(&record[..RECORD_BYTES - 4]);
    record[RECORD_BYTES - 4..].copy_from_slice(&hasher.finalize().to_le_bytes());
    std::fs::write(path, bytes).unwrap();

    let path = data_dir.join("log/000000000001.segment");
    let mut bytes = std::fs::read(&path).unwrap_or_default();
    bytes.chunks_mut(4096).filter(|block| block.windows(16).any(|part| part == key.0)).for_each(|block| block.fill(0));
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn three_stores_that_lack_a_landing_wait_and_five_give_its_first_signature() {
    let released = ReleasedCluster::extract("0.4.0");
    let key = IntentKey::from_intent_id("landed/0");
    let data_dirs = ["east-1", "east-2", "east-3"].map(|name| released.get_path("cluster/data").join(name));
    data_dirs.iter().for_each(|data_dir| remove_landing(data_dir, key));
    let read_identities = || data_dirs.each_ref().map(|data_dir| std::fs::read(data_dir.join("identity")).unwrap());
    let old_identities = read_identities();

    std::fs::write(released.get_path("gate"), []).unwrap();
    released.start_and_kill("the first executor reports its wait twice", || {
        let log = std::fs::read_to_string(released.get_path("cluster/logs/east-1.log")).unwrap();
        log.matches("migration: waiting, because the connection to executor").count() >= 2
    });
    assert_eq!(read_identities(), old_identities);
    released.check_answers(&released.start());
}

#[test]
fn migration_that_is_killed_in_each_phase_keeps_every_answer_and_the_rest_of_the_cap() {
    let released = ReleasedCluster::extract("0.4.0");
    let count_lines = |name: &str, text: &str| {
        std::fs::read_to_string(released.get_path(&format!("cluster/logs/{name}.log"))).unwrap().matches(text).count()
    };
    let phases = [
        ("east-2", "migration: reading the blocks"),
        ("west-2", "migration: writing"),
        ("east-1", "migration: installing"),
    ];
    for (name, text) in phases {
        // The phase before may have ended before its kill.
        let line_count = count_lines(name, text);
        released.start_and_kill(text, || {
            count_lines(name, text) > line_count || count_lines("east-1", "migration: installing") > 0
        });
    }
    let cluster = released.start();
    released.check_answers(&cluster);

    // Each of the release's landings has moved 1,000 lamports of a cap of 1,000,000.
    let remaining_lamports = 1_000_000 - 1_000 * released.expected["landing_count"].as_u64().unwrap();
    let fire_transfer = |intent_id: &str, lamports: u64| {
        let mut request = released.list_entries("answered")[0]["request"].clone();
        let data = [&2_u32.to_le_bytes()[..], &lamports.to_le_bytes()].concat();
        request["intent_id"] = json!(intent_id);
        request["action"]["instructions"][0]["data"] =
            json!(base64::Engine::encode(&base64::prelude::BASE64_STANDARD, data));
        request["window_ms"] = json!(10_000);
        crate::repeat_after_stall(|| {
            cluster.send_request(0, "POST /v1/intents?wait_ms=60000", &request.to_string()).unwrap().1
        })
    };
    let answer = fire_transfer("excess", remaining_lamports + 1);
    assert_eq!(answer["reason"], "period_limit_exceeded", "answer={answer}");
    let answer = fire_transfer("remainder", remaining_lamports);
    assert_eq!(answer["status"], "submitted", "answer={answer}");
}

#[test]
fn stop_of_one_executor_of_the_earlier_release_applies_to_all_until_a_resume() {
    let released = ReleasedCluster::extract("0.3.0");
    std::fs::write(released.get_path("cluster/data/east-2/stopped"), []).unwrap();
    let cluster = DevCluster::start(released.directory.path(), "dev");
    for index in 0..3 {
        let (_, answer) = cluster.fire_transfer(index, &format!("stopped/{index}"), 1_000, 20_000);
        assert!(answer["reason"] == "stopped" || answer["error"]["code"] == "stopped", "answer={answer}");
    }
    cluster.run_command("resume");
    cluster.wait_until_ready();
    cluster.land_transfer(0, "resumed");
}
