"""How a connection opens and ends, against a scripted HTTP/2 server."""

import asyncio
import contextlib
import datetime
import socket
import ssl
import struct
import time
from dataclasses import replace

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import RequestReceived
from quorate import Client, ClientOptions, Endpoint, ExecutorClient, RejectedError, subscription, transport
from quorate.channel import CONNECT_TIMEOUT_S
from quorate.directory import Target
from quorate.v1.executor_pb2 import ReplyBatch, ServerState
from quorate.v1.status_pb2 import OutcomePage, StoredOutcome

# Below the 30 s for which asyncio awaits a TLS peer's close.
TIMEOUT_S = 20
READY_BATCH = ReplyBatch(state=ServerState(is_ready=True, has_quorum=True))


class ScriptedConnection(asyncio.Protocol):
    def __init__(self, requests):
        self.requests = requests
        self.h2 = H2Connection(H2Configuration(client_side=False))

    def connection_made(self, transport):
        self.transport = transport
        self.h2.initiate_connection()

    def data_received(self, data):
        for event in self.h2.receive_data(data):
            if isinstance(event, RequestReceived):
                self.h2.send_headers(1, [(":status", "200"), ("content-type", "application/grpc")])
                self.requests.put_nowait(self)
        self.transport.write(self.h2.data_to_send())

    def send_messages(self, *messages, error=None):
        """One write holds the messages, and the trailers and the reset of an `error`."""
        for message in messages:
            self.h2.send_data(1, struct.pack(">BI", 0, message.ByteSize()) + message.SerializeToString())
        if error is not None:
            self.h2.send_headers(1, [("grpc-status", error[0]), ("quorate-error-code", error[1])], end_stream=True)
        # h2 refuses to reset a stream that both sides have ended.
        reset_frame = struct.pack(">3sBBII", b"\0\0\4", 3, 0, 1, 0) if error else b""
        self.transport.write(self.h2.data_to_send() + reset_frame)


@contextlib.asynccontextmanager
async def run_server(tls_context=None, ca_pem=None, host="127.0.0.1"):
    """Yields the client's options, and a queue of the connections on which a request has arrived."""
    requests, connections = asyncio.Queue(), []

    def create_connection():
        connections.append(ScriptedConnection(requests))
        return connections[-1]

    server = await asyncio.get_running_loop().create_server(create_connection, "127.0.0.1", 0, ssl=tls_context)
    url = f"{'https' if tls_context else 'http'}://{host}:{server.sockets[0].getsockname()[1]}"
    try:
        async with asyncio.timeout(TIMEOUT_S):
            yield ClientOptions([Endpoint("us-1", "us", url)], "token", ca_pem=ca_pem), requests
    finally:
        server.close()
        for connection in connections:
            if hasattr(connection, "transport"):
                connection.transport.abort()
        await asyncio.sleep(0)


def create_server_identity(directory):
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=localhost")
    today = datetime.datetime.now(datetime.UTC)
    validity = today - datetime.timedelta(1), today + datetime.timedelta(1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName("localhost")]), critical=False)
    pem = builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (directory / "identity.pem").write_bytes(key.private_bytes(*key_format) + pem)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "identity.pem")
    return context, pem.decode()


async def test_lost_connection_leaves_no_cancellation_in_the_reading_task():
    async def serve_pages(requests):
        (await requests.get()).transport.abort()
        (await requests.get()).send_messages(OutcomePage(next_cursor="a"))

    async with run_server() as (options, requests):
        server = asyncio.create_task(serve_pages(requests))
        async with contextlib.aclosing(ExecutorClient(options, "us-1").subscribe_outcomes()) as pages:
            assert (await anext(pages)).next_cursor == "a"
        await server
        assert asyncio.current_task().cancelling() == 0


@pytest.mark.parametrize("iteration_count", range(5))
async def test_cancellation_that_coincides_with_a_lost_connection_ends_the_task(iteration_count):
    async with run_server() as (options, requests):
        reader = asyncio.ensure_future(anext(ExecutorClient(options, "us-1").subscribe_outcomes()))
        (await requests.get()).transport.abort()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        reader.cancel()
        await asyncio.wait([reader])
        assert reader.cancelled()


async def test_messages_before_an_error_and_a_reset_are_delivered():
    async with run_server() as (options, requests):
        pages = ExecutorClient(options, "us-1").subscribe_outcomes()
        first_page = asyncio.ensure_future(anext(pages))
        messages = OutcomePage(next_cursor="a"), OutcomePage(next_cursor="b")
        (await requests.get()).send_messages(*messages, error=("16", "unauthenticated"))
        assert (await first_page, await anext(pages)) == messages
        with pytest.raises(RejectedError, match="unauthenticated"):
            await anext(pages)


@pytest.mark.parametrize("has_moved", [False, True])
async def test_subscription_leaves_an_open_stream_whose_executor_stalls_or_moves(monkeypatch, has_moved):
    monkeypatch.setattr(subscription, "CHECKPOINT_TIMEOUT_S", 1e9 if has_moved else 0)
    async with run_server() as (options, requests):
        groups = {"g0": [Target(options.endpoints[0])]}
        async with contextlib.aclosing(subscription.follow_outcomes(options, groups.copy, "earliest", None)) as pages:
            for time_ms in (1, 2):
                page, connection = asyncio.ensure_future(anext(pages)), await requests.get()
                groups["g0"] = [Target(options.endpoints[0], str(time_ms) if has_moved else None)]
                connection.send_messages(OutcomePage(next_cursor="a", checkpoint_time_ms=time_ms))
                assert (await page).checkpoint_time_ms == time_ms


async def test_subscription_leaves_an_open_stream_without_pages(monkeypatch):
    monkeypatch.setattr(subscription, "PAGE_TIMEOUT_S", 2)
    async with run_server() as (options, requests):
        groups = {"g0": [Target(options.endpoints[0])]}
        async with contextlib.aclosing(subscription.follow_outcomes(options, groups.copy, "earliest", None)) as pages:
            page = asyncio.ensure_future(anext(pages))
            await requests.get()
            (await requests.get()).send_messages(OutcomePage(next_cursor="a", checkpoint_time_ms=1))
            assert (await page).checkpoint_time_ms == 1


async def test_subscription_from_latest_starts_before_its_request():
    async with run_server() as (options, requests):
        groups, requested_at_s = {"g0": [Target(options.endpoints[0])]}, time.monotonic() - 100
        pages = subscription.follow_outcomes(options, groups.copy, "latest", None, requested_at_s)
        async with contextlib.aclosing(pages):
            page = asyncio.ensure_future(anext(pages))
            (await requests.get()).send_messages(OutcomePage(next_cursor="a", checkpoint_time_ms=1_000_000))
            rows = [StoredOutcome(intent_key=str(time_ms), time_ms=time_ms) for time_ms in (800_000, 900_000)]
            (await requests.get()).send_messages(OutcomePage(outcomes=rows, next_cursor="a"))
            assert (await page).outcomes == rows[1:]


async def test_stream_that_ends_with_a_request_timeout_is_opened_again():
    async with run_server() as (options, requests):
        connecting = asyncio.create_task(Client.connect(options))
        (await requests.get()).send_messages(error=("4", "request_timeout"))
        (await requests.get()).send_messages(READY_BATCH)
        await (await connecting).close()


async def test_silent_tls_connection_is_replaced_after_the_keep_alive(tmp_path, monkeypatch):
    configuration = replace(transport.CONFIGURATION, _keepalive_time=0.1, _keepalive_timeout=0.5)
    monkeypatch.setattr(transport, "CONFIGURATION", configuration)
    async with run_server(*create_server_identity(tmp_path), host="localhost") as (options, requests):
        connecting = asyncio.create_task(Client.connect(options))
        silent_connection = await requests.get()
        silent_connection.transport._ssl_protocol._transport.pause_reading()
        assert await requests.get() is not silent_connection
        connecting.cancel()
        await asyncio.wait([connecting])


async def test_slow_name_lookup_and_a_silent_first_address_cost_only_time(monkeypatch):
    # The kernel drops the connection requests that a full backlog cannot hold.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as silent, socket.create_connection(silent.getsockname()):

        def resolve_slowly(host, port, *arguments, **keywords):
            time.sleep(CONNECT_TIMEOUT_S + 0.1)
            addresses = silent.getsockname(), ("127.0.0.1", port)
            return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", address) for address in addresses]

        async with run_server(host="localhost") as (options, requests):
            monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
            connecting = asyncio.create_task(Client.connect(options))
            (await requests.get()).send_messages(READY_BATCH)
            await (await connecting).close()
