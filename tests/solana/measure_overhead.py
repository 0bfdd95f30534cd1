"""Compares quorate with a bot that signs and sends by itself, on one validator: latency at a low rate, and throughput.

    scripts/run-isolated .venv/bin/python tests/solana/measure_overhead.py VALIDATOR_BINARY

Both senders are timed by one observer, which polls the confirmed blocks.
"""

import argparse
import asyncio
import base64
import dataclasses
import os
import random
import statistics
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from quorate import Client, ClientOptions, Instructions, Intent, QuorateError, Submitted
from solana_helpers import (
    CONFIRMED,
    SOL,
    Cluster,
    Node,
    build_transfer,
    check_network_isolation,
    send_request,
    wait_until,
)
from solders.hash import Hash
from solders.keypair import Keypair
from solders.transaction import Transaction

MAX_PAIRED_RATE_PER_S = 50

# A sender fires `count` transfers, and returns the signature of each that it believes to be on its way or landed.
Sender = Callable[[int], Awaitable[list[str]]]


class Observer:
    def __init__(self, node: Node) -> None:
        self.node, self.confirmed_at, self.blockhash = node, dict[str, float](), Hash.default()
        self.is_stopped = threading.Event()
        threading.Thread(target=self.poll_blocks, daemon=True).start()
        wait_until("a block is confirmed", lambda: self.blockhash != Hash.default())

    def poll_blocks(self) -> None:
        slot = self.node.call_method("getSlot", CONFIRMED)
        while not self.is_stopped.wait(0.005):
            newest_slot, now = self.node.call_method("getSlot", CONFIRMED), time.monotonic()
            while slot < newest_slot:
                options = {"transactionDetails": "signatures", "rewards": False, **CONFIRMED}
                request = {"jsonrpc": "2.0", "id": 1, "method": "getBlock", "params": [slot + 1, options]}
                # A single validator skips no slot.
                if block := send_request(self.node.url, request)[1].get("result"):
                    self.confirmed_at.update(dict.fromkeys(block["signatures"], now))
                    slot, self.blockhash = slot + 1, Hash.from_string(block["blockhash"])


def create_direct_sender(cluster: Cluster, observer: Observer) -> Sender:
    payer, recipient, amounts = Keypair(), Keypair().pubkey(), iter(range(SOL // 1000, SOL))
    cluster.node.call_method("requestAirdrop", str(payer.pubkey()), 10_000 * SOL)
    wait_until("the airdrop lands", lambda: cluster.node.get_balance(payer.pubkey()))
    options = {"encoding": "base64", "skipPreflight": True, "maxRetries": 0}

    def sign_transfer() -> dict[str, object]:
        transfer = build_transfer(payer.pubkey(), recipient, next(amounts))
        transaction = Transaction.new_signed_with_payer([transfer], payer.pubkey(), [payer], observer.blockhash)
        parameters = [base64.b64encode(bytes(transaction)).decode(), options]
        return {"jsonrpc": "2.0", "id": 1, "method": "sendTransaction", "params": parameters}

    async def send_transfers(count: int) -> list[str]:
        _, replies = await asyncio.to_thread(send_request, cluster.node.url, [sign_transfer() for _ in range(count)])
        return [reply["result"] for reply in replies if "result" in reply]

    return send_transfers


def create_quorate_sender(cluster: Cluster, client: Client) -> Sender:
    action = Instructions([build_transfer(cluster.fee_payer, Keypair().pubkey(), SOL // 1000)])

    async def send_transfers(count: int) -> list[str]:
        calls = [client.submit(Intent(uuid.uuid4().hex, action)) for _ in range(count)]
        answers = await asyncio.gather(*calls, return_exceptions=True)
        assert not any(isinstance(answer, Exception) and not isinstance(answer, QuorateError) for answer in answers)
        return [answer.signature for answer in answers if isinstance(answer, Submitted)]

    return send_transfers


async def run_load(name: str, send: Sender, observer: Observer, rate_per_s: int, duration_s: int) -> None:
    generator = random.Random(rate_per_s * duration_s)
    batch_count, started_at = max(1, rate_per_s // 100), time.monotonic()

    async def fire_batch(triggered_at: float) -> list[tuple[float, str]]:
        await asyncio.sleep(triggered_at - time.monotonic())
        return [(triggered_at, signature) for signature in await send(batch_count)]

    # Random times keep the triggers from lining up with the slots. Both senders get the same ones.
    times = [started_at + generator.uniform(0, duration_s) for _ in range(rate_per_s * duration_s // batch_count)]
    sent = [each for batch in await asyncio.gather(*map(fire_batch, times)) for each in batch]
    await asyncio.sleep(3)
    confirmed_at = observer.confirmed_at
    delays_ms = [1000 * (confirmed_at[signature] - at) for at, signature in sent if signature in confirmed_at]
    percentiles = statistics.quantiles(delays_ms, n=100)
    print(
        f"{name:<24} {rate_per_s:>5}/s: landed {len(delays_ms)} of {len(times) * batch_count}; trigger to confirmed: "
        f"mean {statistics.mean(delays_ms):.0f}, p50 {percentiles[49]:.0f}, p99 {percentiles[98]:.0f} ms",
        flush=True,
    )


async def compare_senders(
    cluster: Cluster, region: str, label: str, observer: Observer, loads: list[tuple[int, int]]
) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(16))
    options = ClientOptions.load(cluster.load_description()["regional_client_configs"][region])
    async with await Client.connect(dataclasses.replace(options, timeout_ms=60_000)) as client:
        senders = {"direct": create_direct_sender(cluster, observer), label: create_quorate_sender(cluster, client)}
        for rate_per_s, duration_s in loads:
            runs = [run_load(name, send, observer, rate_per_s, duration_s) for name, send in senders.items()]
            # At a low rate both run together and meet the same blocks. At a high one they would compete.
            if rate_per_s <= MAX_PAIRED_RATE_PER_S:
                await asyncio.gather(*runs)
            else:
                for run in runs:
                    await run


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("validator_binary")
    parser.add_argument("--topology", default="global")
    parser.add_argument("--region", default="us-east", help="where the bot runs")
    parser.add_argument("--alpenglow", action="store_true")
    parser.add_argument(
        "--unstaked", nargs="*", default=["20x20", "20x21", "20x22", "200x10", "400x10"], metavar="RATExSECONDS"
    )
    parser.add_argument("--staked", nargs="*", default=["2000x10", "4000x10"], metavar="RATExSECONDS")
    arguments = parser.parse_args()
    check_network_isolation()
    with tempfile.TemporaryDirectory() as directory:
        command = [os.environ.get("QUORATE_BINARY", "target/release/quorate"), "dev", f"--data-dir={directory}"]
        command += ["--ledger=solana", f"--validator-binary={arguments.validator_binary}"]
        command += [f"--topology={arguments.topology}", *["--ledger-argument=--alpenglow"] * arguments.alpenglow]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until("the cluster serves", Path(directory, "cluster.json").exists)
                cluster = Cluster(Path(directory))
                observer = Observer(cluster.node)
                identity = f'[ledger]\ntpu_identity_file = "{directory}/ledger/validator-keypair.json"\n'
                for label, texts in [("quorate", arguments.unstaked), ("quorate with stake", arguments.staked)]:
                    loads = [(int(rate), int(seconds)) for rate, seconds in (text.split("x") for text in texts)]
                    if texts is arguments.staked:
                        cluster.restart_executors(lambda text: text.replace("[ledger]\n", identity))
                    asyncio.run(compare_senders(cluster, arguments.region, label, observer, loads))
                observer.is_stopped.set()
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
