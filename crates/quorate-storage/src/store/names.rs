//! The names behind the ids in outcomes, which must outlast the API tokens and fee payers that have them.
//!
//! The file is text: a line with the format version, then one line per name.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use super::OutcomeStore;
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "names";
const HEADER_LINE: &str = "version 2";

impl OutcomeStore {
    /// Durably adds `names`, each a line of text, and returns all that the store has.
    pub fn merge_names(&self, names: impl IntoIterator<Item = String>) -> Result<BTreeSet<String>> {
        let _guard = self.names_lock.lock();
        let path = self.shared.layout.directory.join(FILE_NAME);
        let bytes = if path.exists() { StorageFile::open_read_only(&path)?.read_intact_bytes()? } else { Vec::new() };
        // An id is a hash of its name, so a damaged line matches no outcome.
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.split(['\n', '\0']).skip(1).filter(|line| !line.is_empty());
        let mut all_names: BTreeSet<_> = lines.map(str::to_owned).collect();
        let stored_count = all_names.len();
        all_names.extend(names);
        if all_names.len() > stored_count {
            let text = all_names.iter().fold(format!("{HEADER_LINE}\n"), |text, name| text + name + "\n");
            let file = StorageFile::create_temporary(&path)?;
            file.write_at(text.as_bytes(), 0)?;
            file.publish(&path)?;
        }
        self.name_count.store(all_names.len(), Ordering::Relaxed);
        Ok(all_names)
    }

    /// Returns the length of the last result of [`OutcomeStore::merge_names`], without I/O.
    pub fn get_name_count(&self) -> usize {
        self.name_count.load(Ordering::Relaxed)
    }
}
