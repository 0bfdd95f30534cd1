"""What the executors assume about the Memo and Token programs, against the programs themselves."""

import base64
import struct
import unicodedata
import uuid
from concurrent.futures import ThreadPoolExecutor

from solana_helpers import CONFIRMED, Cluster, build_action, create_address
from solders.compute_budget import set_compute_unit_limit
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair
from solders.message import Message
from solders.pubkey import Pubkey
from solders.transaction import Transaction
from token_helpers import TOKEN_PROGRAM, create_mint, create_token_account, get_token_balance

MEMO_PROGRAM = Pubkey.from_string("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr")
# By the length of a character in UTF-8: the most that the estimate or the size of a transaction allows.
MAX_CHARACTER_COUNTS = {1: 978, 2: 489, 3: 77, 4: 58}


def build_memo(text: str) -> Instruction:
    return Instruction(MEMO_PROGRAM, text.encode(), [])


def test_longest_accepted_memo_is_the_last_that_lands(cluster: Cluster) -> None:
    for character in "\x01é한😀":
        text = character * MAX_CHARACTER_COUNTS[len(character.encode())]
        assert cluster.submit_intent(build_action([build_memo(text)]))["has_failed"] is False
        request = {"intent_id": uuid.uuid4().hex, "action": build_action([build_memo(text + character)])}
        assert cluster.call_api(0, "/v1/intents", request)[0] in (400, 413)


def test_longest_accepted_memo_of_every_unicode_block_succeeds(cluster: Cluster) -> None:
    """A block starts at a multiple of 16. One character stands for the rows of equal names in a short range."""
    samples = {
        (
            unicodedata.name(chr(code_point), "").partition(" ")[0],
            code_point >> (9 if code_point < 0x20000 else 15),
        ): code_point
        for code_point in [*range(1, 0xD800, 16), *range(0xE001, 0x110000, 16)]
    }
    code_points = [*range(128), *samples.values()]

    def simulate_memo(code_point: int) -> None:
        length = len(chr(code_point).encode())
        text = chr(code_point) * MAX_CHARACTER_COUNTS[length]
        limit = 300 + len(text) * length * (1_000 if length < 3 else 6_000)
        message = Message([set_compute_unit_limit(limit), build_memo(text)], cluster.fee_payer)
        encoded = base64.b64encode(bytes(Transaction.new_unsigned(message))).decode()
        options = {"encoding": "base64", "replaceRecentBlockhash": True, **CONFIRMED}
        result = cluster.node.call_method("simulateTransaction", encoded, options)["value"]
        assert result["err"] is None, f"code_point={code_point:#x}, limit={limit}, error={result['err']}"

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(simulate_memo, code_points))


def test_token_batch_runs_the_instructions_that_the_limits_have_read(cluster: Cluster, funder: Keypair) -> None:
    mint, owner = create_mint(cluster.node, funder), cluster.fee_payer
    source = create_token_account(cluster.node, funder, mint, owner, 1000)
    destinations = [create_token_account(cluster.node, funder, mint, create_address(), 0) for _ in range(2)]

    def build_batch(entries: list[tuple[bytes, list[Pubkey]]]) -> Instruction:
        data = b"".join(bytes([len(addresses), len(data)]) + data for data, addresses in entries)
        accounts = [AccountMeta(each, each == owner, True) for _, addresses in entries for each in addresses]
        return Instruction(TOKEN_PROGRAM, b"\xff" + data, accounts)

    transfers = [
        (struct.pack("<BQB", 12, amount, 0), [source, mint, destination, owner])
        for amount, destination in zip([100, 200], destinations, strict=True)
    ]
    assert cluster.submit_intent(build_action([build_batch(transfers)]))["has_failed"] is False
    assert [get_token_balance(cluster.node, account) for account in [source, *destinations]] == [700, 100, 200]

    approval = (struct.pack("<BQ", 4, 700), [source, create_address(), owner])
    request = {"intent_id": uuid.uuid4().hex, "action": build_action([build_batch([*transfers, approval])])}
    status, answer = cluster.call_api(0, "/v1/intents", request)
    assert status == 403 and "instructions[0].batch[2]" in answer["error"]["message"], answer
