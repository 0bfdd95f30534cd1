"""Corrections to how grpclib opens and ends a connection."""

import asyncio
import ipaddress
import socket
from collections.abc import Sequence
from types import TracebackType
from typing import Any

import aiohappyeyeballs
from grpclib.client import Channel, Stream
from grpclib.protocol import Connection, H2Protocol
from grpclib.utils import Wrapper

CONNECT_TIMEOUT_S = 2
# The next address of a host is tried after this time, beside the earlier ones.
ADDRESS_DELAY_S = 0.25
# A DNS name in every certificate that the cluster's authority issues.
EXECUTOR_SERVER_NAME = "executor.quorate.invalid"


class ExecutorChannel(Channel):
    """Its connect timeout starts after the name lookup, which takes 5 s for each name server that is silent."""

    # The machine whose certificate the server must have. `None` accepts any.
    machine_name: str | None = None

    async def _create_connection(self) -> H2Protocol:
        addresses = await resolve_host(str(self._host), int(self._port or 0))
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            transport, protocol = await self._loop.create_connection(
                self._protocol_factory,
                sock=await open_socket(addresses),
                ssl=self._ssl,
                server_hostname=self._host if self._ssl else None,
            )
        abort_on_close(protocol.connection, transport)
        if self.machine_name and not permits_machine(transport.get_extra_info("peercert"), self.machine_name):
            protocol.processor.close()
            raise OSError(f"the certificate is not that of machine_name={self.machine_name}")
        return protocol


def permits_machine(certificate: Any, machine_name: str) -> bool:
    """Returns false if the cluster's authority has issued `certificate` to another machine.

    One that the operator has supplied names no machine, and a connection without TLS has `None`.
    """
    names = (certificate or {}).get("subjectAltName", ())
    return ("DNS", machine_name) in names or ("DNS", EXECUTOR_SERVER_NAME) not in names


async def open_socket(addresses: Sequence[Any]) -> socket.socket:
    return await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=ADDRESS_DELAY_S)


async def resolve_host(host: str, port: int) -> Sequence[Any]:
    """An IP address does not wait for the event loop's thread pool, which the bot may occupy."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        try:
            return await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except socket.gaierror as error:
            raise OSError(f"the lookup of host={host} failed: {error}") from None
    return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)


def abort_on_close(connection: Connection, transport: asyncio.Transport) -> None:
    """A failed keep-alive closes `connection`. A graceful close would wait for the dead peer, with TLS for 30 s."""
    close_gracefully = connection.close

    def abort_connection() -> None:
        was_open = not connection.is_closing()
        close_gracefully()
        if was_open:
            transport.abort()

    connection.close = abort_connection  # type: ignore[method-assign]


class StreamInterrupter(Wrapper):
    """Wakes the tasks that wait on a stream when it ends.

    grpclib cancels them and never undoes that, so a later `asyncio.timeout` in such a task raises `CancelledError`.
    """

    def __init__(self, stream: Stream[Any, Any]) -> None:
        super().__init__()
        self._stream = stream
        # By task: its number of pending cancellations when it began to wait.
        self._cancellation_counts: dict[asyncio.Task[Any], int] = {}

    def __enter__(self) -> None:
        super().__enter__()
        if (task := asyncio.current_task()) is not None:
            self._cancellation_counts[task] = task.cancelling()

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        task = asyncio.current_task()
        assert task is not None
        initial_count = self._cancellation_counts.pop(task)
        # Any further cancellation is the application's, and must not become the stream's error.
        if self.cancelled and task.uncancel() > initial_count and error_type is asyncio.CancelledError:
            self._tasks.discard(task)
        else:
            super().__exit__(error_type, error, traceback)

    def cancel(self, error: Exception) -> None:
        """Ignores a reset that follows the trailers, so that the messages before them are still read."""
        if self.cancelled:
            return
        h2_stream = self._stream._stream
        if h2_stream.trailers is None or h2_stream.connection.is_closing():
            super().cancel(error)
