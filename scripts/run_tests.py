"""Builds once, and runs the test suites concurrently. QUORATE_TEST_CORES (default: all) limits how many run at once.

Examples:
  scripts/test                          all but solana and streams, whose validator takes 90 CPU-minutes to build
  scripts/test all                      every suite
  scripts/test interop python           two suites
  scripts/test cluster -- failover::    one suite in the foreground, with arguments for its test runner
"""

import argparse
import os
import shlex
import subprocess
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass

from job_runner import CORE_COUNT, REPOSITORY, TARGET_DIRECTORY, Job, run_jobs

# The cores that one cluster of real processes gets, here and in .config/nextest.toml.
CLUSTER_CORE_COUNT = 4
# A validator that gets too little CPU time stops confirming blocks, and the executors then reject requests.
VALIDATOR_CORE_COUNT = 8
CLUSTER_TESTS = "package(=quorate) & kind(test)"
# It builds a second binary.
UPGRADE_TESTS = "binary(=operations) & test(/^upgrades::/)"
SIMULATOR_TESTS = "package(=quorate-simulator)"
# With --workspace every command has the same features, so that each dependency compiles once.
NEXTEST = "cargo nextest run --frozen --workspace"
PYTEST = ".venv/bin/pytest -p no:cacheprovider --durations=5"
NEXTEST_SHARD = "--partition=slice:{index}/{count} --test-threads={cores} --no-tests=pass"
PYTEST_SHARD = "--group={index} --splits={count}"


def get_cargo_options(directory: str) -> str:
    """Returns the options for a workspace other than the main one. Its own target directory has its own lock."""
    target_directory = TARGET_DIRECTORY / os.path.basename(directory)
    return shlex.join(["--locked", f"--manifest-path={directory}/Cargo.toml", f"--target-dir={target_directory}"])


LITESVM, ETCD_BASELINE = get_cargo_options("tests/litesvm"), get_cargo_options("benchmarks/etcd-baseline")
BATCH_SIGNER = get_cargo_options("batch-signer")
BUILD = Job(
    "build", "scripts/install-nextest && cargo fetch --locked && cargo build --locked --workspace --all-targets"
)
RELEASE = Job("previous-release", "scripts/build-previous-release 0.5.0")
PACKAGES = Job("packages", "scripts/install-dev-dependencies")
VALIDATOR = Job("validator", "[[ -n ${SOLANA_TEST_VALIDATOR:-} ]] || scripts/install-solana-validator")
PLUGIN = Job("geyser-plugin", "[[ -n ${SOLANA_GEYSER_PLUGIN:-} ]] || scripts/install-geyser-plugin")
SOLANA_PREREQUISITES = [BUILD, PACKAGES, VALIDATOR, PLUGIN]
SOLANA_PYTEST = "scripts/test-solana -p no:cacheprovider"


@dataclass(frozen=True)
class Suite:
    name: str
    command: str
    prerequisites: Sequence[Job]
    # The arguments that select one of up to `max_shard_count` parts.
    shard_arguments: str = ""
    max_shard_count: int = 1
    core_count: int = CLUSTER_CORE_COUNT
    # It installs a package, so it runs outside a network namespace.
    needs_registry: bool = False

    def get_command(self, can_isolate: bool) -> str:
        return f"scripts/run-isolated {self.command}" if can_isolate and not self.needs_registry else self.command

    def list_jobs(self, can_isolate: bool) -> list[Job]:
        count = self.max_shard_count if CORE_COUNT >= 2 * CLUSTER_CORE_COUNT else 1
        command, cores = self.get_command(can_isolate), min(CLUSTER_CORE_COUNT, CORE_COUNT)
        return [
            Job(
                self.name if count == 1 else f"{self.name}-{index}",
                f"{command} {self.shard_arguments.format(index=index, count=count, cores=cores)}",
                self.core_count,
            )
            for index in range(1, count + 1)
        ]


# The longest jobs start first.
SUITES = [
    Suite("solana", f"{SOLANA_PYTEST} -m 'not streams'", SOLANA_PREREQUISITES, PYTEST_SHARD, 4, VALIDATOR_CORE_COUNT),
    Suite("streams", f"{SOLANA_PYTEST} -m streams", SOLANA_PREREQUISITES, PYTEST_SHARD, 2, VALIDATOR_CORE_COUNT),
    Suite("upgrade", f"env CARGO_BUILD_JOBS={min(8, CORE_COUNT)} {NEXTEST} -E '{UPGRADE_TESTS}'", [BUILD, RELEASE]),
    Suite("audit", ".venv/bin/python tests/audit/run_audit.py", [BUILD, PACKAGES]),
    Suite(
        "simulator",
        f"env RAYON_NUM_THREADS={CLUSTER_CORE_COUNT} nice {NEXTEST} -E '{SIMULATOR_TESTS}'",
        [BUILD],
        NEXTEST_SHARD,
        2,
    ),
    Suite("cluster", f"{NEXTEST} -E '{CLUSTER_TESTS} - ({UPGRADE_TESTS})'", [BUILD], NEXTEST_SHARD, 24),
    Suite("python", f"{PYTEST} sdk/python", [BUILD, PACKAGES], needs_registry=True),
    Suite("interop", f"{PYTEST} tests/interop", [BUILD, PACKAGES], PYTEST_SHARD, 2),
    Suite("typescript", "npm --prefix sdk/typescript test", [BUILD, PACKAGES], needs_registry=True),
    Suite("unit", f"{NEXTEST} -E 'not ({CLUSTER_TESTS} | {SIMULATOR_TESTS})'", [BUILD], NEXTEST_SHARD, 2),
    Suite("interface", f"{PYTEST} tests/audit", [BUILD, PACKAGES]),
    Suite("web3js", "npm --prefix tests/interop/web3js test", [BUILD, PACKAGES]),
    Suite("doc", "cargo test --frozen --workspace --doc", [BUILD]),
    Suite("litesvm", f"cargo test {LITESVM}", [Job("build-litesvm", f"cargo test {LITESVM} --no-run")]),
    Suite("signer", f"cargo test {BATCH_SIGNER}", [Job("build-signer", f"cargo test {BATCH_SIGNER} --no-run")]),
    Suite("etcd", f"cargo test {ETCD_BASELINE}", [Job("build-etcd", f"cargo test {ETCD_BASELINE} --no-run")]),
]


def parse_arguments() -> tuple[list[Suite], list[str] | None]:
    """Returns the selected suites, and the arguments after `--` if that is present."""
    own_arguments, runner_arguments = sys.argv[1:], None
    if "--" in own_arguments:
        index = own_arguments.index("--")
        own_arguments, runner_arguments = own_arguments[:index], own_arguments[index + 1 :]
    known_names = [suite.name for suite in SUITES]
    parser = argparse.ArgumentParser("scripts/test", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=", ".join(["all", *known_names]))
    names = parser.parse_args(own_arguments).suites or [
        name for name in known_names if name not in ("solana", "streams")
    ]
    if unknown_names := set(names) - {"all", *known_names}:
        parser.error(f"unknown suites {sorted(unknown_names)}; expected all or some of {known_names}")
    suites = [suite for suite in SUITES if suite.name in names or "all" in names]
    if runner_arguments is not None and len(suites) != 1:
        parser.error("arguments after -- need exactly one suite")
    return suites, runner_arguments


def main() -> int:
    suites, runner_arguments = parse_arguments()
    started_at, log_directory = time.monotonic(), TARGET_DIRECTORY / "test-logs"
    os.environ["QUORATE_BINARY"] = str(TARGET_DIRECTORY / "debug/quorate")
    # No test starts beside a compiler, which would delay its cluster.
    failed_names = run_jobs(list(dict.fromkeys(job for suite in suites for job in suite.prerequisites)), log_directory)
    runnable = [suite for suite in suites if all(job.name not in failed_names for job in suite.prerequisites)]
    failed_names += [f"{suite.name} (not run)" for suite in suites if suite not in runnable]
    # Only the validator requires a network namespace, which a container may not permit.
    can_isolate = subprocess.run([REPOSITORY / "scripts/run-isolated", "true"], capture_output=True).returncode == 0
    if runner_arguments is not None and runnable:
        command = f"{runnable[0].get_command(can_isolate)} {shlex.join(runner_arguments)}"
        return subprocess.run(["bash", "-c", command], cwd=REPOSITORY).returncode
    failed_names += run_jobs([job for suite in runnable for job in suite.list_jobs(can_isolate)], log_directory)
    if failed_names:
        print(f"\nFailed after {time.monotonic() - started_at:.0f} s: {', '.join(failed_names)}")
        return 1
    print(f"\nAll tests passed in {time.monotonic() - started_at:.0f} s.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
