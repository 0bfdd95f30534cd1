#!/usr/bin/env python3
"""Run `quorate bench`, and print where the time of an intent and of the executors' threads goes.

It samples between two seconds of the workload. The phases come from the executors' explanations of recently answered
triggers, so they leave out misses. The threads' times come from the kernel's scheduler statistics.
"""

import argparse
import json
import os
import random
import re
import struct
import subprocess
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from report_thread_usage import list_descendants

HISTORY_RECORD_BYTES = 64
RECENT_RECORD_COUNT = 4000
# Each explanation scans an executor's event log, so no more are requested than this per run.
PHASE_SAMPLE_COUNT = 400
# An executor serves four reads at once, and the benchmark needs one.
PHASE_SAMPLER_COUNT = 3
THREAD_SAMPLE_INTERVAL_S = 0.05
# An event log holds about this much of a cascade, so a later explanation is empty.
EXPLANATION_TIMEOUT_S = 0.4
TRIGGER_PURPOSE = 1
SUBMITTED_STATUS = 1
THREAD_STATES = ("user", "kernel", "queue", "disk")

# Milliseconds from the trigger, by region and phase.
PhaseTimes = dict[tuple[int, str], list[float]]
# Seconds, by thread group and state.
ThreadTimes = dict[tuple[str, str], float]


def read_history_header(path: Path) -> tuple[Any, int]:
    """Wait for the history at `path`, and return its header and the offset of its first record."""
    while not path.exists() or path.stat().st_size < 16 + HISTORY_RECORD_BYTES:
        time.sleep(0.05)
    with path.open("rb") as file:
        (length,) = struct.unpack("<12xI", file.read(16))
        return json.loads(file.read(length)), 16 + length


def choose_recent_trigger(path: Path, records_offset: int) -> bytes | None:
    """Return the record of a landed trigger among the newest. In an overload, most records are rejections."""
    record_count = (path.stat().st_size - records_offset) // HISTORY_RECORD_BYTES
    first_index = max(record_count - RECENT_RECORD_COUNT, 0)
    with path.open("rb") as file:
        file.seek(records_offset + first_index * HISTORY_RECORD_BYTES)
        records = file.read((record_count - first_index) * HISTORY_RECORD_BYTES)
    offsets = range(0, len(records), HISTORY_RECORD_BYTES)
    landed = [start for start in offsets if (records[start], records[start + 4]) == (TRIGGER_PURPOSE, SUBMITTED_STATUS)]
    return records[random.choice(landed) :][:HISTORY_RECORD_BYTES] if landed else None


def fetch_timeline(url: str, token: str) -> list[Any]:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.urlopen(request, timeout=EXPLANATION_TIMEOUT_S) as response:
            return list(json.load(response)["timeline"])
    except OSError:
        return []


def count_batch_members(timelines: dict[str, list[Any]]) -> int:
    """Return the size of the smallest batch in which an executor has counted a vote on the intent."""
    details = (event["detail"] for events in timelines.values() for event in events if event["event"] == "voted")
    return min(int(match[1]) if (match := re.search(r"batch of (\d+)", detail)) else 1 for detail in details)


def add_phase_times(phase_times: PhaseTimes, record: bytes, timelines: dict[str, list[Any]]) -> None:
    scheduled_us, call_us, answer_us = struct.unpack_from("<QII", record, 30)

    def list_times_ms(event: str, is_own: bool = False) -> list[float]:
        """Return the time of each executor's first `event`, in ascending order."""
        first_times_us = (
            next((e["time_us"] for e in events if e["event"] == event and (not is_own or name in e["detail"])), None)
            for name, events in timelines.items()
        )
        return sorted((int(time_us) - scheduled_us) / 1000 for time_us in first_times_us if time_us)

    received, voted, sent = list_times_ms("request_received"), list_times_ms("voted", True), list_times_ms("sent")
    median_index = len(timelines) // 2
    if len(voted) <= median_index or len(received) <= median_index or not sent:
        return
    phases = {
        "call": call_us / 1000,
        "request, first": received[0],
        "request, half": received[median_index],
        "request, last": received[-1],
        "vote, first": voted[0],
        "vote, half": voted[median_index],
        "vote, last": voted[-1],
        "sent": sent[0],
        "answer": answer_us / 1000,
        "batch size, no time": count_batch_members(timelines),
    }
    for phase, time_ms in phases.items():
        phase_times[record[1], phase].append(time_ms)


def list_threads(pid: int) -> list[tuple[str, float, list[str]]]:
    """Return the group, the seconds in the run queue and the status fields from the state on, for each thread."""
    threads = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(") ")
            queue_s = int((task / "schedstat").read_text().split()[1]) / 1e9
        except OSError:
            continue
        threads.append((re.sub(r"-?\d+$", "", name), queue_s, fields.split()))
    return threads


def read_thread_times(pid: int) -> ThreadTimes:
    times_s: ThreadTimes = defaultdict(float)
    for group, queue_s, fields in list_threads(pid):
        times_s[group, "user"] += int(fields[11]) / os.sysconf("SC_CLK_TCK")
        times_s[group, "kernel"] += int(fields[12]) / os.sysconf("SC_CLK_TCK")
        times_s[group, "queue"] += queue_s
    return times_s


def find_executors(bench_pid: int) -> dict[str, Any]:
    """Return the process id and the URL of each executor, by its name."""
    executors = {}
    for pid in list_descendants(bench_pid):
        if match := re.search(r"\0--config[\0=]([^\0]+)", Path(f"/proc/{pid}/cmdline").read_text()):
            config = tomllib.loads(Path(match[1]).read_text())
            executors[config["name"]] = {"pid": pid, "http_url": f"http://{config['listen']['api']}"}
    return executors


def sample_run(bench_pid: int, directory: Path, start_s: float, end_s: float) -> list[str]:
    history_path = directory / "load.history"
    header, records_offset = read_history_header(history_path)
    executors, token = find_executors(bench_pid), next(directory.glob("**/clients/testbed/token")).read_text().strip()
    time.sleep(max(header["origin_us"] / 1e6 + start_s - time.time(), 0))
    before = {name: read_thread_times(executor["pid"]) for name, executor in executors.items()}
    phase_times: PhaseTimes = defaultdict(list)
    blocked_counts: Counter[tuple[str, str]] = Counter()
    sample_count, started_s, ends_s = 0, time.time(), header["origin_us"] / 1e6 + end_s

    def sample_phases(index: int) -> None:
        time.sleep(max(started_s + (ends_s - started_s) * index / PHASE_SAMPLE_COUNT - time.time(), 0))
        if time.time() < ends_s and (record := choose_recent_trigger(history_path, records_offset)):
            intent_id = f"load/{header['run_id']:x}/{int.from_bytes(record[6:14], 'little'):016x}"
            urls = [f"{executor['http_url']}/v1/explanations/{intent_id}" for executor in executors.values()]
            timelines = requests.map(lambda url: fetch_timeline(url, token), urls)
            add_phase_times(phase_times, record, dict(zip(executors, timelines, strict=True)))

    with (
        ThreadPoolExecutor(PHASE_SAMPLER_COUNT * len(executors)) as requests,
        ThreadPoolExecutor(PHASE_SAMPLER_COUNT) as samplers,
    ):
        results = samplers.map(sample_phases, range(PHASE_SAMPLE_COUNT))
        while time.time() < ends_s:
            sample_count += 1
            for name, executor in executors.items():
                threads = list_threads(executor["pid"])
                blocked_counts.update((name, group) for group, _, fields in threads if fields[0] == "D")
            time.sleep(THREAD_SAMPLE_INTERVAL_S)
        list(results)
    lines, duration_s = format_phases(phase_times), time.time() - started_s
    lines.append(f"% of a CPU: {'/'.join(THREAD_STATES)}")
    for name, executor in executors.items():
        shares = {key: (s - before[name][key]) / duration_s for key, s in read_thread_times(executor["pid"]).items()}
        thread_counts = Counter(group for group, _, _ in list_threads(executor["pid"]))
        shares |= {(group, "disk"): blocked_counts[name, group] / sample_count for group in thread_counts}
        lines.append(f"{name}: {format_shares(shares, thread_counts)}")
    return lines


def format_phases(phase_times: PhaseTimes) -> list[str]:
    def format_percentiles(times_ms: list[float]) -> str:
        return "/".join(f"{sorted(times_ms)[len(times_ms) * percent // 100]:.1f}" for percent in (50, 90, 99))

    regions = sorted({region for region, _ in phase_times})
    counts = [len(phase_times[region, "call"]) for region in regions]
    return [f"ms from the trigger, p50/p90/p99, in regions {regions} with {counts} samples"] + [
        f"{phase}: {' '.join(format_percentiles(phase_times[region, phase]) for region in regions)}"
        for phase in dict.fromkeys(phase for _, phase in phase_times)
    ]


def format_shares(shares: ThreadTimes, thread_counts: Counter[str]) -> str:
    """List the two busiest thread groups and the log's writer, and sum the others."""

    def format_groups(groups: list[str]) -> str:
        sums = (sum(shares.get((group, state), 0) for group in groups) for state in THREAD_STATES)
        return "/".join(f"{100 * share:.0f}" for share in sums)

    ranking = sorted(thread_counts, key=lambda group: -shares.get((group, "user"), 0))
    listed = list(dict.fromkeys([*ranking[:2], "log-writer"]))
    parts = [f"{group}x{thread_counts[group]} {format_groups([group])}" for group in listed]
    return f"{', '.join(parts)}, other {format_groups([group for group in ranking if group not in listed])}"


@contextmanager
def run_benchmark(binary: str, bench_arguments: list[str]) -> Iterator[tuple[subprocess.Popen[bytes], Path]]:
    """Yield `quorate bench` and its run's directory once the load has a history. Exit if the process ends first."""
    with (
        tempfile.TemporaryDirectory(dir=os.environ.get("QUORATE_WORK_DIR", "/var/tmp")) as work_directory,
        subprocess.Popen([binary, "bench", "--work-dir", work_directory, *bench_arguments]) as bench,
    ):
        while not (histories := list(Path(work_directory).glob("*/load.history"))):
            if bench.poll() is not None:
                raise SystemExit(bench.returncode)
            time.sleep(0.05)
        yield bench, histories[0].parent


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-s", type=float, required=True, help="the workload's second at which sampling starts")
    parser.add_argument("--end-s", type=float, required=True)
    parser.add_argument("binary")
    parser.add_argument("bench_arguments", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with run_benchmark(arguments.binary, arguments.bench_arguments) as (bench, directory):
        lines = sample_run(bench.pid, directory, arguments.start_s, arguments.end_s)
    print(*lines, sep="\n")
    return bench.returncode


if __name__ == "__main__":
    raise SystemExit(main())
