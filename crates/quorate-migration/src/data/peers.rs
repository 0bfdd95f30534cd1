//! The connections of a migration, which use the executors' catch-up addresses and certificates.

use std::io;
use std::time::Duration;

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

pub struct TlsPeers {
    endpoint: StreamEndpoint,
    /// The coordinator accepts no connection.
    listener: Option<StreamListener>,
}

impl TlsPeers {
    pub fn new(endpoint: StreamEndpoint, own_index: ExecutorIndex) -> anyhow::Result<Self> {
        Ok(Self { listener: (own_index != COORDINATOR_INDEX).then(|| endpoint.listen()).transpose()?, endpoint })
    }
}

impl Stream for PeerStream {
    fn remove_timeout(&self) -> io::Result<()> {
        self.replace_timeout_with_keepalive()
    }
}

impl Peers for TlsPeers {
    fn connect_peer(&self, peer: ExecutorIndex) -> io::Result<Box<dyn Stream>> {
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
