//! Keeps the list of [`crate::previous_endpoints`] in every directory that has it.

use super::ClusterDirectory;
use crate::client_config::Endpoint;
use crate::document::{ClusterDocument, Member};
use crate::error::ConfigError;
use crate::previous_endpoints::{load_previous_endpoints, save_previous_endpoints};

impl ClusterDirectory {
    /// Returns the members of the document, once for each earlier URL at which they may still run.
    pub fn list_previous_members(&self) -> Result<Vec<Member>, ConfigError> {
        let create_member = |Endpoint { name, url, .. }| {
            let member = self.get_document().iter_members().find(|member| member.name == name)?;
            Some(Member { api_url: url, ..member.clone() })
        };
        Ok(self.load_previous_endpoints()?.into_iter().filter_map(create_member).collect())
    }

    /// Removes the earlier URLs of executor `name`, which has answered at its present one or has been replaced.
    pub fn remove_previous_endpoints(&self, name: &str) -> Result<(), ConfigError> {
        let mut endpoints = self.load_previous_endpoints()?;
        let count = endpoints.len();
        endpoints.retain(|endpoint| endpoint.name != name);
        if endpoints.len() < count { self.save_previous_endpoints(&endpoints) } else { Ok(()) }
    }

    /// Adds the URLs that `successor` changes for a machine that it keeps. Must precede the change of any `client.toml`.
    pub(super) fn retain_present_endpoints(&self, successor: &ClusterDocument) -> Result<(), ConfigError> {
        let mut endpoints = self.load_previous_endpoints()?;
        for (config, new_member) in self.configs.iter().zip(successor.iter_members()) {
            let (member, region) = (config.get_own_member(), config.get_region_name(config.get_own_index()));
            let endpoint =
                Endpoint { name: member.name.clone(), region: region.to_owned(), url: member.api_url.clone() };
            if member.peer_public_key != new_member.peer_public_key {
                endpoints.retain(|endpoint| endpoint.name != member.name);
            } else if member.api_url != new_member.api_url && !endpoints.contains(&endpoint) {
                endpoints.push(endpoint);
            }
        }
        self.save_previous_endpoints(&endpoints)
    }

    pub(super) fn load_previous_endpoints(&self) -> Result<Vec<Endpoint>, ConfigError> {
        load_previous_endpoints(&self.layout.get_document_path())
    }

    /// Writes the authority's list last, so that a repeated command completes the copies.
    fn save_previous_endpoints(&self, endpoints: &[Endpoint]) -> Result<(), ConfigError> {
        let mut paths = self.layout.list_client_config_paths().into_iter().chain([self.layout.get_document_path()]);
        paths.try_for_each(|path| save_previous_endpoints(&path, endpoints))
    }
}
