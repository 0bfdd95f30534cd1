"""Checks a history against the promises of docs/concepts/guarantees.md."""

import base64
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from history import Exchange, Export, History, Json, Landing, compute_intent_key

# A block dates a landing only to its slot, and the ledger's own sync and queues add to that.
SLOT_TIME_TOLERANCE_S = 0.4
# The error of cluster time, and the path of a submission that was sent just before a fault ended.
DEADLINE_TOLERANCE_S = 0.002
DEFAULT_TOKEN_NAME = "testbed"
EXECUTION_KEYS = {"has_failed", "execution_error", "fee_lamports", "solana_slot"}
SUBMITTED_KEYS = {"intent_id", "status", "signature", "pinned_slot", "slot", "voters", "conflict"} | EXECUTION_KEYS
RESPONSE_KEYS = {
    "submitted": (200, SUBMITTED_KEYS),
    "refused": (200, {"intent_id", "status", "reason"}),
    "pending": (202, {"intent_id", "status", "reason"}),
}


@dataclass(frozen=True)
class Violation:
    promise: str
    intent_id: str
    detail: str


@dataclass
class Intent:
    """The part of a history that concerns one id."""

    history: History
    exchanges: list[Exchange]
    landings: list[Landing]

    def list_final_answers(self) -> list[Exchange]:
        return [exchange for exchange in self.exchanges if exchange.is_final()]

    def is_in_period(self, kind: str, executor: str, first_time: float, last_time: float) -> bool:
        return any(
            period.kind == kind and executor in period.executors and period.contains(first_time, last_time)
            for period in self.history.periods
        )


# A promise's name and the evidence against it.
Finding = tuple[str, str]


def get_action_label(request: Json) -> str:
    action = request["action"]
    is_memo = action["kind"] == "instructions"
    return base64.b64decode(action["instructions"][0]["data"]).decode() if is_memo else str(action["kind"])


def get_requested_pin(request: Json) -> int | None:
    intent_id = request["intent_id"]
    return int(intent_id[1:].split(":")[0]) if intent_id.startswith("@") else request.get("pinned_slot")


def check_landing_count(intent: Intent) -> Iterator[Finding]:
    if len(intent.landings) > 1:
        yield "at_most_once", f"landings={intent.landings}"
    signatures = {
        item.response["provisional"]["signature"] for item in intent.exchanges if "provisional" in item.response
    }
    if signatures and len(signatures | {landing.signature for landing in intent.landings}) > 1:
        yield "at_most_once", f"a second version was certified: signatures={signatures}, landings={intent.landings}"


def check_landing_causes(intent: Intent) -> Iterator[Finding]:
    """Each landing needs one request that passes every test. The test that excludes the last request is reported."""
    for landing in intent.landings:
        requests = [exchange for exchange in intent.exchanges if exchange.request is not None]
        for promise, could_cause in list_cause_tests(intent, landing):
            if not (remaining := [request for request in requests if could_cause(request)]):
                yield promise, f"landing={landing} has no cause among {requests}"
                break
            requests = remaining


def list_cause_tests(intent: Intent, landing: Landing) -> list[tuple[str, Callable[[Exchange], bool]]]:
    opened_after = intent.history.slot_end_bounds.get(landing.slot - 1, (0.0, 0.0))[0]
    ended_before = intent.history.slot_end_bounds[landing.slot][1]

    def is_same_version(exchange: Exchange) -> bool:
        assert exchange.request is not None
        is_same_pin = get_requested_pin(exchange.request) in (None, landing.pinned_slot)
        is_same_action = get_action_label(exchange.request) == landing.action_label
        return is_same_pin and is_same_action and exchange.sent_at < ended_before

    def is_in_time(exchange: Exchange) -> bool:
        deadline = exchange.get_deadline()
        delay_s = sum(
            period.delay_s
            for period in intent.history.periods
            if period.started_at - 1 <= deadline and exchange.sent_at <= period.ended_at + 1
        )
        is_open = exchange.sent_at <= deadline + DEADLINE_TOLERANCE_S
        return is_open and (intent.history.is_solana or opened_after <= deadline + delay_s + SLOT_TIME_TOLERANCE_S)

    def is_outside(kind: str) -> Callable[[Exchange], bool]:
        return lambda exchange: (
            not intent.is_in_period(
                kind, exchange.executor, exchange.sent_at, exchange.get_deadline() + DEADLINE_TOLERANCE_S
            )
        )

    return [
        ("requested_bytes", is_same_version),
        ("error_has_no_effect", lambda exchange: not exchange.is_rejected()),
        ("silent_minority", is_outside("minority")),
        ("silent_minority", is_outside("one_way")),
        ("deadline", is_in_time),
        ("deadline", is_outside("no_ledger")),
        ("emergency_stop", is_outside("stopped")),
    ]


def check_final_answers(intent: Intent) -> Iterator[Finding]:
    answers = intent.list_final_answers()
    outcomes = {
        tuple(answer.response.get(key) for key in ("status", "signature", "slot", "reason")) for answer in answers
    }
    if len(outcomes) > 1:
        yield "durable_answer", f"outcomes={outcomes}"
    for answer in answers:
        response = answer.response
        landing = next((item for item in intent.landings if item.signature == response.get("signature")), None)
        if response["status"] == "refused":
            if intent.landings:
                yield "refused_never_lands", f"answer={answer}, landings={intent.landings}"
        elif landing is None or landing.slot != response["slot"]:
            yield "submitted_has_landed", f"answer={answer}, landings={intent.landings}"
        elif response["has_failed"] != landing.has_failed or response["fee_lamports"] not in (
            None,
            landing.fee_lamports,
        ):
            yield "answer_details", f"answer={answer}, landing={landing}"
        # An executor that knows a landing only from its block gives no pin, and cannot compare actions.
        elif (response["pinned_slot"], response["conflict"]) != (None, None):
            is_conflict = None if answer.request is None else get_action_label(answer.request) != landing.action_label
            if (response["pinned_slot"], response["conflict"]) != (landing.pinned_slot, is_conflict):
                yield "answer_details", f"answer={answer}, landing={landing}"


def check_voters(intent: Intent) -> Iterator[Finding]:
    names = set(intent.history.executor_names)
    for answer in intent.list_final_answers():
        voters = set(answer.response.get("voters", []))
        if voters and (2 * len(voters) <= len(names) or not voters <= names):
            yield "quorum_match", f"answer={answer}"
    for landing in intent.landings:
        bounds = intent.history.slot_end_bounds.get(landing.pinned_slot)
        if landing.action_label != "liquidation" or bounds is None:
            continue
        times = (bounds[0] - SLOT_TIME_TOLERANCE_S, bounds[1] + SLOT_TIME_TOLERANCE_S)
        corrupt = {name for name in names if intent.is_in_period("wrong_price", name, *times)}
        for answer in intent.list_final_answers():
            if corrupt & set(answer.response.get("voters", [])):
                yield "quorum_match", f"answer={answer} counts an executor with a wrong price: {corrupt}"


def check_unknown_answers(intent: Intent) -> Iterator[Finding]:
    known_times = [answer.received_at for answer in intent.list_final_answers()]
    known_times += [intent.history.slot_end_bounds[landing.slot][1] for landing in intent.landings]
    for exchange in intent.exchanges:
        if exchange.status_code == 404 and any(known_at < exchange.sent_at for known_at in known_times):
            yield "durable_answer", f"exchange={exchange} follows a final answer or a landing"


def check_minority_answers(intent: Intent) -> Iterator[Finding]:
    """A minority may say nothing final, and not 404, of an id that is younger than the partition.

    An executor that still hears its peers may repeat their outcome, if one of them may have taken a request too.
    """
    first_sent_at = min(exchange.sent_at for exchange in intent.exchanges)
    requests = [exchange for exchange in intent.exchanges if exchange.may_consume_id()]
    for exchange in intent.exchanges:
        is_conclusive = exchange.status_code in (200, 404)
        is_repeatable = exchange.is_final() and any(
            other.executor != exchange.executor and other.sent_at < exchange.received_at for other in requests
        )
        kinds = ["minority"] if is_repeatable else ["minority", "one_way"]
        times = (first_sent_at, exchange.received_at)
        if is_conclusive and any(intent.is_in_period(kind, exchange.executor, *times) for kind in kinds):
            yield "minority_is_pending", f"exchange={exchange}"


def check_expectations(intent: Intent) -> Iterator[Finding]:
    for exchange in intent.exchanges:
        status, reason = exchange.response.get("status"), exchange.response.get("reason")
        # `check_retention` judges a 410.
        if (
            exchange.expected
            and exchange.status_code != 410
            and not (exchange.is_final() and exchange.expected in ("final", status, f"{status}:{reason}"))
        ):
            yield "exactly_once" if exchange.expected == "submitted" else "final_answer", f"exchange={exchange}"


def check_shapes(intent: Intent) -> Iterator[Finding]:
    for exchange in intent.exchanges:
        response = exchange.response
        if exchange.is_rejected():
            # The audit's requests are valid.
            is_read = exchange.request is None and not exchange.is_settlement
            is_allowed = exchange.status_code in (410, 503) or (exchange.status_code == 404 and is_read)
            is_valid = is_allowed and set(response) == {"error"} and set(response["error"]) == {"code", "message"}
        else:
            optional_keys = set() if intent.history.has_receipts or exchange.is_final() else {"provisional"}
            is_valid = exchange.status_code is None or (
                RESPONSE_KEYS.get(response["status"]) == (exchange.status_code, set(response) - optional_keys)
                and response["intent_id"] == exchange.intent_id
            )
        if not is_valid:
            yield "response_shape", f"exchange={exchange}"


def check_retention(intent: Intent) -> Iterator[Finding]:
    """Only a slot-bound id whose slot the ledger has left by more than the retention may get a 410."""
    retention = intent.history.retention
    for exchange in (exchange for exchange in intent.exchanges if exchange.status_code == 410):
        bound_slot = get_requested_pin({"intent_id": exchange.intent_id})
        bounds = intent.history.slot_end_bounds
        if (
            retention is None
            or bound_slot is None
            or bounds.get(bound_slot + retention.slot_count + 1, (math.inf,))[0] > exchange.received_at
        ):
            yield "retention", f"exchange={exchange}, retention={retention}"


def check_streams(history: History) -> Iterator[Violation]:
    landings = {(landing.intent_key, landing.signature, landing.slot) for landing in history.landings}
    landed_keys = {landing.intent_key for landing in history.landings}
    consumed_keys = {
        compute_intent_key(exchange.intent_id) for exchange in history.exchanges if exchange.may_consume_id()
    }
    reasons = {
        compute_intent_key(item.intent_id): item.response.get("reason") for item in history.exchanges if item.is_final()
    }
    for stream_pass in history.stream_passes:
        name, counts = stream_pass.executor, Counter(outcome["intent_key"] for outcome in stream_pass.outcomes)
        for outcome in stream_pass.outcomes:
            key = outcome["intent_key"]
            if outcome["status"] == "submitted":
                is_true = (key, outcome["signature"], outcome["slot"]) in landings
            else:
                is_true = key in consumed_keys and key not in landed_keys
                is_true &= reasons.setdefault(key, outcome.get("reason")) == outcome.get("reason")
            if not is_true:
                yield Violation("stream_is_true", key, f"executor={name}, outcome={outcome}")
            if counts[key] > 1:
                yield Violation("stream_is_complete", key, f"executor={name} gave it {counts[key]} times in one pass")
    for intent_id, names in history.find_unstreamed_ids().items():
        yield Violation("stream_is_complete", intent_id, f"executors={names} never gave it")
    loss_counts = Counter(name for name, _ in history.disk_losses)
    for name, pass_count in Counter(stream_pass.executor for stream_pass in history.stream_passes).items():
        if pass_count - 1 > loss_counts[name]:
            yield Violation("stream_cursor", "", f"executor={name}, {pass_count=}, loss_count={loss_counts[name]}")


def list_token_names(intent: Intent, before: float) -> set[str]:
    """Returns the tokens whose calls may have started the intent before that time."""
    exchanges = [item for item in intent.exchanges if item.may_consume_id() and item.sent_at < before]
    return {item.token_name or DEFAULT_TOKEN_NAME for item in exchanges}


def check_export_rows(
    export: Export, intents_by_key: dict[str, Intent], times_ms: dict[str, int]
) -> Iterator[Violation]:
    """`times_ms` has the time that the first export gave each outcome."""
    counts = Counter(row["intent_key"] for row in export.rows)
    for row in export.rows:
        key, time_ms = row["intent_key"], row["time_ms"]
        intent = intents_by_key.get(key)
        if intent is None:
            is_true = False
        elif row["status"] == "submitted":
            fields = (row["signature"], row["slot"], time_ms // 1000, row["has_failed"], row["fee_lamports"])
            is_true = fields in [
                (item.signature, item.slot, intent.history.block_times_s[item.slot], item.has_failed, item.fee_lamports)
                for item in intent.landings
            ]
        else:
            reasons = {answer.response.get("reason") for answer in intent.list_final_answers()}
            is_true = not intent.landings and reasons <= {row.get("reason")}
        if intent is not None:
            is_true &= row["token"] is None or row["token"] in list_token_names(intent, math.inf)
            is_true &= row["intent_id"] in (None, intent.exchanges[0].intent_id)
        is_selected = export.token_name in (None, row["token"]) and time_ms >= int(export.since * 1000)
        if not is_true or not is_selected or counts[key] > 1 or time_ms != times_ms[key]:
            yield Violation("export_is_true", key, f"{export.describe_call()}, row={row}")


def check_export_completeness(
    export: Export, intents_by_key: dict[str, Intent], times_ms: dict[str, int]
) -> Iterator[Violation]:
    """An export that succeeds has every outcome of its period that was answered before it began."""
    keys = {row["intent_key"] for row in export.rows}
    for key, intent in intents_by_key.items():
        block_times_ms = [1000 * intent.history.block_times_s[landing.slot] for landing in intent.landings]
        if key in keys or times_ms.get(key, min(block_times_ms, default=0)) < int(export.since * 1000):
            continue
        is_answered = any(item.received_at < export.started_at for item in intent.list_final_answers())
        is_selected = export.token_name is None or list_token_names(intent, export.started_at) == {export.token_name}
        if is_answered and is_selected:
            yield Violation("export_is_complete", intent.exchanges[0].intent_id, export.describe_call())


def check_spending(history: History) -> Iterator[Violation]:
    """The timestamp of a landing's pinned block selects its period. No fault excuses a lamport."""
    for cap in history.spending_caps:
        exchanges = [item for item in history.exchanges if item.request and item.token_name == cap.token_name]
        keys = {compute_intent_key(exchange.intent_id) for exchange in exchanges}
        totals: Counter[int] = Counter()
        for landing in history.landings:
            if landing.intent_key in keys and not landing.has_failed:
                totals[history.block_times_s[landing.pinned_slot] // cap.period_s] += landing.transfer_lamports
        for period, lamports in totals.items():
            if lamports > cap.lamports:
                yield Violation("spending_cap", "", f"{cap}: {lamports=} landed in {period=}")


CHECKS = [
    check_retention,
    check_shapes,
    check_landing_count,
    check_landing_causes,
    check_final_answers,
    check_voters,
    check_unknown_answers,
    check_minority_answers,
    check_expectations,
]


def find_violations(history: History) -> list[Violation]:
    exchanges: dict[str, list[Exchange]] = defaultdict(list)
    landings: dict[str, list[Landing]] = defaultdict(list)
    for exchange in history.exchanges:
        exchanges[exchange.intent_id].append(exchange)
    for landing in history.landings:
        landings[landing.intent_key].append(landing)
    violations = [*check_streams(history), *check_spending(history)]
    intents_by_key: dict[str, Intent] = {}
    for intent_id in exchanges:
        key = compute_intent_key(intent_id)
        intents_by_key[key] = intent = Intent(history, exchanges[intent_id], landings.pop(key, []))
        violations += [Violation(promise, intent_id, detail) for check in CHECKS for promise, detail in check(intent)]
    times_ms = {row["intent_key"]: row["time_ms"] for export in history.exports[::-1] for row in export.rows}
    for export in history.exports:
        violations += check_export_rows(export, intents_by_key, times_ms)
        violations += check_export_completeness(export, intents_by_key, times_ms) if export.exit_code == 0 else []
    violations += [Violation("requested_bytes", key, f"no client sent {landings[key]}") for key in landings]
    if any(history.alarm_counts.values()) and not violations:
        violations.append(Violation("alarm_has_a_cause", "", f"alarm_counts={history.alarm_counts}"))
    return violations
