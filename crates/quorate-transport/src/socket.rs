//! The UDP socket that carries all peer links.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use quorate_types::ExecutorIndex;

use crate::error::TransportError;
use crate::link::{PeerLink, SegmentBatch};
use crate::links::PeerLinks;
use crate::mtu_probe::{FALLBACK_DATAGRAM_BYTES, MtuProbe, PROBE_REPLY, create_probe, is_probe};
use crate::settings::PeerSettings;
use crate::statistics::{LinkStatistics, PortStatistics};
use crate::stream_pacer::SharedLinkLoads;

const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Receive offload (GRO) joins datagrams up to this length.
const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
const RECEIVE_BUFFER_COUNT: usize = 32;
/// Bounds the time of one `receive` call, so that a flood cannot starve the caller's other work.
const MAX_RECEIVE_SYSCALL_COUNT: usize = 4;
const REPORT_INTERVAL_US: u64 = 1_000_000;
const REPEATED_WARNING_INTERVAL_US: u64 = 10_000_000;

struct Peer {
    name: String,
    address: Option<SocketAddr>,
    reported: LinkStatistics,
    warned_invalid_count: u64,
    mtu_probe: MtuProbe,
    is_size_reduced: bool,
}

impl Peer {
    /// Sends a probe if one is due, and adapts the size of the datagrams of `link` to the replies.
    fn probe_mtu(&mut self, now_us: u64, link: &mut PeerLink, port: &mut Port) {
        let byte_count = link.get_configured_datagram_bytes();
        if self.mtu_probe.poll_probe(now_us, !link.is_silent(now_us), link.get_queue_delay_us(now_us)) {
            port.send_batch(self.address, SegmentBatch::from_datagram(&create_probe(byte_count)));
        }
        let is_reduced = self.mtu_probe.is_full_size_lost;
        if std::mem::replace(&mut self.is_size_reduced, is_reduced) != is_reduced {
            link.limit_datagram_bytes(if is_reduced { FALLBACK_DATAGRAM_BYTES } else { byte_count });
            if is_reduced {
                tracing::warn!(
                    peer = self.name,
                    byte_count,
                    "the path drops full-size datagrams; sending smaller ones"
                );
            }
        }
    }

    /// Returns the number of invalid datagrams that need a warning. After a restart, the peer's datagrams belong to the
    /// previous session until the handshake completes. So a datagram counts only one report later, and only if no
    /// session has begun by then.
    fn update_invalid_count(&mut self, current: &LinkStatistics) -> u64 {
        if current.session_count != self.reported.session_count {
            self.warned_invalid_count = current.invalid_datagram_count;
        }
        self.reported.invalid_datagram_count.saturating_sub(self.warned_invalid_count)
    }
}

struct Port {
    socket: UdpSocket,
    state: UdpSocketState,
    statistics: PortStatistics,
    last_send_error: Option<(SocketAddr, io::Error)>,
}

/// Moves the datagrams of [`PeerLinks`] through one UDP socket, and logs the links' state. No call blocks, and the file
/// descriptor can be polled.
pub struct PeerSocket {
    port: Port,
    /// By executor index.
    peers: Vec<Peer>,
    link_loads: SharedLinkLoads,
    receive_buffers: Vec<u8>,
    warned_unknown_source_count: u64,
    next_report_us: u64,
    next_warning_us: u64,
}

impl PeerSocket {
    /// `executors` lists all executors by index.
    pub fn bind(address: SocketAddr, executors: &[PeerSettings]) -> Result<Self, TransportError> {
        let port = Port::bind(address).map_err(|error| TransportError::Bind { key: "listen.peer", address, error })?;
        let peers = executors.iter().map(|executor| Peer {
            name: executor.name.clone(),
            address: executor.peer_address,
            reported: LinkStatistics::default(),
            warned_invalid_count: 0,
            mtu_probe: MtuProbe::default(),
            is_size_reduced: false,
        });
        Ok(Self {
            port,
            peers: peers.collect(),
            link_loads: SharedLinkLoads::default(),
            receive_buffers: vec![0; RECEIVE_BUFFER_COUNT * RECEIVE_BUFFER_BYTES],
            warned_unknown_source_count: 0,
            next_report_us: 0,
            next_warning_us: 0,
        })
    }

    /// Returns a handle through which other threads read the links' load at the last flush.
    pub fn get_link_loads(&self) -> SharedLinkLoads {
        self.link_loads.clone()
    }

    pub fn set_peer_address(&mut self, peer: ExecutorIndex, address: Option<SocketAddr>) {
        self.peers[peer].address = address;
    }

    /// Flushes `links` into the socket.
    pub fn flush_links(&mut self, now_us: u64, links: &mut PeerLinks) {
        links.flush(now_us, |peer, batch| self.port.send_batch(self.peers[peer].address, batch));
        for peer in links.get_peers().iter() {
            self.peers[peer].probe_mtu(now_us, links.get_link_mut(peer), &mut self.port);
            self.link_loads.set_queue_delay_us(peer, links.get_link(peer).get_queue_delay_us(now_us));
        }
        if now_us >= self.next_report_us {
            self.next_report_us = now_us + REPORT_INTERVAL_US;
            self.report_changes(now_us, links);
        }
    }

    /// Passes a bounded number of waiting datagrams to `deliver`, each with its time and its sender. Returns the number
    /// of datagrams read; more may be waiting unless it is zero.
    pub fn receive_datagrams(
        &mut self,
        get_time_us: impl Fn() -> u64,
        mut deliver: impl FnMut(u64, ExecutorIndex, &[u8]),
    ) -> usize {
        let mut chunks = self.receive_buffers.chunks_mut(RECEIVE_BUFFER_BYTES).map(IoSliceMut::new);
        let mut buffers: [_; RECEIVE_BUFFER_COUNT] = std::array::from_fn(|_| chunks.next().expect("sized in bind()"));
        let mut metadata = [RecvMeta::default(); RECEIVE_BUFFER_COUNT];
        let mut datagram_count = 0;
        for _ in 0..MAX_RECEIVE_SYSCALL_COUNT {
            // Every error of an unconnected UDP socket is transient, `WouldBlock` included.
            let buffer_count =
                self.port.state.recv((&self.port.socket).into(), &mut buffers, &mut metadata).unwrap_or(0);
            // A time before the arrival would lower the baseline of the delay, and later datagrams would look queued.
            let now_us = get_time_us();
            for (buffer, metadata) in buffers.iter().zip(&metadata[..buffer_count]) {
                let datagrams = buffer[..metadata.len].chunks(metadata.stride.max(1));
                let count = datagrams.len().max(1);
                datagram_count += count;
                if let Some(sender) = self.peers.iter().position(|peer| peer.address == Some(metadata.addr)) {
                    for datagram in datagrams {
                        if is_probe(datagram) {
                            self.port.send_batch(Some(metadata.addr), SegmentBatch::from_datagram(&PROBE_REPLY));
                        } else if datagram == PROBE_REPLY {
                            self.peers[sender].mtu_probe.record_reply();
                        } else {
                            deliver(now_us, sender, datagram);
                        }
                    }
                } else {
                    self.port.statistics.unknown_source_count += count as u64;
                    self.port.statistics.last_unknown_source = Some(metadata.addr);
                }
            }
            if buffer_count < RECEIVE_BUFFER_COUNT {
                break;
            }
        }
        datagram_count
    }

    pub fn get_port_statistics(&self) -> PortStatistics {
        self.port.statistics.clone()
    }

    /// Logs from the counters on a timer, so that the log's volume is independent of the traffic.
    fn report_changes(&mut self, now_us: u64, links: &PeerLinks) {
        let is_warning_due = now_us >= self.next_warning_us;
        let (mut has_warned, mut sent_bytes) = (false, 0);
        for index in links.get_peers().iter() {
            let current = links.get_link(index).get_statistics(now_us);
            let invalid_count = self.peers[index].update_invalid_count(&current);
            let Peer { name: peer, reported, warned_invalid_count, .. } = &mut self.peers[index];
            sent_bytes += current.sent_bytes - reported.sent_bytes;
            let get_state = |link: &LinkStatistics| (link.is_connected, link.is_duplicating, link.is_congested);
            if get_state(&current) != get_state(reported) {
                let (is_connected, is_duplicating, is_congested) = get_state(&current);
                tracing::info!(peer, is_connected, is_duplicating, is_congested, "peer link changed state");
            }
            let expired_count = current.expired_payload_count - reported.expired_payload_count;
            if expired_count > 0 && current.is_congested {
                let queue_delay_ms = current.queue_delay_us / 1000;
                tracing::warn!(peer, expired_count, queue_delay_ms, "packets expired before the link had capacity");
            }
            if let Some(difference) = &current.rejection {
                if is_warning_due || current.rejection != reported.rejection {
                    tracing::error!(peer, "rejected the peer's handshake: {difference}");
                    has_warned = true;
                }
            } else if is_warning_due && invalid_count > 0 {
                tracing::warn!(peer, invalid_count, "discarded malformed or unauthenticated datagrams");
                *warned_invalid_count += invalid_count;
                has_warned = true;
            }
            *reported = current;
        }
        self.link_loads.set_sent_bytes_per_s(sent_bytes * 1_000_000 / REPORT_INTERVAL_US);
        let PortStatistics { unknown_source_count, last_unknown_source, send_error_count } = self.port.statistics;
        let count = unknown_source_count - self.warned_unknown_source_count;
        if let Some(last_source) = last_unknown_source.filter(|_| is_warning_due && count > 0) {
            tracing::warn!(count, %last_source, "discarded datagrams from an address that is no peer_address");
            (self.warned_unknown_source_count, has_warned) = (unknown_source_count, true);
        }
        if let Some((address, error)) = self.port.last_send_error.take_if(|_| is_warning_due) {
            tracing::warn!(send_error_count, %address, %error, "the kernel refused datagrams to a peer");
            has_warned = true;
        }
        if has_warned {
            self.next_warning_us = now_us + REPEATED_WARNING_INTERVAL_US;
        }
    }
}

impl Port {
    fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let actual_bytes = state.recv_buffer_size((&socket).into())?;
        if actual_bytes < SOCKET_BUFFER_BYTES {
            tracing::warn!(
                actual_bytes,
                "bursts may overflow the peer socket; set net.core.rmem_max to {SOCKET_BUFFER_BYTES}"
            );
        }
        Ok(Self { socket, state, statistics: PortStatistics::default(), last_send_error: None })
    }

    fn send_batch(&mut self, destination: Option<SocketAddr>, batch: SegmentBatch) {
        let Some(destination) = destination else { return };
        for contents in batch.bytes.chunks(batch.segment_bytes * self.state.max_gso_segments()) {
            let segment_size = Some(batch.segment_bytes);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
                self.statistics.send_error_count += 1;
                self.last_send_error = Some((destination, error));
            }
        }
    }
}

impl AsFd for PeerSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.port.socket.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is a session count and an invalid datagram count.
    fn list_invalid_counts(reports: [(u64, u64); 4]) -> [u64; 4] {
        let mut peer = Peer {
            name: String::new(),
            address: None,
            reported: LinkStatistics::default(),
            warned_invalid_count: 0,
            mtu_probe: MtuProbe::default(),
            is_size_reduced: false,
        };
        reports.map(|(session_count, invalid_datagram_count)| {
            let current = LinkStatistics { session_count, invalid_datagram_count, ..LinkStatistics::default() };
            let invalid_count = peer.update_invalid_count(&current);
            peer.reported = current;
            invalid_count
        })
    }

    #[test]
    fn invalid_datagrams_need_a_warning_unless_a_handshake_follows_them() {
        assert_eq!(list_invalid_counts([(0, 5), (1, 9), (1, 9), (1, 9)]), [0, 0, 0, 0]);
        assert_eq!(list_invalid_counts([(0, 5), (0, 9), (0, 9), (0, 9)]), [0, 5, 9, 9]);
        assert_eq!(list_invalid_counts([(0, 5), (1, 9), (1, 12), (1, 12)]), [0, 0, 0, 3]);
    }
}
