"""A liquidation bot. Any number of copies may run: they derive equal intent ids, so each liquidation lands once."""

import argparse
import asyncio
import contextlib
import hashlib
import json
import sys
from dataclasses import dataclass
from pathlib import Path

from market import Market, Position
from quorate import (
    Client,
    ClientOptions,
    FinalAnswer,
    InDoubtError,
    Intent,
    Liquidation,
    Pending,
    Refused,
    RejectedError,
    Submitted,
)

POLL_INTERVAL_S = 0.05
# Each failed transaction costs a fee. After this many, a position waits until its account changes.
MAX_FAILURE_COUNT = 10
DEFAULT_POSITIONS = [
    "7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC",  # Always unhealthy.
    "7enLeNHf8WQEyjvZ8uiyY6fohgJAFFAZQBYDpVUjyPsW",  # Always healthy.
    "9t5qtj93KMm7iuiJ5G76NJmdAwwGgwuM3AwVduKKiZZo",  # Prices move it across the threshold.
]


@dataclass
class Opportunity:
    """One version of a position's account, which may be liquidated once."""

    data: bytes
    attempt_index: int = 0
    failure_count: int = 0
    has_succeeded: bool = False
    task: asyncio.Task[None] | None = None
    fired_slot: int = 0

    def is_open(self) -> bool:
        return not self.has_succeeded and self.failure_count < MAX_FAILURE_COUNT

    def is_ready_to_fire(self, slot: int) -> bool:
        return self.is_open() and slot > self.fired_slot and (self.task is None or self.task.done())


def derive_intent_id(position: Position, attempt_index: int) -> str:
    """The id has only what all bots agree on: no time, no bot name, and not the slot in which this bot looked."""
    return f"liquidate/{position.address}/{hashlib.sha256(position.data).hexdigest()[:16]}/{attempt_index}"


async def fire_liquidation(client: Client, position: Position, opportunity: Opportunity, window_ms: int) -> None:
    intent_id = derive_intent_id(position, opportunity.attempt_index)
    intent = Intent(intent_id, Liquidation(position.address), pinned_slot=position.slot, window_ms=window_ms)
    try:
        answer: FinalAnswer | Pending = await client.submit(intent)
        while not isinstance(answer, Pending):
            record_answer(intent_id, answer, opportunity)
            if not opportunity.is_open():
                return
            # Another bot may use up one id per slot, so this one reads the used ids without waiting for a slot.
            intent_id = derive_intent_id(position, opportunity.attempt_index)
            answer = await client.get_intent(intent_id)
            # That bot would also be the first to fire in the next slot.
            opportunity.fired_slot = 0
    except (InDoubtError, RejectedError) as error:
        # The next slot tries the same id again, because this or another bot's request may have landed.
        if not (isinstance(error, RejectedError) and error.code == "unknown_intent"):
            print(f"{intent_id}: {error}", file=sys.stderr)


def record_answer(intent_id: str, answer: FinalAnswer, opportunity: Opportunity) -> None:
    match answer:
        case Submitted(has_failed=True, execution_error=execution_error):
            # The transaction paid its fee and changed nothing. Like a refusal, that is final and equal for every bot.
            opportunity.attempt_index += 1
            opportunity.failure_count += 1
            print(json.dumps({"intent_id": intent_id, "execution_error": execution_error}), flush=True)
        case Submitted(signature=signature):
            opportunity.has_succeeded = True
            print(json.dumps({"intent_id": intent_id, "signature": signature}), flush=True)
        case Refused(reason=reason):
            # A refusal is final and equal for every bot, so it permits a new id.
            opportunity.attempt_index += 1
            print(json.dumps({"intent_id": intent_id, "refusal": reason}), flush=True)


async def watch_positions(client: Client, market: Market, addresses: list[str], window_ms: int) -> None:
    opportunities: dict[str, Opportunity] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                positions = await asyncio.to_thread(market.read_positions, addresses)
            except OSError as error:
                print(f"cannot read the ledger: {error}", file=sys.stderr)
                continue
            for position in positions:
                opportunity = opportunities.get(position.address)
                if opportunity is None or opportunity.data != position.data:
                    opportunity = opportunities[position.address] = Opportunity(position.data)
                if not position.is_healthy and opportunity.is_ready_to_fire(position.slot):
                    opportunity.fired_slot = position.slot
                    opportunity.task = tasks.create_task(fire_liquidation(client, position, opportunity, window_ms))


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-dir", type=Path, required=True, help="the directory of a running `quorate dev`")
    parser.add_argument("--region", default="us-east", help="the emulated region in which the bot runs")
    parser.add_argument("--window-ms", type=int, default=300)
    parser.add_argument("positions", nargs="*", default=DEFAULT_POSITIONS, help="at most 68 addresses")
    arguments = parser.parse_args()
    description = json.loads((arguments.data_dir / "cluster.json").read_text())
    configs = description["regional_client_configs"]
    if arguments.region not in configs:
        parser.error(f"--region: expected one of {list(configs)}, got {arguments.region!r}")
    market = Market(description["ledger"]["rpc_url"])
    async with await Client.connect(ClientOptions.load(configs[arguments.region])) as client:
        await watch_positions(client, market, arguments.positions, arguments.window_ms)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main())
