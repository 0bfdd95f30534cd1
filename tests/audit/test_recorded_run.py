"""The check of a recorded run reads the product's files, and reports each falsified record under its promise."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import pytest
from check_recorded_run import Evidence, Run
from dev_cluster import BINARY
from recorded_files import Arrival, Call, Partition, Status, Topology, read_partitions

# The least time from a call in "a" to a certificate is 80 ms in "a", and 40 ms in "b".
TOPOLOGY = Topology(
    {
        "regions": {"a": {"executor_count": 2, "ledger_rtt_ms": 2}, "b": {"executor_count": 3, "ledger_rtt_ms": 2}},
        "link": [{"regions": ["a", "b"], "rtt_ms": 80}],
    }
)
TRIGGER = Call(True, 0, 0, Status.SUBMITTED, 500, 0, 0, 90_000, 300_000, 1_000, b"s", 501)
READ = TRIGGER._replace(has_request=False, executor_index=4, sent_us=5_000_000, answered_us=5_100_000)
LANDING = Arrival(45_000, 2, True, 501, b"d", b"s", 358)
WORKLOAD = 'duration_s = 2\ntopology = "global"\n[load]\naccount_count = 100\n[[phase]]\nrate = 50\n'


def create_copy(**fields: Any) -> Arrival:
    return LANDING._replace(is_accepted=False, **fields)


def list_promises(calls: list[Call], arrivals: list[Arrival], *partitions: Partition) -> set[str]:
    return {promise for promise, _ in Run(TOPOLOGY, 8, list(partitions)).list_findings(Evidence(calls, arrivals))}


@pytest.mark.parametrize(
    ("calls", "arrivals", "expected"),
    [
        ([TRIGGER, READ], [LANDING, create_copy(time_us=304_000)], set()),
        ([TRIGGER], [LANDING, create_copy(time_us=304_001)], {"deadline"}),
        ([TRIGGER], [LANDING, LANDING], {"at_most_once"}),
        ([TRIGGER], [LANDING, create_copy(digest=b"e")], {"one_version"}),
        ([TRIGGER], [LANDING._replace(reference_slot=359)], {"requested_bytes"}),
        ([], [LANDING], {"requested_bytes"}),
        ([TRIGGER], [LANDING._replace(sender_index=0)], {"quorum_match"}),
        ([TRIGGER._replace(status=Status.REJECTED)], [LANDING], {"error_has_no_effect"}),
        ([TRIGGER._replace(status=Status.REJECTED)], [], set()),
        ([TRIGGER._replace(status=Status.PENDING)], [], {"final_answer"}),
        ([TRIGGER._replace(status=Status.REFUSED)], [LANDING], {"refused_never_lands"}),
        ([TRIGGER], [], {"submitted_has_landed"}),
        ([TRIGGER], [LANDING._replace(time_us=92_000)], {"submitted_has_landed"}),
        ([TRIGGER, READ._replace(slot=502)], [LANDING], {"durable_answer", "submitted_has_landed"}),
        ([TRIGGER, READ._replace(status=Status.UNKNOWN)], [LANDING], {"durable_answer"}),
    ],
)
def test_falsified_record_is_reported(calls: list[Call], arrivals: list[Arrival], expected: set[str]) -> None:
    assert list_promises(calls, arrivals) == expected


@pytest.mark.parametrize(
    ("fault", "start_ms", "expected"),
    [
        ({"targets": ["b-1"]}, -10, {"silent_minority"}),
        ({"targets": ["b"]}, -10, {"minority_is_pending"}),
        ({"targets": ["b-1"]}, 10, set()),
        ({"targets": ["b-1"], "one_way": True}, -10, set()),
    ],
)
def test_minority_is_reported_only_for_an_intent_that_is_younger_than_the_partition(
    tmp_path: Path, fault: dict[str, object], start_ms: int, expected: set[str]
) -> None:
    entry = {"fault": {"kind": "partition", **fault}, "start_ms": [-1000, start_ms], "end_ms": [1000, 2000]}
    (tmp_path / "faults.json").write_text(json.dumps({"version": 1, "faults": [entry]}))
    assert list_promises([TRIGGER], [LANDING], *read_partitions(tmp_path / "faults.json", TOPOLOGY)) == expected


def test_real_run_has_the_intents_of_its_report_and_no_wrong_landing_or_answer() -> None:
    # Data directories need a real disk, and /tmp may be in memory.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory_name:
        directory = Path(directory_name)
        (directory / "workload.toml").write_text(WORKLOAD)
        flags = ["--workload=workload.toml", "--report=report.json", "--work-dir=.", "--keep", "--no-pinning"]
        subprocess.run([Path(BINARY).resolve(), "bench", *flags], cwd=directory, capture_output=True, check=True)
        report = json.loads((directory / "report.json").read_text())
        [history_path], [log_path] = directory.glob("*/load.history"), directory.glob("**/arrivals.log")
        script_path = Path(__file__).with_name("check_recorded_run.py")
        command = [sys.executable, str(script_path), str(history_path), f"--ledger-dir={log_path.parent}"]
        result = subprocess.run(command, capture_output=True, text=True)
    assert f"intents: {report['intent_count']}," in result.stdout, f"result={result}"
    # The script does not subtract the emulator's stalls, as the report does.
    allowed = {"deadline"} if report["stalled_send_count"] else set()
    assert set(json.loads(result.stdout.rsplit("violations: ")[-1])) <= allowed, f"result={result}"
