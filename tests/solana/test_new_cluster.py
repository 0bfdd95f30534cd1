"""A new cluster on the fee payer of an earlier one."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from solana_helpers import (
    SOL,
    TIMEOUT_S,
    Cluster,
    build_action,
    build_transfer,
    create_address,
    send_request,
    wait_until,
)

API_PORT = 17_400


def get_key_path(cluster: Cluster) -> Path:
    return Path(cluster.executors[0]["config"]).with_name(f"fee-payer-{cluster.fee_payer}.json")


def start_executor(config_path: Path) -> "subprocess.Popen[str]":
    arguments = [os.environ["QUORATE_BINARY"], "executor", "--no-pinning", f"--config={config_path}"]
    return subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True)


def wait_until_ready() -> None:
    wait_until("the new cluster is ready", lambda: send_request(f"http://127.0.1.1:{API_PORT}/readyz")[0] == 200)


@contextlib.contextmanager
def run_new_cluster(cluster: Cluster, directory: Path, *arguments: str) -> Iterator[list[subprocess.Popen[str]]]:
    binary, node = os.environ["QUORATE_BINARY"], cluster.node
    machines = ", ".join(f'{{ address = "127.0.1.{number}", api_port = {API_PORT} }}' for number in (1, 2, 3))
    directory.mkdir()
    (directory / "new.toml").write_text(f"""
        ledger.kind = "solana"
        ledger.rpc_url = "{node.url}"
        ledger.genesis_hash = "{node.call_method("getGenesisHash")}"
        ledger.first_block_height = {node.get_height() + 1}
        settings.shard_count = 1
        regions.local = {{ ledger_rtt_ms = 2, machines = [{machines}] }}
    """)
    options = [f"--cluster-file={directory}/new.toml", f"--cluster-dir={directory}/new"]
    subprocess.run([binary, "init", *options, *arguments], check=True)
    processes = [start_executor(path) for path in sorted(directory.glob("new/executors/*/executor.toml"))]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.communicate()


def test_new_cluster_starts_on_a_used_fee_payer_only_with_forget_ids(cluster: Cluster, tmp_path: Path) -> None:
    cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]))
    key_option = f"--fee-payer={get_key_path(cluster)}"
    with run_new_cluster(cluster, tmp_path / "plain", key_option) as processes:
        assert len(processes) == 3
        for process in processes:
            assert "--forget-ids" in process.communicate(timeout=TIMEOUT_S)[1] and process.returncode != 0
    with run_new_cluster(cluster, tmp_path / "forgetting", key_option, "--forget-ids"):
        wait_until_ready()


def test_used_key_is_imported_only_with_forget_ids_and_blocks_no_empty_disk(cluster: Cluster, tmp_path: Path) -> None:
    cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]))
    root = tmp_path / "importing" / "new"
    key_path = tmp_path / "unused.json"
    key_path.touch(0o600)
    key_path.write_text(cluster.node.create_funded_keypair(SOL).to_json())
    with run_new_cluster(cluster, root.parent, f"--fee-payer={key_path}") as processes:
        wait_until_ready()
        options = [f"--cluster-dir={root}", f"--key-file={get_key_path(cluster)}"]
        command = [os.environ["QUORATE_BINARY"], "fee-payer", "add", *options]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert result.returncode == 1 and "an earlier cluster's intent" in result.stderr, result.stderr
        subprocess.run([*command, "--forget-ids"], check=True)
        processes[0].kill()
        processes[0].wait()
        shutil.rmtree(root / "data" / "local-1")
        processes.append(start_executor(root / "executors" / "local-1" / "executor.toml"))
        wait_until_ready()
