"""The state machine that follows each call from its first copy to its result."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from ..answers import Answer, Pending, Submitted
from ..encoding import ENCODED_PING, MAX_INTENT_BYTES, PING_TAG
from ..errors import InDoubtError, QuorateError, RejectedError, create_unreachable_error
from ..v1.executor_pb2 import ServerState
from .backlog import Backlog
from .budget import CopyBudget
from .call import Call, Copy
from .link import Health, Link
from .link_table import LinkTable

MAX_BATCH_CALL_COUNT = 1_024
# The server's limit of 256 KiB, less a margin for one more intent.
MAX_BATCH_BYTES = (256 << 10) - 2 * MAX_INTENT_BYTES
# How often the calls are checked for timeouts, due resends and overdue answers.
SWEEP_INTERVAL_MS = 20
# The interval grows with the number of calls within their window, so that sweeps cannot saturate the event loop.
SWEEP_INTERVAL_PER_CALL_MS = 0.01
# Resends after an overload that may be unpaid, as a period of the client's calls. It covers the longest round trip,
# after which an accepted resend is refunded.
OVERLOAD_BURST_MS = 250
# Copies that may be unpaid during an outage, as a period of the client's calls.
OUTAGE_BURST_MS = 100


@dataclass(slots=True)
class Statistics:
    """Counts since the client connected."""

    call_count: int = 0
    """Intents and reads that the application started."""
    hedge_count: int = 0
    """Copies sent while an earlier copy was overdue."""
    resend_count: int = 0
    """Copies sent after a rejection, a `pending` or a lost connection."""
    disconnect_count: int = 0
    """Streams that ended after they had opened."""


class Router:
    def __init__(self, table: LinkTable, on_output: Callable[[int], None], now: float) -> None:
        """`on_output` gets the index of an endpoint for which `take_batch` has something."""
        self.table = table
        self.calls: dict[int, Call] = {}
        self.statistics = Statistics()
        # The time at which the driver calls `handle_timer`.
        self.timer_at = math.inf
        self._on_output = on_output
        self._hedge_budget = CopyBudget(now)
        self._overload_budget = CopyBudget(now)
        self._outage_budget = CopyBudget(now)
        # The calls that are not in the backlog, oldest first.
        self._live_calls: dict[int, Call] = {}
        self._backlog = Backlog()
        self._sweep_at = math.inf

    def start_call(self, call: Call, now: float) -> None:
        """Without a ready executor, the call waits for one."""
        if call.fixed_index is None:
            link = self._select_first_link(call, now)
        elif (link := self.table.links.get(call.fixed_index)) is None:
            raise self.table.explain_unavailability(call.fixed_index)
        self.statistics.call_count += 1
        self._hedge_budget.record_call(now)
        self._overload_budget.record_call(now)
        self._outage_budget.record_call(now)
        self.calls[call.tag] = self._live_calls[call.tag] = call
        if link is not None:
            self._queue_copy(call, link, now)
        if self._sweep_at == math.inf:
            self._sweep_at = now + SWEEP_INTERVAL_MS
            self.timer_at = min(self.timer_at, self._sweep_at)

    def take_batch(self, index: int, now: float) -> list[bytes]:
        """Returns the encoded calls of the next message to a connected endpoint."""
        link = self.table.links[index]
        batch = [ENCODED_PING] if link.take_ping(now) else []
        byte_count = 0
        while link.outbox and len(batch) < MAX_BATCH_CALL_COUNT and byte_count < MAX_BATCH_BYTES:
            if (call := self.calls.get(link.outbox.popleft())) is None:
                continue
            call.waiting[link].sent_at = now
            if call.is_intent:
                link.acknowledgement_queue.append((call.tag, now))
            batch.append(call.encoded)
            byte_count += len(call.encoded)
        self.timer_at = min(self.timer_at, link.get_acknowledgement_due_time())
        return batch

    def handle_connected(self, index: int, state: ServerState, round_trip_ms: float, now: float) -> None:
        self.table.links[index] = Link(index, state, round_trip_ms, now)
        self.table.errors.pop(index, None)
        self._on_output(index)
        self._review_live_calls(now)

    def handle_disconnected(self, index: int, error: RejectedError, now: float) -> None:
        self.table.errors[index] = error
        if (link := self.table.links.pop(index, None)) is None:
            return
        self.statistics.disconnect_count += 1
        unsent_tags = set(link.outbox)
        for call in self.calls.values():
            if call.waiting.pop(link, None) and call.is_intent and call.tag not in unsent_tags:
                call.doubt = str(error)
        self._review_live_calls(now)

    def handle_batch(
        self,
        index: int,
        acknowledged_tags: Iterable[int],
        replies: Iterable[tuple[int, Answer | RejectedError]],
        state: ServerState | None,
        now: float,
    ) -> None:
        link = self.table.links[index]
        previous_health = link.get_health(now)
        for tag in acknowledged_tags:
            self._handle_acknowledgement(link, tag, now)
        if state is not None:
            link.set_state(state)
            self.table.update_pin(now)
        has_health_changed = link.get_health(now) is not previous_health
        for tag, reply in replies:
            if (call := self.calls.get(tag)) is not None and link in call.waiting:
                self._handle_reply(call, link, reply, now)
        if has_health_changed:
            self._review_live_calls(now)

    def handle_timer(self, now: float) -> None:
        links = self.table.links.values()
        for link in links:
            self._review_acknowledgements(link, now)
            if link.queue_due_ping(now):
                self._on_output(link.index)
        if now >= self._sweep_at:
            self._review_live_calls(now)
            interval_ms = max(SWEEP_INTERVAL_MS, len(self._live_calls) * SWEEP_INTERVAL_PER_CALL_MS)
            self._review_backlog(interval_ms, now)
            for link in links:
                while link.outbox and link.outbox[0] not in self.calls:
                    link.outbox.popleft()
            self._sweep_at = now + interval_ms if self.calls or self._backlog.tags else math.inf
        link_times = [min(link.ping_due_at, link.get_acknowledgement_due_time()) for link in links]
        self.timer_at = min([self._sweep_at, *link_times])

    def abort_calls(self, error: RejectedError) -> None:
        """Ends every call: as in doubt if an executor may have taken it, and otherwise with `error`."""
        for call in list(self.calls.values()):
            self._expire_call(call, error)

    def _select_first_link(self, call: Call, now: float) -> Link | None:
        """Selects a link for a call of which no executor has a copy. None makes the call wait.

        An executor that is unresponsive or has no quorum gets only a share of the intents. The others would pile up in
        its socket or its memory, and after the outage they would all be ahead of the new ones.
        """
        link = self.table.select_link(self.table.list_ready(now), now)
        is_paced = call.is_intent and not call.is_slot_bound
        if link is not None and is_paced and link.get_health(now) in (Health.UNRESPONSIVE, Health.NO_QUORUM):
            return link if self._outage_budget.spend_copy(OUTAGE_BURST_MS, now) else None
        return link

    def _queue_copy(self, call: Call, link: Link, now: float) -> None:
        # A read has no acknowledgement.
        call.waiting[link] = Copy(now, not call.is_intent)
        call.tried_indexes.add(link.index)
        link.outbox.append(call.tag)
        self._on_output(link.index)

    def _handle_acknowledgement(self, link: Link, tag: int, now: float) -> None:
        if tag == PING_TAG:
            link.record_pong(now)
            self.timer_at = min(self.timer_at, link.ping_due_at)
            return
        link.record_acknowledgement(now)
        if (call := self.calls.get(tag)) is not None and (copy := call.waiting.get(link)) is not None:
            copy.is_acknowledged = True
            link.record_acknowledgement_delay(copy.sent_at, now)
            if call.overload_resend_index == link.index:
                self._overload_budget.refund_copies(1)

    def _handle_reply(self, call: Call, link: Link, reply: Answer | RejectedError, now: float) -> None:
        copy = call.waiting.pop(link)
        if not copy.is_acknowledged:
            link.record_acknowledgement(now)
        elif call.is_intent and isinstance(reply, Submitted):
            link.record_answer_latency(now - copy.sent_at)
        if isinstance(reply, RejectedError):
            # The state that says the same may still be on its way.
            if reply.code == "recovering":
                link.reported_health = Health.RECOVERING
            elif reply.code == "stopped":
                link.reported_health = max(link.reported_health, Health.STOPPED)
            may_have_effect = copy.is_acknowledged or reply.code == "unreachable"
            if call.is_intent and (call.doubt is not None or may_have_effect):
                call.doubt = str(reply)
            self._handle_error(call, reply, now)
        elif call.is_intent and isinstance(reply, Pending):
            call.doubt = reply.reason
            call.start_backoff(now)
        else:
            self._finish_call(call, reply)

    def _handle_error(self, call: Call, error: RejectedError, now: float) -> None:
        call.last_error = error
        if call.waiting:
            return
        # Every executor works on every intent, so an overload is likely to be general: one resend, within a budget.
        is_overload = error.code in ("overloaded", "rate_limited")
        is_repeated_overload = is_overload and (call.overload_resend_index is not None or call.backoff_count > 0)
        may_resend = error.is_transient and call.fixed_index is None and not is_repeated_overload
        worst_health = Health.HEALTHY if is_overload else Health.STOPPED
        candidates = self.table.list_links(worst_health, now, call.tried_indexes) if may_resend else []
        link = self.table.select_link(candidates, now)
        if link is not None and (not is_overload or self._overload_budget.spend_copy(OVERLOAD_BURST_MS, now)):
            if is_overload:
                call.overload_resend_index = link.index
            self.statistics.resend_count += 1
            self._queue_copy(call, link, now)
        elif call.doubt is not None or (may_resend and error.code == "recovering"):
            call.start_backoff(now)
        else:
            self._finish_call(call, error)

    def _review_acknowledgements(self, link: Link, now: float) -> None:
        queue, timeout_ms = link.acknowledgement_queue, link.get_reply_timeout_ms(False)
        while queue:
            tag, sent_at = queue[0]
            call = self.calls.get(tag)
            if call is not None and (copy := call.waiting.get(link)) is not None and not copy.is_acknowledged:
                if now < sent_at + timeout_ms:
                    return
                link.record_overdue_acknowledgement(now)
                self._review_call(call, now)
            queue.popleft()

    def _review_live_calls(self, now: float) -> None:
        self.table.update_pin(now)
        # The newest calls have the most of their window left, so they get the budget first.
        for call in reversed(list(self._live_calls.values())):
            if call.window_ends_at <= now < call.expires_at:
                del self._live_calls[call.tag]
                self._backlog.tags.append(call.tag)
            else:
                self._review_call(call, now)

    def _review_backlog(self, interval_ms: float, now: float) -> None:
        backlog = self._backlog
        review_count, max_copy_count = backlog.plan_sweep(interval_ms)
        backlog.sent_count = 0
        for _ in range(review_count):
            if (call := self.calls.get(backlog.tags.popleft())) is None:
                continue
            if backlog.sent_count < max_copy_count or now >= call.expires_at:
                backlog.sent_count += self._review_call(call, now)
            backlog.tags.append(call.tag)

    def _review_call(self, call: Call, now: float) -> bool:
        """Returns whether it has queued a copy."""
        link = None
        if now >= call.expires_at or (call.fixed_index is not None and not call.waiting):
            self._expire_call(call, call.last_error or self.table.explain_unavailability(call.fixed_index))
        elif call.fixed_index is not None or now < call.resend_at:
            return False
        elif not call.waiting:
            if link := self._select_first_link(call, now):
                self.statistics.resend_count += bool(call.tried_indexes or call.backoff_count)
        elif (burst_ms := call.find_hedge_burst_ms(now)) is not None:
            candidates = self.table.list_links(Health.HEALTHY, now, call.tried_indexes)
            if candidates and self._hedge_budget.spend_copy(burst_ms, now):
                link = self.table.select_link(candidates, now)
                self.statistics.hedge_count += 1
        if link is not None:
            self._queue_copy(call, link, now)
        return link is not None

    def _expire_call(self, call: Call, error: RejectedError) -> None:
        if call.is_intent and (call.doubt is not None or call.waiting):
            self._finish_call(call, InDoubtError(call.doubt or "no_reply"))
        else:
            self._finish_call(call, create_unreachable_error("the executor did not reply") if call.waiting else error)

    def _finish_call(self, call: Call, result: Answer | QuorateError) -> None:
        del self.calls[call.tag]
        self._live_calls.pop(call.tag, None)
        call.on_finish(result)
