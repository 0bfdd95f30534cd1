//! A process's connection to its peers: the real packet codec, without the transport below it.

use quorate_protocol::node::{Driver, PeerChannel, Reply};
use quorate_protocol::wire::{Frame, PacketCodec};
use quorate_protocol::{Cluster, Delivery, ExecutorIndex, ExecutorSet, Incarnations};
use rand::Rng;

use super::driver::SimulatedDriver;
use crate::environment::Waiter;

/// The share of messages after which a packet ends, so that losses also separate the messages of one step.
const PACKET_END_FRACTION: f64 = 0.2;

pub(super) struct OutgoingPacket {
    pub receiver: ExecutorIndex,
    pub bytes: Vec<u8>,
    /// How long a fault holds the packet back.
    pub hold_us: u64,
}

pub(super) struct SimulatedChannel {
    driver: SimulatedDriver,
    peers: ExecutorSet,
    pub codec: PacketCodec,
    pub packets: Vec<OutgoingPacket>,
}

impl SimulatedChannel {
    pub fn new(driver: SimulatedDriver, cluster: &Cluster) -> Self {
        let codec = PacketCodec::new(cluster.get_own_index(), cluster.members.len(), usize::MAX);
        Self { driver, peers: cluster.peers, codec, packets: Vec::new() }
    }

    /// Closes the open packets, which hold only messages about intents.
    pub fn flush(&mut self) {
        self.close_packets(self.peers, true);
    }

    fn close_packets(&mut self, receivers: ExecutorSet, has_messages: bool) {
        let links = &self.driver.get_machine().conditions.links;
        self.codec.close_packets(receivers, |receiver, packet, _| {
            let hold_us = if has_messages { links[receiver].message_delay_us } else { 0 };
            self.packets.push(OutgoingPacket { receiver, bytes: packet.to_vec(), hold_us });
        });
    }

    fn push_frame(&mut self, receivers: ExecutorSet, frame: &Frame, delivery: Delivery) {
        self.codec.push_frame(receivers, frame, delivery, |_, _, _| {
            unreachable!("the simulator does not limit a packet's size")
        });
    }
}

impl PeerChannel<Waiter> for SimulatedChannel {
    fn set_incarnations(&mut self, incarnations: &Incarnations) {
        self.flush();
        self.codec.set_incarnations(incarnations);
    }

    fn send_frame(&mut self, _: u64, receivers: ExecutorSet, frame: &Frame, delivery: Delivery) {
        if let Frame::Heartbeat(_) = frame {
            self.close_packets(receivers, true);
            self.push_frame(receivers, frame, delivery);
            return self.close_packets(receivers, false);
        }
        let (receivers, ended) = {
            let machine = &mut *self.driver.get_machine();
            let receivers = receivers.filter(|receiver| !machine.conditions.links[receiver].loses_messages);
            (receivers, receivers.iter().filter(|_| machine.random.random_bool(PACKET_END_FRACTION)).collect())
        };
        self.push_frame(receivers, frame, delivery);
        self.close_packets(ended, true);
    }

    fn send_reply(&mut self, _: u64, waiter: Waiter, reply: Reply) {
        self.driver.send_reply(waiter, reply);
    }
}
