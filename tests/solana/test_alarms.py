"""A key of the cluster that signs outside quorate, as the API and the status page show it."""

import os
import shutil
import subprocess
from pathlib import Path

from playwright.sync_api import expect, sync_playwright
from solana_helpers import SOL, TIMEOUT_S, Cluster, build_action, build_transfer, wait_until
from solders.keypair import Keypair


def check_status_page(cluster: Cluster, intent_id: str, signature: str) -> None:
    executable_path = shutil.which(os.environ.get("CHROMIUM_BINARY", "chromium"))
    assert executable_path is not None, "chromium is not on PATH; set CHROMIUM_BINARY"
    expect.set_options(timeout=TIMEOUT_S * 1000)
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


def test_authority_raises_an_alarm_only_outside_an_intent(cluster: Cluster, funder: Keypair, tmp_path: Path) -> None:
    node, indexes = cluster.node, range(len(cluster.executors))
    authority, key_path = node.create_funded_keypair(SOL), tmp_path / "authority.json"
    key_path.touch(0o600)
    key_path.write_text(authority.to_json())
    options = [f"--cluster-dir={cluster.data_dir}", f"--key-file={key_path}"]
    subprocess.check_call([os.environ["QUORATE_BINARY"], "authority", "add", *options])
    wait_until(
        "all have the authority",
        lambda: all(str(authority.pubkey()) in str(cluster.get_status(index)["configuration"]) for index in indexes),
    )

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
