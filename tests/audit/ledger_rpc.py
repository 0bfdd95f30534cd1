"""What the audit knows of the ledger, all of it from JSON-RPC."""

import base64
import struct
import threading
import time
from typing import Any

from dev_cluster import DevCluster, wait_until
from history import Landing
from http_client import call_http
from solders.transaction import VersionedTransaction

MEMO_PROGRAM = "MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr"
SYSTEM_PROGRAM = "11111111111111111111111111111111"
VOTE_PROGRAM = "Vote111111111111111111111111111111111111111"
# The tag of a System transfer, and its lamports.
TRANSFER_TAG, TRANSFER_FORMAT = 2, "<IQ"
INTENT_ADDRESS_SUFFIX, RECORD_ADDRESS_SUFFIX = b"quorate.intent.1", b"quorate.record.1"
UNHEALTHY_POSITION = "7oS2QDUiiDLERgrf2YXNRhofg6kpjUmki5D55MyKFbKC"
MAX_BLOCKHASH_AGE, SOLANA_MAX_BLOCKHASH_AGE = 150, 151
MAX_TRANSACTION_BYTES = 1232
POLL_INTERVAL_S = 0.02


class LedgerRpc:
    """Polls the newest slot on a thread until `stop_polling`. As in the executors' API, a slot is a block height."""

    def __init__(self, cluster: DevCluster) -> None:
        self.url: str = cluster.description["ledger"]["rpc_url"]
        self.lifetime_slots: int = cluster.description["lifetime_slots"]
        self.fee_payer: str = cluster.description["fee_payer"]
        self.fee_payers = {self.fee_payer}
        self.record_payer: str = cluster.description["record_payer"]
        self.is_solana = cluster.is_solana
        self.first_slot: int = self.call_method("getBlockHeight")
        self.newest_slot = self.first_slot
        self.slot_end_bounds: dict[int, tuple[float, float]] = {}
        # By slot, once `read_landings` has read it.
        self.block_times_s: dict[int, int] = {}
        self._is_stopped = threading.Event()
        threading.Thread(target=self._poll_slots, daemon=True).start()

    def call_method(self, method: str, *parameters: Any) -> Any:
        request = {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}
        status_code, response = call_http(self.url, "POST", "/", request)
        assert status_code == 200 and "result" in response, f"{method}{parameters}: {status_code} {response}"
        return response["result"]

    def _poll_slots(self) -> None:
        previous_started_at = 0.0
        while not self._is_stopped.wait(POLL_INTERVAL_S):
            started_at = time.time()
            status_code, response = call_http(
                self.url, "POST", "/", {"jsonrpc": "2.0", "id": 1, "method": "getBlockHeight"}
            )
            if status_code == 200:
                for slot in range(self.newest_slot + 1, response["result"] + 1):
                    self.slot_end_bounds[slot] = (previous_started_at, time.time())
                self.newest_slot, previous_started_at = response["result"], started_at

    def stop_polling(self) -> None:
        self._is_stopped.set()

    def wait_for_slots(self, slot_count: int) -> None:
        slot = self.call_method("getBlockHeight") + slot_count
        wait_until(f"slot {slot}", lambda: self.newest_slot >= slot)

    def wait_for_next_period(self, period_s: int) -> None:
        """Returns once `newest_slot` is among the first blocks of a period."""

        def read_period() -> int:
            block = self.call_method("getBlock", self.call_method("getSlot"), {"transactionDetails": "none"})
            return int(block["blockTime"]) // period_s

        period = read_period()
        wait_until(f"a block after period={period}", lambda: read_period() > period)
        self.wait_for_slots(0)

    def read_landings(self) -> list[Landing]:
        """Reads every block so far, and checks each transaction's size, fee payer and signature."""
        landings, slots_by_blockhash = [], {}
        max_blockhash_age = SOLANA_MAX_BLOCKHASH_AGE if self.is_solana else MAX_BLOCKHASH_AGE
        for chain_slot in self.call_method("getBlocks", max(1, self.first_slot - 2 * max_blockhash_age)):
            block = self.call_method(
                "getBlock", chain_slot, {"encoding": "base64", "maxSupportedTransactionVersion": 0}
            )
            # A validator can list a slot whose block it does not return. The assertion below finds any gap.
            if block is None:
                continue
            slots_by_blockhash[block["blockhash"]] = slot = block["blockHeight"]
            self.block_times_s[slot] = block["blockTime"]
            # Earlier blocks have the transfer that funds the fee payer.
            for entry in block["transactions"] if self.first_slot <= slot <= self.newest_slot else []:
                payload = base64.b64decode(entry["transaction"][0])
                transaction = VersionedTransaction.from_bytes(payload)
                message, signature = transaction.message, str(transaction.signatures[0])
                if VOTE_PROGRAM in map(str, message.account_keys):
                    continue
                if str(message.account_keys[0]) == self.record_payer:
                    is_record = bytes(message.account_keys[-1]).endswith(RECORD_ADDRESS_SUFFIX)
                    assert is_record, f"the record payer has paid for signature={signature}, which is no epoch record"
                    continue
                assert len(payload) <= MAX_TRANSACTION_BYTES, f"signature={signature} has {len(payload)} bytes"
                assert str(message.account_keys[0]) in self.fee_payers, f"signature={signature} has another fee payer"
                assert transaction.verify_with_results() == [True], f"signature={signature} is invalid"
                calls = [(str(message.account_keys[item.program_id_index]), item.data) for item in message.instructions]
                memos = [data.decode() for program, data in calls if program == MEMO_PROGRAM]
                transfers = [data for program, data in calls if program == SYSTEM_PROGRAM]
                lamports = sum(struct.unpack(TRANSFER_FORMAT, data)[1] for data in transfers)
                reference_slot = slots_by_blockhash[str(message.recent_blockhash)]
                pinned_slot = reference_slot + max_blockhash_age - self.lifetime_slots
                is_liquidation = UNHEALTHY_POSITION in map(str, message.account_keys)
                action_label = "liquidation" if is_liquidation else memos[0]
                intent_address = bytes(message.account_keys[-1])
                assert intent_address[16:] == INTENT_ADDRESS_SUFFIX, f"signature={signature} has no intent address"
                landing = Landing(intent_address[:16].hex(), signature, slot, pinned_slot, action_label, lamports)
                landing.has_failed, landing.fee_lamports = entry["meta"]["err"] is not None, entry["meta"]["fee"]
                landings.append(landing)
        missing_slots = set(range(self.first_slot, self.newest_slot + 1)) - set(slots_by_blockhash.values())
        assert not missing_slots, f"the ledger has not returned the blocks of missing_slots={missing_slots}"
        return landings
