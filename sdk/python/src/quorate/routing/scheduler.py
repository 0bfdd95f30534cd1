"""The calls without a result, and what happens when a call's timer fires or an executor's health changes."""

import heapq
from math import ceil, inf

from ..answers import Answer
from ..errors import InDoubtError, QuorateError, RejectedError, create_unreachable_error
from .call import NO_REPLY, Call
from .copies import Dispatcher
from .link_table import LinkTable

# A call is overdue in the middle of its window, and after this time at the latest.
MAX_OVERDUE_DELAY_MS = 500
# Calls past their deadline still need an answer, but must not delay those that can land. They are resent at about this
# interval, and all of them within the period.
RESEND_INTERVAL_MS = 100
MAX_RESEND_PERIOD_MS = 10_000
# The interval divided by the golden ratio, which spreads consecutive tags evenly over any period.
RESEND_STRIDE_MS = 61.803
# After a review of all calls, the next waits this long for each thousand that are not live. Such reviews so take
# about 5% of the time, however often the executors' health changes.
FULL_REVIEW_STEP_MS = 20


class Scheduler:
    def __init__(self, table: LinkTable, dispatcher: Dispatcher) -> None:
        self._table, self._dispatcher, self._budget = table, dispatcher, dispatcher.budget
        self.calls: dict[int, Call] = {}
        self._live_calls: dict[int, Call] = {}
        # The tags by the time of their review, and a heap of those times. Only a call's `review_at` counts.
        self._reviews: dict[float, list[int]] = {}
        self._review_times: list[float] = []
        self._full_review_at, self._is_full_review_due = -inf, False

    def start_call(self, call: Call, now: float) -> None:
        """Raises `RejectedError` if no executor will take the call."""
        table, dispatcher = self._table, self._dispatcher
        if not table.ready and table.has_permanent_error():
            raise table.explain_unavailability()
        if call.fixed_index is not None and call.fixed_index not in table.links:
            raise table.explain_unavailability(call.fixed_index)
        self.calls[call.tag] = call
        if now < call.deadline:
            call.is_live, self._live_calls[call.tag] = True, call
            self._budget.live_count += 1
        # The calls of one millisecond share a time.
        half_window_ms = (call.deadline - now) / 2
        call.overdue_at = ceil(
            now + (half_window_ms if half_window_ms < MAX_OVERDUE_DELAY_MS else MAX_OVERDUE_DELAY_MS)
        )
        self._budget.record_call()
        dispatcher.statistics.call_count += 1
        if call.fixed_index is not None:
            dispatcher.queue_call(call, table.links[call.fixed_index], now)
        elif not dispatcher.send_first_copies(call, now):
            self.review_call(call, now)
            return
        is_overdue_first = call.is_live and call.overdue_at < call.expires_at
        self._set_review_time(call, call.overdue_at if is_overdue_first else call.expires_at)

    def finish_call(self, call: Call, result: Answer | QuorateError) -> None:
        del self.calls[call.tag]
        self.end_liveness(call)
        call.on_finish(call.context, result)

    def end_liveness(self, call: Call) -> None:
        if call.is_live:
            del self._live_calls[call.tag]
            self._budget.live_count -= 1
            call.is_live = False

    def expire_call(self, call: Call, error: RejectedError | None = None) -> None:
        """`error` is the result of a call that had no effect, and defaults to the reason that it had none."""
        reason = call.indeterminate_reason
        if reason is None and call.expired_backups:
            reason = str(call.last_error or NO_REPLY)
        reason = reason or (NO_REPLY if call.list_holders() else None)
        if reason is not None and call.kind != "read":
            self.finish_call(call, InDoubtError(reason))
        elif reason is not None:
            self.finish_call(call, error or create_unreachable_error("the executor did not reply in time"))
        else:
            error = error or self._table.explain_unavailability(call.fixed_index)
            self.finish_call(call, (error.is_transient and call.last_error) or error)

    def get_timer(self) -> float:
        """Discards the times whose calls have all finished."""
        times = self._review_times
        while times and self.calls.keys().isdisjoint(self._reviews[times[0]]):
            del self._reviews[heapq.heappop(times)]
        return min(times[0] if times else inf, self._full_review_at if self._is_full_review_due else inf)

    def handle_timer(self, now: float) -> None:
        if self._is_full_review_due and now >= self._full_review_at:
            self.handle_health_change(now)
        while self._review_times and self._review_times[0] <= now:
            time = heapq.heappop(self._review_times)
            for tag in sorted(self._reviews.pop(time)):
                if (call := self.calls.get(tag)) is not None and call.review_at == time:
                    call.review_at = inf
                    self.review_call(call, now)

    def handle_health_change(self, now: float) -> None:
        """Reviews the live calls, and those that no working executor has. The newest get the retry budget first.

        An outage leaves many calls that await a resend. Only a permanent error affects those.
        """
        working, has_permanent_error = self._table.working, self._table.has_permanent_error()
        self._is_full_review_due = now < self._full_review_at
        if not self._is_full_review_due:
            self._full_review_at = now + (len(self.calls) - len(self._live_calls)) // 1_000 * FULL_REVIEW_STEP_MS
        for call in self._live_calls.values():
            if working and call.is_retrying:
                call.resend_at = None
        calls = reversed((self._live_calls if self._is_full_review_due else self.calls).values())
        affected = [call for call in calls if call.is_live or not call.waiting & working]
        for call in [call for call in affected if has_permanent_error or now >= (call.resend_at or now)]:
            self.review_call(call, now)

    def review_call(self, call: Call, now: float) -> None:
        if now >= call.deadline:
            self.end_liveness(call)
        if not call.is_live:
            call.backups, call.expired_backups = 0, call.expired_backups | call.backups
        may_resend = call.fixed_index is None
        is_abandoned = not call.list_holders() and (not may_resend or self._table.has_permanent_error())
        if now >= call.expires_at or is_abandoned:
            self.expire_call(call)
            return
        if may_resend and (call.resend_at is None or now >= call.resend_at):
            self._resend_call(call, now)
            self._dispatcher.send_backups(call, now)
            self._hedge_overdue_call(call, now)
        self.schedule_review(call, now)

    def schedule_review(self, call: Call, now: float) -> None:
        """Sets the call's timer to its next resend, the middle or the end of its window, or its timeout."""
        times = [call.resend_at, call.overdue_at, call.deadline] if call.is_live else [call.resend_at]
        future_times = [time for time in times if time is not None and time > now]
        self._set_review_time(call, min([call.expires_at, *future_times]))

    def _resend_call(self, call: Call, now: float) -> None:
        """Sends the call again if no working executor owes a reply to it."""
        if call.is_retrying:
            needs_call = not call.waiting & self._table.working
        elif call.waiting:
            needs_call = self._table.working != 0 and not call.waiting & self._table.working
        else:
            # After a rejection, no peer forwards the intent, so a backup's executor replies.
            needs_call = not call.backups or call.indeterminate_reason is not None
        is_due = call.is_live or call.resend_at is not None
        is_unsent = needs_call and not (is_due and self._dispatcher.send_call(call, now))
        # A live call that is not sent waits for a change of an executor's health.
        call.resend_at = self._draw_resend_time(call, now) if is_unsent and not call.is_live else None

    def _draw_resend_time(self, call: Call, now: float) -> float:
        """The result is at least a millisecond ahead, so that rounding cannot make it the present."""
        expired_count = max(1, len(self.calls) - self._budget.live_count)
        period_ms = min(expired_count * RESEND_INTERVAL_MS, MAX_RESEND_PERIOD_MS)
        return now + 1 + period_ms - (now + 1 + call.tag * RESEND_STRIDE_MS) % period_ms

    def _hedge_overdue_call(self, call: Call, now: float) -> None:
        """Sends an extra copy of a call that is overdue and has been in one region only."""
        if now >= call.overdue_at:
            call.overdue_at = inf
            if self._table.list_regions(call.tried) in self._table.regions:
                self._dispatcher.try_send_extra_copy(call, now)

    def _set_review_time(self, call: Call, time: float) -> None:
        if time != call.review_at:
            call.review_at = time
            if (tags := self._reviews.get(time)) is None:
                tags = self._reviews[time] = []
                heapq.heappush(self._review_times, time)
            tags.append(call.tag)
