"""Encodes each call once, as a `CallBatch` of one call. Protobuf reads a concatenation of those as one batch."""

import base64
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

MAX_INTENT_ID_BYTES = 128
MAX_LABEL_BYTES = 64
MAX_INTENT_BYTES = 16 << 10
SLOT_BOUND_ID = re.compile(r"@(0|[1-9][0-9]*):.", re.DOTALL)
BINCODE_HEADER = struct.Struct("<32sQ")
BINCODE_ACCOUNT = struct.Struct("32sBB")
# One entry of `Instruction.accounts` on the wire, with its pubkey, is_signer and is_writable.
ACCOUNT_TEMPLATE = b"\x12\x26\x0a\x20%b\x10%c\x18%c"
PING_TAG = 0
ENCODED_PING = CallBatch(calls=[Call(tag=PING_TAG)]).SerializeToString()
ENCODED_DEFERRAL = CallBatch(defers_acknowledgements=True).SerializeToString()
BACKUPS_FIELD_KEY = CallBatch(backups=[Call()]).SerializeToString()[:1]

Value = TypeVar("Value")


def encode_read(tag: int, intent_id: str, wait_ms: int) -> bytes:
    parse_intent_id(intent_id)
    return CallBatch(calls=[Call(tag=tag, wait_ms=wait_ms, get_intent_id=intent_id)]).SerializeToString()


def encode_settle(tag: int, intent_id: str) -> bytes:
    parse_intent_id(intent_id)
    return CallBatch(calls=[Call(tag=tag, settle_intent_id=intent_id)]).SerializeToString()


def encode_submit(tag: int, intent: Intent, triggered_at_ms: int, default_pin_slot: int | None) -> bytes:
    """The caller has validated the id."""
    batch = CallBatch()
    message = batch.calls.add(tag=tag, default_pin_slot=default_pin_slot).submit
    message.intent_id, message.triggered_at_ms = intent.intent_id, triggered_at_ms
    if intent.pinned_slot is not None:
        message.pinned_slot = check_unsigned("pinned_slot", intent.pinned_slot, 64)
    if intent.window_ms is not None:
        message.window_ms = check_unsigned("window_ms", intent.window_ms, 32)
    if intent.compute_unit_limit is not None:
        message.compute_unit_limit = check_unsigned("compute_unit_limit", intent.compute_unit_limit, 32)
    if intent.compute_unit_price is not None:
        message.compute_unit_price = check_unsigned("compute_unit_price", intent.compute_unit_price, 64)
    if intent.fee_payer is not None:
        message.fee_payer = encode_address("fee_payer", intent.fee_payer)
    if intent.min_solana_slot is not None:
        message.min_solana_slot = check_unsigned("min_solana_slot", intent.min_solana_slot, 64)
    if intent.label is not None:
        if not is_utf8(intent.label, MAX_LABEL_BYTES):
            raise create_field_error("label", intent.label, f"at most {MAX_LABEL_BYTES} bytes of UTF-8")
        message.label = intent.label
    if intent.priority is not None:
        if intent.priority not in ("high", "normal", "low"):
            raise create_field_error("priority", intent.priority, '"high", "normal" or "low"')
        message.priority = intent.priority
    message.dry_run = check_type("dry_run", intent.dry_run, bool)
    write_action(message, intent.action)
    if (byte_count := message.ByteSize()) > MAX_INTENT_BYTES:
        description = f"intent: expected at most {MAX_INTENT_BYTES} encoded bytes, got {byte_count}"
        raise RejectedError(413, "request_too_large", description)
    return batch.SerializeToString()


def replace_default_pin(encoded: bytes, default_pin_slot: int) -> bytes:
    batch = CallBatch.FromString(encoded)
    batch.calls[0].default_pin_slot = default_pin_slot
    return batch.SerializeToString()


def convert_to_backup(encoded: bytes) -> bytes:
    """Moves the only call of an encoded `CallBatch` to its `backups`."""
    return BACKUPS_FIELD_KEY + encoded[1:]


def is_utf8(text: object, max_bytes: int) -> bool:
    try:
        return isinstance(text, str) and len(text.encode()) <= max_bytes
    except UnicodeEncodeError:
        return False


def parse_intent_id(intent_id: str) -> int | None:
    """Validates `intent_id`, and returns its slot if it has the slot-bound form."""
    if not intent_id or not is_utf8(intent_id, MAX_INTENT_ID_BYTES):
        expected = f"1 to {MAX_INTENT_ID_BYTES} bytes of UTF-8"
    elif not intent_id.startswith("@"):
        return None
    elif (match := SLOT_BOUND_ID.match(intent_id)) and (slot := int(match[1])) < 1 << 64:
        return slot
    else:
        expected = '"@SLOT:KEY" with a decimal SLOT without leading zeros'
    raise RejectedError(400, "invalid_intent_id", f"intent_id: expected {expected}, got {intent_id!r:.200}")


def write_action(message: intent_pb2.Intent, action: Action) -> None:
    strategy: intent_pb2.Liquidation | intent_pb2.Rebalance | intent_pb2.Custom
    match action:
        case Instructions():
            write_instructions(message.instructions, action)
            return
        case Liquidation():
            strategy = message.liquidation
            strategy.position = encode_address("position", action.position)
        case Rebalance():
            strategy = message.rebalance
            strategy.portfolio = encode_address("portfolio", action.portfolio)
            for mint, weight_bps in check_mapping("target_weights_bps", action.target_weights_bps).items():
                strategy.target_weights.add(
                    mint=encode_address("target_weights_bps", mint),
                    weight_bps=check_unsigned("target_weights_bps", weight_bps, 32),
                )
        case Custom():
            strategy = message.custom
            strategy.strategy = check_type("strategy", action.strategy, str)
            strategy.addresses.extend(encode_addresses("addresses", action.addresses))
            strategy.parameters = check_type("parameters", action.parameters, bytes)
        case _:
            raise create_field_error("action", action, "Liquidation, Rebalance, Instructions or Custom")
    if action.version is not None:
        strategy.version = check_unsigned("version", action.version, 32)


def write_instructions(message: intent_pb2.Instructions, action: Instructions) -> None:
    message.lookup_tables.extend(encode_addresses("lookup_tables", action.lookup_tables))
    for instruction in check_list("instructions", action.instructions):
        if isinstance(instruction, Instruction):
            write_solders_instruction(message.instructions.add(), instruction)
        else:
            write_json_instruction(message.instructions.add(), instruction)


def write_solders_instruction(message: intent_pb2.Instruction, instruction: Instruction) -> None:
    """Reads the bincode form, because an object for each account takes several times as long."""
    serialized = bytes(instruction)
    message.program_id, account_count = BINCODE_HEADER.unpack_from(serialized)
    accounts_end = BINCODE_HEADER.size + account_count * BINCODE_ACCOUNT.size
    accounts = BINCODE_ACCOUNT.iter_unpack(serialized[BINCODE_HEADER.size : accounts_end])
    message.MergeFromString(b"".join([ACCOUNT_TEMPLATE % account for account in accounts]))
    message.data = instruction.data


def write_json_instruction(message: intent_pb2.Instruction, instruction: Any) -> None:
    if not isinstance(instruction, Mapping):
        raise create_field_error("instructions", instruction, "a solders Instruction, or an aggregator's JSON object")
    check_keys("instructions", instruction, ("programId", "accounts", "data"))
    message.program_id = encode_address("programId", instruction["programId"])
    try:
        message.data = base64.b64decode(check_type("data", instruction["data"], str), validate=True)
    except ValueError:
        raise create_field_error("data", instruction["data"], "base64 text") from None
    for account in check_list("accounts", instruction["accounts"]):
        check_keys("accounts", check_mapping("accounts", account), ("pubkey", "isSigner", "isWritable"))
        message.accounts.add(
            pubkey=encode_address("pubkey", account["pubkey"]),
            is_signer=check_type("isSigner", account["isSigner"], bool),
            is_writable=check_type("isWritable", account["isWritable"], bool),
        )


def encode_addresses(field: str, addresses: Iterable[Address]) -> list[bytes]:
    return [encode_address(field, address) for address in check_list(field, addresses)]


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
    if not isinstance(value, list | tuple) and (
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
