"""The SDK against a running cluster. The tests that apply faults come last."""

import asyncio
import base64
import contextlib
import json
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncGenerator
from dataclasses import replace
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from quorate import (
    Certified,
    Client,
    ClientOptions,
    Custom,
    Endpoint,
    ExecutorClient,
    InDoubtError,
    Instructions,
    Intent,
    Liquidation,
    Rebalance,
    Refused,
    RejectedError,
    Submitted,
    compute_intent_key,
)
from quorate.v1.status_pb2 import OutcomePage
from sdk_helpers import (
    HEALTHY_POSITION,
    LIQUIDATION,
    create_intent,
    list_landed_signatures,
    run_command,
    wait_for_block,
)
from solders.compute_budget import set_compute_unit_limit, set_compute_unit_price
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey
from solders.system_program import TransferParams, transfer
from solders.transaction import VersionedTransaction

from tests.interop.conftest import REPOSITORY, Cluster, get_binary_path

MINTS = ["6zY6H3NrKc1H38ghvZUPEhK4cusTLxhwfgY3xhDmq7kr", "8UCFvjzKJS7b5dx5WGeHWuLT8P86KLQX7zDArE6hpbxX"]
MEMO_PROGRAM = Pubkey.from_string("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr")
PORTFOLIO = "9PrCkLDrd8FPDF7n45pq71kSTjfsfn8obbf88oRRexhA"
LOOKUP_TABLE = "H7N1sGSqjEFboCq5yWWg96R7HYzLhomqQ8ANAah25baH"


async def test_id_lands_once_and_reads_the_same_everywhere(client: Client, options: ClientOptions) -> None:
    intent = create_intent()
    answer = await client.submit(intent)
    assert isinstance(answer, Submitted) and not answer.is_conflict
    assert len(answer.voters) >= 3 and set(answer.voters) <= {endpoint.name for endpoint in options.endpoints}
    repeated = await client.submit(replace(intent, action=Liquidation(HEALTHY_POSITION)))
    assert (repeated.signature, repeated.is_conflict) == (answer.signature, True)
    for executor in [None, "ap-northeast-1"]:
        assert (await client.get_intent(intent.intent_id, executor=executor)).signature == answer.signature


async def test_solders_instruction_lands_with_its_options(client: Client, cluster: Cluster) -> None:
    fee_payer = Pubkey.from_string(cluster.description["fee_payer"])
    instruction = transfer(TransferParams(from_pubkey=fee_payer, to_pubkey=Pubkey.from_string(MINTS[0]), lamports=17))
    action = Instructions([instruction], [LOOKUP_TABLE])
    intent = create_intent(action, compute_unit_limit=30_000, compute_unit_price=9, fee_payer=fee_payer)
    answer = await client.submit(intent)
    await wait_for_block(cluster, answer.slot)
    encoding = {"encoding": "base64", "maxSupportedTransactionVersion": 0}
    landed = cluster.call_ledger("getTransaction", answer.signature, encoding)
    message = VersionedTransaction.from_bytes(base64.b64decode(landed["transaction"][0])).message
    assert [entry.data for entry in message.instructions] == [
        set_compute_unit_limit(30_000).data,
        set_compute_unit_price(9).data,
        instruction.data,
    ]
    assert bytes(message.account_keys[-1]) == bytes.fromhex(compute_intent_key(intent.intent_id)) + b"quorate.intent.1"
    (lookup,) = message.address_table_lookups
    assert (str(lookup.account_key), len(lookup.writable_indexes)) == (LOOKUP_TABLE, 1)


async def test_rebalance_with_a_slot_bound_id_is_pinned_to_that_slot(client: Client) -> None:
    slot = client.pin_slot - 1
    action = Rebalance(PORTFOLIO, {MINTS[0]: 6_000, MINTS[1]: 4_000})
    answer = await client.submit(Intent(f"@{slot}:rebalance", action, window_ms=10_000))
    assert isinstance(answer, Submitted) and answer.pinned_slot == slot


async def test_dry_run_does_not_consume_the_id(client: Client) -> None:
    intent = create_intent(dry_run=True)
    assert isinstance(await client.submit(intent), Certified)
    with pytest.raises(RejectedError, match="unknown_intent"):
        await client.get_intent(intent.intent_id)
    assert isinstance(await client.submit(replace(intent, dry_run=False)), Submitted)


async def test_settle_returns_a_landing_and_closes_an_unused_id_for_good(client: Client) -> None:
    landed, unused = create_intent(), create_intent()
    answer = await client.submit(landed)
    assert (answer.has_failed, answer.execution_error, answer.fee_lamports > 0) == (False, None, True)
    assert (await client.settle(landed.intent_id)).signature == answer.signature
    assert await client.settle(unused.intent_id) == Refused("not_started")
    assert await client.submit(unused) == Refused("not_started")


@pytest.mark.parametrize("offset_s", [-20, 20])
async def test_wrong_clock_neither_consumes_an_id_nor_extends_a_window(
    client: Client, monkeypatch: pytest.MonkeyPatch, offset_s: int
) -> None:
    get_true_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_true_time() + offset_s)
    assert isinstance(await client.submit(create_intent()), Submitted)
    late = create_intent(triggered_at_ms=int(time.time() * 1000) - 10_100)
    assert await client.submit(late) == Refused("window_passed")


async def test_call_on_another_event_loop_is_rejected_before_any_effect(client: Client) -> None:
    intent = create_intent()

    async def call_client() -> None:
        for start_call in (lambda: client.submit(intent), lambda: client.settle(intent.intent_id), client.close):
            with pytest.raises(RejectedError, match="wrong_event_loop"):
                await start_call()

    await asyncio.to_thread(asyncio.run, call_client())
    with pytest.raises(RejectedError, match="unknown_intent"):
        await client.get_intent(intent.intent_id)


async def test_default_pin_is_fresh_after_the_event_loop_was_blocked(client: Client) -> None:
    time.sleep(2.5)
    assert isinstance(await client.submit(create_intent()), Submitted)


async def test_revoked_token_fails_at_once(options: ClientOptions, cluster: Cluster) -> None:
    def run_token_command(operation: str) -> None:
        subprocess.run([get_binary_path(), "token", "--cluster-dir", directory, operation, "revoked"], check=True)

    async def wait_for_token(is_valid: bool) -> None:
        for endpoint in options.endpoints:
            status = ExecutorClient(own_options, endpoint.name).get_status
            while isinstance((await asyncio.gather(status(), return_exceptions=True))[0], RejectedError) == is_valid:
                await asyncio.sleep(0.1)

    directory = Path(cluster.description["client_config"]).parents[2]
    run_token_command("add")
    own_options = replace(options, token=(directory / "clients/revoked/token").read_text().strip(), timeout_ms=600_000)
    async with asyncio.timeout(60):
        await wait_for_token(is_valid=True)
        async with await Client.connect(own_options) as client:
            run_token_command("revoke")
            await wait_for_token(is_valid=False)
            errors = []
            for _ in range(10):
                with pytest.raises((RejectedError, InDoubtError), match="unauthenticated") as failure:
                    await client.submit(create_intent())
                assert failure.type is InDoubtError or failure.value.code == "unauthenticated"
                errors.append(failure.type)
            # A call that crosses the end of a stream has no reply. It lasts until every stream has ended.
            assert errors.count(InDoubtError) <= 1


async def test_temporary_signer_signs_its_own_intent_only(client: Client) -> None:
    intent = create_intent()
    signer = AccountMeta(await client.get_temporary_signer(intent.intent_id), is_signer=True, is_writable=False)
    action = Instructions([Instruction(MEMO_PROGRAM, b"signed", [signer])])
    assert isinstance(await client.submit(replace(intent, action=action)), Submitted)
    with pytest.raises(RejectedError, match="unknown_signer"):
        await client.submit(create_intent(action))


async def test_refusal_is_an_answer_and_an_error_is_an_exception(client: Client) -> None:
    assert await client.submit(create_intent(Liquidation(HEALTHY_POSITION))) == Refused("position_healthy")
    with pytest.raises(RejectedError) as raised:
        await client.submit(create_intent(Custom("absent")))
    assert (raised.value.http_status, raised.value.code) == (400, "unknown_strategy")


async def test_empty_window_is_rejected_without_a_backup(client: Client) -> None:
    with pytest.raises(RejectedError, match="window_ms"):
        await client.submit(create_intent(window_ms=0))
    statistics = client.get_statistics()
    assert statistics.datagram_backup_count + statistics.stream_backup_count == 0


async def test_future_trigger_time_or_excessive_window_is_rejected_without_a_backup(client: Client) -> None:
    with pytest.raises(RejectedError, match="invalid_timestamp"):
        await client.submit(create_intent(triggered_at_ms=int(time.time() * 1000) + 600_000))
    with pytest.raises(RejectedError, match="window_ms"):
        await client.submit(create_intent(window_ms=60_001))
    statistics = client.get_statistics()
    assert statistics.datagram_backup_count + statistics.stream_backup_count == 0


async def test_wrong_token_fails_without_waiting_for_the_timeout(options: ClientOptions) -> None:
    with pytest.raises(RejectedError, match="unauthenticated"):
        await asyncio.wait_for(Client.connect(replace(options, token="wrong", timeout_ms=600_000)), 30)


async def test_cancelled_future_does_not_cancel_the_intent(client: Client) -> None:
    intent = create_intent()
    client.submit(intent).cancel()
    await client.submit(create_intent())
    assert isinstance(await client.get_intent(intent.intent_id), Submitted)


async def test_in_flight_limit_and_close(options: ClientOptions) -> None:
    async with await Client.connect(replace(options, max_in_flight_count=1)) as client:
        first = client.submit(create_intent(dry_run=True))
        with pytest.raises(RejectedError, match="max_in_flight_count=1"):
            await client.submit(create_intent())
    with pytest.raises(InDoubtError):
        await first
    with pytest.raises(RejectedError, match="client_closed"):
        await client.submit(create_intent())


async def test_executor_client_reads_status_and_explanations(client: Client, options: ClientOptions) -> None:
    intent = create_intent()
    answer = await client.submit(intent)
    await client.get_intent(intent.intent_id, executor="eu-central-1")
    executor = ExecutorClient(options, "eu-central-1")
    assert (await executor.get_status()).name == "eu-central-1"
    assert (await executor.explain_intent(intent.intent_id)).outcome.signature == answer.signature
    (outcome,) = await executor.find_outcomes([*(f"absent/{index}" for index in range(1_000)), intent.intent_id])
    assert (outcome.intent_id, outcome.signature) == (intent.intent_id, answer.signature)
    subscribe = partial(executor.subscribe_outcomes, since_ms=outcome.time_ms, until_ms=outcome.time_ms + 1)
    async with contextlib.aclosing(subscribe(token=outcome.token)) as pages:
        await read_intent_keys(pages, intent)
    async with contextlib.aclosing(subscribe(token="absent")) as pages:
        assert list((await anext(pages)).outcomes) == []
    assert (await executor.set_stopped(True)).is_stopped
    assert not (await executor.set_stopped(False)).is_stopped
    with pytest.raises(RejectedError, match="cursor"):
        await anext(executor.subscribe_outcomes("nonsense"))


@pytest.mark.parametrize(
    "requirements",
    [[], ["protobuf==5.28.1", "solders==0.23.0"], ["protobuf==5.29.6", "solders==0.26.0", "grpcio==1.68.1"]],
    ids=["newest", "oldest", "driftpy"],
)
def test_wheel_works_in_a_clean_environment(cluster: Cluster, tmp_path: Path, requirements: list[str]) -> None:
    def run_python(python: Path | str, *arguments: Path | str) -> str:
        return subprocess.check_output([python, *arguments], cwd=tmp_path, text=True)

    run_python(sys.executable, "-m", "build", "--no-isolation", "--outdir", tmp_path, REPOSITORY / "sdk/python")
    run_python(sys.executable, "-m", "venv", "--without-pip", "environment")
    python = tmp_path / "environment/bin/python"
    packages = [*tmp_path.glob("*.whl"), *requirements]
    run_python(sys.executable, "-m", "pip", "--python", python, "install", "--no-compile", *packages)
    assert len(list(tmp_path.glob("environment/lib/*/site-packages/quorate/py.typed"))) == 1
    example = (REPOSITORY / "docs/bots/python-sdk.md").read_text().split("```python\n")[1].split("```")[0]
    example = example.replace("cluster/clients/testbed/client.toml", cluster.description["client_config"])
    assert run_python(python, "-W", "error", "-c", example).startswith("landed")


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(ConnectionError):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk)


async def relay_connection(endpoint: Endpoint, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    url = urlsplit(endpoint.url)
    upstream_reader, upstream_writer = await asyncio.open_connection(url.hostname, url.port)
    await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer))


async def test_blocked_port_is_reported_and_the_stream_carries_the_backups(options: ClientOptions) -> None:
    async with contextlib.AsyncExitStack() as stack:
        endpoints = []
        for endpoint in options.endpoints[:2]:
            relay = await asyncio.start_server(partial(relay_connection, endpoint), "127.0.0.1", 0)
            stack.callback(relay.close)
            url = urlsplit(endpoint.url)._replace(netloc=f"127.0.0.1:{relay.sockets[0].getsockname()[1]}")
            endpoints.append(replace(endpoint, url=url.geturl()))
        client = await stack.enter_async_context(
            await Client.connect(replace(options, endpoints=endpoints, ca_pem=None))
        )
        async with asyncio.timeout(60):
            while sorted(client.list_blocked_endpoints()) != sorted(endpoint.name for endpoint in endpoints):
                await asyncio.sleep(0.05)
        assert isinstance(await client.submit(create_intent()), Submitted)
        statistics = client.get_statistics()
        assert statistics.datagram_backup_count == 0 < statistics.stream_backup_count


async def read_intent_keys(pages: AsyncGenerator[OutcomePage, None], last_intent: Intent) -> tuple[list[str], str]:
    """Reads up to the outcome of `last_intent`, and returns the keys and the next cursor."""
    keys: list[str] = []
    while compute_intent_key(last_intent.intent_id) not in keys:
        page = await asyncio.wait_for(anext(pages), 60)
        keys += [outcome.intent_key for outcome in page.outcomes]
    return keys, page.next_cursor


async def wait_until_serving(options: ClientOptions, name: str) -> None:
    endpoints = [options.endpoints[options.find_endpoint_index(name)]]
    # Without the authority, a client uses only its seeds.
    client = await Client.connect(replace(options, endpoints=endpoints, ca_pem=None))
    await client.close()


async def test_outcome_stream_resumes_after_a_restart_and_from_a_cursor(
    client: Client, options: ClientOptions, cluster: Cluster
) -> None:
    executor = ExecutorClient(options, "eu-central-2")
    intents = [create_intent() for _ in range(3)]
    async with contextlib.aclosing(executor.subscribe_outcomes()) as pages:
        await client.submit(intents[0])
        first_keys, cursor = await read_intent_keys(pages, intents[0])
        await run_command(cluster, "fault", "kill", executor.name)
        await client.submit(intents[1])
        await run_command(cluster, "heal")
        await wait_until_serving(options, executor.name)
        await client.submit(intents[2])
        later_keys, _ = await read_intent_keys(pages, intents[2])
    assert later_keys == [compute_intent_key(intent.intent_id) for intent in intents[1:]]
    assert not set(first_keys) & set(later_keys)
    async with contextlib.aclosing(executor.subscribe_outcomes(cursor)) as pages:
        assert (await read_intent_keys(pages, intents[2]))[0] == later_keys


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_every_intent_lands_once_when_an_ingress_fails(
    client: Client, options: ClientOptions, cluster: Cluster, fault: str
) -> None:
    first_slot = cluster.call_ledger("getSlot") + 2
    await wait_for_block(cluster, first_slot - 1)
    futures = []

    async def fire_intents() -> None:
        while True:
            futures.append(client.submit(create_intent(LIQUIDATION)))
            await asyncio.sleep(0.005)

    generator = asyncio.create_task(fire_intents())
    try:
        await asyncio.sleep(0.5)
        before = client.get_statistics()
        await run_command(cluster, "fault", fault, "us-east-1")
        await asyncio.sleep(1)
        generator.cancel()
        answers = await asyncio.gather(*futures)
        after = client.get_statistics()
    finally:
        generator.cancel()
        await run_command(cluster, "heal")
    assert [answer for answer in answers if not isinstance(answer, Submitted)] == []
    assert after.datagram_backup_count > before.datagram_backup_count
    assert client.list_blocked_endpoints() == []
    if fault == "kill":
        assert after.disconnect_count > before.disconnect_count
    last_slot = max(answer.slot for answer in answers) + 1
    await wait_for_block(cluster, last_slot)
    expected = sorted(answer.signature for answer in answers)
    assert sorted(list_landed_signatures(cluster, first_slot, last_slot)) == expected

    await wait_until_serving(options, "us-east-1")
    intent = create_intent()
    answer = await client.submit(intent)
    async with asyncio.timeout(30):
        # The client reconnects after a backoff.
        while True:
            with contextlib.suppress(RejectedError):
                assert (await client.get_intent(intent.intent_id, executor="us-east-1")).signature == answer.signature
                break
            await asyncio.sleep(0.1)


async def test_intent_with_a_long_window_lands_after_all_executors_restart(client: Client, cluster: Cluster) -> None:
    await run_command(cluster, "fault", "kill", *(executor["name"] for executor in cluster.description["executors"]))
    answer = client.submit(create_intent(window_ms=30_000))
    await asyncio.sleep(2.5)
    await run_command(cluster, "heal")
    assert isinstance(await answer, Submitted)


async def wait_until_read(client: Client, intent: Intent, executor: str) -> None:
    """Repeats a read at `executor` until it has a stream, and knows the landing."""
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(RejectedError):
                if isinstance(await client.get_intent(intent.intent_id, executor=executor), Submitted):
                    return
            await asyncio.sleep(0.1)


async def test_one_seed_leads_to_all_executors_and_a_subscription_outlives_its_own(
    options: ClientOptions, cluster: Cluster
) -> None:
    intents, keys = [create_intent(window_ms=30_000) for _ in range(3)], []
    async with (
        asyncio.timeout(90),
        await Client.connect(replace(options, endpoints=options.endpoints[:1])) as client,
        contextlib.aclosing(client.subscribe_outcomes("latest")) as pages,
    ):
        page = await anext(pages)
        for index, intent in enumerate(intents):
            assert isinstance(await client.submit(intent), Submitted)
            while compute_intent_key(intent.intent_id) not in keys:
                page = await anext(pages)
                keys += [outcome.intent_key for outcome in page.outcomes]
            if index == 0:
                cursor, name = page.next_cursor, json.loads(page.next_cursor)["g0"]["executor"]
                await run_command(cluster, "fault", "kill", name)
        assert len(keys) == len(set(keys))
        remaining_keys = {compute_intent_key(intent.intent_id) for intent in intents[1:]}
        async with contextlib.aclosing(client.subscribe_outcomes(cursor)) as resumed_pages:
            while remaining_keys:
                remaining_keys -= {outcome.intent_key for outcome in (await anext(resumed_pages)).outcomes}
        with pytest.raises(RejectedError, match="cursor"):
            await anext(client.subscribe_outcomes('{"g0": 1}'))
    await run_command(cluster, "heal")
    await wait_until_serving(options, name)


async def test_tls_verifies_the_executor(options: ClientOptions, cluster: Cluster, tmp_path: Path) -> None:
    """`quorate dev` serves plain HTTP, so the test restarts one executor with its own certificate on the API."""
    executor = cluster.description["executors"][1]
    config = Path(executor["config"]).with_name("tls.toml")
    api_tls = '[api_tls]\ncertificate_file = "certificate.pem"\nkey_file = "certificate-key.pem"\n'
    config.write_text(Path(executor["config"]).read_text() + api_tls)
    endpoint = Endpoint(executor["name"], executor["region"], executor["grpc_url"].replace("http:", "https:"))
    tls_options = ClientOptions([endpoint], options.token, ca_pem=options.ca_pem)
    cluster_file = REPOSITORY / "deploy/cluster.toml"
    subprocess.run(
        [get_binary_path(), "init", "--cluster-file", cluster_file, "--cluster-dir", tmp_path / "other"], check=True
    )
    other_ca_pem = (tmp_path / "other/executors/us-east-1/ca.pem").read_text()

    await run_command(cluster, "fault", "kill", executor["name"])
    with subprocess.Popen([get_binary_path(), "executor", "--config", config]) as process:
        try:
            async with await Client.connect(tls_options) as client:
                intent = create_intent()
                assert isinstance(await client.submit(intent), Submitted)
                await wait_until_read(client, intent, endpoint.name)
            with pytest.raises(RejectedError, match="CERTIFICATE_VERIFY_FAILED"):
                await ExecutorClient(replace(tls_options, ca_pem=other_ca_pem), endpoint.name).get_status()
        finally:
            process.kill()
            process.wait()
            await run_command(cluster, "heal")


async def test_outcome_keeps_the_label_and_the_pin_obeys_its_minimum(client: Client, options: ClientOptions) -> None:
    intent = replace(create_intent(), label="desk/é", priority="high", min_solana_slot=client.pin_slot + 1)
    answer = await client.submit(intent)
    assert isinstance(answer, Submitted) and answer.pinned_slot is not None
    assert intent.min_solana_slot is not None and answer.pinned_slot >= intent.min_solana_slot
    executor = ExecutorClient(options, answer.voters[0])
    await client.get_intent(intent.intent_id, executor=answer.voters[0])
    (outcome,) = await executor.find_outcomes([intent.intent_id])
    assert (outcome.label, outcome.strategy) == ("desk/é", "liquidation")
    for fields, message in [({"pinned_slot": client.pin_slot}, "min_solana_slot: expected none"), ({}, "stale_feed")]:
        with pytest.raises(RejectedError, match=message):
            await client.submit(replace(create_intent(), min_solana_slot=1 << 40, window_ms=1_000, **fields))


OUTAGE_INTENT_COUNT = int(os.environ.get("QUORATE_TEST_OUTAGE_INTENT_COUNT", "2000"))


@pytest.mark.parametrize("fault", ["partition", "pause", "kill"])
async def test_intents_of_an_outage_land_when_a_quorum_returns(
    client: Client, options: ClientOptions, cluster: Cluster, fault: str
) -> None:
    """The outage outlasts the pins that the intents start with."""
    for executor in cluster.description["executors"]:
        await wait_until_serving(options, executor["name"])
    await run_command(cluster, "fault", fault, "us-east-2", "eu-central-1", "eu-central-2")
    try:
        if fault == "partition":
            await run_command(cluster, "fault", "link_partition", "us-east-2", "--peers", "eu-central")
        await wait_for_block(cluster, cluster.call_ledger("getSlot") + 3)
        futures = [client.submit(create_intent(window_ms=55_000)) for _ in range(OUTAGE_INTENT_COUNT)]
        await wait_for_block(cluster, cluster.call_ledger("getSlot") + 12)
    finally:
        await run_command(cluster, "heal")
    answers = await asyncio.gather(*futures, return_exceptions=True)
    assert Counter(repr(answer) for answer in answers if not isinstance(answer, Submitted)) == {}
