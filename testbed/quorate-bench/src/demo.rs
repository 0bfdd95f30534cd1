//! The workload of `quorate demo`.

use std::path::Path;

use crate::load::workload::Workload;

/// A fifth of the rate per core of the peak workload on 32 cores, which leaves room for other programs.
const RATE_PER_CORE: usize = 250;
const MAX_RATE: usize = 40_000;

/// Returns a short run in which one executor is killed and restarts, at a rate that fits this machine.
pub fn create_demo_workload() -> anyhow::Result<Workload> {
    let rate = (std::thread::available_parallelism()?.get() * RATE_PER_CORE).min(MAX_RATE);
    let text = format!(
        r#"
        name = "demo"
        seed = 1
        warmup_s = 1
        duration_s = 10
        topology = "global"

        [load]
        regions = {{ us-east = 0.5, eu-central = 0.3, ap-northeast = 0.2 }}
        account_count = 10000
        clients_per_region = 2
        retry_fraction = 0.01

        [[phase]]
        rate = {rate}

        [[fault]]
        at_s = 4
        duration_s = 3
        kind = "kill"
        targets = ["eu-central-1"]
        "#
    );
    Workload::parse(&text, Path::new("."))
}
