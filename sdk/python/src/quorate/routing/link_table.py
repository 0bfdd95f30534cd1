"""The streams to all executors, and the choice of an executor and of the default pin."""

from collections.abc import Sequence

from ..errors import RejectedError, create_unreachable_error
from .link import Health, Link
from .route import Route

# What an executor outside the bot's region adds to its round trip.
REMOTE_BIAS_MS = 20
# Executors whose distances differ by less than this are equally near.
DISTANCE_TOLERANCE_MS = 5
# Equally near executors take turns of this many calls, which keeps the batches large.
TURN_LENGTH = 32


class LinkTable:
    """Sets of endpoints are bit masks of their indexes."""

    def __init__(self, regions: Sequence[str], home_region: str | None, seed: int) -> None:
        self._first_turn = seed % 1_000
        # By endpoint index: the open streams, and why the last stream of the others ended or did not open.
        self.links: dict[int, Link] = {}
        self.connection_errors: dict[int, RejectedError] = {}
        self.pin_slot = self._landing_slot = 0
        self.set_regions(regions, home_region)

    def set_regions(self, regions: Sequence[str], home_region: str | None) -> None:
        def list_region(region: str | None) -> int:
            return sum(1 << index for index, other in enumerate(regions) if other == region)

        # By endpoint index: the endpoints of its region.
        self.regions = [list_region(region) for region in regions]
        self._home_region = list_region(home_region)
        self.update_ranking()

    def record_landing(self, slot: int) -> None:
        """Keeps the default pin from preceding a landing on Solana. Elsewhere an answer precedes its slot's end."""
        self._landing_slot = max(self._landing_slot, slot)
        self.pin_slot = max(self.pin_slot, slot)

    def update_ranking(self) -> None:
        """Call it after any change of a link's health, state or round trip."""
        self.healthy = self._list_endpoints(Health.HEALTHY)
        self.working = self._list_endpoints(Health.SLOW)
        self.ready = self._list_endpoints(Health.STOPPED)
        # The results of `_list_best`, because ranking is slow.
        self._best_links: dict[int, list[Link]] = {}
        self.last_route: Route | None = None
        unstopped = self._list_endpoints(Health.FAILED)
        nearest = min(self._list_links(unstopped), key=self._get_distance_ms, default=None)
        self.nearest_region = 0 if nearest is None else self.regions[nearest.index] & unstopped
        if self.ready:
            # The best executors know the quorum that is fastest for this client. One that resumes after a pause
            # responds before it has caught up, so the pin trails the newest that any executor reports by one at most.
            best_pin = max(link.state.pin_slot for link in self._list_best(self.ready))
            newest_pin = max(link.state.pin_slot for link in self._list_links(self.ready))
            self.pin_slot = max(best_pin, newest_pin - 1, self._landing_slot)
        else:
            # Recovering executors follow the ledger too, and a quorum can be ready before this client hears of it.
            self.pin_slot = max([self.pin_slot, *(link.state.pin_slot for link in self.links.values())])

    def list_ready(self) -> list[Link]:
        """Returns the ready executors, the healthiest and nearest first."""
        return sorted(self._list_links(self.ready), key=self._get_rank)

    def list_blocked_indexes(self) -> list[int]:
        return sorted(index for index, link in self.links.items() if link.datagrams and link.datagrams.is_blocked())

    def list_regions(self, endpoints: int) -> int:
        """Returns all endpoints of the regions of `endpoints`."""
        return sum({region for region in self.regions if region & endpoints})

    def select_link(self, tag: int, candidates: int) -> Link | None:
        """`candidates` are ready."""
        if not candidates:
            return None
        if (best := self._best_links.get(candidates)) is None:
            best = self._best_links[candidates] = self._list_best(candidates)
        return best[(self._first_turn + tag // TURN_LENGTH) % len(best)]

    def has_tried_all_endpoints(self) -> bool:
        return len(self.links) + len(self.connection_errors) == len(self.regions)

    def has_permanent_error(self) -> bool:
        """Whether waiting for an executor is useless, as after the token's revocation."""
        return not self.ready and self._is_rejected_by_majority()

    def explain_unavailability(self, only_index: int | None = None) -> RejectedError:
        """Returns why no endpoint takes calls. A permanent error comes first if a majority gives one, and else last."""
        is_rejected = self._is_rejected_by_majority()
        errors = dict(self.connection_errors)
        for index, link in self.links.items():
            if link.state.is_ready:
                errors[index] = create_unreachable_error("no responsive executor has a quorum")
            else:
                errors[index] = RejectedError(503, "recovering", "the executors are recovering")
        error = min(
            (error for index, error in errors.items() if only_index in (None, index)),
            key=lambda error: (error.is_transient == is_rejected, error.code == "unreachable"),
            default=create_unreachable_error("no executor has answered"),
        )
        # An exception that many futures share would collect all their tracebacks.
        return RejectedError(error.http_status, error.code, error.message)

    def _is_rejected_by_majority(self) -> bool:
        """A minority may merely lack the newest tokens."""
        return 2 * sum(not error.is_transient for error in self.connection_errors.values()) > len(self.regions)

    def _list_endpoints(self, worst_health: Health) -> int:
        return sum(link.mask for link in self.links.values() if link.health <= worst_health)

    def _list_links(self, endpoints: int) -> list[Link]:
        return [link for _, link in sorted(self.links.items()) if link.mask & endpoints]

    def _get_distance_ms(self, link: Link) -> float:
        return link.round_trip_ms + (0 if link.mask & self._home_region else REMOTE_BIAS_MS)

    def _get_rank(self, link: Link) -> tuple[Health, float]:
        return link.health, self._get_distance_ms(link)

    def _list_best(self, candidates: int) -> list[Link]:
        """Returns the nearest of the healthiest `candidates`."""
        links = self._list_links(candidates)
        health, distance_ms = min(map(self._get_rank, links))
        return [link for link in links if self._get_rank(link) < (health, distance_ms + DISTANCE_TOLERANCE_MS)]
