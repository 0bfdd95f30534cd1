"""Refusals, starts and stops that need an epoch record, and so a transaction of the record payer."""

import contextlib
import time
import uuid
from collections.abc import Iterator

import pytest
from solana_helpers import CONFIRMED, SOL, Cluster, build_action, build_transfer, create_address, wait_until
from solders.pubkey import Pubkey

RECORD_ADDRESS = Pubkey(bytes(16) + b"quorate.record.1")
RECORD_FEE_LAMPORTS = 15_000
# A start reads 160 blocks, and uses the address index if over 128 remain.
DOWNTIME_BLOCK_COUNT = 320


def list_records(cluster: Cluster) -> list[str]:
    """Returns the signatures, the newest first."""
    entries = cluster.node.call_method("getSignaturesForAddress", str(RECORD_ADDRESS), CONFIRMED)
    assert all(entry["err"] is None for entry in entries), entries
    return [entry["signature"] for entry in entries]


def refuse_intent(cluster: Cluster, index: int = 0) -> str:
    intent_id = uuid.uuid4().hex
    status, answer = cluster.call_api(index, f"/v1/settlements/{intent_id}?wait_ms=60000", {})
    assert (status, answer.get("reason")) == (200, "not_started"), answer
    return intent_id


def land_transfer(cluster: Cluster, index: int = 0) -> str:
    answer = cluster.submit_intent(
        build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]), index=index
    )
    assert answer["status"] == "submitted", answer
    return str(answer["intent_id"])


def restart_executors(cluster: Cluster, indexes: list[int]) -> None:
    names = [cluster.list_names()[index] for index in indexes]
    cluster.run_command("fault", "kill", *names)
    started_at = time.monotonic()
    cluster.run_command("heal", *names)
    wait_until("they are ready", lambda: all(cluster.call_api(index, "/readyz")[0] == 200 for index in indexes))
    print(f"{names} were ready after {time.monotonic() - started_at:.1f} s")


@contextlib.contextmanager
def kill_executors(cluster: Cluster, indexes: list[int]) -> Iterator[None]:
    cluster.wait_until_healthy()
    cluster.run_command("fault", "kill", *(cluster.list_names()[index] for index in indexes))
    try:
        yield
    finally:
        cluster.run_command("heal")
        cluster.wait_until_ready()


@pytest.mark.tower
def test_refusal_and_restart_go_on_after_a_record_while_an_executor_is_down(cluster: Cluster) -> None:
    with kill_executors(cluster, [4]):
        record_count, started_at = len(list_records(cluster)), time.monotonic()
        refused_id = refuse_intent(cluster)
        print(f"the first refusal took {time.monotonic() - started_at:.1f} s")
        restart_executors(cluster, [1])
        records = list_records(cluster)
        assert len(records) > record_count
        transaction = cluster.node.get_transaction(records[0])
        assert transaction["transaction"]["message"]["accountKeys"][0] == cluster.load_description()["record_payer"]
        assert transaction["meta"]["fee"] == RECORD_FEE_LAMPORTS
        landed_id = land_transfer(cluster, 1)
    for index in range(len(cluster.executors)):
        assert [cluster.read_outcome(index, each)["status"] for each in (refused_id, landed_id)] == [
            "refused",
            "submitted",
        ]


@pytest.mark.tower
def test_three_executors_start_from_each_other_and_keep_their_answers(cluster: Cluster) -> None:
    """The Tower validator starts with its block times about 60 s ahead of the executors' clocks."""
    with kill_executors(cluster, [3, 4]):
        refused_id, landed_id = refuse_intent(cluster), land_transfer(cluster)
        restart_executors(cluster, [0, 1, 2])
        assert [cluster.read_outcome(2, each)["status"] for each in (refused_id, landed_id)] == ["refused", "submitted"]
        land_transfer(cluster, 2)
        refuse_intent(cluster, 1)


def test_stop_completes_while_an_executor_is_down_and_a_stopped_cluster_lands_records(cluster: Cluster) -> None:
    with kill_executors(cluster, [4]):
        try:
            cluster.run_command("stop")
            record_count = len(list_records(cluster))
            restart_executors(cluster, [1])
            assert len(list_records(cluster)) > record_count
            assert cluster.get_status(1)["is_stopped"]
        finally:
            cluster.run_command("heal")
            cluster.wait_until_ready()
            cluster.run_command("resume")
    cluster.wait_until_healthy()
    land_transfer(cluster)


@pytest.mark.parametrize("indexes", [[0, 1, 2, 3, 4], [0, 1, 2]])
def test_cold_start_skips_the_blocks_of_a_long_downtime(cluster: Cluster, indexes: list[int]) -> None:
    names = [cluster.list_names()[index] for index in indexes]

    def count_index_passes() -> list[int]:
        paths = [next(cluster.data_dir.rglob(f"{name}.log")) for name in names]
        return [path.read_text().count("read only the blocks that name the cluster's keys") for path in paths]

    landed_id, earlier_counts = land_transfer(cluster), count_index_passes()
    with kill_executors(cluster, [0, 1, 2, 3, 4]):
        end_height = cluster.node.get_height() + DOWNTIME_BLOCK_COUNT
        wait_until("the downtime ends", lambda: cluster.node.get_height() > end_height, 1)
        started_at = time.monotonic()
        cluster.run_command("heal", *names)
        wait_until("they are ready", lambda: all(cluster.call_api(index, "/readyz")[0] == 200 for index in indexes))
        wait_until(
            "they have followed the downtime",
            lambda: all(cluster.get_status(index)["followed_slot"] > end_height for index in indexes),
        )
        print(f"{names} had followed the downtime after {time.monotonic() - started_at:.1f} s")
        assert all(count > earlier for count, earlier in zip(count_index_passes(), earlier_counts, strict=True))
        assert cluster.read_outcome(1, landed_id)["status"] == "submitted"
    cluster.wait_until_healthy()
    land_transfer(cluster)
