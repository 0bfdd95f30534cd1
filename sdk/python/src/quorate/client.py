"""A bot's connection to a cluster."""

import asyncio
import contextlib
import copy
import itertools
from collections.abc import Callable
from functools import partial
from typing import Any, Self

from .answers import Answer, FinalAnswer
from .driver import Driver, get_time_ms
from .encoding import encode_read, encode_submit
from .errors import QuorateError, RejectedError
from .intent import Intent
from .options import ClientOptions
from .routing.call import Call
from .routing.router import Statistics

# Once one executor is ready, `connect` waits at most this long in all for the others, to know the nearest.
CONNECT_GRACE_PERIOD_MS = 1_000
DEFAULT_WINDOW_MS = 300
MAX_WAIT_MS = 60_000
# A read fails if its reply takes this much longer than its wait.
READ_MARGIN_MS = 2_000


class Client:
    """One stream to each executor. Use a client only on the event loop that connected it."""

    def __init__(self, options: ClientOptions, driver: Driver) -> None:
        """Applications call `connect`."""
        self._options = options
        self._driver = driver
        self._tags = itertools.count(1)

    @classmethod
    async def connect(cls, options: ClientOptions) -> Self:
        """Waits until an executor is ready. Raises `RejectedError` on a bad token, or after `options.timeout_ms`."""
        client = cls(options, Driver(options))
        try:
            await client._wait_until_ready()
        except BaseException:
            await client.close()
            raise
        return client

    @property
    def pin_slot(self) -> int:
        """The default pin: the newest slot that the fastest quorum holds."""
        return self._driver.router.table.pin_slot

    def get_statistics(self) -> Statistics:
        return copy.copy(self._driver.router.statistics)

    def submit(self, intent: Intent) -> asyncio.Future[FinalAnswer]:
        """Sends `intent` in the event loop's next iteration, and returns a future of its final answer.

        The future fails with `RejectedError` or `InDoubtError`. Cancelling it does not cancel the intent.
        """
        return self._start_call(lambda tag: encode_submit(tag, intent, self.pin_slot), intent, self._options.timeout_ms)

    async def get_intent(self, intent_id: str, *, wait_ms: int = 5_000, executor: str | None = None) -> Answer:
        """Reads an intent from the nearest executor, or only from the one named `executor`.

        The executor waits at most `wait_ms` for a final answer. An id of which a quorum has no record raises
        `RejectedError` with the code `unknown_intent`.
        """
        index = None if executor is None else self._options.find_endpoint_index(executor)
        wait_ms = min(wait_ms, MAX_WAIT_MS)
        answer: Answer = await self._start_call(
            lambda tag: encode_read(tag, intent_id, wait_ms), None, wait_ms + READ_MARGIN_MS, index
        )
        return answer

    async def close(self) -> None:
        """Ends the streams at once. Intents that were sent and have no answer fail with `InDoubtError`."""
        await self._driver.close(create_closed_error())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_details: object) -> None:
        await self.close()

    def _start_call(
        self,
        encode_call: Callable[[int], bytes],
        intent: Intent | None,
        timeout_ms: float,
        fixed_index: int | None = None,
    ) -> asyncio.Future[Any]:
        """`intent` is None for a read."""
        future = self._driver.loop.create_future()
        try:
            if self._driver.is_closed:
                raise create_closed_error()
            if len(self._driver.router.calls) >= (limit := self._options.max_in_flight_count):
                message = f"the client has max_in_flight_count={limit} calls without a result"
                raise RejectedError(429, "rate_limited", message)
            tag, now = next(self._tags), get_time_ms()
            encoded, on_finish = encode_call(tag), partial(resolve_future, future)
            window_ms = timeout_ms if intent is None else intent.window_ms or DEFAULT_WINDOW_MS
            call = Call(tag, encoded, intent is not None, now + timeout_ms, now + window_ms, on_finish, fixed_index)
            call.is_slot_bound = intent is not None and intent.intent_id.startswith("@")
            self._driver.start_call(call, now)
        except RejectedError as error:
            future.set_exception(error)
        return future

    async def _wait_until_ready(self) -> None:
        table, changed = self._driver.router.table, self._driver.connections_changed
        deadline = get_time_ms() + self._options.timeout_ms
        grace_ends_at = min(get_time_ms() + CONNECT_GRACE_PERIOD_MS, deadline)
        while True:
            now = get_time_ms()
            is_settled = table.has_tried_all_endpoints() or now >= grace_ends_at
            if is_settled and table.list_ready(now):
                return
            error = table.explain_unavailability()
            if now >= deadline or (is_settled and not error.is_transient):
                raise error
            changed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(((grace_ends_at if now < grace_ends_at else deadline) - now) / 1000):
                    await changed.wait()


def create_closed_error() -> RejectedError:
    return RejectedError(400, "client_closed", "the client is closed")


def resolve_future(future: asyncio.Future[Any], result: Answer | QuorateError) -> None:
    if future.done():
        return
    if isinstance(result, QuorateError):
        future.set_exception(result)
    else:
        future.set_result(result)
