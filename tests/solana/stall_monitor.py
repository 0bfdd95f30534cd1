"""Measures, without an executor, when the host has stalled the validator, the node proxies or the test itself."""

import contextlib
import threading
import time
from collections.abc import Callable
from http.client import HTTPException

PROBE_INTERVAL_S = 0.05
# A shorter delay of a probe is ordinary scheduling.
MIN_STALL_S = 0.3


class StallMonitor:
    """Times `send_probe`, which must have no injected delay. An error or a truncated body is a reply."""

    def __init__(self, send_probe: Callable[[], object]) -> None:
        self.send_probe, self.is_stopped = send_probe, threading.Event()
        self.last_reply_s = time.time()
        # The start and the end of each stall, as Unix times.
        self.stalls: list[tuple[float, float]] = []
        self.thread = threading.Thread(target=self.send_probes)

    def __enter__(self) -> "StallMonitor":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        self.thread.join()

    def send_probes(self) -> None:
        while not self.is_stopped.wait(PROBE_INTERVAL_S):
            with contextlib.suppress(ValueError, HTTPException):
                self.send_probe()
            end_s = time.time()
            self.stalls += self.find_open_stall(end_s)
            self.last_reply_s = end_s

    def find_open_stall(self, end_s: float) -> list[tuple[float, float]]:
        start_s = self.last_reply_s
        return [(start_s, end_s)] if end_s - start_s >= PROBE_INTERVAL_S + MIN_STALL_S else []

    def measure_stalls_s(self, start_s: float, end_s: float) -> float:
        return sum(max(0, min(end_s, stall[1]) - max(start_s, stall[0])) for stall in self.stalls)

    def has_stalled_since(self, start_s: float) -> bool:
        return any(stall[1] > start_s for stall in self.find_open_stall(time.time()) + self.stalls)
