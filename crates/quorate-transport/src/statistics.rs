//! Counters since the process started.

use std::net::SocketAddr;

use serde::Serialize;

/// The link to one peer. Byte counts are UDP payload bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct LinkStatistics {
    /// An authenticated datagram arrived within the silence timeout.
    pub is_connected: bool,
    /// Datagrams to the peer are sent twice, as far as the link has spare capacity.
    pub is_duplicating: bool,
    /// The link has recently reached its capacity, so repair traffic and duplicates are limited.
    pub is_congested: bool,
    /// How long a datagram to the peer now waits in the network's queues.
    pub queue_delay_us: u64,
    /// While disconnected: how the peer's last handshake differed from this executor's configuration.
    pub rejection: Option<String>,
    pub session_count: u64,
    pub sent_datagram_count: u64,
    pub sent_bytes: u64,
    /// The part of `sent_datagram_count` that were second copies.
    pub sent_duplicate_count: u64,
    /// Payloads discarded for lack of a session or because of their size.
    pub unsent_payload_count: u64,
    /// Repair payloads discarded because they expired before the link had capacity for them.
    pub expired_payload_count: u64,
    pub received_datagram_count: u64,
    pub received_bytes: u64,
    pub received_duplicate_count: u64,
    /// Datagrams of which no copy has arrived. A late arrival lowers it.
    pub lost_datagram_count: u64,
    /// Datagrams from the peer's address that were malformed or failed authentication, as after a restart.
    pub invalid_datagram_count: u64,
}

/// The UDP socket that all links share.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct PortStatistics {
    /// Datagrams from an address that is no peer's.
    pub unknown_source_count: u64,
    pub last_unknown_source: Option<SocketAddr>,
    /// Send calls that the kernel refused. Their datagrams are dropped, never queued.
    pub send_error_count: u64,
}
