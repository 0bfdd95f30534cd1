"""The links to all executors, and the choice of one for a call and of the default pin."""

from collections.abc import Collection, Iterable, Sequence

from ..errors import RejectedError, create_unreachable_error
from .link import Health, Link

# Executors whose round trips differ by less than this are equally near.
ROUND_TRIP_TOLERANCE_MS = 1
# A burst of calls is spread in runs of this length.
MAX_TURN_LENGTH = 32


class LinkTable:
    def __init__(self, regions: Sequence[str], home_region: str | None, previous_index: int) -> None:
        # The connected endpoints, by index.
        self.links: dict[int, Link] = {}
        # By endpoint index: why the last stream ended or did not open.
        self.errors: dict[int, RejectedError] = {}
        self.pin_slot = 0
        self._regions = regions
        self._home_region = home_region
        self._previous_index = previous_index

    def list_links(self, worst_health: Health, now: float, excluded_indexes: Collection[int] = ()) -> list[Link]:
        links = self.links.values()
        return [link for link in links if link.get_health(now) <= worst_health and link.index not in excluded_indexes]

    def list_ready(self, now: float) -> list[Link]:
        return self.list_links(Health.STOPPED, now)

    def has_tried_all_endpoints(self) -> bool:
        return len(self.links) + len(self.errors) == len(self._regions)

    def select_link(self, candidates: Sequence[Link], now: float) -> Link | None:
        """The nearest executors take turns. A turn lasts until its batch is sent, which keeps batches large."""
        if not candidates:
            return None
        nearest = self._list_nearest(candidates, now)
        previous = self.links.get(self._previous_index)
        if previous is not None and previous in nearest and 0 < len(previous.outbox) < MAX_TURN_LENGTH:
            return previous
        selected = min(nearest, key=lambda link: (link.index <= self._previous_index, link.index))
        self._previous_index = selected.index
        return selected

    def update_pin(self, now: float) -> None:
        """The nearest executors know the quorum that is fastest for this client.

        One that resumes after a pause acknowledges before it has caught up, so the pin trails the newest that any
        executor reports by one at most.
        """
        if ready := self.list_ready(now):
            nearest_pin = max(link.pin_slot for link in self._list_nearest(ready, now))
            self.pin_slot = max(nearest_pin, max(link.pin_slot for link in ready) - 1)

    def explain_unavailability(self, only_index: int | None = None) -> RejectedError:
        """Returns why no endpoint takes calls. An error that will not pass by itself comes first."""
        indexes: Iterable[int] = range(len(self._regions)) if only_index is None else [only_index]
        recovering = RejectedError(503, "recovering", "the executors are recovering")
        no_quorum = create_unreachable_error("no responsive executor has a quorum")
        no_reply = create_unreachable_error("no executor has answered")
        known_errors = self.errors | {
            index: recovering if link.reported_health is Health.RECOVERING else no_quorum
            for index, link in self.links.items()
        }
        errors = [known_errors.get(index, no_reply) for index in indexes]
        error = min(errors, key=lambda error: (error.is_transient, error.code == "unreachable", error is no_reply))
        # A new instance, because raising an exception extends its traceback.
        return RejectedError(error.http_status, error.code, error.message)

    def _list_nearest(self, candidates: Sequence[Link], now: float) -> list[Link]:
        """Returns the nearest of the healthiest `candidates`."""
        regions, home_region = self._regions, self._home_region
        health, _, round_trip_ms, index = min(
            [
                (link.get_health(now), regions[link.index] != home_region, link.round_trip_ms, link.index)
                for link in candidates
            ]
        )
        region = regions[index]
        nearest = [
            link
            for link in candidates
            if (regions[link.index] == region or abs(link.round_trip_ms - round_trip_ms) < ROUND_TRIP_TOLERANCE_MS)
            and link.get_health(now) is health
        ]
        return [link for link in nearest if not link.is_lagging(now)] or nearest
