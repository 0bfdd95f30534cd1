"""Wraps SOL and pays out tokens for one day, exactly once across crashes, and reconciles the day with the chain."""

import argparse
import asyncio
import dataclasses
import json
import os
import struct
import sys
import urllib.request
from pathlib import Path
from typing import Any

from quorate import Client, ClientOptions, ExecutorClient, FinalAnswer, Instructions, Intent, RejectedError, Submitted
from quorate.v1.status_pb2 import StoredOutcome
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey
from solders.system_program import create_account_with_seed
from solders.token import ID as TOKEN_PROGRAM

NATIVE_MINT = Pubkey.from_string("So11111111111111111111111111111111111111112")
TOKEN_ACCOUNT_BYTES = 165
TRANSFER_TAG, INITIALIZE_ACCOUNT_3_TAG = 3, 18
WRAP_LAMPORTS = 1_000_000_000
PAYOUT_AMOUNTS = [100, 200, 300, 400]
MAX_ATTEMPT_COUNT = 5
WINDOW_MS = 2_000
READ_WAIT_MS = 10_000
TIMEOUT_MS = 120_000


def has_succeeded(answer: FinalAnswer) -> bool:
    return isinstance(answer, Submitted) and not answer.has_failed


class Journal:
    """The opening balances, and each id that may have been sent. A line is on disk before the bot acts on it."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("a+b")
        self.file.seek(0)
        # A line that a crash cut short was never acted on.
        content = self.file.read()
        self.file.truncate(content.rfind(b"\n") + 1)
        self.entries: list[dict[str, Any]] = [json.loads(line) for line in content.split(b"\n")[:-1]]
        directory = os.open(path.parent, os.O_RDONLY)
        os.fsync(directory)
        os.close(directory)

    def append_entry(self, **entry: object) -> None:
        self.file.write(json.dumps(entry).encode() + b"\n")
        self.file.flush()
        os.fsync(self.file.fileno())
        self.entries.append(entry)

    def list_ids(self, step: str | None = None) -> list[str]:
        return [entry["intent_id"] for entry in self.entries[1:] if step in (None, entry["step"])]


class Treasury:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.journal = Journal(arguments.journal)
        self.seed = f"wsol/{arguments.day}"
        self.wrapped_account = Pubkey.create_with_seed(arguments.fee_payer, self.seed, TOKEN_PROGRAM)

    def build_steps(self) -> dict[str, list[Instruction]]:
        """The fee payer funds the wrapped account. The authority owns it and the tokens, and pays no fee."""
        arguments = self.arguments
        create = create_account_with_seed(
            {
                "from_pubkey": arguments.fee_payer,
                "to_pubkey": self.wrapped_account,
                "base": arguments.fee_payer,
                "seed": self.seed,
                "lamports": WRAP_LAMPORTS,
                "space": TOKEN_ACCOUNT_BYTES,
                "owner": TOKEN_PROGRAM,
            }
        )
        accounts = [AccountMeta(self.wrapped_account, False, True), AccountMeta(NATIVE_MINT, False, False)]
        data = bytes([INITIALIZE_ACCOUNT_3_TAG]) + bytes(arguments.authority)
        steps = {"wrap": [create, Instruction(TOKEN_PROGRAM, data, accounts)]}
        accounts = [AccountMeta(arguments.source, False, True), AccountMeta(arguments.destination, False, True)]
        accounts.append(AccountMeta(arguments.authority, True, False))
        for index, amount in enumerate(PAYOUT_AMOUNTS):
            steps[f"payout-{index}"] = [Instruction(TOKEN_PROGRAM, struct.pack("<BQ", TRANSFER_TAG, amount), accounts)]
        return steps

    def call_node(self, method: str, address: Pubkey) -> Any:
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": [str(address), {"commitment": "confirmed"}]}
        headers = {"Content-Type": "application/json"}
        post = urllib.request.Request(self.arguments.rpc_url, json.dumps(request).encode(), headers)
        with urllib.request.urlopen(post, timeout=10) as response:
            return json.load(response)["result"]["value"]

    def read_balances(self) -> dict[str, int]:
        return {
            "fee_payer": self.call_node("getBalance", self.arguments.fee_payer),
            "wrapped": self.call_node("getBalance", self.wrapped_account),
            "source": int(self.call_node("getTokenAccountBalance", self.arguments.source)["amount"]),
            "destination": int(self.call_node("getTokenAccountBalance", self.arguments.destination)["amount"]),
        }

    async def run_step(self, client: Client, step: str, instructions: list[Instruction]) -> None:
        """Executes `step` once. A new id is fired only after the last one is refused or has failed, which is final."""
        if intent_ids := self.journal.list_ids(step):
            # The id may have been sent before a crash. Settling it never starts it.
            answer = await client.settle(intent_ids[-1])
            print(f"recovered {intent_ids[-1]}: {answer}")
            if has_succeeded(answer):
                return
        for attempt in range(len(intent_ids), len(intent_ids) + MAX_ATTEMPT_COUNT):
            intent_id = f"treasury/{self.arguments.day}/{step}/{attempt}"
            self.journal.append_entry(step=step, intent_id=intent_id)
            if step == self.arguments.crash_at:
                # The earlier steps get time to leave the process, and this one is never sent.
                await asyncio.sleep(0.1)
                os._exit(9)
            answer = await client.submit(Intent(intent_id, Instructions(instructions), window_ms=WINDOW_MS))
            print(f"fired {intent_id}: {answer}")
            if has_succeeded(answer):
                return
        raise RuntimeError(f"step={step} was refused or failed {MAX_ATTEMPT_COUNT} times")

    async def read_outcomes(self, client: Client, options: ClientOptions) -> list[StoredOutcome]:
        """Returns the outcomes of the journal's ids from the first executor that has them all."""
        intent_ids = self.journal.list_ids()
        for endpoint in options.endpoints:
            try:
                # An answer comes from a quorum, which need not include the executor that is read next.
                for intent_id in intent_ids:
                    await client.get_intent(intent_id, wait_ms=READ_WAIT_MS, executor=endpoint.name)
                outcomes = await ExecutorClient(options, endpoint.name).find_outcomes(intent_ids)
            except RejectedError as error:
                print(f"skipped executor={endpoint.name}: {error}")
                continue
            if len(outcomes) == len(intent_ids):
                return outcomes
        raise RuntimeError(f"no executor has the outcomes of all {len(intent_ids)} ids")

    async def reconcile_day(self, outcomes: list[StoredOutcome]) -> bool:
        """Returns whether every step succeeded once, and `outcomes` explain each balance to the unit."""
        successes = [outcome for outcome in outcomes if outcome.status == "submitted" and not outcome.has_failed]
        steps = sorted(outcome.intent_id.split("/")[2] for outcome in successes)
        fee_lamports = sum(outcome.fee_lamports for outcome in outcomes)
        paid_amount = sum(PAYOUT_AMOUNTS[int(step.removeprefix("payout-"))] for step in steps if step != "wrap")
        wrapped_lamports = WRAP_LAMPORTS * steps.count("wrap")
        changes = {
            "fee_payer": -wrapped_lamports - fee_lamports,
            "wrapped": wrapped_lamports,
            "source": -paid_amount,
            "destination": paid_amount,
        }
        expected = {name: self.journal.entries[0]["opening_balances"][name] + changes[name] for name in changes}
        actual = await asyncio.to_thread(self.read_balances)
        print(json.dumps({"steps": steps, "fee_lamports": fee_lamports, "expected": expected, "actual": actual}))
        return expected == actual and steps == sorted(self.build_steps())

    async def run_day(self) -> bool:
        if not self.journal.entries:
            self.journal.append_entry(opening_balances=self.read_balances())
        options = dataclasses.replace(ClientOptions.load(self.arguments.config), timeout_ms=TIMEOUT_MS)
        async with await Client.connect(options) as client:
            await asyncio.gather(*(self.run_step(client, *step) for step in self.build_steps().items()))
            return await self.reconcile_day(await self.read_outcomes(client, options))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, type=Path, help="a client.toml")
    parser.add_argument("--rpc-url", required=True)
    parser.add_argument("--journal", required=True, type=Path, help="one file for each day")
    parser.add_argument("--day", required=True, help="such as 2027-01-08")
    parser.add_argument("--fee-payer", required=True, type=Pubkey.from_string)
    parser.add_argument("--authority", required=True, type=Pubkey.from_string)
    parser.add_argument("--source", required=True, type=Pubkey.from_string, help="a token account of the authority")
    parser.add_argument("--destination", required=True, type=Pubkey.from_string, help="a token account")
    parser.add_argument("--crash-at", metavar="STEP", help="exit between this step's journal entry and its request")
    sys.exit(0 if asyncio.run(Treasury(parser.parse_args()).run_day()) else 1)


if __name__ == "__main__":
    main()
