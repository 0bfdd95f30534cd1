"""The streams to all executors, and the choice of an executor and of the default pin."""

from collections.abc import Sequence

from ..errors import RejectedError, create_unreachable_error
from .link import Health, Link

# Scores that differ by less than this are equal. An executor outside the bot's region must be better by as much.
SCORE_TOLERANCE_MS = 10
# Executors whose round trips differ by less than this are equally near.
ROUND_TRIP_TOLERANCE_MS = 1
# A burst of calls is spread in runs of this length.
MAX_TURN_LENGTH = 32


class LinkTable:
    """`excluded` is a bit mask of endpoint indexes."""

    def __init__(self, regions: Sequence[str], home_region: str | None, seed: int) -> None:
        self._regions, self._home_region = regions, home_region
        self._previous_index = seed % len(regions)
        # By endpoint index: the open streams, and why the last stream of the others ended or did not open.
        self.links: dict[int, Link] = {}
        self.connection_errors: dict[int, RejectedError] = {}
        self.pin_slot = 0

    def list_ready(self, excluded: int = 0) -> list[Link]:
        return [link for index, link in self.links.items() if link.is_ready and not excluded >> index & 1]

    def list_alternatives(self, excluded: int) -> list[Link]:
        """Returns the executors that may get a hedge or a retry."""
        return [link for index, link in self.links.items() if not excluded >> index & 1 and link.is_responsive()]

    def has_tried_all_endpoints(self) -> bool:
        return len(self.links) + len(self.connection_errors) == len(self._regions)

    def has_permanent_error(self) -> bool:
        """Whether waiting for an executor is useless, as after the token's revocation."""
        errors = self.connection_errors
        return bool(errors) and not all(error.is_transient for error in errors.values()) and not self.list_ready()

    def explain_unavailability(self, only_index: int | None = None) -> RejectedError:
        """Returns why no endpoint takes calls. An error that will not pass by itself comes first."""
        errors = dict(self.connection_errors)
        for index, link in self.links.items():
            if link.is_ready:
                errors[index] = create_unreachable_error("no responsive executor has a quorum")
            else:
                errors[index] = RejectedError(503, "recovering", "the executors are recovering")
        error = min(
            (error for index, error in errors.items() if only_index in (None, index)),
            key=lambda error: (error.is_transient, error.code == "unreachable"),
            default=create_unreachable_error("no executor has answered"),
        )
        # An exception that many futures share would collect all their tracebacks.
        return RejectedError(error.http_status, error.code, error.message)

    def select_link(self, candidates: Sequence[Link], now: float) -> Link:
        """The best executors take turns. A turn lasts until its batch is sent, so spreading does not shrink batches."""
        best = {link.index: link for link in self._list_best(candidates, now)}
        previous = best.get(self._previous_index)
        if previous is None or len(previous.outbox) % MAX_TURN_LENGTH == 0:
            self._previous_index = min(best, key=lambda index: (index <= self._previous_index, index))
        return best[self._previous_index]

    def update_pin(self, now: float) -> None:
        """The best executors know the quorum that is fastest for this client.

        One that resumes after a pause responds before it has caught up, so the pin trails the newest that any executor
        reports by one at most.
        """
        if ready := self.list_ready():
            best_pin = max(link.pin_slot for link in self._list_best(ready, now))
            self.pin_slot = max(best_pin, max(link.pin_slot for link in ready) - 1)

    def _list_best(self, candidates: Sequence[Link], now: float) -> list[Link]:
        """Returns the best of the ready `candidates`, with those that are as near and as good."""
        ranks: list[tuple[Health, float, int, float, Link]] = []
        for link in candidates:
            score_ms = link.get_score_ms(now)
            bias_ms = 0 if self._regions[link.index] == self._home_region else SCORE_TOLERANCE_MS
            ranks.append((link.get_health(now), score_ms + bias_ms, link.index, score_ms, link))
        best_health, _, best_index, best_score_ms, best = min(ranks)
        region = self._regions[best_index]
        return [
            link
            for health, _, index, score_ms, link in ranks
            if score_ms < best_score_ms + SCORE_TOLERANCE_MS
            and health == best_health
            and link.stalled_since is None
            and (
                self._regions[index] == region
                or (
                    region != self._home_region
                    and abs(link.round_trip_ms - best.round_trip_ms) < ROUND_TRIP_TOLERANCE_MS
                )
            )
        ] or [best]
