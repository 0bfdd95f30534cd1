"""The calls without a result, their copies and their timers: hedges, resends and timeouts."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from math import inf

from ..answers import Answer
from ..errors import InDoubtError, QuorateError, RejectedError, create_unreachable_error
from .budget import Backlog, Purpose, RetryBudget
from .call import Call
from .link import Health, Link
from .link_table import MAX_TURN_LENGTH, SCORE_TOLERANCE_MS, LinkTable

# Past its deadline, a call is checked this often for copies at failed executors.
REVIEW_INTERVAL_MS = 500


@dataclass(slots=True)
class Statistics:
    """Counts since the client connected."""

    call_count: int = 0
    """Calls that the application started."""
    hedge_count: int = 0
    """Copies sent while an earlier copy was overdue."""
    resend_count: int = 0
    """Copies sent after a rejection, a `pending` or a lost connection."""
    disconnect_count: int = 0
    """Streams that ended after they had opened."""


def find_best_score_ms(links: Iterable[Link], now: float) -> float:
    return min([link.get_score_ms(now) for link in links], default=0)


def get_last_chance_time(call: Call, expected_at: float, alternative_score_ms: float) -> float:
    """Returns the time halfway between `expected_at` and the last at which a hedge lands, but early enough for it."""
    latest = call.deadline - alternative_score_ms
    return min((expected_at + latest) / 2, latest - SCORE_TOLERANCE_MS)


def get_response_times(call: Call, link: Link, now: float) -> tuple[float, float]:
    """Returns when the next response to the copy at `link` is expected, and when its acknowledgement is overdue."""
    sent_at = call.waiting[link.index]
    if call.awaits_acknowledgement(link.index):
        return sent_at + link.round_trip_ms, sent_at + link.get_acknowledgement_timeout_ms(now)
    return sent_at + call.answer_time_ms, inf


@dataclass(slots=True)
class Route:
    """The choice for a new call. The calls that join the same message reuse it, because choosing is slow."""

    link: Link
    score_ms: float
    alternative_score_ms: float
    acknowledgement_timeout_ms: float


class Scheduler:
    def __init__(self, table: LinkTable, on_output: Callable[[int], None]) -> None:
        """`on_output` gets the index of an endpoint that has calls to send."""
        self.table, self.on_output = table, on_output
        self.calls: dict[int, Call] = {}
        self.statistics = Statistics()
        self.budget = RetryBudget()
        # The calls that a hedge can still help; see `Call.is_live`.
        self._live_count = 0
        self._backlog = Backlog()
        # Any input other than a new call resets it.
        self.route: Route | None = None
        # A heap of times and tags. An entry is stale unless its time is its call's `review_at`.
        self._reviews: list[tuple[float, int]] = []

    def start_call(self, call: Call, now: float) -> None:
        """Raises `RejectedError` if no executor will take the call."""
        if self.route is None and self.table.has_permanent_error():
            raise self.table.explain_unavailability()
        if call.fixed_index is not None and call.fixed_index not in self.table.links:
            raise self.table.explain_unavailability(call.fixed_index)
        self.calls[call.tag] = call
        call.is_live = now < call.deadline
        self._live_count += call.is_live
        self.statistics.call_count += 1
        self.budget.record_call(now)
        if call.fixed_index is not None:
            self.queue_copy(call, self.table.links[call.fixed_index], now)
        elif call.kind == "submit" and (route := self._find_route(now)) is not None:
            self._add_copy(call, route.link, route.score_ms, now)
            last_chance_at = get_last_chance_time(call, now + route.link.round_trip_ms, route.alternative_score_ms)
            hedge_at = min(last_chance_at, now + route.acknowledgement_timeout_ms)
            self._schedule_review(call, hedge_at if call.is_live else now + REVIEW_INTERVAL_MS)
        elif not self._send_to_best_link(call, now):
            self._hold_call(call)

    def finish_call(self, call: Call, result: Answer | QuorateError) -> None:
        del self.calls[call.tag]
        self._live_count -= call.is_live
        call.is_backlogged = False
        call.on_finish(result)

    def end_hedging(self, call: Call) -> None:
        self._live_count -= call.is_live
        call.is_live = False

    def expire_call(self, call: Call, error: RejectedError | None = None) -> None:
        """`error` is the result of a call that had no effect, and defaults to the reason that it had none."""
        reason = call.indeterminate_reason or ("no_reply" if call.waiting else None)
        if reason is not None and call.kind != "read":
            self.finish_call(call, InDoubtError(reason))
        elif reason is not None:
            self.finish_call(call, error or create_unreachable_error("the executor did not reply in time"))
        else:
            error = error or self.table.explain_unavailability(call.fixed_index)
            self.finish_call(call, (error.is_transient and call.last_error) or error)

    def get_timer(self) -> float:
        return min(self._find_next_review_time(), self._backlog.get_release_time())

    def handle_timer(self, now: float) -> None:
        while self._find_next_review_time() <= now:
            call = self.calls[heapq.heappop(self._reviews)[1]]
            call.review_at = inf
            self.review_call(call, now)
        while now >= self._backlog.get_release_time():
            if (call := self._backlog.calls[0]).is_backlogged:
                if not self._send_to_best_link(call, now):
                    self._backlog.postpone_release(now)
                    return
                self._backlog.record_release(now)
            self._backlog.calls.popleft()

    def queue_copy(self, call: Call, link: Link, now: float) -> None:
        self._add_copy(call, link, link.get_score_ms(now), now)
        self.schedule_hedge(call, link, find_best_score_ms(self.table.list_alternatives(call.tried), now), now)

    def try_send_extra_copy(self, call: Call, links: Sequence[Link], purpose: Purpose, now: float) -> bool:
        """Sends a copy to the best of `links` if the retry budget has one."""
        if not self.budget.try_spend(purpose, self._live_count, now):
            return False
        link = self.table.select_link(links, now)
        call.charged |= 1 << link.index
        self.queue_copy(call, link, now)
        return True

    def schedule_hedge(self, call: Call, link: Link, alternative_score_ms: float, now: float) -> None:
        if call.is_live:
            expected_at, overdue_at = get_response_times(call, link, now)
            self._schedule_review(call, min(get_last_chance_time(call, expected_at, alternative_score_ms), overdue_at))
        else:
            self._schedule_review(call, now + REVIEW_INTERVAL_MS)

    def review_stranded_calls(self, now: float) -> None:
        """Reviews the live calls that have no copy at a healthy executor."""
        healthy = {index for index, link in self.table.links.items() if link.get_health(now) == Health.HEALTHY}
        self.review_calls(lambda call: call.is_live and healthy.isdisjoint(call.waiting), now)

    def review_calls(self, is_affected: Callable[[Call], bool], now: float) -> None:
        """The newest calls have the most of their window left, so they get the budget first."""
        for call in list(filter(is_affected, reversed(self.calls.values()))):
            self.review_call(call, now)

    def review_call(self, call: Call, now: float) -> None:
        if now >= call.deadline:
            self.end_hedging(call)
        is_fixed = call.fixed_index is not None
        if now >= call.expires_at or (not call.waiting and (is_fixed or self.table.has_permanent_error())):
            self.expire_call(call)
        elif is_fixed:
            self._schedule_review(call, inf)
        elif now < call.resend_at:
            self._schedule_review(call, call.resend_at)
        elif call.waiting:
            self._review_copies(call, now)
        elif (not call.is_live and call.backoff_count == 0) or not self._send_to_best_link(call, now):
            self._hold_call(call)

    def _find_route(self, now: float) -> Route | None:
        """Returns None while an executor is stalled, or none is healthy."""
        if self.route is None or len(self.route.link.outbox) % MAX_TURN_LENGTH == 0:
            self.route = None
            if any(link.stalled_since is not None for link in self.table.links.values()):
                return None
            if links := self.table.list_alternatives(0):
                link = self.table.select_link(links, now)
                alternative_score_ms = find_best_score_ms([other for other in links if other is not link], now)
                self.route = Route(
                    link, link.get_score_ms(now), alternative_score_ms, link.get_acknowledgement_timeout_ms(now)
                )
        return self.route

    def _add_copy(self, call: Call, link: Link, score_ms: float, now: float) -> None:
        call.waiting[link.index] = now
        call.tried |= 1 << link.index
        call.acknowledged &= ~(1 << link.index)
        call.sent_score_ms, call.answer_time_ms, call.is_backlogged = score_ms, link.get_answer_time_ms(), False
        if not link.outbox:
            self.on_output(link.index)
        link.outbox.append(call)

    def _review_copies(self, call: Call, now: float) -> None:
        """Hedges the call if its newest copy is overdue."""
        links = [self.table.links[index] for index in call.waiting]
        link = links[-1]
        expected_at, overdue_at = get_response_times(call, link, now)
        if now >= overdue_at:
            link.record_overdue_acknowledgement(call.waiting[link.index])
        alternatives = self.table.list_alternatives(call.tried)
        has_failed = all(link.get_health(now) != Health.HEALTHY for link in links)
        if not call.is_live:
            if has_failed and alternatives:
                self._hold_call(call)
            self._schedule_review(call, now + REVIEW_INTERVAL_MS)
            return
        if not alternatives:
            self._schedule_review(call, (now + call.deadline) / 2 + SCORE_TOLERANCE_MS)
            return
        score_ms = find_best_score_ms(alternatives, now)
        last_chance_at = get_last_chance_time(call, expected_at, score_ms)
        is_worse = link.get_score_ms(now) > max(score_ms, call.sent_score_ms) + SCORE_TOLERANCE_MS
        can_land = now + score_ms <= call.deadline
        is_stranded = has_failed or (link.stalled_since is not None and now >= last_chance_at)
        if is_stranded and can_land and not any(call.charged >> index & 1 for index in call.waiting):
            is_sent = self.try_send_extra_copy(call, alternatives, "failover", now)
        elif has_failed or (can_land and (is_worse or now > expected_at) and now >= last_chance_at):
            is_sent = self.try_send_extra_copy(call, alternatives, "hedge", now)
        elif can_land and now >= overdue_at:
            is_sent = self.try_send_extra_copy(call, alternatives, "early_hedge", now)
        else:
            is_sent = False
        if is_sent:
            self.statistics.hedge_count += 1
        else:
            self._schedule_review(call, min((time for time in (overdue_at, last_chance_at) if time > now), default=inf))

    def _send_to_best_link(self, call: Call, now: float) -> bool:
        """Sends a call of which no working executor has a copy.

        A failed executor gets only what the retry budget allows: the other calls would pile up in its socket or its
        memory, and be ahead of the new ones after the outage.
        """
        if not (candidates := self.table.list_ready(sum(1 << index for index in call.waiting))):
            return False
        link = self.table.select_link(candidates, now)
        if link.get_health(now) == Health.FAILED and not call.is_slot_bound:
            if not self.budget.try_spend("outage", self._live_count, now):
                return False
            call.charged |= 1 << link.index
        self.statistics.resend_count += bool(call.tried or call.backoff_count)
        self.queue_copy(call, link, now)
        return True

    def _hold_call(self, call: Call) -> None:
        """A live call waits for a change of an executor's health, and any other in the backlog."""
        if not call.is_live and not call.is_backlogged:
            call.is_backlogged = True
            self._backlog.push_call(call)
        self._schedule_review(call, inf)

    def _schedule_review(self, call: Call, time: float) -> None:
        """Replaces the call's timer. A call is also reviewed at its deadline and at its timeout."""
        time = min(time, call.expires_at, call.deadline if call.is_live else inf)
        if time != call.review_at:
            call.review_at = time
            heapq.heappush(self._reviews, (time, call.tag))

    def _find_next_review_time(self) -> float:
        """Discards stale entries."""
        reviews = self._reviews
        while reviews:
            time, tag = reviews[0]
            if (call := self.calls.get(tag)) is not None and call.review_at == time:
                return time
            heapq.heappop(reviews)
        return inf
