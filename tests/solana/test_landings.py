"""What lands on a real validator, and what the answer says of it."""

import asyncio
import json
import re
import subprocess
import time
import uuid
from pathlib import Path

import pytest
import quorate
from solana_helpers import (
    RETRY_DELAY_S,
    SOL,
    TIMEOUT_S,
    Cluster,
    Json,
    build_action,
    build_top_up,
    build_transfer,
    create_address,
    wait_until,
)
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.system_program import ID as SYSTEM_PROGRAM
from token_helpers import build_token_transfer, create_mint, create_token_account, get_token_balance


def has_delayed_finality(cluster: Cluster) -> bool:
    """Alpenglow finalizes a block as it confirms it."""
    return cluster.node.get_height("finalized") + 8 < cluster.node.get_height()


def check_landing(cluster: Cluster, answer: Json) -> Json:
    """Compares `answer` and each executor's record with the chain. Returns the transaction."""
    assert answer["status"] == "submitted", answer
    (landing,) = cluster.node.list_landings(answer["intent_id"])
    assert (landing["signature"], landing["confirmationStatus"]) == (answer["signature"], "finalized")
    transaction = cluster.node.get_transaction(answer["signature"])
    expected = {
        "signature": landing["signature"],
        "slot": cluster.node.get_block_height(landing["slot"]),
        "solana_slot": landing["slot"],
        "has_failed": landing["err"] is not None,
        "fee_lamports": transaction["meta"]["fee"],
    }
    assert expected["slot"] < expected["solana_slot"], "the validator must run with --warp-slot"
    records = [cluster.read_outcome(index, answer["intent_id"]) for index in range(len(cluster.executors))]
    for record in [answer, *records]:
        assert {key: record[key] for key in expected} == expected
    return dict(transaction)


@pytest.mark.tower
def test_transfer_lands_once_and_a_repeated_request_gets_its_answer(cluster: Cluster) -> None:
    recipient = create_address()
    action = build_action([build_transfer(cluster.fee_payer, recipient, SOL)])
    answer = cluster.submit_intent(action)
    check_landing(cluster, answer)
    assert not answer["has_failed"] and len(answer["voters"]) >= 3
    assert cluster.submit_intent(action, intent_id=answer["intent_id"])["signature"] == answer["signature"]
    assert cluster.node.get_balance(recipient) == SOL


def test_failed_transaction_is_submitted_with_its_error_and_fee(cluster: Cluster) -> None:
    recipient = create_address()
    answer = cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, recipient, 1)]))
    error = check_landing(cluster, answer)["meta"]["err"]
    assert answer["has_failed"] and json.loads(answer["execution_error"]) == error
    assert "InsufficientFundsForRent" in error
    assert cluster.node.get_balance(recipient) == 0


def test_token_transfer_moves_tokens(cluster: Cluster, funder: Keypair) -> None:
    mint = create_mint(cluster.node, funder)
    source = create_token_account(cluster.node, funder, mint, cluster.fee_payer, 1000)
    destination = create_token_account(cluster.node, funder, mint, create_address(), 0)
    answer = cluster.submit_intent(build_action([build_token_transfer(source, destination, cluster.fee_payer, 250)]))
    check_landing(cluster, answer)
    assert [get_token_balance(cluster.node, account) for account in (source, destination)] == [750, 250]


@pytest.mark.tower
def test_strategy_reads_a_watched_account_at_the_pinned_block(cluster: Cluster, watched_account: Pubkey) -> None:
    def top_up(account: Pubkey, lamports: int) -> Json:
        return cluster.submit_intent(build_top_up(account, lamports))

    first_balance = cluster.node.get_balance(watched_account)
    for target in (first_balance + SOL, first_balance + 2 * SOL):
        check_landing(cluster, top_up(watched_account, target))
        assert cluster.node.get_balance(watched_account) == target
    assert top_up(watched_account, target)["reason"] == "strategy_declined"
    assert top_up(create_address(), SOL)["reason"] == "account_not_watched"


@pytest.mark.tower
@pytest.mark.parametrize("options", [{}, {"transaction_version": 1}], ids=["default", "version_1"])
def test_signature_and_confirmed_result_come_before_the_final_answer(cluster: Cluster, options: Json) -> None:
    # A transfer below the rent minimum fails, so the confirmed result has an error to show.
    action = build_action([build_transfer(cluster.fee_payer, create_address(), 1)])
    signed = cluster.submit_intent(action, "wait_ms=60000&wait_for=signature", **options)
    assert signed["status"] == "pending"
    path = f"/v1/intents/{signed['intent_id']}?wait_ms=60000"
    _, confirmed = cluster.call_api(1, f"{path}&wait_for=confirmed")
    _, final = cluster.call_api(2, path)
    check_landing(cluster, final)
    assert signed["provisional"]["signature"] == final["signature"] and "provisional" not in final
    if has_delayed_finality(cluster):
        assert (confirmed["status"], confirmed["reason"]) == ("pending", "awaiting_finality")
    result = confirmed["provisional"]["confirmed"] if confirmed["status"] == "pending" else confirmed
    keys = ["slot", "solana_slot", "has_failed", "execution_error", "fee_lamports"]
    assert [result[key] for key in keys] == [final[key] for key in keys] and final["has_failed"]


def test_dry_run_is_simulated_and_moves_nothing(cluster: Cluster) -> None:
    recipient = create_address()

    def simulate_transfer(lamports: int) -> Json:
        action = build_action([build_transfer(cluster.fee_payer, recipient, lamports)])
        answer = cluster.submit_intent(action, dry_run=True)
        assert answer["status"] == "certified"
        return dict(answer["simulation"])

    success, failure = simulate_transfer(SOL), simulate_transfer(1)
    assert not success["has_failed"] and success["compute_units"] > 0
    assert f"Program {SYSTEM_PROGRAM} success" in success["logs"]
    assert failure["has_failed"] and "InsufficientFundsForRent" in failure["execution_error"]
    height = cluster.node.get_height()
    wait_until("a sent copy would have landed", lambda: cluster.node.get_height() > height + 4)
    assert cluster.node.get_balance(recipient) == 0


def test_status_serves_and_shows_the_fee_payer_balance(cluster: Cluster) -> None:
    def has_balance() -> bool:
        balances = cluster.call_api(0, "/v1/status")[1]["ledger"]["fee_payer_balances"]
        return bool(balances == {str(cluster.fee_payer): cluster.node.get_balance(cluster.fee_payer)})

    wait_until("the balance is current", has_balance)
    cluster.run_command("status")


def test_transfer_of_the_manual_lands(cluster: Cluster) -> None:
    root = Path(__file__).parents[2]
    (commands,) = re.findall(r"```sh\n(FEE_PAYER=.*?)```", (root / "docs/operating/solana.md").read_text(), re.DOTALL)
    script = f'quorate() {{ "$QUORATE_BINARY" "$@"; }}\n{commands}'
    output = subprocess.check_output(["bash", "-ec", script], cwd=cluster.data_dir.parent, text=True)
    (landing,) = cluster.node.list_landings("first-transfer")
    assert landing["err"] is None and landing["signature"] in output


@pytest.mark.tower
def test_sdk_reports_the_provisional_result_before_its_answer(cluster: Cluster) -> None:
    async def submit_transfer() -> tuple[list[quorate.Provisional], quorate.FinalAnswer]:
        action = quorate.Instructions([build_transfer(cluster.fee_payer, create_address(), SOL)])
        options = quorate.ClientOptions.load(cluster.load_description()["client_config"])
        async with await quorate.Client.connect(options) as client:
            while True:
                results: list[quorate.Provisional] = []
                intent = quorate.Intent(uuid.uuid4().hex, action, window_ms=2000)
                started_s = time.time()
                try:
                    answer = await client.submit(intent, on_provisional=results.append)
                except quorate.RejectedError as error:
                    assert cluster.count_answer(error.code, started_s), error
                    await asyncio.sleep(RETRY_DELAY_S)
                    continue
                if not cluster.count_answer(answer.reason if isinstance(answer, quorate.Refused) else None, started_s):
                    return results, answer

    results, answer = asyncio.run(asyncio.wait_for(submit_transfer(), TIMEOUT_S))
    assert isinstance(answer, quorate.Submitted) and answer.fee_lamports == 5000
    assert {result.signature for result in results} == {answer.signature}
    if has_delayed_finality(cluster):
        assert results[-1].confirmed and results[-1].confirmed.solana_slot == answer.solana_slot
