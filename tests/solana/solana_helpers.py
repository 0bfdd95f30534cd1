"""A Solana node and a quorate cluster, as their clients see them."""

import base64
import contextlib
import hashlib
import json
import os
import shutil
import socket
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

from solders.hash import Hash
from solders.instruction import Instruction
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.system_program import transfer
from solders.transaction import Transaction
from stall_monitor import StallMonitor

T = TypeVar("T")
Json = dict[str, Any]

TIMEOUT_S = int(os.environ.get("QUORATE_TEST_TIMEOUT_S", "120"))
SOL = 1_000_000_000
CONFIRMED = {"commitment": "confirmed"}
# Refusals that a busy machine causes. A test that needs a landing fires a new id after one, and counts it.
TRANSIENT_REASONS = {"ledger_timeout", "pin_unavailable", "quorum_timeout", "stale_pin"}
# Rejections that a busy machine causes. They leave the id unused.
TRANSIENT_ERROR_CODES = {"ledger_unavailable", "no_quorum", "overloaded", "stale_feed"}
# Of the intents that a cluster should land, it may refuse this many, and this share in addition.
MAX_REFUSAL_COUNT, MAX_REFUSAL_RATIO = 2, 0.05
# Executors need this long to catch up after a stall of the validator. A refusal in that time does not count.
STALL_RECOVERY_S = 2
RETRY_DELAY_S = 0.2
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def check_network_isolation() -> None:
    interfaces = [name for _, name in socket.if_nameindex() if not name.startswith(("sit", "tunl"))]
    assert interfaces == ["lo"], f"interfaces={interfaces}; a validator needs a network namespace with only loopback"


def wait_until(description: str, poll: Callable[[], T | None], interval_s: float = 0.05) -> T:
    deadline = time.monotonic() + TIMEOUT_S
    while not (value := poll()):
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(interval_s)
    return value


def send_request(url: str, body: object = None, token: str = "") -> tuple[int, Any]:
    """Returns the status and the body, which is parsed if it is JSON. The status is 0 if nothing answers."""
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}
    request = urllib.request.Request(url, None if body is None else json.dumps(body).encode(), headers)
    try:
        try:
            response = OPENER.open(request, timeout=TIMEOUT_S)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content = response.read()
            return response.status, json.loads(content) if content.startswith((b"{", b"[")) else content.decode()
    except OSError:
        return 0, {}


def compute_intent_address(intent_id: str) -> Pubkey:
    return Pubkey(hashlib.sha256(intent_id.encode()).digest()[:16] + b"quorate.intent.1")


def create_address() -> Pubkey:
    return Keypair().pubkey()


def build_transfer(sender: Pubkey, recipient: Pubkey, lamports: int) -> Instruction:
    return transfer({"from_pubkey": sender, "to_pubkey": recipient, "lamports": lamports})


def build_action(instructions: Sequence[Instruction], **fields: object) -> Json:
    def convert_instruction(instruction: Instruction) -> Json:
        accounts = [
            {"pubkey": str(meta.pubkey), "is_signer": meta.is_signer, "is_writable": meta.is_writable}
            for meta in instruction.accounts
        ]
        data = base64.b64encode(instruction.data).decode()
        return {"program_id": str(instruction.program_id), "accounts": accounts, "data": data}

    return {"kind": "instructions", "instructions": [convert_instruction(each) for each in instructions], **fields}


def build_top_up(account: Pubkey, lamports: int) -> Json:
    """Returns an action of the example strategy, which pays what `account` lacks of `lamports`."""
    parameters = base64.b64encode(lamports.to_bytes(8, "little")).decode()
    return {"kind": "custom", "strategy": "top_up", "addresses": [str(account)], "parameters": parameters}


class Node:
    def __init__(self, url: str) -> None:
        self.url = url

    def call_method(self, method: str, *parameters: object) -> Any:
        status, reply = send_request(self.url, {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
        assert status == 200 and "result" in reply, f"method={method}, status={status}, reply={reply}"
        return reply["result"]

    def send_probe(self) -> None:
        send_request(self.url, {"jsonrpc": "2.0", "id": 1, "method": "getSlot"})

    def get_height(self, commitment: str = "confirmed") -> int:
        return int(self.call_method("getBlockHeight", {"commitment": commitment}))

    def get_balance(self, address: Pubkey) -> int:
        return int(self.call_method("getBalance", str(address), CONFIRMED)["value"])

    def get_block_height(self, slot: int) -> int:
        return int(self.call_method("getBlock", slot, {"transactionDetails": "none", **CONFIRMED})["blockHeight"])

    def get_transaction(self, signature: str) -> Any:
        return self.call_method("getTransaction", signature, {"maxSupportedTransactionVersion": 1, **CONFIRMED})

    def list_landings(self, intent_id: str) -> list[Json]:
        """A leader that was killed during its slot keeps index entries for a block that it then produces anew without
        those transactions. An entry therefore counts only if its block has the signature."""

        def is_in_block(entry: Json) -> bool:
            block = self.call_method("getBlock", entry["slot"], {"transactionDetails": "signatures", **CONFIRMED})
            return entry["signature"] in block["signatures"]

        entries = self.call_method("getSignaturesForAddress", str(compute_intent_address(intent_id)), CONFIRMED)
        return list(filter(is_in_block, entries))

    def send_bytes(self, text: str) -> str:
        options = {"encoding": "base64", "skipPreflight": True, "maxRetries": 0}
        return str(self.call_method("sendTransaction", text, options))

    def create_funded_keypair(self, lamports: int) -> Keypair:
        keypair = Keypair()
        self.call_method("requestAirdrop", str(keypair.pubkey()), lamports)
        wait_until("the airdrop lands", lambda: self.get_balance(keypair.pubkey()))
        return keypair

    def run_transaction(
        self, instructions: Sequence[Instruction], signers: Sequence[Keypair], interval_s: float = 0.1
    ) -> None:
        """Lands a transaction without quorate. The first signer pays."""
        blockhash = Hash.from_string(self.call_method("getLatestBlockhash", CONFIRMED)["value"]["blockhash"])
        transaction = Transaction.new_signed_with_payer(instructions, signers[0].pubkey(), signers, blockhash)
        text = base64.b64encode(bytes(transaction)).decode()
        landed = wait_until("the transaction lands", lambda: self.get_transaction(self.send_bytes(text)), interval_s)
        assert landed["meta"]["err"] is None, landed["meta"]


class Cluster:
    """The executors of a running `quorate dev`."""

    def __init__(self, data_dir: Path) -> None:
        self.data_dir = data_dir
        description = self.load_description()
        self.executors: list[Json] = description["executors"]
        self.token: str = description["api_token"]
        self.lifetime_slots: int = description["lifetime_slots"]
        self.fee_payer = Pubkey.from_string(description["fee_payer"])
        self.node = Node(description["ledger"]["rpc_url"])
        self.stall_monitor: StallMonitor | None = None
        self.answer_count = 0
        self.transient_reasons: list[str] = []

    def load_description(self) -> Any:
        return json.loads((self.data_dir / "cluster.json").read_text())

    def run_command(self, command: str, *arguments: str) -> str:
        binary = os.environ["QUORATE_BINARY"]
        result = subprocess.run(
            [binary, command, "--data-dir", self.data_dir, *arguments], capture_output=True, text=True
        )
        assert result.returncode == 0, f"command={command}, stdout={result.stdout}, stderr={result.stderr}"
        return result.stdout

    def call_api(self, index: int, path: str, body: object = None) -> tuple[int, Any]:
        return send_request(self.executors[index]["http_url"] + path, body, self.token)

    def get_status(self, index: int) -> Any:
        return self.call_api(index, "/v1/status")[1]

    def list_names(self) -> list[str]:
        return [executor["name"] for executor in self.executors]

    def get_node_url(self, index: int) -> str:
        """Returns the URL of the executor's own node, which under `quorate dev` is a proxy."""
        return str(tomllib.loads(Path(self.executors[index]["config"]).read_text())["ledger"]["rpc_url"])

    def get_websocket_url(self) -> str:
        """A validator serves subscriptions on the port after that of its JSON-RPC."""
        return f"ws://127.0.0.1:{int(self.node.url.rsplit(':', 1)[1].strip('/')) + 1}"

    def wait_until_healthy(self) -> None:
        """Ignores `disk_low`, which depends on the host."""

        def is_healthy() -> bool:
            problems = self.get_status(0).get("problems")
            return problems is not None and all(problem["code"] == "disk_low" for problem in problems)

        wait_until("no executor has a problem", is_healthy, 0.2)

    def wait_until_ready(self) -> None:
        indexes = range(len(self.executors))
        wait_until("all are ready", lambda: all(self.call_api(index, "/readyz")[0] == 200 for index in indexes))

    def restart_executors(self, edit_config: Callable[[str], str]) -> None:
        self.run_command("fault", "kill", *(executor["name"] for executor in self.executors))
        for path in (Path(executor["config"]) for executor in self.executors):
            path.write_text(edit_config(path.read_text()))
        self.run_command("heal")
        self.wait_until_ready()

    @contextlib.contextmanager
    def override_config(self, edit_config: Callable[[str], str]) -> Iterator[None]:
        originals = [Path(executor["config"]).read_text() for executor in self.executors]
        self.restart_executors(edit_config)
        try:
            yield
        finally:
            self.restart_executors(lambda _: originals.pop(0))

    def read_outcome(self, index: int, intent_id: str) -> Json:
        def poll_outcome() -> Json | None:
            status, answer = self.call_api(index, f"/v1/intents/{intent_id}")
            assert status in (0, 200, 202, 404, 503), f"intent_id={intent_id}, status={status}, answer={answer}"
            return {200: answer, 404: {"status": "unknown"}}.get(status)

        return wait_until(f"{intent_id} has an outcome", poll_outcome)

    def is_near_stall(self, started_s: float) -> bool:
        return self.stall_monitor is not None and self.stall_monitor.has_stalled_since(started_s - STALL_RECOVERY_S)

    def count_answer(self, refusal_reason: str | None, started_s: float) -> bool:
        """Returns whether the answer is a transient refusal. Fails once the cluster has given too many, apart from
        those beside a measured stall. `started_s` is the Unix time of the request."""
        is_transient = refusal_reason in TRANSIENT_REASONS | TRANSIENT_ERROR_CODES
        if is_transient and self.is_near_stall(started_s):
            return True
        self.answer_count += 1
        if refusal_reason is None or not is_transient:
            return False
        self.transient_reasons.append(refusal_reason)
        max_count = MAX_REFUSAL_COUNT + MAX_REFUSAL_RATIO * self.answer_count
        assert len(self.transient_reasons) <= max_count, f"{self.answer_count} answers had {self.transient_reasons}"
        return True

    def post_intent(self, request: Json, query: str = "", index: int = 0, expected_code: str = "") -> tuple[int, Json]:
        """As the API asks, it repeats a request that a busy machine rejects with another code than `expected_code`.
        Each series of ten rejections, which takes 2 s, counts as one transient refusal."""
        codes: list[str] = []

        def poll_reply() -> tuple[int, Json] | None:
            started_s = time.time()
            status, answer = self.call_api(index, f"/v1/intents?{query}", request)
            if (code := answer.get("error", {}).get("code")) not in TRANSIENT_ERROR_CODES - {expected_code}:
                return status, answer
            if len(codes) % 10 == 0:
                self.count_answer(code, started_s)
            codes.append(code)
            return None

        return wait_until(f"the executor takes request={request}", poll_reply, RETRY_DELAY_S)

    def check_rejection(self, request: Json, code: str) -> None:
        """The first executor rejects `request` with `code`, and its id stays unused."""
        status, answer = self.post_intent(request, expected_code=code)
        assert (status, answer.get("error", {}).get("code")) == (503, code), answer
        assert self.read_outcome(1, request["intent_id"])["status"] == "unknown"

    def submit_intent(self, action: Json, query: str = "wait_ms=60000", index: int = 0, **fields: object) -> Json:
        """Returns the first answer that is not a transient refusal. Without a stall, two of those are the most."""
        refusals: list[Json] = []

        def submit_attempt() -> Json | None:
            request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action, **fields}
            started_s = time.time()
            status, answer = self.post_intent(request, query, index)
            assert status in (200, 202), f"status={status}, answer={answer}"
            if not self.count_answer(answer.get("reason"), started_s):
                return dict(answer)
            refusals.extend([] if self.is_near_stall(started_s) else [answer])
            assert len(refusals) <= MAX_REFUSAL_COUNT, f"every attempt was refused: refusals={refusals}"
            return None

        return wait_until("an attempt is not refused", submit_attempt, 0)


@contextlib.contextmanager
def run_dev_cluster(directory: Path, validator_binary: str, *arguments: str) -> Iterator[Cluster]:
    """Runs `quorate dev --ledger solana` with `arguments`, in `directory / "cluster"`."""
    check_network_isolation()
    data_dir = directory / "cluster"
    command = [os.environ["QUORATE_BINARY"], "dev", f"--data-dir={data_dir}", "--ledger=solana"]
    with subprocess.Popen([*command, f"--validator-binary={validator_binary}", *arguments]) as process:
        try:
            wait_until("the cluster serves", lambda: process.poll() is not None or (data_dir / "cluster.json").exists())
            assert process.poll() is None, "quorate dev has exited"
            cluster = Cluster(data_dir)
            with StallMonitor(cluster.node.send_probe) as cluster.stall_monitor:
                yield cluster
        finally:
            process.terminate()
    shutil.rmtree(data_dir / "ledger")
