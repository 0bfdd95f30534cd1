//! Sends certified bytes to the ledger. `journal/first-submitter.md` has the measurements.
//!
//! A certificate holder that knows of no transmission waits for its turn, sends the *first transmission*, and tells its
//! peers. Nothing but the deadline withholds that transmission. Once a transmission is known, every holder sends
//! *repeats* if it appears to be lost.

mod order;

use quorate_rules::{Certificate, CertifiedTransaction, SendWindow};
use quorate_types::{ExecutorIndex, ExecutorSet};
use quorate_wire::Message;

use self::order::Turn;
use super::candidates::Candidate;
use super::records::Records;
use crate::Event;
use crate::context::{Context, compute_backoff_us};
use crate::ledger_link::{FIRST_MARGIN_US, TransmissionKind};
use crate::timer::Timer;

/// How much longer than the ledger's round trip a receipt takes without a queue.
const RECEIPT_MARGIN_US: u64 = 5_000;
/// An executor stops waiting for its peers this long before its transmission would be too late.
const LAST_CHANCE_MARGIN_US: u64 = 10_000;
/// A first transmission that would arrive late is tried again at this interval, because the link's delay may fall.
const HELD_TRANSMISSION_INTERVAL_US: u64 = 5_000;
/// Without receipts, the connection gets the bytes again at this interval.
const BLIND_RESEND_INTERVAL_US: u64 = 100_000;

#[derive(Clone, Copy)]
struct KnownTransmission {
    sender: ExecutorIndex,
    /// When this executor sent the transmission, or heard of it.
    time_us: u64,
}

#[derive(Clone, Default)]
pub struct Submission {
    /// When this executor sends the first transmission, if it knows of none by then.
    first_turn: Option<Turn>,
    /// This executor's newest transmission, or else the first that a peer has announced.
    known_transmission: Option<KnownTransmission>,
    send_count: u32,
    /// A transmission was due, but was not predicted to arrive in time.
    was_held: bool,
}

impl Submission {
    pub fn has_sent(&self) -> bool {
        self.send_count > 0
    }

    pub fn knows_transmission(&self) -> bool {
        self.known_transmission.is_some()
    }

    /// Makes the first transmission due at once. The turns follow from the votes, but a grant may reach their holders
    /// later.
    pub fn skip_turns(&mut self, now_us: u64) {
        self.first_turn = Some(Turn { rank: 0, time_us: now_us, notice_due_us: None });
    }

    pub fn handle_notice(&mut self, now_us: u64, sender: ExecutorIndex) {
        self.known_transmission.get_or_insert(KnownTransmission { sender, time_us: now_us });
    }

    /// Sends the certified bytes of `candidate` if a transmission is due. The peers in `mismatched` do not have those
    /// bytes.
    pub fn send_due_transmission(
        &mut self,
        context: &mut Context,
        certificate: &Certificate,
        candidate: &Candidate,
        records: &Records,
        mismatched: ExecutorSet,
    ) {
        let Some(built) = candidate.get_transaction() else { return };
        let (now_us, timers) = (context.now_us, &context.header.timers);
        if !timers.is_stopped(Timer::Send) && !timers.has_expired(Timer::Send, now_us) {
            return;
        }
        let due_kind = match self.known_transmission {
            // Only a block shows a landing on such a ledger, so no transmission can wait for the fate of another.
            _ if context.shared.ledger_link.delay.lacks_receipts => Some(TransmissionKind::First),
            Some(transmission) => self.poll_repeat(context, transmission).then_some(TransmissionKind::Repeat),
            None => {
                let find_turn = || order::find_first_turn(context, records, certificate, mismatched);
                let due_us =
                    compute_due_us(context, *self.first_turn.get_or_insert_with(find_turn), TransmissionKind::First);
                context.poll_time(Timer::Send, due_us).then_some(TransmissionKind::First)
            }
        };
        let Some(kind) = due_kind else { return };
        let (view, link) = (&context.shared.view, &context.shared.ledger_link);
        // The driver checks the end of the lease with the deadline, so a pause cannot carry a send past it.
        let lease_end_ms = view.lease_end_us.saturating_add_signed(view.clock_offset_us) / 1000;
        let window = SendWindow {
            time_us: context.shared.view.is_clock_bounded.then(|| context.get_cluster_time_us()),
            deadline_ms: context.header.get_terms().deadline_ms.min(lease_end_ms + get_one_way_us(context) / 1000),
            // This margin does not advance the turns, or every holder would send a first transmission.
            transit_us: compute_transit_us(context, kind)
                + link.compute_backlog_margin_us(self.was_held).max(link.compute_in_flight_margin_us(now_us)),
        };
        let request = (&candidate.request, candidate.request_hash);
        let Some(transaction) = CertifiedTransaction::new(certificate, request, built, window) else {
            self.was_held = true;
            return context.header.timers.set(Timer::Send, now_us + HELD_TRANSMISSION_INTERVAL_US);
        };
        context.send_transaction(transaction);
        self.record_send(context);
    }

    fn record_send(&mut self, context: &mut Context) {
        let own_transmission =
            KnownTransmission { sender: context.shared.cluster.get_own_index(), time_us: context.now_us };
        let is_first = self.known_transmission.replace(own_transmission).is_none();
        self.send_count += 1;
        if context.shared.ledger_link.delay.lacks_receipts {
            if self.send_count == 1 {
                context.report_event(Event::Sent);
            }
            return context.header.timers.set(Timer::Send, context.now_us + BLIND_RESEND_INTERVAL_US);
        }
        context.report_event(Event::Sent);
        // The receipt of a resend cannot be told from that of an earlier transmission.
        if self.send_count == 1 {
            for key in std::iter::once(context.header.key).chain(context.header.iter_other_keys()) {
                context.shared.ledger_link.record_send(context.now_us, key);
            }
        }
        if is_first {
            context.broadcast_message(Message::SendNotice { prefix: context.header.key.to_prefix() });
        }
        context.header.timers.set(Timer::Send, self.compute_overdue_us(context, own_transmission));
    }

    /// Returns whether to repeat `transmission` now. Otherwise it sets the timer for the next decision.
    fn poll_repeat(&self, context: &mut Context, transmission: KnownTransmission) -> bool {
        let (now_us, overdue_us) = (context.now_us, self.compute_overdue_us(context, transmission));
        if !context.poll_time(Timer::Send, overdue_us) {
            return false;
        }
        let interval_us = ((now_us - transmission.time_us) / 2).max(HELD_TRANSMISSION_INTERVAL_US);
        context.header.timers.set(Timer::Send, now_us + interval_us);
        let round_trip_us = 2 * get_one_way_us(context);
        context.shared.ledger_link.try_admit_repeat(now_us, overdue_us, round_trip_us)
    }

    /// Returns when the outcome of `transmission` is overdue on a link without a queue.
    fn compute_overdue_us(&self, context: &Context, transmission: KnownTransmission) -> u64 {
        if self.has_sent() {
            transmission.time_us
                + compute_backoff_us(2 * get_one_way_us(context) + RECEIPT_MARGIN_US, self.send_count - 1)
        } else {
            compute_due_us(
                context,
                order::find_backup_turn(context, transmission.sender, transmission.time_us),
                TransmissionKind::Repeat,
            )
        }
    }
}

/// Returns the delay from this executor to the ledger without a queue.
fn get_one_way_us(context: &Context) -> u64 {
    let settings = &context.shared.cluster.settings;
    settings.ledger_delays_us[settings.own_index].max(context.shared.ledger_link.delay.round_trip_us / 2)
}

/// Returns how long before the deadline a transmission must leave.
fn compute_transit_us(context: &Context, kind: TransmissionKind) -> u64 {
    get_one_way_us(context) + context.shared.ledger_link.compute_margin_us(kind)
}

/// Returns the time of `turn`, or this executor's last chance if that is earlier.
fn compute_due_us(context: &Context, turn: Turn, kind: TransmissionKind) -> u64 {
    let last_chance_us =
        context.get_deadline_us().saturating_sub(compute_transit_us(context, kind) + LAST_CHANCE_MARGIN_US);
    // A quorum of earlier senders includes a healthy one, so an executor far from the ledger need not send on
    // speculation. If their notices are overdue, or not due within the window, the order is in doubt and they may be
    // waiting too. A backlog makes all notices late, and further transmissions would add to it.
    let notice_period_us =
        last_chance_us..context.get_deadline_us().saturating_sub(FIRST_MARGIN_US + LAST_CHANCE_MARGIN_US);
    let is_order_plausible = turn.notice_due_us.is_none_or(|due_us| notice_period_us.contains(&due_us))
        || context.shared.build_queue.is_deferring(context.now_us);
    if turn.rank >= context.shared.cluster.get_quorum_size() && is_order_plausible {
        return turn.time_us;
    }
    turn.time_us.min(last_chance_us)
}
