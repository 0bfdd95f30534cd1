//! Which copies complete a start or a join. No rule asks whether a disk looks stale: fewer than a quorum are stale, empty or
//! cloned at once, and any of them may be.

use quorate_types::ExecutorSet;

/// The disks whose state an executor has, its own included. Each peer among them has stored this executor's incarnation
/// and one epoch before it replied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sources {
    pub all: ExecutorSet,
    /// The peers that were active when they replied.
    pub active: ExecutorSet,
    /// The disks that have completed `init` or a start.
    pub with_data: ExecutorSet,
    /// Those of them whose log has no gap.
    pub undamaged: ExecutorSet,
    /// The synced members of that epoch.
    pub synced: ExecutorSet,
    /// Those that were copied after every certificate with a superseded process had landed or expired.
    pub past_expiry: ExecutorSet,
    /// Those on which an operator has forced the recovery.
    pub forced: ExecutorSet,
}

/// The executors and the members of the epoch that the sources have stored.
#[derive(Clone, Copy, Debug)]
pub struct SourceRules {
    pub executors: ExecutorSet,
    pub members: ExecutorSet,
    pub quorum_size: usize,
}

impl SourceRules {
    /// Returns whether the sources have a close of every refusal, and every final stop. Each member stores those, so it takes
    /// one synced member whose disk is intact, or that has since been checked by its own start.
    pub fn covers_refusals(&self, sources: &Sources) -> bool {
        let is_overridden = (self.members - sources.forced).is_empty();
        !(sources.synced & sources.active).is_empty()
            || sources.synced.len() >= self.quorum_size
            || (self.members - sources.all).is_empty() && !sources.synced.is_empty()
            || is_overridden
    }

    /// Returns whether a start knows of every intent on which an earlier process of its executor may have voted, and whether
    /// no quorum can count that process from now on. `is_registered` says whether that epoch names the new incarnation.
    pub fn covers_votes(&self, sources: &Sources, is_registered: bool) -> bool {
        let has_quorum = |executors: ExecutorSet| executors.len() >= self.quorum_size;
        sources.all == self.executors && has_quorum(sources.undamaged)
            || is_registered && (has_quorum(sources.active) || has_quorum(sources.past_expiry))
    }

    pub fn permits_start(&self, sources: &Sources, is_registered: bool) -> bool {
        self.covers_refusals(sources) && self.covers_votes(sources, is_registered)
    }

    pub fn permits_join(&self, sources: &Sources) -> bool {
        self.covers_refusals(sources) && sources.all.len() >= self.quorum_size
    }
}
