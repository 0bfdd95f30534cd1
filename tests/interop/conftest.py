"""Fixtures that run a local cluster. QUORATE_BINARY names the binary; the default is the debug build."""

import contextlib
import io
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
START_TIMEOUT_S = 90
# These tests check answers, not latency, and must pass on a host that stalls a process.
WINDOW_MS = 10_000
# After such a stall an executor gives these, and leaves the id unused.
STALL_ERROR_CODES = {"no_quorum", "stale_feed"}
# A call is repeated for about 10 s at most. Three calls to a cluster may need repeats, and a quarter in addition.
MAX_REPEAT_COUNT, REPEAT_DELAY_S, MAX_REPEATED_CALL_COUNT = 100, 0.1, 3


class ResponseError(HTTPError):
    """Its message has the response's body."""

    def __init__(self, error: HTTPError) -> None:
        self.body = error.read()
        super().__init__(error.url, error.code, self.body.decode(), error.headers, io.BytesIO(self.body))


class Cluster:
    """The HTTP interfaces of a running `quorate dev`."""

    def __init__(self, description: dict[str, Any]) -> None:
        self.description = description
        self.repeat_counts: list[int] = []

    def submit_intent(self, intent: dict[str, Any]) -> Any:
        headers = {"Authorization": f"Bearer {self.description['api_token']}"}
        url = f"{self.description['executors'][0]['http_url']}/v1/intents?wait_ms=20000"
        self.repeat_counts.append(0)
        while True:
            try:
                return post_json(url, {"window_ms": WINDOW_MS, **intent}, headers)
            except ResponseError as error:
                is_transient = json.loads(error.body)["error"]["code"] in STALL_ERROR_CODES
                if not is_transient or self.repeat_counts[-1] == MAX_REPEAT_COUNT:
                    raise
                self.repeat_counts[-1] += 1
                max_count = MAX_REPEATED_CALL_COUNT + len(self.repeat_counts) // 4
                assert sum(map(bool, self.repeat_counts)) <= max_count, f"repeat_counts={self.repeat_counts}"
            time.sleep(REPEAT_DELAY_S)

    def call_ledger(self, method: str, *parameters: Any) -> Any:
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        return post_json(self.description["ledger"]["rpc_url"], request, {})["result"]


def post_json(url: str, body: Any, headers: dict[str, str]) -> Any:
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json", **headers})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
            return json.load(response)
    except HTTPError as error:
        raise ResponseError(error) from None


@contextlib.contextmanager
def run_cluster(binary: Path, data_directory: Path, *options: str) -> Iterator[Cluster]:
    arguments = [str(binary), "dev", "--data-dir", str(data_directory), "--account-count", "100", *options]
    with subprocess.Popen(arguments) as process:
        try:
            description_path = data_directory / "cluster.json"
            deadline = time.monotonic() + START_TIMEOUT_S
            while not description_path.exists():
                assert process.poll() is None, f"{binary} exited with status {process.returncode}"
                assert time.monotonic() < deadline, f"{description_path} is missing after {START_TIMEOUT_S} s"
                time.sleep(0.1)
            yield Cluster(json.loads(description_path.read_text()))
        finally:
            process.terminate()


def get_binary_path() -> Path:
    return Path(os.environ.get("QUORATE_BINARY", REPOSITORY / "target/debug/quorate"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with run_cluster(get_binary_path(), tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def failing_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster whose ledger executes every transaction with an error."""
    option = "--ledger-argument=--failed-transaction-percent=100"
    with run_cluster(get_binary_path(), tmp_path_factory.mktemp("cluster"), option) as running_cluster:
        yield running_cluster
