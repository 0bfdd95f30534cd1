//! The tracker's part in the state transfers: the requests and replies, and where the block scan starts.

use quorate_rules::Incarnation;
use quorate_types::{BlockTime, ExecutorIndex};
use quorate_wire::{CatchUpReply, CatchUpRequest, Coverage, Phase};

use super::{Effect, MembershipTracker};

impl MembershipTracker {
    pub fn create_catch_up_request(&self) -> CatchUpRequest {
        CatchUpRequest { incarnations: self.persistent_state.incarnations, epochs: self.persistent_state.epochs }
    }

    /// Appends the requester's incarnation and epoch, and `final_block`, which must be synced before
    /// [`MembershipTracker::create_catch_up_reply`]. Returns this executor's incarnation, or `None` if it is no source.
    pub fn accept_catch_up(&mut self, request: &CatchUpRequest, final_block: BlockTime) -> Option<Incarnation> {
        self.merge_incarnations(&request.incarnations);
        self.merge_epochs(&request.epochs);
        let incarnation = self.incarnation.filter(|_| self.phase != Phase::Starting)?;
        // A requester may repeat a failing copy for hours, and the log of a recovering source is not truncated.
        if !self.log.has_appended(&self.persistent_state) || final_block > self.persistent_state.final_block {
            self.persistent_state.final_block = self.persistent_state.final_block.max(final_block);
            self.append_persistent_state();
        }
        Some(incarnation)
    }

    /// The caller must not send a reply of the phase [`Phase::Starting`].
    pub fn create_catch_up_reply(&self, followed: BlockTime, verified: BlockTime) -> CatchUpReply {
        let stored = Some(self.persistent_state.coverage).filter(|_| self.has_blocking_marker());
        let (followed, verified) = stored.map_or((followed, verified), |stored| (stored.followed, stored.verified));
        CatchUpReply {
            incarnations: self.persistent_state.incarnations,
            phase: self.phase,
            epochs: self.persistent_state.epochs,
            transferred_epoch: self.transfers.durable_number,
            followed,
            verified,
            retention_watermark: self.persistent_state.retention_watermark,
            doubtful_blocks: self.persistent_state.doubtful_blocks,
            stops: self.persistent_state.stops,
            document: self.transfers.document.id,
        }
    }

    pub fn merge_catch_up_reply(&mut self, reply: &CatchUpReply) {
        self.merge_incarnations(&reply.incarnations);
        self.merge_epochs(&reply.epochs);
    }

    /// Completes an [`Effect::FetchState`]. Before it passes a reply, the driver has synced the copied outcomes, and
    /// the shards have appended their closes of the copied intents.
    pub fn handle_catch_up_result(&mut self, now_us: u64, peer: ExecutorIndex, reply: Option<CatchUpReply>) {
        if let Some(reply) = &reply {
            self.merge_catch_up_reply(reply);
            self.raise_retention_watermark(reply.retention_watermark);
            reply.doubtful_blocks.into_iter().for_each(|blocks| self.add_doubtful_blocks(blocks));
        }
        self.transfers.record_result(now_us, peer, reply);
    }

    /// Reports what the first `outcome_count` outcomes of the store include. They are synced.
    pub fn raise_coverage(&mut self, coverage: Coverage, outcome_count: u64) {
        self.raise_outcome_count(outcome_count);
        if self.has_blocking_marker() {
            return;
        }
        let Coverage { followed, verified, checkpoint, positions } = &mut self.persistent_state.coverage;
        *followed = coverage.followed.max(*followed);
        *verified = coverage.verified.max(*verified);
        *checkpoint = coverage.checkpoint.max(*checkpoint);
        positions.iter_mut().zip(coverage.positions).for_each(|(position, other)| *position = other.max(*position));
    }

    /// Starts the scanner, once. This executor vouches for the blocks that it skips, so a source must have verified them, or
    /// a quorum of sources must have followed them. Without any disk, a forced recovery reads every block of the cluster.
    pub(super) fn start_block_scan(&mut self, now_us: u64) {
        let replies =
            Vec::from_iter(self.iter_replies(0).map(|(_, reply)| reply).filter(|reply| reply.phase.has_data()));
        if self.is_scanning || replies.is_empty() && !self.persistent_state.is_complete && !self.is_forced(now_us) {
            return;
        }
        let mut followed_blocks = Vec::from_iter(replies.iter().map(|reply| reply.followed));
        followed_blocks.sort_unstable();
        let quorum_block = followed_blocks.into_iter().nth_back(self.cluster.get_quorum_size() - 1);
        let verified_blocks = replies.iter().map(|reply| reply.verified).chain(quorum_block);
        let followed = verified_blocks.fold(self.persistent_state.coverage.followed, BlockTime::max);
        self.is_scanning = true;
        self.select_scanned_fee_payers(followed.slot);
        self.effects.push_back(Effect::StartBlockScan { followed });
    }
}
