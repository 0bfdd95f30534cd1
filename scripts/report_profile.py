#!/usr/bin/env python3
"""Run `quorate bench` under `perf`, and print the executors' CPU time by thread and by function.

The figures are microseconds per offered intent: the sum of all executors, and then each executor's share.
"""

import argparse
import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from report_time_breakdown import find_executors, read_history_header, run_benchmark

SAMPLE_INTERVAL_NS = 499_000
SAMPLE_PATTERN = re.compile(r"\s*(?P<thread>\S+?)(?:-\d+)?\s+(?P<pid>\d+)\s+(?P<address>[0-9a-f]+) (?P<symbol>.*)")
KERNEL_ADDRESS_PREFIX = "ffff"


def record_samples(bench_pid: int, directory: Path, arguments: argparse.Namespace) -> list[int]:
    """Write the samples to `arguments.perf_data`, and return the executors' process ids."""
    header, _ = read_history_header(directory / "load.history")
    pids = [executor["pid"] for executor in find_executors(bench_pid).values()]
    time.sleep(max(header["origin_us"] / 1e6 + arguments.start_s - time.time(), 0))
    command = ["perf", "record", "-q", "-B", "-N", "-e", "cpu-clock", "-c", str(SAMPLE_INTERVAL_NS)]
    command += ["-a", "-o", str(arguments.perf_data)]
    subprocess.run([*command, "--", "sleep", str(arguments.end_s - arguments.start_s)], check=True)
    return pids


def shorten_symbol(symbol: str) -> str:
    """Keep the last three segments of a Rust path, without its type arguments."""
    symbol = re.sub(r"::h[0-9a-f]{16}| ?\(?\.llvm.*|\b[a-z_0-9]+::(?=[a-z_0-9]+::|[A-Z])", "", symbol)
    return "::".join(symbol.split("::")[-3:])[-70:]


def format_profile(pids: list[int], arguments: argparse.Namespace) -> list[str]:
    command = ["perf", "script", "-i", str(arguments.perf_data), "-F", "comm,pid,ip,sym", "--no-inline"]
    command += ["--pid", ",".join(map(str, pids))]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()
    sample_us = SAMPLE_INTERVAL_NS / 1000 / (arguments.rate * (arguments.end_s - arguments.start_s))
    thread_counts: dict[str, Counter[int]] = defaultdict(Counter)
    function_counts: dict[str, Counter[int]] = defaultdict(Counter)
    for match in filter(None, map(SAMPLE_PATTERN.match, lines)):
        thread = match["thread"] + (" in the kernel" if match["address"].startswith(KERNEL_ADDRESS_PREFIX) else "")
        for counts in (thread_counts["all"], thread_counts[thread]):
            counts[int(match["pid"])] += 1
        function_counts[f"{thread}: {shorten_symbol(match['symbol'])}"][int(match["pid"])] += 1

    def format_rows(rows: dict[str, Counter[int]], row_count: int) -> list[str]:
        return [
            f"{counts.total() * sample_us:6.2f} {' '.join(f'{counts[pid] * sample_us:5.2f}' for pid in pids)} {name}"
            for name, counts in sorted(rows.items(), key=lambda row: -row[1].total())[:row_count]
            if counts.total() * sample_us >= 0.05
        ]

    return format_rows(function_counts, arguments.function_count) + format_rows(thread_counts, len(thread_counts))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-s", type=float, required=True, help="the workload's second at which sampling starts")
    parser.add_argument("--end-s", type=float, required=True)
    parser.add_argument("--rate", type=float, required=True, help="the intents per second between the two")
    parser.add_argument("--function-count", type=int, default=40)
    parser.add_argument("--perf-data", type=Path, help="where to keep the samples")
    parser.add_argument("binary")
    parser.add_argument("bench_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with run_benchmark(arguments.binary, arguments.bench_arguments) as (bench, directory):
        # The benchmark deletes its run's directory when it ends.
        arguments.perf_data = arguments.perf_data or directory.with_name("perf.data")
        pids = record_samples(bench.pid, directory, arguments)
        bench.wait()
        print(*format_profile(pids, arguments), sep="\n")
    return bench.returncode


if __name__ == "__main__":
    raise SystemExit(main())
