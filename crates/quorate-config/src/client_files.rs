//! The directory of each bot: its `client.toml`, token and `ca.pem`.

use std::path::Path;

use crate::PublicMember;
use crate::certificates::replace_authorities;
use crate::client_config::{ClientConfig, Endpoint};
use crate::document::ClusterDocument;
use crate::error::ConfigError;
use crate::files::{FORMAT_VERSION, get_directory, read_text, write_text, write_toml};
use crate::layout::{CA_FILE, ClusterLayout};
use crate::tokens::Token;

const TOKEN_FILE: &str = "token";

/// Writes the client configuration `path`, and its token and CA certificate beside it.
pub(crate) fn write_client_directory(
    path: &Path,
    document: &ClusterDocument,
    token: &Token,
    ca_pem: &str,
) -> Result<(), ConfigError> {
    let members = select_seeds(document).into_iter();
    let config = ClientConfig {
        version: FORMAT_VERSION,
        region: None,
        token_file: TOKEN_FILE.into(),
        ca_file: Some(CA_FILE.into()),
        endpoints: members.map(|PublicMember { name, region, url, .. }| Endpoint { name, region, url }).collect(),
        base_directory: get_directory(path).to_owned(),
    };
    write_token_file(&config.base_directory, token)?;
    write_text(&config.base_directory.join(CA_FILE), ca_pem)?;
    write_toml(path, &config)
}

/// Returns as many executors as the first group has, in the same regions. They alternate among the groups, so that
/// the loss of one leaves others that forward.
fn select_seeds(document: &ClusterDocument) -> Vec<PublicMember> {
    let (groups, mut seeds) = (document.to_public().groups, Vec::new());
    for (index, default) in groups[0].executors.iter().enumerate() {
        let members = groups.iter().cycle().skip(index).take(groups.len()).flat_map(|group| &group.executors);
        let mut members = members.filter(|member| member.region == default.region && !seeds.contains(*member));
        seeds.push(members.next().expect("the first group has a member for each seed").clone());
    }
    seeds
}

pub(crate) fn write_token_file(client_directory: &Path, token: &Token) -> Result<(), ConfigError> {
    write_text(&client_directory.join(TOKEN_FILE), &format!("{}\n", token.expose_secret()))
}

pub(crate) fn update_client_endpoints(layout: &ClusterLayout, name: &str, api_url: &str) -> Result<(), ConfigError> {
    for path in layout.list_client_config_paths() {
        let mut config = ClientConfig::load(&path)?;
        let endpoints = config.endpoints.iter_mut().filter(|endpoint| endpoint.name == name);
        endpoints.for_each(|endpoint| endpoint.url = api_url.to_owned());
        write_toml(&path, &config)?;
    }
    Ok(())
}

/// Makes every bot's `ca.pem` hold `ca_pem` instead of the authority of `previous_pem`, and keeps any other authority.
pub fn replace_client_authority(layout: &ClusterLayout, previous_pem: &str, ca_pem: &str) -> Result<(), ConfigError> {
    let paths = layout.list_client_config_paths().into_iter().map(|path| path.with_file_name(CA_FILE));
    for path in paths.filter(|path| path.exists()) {
        if let Some(text) = replace_authorities(&read_text(&path)?, previous_pem, ca_pem) {
            write_text(&path, &text)?;
        }
    }
    Ok(())
}
