//! Replays a workload's fault-free peer messages through the packet codec, without sockets, and reports the bytes
//! between regions. `journal/inter-region-traffic.md` discusses the results.
//!
//! `cargo run --release -p quorate-load --example peer_traffic -- workloads/peak.toml`

mod batch_digest;
mod encoding;
mod intents;

use std::path::PathBuf;

use clap::Parser;
use quorate_bench::load::workload::Workload;

use crate::encoding::Variant;

#[derive(Parser)]
struct Arguments {
    workload: PathBuf,
    /// The measured time after the workload's warm-up.
    #[arg(long, default_value_t = 10.0)]
    duration_s: f64,
    /// Replaces the workload's skew over accounts; 0 is uniform.
    #[arg(long)]
    zipf_exponent: Option<f64>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut workload = Workload::read_file(&arguments.workload)?;
    workload.duration_s = workload.duration_s.min(arguments.duration_s);
    workload.load.zipf_exponent = arguments.zipf_exponent.unwrap_or(workload.load.zipf_exponent);
    let traffic = intents::Traffic::generate(&workload)?;
    println!("Bytes between regions per intent, and the codec's CPU time per intent and executor");
    for variant in [Variant::General, Variant::NoDictionary, Variant::Dictionary, Variant::HeldRemoteLinks] {
        encoding::report_variant(&traffic, variant);
    }
    println!("\nBytes of votes between regions per intent, and the delay that a batch's digest adds to a certificate");
    for divergent_fraction in [0.0, 0.02] {
        batch_digest::report_comparison(&traffic, divergent_fraction);
    }
    Ok(())
}
