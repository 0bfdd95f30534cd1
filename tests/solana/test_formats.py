"""Version 1 transactions and short lifetimes, through the leader's QUIC port."""

import base64

from solana_helpers import CONFIRMED, SOL, Cluster, build_action, build_transfer, create_address
from solders.compute_budget import set_compute_unit_limit, set_compute_unit_price
from solders.instruction import Instruction

MAX_BLOCKHASH_AGE = 151
# The header, one signature, and three keys beside the recipients; then a key and an instruction for each of those.
FRAME_BYTES, TRANSFER_BYTES = 42 + 16 + 64 + 3 * 32, 32 + 4 + 2 + 12


def test_largest_version_1_transaction_lands_once_and_pays_its_header(cluster: Cluster) -> None:
    recipients = [create_address() for _ in range(61)]
    first, *others = [build_transfer(cluster.fee_payer, recipient, SOL // 100) for recipient in recipients]
    # The System program ignores bytes after the arguments.
    padding = bytes(4096 - FRAME_BYTES - len(recipients) * TRANSFER_BYTES)
    action = build_action([Instruction(first.program_id, first.data + padding, first.accounts), *others])
    options = {"transaction_version": 1, "compute_unit_limit": 20_000, "compute_unit_price": 1_000_001}
    dry_run = cluster.submit_intent(action, dry_run=True, **options)
    assert dry_run["status"] == "certified" and not (dry_run["simulation"] or {}).get("error"), dry_run

    answer = cluster.submit_intent(action, **options)
    assert (answer["status"], answer["has_failed"], answer["fee_lamports"]) == ("submitted", False, 25_001), answer
    encoding = {"encoding": "base64", "maxSupportedTransactionVersion": 1, **CONFIRMED}
    landed = cluster.node.call_method("getTransaction", answer["signature"], encoding)
    assert (landed["version"], len(base64.b64decode(landed["transaction"][0]))) == (1, 4096)
    assert {cluster.node.get_balance(recipient) for recipient in recipients} == {SOL // 100}


def test_version_1_pays_the_price_of_its_own_instructions(cluster: Cluster) -> None:
    transfer = build_transfer(cluster.fee_payer, create_address(), SOL // 100)
    action = build_action([set_compute_unit_limit(2_000), set_compute_unit_price(3_000_000), transfer])
    answer = cluster.submit_intent(action, transaction_version=1)
    assert (answer["status"], answer["has_failed"], answer["fee_lamports"]) == ("submitted", False, 11_000), answer


def test_short_lifetime_takes_an_earlier_blockhash(cluster: Cluster) -> None:
    lifetime_slots = cluster.lifetime_slots - 1
    action = build_action([build_transfer(cluster.fee_payer, create_address(), SOL // 100)])
    answer = cluster.submit_intent(action, lifetime_slots=lifetime_slots)
    blockhash = cluster.node.get_transaction(answer["signature"])["transaction"]["message"]["recentBlockhash"]
    # A validator that has been killed skips slots.
    slots = cluster.node.call_method("getBlocks", 0, answer["solana_slot"], CONFIRMED)
    slot = slots[-1 - (answer["slot"] - (answer["pinned_slot"] + lifetime_slots - MAX_BLOCKHASH_AGE))]
    block = cluster.node.call_method("getBlock", slot, {"transactionDetails": "none", **CONFIRMED})
    assert block["blockhash"] == blockhash
