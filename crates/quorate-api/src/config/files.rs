//! Reading of configuration and secret files.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde::de::DeserializeOwned;

use super::error::{ConfigError, WithPath, check_range};
use super::token::TOKEN_PREFIX;

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Container platforms mount a secret read-only for a group of the process. No umask gives a new file this mode.
const MOUNTED_SECRET_MODE: u32 = 0o440;
/// The version of every generated TOML file.
pub const FORMAT_VERSION: u32 = 1;

pub fn check_version(version: u32) -> Result<(), ConfigError> {
    check_range("version", version, 1..=FORMAT_VERSION)
}

/// Reads a UTF-8 file of at most 1 MiB, without its byte order mark.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    read_open_file(File::open(path).with_path(path)?).with_path(path)
}

/// Like [`read_text`], but refuses a file that anyone except its owner can access, unless its mode is 440. If `path`
/// does not exist, it reads the systemd credential that has its file name, whose permissions are systemd's concern.
pub fn read_secret_text(path: &Path) -> Result<String, ConfigError> {
    if let (Some(directory), Some(file_name)) = (std::env::var_os("CREDENTIALS_DIRECTORY"), path.file_name())
        && let credential_path = Path::new(&directory).join(file_name)
        && !path.exists()
        && credential_path.exists()
    {
        return read_text(&credential_path);
    }
    let file = File::open(path).with_path(path)?;
    let mode = file.metadata().with_path(path)?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 && mode != MOUNTED_SECRET_MODE {
        return Err(ConfigError::UnsafePermissions { mode }).with_path(path);
    }
    read_open_file(file).with_path(path)
}

fn read_open_file(file: File) -> Result<String, ConfigError> {
    let mut text = String::new();
    if file.take(MAX_FILE_BYTES + 1).read_to_string(&mut text)? as u64 > MAX_FILE_BYTES {
        return Err(ConfigError::from_message(format_args!("the file exceeds {MAX_FILE_BYTES} bytes")));
    }
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Parses TOML. An error names the position and the key, and never quotes the line, which may hold an API key.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, ConfigError> {
    let describe_error = |error: &toml::de::Error, key: Option<String>| {
        let preceding_text = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or(text);
        let line_index = preceding_text.matches('\n').count();
        let column_index = preceding_text.chars().rev().take_while(|&character| character != '\n').count();
        let line_text = text.lines().nth(line_index).unwrap_or_default();
        let mut cause = match line_text.contains(TOKEN_PREFIX) {
            true => "the line holds a token, which belongs in the file that token_file names".to_owned(),
            false => key.map_or_else(String::new, |key| key + ": ") + &remove_quoted_text(error.message()),
        };
        if line_text.contains('\u{a0}') {
            cause += "; the line has a no-break space (U+00A0)";
        }
        let (line, column) = (line_index + 1, column_index + 1);
        ConfigError::from_message(format_args!("TOML parse error at line {line}, column {column}: {cause}"))
    };
    let deserializer = toml::Deserializer::parse(text).map_err(|error| describe_error(&error, None))?;
    serde_path_to_error::deserialize(deserializer)
        .map_err(|error| describe_error(error.inner(), error.path().iter().next().map(|_| error.path().to_string())))
}

/// Removes the value from Serde's message `invalid type: string "VALUE", expected ...`.
fn remove_quoted_text(message: &str) -> String {
    let parts = message.split_once("string \"").zip(message.rsplit_once("\", expected"));
    parts.map_or_else(|| message.to_owned(), |((start, _), (_, end))| format!("{start}string, expected{end}"))
}

/// Returns the directory against which the relative paths inside the file `path` resolve.
pub fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
