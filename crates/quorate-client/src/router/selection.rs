//! The choice of an executor for a call, and of the default pin.

use std::time::{Duration, Instant};

use quorate_types::ExecutorSet;

use super::Router;
use super::link::{Health, Link};

/// Executors whose round trips differ by less than this are equally near.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(1);
/// A burst of calls is spread in runs of this length.
const MAX_TURN_LENGTH: usize = 32;
/// Copies that may be unpaid during an outage, as a period of the client's calls.
const OUTAGE_BURST: Duration = Duration::from_millis(100);

impl Router {
    pub(super) fn get_link(&self, index: usize) -> &Link {
        self.links[index].as_ref().expect("only connected endpoints are selected or hold copies")
    }

    pub(super) fn list_healthy(&self, now: Instant) -> ExecutorSet {
        ExecutorSet::from_count(self.links.len()).filter(|index| self.get_health(index, now) == Some(Health::Healthy))
    }

    pub(super) fn get_health(&self, index: usize, now: Instant) -> Option<Health> {
        self.links[index].as_ref()?.get_health(now)
    }

    /// Returns the nearest of the healthiest `candidates`.
    fn list_nearest(&self, candidates: ExecutorSet, now: Instant) -> ExecutorSet {
        let ranks = candidates.iter().filter_map(|index| {
            let health = self.get_health(index, now)?;
            Some((health, !self.home_region.contains(index), self.get_link(index).get_round_trip(), index))
        });
        let Some((best_health, _, round_trip, best_index)) = ranks.min() else { return ExecutorSet::EMPTY };
        let nearest = candidates.filter(|index| {
            self.get_health(index, now) == Some(best_health)
                && (self.regions[best_index].contains(index)
                    || self.get_link(index).get_round_trip().abs_diff(round_trip) < ROUND_TRIP_TOLERANCE)
        });
        let responsive = nearest.filter(|index| !self.get_link(index).is_lagging(now));
        if responsive.is_empty() { nearest } else { responsive }
    }

    /// The nearest executors take turns. A turn lasts until its batch is sent, so spreading does not shrink batches.
    pub(super) fn select_endpoint(&mut self, candidates: ExecutorSet, now: Instant) -> Option<usize> {
        let nearest = self.list_nearest(candidates, now);
        let previous = self.previous_endpoint;
        let is_batch_open =
            nearest.contains(previous) && (1..MAX_TURN_LENGTH).contains(&self.get_link(previous).outbox.len());
        if !is_batch_open {
            self.previous_endpoint = nearest.iter().find(|&index| index > previous).or(nearest.iter().next())?;
        }
        Some(self.previous_endpoint)
    }

    /// Selects an endpoint for a call of which no executor has a copy. `None` makes the call wait.
    ///
    /// An executor that is unresponsive or has no quorum gets only a share of the intents. The others would pile up in
    /// its socket or its memory, and after the outage they would all be ahead of the new ones.
    pub(super) fn select_first_endpoint(&mut self, is_paced: bool, now: Instant) -> Option<usize> {
        let index = self.select_endpoint(self.list_endpoints(), now)?;
        let is_outage = matches!(self.get_health(index, now), Some(Health::Unresponsive | Health::NoQuorum));
        (!is_paced || !is_outage || self.outage_budget.try_spend(OUTAGE_BURST, now)).then_some(index)
    }

    /// The nearest executors know the quorum that is fastest for this client. One that resumes after a pause
    /// acknowledges before it has caught up, so the pin trails the newest that any executor reports by one at most.
    pub(super) fn update_pin(&mut self, now: Instant) {
        let ready = ExecutorSet::from_count(self.links.len()).filter(|index| self.get_health(index, now).is_some());
        let find_newest = |set: ExecutorSet| set.iter().map(|index| self.get_link(index).state.pin_slot).max();
        if let (Some(nearest_pin), Some(newest_pin)) = (find_newest(self.list_nearest(ready, now)), find_newest(ready))
        {
            self.pin_slot = Some(nearest_pin.max(newest_pin.saturating_sub(1)));
        }
    }
}
