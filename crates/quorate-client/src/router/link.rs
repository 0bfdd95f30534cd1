//! What a client knows of its stream to one executor.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use quorate_api::proto::ServerState;

use super::delay::{HedgeDelay, Lateness, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY};

/// Sustained delays of this length are a reason to prefer another executor of the same region.
const LAG_DELAY: Duration = Duration::from_millis(20);
/// A stall of this length is a failure: new calls then go to a farther region if need be.
const FAILURE_DELAY: Duration = Duration::from_millis(20);
/// Random, because all bots reconnect at once after a restart and would then ping at once.
const PING_INTERVAL_MS: std::ops::Range<u64> = 2_000..6_000;
/// A stalled link gets no calls to acknowledge, so the reply to a ping this much later also ends a stall.
const STALL_PROBE_DELAY: Duration = Duration::from_millis(250);
/// The round trip is the minimum of this many samples.
const SAMPLE_COUNT: usize = 4;
const INITIAL_ANSWER_LATENCY: Duration = Duration::from_millis(200);
/// Longer waits come from outages, and say nothing about the next answer.
const MAX_ANSWER_LATENCY: Duration = Duration::from_secs(1);
const ANSWER_SLACK: Duration = Duration::from_millis(20);

/// How suitable a link is for a call. Lower is better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// This includes a stall that is shorter than [`FAILURE_DELAY`].
    Healthy,
    /// Acknowledgements arrive, but more of them exceed [`MAX_HEDGE_DELAY`] than hedges can cover.
    Slow,
    Unresponsive,
    NoQuorum,
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    OnTime,
    /// The reply is overdue, which load alone can cause.
    Late,
    /// The executor is known to be in trouble.
    Failed,
}

pub(super) struct Link {
    pub state: ServerState,
    /// Tags of the calls to send.
    pub outbox: VecDeque<u64>,
    /// Tags and send times of the intents whose acknowledgement is not due yet, oldest first.
    pub acknowledgement_queue: VecDeque<(u64, Instant)>,
    stalled_since: Option<Instant>,
    hedge_delay: HedgeDelay,
    /// Delays over [`LAG_DELAY`].
    lag: Lateness,
    /// Delays over [`MAX_HEDGE_DELAY`].
    slowness: Lateness,
    acknowledged_at: Instant,
    round_trips: VecDeque<Duration>,
    round_trip: Duration,
    /// Follows the upper range of the time to a final answer.
    answer_latency: Duration,
    ping: Ping,
}

#[derive(Clone, Copy)]
enum Ping {
    DueAt(Instant),
    Queued,
    SentAt(Instant),
}

impl Link {
    /// `round_trip` is the time that the stream took to open.
    pub fn new(state: ServerState, round_trip: Duration, now: Instant) -> Self {
        Self {
            state,
            outbox: VecDeque::new(),
            acknowledgement_queue: VecDeque::new(),
            stalled_since: None,
            hedge_delay: HedgeDelay::new(now),
            lag: Lateness::new(now),
            slowness: Lateness::new(now),
            acknowledged_at: now,
            round_trips: [round_trip].into(),
            round_trip,
            answer_latency: round_trip + INITIAL_ANSWER_LATENCY,
            ping: Ping::Queued,
        }
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn get_acknowledgement_timeout(&self) -> Duration {
        self.round_trip + self.hedge_delay.get_delay()
    }

    /// Returns whether another executor of the same region should be preferred.
    pub fn is_lagging(&self, now: Instant) -> bool {
        self.stalled_since.is_some() || self.lag.is_sustained(now)
    }

    /// Returns `None` while the executor is recovering.
    pub fn get_health(&self, now: Instant) -> Option<Health> {
        self.state.is_ready.then(|| match self.state {
            ServerState { is_stopped: true, .. } => Health::Stopped,
            ServerState { has_quorum: false, .. } => Health::NoQuorum,
            _ if self.stalled_since.is_some_and(|since| now >= since + FAILURE_DELAY) => Health::Unresponsive,
            _ if self.slowness.is_sustained(now) => Health::Slow,
            _ => Health::Healthy,
        })
    }

    pub fn get_progress(&self, sent_at: Instant, is_acknowledged: bool, now: Instant) -> Progress {
        let timeout = match is_acknowledged {
            true => self.answer_latency * 3 / 2 + ANSWER_SLACK,
            false => self.get_acknowledgement_timeout(),
        };
        match self.get_health(now) {
            None | Some(Health::NoQuorum) => Progress::Failed,
            _ if now < sent_at + timeout => Progress::OnTime,
            Some(Health::Unresponsive) => Progress::Failed,
            Some(Health::Healthy | Health::Slow | Health::Stopped) => Progress::Late,
        }
    }

    pub fn record_acknowledgement(&mut self, now: Instant) {
        (self.acknowledged_at, self.stalled_since) = (now, None);
    }

    pub fn record_acknowledgement_delay(&mut self, sent_at: Instant, now: Instant) {
        let delay = (now - sent_at).saturating_sub(self.round_trip);
        self.hedge_delay.record_delay(delay, now);
        self.lag.record_acknowledgement(delay > LAG_DELAY, sent_at, now);
        self.slowness.record_acknowledgement(delay > MAX_HEDGE_DELAY, sent_at, now);
    }

    /// A link that still acknowledges other intents is slow, not stalled.
    pub fn record_overdue_acknowledgement(&mut self, now: Instant) {
        if self.stalled_since.is_none() && now >= self.acknowledged_at + MIN_HEDGE_DELAY {
            self.stalled_since = Some(now);
            if let Ping::DueAt(due_at) = &mut self.ping {
                *due_at = now + STALL_PROBE_DELAY;
            }
        }
    }

    pub fn record_answer_latency(&mut self, latency: Duration) {
        let (latency, estimate) = (latency.min(MAX_ANSWER_LATENCY), self.answer_latency);
        self.answer_latency = if latency > estimate {
            estimate + (latency - estimate) / 16
        } else {
            estimate - (estimate - latency) / 64
        };
    }

    pub fn get_ping_due_time(&self) -> Option<Instant> {
        if let Ping::DueAt(due_at) = self.ping { Some(due_at) } else { None }
    }

    /// Returns whether a ping became due.
    pub fn queue_due_ping(&mut self, now: Instant) -> bool {
        let is_due = self.get_ping_due_time().is_some_and(|due_at| now >= due_at);
        if is_due {
            self.ping = Ping::Queued;
        }
        is_due
    }

    /// Returns whether to send a ping now.
    pub fn take_ping(&mut self, now: Instant) -> bool {
        let is_queued = matches!(self.ping, Ping::Queued);
        if is_queued {
            self.ping = Ping::SentAt(now);
        }
        is_queued
    }

    pub fn record_pong(&mut self, now: Instant) {
        let Ping::SentAt(sent_at) = self.ping else { return };
        if self.round_trips.len() == SAMPLE_COUNT {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(now - sent_at);
        self.round_trip = self.round_trips.iter().copied().min().expect("a sample was just added");
        self.stalled_since = None;
        let interval_ms = if self.round_trips.len() < SAMPLE_COUNT { 0 } else { rand::random_range(PING_INTERVAL_MS) };
        self.ping = Ping::DueAt(now + Duration::from_millis(interval_ms));
    }
}
