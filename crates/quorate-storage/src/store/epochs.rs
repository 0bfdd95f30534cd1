//! The starts of a store. After a crash, a restored backup or a replaced disk, the same sequence numbers can hold other
//! outcomes. A reader's position therefore names the epoch, the time between two starts, in which it was read.
//!
//! The file is the magic, a random id and the store's length for each start (8 bytes each), and a CRC-32.

use std::path::Path;

use crate::control::{verify_checksum, write_checksum};
use crate::error::Result;
use crate::file::StorageFile;

const FILE_NAME: &str = "epochs";
const MAGIC: [u8; 4] = *b"QRE2";

/// The id and the first sequence number of each epoch, oldest first.
pub(super) struct Epochs(Vec<[u64; 2]>);

impl Epochs {
    /// Durably starts an epoch in a store of `outcome_count` outcomes, which the epoch `last_id` has written, unless
    /// that is zero.
    pub fn start_epoch(directory: &Path, outcome_count: u64, last_id: u64) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        // Without the earlier epochs no earlier position is valid, so a damaged file needs no repair.
        let mut epochs = match path.exists() {
            true => decode_epochs(&StorageFile::open_read_only(&path)?.read_intact_bytes()?).unwrap_or_default(),
            false => Vec::new(),
        };
        // A partial restore has left the file of another history.
        if last_id != 0 && !epochs.iter().any(|epoch| epoch[0] == last_id) {
            epochs.clear();
        }
        epochs.push([rand::random_range(1..=u64::MAX), outcome_count]);
        let values = epochs.as_flattened().iter().flat_map(|value| value.to_le_bytes());
        let mut bytes: Vec<u8> = MAGIC.into_iter().chain(values).chain([0; 4]).collect();
        write_checksum(&mut bytes, 0);
        let file = StorageFile::create_temporary(&path)?;
        file.write_at(&bytes, 0)?;
        file.publish(&path).map(|()| Self(epochs))
    }

    pub fn get_current_id(&self) -> u64 {
        self.0[self.0.len() - 1][0]
    }

    /// Returns whether every start since the epoch `id` has found the outcomes before `sequence`.
    pub fn has_kept_prefix(&self, id: u64, sequence: u64) -> bool {
        let index = self.0.iter().position(|epoch| epoch[0] == id);
        index.is_some_and(|index| self.0[index + 1..].iter().all(|&[_, outcome_count]| sequence <= outcome_count))
    }
}

fn decode_epochs(bytes: &[u8]) -> Option<Vec<[u64; 2]>> {
    let values = verify_checksum(bytes, 0).ok()?.strip_prefix(&MAGIC)?.as_chunks().0;
    Some(values.as_chunks::<2>().0.iter().map(|pair| pair.map(u64::from_le_bytes)).collect())
}
