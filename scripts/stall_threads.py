#!/usr/bin/env python3
"""Stop random threads of one process tree with ptrace, as a host does that withholds virtual CPUs.

It runs until ROOT_PID exits, and prints one line per stall: Unix time, subcommand, thread name and milliseconds.
Without --in-syscalls, the stalls must cause no violation in a benchmark.
"""

import argparse
import contextlib
import ctypes
import os
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from report_thread_usage import list_descendants

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
PTRACE_O_TRACESYSGOOD = 1
WAIT_ALL_THREADS = 0x40000000
MAX_SYSCALL_STOP_COUNT = 12
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request: int, thread_id: int, data: int = 0) -> None:
    if LIBC.ptrace(request, thread_id, None, ctypes.c_long(data)) < 0:
        raise OSError(ctypes.get_errno(), f"ptrace failed: request={request}, thread_id={thread_id}")


def wait_for_stop(thread_id: int) -> int | None:
    """Return `None` for a stop that the tracer caused, and otherwise the signal to pass on when detaching."""
    status = os.waitpid(thread_id, WAIT_ALL_THREADS)[1]
    if not os.WIFSTOPPED(status):
        raise ProcessLookupError
    if os.WSTOPSIG(status) & 0x7F == signal.SIGTRAP:
        return None
    is_group_stop = status >> 16 != 0
    return 0 if is_group_stop else os.WSTOPSIG(status)


def stall_thread(thread_id: int, duration_s: float, syscall_stop_count: int) -> None:
    """Stop the thread now, or after it has entered or left a system call `syscall_stop_count` times."""
    call_ptrace(PTRACE_SEIZE, thread_id, PTRACE_O_TRACESYSGOOD)
    try:
        call_ptrace(PTRACE_INTERRUPT, thread_id)
        pending_signal = wait_for_stop(thread_id)
        for _ in range(syscall_stop_count):
            if pending_signal is None:
                call_ptrace(PTRACE_SYSCALL, thread_id)
                pending_signal = wait_for_stop(thread_id)
        time.sleep(duration_s)
        call_ptrace(PTRACE_DETACH, thread_id, pending_signal or 0)
    except OSError:
        # The thread was killed. Its parent learns of that only after the tracer has reaped it.
        os.waitpid(thread_id, WAIT_ALL_THREADS)


def list_threads(root_pid: int) -> dict[int, str]:
    """Return the name of each thread, as SUBCOMMAND/THREAD."""
    names = {}
    for pid in list_descendants(root_pid):
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        for task in Path(f"/proc/{pid}/task").iterdir():
            names[int(task.name)] = f"{command}/{(task / 'comm').read_text().strip()}"
    return names


def run_tracer(options: argparse.Namespace) -> None:
    while Path(f"/proc/{options.root_pid}/exe").exists():
        # Threads and processes exit at any time, and a thread can have only one tracer.
        with contextlib.suppress(OSError, IndexError):
            threads = list_threads(options.root_pid)
            # Each name is equally likely, so that a large pool of idle threads does not take most stalls.
            name = random.choice([name for name in set(threads.values()) if re.search(options.names, name)])
            thread_id = random.choice([thread_id for thread_id in threads if threads[thread_id] == name])
            duration_ms = random.uniform(options.min_ms, options.max_ms)
            stop_count = random.randint(1, MAX_SYSCALL_STOP_COUNT) if options.in_syscalls else 0
            stall_thread(thread_id, duration_ms / 1e3, stop_count)
            print(f"{time.time():.3f} {name} {duration_ms:.0f}\n", end="", flush=True)
        time.sleep(random.uniform(0, 2 * options.gap_ms) / 1e3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root_pid", type=int)
    parser.add_argument(
        "--names", default="", help="a regular expression for SUBCOMMAND/THREAD, such as executor/shard"
    )
    parser.add_argument("--concurrency", type=int, default=4, help="the number of threads that can be stopped at once")
    parser.add_argument("--min-ms", type=float, default=20)
    parser.add_argument("--max-ms", type=float, default=400)
    parser.add_argument("--gap-ms", type=float, default=100, help="the mean time between two stalls of one tracer")
    parser.add_argument("--in-syscalls", action="store_true", help="stop threads at a system call's entry or exit")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.concurrency) as pool:
        list(pool.map(run_tracer, [options] * options.concurrency))


if __name__ == "__main__":
    main()
