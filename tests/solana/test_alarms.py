"""A key of the cluster that signs outside quorate, as the API and the status page show it."""

import json
import os
import re
import shutil
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from playwright.sync_api import expect, sync_playwright
from solana_helpers import SOL, Cluster, build_action, build_transfer, send_request, wait_until
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair


def check_status_page(cluster: Cluster, intent_id: str, signature: str) -> None:
    executable_path = shutil.which(os.environ.get("CHROMIUM_BINARY", "chromium"))
    assert executable_path is not None, "chromium is not on PATH; set CHROMIUM_BINARY"
    expect.set_options(timeout=30_000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path, args=["--no-proxy-server"]).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.goto(cluster.executors[0]["http_url"])
        page.get_by_label("Token with the read scope").fill(cluster.token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#verdict")).to_contain_text("with an alarm")
        expect(page.locator("#ledger")).to_contain_text(str(cluster.fee_payer))
        page.get_by_label("Intent id").fill(intent_id)
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#explanation")).to_contain_text(signature)
        assert errors == []


def add_authority(cluster: Cluster, directory: Path) -> Keypair:
    indexes = range(len(cluster.executors))
    authority, key_path = cluster.node.create_funded_keypair(SOL), directory / "authority.json"
    key_path.touch(0o600)
    key_path.write_text(authority.to_json())
    options = [f"--cluster-dir={cluster.data_dir}", f"--key-file={key_path}"]
    subprocess.check_call([os.environ["QUORATE_BINARY"], "authority", "add", *options])
    wait_until(
        "all have the authority",
        lambda: all(str(authority.pubkey()) in str(cluster.get_status(index)["configuration"]) for index in indexes),
    )
    return authority


def test_authority_raises_an_alarm_only_outside_an_intent(cluster: Cluster, funder: Keypair, tmp_path: Path) -> None:
    node, indexes, authority = cluster.node, range(len(cluster.executors)), add_authority(cluster, tmp_path)

    def list_alarm_counts() -> list[int]:
        height = node.get_height()
        wait_until(
            f"all have followed height={height}",
            lambda: all(cluster.get_status(index)["followed_slot"] >= height for index in indexes),
        )
        return [cluster.get_status(index)["alarm_count"] for index in indexes]

    transfer = build_transfer(authority.pubkey(), funder.pubkey(), 1000)
    answer = cluster.submit_intent(build_action([transfer]))
    assert (answer["status"], answer["has_failed"]) == ("submitted", False)
    assert list_alarm_counts() == [0] * len(indexes)
    try:
        node.run_transaction([transfer], [funder, authority])
        node.run_transaction([transfer], [authority])
        assert list_alarm_counts() == [2] * len(indexes)
        check_status_page(cluster, answer["intent_id"], answer["signature"])
    finally:
        cluster.run_command("clear-alarms")


def test_theft_in_a_downtime_raises_an_alarm_although_every_address_index_omits_it(
    cluster: Cluster, funder: Keypair, tmp_path: Path
) -> None:
    node, authority, omitted_counts = cluster.node, add_authority(cluster, tmp_path), list[int]()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            calls = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            replies = send_request(node.url, calls)[1]
            if calls[0]["method"] == "getSignaturesForAddress" and calls[0]["params"][0] == str(authority.pubkey()):
                reply = next(reply for reply in replies if reply["id"] == 0)
                omitted_counts.append(len(reply.get("result", [])))
                reply["result"] = []
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(replies).encode())

        def log_message(self, *_: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    def wait_for_blocks(block_count: int) -> None:
        for height in range(node.get_height(), node.get_height() + block_count + 10, 10):
            wait_until(f"the chain has height={height}", lambda height=height: node.get_height() >= height)

    # A cold start reads 160 blocks, and uses the index if over 128 remain.
    cluster.run_command("fault", "kill", *cluster.list_names())
    wait_for_blocks(180)
    transfer = build_transfer(funder.pubkey(), funder.pubkey(), 0)
    accounts = [*transfer.accounts, AccountMeta(authority.pubkey(), True, False)]
    node.run_transaction([Instruction(transfer.program_id, transfer.data, accounts)], [funder, authority])
    wait_for_blocks(130)
    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        setting = f'rpc_url = "http://127.0.0.1:{server.server_port}"'
        with cluster.override_config(lambda text: re.sub('^rpc_url = "http:.*', setting, text, flags=re.MULTILINE)):
            # An executor that recovers from three active peers reads no block.
            wait_until(
                "an alarm is raised", lambda: any(cluster.get_status(index)["alarm_count"] for index in range(5))
            )
            assert max(omitted_counts) > 0
            logs = [next(cluster.data_dir.rglob(f"{name}.log")) for name in cluster.list_names()]

            def has_ended_audit(path: Path) -> bool:
                text = path.read_text()
                return text.rfind("checked the skipped blocks") >= text.rfind("read only the blocks that name")

            wait_until("every audit has ended", lambda: all(map(has_ended_audit, logs)))
            assert max(cluster.get_status(index)["alarm_count"] for index in range(5)) == 1
            cluster.run_command("clear-alarms")
        server.shutdown()
