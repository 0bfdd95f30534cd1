//! A router and five simulated executors on virtual time.

use quorate_api::config::{Endpoint, Token};
use quorate_api::proto::{Reply, ReplyBatch, reply};
use quorate_types::Signature;

use crate::router::*;

pub const READY: ServerState =
    ServerState { pin_slot: 100, is_ready: true, has_quorum: true, is_stopped: false, certificate_delay_us: 0 };
const REGIONS: [&str; 5] = ["us", "us", "eu", "eu", "ap"];
pub const ROUND_TRIPS_FROM_US: [u64; 5] = [500, 500, 80_000, 80_000, 150_000];
pub const ROUND_TRIPS_FROM_AP: [u64; 5] = [150_000, 150_000, 230_000, 230_000, 500];
const STEP: Duration = Duration::from_micros(100);
const ANSWER_DELAY: Duration = Duration::from_millis(80);

/// How a simulated executor treats an intent.
#[derive(Clone, Copy)]
pub enum Behavior {
    Submit,
    /// Nothing is read, pings included.
    Paused,
    AcknowledgeAfter(Duration),
    AcknowledgeOnly,
    AnswerPending,
    Reject(ErrorCode),
}

pub struct Harness {
    pub router: Router,
    pub now: Instant,
    pub round_trips: [Duration; 5],
    pub behaviors: [Behavior; 5],
    /// By endpoint: the time and the call of each copy that the router sent.
    pub copies: [Vec<(Instant, Call)>; 5],
    unread_calls: [Vec<Call>; 5],
    replies_in_transit: Vec<(Instant, usize, ReplyBatch)>,
    pub results: Vec<Result<FinalAnswer, ClientError>>,
    pub observed_endpoints: Vec<usize>,
}

fn create_submitted() -> IntentStatus {
    let (signature, voters) = (Signature([1; 64]), ExecutorSet(0b111));
    IntentStatus::Submitted {
        signature,
        pinned_slot: Some(100),
        slot: 101,
        voters,
        execution_error: None,
        fee_lamports: Some(5_000),
        solana_slot: None,
        is_conflict: false,
    }
}

impl Harness {
    pub fn new(round_trips_us: [u64; 5]) -> Self {
        let create_endpoint =
            |region: &str| Endpoint { name: String::new(), region: region.into(), url: String::new() };
        let options = ClientOptions::new(REGIONS.map(create_endpoint).into(), Token::generate());
        let (now, round_trips) = (Instant::now(), round_trips_us.map(Duration::from_micros));
        let mut router = Router::new(&options, 4, now);
        (0..5).for_each(|index| router.handle_connected(index, READY, round_trips[index], now));
        let (copies, unread_calls, replies_in_transit, results, observed_endpoints) = Default::default();
        let behaviors = [Behavior::Submit; 5];
        let mut harness = Self {
            router,
            now,
            round_trips,
            behaviors,
            copies,
            unread_calls,
            replies_in_transit,
            results,
            observed_endpoints,
        };
        harness.advance_ms(1_000);
        harness
    }

    pub fn fire(&mut self) -> Option<usize> {
        self.fire_intent(true)
    }

    pub fn fire_intent(&mut self, is_paced: bool) -> Option<usize> {
        let call = NewCall {
            operation: Operation::Submit(self.router.last_tag.to_le_bytes().to_vec().into()),
            is_paced,
            wait_ms: None,
            timeout: Duration::from_secs(5),
            window: Duration::from_millis(300),
            endpoint_index: None,
            context: Some(0),
            completion: None,
        };
        self.router.start_call(call, self.now).unwrap()
    }

    /// Fires one intent each millisecond.
    pub fn fire_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.fire();
            self.advance_ms(1);
        }
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.now < end {
            (0..5).for_each(|index| self.serve_endpoint(index));
            self.now += STEP;
            for (_, index, batch) in self.replies_in_transit.extract_if(.., |reply| reply.0 <= self.now) {
                self.router.handle_replies(index, batch, self.now);
            }
            if self.router.get_timer().is_some_and(|due_at| due_at <= self.now) {
                self.router.handle_timer(self.now);
            }
            for notification in std::mem::take(&mut self.router.effects).notifications {
                match notification {
                    Notification::Reply { endpoint_index, .. } => self.observed_endpoints.push(endpoint_index),
                    Notification::Finish { result, .. } => self.results.push(result),
                }
            }
        }
    }

    fn serve_endpoint(&mut self, index: usize) {
        let calls = self.router.take_calls(index, self.now);
        self.copies[index]
            .extend(calls.iter().filter(|call| call.tag != PING_TAG).map(|call| (self.now, call.clone())));
        self.unread_calls[index].extend(calls);
        if matches!(self.behaviors[index], Behavior::Paused) {
            return;
        }
        for Call { tag, .. } in std::mem::take(&mut self.unread_calls[index]) {
            let answer = |status: IntentStatus| Some(reply::Result::Answer(status.into()));
            let (acknowledgement_delay, result) = match self.behaviors[index] {
                _ if tag == PING_TAG => (Some(Duration::ZERO), None),
                Behavior::Submit | Behavior::Paused => (Some(Duration::ZERO), answer(create_submitted())),
                Behavior::AcknowledgeAfter(delay) => (Some(delay), answer(create_submitted())),
                Behavior::AcknowledgeOnly => (Some(Duration::ZERO), None),
                Behavior::AnswerPending => {
                    (Some(Duration::ZERO), answer(IntentStatus::Pending { reason: "no_quorum".into() }))
                }
                Behavior::Reject(code) => (None, Some(reply::Result::Error(code.with_message("test").into()))),
            };
            let arrival = self.now + self.round_trips[index];
            if let Some(delay) = acknowledgement_delay {
                let batch = ReplyBatch { acknowledged_tags: vec![tag], ..Default::default() };
                self.replies_in_transit.push((arrival + delay, index, batch));
            }
            if result.is_some() {
                let batch = ReplyBatch { replies: vec![Reply { tag, result }], ..Default::default() };
                let delay = acknowledgement_delay.map_or(Duration::ZERO, |delay| delay + ANSWER_DELAY);
                self.replies_in_transit.push((arrival + delay, index, batch));
            }
        }
    }

    pub fn set_state(&mut self, index: usize, state: ServerState) {
        self.router.handle_replies(index, ReplyBatch { state: Some(state), ..Default::default() }, self.now);
    }

    pub fn disconnect(&mut self, index: usize) {
        self.replies_in_transit.retain(|reply| reply.1 != index);
        self.router.handle_disconnected(index, ErrorCode::Unreachable.with_message("test"), self.now);
    }

    pub fn count_copies(&self) -> [usize; 5] {
        self.copies.each_ref().map(Vec::len)
    }

    pub fn count_successes(&self) -> usize {
        self.results.iter().flatten().count()
    }
}
