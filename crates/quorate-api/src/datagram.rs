//! The datagram that carries backups. `docs/reference/api.md` has the format.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use prost::Message;

use crate::limits::MAX_DATAGRAM_BATCH_BYTES;
use crate::proto::CallBatch;

pub const DATAGRAM_KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
pub const MAX_DATAGRAM_BYTES: usize = NONCE_LEN + MAX_DATAGRAM_BATCH_BYTES + TAG_BYTES;

/// The plaintext start of a datagram, which is also its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatagramHeader {
    pub session_id: u32,
    /// It starts at 1, and must never repeat under one key.
    pub sequence: u64,
}

impl DatagramHeader {
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (session_id, rest) = datagram.split_first_chunk()?;
        Some(Self { session_id: u32::from_be_bytes(*session_id), sequence: u64::from_be_bytes(*rest.first_chunk()?) })
    }
}

pub struct DatagramKey(LessSafeKey);

impl DatagramKey {
    /// Returns `None` unless `bytes` has [`DATAGRAM_KEY_BYTES`].
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Some(Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, bytes).ok()?)))
    }

    /// Replaces the content of `datagram`.
    pub fn seal_batch(&self, header: DatagramHeader, batch: &CallBatch, datagram: &mut Vec<u8>) {
        datagram.clear();
        datagram.extend(header.session_id.to_be_bytes());
        datagram.extend(header.sequence.to_be_bytes());
        batch.encode_raw(datagram);
        let (nonce, content) = datagram.split_first_chunk_mut().expect("the header has the length of a nonce");
        let tag = self.0.seal_in_place_separate_tag(Nonce::assume_unique_for_key(*nonce), Aad::empty(), content);
        datagram.extend(tag.expect("the content is far below the cipher's limit").as_ref());
    }

    /// Returns `None` unless `datagram` is authentic and holds a batch.
    pub fn open_batch(&self, datagram: &mut [u8]) -> Option<CallBatch> {
        let (nonce, content) = datagram.split_first_chunk_mut()?;
        let plaintext = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), content).ok()?;
        CallBatch::decode(Bytes::copy_from_slice(plaintext)).ok()
    }
}
