"""Authorities, temporary signers and loss limits on a running cluster, with instructions that solders encodes."""

import base64
import json
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import pytest
from conftest import Cluster, get_binary_path, run_cluster
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey
from solders.system_program import create_account, create_account_with_seed, transfer
from solders.token import ID as TOKEN_PROGRAM
from solders.transaction import VersionedTransaction

NATIVE_MINT = Pubkey.from_string("So11111111111111111111111111111111111111112")
STRANGER = Pubkey(bytes([7] * 32))
# No period ends during a test.
PERIOD_S = 10**10


def run_command(*arguments: object) -> str:
    command = [str(get_binary_path()), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.1)


def get_json(cluster: Cluster, executor: dict[str, Any], path: str) -> Any:
    headers = {"Authorization": f"Bearer {cluster.description['api_token']}"}
    request = urllib.request.Request(executor["http_url"] + path, headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return json.load(response)


def list_config_paths(cluster: Cluster) -> list[Path]:
    return [Path(executor["config"]) for executor in cluster.description["executors"]]


def apply_edit(cluster: Cluster, edit: Callable[[str], str]) -> None:
    """Edits `cluster.toml`, and puts it in force."""
    path = list_config_paths(cluster)[0].parents[2] / "cluster.toml"
    path.write_text(edit(path.read_text()))
    run_command("apply", "--data-dir", path.parent, "--allow-increase")


def submit_instructions(cluster: Cluster, intent_id: str, instructions: list[Instruction], **fields: Any) -> Any:
    """Returns the answer, or the error with its HTTP status as `status`."""
    encoded = [
        {
            "program_id": str(instruction.program_id),
            "accounts": [
                {"pubkey": str(meta.pubkey), "is_signer": meta.is_signer, "is_writable": meta.is_writable}
                for meta in instruction.accounts
            ],
            "data": base64.b64encode(instruction.data).decode(),
        }
        for instruction in instructions
    ]
    action = {"kind": "instructions", "instructions": encoded}
    try:
        return cluster.submit_intent({"intent_id": intent_id, "action": action, **fields})
    except HTTPError as error:
        return {"status": error.code, **json.load(error)["error"]}


def read_verified_signers(cluster: Cluster, answer: dict[str, Any]) -> set[Pubkey]:
    assert answer["status"] == "submitted", answer
    parameters = ("getTransaction", answer["signature"], {"encoding": "base64"})
    wait_until("the block", lambda: cluster.call_ledger(*parameters))
    landed = cluster.call_ledger(*parameters)
    transaction = VersionedTransaction.from_bytes(base64.b64decode(landed["transaction"][0]))
    assert all(transaction.verify_with_results()) and landed["meta"]["fee"] == answer["fee_lamports"]
    return set(transaction.message.account_keys[: len(transaction.signatures)])


def create_token_call(data: bytes, accounts: list[Pubkey], signer: Pubkey | None = None) -> Instruction:
    signers = [] if signer is None else [AccountMeta(signer, True, False)]
    return Instruction(TOKEN_PROGRAM, data, [AccountMeta(account, False, True) for account in accounts] + signers)


def test_authority_and_temporary_signer_wrap_sol_and_cannot_hand_it_over(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    data_directory, credentials_directory = tmp_path / "cluster", tmp_path / "credentials"
    with run_cluster(get_binary_path(), data_directory) as cluster:
        fee_payer, config_paths = Pubkey.from_string(cluster.description["fee_payer"]), list_config_paths(cluster)
        cluster_arguments = ("--cluster-dir", config_paths[0].parents[2])
        authority = Pubkey.from_string(run_command("authority", "add", *cluster_arguments).split()[2])
        assert run_command("authority", "list", *cluster_arguments) == f"{authority}\n"
        apply_edit(
            cluster, lambda text: text.replace("allowed_programs = [", f'allowed_programs = ["{TOKEN_PROGRAM}",')
        )
        for executor in cluster.description["executors"]:

            def has_authority(executor: dict[str, Any] = executor) -> bool:
                return str(authority) in str(get_json(cluster, executor, "/v1/status")["configuration"]["keys"])

            wait_until("the reload of the keys", has_authority)

        def create_wrapping(account: Pubkey, owner: Pubkey, seed: str | None = None) -> list[Instruction]:
            fields: Any = {"from_pubkey": fee_payer, "to_pubkey": account, "lamports": 10**7, "space": 165}
            fields["owner"] = TOKEN_PROGRAM
            with_seed: Any = {**fields, "base": fee_payer, "seed": seed}
            return [
                create_account(fields) if seed is None else create_account_with_seed(with_seed),
                create_token_call(bytes([18]) + bytes(owner), [account, NATIVE_MINT]),
                create_token_call(bytes([9]), [account, fee_payer], authority),
            ]

        seeded = Pubkey.create_with_seed(fee_payer, "wsol", TOKEN_PROGRAM)
        handovers = [
            create_wrapping(seeded, STRANGER, "wsol"),
            [create_token_call(bytes([6, 2, 1]) + bytes(STRANGER), [seeded], authority)],
            [create_token_call(bytes([4, *[255] * 8]), [seeded, STRANGER], authority)],
            [create_token_call(bytes([9]), [seeded, STRANGER], authority)],
        ]
        for instructions in handovers:
            error = submit_instructions(cluster, "seeded", instructions)
            assert error["status"] == 403 and "allowed_control_instructions" in error["message"], error
        answer = submit_instructions(cluster, "seeded", create_wrapping(seeded, authority, "wsol"))
        assert read_verified_signers(cluster, answer) == {fee_payer, authority}

        temporary = Pubkey.from_string(run_command("temporary-signer", "--data-dir", data_directory, "a/1").strip())
        for executor in cluster.description["executors"]:
            assert get_json(cluster, executor, "/v1/temporary-signers/a/1")["address"] == str(temporary)
        wrapping = create_wrapping(temporary, authority)
        assert submit_instructions(cluster, "a/2", wrapping)["code"] == "unknown_signer"
        assert submit_instructions(cluster, "a/1", wrapping, dry_run=True)["status"] == "certified"

    # systemd decrypts each credential into this directory, and may grant access through the group bits.
    credentials_directory.mkdir()
    for pattern in ("fee-payer-*.json", "authority-*.json", "signer-secret.json"):
        for config_path in config_paths:
            [key_path] = config_path.parent.glob(pattern)
            Path(shutil.move(key_path, credentials_directory / key_path.name)).chmod(0o440)
    monkeypatch.setenv("CREDENTIALS_DIRECTORY", str(credentials_directory))
    (data_directory / "cluster.json").unlink(missing_ok=True)
    with run_cluster(get_binary_path(), data_directory) as cluster:
        answer = submit_instructions(cluster, "a/1", wrapping)
        assert read_verified_signers(cluster, answer) == {fee_payer, authority, temporary}


def test_cap_of_a_token_holds_across_the_cluster_and_a_crash_of_all_executors(tmp_path: Path) -> None:
    with run_cluster(get_binary_path(), tmp_path) as cluster:
        token_name = run_command("token", "list", "--data-dir", tmp_path).split()[0]
        own_limits = (
            f"[limits.token.{token_name}]\nmax_transfer_lamports = 50\nmax_transfer_lamports_per_period = 100\n"
        )
        apply_edit(cluster, lambda text: text.replace("[limits]\n", f"[limits]\nperiod_s = {PERIOD_S}\n") + own_limits)
        fee_payer = Pubkey.from_string(cluster.description["fee_payer"])

        def submit_transfer(intent_id: str, lamports: int, executor_index: int) -> Any:
            ingress = Cluster({**cluster.description, "executors": cluster.description["executors"][executor_index:]})
            instruction = transfer({"from_pubkey": fee_payer, "to_pubkey": STRANGER, "lamports": lamports})
            answer = submit_instructions(ingress, intent_id, [instruction])
            return answer.get("reason", answer["status"])

        assert submit_transfer("a", 51, 0) == 403
        assert [submit_transfer(f"a/{index}", 30, index) for index in range(3)] == ["submitted"] * 3
        assert submit_transfer("b", 11, 3) == "period_limit_exceeded"
        # The last transfer is still reserved at an executor that has not heard of its landing.
        explanation = run_command("explain", "--data-dir", tmp_path, "b")
        amounts = re.findall(r"amount=11, spent=(\d+) and reserved=(\d+) exceed", explanation)
        assert {int(spent) + int(reserved) for spent, reserved in amounts} == {90}, explanation

        def list_usage() -> list[tuple[int, int]]:
            statuses = [get_json(cluster, executor, "/v1/status") for executor in cluster.description["executors"]]
            return [(int(cap["spent"]), int(cap["reserved"])) for status in statuses for cap in status["caps"]]

        wait_until("spent=90 at every executor", lambda: list_usage() == [(90, 0)] * 5)

        run_command(
            "fault", "--data-dir", tmp_path, "kill", *(item["name"] for item in cluster.description["executors"])
        )
        run_command("heal", "--data-dir", tmp_path)
        for executor in cluster.description["executors"]:

            def is_ready(executor: dict[str, Any] = executor) -> bool:
                try:
                    return bool(get_json(cluster, executor, "/v1/status")["verdict"] != "not_serving")
                except OSError:
                    return False

            wait_until(f"the recovery of {executor['name']}", is_ready)
        assert submit_transfer("c", 11, 4) == "period_limit_exceeded"
        assert submit_transfer("d", 10, 0) == "submitted"
        # A full cap does not change the answer for an intent that has landed.
        assert submit_transfer("a/0", 30, 1) == "submitted"


def test_limits_of_a_mint_apply_after_a_reload(tmp_path: Path) -> None:
    with run_cluster(get_binary_path(), tmp_path) as cluster:
        settings = f"period_s = {PERIOD_S}\nmint.{NATIVE_MINT} = {{ max_amount = 50, max_amount_per_period = 70 }}\n"
        apply_edit(
            cluster,
            lambda text: text.replace("allowed_programs = [", f'{settings}allowed_programs = ["{TOKEN_PROGRAM}",'),
        )
        fee_payer, source = Pubkey.from_string(cluster.description["fee_payer"]), Pubkey(bytes([8] * 32))

        def submit_transfer(intent_id: str, amount: int) -> Any:
            data = bytes([12]) + amount.to_bytes(8, "little") + bytes([9])
            instruction = create_token_call(data, [source, NATIVE_MINT, STRANGER], fee_payer)
            answer = submit_instructions(cluster, intent_id, [instruction])
            return answer.get("reason", answer["status"])

        unchecked = create_token_call(bytes([3, 1, *[0] * 7]), [source, STRANGER], fee_payer)
        error = submit_instructions(cluster, "a", [unchecked])
        assert error["status"] == 403 and "use TransferChecked" in error["message"], error
        actual = [submit_transfer(*case) for case in [("a", 51), ("a", 50), ("b", 21), ("c", 20)]]
        assert actual == [403, "submitted", "period_limit_exceeded", "submitted"]
        assert f"mint.{NATIVE_MINT}.max_amount_per_period=70" in run_command("explain", "--data-dir", tmp_path, "b")
