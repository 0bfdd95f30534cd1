"""What executors answer."""

import functools
from dataclasses import dataclass, field

from solders.signature import Signature

from .errors import RejectedError, create_unreachable_error
from .v1.executor_pb2 import Reply
from .v1.preview_pb2 import Simulation


# A frozen class takes five times as long to construct.
@dataclass(slots=True, unsafe_hash=True)
class Submitted:
    """Final: the ledger accepted the transaction in `slot`."""

    signature: str
    """Base58."""
    slot: int
    pinned_slot: int | None
    """None if the executor knows the intent only from a block."""
    voters: tuple[str, ...]
    is_conflict: bool | None
    """The action that ran under this id differs from this request's. None if that is unknown, like `pinned_slot`."""
    execution_error: str | None = None
    """If the ledger executed the transaction with an error: the JSON text of Solana's `meta.err`."""
    fee_lamports: int | None = None
    solana_slot: int | None = None
    """On Solana, where `slot` is the block height."""

    @property
    def has_failed(self) -> bool:
        """The transaction paid its fee and used up the id, but had no other effect."""
        return self.execution_error is not None


@dataclass(frozen=True, slots=True)
class Refused:
    """Final: the intent never lands. `reason` is a refusal code of docs/reference/refusals.md."""

    reason: str
    detail: str | None = field(default=None, compare=False)
    """Only for a dry run: the values behind `reason`, for people. `quorate explain` has those of other intents."""


@dataclass(frozen=True, slots=True)
class Certified:
    """Final for a dry run: a quorum built equal bytes, and nothing was sent."""

    pinned_slot: int
    voters: tuple[str, ...]
    simulation: Simulation | None = None
    """On Solana: what the transaction would do."""


@dataclass(frozen=True, slots=True)
class Pending:
    """Not final. Ask again, and never fire the action under a new id."""

    reason: str


FinalAnswer = Submitted | Refused | Certified
Answer = FinalAnswer | Pending


@functools.lru_cache
def list_voters(mask: int, executor_names: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(name for index, name in enumerate(executor_names) if mask >> index & 1)


def decode_reply(reply: Reply, executor_names: tuple[str, ...]) -> Answer | RejectedError:
    answer = reply.answer
    submitted = answer.submitted
    if signature := submitted.signature:
        # `HasField` is slow, and only a zero needs it.
        has_field = submitted.HasField
        return Submitted(
            str(Signature.from_bytes(signature)),
            submitted.slot,
            submitted.pinned_slot or (0 if has_field("pinned_slot") else None),
            list_voters(submitted.voter_mask, executor_names),
            submitted.conflict if has_field("conflict") else None,
            submitted.execution_error if submitted.has_failed else None,
            submitted.fee_lamports or (0 if has_field("fee_lamports") else None),
            submitted.solana_slot or (0 if has_field("solana_slot") else None),
        )
    match answer.WhichOneof("status"):
        case "refused":
            return Refused(answer.refused.reason, answer.refused.detail or None)
        case "certified":
            certified = answer.certified
            simulation = certified.simulation if certified.HasField("simulation") else None
            return Certified(certified.pinned_slot, list_voters(certified.voter_mask, executor_names), simulation)
        case "pending":
            return Pending(answer.pending.reason)
        case _ if reply.HasField("error"):
            return RejectedError(reply.error.http_status, reply.error.code, reply.error.message)
        case _:
            # The router treats a call with this code as in doubt.
            return create_unreachable_error("the executor's reply has no known status")
