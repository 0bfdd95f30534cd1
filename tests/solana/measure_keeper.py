"""Runs the example keeper over 10,000 changing token accounts, beside a bot that signs by itself.

    cargo build --workspace
    scripts/run-isolated .venv/bin/python tests/solana/measure_keeper.py VALIDATOR_BINARY GEYSER_PLUGIN

The second phase has one executor killed and the stream of another cut. One observer times both bots, from the
confirmation of a deposit to that of its sweep.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import statistics
import struct
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from run_conditions import read_cpu_s
from solana_helpers import SOL, Cluster, run_dev_cluster, send_request, wait_until
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.token import ID as TOKEN_PROGRAM
from token_book import KEEPER_PATH, MIN_AMOUNT, RESERVE, Book, Keepers, apply_watch_rule, send_transactions

sys.path.append(str(KEEPER_PATH.parent))
from keeper import Position, follow_positions

TRANSFER_CHECKED = 12
DIRECT_ACCOUNT_COUNT = 1000


def follow_book(book: Book, websocket_url: str) -> AsyncIterator[Position]:
    return follow_positions(book.node.url, websocket_url, str(book.mint), str(book.delegate))


async def run_direct_bot(book: Book, websocket_url: str, delegate: Keypair) -> None:
    """It has the keeper's trigger, and sends each sweep once through the node."""
    fired_allowances: dict[str, int] = {}
    async for position in follow_book(book, websocket_url):
        amount = position.balance - RESERVE
        if amount >= MIN_AMOUNT and fired_allowances.get(position.address) != position.allowance:
            fired_allowances[position.address] = position.allowance
            keys = [(Pubkey.from_string(position.address), True), (book.mint, False), (book.vault, True)]
            accounts = [AccountMeta(key, False, is_writable) for key, is_writable in keys]
            accounts.append(AccountMeta(book.delegate, True, False))
            transfer = Instruction(TOKEN_PROGRAM, struct.pack("<BQB", TRANSFER_CHECKED, amount, 0), accounts)
            asyncio.get_running_loop().run_in_executor(None, send_transactions, book.node, delegate, [[transfer]])


async def observe_sweeps(book: Book, websocket_url: str, path: Path) -> None:
    """Writes for each sweep the time of its deposit, and the milliseconds and the slots since then."""
    triggers: dict[str, tuple[float, Position]] = {}
    with path.open("w", buffering=1) as file:
        async for position in follow_book(book, websocket_url):
            now, (triggered_at, trigger) = time.monotonic(), triggers.get(position.address, (0, position))
            if trigger.allowance != position.allowance:
                print(triggered_at, 1000 * (now - triggered_at), position.slot - trigger.slot, file=file)
                del triggers[position.address]
            if position.balance - RESERVE >= MIN_AMOUNT:
                triggers.setdefault(position.address, (now, position))


def summarize_sweeps(path: Path, started_at: float, ended_at: float) -> dict[str, float]:
    rows = [[float(field) for field in line.split()] for line in path.read_text().splitlines()]
    _, delays_ms, slot_counts = zip(*(row for row in rows if started_at <= row[0] < ended_at), strict=True)
    percentiles = statistics.quantiles(delays_ms, n=100)
    times_ms = {"mean_ms": statistics.mean(delays_ms), "p50_ms": percentiles[49], "p99_ms": percentiles[98]}
    summary = {"count": len(delays_ms), **times_ms, "max_ms": max(delays_ms)}
    return {**{key: round(value) for key, value in summary.items()}, "slots": round(statistics.mean(slot_counts), 2)}


def read_peak_memory_mib(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def measure_phase(cluster: Cluster, indexes: list[int], duration_s: float) -> dict[str, object]:
    pids = [cluster.executors[index]["pid"] for index in indexes]

    def read_totals() -> list[tuple[float, int, int]]:
        counts = [send_request(cluster.get_node_url(index))[1] for index in indexes]
        pairs = zip(pids, counts, strict=True)
        return [(read_cpu_s(pid), each.get("getBlock", 0), sum(each.values())) for pid, each in pairs]

    first_totals = read_totals()
    time.sleep(duration_s)
    pairs = list(zip(first_totals, read_totals(), strict=True))
    return {
        "cpu_percent": [round(100 * (last[0] - first[0]) / duration_s) for first, last in pairs],
        "get_block_count": [last[1] - first[1] for first, last in pairs],
        "requests_per_s": [round((last[2] - first[2]) / duration_s) for first, last in pairs],
        "peak_memory_mib": list(map(read_peak_memory_mib, pids)),
        "load_average": round(os.getloadavg()[0]),
    }


def run_phases(cluster: Cluster, directory: Path, arguments: argparse.Namespace) -> None:
    node, names, websocket_url = cluster.node, cluster.list_names(), cluster.get_websocket_url()
    funder, delegate = node.create_funded_keypair(5000 * SOL), node.create_funded_keypair(10 * SOL)
    books = {"quorate": Book(node, funder, cluster.fee_payer, arguments.account_count)}
    books["direct"] = Book(node, funder, delegate.pubkey(), DIRECT_ACCOUNT_COUNT)
    apply_watch_rule(cluster, books["quorate"])
    log_paths = [Path(executor["log"]) for executor in cluster.executors]
    wait_until("all have the accounts", lambda: all("read the accounts" in path.read_text() for path in log_paths))
    tasks = [lambda: run_direct_bot(books["direct"], websocket_url, delegate)]
    tasks += [lambda name=name: observe_sweeps(books[name], websocket_url, directory / name) for name in books]
    for task in tasks:
        multiprocessing.Process(target=lambda task=task: asyncio.run(task()), daemon=True).start()
    config, phases = cluster.load_description()["regional_client_configs"][arguments.region], []
    with Keepers(books["quorate"], config, websocket_url, arguments.keeper_count) as keepers:
        with (
            books["quorate"].run_deposits(arguments.sweeps_per_s, arguments.changes_per_s),
            books["direct"].run_deposits(arguments.sweeps_per_s, 0),
        ):
            keepers.wait_for_sweeps(100)
            for name, indexes in [("healthy", [0, 1, 2, 3, 4]), ("faults", [1, 2, 3, 4])]:
                started_at = time.monotonic()
                if name == "faults":
                    cluster.run_command("fault", "kill", names[0])
                    cluster.run_command("fault", "node_cut_stream", names[2])
                usage = measure_phase(cluster, indexes, arguments.duration_s)
                phases.append((name, usage, started_at, time.monotonic()))
        print("results by id:", dict(keepers.check_sweeps()))
    for process in multiprocessing.active_children():
        process.kill()
    for name, usage, *interval in phases:
        print(name, json.dumps(usage))
        for bot in books:
            print(f"  {bot:<8}", json.dumps(summarize_sweeps(directory / bot, *interval)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("validator_binary")
    parser.add_argument("geyser_plugin")
    parser.add_argument("--topology", default="global", help="one with five executors")
    parser.add_argument("--region", default="us-east", help="where the keepers run")
    parser.add_argument("--account-count", type=int, default=10_000)
    parser.add_argument("--keeper-count", type=int, default=1)
    parser.add_argument("--changes-per-s", type=float, default=500, help="deposits that need no sweep")
    parser.add_argument("--sweeps-per-s", type=float, default=20)
    parser.add_argument("--duration-s", type=float, default=60, help="of each phase")
    arguments = parser.parse_args()
    os.environ.setdefault("QUORATE_BINARY", "target/debug/custom-strategy")
    options = ["--ledger-argument=--alpenglow", f"--geyser-plugin={arguments.geyser_plugin}"]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(
            Path(directory), arguments.validator_binary, f"--topology={arguments.topology}", *options
        ) as cluster,
    ):
        run_phases(cluster, Path(directory), arguments)


if __name__ == "__main__":
    main()
