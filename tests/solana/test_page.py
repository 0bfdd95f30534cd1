"""What the status page shows only on Solana."""

import os
import shutil

from playwright.sync_api import expect, sync_playwright
from solana_helpers import SOL, TIMEOUT_S, Cluster, build_action, build_transfer, create_address
from solders.pubkey import Pubkey

expect.set_options(timeout=TIMEOUT_S * 1000)


def test_page_shows_the_balances_and_the_solana_slot_of_a_landing(cluster: Cluster) -> None:
    # The fee payer's balance is above 2^53, so a double cannot hold an odd one.
    lamports = SOL + 1 - cluster.node.get_balance(cluster.fee_payer) % 2
    answer = cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, create_address(), lamports)]))
    path = shutil.which(os.environ.get("CHROMIUM_BINARY", "chromium"))
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=path, args=["--no-proxy-server"]).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.goto(cluster.executors[0]["http_url"])
        page.get_by_label("Token with the read scope").fill(cluster.token)
        page.get_by_role("button", name="Sign in").click()
        expect(page.locator("#scope")).to_contain_text("would land.")
        record_payer = Pubkey.from_string(cluster.load_description()["record_payer"])
        for label, address in [("Record payer", record_payer), (str(cluster.fee_payer), cluster.fee_payer)]:
            balance = cluster.node.get_balance(address)
            assert balance > 0
            expect(page.locator("#ledger tr", has_text=label)).to_contain_text(f"{balance:,}")
        page.get_by_label("Intent id").fill(answer["intent_id"])
        page.get_by_role("button", name="Look up").click()
        expect(page.locator("#explanation")).to_contain_text(f"Solana slot{answer['solana_slot']}")
        assert errors == []
