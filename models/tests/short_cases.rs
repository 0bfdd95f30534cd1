//! Runs the lines of `cases.txt` that have the argument `short=true`.

use std::path::Path;
use std::process::Command;

#[test]
fn short_cases_give_their_expected_results() {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_epochs")).parent().unwrap();
    for case in include_str!("../cases.txt").lines().filter(|case| case.contains("short=true")) {
        let words = Vec::from_iter(case.split(' '));
        let output = Command::new(binary_directory.join(words[1])).args(&words[2..]).arg("threads=1").output().unwrap();
        assert!(output.stdout.starts_with(words[0].as_bytes()), "case={case}, output={output:?}");
    }
}
