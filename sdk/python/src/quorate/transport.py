"""gRPC calls to one executor."""

import asyncio
import contextlib
import random
import socket
import ssl
from collections.abc import AsyncIterator
from typing import Any, TypeVar

from google.protobuf.message import DecodeError, Message
from grpclib.client import Channel, Stream
from grpclib.config import Configuration
from grpclib.const import Cardinality, Status
from grpclib.encoding.base import CodecBase
from grpclib.exceptions import GRPCError, ProtocolError, StreamTerminatedError
from h2.exceptions import H2Error

from .channel import ExecutorChannel, StreamInterrupter
from .directory import Target
from .errors import ConfigError, RejectedError, create_unreachable_error
from .options import ClientOptions, parse_url

KEEP_ALIVE_INTERVAL_S = 2.5
HTTP2_WINDOW_BYTES = 16 << 20
FIRST_RECONNECT_DELAY_S = 0.1
MAX_RECONNECT_DELAY_S = 1
# After an error that only an operator can correct, such as a revoked token.
PERMANENT_ERROR_DELAY_S = 5
CODE_TRAILER = "quorate-error-code"
# A 408 is absent: it says that the path stalled within a message, so the executor counts as unreachable.
HTTP_STATUSES = {
    Status.INVALID_ARGUMENT: 400,
    Status.UNAUTHENTICATED: 401,
    Status.PERMISSION_DENIED: 403,
    Status.NOT_FOUND: 404,
    Status.UNIMPLEMENTED: 405,
    Status.FAILED_PRECONDITION: 410,
    Status.OUT_OF_RANGE: 413,
    Status.RESOURCE_EXHAUSTED: 429,
    Status.INTERNAL: 500,
    Status.UNAVAILABLE: 503,
}
TRANSPORT_ERRORS = (OSError, StreamTerminatedError, ProtocolError, H2Error, DecodeError)
CONFIGURATION = Configuration(
    _keepalive_time=KEEP_ALIVE_INTERVAL_S,
    _keepalive_timeout=KEEP_ALIVE_INTERVAL_S,
    _http2_max_pings_without_data=0,
    _http2_min_sent_ping_interval_without_data=KEEP_ALIVE_INTERVAL_S / 2,
    http2_connection_window_size=HTTP2_WINDOW_BYTES,
    http2_stream_window_size=HTTP2_WINDOW_BYTES,
)

Response = TypeVar("Response", bound=Message)


class EncodedRequestCodec(CodecBase):
    """Requests are bytes that the caller has encoded."""

    __content_subtype__ = "proto"

    def encode(self, message: bytes, message_type: Any) -> bytes:
        return message

    def decode(self, data: bytes, message_type: type[Message]) -> Message:
        return message_type.FromString(data)


class Transport:
    def __init__(self, target: Target, options: ClientOptions) -> None:
        self._name, self._machine_name = target.endpoint.name, target.machine_name
        self._host, self._port, is_secure = parse_url(target.endpoint)
        self._metadata = {"authorization": f"Bearer {options.token}"}
        self._tls_context = create_tls_context(options.ca_pem) if is_secure else None

    def create_channel(self) -> contextlib.closing[Channel]:
        """The channel connects at its first call."""
        codec = EncodedRequestCodec()
        channel = ExecutorChannel(self._host, self._port, ssl=self._tls_context, codec=codec, config=CONFIGURATION)
        channel.machine_name = self._machine_name
        return contextlib.closing(channel)

    async def call_method(
        self, channel: Channel, method: str, request: Message, response_type: type[Response], timeout_ms: float
    ) -> Response:
        try:
            async with (
                asyncio.timeout(timeout_ms / 1000),
                self.open_stream(channel, method, response_type, request.SerializeToString()) as stream,
            ):
                return await receive_message(stream)
        except TimeoutError:
            raise create_unreachable_error(f"{self._name}: no reply in timeout_ms={timeout_ms}") from None

    @contextlib.asynccontextmanager
    async def open_stream(
        self, channel: Channel, method: str, response_type: type[Response], request: bytes | None = None
    ) -> AsyncIterator[Stream[bytes, Response]]:
        """Starts a call, with `request` as its only request if given. Failures are `RejectedError`."""
        path = f"/quorate.v1.Executor/{method}"
        stream = channel.request(path, Cardinality.STREAM_STREAM, bytes, response_type, metadata=self._metadata)
        try:
            async with stream:
                stream._wrapper = StreamInterrupter(stream)
                await send_headers(stream)
                if request is not None:
                    await stream.send_message(request, end=True)
                yield stream
        except GRPCError as error:
            # grpclib leaves `trailing_metadata` unset if a reset follows the status, as it does on an open request.
            code = dict(stream._stream.trailers or stream._stream.headers or ()).get(CODE_TRAILER)
            if code is not None and error.status in HTTP_STATUSES:
                raise RejectedError(HTTP_STATUSES[error.status], code, error.message or "") from None
            raise create_unreachable_error(f"{self._name}: {error.message}") from error
        except TRANSPORT_ERRORS as error:
            raise create_unreachable_error(f"{self._name}: {error!r}") from error


async def send_headers(stream: Stream[bytes, Response]) -> None:
    try:
        await stream.send_request()
    except AttributeError as error:
        # grpclib 0.4 raises this if the connection ends between its opening and its first use.
        raise ConnectionResetError("the executor closed the connection") from error


async def receive_message(stream: Stream[bytes, Response]) -> Response:
    message = await stream.recv_message()
    if message is None:
        # grpclib replaces this error with the status, if the executor gave one.
        raise StreamTerminatedError("the executor ended the stream")
    return message


def get_peer_address(stream: Stream[bytes, Response]) -> tuple[socket.AddressFamily, tuple[Any, ...]]:
    """Returns the address that an open stream is connected to."""
    address = None if stream.peer is None else stream.peer.addr()
    if address is None:
        raise ConnectionResetError("the executor closed the connection")
    return socket.AF_INET6 if ":" in address[0] else socket.AF_INET, address


def create_tls_context(ca_pem: str | None, protocol: str = "h2") -> ssl.SSLContext:
    """Trusts `ca_pem` and no other authority."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols([protocol])
    try:
        context.load_verify_locations(cadata=ca_pem)
    except (ssl.SSLError, TypeError) as error:
        raise ConfigError(f"ca_pem: expected certificates in PEM format: {error}") from None
    return context


class ReconnectBackoff:
    def __init__(self) -> None:
        self.reset_delay()

    def reset_delay(self) -> None:
        self._delay_s = 0.0

    def get_next_delay_s(self, error: RejectedError) -> float:
        """Doubles the delay. The result is random, so that all bots do not arrive at once."""
        self._delay_s = min(max(2 * self._delay_s, FIRST_RECONNECT_DELAY_S), MAX_RECONNECT_DELAY_S)
        return random.uniform(0.5, 1) * (self._delay_s if error.is_transient else PERMANENT_ERROR_DELAY_S)
