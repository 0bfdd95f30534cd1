//! The signals of a starting executor.

use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

#[test]
fn hangup_does_not_end_an_executor_that_is_starting() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("executor.toml");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorate"));
    let child = command.args(["executor", "--config"]).arg(&path).stderr(Stdio::piped()).spawn().unwrap();
    // The call returns once the executor has opened its configuration, which is the first step of its start.
    let pipe = std::fs::File::create(&path).unwrap();
    kill_process(Pid::from_child(&child), Signal::HUP).unwrap();
    drop(pipe);
    let output = child.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains("missing field"), "{output:?}");
}
