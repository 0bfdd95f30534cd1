"""Runs `quorate outcomes` through the faults, as a bookkeeping job would."""

import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor

from dev_cluster import BINARY, DevCluster
from history import Export, History

INTERVAL_S = 2
# Each export covers this much of the past, so that their cost does not grow with the history.
PERIOD_S = 15


class Exporter:
    def __init__(self, cluster: DevCluster, history: History) -> None:
        self.cluster, self.history = cluster, history
        self._is_stopped = threading.Event()
        self._future: Future[None] | None = None

    def export_outcomes(self, since: float, token_name: str | None = None) -> Export:
        command = [BINARY, "outcomes", "--data-dir", str(self.cluster.directory), f"--since={int(since * 1000)}"]
        command += [f"--token={token_name}"] if token_name else []
        started_at = time.time()
        result = subprocess.run(command, capture_output=True, text=True)
        rows = [json.loads(line) for line in result.stdout.splitlines()]
        export = Export(started_at, since, token_name, result.returncode, rows, result.stderr)
        self.history.exports.append(export)
        return export

    def start_exporting(self) -> None:
        self._future = ThreadPoolExecutor(1).submit(self._repeat_exports)

    def stop_exporting(self) -> None:
        self._is_stopped.set()
        if self._future is not None:
            self._future.result()

    def _repeat_exports(self) -> None:
        token_names = itertools.cycle([None, self.history.spending_caps[0].token_name])
        while not self._is_stopped.wait(INTERVAL_S):
            self.export_outcomes(time.time() - PERIOD_S, next(token_names))
