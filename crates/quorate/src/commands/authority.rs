//! `quorate authority`: manages the keys that sign beside the fee payer.

use std::process::ExitCode;

use quorate_config::PublicKey;

use super::cluster_arguments::ClusterArguments;
use super::key_source::KeySource;
use super::output::print_line;

const NEXT_STEP: &str = "Copy executors/NAME to each machine; its executor reloads the keys within a second.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Add a key that signs the instructions that name it as a signer, and pays no fee.
    Add(KeySource),
    /// Remove a key that bots no longer use.
    Retire { address: PublicKey },
    /// Print each address.
    List,
    /// Create the secret of temporary signers in a cluster that has none.
    CreateSignerSecret,
    /// Replace the key that pays for the epoch records. It takes effect only by a restart of all executors together.
    RotateRecordPayer(KeySource),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    match arguments.operation {
        Operation::Add(source) => {
            let keypair = source.load_or_generate_keypair()?;
            cluster.add_authority(&keypair)?;
            print_line(format_args!("Added authority {}\n{NEXT_STEP}", keypair.get_public_key()))?;
        }
        Operation::Retire { address } => {
            let path = cluster.retire_authority(address)?;
            print_line(format_args!("Retired {address}; its key is kept in {}.\n{NEXT_STEP}", path.display()))?;
        }
        Operation::List => cluster.get_authorities().iter().try_for_each(|entry| print_line(entry.address))?,
        Operation::CreateSignerSecret => {
            cluster.create_signer_secret()?;
            print_line(format_args!("Created the secret of temporary signers.\n{NEXT_STEP}"))?;
        }
        Operation::RotateRecordPayer(source) => {
            let keypair = source.load_or_generate_keypair()?;
            let path = cluster.rotate_record_payer(&keypair)?;
            print_line(format_args!(
                "The record payer is {}; the previous key is kept in {}.\nOn Solana, fund it. After a final `quorate \
                 stop`, end every executor, copy executors/NAME to each machine, and start all of them.",
                keypair.get_public_key(),
                path.display()
            ))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
