//! What the transport needs to know about the cluster.

use std::net::SocketAddr;

use quorate_types::ExecutorIndex;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// When a link sends each datagram twice. Duplicates use only spare capacity in every mode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Redundancy {
    /// While the link loses datagrams.
    #[default]
    Adaptive,
    Always,
    Never,
}

/// The settings of one executor's links.
#[derive(Clone)]
pub struct LinkSettings {
    pub cluster_id: [u8; 16],
    pub own_index: ExecutorIndex,
    /// This executor's X25519 key.
    pub secret_key: [u8; 32],
    /// The X25519 keys of all executors, by executor index.
    pub public_keys: Vec<[u8; 32]>,
    /// The names and values of the settings that must be equal on both ends of a link.
    pub required_values: Vec<(String, String)>,
    /// The largest UDP payload.
    pub max_datagram_bytes: usize,
    pub redundancy: Redundancy,
}

impl LinkSettings {
    /// Returns the default settings with keys that anybody can derive, for simulations and tests.
    pub fn with_insecure_keys(own_index: ExecutorIndex, executor_count: usize) -> Self {
        let get_secret_key = |index: usize| [index as u8 + 1; 32];
        let derive_public_key = |index| {
            let key = aws_lc_rs::agreement::PrivateKey::from_private_key(
                &aws_lc_rs::agreement::X25519,
                &get_secret_key(index),
            );
            let public_key = key.expect("any 32 bytes are a key").compute_public_key().expect("the key is valid");
            public_key.as_ref().try_into().expect("an X25519 key has 32 bytes")
        };
        Self {
            cluster_id: [0; 16],
            own_index,
            secret_key: get_secret_key(own_index),
            public_keys: (0..executor_count).map(derive_public_key).collect(),
            required_values: Vec::new(),
            max_datagram_bytes: 1372,
            redundancy: Redundancy::default(),
        }
    }
}

/// Where an executor is reached.
#[derive(Clone, Debug)]
pub struct PeerSettings {
    pub name: String,
    /// Datagrams go to this address, and are accepted only from it. Both are `None` while a name is unresolved.
    pub peer_address: Option<SocketAddr>,
    pub catch_up_address: Option<SocketAddr>,
    pub certificate_sha256: [u8; 32],
}

/// The settings of one executor's catch-up streams.
pub struct StreamSettings {
    pub own_index: ExecutorIndex,
    /// All executors, by executor index.
    pub executors: Vec<PeerSettings>,
    pub listen_address: SocketAddr,
    /// The DNS name that every executor's certificate has.
    pub server_name: &'static str,
    pub ca_certificates: Vec<CertificateDer<'static>>,
    pub certificate_chain: Vec<CertificateDer<'static>>,
    pub private_key: PrivateKeyDer<'static>,
}
