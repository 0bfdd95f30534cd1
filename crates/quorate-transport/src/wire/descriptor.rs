//! What two executors must agree on before they exchange votes.
//!
//! The descriptor is encoded with postcard. It is the Noise prologue, and is therefore authenticated. It travels in
//! clear text, so that an executor with other keys can still name the difference.

use std::fmt::Debug;

use quorate_types::ExecutorIndex;
use quorate_wire::{decode_value, encode_value};
use serde::{Deserialize, Serialize};

use crate::settings::LinkSettings;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descriptor {
    pub cluster_id: [u8; 16],
    pub executor_count: u8,
    pub sender_index: u8,
    pub receiver_index: u8,
    pub sender_key: [u8; 32],
    pub receiver_key: [u8; 32],
    pub required_values: Vec<(String, String)>,
}

impl Descriptor {
    /// Returns what the owner of `settings` sends to `peer`.
    pub fn new(settings: &LinkSettings, peer: ExecutorIndex) -> Self {
        Self {
            cluster_id: settings.cluster_id,
            executor_count: settings.public_keys.len() as u8,
            sender_index: settings.own_index as u8,
            receiver_index: peer as u8,
            sender_key: settings.public_keys[settings.own_index],
            receiver_key: settings.public_keys[peer],
            required_values: settings.required_values.clone(),
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode_value(self, &mut bytes);
        bytes
    }

    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        decode_value(&mut bytes).ok().filter(|_| bytes.is_empty())
    }

    /// Compares the descriptor that this executor sends with the one that it received, and describes the first
    /// difference that forbids a session.
    pub fn check_compatible(&self, remote: &Self) -> Result<(), String> {
        check_equal("cluster_id", hex::encode(self.cluster_id), hex::encode(remote.cluster_id))?;
        check_equal("the number of executors", self.executor_count, remote.executor_count)?;
        check_equal("the peer's executor index", self.receiver_index, remote.sender_index)?;
        check_equal("this executor's index", self.sender_index, remote.receiver_index)?;
        let to_text = |key: [u8; 32]| bs58::encode(key).into_string();
        check_equal("the peer's peer_public_key", to_text(self.receiver_key), to_text(remote.sender_key))?;
        check_equal("this executor's peer_public_key", to_text(self.sender_key), to_text(remote.receiver_key))?;
        for (local, remote) in self.required_values.iter().zip(&remote.required_values) {
            check_equal("the name of a required setting", &local.0, &remote.0)?;
            check_equal(&local.0, &local.1, &remote.1)?;
        }
        check_equal("the number of required settings", self.required_values.len(), remote.required_values.len())
    }
}

fn check_equal<T: PartialEq + Debug>(name: &str, local: T, remote: T) -> Result<(), String> {
    if local == remote { Ok(()) } else { Err(format!("{name} differs: {local:?} here, {remote:?} at the peer")) }
}
