//! The state that all intents of a shard share, and the handle through which one intent acts.

use std::collections::VecDeque;
use std::sync::Arc;

use super::ledger_link::LedgerLink;
use super::retry_budget::RetryBudget;
use super::unfinished_counts::UnfinishedCounts;
use super::{Delivery, Event, Host, LogSequence};
use crate::wire::{LogRecord, Message};
use crate::{Cluster, ExecutorSet, Incarnations, IntentKey, Slot, View};

/// The time beyond a round trip after which an expected message counts as lost.
const RETRY_MARGIN_US: u64 = 20_000;

pub(super) struct SharedState {
    pub cluster: Arc<Cluster>,
    pub view: View,
    pub incarnations: Incarnations,
    /// False during recovery: the shard then records, but neither sends, votes nor answers.
    pub is_active: bool,
    pub synced_sequence: LogSequence,
    /// Every landing through this slot has an outcome.
    pub followed_slot: Slot,
    /// Landings that wait for a lookup, and so hold back `followed_slot`.
    pub deferred_landing_count: usize,
    /// Until then votes go out in full, because a recent compact vote did not match.
    pub full_votes_until_us: u64,
    /// Limits the repetitions before an intent's deadline.
    pub voting_retries: RetryBudget,
    /// Limits the repetitions that only serve the answer.
    pub outcome_retries: RetryBudget,
    /// Until then a certificate may need every executor's vote, because a recent intent had a mismatch.
    pub mismatch_until_us: u64,
    pub ledger_link: LedgerLink,
    pub log_epoch: u64,
    /// The number of unfinished intents whose newest log record is from an even and from an odd epoch.
    pub epoch_intent_counts: [usize; 2],
    pub unfinished: UnfinishedCounts,
    /// Intents with a request to build, and the time at which each entered the queue.
    pub build_queue: VecDeque<(u64, IntentKey)>,
    pub sync_waiters: VecDeque<(LogSequence, IntentKey)>,
    /// Intents whose pinned slot has not arrived.
    pub slot_waiters: Vec<IntentKey>,
    /// Intents whose outcome may follow from the next block.
    pub block_waiters: Vec<IntentKey>,
}

pub(super) struct Context<'a, H> {
    pub host: &'a mut H,
    pub shared: &'a mut SharedState,
    pub key: IntentKey,
    pub now_us: u64,
    /// The earliest time at which the intent asked to be advanced again.
    pub wake_us: u64,
}

impl<'a, H: Host> Context<'a, H> {
    pub fn new(host: &'a mut H, shared: &'a mut SharedState, key: IntentKey, now_us: u64) -> Self {
        Self { host, shared, key, now_us, wake_us: u64::MAX }
    }

    /// Returns whether `time_us` has come. If not, the intent is advanced again at that time.
    pub fn poll_timer(&mut self, time_us: u64) -> bool {
        if self.now_us < time_us {
            self.wake_us = self.wake_us.min(time_us);
        }
        self.now_us >= time_us
    }

    /// Converts a deadline in cluster time to the monotonic clock.
    pub fn to_monotonic_us(&self, deadline_ms: u64) -> u64 {
        deadline_ms.saturating_mul(1000).saturating_add_signed(-self.shared.view.clock_offset_us)
    }

    /// Returns Unix time on the cluster's clock.
    pub fn get_cluster_time_ms(&self) -> u64 {
        self.now_us.saturating_add_signed(self.shared.view.clock_offset_us) / 1000
    }

    /// Returns the time within which the nearest healthy quorum answers a message.
    pub fn compute_reply_timeout_us(&self) -> u64 {
        let cluster = &self.shared.cluster;
        let delay_us = cluster.find_quorum_delay_us(self.shared.view.suspected);
        delay_us.map_or(cluster.max_round_trip_us, |delay_us| 2 * delay_us) + RETRY_MARGIN_US
    }

    /// Appends `record`. The intent is advanced again when the record is synced.
    pub fn append_log(&mut self, record: LogRecord) -> LogSequence {
        let sequence = self.host.append_log(record);
        self.shared.sync_waiters.push_back((sequence, self.key));
        sequence
    }

    pub fn send_message(&mut self, receivers: ExecutorSet, message: Message) {
        if self.shared.is_active && !receivers.is_empty() {
            self.host.send_message(receivers, message, Delivery::LIVE);
        }
    }

    pub fn broadcast_message(&mut self, message: Message) {
        self.send_message(self.shared.cluster.peers, message);
    }

    pub fn report_event(&mut self, event: Event) {
        self.host.report_event(self.key, event);
    }
}

/// A timer for a message that is repeated at doubling intervals until it has its effect.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    due_us: u64,
    /// Zero until the first poll.
    interval_us: u64,
}

impl Backoff {
    const MAX_INTERVAL_US: u64 = 1_000_000;

    /// Returns whether a repetition is due. The first poll starts the timer with `first_interval_us`.
    pub fn poll<H: Host>(
        &mut self,
        context: &mut Context<H>,
        first_interval_us: impl FnOnce(&Context<H>) -> u64,
    ) -> bool {
        let is_started = self.interval_us > 0;
        if is_started && !context.poll_timer(self.due_us) {
            return false;
        }
        self.interval_us =
            if is_started { (2 * self.interval_us).min(Self::MAX_INTERVAL_US) } else { first_interval_us(context) };
        self.due_us = context.now_us + self.interval_us;
        context.poll_timer(self.due_us);
        is_started
    }
}
