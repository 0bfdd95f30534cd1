//! Connects the packet codec to the peer transport.

use quorate_gateway::Waiter;
use quorate_protocol::node::{PeerChannel, Reply};
use quorate_protocol::wire::{Frame, PacketCodec};
use quorate_protocol::{Cluster, Delivery, ExecutorIndex, ExecutorSet, Incarnations};
use quorate_transport::PeerNetwork;

use super::flush_schedule::FlushSchedule;

/// One received packet. Its frames are the next `frame_count` of the batch.
pub struct Packet {
    pub sender: ExecutorIndex,
    pub incarnations: Incarnations,
    pub frame_count: usize,
}

pub struct PacketChannel {
    pub transport: PeerNetwork,
    codec: PacketCodec,
    peers: ExecutorSet,
    schedule: FlushSchedule,
    replies: Vec<(Waiter, Reply)>,
}

impl PacketChannel {
    pub fn new(transport: PeerNetwork, cluster: &Cluster) -> Self {
        let codec = PacketCodec::new(cluster.get_own_index(), cluster.members.len(), transport.get_max_payload_bytes());
        Self { transport, codec, peers: cluster.peers, schedule: FlushSchedule::new(cluster), replies: Vec::new() }
    }

    /// Sends the packets that are due at `time_us`, and the replies once no frame remains.
    pub fn flush_due_packets(&mut self, time_us: u64) {
        let receivers = self.schedule.take_due_peers(time_us);
        self.codec.close_packets(receivers, |receiver, packet| self.transport.send(receiver, packet));
        self.transport.flush();
        if receivers == self.peers {
            self.replies.drain(..).for_each(|(waiter, reply)| waiter.send_reply(reply));
        }
    }

    pub fn discard_waiting_packets(&mut self) {
        /// Ends the loop under a flood. It is more than a socket buffer holds.
        const MAX_RECEIVE_COUNT: usize = 1_000;
        (0..MAX_RECEIVE_COUNT).find(|_| self.transport.receive(|_, _| {}) == 0);
    }

    /// Appends a bounded number of waiting packets to `packets`, and their frames to `frames`.
    pub fn receive(&mut self, packets: &mut Vec<Packet>, frames: &mut Vec<Frame>) {
        self.transport.receive(|sender, payload| {
            let first_index = frames.len();
            match self.codec.decode_packet(sender, payload, frames) {
                Ok(Some(incarnations)) => {
                    packets.push(Packet { sender, incarnations, frame_count: frames.len() - first_index })
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(sender, "dropped a peer's packet: {error}"),
            }
        });
    }
}

impl PeerChannel<Waiter> for PacketChannel {
    fn set_incarnations(&mut self, incarnations: &Incarnations) {
        self.flush_due_packets(u64::MAX);
        self.codec.set_incarnations(incarnations);
    }

    fn send_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame, _: Delivery) {
        self.schedule.add_frame(now_us, receivers, frame);
        self.codec.push_frame(receivers, frame, |receiver, packet| self.transport.send(receiver, packet));
    }

    fn send_reply(&mut self, now_us: u64, waiter: Waiter, reply: Reply) {
        self.schedule.add_reply(now_us);
        self.replies.push((waiter, reply));
    }
}
