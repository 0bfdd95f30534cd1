"""Starts `quorate dev --ledger solana` once for each consensus mode."""

import os
import shutil
import subprocess
from collections.abc import Iterator

import pytest
from solana_helpers import SOL, Cluster, check_network_isolation, wait_until
from solders.keypair import Keypair
from solders.pubkey import Pubkey

TOPOLOGY = """
name = "small"
local_rtt_ms = 0.5
regions = { east = { executor_count = 3, ledger_rtt_ms = 2 }, west = { executor_count = 2, ledger_rtt_ms = 2 } }
link = [{ regions = ["east", "west"], rtt_ms = 10 }]
"""


@pytest.fixture(scope="session")
def watched_account() -> Pubkey:
    return Keypair.from_seed(bytes([7]) * 32).pubkey()


@pytest.fixture(scope="session", params=["tower", "alpenglow"])
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, watched_account: Pubkey
) -> Iterator[Cluster]:
    check_network_isolation()
    directory = tmp_path_factory.mktemp(request.param)
    (directory / "small.toml").write_text(TOPOLOGY)
    data_dir = directory / "cluster"
    command = [os.environ["QUORATE_BINARY"], "dev", f"--data-dir={data_dir}", f"--topology={directory}/small.toml"]
    command += ["--ledger=solana", f"--validator-binary={os.environ['SOLANA_TEST_VALIDATOR']}"]
    command += ["--slot-ms=100", "--lifetime-slots=24", f"--watch-account={watched_account}"]
    command += ["--ledger-argument=--alpenglow"] * (request.param == "alpenglow")
    with subprocess.Popen(command) as process:
        try:
            wait_until("the cluster serves", lambda: process.poll() is not None or (data_dir / "cluster.json").exists())
            assert process.poll() is None, "quorate dev has exited"
            yield Cluster(data_dir)
        finally:
            process.terminate()
    shutil.rmtree(data_dir / "ledger")


@pytest.fixture(scope="session")
def funder(cluster: Cluster) -> Keypair:
    """A key with 100 SOL that quorate does not hold."""
    keypair = Keypair()
    cluster.node.call_method("requestAirdrop", str(keypair.pubkey()), 100 * SOL)
    wait_until("the airdrop lands", lambda: cluster.node.get_balance(keypair.pubkey()))
    return keypair
