"""What the executors assume about a node's replies."""

import base64
import struct

import pytest
from solana_helpers import CONFIRMED, Cluster, wait_until

CLOCK_SYSVAR = "SysvarC1ock11111111111111111111111111111111"
RENT_SYSVAR = "SysvarRent111111111111111111111111111111111"


@pytest.mark.tower
def test_block_time_is_the_clock_of_the_blocks_state_and_never_changes(cluster: Cluster) -> None:
    """The period of a cap comes from the sysvar, and the time of an outcome from the block."""
    node, times_by_slot = cluster.node, dict[int, int]()

    def read_clock() -> bool:
        reply = node.call_method("getAccountInfo", CLOCK_SYSVAR, {"encoding": "base64", **CONFIRMED})
        (time_s,) = struct.unpack_from("<q", base64.b64decode(reply["value"]["data"][0]), 32)
        assert times_by_slot.setdefault(reply["context"]["slot"], time_s) == time_s
        return len(times_by_slot) >= 20

    wait_until("twenty blocks were confirmed", read_clock, 0.02)
    wait_until("they are final", lambda: node.call_method("getSlot") >= max(times_by_slot))
    assert list(times_by_slot.values()) == sorted(times_by_slot.values())
    for slot, time_s in times_by_slot.items():
        assert node.call_method("getBlock", slot, {"transactionDetails": "none"})["blockTime"] == time_s


def test_rent_sysvar_gives_the_exempt_balance(cluster: Cluster) -> None:
    data = cluster.node.call_method("getAccountInfo", RENT_SYSVAR, {"encoding": "base64"})["value"]["data"][0]
    rate, factor = struct.unpack_from("<Qd", base64.b64decode(data))
    assert cluster.node.call_method("getMinimumBalanceForRentExemption", 165) == (128 + 165) * rate * factor
