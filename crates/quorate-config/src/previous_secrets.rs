//! The earlier secrets of a token with the scope `admin`, one per line and newest first.
//!
//! An executor accepts only an earlier secret until it has the cluster document with the new one, and an emergency stop
//! must work meanwhile. These commands do not learn when that has happened, so a revocation keeps the file.

use std::path::Path;

use crate::client_config::ClientConfig;
use crate::error::{ConfigError, WithPath};
use crate::files::{read_secret_text, write_text};
use crate::tokens::Token;

const FILE_NAME: &str = "previous-tokens";

/// Returns the secrets that rotations have replaced in the directory of `client_config_path`.
pub fn load_previous_secrets(client_config_path: &Path) -> Result<Vec<Token>, ConfigError> {
    let path = client_config_path.with_file_name(FILE_NAME);
    if !path.exists() {
        return Ok(Vec::new());
    }
    read_secret_text(&path)?.lines().map(Token::parse).collect::<Result<_, _>>().with_path(&path)
}

/// Must precede the write of a new secret. A secret that cannot be read does not keep the token from being rotated.
pub(crate) fn retain_current_secret(client_config_path: &Path) -> Result<(), ConfigError> {
    let current = ClientConfig::load(client_config_path).and_then(|config| config.load_token()).ok();
    let tokens = current.into_iter().chain(load_previous_secrets(client_config_path)?);
    let text = String::from_iter(tokens.map(|token| format!("{}\n", token.expose_secret())));
    write_text(&client_config_path.with_file_name(FILE_NAME), &text)
}
