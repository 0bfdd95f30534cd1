//! Tells waiting clients an intent's signature and its confirmed result, ahead of the final answer. Nothing here
//! decides an outcome, so any of it may be lost.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_gateway::{Confirmation, Preview, Provisional, ReplySink, Waiter, format_signature};
use quorate_types::{Execution, IntentKey, Signature, Slot};

/// An entry lasts for one or two periods after its last use. That exceeds the longest wait of a client.
const PERIOD: Duration = Duration::from_secs(61);
/// A period ends early after this many intents.
const MAX_ENTRY_COUNT: usize = 200_000;
/// Only the newest calls for one intent are told.
const MAX_CALL_COUNT: usize = 16;

#[derive(Default)]
struct Entry {
    provisional: Option<Provisional>,
    /// A strong reference would keep a closed connection's calls counted against its token.
    calls: Vec<(Weak<dyn ReplySink>, u64)>,
}

struct Generations {
    current: HashMap<IntentKey, Entry>,
    previous: HashMap<IntentKey, Entry>,
    started_at: Instant,
}

impl Generations {
    fn get_entry(&mut self, key: IntentKey) -> &mut Entry {
        if self.started_at.elapsed() > PERIOD || self.current.len() >= MAX_ENTRY_COUNT {
            (self.previous, self.started_at) = (std::mem::take(&mut self.current), Instant::now());
        }
        self.current.entry(key).or_insert_with(|| self.previous.remove(&key).unwrap_or_default())
    }
}

pub struct ProvisionalTable(Mutex<Generations>);

impl Default for ProvisionalTable {
    fn default() -> Self {
        Self(Mutex::new(Generations { current: HashMap::new(), previous: HashMap::new(), started_at: Instant::now() }))
    }
}

impl ProvisionalTable {
    /// Tells `waiter` what is known of `key` now, and each change.
    pub fn add_waiter(&self, key: IntentKey, waiter: &Waiter) {
        let mut generations = self.0.lock();
        let entry = generations.get_entry(key);
        if let Some(provisional) = &entry.provisional {
            waiter.sink.push_preview(waiter.id, key, Preview::Provisional(provisional.clone()));
        }
        entry.calls.drain(..entry.calls.len().saturating_sub(MAX_CALL_COUNT - 1));
        entry.calls.push((Arc::downgrade(&waiter.sink), waiter.id));
    }

    /// Records the signature of certified bytes and, once there is one, their confirmed block and execution.
    pub fn record_transaction(&self, key: IntentKey, signature: &Signature, landing: Option<(Slot, Execution)>) {
        let confirmed = landing.map(|(slot, Execution { error, fee_lamports, solana_slot })| Confirmation {
            slot,
            has_failed: error.is_some(),
            execution_error: error.map(|error| error.to_string()),
            fee_lamports,
            solana_slot,
        });
        let provisional = Provisional { signature: format_signature(signature), confirmed };
        let mut generations = self.0.lock();
        let entry = generations.get_entry(key);
        if entry.provisional.as_ref().is_some_and(|known| landing.is_none() || *known == provisional) {
            return;
        }
        for (sink, id) in entry.calls.iter().filter_map(|(sink, id)| Some((sink.upgrade()?, *id))) {
            sink.push_preview(id, key, Preview::Provisional(provisional.clone()));
        }
        entry.provisional = Some(provisional);
    }
}
