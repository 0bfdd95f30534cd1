//! The part of `epochs.rs` for a group that hands the id's partition to another.
//!
//! The target is only a counter of messages. It applies no rule for incarnations, and may get a message at any later time.

use super::*;

impl State {
    fn has_plan(&self, id: ProcessId) -> bool {
        (1..=self.get_process(id).epoch).contains(&self.plan_epoch)
    }
}

impl EpochModel {
    pub(super) fn visit_plan_record(&self, state: &State, visit: Visit) {
        if self.has_handover && state.plan_epoch == 0 {
            let mut next = *state;
            next.append_record(std::array::from_fn(|executor| state.is_member(executor, state.last_epoch)), 0);
            visit(Action::LandPlanRecord, State { plan_epoch: next.last_epoch, ..next });
        }
    }

    /// A start that finds the plan may have forgotten a release.
    pub(super) fn seal_after_start(&self, state: &mut State, id: ProcessId) {
        if state.get_process(id).phase != ACTIVE && state.has_plan(id) && !self.has_mutation("start_is_not_sealed") {
            state.get_process_mut(id).flags |= IS_SEALED;
        }
    }

    pub(super) fn withholds_close(&self, flags: u8) -> bool {
        flags & HAS_RELEASED != 0 && !self.has_mutation("close_after_release")
            || flags & IS_SEALED != 0 && !self.has_mutation("sealed_executor_closes")
    }

    pub(super) fn visit_handover(&self, state: &State, id: ProcessId, visit: Visit) {
        let Process { flags, details, .. } = state.get_process(id);
        if state.plan_epoch == 0 || state.executors[id.0].has_reached_target || self.has_target_quorum(state) {
            return;
        }
        if flags & IS_PLAN_DURABLE == 0 {
            return state.visit_source_sets(id.0, &mut |peers| {
                if let Some(next) = self.try_store_plan(state, id, peers) {
                    visit(Action::StorePlan { process: id, peers }, next);
                }
            });
        }
        let mut next = *state;
        next.executors[id.0].has_reached_target = true;
        if self.checks_details {
            next.get_process_mut(id).flags |= IS_SEALED;
            next.target_details = state.target_details.max(details);
            return visit(Action::SealAndReply(id), next);
        }
        let ignored_flags = if self.has_mutation("release_despite_close") { HAS_CLOSED } else { 0 }
            | if self.has_mutation("release_despite_landing") { HAS_LANDING } else { 0 };
        if flags & !(HANDOVER_FLAGS | ignored_flags) == 0 {
            next.get_process_mut(id).flags |= HAS_RELEASED;
            visit(Action::Release(id), next);
        }
    }

    /// `id` and `peers` store the plan, and acknowledge that with the incarnations that they know.
    fn try_store_plan(&self, state: &State, id: ProcessId, peers: [Option<usize>; EXECUTOR_COUNT]) -> Option<State> {
        let peer_count = QUORUM_SIZE - 1 - usize::from(self.has_mutation("two_store_the_plan"));
        let peers = || peers.iter().enumerate().filter_map(|(executor, index)| Some((executor, (*index)?)));
        if peers().count() != peer_count || peers().any(|peer| state.get_process(peer).phase == STARTING) {
            return None;
        }
        let mut next = *state;
        let is_incarnation_checked = !self.has_mutation("any_incarnation_stores_the_plan");
        for process in peers().chain([id]) {
            next.learn_view(process, 0, state.plan_epoch);
            let known_incarnations = next.get_process(process).known_incarnations;
            next.learn_view(id, if is_incarnation_checked { known_incarnations } else { 0 }, 0);
        }
        let known_incarnations = next.get_process(id).known_incarnations;
        let is_superseded = |process: ProcessId| {
            next.has_exited(process)
                || is_incarnation_checked
                    && next.is_superseded(process.0, next.get_process(process).incarnation, known_incarnations)
        };
        if peers().chain([id]).any(is_superseded) {
            return None;
        }
        next.get_process_mut(id).flags |= IS_PLAN_DURABLE;
        Some(next)
    }

    fn has_target_quorum(&self, state: &State) -> bool {
        let message_count = state.executors.iter().filter(|executor| executor.has_reached_target).count();
        message_count + usize::from(self.has_mutation("two_reach_the_target")) >= QUORUM_SIZE
    }

    pub(super) fn find_handover_violation(&self, state: &State) -> Option<&'static str> {
        let target_values = (1 << state.target_details.value) >> 1;
        match self.has_target_quorum(state) {
            true if state.landing_count > 0 => Some("a released id lands in the source"),
            true if state.is_refused => Some("the source refuses a released id"),
            true if state.proven_values & !target_values != 0 => Some("the target lacks the value of a refusal"),
            _ => None,
        }
    }
}
