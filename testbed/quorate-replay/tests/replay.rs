//! Runs the benchmark against itself at a low rate.

use std::process::Command;

#[test]
fn both_builds_land_every_intent_and_all_executors_sign_with_spare_cpu() {
    let binary = env!("CARGO_BIN_EXE_quorate-replay");
    let arguments = ["--scenario", "steady", "--rate", "1000", "--slot-count", "2", "--baseline", binary];
    let output = Command::new(binary).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    let fields = stdout.split_whitespace().filter_map(|field| field.strip_prefix("signer_count="));
    let signer_counts: Vec<f64> = fields.map(|count| count.parse().unwrap()).collect();
    assert!(matches!(signer_counts[..], [baseline, candidate] if baseline.min(candidate) >= 4.9), "{stdout}");
}

#[test]
fn every_intent_is_refused_if_its_transactions_are_lost() {
    let arguments = ["--scenario", "steady", "--rate", "1000", "--slot-count", "1", "--drops-transactions"];
    let output = Command::new(env!("CARGO_BIN_EXE_quorate-replay")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
