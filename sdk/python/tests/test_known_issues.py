"""Promises that the SDK does not keep. Each test has a control, and a case that is expected to fail."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator, Callable, Iterator
from types import SimpleNamespace
from typing import Any

import pytest
from quorate import ClientOptions, subscription
from quorate.directory import ClusterReply, Directory, Target
from quorate.discovery import fetch_public_document
from quorate.errors import QuorateError
from quorate.options import Endpoint
from quorate.v1.executor_pb2 import StreamOutcomesRequest
from quorate.v1.status_pb2 import OutcomePage, StoredOutcome
from test_routing import Harness

PAGE_INTERVAL_S = 5
# Yields the pages of the named executor's stream.
CreatePages = Callable[[str, StreamOutcomesRequest], Iterator[OutcomePage]]


def expect_failure(value: object, message: str) -> Any:
    raises = pytest.RaisesExc(AssertionError, match=message)
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=raises, reason=message))


def create_endpoint(name: str, port: int) -> Endpoint:
    return Endpoint(name, "us-east", f"http://127.0.0.1:{port}")


async def read_keys(monkeypatch: pytest.MonkeyPatch, create_pages: CreatePages, cursor: dict[str, Any]) -> list[str]:
    """Returns the keys in the first 12 pages of a client without a document. Pages arrive on virtual time."""
    clock = SimpleNamespace(now_s=0)

    class ScriptedTransport:
        def __init__(self, target: Target, _options: ClientOptions) -> None:
            self.name, self.create_channel = target.endpoint.name, contextlib.nullcontext

        @contextlib.asynccontextmanager
        async def open_stream(self, *arguments: Any) -> AsyncIterator[Iterator[OutcomePage]]:
            yield create_pages(self.name, StreamOutcomesRequest.FromString(arguments[-1]))

    async def receive_page(pages: Iterator[OutcomePage]) -> OutcomePage:
        clock.now_s += PAGE_INTERVAL_S
        return next(pages)

    monkeypatch.setattr(subscription, "Transport", ScriptedTransport)
    monkeypatch.setattr(subscription, "receive_message", receive_page)
    monkeypatch.setattr(subscription, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    seeds = [create_endpoint(name, port) for port, name in enumerate("abc", 1)]
    options, directory = ClientOptions(endpoints=seeds, token="token"), Directory(seeds)
    pages = subscription.follow_outcomes(options, directory.list_groups, json.dumps(cursor), "bot")
    async with contextlib.aclosing(pages):
        return [row.intent_key for _ in range(12) for row in (await anext(pages)).outcomes]


def create_current_pages(_name: str, request: StreamOutcomesRequest) -> Iterator[OutcomePage]:
    """The stream has one landing, at 150 ms, and a checkpoint that advances."""
    rows = [StoredOutcome(intent_key="key", time_ms=150)] if request.since_ms <= 150 else []
    for checkpoint_time_ms in range(300, 1_000):
        yield OutcomePage(outcomes=rows, next_cursor="end", checkpoint_time_ms=checkpoint_time_ms)
        rows = []


@pytest.mark.parametrize("trailing_group", ["g0", expect_failure("g1", "the landing is skipped")])
async def test_known_issue_client_without_a_document_skips_outcomes_of_the_trailing_group(
    monkeypatch: pytest.MonkeyPatch, trailing_group: str
) -> None:
    cursor = {name: {"checkpoint_time_ms": 100 if name == trailing_group else 200} for name in ("g0", "g1")}
    # The client may also reject the cursor.
    with contextlib.suppress(QuorateError):
        assert await read_keys(monkeypatch, create_current_pages, cursor) == ["key"], "the landing is skipped"


@pytest.mark.parametrize("checkpoint_time_ms", [100, expect_failure(None, "the subscription stays at the executor")])
async def test_known_issue_filtered_subscription_stays_at_an_executor_that_is_cut_off(
    monkeypatch: pytest.MonkeyPatch, checkpoint_time_ms: int | None
) -> None:
    """A filtered stream that waits at a provisional landing has pages without a checkpoint."""

    def create_pages(name: str, request: StreamOutcomesRequest) -> Iterator[OutcomePage]:
        while name == "a":
            yield OutcomePage(next_cursor="end", position=1, end_position=2, checkpoint_time_ms=checkpoint_time_ms)
        yield from create_current_pages(name, request)

    cursor = {"g0": {"executor": "a", "cursor": "end", "checkpoint_time_ms": 100}}
    assert await read_keys(monkeypatch, create_pages, cursor) == ["key"], "the subscription stays at the executor"


@pytest.mark.parametrize("machine_name", ["replacement", expect_failure("original", "the client keeps the old URL")])
def test_known_issue_client_ignores_the_new_address_of_a_seed(machine_name: str) -> None:
    old, new = create_endpoint("a", 1), create_endpoint("a", 2)
    directory = Directory([old])
    directory.record_reply(old.url, ClusterReply(1, {"g0": [Target(old, "original")]}, "original"))
    directory.record_reply(create_endpoint("b", 3).url, ClusterReply(2, {"g0": [Target(new, machine_name)]}, "peer"))
    assert directory.list_call_targets()[0].endpoint == new, "the client keeps the old URL"


@pytest.mark.parametrize("http_status", [503, expect_failure(502, "the error page counts as a reply")])
async def test_known_issue_error_page_of_a_proxy_disables_discovery(http_status: int) -> None:
    """After a reply without a document, the seeds remain the cluster."""

    async def send_error_page(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 %d Error\r\nContent-Length: 0\r\n\r\n" % http_status)

    async with await asyncio.start_server(send_error_page, "127.0.0.1", 0) as server:
        endpoint = create_endpoint("a", server.sockets[0].getsockname()[1])
        (result,) = await asyncio.gather(fetch_public_document(endpoint, None), return_exceptions=True)
    assert isinstance(result, OSError), "the error page counts as a reply"


@pytest.mark.parametrize("code", ["stale_feed", expect_failure("no_quorum", "the call is still open")])
def test_known_issue_call_for_a_dead_group_is_resent_until_its_timeout(code: str) -> None:
    """An executor that forwards to a dead group gives `no_quorum` also after the deadline."""
    harness = Harness("us")
    harness.apply_step({"behavior": code, "fire_count": 1, "advance_ms": 4_000})
    assert harness.results == {code: 1}, "the call is still open"
