//! What an unfinished start or join waits for, for operators.

use quorate_rules::{DocumentId, FeePayerAddress};
use quorate_types::{Address, ExecutorSet, Slot};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryWait {
    /// The state feed has not delivered a current slot.
    Ledger,
    /// The ledger of these peers has another genesis hash, and too few other peers are heard.
    SameLedger { foreign: ExecutorSet },
    /// Too few peers have been heard to choose an incarnation.
    Heartbeats { missing: ExecutorSet },
    /// Too few peers have sent their state. The copies from `failing` keep failing.
    Replies { missing: ExecutorSet, failing: ExecutorSet },
    /// These peers have replied, and hold a cluster document that this executor lacks.
    Document { peers: ExecutorSet },
    /// The sources may lack a refusal that the members `missing` have.
    Members { missing: ExecutorSet },
    /// Without the replies of `missing`, an epoch record must name the incarnation.
    Record { missing: ExecutorSet },
    /// Without a quorum of active peers, a quorum must verify the blocks through `end_slot`.
    Blocks { followed_slot: Slot, end_slot: Slot },
    /// Without a quorum of active peers, this executor must read the blocks through `end_slot`.
    Landings { followed_slot: Slot, end_slot: Slot },
    /// The data directories of the quorum `empty`, which includes this executor, are empty.
    EmptyDisks { empty: ExecutorSet },
    /// The cluster has served with another disk of this executor, and no peer is active.
    SupersededDisk,
    /// The blocks say that the document `id` was applied, and no source has it.
    AppliedDocument { id: DocumentId },
    /// The blocks name a fee payer that was not watched when the scan began. The next start watches it.
    FeePayer { address: FeePayerAddress },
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
                "waiting for more peers; not heard: {}; if their machines have been replaced, run `quorate apply`",
                join_names(missing)
            ),
            Self::Replies { missing, failing } if failing.is_empty() => {
                format!("copying the peers' state; no reply yet from {}", join_names(missing))
            }
            Self::Replies { failing, .. } => format!("the copies from {} keep failing", join_names(failing)),
            Self::Document { peers } => {
                format!("waiting for the cluster document of {}; if that lasts, run `quorate apply`", join_names(peers))
            }
            Self::Members { missing } if missing.is_empty() => {
                "no member has an intact data directory; restore one, or see `quorate recover --help`".to_owned()
            }
            Self::Members { missing } => format!(
                "too few members are reachable to rule out a lost refusal; start {}, or see `quorate recover --help`",
                join_names(missing)
            ),
            Self::Record { missing } if missing.is_empty() => {
                "waiting for an epoch record to land, which needs a funded record payer".to_owned()
            }
            Self::Record { missing } => format!(
                "waiting for {}, or for an epoch record to land, which needs a funded record payer",
                join_names(missing)
            ),
            Self::Blocks { followed_slot, end_slot } => format!(
                "too few peers are active, so a quorum reads the blocks through slot {end_slot}; {} remain here",
                end_slot.saturating_sub(followed_slot)
            ),
            Self::Landings { followed_slot, end_slot } => format!(
                "too few peers are active, so this executor reads the blocks through slot {end_slot}; {} remain",
                end_slot.saturating_sub(followed_slot)
            ),
            Self::EmptyDisks { empty } => format!(
                "the data directories of {} are empty, or newer than landings of this cluster's fee payers; mount their \
                 volumes and restart them, or see `quorate recover --help`",
                join_names(empty)
            ),
            Self::SupersededDisk => {
                "the cluster has served without this data directory, which may lack a refusal; start \
                                     an executor that has kept its disk, or see `quorate recover --help`"
                    .to_owned()
            }
            Self::AppliedDocument { id } => {
                format!("cluster document {id} was applied, and every reachable disk is older; run `quorate apply`")
            }
            Self::FeePayer { address } => format!(
                "the cluster has used the fee payer {}, which this executor's files lack; copy them from the cluster \
                 directory, and restart the executor",
                Address::new_from_array(address)
            ),
        }
    }
}
