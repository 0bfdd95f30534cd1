//! The settings of a ledger process.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use quorate_transaction::BLOCKHASH_HISTORY_SLOTS;

use crate::ChainOptions;
use crate::store::{Genesis, MIN_BODY_LIMIT_BYTES};

pub const DEFAULT_SEED: u64 = 1;
pub const DEFAULT_ACCOUNT_COUNT: u32 = 100_000;
pub const DEFAULT_MAX_BLOCKHASH_AGE: u16 = 150;
pub const DEFAULT_SLOT_MS: u64 = 400;
pub const DEFAULT_BODY_LIMIT_BYTES: u64 = 4 << 30;
pub const DEFAULT_SYNC_INTERVAL_US: u64 = 1000;
/// A snapshot must fit in one feed frame.
const MAX_ACCOUNT_COUNT: u32 = 1_000_000;

#[derive(Clone, Debug)]
pub struct LedgerSettings {
    pub data_directory: PathBuf,
    pub submission_address: SocketAddr,
    pub feed_address: SocketAddr,
    pub rpc_address: SocketAddr,
    /// This and the next two are fixed when the directory is created. `None` takes the stored or the default value.
    pub seed: Option<u64>,
    pub account_count: Option<u32>,
    pub max_blockhash_age: Option<u16>,
    /// Fixed when the directory is created. The default takes the stored value.
    pub chain: ChainOptions,
    pub slot_duration: Duration,
    /// Zero keeps no bodies.
    pub body_limit_bytes: u64,
    /// The least time between two syncs of the log. It trades receipt latency against load on the disk.
    pub sync_interval: Duration,
    pub verifier_count: usize,
    /// A benchmark turns it off, and verifies them after its run: see `journal/ledger-verification.md`.
    pub verifies_signatures: bool,
    /// The addresses of the [`crate::RemoteReceiver`]s. The ledger repeats none of their checks.
    pub receiver_ips: Vec<IpAddr>,
}

/// Returns the number of the process's own CPUs, or else half of the machine's; between 1 and 12.
pub fn get_default_verifier_count() -> usize {
    let get_machine_share = || std::thread::available_parallelism().map_or(1, usize::from) / 2;
    quorate_scheduling::get_process_cpu_count().unwrap_or_else(get_machine_share).clamp(1, 12)
}

impl LedgerSettings {
    /// Returns the defaults, with free loopback ports.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        Self {
            data_directory: data_directory.into(),
            submission_address: address,
            feed_address: address,
            rpc_address: address,
            seed: None,
            account_count: None,
            max_blockhash_age: None,
            chain: ChainOptions::default(),
            slot_duration: Duration::from_millis(DEFAULT_SLOT_MS),
            body_limit_bytes: DEFAULT_BODY_LIMIT_BYTES,
            sync_interval: Duration::from_micros(DEFAULT_SYNC_INTERVAL_US),
            verifier_count: get_default_verifier_count(),
            verifies_signatures: true,
            receiver_ips: Vec::new(),
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let ranges = [
            ("slot_ms", self.slot_duration.as_millis(), 1..=3_600_000),
            ("sync_interval_us", self.sync_interval.as_micros(), 0..=100_000),
            ("verifier_count", self.verifier_count as u128, 1..=256),
            ("account_count", self.account_count.unwrap_or(1).into(), 1..=MAX_ACCOUNT_COUNT.into()),
            ("max_blockhash_age", self.max_blockhash_age.unwrap_or(1).into(), 1..=BLOCKHASH_HISTORY_SLOTS as u128 - 1),
        ];
        for (name, value, range) in ranges {
            ensure!(range.contains(&value), "{name}={value} is outside {} to {}", range.start(), range.end());
        }
        ensure!(
            self.body_limit_bytes == 0 || self.body_limit_bytes >= MIN_BODY_LIMIT_BYTES,
            "body_limit_bytes={} must be 0 or at least {MIN_BODY_LIMIT_BYTES}",
            self.body_limit_bytes
        );
        self.chain.validate()
    }

    pub(crate) fn create_genesis(&self) -> Genesis {
        let mut genesis = Genesis::new(
            self.seed.unwrap_or(DEFAULT_SEED),
            self.account_count.unwrap_or(DEFAULT_ACCOUNT_COUNT),
            self.max_blockhash_age.unwrap_or(DEFAULT_MAX_BLOCKHASH_AGE),
        );
        genesis.chain = self.chain;
        genesis
    }

    /// Fails if a given value differs from the one in `genesis`.
    pub(crate) fn check_genesis(&self, genesis: &Genesis) -> Result<()> {
        let values = [
            ("seed", self.seed, genesis.seed),
            ("account_count", self.account_count.map(u64::from), genesis.account_count.into()),
            ("max_blockhash_age", self.max_blockhash_age.map(u64::from), genesis.max_blockhash_age.into()),
        ];
        for (name, given_value, stored_value) in values {
            let value = given_value.unwrap_or(stored_value);
            let directory = self.data_directory.display();
            ensure!(value == stored_value, "{name}={value}, but {directory} was created with {name}={stored_value}");
        }
        ensure!(
            self.chain.is_default() || self.chain == genesis.chain,
            "{:?}, but {} was created with {:?}",
            self.chain,
            self.data_directory.display(),
            genesis.chain
        );
        Ok(())
    }
}
