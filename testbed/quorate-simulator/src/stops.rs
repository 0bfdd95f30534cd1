//! The check of the emergency stop, and the observations of lost disks that it needs.

use quorate_membership::MAX_LEASE_US;
use quorate_types::{ExecutorIndex, ExecutorSet, IntentKey, MAX_EXECUTOR_COUNT};

use crate::executor::Process;
use crate::{History, IntentHistory, StopEvent};

/// The confirmations that bind the cluster at one time.
#[derive(Default)]
struct Confirmations {
    /// Since when each executor must be stopped.
    times_us: [Option<u64>; MAX_EXECUTOR_COUNT],
    /// The executors that have confirmed since the last resume of any executor.
    recent: ExecutorSet,
    /// Those of `recent` that could not learn of their own stop at their start.
    uninformed: ExecutorSet,
}

impl Confirmations {
    /// A lost disk excuses an executor from a majority's stop only while it hears no executor that has the stop.
    fn from_events(history: &History, time_us: u64) -> Self {
        let (mut state, mut lost) = (Self::default(), ExecutorSet::EMPTY);
        // Until these times, another process of the executor may run, or a peer may hold a lease from it.
        let mut doubled_until_us = [0; MAX_EXECUTOR_COUNT];
        for &(event_us, executor, event) in history.stop_events.iter().take_while(|event| event.0 <= time_us) {
            match event {
                StopEvent::Confirmed if event_us >= doubled_until_us[executor] => {
                    state.times_us[executor].get_or_insert(event_us);
                    state.recent.insert(executor);
                    state.uninformed.remove(executor);
                }
                StopEvent::Confirmed | StopEvent::Final { .. } => {}
                StopEvent::Resumed => {
                    state.times_us[executor] = None;
                    (state.recent, state.uninformed) = Default::default();
                }
                StopEvent::DiskLost => lost.insert(executor),
                StopEvent::Uninformed => {
                    if state.times_us[executor].take().is_some() && state.recent.contains(executor) {
                        state.uninformed.insert(executor);
                    }
                }
                // Its peers may still hold a lease from it.
                StopEvent::Informed => {
                    state.uninformed.remove(executor);
                    state.times_us[executor] = Some(event_us + MAX_LEASE_US);
                    lost.insert(executor);
                }
                StopEvent::SecondMachine { exists } => {
                    doubled_until_us[executor] = if exists { u64::MAX } else { event_us + MAX_LEASE_US };
                    state.times_us[executor] = None;
                    state.uninformed.remove(executor);
                }
            }
            if state.times_us.iter().flatten().count() < history.quorum_size {
                std::mem::take(&mut lost).iter().for_each(|executor| state.times_us[executor] = None);
            }
        }
        state
    }
}

/// Records what the active `process` of `executor` can know of a stop that its disk has lost. `damaged` are the disks that
/// count as lost.
pub(crate) fn observe_stop(
    history: &mut History,
    now_us: u64,
    (executor, process): (ExecutorIndex, &Process),
    damaged: ExecutorSet,
) {
    if history.stop_events.is_empty() {
        return;
    }
    let tracker = process.get_tracker();
    let heard = tracker.get_view().stopped;
    let sources = tracker.get_start_sources();
    let lacks_sources = damaged.contains(executor)
        && sources.active.len() < history.quorum_size
        && (sources.all - damaged).len() < history.quorum_size;
    let is_new = std::mem::replace(&mut history.stop_observed_starts[executor], process.id.start_number)
        != process.id.start_number;
    if is_new && lacks_sources && !process.is_stopped() {
        history.stop_events.push((now_us, executor, StopEvent::Uninformed));
    }
    if !heard.is_empty() {
        let state = Confirmations::from_events(history, now_us);
        let has_heard_holder = (heard & state.recent).iter().any(|peer| state.times_us[peer].is_some());
        if state.uninformed.contains(executor) && has_heard_holder {
            history.stop_events.push((now_us, executor, StopEvent::Informed));
        }
    }
}

/// Returns when a stop became final that no resume since its command precedes `time_us`.
fn find_final_stop_us(history: &History, time_us: u64) -> Option<u64> {
    let events = || history.stop_events.iter().take_while(|event| event.0 <= time_us);
    let resumed_us = events().filter(|event| event.2 == StopEvent::Resumed).map(|event| event.0).last();
    let is_in_force =
        |event: StopEvent| matches!(event, StopEvent::Final { command_us } if resumed_us < Some(command_us));
    events().find(|event| is_in_force(event.2)).map(|event| event.0)
}

pub(crate) fn check_final_stop(history: &History, key: IntentKey, intent: &IntentHistory) -> Result<(), String> {
    for landing in history.iter_landings(key) {
        if let Some(final_us) = find_final_stop_us(history, landing.arrived_us) {
            return Err(format!("{landing:?} after a stop that was final at time_us={final_us}"));
        }
    }
    for send in intent.sends.iter().filter(|_| !history.stop_events.is_empty()) {
        let times_us = Confirmations::from_events(history, send.time_us).times_us;
        let is_stopped = |executor: usize, time_us| times_us[executor].is_some_and(|stopped_us| stopped_us < time_us);
        let stopped_count = (0..MAX_EXECUTOR_COUNT).filter(|&executor| is_stopped(executor, send.time_us)).count();
        if is_stopped(send.executor, send.time_us) || stopped_count >= history.quorum_size {
            return Err(format!("{send:?} after stop_times_us={times_us:?}"));
        }
        let votes = intent.votes.iter().filter(|vote| vote.digest == send.transaction.to_digest());
        let voters: ExecutorSet =
            votes.filter(|vote| !is_stopped(vote.voter, vote.time_us)).map(|vote| vote.voter).collect();
        if voters.len() < history.quorum_size {
            return Err(format!("{send:?} needed a vote after stop_times_us={times_us:?}"));
        }
    }
    Ok(())
}
