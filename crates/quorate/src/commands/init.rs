//! `quorate init`: creates a cluster's configuration, keys and data directories.

use std::path::PathBuf;
use std::process::ExitCode;

use quorate_config::{ClusterPlan, InitializedCluster, KeyAlgorithm, Keypair, LedgerConfig, initialize_cluster};

use super::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// The machines, regions and round-trip times; see docs/reference/configuration.md.
    #[arg(long, value_name = "FILE")]
    cluster_file: PathBuf,
    /// The directory to create. It holds every secret of the cluster.
    #[arg(long, value_name = "DIR")]
    cluster_dir: PathBuf,
    /// A key file of the Solana CLI to import instead of generating a fee payer. Repeatable; the first is the default.
    #[arg(long, value_name = "FILE")]
    fee_payer: Vec<PathBuf>,
    /// On Solana, start even if an earlier cluster has used a fee payer. Each id that it has landed can then land again.
    #[arg(long)]
    forget_ids: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut plan = ClusterPlan::load(&arguments.cluster_file)?;
    if !arguments.fee_payer.is_empty() {
        let keypairs = arguments.fee_payer.iter().map(|path| Keypair::load(KeyAlgorithm::Ed25519, path));
        plan.fee_payers = keypairs.collect::<Result<_, _>>()?;
    }
    for executor in plan.iter_executors_mut() {
        if let LedgerConfig::Solana(solana) = &mut executor.ledger {
            solana.forget_ids |= arguments.forget_ids;
        }
    }
    print_summary(&plan, &initialize_cluster(&plan, &arguments.cluster_dir)?)?;
    Ok(ExitCode::SUCCESS)
}

fn print_summary(ClusterPlan { groups, tokens, .. }: &ClusterPlan, cluster: &InitializedCluster) -> anyhow::Result<()> {
    let InitializedCluster { layout, cluster_id, default_fee_payer, configs, .. } = cluster;
    let size = match &groups[..] {
        [group] => format!(", quorum {}", group.topology.get_quorum_size()),
        _ => format!(" in {} groups", groups.len()),
    };
    print_line(format_args!("Created cluster {cluster_id}: {} executors{size}.", configs.len()))?;
    print_line(format_args!("Default fee payer: {default_fee_payer}"))?;
    print_line(format_args!("Record payer: {}; on Solana, fund it with 0.1 SOL", configs[0].record_payer.address))?;
    for (index, region) in groups[0].topology.get_region_names().enumerate() {
        let topologies = groups.iter().map(|group| &group.topology);
        let floors_ms =
            topologies.filter_map(|topology| topology.compute_floor_ms(index, topology.get_all_executors()));
        let floor_ms = floors_ms.fold(0.0, f64::max);
        print_line(format_args!("Latency floor from {region}: {floor_ms:.2} ms"))?;
    }
    for (config, member) in configs.iter().zip(configs[0].document.iter_members()) {
        print_line(format_args!("\n{} ({})", config.name, member.api_url))?;
        let formatted_path = layout.get_data_directory(&config.name);
        if formatted_path == config.data_dir {
            print_line(format_args!(
                "  run   quorate executor --config {}",
                layout.get_executor_config_path(&config.name).display()
            ))?;
        } else {
            let host = &member.peer_address.host;
            print_line(format_args!("  copy  {} to {host}, keeping the file modes", config.base_directory.display()))?;
            print_line(format_args!(
                "  move  {} to {} on {host}",
                formatted_path.display(),
                config.data_dir.display()
            ))?;
        }
    }
    if configs[0].data_dir != layout.get_data_directory(&configs[0].name) {
        print_line("\nMove each data directory once and keep no copy: a later copy would be a rolled-back disk.")?;
        print_line("Then run `quorate executor --config executor.toml` on each machine.")?;
    }
    print_line("")?;
    print_line(format_args!(
        "To change limits, edit {} and run `quorate apply`.",
        layout.get_cluster_file_path().display()
    ))?;
    for grant in tokens {
        print_line(format_args!("Token {}: {}", grant.name, layout.get_client_config_path(&grant.name).display()))?;
    }
    Ok(())
}
