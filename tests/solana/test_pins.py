"""What the ingress pins: lookup tables that no configuration names, and the market price."""

import base64
import itertools
import struct
import time
import tomllib
import uuid
from pathlib import Path

import pytest
from solana_helpers import (
    SOL,
    Cluster,
    Json,
    build_action,
    build_transfer,
    create_address,
    wait_until,
)
from solders.compute_budget import ID as COMPUTE_BUDGET_PROGRAM
from solders.compute_budget import set_compute_unit_price
from solders.keypair import Keypair
from solders.transaction import Transaction
from swap_load import DESTINATION_COUNT, Market, create_table


def submit_until_taken(cluster: Cluster, action: Json) -> Json:
    """Repeats one id for as long as its table is not final, and takes a new one after a transient refusal."""
    request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}

    def poll_answer() -> Json | None:
        started_s = time.time()
        status, answer = cluster.call_api(0, "/v1/intents?wait_ms=60000", request)
        if status == 200 and cluster.count_answer(answer.get("reason"), started_s):
            request["intent_id"] = uuid.uuid4().hex
            return None
        assert status in (200, 503), answer
        return dict(answer) if status == 200 else None

    return wait_until("the intent has an answer", poll_answer)


@pytest.mark.tower
def test_new_table_is_usable_once_it_is_final_and_while_it_grows(cluster: Cluster, market: Market) -> None:
    table, first_count = market.create_table(), market.count_swaps()
    answers = [submit_until_taken(cluster, market.build_swap(table))]
    market.extend_table(table, [create_address()])
    answers.append(cluster.submit_intent(market.build_swap(table)))
    for answer in answers:
        transaction = cluster.node.get_transaction(answer["signature"])
        assert transaction["version"] == 0
        assert sorted(transaction["meta"]["loadedAddresses"]["writable"]) == sorted(map(str, market.destinations))
    assert market.count_swaps() == first_count + 2


def test_id_stays_unused_until_a_cached_table_has_the_entries(cluster: Cluster, market: Market) -> None:
    table = create_table(cluster.node, market.funder, market.destinations[:1])
    request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": market.build_swap(table)}
    cluster.check_rejection(request, "lookup_table_unavailable")

    market.extend_table(table, market.destinations[1:])
    answer = submit_until_taken(cluster, market.build_swap(table))
    loaded_addresses = cluster.node.get_transaction(answer["signature"])["meta"]["loadedAddresses"]
    assert len(loaded_addresses["writable"]) == DESTINATION_COUNT


def read_price(cluster: Cluster, answer: Json) -> int:
    options = {"encoding": "base64", "commitment": "confirmed"}
    text, _ = cluster.node.call_method("getTransaction", answer["signature"], options)["transaction"]
    message = Transaction.from_bytes(base64.b64decode(text)).message
    assert message.account_keys[message.instructions[1].program_id_index] == COMPUTE_BUDGET_PROGRAM
    return int(struct.unpack("<BQ", message.instructions[1].data)[1])


def test_request_without_a_price_pays_the_market_up_to_the_fee_limit(cluster: Cluster, funder: Keypair) -> None:
    node, price = cluster.node, 1_500_000

    def submit_transfer(**fields: object) -> Json:
        return cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]), **fields)

    def pay_and_find_priced_answer() -> Json | None:
        for _ in range(2):
            payment = build_transfer(funder.pubkey(), create_address(), SOL // 1000)
            node.run_transaction([set_compute_unit_price(price), payment], [funder])
        answer = submit_until_taken(cluster, build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]))
        return answer if read_price(cluster, answer) else None

    with cluster.override_config(lambda text: text.replace("price_percentile = 75", "price_percentile = 100")):
        answer = wait_until("the executors see the price", pay_and_find_priced_answer)
        assert price <= read_price(cluster, answer) <= price * 1.25
        assert submit_transfer(compute_unit_limit=1_000_000)["fee_lamports"] == 1_000_000
        assert read_price(cluster, submit_transfer(compute_unit_price=3)) == 3

        # An ingress whose node has failed follows a later rise through its peers.
        cluster.run_command("fault", "node_errors", cluster.list_names()[0], "--loss-percent=100")
        try:
            price *= 3
            wait_until(
                "the ingress has a peer's price",
                lambda: read_price(cluster, pay_and_find_priced_answer() or answer) >= price,
            )
        finally:
            cluster.run_command("heal")


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def test_restarted_ingress_does_not_take_the_clusters_price_for_the_market(cluster: Cluster) -> None:
    """The first executor is down while the cluster pays, so it needs its peers, and those need their files."""
    prices, config_paths = itertools.count(20_000_000, 1_000), [Path(each["config"]) for each in cluster.executors]
    price_paths = [path.parent / tomllib.loads(path.read_text())["data_dir"] / "own-prices" for path in config_paths]
    action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL // 100)])

    def is_reported(price: int) -> bool:
        return any(fee["prioritizationFee"] == price for fee in cluster.node.call_method("getRecentPrioritizationFees"))

    def is_stored(price: int) -> bool:
        return any(path.exists() and encode_varint(price) in path.read_bytes() for path in price_paths[1:])

    def pay_and_restart() -> bool:
        """Returns False if the payment has left the last 150 blocks before an answer has shown a lower price."""
        price = next(prices)
        cluster.run_command("fault", "kill", cluster.list_names()[0])
        request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}
        started_s = time.time()
        cluster.call_api(1, "/v1/intents", request | {"compute_unit_price": price, "compute_unit_limit": 10_000})
        outcome = cluster.read_outcome(1, str(request["intent_id"]))
        if cluster.count_answer(outcome.get("reason"), started_s) or outcome["status"] != "submitted":
            return False
        wait_until("a peer has stored the price", lambda: is_stored(price))
        cluster.restart_executors(lambda text: text)
        while True:
            paid_price = read_price(cluster, submit_until_taken(cluster, action))
            if not is_reported(price):
                return False
            if paid_price < price:
                return True

    with cluster.override_config(lambda text: text.replace("price_percentile = 75", "price_percentile = 100")):
        wait_until("the ingress ignores the cluster's price", pay_and_restart)
