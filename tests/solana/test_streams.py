"""The example keeper on a validator with the Geyser plugin. `measure_keeper.py` is the long version, with figures."""

import os
import signal
import uuid

import pytest
from solana_helpers import SOL, Cluster, build_action, build_transfer, send_request, wait_until
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey
from solders.token import ID as TOKEN_PROGRAM
from token_book import ALLOWANCE, APPROVE, MIN_AMOUNT, RESERVE, STALL_REASONS, Book, Keepers, apply_watch_rule
from token_helpers import build_amount_instruction, get_token_balance

CLOSE_ACCOUNT = 9

pytestmark = [pytest.mark.streams, pytest.mark.tower]


def submit_sweep(cluster: Cluster, book: Book, address: Pubkey, allowance: int = ALLOWANCE) -> str:
    """Returns the status or the refusal reason of the first attempt that no stall has affected."""

    def submit_attempt() -> str | None:
        request = {"intent_id": uuid.uuid4().hex, "window_ms": 5000, "action": book.build_sweep(address, allowance)}
        status, answer = cluster.call_api(0, "/v1/intents?wait_ms=60000", request)
        assert status in (200, 503), f"status={status}, answer={answer}"
        result = answer.get("reason", answer.get("status"))
        return str(result) if status == 200 and result not in STALL_REASONS else None

    return wait_until("a sweep has its answer", submit_attempt, 0.2)


def has_only_reserve(book: Book, address: Pubkey) -> bool:
    return RESERVE <= get_token_balance(book.node, address) < RESERVE + MIN_AMOUNT


def wait_for_rules(cluster: Cluster, book: Book) -> None:
    """An executor that lacks the rule refuses a dry run for another reason."""
    action = book.build_sweep(book.addresses[-1], 0)

    def has_rule(index: int) -> bool:
        request = {"intent_id": "probe", "dry_run": True, "window_ms": 2000, "action": action}
        return bool(cluster.call_api(index, "/v1/intents", request)[1].get("reason") == "strategy_declined")

    wait_until("all have read the accounts", lambda: all(map(has_rule, range(len(cluster.executors)))), 0.2)
    cluster.wait_until_healthy()


def check_departures(cluster: Cluster, book: Book) -> None:
    """An account that a filter no longer selects gets no update, and must not keep its last value."""
    owner, reassigned, closed = book.funder.pubkey(), book.addresses.pop(0), book.addresses.pop(0)
    book.node.run_transaction([book.build_deposit(reassigned, 2 * RESERVE)], [book.funder])
    signer = AccountMeta(owner, True, True)
    instructions = [
        build_amount_instruction(APPROVE, reassigned, owner, owner, ALLOWANCE),
        Instruction(TOKEN_PROGRAM, bytes([CLOSE_ACCOUNT]), [AccountMeta(closed, False, True), signer, signer]),
        build_transfer(owner, closed, SOL // 100),
    ]
    book.node.run_transaction(instructions, [book.funder])
    assert [submit_sweep(cluster, book, each) for each in (reassigned, closed)] == ["account_not_watched"] * 2


def test_keepers_sweep_each_change_once_while_executors_and_streams_fail(streaming_cluster: Cluster) -> None:
    cluster, names = streaming_cluster, streaming_cluster.list_names()
    book = Book(cluster.node, cluster.node.create_funded_keypair(100 * SOL), cluster.fee_payer, 400)
    assert submit_sweep(cluster, book, book.addresses[0]) == "account_not_watched"
    pids = [executor["pid"] for executor in cluster.executors]
    apply_watch_rule(cluster, book)
    wait_for_rules(cluster, book)
    assert [executor["pid"] for executor in cluster.load_description()["executors"]] == pids
    check_departures(cluster, book)

    def count_fetches(index: int) -> int:
        return int(send_request(cluster.get_node_url(index))[1].get("getBlock", 0))

    def follows_without_fetches(index: int) -> bool:
        fetch_count, slot = count_fetches(index), cluster.get_status(index)["followed_slot"]
        keepers.wait_for_sweeps(10)
        wait_until("ten more blocks are followed", lambda: cluster.get_status(index)["followed_slot"] >= slot + 10)
        return count_fetches(index) == fetch_count

    config = cluster.load_description()["client_config"]
    with Keepers(book, config, cluster.get_websocket_url(), count=2) as keepers:
        with book.run_deposits(sweeps_per_s=10, changes_per_s=100):
            wait_until("an executor needs no getBlock", lambda: follows_without_fetches(3))
            cluster.run_command("fault", "kill", names[0])
            cluster.run_command("fault", "node_cut_stream", names[3])
            wait_until("the cut is reported", lambda: "stream of" in str(cluster.get_status(3)["ledger"]["errors"]))
            keepers.wait_for_sweeps(30)
            cluster.run_command("heal")
            cluster.wait_until_healthy()
            # No quorum is left without the two that have failed before.
            cluster.run_command("fault", "node_cut_stream", names[1], names[2])
            keepers.wait_for_sweeps(30)
            wait_until("the stream has resumed", lambda: follows_without_fetches(3))
            cluster.run_command("heal")
        print(dict(keepers.check_sweeps()))

        # The restored allowance names an id that has landed.
        positions, owner = book.read_positions(), book.funder.pubkey()
        address = next(address for address in book.addresses if positions[str(address)][1] != ALLOWANCE)
        approval = build_amount_instruction(APPROVE, address, book.delegate, owner, ALLOWANCE)
        book.node.run_transaction([approval, book.build_deposit(address, RESERVE)], [book.funder])
        wait_until("the account is swept again", lambda: has_only_reserve(book, address), 0.2)

    # Without a quorum of streams, a sweep leaves its id unused, and other actions go on.
    cluster.run_command("fault", "node_cut_stream", *names[:3])
    for index in range(3):
        wait_until("it has no stream", lambda index=index: "stream of" in str(cluster.get_status(index)["ledger"]))
    height = cluster.node.get_height()
    wait_until("the last streamed block is old", lambda: cluster.get_status(0)["pin_slot"] > height + 2)
    request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": book.build_sweep(address, ALLOWANCE)}
    cluster.check_rejection(request, "stale_feed")
    assert cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, owner, 1)]))["status"] == "submitted"
    cluster.run_command("heal")

    # The restarted validator has no blocks to replay.
    validator_pid = cluster.load_description()["ledger"]["pid"]
    os.kill(validator_pid, signal.SIGKILL)
    wait_until("the validator has exited", lambda: not os.path.exists(f"/proc/{validator_pid}"))
    cluster.run_command("heal")
    wait_for_rules(cluster, book)
    book.node.run_transaction([book.build_deposit(address, 2 * RESERVE)], [book.funder])
    assert submit_sweep(cluster, book, address, book.read_positions()[str(address)][1]) == "submitted"
    assert has_only_reserve(book, address)
