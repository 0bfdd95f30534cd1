"""Token accounts with a delegate, deposits into them, and the example keeper that sweeps them."""

import base64
import contextlib
import itertools
import json
import os
import random
import struct
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from solana_helpers import CONFIRMED, SOL, TRANSIENT_REASONS, Cluster, Json, Node, send_request, wait_until
from solders.hash import Hash
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.system_program import create_account_with_seed
from solders.token import ID as TOKEN_PROGRAM
from solders.transaction import Transaction
from token_helpers import (
    ACCOUNT_BYTES,
    INITIALIZE_ACCOUNT_3,
    MINT_TO,
    build_amount_instruction,
    create_mint,
    create_token_account,
)

KEEPER_PATH = Path(__file__).parents[2] / "examples/keeper/keeper.py"
APPROVE = 4
ALLOWANCE, RESERVE, MIN_AMOUNT = 10**18, 10**9, 10**6
CREATIONS_PER_TRANSACTION, DEPOSITS_PER_TRANSACTION = 4, 20
# A node takes requests of up to 50 KiB.
TRANSACTIONS_PER_REQUEST = 25
TICK_S = 0.1
# The refusals that a stall can cause while two keepers fire each id.
STALL_REASONS = TRANSIENT_REASONS | {"collision", "window_passed"}


def split_list(items: Sequence[Instruction | Json], length: int) -> list[list]:
    return [list(items[start : start + length]) for start in range(0, len(items), length)]


def send_transactions(node: Node, payer: Keypair, transactions: list[list[Instruction]]) -> None:
    """Some may not land."""
    for batch in split_list(transactions, TRANSACTIONS_PER_REQUEST):
        request = {"jsonrpc": "2.0", "id": 1, "method": "getLatestBlockhash", "params": [CONFIRMED]}
        if not (latest := send_request(node.url, request)[1].get("result")):
            return
        blockhash = Hash.from_string(latest["value"]["blockhash"])
        signed = [Transaction.new_signed_with_payer(each, payer.pubkey(), [payer], blockhash) for each in batch]
        options = {"encoding": "base64", "skipPreflight": True, "maxRetries": 0}
        parameters = [[base64.b64encode(bytes(transaction)).decode(), options] for transaction in signed]
        send_request(node.url, [{**request, "method": "sendTransaction", "params": each} for each in parameters])


class Book:
    """`funder` owns the accounts and the mint."""

    def __init__(self, node: Node, funder: Keypair, delegate: Pubkey, account_count: int) -> None:
        self.node, self.funder, self.delegate = node, funder, delegate
        self.mint = create_mint(node, funder)
        self.vault = create_token_account(node, funder, self.mint, funder.pubkey(), 0)
        self.filters = [{"dataSize": ACCOUNT_BYTES}, {"memcmp": {"offset": 0, "bytes": str(self.mint)}}]
        self.filters.append({"memcmp": {"offset": 76, "bytes": str(delegate)}})
        seeds = [f"{str(self.mint)[:20]}/{index}" for index in range(account_count)]
        self.seeds = {Pubkey.create_with_seed(funder.pubkey(), seed, TOKEN_PROGRAM): seed for seed in seeds}
        self.addresses = list(self.seeds)

        def create_missing_accounts() -> bool:
            existing = self.read_positions()
            missing = [self.build_creation(address) for address in self.addresses if str(address) not in existing]
            groups = split_list(missing[:2000], CREATIONS_PER_TRANSACTION)
            send_transactions(node, funder, [list(itertools.chain(*group)) for group in groups])
            return not missing

        wait_until("the accounts exist", create_missing_accounts, 1.5)

    def build_creation(self, address: Pubkey) -> list[Instruction]:
        owner, metas = self.funder.pubkey(), [AccountMeta(address, False, True), AccountMeta(self.mint, False, False)]
        keys = {"from_pubkey": owner, "to_pubkey": address, "base": owner, "owner": TOKEN_PROGRAM}
        return [
            create_account_with_seed({**keys, "seed": self.seeds[address], "lamports": SOL // 400, "space": 165}),
            Instruction(TOKEN_PROGRAM, bytes([INITIALIZE_ACCOUNT_3]) + bytes(owner), metas),
            build_amount_instruction(APPROVE, address, self.delegate, owner, ALLOWANCE),
        ]

    def build_deposit(self, address: Pubkey, amount: int) -> Instruction:
        return build_amount_instruction(MINT_TO, self.mint, address, self.funder.pubkey(), amount)

    def read_positions(self) -> dict[str, tuple[int, int]]:
        """Returns the balance and the allowance of each account."""
        options = {"encoding": "base64", "filters": self.filters, **CONFIRMED}
        entries = self.node.call_method("getProgramAccounts", str(TOKEN_PROGRAM), options)
        contents = {entry["pubkey"]: base64.b64decode(entry["account"]["data"][0]) for entry in entries}
        return {address: struct.unpack_from("<Q49xQ", data, 64) for address, data in contents.items()}

    def format_watch_rule(self) -> str:
        filters = json.dumps(self.filters).replace(":", " =")
        return f'\n[[ledger.watch]]\nowner = "{TOKEN_PROGRAM}"\nfilters = {filters}\n'

    def build_sweep(self, address: Pubkey, allowance: int) -> Json:
        parameters = base64.b64encode(struct.pack("<QQB", RESERVE, allowance, 0)).decode()
        addresses = [str(address), str(self.vault)]
        return {"kind": "custom", "strategy": "sweep", "addresses": addresses, "parameters": parameters}

    @contextlib.contextmanager
    def run_deposits(self, sweeps_per_s: float, changes_per_s: float) -> Iterator[None]:
        """Besides the deposits that need a sweep, small ones change the accounts in turn."""
        is_stopped, addresses = threading.Event(), itertools.cycle(self.addresses)

        def send_deposits() -> None:
            while not is_stopped.wait(TICK_S):
                deposits = [self.build_deposit(next(addresses), 1) for _ in range(round(changes_per_s * TICK_S))]
                for address in random.sample(self.addresses, round(sweeps_per_s * TICK_S)):
                    deposits.append(self.build_deposit(address, RESERVE + random.randrange(MIN_AMOUNT, RESERVE)))
                send_transactions(self.node, self.funder, split_list(deposits, DEPOSITS_PER_TRANSACTION))

        thread = threading.Thread(target=send_deposits)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()


def apply_watch_rule(cluster: Cluster, book: Book) -> None:
    with (cluster.data_dir / "cluster.toml").open("a") as file:
        file.write(book.format_watch_rule())
    cluster.run_command("apply")


class Keepers:
    """Copies of the example keeper, which all fire for every account."""

    def __init__(self, book: Book, client_config: str, websocket_url: str, count: int) -> None:
        options = {"config": client_config, "rpc-url": book.node.url, "websocket-url": websocket_url}
        options |= {"mint": book.mint, "decimals": 0, "delegate": book.delegate, "vault": book.vault}
        options |= {"reserve": RESERVE, "min-amount": MIN_AMOUNT}
        command = [sys.executable, KEEPER_PATH, *(f"--{name}={value}" for name, value in options.items())]
        self.book, self.directory = book, tempfile.TemporaryDirectory()
        self.paths = [Path(self.directory.name, f"{index}.jsonl") for index in range(count)]
        environment = {**os.environ, "no_proxy": "*"}
        self.processes = [subprocess.Popen(command, stdout=path.open("w"), env=environment) for path in self.paths]

    def __enter__(self) -> "Keepers":
        return self

    def __exit__(self, *_: object) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        self.directory.cleanup()

    def read_answers(self) -> dict[str, str]:
        """Returns the signature or the refusal reason of each id. All copies must have the same."""
        assert all(process.poll() is None for process in self.processes), "a keeper has exited"
        answers: dict[str, str] = {}
        for line in (json.loads(text) for path in self.paths for text in path.read_text().split("\n")[:-1]):
            if answer := line.get("signature") or line.get("reason"):
                assert answers.setdefault(line["intent_id"], answer) == answer, line
        return answers

    def list_signatures(self) -> list[str]:
        return [answer for answer in self.read_answers().values() if len(answer) > 64]

    def wait_for_sweeps(self, count: int) -> None:
        total = len(self.list_signatures()) + count
        wait_until(f"{count} more sweeps land", lambda: len(self.list_signatures()) >= total, 0.2)

    def list_landed_signatures(self) -> list[str]:
        """Returns the vault's transactions, without the first, which has created it."""
        entries: list[Json] = []
        options = dict(CONFIRMED)
        while page := self.book.node.call_method("getSignaturesForAddress", str(self.book.vault), options):
            entries += page
            options["before"] = page[-1]["signature"]
        assert not any(entry["err"] for entry in entries), entries
        return [entry["signature"] for entry in entries[:-1]]

    def check_sweeps(self) -> Counter[str]:
        """Waits until no account needs a sweep, and returns the number of ids with each result."""

        def list_open_items() -> list[object]:
            positions = self.book.read_positions().items()
            due = [(address, *position) for address, position in positions if position[0] >= RESERVE + MIN_AMOUNT]
            return [*due, *({*self.list_landed_signatures()} ^ {*self.list_signatures()})]

        try:
            wait_until("every account is swept, and the keepers know each landing", lambda: not list_open_items(), 1)
        except AssertionError as error:
            items = list_open_items()
            lines = [line for path in self.paths for line in path.read_text().splitlines()]
            lines = [line for line in lines if any(item[0] in line for item in items if isinstance(item, tuple))]
            raise AssertionError(f"open_items={items}, lines={lines[-20:]}") from error
        answers, signatures = self.read_answers(), set(self.list_signatures())
        states = Counter(intent_id.rsplit("/", 1)[0] for intent_id, answer in answers.items() if answer in signatures)
        assert set(states.values()) == {1}, f"a state was swept twice: {states.most_common(1)}"
        # A sweep that was computed from a wrong state would have taken a part of the reserve.
        for address, (balance, allowance) in self.book.read_positions().items():
            assert allowance == ALLOWANCE or balance >= RESERVE, f"address={address}, balance={balance}"
        results = Counter("submitted" if answer in signatures else answer for answer in answers.values())
        assert set(results) <= {"submitted", *STALL_REASONS}, results
        return results
