//! The certificates that bots trust, which exclude those of replaced machines.
//!
//! Each certificate has a DNS name of its machine alone. A name constraint keeps the cluster's authority from vouching for
//! the names of replaced machines, and TLS clients enforce that.
//!
//! A certificate of an earlier release has no such name, so `ca-strict.pem` also excludes the replaced hosts. The default
//! file cannot: BoringSSL, and so gRPC's C core, rejects every certificate under a constraint on IP addresses, and the file
//! would reject the next machine at that host. That machine has an authority of its own. The cluster's authority signs
//! that one too, so a bot with an earlier `ca.pem` still connects.

use std::collections::BTreeSet;
use std::path::Path;

use super::ClusterDirectory;
use crate::certificates::{
    CertificateAuthority, format_machine_name, is_machine_name, is_trusted, load_certificates, parse_subject,
};
use crate::client_config::parse_api_host;
use crate::error::ConfigError;
use crate::executor_config::ExecutorConfig;
use crate::files::{read_text, write_text};
use crate::layout::CA_FILE;

const PEM_END: &str = "-----END CERTIFICATE-----";

fn read_optional_text(path: &Path) -> Result<String, ConfigError> {
    if path.exists() { read_text(path) } else { Ok(String::new()) }
}

fn get_api_host(config: &ExecutorConfig) -> Result<String, ConfigError> {
    parse_api_host("api_url", &config.executors[config.get_own_index()].api_url)
}

/// Returns whether a bot that trusts `ca_pem` accepts the API certificate of `config`.
fn is_api_trusted(config: &ExecutorConfig, ca_pem: &str) -> bool {
    let chain =
        config.api_tls.as_ref().map(|files| load_certificates(&config.base_directory.join(&files.certificate_file)));
    matches!((chain, get_api_host(config)), (Some(Ok(chain)), Ok(host)) if is_trusted(&chain, ca_pem, &host))
}

impl ClusterDirectory {
    /// Returns the content of a new bot's `ca.pem`.
    pub(super) fn read_client_ca_pem(&self) -> Result<String, ConfigError> {
        let path = self.layout.get_client_ca_path();
        read_text(&if path.exists() { path } else { self.layout.get_ca_certificate_path() })
    }

    /// Adds the host and the machine name of `previous` to those of replaced machines, and returns them.
    pub(super) fn add_replaced_host(&self, previous: &ExecutorConfig) -> Result<BTreeSet<String>, ConfigError> {
        let path = self.layout.get_replaced_hosts_path();
        let mut hosts = BTreeSet::from_iter(read_optional_text(&path)?.lines().map(str::to_owned));
        if previous.api_tls.is_some() {
            let peer_key = previous.executors[previous.get_own_index()].peer_public_key;
            hosts.extend([get_api_host(previous)?, format_machine_name(peer_key)]);
            write_text(&path, &String::from_iter(hosts.iter().map(|host| format!("{host}\n"))))?;
        }
        Ok(hosts)
    }

    /// Writes `ca-strict.pem`, and every bot's `ca.pem`, for the API certificates of `configs`. A host of `replaced_hosts` stays trusted while
    /// the certificate of an executor depends on that. Returns the names of those executors.
    pub(super) fn update_client_authorities(
        &self,
        authority: &CertificateAuthority,
        configs: &[ExecutorConfig],
        replaced_hosts: &BTreeSet<String>,
    ) -> Result<BTreeSet<String>, ConfigError> {
        let read_api_authority =
            |config: &ExecutorConfig| read_optional_text(&self.layout.get_api_ca_path(&config.name));
        let api_ca_pem = configs.iter().map(read_api_authority).collect::<Result<String, _>>()?;
        let create_pem =
            |hosts: &[&String]| Ok::<_, ConfigError>(authority.create_constrained_pem(hosts)? + &api_ca_pem);
        let (full_pem, mut excluded_hosts, mut dependent_names) = (create_pem(&[])?, Vec::new(), BTreeSet::new());
        for host in replaced_hosts {
            let ca_pem = create_pem(&[host])?;
            let is_dependent =
                |config: &&ExecutorConfig| is_api_trusted(config, &full_pem) && !is_api_trusted(config, &ca_pem);
            let names = Vec::from_iter(configs.iter().filter(is_dependent).map(|config| config.name.clone()));
            excluded_hosts.extend(names.is_empty().then_some(host));
            dependent_names.extend(names);
        }
        let strict_pem = create_pem(&excluded_hosts)?;
        excluded_hosts.retain(|host| is_machine_name(host));
        let ca_pem = create_pem(&excluded_hosts)?;
        write_text(&self.layout.get_client_ca_path(), &ca_pem)?;
        write_text(&self.layout.get_strict_ca_path(), &strict_pem)?;
        for config_path in self.layout.list_client_config_paths() {
            let path = config_path.with_file_name(CA_FILE);
            if let Some(text) = replace_authorities(&read_optional_text(&path)?, &ca_pem) {
                write_text(&path, &text)?;
            }
        }
        Ok(dependent_names)
    }
}

/// Returns `ca_pem` with the certificates that the operator has added to `old_pem`, or `None` if that has no certificate
/// of the cluster.
fn replace_authorities(old_pem: &str, ca_pem: &str) -> Option<String> {
    let subject = parse_subject(ca_pem);
    let (own, foreign): (Vec<_>, Vec<_>) =
        old_pem.split_inclusive(PEM_END).partition(|block| parse_subject(block) == subject);
    let foreign = foreign.iter().map(|block| block.trim()).filter(|block| !block.is_empty());
    (!own.is_empty()).then(|| foreign.fold(ca_pem.to_owned(), |text, block| text + block + "\n"))
}
