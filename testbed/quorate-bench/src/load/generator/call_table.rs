//! One bot's calls that wait for a result.

use std::sync::{Arc, OnceLock};

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::LoadProgress;
use crate::load::clock::Clock;
use crate::load::history::{Attempt, HistorySender, Purpose, Record, Response};

/// The intent number and the purpose. It still names the intent after its call has left the table.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct CallId(pub u64);

impl CallId {
    fn from_attempt(attempt: &Attempt) -> Self {
        Self(attempt.intent_number << 8 | attempt.purpose as u64)
    }
}

#[derive(Default)]
struct State {
    waiting: HashMap<CallId, Attempt>,
    progress: LoadProgress,
}

/// The SDK's timeout and its limit on waiting calls bound the table.
pub(super) struct CallTable {
    pub region_index: u8,
    clock: Clock,
    history: Arc<OnceLock<HistorySender>>,
    state: Mutex<State>,
}

impl CallTable {
    pub fn new(region_index: u8, clock: Clock, history: Arc<OnceLock<HistorySender>>) -> Arc<Self> {
        Arc::new(Self { region_index, clock, history, state: Mutex::default() })
    }

    /// Call it directly before the request is handed to the SDK.
    pub fn begin_call(&self, mut attempt: Attempt) -> CallId {
        attempt.lag_us = attempt.compute_delay_us(self.clock.get_time_us());
        let id = CallId::from_attempt(&attempt);
        if let Some(replaced) = self.state.lock().waiting.insert(id, attempt) {
            self.record_attempt(replaced, Response::Unanswered, None);
        }
        id
    }

    pub fn finish_call(&self, id: CallId, response: Response, executor_index: Option<usize>) {
        let mut state = self.state.lock();
        let Some(attempt) = state.waiting.remove(&id) else { return };
        match response {
            Response::Submitted { .. } => state.progress.submitted_count += 1,
            Response::Refused(_) => state.progress.refused_count += 1,
            _ => state.progress.failed_count += 1,
        }
        // The lock is still held, so that an empty table implies that every record is queued.
        self.record_attempt(attempt, response, executor_index);
    }

    /// Records a final answer that arrives after its call's result, so that the checker can compare the two.
    pub fn record_extra_answer(&self, id: CallId, response: Response, executor_index: usize) {
        let is_preloaded = id.0 as u8 == Purpose::Preloaded as u8;
        if response.is_final() && !is_preloaded && !self.state.lock().waiting.contains_key(&id) {
            let attempt = Attempt::new(Purpose::ExtraAnswer, id.0 >> 8, self.region_index, self.clock.get_time_us());
            self.record_attempt(attempt, response, Some(executor_index));
        }
    }

    pub fn abandon_calls(&self) {
        self.state
            .lock()
            .waiting
            .drain()
            .for_each(|(_, attempt)| self.record_attempt(attempt, Response::Unanswered, None));
    }

    pub fn add_progress(&self, total: &mut LoadProgress) {
        let state = self.state.lock();
        total.waiting_count += state.waiting.len() as u64;
        total.submitted_count += state.progress.submitted_count;
        total.refused_count += state.progress.refused_count;
        total.failed_count += state.progress.failed_count;
    }

    pub fn record_attempt(&self, attempt: Attempt, response: Response, executor_index: Option<usize>) {
        let response_delay_us = attempt.compute_delay_us(self.clock.get_time_us());
        let executor_index = executor_index.map(|index| index as u8);
        let history = self.history.get().expect("calls begin only after the history is open");
        history.append(Record::Attempt(Attempt { response, response_delay_us, executor_index, ..attempt }));
    }
}
