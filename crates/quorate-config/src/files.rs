//! Writing of configuration and secret files.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

pub use quorate_api::config::files::*;
use serde::Serialize;

use crate::error::{ConfigError, WithPath};
use crate::layout::list_entries;
use crate::toml_update::update_document;

const TEMPORARY_PREFIX: &str = ".tmp";
const TEMPORARY_SUFFIX_LENGTH: usize = 6;

/// Writes `value` to `path`, and keeps the comments and the layout of an existing file that is valid TOML.
pub fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(ConfigError::from_message).with_path(path)?;
    let updated_text = read_text(path).and_then(|old_text| update_document(&old_text, &text));
    write_text(path, &updated_text.unwrap_or(text))
}

/// Replaces `path` atomically and durably with a file of mode 600.
pub fn write_text(path: &Path, text: &str) -> Result<(), ConfigError> {
    let write = || -> std::io::Result<()> {
        let directory = get_directory(path);
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let mut file = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .rand_bytes(TEMPORARY_SUFFIX_LENGTH)
            .tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().with_path(path)
}

/// Removes what an interrupted [`write_text`] has left in `directory`, which may be a secret.
pub(crate) fn remove_temporary_files(directory: PathBuf) -> Result<(), ConfigError> {
    let is_temporary = |path: &PathBuf| {
        let suffix = path.file_name().and_then(|name| name.to_str()?.strip_prefix(TEMPORARY_PREFIX));
        suffix.is_some_and(|suffix| suffix.len() == TEMPORARY_SUFFIX_LENGTH) && path.is_file()
    };
    list_entries(directory).filter(is_temporary).try_for_each(|path| std::fs::remove_file(&path).with_path(&path))
}
