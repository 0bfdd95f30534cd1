//! Chooses the in-sync set. Safety does not depend on it.
//!
//! A member is removed only while something waits for it, so an idle cluster still starts from any quorum of disks.

use quorate_types::{Backoff, ExecutorIndex, ExecutorSet, MAX_EXECUTOR_COUNT};
use quorate_wire::Phase;

use super::MembershipTracker;

/// An awaited member is removed once it has been unresponsive for this long, or has been awaited this long and is suspected.
const REMOVAL_TIMEOUT_US: u64 = 2_000_000;
/// The same for a member whose heartbeats show no fault.
const HEALTHY_REMOVAL_TIMEOUT_US: u64 = 10_000_000;
/// A change invalidates the copies of a start, which a quorum may be waiting for. So it waits up to this long for all starts to end.
const START_TIMEOUT_US: u64 = 4_000_000;
/// In an overload every member looks overdue, and each change restarts the joins and the refusals. So from this many changes on,
/// each doubles the time that a reachable member gets.
const FREE_CHANGE_COUNT: u32 = 4;
const REMOVAL_BACKOFF: Backoff = Backoff::from_us(REMOVAL_TIMEOUT_US, 60_000_000);
/// This long without a change resets their count.
const STABLE_SET_US: u64 = 120_000_000;
/// A report of a wait counts for this long.
const WAIT_REPORT_LIFETIME_US: u64 = 750_000;
/// An executor is added after this long without a fault that would remove it. Each removal doubles that, up to the maximum.
const PROBATION_BACKOFF: Backoff = Backoff::from_us(10_000_000, 60_000_000);
/// A membership that lasts this long resets the count of removals.
const STABLE_MEMBERSHIP_US: u64 = 600_000_000;

/// What this executor sees of the others at one moment.
#[derive(Clone, Copy, Debug, Default)]
struct Observation {
    members: ExecutorSet,
    synced: ExecutorSet,
    /// They are active, and heartbeats pass in both directions.
    reachable: ExecutorSet,
    /// They send heartbeats, but are not active yet.
    starting: ExecutorSet,
    suspected: ExecutorSet,
    /// They are reachable and not suspected, and in contact with every executor that this one is.
    healthy: ExecutorSet,
}

#[derive(Clone, Copy, Debug, Default)]
struct ExecutorHistory {
    unreachable_since_us: Option<u64>,
    unsynced_since_us: Option<u64>,
    /// When its probation began, and when it was last healthy.
    probation_times_us: Option<(u64, u64)>,
    member_since_us: Option<u64>,
    removal_count: u32,
    /// When the longest wait for it began, and when that was last reported.
    wait_times_us: Option<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct MemberPolicy {
    histories: [ExecutorHistory; MAX_EXECUTOR_COUNT],
    /// The last observed set, and since when it holds.
    members: Option<(ExecutorSet, u64)>,
    change_count: u32,
    /// Since when the set should change.
    change_due_since_us: Option<u64>,
}

fn update_start_time(since_us: &mut Option<u64>, now_us: u64, holds: bool) {
    *since_us = holds.then(|| since_us.unwrap_or(now_us));
}

impl MemberPolicy {
    pub fn record_wait(&mut self, now_us: u64, members: ExecutorSet, waited_us: u64) {
        for member in members.iter() {
            let (times_us, start_us) = (&mut self.histories[member].wait_times_us, now_us.saturating_sub(waited_us));
            if times_us.is_none_or(|(known_us, reported_us)| {
                start_us <= known_us || now_us > reported_us + WAIT_REPORT_LIFETIME_US / 2
            }) {
                *times_us = Some((start_us, now_us));
            }
        }
    }

    fn update_histories(&mut self, now_us: u64, observation: &Observation) {
        let (members, since_us) = self.members.get_or_insert((observation.members, now_us));
        if *members != observation.members {
            (*members, *since_us, self.change_count) = (observation.members, now_us, self.change_count + 1);
        } else if now_us >= *since_us + STABLE_SET_US {
            self.change_count = 0;
        }
        for (index, history) in self.histories.iter_mut().enumerate() {
            let is_member = observation.members.contains(index);
            if let Some(since_us) = history.member_since_us.filter(|_| !is_member) {
                history.removal_count =
                    if now_us >= since_us + STABLE_MEMBERSHIP_US { 1 } else { history.removal_count + 1 };
            }
            update_start_time(&mut history.member_since_us, now_us, is_member);
            update_start_time(
                &mut history.unreachable_since_us,
                now_us,
                is_member && !observation.reachable.contains(index),
            );
            update_start_time(&mut history.unsynced_since_us, now_us, is_member && !observation.synced.contains(index));
            history
                .probation_times_us
                .take_if(|&mut (_, healthy_us)| is_member || now_us >= healthy_us + REMOVAL_TIMEOUT_US);
            if !is_member && observation.healthy.contains(index) {
                history.probation_times_us.get_or_insert((now_us, now_us)).1 = now_us;
            }
            history
                .wait_times_us
                .take_if(|&mut (_, reported_us)| !is_member || now_us > reported_us + WAIT_REPORT_LIFETIME_US);
        }
    }

    fn is_overdue(&self, now_us: u64, index: ExecutorIndex, is_suspected: bool) -> bool {
        let history = &self.histories[index];
        let slow_timeout_us = REMOVAL_BACKOFF.compute_delay_us(self.change_count.saturating_sub(FREE_CHANGE_COUNT));
        let wait_timeout_us =
            if is_suspected { slow_timeout_us } else { slow_timeout_us.max(HEALTHY_REMOVAL_TIMEOUT_US) };
        let has_lasted =
            |since_us: Option<u64>, timeout_us| since_us.is_some_and(|since_us| now_us >= since_us + timeout_us);
        history.wait_times_us.is_some_and(|(start_us, _)| {
            has_lasted(Some(start_us), wait_timeout_us)
                || has_lasted(history.unreachable_since_us, REMOVAL_TIMEOUT_US)
                || has_lasted(history.unsynced_since_us, slow_timeout_us)
        })
    }

    fn has_passed_probation(&self, now_us: u64, index: ExecutorIndex) -> bool {
        let history = &self.histories[index];
        let probation_us = PROBATION_BACKOFF.compute_delay_us(history.removal_count.saturating_sub(1));
        history.probation_times_us.is_some_and(|(start_us, _)| now_us >= start_us + probation_us)
    }

    fn choose_members(
        &mut self,
        now_us: u64,
        own: ExecutorSet,
        observation: &Observation,
        quorum_size: usize,
    ) -> ExecutorSet {
        let members = self.find_due_members(now_us, own, observation, quorum_size);
        update_start_time(&mut self.change_due_since_us, now_us, members != observation.members);
        let may_wait = self.change_due_since_us.is_some_and(|since_us| now_us < since_us + START_TIMEOUT_US);
        if may_wait && !observation.starting.is_empty() { observation.members } else { members }
    }

    fn find_due_members(
        &self,
        now_us: u64,
        own: ExecutorSet,
        observation: &Observation,
        quorum_size: usize,
    ) -> ExecutorSet {
        let Observation { members, synced, reachable, suspected, healthy, .. } = *observation;
        let overdue = (members - own).filter(|index| self.is_overdue(now_us, index, suspected.contains(index)));
        if overdue.is_empty() {
            members | healthy.filter(|index| self.has_passed_probation(now_us, index))
        } else if (synced - overdue).len() >= quorum_size {
            members - overdue
        } else {
            members | reachable
        }
    }
}

impl MembershipTracker {
    /// Reports that a refusal has lacked the reply of `members` for `waited_us`.
    pub fn handle_awaited_members(&mut self, now_us: u64, members: ExecutorSet, waited_us: u64) {
        self.member_policy.record_wait(now_us, members, waited_us);
    }

    /// Returns the in-sync set that the next record should have.
    pub(super) fn choose_members(&mut self, now_us: u64) -> ExecutorSet {
        let (own_index, members, quorum_size) =
            (self.cluster.get_own_index(), self.get_members(), self.cluster.get_quorum_size());
        let forced = self.find_forced_executors(now_us);
        if forced.contains(own_index) && forced.len() >= quorum_size && !self.is_active_synced_member() {
            return forced;
        }
        if self.phase != Phase::Active {
            return members;
        }
        let (own, reached) = (ExecutorSet::from_index(own_index), self.cluster.find_reachable_peers(&self.view));
        let has_all_links = |peer: ExecutorIndex| {
            let is_unheard = reached.iter().any(|other| self.view.silent_at[other].contains(peer));
            (self.view.silent_at[peer] & reached).is_empty() && !is_unheard
        };
        let observation = Observation {
            members,
            synced: self.find_synced_members(),
            reachable: own | reached,
            starting: (self.cluster.peers - self.silent).filter(|peer| !self.peers[peer].is_active()),
            suspected: self.view.suspected,
            healthy: (reached - self.view.suspected).filter(has_all_links),
        };
        self.member_policy.update_histories(now_us, &observation);
        self.member_policy.choose_members(now_us, own, &observation, quorum_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const OWN: ExecutorSet = ExecutorSet(1);

    fn observe(members: u8, reachable: u8) -> Observation {
        let (members, reachable) = (ExecutorSet(members), ExecutorSet(reachable));
        Observation {
            members,
            synced: members,
            reachable,
            starting: ExecutorSet::EMPTY,
            suspected: ExecutorSet(0b11111) - reachable,
            healthy: reachable,
        }
    }

    /// Advances `now_us` until the policy changes the set, for at most an hour. Returns the set and the elapsed seconds.
    fn wait_for_change(
        policy: &mut MemberPolicy,
        now_us: &mut u64,
        observation: Observation,
        awaited: u8,
    ) -> (u8, u64) {
        for elapsed_s in 0..3600 {
            policy.record_wait(*now_us, ExecutorSet(awaited), elapsed_s * SECOND);
            policy.update_histories(*now_us, &observation);
            let members = policy.choose_members(*now_us, OWN, &observation, 3);
            if members != observation.members {
                return (members.0, elapsed_s);
            }
            *now_us += SECOND;
        }
        (observation.members.0, 3600)
    }

    #[test]
    fn silent_member_stays_until_something_waits_for_it() {
        let (policy, now_us) = (&mut MemberPolicy::default(), &mut 0);
        assert_eq!(wait_for_change(policy, now_us, observe(0b11111, 0b01111), 0), (0b11111, 3600));
        assert_eq!(wait_for_change(policy, now_us, observe(0b11111, 0b01111), 0b10000), (0b01111, 0));
    }

    #[test]
    fn awaited_member_is_removed_later_if_its_heartbeats_show_no_fault() {
        for (reachable, expected_s) in [(0b01111, 2), (0b11111, 10)] {
            let change = wait_for_change(&mut MemberPolicy::default(), &mut 0, observe(0b11111, reachable), 0b10000);
            assert_eq!(change, (0b01111, expected_s));
        }
    }

    #[test]
    fn change_waits_for_a_start_until_its_timeout() {
        for (reachable, starting, expected_s) in [(0b01111, 0b10000, 6), (0b00111, 0b01000, 6), (0b01111, 0, 2)] {
            let observation = Observation { starting: ExecutorSet(starting), ..observe(0b11111, reachable) };
            let change = wait_for_change(&mut MemberPolicy::default(), &mut 0, observation, 0b10000);
            assert_eq!(change, (0b01111, expected_s));
        }
    }

    #[test]
    fn probation_doubles_with_each_removal_up_to_a_minute() {
        let (policy, now_us) = (&mut MemberPolicy::default(), &mut 0);
        for expected_s in [10, 20, 40, 60, 60] {
            wait_for_change(policy, now_us, observe(0b11111, 0b01111), 0b10000);
            assert_eq!(wait_for_change(policy, now_us, observe(0b01111, 0b11111), 0), (0b11111, expected_s));
        }
    }

    /// Executor 1 is slow, which adds 3 and 4. Those do not finish their joins, which removes them.
    #[test]
    fn changes_in_an_overload_grow_rarer_until_a_slow_join_can_end() {
        let (policy, now_us) = (&mut MemberPolicy::default(), &mut 0);
        let slow =
            Observation { suspected: ExecutorSet(0b00010), healthy: ExecutorSet::EMPTY, ..observe(0b00111, 0b11111) };
        let joining = Observation { synced: ExecutorSet(0b00111), ..observe(0b11111, 0b11111) };
        for expected_s in [[2, 2], [2, 2], [2, 4], [8, 16], [32, 60]] {
            *now_us += SECOND;
            assert_eq!(wait_for_change(policy, now_us, slow, 0b00010), (0b11111, expected_s[0]));
            assert_eq!(wait_for_change(policy, now_us, joining, 0b11000), (0b00111, expected_s[1]));
        }
        policy.update_histories(*now_us, &slow);
        let change = wait_for_change(policy, now_us, observe(0b11111, 0b01111), 0b10000);
        assert_eq!(change, (0b01111, 2), "an unreachable member gets no more time");
    }

    #[test]
    fn removal_that_would_leave_too_few_adds_the_reachable_executors_first() {
        let change = wait_for_change(&mut MemberPolicy::default(), &mut 0, observe(0b00111, 0b01011), 0b00100);
        assert_eq!(change, (0b01111, 2));
    }
}
