"""A steady load of transfers, and the comparison of its answers with the chain."""

import itertools
import threading
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from solana_helpers import SOL, Cluster, Json, build_action, build_transfer, create_address, wait_until

LAMPORTS = SOL // 1000


def check_outcomes(
    cluster: Cluster, answers: dict[str, list[Json]], count_transfers: Callable[[], float]
) -> list[Json]:
    """Compares the final `answers` of each id with every executor's record and with the chain. Returns the outcomes.
    `count_transfers` derives the number of successful intents from the recipient's balance."""

    def summarize_answer(answer: Json) -> tuple[object, ...]:
        return answer["status"], answer.get("signature"), answer.get("slot"), answer.get("has_failed")

    def read_outcome(intent_id: str) -> Json:
        records = [cluster.read_outcome(index, intent_id) for index in range(len(cluster.executors))]
        # A read may find no record, and a later one the refusal that a recovering executor has proved.
        known = [record for record in answers[intent_id] + records if record["status"] != "unknown"]
        assert len({summarize_answer(record) for record in known}) <= 1, f"intent_id={intent_id}, records={known}"
        assert len(known) >= len(records) or not any(record["status"] == "submitted" for record in known), records
        return known[0] if known else records[0]

    with ThreadPoolExecutor(48) as pool:
        outcomes = list(pool.map(read_outcome, answers))
    expiry_height = cluster.node.get_height("processed") + cluster.lifetime_slots
    wait_until("every transaction has expired", lambda: cluster.node.get_height() > expiry_height)
    for intent_id, outcome in zip(answers, outcomes, strict=True):
        landings = [(each["signature"], each["slot"]) for each in cluster.node.list_landings(intent_id)]
        expected = [(outcome["signature"], outcome["solana_slot"])] if outcome["status"] == "submitted" else []
        assert landings == expected, f"intent_id={intent_id}, outcome={outcome}"
    success_count = sum(outcome["status"] == "submitted" and not outcome["has_failed"] for outcome in outcomes)
    assert count_transfers() == success_count
    return outcomes


class TransferLoad:
    """Fires each id at two executors, and once more 100 ms later at a third, where it can get another pin."""

    def __init__(self, cluster: Cluster, rate_per_s: float, window_ms: int = 1000) -> None:
        self.window_ms = window_ms
        self.cluster, self.rate_per_s, self.recipient = cluster, rate_per_s, create_address()
        self.answers: dict[str, list[Json]] = {}
        self.error_codes: dict[str, list[str]] = {}
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.fire_intents)

    def __enter__(self) -> "TransferLoad":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        self.thread.join()

    def fire_intents(self) -> None:
        action = build_action([build_transfer(self.cluster.fee_payer, self.recipient, LAMPORTS)])

        def send_copy(index: int, request: Json, delay_s: float, wait_ms: int) -> None:
            time.sleep(delay_s)
            path = f"/v1/intents?wait_ms={wait_ms}"
            status, answer = self.cluster.call_api(index % len(self.cluster.executors), path, request)
            if status == 200:
                self.answers[request["intent_id"]].append(answer)
            elif status == 503:
                self.error_codes.setdefault(request["intent_id"], []).append(answer["error"]["code"])

        with ThreadPoolExecutor(1000) as pool:
            for index in itertools.count():
                if self.is_stopped.wait(1 / self.rate_per_s):
                    return
                request = {"intent_id": uuid.uuid4().hex, "window_ms": self.window_ms, "action": action}
                self.answers[request["intent_id"]] = []
                for offset, delay_s, wait_ms in [(0, 0, 30_000), (1, 0, 0), (3, 0.1, 0)]:
                    pool.submit(send_copy, index + offset, request, delay_s, wait_ms)

    def wait_for_landings(self, count: int) -> None:
        balance = self.cluster.node.get_balance(self.recipient) + count * LAMPORTS
        wait_until(f"{count} more transfers land", lambda: self.cluster.node.get_balance(self.recipient) >= balance)

    def count_rejections(self) -> Counter[str]:
        """Counts the codes of the ids whose three copies all got a 503."""
        return Counter(code for codes in self.error_codes.values() if len(codes) == 3 for code in codes)

    def check_answers(self) -> Counter[str]:
        """Returns the number of ids with each status or refusal reason."""
        outcomes = check_outcomes(
            self.cluster, self.answers, lambda: self.cluster.node.get_balance(self.recipient) / LAMPORTS
        )
        statuses = [self.cluster.call_api(index, "/v1/status")[1] for index in range(len(self.cluster.executors))]
        assert not any(status["alarm_count"] for status in statuses), statuses
        return Counter(outcome.get("reason", outcome["status"]) for outcome in outcomes)
