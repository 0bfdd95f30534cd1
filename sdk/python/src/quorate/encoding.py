"""Encodes each call once, as a `CallBatch` of one call. Protobuf reads a concatenation of those as one batch."""

import base64
import functools
import re
import struct
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

from solders.instruction import Instruction
from solders.pubkey import Pubkey

from .errors import RejectedError, create_field_error
from .intent import Action, Address, Custom, Instructions, Intent, Liquidation, Rebalance
from .v1 import intent_pb2
from .v1.executor_pb2 import Call, CallBatch
from .wire import encode_field, encode_unique_varint, encode_varint, list_field_keys

MAX_INTENT_ID_BYTES = 128
MAX_LABEL_BYTES = 64
MAX_INTENT_BYTES = 16 << 10
SLOT_BOUND_ID = re.compile(r"@(0|[1-9][0-9]*):.", re.DOTALL)
BINCODE_HEADER = struct.Struct("<32sQ")
CALLS_KEY, BACKUPS_KEY = (list_field_keys(CallBatch)[name] for name in ("calls", "backups"))
CALL_KEYS = list_field_keys(Call)
INTENT_KEYS = list_field_keys(intent_pb2.Intent)
LIQUIDATION_KEYS = list_field_keys(intent_pb2.Liquidation)
REBALANCE_KEYS = list_field_keys(intent_pb2.Rebalance)
WEIGHT_KEYS = list_field_keys(intent_pb2.TargetWeight)
CUSTOM_KEYS = list_field_keys(intent_pb2.Custom)
INSTRUCTIONS_KEYS = list_field_keys(intent_pb2.Instructions)
INSTRUCTION_KEYS = list_field_keys(intent_pb2.Instruction)
# One entry of `Instruction.accounts` on the wire, with its pubkey, is_signer and is_writable.
ACCOUNT_TEMPLATE = b"\x12\x26\x0a\x20%b\x10%c\x18%c"
PING_TAG = 0
ENCODED_PING = CallBatch(calls=[Call(tag=PING_TAG)]).SerializeToString()
ENCODED_DEFERRAL = CallBatch(defers_acknowledgements=True).SerializeToString()

Value = TypeVar("Value")


def encode_read(tag: int, intent_id: str, wait_ms: int) -> bytes:
    parse_intent_id(intent_id)
    return CallBatch(calls=[Call(tag=tag, wait_ms=wait_ms, get_intent_id=intent_id)]).SerializeToString()


def encode_settle(tag: int, intent_id: str) -> bytes:
    parse_intent_id(intent_id)
    return CallBatch(calls=[Call(tag=tag, settle_intent_id=intent_id)]).SerializeToString()


def encode_submit(tag: int, intent: Intent, triggered_at_ms: int, default_pin_slot: int | None) -> bytes:
    """The caller has validated the id."""
    keys = INTENT_KEYS
    content = encode_field(keys["intent_id"], intent.intent_id.encode())
    content += keys["triggered_at_ms"] + encode_varint(triggered_at_ms)
    if intent.pinned_slot is not None:
        content += encode_unsigned(keys, "pinned_slot", intent.pinned_slot, 64)
    if intent.window_ms is not None:
        content += encode_unsigned(keys, "window_ms", intent.window_ms, 32)
    if intent.compute_unit_limit is not None:
        content += encode_unsigned(keys, "compute_unit_limit", intent.compute_unit_limit, 32)
    if intent.compute_unit_price is not None:
        content += encode_unsigned(keys, "compute_unit_price", intent.compute_unit_price, 64)
    if intent.fee_payer is not None:
        content += encode_field(keys["fee_payer"], encode_address("fee_payer", intent.fee_payer))
    if intent.min_solana_slot is not None:
        content += encode_unsigned(keys, "min_solana_slot", intent.min_solana_slot, 64)
    if intent.lifetime_slots is not None:
        content += encode_unsigned(keys, "lifetime_slots", intent.lifetime_slots, 32)
    if intent.transaction_version is not None:
        content += encode_unsigned(keys, "transaction_version", intent.transaction_version, 32)
    if intent.label is not None:
        content += encode_text(keys, "label", intent.label, MAX_LABEL_BYTES)
    if intent.priority is not None:
        if intent.priority not in ("high", "normal", "low"):
            raise create_field_error("priority", intent.priority, '"high", "normal" or "low"')
        content += encode_field(keys["priority"], intent.priority.encode())
    if intent.dry_run is not False:
        content += keys["dry_run"] + bytes([check_type("dry_run", intent.dry_run, bool)])
    content += encode_action(intent.action)
    if len(content) > MAX_INTENT_BYTES:
        description = f"intent: expected at most {MAX_INTENT_BYTES} encoded bytes, got {len(content)}"
        raise RejectedError(413, "request_too_large", description)
    call = CALL_KEYS["tag"] + encode_unique_varint(tag) + encode_field(CALL_KEYS["submit"], content)
    if default_pin_slot is not None:
        call += CALL_KEYS["default_pin_slot"] + encode_varint(default_pin_slot)
    return encode_field(CALLS_KEY, call)


def replace_default_pin(encoded: bytes, default_pin_slot: int) -> bytes:
    batch = CallBatch.FromString(encoded)
    batch.calls[0].default_pin_slot = default_pin_slot
    return batch.SerializeToString()


def convert_to_backup(encoded: bytes) -> bytes:
    """Moves the only call of an encoded `CallBatch` to its `backups`."""
    return BACKUPS_KEY + encoded[1:]


def is_utf8(text: object, max_bytes: int) -> bool:
    try:
        return isinstance(text, str) and len(text.encode()) <= max_bytes
    except UnicodeEncodeError:
        return False


def parse_intent_id(intent_id: str) -> int | None:
    """Validates `intent_id`, and returns its slot if it has the slot-bound form."""
    if not is_utf8(intent_id, MAX_INTENT_ID_BYTES) or not intent_id:
        expected = f"1 to {MAX_INTENT_ID_BYTES} bytes of UTF-8"
    elif intent_id[0] != "@":
        return None
    elif (match := SLOT_BOUND_ID.match(intent_id)) and (slot := int(match[1])) < 1 << 64:
        return slot
    else:
        expected = '"@SLOT:KEY" with a decimal SLOT without leading zeros'
    raise RejectedError(400, "invalid_intent_id", f"intent_id: expected {expected}, got {intent_id!r:.200}")


def encode_action(action: Action) -> bytes:
    """Returns the field of `Intent`."""
    if isinstance(action, Instructions):
        return encode_field(INTENT_KEYS["instructions"], encode_instructions(action))
    if isinstance(action, Liquidation):
        kind, keys = "liquidation", LIQUIDATION_KEYS
        content = encode_field(keys["position"], encode_address("position", action.position))
    elif isinstance(action, Rebalance):
        kind, keys = "rebalance", REBALANCE_KEYS
        content = encode_field(keys["portfolio"], encode_address("portfolio", action.portfolio))
        for mint, weight_bps in check_mapping("target_weights_bps", action.target_weights_bps).items():
            weight = encode_field(WEIGHT_KEYS["mint"], encode_address("target_weights_bps", mint))
            weight += WEIGHT_KEYS["weight_bps"] + encode_varint(check_unsigned("target_weights_bps", weight_bps, 32))
            content += encode_field(keys["target_weights"], weight)
    elif isinstance(action, Custom):
        kind, keys = "custom", CUSTOM_KEYS
        content = encode_text(keys, "strategy", check_type("strategy", action.strategy, str), MAX_INTENT_BYTES)
        content += encode_addresses(keys, "addresses", action.addresses)
        content += encode_field(keys["parameters"], check_type("parameters", action.parameters, bytes))
    else:
        raise create_field_error("action", action, "Liquidation, Rebalance, Instructions or Custom")
    if action.version is not None:
        content += encode_unsigned(keys, "version", action.version, 32)
    return encode_field(INTENT_KEYS[kind], content)


def encode_instructions(action: Instructions) -> bytes:
    parts = [encode_addresses(INSTRUCTIONS_KEYS, "lookup_tables", action.lookup_tables)]
    for instruction in check_list("instructions", action.instructions):
        encode = encode_solders_instruction if isinstance(instruction, Instruction) else encode_json_instruction
        parts.append(encode_field(INSTRUCTIONS_KEYS["instructions"], encode(instruction)))
    return b"".join(parts)


def encode_instruction(program_id: bytes, accounts: bytes, data: bytes) -> bytes:
    keys = INSTRUCTION_KEYS
    return b"".join((encode_field(keys["program_id"], program_id), accounts, encode_field(keys["data"], data)))


@functools.lru_cache
def create_account_formats(account_count: int) -> tuple[struct.Struct, bytes]:
    """Returns the formats of so many accounts in bincode and in Protobuf."""
    return struct.Struct("32sBB" * account_count), ACCOUNT_TEMPLATE * account_count


def encode_solders_instruction(instruction: Any) -> bytes:
    """Reads the bincode form, because an object for each account takes several times as long."""
    serialized = bytes(instruction)
    program_id, account_count = BINCODE_HEADER.unpack_from(serialized)
    layout, template = create_account_formats(account_count)
    accounts = template % layout.unpack_from(serialized, BINCODE_HEADER.size)
    return encode_instruction(program_id, accounts, instruction.data)


def encode_json_instruction(instruction: Any) -> bytes:
    if not isinstance(instruction, Mapping):
        raise create_field_error("instructions", instruction, "a solders Instruction, or an aggregator's JSON object")
    check_keys("instructions", instruction, ("programId", "accounts", "data"))
    program_id = encode_address("programId", instruction["programId"])
    try:
        data = base64.b64decode(check_type("data", instruction["data"], str), validate=True)
    except ValueError:
        raise create_field_error("data", instruction["data"], "base64 text") from None
    accounts = map(encode_json_account, check_list("accounts", instruction["accounts"]))
    return encode_instruction(program_id, b"".join(accounts), data)


def encode_json_account(account: Any) -> bytes:
    check_keys("accounts", check_mapping("accounts", account), ("pubkey", "isSigner", "isWritable"))
    return ACCOUNT_TEMPLATE % (
        encode_address("pubkey", account["pubkey"]),
        check_type("isSigner", account["isSigner"], bool),
        check_type("isWritable", account["isWritable"], bool),
    )


def encode_unsigned(keys: dict[str, bytes], field: str, value: int, bit_count: int) -> bytes:
    return keys[field] + encode_varint(check_unsigned(field, value, bit_count))


def encode_text(keys: dict[str, bytes], field: str, text: str, max_bytes: int) -> bytes:
    if not is_utf8(text, max_bytes):
        raise create_field_error(field, text, f"at most {max_bytes} bytes of UTF-8")
    return encode_field(keys[field], text.encode())


def encode_addresses(keys: dict[str, bytes], field: str, addresses: Iterable[Address]) -> bytes:
    key = keys[field]
    return b"".join([encode_field(key, encode_address(field, address)) for address in check_list(field, addresses)])


def encode_address(field: str, address: Address) -> bytes:
    try:
        return bytes(address if isinstance(address, Pubkey) else Pubkey.from_string(address))
    except (TypeError, ValueError):
        raise create_field_error(field, address, "a Pubkey, or 32 bytes in base58") from None


def check_unsigned(field: str, value: int, bit_count: int) -> int:
    if not isinstance(value, int) or isinstance(value, bool) or not 0 <= value < 1 << bit_count:
        raise create_field_error(field, value, f"an unsigned {bit_count}-bit integer")
    return value


def check_type(field: str, value: object, expected_type: type[Value]) -> Value:
    if not isinstance(value, expected_type):
        raise create_field_error(field, value, f"a value of type {expected_type.__name__}")
    return value


def check_list(field: str, value: Iterable[Value]) -> Iterable[Value]:
    if not isinstance(value, (list, tuple)) and (
        isinstance(value, str | bytes | Mapping) or not isinstance(value, Iterable)
    ):
        raise create_field_error(field, value, "a list")
    return value


def check_mapping(field: str, value: object) -> Mapping[Any, Any]:
    if not isinstance(value, Mapping):
        raise create_field_error(field, value, "a mapping")
    return value


def check_keys(field: str, value: Mapping[Any, Any], expected_keys: tuple[str, ...]) -> None:
    if value.keys() != set(expected_keys):
        raise create_field_error(field, list(value), f"exactly the keys {', '.join(expected_keys)}")
