//! Combines the executors' reports into the answer to "would a new intent land?".

use quorate_types::{ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::{Cluster, Condition, ConditionEffect, HealthReport, HealthStatus};

/// Conditions that an operator or a single bot can cause. Another executor would do no better under them, so they do
/// not affect [`HealthStatus::is_ready`].
const IGNORED_FOR_READINESS: [Condition; 5] =
    [Condition::Stopped, Condition::Divergent, Condition::NotLanding, Condition::CapSpent, Condition::CapUnchecked];

/// The ledger's failures, apart from those of the path for submissions.
const READ_FAILURES: [Condition; 3] = [Condition::LedgerUnreachable, Condition::StaleFeed, Condition::LedgerStalled];
/// These leave no intent a vote. The other conditions depend on its window, fee payer or action.
const ABSENCES: [Condition; 2] = [Condition::Unreachable, Condition::Recovering];

#[derive(Clone, Copy, Debug, Default)]
pub struct MemberHealth {
    pub report: HealthReport,
    /// The executors that this member does not hear.
    pub silent: ExecutorSet,
    /// Only for the evaluating executor: a recent landing shows that a quorum builds equal bytes.
    pub has_matching_quorum: bool,
    /// Only for the evaluating executor: some fee payer can pay a fee.
    pub has_funded_fee_payer: bool,
}

impl MemberHealth {
    pub(super) fn remove_mismatches(mut self) -> Self {
        self.report.conditions = self.report.conditions.iter().filter(|&other| other != Condition::Divergent).collect();
        (self.report.mismatched, self.report.configuration_hash) = Default::default();
        self
    }
}

type Members = [MemberHealth; MAX_EXECUTOR_COUNT];

/// Judges `members`, which are indexed by executor and include this one.
pub fn evaluate_health(cluster: &Cluster, members: &Members) -> HealthStatus {
    let (mut margin, best_sets) = find_margin(cluster, members);
    if margin < 0 && members[cluster.get_own_index()].has_matching_quorum {
        margin = find_margin(cluster, &members.map(MemberHealth::remove_mismatches)).0.min(0);
    }
    let mut conditions = members.map(|member| member.report.conditions);
    let get_hash = |index: ExecutorIndex| members[index].report.configuration_hash;
    let known = cluster.members.filter(|index| {
        !conditions[index].contains(Condition::Unreachable) && !conditions[index].contains(Condition::Recovering)
    });
    let count_equal = |index: ExecutorIndex| known.filter(|other| get_hash(other) == get_hash(index)).len();
    let is_outvoted_by = |index: ExecutorIndex, set: &ExecutorSet| {
        set.len() >= cluster.get_quorum_size() && set.iter().any(|voter| have_mismatch(members, index, voter))
    };
    // A tie has no culprit, so it names all sides.
    for index in known.iter() {
        let mut rivals = known.iter().filter(|&other| get_hash(other) != get_hash(index));
        let has_rival = rivals.any(|other| count_equal(other) >= count_equal(index));
        conditions[index].insert_if(has_rival, Condition::ConfigurationDiffers);
        conditions[index].insert_if(best_sets.iter().all(|set| is_outvoted_by(index, set)), Condition::Divergent);
    }
    let undecided = known.filter(|index| !conditions[index].contains(Condition::Divergent));
    for index in undecided.iter() {
        let has_mismatch = undecided.iter().any(|other| have_mismatch(members, index, other));
        conditions[index].insert_if(has_mismatch, Condition::BuildsDiffer);
    }
    let is_shared = |&hash: &u32| {
        let users = cluster.members.filter(|index| members[index].report.node_hashes.contains(&hash));
        hash != 0 && users.len() >= cluster.get_quorum_size()
    };
    for index in cluster.members.iter() {
        conditions[index]
            .insert_if(members[index].report.node_hashes.iter().any(is_shared), Condition::SharedLedgerNode);
    }

    let would_land = |is_counted: &dyn Fn(&Condition) -> bool| {
        let lenient_members = members.map(|member| {
            let conditions = member.report.conditions.iter().filter(is_counted).collect();
            MemberHealth { report: HealthReport { conditions, ..HealthReport::default() }, ..member }
        });
        find_margin(cluster, &lenient_members).0 >= 0
    };
    let own_conditions = conditions[cluster.get_own_index()];
    let is_started = !own_conditions.contains(Condition::Recovering);
    let has_funded_fee_payer = members[cluster.get_own_index()].has_funded_fee_payer;
    let is_ready = is_started
        && would_land(&|condition| {
            !IGNORED_FOR_READINESS.contains(condition)
                && (*condition != Condition::UnfundedFeePayer || !has_funded_fee_payer)
        });
    let is_blocked_by = |failures: &[Condition]| {
        conditions.iter().any(|each| each.iter().any(|condition| failures.contains(&condition)))
            && !would_land(&|condition| failures.contains(condition) || ABSENCES.contains(condition))
    };
    HealthStatus {
        is_serving: is_started && !own_conditions.contains(Condition::Stopped) && margin >= 0,
        is_ready,
        is_ledger_unavailable: !is_ready
            && is_blocked_by(&[&READ_FAILURES[..], &[Condition::SubmissionsLost]].concat()),
        is_ledger_unreadable: !is_ready && is_blocked_by(&READ_FAILURES),
        margin,
        conditions,
    }
}

fn have_mismatch(members: &Members, first: ExecutorIndex, second: ExecutorIndex) -> bool {
    members[first].report.mismatched.contains(second) || members[second].report.mismatched.contains(first)
}

/// Returns the best margin of any set of executors that build equal bytes, and the largest sets that have it.
///
/// An intent lands if the set is a quorum, and one member that can send hears all of it. Slow members and those that
/// cannot send still vote, but add nothing to the margin.
fn find_margin(cluster: &Cluster, members: &Members) -> (i32, Vec<ExecutorSet>) {
    let effects = members.map(|member| member.report.conditions.get_effect());
    let voters = cluster.members.filter(|index| effects[index] < ConditionEffect::NoVote);
    // Every executor learns of every landing, so one sender's report covers the cluster.
    let is_landing = voters.iter().all(|index| !members[index].report.conditions.contains(Condition::NotLanding));
    let build_equal_bytes = |first: ExecutorIndex, second: ExecutorIndex| {
        members[first].report.configuration_hash == members[second].report.configuration_hash
            && !have_mismatch(members, first, second)
    };
    let compute_margin = |set: ExecutorSet| {
        let can_send =
            |index: ExecutorIndex| effects[index] < ConditionEffect::NoSend && (members[index].silent & set).is_empty();
        let would_land = is_landing && set.len() >= cluster.get_quorum_size() && set.iter().any(can_send);
        let margin =
            set.filter(|index| effects[index] == ConditionEffect::None).len() as i32 - cluster.get_quorum_size() as i32;
        let margin = margin.min(find_link_margin(cluster, members, set));
        (if would_land { margin.max(0) } else { margin.min(-1) }, set)
    };
    let subsets = (0..=voters.0).map(ExecutorSet).filter(|&set| (set - voters).is_empty());
    let margins: Vec<(i32, ExecutorSet)> = subsets
        .filter(|set| set.iter().all(|first| set.iter().all(|second| build_equal_bytes(first, second))))
        .map(compute_margin)
        .collect();
    let to_rank = |&(margin, set): &(i32, ExecutorSet)| (margin, set.len());
    let best_rank = margins.iter().map(to_rank).max().expect("the empty set is a subset");
    (best_rank.0, margins.iter().filter(|entry| to_rank(entry) == best_rank).map(|&(_, set)| set).collect())
}

/// Returns how many of `set` may fail so that one of the rest still hears a quorum of the rest.
fn find_link_margin(cluster: &Cluster, members: &Members, set: ExecutorSet) -> i32 {
    if set.iter().all(|index| (members[index].silent & set).is_empty()) {
        return i32::MAX;
    }
    let has_quorum =
        |rest: ExecutorSet| rest.iter().any(|index| (rest - members[index].silent).len() >= cluster.get_quorum_size());
    let subsets = (0..=set.0).map(ExecutorSet).filter(|&rest| (rest - set).is_empty());
    let largest_failing_count = subsets.filter(|&rest| !has_quorum(rest)).map(ExecutorSet::len).max().unwrap_or(0);
    set.len() as i32 - largest_failing_count as i32 - 1
}
