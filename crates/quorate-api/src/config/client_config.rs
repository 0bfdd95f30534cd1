//! The file with which a bot or the command line reaches a cluster.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use http::Uri;
use serde::{Deserialize, Serialize};

use super::error::{ConfigError, HIDDEN_URL, WithPath, check_range, check_unique, check_value};
use super::files::{check_version, get_directory, parse_toml, read_text};
use super::token::{Token, contains_token};

/// One executor's API. gRPC and HTTP share the URL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub name: String,
    pub region: String,
    pub url: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub version: u32,
    /// The region in which the bot runs.
    pub region: Option<String>,
    pub token_file: PathBuf,
    pub ca_file: Option<PathBuf>,
    #[serde(rename = "endpoint")]
    pub endpoints: Vec<Endpoint>,
    /// The directory against which relative paths resolve.
    #[serde(skip)]
    pub base_directory: PathBuf,
}

impl ClientConfig {
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config = Self::parse(&read_text(path)?).with_path(path)?;
        Ok(Self { base_directory: get_directory(path).to_owned(), ..config })
    }

    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let config: Self = parse_toml(text)?;
        check_version(config.version)?;
        // An error about such a file would quote the token.
        for (key, path) in [("token_file", Some(&config.token_file)), ("ca_file", config.ca_file.as_ref())] {
            if path.is_some_and(|path| contains_token(&path.to_string_lossy())) {
                let message = format_args!("{key} holds a token, which belongs in the file that token_file names");
                return Err(ConfigError::from_message(message));
            }
        }
        check_range("number of endpoint entries", config.endpoints.len(), 1..=quorate_types::MAX_EXECUTOR_COUNT)?;
        check_unique("endpoint.name", config.endpoints.iter().map(|endpoint| &endpoint.name))?;
        for endpoint in &config.endpoints {
            let key = format!("endpoint {}: url", endpoint.name);
            parse_api_host(&key, &endpoint.url)?;
            let has_authority = config.ca_file.is_some() || !endpoint.url.starts_with("https:");
            check_value(has_authority, key, HIDDEN_URL, "https needs ca_file")?;
        }
        Ok(config)
    }

    pub fn load_token(&self) -> Result<Token, ConfigError> {
        Token::load(&self.base_directory.join(&self.token_file))
    }

    /// Returns the certificates in `ca_file` as PEM text.
    pub fn load_ca_pem(&self) -> Result<Option<String>, ConfigError> {
        self.ca_file.as_ref().map(|file| read_text(&self.base_directory.join(file))).transpose()
    }
}

/// Returns the host of an API URL. Refuses plain HTTP to a host other than loopback, which would expose the token.
pub fn parse_api_host(key: &str, url: &str) -> Result<String, ConfigError> {
    let uri = url.parse::<Uri>().unwrap_or_default();
    let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
        return Err(ConfigError::from_value(key, HIDDEN_URL, "expected https://HOST:PORT or http://127.0.0.1:PORT"));
    };
    let host = host.trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    check_value(scheme == "https" || is_loopback, key, HIDDEN_URL, "an address other than loopback needs https")?;
    Ok(host.to_owned())
}
