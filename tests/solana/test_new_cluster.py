"""A new cluster on the fee payer of an earlier one."""

import contextlib
import os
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
    key_path = Path(cluster.executors[0]["config"]).with_name(f"fee-payer-{cluster.fee_payer}.json")
    options = [f"--cluster-file={directory}/new.toml", f"--cluster-dir={directory}/new", f"--fee-payer={key_path}"]
    subprocess.run([binary, "init", *options, *arguments], check=True)
    processes = [
        subprocess.Popen([binary, "executor", "--no-pinning", "--config", path], stderr=subprocess.PIPE, text=True)
        for path in directory.glob("new/executors/*/executor.toml")
    ]
    try:
        yield processes
    finally:
        for process in processes:
            process.kill()
            process.communicate()


def test_new_cluster_starts_on_a_used_fee_payer_only_with_forget_ids(cluster: Cluster, tmp_path: Path) -> None:
    cluster.submit_intent(build_action([build_transfer(cluster.fee_payer, create_address(), SOL)]))
    with run_new_cluster(cluster, tmp_path / "plain") as processes:
        assert len(processes) == 3
        for process in processes:
            assert "--forget-ids" in process.communicate(timeout=TIMEOUT_S)[1] and process.returncode != 0
    with run_new_cluster(cluster, tmp_path / "forgetting", "--forget-ids"):
        wait_until("the new cluster is ready", lambda: send_request(f"http://127.0.1.1:{API_PORT}/readyz")[0] == 200)
