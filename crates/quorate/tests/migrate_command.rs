//! `quorate migrate` on the cluster directories that earlier releases have written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use quorate_cluster::emulator::PortAllocator;
use quorate_config::{ClientConfig, ClusterDirectory, ClusterLayout, ExecutorFile, Scope, TlsFiles};
use quorate_transaction::StrategyRegistry;
use tempfile::TempDir;

const PROGRAM: &str = env!("CARGO_BIN_EXE_quorate");
const RELEASES: [&str; 4] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];
const TIMEOUT: Duration = Duration::from_secs(60);

/// Holds the configuration of `release`, without the data.
fn extract_directory(release: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("{}/../../tests/upgrade/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let mut command = Command::new("tar");
    command.args(["--extract", "--no-same-owner", "--strip-components=1", "--file", &archive]);
    command.args(["cluster/authority", "cluster/clients", "cluster/executors"]).current_dir(&directory);
    assert!(command.status().unwrap().success());
    directory
}

fn create_command(root: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).current_dir(root).env_remove("QUORATE_CLUSTER_DIR");
    command
}

#[track_caller]
fn run_quorate(root: &Path, arguments: &str, expected_exit_code: i32) -> String {
    let output = create_command(root, arguments).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_exit_code), "quorate {arguments}: {text}");
    text
}

/// Returns the configuration files below `root` by their relative paths.
fn read_files(root: &Path) -> BTreeMap<PathBuf, String> {
    let (mut files, mut paths) =
        (BTreeMap::new(), ClusterLayout::CONFIGURATION_ENTRIES.map(|entry| root.join(entry)).to_vec());
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if path.exists() {
            files.insert(path.strip_prefix(root).unwrap().to_owned(), fs::read_to_string(&path).unwrap());
        }
    }
    files
}

#[track_caller]
fn edit_file(path: impl AsRef<Path>, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(old_text), "old_text={old_text}, text={text}");
    fs::write(path, text.replace(old_text, new_text)).unwrap();
}

/// Checks that every executor could start, that the keys and the token have stayed, and that the old files are kept.
fn check_migrated(root: &Path, old_files: &BTreeMap<PathBuf, String>) {
    assert!(read_files(&root.join("before-0.5.0")) == *old_files);
    let (cluster, files) = (ClusterDirectory::open(root).unwrap(), read_files(root));
    for (path, text) in old_files {
        let name = path.file_name().unwrap().to_str().unwrap();
        let is_kept = name.starts_with("fee-payer-")
            || name.starts_with("client")
            || ["token", "signer-secret.json"].contains(&name);
        assert_eq!(files.get(path) == Some(text), is_kept, "{path:?}");
    }
    for config in cluster.get_configs() {
        config.check_certificate_files().unwrap();
        config.create_transaction_builder(StrategyRegistry::default()).unwrap();
        config.load_record_payer().unwrap();
        assert_eq!(config.record_payer, cluster.get_configs()[0].record_payer);
        let old_text = &old_files[&Path::new("executors").join(&config.name).join("executor.toml")];
        for member in &config.executors {
            let lines = format!(
                "peer_address = \"{}\"\ncatch_up_address = \"{}\"",
                member.peer_address, member.catch_up_address
            );
            assert!(old_text.contains(&format!("name = \"{}\"\n{lines}", member.name)), "{member:?}");
        }
    }
    let token = ClientConfig::load(&root.join("clients/testbed/client.toml")).unwrap().load_token().unwrap();
    assert_eq!(cluster.get_document().tokens.find_record(token.expose_secret()).unwrap().scopes, Scope::ALL);
    assert_eq!(cluster.read_pending_changes().unwrap().changes, []);
}

#[test]
fn directory_of_every_release_is_converted_once_and_can_be_restored() {
    for release in RELEASES {
        let directory = extract_directory(release);
        let (root, old_files) = (directory.path(), read_files(directory.path()));
        for command in ["token list", "apply", "executor --config executors/east-1/executor.toml"] {
            assert!(run_quorate(root, command, 1).contains("run `quorate migrate`"), "{command}");
        }
        let text = run_quorate(root, "migrate", 0);
        check_migrated(root, &old_files);
        let new_files = read_files(root);
        assert_eq!(run_quorate(root, "migrate --data-dir .", 0), text);
        assert!(read_files(root) == new_files);

        run_quorate(root, "migrate --undo", 0);
        assert!(read_files(root) == old_files);
        // The text names the record payer, which the operator may have funded.
        assert_eq!(run_quorate(root, "migrate", 0), text);
        check_migrated(root, &old_files);
    }
}

#[test]
fn migration_and_its_undoing_resume_after_a_kill_at_any_time() {
    const KILL_COUNT: u32 = 30;
    let directory = extract_directory("0.4.0");
    let (root, old_files) = (directory.path(), read_files(directory.path()));
    let measure_command = |arguments| {
        let started_at = Instant::now();
        run_quorate(root, arguments, 0);
        (arguments, started_at.elapsed())
    };
    let commands = ["migrate", "migrate --undo"].map(measure_command);
    let mut interrupted_count = 0;
    for index in 0..KILL_COUNT {
        for (arguments, duration) in commands {
            let mut child = create_command(root, arguments).stdout(Stdio::null()).spawn().unwrap();
            std::thread::sleep(duration * index / KILL_COUNT);
            child.kill().unwrap();
            interrupted_count += u32::from(!child.wait().unwrap().success());
            run_quorate(root, arguments, 0);
            if arguments == "migrate" {
                check_migrated(root, &old_files)
            } else {
                assert!(read_files(root) == old_files)
            }
        }
    }
    assert!(interrupted_count > 0);
}

/// A kill rarely falls between two renames, so this test makes each of those states.
#[test]
fn exchange_of_the_files_resumes_after_each_rename() {
    let [incoming, partial, outgoing] =
        [".migration-staged", ".before-0.5.0-partial", "before-0.5.0"].map(PathBuf::from);
    let entries = ClusterLayout::CONFIGURATION_ENTRIES.map(PathBuf::from);
    let mut renames = Vec::from_iter(entries[..3].iter().map(|entry| (entry.clone(), partial.join(entry))));
    renames.push((partial, outgoing));
    renames.extend(entries.iter().map(|entry| (incoming.join(entry), entry.clone())));
    let directory = extract_directory("0.3.0");
    let (root, old_files) = (directory.path(), read_files(directory.path()));
    run_quorate(root, "migrate", 0);
    let new_files = read_files(root);
    for completed_count in 0..=renames.len() {
        fs::create_dir(root.join(&incoming)).unwrap();
        for (source, target) in renames[completed_count..].iter().rev() {
            fs::rename(root.join(target), root.join(source)).unwrap();
        }
        run_quorate(root, "migrate", 0);
        assert!(read_files(root) == new_files, "completed_count={completed_count}");
        check_migrated(root, &old_files);
    }
}

#[test]
fn strictest_limits_and_tokens_prevail() {
    let directory = extract_directory("0.3.0");
    let get_path = |name: &str, file_name: &str| directory.path().join("executors").join(name).join(file_name);
    edit_file(get_path("east-1", "executor.toml"), "max_fee_lamports = 1000000", "max_fee_lamports = 9000");
    let tables = "[limits]\nmax_fee_lamports_per_period = 70\ntoken.testbed.max_transfer_lamports = 5\ntoken.gone.max_fee_lamports = 1\n";
    edit_file(get_path("west-1", "executor.toml"), "[limits]\n", tables);
    edit_file(get_path("east-2", "tokens.toml"), "max_requests_per_s = 100000000", "max_requests_per_s = 20");
    let revoked = format!(
        "version = 1\n[[token]]\nname = 'leaked'\nsha256 = '{}'\nscopes = ['submit']\nmax_requests_per_s = 1\n",
        "0".repeat(64)
    );
    edit_file(get_path("east-1", "tokens.toml"), "version = 1\n", &revoked);

    let text = run_quorate(directory.path(), "migrate", 0);
    assert!(
        text.contains("stricter than east-2 in limits.max_fee_lamports, ") && text.contains("Token leaked of east-1"),
        "{text}"
    );
    let document = ClusterDirectory::open(directory.path()).unwrap().get_document().clone();
    assert_eq!((document.limits.max_fee_lamports, document.limits.max_fee_lamports_per_period), (9000, Some(70)));
    let token_limits = serde_json::to_value(&document.limits.tokens["testbed"]).unwrap();
    assert_eq!(token_limits, serde_json::json!({"max_transfer_lamports": 5}), "the token inherits the rest");
    let [record] = &document.tokens.records[..] else { panic!("{:?}", document.tokens) };
    assert_eq!((record.name.as_str(), record.max_requests_per_s), ("testbed", 20));
    assert_eq!(Vec::from_iter(&document.tokens.revoked_names), ["gone", "leaked"]);
}

#[test]
fn invalid_or_running_directory_is_named_and_stays_as_it_is() {
    let cases = [
        ("max_fee_lamports", "max_fee_lamport", "unknown field `max_fee_lamport`"),
        ("vote_timeout_ms = 15", "vote_timeout_ms = 0", "settings.vote_timeout_ms = 0"),
        ("name = \"west-1\"\ndata_dir", "name = \"east-1\"\ndata_dir", "executors/west-1 holds east-1"),
        (
            "iDyTPa2mv4xGGEZkSgsHUupNP87QYKbpmm4SBtHxft4",
            "G5Tcpaem6DbDFRQyXXrA1uLSatjXJzwwo5FNqa1vdZ2m",
            "complete `quorate replace`",
        ),
    ];
    for (old_text, new_text, expected) in cases {
        let directory = extract_directory("0.2.0");
        edit_file(directory.path().join("executors/west-1/executor.toml"), old_text, new_text);
        let (old_files, text) = (read_files(directory.path()), run_quorate(directory.path(), "migrate", 1));
        assert!(text.contains(expected) && read_files(directory.path()) == old_files, "{text}");
    }
    let directory = extract_directory("0.2.0");
    let lock = File::open(&directory).unwrap();
    lock.lock().unwrap();
    assert!(run_quorate(directory.path(), "migrate", 1).contains("stop it first"));
}

struct Executor(Child);

impl Drop for Executor {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Gives every address in the files below `root` a free port, and every API the peers' certificate, as 0.1.0 did.
fn enable_tls(root: &Path, ports: &mut PortAllocator) {
    let mut addresses = BTreeMap::new();
    for (path, text) in read_files(root).iter().filter(|(path, _)| path.extension() == Some("toml".as_ref())) {
        let mut parts = text.split("127.0.0.1:");
        let mut new_text = parts.next().unwrap().to_owned();
        for (port, rest) in parts.map(|part| part.split_once('"').unwrap()) {
            let address = addresses.entry(port.to_owned()).or_insert_with(|| ports.allocate_address().unwrap());
            new_text += &format!("{address}\"{rest}");
        }
        let api_tls = "[api_tls]\ncertificate_file = 'certificate.pem'\nkey_file = 'certificate-key.pem'\n[settings]\n";
        fs::write(root.join(path), new_text.replace("http:", "https:").replace("[settings]\n", api_tls)).unwrap();
    }
}

#[test]
fn new_ca_file_rejects_the_certificate_of_every_earlier_release() {
    for release in RELEASES {
        let directory = extract_directory(release);
        let (root, mut ports) = (directory.path(), PortAllocator::new(directory.path()));
        enable_tls(root, &mut ports);
        run_quorate(root, "migrate", 0);
        assert!(read_files(root).keys().all(|path| !path.ends_with("ca-strict.pem")));
        // A command also trusts the old authority while it is in this directory, which a bot's machine lacks.
        fs::rename(root.join("before-0.5.0"), root.join("old")).unwrap();
        let config_path = root.join("executors/east-1/executor.toml");
        let new_file = ExecutorFile { data_dir: root.join("data"), ..ExecutorFile::load(&config_path).unwrap() };
        let [certificate_file, key_file] =
            ["certificate.pem", "certificate-key.pem"].map(|name| root.join("old/executors/east-1").join(name));
        let old_file = ExecutorFile { api_tls: Some(TlsFiles { certificate_file, key_file }), ..new_file.clone() };
        for (file, trusting, rejecting) in [(new_file, ".", "old"), (old_file, "old", ".")] {
            file.save(&config_path).unwrap();
            let mut command = create_command(root, "executor --no-pinning --config executors/east-1/executor.toml");
            let (mut executor, deadline) = (Executor(command.spawn().unwrap()), Instant::now() + TIMEOUT);
            let get_status =
                |client| run_quorate(root, &format!("status --config {client}/clients/testbed/client.toml"), 1);
            while TcpStream::connect(file.listen.api).is_err() || !get_status(trusting).contains(": 1 of ") {
                assert!(
                    executor.0.try_wait().unwrap().is_none() && Instant::now() < deadline,
                    "{}",
                    get_status(trusting)
                );
                std::thread::sleep(Duration::from_millis(50));
            }
            let text = get_status(rejecting);
            assert!(text.contains(": 0 of ") && text.contains("UnknownIssuer"), "release={release}, text={text}");
        }
    }
}

#[test]
fn undoing_reverts_no_key_or_revocation_and_a_further_migration_deletes_no_file() {
    for (command, expected) in [("fee-payer add", "the fee-payer "), ("token revoke testbed", "token.testbed")] {
        let directory = extract_directory("0.4.0");
        let root = directory.path();
        run_quorate(root, "migrate", 0);
        let first_files = read_files(root);
        ["migrate --undo", "migrate", command].into_iter().for_each(|arguments| drop(run_quorate(root, arguments, 0)));
        assert!(read_files(&root.join("undone-0.5.0.1")) == first_files);
        let (files, text) = (read_files(root), run_quorate(root, "migrate --undo", 1));
        assert!(text.contains(&format!("changes since the migration: {expected}")), "{text}");
        assert!(read_files(root) == files);
    }
}
