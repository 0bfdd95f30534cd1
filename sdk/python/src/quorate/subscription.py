"""The outcomes of a whole cluster, from one executor of each group at a time.

Each executor's stream has its own order, so its cursor means nothing at another. A checkpoint does: every outcome with
an earlier time has passed. The next executor is read from that time on, without the keys that have passed since.
"""

import asyncio
import json
import time
from collections.abc import AsyncGenerator, Callable
from dataclasses import asdict, dataclass
from typing import NoReturn

from .directory import Target
from .errors import ConfigError, RejectedError, create_field_error, create_unreachable_error
from .options import ClientOptions
from .transport import ReconnectBackoff, Transport, receive_message
from .v1.executor_pb2 import StreamOutcomesRequest
from .v1.status_pb2 import OutcomePage, StoredOutcome

# An executor whose checkpoint stands still for this long may be cut off from its peers, and so lack refusals.
CHECKPOINT_TIMEOUT_S = 8
# An executor sends a page every 5 s, unless its disk hangs.
PAGE_TIMEOUT_S = 15
# A checkpoint advances in steps, and Solana's block times are whole seconds.
LATEST_MARGIN_S = 1
# Beyond this many keys of one group since its checkpoint, a change of the executor repeats outcomes.
MAX_KEY_COUNT = 1_000_000

# Returns each group's executors, the preferred one first. Raises `RejectedError` once the client is closed.
ListGroups = Callable[[], dict[str, list[Target]]]


@dataclass(frozen=True, slots=True)
class ClusterPage:
    outcomes: list[StoredOutcome]
    next_cursor: str
    """Resumes after this page, in any SDK."""
    checkpoint_time_ms: int | None
    """Every outcome of the cluster with an earlier time has passed. `None` until every group has caught up."""


@dataclass(frozen=True, slots=True)
class GroupCursor:
    """One group's part of a cursor. The other SDKs have the same JSON."""

    executor: str = ""
    cursor: str = ""
    checkpoint_time_ms: int | None = None


class GroupPosition:
    def __init__(self, cursor: GroupCursor | None, requested_at_s: float = 0) -> None:
        """Without `cursor`, the subscription starts at the monotonic time `requested_at_s`."""
        self.cursor, self._is_latest, self._requested_at_s = cursor or GroupCursor(), cursor is None, requested_at_s
        # By key: the times of the outcomes that have passed since the checkpoint.
        self._passed_times_ms: dict[str, int] = {}

    def create_request(self, executor: str, token: str | None) -> StreamOutcomesRequest:
        own = self.cursor
        cursor = "latest" if self._is_latest else own.cursor if own.executor == executor else "earliest"
        return StreamOutcomesRequest(cursor=cursor, since_ms=own.checkpoint_time_ms or None, token=token)

    def try_start_latest(self, page: OutcomePage) -> bool:
        """Starts a subscription from "latest" at the checkpoint of `page`, less the time since its request.

        The stream of `page` began later than that, so a new one must follow. Returns whether it has done so.
        """
        if not self._is_latest or page.checkpoint_time_ms == 0:
            return False
        elapsed_ms = round((time.monotonic() - self._requested_at_s + LATEST_MARGIN_S) * 1000)
        self.cursor = GroupCursor(checkpoint_time_ms=max(0, page.checkpoint_time_ms - elapsed_ms))
        self._is_latest = False
        return True

    def record_page(self, executor: str, page: OutcomePage) -> list[StoredOutcome] | None:
        """Returns the outcomes of `page` that have not passed before, or `None` if the subscription has not started."""
        has_checkpoint, checkpoint_time_ms = page.HasField("checkpoint_time_ms"), self.cursor.checkpoint_time_ms
        if self._is_latest:
            return None
        passed, first_time_ms = self._passed_times_ms, checkpoint_time_ms or 0
        outcomes = [row for row in page.outcomes if row.time_ms >= first_time_ms and row.intent_key not in passed]
        passed |= {row.intent_key: row.time_ms for row in outcomes[: max(0, MAX_KEY_COUNT - len(passed))]}
        if has_checkpoint and (checkpoint_time_ms is None or page.checkpoint_time_ms > checkpoint_time_ms):
            checkpoint_time_ms = page.checkpoint_time_ms
            self._passed_times_ms = {key: time_ms for key, time_ms in passed.items() if time_ms >= checkpoint_time_ms}
        self.cursor = GroupCursor(executor, page.next_cursor, checkpoint_time_ms)
        return outcomes


@dataclass(frozen=True, slots=True)
class GroupPage:
    """Without `cursor`, the group has left the cluster."""

    group: str
    outcomes: list[StoredOutcome]
    cursor: GroupCursor | None


@dataclass(slots=True)
class GroupReader:
    group: str
    position: GroupPosition
    options: ClientOptions
    list_groups: ListGroups
    token: str | None
    pages: asyncio.Queue[GroupPage | Exception]
    # The executors whose streams have failed since the last progress, each with whether that is for good.
    failures: dict[str, bool]

    async def run_continuously(self) -> None:
        try:
            await self._follow_executors()
        except Exception as error:
            await self.pages.put(error)
        else:
            await self.pages.put(GroupPage(self.group, [], None))

    async def _follow_executors(self) -> None:
        backoff = ReconnectBackoff()
        while targets := self.list_groups().get(self.group):
            candidates = [target for target in targets if target.endpoint.name not in self.failures]
            if not candidates:
                self.failures.clear()
                await asyncio.sleep(backoff.get_next_delay_s(create_unreachable_error("")))
                continue
            # The executor of the cursor repeats nothing.
            target = min(candidates, key=lambda target: target.endpoint.name != self.position.cursor.executor)
            name, cursor = target.endpoint.name, self.position.cursor
            try:
                await self._read_executor(target)
            except ConfigError:
                self.failures[name] = False
            except RejectedError as error:
                if self.position.cursor is not cursor and not self.position.cursor.executor:
                    # The subscription from "latest" has found its start.
                    continue
                if error.code == "cursor_invalidated" and name == cursor.executor:
                    self.position.cursor = GroupCursor(checkpoint_time_ms=cursor.checkpoint_time_ms)
                    continue
                self.failures[name] = not error.is_transient
                # A minority may merely lack the newest tokens.
                if 2 * sum(self.failures.values()) > len(targets):
                    raise

    async def _read_executor(self, target: Target) -> NoReturn:
        """Also raises once the executor has moved, sends no page, or its checkpoint stands still."""
        name, transport, progress_at_s = target.endpoint.name, Transport(target, self.options), time.monotonic()
        message = self.position.create_request(name, self.token)
        # Without a document, the seeds stand for all groups.
        if target.machine_name is not None:
            message.group = self.group
        request = message.SerializeToString()
        with transport.create_channel() as channel:
            async with transport.open_stream(channel, "StreamOutcomes", OutcomePage, request) as stream:
                while target in self.list_groups().get(self.group, ()):
                    async with asyncio.timeout(PAGE_TIMEOUT_S):
                        page = await receive_message(stream)
                    if self.position.try_start_latest(page):
                        break
                    previous_time_ms = self.position.cursor.checkpoint_time_ms
                    if not page.HasField("checkpoint_time_ms") or page.checkpoint_time_ms > (previous_time_ms or -1):
                        progress_at_s = time.monotonic()
                        self.failures.clear()
                    is_stalled = time.monotonic() - progress_at_s >= CHECKPOINT_TIMEOUT_S
                    if (outcomes := self.position.record_page(name, page)) is not None:
                        await self.pages.put(GroupPage(self.group, outcomes, self.position.cursor))
                    if is_stalled:
                        break
                # A return would wait for the end of the stream.
                raise create_unreachable_error(f"{name} has moved, or its checkpoint stands still")


def parse_cursor(cursor: str, groups: list[str]) -> dict[str, GroupCursor | None]:
    """`None` stands for a group whose subscription from "latest" has not started."""
    if cursor in ("earliest", "latest"):
        return dict.fromkeys(groups if cursor == "latest" else ())
    try:
        cursors = {name: GroupCursor(**fields) for name, fields in json.loads(cursor).items()}
        for own in cursors.values():
            GroupPosition(own).create_request(own.executor, None)
    except (ValueError, TypeError, AttributeError):
        expected = "'earliest', 'latest' or the next_cursor of a cluster's subscription"
        raise create_field_error("cursor", cursor, expected) from None
    return {**cursors}


def find_checkpoint_time_ms(cursors: dict[str, GroupCursor | None]) -> int | None:
    times_ms = [own.checkpoint_time_ms for own in cursors.values() if own and own.checkpoint_time_ms is not None]
    return min(times_ms, default=None) if len(times_ms) == len(cursors) else None


async def follow_outcomes(
    options: ClientOptions, list_groups: ListGroups, cursor: str, token: str | None, requested_at_s: float = 0
) -> AsyncGenerator[ClusterPage, None]:
    cursors, outcomes = parse_cursor(cursor, list(list_groups())), []
    readers: dict[str, asyncio.Task[None]] = {}
    pages: asyncio.Queue[GroupPage | Exception] = asyncio.Queue(1)
    try:
        while True:
            # A group that the cursor lacks is newer than it, so its earlier outcomes have passed in other groups.
            new_cursor, groups = GroupCursor(checkpoint_time_ms=find_checkpoint_time_ms(cursors)), list_groups()
            cursors = {name: cursors.get(name, new_cursor) for name in (*readers, *groups)}
            for name in groups.keys() - readers.keys():
                position = GroupPosition(cursors[name], requested_at_s)
                reader = GroupReader(name, position, options, list_groups, token, pages, {})
                readers[name] = asyncio.create_task(reader.run_continuously())
            if isinstance(page := await pages.get(), Exception):
                raise page
            if page.cursor is None:
                del readers[page.group], cursors[page.group]
                continue
            cursors[page.group] = page.cursor
            outcomes += page.outcomes
            # A cursor that lacks a group would skip that group's outcomes until it is used.
            if all(cursors.values()):
                next_cursor = json.dumps({name: asdict(own) for name, own in cursors.items() if own})
                yield ClusterPage(outcomes, next_cursor, find_checkpoint_time_ms(cursors))
                outcomes = []
    finally:
        for task in readers.values():
            task.cancel()
        await asyncio.gather(*readers.values(), return_exceptions=True)
