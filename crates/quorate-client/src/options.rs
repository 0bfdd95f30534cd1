//! How a client reaches a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quorate_api::config::{ClientConfig, ConfigError, Endpoint, Token};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use crate::results::Observer;

/// A longer timeout, such as `Duration::MAX`, would overflow an `Instant`.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 86_400);

/// A byte stream to an executor. The client adds TLS and HTTP/2.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

/// Opens the stream to the executor with the given name, for example through a proxy. If it returns `None`, the client
/// connects to the executor's URL.
pub type Connector =
    Arc<dyn Fn(&str) -> Option<BoxFuture<'static, std::io::Result<Box<dyn Connection>>>> + Send + Sync>;

/// Sends a datagram to the endpoint with the given index, and must not block. If it returns `false`, the client sends
/// the datagram to the host and port of the endpoint's URL. The indexes of a group follow those of the earlier groups.
pub type DatagramSender = Arc<dyn Fn(usize, &[u8]) -> bool + Send + Sync>;

/// How the backups of intents travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BackupTransport {
    /// As UDP datagrams, and on the stream to an executor that those do not reach.
    #[default]
    Datagram,
    /// On the streams only, for a network that forbids UDP. It costs more CPU, and under packet loss a failover misses
    /// triggers; see `journal/backups.md`.
    Stream,
}

#[derive(Clone)]
pub struct ClientOptions {
    /// The seeds: one to seven executors, from which the client learns the others. With one group, an endpoint index
    /// refers to this list, followed by the other executors. With several, it refers to the executors of the id's group.
    pub endpoints: Vec<Endpoint>,
    pub token: Token,
    /// The authority that signs the executors' certificates and the cluster document. Required for `https` endpoints.
    /// Without the cluster's own authority, the client uses only `endpoints`.
    pub ca_pem: Option<String>,
    /// The region in which the bot runs. Its executors are preferred unless another is clearly faster.
    pub region: Option<String>,
    /// How long the client follows an intent, and how long `connect` waits for a ready executor.
    pub timeout: Duration,
    /// Further intents are rejected while this many have no result.
    pub max_in_flight_count: usize,
    pub backup_transport: BackupTransport,
    pub observer: Option<Arc<dyn Observer>>,
    pub connector: Option<Connector>,
    pub datagram_sender: Option<DatagramSender>,
}

impl ClientOptions {
    pub fn new(endpoints: Vec<Endpoint>, token: Token) -> Self {
        Self {
            endpoints,
            token,
            ca_pem: None,
            region: None,
            timeout: Duration::from_secs(60),
            max_in_flight_count: 200_000,
            backup_transport: BackupTransport::default(),
            observer: None,
            connector: None,
            datagram_sender: None,
        }
    }

    /// Returns the end of a `timeout` that begins now.
    pub(crate) fn compute_deadline(&self) -> Instant {
        Instant::now() + self.timeout.min(MAX_TIMEOUT)
    }

    /// Reads a `client.toml` of `quorate init`, and the token and certificate files that it names.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::from_config(&ClientConfig::load(path)?)
    }

    pub fn from_config(config: &ClientConfig) -> Result<Self, ConfigError> {
        Ok(Self {
            ca_pem: config.load_ca_pem()?,
            region: config.region.clone(),
            ..Self::new(config.endpoints.clone(), config.load_token()?)
        })
    }
}
