//! What a client knows of one executor.

use std::collections::VecDeque;

use quorate_api::proto::ServerState;

use super::NEVER;

/// An acknowledgement is overdue at least this long after the round trip.
const MIN_ACKNOWLEDGEMENT_MARGIN_US: u64 = 3_000;
/// A stall of this length is a failure.
const MAX_STALL_US: u64 = 100_000;
/// The round trip is the minimum of this many samples.
const ROUND_TRIP_SAMPLE_COUNT: usize = 4;
/// Longer delays come from outages, and say nothing about the next call.
const MAX_DELAY_SAMPLE_US: u64 = 300_000;
/// An acknowledgement delay that lasts this long is a standing queue, not a burst.
const STANDING_PERIOD_US: u64 = 250_000;
const HALF_LIFE_US: u64 = 1_000_000;

/// How suitable a ready executor is for a call. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    /// It has no quorum, or has stalled for [`MAX_STALL_US`].
    Failed,
    Stopped,
}

/// The longest recent delay, which halves each [`HALF_LIFE_US`].
#[derive(Default)]
pub(super) struct PeakDelay {
    delay_us: u64,
    recorded_at_us: u64,
}

impl PeakDelay {
    pub fn record_delay(&mut self, delay_us: u64, now_us: u64) {
        if delay_us > self.get_delay_us(now_us) {
            (self.delay_us, self.recorded_at_us) = (delay_us.min(MAX_DELAY_SAMPLE_US), now_us);
        }
    }

    fn get_delay_us(&self, now_us: u64) -> u64 {
        self.delay_us >> ((now_us - self.recorded_at_us) / HALF_LIFE_US).min(63)
    }
}

#[derive(Clone, Copy)]
enum Ping {
    DueAt(u64),
    Queued,
    SentAt(u64),
}

pub(super) struct Link {
    pub state: ServerState,
    /// Tags of the calls to send.
    pub outbox: VecDeque<u64>,
    pub round_trip_us: u64,
    /// The standing delay of acknowledgements, or how much later a hedge started and still answered first.
    pub penalty: PeakDelay,
    /// The time to an acknowledgement, less the round trip.
    acknowledgement_delay: PeakDelay,
    /// The start of the present [`STANDING_PERIOD_US`], and its shortest such delay.
    shortest_delay: (u64, u64),
    /// The moving average of the time to a `submitted` answer.
    answer_time_us: Option<u64>,
    round_trips_us: VecDeque<u64>,
    replied_at_us: u64,
    /// When an acknowledgement was due, if the executor has not acknowledged or replied since.
    stalled_since_us: Option<u64>,
    ping: Ping,
}

impl Link {
    pub fn new(state: ServerState, round_trip_us: u64) -> Self {
        Self {
            state,
            outbox: VecDeque::new(),
            round_trip_us,
            penalty: PeakDelay::default(),
            acknowledgement_delay: PeakDelay::default(),
            shortest_delay: (0, 0),
            answer_time_us: None,
            round_trips_us: [round_trip_us].into(),
            replied_at_us: 0,
            stalled_since_us: None,
            ping: Ping::Queued,
        }
    }

    /// Returns `None` while the executor is recovering.
    pub fn get_health(&self, now_us: u64) -> Option<Health> {
        self.state.is_ready.then(|| match self.state {
            ServerState { is_stopped: true, .. } => Health::Stopped,
            ServerState { has_quorum: true, .. } if self.get_stall_us(now_us) < MAX_STALL_US => Health::Healthy,
            _ => Health::Failed,
        })
    }

    /// Returns the executor's score: the predicted time from a send to the intent's first certificate.
    pub fn get_score_us(&self, now_us: u64) -> u64 {
        let observed_delay_us = self.penalty.get_delay_us(now_us).max(self.get_stall_us(now_us));
        self.round_trip_us / 2 + self.get_certificate_delay_us() + observed_delay_us
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_since_us.is_some()
    }

    pub fn get_acknowledgement_timeout_us(&self, now_us: u64) -> u64 {
        self.round_trip_us + (2 * self.acknowledgement_delay.get_delay_us(now_us)).max(MIN_ACKNOWLEDGEMENT_MARGIN_US)
    }

    /// Without samples: the outcome takes as long to return as the request takes to reach a quorum.
    pub fn get_answer_time_us(&self) -> u64 {
        self.answer_time_us.unwrap_or(self.round_trip_us + 2 * self.get_certificate_delay_us())
    }

    fn get_certificate_delay_us(&self) -> u64 {
        self.state.certificate_delay_us.min(u32::MAX.into())
    }

    fn get_stall_us(&self, now_us: u64) -> u64 {
        self.stalled_since_us.map_or(0, |since_us| now_us - since_us)
    }

    pub fn record_response(&mut self, now_us: u64) {
        (self.replied_at_us, self.stalled_since_us) = (now_us, None);
    }

    pub fn record_acknowledgement(&mut self, sent_at_us: u64, now_us: u64) {
        let delay_us = (now_us - sent_at_us).saturating_sub(self.round_trip_us);
        self.acknowledgement_delay.record_delay(delay_us, now_us);
        let (started_at_us, shortest_us) = (self.shortest_delay.0, self.shortest_delay.1.min(delay_us));
        self.shortest_delay = (started_at_us, shortest_us);
        if now_us >= started_at_us + STANDING_PERIOD_US {
            self.penalty.record_delay(shortest_us, now_us);
            self.shortest_delay = (now_us, delay_us);
        }
    }

    /// An executor that still responds to other calls is slow, not stalled.
    pub fn record_overdue_acknowledgement(&mut self, sent_at_us: u64) {
        let expected_at_us = sent_at_us + self.round_trip_us;
        if self.replied_at_us <= expected_at_us {
            self.stalled_since_us.get_or_insert(expected_at_us);
        }
    }

    /// An answer that is faster than a certificate is that of a known id.
    pub fn record_answer_time(&mut self, time_us: u64) {
        if time_us >= self.round_trip_us + self.get_certificate_delay_us() {
            let sample_us = time_us.min(self.round_trip_us + MAX_DELAY_SAMPLE_US);
            self.answer_time_us = Some((7 * self.answer_time_us.unwrap_or(sample_us) + sample_us) / 8);
        }
    }

    pub fn get_ping_due_time(&self) -> u64 {
        if let Ping::DueAt(due_at_us) = self.ping { due_at_us } else { NEVER }
    }

    /// Returns whether a ping became due.
    pub fn queue_due_ping(&mut self, now_us: u64) -> bool {
        let is_due = now_us >= self.get_ping_due_time();
        if is_due {
            self.ping = Ping::Queued;
        }
        is_due
    }

    /// Returns whether to send a ping now.
    pub fn take_ping(&mut self, now_us: u64) -> bool {
        let is_queued = matches!(self.ping, Ping::Queued);
        if is_queued {
            self.ping = Ping::SentAt(now_us);
        }
        is_queued
    }

    /// Returns when the ping was sent. The first pings of a stream follow each other at once.
    pub fn record_pong(&mut self, interval_us: u64, now_us: u64) -> Option<u64> {
        let Ping::SentAt(sent_at_us) = self.ping else { return None };
        if self.round_trips_us.len() == ROUND_TRIP_SAMPLE_COUNT {
            self.round_trips_us.pop_front();
        }
        self.round_trips_us.push_back(now_us - sent_at_us);
        self.round_trip_us = self.round_trips_us.iter().copied().min().expect("a sample was just added");
        let has_all_samples = self.round_trips_us.len() == ROUND_TRIP_SAMPLE_COUNT;
        self.ping = Ping::DueAt(now_us + if has_all_samples { interval_us } else { 0 });
        Some(sent_at_us)
    }
}
