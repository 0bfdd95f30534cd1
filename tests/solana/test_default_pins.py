"""A request without a pin is built from state that is at least as new as what its bot has seen."""

import itertools
import time
import uuid

import pytest
from solana_helpers import (
    CONFIRMED,
    SOL,
    Cluster,
    Json,
    build_action,
    build_top_up,
    build_transfer,
    create_address,
    wait_until,
)
from solders.keypair import Keypair
from solders.pubkey import Pubkey

STEP_LAMPORTS = SOL // 100


@pytest.mark.tower
def test_strategy_sees_the_confirmed_change_that_triggered_it(
    cluster: Cluster, funder: Keypair, watched_account: Pubkey
) -> None:
    """The strategy declines only if its state has the deposit."""
    for index in range(10):
        target = cluster.node.get_balance(watched_account) + STEP_LAMPORTS
        cluster.node.run_transaction([build_transfer(funder.pubkey(), watched_account, STEP_LAMPORTS)], [funder], 0.005)
        answer = cluster.submit_intent(build_top_up(watched_account, target), index=index % len(cluster.executors))
        assert answer.get("reason") == "strategy_declined", answer


def test_pin_of_instructions_is_at_least_the_confirmed_height(cluster: Cluster) -> None:
    """After a quarter of its window, such a request does without the block. Only those that were taken sooner count."""
    indexes, heights = itertools.cycle(range(len(cluster.executors))), dict[str, tuple[int, float]]()

    def start_transfer() -> bool:
        action = build_action([build_transfer(cluster.fee_payer, create_address(), STEP_LAMPORTS)])
        request: Json = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}
        height = cluster.node.get_height()
        wait_until("a block is confirmed", lambda: cluster.node.get_height() > height, 0.002)
        started_s = time.time()
        assert cluster.post_intent(request, "wait_ms=0", next(indexes))[0] in (200, 202)
        if time.time() < started_s + 0.45:
            heights[request["intent_id"]] = (height, started_s)
        return len(heights) == 10

    wait_until("ten requests were taken in time", start_transfer, 0)
    for intent_id, (height, started_s) in heights.items():
        outcome = cluster.read_outcome(0, intent_id)
        assert cluster.count_answer(outcome.get("reason"), started_s) or outcome["pinned_slot"] > height, outcome


def test_dry_run_sees_the_confirmed_change_that_triggered_it(
    cluster: Cluster, funder: Keypair, watched_account: Pubkey
) -> None:
    for index in range(10):
        target = cluster.node.get_balance(watched_account) + STEP_LAMPORTS
        cluster.node.run_transaction([build_transfer(funder.pubkey(), watched_account, STEP_LAMPORTS)], [funder], 0.005)
        action = build_top_up(watched_account, target)
        answer = cluster.submit_intent(action, index=index % len(cluster.executors), dry_run=True)
        assert answer.get("reason") == "strategy_declined", answer


@pytest.mark.parametrize("trail_ms", [0, 400])
def test_strategy_sees_a_landing_that_another_executor_has_answered(
    cluster: Cluster, watched_account: Pubkey, trail_ms: int
) -> None:
    """With `trail_ms`, the second ingress and two peers learn of each block late, and so does the quorum's pin."""
    if trail_ms:
        cluster.run_command("fault", "node_trail", *cluster.list_names()[2:], f"--delay-ms={trail_ms}")
    try:
        for _ in range(10):
            target = cluster.node.get_balance(watched_account) + STEP_LAMPORTS
            action = build_top_up(watched_account, target)
            assert cluster.submit_intent(action, window_ms=3000)["status"] == "submitted"
            assert cluster.submit_intent(action, index=4, window_ms=3000).get("reason") == "strategy_declined"
            assert cluster.node.get_balance(watched_account) == target
    finally:
        cluster.run_command("heal")
    cluster.wait_until_healthy()


def test_pin_follows_an_answered_landing_at_an_ingress_with_a_trailing_node_and_slow_links(
    cluster: Cluster, watched_account: Pubkey
) -> None:
    """Neither its node nor a heartbeat has shown the landing's block to the last executor when the request arrives."""
    name, transfer = cluster.list_names()[4], build_transfer(cluster.fee_payer, create_address(), STEP_LAMPORTS)
    cluster.run_command("fault", "node_trail", name, "--delay-ms=500")
    cluster.run_command("fault", "delay", name, "--delay-ms=250")
    try:
        for is_strategy in [False, True]:
            target = cluster.node.get_balance(watched_account) + STEP_LAMPORTS
            top_up = build_top_up(watched_account, target)
            landing = cluster.submit_intent(top_up)
            answer = cluster.submit_intent(top_up if is_strategy else build_action([transfer]), index=4, window_ms=4000)
            if is_strategy:
                assert answer.get("reason") == "strategy_declined", (landing, answer)
            else:
                assert answer["pinned_slot"] >= landing["slot"], (landing, answer)
            assert cluster.node.get_balance(watched_account) == target
    finally:
        cluster.run_command("heal")
    cluster.wait_until_healthy()


def test_ingress_without_a_node_leaves_the_id_of_a_strategy_unused(cluster: Cluster, watched_account: Pubkey) -> None:
    action = build_top_up(watched_account, cluster.node.get_balance(watched_account) + STEP_LAMPORTS)
    cluster.run_command("fault", "node_errors", cluster.list_names()[0], "--loss-percent=100")
    try:
        cluster.check_rejection({"intent_id": uuid.uuid4().hex, "action": action}, "stale_feed")
        assert cluster.submit_intent(action, index=1)["status"] == "submitted"
    finally:
        cluster.run_command("heal")
    cluster.wait_until_healthy()


def test_pin_waits_for_the_min_solana_slot_or_leaves_the_id_unused(cluster: Cluster) -> None:
    action = build_action([build_transfer(cluster.fee_payer, create_address(), STEP_LAMPORTS)])
    min_slot = cluster.node.call_method("getSlot", CONFIRMED) + 2
    answer = cluster.submit_intent(action, min_solana_slot=min_slot, window_ms=3000)
    assert answer["pinned_slot"] >= cluster.node.get_block_height(min_slot)
    request = {"intent_id": uuid.uuid4().hex, "action": action, "min_solana_slot": min_slot + 10_000}
    cluster.check_rejection(request, "stale_feed")
