"""Starts `quorate dev --ledger solana` for each consensus mode.

Alpenglow with 200 ms slots is the main configuration. A test with the mark `tower` also runs under Tower.
"""

import os
from collections.abc import Iterator
from contextlib import AbstractContextManager
from pathlib import Path

import pytest
from solana_helpers import SOL, Cluster, run_dev_cluster
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from swap_load import Market

TOPOLOGY = """
name = "small"
local_rtt_ms = 0.5
regions = { east = { executor_count = 3, ledger_rtt_ms = 2 }, west = { executor_count = 2, ledger_rtt_ms = 2 } }
link = [{ regions = ["east", "west"], rtt_ms = 10 }]
"""
CONSENSUS_ARGUMENTS = {
    "alpenglow": ["--ledger-argument=--alpenglow", "--lifetime-slots=16"],
    "tower": ["--slot-ms=100", "--lifetime-slots=24"],
}


@pytest.fixture(scope="session")
def watched_account() -> Pubkey:
    return Keypair.from_seed(bytes([7]) * 32).pubkey()


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "tower: also runs under Tower")
    config.addinivalue_line("markers", "streams: runs on a validator with the Geyser plugin")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items[:] = [item for item in items if "[tower" not in item.name or item.get_closest_marker("tower")]


def run_small_cluster(directory: Path, consensus: str, argument: str) -> AbstractContextManager[Cluster]:
    (directory / "small.toml").write_text(TOPOLOGY)
    arguments = [f"--topology={directory}/small.toml", argument, *CONSENSUS_ARGUMENTS[consensus]]
    return run_dev_cluster(directory, os.environ["SOLANA_TEST_VALIDATOR"], *arguments)


@pytest.fixture(scope="session", params=list(CONSENSUS_ARGUMENTS))
def cluster(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, watched_account: Pubkey
) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp(request.param)
    with run_small_cluster(directory, request.param, f"--watch-account={watched_account}") as cluster:
        yield cluster


@pytest.fixture(params=list(CONSENSUS_ARGUMENTS))
def streaming_cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    with run_small_cluster(tmp_path, request.param, f"--geyser-plugin={os.environ['SOLANA_GEYSER_PLUGIN']}") as cluster:
        yield cluster


@pytest.fixture(scope="session")
def funder(cluster: Cluster) -> Keypair:
    """A key with 100 SOL that quorate does not hold."""
    return cluster.node.create_funded_keypair(100 * SOL)


@pytest.fixture(scope="session")
def market(cluster: Cluster, funder: Keypair) -> Market:
    return Market(cluster, funder)
