"""A `quorate dev` cluster, controlled through the command line alone."""

import contextlib
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from history import Json, SpendingCap
from http_client import call_http

BINARY = os.environ.get("QUORATE_BINARY", str(Path(__file__).resolve().parents[2] / "target/debug/quorate"))
WAIT_TIMEOUT_S = 60
SEGMENT_HEADER_BYTES, RECORD_BYTES, SEGMENT_CAPACITY = 128, 128, 1 << 18


def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timeout after {WAIT_TIMEOUT_S} s: {description}"
        time.sleep(0.02)


class DevCluster:
    def __init__(self, directory: Path, is_solana: bool) -> None:
        self.directory, self.is_solana = directory, is_solana
        self.description = self.read_description()
        self.executors: dict[str, Json] = {executor["name"]: executor for executor in self.description["executors"]}
        self.names = list(self.executors)
        self.clone_urls: dict[str, str] = {}
        self.disk_losses: list[tuple[str, float]] = []
        self._tokens: dict[str | None, str] = {None: self.description["api_token"]}

    def read_description(self) -> Json:
        description: Json = json.loads((self.directory / "cluster.json").read_text())
        return description

    def is_running(self, name: str) -> bool:
        return bool(self.read_description()["executors"][self.names.index(name)]["is_running"])

    def read_log(self, name: str) -> str:
        return Path(self.executors[name]["log"]).read_text()

    def run_command(self, command: str, *arguments: str) -> str:
        result = subprocess.run(
            [BINARY, command, "--data-dir", str(self.directory), *arguments], capture_output=True, text=True
        )
        assert result.returncode == 0, f"{command} {arguments} exited with {result.returncode}: {result.stderr}"
        return result.stdout

    def run_fee_payer_command(self, *arguments: str) -> str:
        """Repeats the command until the executors have confirmed the previous step."""
        command = [BINARY, "fee-payer", *arguments]
        environment = os.environ | {"QUORATE_CLUSTER_DIR": str(self.directory)}
        environment["QUORATE_CLIENT_CONFIG"] = self.description["client_config"]
        deadline = time.monotonic() + WAIT_TIMEOUT_S
        while (result := subprocess.run(command, env=environment, capture_output=True, text=True)).returncode != 0:
            assert time.monotonic() < deadline, f"{command} exited with {result.returncode}: {result.stderr}"
            time.sleep(0.2)
        return result.stdout

    def flip_outcome_bits(self, name: str, generator: random.Random, count: int) -> None:
        """Damages `count` records in each segment of a stopped executor's outcome store."""
        for path in Path(self.executors[name]["data_dir"], "outcomes").glob("*.segment"):
            content = bytearray(path.read_bytes())
            records = content[SEGMENT_HEADER_BYTES:][: SEGMENT_CAPACITY * RECORD_BYTES]
            record_count = len(records.rstrip(b"\0")) // RECORD_BYTES
            for index in generator.sample(range(record_count), min(count, record_count)):
                content[SEGMENT_HEADER_BYTES + index * RECORD_BYTES + generator.randrange(RECORD_BYTES)] ^= 0x10
            path.write_bytes(content)

    def apply_fault(self, kind: str, targets: Sequence[str] = (), **flags: float | str) -> None:
        self.run_command("fault", kind, *targets, *(f"--{key.replace('_', '-')}={flags[key]}" for key in flags))
        if kind in ("wipe", "rollback", "clone"):
            self.disk_losses += [(name, time.time()) for name in targets]

    def start_clone(self, name: str, peers: Sequence[str]) -> str:
        """Returns the name by which `call_executor` reaches the clone."""
        self.apply_fault("clone", [name], peers=",".join(peers))
        self.clone_urls[f"{name}-clone"] = self.read_description()["executors"][self.names.index(name)]["clone"][
            "http_url"
        ]
        return f"{name}-clone"

    def edit_configs(self, old_text: str, new_text: str) -> None:
        """Replaces `old_text` in every executor's configuration."""
        for path in (Path(executor["config"]) for executor in self.executors.values()):
            text, temporary_path = path.read_text(), path.with_suffix(".edited")
            assert text.count(old_text) == 1, f"{path} has {old_text!r} {text.count(old_text)} times"
            temporary_path.write_text(text.replace(old_text, new_text))
            temporary_path.replace(path)

    def add_token(self, name: str, scopes: str, max_requests_per_s: int) -> str:
        """Returns the secret, which is in force after `apply`."""
        self.run_command("token", "add", name, f"--scopes={scopes}", f"--max-requests-per-s={max_requests_per_s}")
        self._tokens[name] = token = (self.directory / "clients" / name / "token").read_text().strip()
        return token

    def add_capped_tokens(self, caps: Sequence[SpendingCap]) -> None:
        """Creates a token for each of `caps`, which share one period."""
        tables = f"\n[limits]\nperiod_s = {caps[0].period_s}\n"
        for cap in caps:
            self.add_token(cap.token_name, "submit", 1000)
            tables += f"token.{cap.token_name}.max_transfer_lamports_per_period = {cap.lamports}\n"
        path = self.directory / "cluster.toml"
        path.write_text(path.read_text().replace("\n[limits]\n", tables))
        self.run_command("apply")

    def heal_faults(self, targets: Sequence[str] = ()) -> None:
        self.run_command("heal", *targets)

    def call_executor(
        self, name: str, method: str, path: str, body: Any = None, timeout_s: float = 20, token_name: str | None = None
    ) -> tuple[int | None, Any]:
        url = self.clone_urls.get(name) or self.executors[name]["http_url"]
        return call_http(url, method, path, body, self._tokens[token_name], timeout_s)

    def read_alarm_counts(self) -> dict[str, int]:
        replies = {name: self.call_executor(name, "GET", "/v1/status") for name in self.names}
        return {name: status["alarm_count"] for name, (status_code, status) in replies.items() if status_code == 200}

    def wait_until_ready(self, names: Sequence[str]) -> None:
        """Waits for the recovery of `names`. `/readyz` would also wait for the end of a fault of the ledger."""

        def is_ready(name: str) -> bool:
            status_code, status = self.call_executor(name, "GET", "/v1/status")
            return status_code == 200 and bool(status["is_ready"])

        wait_until(f"recovery of {names}", lambda: all(map(is_ready, names)))

    def wait_until_healthy(self, names: Sequence[str]) -> None:
        """Waits until each of `names` is ready, holds a recent slot, and sees the others as active."""

        def is_healthy(name: str) -> bool:
            status_code, status = self.call_executor(name, "GET", "/v1/status")
            if status_code != 200 or not status["is_ready"]:
                return False
            peers = [peer for peer in status["peers"] if peer["name"] in names]
            # A peer counts as divergent for 15 s after its last mismatch, and must vote again before that.
            is_voting = all(peer["health"] in ("active", "slow", "divergent") for peer in peers)
            return is_voting and all(peer["slot_lag"] is not None and peer["slot_lag"] <= 1 for peer in peers)

        wait_until(f"health of {names}", lambda: all(map(is_healthy, names)))


@contextlib.contextmanager
def run_cluster(directory: Path, *arguments: str) -> Iterator[DevCluster]:
    command = [BINARY, "dev", "--data-dir", str(directory), "--account-count", "100", *arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while process.poll() is None and not (directory / "cluster.json").exists():
                time.sleep(0.02)
            assert process.poll() is None, f"{command} exited with {process.returncode}"
            yield DevCluster(directory, is_solana="--ledger=solana" in arguments)
        finally:
            process.terminate()
