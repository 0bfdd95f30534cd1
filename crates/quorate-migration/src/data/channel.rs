//! The messages between the coordinator and one participant, each after its length (4 bytes), in postcard's encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::os::unix::net::UnixStream;

use itertools::Itertools;
use quorate_types::{IntentKey, Slot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::released::{Budget, DiskSummary};

/// Each end writes this first. An executor that runs the protocol sends its genesis hash instead.
const GREETING: &[u8; 32] = b"quorate migration to format 7..\n";
const MAX_MESSAGE_BYTES: usize = 1 << 30;
const BATCH_LENGTH: usize = 4096;

/// A hash of everything that the executors store alike.
pub type Digest = u128;

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// Every executor of the earlier release has stopped. The messages that follow are, in order: [`Report`] from the
    /// participant, [`ScanPlan`], [`ScanResult`] and the sorted copies from the participant, [`UnitedState`] and the
    /// united outcomes, and the [`Digest`] from the participant.
    Prepare,
    /// The participant replies whether it has installed the directory with this digest.
    Commit(Digest),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub disk: DiskSummary,
    pub genesis_hash: [u8; 32],
    pub newest_slot: Slot,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanPlan {
    pub slots: RangeInclusive<Slot>,
    pub fee_payers: BTreeSet<[u8; 32]>,
    /// If no directory names its ledger: the slot and the signature of a landing that the ledger must have.
    pub expected_landing: Option<(Slot, [[u8; 32]; 2])>,
}

/// The timestamp of the plan's last block, or why this executor's ledger nodes did not supply every block.
pub type ScanResult = Result<u64, String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnitedState {
    pub genesis_hash: [u8; 32],
    pub scanned_slots: RangeInclusive<Slot>,
    /// The timestamp of the last scanned block.
    pub end_time_ms: u64,
    pub retention_floor: Slot,
    pub is_stopped: bool,
    pub names: BTreeSet<String>,
    /// The start of the caps' period that contains `end_time_ms`.
    pub period_start_s: u64,
    /// What was spent in that period.
    pub sums: BTreeMap<Budget, u64>,
    /// Each raises an alarm.
    pub foreign_keys: Vec<IntentKey>,
}

/// The migration starts over after this error, and ends after any other.
#[derive(Debug, thiserror::Error)]
pub enum ChannelError {
    #[error("the connection to executor {0} failed: {1}")]
    Disconnected(String, io::Error),
    #[error("executor {0} is not migrating")]
    NotMigrating(String),
}

pub trait Stream: Read + Write + Send {
    /// A step of the migration can take hours, during which the other end sends nothing.
    fn remove_timeout(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Stream for UnixStream {}

pub struct Channel {
    stream: Box<dyn Stream>,
    pub peer_name: String,
}

impl Channel {
    /// `connection` is the result of connecting to the executor `peer_name`.
    pub fn open(connection: io::Result<Box<dyn Stream>>, peer_name: &str) -> Result<Self, ChannelError> {
        let exchange_greetings = |mut stream: Box<dyn Stream>| {
            stream.write_all(GREETING)?;
            stream.flush()?;
            let mut greeting = [0; GREETING.len()];
            stream.read_exact(&mut greeting)?;
            stream.remove_timeout().map(|()| (stream, greeting))
        };
        let peer_name = peer_name.to_owned();
        match connection.and_then(exchange_greetings) {
            Ok((stream, greeting)) if greeting == *GREETING => Ok(Self { stream, peer_name }),
            Ok(_) => Err(ChannelError::NotMigrating(peer_name)),
            Err(error) => Err(ChannelError::Disconnected(peer_name, error)),
        }
    }

    pub fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let mut bytes = postcard::to_extend(message, vec![0; 4])?;
        let length = bytes.len() - 4;
        anyhow::ensure!(length <= MAX_MESSAGE_BYTES, "a message has length={length}, limit={MAX_MESSAGE_BYTES}");
        bytes[..4].copy_from_slice(&(length as u32).to_le_bytes());
        let result = self.stream.write_all(&bytes).and_then(|()| self.stream.flush());
        Ok(result.map_err(|error| ChannelError::Disconnected(self.peer_name.clone(), error))?)
    }

    pub fn receive_message<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        let mut read_message = || {
            let mut length = [0; 4];
            self.stream.read_exact(&mut length)?;
            let length = u32::from_le_bytes(length) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(io::Error::other(format!("a message has length={length}, limit={MAX_MESSAGE_BYTES}")));
            }
            let mut bytes = vec![0; length];
            self.stream.read_exact(&mut bytes)?;
            postcard::from_bytes(&bytes).map_err(io::Error::other)
        };
        Ok(read_message().map_err(|error| ChannelError::Disconnected(self.peer_name.clone(), error))?)
    }

    /// Yields the batches of [`send_items`], or ends with an error.
    pub fn receive_batches<T: DeserializeOwned>(&mut self) -> impl Iterator<Item = anyhow::Result<Vec<T>>> {
        let batches = std::iter::repeat_with(|| self.receive_message::<Vec<T>>());
        batches.take_while(|batch| !batch.as_ref().is_ok_and(Vec::is_empty)).take_while_inclusive(Result::is_ok)
    }
}

pub fn broadcast_message(channels: &mut [Channel], message: &impl Serialize) -> anyhow::Result<()> {
    channels.iter_mut().try_for_each(|channel| channel.send_message(message))
}

/// Sends `items` to every channel in batches, and then an empty batch.
pub fn send_items<T: Serialize>(
    channels: &mut [Channel],
    mut items: impl Iterator<Item = anyhow::Result<T>>,
) -> anyhow::Result<()> {
    loop {
        let batch: Vec<T> = items.by_ref().take(BATCH_LENGTH).try_collect()?;
        broadcast_message(channels, &batch)?;
        if batch.is_empty() {
            return Ok(());
        }
    }
}
