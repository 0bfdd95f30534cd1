"""Measures, without an executor, when the host has stalled the validator, the node proxies or the test itself."""

import contextlib
import threading
import time
from http.client import HTTPException

from solana_helpers import send_request

PROBE_INTERVAL_S = 0.05
# A shorter delay of a probe is ordinary scheduling.
MIN_STALL_S = 0.3


class StallMonitor:
    """Probes `node_url`, whose `getSlot` must have no injected delay. An error or a truncated body is a reply."""

    def __init__(self, node_url: str) -> None:
        self.node_url, self.is_stopped = node_url, threading.Event()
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
        start_s = time.time()
        while not self.is_stopped.wait(PROBE_INTERVAL_S):
            with contextlib.suppress(ValueError, HTTPException):
                send_request(self.node_url, {"jsonrpc": "2.0", "id": 1, "method": "getSlot"})
            end_s = time.time()
            if end_s - start_s >= PROBE_INTERVAL_S + MIN_STALL_S:
                self.stalls.append((start_s, end_s))
            start_s = end_s

    def measure_stalls_s(self, start_s: float, end_s: float) -> float:
        return sum(max(0, min(end_s, stall[1]) - max(start_s, stall[0])) for stall in self.stalls)
