//! Gives a set of executors a new authority, their certificates and the first cluster document.

use std::sync::Arc;

use quorate_transaction::{Limits, WatchRule};

use crate::certificates::CertificateAuthority;
use crate::cluster_file::ClusterFile;
use crate::document::{ClusterDocument, Group, MemberAddresses};
use crate::error::ConfigError;
use crate::executor_config::ExecutorConfig;
use crate::executor_file::ExecutorFile;
use crate::files::{get_directory, write_text};
use crate::layout::ClusterLayout;
use crate::machine_secrets::MachineSecrets;
use crate::signed_document::SignedDocument;
use crate::tokens::TokenSet;
use crate::topology::Topology;

pub struct ClusterDraft {
    /// By group and then by executor index, as is `addresses`.
    pub files: Vec<ExecutorFile>,
    pub addresses: Vec<MemberAddresses>,
    /// Those of `g0`, `g1` and so on.
    pub topologies: Vec<Topology>,
    pub limits: Limits,
    pub tokens: TokenSet,
    pub watch_rules: Vec<WatchRule>,
}

pub struct SignedCluster {
    pub configs: Vec<ExecutorConfig>,
    pub ca_pem: String,
    authority: CertificateAuthority,
    secrets: Vec<MachineSecrets>,
}

impl ClusterDraft {
    /// Validates the draft, and writes nothing.
    pub fn sign(self, layout: &ClusterLayout) -> Result<SignedCluster, ConfigError> {
        self.files.iter().try_for_each(ExecutorFile::validate)?;
        let cluster_id = self.files[0].cluster_id;
        let authority = CertificateAuthority::generate(cluster_id)?;
        let secrets = (self.files.iter().zip(self.addresses))
            .map(|(file, addresses)| MachineSecrets::generate(&authority, &file.name, addresses))
            .collect::<Result<Vec<_>, _>>()?;
        let mut members = secrets.iter().map(|secrets| secrets.member.clone());
        let create_group = |topology: Topology| Group {
            name: topology.get_group(),
            executors: members.by_ref().take(topology.get_executor_count()).collect(),
            topology,
        };
        let groups = self.topologies.into_iter().map(create_group).collect();
        let content = ClusterDocument::new(cluster_id, groups, self.limits, self.tokens);
        let content = ClusterDocument { watch_rules: self.watch_rules, ..content };
        self.files.iter().try_for_each(|file| file.ledger.check_stream(&file.name, &content.watch_rules))?;
        let document = Arc::new(SignedDocument::sign(&content, &authority)?);
        let create_config = |file: ExecutorFile| {
            let directory = get_directory(&layout.get_executor_config_path(&file.name)).to_owned();
            ExecutorConfig::new(file, Arc::clone(&document), directory)
        };
        let configs = self.files.into_iter().map(create_config).collect::<Result<_, _>>()?;
        Ok(SignedCluster { configs, ca_pem: authority.create_certificate_pem()?, authority, secrets })
    }
}

impl SignedCluster {
    /// Writes everything except the signing keys, the clients' directories and the data directories.
    pub fn save(&self, layout: &ClusterLayout) -> Result<(), ConfigError> {
        write_text(&layout.get_ca_key_path(), &self.authority.to_key_pem())?;
        write_text(&layout.get_ca_certificate_path(), &self.ca_pem)?;
        for (config, secrets) in self.configs.iter().zip(&self.secrets) {
            write_text(&config.base_directory.join(&config.identity.ca_file), &self.ca_pem)?;
            secrets.save(config, &self.authority)?;
            config.document.save(&config.get_document_path())?;
            config.save(&layout.get_executor_config_path(&config.name))?;
        }
        write_text(&layout.get_cluster_file_path(), &ClusterFile::format_text(&self.configs)?)?;
        self.configs[0].document.save(&layout.get_document_path())
    }
}
