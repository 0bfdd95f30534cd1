//! The order in which certificate holders send the first transmission, and in which they back up a peer's.
//!
//! It only saves duplicates. Executors that disagree on it cost one duplicate or one bounded wait, never the
//! transmission.

use quorate_rules::Certificate;
use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use smallvec::SmallVec;

use super::RECEIPT_MARGIN_US;
use crate::context::Context;
use crate::voting::records::Records;

/// The time between two turns on links without jitter. It exceeds the delay of a notice inside a region.
const TURN_US: u64 = 2_000;
/// The same under a backlog, when a notice waits for a full packet and for a pass at each end.
const BACKLOG_TURN_US: u64 = 8_000;
/// Transmissions that arrive less than this apart are tied. A peer that loses the tie goes first only if it is earlier
/// by twice as much, so that two executors with slightly different measurements do not wait for each other.
const TIE_US: u64 = 2_000;
/// A vote or a notice is overdue this long after its expected arrival.
const ARRIVAL_MARGIN_US: u64 = 5_000;

type VoteTimes = SmallVec<[(ExecutorIndex, u64); MAX_EXECUTOR_COUNT]>;

/// An executor's position among the senders of a transmission.
#[derive(Clone, Copy)]
pub struct Turn {
    /// The number of peers that precede it.
    pub rank: usize,
    /// When those have had their chance.
    pub time_us: u64,
    /// When the notice of one of them is overdue, unless it has arrived.
    pub notice_due_us: Option<u64>,
}

/// Returns the turn in which this executor, which has just got `certificate` and its bytes, sends the first
/// transmission unless a peer announces one. The peers in `mismatched` do not have those bytes.
pub fn find_first_turn(
    context: &Context,
    records: &Records,
    certificate: &Certificate,
    mismatched: ExecutorSet,
) -> Turn {
    let (cluster, view, now_us) = (&context.shared.cluster, &context.shared.view, context.now_us);
    let (own_index, settings) = (cluster.get_own_index(), &cluster.settings);
    let vote_times_us = list_vote_times_us(context, records, certificate, mismatched);
    // A voter's restart discards its vote, so a certificate can outlast the quorum of records behind it.
    if vote_times_us.len() < cluster.get_quorum_size() {
        return Turn { rank: 0, time_us: now_us, notice_due_us: None };
    }
    let compute_certified_us = |&(holder, voted_us): &(ExecutorIndex, u64)| {
        let arrivals_us = vote_times_us.iter().map(|&(voter, sent_us)| sent_us + cluster.get_delay_us(voter, holder));
        let mut arrivals_us: SmallVec<[u64; MAX_EXECUTOR_COUNT]> = arrivals_us.collect();
        arrivals_us.sort_unstable();
        arrivals_us[cluster.get_quorum_size() - 1].max(voted_us)
    };
    let own_certified_us = vote_times_us.iter().find(|vote| vote.0 == own_index).map_or(now_us, compute_certified_us);
    let own_arrival_us = own_certified_us + settings.ledger_delays_us[own_index];
    let get_tie_order = |index: ExecutorIndex| (settings.ledger_delays_us[index], context.header.get_tie_order(index));
    let base_turn_us = if context.shared.build_queue.is_deferring(now_us) { BACKLOG_TURN_US } else { TURN_US };
    let (mut rank, mut near_turns_us, mut distant_turns_us, mut last_notice_us) = (0, 0, 0, 0);
    for vote @ &(peer, _) in &vote_times_us {
        if peer == own_index || view.unable_to_submit.contains(peer) {
            continue;
        }
        let wins_tie = get_tie_order(peer) < get_tie_order(own_index);
        let turn_us = base_turn_us + view.link_excess_us[peer].max(view.quorum_excess_us / 2);
        if settings.regions[peer] == settings.regions[own_index] {
            // A peer whose certificate needs the vote that leaves now gets the notice with it, and sends no transmission.
            if wins_tie && compute_certified_us(vote) < now_us + cluster.get_delay_us(own_index, peer) {
                rank += 1;
                near_turns_us += turn_us;
            }
            continue;
        }
        let certified_us = compute_certified_us(vote);
        let arrival_us = certified_us + settings.ledger_delays_us[peer];
        let latest_us = if wins_tie { own_arrival_us + TIE_US } else { own_arrival_us.saturating_sub(2 * TIE_US) };
        if arrival_us <= latest_us {
            rank += 1;
            distant_turns_us += turn_us;
            last_notice_us = last_notice_us.max(certified_us + cluster.get_delay_us(peer, own_index));
        }
    }
    Turn {
        rank,
        time_us: now_us.max(last_notice_us + distant_turns_us) + near_turns_us,
        notice_due_us: Some(last_notice_us + ARRIVAL_MARGIN_US),
    }
}

/// Returns when each executor sent its vote for the certified version, or is expected to if that is not overdue.
fn list_vote_times_us(
    context: &Context,
    records: &Records,
    certificate: &Certificate,
    mismatched: ExecutorSet,
) -> VoteTimes {
    let (cluster, tally) = (&context.shared.cluster, records.get_tally());
    let own_index = cluster.get_own_index();
    let get_sent_us = |voter| records.get_arrival_us(voter).saturating_sub(cluster.get_delay_us(voter, own_index));
    let voters = tally.find_voters(certificate.round, &certificate.version);
    let mut times_us: VoteTimes = voters.iter().map(|voter| (voter, get_sent_us(voter))).collect();
    let decided = tally.get_authors().filter(|author| tally.get_round_count(author) > certificate.round);
    let unreliable = context.shared.view.suspected | context.shared.view.lagging | context.get_divergent_peers();
    for peer in (cluster.peers - decided - tally.get_closed() - mismatched - unreliable).iter() {
        // A request travels with the first votes.
        let sent_us = voters.iter().map(|voter| get_sent_us(voter) + cluster.get_delay_us(voter, peer)).min();
        let delay_us = cluster.get_delay_us(peer, own_index) + context.shared.view.link_excess_us[peer];
        let is_expected = |sent_us: &u64| context.now_us < sent_us + delay_us + ARRIVAL_MARGIN_US;
        times_us.extend(sent_us.filter(is_expected).map(|sent_us| (peer, sent_us)));
    }
    times_us
}

/// Returns the turn in which this executor repeats the transmission that `sender` announced at `notice_us`, if the link
/// has no queue. The sender is first, and then the executors whose transmission would arrive sooner.
pub fn find_backup_turn(context: &Context, sender: ExecutorIndex, notice_us: u64) -> Turn {
    let cluster = &context.shared.cluster;
    let ledger_delays_us = &cluster.settings.ledger_delays_us;
    let get_order =
        |index| (cluster.get_delay_us(sender, index) + ledger_delays_us[index], context.header.get_tie_order(index));
    let backups = cluster.peers - context.shared.view.unable_to_submit - ExecutorSet::from_index(sender);
    let rank = 1 + backups.filter(|peer| get_order(peer) < get_order(cluster.get_own_index())).len();
    let turn_us = RECEIPT_MARGIN_US + context.shared.view.link_excess_us[sender];
    let time_us = notice_us + 2 * ledger_delays_us[sender] + rank as u64 * turn_us;
    Turn { rank, time_us, notice_due_us: None }
}
