"""A bot whose token transfers, like an aggregator's swaps, fit a transaction only with a lookup table that is new."""

import dataclasses
import itertools
import random
import struct
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from solana_helpers import CONFIRMED, Cluster, Json, Node, build_action, create_address
from solders.address_lookup_table_account import ID as LOOKUP_TABLE_PROGRAM
from solders.address_lookup_table_account import derive_lookup_table_address
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.system_program import ID as SYSTEM_PROGRAM
from token_helpers import build_token_transfer, create_mint, create_token_account, get_token_balance
from transfer_load import check_outcomes

DESTINATION_COUNT = 24
WINDOW_MS = 2000
TABLE_LIFETIME_S = 2
CREATE_TABLE, EXTEND_TABLE = 0, 2


def build_table_instruction(table: Pubkey, owner: Pubkey, data: bytes) -> Instruction:
    accounts = [AccountMeta(table, False, True), *[AccountMeta(owner, True, True)] * 2]
    return Instruction(LOOKUP_TABLE_PROGRAM, data, [*accounts, AccountMeta(SYSTEM_PROGRAM, False, False)])


def build_extension(table: Pubkey, owner: Pubkey, addresses: list[Pubkey]) -> Instruction:
    data = struct.pack("<IQ", EXTEND_TABLE, len(addresses)) + b"".join(map(bytes, addresses))
    return build_table_instruction(table, owner, data)


def create_table(node: Node, owner: Keypair, addresses: list[Pubkey]) -> Pubkey:
    """Returns once the table is confirmed."""
    recent_slot = node.call_method("getSlot", CONFIRMED) - 1
    table, bump = derive_lookup_table_address(owner.pubkey(), recent_slot)
    creation = build_table_instruction(table, owner.pubkey(), struct.pack("<IQB", CREATE_TABLE, recent_slot, bump))
    node.run_transaction([creation, build_extension(table, owner.pubkey(), addresses)], [owner])
    return table


class Market:
    """The token accounts of the swaps. Each swap moves one token to every destination."""

    def __init__(self, cluster: Cluster, funder: Keypair) -> None:
        self.cluster, self.funder, node = cluster, funder, cluster.node
        mint = create_mint(node, funder)
        self.source = create_token_account(node, funder, mint, cluster.fee_payer, 10**12)
        with ThreadPoolExecutor(DESTINATION_COUNT) as pool:
            owners = [create_address() for _ in range(DESTINATION_COUNT)]
            self.destinations = list(pool.map(lambda owner: create_token_account(node, funder, mint, owner, 0), owners))

    def create_table(self) -> Pubkey:
        return create_table(self.cluster.node, self.funder, random.sample(self.destinations, DESTINATION_COUNT))

    def extend_table(self, table: Pubkey, addresses: list[Pubkey]) -> None:
        self.cluster.node.run_transaction([build_extension(table, self.funder.pubkey(), addresses)], [self.funder])

    def build_swap(self, table: Pubkey) -> Json:
        transfers = [build_token_transfer(self.source, each, self.cluster.fee_payer, 1) for each in self.destinations]
        return build_action(transfers, lookup_tables=[str(table)])

    def count_swaps(self) -> int:
        (balance,) = {get_token_balance(self.cluster.node, destination) for destination in self.destinations}
        return balance


@dataclasses.dataclass
class Swap:
    """A swap that has its answer. An executor has taken the request that was sent at `taken_s`. Both are Unix times."""

    started_s: float
    taken_s: float
    answer: Json

    def is_late(self) -> bool:
        return self.taken_s >= self.started_s + WINDOW_MS / 1000


class SwapLoad:
    """Fires swaps at the executors in turn, and at the next one after a 503, while the tables' owner extends each table
    and replaces it. With `renews_windows`, the window of a swap starts when an executor takes it."""

    def __init__(self, market: Market, rate_per_s: float, renews_windows: bool = False) -> None:
        self.renews_windows = renews_windows
        self.swaps_by_index: dict[int, Swap] = {}
        self.market, self.cluster, self.rate_per_s = market, market.cluster, rate_per_s
        self.table, self.first_count = market.create_table(), market.count_swaps()
        self.answers: dict[str, list[Json]] = {}
        self.answer_times_s: list[float] = []
        self.error_counts = Counter[str]()
        self.is_stopped = threading.Event()
        self.pool = ThreadPoolExecutor(2)

    def __enter__(self) -> "SwapLoad":
        self.tasks = [self.pool.submit(self.fire_swaps), self.pool.submit(self.replace_tables)]
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        for task in self.tasks:
            task.result()

    def replace_tables(self) -> None:
        while not self.is_stopped.is_set():
            replacement_time = time.monotonic() + TABLE_LIFETIME_S
            while time.monotonic() < replacement_time:
                self.market.extend_table(self.table, [create_address()])
            self.table = self.market.create_table()

    def fire_swaps(self) -> None:
        with ThreadPoolExecutor(256) as pool:
            calls = []
            while not self.is_stopped.wait(1 / self.rate_per_s):
                calls.append(pool.submit(self.submit_swap, len(calls)))
            for call in calls:
                call.result()

    def submit_swap(self, first_index: int) -> None:
        started, intent_id = time.time(), uuid.uuid4().hex
        request: Json = {"intent_id": intent_id, "window_ms": WINDOW_MS, "action": self.market.build_swap(self.table)}
        if not self.renews_windows:
            request["triggered_at_ms"] = int(started * 1000)
        self.answers[intent_id], taken_s = [], 0.0
        for index in itertools.count(first_index):
            sent_s = time.time()
            status, answer = self.cluster.call_api(index % len(self.cluster.executors), "/v1/intents", request)
            if status in (200, 202):
                taken_s = taken_s or sent_s
            if status == 200:
                self.swaps_by_index[first_index] = Swap(started, taken_s, answer)
                self.answers[intent_id].append(answer)
                self.answer_times_s.append(time.time() - started)
                return
            assert status in (0, 202, 503), f"status={status}, answer={answer}"
            if status != 202:
                self.error_counts[answer.get("error", {}).get("code", "no_connection")] += 1
                time.sleep(0.02)
            assert time.time() < started + 60, f"intent_id={intent_id} has no answer: {answer}"

    def count_timely_series(self, first_index: int) -> int:
        """Returns the most consecutive swaps from `first_index` on that have landed from their first windows."""
        swaps = map(self.swaps_by_index.get, range(first_index, len(self.answers)))
        flags = [swap is not None and not swap.is_late() and swap.answer["status"] == "submitted" for swap in swaps]
        return max((sum(series) for _, series in itertools.groupby(flags)), default=0)

    def check_answers(self) -> Counter[str]:
        """Compares every answer with the chain. Returns the number of ids with each status or refusal reason."""
        outcomes = check_outcomes(self.cluster, self.answers, lambda: self.market.count_swaps() - self.first_count)
        return Counter("failed" if each.get("has_failed") else each.get("reason", each["status"]) for each in outcomes)
