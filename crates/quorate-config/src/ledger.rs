//! The `[ledger]` table: which ledger an executor uses, and how it reaches it.

use std::net::SocketAddr;
use std::path::PathBuf;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{ConfigError, HIDDEN_URL, check_range, check_unique, check_value};
use crate::executor_config::check_destination;
use crate::keys::PublicKey;
use crate::settings::Settings;

/// The value of `settings.max_blockhash_age` that the Solana connection accepts.
const SOLANA_MAX_BLOCKHASH_AGE: u64 = 151;
/// A pin may be four blocks old, and a leader that drops a transaction has four more.
const SOLANA_LIFETIME_SLOTS: u64 = 16;
const MAX_WATCHED_ACCOUNT_COUNT: usize = 99;

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum LedgerConfig {
    Simulated(LedgerAddresses),
    Solana(SolanaConfig),
}

/// The ports of the simulated ledger.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerAddresses {
    /// UDP.
    pub submission_address: SocketAddr,
    /// TCP.
    pub feed_address: SocketAddr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "kind", rename = "solana")]
pub struct SolanaConfig {
    /// The executor's own node.
    pub rpc_url: String,
    pub genesis_hash: PublicKey,
    /// No block below this height holds a transaction of the cluster.
    pub first_block_height: u64,
    /// The accounts that strategies may read, and the lookup tables. It affects the bytes.
    #[serde(default)]
    pub watched_accounts: Vec<PublicKey>,
    /// The price of a request that names none, in micro-lamports. It affects the bytes.
    #[serde(default)]
    pub compute_unit_price: u64,
    #[serde(default = "get_true")]
    pub send_to_leaders: bool,
    /// The key by whose stake leaders rate-limit the executor. Absent: a new key without stake.
    pub tpu_identity_file: Option<PathBuf>,
    #[serde(default)]
    pub send_rpc_urls: Vec<String>,
}

fn get_true() -> bool {
    true
}

impl<'de> Deserialize<'de> for LedgerConfig {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = toml::Table::deserialize(deserializer)?;
        let config = match table.remove("kind") {
            None => table.try_into().map(Self::Simulated),
            Some(kind) if kind.as_str() == Some("simulated") => table.try_into().map(Self::Simulated),
            Some(kind) if kind.as_str() == Some("solana") => table.try_into().map(Self::Solana),
            Some(kind) => {
                return Err(D::Error::custom(format!("kind is {kind}; expected \"simulated\" or \"solana\"")));
            }
        };
        config.map_err(|error| D::Error::custom(error.to_string().trim_end().replace('\n', " ")))
    }
}

impl From<LedgerAddresses> for LedgerConfig {
    fn from(addresses: LedgerAddresses) -> Self {
        Self::Simulated(addresses)
    }
}

impl LedgerConfig {
    pub(crate) fn validate(&self, settings: &Settings) -> Result<(), ConfigError> {
        match self {
            Self::Simulated(addresses) => {
                check_destination("ledger.submission_address", addresses.submission_address)?;
                check_destination("ledger.feed_address", addresses.feed_address)
            }
            Self::Solana(solana) => solana.validate(settings),
        }
    }

    /// Returns the names and values that must be equal on all executors.
    pub fn list_shared_values(&self) -> Vec<(&'static str, String)> {
        let Self::Solana(solana) = self else { return vec![("ledger.kind", "simulated".to_owned())] };
        let mut watched: Vec<_> = solana.watched_accounts.iter().map(|address| address.0).collect();
        watched.sort_unstable();
        let digest = <sha2::Sha256 as sha2::Digest>::digest(watched.as_flattened());
        vec![
            ("ledger.kind", "solana".to_owned()),
            ("ledger.genesis_hash", solana.genesis_hash.to_string()),
            ("ledger.compute_unit_price", solana.compute_unit_price.to_string()),
            ("ledger.watched_accounts", format!("{} with the hash {}", watched.len(), hex::encode(&digest[..8]))),
        ]
    }
}

impl SolanaConfig {
    pub fn new(rpc_url: String, genesis_hash: PublicKey, first_block_height: u64) -> Self {
        Self {
            rpc_url,
            genesis_hash,
            first_block_height,
            watched_accounts: Vec::new(),
            compute_unit_price: 0,
            send_to_leaders: true,
            tpu_identity_file: None,
            send_rpc_urls: Vec::new(),
        }
    }

    /// Returns the defaults of `[settings]` on Solana.
    pub fn create_default_settings() -> Settings {
        Settings {
            lifetime_slots: SOLANA_LIFETIME_SLOTS,
            max_blockhash_age: SOLANA_MAX_BLOCKHASH_AGE,
            ..Settings::default()
        }
    }

    fn validate(&self, settings: &Settings) -> Result<(), ConfigError> {
        let age = settings.max_blockhash_age;
        let requirement = format_args!("expected {SOLANA_MAX_BLOCKHASH_AGE} on Solana");
        check_value(age == SOLANA_MAX_BLOCKHASH_AGE, "settings.max_blockhash_age", age, requirement)?;
        // A bank lists 150 blockhashes.
        check_range("settings.lifetime_slots", settings.lifetime_slots, 2..=age)?;
        let count = self.watched_accounts.len();
        check_range("number of ledger.watched_accounts", count, 0..=MAX_WATCHED_ACCOUNT_COUNT)?;
        check_unique("ledger.watched_accounts", self.watched_accounts.iter().copied())?;
        let urls = self.send_rpc_urls.iter().map(|url| ("ledger.send_rpc_urls", url));
        for (key, url) in [("ledger.rpc_url", &self.rpc_url)].into_iter().chain(urls) {
            let (scheme, rest) = url.split_once("://").unwrap_or_default();
            let is_valid = ["http", "https"].contains(&scheme) && !rest.is_empty();
            check_value(is_valid, key, HIDDEN_URL, "expected an http or https URL")?;
        }
        let has_route = self.send_to_leaders || !self.send_rpc_urls.is_empty();
        check_value(has_route, "ledger.send_to_leaders", false, "expected true while ledger.send_rpc_urls is empty")
    }
}
