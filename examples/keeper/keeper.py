"""Sweeps token accounts into a vault whenever they exceed their reserve. Any number of copies may run."""

import argparse
import asyncio
import base64
import contextlib
import json
import struct
import urllib.request
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from quorate import Client, ClientOptions, Custom, FinalAnswer, InDoubtError, Intent, RejectedError, Submitted
from solders.token import ID as TOKEN_PROGRAM
from websockets.asyncio.client import connect

TOKEN_ACCOUNT_BYTES, BALANCE_OFFSET, DELEGATE_OFFSET, ALLOWANCE_OFFSET = 165, 64, 76, 121
WINDOW_MS = 2_000
RETRY_DELAY_S, MAX_RETRY_DELAY_S = 0.2, 10
MAX_FAILURE_COUNT = 20


@dataclass(frozen=True)
class Position:
    """A token account after the confirmed block of `slot`."""

    address: str
    slot: int
    balance: int
    allowance: int
    """What the delegate may still move. A sweep lowers it, and a deposit does not change it."""


def call_node(url: str, method: str, *parameters: object) -> Any:
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}).encode()
    with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"})) as response:
        return json.load(response)["result"]


def parse_position(slot: int, entry: dict[str, Any]) -> Position:
    data = base64.b64decode(entry["account"]["data"][0])
    balance, allowance = (struct.unpack_from("<Q", data, offset)[0] for offset in (BALANCE_OFFSET, ALLOWANCE_OFFSET))
    return Position(entry["pubkey"], slot, balance, allowance)


async def follow_positions(rpc_url: str, websocket_url: str, mint: str, delegate: str) -> AsyncIterator[Position]:
    """Yields the accounts of `mint` that have `delegate`, and then each confirmed change of one."""
    comparisons = [{"offset": 0, "bytes": mint}, {"offset": DELEGATE_OFFSET, "bytes": delegate}]
    filters = [{"dataSize": TOKEN_ACCOUNT_BYTES}, *({"memcmp": comparison} for comparison in comparisons)]
    options = {"commitment": "confirmed", "encoding": "base64", "filters": filters, "withContext": True}
    parameters = [str(TOKEN_PROGRAM), options]
    async with connect(websocket_url, max_queue=None) as socket:
        await socket.send(json.dumps({"jsonrpc": "2.0", "id": 1, "method": "programSubscribe", "params": parameters}))
        if "error" in (reply := json.loads(await socket.recv())):
            raise RuntimeError(f"programSubscribe failed: {reply['error']}")
        snapshot = await asyncio.to_thread(call_node, rpc_url, "getProgramAccounts", *parameters)
        for entry in snapshot["value"]:
            yield parse_position(snapshot["context"]["slot"], entry)
        async for message in socket:
            change = json.loads(message)["params"]["result"]
            if change["context"]["slot"] > snapshot["context"]["slot"]:
                yield parse_position(change["context"]["slot"], change["value"])


async def submit_and_settle(client: Client, intent: Intent) -> FinalAnswer:
    """Follows an intent that may have landed until its answer is final."""
    with contextlib.suppress(InDoubtError):
        return await client.submit(intent)
    while True:
        with contextlib.suppress(InDoubtError, RejectedError):
            return await client.settle(intent.intent_id)
        await asyncio.sleep(RETRY_DELAY_S)


class Keeper:
    def __init__(self, client: Client, arguments: argparse.Namespace) -> None:
        self.client, self.arguments = client, arguments
        self.positions: dict[str, Position] = {}
        self.running_addresses: set[str] = set()
        # By address: the slot of the newest known sweep, and an allowance with its first attempt that may be unused.
        self.swept_slots: dict[str, int] = {}
        self.next_attempts: dict[str, tuple[int, int]] = {}

    def is_due(self, position: Position) -> bool:
        amount = min(position.balance - self.arguments.reserve, position.allowance)
        return bool(amount >= self.arguments.min_amount and position.slot >= self.swept_slots.get(position.address, 0))

    async def follow_changes(self) -> None:
        arguments = self.arguments
        changes = follow_positions(arguments.rpc_url, arguments.websocket_url, arguments.mint, arguments.delegate)
        async with asyncio.TaskGroup() as tasks:
            async for position in changes:
                self.positions[position.address] = position
                if self.is_due(position) and position.address not in self.running_addresses:
                    self.running_addresses.add(position.address)
                    tasks.create_task(self.sweep_account(position.address))

    async def sweep_account(self, address: str) -> None:
        """Gives up until the next change, because `programSubscribe` does not report that an account has closed."""
        failure_count = 0
        while self.is_due(self.positions[address]) and failure_count < MAX_FAILURE_COUNT:
            if not await self.submit_attempt(self.positions[address]):
                await asyncio.sleep(min(RETRY_DELAY_S * 2**failure_count, MAX_RETRY_DELAY_S))
                failure_count += 1
        self.running_addresses.remove(address)

    async def submit_attempt(self, position: Position) -> bool:
        """Returns whether the id has a successful sweep. After a restored allowance, that is an earlier one."""
        address, allowance = position.address, position.allowance
        known_allowance, attempt = self.next_attempts.get(address, (allowance, 0))
        attempt = attempt if known_allowance == allowance else 0
        parameters = struct.pack("<QQB", self.arguments.reserve, allowance, self.arguments.decimals)
        action = Custom("sweep", [address, self.arguments.vault], parameters)
        intent_id = f"sweep/{address}/{allowance}/{attempt}"
        try:
            intent = Intent(intent_id, action, window_ms=WINDOW_MS, min_solana_slot=position.slot)
            answer = await submit_and_settle(self.client, intent)
        except RejectedError as error:
            if not error.is_transient:
                raise
            print(json.dumps({"intent_id": intent_id, "error": str(error)}), flush=True)
            return False
        # Only a final answer leads to the next attempt, so all copies together have one in flight for this allowance.
        self.next_attempts[address] = (allowance, attempt + 1)
        if isinstance(answer, Submitted) and not answer.has_failed:
            self.swept_slots[address] = max(self.swept_slots.get(address, 0), answer.solana_slot or position.slot + 1)
            print(json.dumps({"intent_id": intent_id, "signature": answer.signature}), flush=True)
            return True
        reason = answer.execution_error if isinstance(answer, Submitted) else getattr(answer, "reason", None)
        print(json.dumps({"intent_id": intent_id, "reason": reason}), flush=True)
        return False


async def run_keeper(arguments: argparse.Namespace) -> None:
    async with await Client.connect(ClientOptions.load(arguments.config)) as client:
        await Keeper(client, arguments).follow_changes()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, type=Path, help="a client.toml")
    parser.add_argument("--rpc-url", required=True)
    parser.add_argument("--websocket-url", required=True)
    parser.add_argument("--mint", required=True)
    parser.add_argument("--decimals", required=True, type=int, help="those of the mint")
    parser.add_argument("--delegate", required=True, help="a fee payer or an authority of the cluster")
    parser.add_argument("--vault", required=True, help="a token account of the mint")
    parser.add_argument("--reserve", required=True, type=int, help="what each account keeps, in base units")
    parser.add_argument("--min-amount", default=1, type=int, help="the smallest sweep")
    asyncio.run(run_keeper(parser.parse_args()))


if __name__ == "__main__":
    main()
