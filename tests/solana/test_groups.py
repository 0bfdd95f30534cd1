"""Two groups share the keys and the chain, and neither mistakes the other's transactions for its own."""

import hashlib
import time
import uuid
from pathlib import Path

from conftest import run_small_cluster
from solana_helpers import CONFIRMED, SOL, Cluster, Json, build_action, build_transfer, create_address, wait_until
from solders.pubkey import Pubkey

GROUP_SIZE = 5


def find_owner(intent_id: str) -> int:
    return int.from_bytes(hashlib.sha256(intent_id.encode()).digest()[4:6], "little") % 4096 // 2048


def create_id(group: int) -> str:
    return next(intent_id for intent_id in iter(lambda: uuid.uuid4().hex, "") if find_owner(intent_id) == group)


def land_transfer(cluster: Cluster, group: int, index: int) -> Json:
    """Returns the answer of the executor `index` for a new id of `group`."""
    action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL // 100)])

    def try_landing() -> Json | None:
        request = {"intent_id": create_id(group), "window_ms": 10_000, "action": action}
        started_s = time.time()
        answer = cluster.post_intent(request, "wait_ms=60000", index)[1]
        return None if cluster.count_answer(answer.get("reason"), started_s) else answer

    answer = wait_until(f"an intent of group={group} has an answer", try_landing)
    assert answer["status"] == "submitted", answer
    return answer


def test_landings_and_records_of_another_group_raise_no_alarm(tmp_path: Path) -> None:
    with run_small_cluster(tmp_path, "alpenglow", "--group-count=2") as cluster:
        answers = [land_transfer(cluster, group, GROUP_SIZE * (1 - group)) for group in (0, 1)]

        # While g0 is down, g1 lands an intent, and a record that removes one of its members.
        cluster.run_command("fault", "kill", "g0", cluster.list_names()[-1])
        answers.append(land_transfer(cluster, 1, GROUP_SIZE))
        unused_id = create_id(1)
        assert cluster.call_api(GROUP_SIZE, f"/v1/settlements/{unused_id}?wait_ms=60000", {})[1]["status"] == "refused"
        record_address = Pubkey((1).to_bytes(16, "little") + b"quorate.record.1")
        assert cluster.node.call_method("getSignaturesForAddress", str(record_address), CONFIRMED)
        cluster.run_command("heal")
        cluster.wait_until_ready()

        indexes, height = range(2 * GROUP_SIZE), cluster.node.get_height() + 2 * cluster.lifetime_slots
        wait_until("all have followed", lambda: all(cluster.get_status(i)["followed_slot"] >= height for i in indexes))
        assert [cluster.get_status(index)["alarm_count"] for index in indexes] == [0] * len(indexes)
        for index in (0, GROUP_SIZE):
            for answer in answers:
                assert cluster.read_outcome(index, str(answer["intent_id"]))["signature"] == answer["signature"]
