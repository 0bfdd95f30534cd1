"""Follows every executor's outcome stream through the faults, as a bookkeeping program would."""

import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from dev_cluster import WAIT_TIMEOUT_S, DevCluster
from history import History, StreamPass

WAIT_MS = 200


class StreamReaders:
    def __init__(self, cluster: DevCluster, history: History) -> None:
        self.cluster, self.history = cluster, history
        self._is_stopped = threading.Event()
        self._futures: list[Future[None]] = []

    def start_reading(self) -> None:
        pool = ThreadPoolExecutor(len(self.cluster.names))
        self._futures = [pool.submit(self._follow_stream, name) for name in self.cluster.names]

    def wait_for_outcomes(self) -> None:
        """Waits until every executor has given every required outcome. The check reports those that stay missing."""
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while self.history.find_unstreamed_ids() and time.monotonic() < deadline:
            time.sleep(WAIT_MS / 1000)

    def stop_reading(self) -> None:
        self._is_stopped.set()
        for future in self._futures:
            future.result()

    def _follow_stream(self, name: str) -> None:
        while not self._is_stopped.is_set():
            cursor, stream_pass = "earliest", StreamPass(name)
            self.history.stream_passes.append(stream_pass)
            while not self._is_stopped.wait(WAIT_MS / 1000):
                path = f"/v1/outcomes?cursor={cursor}&wait_ms={WAIT_MS}"
                status_code, page = self.cluster.call_executor(name, "GET", path)
                assert status_code in (None, 200, 410, 503), f"{name} {path}: {status_code} {page}"
                if status_code == 410:
                    break
                if status_code == 200:
                    stream_pass.outcomes += page["outcomes"]
                    cursor = page["next_cursor"]
