"""A cluster of the example's binary runs its strategy. `cargo build -p custom-strategy` builds it beside `quorate`."""

import base64
from pathlib import Path
from typing import Any
from urllib.error import HTTPError

import pytest
from conftest import get_binary_path, run_cluster
from solders.pubkey import Pubkey

PORTFOLIO = "9PrCkLDrd8FPDF7n45pq71kSTjfsfn8obbf88oRRexhA"
ASSET_REGISTRY = "AssetRegistry111111111111111111111111111111"
ASSET_BYTES = 229


def test_stop_loss_lands_declines_and_rejects_an_unknown_version(tmp_path: Path) -> None:
    with run_cluster(get_binary_path().with_name("custom-strategy"), tmp_path) as cluster:
        accounts = cluster.call_ledger("getMultipleAccounts", [PORTFOLIO, ASSET_REGISTRY], {"encoding": "base64"})
        portfolio, registry = (base64.b64decode(account["data"][0]) for account in accounts["value"])
        asset_indexes = portfolio[34::9][:2]
        mints = [str(Pubkey(registry[33 + index * ASSET_BYTES :][:32])) for index in asset_indexes]

        def submit_order(intent_id: str, version: int, stop_price: int) -> Any:
            action = {
                "kind": "custom",
                "strategy": "stop_loss",
                "version": version,
                "addresses": [PORTFOLIO, *mints],
                "parameters": base64.b64encode(stop_price.to_bytes(8, "little")).decode(),
            }
            return cluster.submit_intent({"intent_id": intent_id, "action": action})

        with pytest.raises(HTTPError) as rejection:
            submit_order("stop/1", 3, 2**64 - 1)
        assert rejection.value.code == 400
        assert submit_order("stop/1", 2, 2**64 - 1)["status"] == "submitted"
        answer = submit_order("stop/2", 1, 1)
        assert (answer["status"], answer["reason"]) == ("refused", "strategy_declined")
