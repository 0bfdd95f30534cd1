"""Plain HTTP clients that record every call."""

import base64
import heapq
import itertools
import random
import struct
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from urllib.parse import quote

from dev_cluster import DevCluster
from history import Exchange, History, Json, SpendingCap
from ledger_rpc import MEMO_PROGRAM, SYSTEM_PROGRAM, TRANSFER_FORMAT, TRANSFER_TAG, UNHEALTHY_POSITION, LedgerRpc

LIQUIDATION: Json = {"kind": "liquidation", "position": UNHEALTHY_POSITION}
BACKGROUND_WAIT_MS = 700
# A probe must land, so its window leaves room for a slow machine. Its answer may have to wait for its expiry.
PROBE_WINDOW_MS = 2000
PROBE_WAIT_MS = 30_000
BACKGROUND_THREAD_COUNT = 400
# A call takes a round trip between regions, so this keeps the closing reads under 1,000 per second.
PROBE_THREAD_COUNT = 80
TRANSFER_LAMPORTS = 1000
# The background load asks for about four times its cap. The probes of a scenario have a token of their own.
BACKGROUND_CAP = SpendingCap("background", 3 * TRANSFER_LAMPORTS, period_s=10)
PROBE_CAP = SpendingCap("probe", 3 * TRANSFER_LAMPORTS, period_s=10)


@dataclass
class Settlement:
    intent_id: str


# A request to submit, an id to read, or a settlement.
Call = Json | str | Settlement


def create_memo_action(label: str) -> Json:
    instruction = {"program_id": MEMO_PROGRAM, "accounts": [], "data": base64.b64encode(label.encode()).decode()}
    return {"kind": "instructions", "instructions": [instruction]}


def create_transfer_action(source: str) -> Json:
    accounts = [
        {"pubkey": source, "is_signer": True, "is_writable": True},
        {"pubkey": source, "is_signer": False, "is_writable": True},
    ]
    data = base64.b64encode(struct.pack(TRANSFER_FORMAT, TRANSFER_TAG, TRANSFER_LAMPORTS)).decode()
    action = create_memo_action("transfer")
    action["instructions"].append({"program_id": SYSTEM_PROGRAM, "accounts": accounts, "data": data})
    return action


def to_intent_path(intent_id: str) -> str:
    return f"/v1/intents/{quote(intent_id, safe='')}"


class Bots:
    def __init__(self, cluster: DevCluster, ledger: LedgerRpc, history: History, seed: int) -> None:
        self.cluster, self.ledger, self.history = cluster, ledger, history
        # Solana has no simulated market.
        self.probe_action = create_memo_action("probe") if cluster.is_solana else LIQUIDATION
        self._random = random.Random(seed)
        self._numbers = itertools.count()
        self._pool = ThreadPoolExecutor(BACKGROUND_THREAD_COUNT)
        self._probe_pool = ThreadPoolExecutor(PROBE_THREAD_COUNT)
        self._futures: list[Future[Exchange]] = []
        # The background load's later steps, by time.
        self._steps: list[tuple[float, int, Callable[[], object]]] = []
        self._is_stopped = threading.Event()
        self._load: Future[None] | None = None

    def create_id(self, pattern: str, is_slot_bound: bool = False) -> str:
        return f"{f'@{self.ledger.newest_slot}:' if is_slot_bound else ''}{pattern}/{next(self._numbers)}"

    def create_request(
        self, intent_id: str, action: Json, window_ms: int = 300, age_ms: int = 0, pin_age: int | None = 0
    ) -> Json:
        triggered_at_ms = int(time.time() * 1000) - age_ms
        request = {"intent_id": intent_id, "action": action, "triggered_at_ms": triggered_at_ms, "window_ms": window_ms}
        if pin_age is not None and not intent_id.startswith("@"):
            request["pinned_slot"] = self.ledger.newest_slot - pin_age
        return request

    def call_intent(
        self, name: str, intent: Call, wait_ms: int, expected: str | None = None, token_name: str | None = None
    ) -> Exchange:
        if isinstance(intent, str):
            intent_id, request, method, path = intent, None, "GET", to_intent_path(intent)
        elif isinstance(intent, Settlement):
            intent_id, request, method = intent.intent_id, None, "POST"
            path = f"/v1/settlements/{quote(intent_id, safe='')}"
        else:
            intent_id, request, method, path = intent["intent_id"], intent, "POST", "/v1/intents"
        sent_at, timeout_s = time.time(), wait_ms / 1000 + 1
        status_code, response = self.cluster.call_executor(
            name, method, f"{path}?wait_ms={wait_ms}", request, timeout_s, token_name
        )
        exchange = Exchange(intent_id, name, request, sent_at, time.time(), status_code, response, expected)
        exchange.is_settlement, exchange.token_name = isinstance(intent, Settlement), token_name
        self.history.exchanges.append(exchange)
        return exchange

    def send_dry_run(self, name: str, intent_id: str) -> Json:
        """The call is not recorded, so a landing of its action has no cause in the history."""
        request = self.create_request(intent_id, create_memo_action("dry run"), PROBE_WINDOW_MS) | {"dry_run": True}
        response: Json = self.cluster.call_executor(name, "POST", "/v1/intents?wait_ms=2500", request, timeout_s=3.5)[1]
        return response

    def call_intents(self, calls: Iterable[tuple[str, Call]], expected: str | None) -> list[Exchange]:
        """Makes the calls concurrently. After a lost connection or a 503, a call is repeated once."""

        def call_intent(call: tuple[str, Call]) -> Exchange:
            exchange = self.call_intent(*call, PROBE_WAIT_MS, expected)
            if exchange.status_code in (None, 503):
                exchange.expected = None
                return self.call_intent(*call, PROBE_WAIT_MS, expected)
            return exchange

        return list(self._probe_pool.map(call_intent, calls))

    def probe_executors(
        self, names: Sequence[str], expected: str = "submitted", is_slot_bound: bool = False
    ) -> list[Exchange]:
        """Fires one new liquidation at each of `names`, and waits for the answers."""
        ids = {name: self.create_id("probe", is_slot_bound) for name in names}
        calls = [(name, self.create_request(ids[name], self.probe_action, PROBE_WINDOW_MS)) for name in names]
        return self.call_intents(calls, expected)

    def start_load(self, intents_per_s: float) -> None:
        self._is_stopped.clear()
        self._steps.clear()
        self._load = self._probe_pool.submit(self._run_load, intents_per_s)

    def stop_load(self) -> None:
        self._is_stopped.set()
        if self._load is not None:
            self._load.result()
        for future in self._futures:
            future.result()

    def _run_load(self, intents_per_s: float) -> None:
        next_intent_at = time.time()
        while not self._is_stopped.wait(0.002):
            if time.time() >= next_intent_at:
                next_intent_at = max(next_intent_at, time.time() - 0.1) + self._random.expovariate(intents_per_s)
                self._start_intent()
            while self._steps and self._steps[0][0] <= time.time():
                heapq.heappop(self._steps)[2]()

    def _start_call(self, intent: Call, name: str | None = None, token_name: str | None = None) -> None:
        name = name or self._random.choice(self.cluster.names)
        self._futures.append(self._pool.submit(self.call_intent, name, intent, BACKGROUND_WAIT_MS, None, token_name))

    def _schedule_step(self, max_delay_s: float, step: Callable[[], object]) -> None:
        heapq.heappush(self._steps, (time.time() + self._random.uniform(0, max_delay_s), next(self._numbers), step))

    def _start_intent(self) -> None:
        patterns = ["single", "liquidation", "unpinned", "retry", "repin", "changed", "race", "tight", "expired"]
        pattern = self._random.choice([*patterns, "settled", "settled_first", "transfer", "dry_run"])
        intent_id = self.create_id(pattern, is_slot_bound=self._random.random() < 0.25)
        action = self.probe_action if pattern in ("liquidation", "repin") else create_memo_action("first")
        request = self.create_request(intent_id, action, pin_age=None if pattern == "unpinned" else 0)
        match pattern:
            case "retry":
                self._schedule_step(2, partial(self._start_call, request))
            case "repin":
                self._schedule_step(5, lambda: self._start_call(self.create_request(intent_id, action)))
            case "changed":
                changed = create_memo_action("second")
                max_delay_s = self._random.choice([0.1, 5])
                self._schedule_step(max_delay_s, lambda: self._start_call(self.create_request(intent_id, changed)))
            case "race":
                rival = self.create_request(intent_id, create_memo_action("second"), pin_age=1)
                for name in self._random.sample(self.cluster.names, len(self.cluster.names)):
                    for copy in self._random.sample([request, rival], 2):
                        self._start_call(copy, name)
            case "tight":
                request["window_ms"] = self._random.randint(30, 130)
            case "expired":
                # An executor that trusts a wall clock 200 ms behind would send it.
                request["triggered_at_ms"] -= request["window_ms"] + self._random.randint(3, 60)
            case "settled":
                self._schedule_step(self._random.choice([0.1, 5]), partial(self._start_call, Settlement(intent_id)))
            case "settled_first":
                max_delay_s = self._random.choice([0.1, 5])
                self._schedule_step(max_delay_s, lambda: self._start_call(self.create_request(intent_id, action)))
            case "dry_run":
                self._pool.submit(self.send_dry_run, self._random.choice(self.cluster.names), intent_id)
            case "transfer":
                request["action"] = create_transfer_action(self.ledger.fee_payer)
        token_name = BACKGROUND_CAP.token_name if pattern == "transfer" else None
        self._start_call(Settlement(intent_id) if pattern == "settled_first" else request, None, token_name)
        self._schedule_step(self._random.choice([0.2, 8]), partial(self._start_call, intent_id))
