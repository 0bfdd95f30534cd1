//! The arguments and the output of the commands that call executors.

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use quorate_client::{Client, ClientOptions, Token};

use crate::reports::ClusterGroups;

/// `quorate dev` writes this file into its directory once the cluster serves.
const CLUSTER_FILE: &str = "cluster.json";
const POLLING_INTERVAL: Duration = Duration::from_millis(50);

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
    /// Waits at most `timeout_ms` for a ready executor, and with `--data-dir` for a `quorate dev` that is starting.
    pub async fn connect(&self, timeout_ms: u32) -> anyhow::Result<Client> {
        let timeout = Duration::from_millis(timeout_ms.into());
        let deadline = Instant::now() + timeout;
        let is_starting = || self.data_dir.as_ref().is_some_and(|directory| !directory.join(CLUSTER_FILE).exists());
        while is_starting() && Instant::now() < deadline {
            tokio::time::sleep(POLLING_INTERVAL).await;
        }
        Ok(Client::connect(ClientOptions { timeout, ..ClientOptions::load(&self.find_config_path()?)? }).await?)
    }

    pub fn get_dev_directory(&self) -> Option<&PathBuf> {
        self.data_dir.as_ref()
    }

    fn find_config_path(&self) -> anyhow::Result<PathBuf> {
        match &self.data_dir {
            Some(directory) => read_client_config_path(directory),
            None => self.config.clone().context("expected --data-dir DIR, --config FILE or QUORATE_CLIENT_CONFIG"),
        }
    }

    pub fn load_options(&self) -> anyhow::Result<ClientOptions> {
        load_operator_options(&self.find_config_path()?)
    }

    /// Returns the secrets that a rotation has replaced, the newest first.
    pub fn load_previous_tokens(&self) -> anyhow::Result<Vec<Token>> {
        Ok(quorate_config::load_previous_secrets(&self.find_config_path()?)?)
    }

    pub async fn discover_groups(&self) -> anyhow::Result<ClusterGroups> {
        ClusterGroups::discover(&self.load_options()?).await
    }

    /// Prints the result of a call that has had an effect. A write error must not change the exit code, which reports
    /// that effect, so the result then goes to standard error.
    pub fn print_effect(&self, text: &impl Display, json: &impl serde::Serialize) {
        if let Err(error) = self.print_result(text, json) {
            _ = writeln!(std::io::stderr(), "error: {error:#}\n{text}");
        }
    }

    /// Prints an intermediate result. It goes to standard error if the standard output is one JSON value, or is not writable.
    pub fn print_progress(&self, text: &impl Display) {
        if self.json || super::output::print_line(text).is_err() {
            _ = writeln!(std::io::stderr(), "{text}");
        }
    }

    pub fn print_result(&self, text: &impl Display, json: &impl serde::Serialize) -> anyhow::Result<()> {
        let output = if self.json { serde_json::to_string_pretty(json)? } else { text.to_string() };
        super::output::print_line(output)
    }
}

/// Reads the client.toml `path`. Adds the URLs and the authority that executors keep until their restart after `quorate apply`
/// or `quorate migrate`.
pub fn load_operator_options(path: &Path) -> anyhow::Result<ClientOptions> {
    let mut options = ClientOptions::load(path)?;
    if let Some((ca_pem, previous_pem)) =
        options.ca_pem.as_mut().zip(quorate_migration::read_previous_authorities(path))
    {
        *ca_pem += &format!("\n{previous_pem}");
    }
    // An unreadable list must not prevent a stop.
    match quorate_config::load_previous_endpoints(path) {
        Ok(endpoints) => options.endpoints.extend(endpoints),
        Err(error) => _ = writeln!(std::io::stderr(), "warning: {error}"),
    }
    Ok(options)
}

fn read_client_config_path(data_dir: &Path) -> anyhow::Result<PathBuf> {
    #[derive(serde::Deserialize)]
    struct ClusterFile {
        client_config: PathBuf,
    }
    let path = data_dir.join(CLUSTER_FILE);
    ensure!(
        path.exists(),
        "no cluster serves in data_dir={} yet; start `quorate dev` there, or wait until it has written {CLUSTER_FILE}",
        data_dir.display()
    );
    let file: ClusterFile = serde_json::from_str(&quorate_config::read_text(&path)?)
        .with_context(|| format!("invalid {}", path.display()))?;
    Ok(file.client_config)
}

#[cfg(test)]
mod tests {
    use quorate_config::{ClusterPlan, initialize_cluster, write_text};

    use super::*;

    #[test]
    fn command_trusts_the_authority_from_before_a_migration_while_the_old_files_are_kept() {
        let directory = tempfile::tempdir().unwrap();
        let plan = ClusterPlan::parse(include_str!("../../../../deploy/cluster.toml")).unwrap();
        let path = initialize_cluster(&plan, directory.path()).unwrap().layout.get_client_config_path("operator");
        let ca_pem = load_operator_options(&path).unwrap().ca_pem.unwrap();
        write_text(&directory.path().join("before-0.5.0/clients/operator/ca.pem"), "previous").unwrap();
        assert_eq!(load_operator_options(&path).unwrap().ca_pem, Some(ca_pem + "\nprevious"));
    }
}
