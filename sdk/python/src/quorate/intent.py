"""Intents and their actions. They are not frozen, which would make their constructors five times as slow."""

import hashlib
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, Literal

from solders.instruction import Instruction
from solders.pubkey import Pubkey

Address = Pubkey | str
"""A `Pubkey`, or its base58 text."""


@dataclass(slots=True, unsafe_hash=True)
class Liquidation:
    """Liquidates `position` at the pinned slot's prices."""

    position: Address
    version: int | None = None


@dataclass(slots=True, unsafe_hash=True)
class Rebalance:
    """Trades `portfolio` to its target weights."""

    portfolio: Address
    target_weights_bps: Mapping[Pubkey, int] | Mapping[str, int]
    """Basis points by mint, with a sum of 10,000. Their order is part of the action."""
    version: int | None = None


@dataclass(slots=True, unsafe_hash=True)
class Instructions:
    """The bot's own instructions. With a lookup table, the transaction has a version 0 message."""

    instructions: Sequence[Instruction | Mapping[str, Any]]
    """Each is a solders `Instruction`, or an aggregator's JSON with `programId`, `accounts` and base64 `data`."""
    lookup_tables: Sequence[Address] = ()


@dataclass(slots=True, unsafe_hash=True)
class Custom:
    """An action of a strategy that is compiled into the executors."""

    strategy: str
    addresses: Sequence[Address] = ()
    parameters: bytes = b""
    version: int | None = None


Action = Liquidation | Rebalance | Instructions | Custom


@dataclass(slots=True, unsafe_hash=True)
class Intent:
    """One trigger. At most one transaction ever lands for `intent_id`."""

    intent_id: str
    """1 to 128 bytes of UTF-8. The form `@SLOT:KEY` is a slot-bound id."""
    action: Action
    _: KW_ONLY
    triggered_at_ms: int | None = None
    """Unix time on this machine's clock. Defaults to the time of `Client.submit`."""
    window_ms: int | None = None
    """Nothing is sent to the ledger after `triggered_at_ms + window_ms`. Defaults to 300."""
    pinned_slot: int | None = None
    """Defaults to the slot of a slot-bound id, or else to `Client.pin_slot`."""
    compute_unit_limit: int | None = None
    compute_unit_price: int | None = None
    """Micro-lamports per compute unit. Defaults to the pinned slot's fee estimate."""
    fee_payer: Address | None = None
    dry_run: bool = False
    """Executors vote and never send. A dry run does not consume `intent_id`."""
    label: str | None = None
    """Up to 64 bytes of text that the outcome keeps."""
    min_solana_slot: int | None = None
    """The pin is a block at or after this Solana slot. It excludes a named pin."""
    priority: Literal["high", "normal", "low"] | None = None
    """At most the token's `max_priority`. Defaults to "normal", or to a lower `max_priority`."""
    lifetime_slots: int | None = None
    """The transaction expires this many slots after its pin. Defaults to the cluster's value, which is the maximum."""
    transaction_version: Literal[1] | None = None
    """1 selects Solana's version 1 format, of up to 4,096 bytes and without lookup tables."""


def compute_intent_key(intent_id: str) -> str:
    """Returns the text that identifies the intent in the outcome stream. Its bytes start the intent address."""
    return hashlib.sha256(intent_id.encode()).hexdigest()[:32]
