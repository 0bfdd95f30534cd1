"""Runs the scenarios of sdk/routing-scenarios.toml."""

import collections
import heapq
import itertools
import tomllib
from pathlib import Path
from typing import Any

import pytest
from quorate import InDoubtError, Pending, RejectedError, Submitted
from quorate.encoding import ENCODED_PING, MAX_INTENT_BYTES, PING_TAG
from quorate.routing.call import Call
from quorate.routing.link_table import LinkTable
from quorate.routing.router import Router
from quorate.v1.executor_pb2 import ServerState

SUITE = tomllib.loads((Path(__file__).parents[2] / "routing-scenarios.toml").read_text())
READY = {"pin_slot": 100, "is_ready": True, "has_quorum": True}
ANSWERS = {"submit": Submitted("", 101, 100, (), False), "pending": Pending("no_quorum")}
INDEXES = range(5)
STEP_MS = 0.125
ANSWER_DELAY_MS = 80


class Harness:
    def __init__(self, region: str) -> None:
        self.now = 0.0
        self.router = Router(LinkTable(SUITE["regions"], None, 4), lambda _: None, self.now)
        self.round_trips_ms = SUITE["round_trips_ms"][region]
        self.behaviors = [("submit", 0)] * 5
        self.copy_counts = [0] * 5
        self.unread_tags: list[list[int]] = [[] for _ in INDEXES]
        self.batches_in_transit: list[Any] = []
        self.results: collections.Counter[str] = collections.Counter()
        self.sequence = itertools.count(1)
        self.apply_step({"link": "connect", "advance_ms": 1_000})

    def fire_intent(self, byte_count: int = 8) -> None:
        tag = next(self.sequence)
        call = Call(tag, tag.to_bytes(byte_count), True, self.now + 5_000, self.now + 300, self.record_result)
        self.router.start_call(call, self.now)

    def record_result(self, result: object) -> None:
        if isinstance(result, InDoubtError):
            self.results[f"in doubt: {result.reason}"] += 1
        else:
            self.results[result.code if isinstance(result, RejectedError) else type(result).__name__.lower()] += 1

    def apply_step(self, step: dict[str, Any]) -> None:
        for index in step.get("endpoints", INDEXES):
            if "behavior" in step:
                self.behaviors[index] = (step["behavior"], step.get("delay_ms", 0))
            if "state" in step:
                self.router.handle_batch(index, [], [], ServerState(**READY | step["state"]), self.now)
            if step.get("link") == "connect":
                self.router.handle_connected(index, ServerState(**READY), self.round_trips_ms[index], self.now)
            if step.get("link") == "disconnect":
                self.router.handle_disconnected(index, RejectedError(503, "unreachable", "test"), self.now)
        for _ in range(step.get("fire_count", 0)):
            self.fire_intent()
            self.advance_time(1)
        self.advance_time(step.get("advance_ms", 0))

    def advance_time(self, duration_ms: float) -> None:
        for _ in range(int(duration_ms / STEP_MS)):
            for index in self.router.table.links:
                self.serve_endpoint(index)
            self.now += STEP_MS
            while self.batches_in_transit and self.batches_in_transit[0][0] <= self.now:
                _, _, index, acknowledged_tags, replies = heapq.heappop(self.batches_in_transit)
                if index in self.router.table.links:
                    self.router.handle_batch(index, acknowledged_tags, replies, None, self.now)
            if self.router.timer_at <= self.now:
                self.router.handle_timer(self.now)

    def serve_endpoint(self, index: int) -> None:
        for encoded in self.router.take_batch(index, self.now):
            self.unread_tags[index].append(PING_TAG if encoded == ENCODED_PING else int.from_bytes(encoded))
            self.copy_counts[index] += encoded != ENCODED_PING
        behavior, delay_ms = self.behaviors[index]
        while behavior != "paused" and self.unread_tags[index]:
            tag = self.unread_tags[index].pop(0)
            if tag == PING_TAG:
                self.send_batch(index, 0, [tag], [])
            elif behavior in SUITE["http_statuses"]:
                self.send_batch(
                    index, 0, [], [(tag, RejectedError(SUITE["http_statuses"][behavior], behavior, "test"))]
                )
            else:
                self.send_batch(index, delay_ms, [tag], [])
                if behavior in ANSWERS:
                    self.send_batch(index, delay_ms + ANSWER_DELAY_MS, [], [(tag, ANSWERS[behavior])])

    def send_batch(self, index: int, delay_ms: float, acknowledged_tags: list[int], replies: list[Any]) -> None:
        arrives_at = self.now + self.round_trips_ms[index] + delay_ms
        heapq.heappush(self.batches_in_transit, (arrives_at, next(self.sequence), index, acknowledged_tags, replies))


@pytest.mark.parametrize("name", SUITE["scenarios"])
def test_scenario(name: str) -> None:
    scenario = SUITE["scenarios"][name]
    harness = Harness(scenario["region"])
    for step in scenario["steps"]:
        harness.apply_step(step)
        actual = {
            "copy_counts": harness.copy_counts,
            "results": dict(harness.results),
            "hedge_count": harness.router.statistics.hedge_count,
            "pin_slot": harness.router.table.pin_slot,
        }
        for key, expected in step.get("expected", {}).items():
            if key == "max_copy_count":
                assert sum(harness.copy_counts) <= expected, step
            else:
                assert actual[key] == expected, step


def test_batches_stay_within_the_limits_of_the_server() -> None:
    harness = Harness("ap")
    for byte_count in [100] * 3_000 + [MAX_INTENT_BYTES] * 100:
        harness.fire_intent(byte_count)
    batches = list(iter(lambda: harness.router.take_batch(4, harness.now), []))
    assert sum(map(len, batches)) == 3_100
    assert max(map(len, batches)) == 1_024
    assert max(len(b"".join(batch)) for batch in batches) <= 256 << 10
