"""The audit's check can fail: each falsified history is reported under its promise."""

import base64
import copy
import json
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest
from audit import Audit
from bots import LIQUIDATION
from dev_cluster import run_cluster
from history import Exchange, Export, History, Landing, Period, Retention, SpendingCap, StreamPass, compute_intent_key
from ledger_rpc import INTENT_ADDRESS_SUFFIX, MEMO_PROGRAM
from promises import find_violations
from solders.hash import Hash
from solders.instruction import CompiledInstruction
from solders.keypair import Keypair
from solders.message import Message
from solders.pubkey import Pubkey
from solders.transaction import Transaction

NAMES = ["a", "b", "c", "d", "e"]
REFUSAL = {"intent_id": "x", "status": "refused", "reason": "quorum_timeout"}
PENDING = {"intent_id": "x", "status": "pending", "reason": "no_quorum"}
ERROR = {"error": {"code": "recovering", "message": ""}}


def create_history() -> History:
    """Slot N ends at N seconds. The id "x" is fired at "a", lands in slot 11, and is later read from "b"."""
    request = {"intent_id": "x", "action": LIQUIDATION, "triggered_at_ms": 10_100, "window_ms": 300, "pinned_slot": 10}
    answer = {"intent_id": "x", "status": "submitted", "signature": "s", "pinned_slot": 10, "slot": 11}
    answer |= {"voters": NAMES[:3], "conflict": False}
    answer |= {"has_failed": False, "execution_error": None, "fee_lamports": 5000, "solana_slot": None}
    outcome = {"intent_key": compute_intent_key("x"), "status": "submitted", "signature": "s", "slot": 11}
    row = outcome | {"has_failed": False, "fee_lamports": 5000, "token": "bot", "time_ms": 10_000, "intent_id": "x"}
    return History(
        NAMES,
        [
            Exchange("x", "a", request, 10.1, 10.2, 200, answer, "submitted", token_name="bot"),
            Exchange("x", "b", None, 20.0, 20.1, 200, copy.deepcopy(answer) | {"conflict": None}),
        ],
        landings=[Landing(compute_intent_key("x"), "s", 11, 10, "liquidation", transfer_lamports=5, fee_lamports=5000)],
        exports=[Export(15.0, 5.0, "bot", 0, [row])],
        stream_passes=[StreamPass("a", [outcome])],
        spending_caps=[SpendingCap("bot", 5, period_s=100)],
        slot_end_bounds={slot: (slot - 0.01, slot + 0.01) for slot in range(30)},
        block_times_s={slot: slot - 1 for slot in range(30)},
    )


def edit_exchange(index: int, **fields: object) -> Callable[[History], None]:
    return lambda history: vars(history.exchanges[index]).update(fields)


def edit_answer(index: int, **keys: object) -> Callable[[History], None]:
    return lambda history: history.exchanges[index].response.update(keys)


def edit_landing(**fields: object) -> Callable[[History], None]:
    return lambda history: vars(history.landings[0]).update(fields)


def add_period(kind: str) -> Callable[[History], None]:
    return lambda history: history.periods.append(Period(kind, ["a"], 5, 15))


def edit_streamed_outcome(**keys: object) -> Callable[[History], None]:
    return lambda history: history.stream_passes[0].outcomes[0].update(keys)


def edit_exported_row(**keys: object) -> Callable[[History], None]:
    return lambda history: history.exports[0].rows[0].update(keys)


FALSIFICATIONS: list[tuple[str, Callable[[History], None]]] = [
    ("at_most_once", lambda history: history.landings.append(replace(history.landings[0], signature="t"))),
    ("at_most_once", edit_exchange(1, status_code=202, response=PENDING | {"provisional": {"signature": "t"}})),
    ("response_shape", edit_exchange(1, status_code=202, response=PENDING | {"provisional": {"signature": "s"}})),
    ("exactly_once", edit_exchange(0, status_code=200, response=REFUSAL)),
    ("final_answer", edit_exchange(1, status_code=202, response=PENDING, expected="final")),
    ("requested_bytes", edit_landing(action_label="other")),
    ("requested_bytes", edit_landing(pinned_slot=9)),
    ("requested_bytes", edit_landing(intent_key="0" * 32)),
    ("quorum_match", edit_answer(0, voters=["a", "b", "b"])),
    ("quorum_match", add_period("wrong_price")),
    ("deadline", edit_landing(slot=12)),
    ("deadline", edit_exchange(0, sent_at=10.405)),
    ("deadline", add_period("no_ledger")),
    ("durable_answer", edit_answer(1, signature="t")),
    ("durable_answer", edit_exchange(1, status_code=404, response=ERROR)),
    ("refused_never_lands", edit_exchange(1, response=REFUSAL)),
    ("submitted_has_landed", lambda history: history.landings.clear()),
    ("answer_details", edit_answer(0, conflict=True)),
    ("answer_details", edit_answer(1, conflict=False)),
    ("error_has_no_effect", edit_exchange(0, status_code=503, response=ERROR)),
    ("silent_minority", add_period("minority")),
    ("minority_is_pending", add_period("minority")),
    ("silent_minority", add_period("one_way")),
    ("minority_is_pending", add_period("one_way")),
    ("answer_details", edit_answer(0, pinned_slot=None)),
    ("response_shape", edit_answer(1, reason="none")),
    ("response_shape", edit_exchange(1, status_code=404, response=ERROR, is_settlement=True)),
    ("requested_bytes", edit_exchange(0, request=None, is_settlement=True)),
    ("retention", edit_exchange(1, status_code=410, response=ERROR)),
    ("alarm_has_a_cause", lambda history: history.alarm_counts.update(a=1)),
    ("emergency_stop", add_period("stopped")),
    ("answer_details", edit_landing(has_failed=True)),
    ("answer_details", edit_answer(0, fee_lamports=0)),
    ("export_is_true", edit_exported_row(fee_lamports=None)),
    ("export_is_true", edit_exported_row(token="other")),
    ("export_is_true", edit_exported_row(token=None)),
    ("export_is_true", edit_exported_row(status="refused")),
    ("export_is_true", lambda history: history.exports[0].rows.extend(history.exports[0].rows)),
    ("export_is_true", edit_exported_row(time_ms=11_000)),
    ("export_is_true", edit_exported_row(intent_id="y")),
    ("export_is_true", lambda history: vars(history.exports[0]).update(since=10.001)),
    (
        "export_is_true",
        lambda history: history.exports.append(
            replace(history.exports[0], rows=[history.exports[0].rows[0] | {"time_ms": 10_001}])
        ),
    ),
    ("export_is_complete", lambda history: history.exports[0].rows.clear()),
    ("spending_cap", edit_landing(transfer_lamports=6)),
    ("stream_is_true", edit_streamed_outcome(slot=12)),
    ("stream_is_true", edit_streamed_outcome(status="refused")),
    ("stream_is_true", edit_streamed_outcome(status="refused", intent_key="0" * 32)),
    ("stream_is_complete", lambda history: history.stream_passes[0].outcomes.clear()),
    ("stream_is_complete", lambda history: history.stream_passes[0].outcomes.extend(history.stream_passes[0].outcomes)),
    ("stream_cursor", lambda history: history.stream_passes.append(history.stream_passes[0])),
]


def test_true_history_has_no_violation() -> None:
    assert find_violations(create_history()) == []


@pytest.mark.parametrize(("promise", "falsify"), FALSIFICATIONS)
def test_falsified_history_is_reported(promise: str, falsify: Callable[[History], None]) -> None:
    history = create_history()
    falsify(history)
    assert promise in {violation.promise for violation in find_violations(history)}


@pytest.mark.parametrize(
    ("period_kind", "peer_fields", "expected"),
    [
        ("one_way", {}, False),
        ("minority", {}, True),
        ("one_way", {"executor": "a"}, True),
        ("one_way", {"request": None}, True),
        ("one_way", {"sent_at": 10.25, "received_at": 10.3}, True),
        ("one_way", {"status_code": 503, "response": ERROR, "expected": None}, True),
    ],
)
def test_final_answer_in_a_one_way_partition_needs_an_earlier_request_at_a_peer(
    period_kind: str, peer_fields: dict[str, object], expected: bool
) -> None:
    history = create_history()
    add_period(period_kind)(history)
    history.exchanges.append(replace(history.exchanges[0], executor="b"))
    edit_exchange(2, **peer_fields)(history)
    assert ("minority_is_pending" in {violation.promise for violation in find_violations(history)}) == expected


@pytest.mark.parametrize(
    ("reason", "expected"), [("quorum_timeout", set()), ("stale_pin", {"durable_answer", "stream_is_true"})]
)
def test_refusal_has_one_reason(reason: str, expected: set[str]) -> None:
    history = create_history()
    history.landings.clear()
    history.exports.clear()
    edit_exchange(0, response=REFUSAL, expected=None)(history)
    edit_exchange(1, response=REFUSAL | {"reason": reason})(history)
    edit_streamed_outcome(status="refused", reason="quorum_timeout")(history)
    assert {violation.promise for violation in find_violations(history)} == expected


@pytest.mark.parametrize(("intent_id", "expected"), [("@7:y", False), ("@8:y", True), ("y", True)])
def test_410_needs_a_slot_bound_id_past_the_retention(intent_id: str, expected: bool) -> None:
    history = create_history()
    history.retention = Retention(12, started_at=15.0)
    history.exchanges.append(Exchange(intent_id, "a", None, 20.0, 20.1, 410, ERROR, "final"))
    assert [violation.promise for violation in find_violations(history)] == ["retention"] * expected


def test_second_landing_on_a_real_ledger_is_reported_and_raises_an_alarm(tmp_path: Path) -> None:
    with run_cluster(tmp_path) as cluster:
        audit = Audit(cluster, seed=1)
        audit.expect_service(cluster.names)
        intent_id = audit.history.exchanges[0].intent_id
        [key_path] = Path(cluster.executors[cluster.names[0]]["config"]).parent.glob("fee-payer-*.json")
        payer = Keypair.from_bytes(json.loads(key_path.read_text()))
        intent_address = Pubkey(bytes.fromhex(compute_intent_key(intent_id)) + INTENT_ADDRESS_SUFFIX)
        keys = [payer.pubkey(), Pubkey.from_string(MEMO_PROGRAM), intent_address]
        blockhash = Hash.from_string(audit.ledger.call_method("getLatestBlockhash")["value"]["blockhash"])
        memo = CompiledInstruction(1, b"unrequested", b"")
        message = Message.new_with_compiled_instructions(1, 0, 2, keys, blockhash, [memo])
        transaction = Transaction([payer], message, blockhash)
        audit.ledger.call_method(
            "sendTransaction", base64.b64encode(bytes(transaction)).decode(), {"encoding": "base64"}
        )
        violations = {(item.promise, item.intent_id) for item in find_violations(audit.complete_history())}
        assert violations == {("at_most_once", intent_id), ("requested_bytes", intent_id)}
        statuses = json.loads(cluster.run_command("status", "--json"))["executors"]
        assert [status["alarm_count"] for status in statuses] == [1] * 5
