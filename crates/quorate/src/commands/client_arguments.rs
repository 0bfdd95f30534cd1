//! The arguments and the output that `submit`, `status`, `explain`, `stop` and `resume` share.

use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use quorate_client::{ClientOptions, ExecutorClient};
use quorate_cluster::ClusterDescription;

#[derive(clap::Args)]
pub struct ClientArguments {
    /// The directory of a running `quorate dev`.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// A client.toml of `quorate init` or `quorate token`. --data-dir takes precedence.
    #[arg(long, value_name = "FILE", env = "QUORATE_CLIENT_CONFIG")]
    config: Option<PathBuf>,
    /// Prints JSON instead of text.
    #[arg(long)]
    json: bool,
}

impl ClientArguments {
    pub fn load_options(&self) -> anyhow::Result<ClientOptions> {
        let path = match &self.data_dir {
            Some(directory) => ClusterDescription::load(directory)?.client_config,
            None => self.config.clone().context("expected --data-dir DIR, --config FILE or QUORATE_CLIENT_CONFIG")?,
        };
        Ok(ClientOptions::load(&path)?)
    }

    pub fn list_executors(&self) -> anyhow::Result<Vec<ExecutorClient>> {
        Ok(ExecutorClient::list_from_options(&self.load_options()?)?)
    }

    pub fn print_result(&self, text: &impl Display, json: &impl serde::Serialize) -> anyhow::Result<()> {
        let output = if self.json { serde_json::to_string_pretty(json)? } else { text.to_string() };
        Ok(writeln!(std::io::stdout(), "{output}")?)
    }
}
