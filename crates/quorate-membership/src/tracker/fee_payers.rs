//! Exchanges the reports from which the [`FeePayerTable`](quorate_rules::FeePayerTable) follows.
//!
//! The configuration may lack a fee payer after a restart, so only the log keeps it watched. A new address is therefore
//! appended before any vote can use it, and synced before a report names it.

use quorate_rules::{FeePayerAddress, FeePayerLists, FeePayerReport, FeePayerTable, LogSequence, Marker};
use quorate_types::{ExecutorIndex, ExecutorSet, FeePayerId, Slot};
use quorate_wire::Phase;

use super::{Effect, MembershipTracker};

/// Two active executors repeat an unchanged report this often. Any others send one with each heartbeat.
const REPORT_INTERVAL_US: u64 = 500_000;

pub(super) struct FeePayerExchange {
    lists: FeePayerLists,
    next_report_us: u64,
    /// The table of the newest log record.
    pub appended_table: FeePayerTable,
    /// The record whose sync the next report waits for.
    sequence: LogSequence,
    /// See [`MembershipTracker::set_retired_fee_payers`].
    retired: Vec<(FeePayerAddress, Slot)>,
    /// The keys that were added to this executor's configuration, and get their [`Marker`] once they are usable.
    unmarked: Vec<FeePayerAddress>,
}

impl FeePayerExchange {
    pub fn new(table: &FeePayerTable) -> Self {
        let (lists, retired, unmarked) = Default::default();
        Self { lists, next_report_us: 0, appended_table: table.clone(), sequence: 0, retired, unmarked }
    }
}

impl MembershipTracker {
    /// Sets the fee payers whose keys this executor has.
    pub fn set_fee_payers(&mut self, addresses: &[FeePayerAddress]) {
        let (own_index, table) = (self.cluster.get_own_index(), &mut self.persistent_state.fee_payers);
        let previous = table.create_report(own_index, 0).watched;
        let added = addresses.iter().filter(|&&address| !previous.is_empty() && !previous.contains(&(address, true)));
        self.fee_payers.unmarked.extend(added);
        table.set_configured(own_index, addresses);
        self.fee_payers.next_report_us = 0;
        self.publish_fee_payers();
    }

    /// Sets the retired fee payers, each with a slot such that a disk which has followed it has heard of the key.
    pub fn set_retired_fee_payers(&mut self, retired: Vec<(FeePayerAddress, Slot)>) {
        self.fee_payers.retired = retired;
    }

    /// Decides which keys count in the blocks after `followed_slot`. A key that was added and retired since the sources'
    /// backups has landings there. Any other retired key is left out if possible, because it may have leaked.
    pub(super) fn select_scanned_fee_payers(&mut self, followed_slot: Slot) {
        let active = self.iter_replies(0).filter(|(_, reply)| reply.phase == Phase::Active).map(|(peer, _)| peer);
        let (active, reporters): (ExecutorSet, _) =
            (active.collect(), self.cluster.members - self.find_unheard_peers());
        let (table, retired) = (&mut self.persistent_state.fee_payers, &self.fee_payers.retired);
        if active.is_empty() {
            retired.iter().filter(|&&(_, slot)| followed_slot <= slot).for_each(|&(key, _)| table.watch_address(key));
        } else if followed_slot >= self.local.restored_expiry_slot {
            table.retain_reported(reporters, active);
        }
        self.publish_fee_payers();
        self.cold_start.scanned_fee_payers.clone_from(&self.fee_payers.lists.watched);
    }

    fn find_unheard_peers(&self) -> ExecutorSet {
        self.cluster.peers.filter(|peer| self.peers[peer].fee_payer_report_us.is_none())
    }

    /// Handles the marker of `address`, which is sent only once every executor has confirmed the key. A backup lacks the
    /// confirmations, and a lost peer cannot repeat its own.
    pub(super) fn confirm_fee_payer(&mut self, address: FeePayerAddress) {
        self.persistent_state.fee_payers.add_confirmations(address, self.find_unheard_peers());
        self.publish_fee_payers();
    }

    /// The start is complete, so a quorum has been heard. After a forced one, no peer may have the others' confirmations.
    pub(super) fn forget_unheard_peers(&mut self, is_forced: bool) {
        if is_forced {
            self.persistent_state.fee_payers.forget_reporters(self.find_unheard_peers());
        }
        self.persistent_state.fee_payers.forget_configurations(self.find_unheard_peers());
    }

    /// Handles a report from a packet that [`MembershipTracker::handle_packet`] accepted.
    pub fn handle_fee_payer_report(&mut self, sender: ExecutorIndex, report: &FeePayerReport) {
        let report_us = &mut self.peers[sender].fee_payer_report_us;
        if *report_us < Some(report.sent_us) {
            *report_us = Some(report.sent_us);
            self.persistent_state.fee_payers.apply_report(sender, report, self.phase != Phase::Active);
            // After a cold start, no peer is active until this executor may be too.
            if self.peers[sender].is_active() {
                self.persistent_state.fee_payers.adopt_confirmations(report, self.find_unheard_peers());
            }
            self.publish_fee_payers();
        }
    }

    pub(super) fn advance_fee_payers(&mut self, now_us: u64) {
        let (own_index, all_peers) = (self.cluster.get_own_index(), self.cluster.peers);
        if let Some(own_slot) = self.local.newest_slot.filter(|_| self.phase == Phase::Active) {
            let newest_slot = self.peers.iter().map(|peer| peer.heartbeat.newest_slot).fold(own_slot, Slot::max);
            // The second lifetime covers a peer whose feed is ahead of its last heartbeat.
            let expiry_slot = newest_slot + 2 * self.cluster.settings.lifetime_slots;
            self.persistent_state.fee_payers.remove_expired(self.persistent_state.coverage.followed.slot, expiry_slot);
            self.publish_fee_payers();
            let FeePayerExchange { unmarked, lists, .. } = &mut self.fee_payers;
            let usable = unmarked.extract_if(.., |address| lists.usable.contains(&FeePayerId::from_address(address)));
            self.effects.extend(usable.map(|address| Effect::SendMarker(Marker::NewFeePayer(address))));
        }
        let peers = match self.phase {
            // A starting process still uses its predecessor's incarnation, and may have another monotonic clock.
            Phase::Starting => return,
            _ if !self.log.is_synced(self.fee_payers.sequence) => return,
            Phase::Active if now_us < self.fee_payers.next_report_us => self.view.inactive,
            _ => {
                self.fee_payers.next_report_us = now_us + REPORT_INTERVAL_US;
                all_peers
            }
        };
        if !peers.is_empty() {
            let report = self.persistent_state.fee_payers.create_report(own_index, now_us);
            self.effects.push_back(Effect::SendFeePayerReport { peers, report });
        }
    }

    pub(super) fn publish_fee_payers(&mut self) {
        // Without an incarnation there is no vote and no report, and the incarnation's record will have the table.
        if self.incarnation.is_some() && !self.fee_payers.appended_table.covers_table(&self.persistent_state.fee_payers)
        {
            self.fee_payers.sequence = self.append_persistent_state();
        }
        let lists = self.persistent_state.fee_payers.create_lists(self.cluster.get_own_index());
        if lists != self.fee_payers.lists {
            self.fee_payers.lists = lists.clone();
            self.fee_payers.next_report_us = 0;
            self.effects.push_back(Effect::PublishFeePayers(lists));
        }
    }
}
