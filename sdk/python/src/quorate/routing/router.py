"""The router's inputs and outputs. It has no I/O and no clock; times are milliseconds on any monotonic clock."""

from collections.abc import Callable, Sequence
from math import inf

from ..answers import Answer, Pending, Submitted
from ..encoding import ENCODED_PING, MAX_INTENT_BYTES, PING_TAG
from ..errors import RejectedError
from ..v1.executor_pb2 import ReplyBatch
from ..v1.preview_pb2 import Provisional
from .call import Call
from .clock import ClockOffset
from .link import Link
from .link_table import LinkTable
from .scheduler import Scheduler, find_best_score_ms

MAX_BATCH_CALL_COUNT = 1_024
# The margin holds one more intent.
MAX_BATCH_BYTES = (256 << 10) - 2 * MAX_INTENT_BYTES
MAX_PIN_LEAD_SLOTS = 16

Replies = Sequence[tuple[int, Answer | RejectedError]]


class Router:
    def __init__(self, regions: Sequence[str], home_region: str | None, seed: int, on_output: Callable[[int], None]):
        """`seed` sets the first endpoint and the interval between pings, which must differ between clients."""
        self.table = LinkTable(regions, home_region, seed)
        self.scheduler = Scheduler(self.table, on_output)
        self.clock_offset = ClockOffset(len(regions))
        self._ping_interval_ms = 2_000 + seed % 4_000

    def take_batch(self, index: int, now: float) -> list[bytes]:
        """Returns the calls of the next message to an endpoint."""
        if (link := self.table.links.get(index)) is None:
            return []
        batch, free_bytes = [], MAX_BATCH_BYTES
        if link.is_ping_queued:
            link.is_ping_queued, link.ping_sent_at = False, now
            batch.append(ENCODED_PING)
        while link.outbox and free_bytes > 0 and len(batch) < MAX_BATCH_CALL_COUNT:
            if (call := link.outbox.popleft()).tag in self.scheduler.calls:
                call.waiting[index] = now
                free_bytes -= len(call.encoded)
                batch.append(call.encoded)
        return batch

    def get_timer(self) -> float:
        """Returns the time at which the driver calls `handle_timer`."""
        return min(self.scheduler.get_timer(), *[link.ping_due_at for link in self.table.links.values()], inf)

    def handle_timer(self, now: float) -> None:
        self.scheduler.route = None
        self.scheduler.handle_timer(now)
        for link in self.table.links.values():
            if now >= link.ping_due_at:
                link.ping_due_at, link.is_ping_queued = inf, True
                self.scheduler.on_output(link.index)

    def handle_connected(self, index: int, first_batch: ReplyBatch, opened_at: float, now: float) -> None:
        link = self.table.links[index] = Link(index, first_batch.state, now - opened_at)
        self.table.connection_errors.pop(index, None)
        self.scheduler.route = None
        self.scheduler.on_output(index)
        self._record_cluster_time(link, first_batch, opened_at, now)
        self.table.update_pin(now)
        self.scheduler.review_stranded_calls(now)

    def handle_disconnected(self, index: int, error: RejectedError, now: float) -> None:
        """Reports that a stream has ended or did not open."""
        self.table.connection_errors[index], self.scheduler.route = error, None
        if (link := self.table.links.pop(index, None)) is None:
            return
        self.scheduler.statistics.disconnect_count += 1
        unsent_calls = set(link.outbox)
        for call in self.scheduler.calls.values():
            was_sent = call.waiting.pop(index, None) is not None and call not in unsent_calls
            # An executor that ends a stream with an error code has first replied to every call that it took.
            if was_sent and call.kind != "read" and (error.is_transient or call.acknowledged >> index & 1):
                call.indeterminate_reason = str(error)
        self.table.update_pin(now)
        is_permanent = self.table.has_permanent_error()
        self.scheduler.review_calls(lambda call: not call.waiting and (is_permanent or not call.is_backlogged), now)

    def handle_batch(self, index: int, batch: ReplyBatch, replies: Replies, now: float) -> None:
        """`replies` are the decoded `batch.replies`."""
        if (link := self.table.links.get(index)) is None:
            return
        previous_health, calls = link.get_health(now), self.scheduler.calls
        self.scheduler.route = None
        if has_state := batch.HasField("state"):
            link.update_state(batch.state)
        if batch.acknowledged_tags:
            link.record_response(now)
            self._handle_acknowledgements(link, batch, now)
        for entry in batch.provisional_replies:
            if (call := calls.get(entry.tag)) is not None and index in call.waiting:
                self._handle_provisional(call, link, entry.provisional, now)
        for tag, reply in replies:
            call = calls.get(tag)
            # The answer to an acknowledged call does not show that the executor still receives new ones.
            if call is None or not call.acknowledged >> index & 1:
                link.record_response(now)
            if call is not None and index in call.waiting:
                self._handle_reply(call, link, reply, now)
        if has_state:
            self.table.update_pin(now)
        if link.get_health(now) != previous_health:
            self.scheduler.review_stranded_calls(now)

    def _record_cluster_time(self, link: Link, batch: ReplyBatch, sent_at: float, now: float) -> None:
        if batch.HasField("time_ms"):
            self.clock_offset.record_sample(link.index, batch.time_ms, sent_at, now)

    def _handle_acknowledgements(self, link: Link, batch: ReplyBatch, now: float) -> None:
        index, calls, send_times = link.index, self.scheduler.calls, []
        alternative_score_ms = find_best_score_ms(self.table.list_alternatives(1 << index), now)
        for tag in batch.acknowledged_tags:
            if tag == PING_TAG:
                link.record_pong(self._ping_interval_ms, now)
                self._record_cluster_time(link, batch, link.ping_sent_at, now)
            elif (call := calls.get(tag)) is not None and index in call.waiting:
                call.acknowledged |= 1 << index
                send_times.append(call.waiting[index])
                if call.tried == 1 << index:
                    self.scheduler.schedule_hedge(call, link, alternative_score_ms, now)
                elif next(reversed(call.waiting)) == index:
                    score_ms = find_best_score_ms(self.table.list_alternatives(call.tried), now)
                    self.scheduler.schedule_hedge(call, link, score_ms, now)
        if send_times:
            link.record_acknowledgements(send_times, now)

    def _handle_reply(self, call: Call, link: Link, reply: Answer | RejectedError, now: float) -> None:
        sent_at = call.waiting.pop(link.index)
        if isinstance(reply, RejectedError):
            self._handle_error(call, link, reply, now)
        elif isinstance(reply, Pending) and call.kind != "read":
            call.indeterminate_reason = reply.reason
            self._back_off(call, now)
        else:
            self._record_progress(call, link, sent_at, isinstance(reply, Submitted), now)
            self.scheduler.finish_call(call, reply)

    def _handle_provisional(self, call: Call, link: Link, provisional: Provisional, now: float) -> None:
        """On a ledger with slow finality, the first provisional result shows what the answer shows on any other."""
        if call.provisional is None or (provisional != call.provisional and provisional.HasField("confirmed")):
            self._record_progress(call, link, call.waiting[link.index], True, now)
            call.provisional = provisional
            self.scheduler.end_hedging(call)
            if call.on_provisional is not None:
                call.on_provisional(provisional)

    def _record_progress(self, call: Call, link: Link, sent_at: float, is_submitted: bool, now: float) -> None:
        """Credits the copy at `link` with the landing, unless its result came so fast that the intent was under way.

        An executor that took the intent earlier and has not answered is then slower than it reports.
        """
        if call.provisional is not None or not is_submitted or not call.acknowledged >> link.index & 1:
            return
        is_charged = call.charged >> link.index & 1
        if (is_charged or call.waiting) and now - sent_at >= link.get_answer_time_ms() * 3 / 4:
            if is_charged:
                self.scheduler.budget.refund_copy()
            for index, slow_sent_at in call.waiting.items():
                # A stall has its own effect on the score, which ends with it.
                if self.table.links[index].stalled_since is None:
                    self.table.links[index].penalty.record_delay(sent_at - slow_sent_at, now)
        if not is_charged:
            link.record_answer_time(now - sent_at)

    def _handle_error(self, call: Call, link: Link, error: RejectedError, now: float) -> None:
        # The state that says the same may still be on its way.
        link.is_ready &= error.code != "recovering"
        link.is_stopped |= error.code == "stopped"
        is_pin_valid = call.pinned_slot is not None and call.pinned_slot <= self.table.pin_slot + MAX_PIN_LEAD_SLOTS
        if error.code == "invalid_pin" and is_pin_valid:
            error = RejectedError(503, "recovering", f"the executor lags: {error.message}")
        may_have_effect = call.acknowledged >> link.index & 1 or error.code == "unreachable"
        if call.kind != "read" and (may_have_effect or call.indeterminate_reason):
            call.indeterminate_reason = str(error)
        call.last_error = error
        may_resend = error.is_transient and call.fixed_index is None
        if call.waiting:
            self.scheduler.review_call(call, now)
        elif may_resend and self._try_resend(call, error, now):
            self.scheduler.statistics.resend_count += 1
        elif call.indeterminate_reason or (may_resend and error.code == "recovering"):
            self._back_off(call, now)
        else:
            self.scheduler.finish_call(call, error)

    def _try_resend(self, call: Call, error: RejectedError, now: float) -> bool:
        """Every executor works on every intent, so an overload is likely to be general: its retries need the budget."""
        if error.code not in ("recovering", "stopped"):
            links = self.table.list_alternatives(call.tried)
            can_land = bool(links) and now + find_best_score_ms(links, now) <= call.deadline
            return can_land and self.scheduler.try_send_extra_copy(call, links, "retry", now)
        if links := self.table.list_ready(call.tried):
            self.scheduler.queue_copy(call, self.table.select_link(links, now), now)
        return bool(links)

    def _back_off(self, call: Call, now: float) -> None:
        call.start_backoff(now)
        self.scheduler.review_call(call, now)
