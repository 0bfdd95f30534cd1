"""One audit of one cluster: the load, the record of the faults, and the closing reads."""

import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence

from bots import BACKGROUND_CAP, PROBE_CAP, Bots, Call, Settlement, create_memo_action
from dev_cluster import DevCluster
from exporter import Exporter
from history import History, Period
from ledger_rpc import LedgerRpc
from stream_readers import StreamReaders

# The closing calls go out in batches, so that each request's window opens when it is sent.
BATCH_COUNT = 80


class Audit:
    def __init__(self, cluster: DevCluster, seed: int) -> None:
        self.cluster, self.names = cluster, cluster.names
        self.random = random.Random(seed)
        self.history = History(cluster.names, is_solana=cluster.is_solana)
        self.ledger = LedgerRpc(cluster)
        self.bots = Bots(cluster, self.ledger, self.history, seed)
        self.stream_readers = StreamReaders(cluster, self.history)
        self.exporter = Exporter(cluster, self.history)
        # By kind of restart: the seconds from the start of `heal` until the recovery was complete.
        self.restart_times_s: dict[str, list[float]] = defaultdict(list)

    def configure_caps(self) -> None:
        self.history.spending_caps = [BACKGROUND_CAP, PROBE_CAP]
        self.cluster.add_capped_tokens(self.history.spending_caps)

    def choose_executors(self, count: int) -> list[str]:
        return self.random.sample(self.names, count)

    def list_others(self, names: Sequence[str]) -> list[str]:
        return [name for name in self.names if name not in names]

    @contextlib.contextmanager
    def record_period(self, kind: str, names: Sequence[str], delay_s: float = 0.0) -> Iterator[None]:
        """Enter it after the fault is applied, and leave it before the fault is undone."""
        started_at = time.time()
        yield
        self.history.periods.append(Period(kind, list(names), started_at, time.time(), delay_s))

    def expect_service(self, names: Sequence[str]) -> None:
        self.cluster.wait_until_healthy(names)
        self.bots.probe_executors(names)

    def restart_executors(self, kind: str, names: Sequence[str]) -> None:
        started_at = time.monotonic()
        self.cluster.heal_faults(names)
        self.cluster.wait_until_ready(names)
        self.restart_times_s[kind].append(time.monotonic() - started_at)

    def heal_cluster(self) -> None:
        self.cluster.heal_faults()
        self.expect_service(self.names)

    def list_ids(self, since: float = 0.0) -> list[str]:
        return list(dict.fromkeys(item.intent_id for item in self.history.exchanges if item.sent_at >= since))

    def read_outcomes(self, ids: Sequence[str]) -> None:
        """Resends or settles each of `ids`, which must end in a final answer, then reads it from every executor."""
        requests = {item.intent_id: item.request for item in self.history.exchanges[::-1] if item.request}
        calls: list[Call] = [
            requests[item] if item in requests and self.random.random() < 0.5 else Settlement(item) for item in ids
        ]
        self.bots.call_intents([(self.random.choice(self.names), call) for call in calls], "final")
        self.bots.call_intents([(name, intent_id) for intent_id in ids for name in self.names], "final")

    def repin_intents(self, ids: Sequence[str]) -> None:
        """Fires each of `ids` again with a new pin, deadline and action."""
        action = create_memo_action("last")
        for index in range(0, len(ids), BATCH_COUNT):
            requests = [self.bots.create_request(item, action, 1000) for item in ids[index : index + BATCH_COUNT]]
            self.bots.call_intents([(self.random.choice(self.names), request) for request in requests], "final")

    def complete_history(self) -> History:
        """Waits until everything that was signed has landed or expired, and adds the ledger's blocks."""
        self.ledger.wait_for_slots(self.ledger.lifetime_slots + 1)
        self.ledger.stop_polling()
        self.stream_readers.stop_reading()
        self.exporter.stop_exporting()
        self.history.alarm_counts = self.cluster.read_alarm_counts()
        self.history.disk_losses = self.cluster.disk_losses
        self.history.landings = self.ledger.read_landings()
        self.history.block_times_s = self.ledger.block_times_s
        self.history.slot_end_bounds = dict(self.ledger.slot_end_bounds)
        return self.history
