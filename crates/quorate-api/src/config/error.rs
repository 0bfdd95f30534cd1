//! Errors that name the file, the key and the value.

use std::fmt::{Arguments, Debug, Display};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// The value in an error about a URL.
pub const HIDDEN_URL: Arguments = format_args!("<URL>");

/// No message contains the content of a key or token file, or a URL, which can hold an API key.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("{0}")]
    Io(std::io::Error),
    #[error("{0}")]
    Syntax(String),
    #[error("{key} = {value}: {requirement}")]
    InvalidValue { key: String, value: String, requirement: String },
    #[error(
        "mode {mode:03o} gives other users access to a secret; run `chmod 600` on the file, or `chmod 440` if its group must read it"
    )]
    UnsafePermissions { mode: u32 },
    #[error("{}: {error}", hide_urls(&path.to_string_lossy()))]
    InFile { path: PathBuf, error: Box<ConfigError> },
}

impl ConfigError {
    pub fn from_value(key: impl Display, value: impl Debug, requirement: impl Display) -> Self {
        Self::InvalidValue {
            key: key.to_string(),
            value: hide_urls(&format!("{value:?}")),
            requirement: requirement.to_string(),
        }
    }

    pub fn from_message(message: impl Display) -> Self {
        Self::Syntax(hide_urls(&message.to_string()))
    }
}

/// Replaces each word that holds a URL or its query, whichever key it was pasted under.
fn hide_urls(text: &str) -> String {
    text.split(' ')
        .map(|word| if word.contains("://") || word.contains('?') { "<URL>" } else { word })
        .collect::<Vec<_>>()
        .join(" ")
}

impl From<std::io::Error> for ConfigError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error)
    }
}

pub trait WithPath<T> {
    fn with_path(self, path: &Path) -> Result<T, ConfigError>;
}

impl<T, E: Into<ConfigError>> WithPath<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> Result<T, ConfigError> {
        self.map_err(|error| ConfigError::InFile { path: path.to_owned(), error: Box::new(error.into()) })
    }
}

pub fn check_value(
    is_valid: bool,
    key: impl Display,
    value: impl Debug,
    requirement: impl Display,
) -> Result<(), ConfigError> {
    if is_valid { Ok(()) } else { Err(ConfigError::from_value(key, value, requirement)) }
}

pub fn check_range<T: PartialOrd + Debug + Display>(
    key: impl Display,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), ConfigError> {
    check_value(range.contains(&value), key, value, format_args!("expected {} to {}", range.start(), range.end()))
}

/// Checks a name that becomes part of file names and metric labels.
pub fn check_name(key: &str, name: &str) -> Result<(), ConfigError> {
    let is_valid = name.len() <= 48
        && name.starts_with(|character: char| character.is_alphanumeric())
        && name.chars().all(|character| character.is_alphanumeric() || "-_.".contains(character));
    check_value(is_valid, key, name, "expected 1 to 48 bytes: a letter or digit, then letters, digits, '-', '_' or '.'")
}

pub fn check_unique<T: PartialEq + Debug>(key: &str, values: impl IntoIterator<Item = T>) -> Result<(), ConfigError> {
    let mut earlier_values = Vec::new();
    for value in values {
        check_value(!earlier_values.contains(&value), key, &value, "occurs more than once")?;
        earlier_values.push(value);
    }
    Ok(())
}

pub fn check_destination(key: impl Display, address: SocketAddr) -> Result<(), ConfigError> {
    let is_reachable = !address.ip().is_unspecified() && address.port() != 0;
    check_value(is_reachable, key, address, "expected a specific IP address and port")
}
