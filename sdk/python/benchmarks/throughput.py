"""Fires intents from one process at a fixed rate, and prints the achieved rate, the latency and the CPU time."""

import argparse
import asyncio
import collections
import gc
import time
import uuid
from functools import partial

from quorate import (
    Action,
    Client,
    ClientOptions,
    FinalAnswer,
    Instructions,
    Intent,
    Liquidation,
    Refused,
    RejectedError,
)
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey

UNHEALTHY_POSITION = Pubkey.from_string("7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC")
EXCHANGE_PROGRAM = Pubkey.from_string("Exchange11111111111111111111111111111111111")


def create_action(kind: str) -> Action:
    """Either kind gives a transaction of about 1.1 KB. The client encodes the action anew for each intent."""
    if kind == "liquidation":
        return Liquidation(UNHEALTHY_POSITION)
    accounts = [AccountMeta(Pubkey.new_unique(), False, index % 2 == 0) for index in range(24)]
    return Instructions([Instruction(EXCHANGE_PROGRAM, bytes(24), accounts[start::2]) for start in (0, 1)])


async def run_benchmark(client: Client, action: Action, rate: int, duration_s: float) -> None:
    run_id, intent_count = uuid.uuid4().hex[:8], int(rate * duration_s)
    latencies_ms: list[float] = []
    result_counts: collections.Counter[str] = collections.Counter()
    all_finished = asyncio.Event()

    def record_result(due_at: float, future: asyncio.Future[FinalAnswer]) -> None:
        latencies_ms.append((time.monotonic() - due_at) * 1000)
        match future.exception() or future.result():
            case Refused(reason) | RejectedError(code=reason):
                result_counts[reason] += 1
            case result:
                result_counts[type(result).__name__] += 1
        if len(latencies_ms) == intent_count:
            all_finished.set()

    started_at, initial_cpu_s = time.monotonic(), time.process_time()
    fired_count = 0
    while fired_count < intent_count:
        await asyncio.sleep(0.001)
        due_count = min(intent_count, int((time.monotonic() - started_at) * rate))
        # Open loop: an intent's window and latency start at its due time, however late this process is.
        for index in range(fired_count, due_count):
            due_at = started_at + index / rate
            triggered_at_ms = int((time.time() - time.monotonic() + due_at) * 1000)
            future = client.submit(Intent(f"benchmark/{run_id}/{index}", action, triggered_at_ms=triggered_at_ms))
            future.add_done_callback(partial(record_result, due_at))
        fired_count = due_count
    firing_s = time.monotonic() - started_at
    await all_finished.wait()
    cpu_s = time.process_time() - initial_cpu_s

    latencies_ms.sort()
    print(f"fired {intent_count / firing_s:.0f} intents/s; results {dict(result_counts)}")
    print(f"answer p50 {latencies_ms[intent_count // 2]:.1f} ms, p99 {latencies_ms[intent_count * 99 // 100]:.1f} ms")
    print(f"CPU {cpu_s / firing_s:.0%} of a core, {cpu_s / intent_count * 1e6:.0f} us per intent")
    print(client.get_statistics())


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="a client.toml")
    parser.add_argument("--rate", type=int, default=5_000, help="intents per second")
    parser.add_argument("--duration-s", type=float, default=5)
    parser.add_argument("--action", choices=["liquidation", "instructions"], default="liquidation")
    parser.add_argument("--gc-threshold", type=int, default=gc.get_threshold()[0], help="see gc.set_threshold")
    arguments = parser.parse_args()
    gc.set_threshold(arguments.gc_threshold)
    async with await Client.connect(ClientOptions.load(arguments.config)) as client:
        await run_benchmark(client, create_action(arguments.action), arguments.rate, arguments.duration_s)


if __name__ == "__main__":
    asyncio.run(main())
