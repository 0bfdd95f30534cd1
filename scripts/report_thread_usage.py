#!/usr/bin/env python3
"""Print how the threads of one process tree use the CPUs: run time, time in the run queue, and wake-ups.

Usage: report_thread_usage.py ROOT_PID DURATION_S

Threads are grouped by subcommand and name. Of the executors, only the first is shown.
"""

import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

Usage = dict[str, list[int]]


def list_descendants(root_pid: int) -> list[int]:
    """Return `root_pid` and its descendants, parents first."""
    table = subprocess.check_output(["ps", "-e", "-o", "pid=,ppid=", "--sort=pid"], text=True)
    children = defaultdict(list)
    for pid, parent_pid in (map(int, line.split()) for line in table.splitlines()):
        children[parent_pid].append(pid)
    pids = [root_pid]
    for pid in pids:
        pids.extend(children[pid])
    return pids


def read_usage(pids: list[int]) -> Usage:
    """Return the run time in ns, the queue time in ns and the wake-up count of each thread group."""
    usage: Usage = defaultdict(lambda: [0, 0, 0])
    commands = {Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]: pid for pid in reversed(pids)}
    for command, pid in commands.items():
        for task in Path(f"/proc/{pid}/task").iterdir():
            name = re.sub(r"-?\d+$", "", (task / "comm").read_text().strip())
            for index, value in enumerate((task / "schedstat").read_text().split()):
                usage[f"{command[:4]}/{name}"][index] += int(value)
    return usage


def main() -> None:
    pids, duration_s = list_descendants(int(sys.argv[1])), float(sys.argv[2])
    before = read_usage(pids)
    time.sleep(duration_s)
    print("thread run% queue% wake-ups/s")
    for name, values in sorted(read_usage(pids).items()):
        run_ns, queue_ns, wake_count = (
            (value - old) / duration_s for value, old in zip(values, before[name], strict=True)
        )
        if run_ns > 2e7:
            print(f"{name} {run_ns / 1e7:.0f} {queue_ns / 1e7:.0f} {wake_count:.0f}")


if __name__ == "__main__":
    main()
