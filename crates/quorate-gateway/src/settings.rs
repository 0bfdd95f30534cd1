//! The part of an executor's configuration that the gateway uses.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quorate_config::{ConfigError, ExecutorConfig, TlsIdentity, TokenHash, TokenSet};
use quorate_rules::Quorums;
use quorate_types::ExecutorIndex;

use crate::Forwarder;

#[derive(Debug)]
pub struct GatewaySettings {
    pub listen_address: SocketAddr,
    /// Required unless `listen_address` is a loopback address.
    pub tls_identity: Option<TlsIdentity>,
    /// The first content of the [`TokenTable`](crate::TokenTable).
    pub tokens: TokenSet,
    pub apply_token_sha256: TokenHash,
    pub retired_fee_payers_path: PathBuf,
    pub executor_names: Vec<String>,
    pub executor_index: ExecutorIndex,
    pub region: String,
    pub slot_duration: Duration,
    /// How long a request's body, or a message of a stream, may take to arrive.
    pub body_timeout: Duration,
    /// The limit for HTTP/1.1 headers, an idle HTTP/1.1 connection, and the reply to an HTTP/2 ping.
    pub idle_timeout: Duration,
    pub thread_count: usize,
    /// `None` in a cluster of one group.
    pub forwarder: Option<Arc<Forwarder>>,
}

impl GatewaySettings {
    pub const DEFAULT_BODY_TIMEOUT: Duration = Duration::from_secs(5);
    pub const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

    pub fn from_executor_config(config: &ExecutorConfig, thread_count: usize) -> Result<Self, ConfigError> {
        let executor_index = config.get_own_index();
        Ok(Self {
            listen_address: config.listen.api,
            tls_identity: config.load_api_identity()?,
            tokens: config.document.tokens.clone(),
            apply_token_sha256: config.get_own_member().apply_token_sha256,
            retired_fee_payers_path: config.get_retired_fee_payers_path(),
            executor_names: config.topology.get_executor_names().to_vec(),
            executor_index,
            region: config.get_region_name(executor_index).to_owned(),
            slot_duration: Duration::from_millis(config.settings.slot_ms),
            body_timeout: Self::DEFAULT_BODY_TIMEOUT,
            idle_timeout: Self::DEFAULT_IDLE_TIMEOUT,
            thread_count,
            forwarder: Forwarder::from_config(config)?,
        })
    }

    pub fn get_quorum_size(&self) -> u32 {
        Quorums::compute_size(self.executor_names.len()) as u32
    }

    pub fn get_executor_name(&self) -> &str {
        &self.executor_names[self.executor_index]
    }
}
