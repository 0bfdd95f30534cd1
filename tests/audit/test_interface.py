"""Each documented HTTP shape and status, against real executors."""

import base64
import http.client
import json
import re
import struct
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from audit import Audit
from bots import LIQUIDATION, PROBE_WINDOW_MS, create_memo_action, to_intent_path
from dev_cluster import run_cluster, wait_until
from history import Json
from http_client import call_http
from ledger_rpc import SYSTEM_PROGRAM

HEALTHY_POSITION = "7enLeNHf8WQEyjvZ8uiyY6fohgJAFFAZQBYDpVUjyPsW"
RETENTION_SLOTS = 40
STALL_ERROR_CODES = {"no_quorum", "stale_feed"}
MAX_REPEAT_COUNT, MAX_REPEATED_CALL_COUNT = 100, 8

repeated_ids: list[str] = []


@pytest.fixture(scope="module")
def audit(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Audit]:
    with run_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        running_audit = Audit(cluster, seed=1)
        running_audit.expect_service(cluster.names)
        yield running_audit
        running_audit.ledger.stop_polling()


def post_intent_once(audit: Audit, intent_id: str, action: Json = LIQUIDATION, **keys: Any) -> tuple[int | None, Any]:
    body = {"intent_id": intent_id, "action": action, "window_ms": PROBE_WINDOW_MS, **keys}
    return audit.cluster.call_executor(audit.names[0], "POST", "/v1/intents", body)


def post_intent(audit: Audit, intent_id: str, action: Json = LIQUIDATION, **keys: Any) -> tuple[int | None, Any]:
    """Repeats a request that is rejected after a stall of the host, for about 10 s at most."""
    for repeat_count in range(MAX_REPEAT_COUNT):
        status_code, answer = post_intent_once(audit, intent_id, action, **keys)
        if status_code != 503 or answer["error"]["code"] not in STALL_ERROR_CODES:
            break
        if repeat_count == 0:
            repeated_ids.append(intent_id)
            assert len(repeated_ids) <= MAX_REPEATED_CALL_COUNT, f"repeated_ids={repeated_ids}, answer={answer}"
        time.sleep(0.1)
    return status_code, answer


def read_intent(audit: Audit, intent_id: str) -> tuple[int | None, Any]:
    return audit.cluster.call_executor(audit.names[0], "GET", to_intent_path(intent_id))


def assert_error(result: tuple[int | None, Any], status_code: int, code: str, *fragments: str) -> None:
    message = result[1]["error"]["message"]
    assert result == (status_code, {"error": {"code": code, "message": message}})
    assert all(fragment in message for fragment in fragments), f"message={message!r} lacks one of {fragments}"


def create_instruction_action(program_id: str, accounts: list[Json], data: bytes) -> Json:
    instruction = {"program_id": program_id, "accounts": accounts, "data": base64.b64encode(data).decode()}
    return {"kind": "instructions", "instructions": [instruction]}


def create_transfer(source: str) -> Json:
    accounts = [
        {"pubkey": source, "is_signer": True, "is_writable": True},
        {"pubkey": HEALTHY_POSITION, "is_signer": False, "is_writable": True},
    ]
    return create_instruction_action(SYSTEM_PROGRAM, accounts, struct.pack("<IQ", 2, 1000))


def test_cluster_description_has_the_documented_keys(audit: Audit) -> None:
    description = audit.cluster.read_description()
    assert description["lifetime_slots"] == 8 and len(description["executors"]) == 5
    for executor in description["executors"]:
        assert executor["name"].startswith(executor["region"]) and Path(f"/proc/{executor['pid']}").exists()
        assert Path(executor["data_dir"]).is_absolute()
        file_names = {path.name.removesuffix(".tmp") for path in Path(executor["data_dir"]).iterdir()}
        file_names.remove("cluster-document")
        assert file_names == {"alarms-spare", "identity", "ledger", "log", "outcomes"}


def test_only_health_and_metrics_need_no_token(audit: Audit) -> None:
    url = audit.cluster.executors[audit.names[0]]["http_url"]
    assert [call_http(url, "GET", path)[0] for path in ("/healthz", "/readyz", "/metrics")] == [200] * 3
    for token in (None, "qrt_wrong"):
        body = {"intent_id": "unauthenticated", "action": LIQUIDATION}
        assert_error(call_http(url, "POST", "/v1/intents", body, token), 401, "unauthenticated")
        assert_error(call_http(url, "GET", "/v1/intents/unauthenticated", None, token), 401, "unauthenticated")
    assert_error(read_intent(audit, "unauthenticated"), 404, "unknown_intent")


@pytest.mark.parametrize("intent_id", ["liquidate/alice/7", "a b?c#d%e\n<é>", "é" * 64])
def test_id_lands_once_and_keeps_its_first_outcome(audit: Audit, intent_id: str) -> None:
    status_code, answer = post_intent(audit, intent_id, create_transfer(audit.ledger.fee_payer))
    assert (status_code, answer["intent_id"], answer["status"]) == (200, intent_id, "submitted")
    assert answer["conflict"] is False and len(answer["voters"]) >= 3
    assert answer["pinned_slot"] < answer["slot"] <= answer["pinned_slot"] + 8
    assert read_intent(audit, intent_id) == (200, answer | {"conflict": None})
    assert post_intent(audit, intent_id) == (200, answer | {"conflict": True})
    expired_ms = int(time.time() * 1000) - 60_000
    assert post_intent(audit, intent_id, triggered_at_ms=expired_ms) == (200, answer | {"conflict": True})


def test_refusals_have_a_stable_reason(audit: Audit) -> None:
    cases: dict[str, Json] = {
        "position_healthy": {"action": {"kind": "liquidation", "position": HEALTHY_POSITION}},
        "window_passed": {"triggered_at_ms": int(time.time() * 1000) - 5000},
        "stale_pin": {"pinned_slot": audit.ledger.newest_slot - 10},
    }
    for reason, keys in cases.items():
        expected = (200, {"intent_id": reason, "status": "refused", "reason": reason})
        assert post_intent(audit, reason, **keys) == expected
        assert post_intent(audit, reason) == expected


def test_small_lead_is_clamped(audit: Audit) -> None:
    assert post_intent(audit, "lead", triggered_at_ms=int(time.time() * 1000) + 800)[1]["status"] == "submitted"


def test_bad_requests_name_the_cause_and_consume_no_id(audit: Audit) -> None:
    future_ms, future_slot = int(time.time() * 1000) + 60_000, audit.ledger.newest_slot + 1000
    cases: list[tuple[Json, int, str, list[str]]] = [
        ({"colour": 1}, 400, "malformed_request", ["colour"]),
        ({"window_ms": "soon"}, 400, "malformed_request", ["window_ms", "soon"]),
        ({"window_ms": 60_001}, 400, "invalid_field", ["window_ms", "60001"]),
        ({"triggered_at_ms": future_ms}, 400, "invalid_timestamp", ["triggered_at_ms", str(future_ms)]),
        ({"triggered_at_ms": 1_800_000_000}, 400, "invalid_timestamp", ["triggered_at_ms", "1800000000"]),
        ({"pinned_slot": future_slot}, 400, "invalid_pin", ["pinned_slot", str(future_slot)]),
        ({"action": {"kind": "liquidation", "position": "0OIl"}}, 400, "malformed_request", ["position", "0OIl"]),
        ({"action": create_transfer(HEALTHY_POSITION[:-1] + "X")}, 400, "unknown_signer", [HEALTHY_POSITION[:-1]]),
        ({"action": create_instruction_action(HEALTHY_POSITION, [], b"")}, 403, "program_not_allowed", []),
        ({"action": create_memo_action("x" * 1200)}, 413, "transaction_too_large", ["1232"]),
        ({"action": create_memo_action("x" * 50_000)}, 413, "request_too_large", []),
    ]
    for keys, status_code, code, fragments in cases:
        assert_error(post_intent(audit, "invalid", **keys), status_code, code, *fragments)
    for body in (b"{", b"[" * 30_000, b'{"intent_id": "invalid"}'):
        assert_error(audit.cluster.call_executor(audit.names[0], "POST", "/v1/intents", body), 400, "malformed_request")
    for intent_id in ("", "x" * 129, "@no-slot"):
        assert_error(post_intent(audit, intent_id), 400, "invalid_intent_id", "intent_id")
    assert_error(read_intent(audit, "invalid"), 404, "unknown_intent")
    assert post_intent(audit, "invalid")[1]["status"] == "submitted"


def test_token_is_held_to_its_scopes_and_rate(audit: Audit) -> None:
    executor, token = audit.cluster.executors[audit.names[0]], audit.cluster.add_token("audit", "read", 1)

    def read_status() -> tuple[int | None, Any]:
        return call_http(executor["http_url"], "GET", "/v1/status", None, token)

    wait_until("the token is loaded", lambda: read_status()[0] == 200)
    assert_error(max((read_status() for _ in range(5)), key=lambda result: result[0] or 0), 429, "rate_limited")
    body = {"intent_id": "forbidden", "action": LIQUIDATION}
    assert_error(call_http(executor["http_url"], "POST", "/v1/intents", body, token), 403, "missing_scope", "submit")

    # An error must leave the connection usable, or say that it ends. The body arrives after the headers.
    connection = http.client.HTTPConnection(executor["http_url"].removeprefix("http://"))
    for sent_token, status_code in [(token, 403), (token, 403), ("qrt_wrong", 401), (token, 403)]:
        connection.request(
            "POST", "/v1/intents", None, {"Authorization": f"Bearer {sent_token}", "Content-Length": "2"}
        )
        time.sleep(0.05)
        connection.send(b"{}")
        response = connection.getresponse()
        assert (response.status, set(json.load(response))) == (status_code, {"error"})
    connection.close()


def test_minority_answers_pending_after_wait_ms(audit: Audit) -> None:
    audit.cluster.apply_fault("partition", audit.names[:1])
    request = audit.bots.create_request("minority", LIQUIDATION)
    exchanges = [audit.bots.call_intent(audit.names[0], intent, wait_ms=600) for intent in (request, "minority")]
    audit.heal_cluster()
    for exchange in exchanges:
        assert exchange.response == {"intent_id": "minority", "status": "pending", "reason": "no_quorum"}
        assert exchange.status_code == 202 and exchange.received_at - exchange.sent_at >= 0.6
    assert read_intent(audit, "minority")[1]["status"] == "refused"


def test_minority_rejects_a_long_window_with_a_default_pin_and_records_nothing(audit: Audit) -> None:
    name = audit.names[0]
    audit.cluster.apply_fault("partition", [name])
    wait_until(
        "the loss of the quorum", lambda: not audit.cluster.call_executor(name, "GET", "/v1/status")[1]["has_quorum"]
    )
    result = post_intent_once(audit, "no-quorum", window_ms=10_000)
    audit.heal_cluster()
    assert_error(result, 503, "no_quorum")
    assert_error(read_intent(audit, "no-quorum"), 404, "unknown_intent")
    assert post_intent(audit, "no-quorum")[1]["status"] == "submitted"


def test_executor_that_saw_only_the_block_reports_a_conflict(audit: Audit) -> None:
    audit.cluster.apply_fault("partition", audit.names[:1])
    audit.cluster.wait_until_healthy(audit.names[1:])
    exchanges = [audit.bots.probe_executors(audit.names[1:2], is_slot_bound=is_bound)[0] for is_bound in (False, True)]
    audit.ledger.wait_for_slots(audit.ledger.lifetime_slots + 1)
    audit.heal_cluster()
    for exchange in exchanges:
        answer = post_intent(audit, exchange.intent_id, create_memo_action("changed"))
        assert answer == (200, exchange.response | {"conflict": True})


def test_recovering_executor_answers_503_and_old_slot_bound_id_410(audit: Audit) -> None:
    name = audit.names[0]
    audit.cluster.apply_fault("kill", [name])
    config = Path(audit.cluster.executors[name]["config"])
    setting = f"[settings]\nslot_bound_retention_slots = {RETENTION_SLOTS}"
    config.write_text(re.sub(r"^\[settings]$", setting, config.read_text(), flags=re.MULTILINE))
    audit.cluster.apply_fault("pause", audit.names[1:4])
    audit.cluster.heal_faults([name])
    wait_until("/healthz", lambda: audit.cluster.call_executor(name, "GET", "/healthz")[0] == 200)
    assert audit.cluster.call_executor(name, "GET", "/readyz")[0] == 503
    assert_error(post_intent(audit, "recovering"), 503, "recovering")
    assert_error(read_intent(audit, "recovering"), 503, "recovering")
    audit.heal_cluster()
    assert_error(read_intent(audit, "recovering"), 404, "unknown_intent")

    slot = audit.ledger.newest_slot - 2 * RETENTION_SLOTS
    ids = (f"@{slot}:{index}" for index in range(10_000))
    wait_until("the retention floor rises", lambda: read_intent(audit, next(ids))[0] == 410)
    assert_error(post_intent(audit, f"@{slot}:old"), 410, "outside_retention", str(slot))
