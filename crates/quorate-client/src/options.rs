//! How a client reaches a cluster.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quorate_api::config::{ClientConfig, ConfigError, Endpoint, Token};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::results::Observer;

/// A byte stream to an executor. The client adds TLS and HTTP/2.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Connection for T {}

/// Opens the stream to the executor with the given name, for example through a proxy. If it returns `None`, the client
/// connects to the executor's URL.
pub type Connector =
    Arc<dyn Fn(&str) -> Option<BoxFuture<'static, std::io::Result<Box<dyn Connection>>>> + Send + Sync>;

/// Sends a datagram to the endpoint with the given index, and must not block. If it returns `false`, the client sends
/// the datagram to the host and port of the endpoint's URL.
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
    /// One to seven executors. Indexes in results refer to this list.
    pub endpoints: Vec<Endpoint>,
    pub token: Token,
    /// The authority that signed the executors' certificates. Required for `https` endpoints.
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
