"""The executors that the last intent went to. Choosing them takes longer than the rest of an intent's routing."""

from dataclasses import dataclass

from .link import Link

# A route ends with any change of the ranking. This bounds the delay of the choices that depend on time alone.
ROUTE_LIFETIME_MS = 1


@dataclass(slots=True)
class Route:
    key: tuple[int, bool]
    """The intent's turn, and whether it fits a datagram."""
    ends_at: float
    link: Link
    is_counted: bool
    backup_links: list[Link]
