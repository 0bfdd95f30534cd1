"""What a client knows of one executor."""

from collections import deque
from enum import IntEnum
from math import inf

from ..v1.executor_pb2 import ServerState
from .call import Call
from .datagram_path import DatagramPath

# An executor has stalled if it owes an acknowledgement, which it may defer for 40 ms, and is silent for this long
# beyond two round trips. The second one repairs a lost segment.
STALL_TIMEOUT_MS = 60
# The round trip is the minimum of this many samples.
ROUND_TRIP_SAMPLE_COUNT = 4
# From this round trip on, a lost segment or a small congestion window can hold a call for much of its window.
MIN_DISTANT_ROUND_TRIP_MS = 20
# For this long after an executor was slow or failed, new calls may wait behind TCP's retransmissions of old ones.
BACKLOG_PERIOD_MS = 1_000


class Health(IntEnum):
    """How suitable an executor is for a call. Lower is better."""

    HEALTHY = 0
    SLOW = 1
    """A quorum of its peers suspects it."""
    FAILED = 2
    """It has no quorum, or has stalled."""
    STOPPED = 3
    RECOVERING = 4


class Link:
    def __init__(self, index: int, state: ServerState, round_trip_ms: float, has_datagrams: bool) -> None:
        self.index, self.mask, self.state = index, 1 << index, state
        self.health = Health.RECOVERING
        # When `health` last changed.
        self.changed_at = -inf
        self._backlog_ends_at = -inf
        # The calls and the backups to send on the stream.
        self.outbox: deque[Call] = deque()
        self.backup_outbox: deque[Call] = deque()
        self.datagrams = DatagramPath() if has_datagrams else None
        self.round_trip_ms = round_trip_ms
        self.is_ping_queued = True
        self.ping_sent_at = 0.0
        # Infinite while a ping is queued or under way.
        self._ping_due_at = inf
        self._round_trips_ms = deque([round_trip_ms], ROUND_TRIP_SAMPLE_COUNT)
        # When the executor counts as stalled, unless it responds.
        self._stalls_at = inf
        self.is_stalled = False
        # The message that started the stall timer has not been taken yet.
        self._is_awaited_message_queued = False

    def update_health(self, now: float) -> bool:
        """Returns whether the health has changed."""
        previous_health = self.health
        if not self.state.is_ready:
            self.health = Health.RECOVERING
        elif self.state.is_stopped:
            self.health = Health.STOPPED
        elif not self.state.has_quorum or self.is_stalled:
            self.health = Health.FAILED
        else:
            self.health = Health.SLOW if self.state.is_slow else Health.HEALTHY
        if self.health != previous_health:
            self.changed_at = now
        if previous_health in (Health.SLOW, Health.FAILED):
            self._backlog_ends_at = now + BACKLOG_PERIOD_MS
        return self.health != previous_health

    def prefers_datagrams(self, is_alone: bool, now: float) -> bool:
        """Whether a call on the stream is so much less reliable than a datagram that it counts as no copy.

        A backlog matters only if the executor `is_alone` in its region, because a local backup is rarely lost.
        """
        may_lag = self.round_trip_ms >= MIN_DISTANT_ROUND_TRIP_MS or (is_alone and now < self._backlog_ends_at)
        return may_lag and self.datagrams is not None and self.datagrams.is_open

    def expect_acknowledgement(self, now: float) -> None:
        if self._stalls_at == inf:
            self._is_awaited_message_queued = True
            self._start_stall_timer(now)

    def record_send(self, now: float) -> None:
        """Restarts the stall timer when its message leaves: the client's own delay is no stall of the executor."""
        if self._is_awaited_message_queued and not self.is_stalled:
            self._start_stall_timer(now)
        self._is_awaited_message_queued = False

    def _start_stall_timer(self, now: float) -> None:
        self._stalls_at = now + 2 * self.round_trip_ms + STALL_TIMEOUT_MS

    def record_response(self) -> None:
        self._stalls_at, self.is_stalled, self._is_awaited_message_queued = inf, False, False

    def get_timer(self) -> float:
        return self._ping_due_at if self.is_stalled else min(self._ping_due_at, self._stalls_at)

    def handle_timer(self, now: float) -> bool:
        """Returns whether a ping became due."""
        self.is_stalled = now >= self._stalls_at
        if now < self._ping_due_at:
            return False
        self._ping_due_at, self.is_ping_queued = inf, True
        if self.datagrams is not None:
            self.datagrams.queue_probe()
        self.expect_acknowledgement(now)
        return True

    def restart_pings(self, now: float) -> None:
        """Repeats the first pings of a stream."""
        self._round_trips_ms = deque([self.round_trip_ms], ROUND_TRIP_SAMPLE_COUNT)
        if self._ping_due_at != inf:
            self._ping_due_at = now

    def record_pong(self, datagram_sequence: int, interval_ms: float, now: float) -> None:
        """The first pings of a stream follow each other at once, as do those after a lost probe."""
        self._round_trips_ms.append(now - self.ping_sent_at)
        self.round_trip_ms = min(self._round_trips_ms)
        delay_ms = self.datagrams.record_probe_result(datagram_sequence) if self.datagrams is not None else None
        if delay_ms is None:
            delay_ms = 0 if len(self._round_trips_ms) < ROUND_TRIP_SAMPLE_COUNT else interval_ms
        self._ping_due_at = now + delay_ms
