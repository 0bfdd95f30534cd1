//! `quorate fault`: applies a fault to the cluster of `quorate dev`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use clap::builder::PossibleValuesParser;
use quorate_cluster::dev::{ControlRequest, send_request};
use quorate_cluster::{Fault, FaultKind, NodeFault};
use serde_json::{Map, Value};

const SNAPSHOT: &str = "snapshot";

/// Serializes to the keys of a workload file's fault, whose parser then validates them.
#[derive(clap::Args, serde::Serialize)]
#[command(allow_negative_numbers = true)]
pub struct Arguments {
    /// The directory of the running cluster.
    #[arg(long)]
    #[serde(skip)]
    data_dir: PathBuf,
    /// The fault. `snapshot` is none: it takes the copy that a later rollback restores.
    #[arg(value_parser = PossibleValuesParser::new(FaultKind::NAMES.into_iter().chain(NodeFault::NAMES).chain([SNAPSHOT])))]
    kind: String,
    /// Executor names. A region stands for its executors in every group, and a group such as g1 for all of its own.
    #[arg(value_name = "TARGET")]
    targets: Vec<String>,
    /// For feed_lag, delay, slow_disk, ledger_delay, node_delay and node_trail.
    #[arg(long)]
    delay_ms: Option<f64>,
    /// For delay: the most that is added at random to each packet.
    #[arg(long)]
    jitter_ms: Option<f64>,
    /// For packet_loss and node_errors.
    #[arg(long)]
    loss_percent: Option<f64>,
    /// For bandwidth.
    #[arg(long)]
    mbit_s: Option<f64>,
    /// For clock_skew. It may be negative.
    #[arg(long)]
    offset_ms: Option<f64>,
    /// For partition: only what the targets send is lost.
    #[arg(long)]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    one_way: bool,
    /// For rotating_partition.
    #[arg(long)]
    period_ms: Option<f64>,
    /// For link_partition: the executors or regions at the other end. For clone: those that reach the clone.
    #[arg(long, num_args = 1.., value_delimiter = ',')]
    peers: Option<Vec<String>>,
    /// For ledger_loss.
    #[arg(long)]
    submission_loss_percent: Option<f64>,
    /// For ledger_loss.
    #[arg(long)]
    receipt_loss_percent: Option<f64>,
    /// For node_delay and node_errors: only the requests with a call of this JSON-RPC method.
    #[arg(long)]
    method: Option<String>,
    /// For node_throttle.
    #[arg(long)]
    requests_per_s: Option<f64>,
    /// For node_pad.
    #[arg(long)]
    megabytes: Option<f64>,
    /// For snapshot and rollback: labels the copy. A rollback without a copy takes one, and strikes 1 s later
    /// [default: 0]
    #[arg(long)]
    snapshot_at_s: Option<f64>,
}

pub fn run(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    let is_snapshot = arguments.kind == SNAPSHOT;
    if is_snapshot || arguments.kind == "rollback" {
        arguments.kind = "rollback".into();
        arguments.snapshot_at_s.get_or_insert(0.0);
    }
    let mut keys: Map<String, Value> = serde_json::from_value(serde_json::to_value(&arguments)?)?;
    keys.retain(|_, value| !value.is_null());
    if NodeFault::NAMES.contains(&arguments.kind.as_str()) {
        keys.remove("targets");
        let fault = serde_json::from_value(keys.into()).with_context(|| format!("invalid fault {}", arguments.kind))?;
        let summary = format!("Applied {} {}. `quorate heal` undoes it.", arguments.kind, arguments.targets.join(" "));
        send_request(&arguments.data_dir, &ControlRequest::ApplyNodeFault { fault, targets: arguments.targets })?;
        println!("{summary}");
        return Ok(ExitCode::SUCCESS);
    }
    let fault = Fault::try_from(keys)?;
    let summary = match is_snapshot {
        true => format!("Copied the data directory of {}.", fault.targets.join(", ")),
        false => format!("Applied {fault}. `quorate heal` undoes it."),
    };
    let request = if is_snapshot { ControlRequest::TakeSnapshot(fault) } else { ControlRequest::ApplyFault(fault) };
    send_request(&arguments.data_dir, &request)?;
    println!("{summary}");
    Ok(ExitCode::SUCCESS)
}
