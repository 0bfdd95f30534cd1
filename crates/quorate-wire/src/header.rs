//! The header of a packet: the cluster version and the incarnations that the sender knows.

use std::collections::VecDeque;

use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, MAX_EXECUTOR_COUNT};
use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, DecodeError, decode_value, encode_value};

/// How many of its own earlier vectors an executor still recognizes by hash.
const HISTORY_LENGTH: usize = 16;

type VectorHash = [u8; 8];

#[derive(Serialize, Deserialize)]
enum Header {
    Hash(VectorHash),
    Full(Box<Incarnations>),
}

/// Encodes the incarnations that every packet carries: as a hash if the receiver has shown that it holds the same.
pub struct HeaderCodec {
    /// That of the packets to send.
    pub version: ClusterVersion,
    /// This executor's vectors, newest first. Never empty.
    history: VecDeque<(VectorHash, Incarnations)>,
    peer_hashes: [Option<VectorHash>; MAX_EXECUTOR_COUNT],
}

impl HeaderCodec {
    pub fn new(incarnations: &Incarnations) -> Self {
        let history = [(hash_vector(incarnations), *incarnations)].into();
        Self { version: ClusterVersion::OLDEST, history, peer_hashes: Default::default() }
    }

    pub fn get_incarnations(&self) -> &Incarnations {
        &self.history[0].1
    }

    pub fn set_incarnations(&mut self, incarnations: &Incarnations) {
        self.history.truncate(HISTORY_LENGTH - 1);
        self.history.push_front((hash_vector(incarnations), *incarnations));
    }

    pub fn encode_header(&self, receiver: ExecutorIndex, output: &mut Vec<u8>) {
        let (hash, incarnations) = &self.history[0];
        let is_known = self.peer_hashes[receiver] == Some(*hash);
        let header = if is_known { Header::Hash(*hash) } else { Header::Full(Box::new(*incarnations)) };
        encode_value(&(self.version, header), output);
    }

    /// Returns the incarnations that `sender` knows, or `None` for an unknown hash; the caller then drops the packet.
    pub fn decode_header(
        &mut self,
        sender: ExecutorIndex,
        input: &mut &[u8],
    ) -> Result<Option<Incarnations>, DecodeError> {
        ClusterVersion::decode(input)?;
        let (hash, incarnations) = match decode_value(input)? {
            Header::Hash(hash) => (hash, self.history.iter().find(|entry| entry.0 == hash).map(|entry| entry.1)),
            Header::Full(incarnations) => (hash_vector(&incarnations), Some(*incarnations)),
        };
        self.peer_hashes[sender] = Some(hash);
        Ok(incarnations)
    }
}

fn hash_vector(incarnations: &Incarnations) -> VectorHash {
    let mut bytes = Vec::new();
    encode_value(incarnations, &mut bytes);
    xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes()
}
