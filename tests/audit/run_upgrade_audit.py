"""Upgrades a loaded deployment of an earlier release by docs/operating/upgrading.md, and checks every answer.

The deployment comes from the earlier `quorate init`, and runs on loopback addresses. QUORATE_BINARY is the new binary.
"""

import argparse
import contextlib
import itertools
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from bots import LIQUIDATION, create_memo_action, to_intent_path
from dev_cluster import BINARY, wait_until
from history import Json, compute_intent_key
from http_client import call_http

CLUSTER_FILE = Path(__file__).resolve().parents[2] / "deploy/cluster.toml"
# The ports are fixed, so concurrent audits need different addresses.
NETWORK = f"127.{1 + os.getpid() // 256 % 127}.{os.getpid() % 256}"
LEDGER_HOST = f"{NETWORK}.9"
HOST_NUMBERS = {"us-east-1": 11, "us-east-2": 12, "eu-central-1": 21, "eu-central-2": 22, "ap-northeast-1": 31}
HOSTS = {name: f"{NETWORK}.{number}" for name, number in HOST_NUMBERS.items()}
THREAD_COUNT = 16
LOAD_DURATION_S = 8
MIGRATION_KILL_COUNT = 6


class Deployment:
    def __init__(self, directory: Path, binary: str) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        text = CLUSTER_FILE.read_text().replace("10.0.0.1", LEDGER_HOST)
        text = re.sub(r'"10\.(\d)\.0\.(\d)', rf'"{NETWORK}.\1\2', text)
        # The topology's delays must not exceed the network's.
        text = re.sub(r"rtt_ms = \d+", "rtt_ms = 0.1", text)
        (directory / "cluster.toml").write_text(f'data_root = "{directory}/cluster/data"\nlocal_rtt_ms = 0.1\n{text}')
        command = [binary, "init", "--cluster-file", "cluster.toml", "--cluster-dir", "cluster"]
        subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        self.token = (directory / "cluster/clients/liquidator/token").read_text().strip()

    def get_config_path(self, name: str) -> Path:
        return self.directory / "cluster/executors" / name / "executor.toml"

    def read_record_payer(self) -> str:
        return str(tomllib.loads(self.get_config_path(next(iter(HOSTS))).read_text())["record_payer"]["address"])

    def start_process(self, name: str, binary: str) -> None:
        if name == "ledger":
            arguments = ["ledger", "--data-dir=ledger", f"--submission-address={LEDGER_HOST}:8897"]
            arguments += [f"--feed-address={LEDGER_HOST}:8898", f"--rpc-address={LEDGER_HOST}:8899"]
        else:
            arguments = ["executor", f"--config={self.get_config_path(name)}"]
            usage = subprocess.run([binary, "executor", "--help"], capture_output=True, text=True).stdout
            arguments += ["--no-pinning"] if "--no-pinning" in usage else []
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen([binary, *arguments], cwd=self.directory, stdout=log, stderr=log)

    def stop_processes(self, names: list[str], is_crash: bool) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill() if is_crash else process.terminate()
        for process in processes:
            process.wait()

    def call_executor(self, name: str, path: str, body: Json | None = None) -> tuple[int | None, Any]:
        return call_http(f"http://{HOSTS[name]}:7400", "POST" if body else "GET", path, body, self.token)

    def call_ledger(self, method: str, *parameters: object) -> Any:
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        return call_http(f"http://{LEDGER_HOST}:8899", "POST", "/", request)[1]["result"]

    def wait_until_idle(self) -> None:
        def is_idle(name: str) -> bool:
            metrics = self.call_executor(name, "/metrics")[1]
            return self.call_executor(name, "/readyz")[0] == 200 and "\nquorate_open_intents 0\n" in metrics

        wait_until("every executor is ready and has no open intent", lambda: all(map(is_idle, HOSTS)))

    def read_stream(self, name: str, cursor: str) -> tuple[list[str], str]:
        """Returns the intent keys after `cursor`, and the next cursor."""
        keys: list[str] = []
        while True:
            status_code, page = self.call_executor(name, f"/v1/outcomes?cursor={cursor}&wait_ms=1500")
            assert status_code == 200, f"name={name}, cursor={cursor}, status_code={status_code}, page={page}"
            if not page["outcomes"]:
                return keys, cursor
            keys, cursor = keys + [item["intent_key"] for item in page["outcomes"]], page["next_cursor"]


@contextlib.contextmanager
def run_load(deployment: Deployment, prefix: str, answers: dict[str, Json | None]) -> Iterator[None]:
    """Adds each id to `answers`, with its final answer if it gets one."""
    is_stopped, numbers = threading.Event(), itertools.count()

    def fire_intents() -> None:
        while not is_stopped.wait(0.02):
            number = next(numbers)
            slot_prefix = f"@{deployment.call_ledger('getSlot')}:" if number % 4 == 0 else ""
            intent_id = f"{slot_prefix}{prefix}/{number}"
            triggered_at_ms = int(time.time() * 1000) - (1000 if number % 5 == 0 else 0)
            request = {"intent_id": intent_id, "action": LIQUIDATION, "triggered_at_ms": triggered_at_ms}
            status_code, answer = deployment.call_executor(random.choice(list(HOSTS)), "/v1/intents", request)
            answers[intent_id] = answer if status_code == 200 else None

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [pool.submit(fire_intents) for _ in range(THREAD_COUNT)]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


def check_answers(deployment: Deployment, answers: dict[str, Json | None]) -> None:
    """Fires each id again with another action at every executor, and keeps the first answer of those in doubt."""

    def check_answer(intent_id: str) -> None:
        for name in HOSTS:
            request = {"intent_id": intent_id, "action": create_memo_action("again")}
            status_code, answer = deployment.call_executor(name, "/v1/intents?wait_ms=15000", request)
            assert status_code == 200, f"name={name}, intent_id={intent_id}, answer={answer}"
            expected = answers[intent_id] = answers[intent_id] or answer
            is_equal = all(answer.get(key) == expected.get(key) for key in ("status", "signature", "slot"))
            assert is_equal, f"name={name}, answer={answer}, expected={expected}"
            assert deployment.call_executor(name, to_intent_path(intent_id))[1].get("status") == expected["status"]

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(check_answer, list(answers)))


def interrupt_migration(deployment: Deployment) -> None:
    """Kills random executors at random times, and at the end of each phase, until all have the new format."""

    def count_migrating() -> int:
        return sum((deployment.directory / "cluster/data" / name / "migration").exists() for name in HOSTS)

    def is_prepared(name: str) -> bool:
        return (deployment.directory / "cluster/data" / name / "migration/digest").exists()

    wait_until("the migration has begun", lambda: count_migrating() > 0)
    for kill_index in range(MIGRATION_KILL_COUNT):
        end_s = time.monotonic() + (random.uniform(0, 3) if kill_index < MIGRATION_KILL_COUNT / 2 else 60)
        watched_name = random.choice(list(HOSTS))
        was_prepared = is_prepared(watched_name)
        while time.monotonic() < end_s and count_migrating() and (was_prepared or not is_prepared(watched_name)):
            was_prepared = was_prepared and is_prepared(watched_name)
            time.sleep(0.001)
        time.sleep(random.uniform(0, 0.02))
        names = random.sample(list(HOSTS), random.randint(1, len(HOSTS)))
        deployment.stop_processes(names, is_crash=True)
        print(f"killed {names} while {count_migrating()} were migrating and {sum(map(is_prepared, HOSTS))} prepared")
        for name in names:
            deployment.start_process(name, BINARY)


def check_upgrade(deployment: Deployment, old_binary: str, is_crash: bool) -> None:
    answers: dict[str, Json | None] = {}
    first, second = random.sample(list(HOSTS), 2)
    for name in ["ledger", *HOSTS]:
        deployment.start_process(name, old_binary)
    deployment.wait_until_idle()
    first_slot = deployment.call_ledger("getSlot")
    with run_load(deployment, "first", answers):
        time.sleep(LOAD_DURATION_S / 2)
    _, cursor = deployment.read_stream(first, "earliest")
    with run_load(deployment, "second", answers):
        deployment.stop_processes([second], is_crash=True)
        deployment.start_process(second, old_binary)
        time.sleep(LOAD_DURATION_S / 2)
        if is_crash:
            deployment.stop_processes(list(HOSTS), is_crash=True)
    if not is_crash:
        deployment.wait_until_idle()
        deployment.stop_processes(list(HOSTS), is_crash=False)
    print(f"before the upgrade: {Counter(answer and answer['status'] for answer in answers.values())}")

    deployment.stop_processes(["ledger"], is_crash)
    deployment.start_process("ledger", BINARY)
    subprocess.run([BINARY, "migrate", "--cluster-dir", "cluster"], cwd=deployment.directory, check=True)
    for name in HOSTS:
        deployment.start_process(name, BINARY)
    if is_crash:
        interrupt_migration(deployment)
    deployment.wait_until_idle()
    with run_load(deployment, "third", answers):
        time.sleep(LOAD_DURATION_S / 4)
    check_answers(deployment, answers)

    # An empty disk gets the earlier release's outcomes from the peers.
    deployment.stop_processes([second], is_crash=True)
    shutil.rmtree(deployment.directory / "cluster/data" / second)
    deployment.start_process(second, BINARY)
    deployment.wait_until_idle()
    check_answers(deployment, answers)

    assert deployment.call_executor(first, f"/v1/outcomes?cursor={cursor}")[0] == 410
    streamed_keys = deployment.read_stream(first, "earliest")[0]
    assert len(streamed_keys) == len(set(streamed_keys)), "the stream has repeated an outcome"
    missing_keys = set(map(compute_intent_key, answers)) - set(streamed_keys)
    assert not missing_keys, f"the stream lacks missing_keys={missing_keys}"
    slots = range(first_slot, deployment.call_ledger("getSlot") + 1)
    blocks = [deployment.call_ledger("getBlock", slot, {"transactionDetails": "signatures"}) for slot in slots]
    records = deployment.call_ledger("getSignaturesForAddress", deployment.read_record_payer())
    signatures = {signature for block in blocks for signature in block["signatures"]}
    landed = sorted(signatures - {record["signature"] for record in records})
    submitted = sorted(answer["signature"] for answer in answers.values() if answer and "signature" in answer)
    assert landed == submitted, f"the ledger and the answers differ in {set(landed) ^ set(submitted)}"
    print(f"after the upgrade: {len(answers)} ids and {len(landed)} landings agree")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary")
    parser.add_argument("--crash", action="store_true", help="kill the executors under load, and during the migration")
    arguments = parser.parse_args()
    old_binary = str(Path(arguments.old_binary).resolve())
    directory = Path(tempfile.mkdtemp(prefix="quorate-upgrade-", dir="/var/tmp"))
    print(f"logs: {directory}")
    deployment = Deployment(directory, old_binary)
    try:
        check_upgrade(deployment, old_binary, arguments.crash)
    finally:
        deployment.stop_processes(list(deployment.processes), is_crash=True)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
