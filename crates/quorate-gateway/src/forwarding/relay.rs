//! The task that carries one token's calls to one group, and turns to another of its executors if one fails.
//!
//! A call gets an error only if no copy of it can have had an effect. After a copy without a reply it gets an answer, which
//! is `pending` if the group stays silent.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use quorate_api::proto::{IntentAnswer, Reply, ReplyBatch, intent_answer, reply};
use quorate_api::{ApiError, ErrorCode};
use quorate_config::{ExecutorConfig, TokenHash};
use quorate_types::{ExecutorSet, GroupId};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tonic::metadata::AsciiMetadataValue;

use super::link::{Health, Link, PING_TAG, TICK_INTERVAL};
use super::open_call::{OpenCall, create_pending_answer};
use super::session::ForwardedCall;
use super::{Forwarder, report_unavailable_group};
use crate::service::Service;
use crate::tokens::Caller;

/// How long a call waits for a usable link. Once a group has had none for this long, its calls fail at once, so that they
/// fill no client's or token's limit on open calls. A rejected call waits this long for a silent link that has an earlier copy.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// The owner can reply this much later than a call's wait, because it reads an id before an error. A backup is forgotten
/// after this long, unless the owner has promoted it.
const REPLY_MARGIN: Duration = Duration::from_secs(2);
/// The interval at which overdue calls are looked for, and the tick of a relay without a call.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// A relay ends after this long without a call, and closes its connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[expect(clippy::large_enum_variant, reason = "an event is handled at once, and most are replies")]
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
    /// By the tag that all of a call's copies have.
    calls: HashMap<u64, OpenCall>,
    /// The calls that wait for a link. Some may have got a reply from an earlier one meanwhile.
    unsent_tags: Vec<u64>,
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
            calls: HashMap::new(),
            unsent_tags: Vec::new(),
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
                Event::Replies(index, Some(batch)) => self.handle_replies(index, batch, now),
                Event::Replies(index, None) => self.withdraw_calls(index, now),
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
        self.calls.is_empty()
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
        self.last_tag += 1;
        self.send_call(self.last_tag, OpenCall::new(forwarded), now);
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

    fn list_links(&self, is_match: fn(Health) -> bool) -> ExecutorSet {
        ExecutorSet::from_count(self.links.len()).filter(|index| is_match(self.links[index].get_health()))
    }

    fn send_call(&mut self, tag: u64, mut call: OpenCall, now: Instant) {
        if let Some(index) = self.select_link(call.tried_links, now) {
            return self.send_to_link(tag, call, index, now);
        }
        if now < self.last_usable_at.min(*call.unsent_since.get_or_insert(now)) + LINK_TIMEOUT {
            self.unsent_tags.push(tag);
        } else if call.list_awaited_links().is_empty() {
            let Link { target, last_error, .. } = &self.links[0];
            let cause = last_error.as_ref().map_or("it is silent or recovering", |error| &error.message);
            return call.fail(report_unavailable_group(self.key.1, format_args!("{}: {cause}", target.name)));
        } else {
            call.unsent_since = None;
        }
        self.calls.insert(tag, call);
    }

    fn send_to_link(&mut self, tag: u64, mut call: OpenCall, index: usize, now: Instant) {
        let is_delayed = call.unsent_since.is_some() || !call.tried_links.is_empty();
        let delay = is_delayed.then(|| now - call.forwarded.arrived_at + self.links[index].target.round_trip / 2);
        self.links[index].queue_call(call.create_message(tag, index, now, delay), call.is_held_backup());
        self.calls.insert(tag, call);
    }

    fn handle_replies(&mut self, index: usize, batch: ReplyBatch, now: Instant) {
        for tag in batch.acknowledged_tags {
            if let Some(call) = self.calls.get_mut(&tag).filter(|call| !call.is_acknowledged) {
                call.is_acknowledged = true;
                call.forwarded.acknowledge();
            }
        }
        batch.waiting_tags.iter().filter_map(|tag| self.calls.get(tag)).for_each(|call| call.forwarded.report_wait());
        for reply in batch.provisional_replies {
            if let Some(call) = self.calls.get_mut(&reply.tag) {
                call.skips_read = true;
                call.forwarded.report_provisional(reply.provisional);
            }
        }
        for Reply { tag, result } in batch.replies {
            let Some(mut call) = self.calls.remove(&tag) else { continue };
            let is_read = call.readers.contains(index);
            call.holders.remove(index);
            call.readers.remove(index);
            let result = result.unwrap_or_else(create_pending_answer);
            let is_pending = matches!(
                result,
                reply::Result::Answer(IntentAnswer { status: Some(intent_answer::Status::Pending(_)) })
            );
            match result {
                reply::Result::Error(error) if !is_read || error.code != ErrorCode::MissingScope.to_code() => {
                    self.handle_error(tag, call, error.into(), now)
                }
                // Only the reply to a copy tells a conflict.
                _ if is_read && !is_pending => {
                    call.skips_read = true;
                    self.send_to_link(tag, call, index, now);
                }
                // Without a quorum a read is `pending` for an unknown id too.
                _ if is_read && !call.is_in_doubt() => call.fail(self.report_late_call()),
                result => call.forwarded.finish(result),
            }
        }
    }

    fn report_late_call(&self) -> ApiError {
        report_unavailable_group(self.key.1, "none has taken the intent within its window")
    }

    /// An executor that gives an error has not started the call, even if it has acknowledged it.
    fn handle_error(&mut self, tag: u64, mut call: OpenCall, error: ApiError, now: Instant) {
        let has_working_link =
            !(call.list_awaited_links() - self.list_links(|health| health == Health::Unavailable)).is_empty();
        let is_unknown = error.has_code(ErrorCode::UnknownIntent) && call.forwarded.has_effect();
        // A client retries any other error within the window, so it gets `pending` at once.
        let is_lasting = !error.is_transient() || error.has_code(ErrorCode::Stopped);
        if error.has_code(ErrorCode::Recovering) && !has_working_link {
            if call.unsent_since.is_none() {
                return self.send_call(tag, call, now);
            }
        } else if has_working_link {
            // The reply from that link decides.
        } else if is_lasting && call.is_in_doubt() && !call.has_lost_copy {
            call.rejected_at.get_or_insert(now);
        } else {
            return call.fail(if is_unknown { self.report_late_call() } else { error });
        }
        self.calls.insert(tag, call);
    }

    /// Gives up the copies at the link `index`, whose stream has ended.
    fn withdraw_calls(&mut self, index: usize, now: Instant) {
        self.calls.retain(|&tag, call| {
            let was_awaited = call.list_awaited_links().contains(index);
            call.has_lost_copy |= call.holders.contains(index);
            call.holders.remove(index);
            call.readers.remove(index);
            let needs_link = was_awaited && call.list_awaited_links().is_empty() && call.unsent_since.is_none();
            if needs_link {
                call.unsent_since = Some(now);
                self.unsent_tags.push(tag);
            }
            !(needs_link && call.is_held_backup())
        });
        self.healths.clear();
    }

    /// After a change of a link's health, copies the calls at silent links to usable ones, and sends those that wait.
    fn reassign_calls(&mut self, now: Instant) {
        if self.links.iter().map(Link::get_health).eq(self.healths.iter().copied()) {
            return;
        }
        if !self.is_idle() {
            self.select_link(ExecutorSet::EMPTY, now);
        }
        let failed = self.list_links(|health| health == Health::Unavailable);
        let usable = self.list_links(|health| health < Health::Connecting);
        for (&tag, call) in &mut self.calls {
            let is_stuck = (call.list_awaited_links() - failed).is_empty() && !(usable - call.tried_links).is_empty();
            if is_stuck && !call.is_held_backup() && call.unsent_since.is_none() && call.rejected_at.is_none() {
                call.unsent_since = Some(now);
                self.unsent_tags.push(tag);
            }
        }
        self.send_unsent_calls(now);
        self.healths = self.links.iter().map(Link::get_health).collect();
    }

    fn send_unsent_calls(&mut self, now: Instant) {
        if self.links.iter().any(|link| link.get_health() < Health::Connecting) {
            self.last_usable_at = now;
        }
        let mut tags = std::mem::take(&mut self.unsent_tags);
        tags.sort_unstable();
        for tag in tags {
            if let Entry::Occupied(entry) = self.calls.entry(tag)
                && entry.get().unsent_since.is_some()
            {
                let call = entry.remove();
                self.send_call(tag, call, now);
            }
        }
    }

    fn handle_tick(&mut self, now: Instant) {
        let mut awaited_links = ExecutorSet::EMPTY;
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + SWEEP_INTERVAL;
            self.update_targets(now);
            self.expire_calls(now);
            self.send_unsent_calls(now);
            let waiting_calls = self.calls.values().filter(|call| !call.is_held_backup());
            awaited_links = waiting_calls.fold(awaited_links, |links, call| links | call.list_awaited_links());
            // The return of a group must show without a call that waits for it.
            self.select_link(ExecutorSet::EMPTY, now);
        }
        self.links.iter_mut().enumerate().for_each(|(index, link)| link.handle_tick(awaited_links.contains(index)));
    }

    fn expire_calls(&mut self, now: Instant) {
        let failed = self.list_links(|health| health == Health::Unavailable);
        let is_overdue = |call: &OpenCall| {
            let wait = if call.is_held_backup() { Duration::ZERO } else { call.forwarded.wait };
            let is_silent = (call.holders - failed).is_empty();
            call.unsent_since.is_none() && now >= call.forwarded.arrived_at + wait + REPLY_MARGIN
                || is_silent && call.rejected_at.is_some_and(|rejected_at| now >= rejected_at + LINK_TIMEOUT)
        };
        let calls = self.calls.extract_if(|_, call| is_overdue(call)).map(|(_, call)| call);
        calls.filter(|call| !call.is_held_backup()).for_each(|call| call.forwarded.finish(create_pending_answer()));
    }

    /// Closes the link to each executor that has moved or been replaced.
    fn update_targets(&mut self, now: Instant) {
        let config = self.forwarder.config.load_full();
        if Arc::ptr_eq(&config, &self.config) {
            return;
        }
        for target in config.list_forwarding_targets(self.key.1) {
            let is_outdated = |link: &Link| link.target.name == target.name && link.target != target;
            if let Some(index) = self.links.iter().position(is_outdated) {
                self.links[index] = Link::new(target);
                self.withdraw_calls(index, now);
            }
        }
        self.config = config;
    }
}
