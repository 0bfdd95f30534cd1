"""The datagrams to one executor, and whether they arrive.

A probe, which is any datagram, goes out with each ping. The pong names the highest sequence number received.
"""

from collections import deque

from .call import Call

# After this many pongs in a row without a probe, backups go on the stream.
MAX_LOST_PROBE_COUNT = 3
# Those pongs can all overtake one delayed probe, so the port counts as blocked only after one more, this much later.
CONFIRMATION_DELAY_MS = 500


class DatagramPath:
    def __init__(self) -> None:
        self.outbox: deque[Call] = deque()
        # A probe has arrived, and the port has not been blocked since. Otherwise backups go on the stream.
        self.is_open = False
        self._is_probe_queued = True
        self._last_sequence = 0
        # The sequence number of the oldest probe that no pong has confirmed. A ping can overtake its probe.
        self._awaited_sequence = 1
        self._lost_probe_count = 0

    def is_blocked(self) -> bool:
        return self._lost_probe_count > MAX_LOST_PROBE_COUNT

    def queue_probe(self) -> None:
        self._is_probe_queued = True
        if self._lost_probe_count == 0:
            self._awaited_sequence = self._last_sequence + 1

    def take_sequence(self, has_backups: bool) -> int | None:
        """Returns the sequence number of the next datagram, if it has backups or a probe is due."""
        if not has_backups and not self._is_probe_queued:
            return None
        self._is_probe_queued = False
        self._last_sequence += 1
        return self._last_sequence

    def record_probe_result(self, received_sequence: int) -> float | None:
        """Returns the delay of the next probe in ms, unless that is the next regular ping's."""
        if received_sequence >= self._awaited_sequence:
            self.is_open, self._lost_probe_count = True, 0
            return None
        self._lost_probe_count += 1
        if self._lost_probe_count < MAX_LOST_PROBE_COUNT:
            return 0
        self.is_open = False
        return None if self.is_blocked() else CONFIRMATION_DELAY_MS
