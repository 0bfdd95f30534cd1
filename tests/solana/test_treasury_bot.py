"""Runs the example bot through a crash."""

import json
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

from solana_helpers import CONFIRMED, Cluster, build_action, create_address, wait_until
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.token import ID as TOKEN_PROGRAM
from token_helpers import build_token_transfer, create_mint, create_token_account, get_token_balance

BOT_PATH = Path(__file__).parents[2] / "examples/treasury-bot/treasury_bot.py"


def test_bot_recovers_from_a_crash_and_reconciles_its_day(cluster: Cluster, funder: Keypair, tmp_path: Path) -> None:
    node = cluster.node
    add_authority = [os.environ["QUORATE_BINARY"], "authority", "add", f"--cluster-dir={cluster.data_dir}"]
    authority = Pubkey.from_string(subprocess.check_output(add_authority, text=True).split()[2])
    mint = create_mint(node, funder)
    source = create_token_account(node, funder, mint, authority, 5000)
    destination = create_token_account(node, funder, mint, create_address(), 0)
    action = build_action([build_token_transfer(source, destination, authority, 1)])

    def has_authority(index: int) -> bool:
        request = {"intent_id": "probe", "dry_run": True, "window_ms": 2000, "action": action}
        return bool(cluster.call_api(index, "/v1/intents", request)[1].get("status") == "certified")

    wait_until("all have the authority", lambda: all(map(has_authority, range(len(cluster.executors)))))
    options = {
        "config": cluster.load_description()["client_config"],
        "rpc-url": node.url,
        "journal": tmp_path / "journal.jsonl",
        "day": "2027-01-08",
        "fee-payer": cluster.fee_payer,
        "authority": authority,
        "source": source,
        "destination": destination,
    }
    command = [sys.executable, str(BOT_PATH), *(f"--{name}={value}" for name, value in options.items())]
    assert subprocess.run([*command, "--crash-at=payout-2"]).returncode == 9
    output = subprocess.check_output(command, text=True)
    assert "recovered treasury/2027-01-08/payout-2/0: Refused(reason='not_started'" in output
    assert output.count("recovered") == 5

    assert [get_token_balance(node, account) for account in (source, destination)] == [4000, 1000]
    wrapped = Pubkey.create_with_seed(cluster.fee_payer, "wsol/2027-01-08", TOKEN_PROGRAM)
    account = node.call_method("getAccountInfo", str(wrapped), {"encoding": "jsonParsed", **CONFIRMED})["value"]
    assert [account["data"]["parsed"]["info"][key] for key in ("isNative", "owner")] == [True, str(authority)]
    report = json.loads(output.splitlines()[-1])
    assert report["fee_lamports"] == 5000 + 4 * 10_000, "each payout has two signatures"

    # A bound socket that does not listen stands in for a first executor that is down.
    config_path = Path(options["config"])
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        text = re.sub(r':\d+"', f':{closed_socket.getsockname()[1]}"', config_path.read_text(), count=1)
        (changed_path := config_path.with_name("first-executor-down.toml")).write_text(text)
        output = subprocess.check_output([*command, f"--config={changed_path}"], text=True)
    assert "skipped executor=" in output and "fired" not in output

    # A transfer outside the journal must fail the reconciliation, and a finished day must fire nothing.
    assert cluster.submit_intent(action)["status"] == "submitted"
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and "fired" not in result.stdout and '"destination": 1001' in result.stdout
