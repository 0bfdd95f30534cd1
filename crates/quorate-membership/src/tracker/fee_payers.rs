//! Exchanges the reports from which the [`FeePayerTable`](quorate_rules::FeePayerTable) follows.
//!
//! The configuration may lack a fee payer after a restart, so only the log keeps it watched. A new address is therefore
//! appended before any vote can use it, and synced before a report names it.

use quorate_rules::{FeePayerAddress, FeePayerReport};
use quorate_types::{ExecutorIndex, Slot};
use quorate_wire::Phase;

use super::{Effect, MembershipTracker};

/// Two active executors repeat an unchanged report this often. Any others send one with each heartbeat.
const REPORT_INTERVAL_US: u64 = 500_000;

impl MembershipTracker {
    /// Sets the fee payers whose keys this executor has.
    pub fn set_fee_payers(&mut self, addresses: &[FeePayerAddress]) {
        self.progress.fee_payers.set_configured(self.cluster.get_own_index(), addresses);
        self.next_fee_payer_report_us = 0;
        self.publish_fee_payers();
    }

    /// Handles a report from a packet that [`MembershipTracker::handle_packet`] accepted.
    pub fn handle_fee_payer_report(&mut self, sender: ExecutorIndex, report: &FeePayerReport) {
        let report_us = &mut self.peers[sender].fee_payer_report_us;
        if *report_us < Some(report.sent_us) {
            *report_us = Some(report.sent_us);
            self.progress.fee_payers.apply_report(sender, report, self.phase != Phase::Active);
            self.publish_fee_payers();
        }
    }

    pub(super) fn advance_fee_payers(&mut self, now_us: u64) {
        let (own_index, all_peers) = (self.cluster.get_own_index(), self.cluster.peers);
        if let Some(own_slot) = self.local.newest_slot.filter(|_| self.phase == Phase::Active) {
            let newest_slot = self.peers.iter().map(|peer| peer.heartbeat.newest_slot).fold(own_slot, Slot::max);
            // The second lifetime covers a peer whose feed is ahead of its last heartbeat.
            let expiry_slot = newest_slot + 2 * self.cluster.settings.lifetime_slots;
            self.progress.fee_payers.remove_expired(self.progress.followed_slot, expiry_slot);
            self.publish_fee_payers();
        }
        let peers = match self.phase {
            // A starting process still uses its predecessor's incarnation, and may have another monotonic clock.
            Phase::Starting => return,
            _ if self.synced_sequence < self.fee_payer_sequence => return,
            Phase::Active if now_us < self.next_fee_payer_report_us => self.view.inactive,
            _ => {
                self.next_fee_payer_report_us = now_us + REPORT_INTERVAL_US;
                all_peers
            }
        };
        if !peers.is_empty() {
            let report = self.progress.fee_payers.create_report(own_index, now_us);
            self.effects.push_back(Effect::SendFeePayerReport { peers, report });
        }
    }

    /// Leaves an old disk's table as an empty disk's would be. Its entry for a peer that is down may be from before that
    /// peer confirmed the present fee payer, and only that peer could correct it.
    pub(super) fn remove_unheard_reporters(&mut self) {
        let unheard = self.cluster.peers.filter(|peer| self.peers[peer].fee_payer_report_us.is_none());
        self.progress.fee_payers.remove_reporters(unheard);
        self.publish_fee_payers();
    }

    fn publish_fee_payers(&mut self) {
        // Without an incarnation there is no vote and no report, and the incarnation's record will have the table.
        if self.incarnation.is_some() && !self.appended_fee_payers.covers_table(&self.progress.fee_payers) {
            self.fee_payer_sequence = self.append_persistent_state();
        }
        let lists = self.progress.fee_payers.create_lists(self.cluster.get_own_index());
        if lists != self.fee_payer_lists {
            self.fee_payer_lists = lists.clone();
            self.next_fee_payer_report_us = 0;
            self.effects.push_back(Effect::PublishFeePayers(lists));
        }
    }
}
