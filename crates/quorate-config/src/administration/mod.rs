//! Changes to the output directory of `quorate init`.
//!
//! A change of the keys rewrites the files of all executors, which the operator then copies to the machines. Any other
//! change signs a new cluster document, which reaches the executors in those files or through `quorate apply`. The
//! authority's copy of the document is written after everything that it depends on, and before the executors' copies.

mod cluster_file_edits;
mod fee_payers;
mod key_lists;
mod machines;
mod moved_endpoints;
mod pending_changes;
mod shared_keys;
mod signers;
mod takeover;
mod tokens;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use quorate_rules::DocumentLineage;
use quorate_types::Slot;
use quorate_wire::ClusterVersion;

pub use self::pending_changes::PendingChanges;
use crate::AuthorityKey;
use crate::certificates::CertificateAuthority;
use crate::cluster_file::ClusterFile;
use crate::document::{ClusterDocument, Member};
use crate::error::{ConfigError, WithPath, check_value};
use crate::executor_config::ExecutorConfig;
use crate::executor_file::ExecutorFile;
use crate::files::{get_directory, read_text, remove_temporary_files, write_text};
use crate::layout::{CA_FILE, ClusterLayout};
use crate::signed_document::SignedDocument;
use crate::tokens::Token;

/// The configurations of all executors, under a lock that excludes concurrent changes.
pub struct ClusterDirectory {
    layout: ClusterLayout,
    configs: Vec<ExecutorConfig>,
    _lock: File,
}

impl ClusterDirectory {
    /// Also completes the copies of the document, and writes `cluster.toml` from it if that file is missing.
    pub fn open(root: &Path) -> Result<Self, ConfigError> {
        let layout = ClusterLayout::new(root)?;
        let directory = layout.get_executors_directory();
        let requirement = "expected the output directory of `quorate init`";
        let paths = layout.list_executor_config_paths();
        let first_path =
            paths.first().ok_or_else(|| ConfigError::from_value("cluster directory", root, requirement))?;
        let lock = File::open(&directory).with_path(&directory)?;
        lock.lock().with_path(&directory)?;
        // Its error tells a directory of an earlier release.
        ExecutorFile::load(first_path)?;
        layout.list_written_directories().try_for_each(remove_temporary_files)?;
        let key = AuthorityKey::load(&layout.get_ca_certificate_path())?;
        let document = Arc::new(SignedDocument::load(&layout.get_document_path(), &key)?);
        let load_config = |Member { name, .. }: &Member| {
            let path = layout.get_executor_config_path(name);
            let file = ExecutorFile::load(&path)?;
            check_value(file.name == *name, "name", &file.name, format_args!("expected {name}")).with_path(&path)?;
            ExecutorConfig::new(file, Arc::clone(&document), get_directory(&path).to_owned()).with_path(&path)
        };
        let configs = document.iter_members().map(load_config).collect::<Result<Vec<_>, _>>()?;
        if !layout.get_cluster_file_path().exists() {
            write_text(&layout.get_cluster_file_path(), &ClusterFile::format_text(&configs)?)?;
        }
        let directory = Self { layout, configs, _lock: lock };
        directory.copy_document()?;
        Ok(directory)
    }

    /// Returns the configurations by group and then by executor index.
    pub fn get_configs(&self) -> &[ExecutorConfig] {
        &self.configs
    }

    /// Returns the newest document that this directory has signed.
    pub fn get_document(&self) -> &Arc<SignedDocument> {
        &self.configs[0].document
    }

    pub fn load_authority_key(&self) -> Result<AuthorityKey, ConfigError> {
        AuthorityKey::load(&self.layout.get_ca_certificate_path())
    }

    /// Returns the token with which `quorate apply` calls `member`.
    pub fn derive_apply_token(&self, member: &Member) -> Result<Token, ConfigError> {
        Ok(self.load_authority()?.derive_apply_token(member.peer_public_key))
    }

    /// Returns the cluster's authority and those that the operator has added to a bot's `ca.pem`, in PEM format.
    pub fn read_trusted_authorities(&self) -> Result<String, ConfigError> {
        let paths = self.layout.list_client_config_paths().into_iter().map(|path| path.with_file_name(CA_FILE));
        let texts = paths.filter_map(|path| read_text(&path).ok());
        Ok(texts.fold(self.read_client_ca_pem()?, |all_text, text| all_text + "\n" + &text))
    }

    /// Signs the document with which executors write the formats of `version`, and build its bytes from `first_slot` on.
    pub fn set_cluster_version(&mut self, version: ClusterVersion, first_slot: Slot) -> Result<(), ConfigError> {
        let content =
            ClusterDocument { cluster_version: version, cluster_version_slot: first_slot, ..self.copy_content() };
        self.save_successor(content)
    }

    fn load_authority(&self) -> Result<CertificateAuthority, ConfigError> {
        CertificateAuthority::load(self.get_document().cluster_id, &self.layout.get_ca_key_path())
    }

    fn copy_content(&self) -> ClusterDocument {
        ClusterDocument::clone(self.get_document())
    }

    /// Returns `content` as a successor of the present document and of `others`. Writes nothing.
    fn sign_successor(
        &self,
        mut content: ClusterDocument,
        others: &[SignedDocument],
    ) -> Result<Arc<SignedDocument>, ConfigError> {
        let parents = others.iter().chain([&**self.get_document()]).map(SignedDocument::get_lineage);
        (content.version, content.ancestors) = DocumentLineage::compute_successor(&Vec::from_iter(parents));
        content.inherit_period_span(others.iter().chain([&**self.get_document()]).map(|parent| &**parent));
        SignedDocument::sign(&content, &self.load_authority()?).map(Arc::new)
    }

    fn save_successor(&mut self, content: ClusterDocument) -> Result<(), ConfigError> {
        self.save_document(self.sign_successor(content, &[])?)
    }

    fn save_document(&mut self, document: Arc<SignedDocument>) -> Result<(), ConfigError> {
        let configs = self.configs.iter().map(|config| config.with_document(Arc::clone(&document)));
        let configs = configs.collect::<Result<_, _>>()?;
        document.save(&self.layout.get_document_path())?;
        self.configs = configs;
        self.copy_document()
    }

    fn copy_document(&self) -> Result<(), ConfigError> {
        let text = self.get_document().to_text();
        let paths = self.configs.iter().map(ExecutorConfig::get_document_path);
        let mut outdated_paths = paths.filter(|path| read_text(path).ok().as_ref() != Some(&text));
        outdated_paths.try_for_each(|path| write_text(&path, &text))
    }

    /// Returns the configurations after `change`, which [`Self::save_configs`] can write. Writes nothing.
    fn prepare_configs(&self, change: impl FnMut(&mut ExecutorConfig)) -> Result<Vec<ExecutorConfig>, ConfigError> {
        let mut configs = self.configs.clone();
        configs.iter_mut().for_each(change);
        configs.iter().try_for_each(|config| config.validate())?;
        Ok(configs)
    }

    /// Writes the first executor's file last. The checks of each change read that one, so an interrupted change can
    /// be run again.
    fn save_configs(&mut self, configs: Vec<ExecutorConfig>) -> Result<(), ConfigError> {
        configs.iter().rev().try_for_each(|config| config.save(&self.layout.get_executor_config_path(&config.name)))?;
        self.configs = configs;
        Ok(())
    }
}
