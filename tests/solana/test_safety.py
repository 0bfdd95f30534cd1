"""No id lands twice, no refused id lands and no answer changes: at the expiry boundary, and while processes die."""

import base64
import json
import os
import re
import signal
import subprocess
import threading
import time
import uuid
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from solana_helpers import (
    SOL,
    Cluster,
    build_action,
    build_transfer,
    compute_intent_address,
    create_address,
    wait_until,
)
from solders.pubkey import Pubkey
from solders.transaction import Transaction
from transfer_load import TransferLoad, check_outcomes


@pytest.fixture
def held_transactions(cluster: Cluster) -> Iterator[dict[Pubkey, str]]:
    """Makes the executors send only to an RPC endpoint that holds each transaction, by its intent address."""
    held: dict[Pubkey, str] = {}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            text, options = call["params"] or ("", {})
            if options == {"encoding": "base64", "skipPreflight": True, "maxRetries": 0}:
                held[Transaction.from_bytes(base64.b64decode(text)).message.account_keys[-1]] = text
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b'{"jsonrpc": "2.0", "id": 0, "result": ""}')

        def log_message(self, *_: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        direct = "send_to_leaders = true\nsend_rpc_urls = []"
        indirect = f'send_to_leaders = false\nsend_rpc_urls = ["http://127.0.0.1:{server.server_port}"]'
        with cluster.override_config(lambda text: text.replace(direct, indirect)):
            yield held
        server.shutdown()


@pytest.mark.tower
def test_bytes_land_in_their_expiry_block_and_in_no_later_one(
    cluster: Cluster, held_transactions: dict[Pubkey, str]
) -> None:
    node = cluster.node

    def send_around_expiry() -> bool:
        """Returns False if a busy machine has made the transactions miss their blocks."""
        recipient = create_address()
        action = build_action([build_transfer(cluster.fee_payer, recipient, SOL)])
        pinned_slot = cluster.get_status(0)["pin_slot"] + 4
        expiry_slot = pinned_slot + cluster.lifetime_slots
        intent_ids = [uuid.uuid4().hex for _ in range(48)]
        for intent_id in intent_ids:
            request = {"intent_id": intent_id, "window_ms": 2500, "pinned_slot": pinned_slot, "action": action}
            assert cluster.post_intent(request, "wait_ms=0")[0] in (200, 202)

        # Eight transactions go out during each block, from three before the expiry to two after it.
        sent_count = 0
        for index, address in enumerate(map(compute_intent_address, intent_ids)):
            height = expiry_slot - 4 + index // 8
            wait_until("the block is due", lambda height=height: node.get_height("processed") >= height, 0.002)
            if text := held_transactions.get(address):
                node.send_bytes(text)
                sent_count += 1
            time.sleep(0.01)
        outcomes = check_outcomes(
            cluster, {intent_id: [] for intent_id in intent_ids}, lambda: node.get_balance(recipient) / SOL
        )
        last_slot = max((outcome["slot"] for outcome in outcomes if outcome["status"] == "submitted"), default=0)
        assert last_slot <= expiry_slot
        if sent_count < len(intent_ids):
            return False
        assert {outcome.get("reason") for outcome in outcomes[-16:]} == {"ledger_timeout"}
        return bool(last_slot == expiry_slot)

    wait_until("a transaction lands in its expiry block", send_around_expiry)


@pytest.mark.tower
def test_executors_and_the_node_are_killed_under_load(cluster: Cluster) -> None:
    names = [executor["name"] for executor in cluster.executors]

    def kill_node() -> None:
        os.kill(cluster.load_description()["ledger"]["pid"], signal.SIGKILL)

    with TransferLoad(cluster, rate_per_s=25) as load:
        for apply_fault in [
            lambda: cluster.run_command("fault", "kill", names[0], names[3]),
            lambda: cluster.run_command("fault", "wipe", names[1]),
            lambda: cluster.run_command("fault", "kill", *names),
            kill_node,
        ]:
            load.wait_for_landings(20)
            apply_fault()
            time.sleep(1)
            cluster.run_command("heal")
            cluster.wait_until_ready()
        load.wait_for_landings(20)
    print(load.check_answers())


def test_executor_exits_if_its_node_has_another_genesis_hash(cluster: Cluster) -> None:
    executor = cluster.executors[-1]
    path = Path(executor["config"])
    cluster.run_command("fault", "kill", executor["name"])
    original = path.read_text()
    path.write_text(re.sub('genesis_hash = ".*"', f'genesis_hash = "{create_address()}"', original))
    command = [os.environ["QUORATE_BINARY"], "executor", "--config", executor["config"]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    path.write_text(original)
    cluster.run_command("heal")
    cluster.wait_until_ready()
    assert (
        result.returncode != 0 and "cannot use the Solana ledger" in result.stderr and "genesis hash" in result.stderr
    )


def test_validator_listens_only_on_loopback(cluster: Cluster) -> None:
    tables = [Path(f"/proc/net/{name}").read_text().splitlines()[1:] for name in ("tcp", "tcp6")]
    listeners = [line.split()[1].split(":") for lines in tables for line in lines if line.split()[3] == "0A"]
    assert int(cluster.node.url.rstrip("/").rsplit(":", 1)[1]) in [int(port, 16) for _, port in listeners]
    assert [int(port, 16) for address, port in listeners if int(address, 16) == 0] == []
