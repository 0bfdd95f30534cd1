"""Runs a bot with new lookup tables and token transfers while the executors' nodes misbehave, and checks every answer.

    QUORATE_BINARY=target/release/quorate scripts/run-isolated .venv/bin/python tests/solana/run_conditions.py VALIDATOR

It prints one JSON line per condition. `run_forks.py` has the condition with five validators.
"""

import argparse
import dataclasses
import json
import os
import statistics
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from solana_helpers import SOL, Cluster, build_action, build_transfer, run_dev_cluster, send_request
from swap_load import Market, SwapLoad

SAMPLE_INTERVAL_S = 0.5


@dataclasses.dataclass
class Usage:
    """Each list has one value per executor."""

    cpu_percent: list[float]
    requests_per_s: list[float]
    max_lag_blocks: list[int]
    problems: list[str]
    load_average: float


@dataclasses.dataclass
class Result:
    outcomes: Counter[str]
    errors_503: Counter[str]
    answer_p50_s: float
    answer_max_s: float
    usage: Usage


def read_cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_usage(cluster: Cluster, duration_s: float) -> Usage:
    """The lag is that of each executor's scanned blocks behind the validator's finalized one."""
    indexes, pids = range(len(cluster.executors)), [each["pid"] for each in cluster.load_description()["executors"]]

    def read_totals() -> list[tuple[float, int]]:
        call_counts = [send_request(cluster.get_node_url(index))[1] for index in indexes]
        return [(read_cpu_s(pid), sum(counts.values())) for pid, counts in zip(pids, call_counts, strict=True)]

    started, first_totals = time.monotonic(), read_totals()
    max_lags, problems = [0 for _ in indexes], set[str]()
    while time.monotonic() < started + duration_s:
        time.sleep(SAMPLE_INTERVAL_S)
        height = cluster.node.get_height("finalized")
        for index, status in enumerate(map(cluster.get_status, indexes)):
            max_lags[index] = max(max_lags[index], height - status["followed_slot"])
            problems.update(problem["code"] for problem in status["problems"])
    pairs, elapsed_s = list(zip(first_totals, read_totals(), strict=True)), time.monotonic() - started
    cpu_percent = [round(100 * (last[0] - first[0]) / elapsed_s, 1) for first, last in pairs]
    requests_per_s = [round((last[1] - first[1]) / elapsed_s, 1) for first, last in pairs]
    return Usage(cpu_percent, requests_per_s, max_lags, sorted(problems), round(os.getloadavg()[0], 1))


def apply_mainnet_faults(cluster: Cluster) -> None:
    names = cluster.list_names()
    cluster.run_command("fault", "node_pad", *names, "--megabytes=4")
    cluster.run_command("fault", "node_delay", *names, "--delay-ms=1000", "--method=getBlock")
    cluster.run_command("fault", "node_errors", *names, "--loss-percent=5")


def apply_gap(cluster: Cluster, node_count: int = 1) -> None:
    """The first nodes are down for 2 s, and return without the blocks of that time."""
    names = cluster.list_names()[:node_count]
    cluster.run_command("fault", "node_errors", *names, "--loss-percent=100")
    time.sleep(2)
    cluster.run_command("fault", "node_truncate", *names)
    cluster.run_command("fault", "node_errors", *names, "--loss-percent=0")


def create_node_fault(kind: str, *options: str) -> Callable[[Cluster], None]:
    return lambda cluster: cluster.run_command("fault", kind, cluster.list_names()[0], *options)


def create_shared_fault(kind: str, *options: str) -> Callable[[Cluster], None]:
    return lambda cluster: cluster.run_command("fault", kind, *cluster.list_names(), *options)


CONDITIONS: dict[str, Callable[[Cluster], None]] = {
    "healthy": lambda _: None,
    "mainnet": apply_mainnet_faults,
    "distant": create_shared_fault("node_delay", "--delay-ms=200"),
    "errors": create_shared_fault("node_errors", "--loss-percent=20"),
    "hang": create_node_fault("node_delay", "--delay-ms=60000"),
    "trail": create_node_fault("node_trail", "--delay-ms=5000"),
    "omit": create_node_fault("node_omit"),
    "gap": apply_gap,
    "throttle": create_node_fault("node_throttle", "--requests-per-s=10"),
}


def run_condition(market: Market, name: str, duration_s: float, rate_per_s: float) -> Result:
    cluster = market.cluster
    cluster.wait_until_healthy()
    try:
        with SwapLoad(market, rate_per_s) as load:
            CONDITIONS[name](cluster)
            usage = measure_usage(cluster, duration_s)
    finally:
        cluster.run_command("heal")
    times_s = statistics.median(load.answer_times_s), max(load.answer_times_s)
    return Result(load.check_answers(), load.error_counts, round(times_s[0], 2), round(times_s[1], 2), usage)


def measure_table_latency(market: Market, sample_count: int) -> dict[str, list[float]]:
    """Returns the median and the maximum time to a signature in ms, without a table and for each use of a new one."""
    samples: dict[str, list[float]] = {"no_table_ms": [], "first_use_ms": [], "second_use_ms": []}
    transfer = build_action([build_transfer(market.cluster.fee_payer, market.funder.pubkey(), 1)])
    for _ in range(sample_count):
        swap = market.build_swap(market.create_table())
        for action, times_ms in zip([transfer, swap, swap], samples.values(), strict=True):
            time.sleep(0.5)
            request, started = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}, time.monotonic()
            status, answer = market.cluster.call_api(0, "/v1/intents?wait_for=signature", request)
            times_ms.append(1000 * (time.monotonic() - started))
            assert status == 202 and answer["provisional"], answer
    return {key: [round(statistics.median(values), 1), round(max(values), 1)] for key, values in samples.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("validator_binary")
    parser.add_argument("--conditions", nargs="*", choices=CONDITIONS, default=list(CONDITIONS))
    parser.add_argument("--mainnet-duration-s", type=float, default=600)
    parser.add_argument("--duration-s", type=float, default=30, help="of each other condition")
    parser.add_argument("--rate-per-s", type=float, default=10)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_dev_cluster(Path(directory), arguments.validator_binary, "--ledger-argument=--alpenglow") as cluster,
    ):
        market = Market(cluster, cluster.node.create_funded_keypair(100 * SOL))
        print("idle", json.dumps(vars(measure_usage(cluster, arguments.duration_s))), flush=True)
        for delay_ms in (0, 20):
            cluster.run_command("fault", "node_delay", *cluster.list_names(), f"--delay-ms={delay_ms}")
            print("tables", json.dumps({"node_delay_ms": delay_ms, **measure_table_latency(market, 20)}), flush=True)
        cluster.run_command("heal")
        for name in arguments.conditions:
            duration_s = arguments.mainnet_duration_s if name == "mainnet" else arguments.duration_s
            result = run_condition(market, name, duration_s, arguments.rate_per_s)
            print(name, json.dumps(result, default=vars), flush=True)


if __name__ == "__main__":
    main()
