"""Records the directory of a `quorate dev` cluster of a released binary, for crates/quorate/tests/migration.

    python tests/upgrade/record_fixture.py BINARY tests/upgrade/VERSION.tar.gz

The cluster has a cap, answers some intents, and is then killed under load. The archive holds the directory `cluster`,
with keys that protect nothing, and `expected.json`. The archives before 0.4.0 have three executors and no cap.
"""

import hashlib
import itertools
import json
import os
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from solders.pubkey import Pubkey

TOPOLOGY = """
name = 'pair'
local_rtt_ms = 0.5
regions = { east = { executor_count = 3, ledger_rtt_ms = 2 }, west = { executor_count = 2, ledger_rtt_ms = 2 } }
link = [{ regions = ['east', 'west'], rtt_ms = 10 }]
"""
RECIPIENT = "4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi"
SLOT_S = 0.4
# The period lasts until 2128.
CAP = "period_s = 5_000_000_000\nmax_transfer_lamports_per_period = 1_000_000\n"
LOAD_THREAD_COUNT = 6


def post_json(url: str, body: object, token: str = "") -> Any:
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)) as response:
        return json.load(response)


def call_ledger(cluster: Any, method: str, *parameters: object) -> Any:
    body = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
    return post_json(cluster["ledger"]["rpc_url"], body)["result"]


def fire_transfer(cluster: Any, intent_id: str, wait_ms: int = 20_000, **fields: int) -> Any:
    accounts = [
        {"pubkey": cluster["fee_payer"], "is_signer": True, "is_writable": True},
        {"pubkey": RECIPIENT, "is_signer": False, "is_writable": True},
    ]
    transfer = {"program_id": "1" * 32, "accounts": accounts, "data": "AgAAAOgDAAAAAAAA"}
    intent = {"intent_id": intent_id, "action": {"kind": "instructions", "instructions": [transfer]}, **fields}
    url = f"{cluster['executors'][0]['http_url']}/v1/intents?wait_ms={wait_ms}"
    try:
        return {"request": intent, "answer": post_json(url, intent, cluster["api_token"])}
    except OSError:
        return {"request": intent, "answer": None}


def fire_until_killed(cluster: Any, prefix: str) -> list[Any]:
    def fire_next(index: int) -> Any:
        time.sleep(0.03)
        return fire_transfer(cluster, f"{prefix}/{index}", 50, triggered_at_ms=int(time.time() * 1000))

    return list(itertools.takewhile(lambda entry: entry["answer"], map(fire_next, itertools.count())))


def read_cursor(cluster: Any) -> str:
    url = f"{cluster['executors'][0]['http_url']}/v1/outcomes?limit=3"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster['api_token']}"})
    with urllib.request.urlopen(request) as response:
        return str(json.load(response)["next_cursor"])


def run_scenario(binary: str, directory: Path) -> dict[str, object]:
    while not (directory / "cluster.json").exists():
        time.sleep(0.1)
    cluster = json.loads((directory / "cluster.json").read_text())

    def run_command(name: str, *arguments: str) -> None:
        subprocess.run([binary, name, "--data-dir", directory, *arguments], check=True)

    for executor in cluster["executors"]:
        path = Path(executor["config"])
        path.write_text(path.read_text().replace("[limits]\n", f"[limits]\n{CAP}"))
    time.sleep(3)
    answered = [fire_transfer(cluster, f"landed/{index}", window_ms=2_000) for index in range(5)]
    answered.append(fire_transfer(cluster, f"@{call_ledger(cluster, 'getSlot')}:bound", window_ms=2_000))
    answered.append(fire_transfer(cluster, "late", triggered_at_ms=int(time.time() * 1000) - 10_000))
    time.sleep(3)
    cursor = read_cursor(cluster)
    pool = ThreadPoolExecutor(LOAD_THREAD_COUNT)
    loads = [pool.submit(fire_until_killed, cluster, f"load/{index}") for index in range(LOAD_THREAD_COUNT)]
    time.sleep(2)
    # The store syncs once a second, so these outcomes may be in the log alone.
    answered += [fire_transfer(cluster, f"logged/{index}", window_ms=2_000) for index in range(3)]
    run_command("fault", "ledger_loss", "--submission-loss-percent", "100")
    in_flight = [fire_transfer(cluster, f"lost/{index}", 0, window_ms=100) for index in range(3)]
    time.sleep(0.15)
    run_command("heal")
    run_command("fault", "ledger_loss", "--receipt-loss-percent", "100")
    slot = call_ledger(cluster, "getSlot")
    while call_ledger(cluster, "getSlot") == slot:
        time.sleep(0.005)
    in_flight += [fire_transfer(cluster, f"unconfirmed/{index}", 0, window_ms=2_000) for index in range(3)]
    time.sleep(SLOT_S / 3)
    for executor in cluster["executors"]:
        os.kill(executor["pid"], signal.SIGKILL)
    time.sleep(2 * SLOT_S)
    for entry in (entry for load in loads for entry in load.result()):
        (in_flight if entry["answer"]["status"] == "pending" else answered).append(entry)
    for entry in in_flight:
        key = hashlib.sha256(entry.pop("answer")["intent_id"].encode()).digest()[:16]
        landings = call_ledger(cluster, "getSignaturesForAddress", str(Pubkey(key + b"quorate.intent.1")))
        entry["signature"] = landings[0]["signature"] if landings else None
    landings = call_ledger(cluster, "getSignaturesForAddress", cluster["fee_payer"])
    os.kill(cluster["ledger"]["pid"], signal.SIGKILL)
    return {"cursor": cursor, "answered": answered, "in_flight": in_flight, "landing_count": len(landings)}


def filter_member(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    member.uname = member.gname = ""
    # `dev` writes the fault injection library at every start.
    return None if member.name.endswith(".so") else member


def main(binary: str, archive_path: str) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp", prefix="quorate-") as root_name:
        root = Path(root_name)
        (root / "pair.toml").write_text(TOPOLOGY)
        command = [binary, "dev", "--data-dir", "cluster", "--topology", "pair.toml", "--account-count", "100"]
        with subprocess.Popen(command, cwd=root) as supervisor:
            try:
                expected = run_scenario(binary, root / "cluster")
            finally:
                supervisor.kill()
        (root / "expected.json").write_text(json.dumps(expected, indent=1))
        with tarfile.open(archive_path, "w:gz") as archive:
            for name in ["cluster", "expected.json"]:
                archive.add(root / name, name, filter=filter_member)


if __name__ == "__main__":
    main(*sys.argv[1:])
