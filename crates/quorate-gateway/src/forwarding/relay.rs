//! The task that carries one token's calls to one group, and turns to another of its executors if one fails.
//!
//! A call gets an error only if no copy of it can have had an effect. After a copy without a reply it gets an answer, which
//! is `pending` if the group stays silent.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_api::proto::{Reply, ReplyBatch, reply};
use quorate_api::{ApiError, Call, ErrorCode, IntentStatus};
use quorate_config::{ExecutorConfig, TokenHash};
use quorate_types::{ExecutorSet, GroupId, PendingReason};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tonic::metadata::AsciiMetadataValue;

use super::link::{Health, Link, PING_TAG, TICK_INTERVAL};
use super::session::ForwardedCall;
use super::{Forwarder, report_unavailable_group};
use crate::service::Service;
use crate::tokens::Caller;

/// How long a call waits for a usable link. Once a group has had none for this long, its calls fail at once, so that they
/// fill no client's or token's limit on open calls.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// The owner can reply this much later than a call's wait, because it reads an id before an error. A backup is forgotten
/// after this long, unless the owner has promoted it.
const REPLY_MARGIN: Duration = Duration::from_secs(2);
/// The interval at which overdue calls are looked for, and the tick of a relay without a call.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A relay ends after this long without a call, and closes its connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

struct OpenCall {
    forwarded: ForwardedCall,
    /// The indexes in [`Relay::links`] of the links that have got a copy.
    tried_links: ExecutorSet,
    /// The owner has acknowledged a copy, or an earlier copy has had no reply.
    is_in_doubt: bool,
    is_acknowledged: bool,
    /// Since when it has waited for a link.
    unsent_since: Option<Instant>,
}

impl OpenCall {
    /// A backup that the owner has not promoted needs no reply.
    fn is_held_backup(&self) -> bool {
        self.forwarded.is_backup && !self.is_acknowledged
    }

    fn fail(self, error: ApiError) {
        let is_pending = self.is_in_doubt && self.forwarded.has_effect();
        self.forwarded.finish(if is_pending { create_pending_answer() } else { reply::Result::Error(error.into()) });
    }
}

fn create_pending_answer() -> reply::Result {
    reply::Result::Answer(IntentStatus::Pending { reason: PendingReason::NoQuorum.to_code().into() }.into())
}

enum Event {
    Calls(Vec<ForwardedCall>),
    /// `None` is the end of the link's stream.
    Replies(usize, Option<ReplyBatch>),
    Tick,
}

struct Relay {
    forwarder: Arc<Forwarder>,
    key: (TokenHash, GroupId),
    authorization: AsciiMetadataValue,
    config: Arc<ExecutorConfig>,
    /// Nearest first.
    links: Vec<Link>,
    /// The health of each link when the calls were last assigned.
    healths: Vec<Health>,
    /// By the tag of its newest copy, each call with the index of that copy's link.
    sent_calls: HashMap<u64, (usize, OpenCall)>,
    unsent_calls: Vec<OpenCall>,
    last_tag: u64,
    last_call_at: Instant,
    last_usable_at: Instant,
    next_sweep_at: Instant,
}

impl Forwarder {
    /// Runs on a gateway thread, and starts the relay there if need be.
    pub(super) fn relay_calls(
        self: &Arc<Self>,
        service: &Service,
        caller: &Caller,
        group: GroupId,
        calls: Vec<ForwardedCall>,
    ) {
        service.metrics.forwarded_call_count.inc_by(calls.iter().filter(|call| !call.is_backup).count() as u64);
        let (key, mut relays) = ((caller.record.sha256, group), self.relays.lock());
        let inbox = relays.entry(key).or_insert_with(|| {
            let (sender, receiver) = unbounded_channel();
            tokio::spawn(Relay::new(self.clone(), key, caller.get_authorization().clone()).run(receiver));
            sender
        });
        // It fails only while the gateway shuts down.
        _ = inbox.send(calls);
    }
}

impl Relay {
    fn new(forwarder: Arc<Forwarder>, key: (TokenHash, GroupId), authorization: AsciiMetadataValue) -> Self {
        let (config, now) = (forwarder.config.load_full(), Instant::now());
        Self {
            links: config.list_forwarding_targets(key.1).into_iter().map(Link::new).collect(),
            forwarder,
            key,
            authorization,
            config,
            healths: Vec::new(),
            sent_calls: HashMap::new(),
            unsent_calls: Vec::new(),
            last_tag: PING_TAG,
            last_call_at: now,
            last_usable_at: now,
            next_sweep_at: now,
        }
    }

    async fn run(mut self, mut inbox: UnboundedReceiver<Vec<ForwardedCall>>) {
        let mut timer = std::pin::pin!(tokio::time::sleep(TICK_INTERVAL));
        loop {
            let event = poll_fn(|context| {
                if timer.as_mut().poll(context).is_ready() {
                    return Poll::Ready(Event::Tick);
                }
                for (index, link) in self.links.iter_mut().enumerate() {
                    if let Poll::Ready(batch) = link.poll_replies(context) {
                        return Poll::Ready(Event::Replies(index, batch));
                    }
                }
                inbox.poll_recv(context).map(|calls| Event::Calls(calls.expect("the forwarder has the sender")))
            });
            let (event, now) = (event.await, Instant::now());
            let next_tick_at = (now + TICK_INTERVAL).into();
            match event {
                Event::Calls(calls) => {
                    let further_calls = std::iter::from_fn(|| inbox.try_recv().ok()).flatten();
                    calls.into_iter().chain(further_calls).for_each(|call| self.start_call(call, now));
                    if timer.deadline() > next_tick_at {
                        timer.as_mut().reset(next_tick_at);
                    }
                }
                Event::Replies(_, Some(batch)) => self.handle_replies(batch, now),
                Event::Replies(index, None) => self.withdraw_calls(|link_index, _| link_index == index),
                Event::Tick if self.try_stop(&inbox, now) => return,
                Event::Tick => {
                    self.handle_tick(now);
                    timer.as_mut().reset(if self.is_idle() { (now + SWEEP_INTERVAL).into() } else { next_tick_at });
                }
            }
            self.reassign_calls(now);
            self.links.iter_mut().for_each(Link::flush_calls);
        }
    }

    fn is_idle(&self) -> bool {
        self.sent_calls.is_empty() && self.unsent_calls.is_empty()
    }

    /// Calls enter `inbox` under the same lock, so none is lost.
    fn try_stop(&self, inbox: &UnboundedReceiver<Vec<ForwardedCall>>, now: Instant) -> bool {
        if !self.is_idle() || now < self.last_call_at + IDLE_TIMEOUT {
            return false;
        }
        let mut relays = self.forwarder.relays.lock();
        inbox.is_empty() && relays.remove(&self.key).is_some()
    }

    fn start_call(&mut self, forwarded: ForwardedCall, now: Instant) {
        self.last_call_at = now;
        let call = OpenCall {
            forwarded,
            tried_links: ExecutorSet::EMPTY,
            is_in_doubt: false,
            is_acknowledged: false,
            unsent_since: None,
        };
        self.send_call(call, now);
    }

    /// Returns the nearest healthy link that is not in `tried_links`, or else the best. It connects the links before that.
    fn select_link(&mut self, tried_links: ExecutorSet, now: Instant) -> Option<usize> {
        let mut best: Option<(Health, usize)> = None;
        for (index, link) in self.links.iter_mut().enumerate().filter(|(index, _)| !tried_links.contains(*index)) {
            link.connect_if_due(&self.forwarder, &self.authorization, now);
            match link.get_health() {
                Health::Healthy => return Some(index),
                Health::Connecting => return None,
                Health::Unavailable => {}
                health => best = best.into_iter().chain([(health, index)]).min(),
            }
        }
        best.map(|(_, index)| index)
    }

    fn send_call(&mut self, mut call: OpenCall, now: Instant) {
        let ForwardedCall { arrived_at, wait, .. } = call.forwarded;
        let Some(index) = self.select_link(call.tried_links, now) else {
            if now < self.last_usable_at.min(*call.unsent_since.get_or_insert(now)) + LINK_TIMEOUT {
                return self.unsent_calls.push(call);
            }
            let Link { target, last_error, .. } = &self.links[0];
            let cause = last_error.as_ref().map_or("it is silent or recovering", |error| &error.message);
            return call.fail(report_unavailable_group(self.key.1, format_args!("{}: {cause}", target.name)));
        };
        self.last_tag += 1;
        let wait_ms = Some(wait.saturating_sub(now - arrived_at).as_millis() as u32);
        let copy = Call { tag: self.last_tag, wait_ms, ..call.forwarded.call.clone() };
        self.links[index].queue_call(copy, call.is_held_backup());
        call.tried_links.insert(index);
        call.unsent_since = None;
        self.sent_calls.insert(self.last_tag, (index, call));
    }

    fn handle_replies(&mut self, batch: ReplyBatch, now: Instant) {
        for tag in batch.acknowledged_tags {
            if let Some((_, call)) = self.sent_calls.get_mut(&tag).filter(|(_, call)| !call.is_acknowledged) {
                (call.is_acknowledged, call.is_in_doubt) = (true, true);
                call.forwarded.acknowledge();
            }
        }
        batch.waiting_tags.iter().filter_map(|tag| self.sent_calls.get(tag)).for_each(|(_, call)| call.forwarded.report_wait());
        for reply in batch.provisional_replies {
            if let Some((_, call)) = self.sent_calls.get(&reply.tag) {
                call.forwarded.report_provisional(reply.provisional);
            }
        }
        for Reply { tag, result } in batch.replies {
            let Some((_, mut call)) = self.sent_calls.remove(&tag) else { continue };
            match result {
                Some(reply::Result::Error(error)) if error.code == ErrorCode::Recovering.to_code() => {
                    self.send_call(call, now);
                }
                // An executor that gives an error has not started the call, even if it has acknowledged it.
                Some(reply::Result::Error(error)) => {
                    call.is_in_doubt &= call.tried_links.len() > 1;
                    call.fail(error.into());
                }
                result => call.forwarded.finish(result.unwrap_or_else(create_pending_answer)),
            }
        }
    }

    /// Gives up the copies for which `is_lost` holds. It gets the index of the link, and the call.
    fn withdraw_calls(&mut self, is_lost: impl Fn(usize, &OpenCall) -> bool) {
        let mut calls = Vec::from_iter(self.sent_calls.extract_if(|_, (index, call)| is_lost(*index, call)));
        calls.sort_unstable_by_key(|(tag, _)| *tag);
        let calls = calls.into_iter().map(|(_, (_, call))| OpenCall { is_in_doubt: true, ..call });
        self.unsent_calls.extend(calls.filter(|call| !call.is_held_backup()));
        self.healths.clear();
    }

    /// After a change of a link's health, moves the calls from silent links to usable ones, and sends those that wait.
    fn reassign_calls(&mut self, now: Instant) {
        if self.links.iter().map(Link::get_health).eq(self.healths.iter().copied()) {
            return;
        }
        let list_links = |links: &[Link], is_match: fn(Health) -> bool| {
            ExecutorSet::from_count(links.len()).filter(|index| is_match(links[index].get_health()))
        };
        if !self.is_idle() {
            self.select_link(ExecutorSet::EMPTY, now);
        }
        let failed = list_links(&self.links, |health| health == Health::Unavailable);
        let usable = list_links(&self.links, |health| health < Health::Connecting);
        self.withdraw_calls(|index, call| failed.contains(index) && !(usable - call.tried_links).is_empty());
        self.send_unsent_calls(now);
        self.healths = self.links.iter().map(Link::get_health).collect();
    }

    fn send_unsent_calls(&mut self, now: Instant) {
        if self.links.iter().any(|link| link.get_health() < Health::Connecting) {
            self.last_usable_at = now;
        }
        std::mem::take(&mut self.unsent_calls).into_iter().for_each(|call| self.send_call(call, now));
    }

    fn handle_tick(&mut self, now: Instant) {
        let mut awaited_links = ExecutorSet::EMPTY;
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.update_targets();
            self.expire_calls(now);
            self.send_unsent_calls(now);
            let waiting_calls = self.sent_calls.values().filter(|(_, call)| !call.is_held_backup());
            awaited_links = waiting_calls.map(|(index, _)| *index).collect();
            // The return of a group must show without a call that waits for it.
            self.select_link(ExecutorSet::EMPTY, now);
        }
        self.links.iter_mut().enumerate().for_each(|(index, link)| link.handle_tick(awaited_links.contains(index)));
    }

    fn expire_calls(&mut self, now: Instant) {
        let is_overdue = |call: &OpenCall| {
            let wait = if call.is_held_backup() { Duration::ZERO } else { call.forwarded.wait };
            now >= call.forwarded.arrived_at + wait + REPLY_MARGIN
        };
        let calls = self.sent_calls.extract_if(|_, (_, call)| is_overdue(call)).map(|(_, (_, call))| call);
        calls.filter(|call| !call.is_held_backup()).for_each(|call| call.forwarded.finish(create_pending_answer()));
    }

    /// Closes the link to each executor that has moved or been replaced.
    fn update_targets(&mut self) {
        let config = self.forwarder.config.load_full();
        if Arc::ptr_eq(&config, &self.config) {
            return;
        }
        for target in config.list_forwarding_targets(self.key.1) {
            let is_outdated = |link: &Link| link.target.name == target.name && link.target != target;
            if let Some(index) = self.links.iter().position(is_outdated) {
                self.links[index] = Link::new(target);
                self.withdraw_calls(|link_index, _| link_index == index);
            }
        }
        self.config = config;
    }
}
