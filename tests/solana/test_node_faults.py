"""Short runs of the conditions of `run_conditions.py`, and what an executor says while it cannot land an intent."""

import json
import math
import os
import signal
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from run_conditions import CONDITIONS, apply_gap
from solana_helpers import (
    SOL,
    TRANSIENT_REASONS,
    Cluster,
    Json,
    Node,
    build_action,
    build_transfer,
    create_address,
    wait_until,
)
from stall_monitor import StallMonitor
from swap_load import WINDOW_MS, Market, SwapLoad

MIN_SERIES_LENGTH = 15
# The timeout of a poll. After it every executor's node counts as unreachable, which no condition of the test includes.
MIN_OUTAGE_S = 1


@pytest.mark.parametrize(
    ("condition", "expected_problem"),
    [
        ("mainnet", "ledger_errors"),
        ("hang", "ledger_unreachable"),
        ("trail", "stale_feed"),
        ("omit", None),
        ("gap", "ledger_errors"),
    ],
)
def test_swaps_land_while_nodes_misbehave(market: Market, condition: str, expected_problem: str | None) -> None:
    """A series of swaps lands in time. No swap is refused, unless a probe has measured an outage of all nodes within
    one window of it, as a busy host causes. A swap that gets only 503s in its window is repeated with a new one."""
    cluster, problems = market.cluster, set[str | None]([None])

    def is_complete() -> bool:
        statuses = map(cluster.get_status, range(len(cluster.executors)))
        problems.update(problem["code"] for status in statuses for problem in status["problems"])
        return expected_problem in problems and load.count_timely_series(first_index) >= MIN_SERIES_LENGTH

    def is_near_outage(time_s: float) -> bool:
        return monitor.measure_stalls_s(time_s - WINDOW_MS / 1000, time_s + WINDOW_MS / 1000) >= MIN_OUTAGE_S

    cluster.wait_until_healthy()
    try:
        with (
            StallMonitor(Node(cluster.get_node_url(-1)).send_probe) as monitor,
            SwapLoad(market, 5, renews_windows=True) as load,
        ):
            CONDITIONS[condition](cluster)
            first_index = len(load.answers)
            wait_until(f"a series of swaps is taken in time, and a status shows {expected_problem}", is_complete, 0.2)
    finally:
        cluster.run_command("heal")
    assert set(load.check_answers()) <= {"submitted", *TRANSIENT_REASONS}, load.answers
    swaps = load.swaps_by_index.values()
    refused_swaps = [swap for swap in swaps if swap.answer["status"] != "submitted"]
    assert not [swap for swap in refused_swaps if not is_near_outage(swap.taken_s)], f"stalls={monitor.stalls}"
    # Each started second of late swaps counts as one transient refusal.
    late_count = sum(swap.is_late() and not is_near_outage(swap.started_s) for swap in swaps)
    for _ in range(math.ceil(late_count / load.rate_per_s)):
        cluster.count_answer("stale_feed", math.inf)


@pytest.mark.parametrize(
    ("fault", "problem"),
    [(["node_errors", "--loss-percent=100"], "ledger_unreachable"), (["node_trail", "--delay-ms=60000"], "stale_feed")],
)
def test_id_stays_unused_while_every_node_fails(cluster: Cluster, fault: list[str], problem: str) -> None:
    def has_problem_everywhere() -> bool:
        problems = {each["code"]: each["executors"] for each in cluster.get_status(0)["problems"]}
        return len(problems.get(problem, [])) == len(cluster.executors)

    action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL)])
    request: Json = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}
    cluster.run_command("fault", fault[0], *cluster.list_names(), fault[1])
    try:
        wait_until(f"every executor reports {problem}", has_problem_everywhere)
        assert cluster.get_status(0)["verdict"] == "not_serving"
        status, answer = cluster.post_intent(request, expected_code="ledger_unavailable")
        assert (status, answer["error"]["code"]) == (503, "ledger_unavailable")
    finally:
        cluster.run_command("heal")
    cluster.wait_until_healthy()
    assert cluster.read_outcome(1, request["intent_id"])["status"] == "unknown"
    assert cluster.submit_intent(action)["status"] == "submitted"


@pytest.mark.parametrize("pause_s", [1, 2.5])
def test_paused_ingress_does_not_pin_a_block_from_before_its_pause(cluster: Cluster, pause_s: float) -> None:
    def submit_transfer() -> tuple[int, Json]:
        action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL // 1000)])
        request = {"intent_id": uuid.uuid4().hex, "window_ms": 5000, "action": action}
        return cluster.call_api(0, "/v1/intents?wait_ms=60000", request)

    cluster.wait_until_healthy()
    with StallMonitor(Node(cluster.get_node_url(-1)).send_probe) as monitor, ThreadPoolExecutor(10) as pool:
        cluster.run_command("fault", "pause", cluster.list_names()[0])
        calls = [pool.submit(submit_transfer) for _ in range(10)]
        time.sleep(pause_s)
        resumed_s = time.time()
        cluster.run_command("heal")
    has_outage = monitor.measure_stalls_s(resumed_s - pause_s, resumed_s + WINDOW_MS / 1000) >= MIN_OUTAGE_S
    for status, answer in (call.result() for call in calls):
        is_excused = has_outage and answer.get("reason") in TRANSIENT_REASONS
        assert status == 503 or answer["status"] == "submitted" or is_excused, answer
    cluster.wait_until_healthy()


@pytest.fixture(scope="module")
def shared_fallback(cluster: Cluster) -> Iterator[None]:
    """The list begins with the own nodes of the last two executors, which cannot count twice."""
    setting = f"fallback_rpc_urls = {json.dumps([cluster.get_node_url(3), cluster.get_node_url(4), cluster.node.url])}"
    with cluster.override_config(lambda text: text.replace("fallback_rpc_urls = []", setting)):
        yield


def wait_until_three_pass_gap(cluster: Cluster) -> None:
    height = cluster.node.get_height()
    for index in range(3):
        wait_until("it has passed the gap", lambda index=index: cluster.get_status(index)["followed_slot"] > height)
    cluster.wait_until_healthy()


@pytest.mark.usefixtures("shared_fallback")
def test_three_executors_get_past_a_gap_with_two_peers_and_a_fallback(cluster: Cluster) -> None:
    try:
        apply_gap(cluster, node_count=3)
        wait_until_three_pass_gap(cluster)
    finally:
        cluster.run_command("heal")


@pytest.mark.usefixtures("shared_fallback")
def test_cold_start_gets_past_a_gap_of_three_with_two_peers_and_a_fallback(cluster: Cluster) -> None:
    names = cluster.list_names()
    try:
        cluster.run_command("fault", "kill", *names)
        height = cluster.node.get_height()
        wait_until("the downtime has blocks", lambda: cluster.node.get_height() > height + 2)
        # A heal would also end the gaps, so the first two wait under a signal until the third has started.
        cluster.run_command("heal", *names[:2])
        pids = [executor["pid"] for executor in cluster.load_description()["executors"][:2]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            cluster.run_command("heal", names[2])
            cluster.run_command("fault", "node_truncate", *names[:3])
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        cluster.run_command("heal", *names[3:])
        cluster.wait_until_ready()
        wait_until_three_pass_gap(cluster)
    finally:
        cluster.run_command("heal")


@pytest.mark.usefixtures("shared_fallback")
def test_start_waits_for_an_own_node_beside_a_fallback_while_the_peers_serve(cluster: Cluster) -> None:
    path = Path(cluster.executors[0]["config"])
    original = path.read_text()
    try:
        cluster.run_command("fault", "kill", cluster.list_names()[0])
        path.write_text(original.replace(f'"{cluster.get_node_url(0)}"', '"http://127.0.0.1:1"', 1))
        assert cluster.get_node_url(0) == "http://127.0.0.1:1"
        cluster.run_command("heal")
        wait_until("the executor runs", lambda: cluster.call_api(0, "/readyz")[0] == 503)
        height = cluster.node.get_height()
        wait_until("a start would have ended", lambda: cluster.node.get_height() > height + 25)
        action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL)])
        assert cluster.submit_intent(action, index=1)["status"] == "submitted"
        assert cluster.call_api(0, "/readyz")[0] == 503
    finally:
        cluster.run_command("fault", "kill", cluster.list_names()[0])
        path.write_text(original)
        cluster.run_command("heal")
    cluster.wait_until_healthy()


@pytest.mark.usefixtures("shared_fallback")
def test_shared_fallback_alone_lands_nothing_and_leaves_the_id_unused(cluster: Cluster) -> None:
    test_id_stays_unused_while_every_node_fails(cluster, ["node_errors", "--loss-percent=100"], "ledger_unreachable")
