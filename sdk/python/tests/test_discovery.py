"""Who gets the token after a replacement, against scripted servers with the files of `quorate init` and `replace`."""

import asyncio
import contextlib
import json
import shutil
import socket
import ssl
import subprocess
from dataclasses import dataclass, field, replace
from pathlib import Path

import pytest
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import RequestReceived
from quorate import Client, ClientOptions

from tests.interop.conftest import get_binary_path

OLD_HOST, NEW_HOST = "127.0.0.1", "127.0.0.2"


@dataclass
class Machine:
    """It serves its document. Each HTTP/2 request has the token."""

    directory: Path
    document_directory: Path
    index: int
    has_token: asyncio.Event = field(default_factory=asyncio.Event)
    is_queried: asyncio.Event = field(default_factory=asyncio.Event)
    # It replies only after this event.
    gate: asyncio.Event | None = None

    def create_reply(self) -> bytes:
        signed = json.loads((self.document_directory / "cluster-document.json").read_text())["public"]
        responder = json.loads(signed["payload"])["groups"][0]["executors"][self.index]["machine_name"]
        body = json.dumps({"signed": signed, "responder": responder}).encode()
        return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            request = await reader.readuntil(b"\r\n\r\n")
            if request.startswith(b"GET /v1/cluster ") and b"authorization" not in request.lower():
                if self.gate is not None:
                    await self.gate.wait()
                writer.write(self.create_reply())
                self.is_queried.set()
                return
            connection = H2Connection(H2Configuration(client_side=False))
            while request and not any(isinstance(event, RequestReceived) for event in connection.receive_data(request)):
                request = await reader.read(1 << 16)
            if request:
                self.has_token.set()

    async def listen(self, host: str, port: int) -> asyncio.Server:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.directory / "api-certificate.pem", self.directory / "api-key.pem")
        return await asyncio.start_server(self.serve_connection, host, port, ssl=context)


def replace_first_machine(directory: Path, ports: list[int], new_host: str) -> None:
    """Leaves the cluster directory from before the replacement in `old`, and the present one in `new`."""
    text = 'ledger = { submission_address = "127.0.0.1:1", feed_address = "127.0.0.1:2" }\n'
    text += "regions.us.ledger_rtt_ms = 1\n"
    for index, port in enumerate(ports):
        text += f'[[regions.us.machines]]\naddress = "{OLD_HOST}"\nloopback_tls = true\napi_port = {port}\n'
        text += f"peer_port = {10 + index}\ncatch_up_port = {20 + index}\n"
    (directory / "cluster.toml").write_text(text)
    options = ["--cluster-dir", directory / "new"]
    subprocess.run([get_binary_path(), "init", "--cluster-file", directory / "cluster.toml", *options], check=True)
    shutil.copytree(directory / "new", directory / "old")
    subprocess.run([get_binary_path(), "replace", "us-1", "--address", new_host, "--offline", *options], check=True)


@pytest.mark.parametrize(
    ("new_host", "claims_new_name"), [(NEW_HOST, False), (NEW_HOST, True), (OLD_HOST, False), (OLD_HOST, True)]
)
async def test_replaced_machine_gets_no_token(tmp_path: Path, new_host: str, claims_new_name: bool) -> None:
    """The old machine replies first. At the old address, only its certificate tells it from the new one."""
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(60):
        # A bound socket that does not listen reserves its port, and shares it with a listener.
        sockets = [stack.enter_context(socket.socket()) for _ in range(3)]
        for reservation in sockets:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind((OLD_HOST, 0))
        ports = [reservation.getsockname()[1] for reservation in sockets]
        replace_first_machine(tmp_path, ports, new_host)
        old_directory, new_directory = tmp_path / "old/executors/us-1", tmp_path / "new/executors/us-1"
        old, new = Machine(old_directory, old_directory, 0), Machine(new_directory, new_directory, 0)
        if claims_new_name:
            old.document_directory = new_directory
        peer = Machine(tmp_path / "new/executors/us-2", new_directory, 1, gate=old.is_queried)
        listeners = [(old, OLD_HOST, ports[0]), (peer, OLD_HOST, ports[1])]
        listeners += [(new, new_host, ports[0])] if new_host != OLD_HOST else []
        for machine, host, port in listeners:
            stack.callback((await machine.listen(host, port)).close)

        options = replace(ClientOptions.load(tmp_path / "old/clients/bot/client.toml"), timeout_ms=120_000)
        connecting = asyncio.create_task(Client.connect(options))
        await peer.has_token.wait()
        if new_host == OLD_HOST:
            # A client asks again after each failed stream.
            for _ in range(2):
                old.is_queried.clear()
                await old.is_queried.wait()
        else:
            await new.has_token.wait()
        connecting.cancel()
        await asyncio.wait([connecting])
        assert not old.has_token.is_set()
    await asyncio.sleep(0.1)
