"""Runs shell commands concurrently within a budget of cores, and reports every one that fails."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
TARGET_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target")
CORE_COUNT = int(os.environ.get("QUORATE_TEST_CORES", len(os.sched_getaffinity(0))))
# The lines with a test runner's totals are among the last ones.
SUCCESS_LINE_COUNT = 12
FAILURE_LINE_COUNT = 600


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    # Zero for a job that runs beside any others.
    core_count: int = 0


@dataclass(frozen=True)
class RunningJob:
    job: Job
    process: "subprocess.Popen[bytes]"
    log_path: Path
    started_at: float


def start_job(job: Job, log_directory: Path) -> RunningJob:
    log_path = log_directory / f"{job.name}.log"
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            ["bash", "-c", job.command],
            cwd=REPOSITORY,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
            # Linux shares the CPUs equally among sessions, so a job with many threads then starves no other.
            start_new_session=True,
        )
    return RunningJob(job, process, log_path, time.monotonic())


def print_result(running: RunningJob) -> None:
    exit_code, duration_s = running.process.returncode, time.monotonic() - running.started_at
    result = f"FAILED with exit code {exit_code}" if exit_code else "passed"
    print(f"\n== {running.job.name} {result} in {duration_s:.0f} s ({running.log_path})")
    lines = running.log_path.read_text(errors="replace").splitlines()
    print(*lines[-(FAILURE_LINE_COUNT if exit_code else SUCCESS_LINE_COUNT) :], sep="\n", flush=True)


def run_jobs(jobs: Sequence[Job], log_directory: Path) -> list[str]:
    """Starts `jobs` in order as cores become free, and returns the names of those that fail. A job that needs more than
    CORE_COUNT cores runs alone."""
    log_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    pending, failed_names = list(jobs), []
    running_jobs: list[RunningJob] = []
    try:
        while pending or running_jobs:
            used_count = sum(running.job.core_count for running in running_jobs)
            if pending and used_count + min(pending[0].core_count, CORE_COUNT) <= max(CORE_COUNT, used_count):
                running_jobs.append(start_job(pending.pop(0), log_directory))
                continue
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT)
            for finished in [running for running in running_jobs if running.process.poll() is not None]:
                running_jobs.remove(finished)
                print_result(finished)
                failed_names += [finished.job.name] if finished.process.returncode else []
    finally:
        for running in running_jobs:
            os.killpg(running.process.pid, signal.SIGTERM)
        for running in running_jobs:
            running.process.wait()
    return failed_names
