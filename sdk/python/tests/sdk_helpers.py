import asyncio
import subprocess
import uuid
from pathlib import Path
from typing import Any

from quorate import Action, Intent, Liquidation

from tests.interop.conftest import Cluster, get_binary_path

UNHEALTHY_POSITION = "7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC"
HEALTHY_POSITION = "7enLeNHf8WQEyjvZ8uiyY6fohgJAFFAZQBYDpVUjyPsW"
LIQUIDATION = Liquidation(UNHEALTHY_POSITION)


def create_intent(action: Action = LIQUIDATION, **fields: Any) -> Intent:
    """The window suits a slow machine."""
    return Intent(f"python/{uuid.uuid4()}", action, **{"window_ms": 10_000, **fields})


async def run_command(cluster: Cluster, command: str, *arguments: str) -> None:
    """Runs `quorate fault` or `quorate heal`."""
    data_directory = Path(cluster.description["ledger"]["data_dir"]).parent
    command_line = [get_binary_path(), command, "--data-dir", data_directory, *arguments]
    await asyncio.to_thread(subprocess.run, command_line, check=True)


async def wait_for_block(cluster: Cluster, slot: int) -> None:
    async with asyncio.timeout(30):
        while cluster.call_ledger("getSlot") < slot:
            await asyncio.sleep(0.1)


def list_landed_signatures(cluster: Cluster, first_slot: int, last_slot: int) -> list[str]:
    options = {"transactionDetails": "signatures"}
    blocks = [cluster.call_ledger("getBlock", slot, options) for slot in range(first_slot, last_slot + 1)]
    return [signature for block in blocks for signature in block["signatures"]]
