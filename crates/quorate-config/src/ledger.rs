//! The `[ledger]` table: which ledger an executor uses, and how it reaches it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use quorate_transaction::builtin::{EXCHANGE_PROGRAM, LENDING_PROGRAM};
use quorate_transaction::programs::{ASSOCIATED_TOKEN_PROGRAM, TOKEN_2022_PROGRAM, TOKEN_PROGRAM};
use quorate_transaction::{Address, Limits, WatchRule};
use quorate_types::{MAX_PIN_AGE_SLOTS, SOLANA_MAX_PIN_AGE_SLOTS};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::{ConfigError, HIDDEN_URL, check_destination, check_range, check_unique, check_value};
use crate::keys::PublicKey;
use crate::settings::Settings;

/// The value of `settings.max_blockhash_age` that the Solana connection accepts.
const SOLANA_MAX_BLOCKHASH_AGE: u64 = 151;
const SOLANA_SLOT_MS: u64 = 200;
/// A pin may be eight blocks old, a window of 2 s takes ten, and each leader that drops a transaction has four more.
const SOLANA_LIFETIME_SLOTS: u64 = 32;
/// Twice the 32 blocks that finality takes under Tower BFT.
pub(crate) const SOLANA_FENCE_SLOTS: u64 = 64;
const MAX_WATCHED_ACCOUNT_COUNT: usize = 99;
const MAX_PRICE_ACCOUNT_COUNT: usize = 128;
/// With 200 ms slots, a lower rate leaves too little for the polls and for catching up.
const MIN_NODE_REQUESTS_PER_S: u32 = 30;
const MAX_REQUESTS_PER_S: u32 = 1_000_000;

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum LedgerConfig {
    Simulated(LedgerAddresses),
    Solana(Box<SolanaConfig>),
}

/// The `[ledger]` table of a cluster file.
#[derive(Default, Serialize)]
pub(crate) struct LedgerTable {
    /// The keys that go to each executor's own file.
    #[serde(flatten)]
    pub config: Option<LedgerConfig>,
    /// They go to the cluster document.
    pub watch: Vec<WatchRule>,
}

impl LedgerTable {
    pub fn is_empty(&self) -> bool {
        self.config.is_none() && self.watch.is_empty()
    }
}

impl<'de> Deserialize<'de> for LedgerTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = toml::Table::deserialize(deserializer)?;
        let watch = table.remove("watch").map(toml::Value::try_into).transpose();
        let watch = watch.map_err(|error| D::Error::custom(format_args!("watch: {}", format_error(error))))?;
        let config = (!table.is_empty()).then(|| table.try_into()).transpose();
        Ok(Self {
            config: config.map_err(|error| D::Error::custom(format_error(error)))?,
            watch: watch.unwrap_or_default(),
        })
    }
}

fn format_error(error: toml::de::Error) -> String {
    error.to_string().trim_end().replace('\n', " ")
}

/// The ports of the simulated ledger.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerAddresses {
    /// UDP.
    pub submission_address: SocketAddr,
    /// TCP.
    pub feed_address: SocketAddr,
    /// The largest IP packet to `submission_address`. Without it, each submission has a datagram of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu_bytes: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, tag = "kind", rename = "solana")]
pub struct SolanaConfig {
    /// The executor's own node.
    pub rpc_url: String,
    /// A second node that only this executor uses. It replaces `rpc_url` for every purpose.
    pub own_fallback_rpc_url: Option<String>,
    /// Nodes that executors may share. One only confirms, with two peers, that blocks which the own nodes lack hold
    /// nothing new.
    #[serde(default)]
    pub fallback_rpc_urls: Vec<String>,
    /// A Yellowstone gRPC server, which counts as an own node.
    pub geyser_url: Option<String>,
    /// By the URL of a node, or one of `send_rpc_urls`: headers for every request to it, such as a provider's key.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rpc_headers: BTreeMap<String, BTreeMap<String, String>>,
    /// The limit on the calls to each node.
    #[serde(default = "get_default_request_rate")]
    pub max_requests_per_s: u32,
    pub genesis_hash: PublicKey,
    /// No block below this height holds a transaction of the cluster.
    pub first_block_height: u64,
    /// Lets a new data directory start although a fee payer has paid for intents below `first_block_height`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub forget_ids: bool,
    /// The accounts that strategies may read. It affects the bytes.
    #[serde(default)]
    pub watched_accounts: Vec<PublicKey>,
    /// The lowest price of a request that names none, in micro-lamports. It affects the bytes.
    #[serde(default)]
    pub compute_unit_price: u64,
    /// A request that names no price pays this percentile of the recent fees. Zero turns that off.
    #[serde(default = "get_default_percentile")]
    pub price_percentile: u8,
    /// The recent fees are those of transactions that write these accounts.
    #[serde(default)]
    pub price_accounts: Vec<PublicKey>,
    #[serde(default = "get_true")]
    pub send_to_leaders: bool,
    /// The key by whose stake leaders rate-limit the executor. Absent: a new key without stake.
    pub tpu_identity_file: Option<PathBuf>,
    #[serde(default)]
    pub send_rpc_urls: Vec<String>,
    #[serde(default, rename = "send_endpoint", skip_serializing_if = "Vec::is_empty")]
    pub send_endpoints: Vec<SendEndpoint>,
}

/// An entry of `send_rpc_urls` with options.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SendEndpoint {
    pub url: String,
    #[serde(default)]
    pub headers: BTreeMap<String, String>,
    pub max_requests_per_s: Option<u32>,
    /// If there are any, the endpoint gets the transactions that name one, and no other target gets those.
    #[serde(default)]
    pub tip_accounts: Vec<PublicKey>,
}

fn get_default_request_rate() -> u32 {
    50
}

fn get_default_percentile() -> u8 {
    75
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
        config.map_err(|error| D::Error::custom(format_error(error)))
    }
}

impl From<LedgerAddresses> for LedgerConfig {
    fn from(addresses: LedgerAddresses) -> Self {
        Self::Simulated(addresses)
    }
}

impl From<SolanaConfig> for LedgerConfig {
    fn from(config: SolanaConfig) -> Self {
        Self::Solana(Box::new(config))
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

    /// Fails if the executor `name`, which has this table, cannot stream the accounts of `watch_rules`.
    pub(crate) fn check_stream(&self, name: &str, watch_rules: &[WatchRule]) -> Result<(), ConfigError> {
        match self {
            _ if watch_rules.is_empty() => Ok(()),
            Self::Simulated(_) => Err(ConfigError::from_message("ledger.watch needs ledger.kind = \"solana\"")),
            Self::Solana(solana) if solana.geyser_url.is_some() => Ok(()),
            Self::Solana(_) => Err(ConfigError::from_message(format_args!(
                "ledger.watch needs a ledger.geyser_url for executor {name}"
            ))),
        }
    }

    pub fn get_max_pin_age_slots(&self) -> u64 {
        match self {
            Self::Simulated(_) => MAX_PIN_AGE_SLOTS,
            Self::Solana(_) => SOLANA_MAX_PIN_AGE_SLOTS,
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
            own_fallback_rpc_url: None,
            fallback_rpc_urls: Vec::new(),
            geyser_url: None,
            max_requests_per_s: get_default_request_rate(),
            genesis_hash,
            first_block_height,
            forget_ids: false,
            rpc_headers: BTreeMap::new(),
            watched_accounts: Vec::new(),
            compute_unit_price: 0,
            price_percentile: get_default_percentile(),
            price_accounts: Vec::new(),
            send_to_leaders: true,
            tpu_identity_file: None,
            send_rpc_urls: Vec::new(),
            send_endpoints: Vec::new(),
        }
    }

    /// Returns the defaults of `[settings]` on Solana.
    pub fn create_default_settings() -> Settings {
        Settings {
            slot_ms: SOLANA_SLOT_MS,
            lifetime_slots: SOLANA_LIFETIME_SLOTS,
            max_blockhash_age: SOLANA_MAX_BLOCKHASH_AGE,
            ..Settings::default()
        }
    }

    /// Returns the default of `limits.allowed_programs` on Solana, which has no simulated market.
    pub fn list_default_programs() -> Vec<Address> {
        let mut programs = Limits::default().allowed_programs;
        programs.retain(|program| ![LENDING_PROGRAM, EXCHANGE_PROGRAM].contains(program));
        programs.extend([TOKEN_PROGRAM, TOKEN_2022_PROGRAM, ASSOCIATED_TOKEN_PROGRAM]);
        programs
    }

    /// Returns the nodes whose blocks count toward a refusal, in the order of preference.
    pub fn iter_own_urls(&self) -> impl Iterator<Item = &String> {
        [&self.rpc_url].into_iter().chain(&self.own_fallback_rpc_url)
    }

    /// Returns `send_rpc_urls` and `send_endpoints` in one form.
    pub fn list_send_endpoints(&self) -> Vec<SendEndpoint> {
        let plain = self.send_rpc_urls.iter().map(|url| {
            let headers = self.rpc_headers.get(url).cloned().unwrap_or_default();
            SendEndpoint { url: url.clone(), headers, ..SendEndpoint::default() }
        });
        plain.chain(self.send_endpoints.iter().cloned()).collect()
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
        check_range("number of ledger.price_accounts", self.price_accounts.len(), 0..=MAX_PRICE_ACCOUNT_COUNT)?;
        check_range("ledger.price_percentile", self.price_percentile, 0..=100)?;
        check_range(
            "ledger.max_requests_per_s",
            self.max_requests_per_s,
            MIN_NODE_REQUESTS_PER_S..=MAX_REQUESTS_PER_S,
        )?;
        check_url("ledger.rpc_url", &self.rpc_url)?;
        self.own_fallback_rpc_url.iter().try_for_each(|url| check_url("ledger.own_fallback_rpc_url", url))?;
        self.fallback_rpc_urls.iter().try_for_each(|url| check_url("ledger.fallback_rpc_urls", url))?;
        self.geyser_url.iter().try_for_each(|url| check_url("ledger.geyser_url", url))?;
        self.rpc_headers.keys().try_for_each(|url| check_url("a key of ledger.rpc_headers", url))?;
        self.send_rpc_urls.iter().try_for_each(|url| check_url("ledger.send_rpc_urls", url))?;
        for endpoint in &self.send_endpoints {
            check_url("ledger.send_endpoint.url", &endpoint.url)?;
            let rate = endpoint.max_requests_per_s.unwrap_or(1);
            check_range("ledger.send_endpoint.max_requests_per_s", rate, 1..=MAX_REQUESTS_PER_S)?;
        }
        let has_route = self.send_to_leaders || !self.list_send_endpoints().is_empty();
        let requirement = "expected true while there is no ledger.send_endpoint and ledger.send_rpc_urls is empty";
        check_value(has_route, "ledger.send_to_leaders", false, requirement)
    }
}

fn check_url(key: &str, url: &str) -> Result<(), ConfigError> {
    let (scheme, rest) = url.split_once("://").unwrap_or_default();
    let is_valid = ["http", "https"].contains(&scheme) && !rest.is_empty();
    check_value(is_valid, key, HIDDEN_URL, "expected an http or https URL")
}
