"""Checks that the simulation detects each patch in testbed/quorate-simulator/mutations.

With the patch applied, a random seed must violate a safety guarantee, and must pass without it. The model check must
fail too, unless the patch has the line "Outside the model." A patch with the line "Test: NAME" changes what random
seeds do not run, and that simulation test must fail instead. QUORATE_TEST_CORES (default: all) limits the cores.
"""

import argparse
import json
import os
import queue
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from job_runner import CORE_COUNT, REPOSITORY, TARGET_DIRECTORY

PATCH_DIRECTORY = REPOSITORY / "testbed/quorate-simulator/mutations"
WORK_DIRECTORY = TARGET_DIRECTORY / "mutations"
WORKER_CORE_COUNT = 4
BATCH_SEED_COUNT = 200
# A hang, a panic or a needless alarm does not show that a checker of safety works.
UNSAFE_SEED = re.compile(r"seed=(\d+) (?!Liveness|NoPanic|NoFalseAlarm)(\w+):")


class MutationError(Exception):
    pass


class Checkout:
    """A copy of the source with its own target directory, in which one patch at a time is applied."""

    def __init__(self, directory: Path, core_count: int) -> None:
        self.directory = directory
        self.environment = os.environ | {
            "CARGO_BUILD_JOBS": str(core_count),
            "CARGO_INCREMENTAL": "1",
            "CARGO_TARGET_DIR": "target",
            "RAYON_NUM_THREADS": str(core_count),
            "RUST_BACKTRACE": "0",
        }

    def run_command(self, *command: str | Path) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True)

    def copy_source(self) -> None:
        """Writes only the files that differ, so that an earlier build stays valid."""
        command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
        names = subprocess.check_output(command, cwd=REPOSITORY, text=True).split("\0")
        copies = {self.directory / name: REPOSITORY / name for name in names if (REPOSITORY / name).is_file()}
        for entry in self.directory.glob("*"):
            if entry.name != "target":
                for path in {path for path in [entry, *entry.rglob("*")] if path.is_file()} - copies.keys():
                    path.unlink()
        for copy, source in copies.items():
            if not copy.exists() or copy.read_bytes() != source.read_bytes():
                copy.parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(source, copy)
        # The workspace's member patterns reject a directory without a manifest.
        subprocess.run(["find", self.directory, "-type", "d", "-empty", "-not", "-path", "*/target/*", "-delete"])

    def apply_patch(self, patch: Path, *options: str) -> None:
        # Inside another repository's directory, git would skip every path.
        result = self.run_command("env", "GIT_DIR=/nonexistent", "git", "apply", *options, patch)
        if result.returncode:
            raise MutationError(f"the patch does not apply: {result.stderr}")

    def build_executable(self, target: str) -> Path:
        options = ["--quiet", "--profile=mutation", "--package=quorate-simulator"]
        result = self.run_command("cargo", "build", *options, "--message-format=json-render-diagnostics", target)
        if result.returncode:
            raise MutationError(f"the build failed:\n{result.stderr}")
        messages = map(json.loads, result.stdout.splitlines())
        name = target.split("=")[1]
        return Path(
            next(item["executable"] for item in messages if item.get("executable") and item["target"]["name"] == name)
        )

    def build_simulator(self) -> Path:
        return self.build_executable("--bin=quorate-simulator")

    def build_tests(self) -> Path:
        return self.build_executable("--test=simulation")

    def run_test(self, tests: Path, test_name: str) -> bool:
        """Returns whether the tests whose names contain `test_name` pass."""
        output = self.run_command("env", "--chdir=testbed/quorate-simulator", tests, test_name).stdout
        if not re.search(r"^running [1-9]", output, re.MULTILINE):
            raise MutationError(f"no simulation test is named {test_name}")
        return "test result: ok" in output

    def run_seeds(self, simulator: Path, first_seed: int, seed_count: int) -> "subprocess.CompletedProcess[str]":
        return self.run_command(simulator, "run", f"--first-seed={first_seed}", f"--seed-count={seed_count}")


def check_test(checkout: Checkout, test_name: str) -> str:
    if not checkout.run_test(WORK_DIRECTORY / "original-tests", test_name):
        raise MutationError(f"{test_name} fails without the patch too")
    if checkout.run_test(checkout.build_tests(), test_name):
        raise MutationError(f"{test_name} passes with the patch")
    return f"{test_name} fails"


def check_seeds(checkout: Checkout, max_seed_count: int) -> str:
    simulator = checkout.build_simulator()
    for first_seed in range(0, max_seed_count, BATCH_SEED_COUNT):
        if match := UNSAFE_SEED.search(checkout.run_seeds(simulator, first_seed, BATCH_SEED_COUNT).stdout):
            if checkout.run_seeds(WORK_DIRECTORY / "original-simulator", int(match[1]), 1).returncode:
                raise MutationError(f"seed={match[1]} fails without the patch too")
            return f"seed={match[1]} violates {match[2]}"
    raise MutationError(f"no seed below max_seed_count={max_seed_count} detects it")


def check_model(checkout: Checkout) -> str:
    if match := re.search(r"violated: ([^:]+)", checkout.run_command(checkout.build_simulator(), "check-model").stdout):
        return f"the model violates {match[1]}"
    raise MutationError("the model check does not detect it")


def check_mutation(checkout: Checkout, patch: Path, max_seed_count: int) -> str:
    lines = patch.read_text().splitlines()
    test_name = next((line.removeprefix("Test: ") for line in lines if line.startswith("Test: ")), None)
    checkout.apply_patch(patch)
    try:
        result = check_test(checkout, test_name) if test_name else check_seeds(checkout, max_seed_count)
        return result if "Outside the model." in lines else f"{result}; {check_model(checkout)}"
    finally:
        checkout.apply_patch(patch, "--reverse")


def create_checkouts(count: int) -> "queue.Queue[Checkout]":
    """Builds the unchanged source in the first checkout, which later runs reuse, and copies that."""
    first = Checkout(WORK_DIRECTORY / "0", CORE_COUNT)
    first.copy_source()
    shutil.copy(first.build_tests(), WORK_DIRECTORY / "original-tests")
    shutil.copy(first.build_simulator(), WORK_DIRECTORY / "original-simulator")
    checkouts: queue.Queue[Checkout] = queue.Queue()
    for index in range(count):
        checkout = Checkout(WORK_DIRECTORY / str(index), CORE_COUNT // count)
        if index > 0:
            shutil.rmtree(checkout.directory, ignore_errors=True)
            # The compiler's incremental state is valid only in the directory that created it.
            shutil.copytree(first.directory, checkout.directory, ignore=shutil.ignore_patterns("incremental"))
        checkouts.put(checkout)
    return checkouts


def main() -> int:
    parser = argparse.ArgumentParser("scripts/check-mutations", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="MUTATION", help="a patch's name without .patch (default: all)")
    parser.add_argument("--max-seed-count", type=int, default=50_000)
    arguments = parser.parse_args()
    patches = [PATCH_DIRECTORY / f"{name}.patch" for name in arguments.names] or sorted(PATCH_DIRECTORY.glob("*.patch"))
    if missing_paths := [str(patch) for patch in patches if not patch.exists()]:
        parser.error(f"no such patches: {missing_paths}")
    worker_count = max(1, min(len(patches), CORE_COUNT // WORKER_CORE_COUNT))
    started_at = time.monotonic()
    checkouts = create_checkouts(worker_count)

    def is_detected(patch: Path) -> bool:
        checkout, patch_started_at = checkouts.get(), time.monotonic()
        try:
            is_success, result = True, check_mutation(checkout, patch, arguments.max_seed_count)
        except MutationError as error:
            is_success, result = False, f"FAILED: {error}"
        finally:
            checkouts.put(checkout)
        print(f"{patch.stem}: {result} ({time.monotonic() - patch_started_at:.0f} s)", flush=True)
        return is_success

    try:
        with ThreadPoolExecutor(worker_count) as pool:
            results = list(pool.map(is_detected, patches))
    finally:
        for index in range(1, worker_count):
            shutil.rmtree(WORK_DIRECTORY / str(index))
    failed_names = [patch.stem for patch, is_success in zip(patches, results, strict=True) if not is_success]
    print(f"After {time.monotonic() - started_at:.0f} s:", *failed_names)
    print(f"mutations: {len(patches) - len(failed_names)} passed, {len(failed_names)} failed")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
