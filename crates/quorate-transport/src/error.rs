//! Errors at start-up.

use std::net::SocketAddr;

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("cannot bind {key} = {address}: {error}")]
    Bind { key: &'static str, address: SocketAddr, error: std::io::Error },
    #[error("invalid [identity] files: {0}")]
    Identity(String),
}
