"""Which executors get a copy of a call.

One gets the call, and replies to it. Others get a backup of an intent: such an executor holds it briefly, and drops it
without a reply if a peer has forwarded the intent by then.
"""

from collections.abc import Callable
from dataclasses import dataclass

from .budget import RetryBudget
from .call import Call
from .link import Health, Link
from .link_table import TURN_LENGTH, LinkTable
from .route import ROUTE_LIFETIME_MS, Route

# How many healthy executors have a copy of each live intent.
COPY_COUNT = 2
# The same if the first call counts as no copy. Two datagrams are both lost for one intent in a million at 0.1% loss.
DATAGRAM_COPY_COUNT = 3
# The nearest region still gets a backup for this long after it has failed. A step of the delay silences its peers for
# a while, and it may then be the only ingress whose path fits the window.
FAILURE_GRACE_MS = 1_000
MAX_DATAGRAM_BATCH_BYTES = 1_344


@dataclass(slots=True)
class Statistics:
    """Counts since the client connected."""

    call_count: int = 0
    """Calls that the application started."""
    datagram_backup_count: int = 0
    """Backups sent as datagrams."""
    stream_backup_count: int = 0
    """Backups sent on a stream, because datagrams are off or blocked, or the intent does not fit one."""
    hedge_count: int = 0
    """Extra copies of calls that were overdue, or that every executor with a copy had rejected."""
    resend_count: int = 0
    """Copies sent after a `pending`, or because an executor has failed, is recovering or is stopped."""
    disconnect_count: int = 0
    """Streams that ended after they had opened."""


class Dispatcher:
    def __init__(self, table: LinkTable, on_output: Callable[[int], None], on_datagram: Callable[[int], None]) -> None:
        """The callbacks get the index of an endpoint that has a message for its stream, or a datagram."""
        self._table, self.on_output, self.on_datagram = table, on_output, on_datagram
        self.budget = RetryBudget()
        self.statistics = Statistics()

    def send_first_copies(self, call: Call, now: float) -> bool:
        """Does what `send_call` and `send_backups` do for a new call, but repeats their choice for a like intent."""
        table, route = self._table, self._table.last_route
        is_usual = call.is_live and call.allows_backups and call.kind == "submit"
        key = call.tag // TURN_LENGTH, len(call.encoded) <= MAX_DATAGRAM_BATCH_BYTES
        if is_usual and route is not None and route.key == key and now < route.ends_at:
            self.queue_call(call, route.link, now, route.is_counted)
            for link in route.backup_links:
                self._queue_backup(call, link)
            return True
        if not self.send_call(call, now):
            return False
        link, is_counted = table.links[call.waiting.bit_length() - 1], call.counted != 0
        self.send_backups(call, now)
        if is_usual and link.health < Health.FAILED:
            backup_links = [link for link in table.links.values() if link.mask & call.backups]
            table.last_route = Route(key, now + ROUTE_LIFETIME_MS, link, is_counted, backup_links)
        return True

    def send_call(self, call: Call, now: float) -> bool:
        """Sends the call to the best executor that does not have it.

        That takes the retry budget while another owes a reply, or if the best has failed: calls would pile up there,
        and be ahead of the new ones after the outage. A retry takes none, because the executor keeps nothing of a call
        that it rejects.
        """
        candidates = self._table.ready & ~call.waiting
        link = self._table.select_link(call.tag, candidates & call.list_unconfirmed_backups() or candidates)
        is_failed = link is None or link.health is Health.FAILED
        call.has_met_outage |= is_failed
        needs_budget = (call.waiting or is_failed) and not call.is_retrying
        if link is None or (needs_budget and not self._try_charge_copy(call, link, now)):
            return False
        call.renew_default_pin(self._table.pin_slot)
        if call.tried or call.backoff_count or call.is_retrying:
            self.statistics.resend_count += 1
        self.queue_call(call, link, now)
        return True

    def send_backups(self, call: Call, now: float) -> None:
        """Adds backups of a live intent until `COPY_COUNT` healthy executors and the nearest region have a copy."""
        if not call.is_live or call.kind != "submit" or not call.allows_backups or not call.tried:
            return
        table = self._table
        healthy_count = self._choose_copy_count(call)
        # Slow executors take the copies for which healthy ones are lacking.
        for endpoints, copy_count in ((table.healthy, healthy_count), (table.working, COPY_COUNT)):
            for _ in range((call.counted & endpoints).bit_count(), copy_count):
                if (link := table.select_link(call.tag, endpoints & ~call.counted)) is not None:
                    self._queue_backup(call, link)
        if call.tried & table.nearest_region or (link := table.select_link(call.tag, table.nearest_region)) is None:
            return
        if link.health < Health.FAILED or now < link.changed_at + FAILURE_GRACE_MS:
            self._queue_backup(call, link)

    def _choose_copy_count(self, call: Call) -> int:
        """An intent that was resent after a stall goes to every executor.

        The stall has used its slack, and the backup's executor, which owes no reply, may have stalled too.
        """
        links = self._table.links
        if call.waiting.bit_count() > 1 and any(
            link.is_stalled and link.mask & call.waiting for link in links.values()
        ):
            return len(links)
        return DATAGRAM_COPY_COUNT if call.relies_on_datagrams else COPY_COUNT

    def try_send_extra_copy(self, call: Call, now: float) -> bool:
        """Sends one more copy of a live call, to another region if there is one. It serves faults of two executors."""
        table, is_intent = self._table, call.kind == "submit"
        untried = table.healthy & ~call.tried
        link = table.select_link(call.tag, untried & ~table.list_regions(call.tried) or untried)
        is_backup = is_intent and call.allows_backups and call.waiting != 0
        # The votes for an earlier copy may already wait there, so a backup needs only one way.
        if link is None or (is_intent and now + link.round_trip_ms / (2 if is_backup else 1) >= call.deadline):
            return False
        if not call.is_live or call.charged or not self._try_charge_copy(call, link, now):
            return False
        if is_backup:
            self._queue_backup(call, link)
        else:
            self.queue_call(call, link, now)
        self.statistics.hedge_count += 1
        return True

    def queue_call(self, call: Call, link: Link, now: float, is_counted: bool | None = None) -> None:
        """`is_counted` says whether the call counts as a copy, if that is known."""
        call.waiting |= link.mask
        call.tried |= link.mask
        call.resend_at, call.is_retrying = None, False
        if now >= call.deadline:
            call.late_calls |= link.mask
        if is_counted is None:
            is_alone = self._table.regions[link.index] == link.mask
            is_counted = not link.prefers_datagrams(is_alone, now) or len(call.encoded) > MAX_DATAGRAM_BATCH_BYTES
        if is_counted:
            call.counted |= link.mask
        call.relies_on_datagrams |= not call.counted
        if call.kind == "submit":
            link.expect_acknowledgement(now)
        if not link.outbox:
            self.on_output(link.index)
        link.outbox.append(call)

    def _try_charge_copy(self, call: Call, link: Link, now: float) -> bool:
        if is_allowed := self.budget.try_spend(now):
            call.charged |= link.mask
        return is_allowed

    def _queue_backup(self, call: Call, link: Link) -> None:
        call.backups |= link.mask
        call.tried |= link.mask
        call.counted |= link.mask
        if (path := link.datagrams) is not None and path.is_open and len(call.encoded) <= MAX_DATAGRAM_BATCH_BYTES:
            outbox, notify = path.outbox, self.on_datagram
            self.statistics.datagram_backup_count += 1
        else:
            outbox, notify = link.backup_outbox, self.on_output
            self.statistics.stream_backup_count += 1
        if not outbox:
            notify(link.index)
        outbox.append(call)
