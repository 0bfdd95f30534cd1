//! One executor's links to all its peers, from frames to datagrams and back, without I/O or clock.

use quorate_rules::Incarnations;
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{ClusterVersion, Delivery, Frame, PacketCodec};
use rand::RngCore;

use crate::link::{PeerLink, SegmentBatch};
use crate::settings::LinkSettings;

/// One received packet. Its frames are the next `frame_count` of the batch.
pub struct Packet {
    pub sender: ExecutorIndex,
    pub incarnations: Incarnations,
    pub frame_count: usize,
}

/// A driver calls [`Self::receive_datagram`] and [`Self::send_frame`] as work arrives, then [`Self::close_packets`] and
/// [`Self::flush`]. It also flushes at [`Self::get_next_timeout_us`]. All times are on one monotonic clock.
pub struct PeerLinks {
    codec: PacketCodec,
    /// By executor index; `None` for this executor.
    links: Vec<Option<PeerLink>>,
    peers: ExecutorSet,
    settings: LinkSettings,
}

impl PeerLinks {
    /// `create_random` returns the source of one link's ephemeral keys. Outside a simulation it must be unpredictable.
    pub fn new<R: RngCore + Send + 'static>(
        settings: &LinkSettings,
        now_us: u64,
        mut create_random: impl FnMut() -> R,
    ) -> Self {
        let indexes = 0..settings.public_keys.len();
        let peers: ExecutorSet = indexes.clone().filter(|&index| index != settings.own_index).collect();
        let create_link =
            |peer| peers.contains(peer).then(|| PeerLink::new(settings, peer, now_us, Box::new(create_random())));
        let links: Vec<_> = indexes.map(create_link).collect();
        let max_packet_bytes = links.iter().flatten().map(PeerLink::get_max_payload_bytes).min().unwrap_or(0);
        let codec = PacketCodec::new(settings.own_index, links.len(), max_packet_bytes);
        Self { codec, links, peers, settings: settings.clone() }
    }

    /// If `public_key` is new, ends the sessions with `peer`, and accepts only a machine that has that key.
    pub fn set_peer_key(
        &mut self,
        now_us: u64,
        peer: ExecutorIndex,
        public_key: [u8; 32],
        random: impl RngCore + Send + 'static,
    ) {
        if std::mem::replace(&mut self.settings.public_keys[peer], public_key) != public_key {
            let link = PeerLink::new(&self.settings, peer, now_us, Box::new(random));
            self.get_link_mut(peer).replace_peer(link);
        }
    }

    pub fn get_peers(&self) -> ExecutorSet {
        self.peers
    }

    /// # Panics
    /// If `peer` is this executor or no executor.
    pub fn get_link(&self, peer: ExecutorIndex) -> &PeerLink {
        self.links[peer].as_ref().expect("an executor has no link to itself")
    }

    pub(crate) fn get_link_mut(&mut self, peer: ExecutorIndex) -> &mut PeerLink {
        self.links[peer].as_mut().expect("an executor has no link to itself")
    }

    /// Closes the open packets, and puts `incarnations` on every later frame.
    pub fn set_incarnations(&mut self, now_us: u64, incarnations: &Incarnations) {
        self.close_packets(now_us, self.peers);
        self.codec.set_incarnations(incarnations);
    }

    /// Closes the open packets, and writes later ones in the format of `version`.
    pub fn set_version(&mut self, now_us: u64, version: ClusterVersion) {
        self.close_packets(now_us, self.peers);
        self.codec.set_version(version);
    }

    /// Adds `frame` to each receiver's open packet of its priority, unless it has expired.
    pub fn send_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame, delivery: Delivery) {
        if now_us <= delivery.expires_us {
            self.codec.push_frame(receivers, frame, delivery, create_packet_sink(&mut self.links, now_us));
        }
    }

    /// Queues the open packets to `receivers` for the next flush.
    pub fn close_packets(&mut self, now_us: u64, receivers: ExecutorSet) {
        self.codec.close_packets(receivers, create_packet_sink(&mut self.links, now_us));
    }

    /// Runs the timers, and passes every datagram that is due to `transmit` with its receiver.
    pub fn flush(&mut self, now_us: u64, mut transmit: impl FnMut(ExecutorIndex, SegmentBatch)) {
        for (peer, link) in self.links.iter_mut().enumerate() {
            link.iter_mut().for_each(|link| link.flush(now_us, |batch| transmit(peer, batch)));
        }
    }

    pub fn get_next_timeout_us(&self) -> u64 {
        self.links.iter().flatten().map(PeerLink::get_next_timeout_us).min().unwrap_or(u64::MAX)
    }

    /// Appends the packets of a datagram from `sender` to `packets`, and their frames to `frames`.
    pub fn receive_datagram(
        &mut self,
        now_us: u64,
        sender: ExecutorIndex,
        datagram: &[u8],
        packets: &mut Vec<Packet>,
        frames: &mut Vec<Frame>,
    ) {
        let Some(link) = &mut self.links[sender] else { return };
        link.receive(now_us, datagram, |payload| {
            let first_index = frames.len();
            match self.codec.decode_packet(sender, payload, frames) {
                Ok(Some(incarnations)) => {
                    packets.push(Packet { sender, incarnations, frame_count: frames.len() - first_index });
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(sender, "dropped a peer's packet: {error}"),
            }
        });
    }
}

fn create_packet_sink(links: &mut [Option<PeerLink>], now_us: u64) -> impl FnMut(ExecutorIndex, &[u8], Delivery) {
    move |receiver, packet, delivery| links[receiver].iter_mut().for_each(|link| link.send(now_us, packet, delivery))
}
