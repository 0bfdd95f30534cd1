"""Calls to one executor: the outcome stream, status, explanations and the emergency stop."""

import asyncio
import time
from collections.abc import AsyncGenerator, Sequence
from typing import Self

from google.protobuf.message import Message

from .directory import Target
from .discovery import Discovery
from .encoding import check_list, check_type
from .errors import RejectedError
from .options import ClientOptions
from .transport import ReconnectBackoff, Response, Transport, receive_message
from .v1.executor_pb2 import (
    ExplainIntentRequest,
    FindOutcomesRequest,
    GetStatusRequest,
    SetStoppedRequest,
    StreamOutcomesRequest,
)
from .v1.status_pb2 import ExecutorStatus, Explanation, FoundOutcomes, OutcomePage, StopState, StoredOutcome

MAX_FIND_COUNT = 1_000
# A slow reply makes a stop look younger than it is, so a resume repeats its query.
MAX_STOP_QUERY_COUNT = 3


class ExecutorClient:
    """The executor `name`. Each call opens a connection, so this class suits tools, not a bot's triggers."""

    def __init__(self, options: ClientOptions, name: str, *, _target: Target | None = None) -> None:
        """It calls the address that `options` has. `discover` returns the present machines instead."""
        self.name = name
        self._timeout_ms = options.timeout_ms
        self._transport = Transport(_target or Target(options.endpoints[options.find_endpoint_index(name)]), options)

    @classmethod
    async def discover(cls, options: ClientOptions) -> list[Self]:
        """Asks all seeds for the cluster document, and returns the executors of its highest version."""
        discovery = Discovery(options)
        try:
            # Each call reports the failure of its own executor.
            await discovery.search_document(asyncio.get_running_loop().time() + options.timeout_ms / 1000)
        finally:
            await discovery.close()
        targets = [target for group in discovery.directory.list_groups().values() for target in group]
        return [cls(options, target.endpoint.name, _target=target) for target in targets]

    async def get_status(self) -> ExecutorStatus:
        return await self._call_method("GetStatus", GetStatusRequest(), ExecutorStatus)

    async def explain_intent(self, intent_id: str) -> Explanation:
        return await self._call_method("ExplainIntent", ExplainIntentRequest(intent_id=intent_id), Explanation)

    async def find_outcomes(self, intent_ids: Sequence[str]) -> list[StoredOutcome]:
        """Returns the outcomes that this executor has stored for `intent_ids`, in their order. It asks no peer.

        Raises `RejectedError` with the code `outside_retention` if the outcome of an id may have been dropped.
        """
        ids, outcomes = [check_type("intent_ids", entry, str) for entry in check_list("intent_ids", intent_ids)], []
        for start in range(0, len(ids), MAX_FIND_COUNT):
            request = FindOutcomesRequest(intent_ids=ids[start : start + MAX_FIND_COUNT])
            found = await self._call_method("FindOutcomes", request, FoundOutcomes)
            if found.outside_retention_ids:
                message = f"intent_id {found.outside_retention_ids[0]!r} has left the retention"
                raise RejectedError(410, "outside_retention", message)
            outcomes += list(found.outcomes)
        return outcomes

    async def set_stopped(self, is_stopped: bool) -> StopState:
        """Applies or lifts this executor's emergency stop. A resume fails if a stop begins after this call."""
        if is_stopped:
            return await self._call_method("SetStopped", SetStoppedRequest(is_stopped=True), StopState)
        issued_at = time.monotonic()
        for _ in range(MAX_STOP_QUERY_COUNT):
            state = await self._call_method("SetStopped", SetStoppedRequest(is_query=True), StopState)
            # An executor of release 0.5.0 takes the query for the resume.
            if not state.HasField("stop_age_ms"):
                return state
            if state.stop_age_ms >= (time.monotonic() - issued_at) * 1000:
                request = SetStoppedRequest(resume_nonce=state.resume_nonce)
                return await self._call_method("SetStopped", request, StopState)
        message = "a stop has begun, or the executor has started, after this resume was issued"
        raise RejectedError(503, "stopped", message)

    async def subscribe_outcomes(
        self,
        cursor: str = "earliest",
        *,
        since_ms: int | None = None,
        until_ms: int | None = None,
        token: str | None = None,
    ) -> AsyncGenerator[OutcomePage, None]:
        """Yields this executor's outcomes in the order of its store, without gaps or repeats across reconnects.

        `cursor` is "earliest", "latest", or the `next_cursor` of a page from this executor. A page may be empty. The
        generator reconnects for as long as the executor is down or recovering. With a filter, it yields only the
        outcomes from `since_ms` up to but excluding `until_ms`, in Unix time, and of the API token named `token`.
        """
        backoff = ReconnectBackoff()
        while True:
            request = StreamOutcomesRequest(
                cursor=cursor, since_ms=since_ms, until_ms=until_ms, token=token
            ).SerializeToString()
            try:
                with self._transport.create_channel() as channel:
                    async with self._transport.open_stream(channel, "StreamOutcomes", OutcomePage, request) as stream:
                        while True:
                            page = await receive_message(stream)
                            cursor = page.next_cursor
                            backoff.reset_delay()
                            yield page
            except RejectedError as error:
                if not error.is_transient:
                    raise
                await asyncio.sleep(backoff.get_next_delay_s(error))

    async def _call_method(self, method: str, request: Message, response_type: type[Response]) -> Response:
        with self._transport.create_channel() as channel:
            return await self._transport.call_method(channel, method, request, response_type, self._timeout_ms)
