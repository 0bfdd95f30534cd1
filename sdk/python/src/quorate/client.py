"""A bot's connection to a cluster."""

import asyncio
import contextlib
import copy
import dataclasses
import itertools
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from typing import Any, Self

from solders.pubkey import Pubkey

from .answers import Answer, FinalAnswer, Refused
from .discovery import Discovery
from .driver import Driver, get_time_ms
from .encoding import check_list, check_type, check_unsigned, encode_read, encode_settle, encode_submit, parse_intent_id
from .errors import QuorateError, RejectedError, create_field_error
from .intent import Intent
from .options import ClientOptions, find_name_index
from .routing.call import Call, Kind
from .routing.copies import Statistics
from .subscription import ClusterPage, follow_outcomes
from .v1.executor_pb2 import GetTemporarySignerRequest, TemporarySigner
from .v1.preview_pb2 import Provisional
from .wall_clock import MAX_BACKUP_LEAD_MS, MAX_WINDOW_MS, compute_remaining_window_ms

# Once one executor is ready, `connect` waits at most this long in all for the others, to know the nearest.
CONNECT_GRACE_PERIOD_MS = 1_000
DEFAULT_WINDOW_MS = 300
MAX_WAIT_MS = 60_000
# A read fails if its reply takes this much longer than its wait.
READ_MARGIN_MS = 2_000


class Client:
    """One stream to each executor. A call outside the event loop that connected the client raises `RejectedError`."""

    def __init__(self, options: ClientOptions, driver: Driver) -> None:
        """Applications call `connect`."""
        self._options = options
        self._driver = driver
        self._tags = itertools.count(1)

    @classmethod
    async def connect(cls, options: ClientOptions) -> Self:
        """Learns the executors from the seeds, and waits until one is ready.

        Raises `RejectedError` on a bad token, or after `options.timeout_ms`.
        """
        discovery, client, deadline = Discovery(options), None, get_time_ms() + options.timeout_ms
        try:
            await discovery.wait_for_document(asyncio.get_running_loop().time() + options.timeout_ms / 1000)
            client = cls(options, Driver(options, discovery))
            await client._wait_until_ready(deadline)
        except BaseException:
            await (client or discovery).close()
            raise
        return client

    @property
    def pin_slot(self) -> int:
        """The default pin: the newest slot that the fastest quorum holds."""
        return self._driver.router.table.pin_slot

    def get_statistics(self) -> Statistics:
        return copy.copy(self._driver.router.dispatcher.statistics)

    def list_blocked_endpoints(self) -> list[str]:
        """Returns the names of the connected executors that datagrams do not reach. Their backups go on the stream."""
        return [self._driver.targets[index].endpoint.name for index in self._driver.router.table.list_blocked_indexes()]

    def submit(
        self, intent: Intent, *, on_provisional: Callable[[Provisional], object] | None = None
    ) -> asyncio.Future[FinalAnswer]:
        """Sends `intent` in the event loop's next iteration, and returns a future of its final answer.

        The future fails with `RejectedError` or `InDoubtError`. Cancelling it does not cancel the intent. On Solana,
        `on_provisional` gets the signature and later the confirmed result. Neither is final.
        """
        self._driver.check_loop()
        future: asyncio.Future[FinalAnswer] = self._driver.loop.create_future()
        try:
            call, now = self._create_submit_call(intent, future)
            if on_provisional is not None:
                call.on_provisional = lambda provisional: self._driver.loop.call_soon(on_provisional, provisional)
            self._driver.start_call(call, now)
        except RejectedError as error:
            future.set_exception(error)
        return future

    async def submit_price_ladder(
        self, intent: Intent, prices: Sequence[int], *, on_provisional: Callable[[Provisional], object] | None = None
    ) -> FinalAnswer:
        """Submits `intent` with each of `prices` in turn, under the ids `ID/0`, `ID/1` and so on.

        It goes on only after the refusal `ledger_timeout`, and returns the last answer. After an error, the same call
        resumes the ladder.
        """
        if not (prices := list(check_list("prices", prices))):
            raise create_field_error("prices", prices, "at least one price")
        intent_id = check_type("intent_id", intent.intent_id, str)
        for index, price in enumerate(prices):
            attempt = dataclasses.replace(intent, intent_id=f"{intent_id}/{index}", compute_unit_price=price)
            answer = await self.submit(attempt, on_provisional=on_provisional)
            if answer != Refused("ledger_timeout"):
                break
        return answer

    async def settle(self, intent_id: str) -> FinalAnswer:
        """Returns the final answer for an id without starting it. Call it after a crash, or after `InDoubtError`.

        An id that no executor has started is refused for good, with the reason `not_started`.
        """
        tag = next(self._tags)
        encoded = encode_settle(tag, intent_id)
        answer: FinalAnswer = await self._start_id_call(tag, encoded, "settle", self._options.timeout_ms)
        return answer

    async def get_temporary_signer(self, intent_id: str) -> Pubkey:
        """Returns the address of the key that executors derive for `intent_id`. The intent may name it as a signer."""
        parse_intent_id(intent_id)
        request = GetTemporarySignerRequest(intent_id=intent_id)
        response = await self._driver.call_method("GetTemporarySigner", request, TemporarySigner, READ_MARGIN_MS)
        return Pubkey.from_string(response.address)

    async def get_intent(self, intent_id: str, *, wait_ms: int = 5_000, executor: str | None = None) -> Answer:
        """Reads an intent from the nearest executor, or only from the one named `executor`.

        The executor waits at most `wait_ms` for a final answer. An id of which a quorum has no record raises
        `RejectedError` with the code `unknown_intent`.
        """
        endpoints = [target.endpoint for target in self._driver.targets]
        index = None if executor is None else find_name_index(endpoints, executor)
        tag, wait_ms = next(self._tags), min(check_unsigned("wait_ms", wait_ms, 32), MAX_WAIT_MS)
        encoded = encode_read(tag, intent_id, wait_ms)
        answer: Answer = await self._start_id_call(tag, encoded, "read", wait_ms + READ_MARGIN_MS, index)
        return answer

    def subscribe_outcomes(
        self, cursor: str = "earliest", *, token: str | None = None
    ) -> AsyncGenerator[ClusterPage, None]:
        """Yields the outcomes of the whole cluster, whichever executors are up. A page may be empty.

        `cursor` is "earliest", "latest", or the `next_cursor` of such a page. With `token`, only the outcomes of the
        API token with that name pass.
        """
        self._driver.check_loop()
        return follow_outcomes(self._options, self._driver.list_groups, cursor, token, time.monotonic())

    async def close(self) -> None:
        """Ends the streams at once. Intents that were sent and have no answer fail with `InDoubtError`."""
        await self._driver.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_details: object) -> None:
        await self.close()

    def _create_submit_call(self, intent: Intent, future: asyncio.Future[Any]) -> tuple[Call, float]:
        """Fixes the time and the pin, so that every copy is the same request. Returns the call and the present time."""
        check_type("intent", intent, Intent)
        driver, tag = self._driver, next(self._tags)
        router, (unix_time_ms, now) = driver.router, driver.read_clocks()
        if intent.triggered_at_ms is None:
            local_time_ms = int(unix_time_ms)
        else:
            local_time_ms = check_unsigned("triggered_at_ms", intent.triggered_at_ms, 63)
            unix_time_ms = now + driver.wall_clock.find_offset_ms(local_time_ms)
        # A comparison takes a fifth of the time of `max`.
        age_ms = unix_time_ms - local_time_ms if unix_time_ms > local_time_ms else 0
        triggered_at_ms = local_time_ms + router.clock_offset.get_correction_ms(unix_time_ms - age_ms, now - age_ms)
        bound_slot = parse_intent_id(intent.intent_id)
        named_slot = bound_slot if intent.pinned_slot is None else intent.pinned_slot
        default_pin_slot = router.table.pin_slot if named_slot is None else None
        encoded = encode_submit(tag, intent, triggered_at_ms if triggered_at_ms > 0 else 0, default_pin_slot)
        window_ms = DEFAULT_WINDOW_MS if intent.window_ms is None else intent.window_ms
        deadline = now + compute_remaining_window_ms(window_ms, local_time_ms, unix_time_ms)
        call = Call(tag, encoded, "submit", deadline, now + self._options.timeout_ms, resolve_future, future)
        call.allows_backups = local_time_ms <= unix_time_ms + MAX_BACKUP_LEAD_MS and window_ms <= MAX_WINDOW_MS
        if named_slot is None:
            call.has_default_pin, call.pinned_slot = True, default_pin_slot
        elif bound_slot in (None, named_slot):
            call.pinned_slot = named_slot
        return call, now

    def _start_id_call(
        self, tag: int, encoded: bytes, kind: Kind, timeout_ms: float, fixed_index: int | None = None
    ) -> asyncio.Future[Any]:
        """The call is hedged like an intent with the default window."""
        self._driver.check_loop()
        future, now = self._driver.loop.create_future(), get_time_ms()
        call = Call(tag, encoded, kind, now + DEFAULT_WINDOW_MS, now + timeout_ms, resolve_future, future)
        call.fixed_index = fixed_index
        self._driver.start_call(call, now)
        return future

    async def _wait_until_ready(self, deadline: float) -> None:
        table, changed = self._driver.router.table, self._driver.connections_changed
        grace_ends_at = min(get_time_ms() + CONNECT_GRACE_PERIOD_MS, deadline)
        while True:
            now = get_time_ms()
            is_settled = table.has_tried_all_endpoints() or now >= grace_ends_at
            if is_settled and table.ready:
                return
            error = table.explain_unavailability()
            if now >= deadline or table.has_permanent_error():
                raise error
            changed.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(((grace_ends_at if now < grace_ends_at else deadline) - now) / 1000):
                    await changed.wait()


def resolve_future(future: asyncio.Future[Any], result: Answer | QuorateError) -> None:
    if future.done():
        return
    if isinstance(result, QuorateError):
        future.set_exception(result)
    else:
        future.set_result(result)
