//! `init`, `token`, `fee-payer` and `replace`, run as an operator would.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use quorate_config::{KeyAlgorithm, Keypair};

const INIT: &str = "init --cluster-file cluster.toml --cluster-dir cluster --fee-payer payer.json";

/// Returns standard output on success, and standard error on failure.
fn run_quorate(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    command.current_dir(directory).env("QUORATE_CLUSTER_DIR", "cluster").args(arguments.split(' '));
    let output = command.output().unwrap();
    let to_text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(to_text(output.stdout)) } else { Err(to_text(output.stderr)) }
}

#[test]
fn an_operator_creates_and_changes_a_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run = |arguments: &str| run_quorate(directory.path(), arguments);
    fs::write(directory.path().join("cluster.toml"), include_str!("../../../deploy/cluster.toml")).unwrap();
    let (keypair, key_path) = (Keypair::generate(KeyAlgorithm::Ed25519), directory.path().join("payer.json"));
    let old_address = keypair.get_public_key();
    keypair.save(&key_path).unwrap();
    fs::set_permissions(&key_path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(run(INIT).unwrap_err().contains("payer.json: mode 644"));
    fs::set_permissions(&key_path, fs::Permissions::from_mode(0o400)).unwrap();
    let summary = run(INIT).unwrap();
    assert!(summary.contains(&format!("Default fee payer: {old_address}")), "{summary}");
    assert!(summary.contains("to /var/lib/quorate/ap-northeast-1 on 10.3.0.1"), "{summary}");

    let output = run("token add rebalancer --scopes submit --max-requests-per-s 20").unwrap();
    let token = fs::read_to_string(directory.path().join("cluster/clients/rebalancer/token")).unwrap();
    assert!(!output.contains(token.trim()));
    run("token revoke liquidator").unwrap();
    let listing = run("token list").unwrap().split_whitespace().collect::<Vec<_>>().join(" ");
    assert_eq!(listing, "operator read,admin 50000 requests/s rebalancer submit 20 requests/s");

    run("fee-payer add").unwrap();
    let new_address = run("fee-payer list").unwrap().lines().last().unwrap().to_owned();
    run(&format!("fee-payer set-default {new_address} --current-slot 1000 --delay-s 60")).unwrap();
    assert!(run(&format!("fee-payer retire {old_address} --current-slot 1100")).unwrap_err().contains("slot 1158"));
    run(&format!("fee-payer retire {old_address} --current-slot 1200")).unwrap();
    assert_eq!(run("fee-payer list").unwrap(), format!("{new_address} default from slot 1150\n"));

    run("replace ap-northeast-1 --address 10.3.0.9 --offline").unwrap();
    let client = fs::read_to_string(directory.path().join("cluster/clients/rebalancer/client.toml")).unwrap();
    assert!(client.contains("https://10.3.0.9:7400"), "{client}");
}

#[test]
fn commands_succeed_after_their_reader_has_closed_the_pipe() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("cluster.toml"), include_str!("../../../deploy/cluster.toml")).unwrap();
    let replace = "replace ap-northeast-1 --address 10.3.0.9 --offline";
    for arguments in ["init --cluster-file cluster.toml", "token list", "fee-payer list", "authority add", replace] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
        command.current_dir(&directory).args(arguments.split(' ')).arg("--cluster-dir=cluster");
        let output = command.stdout(writer).output().unwrap();
        assert!(output.status.success(), "arguments={arguments}, output={output:?}");
    }
}
