"""Reads positions and prices of the simulated market through the ledger's JSON-RPC.

See docs/reference/simulated-market.md.
"""

import base64
import json
import struct
import urllib.request
from collections.abc import Sequence
from dataclasses import dataclass

from solders.pubkey import Pubkey

ASSET_REGISTRY = "AssetRegistry111111111111111111111111111111"
# A type byte and an address precede the entries of the registry and of a position.
HEADER_BYTES = 33
# The oracle, the decimals and the liquidation threshold.
ASSET_LAYOUT = struct.Struct("<32x32s160xBH2x")
BALANCE_LAYOUT = struct.Struct("<BQ")
RPC_TIMEOUT_S = 5


@dataclass(frozen=True)
class Asset:
    oracle: str
    decimals: int
    liquidation_threshold_bps: int


@dataclass(frozen=True)
class Position:
    address: str
    data: bytes
    slot: int
    is_healthy: bool


class Market:
    def __init__(self, rpc_url: str) -> None:
        self._rpc_url = rpc_url
        _, (registry,) = self._read_accounts([ASSET_REGISTRY])
        self._assets = [
            Asset(str(Pubkey.from_bytes(oracle)), decimals, threshold_bps)
            for oracle, decimals, threshold_bps in ASSET_LAYOUT.iter_unpack(registry[HEADER_BYTES:])
        ]

    def read_positions(self, addresses: Sequence[str]) -> list[Position]:
        """One request reads the positions and all prices, so that they belong to one slot."""
        slot, accounts = self._read_accounts([*addresses, *(asset.oracle for asset in self._assets)])
        prices = [int.from_bytes(oracle[1:], "little") for oracle in accounts[len(addresses) :]]
        return [
            Position(address, data, slot, self._check_health(data, prices))
            for address, data in zip(addresses, accounts, strict=False)
        ]

    def _check_health(self, data: bytes, prices: Sequence[int]) -> bool:
        def compute_value(asset_index: int, amount: int) -> int:
            return amount * prices[asset_index] // int(10 ** self._assets[asset_index].decimals)

        borrows_offset = HEADER_BYTES + 1 + data[HEADER_BYTES] * BALANCE_LAYOUT.size
        collateral_value = sum(
            compute_value(asset_index, amount) * self._assets[asset_index].liquidation_threshold_bps // 10_000
            for asset_index, amount in BALANCE_LAYOUT.iter_unpack(data[HEADER_BYTES + 1 : borrows_offset])
        )
        debt_value = sum(compute_value(*borrow) for borrow in BALANCE_LAYOUT.iter_unpack(data[borrows_offset + 1 :]))
        return bool(collateral_value >= debt_value)

    def _read_accounts(self, addresses: Sequence[str]) -> tuple[int, list[bytes]]:
        """Returns the newest slot and the accounts' data in it."""
        parameters = [addresses, {"encoding": "base64"}]
        body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": "getMultipleAccounts", "params": parameters})
        request = urllib.request.Request(self._rpc_url, body.encode(), {"Content-Type": "application/json"})
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(request, timeout=RPC_TIMEOUT_S) as response:
            reply = json.load(response)
        if "error" in reply:
            raise ValueError(f"getMultipleAccounts failed: {reply['error']['message']}")
        accounts = reply["result"]["value"]
        if None in accounts:
            raise ValueError(f"account {addresses[accounts.index(None)]} does not exist")
        return reply["result"]["context"]["slot"], [base64.b64decode(account["data"][0]) for account in accounts]
