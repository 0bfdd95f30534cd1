//! What an unfinished recovery waits for, for operators.

use quorate_types::{ExecutorSet, Slot};

use super::MembershipTracker;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryWait {
    /// The state feed has not delivered a current slot.
    Ledger,
    /// The ledger of these peers has another genesis hash, and too few other peers are heard.
    SameLedger { foreign: ExecutorSet },
    /// Too few peers with a complete disk have been heard to choose an incarnation.
    Heartbeats { missing: ExecutorSet },
    /// The disk is incomplete, and fewer than a quorum of peers are active.
    ActivePeers { missing: ExecutorSet },
    /// Too few peers have sent their state. The copies from `failing` keep failing.
    Replies { missing: ExecutorSet, failing: ExecutorSet },
    /// The disk may be stale, so a cold start needs the replies of `missing` too.
    EveryPeer { missing: ExecutorSet },
    /// A cold start reads the blocks through `end_slot`.
    Blocks { followed_slot: Slot, end_slot: Slot },
    /// An unverified store is compared with the old blocks, until one of `missing` replies.
    OldBlocks { missing: ExecutorSet },
    /// An unverified store and its sources lack a landing in `slot`, so one of `missing` must reply too.
    MissingLanding { slot: Slot, missing: ExecutorSet },
}

impl RecoveryWait {
    /// Returns one sentence. `executor_names` is in the order of the executors' indexes.
    pub fn describe(&self, executor_names: &[impl AsRef<str>]) -> String {
        let join_names =
            |set: ExecutorSet| Vec::from_iter(set.iter().map(|index| executor_names[index].as_ref())).join(", ");
        match *self {
            Self::Ledger => "waiting for the ledger's state feed".to_owned(),
            Self::SameLedger { foreign } => {
                format!("the ledger of {} has another genesis hash than this executor's", join_names(foreign))
            }
            Self::Heartbeats { missing } => format!(
                "waiting for more peers; not heard, or with an empty or damaged data directory: {}",
                join_names(missing)
            ),
            Self::ActivePeers { missing } => format!(
                "the data directory is empty, damaged or old, and needs a quorum of active peers; not active: {}",
                join_names(missing)
            ),
            Self::Replies { missing, failing } if failing.is_empty() => {
                format!("copying the peers' state; no reply yet from {}", join_names(missing))
            }
            Self::Replies { failing, .. } => format!("the copies from {} keep failing", join_names(failing)),
            Self::EveryPeer { missing } => format!(
                "the data directory is a copy or may be stale, and needs a quorum of active peers or a reply from {}. \
                 If the start has logged \"copied or moved\", and it was only moved and no other copy is in use, delete \
                 its file `location` and restart the executor",
                join_names(missing)
            ),
            Self::Blocks { followed_slot, end_slot } => format!(
                "a cold start reads the blocks through slot {end_slot}; {} remain",
                end_slot.saturating_sub(followed_slot)
            ),
            Self::OldBlocks { missing } => format!(
                "comparing the outcomes of an earlier release with the ledger's old blocks, because these peers are down: {}",
                join_names(missing)
            ),
            Self::MissingLanding { slot, missing } => format!(
                "the data directories of an earlier release lack a landing in slot {slot}, as after a partial restore; start \
                 one of these peers: {}",
                join_names(missing)
            ),
        }
    }
}

impl MembershipTracker {
    /// Returns what the recovery waits for, unless it is complete or waits only for this executor's own disk.
    pub fn get_recovery_wait(&self) -> Option<RecoveryWait> {
        self.recovery.wait
    }
}
