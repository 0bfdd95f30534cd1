//! When this executor builds an intent's requests: its role, its position in the build queue, and deferred backups.
//! `journal/cpu-per-intent.md` has the measurements.

use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::CONGESTION_DELAY_US;

use super::candidates::{Candidate, Candidates};
use crate::build_queue::{BuildRole, QueuedBuild};
use crate::context::Context;
use crate::ledger_link::FIRST_MARGIN_US;
use crate::timer::Timer;

/// A build with a distant deadline is due after this long, because its pin would become stale.
const MAX_BUILD_SLACK_US: u64 = 500_000;
/// The time beyond the longest one-way delay by which a backup build is due later than a needed one.
const BACKUP_MARGIN_US: u64 = 20_000;
/// The build of a light token precedes the others of its priority, unless those are due this much earlier.
const LIGHT_LEAD_US: u64 = 500_000;
/// A deferred build reads the failure detector at this interval. It is also what syncs and the ledger may add to the
/// delay of a landing's report.
const REVIEW_INTERVAL_US: u64 = 25_000;

#[derive(Clone, Default)]
pub struct BuildPlan {
    /// The role in which the intent is in the build queue.
    queued_role: Option<BuildRole>,
    /// Set once the build is deferred: when the landing's report is overdue on links without queues.
    report_due_us: Option<u64>,
}

impl BuildPlan {
    /// Puts the intent in the build queue if a request waits for a build that can still be useful.
    pub fn queue_builds(&mut self, context: &mut Context, candidates: &Candidates, has_votes: bool) {
        if self.queued_role >= Some(BuildRole::Needed) || !candidates.needs_build() {
            return;
        }
        let role = match choose_build_role(context, candidates) {
            BuildRole::Needed | BuildRole::Claiming if has_light_tokens(context, candidates) => BuildRole::Light,
            role => role,
        };
        if Some(role) <= self.queued_role
            || context.now_us > compute_last_build_us(context, candidates, has_votes)
            || role == BuildRole::Backup && self.defer_build(context, candidates, has_votes)
        {
            return;
        }
        self.queued_role = Some(role);
        let mut due_us = compute_last_build_us(context, candidates, false).min(context.now_us + MAX_BUILD_SLACK_US);
        if role == BuildRole::Backup {
            due_us += context.shared.cluster.max_round_trip_us / 2 + BACKUP_MARGIN_US;
        } else if role == BuildRole::Claiming {
            due_us = due_us.saturating_sub(context.shared.cluster.max_round_trip_us / 2);
        } else if role == BuildRole::Light {
            due_us = due_us.saturating_sub(LIGHT_LEAD_US);
        }
        let (member_count, deadline_us) = (context.header.count_members(), context.get_deadline_us());
        let build = QueuedBuild { due_us, queued_us: context.now_us, index: context.index, member_count, deadline_us };
        let priority = candidates.as_slice().iter().map(|candidate| candidate.request.flags.priority).max();
        context.shared.build_queue.push(role, priority.unwrap_or_default(), build);
    }

    /// Only the original of a copy is in the queue.
    pub fn forget_queue(&mut self) {
        self.queued_role = None;
    }

    /// Takes the intent out of the build queue. Returns whether to build now.
    pub fn leave_queue(&mut self, context: &mut Context, candidates: &Candidates, has_votes: bool) -> bool {
        let Some(role) = self.queued_role.take() else { return false };
        context.now_us <= compute_last_build_us(context, candidates, has_votes)
            && (role >= BuildRole::Needed || !self.defer_build(context, candidates, has_votes))
    }

    /// Returns whether a backup build waits, and then sets the timer of its review.
    fn defer_build(&mut self, context: &mut Context, candidates: &Candidates, has_votes: bool) -> bool {
        let now_us = context.now_us;
        if self.report_due_us.is_none() && !context.shared.build_queue.is_deferring(now_us) {
            return false;
        }
        let [Candidate { sender: ingress, .. }] = *candidates.as_slice() else { return false };
        let Some(report_delay_us) = context.shared.cluster.find_report_delay_us(ingress) else { return false };
        // A vote may exclude an executor that its author suspects.
        let view = &context.shared.view;
        let suspects =
            view.suspected_at.iter().fold(find_slow_builders(context), |union, &suspected| union | suspected);
        if !has_nearer_quorum(context, ingress, suspects, view.unable_to_submit) {
            return false;
        }
        let report_due_us = *self.report_due_us.get_or_insert(now_us + report_delay_us + REVIEW_INTERVAL_US);
        let last_chance_us = compute_last_build_us(context, candidates, has_votes).saturating_sub(2 * BACKUP_MARGIN_US);
        let due_us = (report_due_us + context.compute_queue_margin_us()).min(last_chance_us);
        !context.poll_time(Timer::BackupBuild, due_us.min(now_us + REVIEW_INTERVAL_US))
    }
}

/// Returns the last time at which a build can lead to a landing. With `has_votes` a certificate can form here, so
/// this executor's vote need not travel.
fn compute_last_build_us(context: &Context, candidates: &Candidates, has_votes: bool) -> u64 {
    let cluster = &context.shared.cluster;
    let vote_delay_us = match candidates.as_slice() {
        [candidate] if !has_votes => cluster.get_remaining_delay_us(candidate.sender),
        _ => 0,
    };
    context.get_deadline_us().saturating_sub(vote_delay_us + cluster.min_ledger_delay_us + FIRST_MARGIN_US)
}

/// Returns whether this executor is in the nearest healthy quorum of the ingress, or may have to break a tie.
fn choose_build_role(context: &Context, candidates: &Candidates) -> BuildRole {
    let view = &context.shared.view;
    let own_index = context.shared.cluster.get_own_index();
    match candidates.as_slice() {
        [candidate] if candidate.sender == own_index && context.queries.get_spending().has_had_caps() => {
            BuildRole::Claiming
        }
        [candidate] if has_nearer_quorum(context, candidate.sender, find_slow_builders(context), view.inactive) => {
            BuildRole::Backup
        }
        _ => BuildRole::Needed,
    }
}

/// Returns whether the queue has a backlog, and none of the intent's members has a token that causes it.
fn has_light_tokens(context: &Context, candidates: &Candidates) -> bool {
    let members = context.header.batch.iter().flat_map(|batch| &batch.open).map(|member| &member.candidate);
    let mut requests = candidates.as_slice().iter().chain(members).map(|candidate| &candidate.request);
    context.shared.build_queue.get_backlog_us(context.now_us) > 0
        && requests.all(|request| context.shared.unfinished.is_light_token(request.token))
}

/// An ingress that chooses the builders avoids the delayed ones, so no other executor need repeat their builds.
fn find_slow_builders(context: &Context) -> ExecutorSet {
    let view = &context.shared.view;
    if context.header.tie_breaker.builders.is_empty() { view.delayed } else { view.suspected }
}

/// Returns whether a quorum of healthy peers precedes this executor: the builders that `ingress` has chosen, and then
/// the nearest to it.
///
/// An executor with a backlog replaces only the `failed` peers, and not the `suspects`, which may be as slow as it is.
/// Two such executors would otherwise each add the other's builds to its own.
fn has_nearer_quorum(context: &Context, ingress: ExecutorIndex, suspects: ExecutorSet, failed: ExecutorSet) -> bool {
    let (cluster, view) = (&context.shared.cluster, &context.shared.view);
    let has_backlog = context.shared.build_queue.get_backlog_us(context.now_us) > CONGESTION_DELAY_US;
    let replaced = if has_backlog { failed } else { failed | suspects };
    let unavailable = replaced | view.lagging | context.get_divergent_peers();
    let builders = context.header.tie_breaker.builders;
    let get_order =
        |index| (!builders.contains(index), cluster.get_delay_us(ingress, index), context.header.get_tie_order(index));
    let own_order = get_order(cluster.get_own_index());
    (cluster.peers - unavailable).filter(|peer| get_order(peer) < own_order).len() >= cluster.get_quorum_size()
}
