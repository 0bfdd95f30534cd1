//! TCP links.
//!
//! The emulator terminates each connection and opens another to the server, so the kernel's TCP sees a perfect
//! network. What a long or lossy path would do to it is reproduced by holding bytes back: see [`queue`].

mod acceptor;
mod connection;
mod pipe;
mod queue;
mod relay;

use std::net::SocketAddr;
use std::sync::Arc;

pub use acceptor::Acceptor;
pub use relay::{StreamRelay, StreamRelayHandle};

use crate::emulator::path::Path;
use crate::emulator::plan::TrafficClass;

/// What the connections of one link have in common.
pub struct StreamRoute {
    pub class: TrafficClass,
    pub server_address: SocketAddr,
    pub to_server_path: Arc<Path>,
    pub to_client_path: Arc<Path>,
}

impl StreamRoute {
    fn get_destination(&self) -> SocketAddr {
        self.to_server_path.get_conditions().destination.unwrap_or(self.server_address)
    }
}
