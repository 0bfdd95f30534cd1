//! The content of the shards' and the router's queues.

use futures::channel::oneshot;
use quorate_membership::MembershipTracker;
use quorate_recovery::RecoveryState;
use quorate_rules::{Epoch, RefusedRequest};
use quorate_types::{BlockTime, ExecutorIndex, ExecutorSet, IntentKey, KeyPrefix, Outcome, Request, Slot};
use quorate_voting::{BuildId, BuildResult, Event};
use quorate_wire::{
    Backup, BatchMessage, CatchUpReply, Coverage, Delivery, Landing, Membership, Message, Reply, StopId, Ticket,
    UnfinishedIntent,
};

#[derive(Clone, Copy, Debug)]
pub enum OperatorCommand {
    Stop(Option<StopId>),
    Resume,
    Override { accepts_older_document: bool },
}

/// A longer queue of a shard takes only input that cannot be repeated, which its source bounds.
pub(super) const MAX_QUEUE_LENGTH: usize = 200_000;

pub enum ShardInput<W> {
    ClientRequest {
        request: Request,
        waiter: W,
        timeout_us: u64,
        /// If false, an unknown id gets `Rejection::NoQuorum` and stays unused.
        may_start: bool,
    },
    Backup(Backup<W>),
    ClientQuery {
        key: IntentKey,
        bound_slot: Option<Slot>,
        /// With it an unknown intent is refused, rather than reported as unknown, and the refusal stores it.
        settlement: Option<RefusedRequest>,
        waiter: W,
        timeout_us: u64,
    },
    Message {
        sender: ExecutorIndex,
        message: Message,
    },
    Membership(Box<Membership>),
    /// The log is durable through this ticket.
    Synced(Ticket),
    Receipt {
        key: IntentKey,
        block: BlockTime,
    },
    Lookup {
        key: IntentKey,
        stored: Option<Box<Outcome>>,
    },
    Builds(Vec<(BuildId, BuildResult)>),
    /// The state of a new slot is available for builds.
    NewSlot,
    Landings {
        block: BlockTime,
        landings: Vec<Landing>,
    },
    /// Every landing through this block has been passed on.
    Block(BlockTime),
    Restore(UnfinishedIntent),
    Flush(oneshot::Sender<()>),
    StartLogEpoch(oneshot::Sender<usize>),
    ListUnfinished(oneshot::Sender<Vec<UnfinishedIntent>>),
    Activate(oneshot::Sender<()>),
}

impl<W> ShardInput<W> {
    /// Returns the requests of the input, whose intents are probably new.
    pub fn get_requests(&self) -> &[Request] {
        match self {
            Self::ClientRequest { request, .. } | Self::Message { message: Message::Request { request, .. }, .. } => {
                std::slice::from_ref(request)
            }
            Self::Message { message: Message::Batch(BatchMessage::Requests { members, .. }), .. } => members,
            _ => &[],
        }
    }

    /// Returns the prefix of the intent, if the input is for one.
    pub(super) fn find_prefix(&self) -> Option<KeyPrefix> {
        match self {
            Self::ClientRequest { request, .. } => Some(request.key.to_prefix()),
            Self::Message { message, .. } => Some(message.get_prefix()),
            _ => None,
        }
    }

    /// Returns the client that waits for a reply to this input.
    pub(super) fn into_waiter(self) -> Option<W> {
        match self {
            Self::ClientRequest { waiter, .. } | Self::ClientQuery { waiter, .. } => Some(waiter),
            _ => None,
        }
    }
}

/// It returns the reply to its task, which the router sends after the tracker's effects.
pub type TrackerCall = Box<dyn FnOnce(&mut MembershipTracker, &RecoveryState) -> Box<dyn FnOnce()> + Send>;

pub enum RouterInput<W> {
    Message {
        receivers: ExecutorSet,
        message: Message,
        delivery: Delivery,
    },
    /// It follows the earlier messages, so `Accepted` means that the peers get the request.
    Reply(W, Reply),
    /// See [`Node::set_document`](super::Node::set_document).
    Document(std::sync::Arc<quorate_wire::HeldDocument>),
    /// See [`Node::await_document`](super::Node::await_document).
    AwaitDocument(quorate_rules::DocumentId, oneshot::Sender<ExecutorSet>),
    /// An event that concerns the whole executor.
    Event(IntentKey, Event),
    /// The shard has appended the outcomes of all landings through `slot` to the log, and has reported their events.
    Followed {
        shard_index: usize,
        slot: Slot,
    },
    /// A refusal has lacked the close or the acceptance of `members` for `waited_us`. It is repeated every 250 ms.
    AwaitedMembers {
        members: ExecutorSet,
        waited_us: u64,
    },
    /// See [`Effects::doubtful_blocks`](quorate_voting::Effects::doubtful_blocks).
    DoubtfulBlock(BlockTime),
    /// Appends the present persistent state, raised to these values.
    AppendCheckpoint {
        /// The coverage that a sync of the store has completed, and that sync's count of outcomes.
        synced: Option<(Coverage, u64)>,
        retention_watermark: Slot,
        reply: oneshot::Sender<()>,
    },
    /// A look-up that a peer must answer.
    GapLookup(IntentKey),
    GapReply(ExecutorIndex, Box<quorate_wire::GapMessage>),
    CallTracker(TrackerCall),
    Command(OperatorCommand, oneshot::Sender<()>),
    /// A record of this cluster in a final block.
    LandedRecord(Box<Epoch>),
    /// A marker of this cluster in a final block.
    LandedMarker(Box<quorate_rules::Marker>),
    /// See [`MembershipTracker::handle_unknown_landing`].
    UnknownLanding,
    CatchUpResult(ExecutorIndex, Option<Box<CatchUpReply>>),
}

/// Items sorted by shard, so that each shard's queue is locked once.
pub struct ShardBatches<T>(Vec<Vec<T>>);

impl<T> ShardBatches<T> {
    pub(super) fn new(shard_count: usize) -> Self {
        Self((0..shard_count).map(|_| Vec::new()).collect())
    }

    pub fn push(&mut self, prefix: KeyPrefix, item: T) {
        let shard_index = prefix.to_shard_index(self.0.len());
        self.0[shard_index].push(item);
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut Vec<T>)> {
        self.0.iter_mut().enumerate()
    }
}
