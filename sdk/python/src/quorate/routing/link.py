"""What a client knows of one executor."""

from collections import deque
from enum import IntEnum
from math import inf

from ..v1.executor_pb2 import ServerState
from .call import Call

# An acknowledgement is overdue at least this long after the round trip.
MIN_ACKNOWLEDGEMENT_MARGIN_MS = 3
# A stall of this length is a failure.
MAX_STALL_MS = 100
# The round trip is the minimum of this many samples.
ROUND_TRIP_SAMPLE_COUNT = 4
# Longer delays come from outages, and say nothing about the next call.
MAX_DELAY_SAMPLE_MS = 300
# An acknowledgement delay that lasts this long is a standing queue, not a burst.
STANDING_PERIOD_MS = 250
HALF_LIFE_MS = 1_000


class Health(IntEnum):
    """How suitable an executor is for a call. Lower is better."""

    HEALTHY = 0
    FAILED = 1
    """It has no quorum, or has stalled for `MAX_STALL_MS`."""
    STOPPED = 2
    RECOVERING = 3


class PeakDelay:
    """The longest recent delay, which halves each `HALF_LIFE_MS`."""

    def __init__(self) -> None:
        self._delay_ms = self._recorded_at = 0.0

    def record_delay(self, delay_ms: float, now: float) -> None:
        if delay_ms > self.get_delay_ms(now):
            self._delay_ms, self._recorded_at = min(delay_ms, MAX_DELAY_SAMPLE_MS), now

    def get_delay_ms(self, now: float) -> float:
        return self._delay_ms and self._delay_ms * 0.5 ** int((now - self._recorded_at) / HALF_LIFE_MS)


class Link:
    def __init__(self, index: int, state: ServerState, round_trip_ms: float) -> None:
        self.index = index
        self.update_state(state)
        self.outbox: deque[Call] = deque()
        self.round_trip_ms = round_trip_ms
        # The standing delay of acknowledgements, or how much later a hedge started and still answered first.
        self.penalty = PeakDelay()
        # The time to an acknowledgement, less the round trip.
        self._acknowledgement_delay = PeakDelay()
        # The start of the present `STANDING_PERIOD_MS`, and its shortest such delay.
        self._period_started_at = self._shortest_delay_ms = 0.0
        # When an acknowledgement was due, if the executor has not responded since.
        self.stalled_since: float | None = None
        # Infinite while a ping is queued or under way.
        self.ping_due_at = inf
        self.is_ping_queued = True
        self.ping_sent_at = 0.0
        # The moving average of the time to a `submitted` answer.
        self._answer_time_ms: float | None = None
        self._round_trips_ms = deque([round_trip_ms], ROUND_TRIP_SAMPLE_COUNT)
        self._responded_at = -inf

    def update_state(self, state: ServerState) -> None:
        self.pin_slot, self.certificate_delay_ms = state.pin_slot, state.certificate_delay_us / 1000
        self.is_ready, self.has_quorum, self.is_stopped = state.is_ready, state.has_quorum, state.is_stopped

    def get_health(self, now: float) -> Health:
        if not self.is_ready:
            return Health.RECOVERING
        if self.is_stopped:
            return Health.STOPPED
        if self.has_quorum and (self.stalled_since is None or now - self.stalled_since < MAX_STALL_MS):
            return Health.HEALTHY
        return Health.FAILED

    def is_responsive(self) -> bool:
        """Whether the executor may get a hedge or a retry."""
        return self.is_ready and self.has_quorum and not self.is_stopped and self.stalled_since is None

    def get_score_ms(self, now: float) -> float:
        """Returns the predicted time from a send to the intent's first certificate."""
        observed_delay_ms = self.penalty.get_delay_ms(now)
        if self.stalled_since is not None:
            observed_delay_ms = max(observed_delay_ms, now - self.stalled_since)
        return self.round_trip_ms / 2 + self.certificate_delay_ms + observed_delay_ms

    def get_acknowledgement_timeout_ms(self, now: float) -> float:
        return self.round_trip_ms + max(
            2 * self._acknowledgement_delay.get_delay_ms(now), MIN_ACKNOWLEDGEMENT_MARGIN_MS
        )

    def get_answer_time_ms(self) -> float:
        """Without samples: the outcome takes as long to return as the request takes to reach a quorum."""
        return self._answer_time_ms or self.round_trip_ms + 2 * self.certificate_delay_ms

    def record_response(self, now: float) -> None:
        self._responded_at, self.stalled_since = now, None

    def record_acknowledgements(self, send_times: list[float], now: float) -> None:
        delay_ms = now - max(send_times) - self.round_trip_ms
        self._acknowledgement_delay.record_delay(now - min(send_times) - self.round_trip_ms, now)
        self._shortest_delay_ms = min(self._shortest_delay_ms, delay_ms)
        if now >= self._period_started_at + STANDING_PERIOD_MS:
            self.penalty.record_delay(self._shortest_delay_ms, now)
            self._period_started_at, self._shortest_delay_ms = now, delay_ms

    def record_overdue_acknowledgement(self, sent_at: float) -> None:
        """An executor that still responds to other calls is slow, not stalled."""
        if self.stalled_since is None and self._responded_at <= sent_at + self.round_trip_ms:
            self.stalled_since = sent_at + self.round_trip_ms

    def record_answer_time(self, time_ms: float) -> None:
        """An answer that is faster than a certificate is that of a known id."""
        if time_ms >= self.round_trip_ms + self.certificate_delay_ms:
            sample_ms = min(time_ms, self.round_trip_ms + MAX_DELAY_SAMPLE_MS)
            self._answer_time_ms = (7 * (self._answer_time_ms or sample_ms) + sample_ms) / 8

    def record_pong(self, interval_ms: float, now: float) -> None:
        """The first pings of a stream follow each other at once."""
        self._round_trips_ms.append(now - self.ping_sent_at)
        self.round_trip_ms = min(self._round_trips_ms)
        self.ping_due_at = now + (interval_ms if len(self._round_trips_ms) == ROUND_TRIP_SAMPLE_COUNT else 0)
