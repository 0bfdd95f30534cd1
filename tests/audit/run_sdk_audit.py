"""Fires enough intents through the Python SDK to fill segments of the outcome store, under faults and a retention.

It checks the SDK's results and every executor's outcome stream against the ledger's blocks.
"""

import argparse
import asyncio
import base64
import random
import shutil
import sys
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from dev_cluster import DevCluster, run_cluster
from history import compute_intent_key
from ledger_rpc import MEMO_PROGRAM, LedgerRpc
from quorate import Client, ClientOptions, InDoubtError, Instructions, Intent, Refused, RejectedError, Submitted
from solders.instruction import Instruction
from solders.pubkey import Pubkey
from solders.transaction import VersionedTransaction

RETENTION_SLOTS = 40
SLOT_BOUND_SHARE = 0.8
EXPIRED_SHARE = 0.02
SEGMENT_CAPACITY = 262_144
MAX_PRINTED_COUNT = 3

# "submitted", "refused", "rejected" or "in_doubt", and the signature or the cause.
Result = tuple[str, str]


async def fire_intent(client: Client, intent: Intent) -> Result:
    try:
        match await client.submit(intent):
            case Submitted(signature=signature):
                return "submitted", signature
            case Refused(reason=reason):
                return "refused", reason
            case answer:
                raise AssertionError(f"intent={intent}, answer={answer}")
    except RejectedError as error:
        return "rejected", error.code
    except InDoubtError as error:
        return "in_doubt", error.reason


async def fire_intents(config_path: Path, intents_per_s: float, duration_s: float) -> dict[str, Result]:
    generator = random.Random(config_path.stem)
    tasks: dict[str, asyncio.Task[Result]] = {}
    action = Instructions([Instruction(Pubkey.from_string(MEMO_PROGRAM), b"audit", [])])
    async with await Client.connect(ClientOptions.load(config_path)) as client:
        started_at = time.monotonic()
        while (elapsed_s := time.monotonic() - started_at) < duration_s:
            for index in range(len(tasks), int(elapsed_s * intents_per_s)):
                age_ms = generator.randint(305, 400) if generator.random() < EXPIRED_SHARE else 0
                prefix = f"@{client.pin_slot}:" if generator.random() < SLOT_BOUND_SHARE else ""
                intent_id = f"{prefix}{'expired' if age_ms else 'live'}/{config_path.stem}/{index}"
                intent = Intent(intent_id, action, triggered_at_ms=int(time.time() * 1000) - age_ms)
                tasks[intent_id] = asyncio.create_task(fire_intent(client, intent))
            await asyncio.sleep(0.002)
        return {intent_id: await task for intent_id, task in tasks.items()}


def run_bot(config_path: Path, intents_per_s: float, duration_s: float) -> dict[str, Result]:
    return asyncio.run(fire_intents(config_path, intents_per_s, duration_s))


def apply_faults(cluster: DevCluster, generator: random.Random, duration_s: float) -> None:
    """The faults that need a full segment come last."""
    started_at = time.monotonic()

    def heal_cluster(description: str, after_s: float) -> None:
        time.sleep(after_s)
        cluster.heal_faults()
        cluster.wait_until_ready(cluster.names)
        print(f"{time.monotonic() - started_at:6.1f} s  healed {description}", flush=True)
        time.sleep(2)

    first, second, third, fourth, fifth = generator.sample(cluster.names, 5)
    cluster.apply_fault("kill", [first])
    cluster.heal_faults()
    cluster.apply_fault("delay", [first], delay_ms=350)
    cluster.apply_fault("clock_skew", [first], offset_ms=250)
    heal_cluster("a restart behind a delay, with a fast clock", 6)
    cluster.apply_fault("pause", [second])
    heal_cluster("a pause", 3)
    cluster.apply_fault("power_loss", [third])
    cluster.apply_fault("partition", [fourth])
    heal_cluster("a power loss and a partition that outlast the retention", RETENTION_SLOTS * 0.4 + 4)
    cluster.apply_fault("partition", [first, fifth])
    heal_cluster("the partition of two", 4)
    time.sleep(max(0, started_at + 0.7 * duration_s - time.monotonic()))
    cluster.apply_fault("wipe", [fifth])
    heal_cluster("a wipe", 0)
    cluster.apply_fault("power_loss", cluster.names)
    for name in (first, second, third):
        cluster.flip_outcome_bits(name, generator, count=3)
    heal_cluster("a power loss of all, with damaged outcomes on three disks", 0)


def read_signatures(ledger: LedgerRpc, slots: range, signatures_by_key: dict[str, list[str]]) -> None:
    for slot in slots:
        block = ledger.call_method("getBlock", slot, {"encoding": "base64", "maxSupportedTransactionVersion": 0})
        for entry in block["transactions"]:
            transaction = VersionedTransaction.from_bytes(base64.b64decode(entry["transaction"][0]))
            if str(transaction.message.account_keys[0]) == ledger.record_payer:
                continue
            key = bytes(transaction.message.account_keys[-1])[:16].hex()
            signatures_by_key[key].append(str(transaction.signatures[0]))


def read_stream(cluster: DevCluster, name: str) -> dict[str, list[str]]:
    """Returns the signatures by intent key, which are none for a refusal."""
    cursor, deadline = "earliest", time.monotonic() + 120
    outcomes: dict[str, list[str]] = {}
    while True:
        assert time.monotonic() < deadline, f"the stream of {name} does not end: cursor={cursor}"
        status_code, page = cluster.call_executor(name, "GET", f"/v1/outcomes?cursor={cursor}&wait_ms=1500")
        if status_code == 503:
            time.sleep(0.1)
            continue
        assert status_code == 200, f"name={name}, status_code={status_code}, page={page}"
        if page["next_cursor"] == cursor:
            return outcomes
        cursor = page["next_cursor"]
        for item in page["outcomes"]:
            outcomes[item["intent_key"]] = [item["signature"]] if item["status"] == "submitted" else []


def find_violations(
    results: dict[str, Result], landings: dict[str, list[str]], streams: dict[str, dict[str, list[str]]]
) -> dict[str, list[str]]:
    violations: dict[str, list[str]] = defaultdict(list)
    for intent_id, (kind, value) in results.items():
        key = compute_intent_key(intent_id)
        signatures, is_outcome = landings.get(key, []), kind in ("submitted", "refused")
        checks = {
            "at_most_once": len(signatures) <= 1,
            "submitted_has_landed": kind != "submitted" or value in signatures,
            "refused_never_lands": kind != "refused" or not signatures,
            "error_has_no_effect": kind != "rejected" or not signatures,
            "deadline": "expired/" not in intent_id or not signatures,
            # Only the retention may take an answer away.
            "final_answer": kind != "in_doubt" or intent_id.startswith("@"),
            "stream_is_true": all(stream.get(key, signatures) == signatures for stream in streams.values()),
            "stream_is_complete": intent_id.startswith("@")
            or not is_outcome
            or all(key in stream for stream in streams.values()),
        }
        for promise in (promise for promise, holds in checks.items() if not holds):
            violations[promise].append(f"intent_id={intent_id}, result={kind} {value}, landings={signatures}")
    for key in landings.keys() - map(compute_intent_key, results):
        violations["requested_bytes"].append(f"no bot sent key={key}")
    return violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=6000, help="intents per second, from one bot per region")
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1, help="fixes the targets of the faults")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="quorate-audit-", dir="/var/tmp"))
    print(f"logs: {directory}")
    with run_cluster(directory) as cluster, ProcessPoolExecutor() as processes, ThreadPoolExecutor() as threads:
        cluster.edit_configs("\n[settings]\n", f"\n[settings]\nslot_bound_retention_slots = {RETENTION_SLOTS}\n")
        cluster.apply_fault("kill", cluster.names)
        cluster.heal_faults()
        cluster.wait_until_healthy(cluster.names)
        paths = sorted(Path(cluster.description["client_config"]).parent.glob("client-*.toml"))
        ledger = LedgerRpc(cluster)
        bots = [processes.submit(run_bot, path, arguments.rate / len(paths), arguments.duration_s) for path in paths]
        faults = threads.submit(apply_faults, cluster, random.Random(arguments.seed), arguments.duration_s)
        # The ledger keeps only the newest transactions, so the blocks are read during the load.
        landings: dict[str, list[str]] = defaultdict(list)
        next_slot = last_slot = ledger.first_slot
        while next_slot <= last_slot:
            ledger.wait_for_slots(1)
            slots = range(next_slot, ledger.newest_slot + 1)
            read_signatures(ledger, slots, landings)
            next_slot = slots.stop
            if not (faults.done() and all(bot.done() for bot in bots)):
                last_slot = next_slot + ledger.lifetime_slots + 1
        faults.result()
        results = {intent_id: result for bot in bots for intent_id, result in bot.result().items()}
        streams = {name: read_stream(cluster, name) for name in cluster.names}
        alarm_counts = cluster.read_alarm_counts()
    counts = Counter(kind if kind == "submitted" else f"{kind}:{value}" for kind, value in results.values())
    print(f"results: {dict(counts)}\nlandings: {len(landings)}")
    print(f"streamed outcomes: { {name: len(stream) for name, stream in streams.items()} }")
    violations = find_violations(results, landings, streams)
    if len(landings) > 2 * SEGMENT_CAPACITY and min(map(len, streams.values())) >= len(landings):
        violations["retention"].append("no executor has dropped an outcome")
    if any(alarm_counts.values()):
        violations["alarm_has_a_cause"].append(f"alarm_counts={alarm_counts}")
    for promise, details in violations.items():
        print(f"{promise}: {len(details)}", *details[:MAX_PRINTED_COUNT], sep="\n  ")
    print(f"violations: {sum(map(len, violations.values()))}")
    if not violations:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
