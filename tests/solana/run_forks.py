"""Runs a load against five validators that fork and skip slots, and checks every answer against the chain.

Each executor has a validator of its own. It needs about 8 cores, so CI does not run it:

    tests/solana/local-cluster/install PREFIX
    scripts/run-isolated .venv/bin/python tests/solana/run_forks.py PREFIX/bin/local-cluster alpenglow

With --geyser-plugin the executors stream from their validators, and the example keeper runs too. That needs
QUORATE_BINARY=target/debug/custom-strategy.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

from solana_helpers import SOL, Cluster, Node, build_transfer, check_network_isolation, send_request, wait_until
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from token_book import Book, Keepers
from transfer_load import TransferLoad

NODE_COUNT = 5
FIRST_GEYSER_PORT = 7500


@contextlib.contextmanager
def run_process(command: list[object], **options: object) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def create_deployment(
    binary: str, directory: Path, nodes: list[Node], fee_payer: Keypair, slot_ms: int, book: Book | None
) -> list[Path]:
    """Runs `quorate init`, and writes the description that `Cluster` reads. Returns the executors' configurations."""
    machines = [
        f'{{ address = "127.0.0.1", api_port = {7400 + 10 * index}, peer_port = {7401 + 10 * index}, '
        f'catch_up_port = {7402 + 10 * index}, solana_rpc_url = "{node.url}"'
        + (f', solana_geyser_url = "http://127.0.0.1:{FIRST_GEYSER_PORT + index}" }}' if book else " }")
        for index, node in enumerate(nodes)
    ]
    (directory / "cluster.toml").write_text(f"""
        [ledger]
        kind = "solana"
        rpc_url = "{nodes[0].url}"
        genesis_hash = "{nodes[0].call_method("getGenesisHash")}"
        first_block_height = {nodes[0].get_height("finalized") + 1}
        {book.format_watch_rule() if book else ""}
        [settings]
        shard_count = 1
        slot_ms = {slot_ms}
        [limits]
        max_transfer_lamports = 1000000000
        [regions.local]
        ledger_rtt_ms = 1
        machines = [{", ".join(machines)}]
    """)
    key_path, root = directory / "fee-payer.json", directory / "deployment"
    key_path.touch(0o600)
    key_path.write_text(fee_payer.to_json())
    arguments = [f"--cluster-file={directory}/cluster.toml", f"--cluster-dir={root}", f"--fee-payer={key_path}"]
    subprocess.run([binary, "init", *arguments], check=True, stdout=subprocess.DEVNULL)
    paths = sorted(root.glob("executors/*/executor.toml"))
    config = tomllib.loads(paths[0].read_text())
    description = {
        "executors": [{"http_url": "http://" + tomllib.loads(path.read_text())["listen"]["api"]} for path in paths],
        "api_token": (root / "clients/bot/token").read_text().strip(),
        "lifetime_slots": config["settings"]["lifetime_slots"],
        "fee_payer": str(fee_payer.pubkey()),
        "ledger": {"rpc_url": nodes[0].url},
    }
    (directory / "cluster.json").write_text(json.dumps(description))
    return paths


def record_processed_slots(nodes: list[Node], slots: set[int], is_stopped: threading.Event) -> None:
    request = {"jsonrpc": "2.0", "id": 1, "method": "getSlot", "params": [{"commitment": "processed"}]}
    while not is_stopped.wait(0.05):
        replies = [send_request(node.url, request)[1] for node in nodes]
        slots.update(reply["result"] for reply in replies if "result" in reply)


def run_load(cluster: Cluster, nodes: list[Node], validators: subprocess.Popen[str], book: Book | None) -> None:
    def send_command(command: str, duration_s: float) -> None:
        print(command, file=validators.stdin, flush=True)
        time.sleep(duration_s)

    first_slot, processed_slots = nodes[0].call_method("getSlot", {"commitment": "processed"}), set[int]()
    deposits = book.run_deposits(sweeps_per_s=10, changes_per_s=100) if book else contextlib.nullcontext()
    with TransferLoad(cluster, rate_per_s=20, window_ms=2000) as load, deposits:
        threading.Thread(target=record_processed_slots, args=(nodes, processed_slots, load.is_stopped)).start()
        # An isolated validator builds blocks on an old parent, and its executor sees an old chain.
        for index in [1, 2, 3, 4] * 2:
            send_command(f"isolate {index}", 5)
            send_command(f"heal {index}", 3)
        send_command("exit 4", 25)
    # The last executor has lost its node, and may never learn the outcomes.
    del cluster.executors[4]
    print("outcomes:", dict(load.check_answers()), "codes of unused ids:", dict(load.count_rejections()))
    last_slot = max(processed_slots)
    wait_until("the last slot is final", lambda: nodes[0].call_method("getSlot") > last_slot)
    final_slots = set(nodes[0].call_method("getBlocks", first_slot, last_slot))
    slot_count = last_slot + 1 - first_slot
    abandoned_count = len({slot for slot in processed_slots if slot >= first_slot} - final_slots)
    print(f"slots: {slot_count}, skipped: {slot_count - len(final_slots)}, abandoned blocks seen: {abandoned_count}")
    assert len(final_slots) < slot_count, "no slot was skipped"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("local_cluster_binary", type=Path)
    parser.add_argument("consensus", choices=["tower", "alpenglow"])
    parser.add_argument("--slot-ms", type=int, default=200)
    parser.add_argument("--geyser-plugin", type=Path)
    arguments = parser.parse_args()
    check_network_isolation()
    binary, fee_payer = os.environ.get("QUORATE_BINARY", "target/debug/quorate"), Keypair()
    funder, plugin = Keypair(), arguments.geyser_plugin
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        command = [arguments.local_cluster_binary.resolve(), arguments.consensus, NODE_COUNT, arguments.slot_ms]
        command += [fee_payer.pubkey(), funder.pubkey()]
        for index in range(NODE_COUNT if plugin else 0):
            config = {"libpath": str(plugin.resolve()), "grpc": {"address": f"127.0.0.1:{FIRST_GEYSER_PORT + index}"}}
            (directory / f"geyser-{index}.json").write_text(json.dumps(config))
        environment = {"HOME": str(directory), "FARF_DIR": str(directory), "RUST_LOG": "off"}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        validators = stack.enter_context(run_process(command, cwd=directory, env=environment, **pipes))
        contacts = json.loads(next(line for line in validators.stdout or [] if line.startswith("[{")))
        nodes = [Node(f"http://127.0.0.1:{contact['rpc_port']}") for contact in contacts]
        book = Book(nodes[0], funder, fee_payer.pubkey(), 400) if plugin else None
        for path in create_deployment(binary, directory, nodes, fee_payer, arguments.slot_ms, book):
            stack.enter_context(run_process([binary, "executor", "--config", path]))
        record_payer = Pubkey.from_string(tomllib.loads(path.read_text())["record_payer"]["address"])
        nodes[0].run_transaction([build_transfer(funder.pubkey(), record_payer, SOL)], [funder])
        cluster = Cluster(directory)
        cluster.wait_until_ready()
        config, websocket_url = (
            directory / "deployment/clients/bot/client.toml",
            f"ws://127.0.0.1:{contacts[0]['pubsub_port']}",
        )
        keepers = book and stack.enter_context(Keepers(book, str(config), websocket_url, count=2))
        run_load(cluster, nodes, validators, book)
        if keepers:
            print("sweeps:", dict(keepers.check_sweeps()))


if __name__ == "__main__":
    main()
