"""The record of an audit: what clients sent and received, what the faults ruled out, and what the ledger holds.

All times are Unix time in seconds, on the audit's clock.
"""

import dataclasses
import hashlib
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Exchange:
    """One HTTP call for one intent."""

    intent_id: str
    executor: str
    # The body of a submission; `None` for a read or a settlement.
    request: Json | None
    sent_at: float
    received_at: float
    # `None` if the connection failed or timed out, which leaves a POST in doubt.
    status_code: int | None
    response: Json
    # What the faults at the time require of the answer: "submitted", "final", or "refused:REASON".
    expected: str | None = None
    is_settlement: bool = False
    # The name of the API token, unless it is the cluster's own.
    token_name: str | None = None

    def may_consume_id(self) -> bool:
        return (self.request is not None or self.is_settlement) and not self.is_rejected()

    def is_final(self) -> bool:
        return self.status_code == 200

    def is_rejected(self) -> bool:
        return self.status_code is not None and self.status_code >= 400

    def get_deadline(self) -> float:
        assert self.request is not None, f"a GET has no deadline: intent_id={self.intent_id}"
        return float(self.request["triggered_at_ms"] + self.request["window_ms"]) / 1000


@dataclass
class Period:
    """An interval during all of which a fault held for `executors`."""

    # "minority": they reach no quorum. "no_ledger": no submission arrives. "wrong_price": their feed is corrupt.
    # "one_way": they hear their peers, who do not hear them. "ledger_delay": submissions are held for `delay_s`.
    # "stopped": a majority has confirmed the emergency stop.
    kind: str
    executors: list[str]
    started_at: float
    ended_at: float
    delay_s: float = 0.0

    def contains(self, first_time: float, last_time: float) -> bool:
        return self.started_at <= first_time and last_time < self.ended_at


@dataclass
class Landing:
    """A transaction in a block."""

    intent_key: str
    signature: str
    slot: int
    # The pin that its blockhash implies.
    pinned_slot: int
    # "liquidation" if it names the audit's position, else the text of its first memo.
    action_label: str
    # The sum of its System transfers.
    transfer_lamports: int = 0
    has_failed: bool = False
    fee_lamports: int = 0


@dataclass
class StreamPass:
    """The outcomes that one executor gave from `earliest`, until it invalidated the cursor or the audit ended."""

    executor: str
    outcomes: list[Json] = field(default_factory=list)


@dataclass
class Export:
    """One run of `quorate outcomes`."""

    started_at: float
    # The values of `--since` and `--token`.
    since: float
    token_name: str | None
    exit_code: int
    rows: list[Json]
    error_text: str = ""

    def describe_call(self) -> str:
        return f"started_at={self.started_at}, since={self.since}, token_name={self.token_name}"


@dataclass
class SpendingCap:
    """The `max_transfer_lamports_per_period` of one API token."""

    token_name: str
    lamports: int
    period_s: int


@dataclass
class Retention:
    """The `slot_bound_retention_slots` of every executor from `started_at` on."""

    slot_count: int
    started_at: float


@dataclass
class History:
    executor_names: list[str]
    exchanges: list[Exchange] = field(default_factory=list)
    periods: list[Period] = field(default_factory=list)
    landings: list[Landing] = field(default_factory=list)
    # By slot: the start of the last `getSlot` call that did not see it complete, and the end of the first that did.
    slot_end_bounds: dict[int, tuple[float, float]] = field(default_factory=dict)
    # By slot: the block's timestamp, in whole seconds.
    block_times_s: dict[int, int] = field(default_factory=dict)
    # An executor's passes are in the order of time.
    stream_passes: list[StreamPass] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    # The executor and the time of each wipe, rollback or restored backup.
    disk_losses: list[tuple[str, float]] = field(default_factory=list)
    spending_caps: list[SpendingCap] = field(default_factory=list)
    retention: Retention | None = None
    # By executor, at the end.
    alarm_counts: dict[str, int] = field(default_factory=dict)
    # On Solana, a transaction that was sent in time can land until its expiry.
    is_solana: bool = False
    # Without receipts from the ledger, a pending answer may have a provisional result.
    has_receipts: bool = True

    def find_unstreamed_ids(self) -> dict[str, list[str]]:
        """Returns the ids with a final answer that the last pass of some executors lacks, and those executors.

        A read stores nothing, and executors do not exchange the refusals of slot-bound ids past the retention.
        """
        keys = {item.executor: {outcome["intent_key"] for outcome in item.outcomes} for item in self.stream_passes}
        retention_started_at = self.retention.started_at if self.retention else float("inf")
        ids = {
            exchange.intent_id
            for exchange in self.exchanges
            if exchange.is_final()
            and exchange.may_consume_id()
            and not (exchange.intent_id.startswith("@") and exchange.sent_at >= retention_started_at)
        }
        missing = {item: [name for name in keys if compute_intent_key(item) not in keys[name]] for item in ids}
        return {intent_id: names for intent_id, names in missing.items() if names}

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(dataclasses.asdict(self)))


def compute_intent_key(intent_id: str) -> str:
    return hashlib.sha256(intent_id.encode()).hexdigest()[:32]
