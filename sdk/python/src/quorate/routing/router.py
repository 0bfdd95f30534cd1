"""The router's inputs and outputs. It has no I/O and no clock; times are milliseconds on any monotonic clock."""

from collections import deque
from collections.abc import Callable, Sequence

from ..answers import Answer, Pending, Submitted
from ..encoding import ENCODED_DEFERRAL, ENCODED_PING, PING_TAG, convert_to_backup
from ..errors import RejectedError
from ..v1.executor_pb2 import ReplyBatch
from ..v1.preview_pb2 import Provisional
from .call import NO_REPLY, Call
from .clock import ClockOffset
from .copies import MAX_DATAGRAM_BATCH_BYTES, Dispatcher
from .link import Link
from .link_table import LinkTable
from .scheduler import Scheduler

# Both leave room for a ping.
MAX_BATCH_CALL_COUNT = 1_023
MAX_BATCH_BYTES = (256 << 10) - 64
MAX_PIN_LEAD_SLOTS = 16

Replies = Sequence[tuple[int, Answer | RejectedError]]


def take_calls(outbox: deque[Call], max_count: int, max_bytes: int) -> list[Call]:
    calls: list[Call] = []
    while outbox and len(calls) < max_count and (max_bytes := max_bytes - len(outbox[0].encoded)) >= 0:
        calls.append(outbox.popleft())
    return calls


def take_backups(outbox: deque[Call], max_count: int, max_bytes: int) -> list[bytes]:
    """Skips the calls that are no longer live."""
    while calls := take_calls(outbox, max_count, max_bytes):
        if backups := [convert_to_backup(call.encoded) for call in calls if call.is_live]:
            return backups
    return []


class Router:
    def __init__(
        self,
        regions: Sequence[str],
        home_region: str | None,
        seed: int,
        on_output: Callable[[int], None],
        on_datagram: Callable[[int], None],
    ) -> None:
        """`seed` sets the first endpoint and the interval between pings, which must differ between clients.

        The callbacks get the index of an endpoint for which `take_batch` or `take_datagram` has news.
        """
        self.table = LinkTable(regions, home_region, seed)
        self.dispatcher = Dispatcher(self.table, on_output, on_datagram)
        self.scheduler = Scheduler(self.table, self.dispatcher)
        self.clock_offset = ClockOffset(len(regions))
        self._ping_interval_ms = 2_000 + seed % 4_000

    def take_batch(self, index: int, now: float) -> bytes:
        """Returns the next message of an endpoint's stream. Call it until the result is empty."""
        if (link := self.table.links.get(index)) is None:
            return b""
        link.record_send(now)
        parts: list[bytes] = []
        while link.outbox and not parts:
            calls = take_calls(link.outbox, MAX_BATCH_CALL_COUNT, MAX_BATCH_BYTES)
            parts = [call.encoded for call in calls if call.tag in self.scheduler.calls]
        if link.backup_outbox:
            free_bytes = MAX_BATCH_BYTES - sum(map(len, parts))
            parts += take_backups(link.backup_outbox, MAX_BATCH_CALL_COUNT - len(parts), free_bytes)
        if link.is_ping_queued:
            link.is_ping_queued, link.ping_sent_at = False, now
            parts.insert(0, ENCODED_PING)
        return b"".join(parts) + ENCODED_DEFERRAL if parts else b""

    def take_datagram(self, index: int) -> tuple[int, bytes] | None:
        """Returns the sequence number and the content of the next datagram. Call it until it returns None."""
        if (link := self.table.links.get(index)) is None or link.datagrams is None:
            return None
        backups = take_backups(link.datagrams.outbox, MAX_BATCH_CALL_COUNT, MAX_DATAGRAM_BATCH_BYTES)
        sequence = link.datagrams.take_sequence(bool(backups))
        return None if sequence is None else (sequence, b"".join(backups))

    def get_timer(self) -> float:
        """Returns the time at which the driver calls `handle_timer`."""
        return min([self.scheduler.get_timer(), *[link.get_timer() for link in self.table.links.values()]])

    def handle_timer(self, now: float) -> None:
        has_health_changed = False
        for link in self.table.links.values():
            if link.handle_timer(now):
                self._report_ping(link)
            has_health_changed |= link.update_health(now)
        if has_health_changed:
            self._handle_health_change(now)
        self.scheduler.handle_timer(now)

    def restart_pings(self, now: float) -> None:
        """A step may make up for a pause that no local clock has counted, and a wrong clock may be slewed."""
        for link in self.table.links.values():
            link.restart_pings(now)

    def handle_connected(self, index: int, first_batch: ReplyBatch, opened_at: float, now: float) -> None:
        """The executor gets datagrams if the `hello` has a key for them. Their sequence numbers start again at 1."""
        has_datagrams = bool(first_batch.hello.datagram_key)
        link = self.table.links[index] = Link(index, first_batch.state, now - opened_at, has_datagrams)
        link.update_health(now)
        self.table.connection_errors.pop(index, None)
        self._report_ping(link)
        self._record_cluster_time(link, first_batch, opened_at, now)
        self._handle_health_change(now)

    def handle_disconnected(self, index: int, error: RejectedError, now: float) -> None:
        """Reports that a stream has ended or did not open."""
        self.table.connection_errors[index] = error
        if (link := self.table.links.pop(index, None)) is None:
            return
        self.dispatcher.statistics.disconnect_count += 1
        unsent_calls = set(link.outbox)
        for call in self.scheduler.calls.values():
            if (call.list_holders() | call.expired_backups) & link.mask:
                # Whatever ends a stream, the replies before its end may be lost.
                may_have_effect = (call.backups | call.expired_backups) & link.mask or call not in unsent_calls
                if call.kind != "read" and (may_have_effect or call.indeterminate_reason):
                    call.indeterminate_reason = str(error)
                call.waiting &= ~link.mask
                call.backups &= ~link.mask
        self._handle_health_change(now)

    def handle_batch(self, index: int, batch: ReplyBatch, replies: Replies, now: float) -> None:
        """`replies` are the decoded `batch.replies`."""
        if (link := self.table.links.get(index)) is None:
            return
        previous_health, calls = link.health, self.scheduler.calls
        if has_state := batch.HasField("state"):
            link.state = batch.state
        if replies or batch.acknowledged_tags or batch.waiting_tags:
            link.record_response()
        if link.update_health(now) or has_state:
            self.table.update_ranking()
        for tag in batch.acknowledged_tags:
            if tag == PING_TAG:
                interval_ms = self.clock_offset.limit_ping_interval_ms(self._ping_interval_ms)
                link.record_pong(batch.datagram_sequence, interval_ms, now)
                self.table.update_ranking()
                self._record_cluster_time(link, batch, link.ping_sent_at, now)
            elif (call := calls.get(tag)) is not None:
                # A backup that is acknowledged has become a call.
                call.indeterminate_reason = call.indeterminate_reason or NO_REPLY
                call.backups &= ~link.mask
                call.waiting |= link.mask
        for entry in batch.provisional_replies:
            if (call := calls.get(entry.tag)) is not None and call.list_holders() & link.mask:
                self._handle_provisional(call, link, entry.provisional)
        backup_tags = set(batch.rejected_backup_tags)
        for tag, reply in replies:
            if is_backup_error := tag in backup_tags and isinstance(reply, RejectedError):
                backup_tags.remove(tag)
            if (call := calls.get(tag)) is None or not (call.waiting | call.backups | call.expired_backups) & link.mask:
                continue
            if not isinstance(reply, Submitted):
                self._handle_reply(call, link, reply, is_backup_error, now)
                continue
            if reply.solana_slot is not None:
                self.table.record_landing(reply.slot)
            if call.charged:
                self._refund_landed_copy(call, link)
            self.scheduler.finish_call(call, reply)
        if link.health != previous_health:
            self._handle_health_change(now)

    def _report_ping(self, link: Link) -> None:
        self.dispatcher.on_output(link.index)
        self.dispatcher.on_datagram(link.index)

    def _handle_health_change(self, now: float) -> None:
        self.table.update_ranking()
        self.scheduler.handle_health_change(now)

    def _record_cluster_time(self, link: Link, batch: ReplyBatch, sent_at: float, now: float) -> None:
        if batch.HasField("time_ms"):
            self.clock_offset.record_sample(link.index, batch.time_ms, sent_at, now)

    def _handle_reply(
        self, call: Call, link: Link, reply: Answer | RejectedError, is_backup_error: bool, now: float
    ) -> None:
        # An executor that has both the call and a backup has rejected the intent only after two rejections.
        if call.waiting & link.mask and (not is_backup_error or call.indeterminate_reason):
            call.waiting &= ~link.mask
        else:
            call.backups &= ~link.mask
            call.expired_backups &= ~link.mask
        if isinstance(reply, RejectedError):
            self._handle_error(call, link, reply, now)
        elif isinstance(reply, Pending) and call.kind != "read":
            call.indeterminate_reason = reply.reason
            self._back_off(call, now)
        else:
            self.scheduler.finish_call(call, reply)

    def _handle_provisional(self, call: Call, link: Link, provisional: Provisional) -> None:
        """On a ledger with slow finality, the first provisional result shows what the answer shows on any other."""
        if call.provisional is None or (provisional != call.provisional and provisional.HasField("confirmed")):
            self._refund_landed_copy(call, link)
            call.provisional = provisional
            self.scheduler.end_liveness(call)
            if call.on_provisional is not None:
                call.on_provisional(provisional)

    def _refund_landed_copy(self, call: Call, link: Link) -> None:
        if call.provisional is None and call.charged & link.mask:
            self.dispatcher.budget.refund_copy()

    def _handle_error(self, call: Call, link: Link, error: RejectedError, now: float) -> None:
        # The state that says the same may still be on its way.
        link.state.is_ready &= error.code != "recovering"
        link.state.is_stopped |= error.code == "stopped"
        if link.update_health(now):
            self.table.update_ranking()
        is_pin_valid = call.pinned_slot is not None and call.pinned_slot <= self.table.pin_slot + MAX_PIN_LEAD_SLOTS
        if error.code == "invalid_pin" and is_pin_valid:
            error = RejectedError(503, "recovering", f"the executor lags: {error.message}")
        if call.kind != "read" and (error.code == "unreachable" or call.indeterminate_reason):
            call.indeterminate_reason = str(error)
        call.last_error = error
        # The executor has judged the backup's bytes alike, unless it accepted them after an earlier call and a reload.
        # An error about the token may overtake the backup's acceptance, and a trigger time in the future becomes valid.
        is_invalid = error.http_status in (400, 403, 413) and error.code not in ("missing_scope", "invalid_timestamp")
        # An executor that had accepted the backup would have its lookup tables.
        if is_invalid or error.code == "lookup_table_unavailable":
            call.expired_backups &= ~(link.mask & call.late_calls)
        if call.record_outage_error(error, now):
            self._retry_call(call, error, now)
            return
        may_resend = error.is_transient and call.fixed_index is None
        if call.list_holders() or (may_resend and self._try_resend(call, error, now)):
            return
        if call.is_in_doubt() or (may_resend and error.code == "recovering"):
            self._back_off(call, now)
        else:
            self.scheduler.finish_call(call, error)

    def _retry_call(self, call: Call, error: RejectedError, now: float) -> None:
        """Turns to another executor at once if one may do better, and else sends the call again after a delay.

        An executor with a copy may have failed, so the delay starts in any case.
        """
        if not call.list_holders() & self.table.working:
            if error.code != "no_quorum":
                if self._try_resend(call, error, now):
                    return
            elif (link := self.table.select_link(call.tag, self.table.working & ~call.tried)) is not None:
                self.dispatcher.statistics.resend_count += 1
                self.dispatcher.queue_call(call, link, now)
                return
        call.start_retry_delay(self.dispatcher.budget.live_count, now)
        self.scheduler.schedule_review(call, now)

    def _try_resend(self, call: Call, error: RejectedError, now: float) -> bool:
        """Every executor works on every intent, so an overload is likely to be general: its retry needs the budget."""
        if error.code not in ("recovering", "stopped"):
            return self.dispatcher.try_send_extra_copy(call, now)
        if (link := self.table.select_link(call.tag, self.table.ready & ~call.tried)) is not None:
            self.dispatcher.statistics.resend_count += 1
            self.dispatcher.queue_call(call, link, now)
        return link is not None

    def _back_off(self, call: Call, now: float) -> None:
        call.start_backoff(now)
        self.scheduler.review_call(call, now)
