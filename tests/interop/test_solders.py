"""solders parses our transactions, verifies their signatures and compiles the same accounts from their instructions."""

import base64
import hashlib
import json
import re
import time
from collections.abc import Callable
from typing import Any

import pytest
from conftest import REPOSITORY, Cluster
from solders.address_lookup_table_account import AddressLookupTable, AddressLookupTableAccount
from solders.compute_budget import set_compute_unit_limit, set_compute_unit_price
from solders.instruction import AccountMeta, Instruction
from solders.message import Message, MessageV0
from solders.pubkey import Pubkey
from solders.system_program import TransferParams, transfer
from solders.transaction import VersionedTransaction

GOLDEN_VECTORS = json.loads((REPOSITORY / "crates/quorate-transaction/tests/golden_vectors.json").read_text())
MARKET_LOOKUP_TABLE = "H7N1sGSqjEFboCq5yWWg96R7HYzLhomqQ8ANAah25baH"
MARKET_MINT = Pubkey.from_string("6zY6H3NrKc1H38ghvZUPEhK4cusTLxhwfgY3xhDmq7kr")
DOCUMENTED_ACTIONS = {
    action["kind"]: action
    for action in map(
        json.loads,
        re.findall(
            r"^```json\n(.*?)```", (REPOSITORY / "docs/bots/strategies.md").read_text(), re.MULTILINE | re.DOTALL
        ),
    )
}


def check_transaction(wire_bytes: bytes, intent_id: str, read_table: Callable[[Pubkey], bytes]) -> list[Instruction]:
    """Checks the signature, the intent address and the account order, and returns the instructions."""
    transaction = VersionedTransaction.from_bytes(wire_bytes)
    message = transaction.message
    assert isinstance(message, Message | MessageV0)
    assert bytes(transaction) == wire_bytes
    header, signer_count = message.header, message.header.num_required_signatures
    assert transaction.verify_with_results() == [True] * signer_count
    writable_indexes = [
        *range(signer_count - header.num_readonly_signed_accounts),
        *range(signer_count, len(message.account_keys) - header.num_readonly_unsigned_accounts),
    ]

    accounts = [
        AccountMeta(key, index < signer_count, index in writable_indexes)
        for index, key in enumerate(message.account_keys)
    ]
    tables, readonly_accounts = [], []
    for lookup in message.address_table_lookups if isinstance(message, MessageV0) else []:
        entries = list(AddressLookupTable.deserialize(read_table(lookup.account_key)).addresses)
        tables.append(AddressLookupTableAccount(lookup.account_key, entries))
        accounts += [AccountMeta(entries[index], False, True) for index in lookup.writable_indexes]
        readonly_accounts += [AccountMeta(entries[index], False, False) for index in lookup.readonly_indexes]
    accounts += readonly_accounts
    instructions = [
        Instruction(accounts[entry.program_id_index].pubkey, entry.data, [accounts[index] for index in entry.accounts])
        for entry in message.instructions
    ]
    intent_address = Pubkey(hashlib.sha256(intent_id.encode()).digest()[:16] + b"quorate.intent.1")
    assert all(account.pubkey != intent_address for entry in instructions for account in entry.accounts)

    fee_payer, blockhash = message.account_keys[0], message.recent_blockhash
    expected: Message | MessageV0
    if isinstance(message, MessageV0):
        expected = MessageV0.try_compile(fee_payer, instructions, tables, blockhash)
        assert message.address_table_lookups == expected.address_table_lookups
    else:
        expected = Message.new_with_blockhash(instructions, fee_payer, blockhash)
    assert message.account_keys == [*expected.account_keys, intent_address]
    assert header.num_readonly_unsigned_accounts == expected.header.num_readonly_unsigned_accounts + 1
    return instructions


def land_intent(cluster: Cluster, intent: dict[str, Any]) -> tuple[bytes, list[Instruction]]:
    """Submits `intent`, reads its transaction back from the ledger and checks it."""
    answer = cluster.submit_intent(intent)
    assert answer["status"] == "submitted", answer
    options = {"encoding": "base64", "maxSupportedTransactionVersion": 0}
    deadline = time.monotonic() + 10
    while (landed := cluster.call_ledger("getTransaction", answer["signature"], options)) is None:
        assert time.monotonic() < deadline, f"no block contains {answer['signature']}"
        time.sleep(0.1)
    wire_bytes = base64.b64decode(landed["transaction"][0])
    transaction = VersionedTransaction.from_bytes(wire_bytes)
    assert str(transaction.signatures[0]) == answer["signature"]
    assert str(transaction.message.account_keys[0]) == cluster.description["fee_payer"]

    history = cluster.call_ledger("getSignaturesForAddress", str(transaction.message.account_keys[-1]))
    assert [entry["signature"] for entry in history] == [answer["signature"]]

    def read_table(address: Pubkey) -> bytes:
        return base64.b64decode(
            cluster.call_ledger("getAccountInfo", str(address), {"encoding": "base64"})["value"]["data"][0]
        )

    return wire_bytes, check_transaction(wire_bytes, intent["intent_id"], read_table)


@pytest.mark.parametrize("name", GOLDEN_VECTORS["vectors"])
def test_golden_vector(name: str) -> None:
    vector = GOLDEN_VECTORS["vectors"][name]
    wire_bytes = bytes.fromhex(vector["transaction"])
    check_transaction(wire_bytes, vector["intent_id"], lambda _: bytes.fromhex(GOLDEN_VECTORS["lookup_table"]["data"]))
    assert hashlib.sha256(wire_bytes).hexdigest()[:32] == vector["digest"]


@pytest.mark.parametrize("kind", ["liquidation", "rebalance", "instructions"])
def test_documented_action_lands(cluster: Cluster, kind: str) -> None:
    _, instructions = land_intent(cluster, {"intent_id": f"solders/{kind}", "action": DOCUMENTED_ACTIONS[kind]})
    assert len(instructions) > 2


def test_transfer_lands_with_its_options_and_lookup_table(cluster: Cluster) -> None:
    fee_payer = Pubkey.from_string(cluster.description["fee_payer"])
    instruction = transfer(TransferParams(from_pubkey=fee_payer, to_pubkey=MARKET_MINT, lamports=17))
    encoded_instruction = {
        "program_id": str(instruction.program_id),
        "accounts": [
            {"pubkey": str(account.pubkey), "is_signer": account.is_signer, "is_writable": account.is_writable}
            for account in instruction.accounts
        ],
        "data": base64.b64encode(instruction.data).decode(),
    }
    action = {"kind": "instructions", "instructions": [encoded_instruction], "lookup_tables": [MARKET_LOOKUP_TABLE]}
    intent = {"intent_id": "solders/transfer", "action": action, "compute_unit_limit": 30_000, "compute_unit_price": 9}
    wire_bytes, instructions = land_intent(cluster, intent)
    assert instructions == [set_compute_unit_limit(30_000), set_compute_unit_price(9), instruction]
    assert bytes(MARKET_MINT) not in wire_bytes
