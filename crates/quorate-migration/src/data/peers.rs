//! The connections of a migration, which use the executors' catch-up addresses and certificates.

use std::io;
use std::time::Duration;

use quorate_config::ExecutorConfig;
use quorate_executor::{create_stream_endpoint, resolve_stream_members};
use quorate_transport::{IncomingStream, PeerStream, StreamEndpoint, StreamListener};
use quorate_types::ExecutorIndex;

use super::channel::Stream;
use super::{COORDINATOR_INDEX, RETRY_DELAY};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

pub trait Peers: Sync {
    fn connect_peer(&self, peer: ExecutorIndex) -> io::Result<Box<dyn Stream>>;

    /// Waits for an authenticated connection.
    fn accept_peer(&self) -> (ExecutorIndex, Box<dyn Stream>);
}

pub struct TlsPeers<'a> {
    config: &'a ExecutorConfig,
    endpoint: StreamEndpoint,
    /// The coordinator accepts no connection.
    listener: Option<StreamListener>,
}

impl<'a> TlsPeers<'a> {
    pub fn new(config: &'a ExecutorConfig) -> anyhow::Result<Self> {
        let endpoint = create_stream_endpoint(config, Default::default())?;
        let listener = (config.get_own_index() != COORDINATOR_INDEX).then(|| endpoint.listen()).transpose()?;
        Ok(Self { config, endpoint, listener })
    }
}

impl Stream for PeerStream {
    fn remove_timeout(&self) -> io::Result<()> {
        self.replace_timeout_with_keepalive()
    }
}

impl Peers for TlsPeers<'_> {
    fn connect_peer(&self, peer: ExecutorIndex) -> io::Result<Box<dyn Stream>> {
        resolve_stream_members(self.config, &self.endpoint);
        Ok(Box::new(self.endpoint.connect(peer, CONNECT_TIMEOUT)?))
    }

    fn accept_peer(&self) -> (ExecutorIndex, Box<dyn Stream>) {
        let listener = self.listener.as_ref().expect("only a participant accepts connections");
        loop {
            match listener.accept().and_then(IncomingStream::authenticate) {
                Ok(stream) => return (stream.get_peer(), Box::new(stream)),
                Err(error) => tracing::warn!("migration: cannot accept a connection: {error}"),
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }
}
