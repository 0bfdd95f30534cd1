#!/usr/bin/env python3
"""Measure what the outcomes cost: their threads and disk writes under load, an export, and the copy to an empty disk.

It runs a steady workload beside a preloaded history, and then starts that cluster again without load.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from report_thread_usage import list_descendants

WARMUP_S = 3
WORKLOAD = """
name = "history"
seed = 7
warmup_s = {warmup_s}
duration_s = {arguments.duration_s}
topology = "global"

[load]
regions = {{ us-east = 0.5, eu-central = 0.3, ap-northeast = 0.2 }}
preloaded_intent_count = {arguments.preloaded_count}
has_caps = {has_caps}

[[phase]]
rate = {arguments.rate}
"""
TIMEOUT_S = 300


def find_first_executor(root_pid: int) -> Path:
    processes = [Path(f"/proc/{pid}") for pid in list_descendants(root_pid)]
    return next(path for path in processes if (path / "cmdline").read_text().split("\0")[1] == "executor")


def read_counters(process: Path) -> Counter[str]:
    """Return the CPU time in ns of each thread name and of the ended threads, and the written bytes."""
    counters: Counter[str] = Counter()
    for task in (process / "task").iterdir():
        try:
            name = re.sub(r"-?\d+$", "", (task / "comm").read_text().strip())
            counters[name] += int((task / "schedstat").read_text().split()[0])
        except OSError:
            continue
    ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    counters["ended"] = sum(map(int, ticks)) * 10**7 - counters.total()
    counters["bytes"] = int(dict(line.split(": ") for line in (process / "io").read_text().splitlines())["write_bytes"])
    return counters


def measure_load(arguments: argparse.Namespace, directory: Path) -> None:
    workload, report = directory / "workload.toml", directory / "report.json"
    workload.write_text(
        WORKLOAD.format(arguments=arguments, warmup_s=WARMUP_S, has_caps=json.dumps(arguments.has_caps))
    )
    command = [arguments.binary, "bench", "--workload", workload, "--report", report, "--work-dir", directory, "--keep"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        if not any("firing" in line for line in bench.stderr):
            raise SystemExit("the benchmark has ended before its load")
        time.sleep(WARMUP_S + 1)
        process, duration_s = find_first_executor(bench.pid), arguments.duration_s - 2
        before = read_counters(process)
        time.sleep(duration_s)
        counters, intent_count = read_counters(process) - before, arguments.rate * duration_s
        peak_memory = re.findall(r"VmHWM:\s*(.*)", (process / "status").read_text())[0]
        progress = [line.strip() for line in bench.stderr if "submitted" in line]
    print(*progress[-1:], f"\nbytes per intent: {counters.pop('bytes') // intent_count}, peak memory: {peak_memory}")
    times_us = [(name, time_ns / 1000 / intent_count) for name, time_ns in counters.most_common()]
    print("us per intent:", ", ".join(f"{name} {time_us:.2f}" for name, time_us in times_us if time_us >= 0.01))


def measure_history(binary: str, cluster: Path) -> None:
    def run_command(*arguments: str) -> None:
        subprocess.run([binary, *arguments, "--data-dir", cluster], check=True, capture_output=True, timeout=TIMEOUT_S)

    def export_rows(*arguments: str) -> tuple[int, float]:
        """Return the number of rows, and the time from the first one on."""
        command = [binary, "outcomes", "--data-dir", str(cluster), *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
            assert export.stdout
            row_count, started_at = export.stdout.read(4096).count(b"\n"), time.monotonic()
            while chunk := export.stdout.read(1 << 20):
                row_count += chunk.count(b"\n")
        return row_count, time.monotonic() - started_at

    def wait_for_count(pattern: str, log: Path, count: int) -> float:
        started_at = time.monotonic()
        while len(re.findall(pattern, log.read_text())) < count:
            if time.monotonic() > started_at + TIMEOUT_S:
                raise SystemExit(f"{log} has no further line with {pattern!r} after timeout_s={TIMEOUT_S}")
            time.sleep(0.02)
        return time.monotonic() - started_at

    def list_outcome_counts() -> list[int]:
        status = subprocess.run([binary, "status", "--json", "--data-dir", cluster], capture_output=True, text=True)
        return [int(count) for count in re.findall(r'"outcome_count":\s*(\d+)', status.stdout)]

    log, pattern = next(cluster.rglob("us-east-2.log")), "recovery is complete"
    start_count = len(re.findall(pattern, log.read_text()))
    with subprocess.Popen(
        [binary, "dev", "--data-dir", cluster], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as dev:
        try:
            wait_for_count(pattern, log, start_count + 1)
            time.sleep(3)
            # The preloaded outcomes have no time, and fewer fields than real ones.
            for name in ["json", "csv"]:
                row_count, duration_s = export_rows("--format", name, "--since", "2020-01-01")
                print(f"{name} export: {duration_s * 1e6 / row_count:.2f} s per million of {row_count} rows")
            expected_counts = list_outcome_counts()
            run_command("fault", "wipe", "us-east-2")
            started_at = time.monotonic()
            with subprocess.Popen([binary, "heal", "--data-dir", cluster], stdout=subprocess.DEVNULL):
                wait_for_count(pattern, log, start_count + 2)
                active_s = time.monotonic() - started_at
                while sum(list_outcome_counts()) < sum(expected_counts) and time.monotonic() < started_at + TIMEOUT_S:
                    time.sleep(0.1)
                copy_s = time.monotonic() - started_at
                print(
                    f"empty disk: active after {active_s:.1f} s, {max(expected_counts)} outcomes after {copy_s:.1f} s"
                )
        finally:
            dev.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--duration-s", type=int, default=12)
    parser.add_argument("--preloaded-count", type=int, default=20_000_000)
    parser.add_argument("--has-caps", action="store_true")
    parser.add_argument("--work-dir", default="/var/tmp")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.work_dir) as directory:
        measure_load(arguments, Path(directory))
        measure_history(arguments.binary, next(Path(directory).glob("quorate-bench-*/cluster")))


if __name__ == "__main__":
    main()
