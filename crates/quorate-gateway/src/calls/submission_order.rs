//! Holds a read or a settlement until the engine has the submissions of its id that precede it on the stream.
//!
//! The engine may hold a submission for a batch, a pin or a lookup table. A settlement that passed it would refuse the id.

use std::collections::HashMap;

use quorate_types::{IntentKey, Slot};

use crate::engine::Waiter;
use crate::waiting_call::{IdOperation, WaitingCall};

pub(super) struct IdCall {
    pub operation: IdOperation,
    pub intent_id: String,
    pub bound_slot: Option<Slot>,
    pub waiter: Waiter,
}

#[derive(Default)]
struct OpenSubmissions {
    count: usize,
    held_calls: Vec<IdCall>,
}

/// The submissions without any reply of the engine, by key. It is `None` until the first [`IdCall`], so that a stream of
/// submissions alone needs no index.
#[derive(Default)]
pub(super) struct SubmissionOrder(Option<HashMap<IntentKey, OpenSubmissions>>);

impl SubmissionOrder {
    pub fn add_submission(&mut self, key: IntentKey) {
        if let Some(submissions) = &mut self.0 {
            submissions.entry(key).or_default().count += 1;
        }
    }

    /// Records the first reply to a submission, and returns the calls that may now start.
    pub fn remove_submission(&mut self, key: IntentKey) -> Vec<IdCall> {
        let Some(submissions) = &mut self.0 else { return Vec::new() };
        let open = submissions.get_mut(&key).expect("the submission was added");
        open.count -= 1;
        if open.count > 0 { Vec::new() } else { submissions.remove(&key).expect("it was just read").held_calls }
    }

    /// Returns `call` unless it must wait. `waiting_calls` are all those of the stream.
    pub fn hold_call<'a>(
        &mut self,
        key: IntentKey,
        call: IdCall,
        waiting_calls: impl Iterator<Item = &'a WaitingCall>,
    ) -> Option<IdCall> {
        if self.0.is_none() {
            self.0 = Some(HashMap::new());
            waiting_calls.filter(|call| call.is_unacknowledged).for_each(|call| self.add_submission(call.key));
        }
        let Some(open) = self.0.as_mut().and_then(|submissions| submissions.get_mut(&key)) else { return Some(call) };
        open.held_calls.push(call);
        None
    }
}
