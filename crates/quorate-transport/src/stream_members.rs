//! The executors that may hold catch-up streams. A stream ends when its certificate leaves them.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Mutex, Weak};

use arc_swap::ArcSwap;
use quorate_types::ExecutorIndex;

use crate::settings::PeerSettings;

/// The peer of a stream, as its handshake has shown it.
#[derive(Clone, Copy)]
pub(crate) struct PeerIdentity {
    pub index: ExecutorIndex,
    certificate_sha256: [u8; 32],
}

pub(crate) struct StreamMembers {
    executors: ArcSwap<Vec<PeerSettings>>,
    sockets: Mutex<Vec<(PeerIdentity, Weak<TcpStream>)>>,
}

impl StreamMembers {
    pub fn new(executors: Vec<PeerSettings>) -> Self {
        Self { executors: ArcSwap::from_pointee(executors), sockets: Mutex::default() }
    }

    pub fn get_executors(&self) -> Arc<Vec<PeerSettings>> {
        self.executors.load_full()
    }

    /// Also shuts down the sockets of replaced certificates, because a peer can prolong a read or a write for ever.
    pub fn set_executors(&self, executors: Vec<PeerSettings>) {
        let sockets = self.sockets.lock().expect("no holder panics");
        self.executors.store(Arc::new(executors));
        let replaced = sockets.iter().filter(|(peer, _)| self.check_peer(*peer).is_err());
        replaced.filter_map(|(_, socket)| socket.upgrade()).for_each(|socket| _ = socket.shutdown(Shutdown::Both));
    }

    /// Returns the executor with `certificate_sha256`, whose replacement then shuts down `socket`.
    pub fn register_socket(&self, certificate_sha256: [u8; 32], socket: &Arc<TcpStream>) -> Option<PeerIdentity> {
        let mut sockets = self.sockets.lock().expect("no holder panics");
        let index = self.executors.load().iter().position(|member| member.certificate_sha256 == certificate_sha256)?;
        let peer = PeerIdentity { index, certificate_sha256 };
        sockets.retain(|(_, socket)| socket.strong_count() > 0);
        sockets.push((peer, Arc::downgrade(socket)));
        Some(peer)
    }

    pub fn check_peer(&self, peer: PeerIdentity) -> io::Result<()> {
        let member = &self.executors.load()[peer.index];
        if member.certificate_sha256 != peer.certificate_sha256 {
            let message = format!("the stream's certificate of executor {} has been replaced", member.name);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(())
    }
}
