//! Recognizes the contested misses in which only the faulty executor could have broken a tie.

use itertools::Itertools;

use super::scenario::GrayScenario;
use crate::history::SyncedVote;
use crate::settings::to_us;
use crate::{IntentHistory, MS};

impl GrayScenario {
    /// Names the cause if the first votes leave two versions viable, each with the one faulty executor's vote.
    ///
    /// In a `tie_before_suspicion`, every such vote was synced before the fault could have lasted for the suspicion
    /// timeout at its voter. `journal/avoidable-misses.md` shows which of those no protocol at the floor avoids.
    pub fn classify_tie(&self, intent: &IntentHistory, origin_us: u64) -> Option<&'static str> {
        let (fault, start_us, _) = self.faults.first().filter(|_| self.class == "one")?;
        let (topology, faulty) = (&self.workload.topology, fault.targets.iter().next()?);
        let is_compatible =
            |vote: &&SyncedVote| vote.round == 0 && vote.voter != faulty && !vote.excluded.contains(faulty);
        let votes = intent.votes.iter().filter(is_compatible).unique_by(|vote| vote.voter).collect_vec();
        let vote_counts = votes.iter().counts_by(|vote| vote.digest).into_values().collect_vec();
        if vote_counts != [topology.get_quorum_size() - 1; 2] {
            return None;
        }
        let suspected_us = origin_us + start_us + quorate_config::Settings::default().suspicion_timeout_ms * MS;
        let is_early =
            |vote: &&SyncedVote| vote.time_us < suspected_us + to_us(topology.get_peer_delay_ms(faulty, vote.voter));
        Some(if votes.iter().all(is_early) { "tie_before_suspicion" } else { "tie_after_suspicion" })
    }
}
