"""A refusal carries its values, and the panic of a strategy stops no executor."""

import json
import subprocess
import time
import urllib.error
from pathlib import Path

import pytest
from conftest import get_binary_path, run_cluster
from solders.pubkey import Pubkey

MEMO = {"program_id": "MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr", "accounts": [], "data": "eA=="}
MARKET_LOOKUP_TABLE = "H7N1sGSqjEFboCq5yWWg96R7HYzLhomqQ8ANAah25baH"
MISSING_TABLE = str(Pubkey(bytes([7] * 32)))


def test_dry_run_and_explain_have_the_values_of_a_refusal(tmp_path: Path) -> None:
    accounts = [{"pubkey": str(Pubkey.new_unique()), "is_signer": False, "is_writable": False} for _ in range(40)]
    large_list = [{**MEMO, "accounts": accounts}]
    cases = {
        "strategy_panicked": (
            {"kind": "custom", "strategy": "panicking"},
            'strategy "panicking" version 1 panicked: addresses has 0 entries',
        ),
        "account_not_found": (
            {"kind": "instructions", "instructions": [MEMO], "lookup_tables": [MISSING_TABLE]},
            f"account {MISSING_TABLE} does not exist",
        ),
        "transaction_too_large": (
            {"kind": "instructions", "instructions": large_list, "lookup_tables": [MARKET_LOOKUP_TABLE]},
            "is 1576; the maximum is 1232",
        ),
    }
    binary = get_binary_path().parent / "examples/panicking_strategy"
    with run_cluster(binary, tmp_path) as cluster:
        for reason, (action, expected_text) in cases.items():
            intent = {"intent_id": reason, "action": action}
            answer = cluster.submit_intent({**intent, "dry_run": True})
            assert answer["reason"] == reason and expected_text in answer["detail"], answer
            assert cluster.submit_intent(intent)["reason"] == reason
            command = [str(binary), "explain", "--data-dir", str(tmp_path), reason]
            assert expected_text in subprocess.run(command, capture_output=True, text=True, check=True).stdout

        # The first call keeps the lock of standard error, which the log must not need.
        calls = {"printing": "BQ==", "threaded": "AQ==", "looping": "Ag==", "recursive": "Aw=="}
        for intent_id, parameters in (calls | {f"logging-{index}": "BA==" for index in range(3)}).items():
            action = {"kind": "custom", "strategy": "panicking", "parameters": parameters}
            answer = cluster.submit_intent({"intent_id": intent_id, "action": action})
            assert answer["reason"] == "strategy_panicked", answer
        assert any("halted a strategy's call" in path.read_text() for path in (tmp_path / "logs").glob("*.log"))

        action = {"kind": "instructions", "instructions": [MEMO]}
        assert cluster.submit_intent({"intent_id": "last", "action": action})["status"] == "submitted"
        for executor in json.loads((tmp_path / "cluster.json").read_text())["executors"]:
            assert "State:\tZ" not in Path(f"/proc/{executor['pid']}/status").read_text(), executor


def test_disabled_strategy_is_a_problem_and_a_transient_error(tmp_path: Path) -> None:
    binary = get_binary_path().parent / "examples/panicking_strategy"
    with run_cluster(binary, tmp_path) as cluster:
        action = {"kind": "custom", "strategy": "panicking", "parameters": "Aw=="}
        # Each intent that is built halts a call at its ingress, and 16 of those disable the version.
        for index in range(40):
            try:
                cluster.submit_intent({"intent_id": f"recursive-{index}", "action": action})
            except urllib.error.HTTPError as error:
                assert error.code == 503
                if json.load(error)["error"]["code"] == "strategy_disabled":
                    break
        else:
            pytest.fail("no intent got strategy_disabled")
        answer = cluster.submit_intent({"intent_id": "late", "triggered_at_ms": 1_700_000_000_000, "action": action})
        assert (answer["status"], answer["reason"]) == ("refused", "window_passed")
        command, deadline = [str(binary), "status", "--data-dir", str(tmp_path)], time.monotonic() + 60
        while "strategy_disabled" not in (text := subprocess.run(command, capture_output=True, text=True).stdout):
            assert time.monotonic() < deadline, text
