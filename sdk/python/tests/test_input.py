"""Encoding, and the errors for bad intents and bad configuration files."""

from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from quorate import (
    ClientOptions,
    ConfigError,
    Custom,
    Endpoint,
    Instructions,
    Intent,
    Liquidation,
    Rebalance,
    RejectedError,
)
from quorate.encoding import encode_read, encode_submit, parse_intent_id
from quorate.v1.executor_pb2 import CallBatch
from sdk_helpers import LIQUIDATION, UNHEALTHY_POSITION
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey

JSON_ACCOUNT = {"pubkey": UNHEALTHY_POSITION, "isSigner": False, "isWritable": True}
JSON_INSTRUCTION = {"programId": str(Pubkey.default()), "accounts": [JSON_ACCOUNT], "data": "AQI="}
CONFIG = """version = 1
region = "us"
token_file = "token"
[[endpoint]]
name = "us-1"
region = "us"
url = "http://127.0.0.1:7400"
"""


def test_concatenated_calls_are_one_batch() -> None:
    custom = Custom("stop_loss", [UNHEALTHY_POSITION], b"\x01", version=2)
    encoded = encode_submit(1, Intent("a", LIQUIDATION), 5, 99) + encode_submit(
        2, Intent("c", custom, pinned_slot=0), 5, None
    )
    *submits, read = CallBatch.FromString(encoded + encode_read(4, "a", 0)).calls
    assert [(call.tag, call.default_pin_slot, call.submit.HasField("pinned_slot")) for call in submits] == [
        (1, 99, False),
        (2, 0, True),
    ]
    assert [call.submit.triggered_at_ms for call in submits] == [5, 5]
    message = submits[1].submit.custom
    assert (message.strategy, message.version, message.parameters) == ("stop_loss", 2, b"\x01")
    assert message.addresses == [bytes(Pubkey.from_string(UNHEALTHY_POSITION))]
    assert (read.get_intent_id, read.HasField("wait_ms")) == ("a", True)


@pytest.mark.parametrize("number", [0, 127, 128, 16_384, 2**32 - 1])
def test_protobuf_reads_every_field_of_an_encoded_intent(number: int) -> None:
    address, text = Pubkey.from_string(UNHEALTHY_POSITION), "é" * 32
    key, data = bytes(address), bytes(number % 1_000)
    accounts = [AccountMeta(address, index % 2 == 0, index % 3 == 0) for index in range(number % 5)]
    metas = [{"pubkey": key, "is_signer": each.is_signer, "is_writable": each.is_writable} for each in accounts]
    instruction = {"program_id": key, "accounts": metas, "data": data}
    weights = [{"mint": key, "weight_bps": number}]
    cases: list[tuple[Any, dict[str, Any]]] = [
        (Liquidation(address, number), {"liquidation": {"position": key, "version": number}}),
        (Rebalance(address, {address: number}), {"rebalance": {"portfolio": key, "target_weights": weights}}),
        (Custom(text, [address], data), {"custom": {"strategy": text, "addresses": [key], "parameters": data}}),
        (
            Instructions([Instruction(address, data, accounts)] * 2, [address]),
            {"instructions": {"instructions": [instruction] * 2, "lookup_tables": [key]}},
        ),
    ]
    options: dict[str, Any] = dict.fromkeys(["pinned_slot", "compute_unit_price", "min_solana_slot"], number << 32)
    options |= {"window_ms": number, "compute_unit_limit": number, "dry_run": True, "label": text, "priority": "low"}
    options |= {"lifetime_slots": number, "transaction_version": 1}
    for action, fields in cases:
        encoded = encode_submit(number, Intent(text, action, fee_payer=address, **options), number, number)
        submit = {"intent_id": text, "triggered_at_ms": number, "fee_payer": key, **options, **fields}
        expected = CallBatch(calls=[{"tag": number, "default_pin_slot": number, "submit": submit}])
        assert CallBatch.FromString(encoded) == expected


def test_json_instruction_equals_its_solders_form() -> None:
    account = AccountMeta(Pubkey.from_string(UNHEALTHY_POSITION), is_signer=False, is_writable=True)
    intents = [
        Intent("a", Instructions([entry]))
        for entry in (JSON_INSTRUCTION, Instruction(Pubkey.default(), b"\x01\x02", [account]))
    ]
    assert encode_submit(1, intents[0], 0, 0) == encode_submit(1, intents[1], 0, 0)


@pytest.mark.parametrize("intent_id", ["", "é" * 65, "\ud800", "@7", "@7:", "@07:a", "@-1:a", f"@{1 << 64}:a", None])
def test_invalid_intent_id_is_rejected(intent_id: str) -> None:
    with pytest.raises(RejectedError, match="invalid_intent_id: intent_id: expected"):
        parse_intent_id(intent_id)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"action": Liquidation("0OIl")}, "position: expected a Pubkey.*'0OIl'"),
        ({"action": Instructions([b""])}, "instructions: expected a solders Instruction"),
        ({"action": {"kind": "liquidation"}}, "action: expected Liquidation"),
        ({"action": Custom("large", parameters=bytes(20_000))}, "request_too_large"),
        ({"label": "é" * 33}, "label: expected at most 64 bytes of UTF-8"),
        ({"label": "\ud800"}, "label: expected at most 64 bytes of UTF-8"),
        ({"min_solana_slot": -1}, "min_solana_slot: expected"),
        ({"priority": "urgent"}, "priority: expected"),
        ({"dry_run": "false"}, "dry_run: expected a value of type bool, got 'false'"),
        ({"action": Custom("a", parameters="AQ==")}, "parameters: expected a value of type bytes"),
        ({"action": Custom("a", UNHEALTHY_POSITION)}, "addresses: expected a list"),
        ({"action": Rebalance(UNHEALTHY_POSITION, [1])}, "target_weights_bps: expected a mapping"),
        ({"action": Instructions(JSON_INSTRUCTION)}, "instructions: expected a list"),
        (
            {"action": Instructions([JSON_INSTRUCTION | {"keys": []}])},
            "instructions: expected exactly the keys .*'keys'",
        ),
        ({"action": Instructions([JSON_INSTRUCTION | {"data": "AQ"}])}, "data: expected base64 text, got 'AQ'"),
        (
            {
                "action": Instructions(
                    [
                        JSON_INSTRUCTION
                        | {"accounts": [{"pubkey": UNHEALTHY_POSITION, "is_signer": True, "is_writable": True}]}
                    ]
                )
            },
            "accounts: expected exactly the keys .*'is_signer'",
        ),
        (
            {"action": Instructions([JSON_INSTRUCTION | {"accounts": [JSON_ACCOUNT | {"isSigner": 1}]}])},
            "isSigner: expected a value of type bool, got 1",
        ),
        ({"window_ms": -1}, "window_ms: expected an unsigned 32-bit integer, got -1"),
    ],
)
def test_invalid_field_is_named(fields: dict[str, Any], expected: str) -> None:
    with pytest.raises(RejectedError, match=expected):
        encode_submit(1, replace(Intent("a", LIQUIDATION), **fields), 0, 0)


def write_config(directory: Path, text: str, token_mode: int = 0o600) -> Path:
    (directory / "token").write_bytes(b"\xef\xbb\xbfsecret\r\n")
    (directory / "token").chmod(token_mode)
    (directory / "client.toml").write_text(text, "utf-8-sig", newline="\r\n")
    return directory / "client.toml"


def test_files_with_a_byte_order_mark_and_crlf_load(tmp_path: Path) -> None:
    options = ClientOptions.load(write_config(tmp_path, CONFIG))
    assert options == ClientOptions([Endpoint("us-1", "us", "http://127.0.0.1:7400")], "secret", region="us")
    assert "secret" not in repr(options)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("version = 1", "version = 2", "version: expected 1, got 2"),
        ("token_file", "token_path", "unknown key 'token_path'"),
        ('name = "us-1"', "", "missing key 'name'"),
        ('"us-1"', "1", "name: expected a value of type str, got 1"),
        ('"token"', '"absent"', "absent"),
        ('"token"', '"qrt_SECRET"', r"/\(a token\)'$"),
        ("127.0.0.1", "executor.invalid", "http on a loopback address"),
        ("http:", "https:", "https needs ca_file"),
        ("[[endpoint]]", "[[endpoint", "line 4"),
    ],
)
def test_invalid_configuration_names_the_file_and_the_cause(tmp_path: Path, old: str, new: str, expected: str) -> None:
    with pytest.raises(ConfigError, match=f"client.toml: .*{expected}"):
        ClientOptions.load(write_config(tmp_path, CONFIG.replace(old, new)))


@pytest.mark.parametrize(
    "line", ['url = "https://host/?api-key=SECRET', 'url = "ftp://host/?SECRET"', 'url = ["https://host/?SECRET"]']
)
def test_error_quotes_no_url(tmp_path: Path, line: str) -> None:
    with pytest.raises(ConfigError) as caught:
        ClientOptions.load(write_config(tmp_path, CONFIG.replace('url = "http://127.0.0.1:7400"', line)))
    assert "SECRET" not in str(caught.value).removeprefix(str(tmp_path))


def test_token_that_other_users_can_read_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ConfigError, match="has mode 644"):
        ClientOptions.load(write_config(tmp_path, CONFIG, 0o644))
