//! The secret with which a client authenticates.

use std::fmt;
use std::path::Path;

use rand::TryRngCore;

use super::error::{ConfigError, WithPath};
use super::files::read_secret_text;

/// Lets a secret scanner recognize a token.
pub const TOKEN_PREFIX: &str = "qrt_";

/// A generated token has about 44 characters after its prefix.
const MIN_SECRET_LENGTH: usize = 32;

pub(super) fn contains_token(text: &str) -> bool {
    let is_secret = |rest: &str| rest.bytes().take_while(u8::is_ascii_alphanumeric).count() >= MIN_SECRET_LENGTH;
    text.split(TOKEN_PREFIX).skip(1).any(is_secret)
}

/// A bearer token whose `Debug` output omits the secret.
#[derive(Clone, PartialEq, Eq)]
pub struct Token(String);

impl Token {
    /// Returns a token with 256 random bits, which is why a fast hash without salt suffices to store it.
    pub fn generate() -> Self {
        let mut bytes = [0; 32];
        rand::rngs::OsRng.try_fill_bytes(&mut bytes).expect("the operating system provides random bytes");
        Self(format!("{TOKEN_PREFIX}{}", bs58::encode(bytes).into_string()))
    }

    /// Ignores surrounding white space.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        let text = text.trim();
        if text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(ConfigError::from_message("expected one token of printable ASCII characters without spaces"));
        }
        Ok(Self(text.to_owned()))
    }

    /// Reads a token file. Refuses one that other users can access.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read_secret_text(path)?).with_path(path)
    }

    pub fn expose_secret(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(..)")
    }
}
