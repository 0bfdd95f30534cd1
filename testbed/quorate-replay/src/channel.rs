//! The connections between the executors: the real encrypted links without sockets, and streams in memory.

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use quorate_node::{Driver, Node, PeerChannel};
use quorate_recovery::CatchUpStream;
use quorate_rules::Incarnations;
use quorate_transport::{LinkSettings, PeerLinks};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::{BatchMessage, CatchUpFrame, Clock, Delivery, Frame, Message, Reply};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::driver::{ReplayDriver, Waiter};
use crate::flush_schedule::FlushSchedule;

pub struct ReplayChannel {
    node: Arc<Node<ReplayDriver>>,
    pub links: PeerLinks,
    pub schedule: FlushSchedule,
    /// The votes that were sent, and the messages that carried them.
    pub vote_counts: [usize; 2],
}

impl ReplayChannel {
    pub fn new(node: Arc<Node<ReplayDriver>>) -> Self {
        let (cluster, now_us) = (node.get_cluster(), node.get_driver().get_monotonic_us());
        let own_index = cluster.get_own_index();
        let settings = LinkSettings::with_insecure_keys(own_index, cluster.members.len());
        let links = PeerLinks::new(&settings, now_us, || ChaCha8Rng::seed_from_u64(own_index as u64));
        Self { links, schedule: FlushSchedule::new(cluster), node, vote_counts: [0; 2] }
    }
}

impl PeerChannel<Waiter> for ReplayChannel {
    fn set_incarnations(&mut self, incarnations: &Incarnations) {
        self.links.set_incarnations(self.node.get_driver().get_monotonic_us(), incarnations);
    }

    fn send_frame(&mut self, now_us: u64, receivers: ExecutorSet, frame: &Frame, delivery: Delivery) {
        if let Frame::Message(
            vote @ (Message::CompactVote { .. } | Message::Batch(BatchMessage::CompactVotes { .. })),
        ) = frame
        {
            self.vote_counts = [self.vote_counts[0] + vote.count_members(), self.vote_counts[1] + 1];
        }
        self.schedule.add_frame(now_us, receivers & self.links.get_peers(), matches!(frame, Frame::Heartbeat(_)));
        self.links.send_frame(now_us, receivers, frame, delivery);
    }

    fn get_link_queue_us(&self, now_us: u64, peer: ExecutorIndex) -> u64 {
        self.links.get_link(peer).get_queue_delay_us(now_us)
    }

    fn send_reply(&mut self, _: u64, waiter: Waiter, reply: Reply) {
        self.node.get_driver().send_reply(waiter, reply);
    }
}

pub struct MemoryStream(UnboundedSender<CatchUpFrame>, UnboundedReceiver<CatchUpFrame>);

impl MemoryStream {
    pub fn create_pair() -> (Self, Self) {
        let ((first_sender, first_receiver), (second_sender, second_receiver)) = (unbounded(), unbounded());
        (Self(first_sender, second_receiver), Self(second_sender, first_receiver))
    }
}

impl CatchUpStream for MemoryStream {
    async fn send_frame(&mut self, frame: CatchUpFrame) -> io::Result<()> {
        self.0.unbounded_send(frame).map_err(io::Error::other)
    }

    async fn receive_frame(&mut self) -> io::Result<CatchUpFrame> {
        self.1.next().await.ok_or(io::ErrorKind::UnexpectedEof.into())
    }
}
