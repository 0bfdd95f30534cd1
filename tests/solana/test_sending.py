"""A sending service beside the leaders: its key, its tips, its outages and its rejections."""

import base64
import dataclasses
import json
import struct
import threading
import time
import uuid
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from solana_helpers import SOL, Cluster, Json, build_action, build_transfer, create_address, wait_until
from solders.pubkey import Pubkey

API_KEY = "key-of-the-service"
TIP_ACCOUNT = create_address()


@dataclasses.dataclass
class Service:
    """With `failure`, it answers that status and message instead of forwarding a transaction."""

    failure: tuple[int, str] | None = None
    is_down: bool = False
    copy_times: list[float] = dataclasses.field(default_factory=list)


@pytest.fixture(scope="module")
def service(cluster: Cluster, watched_account: Pubkey) -> Iterator[Service]:
    state = Service()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            failure = None if self.headers["x-api-key"] == API_KEY else (401, "no key")
            failure = (503, "down") if state.is_down else failure
            if call["method"] == "sendTransaction" and call["params"]:
                state.copy_times.append(time.time())
                if not (failure := failure or state.failure):
                    cluster.node.send_bytes(call["params"][0])
            self.send_response(failure[0] if failure else 200)
            self.end_headers()
            self.wfile.write(json.dumps({"error": {"message": failure[1]}} if failure else {"result": ""}).encode())

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        table = f"""
            [[ledger.send_endpoint]]
            url = "http://127.0.0.1:{server.server_port}"
            headers = {{ x-api-key = "{API_KEY}" }}
            tip_accounts = ["{TIP_ACCOUNT}", "{watched_account}"]
        """
        with cluster.override_config(lambda text: text + table + "\n"):
            yield state
        server.shutdown()


def create_tipped_request(cluster: Cluster, window_ms: int) -> Json:
    action = build_action([build_transfer(cluster.fee_payer, TIP_ACCOUNT, SOL)])
    return {"intent_id": uuid.uuid4().hex, "window_ms": window_ms, "action": action}


def test_transaction_lands_after_an_outage_of_its_only_endpoint(cluster: Cluster, service: Service) -> None:
    service.failure, request = (429, "slow down"), create_tipped_request(cluster, 5000)
    cluster.post_intent(request, "wait_ms=0")
    wait_until("the copies have been repeated", lambda: len(service.copy_times) > 2 * len(cluster.executors))
    service.failure = None
    assert cluster.read_outcome(0, request["intent_id"])["status"] == "submitted"
    assert len(cluster.node.list_landings(request["intent_id"])) == 1


def test_rejection_reaches_the_bot_and_no_leader_gets_the_tipped_bytes(cluster: Cluster, service: Service) -> None:
    service.failure, request = (500, "the tip is too small"), create_tipped_request(cluster, 1500)
    _, answer = cluster.post_intent(request, "wait_ms=60000")
    assert answer["reason"] == "ledger_timeout" and "the tip is too small" in answer["detail"], answer
    assert cluster.node.list_landings(request["intent_id"]) == []
    assert "the tip is too small" in cluster.run_command("explain", request["intent_id"])
    assert cluster.call_api(0, "/readyz")[0] == 200


def test_tipped_intent_keeps_its_id_while_its_only_endpoint_is_down(
    cluster: Cluster, service: Service, watched_account: Pubkey
) -> None:
    parameters = base64.b64encode(struct.pack("<Q", 100 * SOL)).decode()
    action = {"kind": "custom", "strategy": "top_up", "addresses": [str(watched_account)], "parameters": parameters}
    service.is_down = True
    try:
        # A probe finds the outage, or else the copies of this intent.
        cluster.call_api(0, "/v1/intents?wait_ms=0", create_tipped_request(cluster, 1500))
        wait_until("status names the endpoint", lambda: "its tip" in str(cluster.get_status(0)["ledger"]["errors"]))
        # A strategy waits half of its window for a default pin, and then gets `stale_feed`.
        strategy_request = {"intent_id": uuid.uuid4().hex, "window_ms": 2000, "action": action}
        for request in (create_tipped_request(cluster, 1500), strategy_request):
            cluster.check_rejection(request, "ledger_unavailable")
    finally:
        service.is_down = False
    cluster.wait_until_healthy()


def test_emergency_stop_ends_the_copies(cluster: Cluster, service: Service) -> None:
    service.failure, request = (429, "slow down"), create_tipped_request(cluster, 10_000)
    service.copy_times.clear()
    cluster.post_intent(request, "wait_ms=0")
    wait_until("a copy has arrived", lambda: service.copy_times)
    cluster.run_command("stop")
    try:
        # A request that was in progress has failed by then.
        time.sleep(1)
        service.failure = None
        assert cluster.read_outcome(0, request["intent_id"])["status"] == "refused"
    finally:
        cluster.run_command("resume")
