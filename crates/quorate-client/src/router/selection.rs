//! The choice of an executor for a call, and of the default pin.

use quorate_types::ExecutorSet;

use super::Router;
use super::link::{Health, Link};

/// Scores that differ by less than this are equal. An executor outside the bot's region must be better by as much.
pub(super) const SCORE_TOLERANCE_US: u64 = 10_000;
/// Executors whose round trips differ by less than this are equally near.
const ROUND_TRIP_TOLERANCE_US: u64 = 1_000;
/// A burst of calls is spread in runs of this length.
const MAX_TURN_LENGTH: usize = 32;

impl<C> Router<C> {
    pub(super) fn get_link(&self, index: usize) -> &Link {
        self.links[index].as_ref().expect("only connected endpoints are selected or hold copies")
    }

    pub(super) fn get_health(&self, index: usize, now_us: u64) -> Option<Health> {
        self.links[index].as_ref()?.get_health(now_us)
    }

    pub(super) fn list_endpoints(&self) -> ExecutorSet {
        ExecutorSet::from_count(self.links.len())
    }

    /// Returns the endpoints that may get a hedge or a retry.
    pub(super) fn list_alternatives(&self, tried: ExecutorSet, now_us: u64) -> ExecutorSet {
        (self.list_endpoints() - tried).filter(|index| {
            self.get_health(index, now_us) == Some(Health::Healthy) && !self.get_link(index).is_stalled()
        })
    }

    pub(super) fn find_best_score_us(&self, candidates: ExecutorSet, now_us: u64) -> Option<u64> {
        candidates.iter().map(|index| self.get_link(index).get_score_us(now_us)).min()
    }

    /// Returns the best of the ready `candidates`, with those that are as near and as good.
    fn list_best(&self, candidates: ExecutorSet, now_us: u64) -> ExecutorSet {
        let ranks = candidates.iter().filter_map(|index| {
            let bias_us = if self.home_region.contains(index) { 0 } else { SCORE_TOLERANCE_US };
            Some((self.get_health(index, now_us)?, self.get_link(index).get_score_us(now_us) + bias_us, index))
        });
        let Some((health, _, best_index)) = ranks.min() else { return ExecutorSet::EMPTY };
        let (best_link, is_home) = (self.get_link(best_index), self.home_region.contains(best_index));
        let max_score_us = best_link.get_score_us(now_us) + SCORE_TOLERANCE_US;
        let equals = candidates.filter(|index| self.get_health(index, now_us) == Some(health)).filter(|index| {
            let link = self.get_link(index);
            let is_as_near = self.regions[best_index].contains(index)
                || (!is_home && link.round_trip_us.abs_diff(best_link.round_trip_us) < ROUND_TRIP_TOLERANCE_US);
            is_as_near && !link.is_stalled() && link.get_score_us(now_us) < max_score_us
        });
        if equals.is_empty() { ExecutorSet::from_index(best_index) } else { equals }
    }

    /// The best executors take turns. A turn lasts until its batch is sent, so spreading does not shrink batches.
    pub(super) fn select_endpoint(&mut self, candidates: ExecutorSet, now_us: u64) -> Option<usize> {
        let best = self.list_best(candidates, now_us);
        let previous = self.previous_endpoint;
        let is_batch_open =
            best.contains(previous) && !self.get_link(previous).outbox.len().is_multiple_of(MAX_TURN_LENGTH);
        if !is_batch_open {
            self.previous_endpoint = best.iter().find(|&index| index > previous).or(best.iter().next())?;
        }
        Some(self.previous_endpoint)
    }

    /// The best executors know the quorum that is fastest for this client. One that resumes after a pause responds
    /// before it has caught up, so the pin trails the newest that any executor reports by one at most.
    pub(super) fn update_pin(&mut self, now_us: u64) {
        let ready = self.list_endpoints().filter(|index| self.get_health(index, now_us).is_some());
        let find_newest = |set: ExecutorSet| set.iter().map(|index| self.get_link(index).state.pin_slot).max();
        if let (Some(best_pin), Some(newest_pin)) = (find_newest(self.list_best(ready, now_us)), find_newest(ready)) {
            self.pin_slot = best_pin.max(newest_pin.saturating_sub(1));
        }
    }
}
