"""The tasks and the timer that connect the router to sockets and to the clock."""

import asyncio
import contextlib
import itertools
import logging
import math
import random
import sys
import time

from google.protobuf.message import Message
from grpclib.client import Channel, Stream

from .answers import decode_reply
from .datagrams import DatagramSession
from .directory import Target
from .discovery import Discovery
from .errors import ConfigError, RejectedError, create_unreachable_error
from .options import ClientOptions
from .routing.call import Call
from .routing.router import Router
from .transport import TRANSPORT_ERRORS, ReconnectBackoff, Response, Transport, get_peer_address, receive_message
from .v1.executor_pb2 import ReplyBatch
from .wall_clock import WallClock

logger = logging.getLogger(__name__)


def get_time_ms() -> float:
    """On Linux, `time.monotonic` omits the time for which the machine was suspended."""
    return (time.clock_gettime(time.CLOCK_BOOTTIME) if sys.platform == "linux" else time.monotonic()) * 1000


def create_closed_error() -> RejectedError:
    return RejectedError(400, "client_closed", "the client is closed")


class Driver:
    """It has streams to one set of executors, which forward the calls that other groups own."""

    def __init__(self, options: ClientOptions, discovery: Discovery) -> None:
        self.loop = asyncio.get_running_loop()
        self._options, self._discovery, discovery.on_reply = options, discovery, self._update_targets
        # By endpoint index.
        self.targets = discovery.directory.list_call_targets()
        regions = [target.endpoint.region for target in self.targets]
        self._connections: dict[int, tuple[Transport, Channel]] = {}
        # By endpoint index: the task of the present connection attempt or stream.
        self._attempts: dict[int, asyncio.Task[RejectedError]] = {}
        self._output_events = [asyncio.Event() for _ in regions]
        seed = random.getrandbits(32)
        self.router = Router(regions, options.region, seed, self._wake_sender, self._schedule_datagrams)
        self.wall_clock = WallClock(time.time() * 1000, get_time_ms())
        self._uses_datagrams = options.backup_transport == "datagram"
        # By endpoint index. A session changes together with the link whose sequence numbers are its nonces.
        self._datagram_sessions: dict[int, DatagramSession] = {}
        self._max_in_flight_count = options.max_in_flight_count
        # Set when a stream has opened, ended or reported a new state.
        self.connections_changed = asyncio.Event()
        self.is_closed = False
        self._timer: asyncio.Handle | None = None
        self._timer_at = math.inf
        self._tasks = [self.loop.create_task(self._run_endpoint(index)) for index in range(len(regions))]

    def check_loop(self) -> None:
        """Raises `RejectedError` unless the caller runs on the event loop that connected the client."""
        # Unlike `get_running_loop`, it does not raise without a loop.
        if asyncio._get_running_loop() is self.loop:
            return
        advice = "from another thread, pass a coroutine to asyncio.run_coroutine_threadsafe"
        raise RejectedError(400, "wrong_event_loop", f"use the client on the event loop that connected it; {advice}")

    def read_clocks(self) -> tuple[float, float]:
        """Returns the wall clock and the monotonic clock, and records any step between them."""
        unix_time_ms, now = time.time() * 1000, get_time_ms()
        has_stepped = self.wall_clock.record_reading(unix_time_ms, now)
        if self.router.clock_offset.record_wall_offset(unix_time_ms - now) or has_stepped:
            self.router.restart_pings(now)
            self._update_timer()
        return unix_time_ms, now

    def start_call(self, call: Call, now: float) -> None:
        """Raises `RejectedError` if the call cannot start."""
        if self.is_closed:
            raise create_closed_error()
        if len(self.router.scheduler.calls) >= (limit := self._max_in_flight_count):
            raise RejectedError(
                429, "rate_limited", f"the client has max_in_flight_count={limit} calls without a result"
            )
        self.router.scheduler.start_call(call, now)
        if call.review_at < self._timer_at:
            self._set_timer(call.review_at)

    async def call_method(
        self, method: str, request: Message, response_type: type[Response], timeout_ms: float
    ) -> Response:
        """Asks the ready executors in turn, the healthiest and nearest first, on their streams' connections."""
        self.check_loop()
        table = self.router.table
        error = create_closed_error() if self.is_closed else create_unreachable_error("no executor is ready")
        for link in table.list_ready():
            if error.is_transient and link.index in table.links:
                try:
                    transport, channel = self._connections[link.index]
                    return await transport.call_method(channel, method, request, response_type, timeout_ms)
                except RejectedError as rejection:
                    error = rejection
        raise error

    async def close(self) -> None:
        self.check_loop()
        self.is_closed = True
        for call in list(self.router.scheduler.calls.values()):
            self.router.scheduler.expire_call(call, create_closed_error())
        for task in self._tasks:
            task.cancel()
        if self._timer is not None:
            self._timer.cancel()
        await asyncio.wait([*self._tasks, *self._attempts.values()])
        await self._discovery.close()

    def list_groups(self) -> dict[str, list[Target]]:
        """Returns each group's executors: the ready ones first, by their health and distance."""
        if self.is_closed:
            raise create_closed_error()
        ranks = {self.targets[link.index]: rank for rank, link in enumerate(self.router.table.list_ready())}
        return {
            name: sorted(
                group, key=lambda own: (ranks.get(own, len(ranks)), own.endpoint.region != self._options.region)
            )
            for name, group in self._discovery.directory.list_groups().items()
        }

    def _update_targets(self) -> None:
        """A group that succeeds the client's own may have another size. Surplus endpoints then repeat its executors."""
        for index, target in zip(
            range(len(self.targets)), itertools.cycle(self._discovery.directory.list_call_targets())
        ):
            if target != self.targets[index]:
                self.targets[index] = target
                if index in self._attempts:
                    self._attempts[index].cancel()
        self.router.table.set_regions([target.endpoint.region for target in self.targets], self._options.region)

    def _wake_sender(self, index: int) -> None:
        """A new call may be the first that its executor owes an acknowledgement for."""
        self._output_events[index].set()
        self._set_timer(self.router.table.links[index].get_timer())

    def _schedule_datagrams(self, index: int) -> None:
        """Each datagram holds whatever is queued in the event loop's next iteration."""
        self.loop.call_soon(self._send_datagrams, index)

    def _send_datagrams(self, index: int) -> None:
        while (session := self._datagram_sessions.get(index)) and (datagram := self.router.take_datagram(index)):
            session.send_batch(*datagram)

    def _update_timer(self) -> None:
        self._set_timer(self.router.get_timer())

    def _set_timer(self, timer_at: float) -> None:
        """The timer serves extra copies, resends and pings. No first copy waits for it."""
        if timer_at < self._timer_at and not self.is_closed:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at = timer_at
            self._timer = self.loop.call_later(max(0, timer_at - get_time_ms()) / 1000, self._defer_timer)

    def _defer_timer(self) -> None:
        """After a stall of the event loop, acknowledgements wait in the sockets, and must not count as overdue.

        So the clock is read first. The next iteration reads the sockets before it runs its timers, and the one after
        it runs the receiving tasks before the router.
        """
        self._timer = self.loop.call_later(0, self.loop.call_soon, self._handle_timer, get_time_ms())

    def _handle_timer(self, now: float) -> None:
        self._timer_at = math.inf
        self.router.handle_timer(now)
        self._update_timer()

    async def _run_endpoint(self, index: int) -> None:
        """Keeps one stream to an endpoint open."""
        backoff = ReconnectBackoff()
        while not self.is_closed:
            target = self.targets[index]
            self._attempts[index] = self.loop.create_task(self._connect_endpoint(index, target, backoff))
            try:
                failure = await self._attempts[index]
            except asyncio.CancelledError:
                if self.is_closed or self._tasks[index].cancelling():
                    raise
                failure = create_unreachable_error("the executor has moved")
                backoff.reset_delay()
            self.router.handle_disconnected(index, failure, self.read_clocks()[1])
            self._update_timer()
            self.connections_changed.set()
            if not self.is_closed and target == self.targets[index]:
                self._discovery.refresh_document(target.endpoint)
                await asyncio.sleep(backoff.get_next_delay_s(failure))

    async def _connect_endpoint(self, index: int, target: Target, backoff: ReconnectBackoff) -> RejectedError:
        """Returns why the stream has ended or did not open."""
        try:
            transport = Transport(target, self._options)
            with transport.create_channel() as channel:
                self._connections[index] = transport, channel
                async with transport.open_stream(channel, "StreamIntents", ReplyBatch) as stream:
                    await self._run_stream(index, stream, backoff)
        except RejectedError as error:
            return error
        except ConfigError as error:
            return create_unreachable_error(str(error))
        except Exception as error:
            # An endpoint that ended silently would keep its calls and never reconnect.
            logger.exception("the stream to endpoint index=%d failed", index)
            return create_unreachable_error(repr(error))
        return create_unreachable_error("the stream has ended")

    async def _run_stream(self, index: int, stream: Stream[bytes, ReplyBatch], backoff: ReconnectBackoff) -> None:
        opened_at = get_time_ms()
        first_batch = await receive_message(stream)
        executor_names = tuple(first_batch.hello.executor_names)
        if self._uses_datagrams and first_batch.hello.datagram_key:
            self._datagram_sessions[index] = DatagramSession(first_batch.hello, *get_peer_address(stream))
        else:
            first_batch.hello.ClearField("datagram_key")
        self.router.handle_connected(index, first_batch, opened_at, get_time_ms())
        self._update_timer()
        backoff.reset_delay()
        self.connections_changed.set()
        self._discovery.refresh_document()
        self._check_document_version(index, first_batch)
        sender = self.loop.create_task(self._send_batches(index, stream))
        try:
            while True:
                self._handle_batch(index, await receive_message(stream), executor_names)
        finally:
            sender.cancel()
            if (session := self._datagram_sessions.pop(index, None)) is not None:
                session.close()

    def _handle_batch(self, index: int, batch: ReplyBatch, executor_names: tuple[str, ...]) -> None:
        replies = [(reply.tag, decode_reply(reply, executor_names)) for reply in batch.replies]
        self.router.handle_batch(index, batch, replies, self.read_clocks()[1])
        self._update_timer()
        if batch.HasField("state"):
            self.connections_changed.set()
            self._check_document_version(index, batch)

    def _check_document_version(self, index: int, batch: ReplyBatch) -> None:
        if batch.state.document_version > self._discovery.directory.version:
            self._discovery.refresh_document(self.targets[index].endpoint)

    async def _send_batches(self, index: int, stream: Stream[bytes, ReplyBatch]) -> None:
        """Each message holds whatever is queued when the previous one has been written."""
        has_output = self._output_events[index]
        # The receiving task reports the end of the stream.
        with contextlib.suppress(*TRANSPORT_ERRORS):
            while True:
                has_output.clear()
                while batch := self.router.take_batch(index, get_time_ms()):
                    await stream.send_message(batch)
                await has_output.wait()
