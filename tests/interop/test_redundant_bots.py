"""The bots of examples/redundant-bots derive equal ids, and each liquidation lands once."""

import asyncio
import contextlib
import importlib
import json
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from conftest import REPOSITORY, Cluster
from quorate import Refused, RejectedError

UNHEALTHY_POSITION = "7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC"
HEALTHY_POSITION = "7enLeNHf8WQEyjvZ8uiyY6fohgJAFFAZQBYDpVUjyPsW"
TIMEOUT_S = 60


@contextlib.contextmanager
def run_bot(cluster: Cluster, region: str, window_ms: int) -> Iterator[Iterator[dict[str, str]]]:
    """Yields the bot's answers."""
    data_directory = Path(cluster.description["ledger"]["data_dir"]).parent
    options = ["--data-dir", data_directory, "--region", region, "--window-ms", str(window_ms)]
    program = REPOSITORY / "examples/redundant-bots/bot.py"
    arguments = [sys.executable, program, *options, HEALTHY_POSITION, UNHEALTHY_POSITION]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
        watchdog = threading.Timer(TIMEOUT_S, process.kill)
        watchdog.start()
        try:
            yield map(json.loads, process.stdout)
        finally:
            watchdog.cancel()
            process.kill()


def read_until_landing(answers: Iterator[dict[str, str]]) -> list[dict[str, str]]:
    history = [next(answers)]
    while "signature" not in history[-1]:
        history.append(next(answers))
    return history


def test_bots_agree_on_ids_and_one_transaction_lands(cluster: Cluster) -> None:
    # No quorum forms in 1 ms, so this bot consumes the first id, and the others must advance past it.
    with run_bot(cluster, "us-east", 1) as answers:
        refusal = next(answers)
    assert "refusal" in refusal and refusal["intent_id"].endswith("/0")

    with run_bot(cluster, "us-east", 2_500) as first, run_bot(cluster, "eu-central", 2_500) as second:
        history = read_until_landing(first)
        assert read_until_landing(second) == history
    with run_bot(cluster, "ap-northeast", 2_500) as late:
        assert read_until_landing(late) == history
    assert history[0] == refusal
    assert all(answer["intent_id"].startswith(f"liquidate/{UNHEALTHY_POSITION}/") for answer in history)

    last_slot = cluster.call_ledger("getSlot") + 1
    deadline = time.monotonic() + TIMEOUT_S
    while cluster.call_ledger("getSlot") < last_slot:
        assert time.monotonic() < deadline, f"slot {last_slot} is incomplete after {TIMEOUT_S} s"
        time.sleep(0.1)
    landed = cluster.call_ledger("getSignaturesForAddress", cluster.description["fee_payer"])
    assert [entry["signature"] for entry in landed] == [history[-1]["signature"]]


def test_bot_passes_all_used_ids_within_one_slot(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.syspath_prepend(REPOSITORY / "examples/redundant-bots")
    bot = importlib.import_module("bot")
    refusal = Refused("stale_pin")
    client = AsyncMock()
    client.submit.return_value = refusal
    client.get_intent.side_effect = [refusal] * 9 + [RejectedError(404, "unknown_intent", "")]
    opportunity, position = (
        bot.Opportunity(b"", fired_slot=1),
        SimpleNamespace(address=UNHEALTHY_POSITION, data=b"", slot=1),
    )
    asyncio.run(bot.fire_liquidation(client, position, opportunity, 300))
    assert opportunity.attempt_index == 10 and opportunity.is_ready_to_fire(1)


def test_bot_fires_the_next_id_after_a_failed_transaction(failing_cluster: Cluster) -> None:
    with run_bot(failing_cluster, "us-east", 2_500) as answers:
        first, second = next(answers), next(answers)
    assert "execution_error" in first and "execution_error" in second
    assert first["intent_id"] != second["intent_id"]
