//! `quorate token`: adds, rotates, revokes and lists API tokens.

use std::process::ExitCode;

use quorate_client::Priority;
use quorate_config::{Scope, TokenGrant};

use super::cluster_arguments::ClusterArguments;
use super::output::print_line;

const NEXT_STEP: &str = "Run `quorate apply` to put the change in force.";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Generate a token and its client configuration.
    Add {
        name: String,
        /// Any of submit, read and admin.
        #[arg(long, value_delimiter = ',', default_value = "submit,read")]
        scopes: Vec<Scope>,
        /// The limit at each executor.
        #[arg(long, default_value_t = TokenGrant::get_default_rate())]
        max_requests_per_s: u32,
        /// The highest priority that its intents may have: high, normal or low.
        #[arg(long, default_value = "normal")]
        max_priority: Priority,
    },
    /// Give a token a new secret, and keep its limits and their use. The previous secret works until it is revoked.
    Rotate { name: String },
    /// Remove a token and its client configuration.
    Revoke {
        name: String,
        /// Remove only the secret that `rotate` has replaced.
        #[arg(long)]
        previous: bool,
    },
    /// Print each token's name, scopes and rate, and a max_priority other than normal.
    List,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut cluster = arguments.cluster.open_directory()?;
    match arguments.operation {
        Operation::Add { name, scopes, max_requests_per_s, max_priority } => {
            let path = cluster.add_token(&TokenGrant { name, scopes, max_requests_per_s, max_priority })?;
            print_line(format_args!("Wrote {}; its directory belongs to the bot.\n{NEXT_STEP}", path.display()))?;
        }
        Operation::Rotate { name } => {
            let path = cluster.rotate_token(&name)?;
            print_line(format_args!("Wrote {} with the new secret.\n{NEXT_STEP}", path.display()))?;
            print_line(format_args!("Once the bot uses it, run `quorate token revoke {name} --previous`."))?;
        }
        Operation::Revoke { name, previous: true } => {
            cluster.revoke_previous_secret(&name)?;
            print_line(format_args!("Removed the previous secret of token {name}.\n{NEXT_STEP}"))?;
        }
        Operation::Revoke { name, previous: false } => {
            cluster.revoke_token(&name)?;
            print_line(format_args!("Removed token {name}.\n{NEXT_STEP}"))?;
        }
        Operation::List => {
            for record in cluster.get_tokens() {
                let scopes: Vec<_> = record.scopes.iter().map(|scope| scope.to_name()).collect();
                let note = if record.is_previous { " (previous secret)" } else { "" };
                let priority = match record.max_priority {
                    Priority::Normal => String::new(),
                    priority => format!(", max_priority {}", priority.to_name()),
                };
                let (name, rate) = (&record.name, record.max_requests_per_s);
                print_line(format_args!("{name:24} {:18} {rate} requests/s{priority}{note}", scopes.join(",")))?;
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}
